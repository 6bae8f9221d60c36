# A voter could not lead with a fresh copy

**Found by** the simulation. It was a known issue.

**How it showed.** The other disks were lost just after a voter had taken a copy, and the cluster went on from an older log.

**Cause.** The sender pinned its store and then its row index, and went on applying meanwhile. So one part was ahead of the receiver's log until Raft had sent the entries between.

| Option | Verdict |
| --- | --- |
| Send those entries with the copy | It changes the protocol, and makes the import two durable steps. |
| Pause the sender for as long as it takes | A sender whose export hangs is often the leader, and would stop the fleet. |
| **Flush, and then apply nothing while the parts are pinned, for at most a second** | Chosen. Only what came during the first flush has to be written in the pause. |

**Cost.** That pause, once for each copy that a voter or learner takes. Read replicas' copies have none.

**What is left.** A sender that needs longer, or runs 0.4.0, gives the old kind of copy, so `known_issue_a_voter_cannot_lead_just_after_a_copy` stays.

Nothing can be done for a voter whose copy is still arriving. The entries in a copy were committed before it was offered, by other disks, and the voter acknowledges nothing meanwhile. If those disks are
lost, the bytes that had not arrived exist nowhere.

**Test.** `all_parts_of_a_voters_copy_are_as_of_one_entry`.
