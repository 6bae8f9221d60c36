# A copy that was under way ended the repair for clocks that had gone back

**Found by** a model, which was reading every place that asks for a copy for [another bug](../several-sources/bug-a-repair-beside-moves-fails-one-seed.md). No real process has shown it.

## Cause

The row index forgets a row whose time is over. So if the source's and the leader's clocks both go back by more than 5 s, the tables whose queries read `now()` are copied again. That only recorded the need. A copy
that was already reading such a table went on, and cleared the need at its end, although it had left out rows by the wrong time. Those rows stayed missing.

## Fix

The setback now ends each read of the table that has begun, as every other change does that the stream cannot follow. That costs the part of a copy which had been read.

## Test

`reconcile::changes::tests::a_copy_ends_if_the_clocks_go_back`, which failed without the fix.
