# Sources that show a commit which they may yet lose

**Found by** a model that read the manual, which admitted each.

## MongoDB with no journal at the majority

**How it showed.** With `writeConcernMajorityJournalDefault: false`, a change stream shows a write that no disk has. A crash then took it off tablets.

| Option | Verdict |
| --- | --- |
| Refuse the setting | A user with the least privileges cannot read it. |
| Read the members' durable positions | It takes `replSetGetStatus`. |
| **Write a barrier with `j: true` before delivering** | Chosen. The server then waits for a majority's journals whatever the setting, and they are written in order. |

**Cost.** One majority write for each batch, unless the set is seen to journal. A backlog takes one in all, and a quiet stream already made one for each transaction.

**Test.** `on_mongodb_a_crash_takes_nothing_back_even_if_a_majority_need_not_journal`.

## Three with no fix

These were worked through on paper.

| Loss | Design | Counter-example |
| --- | --- | --- |
| MySQL fails over to an asynchronous replica | Wait for it, [as on Postgres](../postgres/bug-a-crash-beside-a-healthy-standby.md) | It acknowledges nothing, so the source does not know its position. A sender's state says only what went into a socket. |
| | Log in to each replica | `SHOW REPLICAS` has a host only if `report_host` is set, and any replication client may claim any. We would send our password there. |
| | Hold each commit back for a while | It delays every cluster, and proves nothing. |
| MySQL's machine loses power, and `sync_binlog` is not 1 | Force a sync | The setting is global, and `FLUSH BINARY LOGS` takes `RELOAD` and makes a file for each checkpoint. |
| | Refuse the setting | It would stop clusters that 0.4.0 ran. Such a server loses commits that it confirmed to the application too. |
| A clone starts at production's address, with its archive's credentials, while production is down | Ask for `adopt` at a new server id | An exact clone has the same id. Both read the same bytes as the restore that must go ahead. |
| | Ask before any restore | The manual promises that empty voters restore by themselves, and whoever starts staging would answer too. |
