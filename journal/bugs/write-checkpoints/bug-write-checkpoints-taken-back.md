# Write checkpoints were taken back, and a missed deploy needed Postgres

**Found by** independent tests, by models: of client records (lost and restored disks), and of the clients and of stress (the missed
deploy). The project's own checker had reported the upgrade, and that had been argued away.

## How it showed

| After | The tablet's next checkpoint |
| --- | --- |
| Every disk is lost | Carried no number for 2 s |
| An upgrade from ad2855b | Carried none, although that release had sent one |
| A restore, for a client that chooses its numbers | Carried 1, after it had carried 5 |
| A deploy that renamed all of its buckets, with Postgres away | Never came: 503 for the whole outage |

## Cause

`renew_if_back` took bucket names for the client's history. No known name meant "back from another service", which blocks on Postgres.
A missing record was mended at once only after a noticed loss, and an older record was always trusted.

## Fix

Positions tell more than names. Another service counts from 1, far below our first era. An id in our range that this history never
published is from a lost one. `Past` names the three cases.

- Only a client that is back from another service, and has a record, still blocks. We tried on paper to serve it with the number
  withheld. It then holds our buckets, so at its next connection nothing shows that the record is stale, and its write is released early.
- Every other doubt waits at most 3 s, since a number that is too low only delays.
- The store's upgrade from format 2 notes its era, which marks the tablets of ad2855b.
- A chosen number cannot be recovered, so it is lifted to the floor. That is safe only *before* the client aligns its counter, which it does
  as it connects: a client that has been told 5 and then sees the floor takes it for the answer to 6. So `Renew` names the op of the
  record that the node saw, each `Choose` writes the record anew, and the leader renews only a record that has not moved.

The property test then found that `Renew` must leave a chosen number above the floor alone. As an assigned one, the floor could catch up
with it, and the next request would not have raised it.

## What is left

An independent check of this fix, by a model, cut a tablet off after the line that carried its number, and then lost that entry. Its positions
show no loss, so its older record was trusted. [A later fix](bug-write-checkpoints-early-or-lost.md) mends that, and ends the limit of 3 s after a loss.

## Cost

A tablet with no record that returns from another service, or after a deploy renamed all of its buckets, waits for one round trip to
Postgres, or 3 s if that is away. A repeated `checkpoint-request` costs two ops. A leader of an earlier release refuses `Renew`, which
leaves the old behaviour during an upgrade.

## Tests

`operating/write_checkpoints.rs`; `a_tablet_from_before_the_upgrade_of_format_2_…` (a first version on real processes passed
without the fix, because the fixture needs `adopt`, which counts as a loss);
`a_device_that_missed_a_deploy_is_served_while_the_source_is_away`; `a_client_that_has_chosen_again_is_not_renewed`. The server's tests
gave another service's bucket one of our positions, which no device has. They now give it a small one.
