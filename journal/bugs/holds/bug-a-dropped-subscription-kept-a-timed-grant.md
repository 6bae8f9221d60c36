# A tablet that dropped a subscription in a hold kept an ended grant

**Found by** a model, in the test of holds. The rows were still there 20 s after the end.

**Cause.** A returning tablet with an untimed bucket too many was taken for one at another checkpoint.

**Fix.** That is allowed at the checkpoint which its bookmark names, if the newest one does not grant the bucket either. It is sent no row.

**What is left.** The same test found three more, which wait for the end of the hold:

- With a new subscription, or cut off just after a line that took a bucket away, the tablet lacks rows of its checkpoint. Those, or the lookups that grant them, may be held, and so may have been made private since.
- Cut off in the checkpoint that ended the grant, it sends the same request as if it had completed that.

**Test.** `a_tablet_that_drops_a_subscription_in_a_hold_loses_its_timed_grant`.

Another model showed that such a checkpoint can release a write (KB131). It carries its user's assigned number, which passes a small one that the device's last user chose during the hold.
Only the leader knows who asked last, and leaving the number out would take it back from every tablet. That has [its own fix](../write-checkpoints/bug-an-earlier-users-number-released-a-write.md).
