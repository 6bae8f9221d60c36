# A source's state, apart from the cluster's

## The problem

Ingest is to read several databases into one log. A stock client moves all of its buckets to one `last_op_id`, so there must still be one sequence of op ids, and one writer at which the sources take turns.

But ingest had no word for "this source". One `State` held the configs beside the tables, one `Progress` held the last op id beside the position, and one `Pipeline` held the deploys beside the stream. 37 files took
`&mut Writer`, and could reach all of it. The work on bulk jobs and on queries changes the same files, so they were parted first, with no change of behaviour.

## Who owns what

| | The cluster's | Each source's |
| --- | --- | --- |
| Replicated state | `State`: the seed, the history and its reservations, configs, suspensions, announced holds, problems | `SourceState`: the slot, the servers, tables, the schema's past, rows left out, holds for its clock |
| Progress | `Progress`: the last op id, the checkpoint, the trail | `SourceProgress`: the position, the open transaction, the last commit, `now()` |
| Writer | `Writer`: the open entry, the window, the publish gate | `Intake`: that progress, the cursor, the last change, whether it is reviewed, the backlog of joins |
| Pipeline | Deploys, the recorder, revocations, write checkpoints, waits | `SourcePipeline`: markers, copies, the session |
| Events and actions | Alarms, requests, applied and appended entries | All others, tagged with a `SourceId` |

## How a source's code reaches its state

| Option | Against |
| --- | --- |
| Only nest the structs: `state.source.tables` | Every function would still have to be told which source, later, when other work is in those files |
| Pass a `SourceId` beside `&mut Writer` | One more argument on every function, and nothing says which code may index another source |
| Keep a "current source" in the writer, and switch it at each turn | No signature changes, but the cluster's code would silently read whichever source came last |
| A writer for each source, over a shared log | Sealing an entry needs every source's progress and holds, so the log would have to call back into all of them |
| **`SourceWriter`: the writer and an id, which derefs to the writer** | Some borrows have to be split by hand |

With the last, a signature says whose code it is. Rows can be written only through a `SourceWriter`. The type does not *prevent* a look at `state().sources`, but such a look is now plain to see.

## What still knows only one source

There is still exactly one source, and a second connection is still refused. Code that is right for several iterates over them. Code for the record says `first()`. Code that would be wrong with two says `only()`, which
asserts that there is one, so a search for it lists most of the next step: the stored forms, requests, `status`, inspection, and the trail of a replay. These are not marked that way:

- The driver follows one source, and its steps of connecting hold the whole pipeline across awaits.
- Sessions advance only while every source has one.
- Table ids are drawn by each source's `Tables`, and must become unique across sources.
- `Deploys` keeps one description of the source.
- The row index has one list of changed links and one range of due times, though each source has its own clock.

## Proof that nothing changed

The simulation's digests cover every op, record and stored byte. Moving fields between structs changes their order in the stored JSON, and so every digest. Keeping the old order would have taken a hand-written serialiser for good.
Instead, both the old and the new code were built once with their JSON keys sorted. 300 seeds gave 300 different digests, and each was the same under both. The digests were then recorded again.

**A wrong guess.** Write checkpoints looked like the cluster's alone. But their records are rows, and are written inside the transaction of the marker that confirms them, so they too take that source's `SourceWriter`.
