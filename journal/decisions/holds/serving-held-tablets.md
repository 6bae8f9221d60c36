# Serve held tablets the last checkpoint before the hold

## The problem

A tablet that read a held definition got no checkpoint. To take a lost bucket off it, [the last design](../../bugs/holds/bug-hold-blocks-revocation.md) completed the
tablet's *own* last checkpoint again, which it had to guess from the request. Independent tests by a model found five faults:

| Fault | Cause |
| --- | --- |
| A deploy that narrowed or removed a stream did not reach a held tablet | A name that the config lacked was taken for a renamed bucket |
| The first row of an empty bucket blocked a revocation | A client names no bucket of which it has no op, so it looked like a cut download |
| A `count` was below the live rows | The checksum was that of the old checkpoint, and the count was today's |
| A node that heard no leader for 2 s showed half of a move between crews | No answer counted as "the hold is lasting" |
| A tablet that was fresh or behind got nothing during a repair | There was no checkpoint to bring it to |

## Options

| Design | Outcome |
| --- | --- |
| Mend each guess | Leaves fresh, behind and cut-off tablets with nothing, and write checkpoints going back. |
| Keep the store's files as they were at the hold | Heads come free, but the disk doubles after one sweep, copies send two stores, and the memtable must be flushed at that exact entry. Not built. |
| Store a second head in every record | A new format, and every merge pays for a rare state. Not built. |
| **Pin the checkpoint in compaction, as a slow reader does, and add up its heads on demand** | Chosen. Records could already say which checkpoints they keep, so no format changed. |

The last design rejected pinning because it lasts as long as an operator takes. That cost is real: up to one more version of each row, and no
fold, so about 7 bytes an op (15 GB a day at 25,000 changes/s, by arithmetic). A node whose disk is nearly full gives the fallback up.

## Decisions

**Which checkpoint.** Holds overlap, so there is one fallback for each, and one that has holds itself keeps the fallbacks of those. A tablet
gets the newest at which it reads nothing held. Each keeps its catalog and write floor, and delays the drop of its buckets.

**Grants are those of then, less those lost since.** Using today's alone would leak: a document leaves a crew, Ann then joins it, and the
fallback still has the document.

**How lasting a hold is** comes from the leader's status, by prefix. In the log it would be neater, but a node of the last release stops at an
event that it does not know. A node's own clock would not do either: a hold that has ended looks overdue to a node that is cut off. A report counts only
for holds that began before its checkpoint. A failed copy no longer makes a hold lasting, since a table lock of two seconds fails one.

**Deploys.** My first plan was to withdraw every bucket whose definition had changed. But a deploy that adds a column to a small table and to a large one holds
both, and the small one's copy ends first. Ten seconds later every tablet would have emptied that table, and then downloaded it again. So a bucket that is edited in place goes only when
the hold awaits an operator, and a replaced one only when the hold is not that deploy's own. No old row of either is sent meanwhile.

**Announced checkpoints.** I took the request to tell all that a tablet had aimed at. The random drill broke that at its seventh seed: a tablet is announced a checkpoint,
is cut off before any op, and then joins a held stream. No request shows that. So a new connection gets a fallback only if grants that have stood since then
made it a reader of the hold, or else to lose a bucket.

**A tablet that is past every fallback** joined the held stream later, and has none of its rows. It waits. To lose a bucket it gets the newest checkpoint without that stream.

## The fault test that failed at times

`migrations_and_deploys_are_followed_while_nodes_fail` was thought to fail for the silent leader. Three copies of it on two cores of a busy machine failed once in nine
runs, and that run had no silent leader. A copy after a power loss really held its table for 10.2 s, and revocations then passed, as the manual says.
The judge reported the low counts and the falling write checkpoints, which were bugs, and the missing team, which it had never been told of. It now knows that rule, from
its own clock: `checker/src/judge/holds.rs`. A longer patience would have hidden the failure and delayed every revocation.

## What is left

The first and the last were [mended later](../../bugs/holds/bug-revocations-waited-for-an-operator.md).

- **A revocation in a held lookup.** A deleted row does leave a lookup whose column is renamed, and nodes could honour that. But no row enters such a lookup, so a
  delete and insert, or a swap of the table, would look the same and empty every reader's tables. Ingest would have to say which it is.
- **An app that has written since the fallback.** The SDK applies no deletion until a checkpoint carries the write's number. Sending it would make the user's own change vanish.
- **A tablet that cannot be brought to a fallback:** the node has none, or the tablet is behind in a bucket of which no more may be sent.

## Cost

A session that is not held has one more pointer, and tests it. No timing was taken. A review resolves the tablet's grants up to four times, on a catch-up thread. It runs when a
held tablet connects, and at most every 2 s after its grants or the kinds of the holds change. The first review to need a bucket that has changed since the fallback reads it once.

## Tests

`drill/tests/random_holds.rs` (it fails if compaction ignores fallbacks), `drill/tests/holds.rs`, `stream/tests/held_deploys.rs`, `operating/revocation.rs` and `faults/holds.rs`.
