# Converting older state in one place

**Problem.** Stored data must open in every later release, and ingest's state had gathered its conversions wherever each was first needed.
A search for "earlier release" in the ingest core found them at four moments: on loading, when the configs were compiled, at the first review of the
catalog, and in the row index's collector. Until the last had run, other code had to allow for the old form. `erase` asked whether a table might have stray values,
and each use of a table's readers had to decide what "none on record" meant. Two took it for all readers, and four for no reader.

**Options.** Only the third was built. None is on a hot path, so nothing was timed.

| Option | Verdict |
| --- | --- |
| Rewrite the stored JSON before it is parsed | The types would know nothing of older forms. But most steps need the compiled config and the parsed tables, and those would be parsed twice. |
| One version number, with a step for each | During a rolling upgrade, a leader of 0.3 stores the state again without the fields that it does not know. It keeps two of today's flags and drops the other two, which is just right: the steps whose work it may have undone are taken again. It would drop a number, and all would be. |
| Keep the flags, and take every step in `State::load` | Chosen: `state/upgrade.rs`. The stored bytes stay, as the simulation's recorded digests show. A table's readers are a plain set. |

The store already had its one place (`store/src/upgrade`), and so had the config language (`rules/src/upgrade.rs`). The log and the row index need no conversion.

**What cannot be converted on loading,** because it needs the source:

| Old form | Where it is handled | Why there |
| --- | --- | --- |
| Masks without pins | `State::upgrade_masks`, at the first review | A pin names the database, and ad2855b did not store that. Without it, a column that was renamed during the upgrade would not be recognised. |
| Masked columns in the source's record | `schema/masks/earlier.rs` | A query may first need one long after the upgrade. 0.3 reads this form too. |
| ad2855b's descriptions of tables, and of its server | `drift::upgrade`, `Recorder::judge_source` | The missing fields are taken from the catalog. |
| Transactions logged before Postgres showed them | `SchemaState::unseen` | Only Postgres can say when they are visible. Giving up the slot instead would have every table compared. |
| Positions that 0.1 left on tablets | `identity/loss.rs` | They are on the tablets. |

**Nodes before 0.3** were already refused. All that still served them were defaults for fields of a dry run and of `status`, which are gone. The probe that tells
them from 0.3 stays, since it is what makes the refusal clear.

**Checked with the released programs.** Data of ad2855b, 5e751ae, 0c38293 and fd7b372 was opened alone and as three voters with a replica, after a stop and after
`kill -9`, under writes. fd7b372 was also upgraded node by node, leader first and leader last. Tablets compared their rows at each checkpoint with those of its commit,
and at the end with Postgres's. No bucket was reset or renamed, and no row came twice. CI has no such programs, so `operating/released_data.rs` opens what 0.3 and 0.4 wrote.
