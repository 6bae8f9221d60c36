# What downloads know to be superseded

## The problem

Each download leaves out the PUTs that are superseded at its checkpoint. In a wave, nearly every tablet has another checkpoint, so
[each held a bitmap of its own](../../bugs/load/bug-first-downloads-of-a-busy-bucket-outgrew-the-budget.md): about 90 kB for each of 16,000 tablets, and growing.

## The options

Only the last was built. The other figures are estimates.

| Option | Against |
| --- | --- |
| Charge each cursor for its own set | The scan comes after admission, so cursors would have to wait for memory, and one must always proceed. A node of 1 GB would serve about 3,000 such tablets. |
| Share the set up to a rounded id, and keep the rest private | At 20,000 edits a second and a rounding of 4,096 ids, five sets of 250 kB are made each second. Downloads of ten minutes hold 750 MB. |
| One shared map from each victim to the op that replaced it | 16 bytes an op, but a memtable's map grows under its readers, and the applier would pay for it with no download running. |
| Pieces by ranges of ids, whatever holds the ops | Wrong. If 20 replaces 10 and 10 replaces 5, a merge drops 10 and has 20 replace 5. A piece for 10 from after the merge, beside a piece for 20 from before it, loses 5. |
| **Pieces by ranges of ids within one record or memtable, one for each set bit of the checkpoint's id** | A PUT is tested against about six bitmaps more. |

A piece lives as long as any cursor or the cache has it, and is found through a weak map meanwhile. What exceeds the cache's size counts in the sessions' part, so the node
refuses new streams before it outgrows its budget. No cursor ever waits for memory, so none can deadlock.

## Measured

300 cursors, each at its own checkpoint, over 100,000 rows and 90,000 edits, under a counting allocator:

| The edits are in | Before | With pieces for long stretches only | Now |
| --- | --- | --- | --- |
| A memtable | 8.5 MB | 1.8 MB | 1.5 MB |
| A run | not measured | 5.8 MB | 1.5 MB |

We had guessed that a stretch of at most 16 pages was too short to matter. With rows of 20 bytes it holds 90,000 ops. So a short stretch with over 2,048 victims now shares pieces too,
and a list of 65 to 2,048 is charged. That list stays a plain vector, since most returning tablets have one and a bitmap is slower to make.
