# A restore that a failover hides has no fix at a fair price

## The problem

[The joined simulation](../tests/one-simulation-of-the-cluster-and-ingest.md) took a published commit back unasked in 2 of 300 seeds with disasters. Postgres is restored on its own timeline, writes past the last published change, and fails over, all while no leader is connected.
The tablets end with the source's rows, but nobody was asked for `adopt`.

## What cannot be told apart

Take a backup at B, and a last published change at P, with no write of our record between them.

| | A long outage, then a failover that loses nothing | A restore to B, then a failover |
| --- | --- | --- |
| The timeline's history | It branches after P | The same |
| Our record | As at B | The same |
| Our slot | Missing | The same |
| The tables | Changed since P | The same |
| The WAL at P | Recycled | The same |

The first must need nobody, so the second cannot be stopped by anything that is read afterwards.

| Option | Verdict |
| --- | --- |
| Read the commit record at P by physical replication | Exact only while that WAL is kept, and a long outage is what the case needs. Many managed services refuse the command. |
| `pg_xact_commit_timestamp` of P's transaction | Exact, but `track_commit_timestamp` is off by default, and an option is no fix. |
| Keep the record's serial with P, and demand it of the server | Sound, but it catches only backups from before the last reservation. |
| Write the record after each published change | The write can itself be lost, so it proves nothing unless the checkpoint waits for it. That is a write to the source, and a second wait for its standbys, before every checkpoint. |
| In the comparison after the failover, take a row that differs and has an `xmin` from before P as proof | Sound, and it would catch most lost updates and deletes. But a lost insert looks like a later delete, and the proof comes only after the new epoch has shut the old primary out. |
| Ask for `adopt` after any failover that no leader saw | Every failover that also takes the nodes down, as the loss of a zone can, would need a person. |

None was built. The issue stays among the known ones, with its test, beside the other commits that are lost without a sign. A restore to a recovery target begins a new timeline, and is always noticed.

The table misses one difference: when the standby started. [A later decision](a-source-is-read-only-on-proof.md) goes by that.
