# A dictionary that forgets

## The problems

**It kept erased values.** One row was updated 1,000 times, deleted and erased. The dictionary still held `Jane Roe` and an
eight-byte passcode. The docs argued that symbols were "drawn from at least 200 values" and so tied to no row. But 200 values
can be one row 200 times. The sample waiting in memory was a second leak: it could be trained, and written, after the erase.

**It had no bound.** An added column that is NULL is left out of the row, so eight of them make 256 shapes. The packer tried a
table's last 64, and added a shape again each time that it had fallen out. The dictionary reached 155 MB for 1,000 rows, was
written whole at each flush, and at 65,536 entries left every other table unpacked.

## Would zstd do, with no dictionary at all?

It would remove both problems and 900 lines. [The codec was kept](a-store-for-cloud-disks.md#row-compression) for a merge cost
that had only been estimated, so this time it was built: plain rows, and zstd 1 on each block of 32 kB or each group. The code
is in "Try rival ways to store a change, each behind a variable". `bucketsync-drill churn --buckets 500000 --overwrites 3
--rate 0 --in-turn`, both at once on one machine:

| | Apply | Flush | Merge | µs a change | Disk, for 1,077 MB of rows |
| --- | --- | --- | --- | --- | --- |
| Shapes and FSST, a row at a time | 0.35 | 2.01 | 1.17 | **3.5** | 626 MB |
| zstd, a block at a time | 0.30 | 1.74 | 4.80 | **6.8** | 506 MB |

zstd is a fifth smaller and a little quicker to flush, and it doubles the cost of a change, because every merge compresses
again. The disk is within its target and the CPU is not, so the codec stays.

## Options for the leak

| Option | Why not, or why |
| --- | --- |
| Sample only distinct values, or values of distinct rows | It makes a leak rarer. One user with 200 rows still gets in. |
| A fixed table of symbols | No leak, but it knows nothing of the app's words or language. Not built. |
| A new dictionary at each erase, and every row packed again | Right, at 1.2 µs for each stored row, daily too. Two dictionaries must live side by side meanwhile. Not built. |
| **Blank each symbol that no stored row uses** | Chosen. A symbol that a row uses is a part of that row, so it tells nothing that the store does not hold anyway. No row is rewritten. |

The count is taken from the runs that the version names, under the flusher's lock, by the decoder itself. An earlier sketch
counted during each lane's merge, which is cheaper. But a move or a flush between two lanes would then lose a symbol that a
row needs, and that is lost data. Each run remembers its count, so the lock is held only for runs that are seconds old.

Blanks are trained again in place. A new entry for each training would have added 2 kB for each table each day.

## Options for the shapes

| Option | Why not, or why |
| --- | --- |
| Never add a shape twice | Needed, but 20 such columns are a million shapes. |
| One shape, and a tag for an absent column | The smallest rows. But 5e751ae could not read them, and it must take copies from upgraded nodes. |
| **After 16 shapes, the last columns' names count as values** | Chosen. The shapes then differ only in their number of columns. FSST makes a name a few bytes, and the old decoder needs nothing new. |

A free number is written as a shape whose table is the byte `ff`, and a blank as a symbol of no bytes. So the store is still
format 3, in both directions.

## Results

The store of those 1,000 rows takes 0.1 MB. A directory in which 5e751ae had swollen the dictionary was opened by this code,
then by 5e751ae again, and so on, with writes and a compaction each time, and tablets held the source's rows throughout.

What remains: the dictionary is still written whole when it changes, which is now at most twice for each shape between
sweeps. `compact` reads and decodes every row once more.
