# Ingest in parts that own their state

## The problem

[The pipeline](ingest-without-io.md) had no I/O, but none of its files could be read alone. A `Context` with 13 public fields went mutably into
nearly every function, and through it one `State` with 25 more. To know who could change the rules, or clear the unseen transactions, one had to search the crate.
Stored types sat beside the logic that used them, so the state imported that logic and the logic imported the state.

We measured it by resolving each `use` and each path in `ingest/core` to the file that defines the item, and finding the strongly connected components.

| | Before | Without `Context` | With the state in parts |
| --- | --- | --- | --- |
| Files in the largest cycle | 67 of 91 | 36 of 94 | 4 of 102 |
| Top-level modules in the largest cycle | 23 of 30 | 19 of 35 | none of 40 |
| Imports between files | 455 | 437 | 474 |
| Functions that take `&mut Context` | 127 | 0 | 0 |

What is left is four files of a deploy's preview, and the driver with its session's tasks. There are no fewer imports: a file that took all it needed from
`Context` now names each thing.

## Options

| Option | Verdict |
| --- | --- |
| Make `Context`'s fields private, behind methods | The same reach, with more code. |
| Give each part a struct of borrowed fields | Six small contexts, each with lifetimes, and built anew for each event. |
| Move each part's stored state into the part, and have it hand changes to the writer | The writer decides from the whole state whether an entry may publish, and may cut an entry in the middle of a copy's step. It would need every part at each cut. |
| **Lend each part the writer, and let it own the rest** | Chosen. |

Of `Context`'s fields, only the writer was needed by all. The rules belong to deploys, and the others are given an `Arc` when they change. The description belongs to
the catalog's watch, the trace to copies, and the generator of names to deploys. Each option is read by one part.

A part no longer pushes actions. It returns a request of its own type, such as a census or a write of the watermarks, and the pipeline wraps it. So `Action` can name the parts
without their naming it. Likewise the recorder says that buckets must be renamed, and the pipeline has deploys do it.

## The stored form

`State` is now `Identity`, `Tables`, `SchemaState` and the configs, and the fields of the middle two are private. Nodes of a released version must go on reading what a leader stores,
so the JSON object is still flat. `serde(flatten)` writes that, but cannot read it: it buffers the fields, and then fails on a map whose keys are numbers. So each part parses
the whole object for itself, once in a term. The keys come in another order, which no reader depends on. A test has a literal with every field.

## Two crates

`ingest/source` promised any database, but its types are xids, LSNs and file nodes. It is now `postgres-api`. `config` needs Postgres's parser of connection strings, so that a bad `uri` gets
a line number. Splitting that parser out would have left Postgres in `base/` under another name, and only the program uses `config`, so the crate moved above the layers.

## How we checked it

We had hoped for the simulation's digest of all entries to stay the same over 200 seeds. It did not, and we did not trace the difference. One cause is known: deploys used to be told of a review even
when its description had been thrown away because the rules had changed meanwhile. So the evidence is the seeds' judge and the tests against Postgres, after each step.
