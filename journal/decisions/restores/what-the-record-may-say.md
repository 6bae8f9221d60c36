# What the record may say, and who waits for it

Three faults of [the record in Postgres](a-record-in-postgres.md), all found by an independent check.

## A copy of it led staging into production

A node calls the voters that the record names, so that one with an empty disk and old `--peers` finds its cluster. A dump carries
the record. With the same cluster secret, staging found production's leader and became its read replicas.

| Option | Verdict |
| --- | --- |
| Name the system id in the record | A snapshot or a promoted standby has the same one, and those are the usual ways to make staging. |
| Call only while a leader holds the advisory lock | A real proof, but voters that are all empty, or all restored, have no leader and must still be found. |
| Treat a record from another server as absent | Staging would start by itself. But so would an emptied founder just after `pg_upgrade`, and the real leader would give way to it. |
| **Name the database's OID and the server's start time** | Built. No copy has both. |

After a plain restart of Postgres the record looks like a copy too, until the leader's next review a second later. Only calls are
withheld. The record still keeps other voters from starting, and still lets its own majority start, since a power cut needs that.

## Disks from before a change of voters

They knew voters that the record did not name, so they were refused, and the advice to change `--peers` could not work: a log's
membership beats the command line. The coordinator now writes the recorded voters into its log. Such an entry
[outranks other logs](a-majority-and-a-witness.md#what-went-away), so this needs *every* recorded voter, as founding does, and none may
hold more. If no recorded voter has a log, a former one starts jointly with them and leaves. With a recorded voter missing, the advice
is `voters recover`, which works.

The simulation could not have found this: its operator threw backups away at each change of voters, "as the manual advises". It now
keeps them, and the model has the scenario too.

## A lock on large objects stopped every tablet

The check of the record shared a connection with the catalog probe that admits each commit. A connection of its own was the obvious
cure, but writes are fenced by being on the one that holds the claim. So they stay, wait 10 ms for a lock, and try again after 200 ms.

That cured the case, and left two siblings.

- **Write checkpoints.** The stream waited for their ceiling to be raised, which is due every 5 s. The clock may now use only half of
  a reservation. If a raise takes over 250 ms, numbers rise by one through the other half: 25,000 of them at least, and 2.5 million when busy.
- **Op ids.** A term began with 131,072, which is five seconds of the full load. It now begins with a million, so a crash loop uses
  up an era in 450 starts and not 8,192. That is still 59 million starts.
