# The row index in key order

## The problem

A record's key was a hash of the row's key, unless that was one integer. So a backfill in the order of the primary key, which is how ORMs and migration tools work through a table, cost one random
read for each row. A default cloud volume gives 3,000 of those a second, and such a job changes 20,000 rows.

Two things could not change. A subkey is 56 bits of that hash, and tablets hold it. And the hash's 95 bits are all that tells two rows apart.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Put order in the 39 bits that the subkey leaves | Rows that share those bits have 56 left. Ids such as `00000000-0000-0000-0000-000000000123` all do, and 100 million of them would collide with a chance of 7%. A collision serves a wrong row. |
| Store the subkey in the record, and split 94 bits between order and hash | The same trade, a little later, and 7 more bytes in each record. |
| The primary key itself, of any length | Exact order. But every buffer, fence, filter and reference assumes keys of one size, and a subkey would have to be stored or worked out again. |
| **A sort key of 64 bits, in front of the whole hash** | Nothing is weaker than before. The old key is the new one with its sort key zeroed, which makes the migration simple. |

A key takes 24 bytes in memory in place of 16, and about 5 more in a file. The cache of busy records keeps 16, since it needs no order. Blocks with no sort key are byte for byte as 0.4.1 wrote them, so there is one reader and no converter.

The sort key need not be exact, since a group of 600 records still takes one read. So it ignores collations. Our first rule for labels dropped any letters before a `-` or `_`.
By arithmetic that scatters 13% of nanoids, which is 2,600 reads a second in a backfill. A label now has two letters or more, of one case, which leaves 2%.

## The migration

The files cannot be converted by themselves, since a record has only the hash. The source has to say each row's key.

| Option | Verdict |
| --- | --- |
| Take the key from the id that tablets get, where it hashes to the record's key | Needs no source, and misses composite keys and rows in no bucket. |
| An ordinary copy, which moves each record as it compares the row | Its spool can follow only one order. A second attempt would read the moved records at random. |
| **Sort the keys alone by their hashes, and walk them beside the old records. Then an ordinary copy.** | One sequential pass, and a second attempt skips what has moved. The copy removes any record whose row the source lacks. |

Meanwhile the stream moves each record before it uses it. A move takes along the kept values, the drafts, the row's entries under its links and deadlines, its place in its groups, a pending delete, and its key in the backlog.
The places among a link's readers and the ties within a group go by the hash alone, so they stay. The pending delete was found by reading: after a `TRUNCATE`, the note under the old key would have removed a row that the same transaction put back.

A table that fits in memory is left as it is, so a small deployment's upgrade reads nothing from its source.

## Measured

200,000 rows of 6 million, in commits of 2,000 at 20,000 rows a second, on a model of a default cloud volume with 256 MB of memory. One run each, side by side on a very busy machine.

| | Before | After |
| --- | --- | --- |
| A tablet's longest wait, s | 59.0 | 0.1 |
| Reads of the disk, with those of a merge | 145,685 | 3,530 |
| Read by the lookups, MiB | 1,340 | 13 |

Release 0.4.1 then copied 4 million rows on such a volume, and this build took its files over. It was killed 26 s into the migration, and finished it in 67 s after the restart. A tablet waited 0.5 s at most.
Twenty tablets that had downloaded 1,622 ops were sent one more each. After a backfill and some deletes they had the source's rows, and `verify` passed.

The targets for a table's own readers were not measured at full size. With a tenth of the load and 3 million rows, they waited 0.08 s beside a backfill and 0.07 beside a purge, and 1.4 and 1.2 s
beside 100,000 rows that were updated in key order or inserted at once. The machine was very busy.

## What is left

- Rows that are chosen by anything but their key, such as a date beside random UUIDs, still cost a read each.
- Keys with a long common start, such as URLs, get no order. A table could learn its common prefix from a sample, and store that with its order.
- As the second column of a key, a UUID of version 7 is ordered only to within 5 hours.
- A copy spools its rows even if they come in key order already, as they do with rising ids.
- The simulation has only integer keys, so no seed covers a migration. The tests on Postgres do, with random writes and changes of leader.
