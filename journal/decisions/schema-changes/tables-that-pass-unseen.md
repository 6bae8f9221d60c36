# Tables that join and leave unseen

## The problem

A table is attached in one commit and detached in a later one, and no probe of the catalog falls between. Both descriptions
are right, and so are the rows in the end. But a checkpoint between the two commits lacks the table's rows. The random
migrations had shown this early on, and we had excused it in their judge and in the docs, believing that it "leaves no trace".

That was true only of the parent. `ATTACH` and `DETACH` write nothing of the parent's but `relhassubclass`, the first time. They
do write the other table's rows in `pg_attribute`, and a rename writes its row in `pg_type`. Dropping it takes an OID away.
The same hole was open for `INHERIT`, and for a table that takes a name which a wildcard matches and gives it back.

## Options

| Option | Verdict |
| --- | --- |
| Publish only where the stream stands exactly at a probe's snapshot | The one complete answer. It ties every checkpoint to a probe, and under a backlog allows one a second. Not built. |
| `pg_stat_get_tuples_deleted` of `pg_inherits` | Statistics arrive late, and are lost in a crash. No proof. |
| Hold at every change of the catalog | An application that creates tables all day would hold its partitioned tables through any backlog. The end of a hold also wakes every session. |
| Compare every table's `xmin` in `pg_class` | `ADD COLUMN` and `GRANT` change it too, and those must cost nothing. |
| **Three marks for each table: its birth, its name and its first column** | Chosen. Three index lookups a table in each description, and nothing more in the probe. |

A moved or dropped table holds the definitions that it could have joined, until the stream has passed the description. Nothing
is copied. A table that is known to be empty is let off, so rotating empty partitions is still free. After a reconnect, or a probe
that is four seconds late, nothing is assumed and the same hold applies. `INHERIT` need not write the first column, so a parent's
readers are held at every review, and the probe then covers the columns of every published table.

The test has seven such stories, each with the leader up and down. All 14 failed without the hold. With the leader up, a lock on
`pg_enum` keeps the probe waiting until both commits are in.

## What was left

[A witness](a-witness-for-partitions.md) has since closed this.

A table that has no rows at one probe, and is filled while unpublished, attached and dropped before the next, leaves nothing in the
stream or the catalog. Probes are at most five seconds apart for this purpose, and milliseconds under writes. The judge of the
random migrations now excuses only a table that was created and dropped since the last exact checkpoint.
