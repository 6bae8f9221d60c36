# A sole voter with a damaged log never started

Found by an independent test of replication, by a model.

## How it showed

A bit flipped in an old entry of the only voter's log. At the next start it waited for an operator, and its replicas served
nobody, although the store and the row index were sound.

## Cause

Only a node without `--peers` was allowed to go on from a machine that is beyond its log.

## Fix

A named voter does the same, if the record names it as the only voter and no peer has a usable log. The log's own word is not
enough, since the part that was cut off may have held a change of voters.

## Cost

None.

## Test

`a_sole_voter_whose_log_is_damaged_goes_on_from_its_machine`, in `crates/cluster/raft/tests/nodes/restarts.rs`.
