# Write checkpoints came early, or went back

**Found by** independent tests, by models, and by the checker's soak. The last two rows came from reading the mechanism again.

| When | What happened |
| --- | --- |
| A client first chose a number after the cluster had assigned it one | It was told to wait for the number that it already had, so its edit flickered |
| A tablet first returned after a restore while Postgres was away | Its checkpoint had no number |
| A restore lost a chosen number that was announced, but not completed | The older record was trusted |
| A client's first choice arrived before its stream, after its assigned record was lost | It got 1, far below what it had |
| A client chose again before it had read its first, lifted answer | It got the same answer for a later write |

## Causes

[The design](../../decisions/write-checkpoints/write-checkpoints-that-nobody-recorded.md) assumed that a client which chooses aligns its counter as it connects, and awaits nothing
then. PowerSync's client without SQLite first asks at its first write. And [renewal](bug-write-checkpoints-taken-back.md) gave up after 3 s, although the
first connection after a loss is the only one that shows the loss.

## The rules now

1. **A first choice is answered above all that the stream may have carried.** That covers an assigned record, and no record in a cluster that has lost
   some. Emptied disks found a new history, which has lost nothing of its own. We missed that at first. The leader now notes that the ceiling in Postgres was already raised.
2. **A lifted answer is a multiple of 1,024 plus the client's own small number.** So 2 gets more than 1 did, while a repeated or late 1 changes nothing, and
   nothing more is stored. Raising the record at every low request would release the next write early, since SDKs repeat requests.
3. **A tablet whose record may be lost gets no checkpoint until it has a new one.** That is one from before a loss with no record, or any whose chosen
   record is older than the loss. An assigned record needs nothing, since a cold start raises the floor. A tablet that only missed a deploy no longer waits.

| Option not taken | Why |
| --- | --- |
| Without Postgres, send the floor to a tablet with no record | Right for one connection. At the next it looks like a device that has moved from another service, which the floor would release early. |
| Have the leader write the record with no marker | It may be inside a transaction that it cannot finish, and then publishes nothing. |
| Lift every first choice | Clients of a cluster that never lost anything would not keep their own numbers, as the manual says that they do. |

## Cost

After a loss, those tablets' first return needs Postgres, and waits out any lag. From then on, each fresh tablet costs one more read of a head, and new clients
that choose get high numbers.

## What is left

In each of these the number can go back. Nothing that survives shows what it was, and a low number changes no row.

- The client chose a number above the clock in microseconds. Its next request brings it back.
- The record is gone, and the tablet names no bucket.
- The backup is so recent that Postgres shows no loss, and lacks only a last choice.

A user past its quota of new client ids is also served without a number. Waiting would let a large fleet under one subject back in at two devices a second.

## Tests

`operating/write_checkpoints.rs`, three of which failed before the fix; the property test in `model`; `a_client_that_has_chosen_again_is_not_renewed`.
