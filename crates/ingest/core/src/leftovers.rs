//! Whether the buckets or the row index may still hold, as live, a row that the source no longer has.
//!
//! An erasure removes only what ingest has deleted. So it waits until there are no leftovers.

use crate::state::State;

impl State {
    /// Why there may be leftovers, once the stream has caught up. `has_table_in_need` sums up [`State::tables`].
    pub fn leftovers(&self, has_table_in_need: bool) -> Option<&'static str> {
        // Every field is named, so that whoever adds one has to decide whether it can keep rows.
        let Self {
            configs,
            parked,
            unseen,
            restart_stream_at,
            untidy,
            tidies_values,
            suspended,
            unresolved,
            transient_hold,
            holds,
            tables: _,
            history: _,
            seed: _,
            slot: _,
            confirmed_incarnation: _,
            torn_down: _,
            identity: _,
            era_opened_ms: _,
            eras_paid_ms: _,
            last_table: _,
            abandoned_renames: _,
            masked_columns: _,
            reported: _,
            left_out: _,
            layout_version: _,
            seen_renames: _,
        } = self;
        let is_held =
            !holds.is_empty() || !suspended.is_empty() || !unresolved.is_empty() || !parked.is_empty();
        let awaits_stream = !unseen.is_empty() || restart_stream_at.is_some() || transient_hold.is_some();
        let causes = [
            // Its snapshot may still show the deleted rows.
            (has_table_in_need, "tables are being copied from the source"),
            (configs.pending.is_some(), "a sync config is being deployed"),
            (awaits_stream, "a schema change is being followed"),
            (is_held, "a definition is held, so deletions do not reach its buckets"),
            (!configs.retired.is_empty(), "the buckets of a replaced sync config have yet to be dropped"),
            (
                !untidy.is_empty() || !tidies_values,
                "the rows of a replaced sync config are being cleared from the row index",
            ),
        ];
        causes.into_iter().find_map(|(applies, why)| applies.then_some(why))
    }
}
