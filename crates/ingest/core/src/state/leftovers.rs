//! Whether the buckets or the row index may still hold, as live, a row that the source no longer has.
//!
//! An erasure removes only what ingest has deleted. So it waits until there are no leftovers.

use super::{SourceState, State};
use crate::schema::SchemaState;
use crate::schema::tables::Tables;

impl State {
    /// Why there may be leftovers, once the streams have caught up. `has_table_in_need` sums up [`State::tables`].
    pub fn leftovers(&self, has_table_in_need: bool) -> Option<&'static str> {
        // Every part is named, so that whoever adds one has to decide whether it can keep rows.
        let Self {
            configs,
            suspended,
            holds,
            sources,
            seed: _,
            upgrades: _,
            identity: _,
            reported: _,
            removed_sources: _,
            is_in_full_repair: _,
            homes: _,
            first_source_id: _,
            lost_sources: _,
        } = self;
        let any = |applies: fn(&Tables, &SchemaState) -> bool| {
            sources.iter().any(
                |SourceState {
                     tables,
                     schema,
                     name: _,
                     tags: _,
                     own_identity: _,
                     awaits_deploy: _,
                     is_leaving: _,
                     is_away: _,
                     is_held_whole: _,
                     slot: _,
                     servers: _,
                     left_out: _,
                     held_for_clocks: _,
                     trails_homes: _,
                     is_stalled: _,
                     is_enlisted: _,
                 }| { applies(tables, schema) },
            )
        };
        let is_held = !holds.is_empty()
            || !suspended.is_empty()
            || any(|tables, schema| schema.unresolved().next().is_some() || tables.parked().next().is_some());
        let causes = [
            // Its snapshot may still show the deleted rows.
            (has_table_in_need, "tables are being copied from the source"),
            (sources.iter().any(|it| it.is_leaving), "the rows of a source are being removed"),
            (configs.pending.is_some(), "a sync config is being deployed"),
            (any(|_, schema| schema.awaits_stream()), "a schema change is being followed"),
            (any(|tables, _| tables.deferred().next().is_some()), "a bulk change is being applied"),
            (is_held, "a definition is held, so deletions do not reach its buckets"),
            (!configs.retired.is_empty(), "the buckets of a replaced sync config have yet to be dropped"),
            (
                any(|tables, _| tables.first_untidy().is_some()),
                "the rows of a replaced sync config are being cleared from the row index",
            ),
        ];
        causes.into_iter().find_map(|(applies, why)| applies.then_some(why))
    }
}
