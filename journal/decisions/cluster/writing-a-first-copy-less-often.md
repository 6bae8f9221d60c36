# Writing a first copy less often

## The problem

On the fleet, a first copy of 22.7 million rows made each store write 9.2 GB for a result of 2.0. That alone is 70 s of a default cloud
volume, on every node. The merge policy keeps a lane at about five runs for readers' sake, and before the first checkpoint there are none.

The regrouping that follows had two costs that grew faster than the store. It bisected all buckets for each grant, which was half of its
survey. And each step of its move, which takes 24 MB, compared both whole tables again: 830 passes over 23 million entries at 20 million
buckets.

## Options

By a model of the policy, in times that a merge copies each byte:

| Policy | 200 flushes | 2,000 | 5,000 | Most runs in a lane |
| --- | --- | --- | --- | --- |
| A run waits until the newer ones are as large | 3.9 | 5.2 | 5.7 | 12 |
| Until they are 15 times as large, up to 32 runs | 1.0 | 2.9 | 3.5 | 32 |
| **The same, up to 48 runs** | 1.0 | 1.8 | 2.7 | 48 |

No merges at all would leave 2,700 open files at Fieldline's size. A larger memtable for the copy would break the memory budget.

The same rule holds while the first regrouping moves every bucket. A moved bucket is whole in one run, and the others' filters hide them.
It stops as soon as readers wait for the disk.

We wanted to skip the merge between the copy and the regrouping too, and did not. The regrouping takes a bucket's size from its largest
record, which is wrong while its rows lie in four, and a move holds 200 bytes for each record.

The survey now finds a bucket through the same directory as the table of groups, and a move lists one lane's buckets once.

## Measured

Two replicas followed the same first copy of 11.4 million rows in a million buckets, side by side on a busy machine. One run. The older
one's store was in memory, and the newer one's on ext4.

| | Before | After |
| --- | --- | --- |
| Written when the node is ready, for 0.95 GB | 4.2 GB | 2.5 GB |
| CPU by then | 35 s | 28 s |
| Written when the regrouping has ended | 8.9 GB | 6.7 GB |
| CPU by then | 56 s | 45 s |

A store's first flush of each byte is 1.2 GB of that, so the floor is about 1.2 and 2.2 GB. Reaching it would take sorting the copy by
group before it is written, and the groups are known only once the lookups have all been read.

## Applying no longer does the flush

The fleet's profile of a first copy showed flushing on the thread that applies. When the memtable reached twice its size, that thread
waited for the running flush and then did the next itself. Nothing was applied meanwhile, and afterwards nothing was flushed until half
a memtable had come. It now waits only until the flush thread has taken the memtable. It still flushes if no other thread does, so a full
disk stops it as before.

Two replicas, each on two cores, started 1.14 million changes behind, and swapped their directories for each of four runs.

| | Seconds until ready | CPU seconds |
| --- | --- | --- |
| Before | 5.4, 4.6, 6.6, 4.1 | 5.6, 4.6, 4.4, 4.0 |
| After | 3.6, 3.5, 5.7, 3.4 | 3.6, 3.8, 3.9, 3.5 |
