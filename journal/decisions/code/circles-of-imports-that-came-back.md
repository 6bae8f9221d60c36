# Circles of imports that came back

The ingest core's `lib.rs` says that no module uses itself through another. A graph of the `use` lines showed that this had stopped being true: three circles in the
core, the largest of 20 files, and two in the cluster. Each began with a type that stayed beside its first user when a lower layer came to need it.

| Edge that ran upwards | Change |
| --- | --- |
| The stored configs named `deploy::Unchecked`, and their history took the whole `State` | The type moved to `config`. The history takes the two values that it reads. |
| `rows` named `writer::NewRow`; `outputs` named types of `rules` and `overlaps` | They moved down into `rows::new_row` and `rows::outputs`. |
| `Source::follow` takes the driver, so `validate` and `inspect` depended on the driver | The reads are a trait of their own, `SourceClient`. `Source` adds `follow`, and lives with the driver. |
| A session's link read the driver's fields | It is given a `LinkContext`. |
| The dry run's tally and its two parts shared the sets of tablets | `inspect/readers.rs` |
| The importer held a `Filling`, whose module extended the importer | `copying/fill_state.rs` and `fault.rs` |
| The archive's format asked `blocks` for a chunk's stored size | The block's size is part of the format. |

Within one folder, a large type such as `Writer`, `Deploys` or `Importer` still has its methods in several files, which call each other. Circles remain in
other crates, among them the rules compiler, the row index and the server. Nothing in CI looks for them.

## The rules crate and the row index

In `rules`, 38 files of the compiler were one circle, and the plan, the compiler and the review all imported each other. The cause was that `Plan` keeps the parsed queries for later reviews, while the parser and the planner were one folder.
Parting those two put the plan between them. Only files and whole items moved.

| Edge that ran upwards | Change |
| --- | --- |
| `Plan` held `compile::Queries` and `Dialect` | `parse` is a stage below `plan`, and `planner` one above it. |
| The parser named `Field`, `TablePattern`, `Document` and `Revision`, which were the plan's | `leaves.rs` and `dialect.rs` |
| `Plan::compile` and its eleven variants were in the plan's files | `compile/entry_points.rs` |
| Two reviews compile the config again, and the compiler runs the review | Those two, and `Plan::review` which gathers all, are in `deploy`. |
| Sealing and resolving asked the planner which parameters are slots | `plan/deadlines.rs` |
| `expr` and `source_types` each had half of a collation | All of it is in `expr`. |

`lib.rs` lists the 17 stages in order, and the test `a_stage_imports_only_earlier_ones` reads that list. It sees paths, and not a call of a method that a later stage defines. Files within one stage still import each other.

The row index had one circle of 11 files, because its errors, options and `Value` were in `lib.rs` and the manifest took a file's name from the tree. Those moved down, and it has none.
