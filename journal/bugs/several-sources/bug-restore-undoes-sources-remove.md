# A restore of the disks undid `sources remove`

**Found by** a tester of 0.5.0.

**How it showed.** On old or empty disks, with a `service.yaml` that still listed the removed shard, its rows came back to tablets.

**Cause.** Only the log knew of the removal.

**Fix.** The [roster](bug-restore-forgets-an-added-shard.md) has a removal before any row goes. A cold start that finds one there carries it out again before it serves.

**Cost.** A removal that has begun waits while the first source is down.

**Test.** `a_removed_shard_stays_removed_through_a_loss_of_the_disks`.
