# A held tablet gets an exact checkpoint, or waits

## The problem

To let revocations through a hold, [the last design](serving-held-tablets.md) served the checkpoint before the hold, less the buckets that the tablet had lost since.
No commit ever had that state. A model recorded 445,000 checkpoints under faults, and every wrong or missing row in them was in a hold.
[The bug's entry](../../bugs/holds/bug-holds-served-states-that-no-commit-had.md) lists the forms.

## Can a revocation pass a hold exactly?

No. Let `news` be unpublished and unreadable, and let Ann read it. Take two histories. In one, a commit revokes her crew. In the other, the same commit also edits a news item.
We see the same in both, so we send the same. An exact checkpoint without her crew is at or after that commit, so its news is wrong in one of them.

We tried to get round that:

| Idea | Why it fails |
| --- | --- |
| Read the unpublished table with a snapshot | It may be locked, dropped or not granted. A dropped filter column leaves the query with no answer at all. |
| Serve the checkpoint just before the hold, whole | It is exact, but revokes nothing. It also sends a new user rows that others have seen deleted. |
| Take the held stream away too | A granted table shows as empty. |
| Empty each tablet that has lost a bucket | No commit had that state either, and it is a storm of downloads. `devices revoke` does it on request. |
| Refuse the tablet | Stock SDKs keep their rows when they are refused. |

## The choice

- A held tablet gets keepalives, and goes on from its positions afterwards. A download that began before the hold stops if its grants move. This deleted about 1,000 lines, and compaction no longer keeps old checkpoints for holds.
- When every table is repaired, nothing is published until the last copy ends or one fails. So the last checkpoint stays the newest, and serves everyone.
- A timed grant still ends, at the checkpoint that the tablet has and by the node's clock, as it does while the source is away. That needs no leader, so a new one does not delay it.

## The cost

A fresh tablet that reads a held stream waits out the hold: about a minute for a copy of ten million rows, or until an operator acts. A revoked user keeps her old rows that long.
That is an open bug, shown by `known_issue_a_revocation_waits_for_the_end_of_a_hold`. `status` says so with each hold.

## A wrong guess

We first ended timed grants by the last checkpoint that the tablet was *announced*. A commit that only brings a grant's end forward changes no bucket, so it is not announced, and the old end counted.
The session now counts a checkpoint that had no news for it, and a returning tablet is tried at the last one before the hold.

We also forgot the checkpoints before a hold whenever the floor of write checkpoints rose. Any tablet's write raises it, so a returning tablet kept an ended grant for the whole hold. The floor is now kept with them.

And we relied on a session's pin to keep its checkpoint readable. A pin covers only the buckets that the session still follows, so in a model's record of a cluster under constant compaction a grant ended 13 s late.
A held session with a timed grant now keeps that checkpoint's lookups and heads in memory.
