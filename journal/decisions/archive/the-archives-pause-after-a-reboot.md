# The archive's pause after a reboot

**The lead.** In a recording of real processes, the archive went unwritten for 6 s after the source and the nodes had restarted together.

**What it was.** The wait that docs/archive.md gives as 10 s, cut short by the recording's next fault. After both restart, the archive's last writer had another incarnation and another
run of the source. A clone of the whole deployment at the same address would see the same, so the leader watches for two of a live writer's 5 s heartbeats before it writes.
Nothing said so, which is why it looked like a fault. The log and `status` now give the reason.

**What the pause can cost.** If every disk is lost within it, the archive lacks up to 10 s more. The slot keeps that WAL, and the record knows of any deploy or revocation. If the source
is restored too, [the cluster asks for a deploy](../../bugs/archive/bug-a-stale-archive-vouched-for-a-restore.md). So the price is a download, and never a wrong answer.

| Option | Outcome |
| --- | --- |
| Write at once if this node's disk says that it wrote the head | A clone's disk says the same |
| Write at once if the head is over 10 s old by the clock | A wrong clock would then let a clone take a live archive |
| Heartbeats every second, and a wait of 2 s | Five times the requests for every idle cluster, and one slow upload looks like silence |
| **Keep the wait, and explain it** | |

Test: `after_a_reboot_of_both_sides_the_archive_is_written_again_once_no_other_writer_shows`.
