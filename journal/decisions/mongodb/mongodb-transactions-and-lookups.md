# MongoDB: whole transactions, with or without post-images

## The problem

A checkpoint must hold a state that the source had. MongoDB's change stream makes that hard twice over.

- It has no commit event. A transaction's events share a cluster time, and a batch may end anywhere among them.
- An update's event has the whole document only if the collection keeps post-images. PowerSync's default is
  `post_images: off`, and its setup guide then gives the user no `collMod`. Those setups had to work unchanged.

## Ending a transaction

| Option | Verdict |
| --- | --- |
| Take a short batch, or an empty one, for the end | It rests on where the server happens to cut batches. Not taken. |
| Read the time out of the batch's resume token | The token's format is not documented, and an idle server does not move it for ten seconds. Not taken. |
| Wait for an event of a later time, and write one if none comes within 2 ms | Taken. |

Our own writes are single replacements, so they end themselves. One such barrier ends every transaction before it, so a
backlog needs one, and a busy stream at most one for each round trip. A write outside a transaction could be closed at
once in 7.0, but 8.0 logs a bulk insert under one time, and one rule is easier to trust than two.

Each batch of whole transactions goes to ingest as one. Checkpoints are at least 5 ms apart anyway.

## An update without a post-image

| Option | Verdict |
| --- | --- |
| `fullDocument: updateLookup`, as PowerSync does | It gives today's document beside others as they were. Transfers between accounts stop adding up. |
| `required`, and refuse other setups | The first design. It breaks PowerSync's default, and after an expiry, or a rename of a collection that has none, it needs a hold and a copy. |
| `updateLookup`, and publish only when the stream has passed the last lookup | Under steady writes there is always a later lookup, so nothing is ever published. |
| `whenAvailable`, and read what is missing from a snapshot | Taken. |

The missing documents of a batch are read in one query, at the time of its last event. The transaction ends at that same
time, so each document is as it was at the end. If the server has forgotten that time (300 s), the lookups move to a
barrier in the present, and the transaction stays open until the stream reaches it. That time stays fixed meanwhile, so the
transaction does end. It is right because a document that is written again before the end has a later event in the same
transaction.

This one mechanism covers post-images that are off, that have expired, and that a renamed collection never had. None of
them costs a copy.

A leader that takes over a half-logged transaction cannot know what the last one looked up. So a transaction's id carries
the second in which it ends, when that is known at its start. Otherwise the new leader keeps it open until the present.

## Resuming

A server resumes from a time, or from an idle token, without complaint after a restore. Resuming from an event's token does
fail, but only once some later event arrives, and also fails if a deploy has taken that event's collection out of the
filter. So the cursor is the last event's time, a hash of its token and its collection. The stream starts at that time, with
that collection kept in the filter, and must show that event again. A barrier is written first, so an answer always comes.

The driver's own change stream resumes by itself, which would hide a restore. We send `aggregate` and `getMore` as commands.
The driver also reconnects by itself, so a client ends for good when the pool of its primary is cleared.

## Which database it is

A random id is kept in the database. `dropDatabase` takes it away, and then an emptied database looks like a stranger's.
The oplog tells them apart: a database with no id is taken for ours if the stream resumes, and otherwise gets a new id and
waits for `adopt`. The replica set's name was rejected, since nearly every set is called `rs0`, and a restore may change it.

The record first went in `_powersync_checkpoints`, the only collection that PowerSync's user may write to. PowerSync's
source shows that it deletes everything there when it starts, which would hurt exactly those who run both during a move. So
`_bucketsync` is used where it is granted.

## Copies

A scan goes along the `_id` index under one snapshot, and after `SnapshotTooOld` goes on from its last id under a new one.
It resumes with `min`, which is a place in the index. `$gt` matches only ids of its operand's type. The test has six types
of id in plain, collated and clustered collections.

The random migrations found that MongoDB 7 has no snapshot of a capped collection. It answers with the code of a snapshot that is
not ready yet, so the copy was tried for ever, under a message that blamed the history's length, and a lookup would have stopped
the whole stream. Such a collection is now refused by name there, and a lookup that fails twice holds only its own readers.

## Speed

A backlog is bound by the server's one core for a stream: 3.6 to 4.2 CPU seconds of `mongod` in 3.7 to 4.0 s. So the next batch is asked for
before the last is parsed, and the node reads as fast as a reader that does nothing (25,300 against 24,200 changes a second). The filter, the
projection and the splitting stage cost nothing that could be told from noise on a busy machine.

We expected lookups to be the slow way. They are about a quarter faster (31,400), since they run beside the stream on another core, and the
stream no longer rebuilds each document. Post-images are still used where they exist: with them, a backlog of any age publishes as it goes.

The first copy took 1.3 s where MySQL's took 0.7 s. The server's profiler showed why: each read of the record took 50 to 100 ms, and a start
makes about nine. A linearizable read writes a no-op and then waits for the journal's periodic flush, which a majority write would have
asked for at once. The record is now read after a barrier, at that barrier's time, which proves the same.
A start on a busy machine then took 0.39 s in one run, against 0.66 and 0.76 s. The copy has not been timed again.
