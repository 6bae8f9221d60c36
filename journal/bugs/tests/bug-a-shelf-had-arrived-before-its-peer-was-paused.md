# A test's bucket had arrived before its peer was paused

**Found by** CI. `a_tablet_that_waited_for_a_lost_peer_is_no_failure_of_the_replica` pauses the peer that a replica is filling from, asks the replica for one of 64 buckets, and demands that the answer is cut or refused.
Once, the answer held a completed checkpoint.

**The cause** is in the test. It assumed that its bucket had not arrived. A store's buckets are spread over its files by a random seed, and a fill takes the smallest files first. The smallest that holds a cold bucket is often under 1 MB,
which the slowed copy brings in two seconds. A bucket that has arrived is rightly served without the peer.

**The evidence.** A probe asked for all 64 buckets, each on its own stream, just after the pause. In 3 of 5 runs one bucket gave rows. After 2 s more it was up to two, and after 8 s up to six. So about one run in a hundred had no trigger.

**A wrong turn.** The first probe counted completed checkpoints, and found none in 256 streams, which seemed to clear the test. Streams that had rows stopped part of the way, probably because the other 63 held the threads that read.
The failing answer itself was not kept, since CI cut it short, so the cause is inferred.

| Option | Verdict |
| --- | --- |
| Accept a completed checkpoint if it has the right rows | The test would then sometimes check nothing |
| Fix the store's seed | It would hide the dependence until the layout changes |
| **Ask for all 64 buckets** | Chosen. They are 50 MB, which the slowed copy needs 100 s for. No assertion changed. |
