# One wait for a commit

## The problem

[Delays that follow the load](delays-that-follow-the-load.md) were meant to bring a commit to a tablet in 50 ms. On a quiet machine they cost much and gained nothing.
These are three alternating pairs of `bucketsync-fleet share --only wave,herd`.

| | 722acd5b | 3494285a |
| --- | --- | --- |
| The leader's µs for a change | 15.1; 18.6; 16.6 | 26.6; 37.2; 25.7 |
| The replica's | 4.5; 4.2; 4.1 | 6.2; 7.0; 7.2 |
| Commit to tablet p99 in the wave, ms | 112; 123; 147 | 139; 159; 119 |
| The same with all connected | 110; 107; 109 | 115; 122; 151 |
| Cold tablets a second | 1,390; 1,453; 1,079 | 1,287; 1,186; 1,373 |

In a herd the p99 was 1,335 ms, and a live update took 37 to 47 µs.

## Where the time went

A throwaway build noted the time of each read, entry, sync, delivery and lap, on every node. It showed three faults.

1. **The cost was the number of entries.** With CPU to spare the leader made over 100 a second, where 0.4.1 made 25, and each costs it about 2 ms of wakes and cold caches.
   One build took 32 µs a change with those delays and 17.5 to 19 with 55 entries a second, on a busy machine where 0.4.1 took 16.8. We had also suspected the checks for bulk changes,
   the sequencer of several sources, the row cache and the disk's gate. None showed in the profile.
2. **The pressure was false.** It counted the time that threads run or wait to run. Threads that one entry wakes together wait for each other, so a replica whose cores were 21% in use counted as 65%,
   and one at 45% as 104%. It spaced its laps, kept a tablet's updates 120 ms apart, and told the leader, which went back to its longest delays. So the cluster paid for short delays, and its slowest 1% had the long ones.
3. **The waits added up.** Reads, entries and deliveries each had a timer, and none was in step with another. Nor did a short timer help by itself: the first few commits of a read have been seen by the last read of the catalog, so they were
   sealed at once. The rest came a millisecond later, and waited out a whole interval.

## The design

- **A commit waits once, in Postgres's socket.** A busy stream is read every 24 ms. The entry stays open while the node has more of that read in hand, for 20 ms at most. The least interval of busy entries is 20 ms, and that of the feed and of a tablet's updates
  15, so they hold nothing back from such a stream, and still gather those of other sources.
- **Idle cores are not short.** CPU in use is now the lesser of the threads' demand and the share of the cores that was not idle, by `/proc/stat`. Idle time also shows the kernel's network stack and a host's stolen time, for which the demand had been chosen.
  A quota can keep a process from idle cores, so its own CPU time limits the spare share too, and once work is late only the demand counts.
- **A busy peer no longer slows the leader.** It would be spared 17 deliveries a second, under 1% of a core. A two-core leader that itself lacks CPU goes back to 0.4.1's 40 ms, since only that [fills Postgres's packets](../ingest/full-packets-at-the-rated-load.md).
- **A crowd's updates are held for over 200 ms only if they are costly.** In `share`'s herd they held 1 to 2% of the cores, so a hold of 1.25 s could save next to nothing. The longest hold now grows as they go from 12 to 24% of the process's CPU time.

| Option | Against |
| --- | --- |
| A hold of 200 ms everywhere | In the controller's simulation of a fleet whose packets cost 100 µs, a wave's p99 with probes was then 7.5 s, and the test failed. Those updates are a third of such a node's work. |
| The crowds' share of the cores, not of the process's time | On a fleet the process had under half of its cores, and the kernel's networking took over a quarter. So it would overlook most of what they cost. |
| Leaving flushes and merges out of the demand | Tried on a busy machine. The replica still counted as 75% in use, at a fifth of its cores. |
| A small receive buffer, drained several times for each read, for full packets at 24 ms | Not built. It needs five round trips for each read, and a smaller segment size. The small packets cost the leader 0.5 µs a change. |

## Measured

`share --only wave,herd --seconds 8` on a 32-core AMD EPYC virtual machine that ran nothing else, one run of each. The four new runs are of one build with the times as settings, in the order of their numbers, on the same data.
Each found the row index colder than the one before, so compare the leader's columns with care. Run 3 was profiled, and had a large merge in its herd.

| Reads apart, ms | 722acd5b | 25 (run 3) | 20 (run 1) | 16 (run 2) | 12 (run 4) |
| --- | --- | --- | --- | --- | --- |
| Entries a second | | 40 | 53 | 64 | 84 |
| Commit to tablet in the wave, p50 and p99 | 80, 111 | 29, 44 | 26, 44 | 21, 34 | 16, 27 |
| The same with all connected | 70, 101 | 29, 45 | 26, 41 | 22, 36 | 16, 26 |
| The leader's µs for a change | 16.0 | 19.1 | 17.1 | 21.0 | 22.2 |
| The longest hold, ms | 1,250 | 200 | 200 | 1,250 | 200 |
| Commit to tablet p99 in the herd | 1,335 | 246 | 238 | 1,278 | 226 |
| Cold tablets a second | 1,399 | 1,186 | 1,382 | 1,462 | 1,434 |

This is the way of each entry's oldest commit in run 1's wave, in ms. The slowest 1% now wait for a sync or a delivery that meets a flush.

| | Unread | Rules, catalog and numbering | Packing | Raft, with the sync | To the replica | Applying | Until the first write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50 | 20.8 | 4.8 | 1.6 | 1.7 | 0.6 | 0.8 | 1.0 |
| p99 | 22.2 | about 9 | 3.3 | 7.5 | 7.2 | 2.8 | 3.2 |

We chose 24 ms as about the longest time that met 50 ms there, since the leader's CPU is a target too.

Three alternating pairs of `share --only wave --seconds 8 --seed 7` then timed the finished code, on a machine of the same kind. Both runs of the second pair were slowed by something outside them: a live update took twice its usual time.

| | 722acd5b | Now |
| --- | --- | --- |
| Commit to tablet p99 in the wave, ms | 114; 161; 110 | 40; 59; 47 |
| The same with all connected | 104; 123; 104 | 45; 70; 55 |
| The leader's µs for a change | 13.6; 18.0; 17.7 | 15.0; 18.1; 14.4 |
| The replica's | 4.7; 5.4; 3.2 | 4.4; 3.6; 4.5 |
| A live update, µs | 35.5; 73.4; 31.0 | 26.5; 63.2; 31.7 |

**The CPU is level with 0.4.1's, within the runs' spread, and not below it. The 50 ms are met in half of those six figures.** The 55 ms came beside a large merge. Reads 20 ms apart, with entries at least 15 apart, would take
4 ms off for about 4% of the leader's CPU. This build also fetches a chunk's rows into the ordered stage's cache before it applies them. Those misses were 2.5% of the leader's profile, and the gain was not timed by itself.

Since "idle" now decides, a node that is 65 to 85% in use would have stopped batching its handshakes and read barriers. No commit waits for those, so they begin at 65%. None of this has run on a fleet.

## An open doubt

Three more pairs, with 4,500 tablets, ran on a machine at a load average of about 160 on 32 cores. The wave's commit p99 was 143, 192 and 134 ms for 722acd5b, and **200, 1,073 and 2,458** for this code. The leader's CPU was within 6%.
We did not find the cause. We suspect the walsender: small packets take half of its time, so a Postgres that is short of CPU falls behind sooner, and the leader's own pressure does not show that.
Taking the 40 ms pace whenever Postgres is behind would bring 0.4.1's full packets back. It was [measured and built later](../../measurements/the-wave-beside-0-4-1.md#the-walsender).
