# Comparing a table in key order

## The problem

A deploy, a repair and `verify` look up each row's record. Keys are hashes, so once the row index has left memory, each row costs a read of the disk. The first run of
[the grown load](../../measurements/the-grown-load.md) showed it with only 2 million rows in 256 MB: 43,000 to 110,000 rows a second on a fast disk, which a default cloud volume would hold to 3,000. A billion rows
would take four days, with no reads left for the stream.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Sort each row's key and digest, walk them beside the index, and read the table again for those that differ | Good for `verify`. A deploy changes every record, and needs each one's old op ids, so it would gain nothing. |
| Sum digests for ranges of keys on both sides | With a twentieth of the rows changed, even an exact answer leaves 50 million reads. |
| Read the table once for each part of the keys that fits in memory | No scratch files, but six to ten scans of the source. |
| **Spool rows by part of the key space, and compare a part at a time** | The rest of the copy sees only a slower source with another order, so nothing about snapshots, notes or recounts changes. |

A part is 8 MB of the index, which is fetched while the one before it is compared. A spool ends at half the size of the table's records, or a quarter of the disk's free space.
For a row of 300 bytes the disk then writes about 100 bytes and reads about 300, in place of a read of 4 to 8 kB. By arithmetic a default cloud volume allows 300,000 rows a second.

A spool holds rows that may have been deleted since the snapshot. So a reader says that it may spool *before* it takes its snapshot, and `erase` waits from then on. Saying so at the first
write would have let an erasure end in between. It [takes that back](../../bugs/erasure/bug-a-verification-kept-erased-ids.md) once no table that is left will be spooled.

Tables with integer keys are not spooled, since their rows mostly come in order. Nor are the kept values and drafts of a row fetched ahead.

## Measured

`verify` of 3 million rows in 256 MB, which allows one worker, ran at 33,000 rows a second before and 86,000 after. That is one run of each, side by side on a machine at a load average of 100.
On a quiet one it ran at 118,000 with 10 million rows and one worker, and at 280,000 over the first minute of 150 million. A count stands still while a spool fills, so short watches read low.
No disk was capped, and no deploy or repair was timed to its end this way.

## Digests inside Postgres

A repair should be four times as fast as that of fd7b372, which is 2.2 million rows a second. We timed what Postgres 15 itself spends on 2 million cached rows of 300 bytes, in CPU time, twice each.

| Postgres | µs a row |
| --- | --- |
| Sends the rows, as now | 0.61, 0.64 |
| Sums a hash of each row's text | 1.40, 1.32 |
| Sums `hash_record_extended`, of the binary values | 0.40, 0.34 |
| Sends only the key and `xmin` | 0.34, 0.31 |

A digest that we could compute from the stream costs Postgres twice what sending does. The cheap one we cannot compute. So digests were not built.
With plenty of memory a repair now runs at 1.54 million rows a second, in one run of 10 million, against 555,000 for fd7b372 on another table of 40 million. Four connections
have given [2 million](../postgres/copying-with-select.md) at most, so that floor is under the target too.

`xmin` is the better lever: a row older than a snapshot that the stream had passed needs only its key sent, and no lookup. It has to prove that the database kept its history, that
no DDL ran and that ids did not wrap, and we did not attempt that.

## The deploy in its test was slow

The test of a table that outgrows memory took 34 to 68 s in four full runs, and in a fifth passed its limit of 90 s for the deploy. The copy had 72,000 of 90,000 rows, the stream was
86 s behind, and `status` blamed the log, which had taken 330 entries. I guessed that the unpaced writer starved the copy, but with 2 ms between writes it was unfinished after 69 s.
I then feared that the comparison stalled other tablets, and ignored the test for one commit.

`status` was right, and one profile showed it: 41% of all samples were in the test's own log. Its model allows an unchanged PUT only if another copy of the row has been put since, and
looked for that copy among all 180,000 live rows. Each update during the deploy makes such a PUT, so that the last query's columns win. An idle machine writes more of them, which is why it was slower.

The model now keeps each object's copies together, and checks the same rule. The test itself is unchanged, and takes 8 s where it took 90.
