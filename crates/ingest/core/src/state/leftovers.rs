//! Whether the buckets or the row index may still hold, as live, a row that the source no longer has.
//!
//! An erasure removes only what ingest has deleted. So it waits until there are no leftovers.

use super::State;

impl State {
    /// Why there may be leftovers, once the stream has caught up. `has_table_in_need` sums up [`State::tables`].
    pub fn leftovers(&self, has_table_in_need: bool) -> Option<&'static str> {
        // Every part is named, so that whoever adds one has to decide whether it can keep rows.
        let Self {
            configs,
            suspended,
            tables,
            schema,
            holds,
            seed: _,
            upgrades: _,
            identity: _,
            reported: _,
            left_out: _,
            held_for_clocks: _,
            is_in_full_repair: _,
        } = self;
        let is_held = !holds.is_empty()
            || !suspended.is_empty()
            || schema.unresolved().next().is_some()
            || tables.parked().next().is_some();
        let causes = [
            // Its snapshot may still show the deleted rows.
            (has_table_in_need, "tables are being copied from the source"),
            (configs.pending.is_some(), "a sync config is being deployed"),
            (schema.awaits_stream(), "a schema change is being followed"),
            (is_held, "a definition is held, so deletions do not reach its buckets"),
            (!configs.retired.is_empty(), "the buckets of a replaced sync config have yet to be dropped"),
            (
                tables.first_untidy().is_some(),
                "the rows of a replaced sync config are being cleared from the row index",
            ),
        ];
        causes.into_iter().find_map(|(applies, why)| applies.then_some(why))
    }
}
