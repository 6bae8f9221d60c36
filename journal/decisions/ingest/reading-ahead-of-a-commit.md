# Reading ahead of a commit

## The problem

An update of a million cold rows [delayed every tablet by 13 to 36 s](../../measurements/the-grown-load.md), against a target of 2. Each row's record is a random read, and all began after the commit.
In a loop on our disk, a page cost 7 to 9 µs of CPU, 32 kB cost 18 to 21, and a sweep 0.4 a kilobyte. So no order of reading fits in 2 s of four cores, at any large size.

## Options

Only the chosen one was built.

| Option | Outcome |
| --- | --- |
| Sort the keys at the commit | A million keys in 40 million rows are nearly a page apart, so it saves few reads |
| Warm the page cache while the transaction is [spooled](../postgres/spooling-open-transactions.md) | 4 GB of pages |
| Keep the records in memory | About 70 MB a million, and a node under 2 GB has no such cache |
| Evaluate the rules early too | About 1.2 of a row's 6 to 8 µs. The layout is certain only at the commit, and uncommitted outputs would lie beside the pipeline. |
| **Keep the records in a file, in the transaction's order** | 68 MB a million, read front to back, and 6 bytes a row of memory |

Previews of the rows go by a channel of their own, and only their keys reach the row index. A key that is wrong or rolled back costs a read, and changes no answer.

The danger is a record that changes after it was read. The file is asked only after the buffers, and a buffer's keys enter a filter before they leave it. Two tests fail without that filter.

The store's merges by size now also wait for a large commit's end. In profiles on a busy machine, all of its merges had been 0.2 to 0.4 µs a row with plenty of memory, and 2.6 in 256 MB.

## Measured

Alternating on a 32-core AMD EPYC virtual machine that ran nothing else, with the node on four cores. The two changes were not timed apart. The second pair of runs was slow throughout.
Cold rows are `bucketsync-fleet grown --rows 6000000 --only commit`, in a budget of 256 MB. No row was wrong.

| Another tablet's longest wait, s | Before | After |
| --- | --- | --- |
| Update of a million cold rows | 27.5; 31.3; 27.4 | 10.8; 7.1; 4.5 |
| Insert of a million, seconds after the first copy and a cold start | 8.0; 15.3; 7.9 | 8.6; 7.7; 7.5 |
| Update, with plenty of memory | 2.4; 2.9; 2.5 | 1.8; 2.6; 2.4 |
| Insert, with plenty of memory | 1.7; 2.6; 1.7 | 1.6; 2.5; 2.0 |

Reading ahead by itself took a cold update from 68 to 7.6 s, in one run each at 4 million rows on a very busy machine. Its file was complete within a second of the spool.

**The target is still missed.** We had expected the cold insert to gain as much, and it gained nothing that we can show. We did not profile it on a quiet machine. On the busy one, the largest
function was the search of the runs' filters, and a first copy in small buffers leaves many runs. That budget also has only one worker.

**It costs memory:** the peak in 256 MB went from 227, 215 and 218 MB to 250, 261 and 258. The queues of previews and keys may take 24 MB, and the filters 12.

With plenty of memory, a row cost 6.0 µs after an insert's commit and 7.7 after an update's, on the busy machine. That is 1.5 and 1.9 s of four cores. A third is packing and compressing the log's entries, and a quarter the workers.

## On a capped disk

We had judged sorting by the CPU of a fast disk, and that was wrong. [At 3,000 IOPS](../../measurements/the-grown-load.md#on-a-capped-disk) the update delayed others by 5 to 8 minutes, where one pass over the index takes 5 to 21 s.

So once there is a waiting key for each 40 kB of the index, all waiting keys are sorted, and blocks that lie close are read together. The values are set aside by their place in the transaction, 16,000 to a group,
and then put back in its order. After the commit the stream waits for this, since its own random reads would take the disk from the sweep. Keys that arrive during one sweep need another.

With no cap, at 4 million rows, alternating on a busy machine:

| Longest wait, s | Key by key | With sweeps |
| --- | --- | --- |
| Update | 10.2; 5.5; 12.0 | 6.5; 4.7; 5.1 |
| Insert | 4.6; 7.2; 7.6 | 8.8; 7.6; 7.5 |

One more run with sweeps, under a profiler, had 15.5 s for the insert. The ordered stage worked for only 4 s of that, after the sweeps, which have one thread. `verify` then ran to its end without an error.

Then on the capped disk, one run each:

| Longest wait, s, at 10; 40 million rows | Key by key | With sweeps |
| --- | --- | --- |
| Update | 463; 306 | 27; 120 |
| Insert | 31; 15 | 36; **113** |

The insert at 40 million is far worse, and we do not know why. The runs are not alike: the second left out the steps between the first copy and the commit, so the copy's merges may still have had the disk.
But inserts were worse without a cap too. Sweeps stay, since they cut the worst wait by over half at both sizes. The next thing to try is to leave inserts out of the previews, as reading ahead never gained them anything.
