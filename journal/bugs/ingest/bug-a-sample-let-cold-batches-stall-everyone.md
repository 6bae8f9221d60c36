# A sample let cold batches stall everyone

**Found by.** Testers of 0.5.0, whose unrelated tablet waited 7 and 22 s beside a backfill in batches of 2,000 on a slow disk. Other runs of the same job gave under 1 s.

**Cause, proved by a trace.** The gauge timed two samples of 32 lookups, and believed the quicker. With a third of the row index outside the page cache, a lookup really took 105 µs. The samples gave 33 to 220,
and the lesser of two averaged 55. So half of the chunks passed as quick, and the others were charged half of their cost. The gauge allows half of the time, and so allowed all of it. With slightly less cached,
the samples crossed the line, the table was deferred, and nobody waited. That is why the runs fell into two groups.

**Wrong guesses.** That the table's hint was stuck after the restart. That it was deferred, and the stops to catch up took the time. The trace showed no deferral at all.

**Fix.** The gauge is also charged what the lookups really took. Once they have had over half of the time for 300 ms, the table is deferred, whatever the samples say. The sample stays, since 16 workers could otherwise
each begin a slow chunk before the first was timed. Larger samples would have cost more than they saved.

| An unrelated tablet's longest wait, s | Before | After |
| --- | --- | --- |
| A purge of 200,000 rows in batches | 0.9, 1.4, 1.9, 10.8, and eight runs of 18 to 22 | 0.8, 1.0, 1.0 |
| One commit of 25,000 rows | 2.3 to 3.2, in six runs | 0.6, 0.6, 0.6 |

The node had 256 MB, six million rows, and a model of a default cloud volume, on idle machines. Most runs were of debug builds, since the disk sets the pace, and the builds did not take turns.

**Test.** `lookups_that_keep_taking_long_are_slow_whatever_their_samples_say`.
