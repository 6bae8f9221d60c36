# Several sources in one log

## The problem

One cluster is to read a directory and its shards. A stock client moves all its buckets to one `last_op_id`, so there is one log. The promises are that a checkpoint has whole
commits of each source, that a row never overtakes an earlier revocation in another source, and that a shard which is down delays only its own rows.
[A source's state](a-sources-state-apart-from-the-clusters.md) had been parted from the cluster's, but the driver, the stored forms and the publish gate still knew one source.

## One pipeline, many connects

Connecting is a long story with awaits, and it held `&mut Pipeline` throughout. One slow source would have stopped all.

| Option | Against |
| --- | --- |
| A task for each source, which sends the pipeline messages | About 20 kinds of question and answer, for code that reads well as a story |
| A task for each source, each stepping a locked pipeline | What one source wants changes with every step of another, so each step must wake them all |
| Connect as a state machine inside the pipeline | A rewrite of the code that decides which database is ours |
| **One loop, which polls each source's attempt or link. An attempt borrows the pipeline for one decision at a time.** | A lock, which is never contended, and a flag that keeps requests out while the record is taken up |

## Recognizing the other sources

The design gave them "only their identity and reader lock". But telling a failover from a restore, or an old primary from its successor, already rests on the record's epoch and
serial. So each source has a record of the same form, and all of that code runs unchanged. It only lacks an owner. A source other than the first is read once the first has shown
that the cluster is the owner, and is taken from another incarnation only while the first is connected. Otherwise a cluster that was cut off from its directory would fight its
successor for the shards.

Each source names its slot by a history of its own, since two shards may be databases of one server. Two ids for one database are told by the running instance, and not by the
system id, which a shard that was split off shares with its parent.

## Revocations first

A commit waits until each source that it depends on has passed a marker that was sent later. Both are dated by the leader's monotonic clock, so the whole rule is one comparison.

- **The primary is checked too.** The design counted one round trip, about 5 ms. But a marker on an old primary says nothing of a revocation on its successor, and the periodic check would leave
  a window of 3 s. So a source is complete as of the earlier of a marker and a check. They run side by side. Checks are 50 ms apart, which is the price: up to 50 ms for each commit, and 20 logins a second under load.
- **A backlog is dated by the shard's own heartbeats**, or a directory that is 3 s late would allow 16 chunks every 3 s. Only Postgres's stream is trusted to have markers exactly among its commits. The others go by arrival.
- **Heartbeats do not wait**, unless a query reads the clock. At first every message waited. Then each idle shard would have cost the directory a login every second, and a shard on the directory's
  server would have kept both busy for ever: a marker moves the WAL, which gives the shard an idle position, which asks for a marker.
- **Snapshots wait by their own time.** It seemed enough that the stream must pass a snapshot's end. But a table that was not streamed before has rows that were in no commit which waited.
- **A deploy** adds the pending config's dependencies at once, and becomes active only after a marker through each. A pending config that points the other way than the active one would deadlock, and is refused.

## Publishing while a source is down

The gate asked that every source had been reviewed in its present session. Asking only that a source had written nothing since the last checkpoint would fail under load, since a shard nearly always
dies within 5 ms of a commit. So a source stays *settled* when its session ends, unless DDL was suspected or a config has just become active. The flag is stored with the position.

A source that fails inside a commit keeps its readers waiting. To make that rare, a commit begins only once it is in hand, up to 8 MB, and a session that fails goes on for up to 2 s with what it has in hand.

## Table ids

| Option | Against |
| --- | --- |
| One counter for all | A list of which source has which id, to be stored and searched for each row that is due |
| The source in the top bits | Subkeys grow by 3 bytes, and an old cluster may have used those ids |
| **Ids that leave the source's number when divided by 128** | Subkeys grow by a byte, and there are at most 128 sources, each with 131,000 ids |

Ids from before the second source stay with the first, so nothing is downloaded again. The index of due times stays one, and each source skips the rows that are not its own.

## A shard that the config does not fit

The design refused such a shard. That is a dead end: the config that fits can be compiled only for a cluster that has the shard. So the shard is added, and has no tags for the configs that came before it.

## `verify`

Each source has its own snapshot, at its own moment, but the nodes' totals are of one checkpoint. Holding all sources still would stall tablets for as long as the slowest takes to connect. Instead the writer adds
up each source's ops from the moment of its count.

## What is left

- A cold start waits for every source that was not [already down](one-shards-trouble.md#a-cold-start). A marker in the first source names the log's end only once a second, so only each source itself can show that nothing of it was lost.
- Without the first source, the others stop when the reserved op ids are used up.
- A replay after a restore interleaves the sources differently from the lost log, so it proves nothing, and tablets that were ahead download again.
