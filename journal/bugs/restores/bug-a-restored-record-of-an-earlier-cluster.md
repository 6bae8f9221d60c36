# The record of an earlier cluster stopped the present one

Found by an independent test of the operator's tools, by a model.

## How it showed

Postgres was restored to before the nodes had last started on empty disks. Every node became unready, the cold start renamed
every bucket, and the fleet downloaded everything. A new server that held the record of a rehearsal did the same, and `adopt`
then found no leader.

## Cause

The leader took any record of another history for a later owner, and left Raft.

## Fix

The leader first asks what the database is to it, which ingest has judged for that very run of the server:

| The database is | The leader |
| --- | --- |
| Not shown to be its source | Leaves the record alone, and goes on serving |
| Its source, restarted since the record was written, and the record is of a lower generation | Replaces the record |
| Just adopted | Replaces the record |
| Its source otherwise | Is superseded, as before |

It never replaces a record while another leader reads the database.

The obvious rule, "older and possibly a copy", was rejected. A voter whose `uri` named another deployment's database would,
just after that server's restart, have overwritten its record and stopped that cluster.

## Cost

None on the usual path. A superseded leader stops only once its ingest has connected.

## Tests

In `crates/bucketsync/tests/operating/moves.rs`: `a_restore_to_before_the_nodes_last_started_empty_costs_tablets_only_the_differences`
and `a_new_server_that_holds_the_record_of_a_rehearsal_can_be_adopted`.
