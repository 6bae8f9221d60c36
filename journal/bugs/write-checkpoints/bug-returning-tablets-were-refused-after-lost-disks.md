# After a loss of the disks, returning tablets were refused while write checkpoints were withheld

**Found by** a tester of 905e4c73, which caused it. No release has it.

**How it showed.** The nodes had once started on empty disks. A tablet from before that got 503 at `/sync/stream`, though it had never written, while new tablets were served. On a writable MySQL with a
replication source, that had no end. With shards, it lasted for as long as any shard was down.

**Cause.** To close [another bug](bug-repeated-request-is-passed-by-other-users.md), the renewal of an unknown client waited for a confirmed primary if the cluster had a predecessor. A cluster has one for ever, and a
stream does not open without its renewal.

**Fix.** That change is undone, so a renewal confirms no primary.

| Option | Against |
| --- | --- |
| Confirm only for tablets that have written | The records that would show that were on the lost disks. |
| Open the stream without the renewal | A tablet that awaits a lost number would get no checkpoint that it can apply, and has no reason to reconnect. |
| **Undo it** | The old bug is back. It takes a repeated number in an outage, then lost disks, then an old primary. Restored disks had it all along. |

**Test.** `a_tablet_that_returns_after_lost_disks_needs_no_confirmed_primary`.
