# What a live update still costs

## The problem

`share` gave 34 to 47 µs for a live update, against a target of 20 and a floor of 11 to 12. [One wait for a commit](one-wait-for-a-commit.md) made laps more frequent, and could only add to that.

## Where the time goes

These are of `share`'s live part: the threads' CPU beyond that of the writes alone, divided by a profile with call graphs. The machine was busy, and the whole was 39 µs.

| Work | µs | Bound by |
| --- | --- | --- |
| The write, in the kernel | 14 | Cold sockets. Over loopback, nearly half of it is the receiver's TCP and its acknowledgement. |
| Making the lines, or finding their passage, and compressing them | 6 | Cache misses |
| TLS, and parking the write | 3.5 | Two misses inside rustls, whose addresses we cannot know in order to fetch them ahead |
| Fetching the tablets' states, and the gate | 4.5 | Misses, and the walks of nested page tables |
| Thread switches and timers | 4 | |
| Enrolments' reads | 2 | |
| Updates that change a tablet's buckets, on the catch-up threads | 3.2 | A read from the disk for each new bucket |
| Marking and queueing followers, as the entry is applied | 1.8 | Misses |

## A wrong guess, and one change

The profile showed reads from the disk on the connections' threads, and we took them for live updates that had missed the memtable. They were enrolments, on that runtime's blocking pool.
Each of a wave's tablets that had never written was looked up on the disk, to see whether it had chosen a write checkpoint since it connected. Its session follows that record, so the head is in memory. An empty one now answers with no read and no thread.

Enrolment is paid once in a device's life, but `share` counts it with live updates. On a quiet machine, a run whose tablets had all been enrolled by earlier runs took 26.9 µs, where the first took 37.9.
That run also had other times between reads, and it is one run.

## What stands in the way

**The target is missed.** The kernel's write takes over half of the 20 µs by itself, and `share`'s loop that only seals and writes took 11. No function of ours has 2% of the rest, and an update from a shared passage, which makes no lines,
still touches about fifteen cold places of its tablet.

| Option, not built | At most, µs, by the profile |
| --- | --- |
| One compact record for each idle tablet, with its keys, its socket and its positions, so that a crowd's update touches nothing else | 6. It would be a second way through a session, and needs [our own TLS records](../serving/back-to-rustls-records.md) again. |
| Writes through io_uring, with registered sockets | 1 |
| No copies between the body, the outbox and the parked write | 0.7 |
| One thread for each lap | 1, for 2 ms more on a commit's way |

On a fleet of small virtual machines, the packets cost several times all of this. Only fewer of them help there, which is what a busy node's laps and holds are for.

With the change to enrolments, three quiet pairs gave 26.5, 63.2 and 31.7 µs, against 35.5, 73.4 and 31.0 for 722acd5b. Something outside slowed both runs of the second.
