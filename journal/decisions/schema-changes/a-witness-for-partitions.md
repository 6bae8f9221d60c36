# What the catalog cannot prove of a partition

## The problem

[Proving DDL harmless](proving-ddl-harmless.md) spared a new partition its copy if its columns' catalog rows had the same transaction and
command id as its birth. An independent check broke that twice.

- Crash recovery resets command ids, so a table that was created, filled and attached in one transaction looked born attached. Its rows were lost.
- A savepoint has its own transaction id, so the creator's unstreamed `TRUNCATE` was not recognized. Its rows stayed.

Trusting only command ids other than zero would not do either: an aborted `DROP TABLE` writes its own into all those rows.

## Two questions

The old proof answered two questions at once. Apart, each has a cheap answer that is sound.

| Question | Answer |
| --- | --- |
| Has it rows that were never streamed? | Nothing proves that it has none, so a new partition with any page is copied. That costs only its own rows. |
| Has it lost rows that were streamed? | Only if it was written before we saw it. Transaction ids do survive a crash: if its columns have the id of its birth, only the creator can have done that. A writer with a higher id is not the creator. Any other such write copies the whole table. |

Dropping the proof altogether was the obvious fix. But an application that creates a partition on demand, and writes it a moment later, would
then copy the whole table each time.

## A table's whole life between two probes

[Tables that pass unseen](tables-that-pass-unseen.md) left one case, and excused it in the judge: created, filled, attached and dropped with no
probe between. No row of the catalog is left, and the stream has nothing.

| Option | Verdict |
| --- | --- |
| Publish only where the stream stands exactly at a probe | Each checkpoint would wait for a keepalive, and a backlog would get one a second. Not built. |
| Watch the OID counter | It cannot be read without a superuser or a write. |
| Statistics of `pg_inherits` | They come late, and a crash loses them. |
| **A prepared statement that mentions each parent** | Chosen. |

Whatever attaches, detaches or inherits sends every session an invalidation of the parent. A session then parses again each prepared statement
that depends on it, and a `regclass` constant is such a dependency, with no lock. `'now'::timestamptz` is evaluated by the parser. So
`SELECT 'now'::timestamptz, '16384'::regclass` changes exactly when the parent may have. It is sent behind each probe, in the same round trip,
and only if a synced table is a parent. It has to be a statement of its own: inside the probe, both commits could fall between its check and its snapshot.

A test holds this against Postgres 14, 15 and 18, since no manual promises it. The judge's excuse is gone.

The price is that the notices cannot be counted. One empty partition looks like an empty one and a visitor, so creating it now holds the table's
readers until the stream has passed the probe. It still costs no op and no copy.

## Identities

A new partition does not inherit `REPLICA IDENTITY FULL`. That turned its table's identity from "full, with a key" into "key", which we took for a
change and copied three million rows for. The key is what matters, so now only that is compared. A partition with no identity at all is ignored, since
Postgres rejects its updates and deletes.

Partitions with keys of their own cannot be followed through their root: a change does not say which partition it is from, and two may have the same
key. Assuming that they do not, and watching for duplicates, would need a record for every row, synced or not. So `validate` refuses them, and at run
time each update copies the table, with a growing pause and a problem that gives the fix. Reading that code showed a wrong row too. Under a root that is
`FULL`, such a partition's delete is labelled as a whole row and holds only the key, so it removed nothing.

## Seeing the tests fail

| Planted fault | Scripted tests that fail | Random migrations, of 10 seeds |
| --- | --- | --- |
| A partition that looks born attached is not copied | 2 | 1 |
| Only the savepoint's own id counts as the creator | 1 | 0 |
| No witness | 1 | 0 |

The random migrations seldom reach these, so the scripted tests carry the proof.
