# Two clusters dropped each other's slot on a shared source

**Found by** a tester of 0.5.0.

## How it showed

Two clusters listed one database second. Each ended the other's connection and dropped its slot, every few seconds.

## Cause

A cluster that owned its first source locked every other as its owner.

## Fix

It does so only if the record there is of its own dataset. Otherwise it waits while anybody reads.

## Cost

A cluster on new disks waits until its predecessor's reader has gone.

## Tests

`a_second_cluster_waits_for_a_shared_source`.
