//! Holds the readers of a table that the active config has yet to be [fitted](bucketsync_model::Fit) to.
//!
//! A new table, or a column's new type, can change what a comparison means. The leader then deploys the config again with another fit.
//! Under the old one a grant could give other rows, and a denial could miss.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use bucketsync_row_index::TableId;

use super::tables::Tables;
use super::{SchemaState, SourceSchema};
use crate::rows::rules::Rules;
use crate::table::SyncedTable;

/// Whether one source's tables need more than the active config's fit.
pub fn is_outgrown(rules: &Rules, schema: &SourceSchema) -> bool {
    let Some((active, unfitted)) = rules.active_plan().zip(rules.unfitted_active_plan()) else {
        return false;
    };
    schema.best_fit(unfitted).with(&active.fit()) != active.fit()
}

/// The columns and types of the tables, before they are described again.
pub(super) struct Shapes(BTreeMap<TableId, u64>);

impl Shapes {
    pub fn of(tables: &Tables) -> Self {
        Self(tables.with_parked().map(|(id, it)| (id, shape(it))).collect())
    }

    /// A table that is as it was is served as before, as when only an upgrade has brought the need.
    pub fn hold_unfitted(
        &self,
        state: &mut SchemaState,
        tables: &mut Tables,
        rules: &Rules,
        is_outgrown: bool,
    ) {
        let changed =
            tables.iter().filter(|(id, it)| it.evolution.awaits_fit || self.0.get(id) != Some(&shape(it)));
        let changed = Vec::from_iter(changed.map(|(id, _)| *id));
        for id in changed {
            tables.edit(id).evolution.awaits_fit = is_outgrown;
            let table = &tables[&id];
            for reader in rules.readers(table.names()).filter(|it| is_outgrown && it.is_active) {
                let why = format!(
                    "{} is new or has other types, so the sync config is being deployed again for it. Fix: if `status` shows a deploy \
                     that cannot end, mend that",
                    table.name
                );
                state.hold(reader.id, why, [table]);
            }
        }
    }
}

/// On MySQL only the revision covers a column's collation. Its last word changes with the release.
fn shape(table: &SyncedTable) -> u64 {
    foldhash::fast::FixedState::default().hash_one(table.description.as_ref().map(|table| {
        (
            table.revision.split(' ').next(),
            Vec::from_iter(table.columns.iter().map(|it| (&it.name, &it.type_name))),
        )
    }))
}
