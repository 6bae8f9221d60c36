# Who uploads the image

Each node merges its files in its own way, so a new leader's first image shared no chunk with the last. At 186 GB and 50 MB/s that is an hour, by arithmetic, in which
the log that a restore must apply grows too. Only the last design was built.

| Option | Verdict |
| --- | --- |
| Have all nodes merge alike | Merges give way to each node's own readers. |
| Cut chunks by content | Runs are compressed, and interleave other ops on each node. |
| One fixed voter writes the whole archive | The leader must know the archive's end to acknowledge Postgres, and two writers need a second fence. |
| **The leader writes the log, and asks the last image's voter for the next** | Chosen |

That voter only creates chunks, under the generation that the leader gives it. No rule of the layout changes, since a chunk counts only once the leader's segment names it.
It first checks that it can see the leader's head, which proves that both have one archive, and stops when the term changes or an erasure begins.

If it is away, waiting costs log and taking over costs a whole upload. So the leader waits for as long as that upload would take, and at most five minutes. After an erasure the leader
uploads its own files, which have all been rewritten anyway.

A new leader still uploads everything if its log no longer reaches the archive's end, since only a leader keeps log for the archive. The test first failed that way, in a world that
trims the log after 2 s. In use it takes an election while the archive is further behind than a follower's log reaches.

Test: `one_voter_makes_the_images_whoever_leads_until_it_is_gone`.
