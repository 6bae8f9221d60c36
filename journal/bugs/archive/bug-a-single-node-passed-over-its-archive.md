# A single node with a damaged log passed over its archive

**Found by** the simulation, with `--disasters --seed 740003616` at b281efb5. It was one of two failures in 17,500 seeds.

## How it showed

A node with no peers got an older disk, a bit of its log flipped, and the source lost its record. It went on from its stored data, and so lost a checkpoint that the archive held.

## Cause

A node with no usable log and no record was taken to know of no cluster, and such a node does not ask the archive. That is right for an empty node after a teardown. But this one knew its history, and a
node with no peers starts from its data with or without a record.

## Fix

It now asks as a node does whose source keeps no record: the archive must be of its history and its source's address, and its writer must have stopped. It restores unless its own data already has all of
that. Always restoring would have been simpler, but loses the last second after mere damage to the log.

## Test

`a_single_node_with_an_old_disk_a_damaged_log_and_no_record_restores_its_archive`. The seed passes too.
