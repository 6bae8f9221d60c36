# MySQL: what operators do to a server that is followed

## How we looked

We read the connector afresh, and ran the program against 8.0, 8.4 and 9.6.

| Trial | Result |
| --- | --- |
| Random transactions on five tables with chained, diamond and self-referring foreign keys, case-folded keys, XA, minimal rows and compression. Each checkpoint was compared with the rows of its commit. Five runs, two with the leader killed. | 4,200 checkpoints, none wrong |
| Four writers with cascades and XA rollbacks, under DDL and leader kills. Each checkpoint was checked for orphans and a constant sum, and the last against MySQL. | 40,000 transactions, 6,500 checkpoints, none wrong |
| Restores (with reused GTIDs, with a new UUID, from a dump), a crash, killed connections, a purge, a dropped database; on three voters, with and without a record | Right after each |
| 300,000 children under steady cascades, with a leader kill, a deploy, a swap, a revoked grant and a table lock | Right after each |

We had expected the cascades to break, and they did not. Most faults below came from reading the code for what it takes on trust.

## Faults

| What | Effect | Fix |
| --- | --- | --- |
| A session that logs statements truncates a temporary table with a synced table's name | Tablets lost all rows of the real table | The event's header says that it used a temporary table. The table is then compared. |
| A switchover sets `read_only` and moves the address, and closes no connection | The old primary was followed for ever with no problem in `status`, and write checkpoints came without their writes | A session whose server is read-only dials the address again, at most once a second, and compares UUIDs. |
| `RESET BINARY LOGS` while the first file is read | The server may fall silent. For the 15 s until the stream timed out, a marker's offset lay behind the stream, so it passed at once. | A marker is refused if the binlog ends before what has been read. |
| `SET INVISIBLE`, or renaming the unique index that is the key | Every copy failed until a restart, with the readers held. Ingest keeps a description while its revision stays, and the revision left out what only a copy uses. | The revision covers that too. |
| A key such as `2024-02-31` | Error 1525 at each fetch or page boundary, for ever | The session allows invalid dates. |
| `init_connect` sets `latin1`, or generated primary keys are hidden | Columns were not found, or a missing grant was blamed | The session sets both. |
| `?ssl-mode=VERIFY_IDENTITY` in the URI, as hosting services print it | A notice, and then a connection that was not verified | It is obeyed. |
| The wildcard `%` | It synced the cluster's record | No wildcard matches that table. |

## Options that lost

- **Dial again whatever the server's role.** That would also leave an old primary that still takes writes, but costs every cluster a login a second, and
  such a server may be the right one.
- **Have ingest take each new decoder.** It would spare a comparison, but all of that DDL has its table compared anyway.
- **Fetch each row that has a virtual column over a `TIMESTAMP`.** The binlog has the value in the writer's time zone, and a copy has it in UTC. A fetch would
  make readers wait at every write, also where writers use UTC or no query reads the column. MySQL itself has no single value there. It is a known issue.
