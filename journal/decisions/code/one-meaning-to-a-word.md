# One meaning to a word, and a manual by task

## Names

`Watermark`, `Lineage`, `Survey`, `Round`, `Cursor` and `Lane` each named two or three things. A script that listed
every type defined more than once outside tests found far more: six types were called `Place`, six `Record`, six
`Snapshot` and five `Identity`.

| Option | Outcome |
| --- | --- |
| Make every type's name unique | Not done. `Error`, `Options`, `Reader` and `Entry` mean the same in each crate, and Rust's paths already tell them apart. |
| Rename only the six | Too little. A reader who had learned `Snapshot` or `Takeover` from the manual met an unrelated type of that name. |
| Keep a word for the sense that the glossary gives it, and rename its other senses, and the worst of those that cross crates | Chosen: about 65 types, in one commit. |

Where the field has a term, it won: `ReplicaIdentity`, `TrafficClass`, `Principal`, `Reconciliation`. Two first choices
were dropped on reading the result, since each made a new clash: "query" for a read barrier's round, and "partition" for
a lane of the load generator.

Two of the renamed fields are stored or sent by name: `watermark` in a voter's report, and `lineage` in the record in
Postgres. They keep those names through `serde(rename)`. The golden messages and the upgrade tests guard that.

Some names are still shared, mostly by private types in unrelated crates, such as `Piece`, `Slot` and `Stage`.

## The manual

The pages were accurate, but arranged by the part of the system. To set up a load balancer took `operations.md`,
`overload.md` and `protocol.md`, and `operations.md` held a dozen tasks. Each task now has one page, and how a thing
works is on another.

What made a sentence need a second reading was nearly always one of three things: a term used before it was defined, a
pronoun whose subject was in the heading, or a rule, its reason and its exception in one sentence. Mending those made
the pages about an eighth longer.

Moving sections breaks links, so a test now follows every link and anchor in Markdown, and every page that a comment
names.

## Caveats

Every caveat was read for a wrong result, a loss or a leak under default settings.

| Caveat | Outcome |
| --- | --- |
| A row filter that comes and goes between two probes | [Fixed](../schema-changes/counting-dead-catalog-rows.md). |
| `auth.parameter('role') != 'guest'` admits a token with no role | Now a warning. PowerSync Service gives the same rows, so a refusal would stop apps that move. `IS DISTINCT FROM`, or a test for NULL, silences it. |
| `SELECT 'hidden' AS email, *` syncs the real email in edition 3 | Still a warning, for the same reason. |
| A stopped cluster can fill Postgres's disk with WAL | `validate` now gives a notice. We meant it to be a warning, but it is true of every stock server, and a warning that is always there hides the others. |
| `erase` passes over a read replica that is down | Its output now says so. Remembering every replica would make `erase` fail for ever after an autoscaler had removed one. |
| Damage that `verify` found in a row index needed a restart by hand | Fixed. Any scrub now fails the index, so the node exits, and repairs itself at its next start. |
| A column that is added to a large table, or dropped from it, lags | It stays, [as was decided](../schema-changes/columns-that-decide-nothing.md). The page had also claimed that no checkpoint shows this, and now states the exception. |
