# Ingest as events in and actions out

## The problem

Ingest could be tested only against a real Postgres, at about a second a scenario and never twice in the same order.
`Engine` and `Session` were implemented across 20 files, each of which could reach every field, and "may this entry
publish?" was spread over six flags in three places.

## Options

| Option | Verdict |
| --- | --- |
| Keep the async code, put the source behind a trait, and run it on a paused clock | Enough for a simulation, and the least work. But every `await` in the ordered stage stays a place where nothing else is served, and the parts stay tangled. |
| Everything as a state machine, connecting and the copy's readers included | Connecting is a straight line of a dozen calls. As a state machine it would be longer and prove no more. |
| **A synchronous pipeline for all decisions, and an async driver behind traits** | Chosen. The simulation runs both, so the driver is tested too. |

Only the last was built.

## What the awaits became

There were four kinds in the ordered stage.

| It waited for | Now |
| --- | --- |
| Room in the log | A loop over rows stops when the writer has no room, and keeps the rest. The driver offers no more rows until then. |
| The row index to hold all that was written | `drain` takes the room away until it does, and the caller asks again. Waiting for *every* entry could starve: a change of the catalog writes one. So it waits only for those with rows or a checkpoint. |
| The catalog | An action and an event. The stream now goes on with what it had already admitted while the tables are described. |
| A write to our record in the source | The same. Ids are reserved while rows flow, and only the checkpoint waits. |

Two things broke on the way, and were seen before they ran.

- "A table is done once a read of the catalog began after its last row" compared instants, which are equal on a paused clock. Reads are numbered now.
- An entry used to carry the acknowledger of its own stream. With acknowledging as an action, an entry from before a new slot could have acknowledged its position on that slot. A session ignores entries that are older than it.

The pipeline is not pure in two respects. It reads the row index, and it answers requests and a round's reader through one-shot channels. Neither blocks on another task or depends on timing.

## What it costs

A backlog of a million inserts in transactions of five, on a machine with a load average of about 100. The release before
and this code ran alternately, twice. The store and the copy changed between the two as well.

| | Before | After |
| --- | --- | --- |
| The backlog is served in | 5.3 and 3.9 s | 6.1 and 4.0 s |
| CPU of the ordered stage | 1.18 and 0.92 s | 1.34 and 1.50 s |

A profile showed no new function of weight, and the ordered stage at a tenth of the node's CPU. The difference was not explained.

## The simulation

It runs against a model of the log, not Raft: a seed takes a quarter of a second, and the model can keep a deposed leader
running, unanswered, for as long as we like. The judge works out each definition's rows by hand, and follows a table through
renames, so a definition that is neither held nor right fails whatever the catalog says.

Its first 400 seeds found two faults that the tests on Postgres had not.

- A `verify` whose caller had gone was ended and started again at once, for ever.
- A table came back to the publication, and an update was filled in with a large value kept from before. The repair put the row
  right before any checkpoint, but the op in between had paired a secret with a filter column that let it through, and superseded ops are sent.

Six planted faults showed that the judge can fail. Of 96 seeds:

| Planted fault | Seeds that failed |
| --- | --- |
| A copy overwrites rows that the stream has touched | 96 |
| A checkpoint inside a transaction | 95 |
| Transactions are admitted before the catalog has seen them | 84 |
| A missing column reads as NULL | 48 |
| No wait for the row index before a copy or a truncation | 44 |
| A resumed transaction is applied again from its start | 0 |

The last showed a gap in the faults: streams hardly ever broke inside a transaction. They do now, and it fails 50 seeds of 320.

One wrong guess: under a 3 GB limit on address space half the seeds "never got a config". That was most likely the limit, since they pass at 8 GB.
