# Three faults where a hold meets a lost history

Found by an independent test, by a model. [Fallbacks](../../decisions/holds/serving-held-tablets.md) and [bookmarks](../../decisions/restores/the-tablet-says-which-history-it-is-from.md) were built side by side. Each had
a random drill, and neither drill had the other's events.

## Restored disks served their old rows

Two fault tests in `disks.rs` broke `saved`: a fresh tablet got tick 403 after 568 had been published. The disks were behind the slot, so the tables were held for a
copy. The last checkpoint before that hold was the *backup's*. It has rows that published checkpoints had deleted, and grants that they had revoked, and the held lookup hid the revocations.

| Option | Verdict |
| --- | --- |
| Compare the fallback's id with that of the loss | A cold start publishes above that id while it is still catching up. |
| Drop every fallback at a loss | A reboot of both sides counts as one. Revocations would then wait for the operator. |
| **Mark the fallbacks when the cold start is confirmed** | Built. A marked one sends no row, and is completed only to revoke. |

The cost is that a fresh tablet waits for a hold that has outlasted a reboot of both sides, as it did in 0.3.

Tests: those two, and `a_fallback_from_before_a_loss_serves_only_to_revoke`.

## A revocation emptied a granted table

A held bucket is left out of a checkpoint only if the tablet has nothing of it. The bookmark takes lost positions out of the request before the review sees it. So
a tablet that had one lost op of a held bucket seemed to have none of it. To revoke another bucket, it was given a checkpoint without the held one, and the app's
table went empty.

The review is now told of those buckets. They count as shown, and not as begun: a lookup that awaits an operator may not let a tablet download a bucket anew.
Such a tablet waits, as does any other that is past every fallback with rows of the held definition.

Test: `a_revocation_after_a_restore_empties_no_granted_table`.

## A replica believed a lost leader about a new hold

A node keeps the leader's report with the highest checkpoint. After a restore that leaves no trace, ids are used again. A replica that ran throughout kept the lost
history's report, and ignored new ones until the ids had caught up. A brief hold then counted as awaiting an operator, and a move between two lists was shown
as a loss alone.

A report now counts only until the store is next rewound, as the other caches do.

Test: `a_replica_forgets_what_the_leader_of_a_lost_history_said_of_a_hold`.
