# A restore over a slow link never ended

## Symptom

A cluster with 200,000 rows lost every disk. Each of its connections to the archive carried at most 300 kB/s. After 130 s it had no leader.
The voters said that the archive `cannot be restored: operation timed out`, and began again. At 5 MB/s, restores took 10 to 18 s even with a fault in the middle.

We first suspected the new rule that [postpones a fill](../../decisions/archive/time-to-serve-after-a-restore.md). But a build from before that did the same.

## Cause

`object_store` gives a request 30 s in all, however well its body is arriving. A segment of the log may have 8 MB, and each try started from its first byte.
So below about 280 kB/s a connection, no try could succeed. Three voters with several requests each can fall below that on a much faster link.

## Fix

A download that is broken off asks for the rest, provided that it has gained a byte. Objects never change, and their checksums are checked as before.
The same restore is now ready after 68 s, with the source's rows. The test is `a_download_that_is_broken_off_goes_on_for_as_long_as_it_gains`.

A longer time limit would only have moved the threshold, and made a dead connection slower to notice.

An upload cannot be resumed in this way, and still has 30 s for each object. That was not tested on such a link.
