# One meaning for each word

A reader who met `seal` or `Standing` in one crate learnt nothing of its meaning in the next, and several other words were ours alone. Each was renamed in one mechanical commit. Older entries of this journal keep the old words.

| Word | It now means only | What else it named |
| --- | --- | --- |
| seal | A keyed hash in a bucket's name, and a cipher's sealing | Ingest *closes* an entry. The log *rolls*. The store is *flushed through* a checkpoint. An erasure takes an *inventory*. A copied piece has a *tag*. |
| `Standing` | What revocations mean for a request | `UploadState`, `WitnessRole`, `GroupRole`, `RequestKind`, `ServerCheck` |
| `Probe` | A health check, but see below | `CatalogMessage`, the store's `Locator`, the command line's `Readiness`. A `CatalogProbe` keeps its full name. |
| `history`, as an id | The cluster's, from its founding | The id that names the slot is a `dataset`. |

| Gone | Now |
| --- | --- |
| stake | `Polarity`, and for timed grants `EndRule` |
| nuance | `TypeModifier` |
| trail | `RollingSum`, a grant's `derivation`, MySQL's `SharedPlace` |
| twin | counterpart, or duplicate |
| passage | `LineBatch`, and `MarkerOutcome`. We first chose *fragment*, but WebSocket and RSocket have that word. |

The overlay's `Probe` is still to become `RecordRead`, because other changes to its users were under way.

**Nothing that is stored or sent has changed.** Twelve fields and variants keep their old names through `serde(rename)`. The compiler cannot see a missing one, so the fields of every type that derives `Serialize` were compared before and after.
That found one that we had overlooked: `has_twins`, in the description of a MySQL column.
