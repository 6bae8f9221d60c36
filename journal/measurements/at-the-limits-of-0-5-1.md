# At the limits of 0.5.1

## The questions

A busy 32-core machine with 70 GB of free disk could not answer these. Its stalls are its neighbours', and the rows do not fit.

1. Is a bucket of 20 million ops right when it is compacted under 5,000 readers and writes, on real nodes that are killed?
2. What does a node with a hard limit on memory do with twice the streams that it may open, and ten times the arrivals that it can serve?
3. Do a first copy, `verify`, a deploy, a backfill and a restart of 150 million rows end on a capped disk? Do budgets of 256 and 384 MB hold?
4. What stalls unrelated tablets on a slow disk, beside a deploy and with no job?
5. Do tens of thousands of new seeds of the simulation pass?
