# Fills, the backlog and zones under an independent test

Up to seven real processes ran under writes, with copies slowed to 500 kB/s. Each transaction also stored a digest of its users' rows, which tablets checked at every
checkpoint. Replicas and their sources were killed, paused, emptied, folded and damaged, through cold starts and beside release 0.3. One build had
segments of 200 kB and almost no cache. No checkpoint had a wrong row. [One bug](../../bugs/cluster/bug-a-hung-disk-passed-for-a-lost-majority.md) has its own entry, and these were smaller:

| Bug | Cause | Fix |
| --- | --- | --- |
| During an upgrade, a new replica was ready in 71 s, not 3 | It chose the one peer of release 0.3, which sends whole copies only | Upgraded peers come first. The leader and other regions are still spared. |
| A replica that restarts during a fill passes the check for room that it should fail | Staged files counted by their length, and a fill's are sparse | They count by their blocks. The marker's lengths would have left out what was fetched on demand. |
| The loss of a source logged an error for each waiting tablet, 695 in all, as a failure of the node | Every error of the store counted so | It is a 503, with no log line. The fill's own warning names the peer. |
| The chart rendered `BUCKETSYNC_ZONE` twice if `env` had it, which Helm 4 refuses | The chart always set it | It yields to `env`, the only way to give a zone before Kubernetes 1.35 |

## Left as they are

Debug builds on a busy machine, one run each.

- **A tablet's first reads seem to come one after another.** The source was 80 ms away at 3 MB/s, with 300,000 buckets. The replica was ready in 3 s. A tablet with 40 scattered buckets then took 6.3 s,
  and 2.4 s halfway through the fill. With the indexes in memory, as below, the first took 2.1 s. Asking for a tablet's pages of the filters and indexes together should help.
- **Files of release 0.3 have no outline,** so 9 MB of 210 had arrived before the replica was ready. A run with no garbage is never rewritten, not even by `compact`. So a store that only grows keeps that cost until
  its size causes a merge.
- **A node of release 0.3 that needs a store with cut runs** downloads it again and again, and its log says to upgrade. It did no other harm.
