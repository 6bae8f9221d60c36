# One held definition blocked every revocation for its readers

**Found by** the project itself, which had written it down as a limit. An independent test by a model then showed it on real processes.

The design below has been [replaced](../../decisions/holds/serving-held-tablets.md) by the one that it rejected.

## How it showed

A column that filters `news` is renamed, so `news` is held until an operator acts. Ann is then taken out of her crew. She reads `news`
too, so her session began no round, and she kept the crew's documents for as long as the hold lasted.

## Cause

`Session::begin_round` had one answer for a held tablet: wait. Removing a bucket was only ever part of a newer checkpoint.

## Designs

| Design | Outcome |
| --- | --- |
| Go on with the buckets that are not held | Shows half of each commit that writes both kinds. Rejected. |
| Go on without the held buckets | Empties their tables, which is a state that Postgres never had. Rejected. |
| Announce a checkpoint without the bucket, and never complete it | The client deletes the ops when the line arrives, but shows the rows until a completion. No use. |
| Keep the last checkpoint before the hold, and bring everyone to that | Pins compaction for as long as an operator takes. Rejected. |
| **Complete the tablet's own last checkpoint again, without the lost buckets** | Chosen: `stream/src/revocation.rs`. |

A connected tablet needs only a diff. A returning one needs a whole checkpoint line with the checksums of that time, which the store
can give, and we must first be sure that it did complete that checkpoint. Reading the client core's source gave these conditions:

- A completion writes its id into every bucket, so all positions must be equal and untagged.
- A *partial* completion does so too, for the urgent buckets. A first download that was cut there looks complete. So the tablet may
  lack no bucket of a later priority that it was granted at the time.
- A completion marks every subscription as synced, listed or not. So the tablet may lack no bucket of an explicit subscription.
  Otherwise an app that swaps one list for another would be told that the new, empty one has synced.
- A request can name any bucket, and a checksum tells something of its rows. Behind a held lookup, a grant is proved by the lookup's
  rows that were already there at the tablet's checkpoint.
- A name that the config no longer has may be the same rows under a new name, as after a restore. That alone revokes nothing, unless
  the tablet already has everything that it is granted.

Most holds last under a second. Acting at once would show a move from one crew to another as a loss and, a moment later, a gain. So
the first version waited 2 s. On a busy machine the repair after a failover took longer, and a fault test then saw a tablet with a bucket
too few. We kept its judge, and changed the system: only a hold that `status` lists as a problem lets revocations pass. A round is also no longer given up for a revocation when the next could not begin.

## What is left

- A revocation in a held lookup. Its rows are exactly what cannot be trusted. Taking all of its buckets away would empty every reader's
  tables for a renamed column.
- A tablet that was cut off between two checkpoints. Some of its buckets are ahead, and the ops to level the others may be compacted
  away. Dropping those buckets as well would show tables as empty that are not. We chose the delay, which the brief allows.
- An app that has written during the hold, as an independent test of this fix by a model found. The SDK applies no checkpoint until one
  carries the write's number. Sending that number would make the user's own change vanish for as long as the hold lasts.
- The same test saw a returning tablet's write checkpoint fall. The record keeps only its newest number. Sending such a tablet nothing would
  keep that promise and the leak, for every client that repeats its request as it connects. The SDK ignores the lower number.

Each has a `known_issue_` test beside the others.

## Cost

A tablet can see one checkpoint id twice, the second time with fewer buckets. A returning tablet's write checkpoint is then its own
record's number, which may be below the floor that it was last sent: the floor of that time is not stored, and today's could release a
write early. A held tablet's grants are worked out once more, 2 s after they change.

## Tests

`operating/revocation.rs`: a held table and a held lookup, each for a connected and a returning tablet.
`a_revocation_waits_for_the_rest_of_its_commit_unless_the_hold_is_a_lasting_one`.
