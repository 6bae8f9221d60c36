# Writes that are open during DDL

## The problem

[Copying without a slot](../postgres/copying-without-a-slot.md) was proud of waiting for no open transaction. That is right for DDL on a table, which
waits for the table's writers itself. A change to the publication or to a type does not. An earlier write is decoded by the catalog as it
was at the write, so after `ADD TABLE` it is not streamed, and the copy's snapshot cannot see it until it commits. It was lost for good.
An independent check found it: with ordinary 100 ms transactions, `ADD TABLE` lost rows in 8 tries of 10. Our random migrations wrote on one
connection, and so could not.

Filters, column lists, schemas, the `publish` option, renamed labels and altered composites are all of the same kind.

## Whom to wait for

Only the last was built.

| Option | Why not |
| --- | --- |
| Every transaction that is open, as a new slot does | A report in another database would hold a table for hours. We had just got rid of that. |
| Every writer whose id is below the snapshot's `xmax` | Wrong. `xmax` is just after the newest transaction that has *ended*, so an open writer can be above it. |
| Every writer of the table at the description | Right, but a job that creates a partition and loads it at once would hold the table's readers for the whole load. |
| **Writers of the table that were already open when we first saw the change** | |

Each description ends with one query. It hashes the catalog rows that decide how tables are decoded, and then reads `pg_locks`. When the hash
changes, the writers of that moment become the *older* ones. A table whose membership, options or types changed, or that is newly followed,
keeps those that hold a write lock on it. Prepared transactions are in `pg_locks` too, also after a crash.

The ids are stored with the table, so a new leader goes on waiting. Every description intersects them with the present locks, which also
drops ids that mean nothing after a restore. The probe's snapshot says when they have ended, so waiting costs no further query.

The wait is not tied to a need for a copy. A renamed label in a column that nobody reads needs none, until a deploy reads that column.

## The sender's cache

Postgres's sender works out once how to send each relation, and we know of four ways in which it misses DDL.

| DDL | Versions | How we know |
| --- | --- | --- |
| `ATTACH`, `DETACH` | 14 | [Random migrations](../tests/random-migrations.md) |
| A root moves into a published schema | 15 and later | The independent check. The partitions are not told. |
| A root is renamed, or gets another replica identity | All | The same. After a swap of names each write restarted the copy. |
| The publication changes beside an open write | Before May 2025's minor releases | Their release notes. No such server was run: only the simulation has one. |

The first, second and fourth lose changes silently, so they restart the stream once the older writers have ended. The third shows, so it is
left until a change arrives that is newer than the description and does not fit it. A root's stale name is simply ignored.

A restart used to end the session, which abandoned every copy and refused write checkpoints meanwhile. Now only the stream is replaced.

## What the simulation found

With a sender that misses DDL, seed 1406 applied one insert twice, in a table that no DDL had touched. A transaction is resumed by counting
its changes, and a fresh sender sent more of them than the stale one had. We had assumed that decoding is a function of the WAL. It is not,
even on a current server: an open write is sent or left out by whichever route a later transaction has put in the cache. A scripted test
on 15.18 confirms it. The cursor now has a hash of the tables of the changes so far, and a mismatch counts as a gap.

## Seeing the tests fail

Each fault was planted again, behind a switch, in one build.

| Planted fault | Scripted tests that fail | Simulation, of 96 seeds | Random migrations, of 10 seeds |
| --- | --- | --- | --- |
| No wait for older writers | 4 | 19 | 4 |
| No new stream | 1 | 8 | 0 |
| Resuming by count alone | 1 | 0; 1 of the first 500 | Not run |

## What is left

An entry of the publication that is added and dropped between two probes leaves nothing in the catalog. If it was a root's, the stream shows
that, and the partition is copied. If it only changed which row filter applies, nothing does. Postgres invalidates the table at such a change,
but also at each `ANALYZE`, so that is no ground for a copy.
