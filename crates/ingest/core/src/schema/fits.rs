//! Holds the readers of a table that the active config has yet to be [fitted](Fit) to.
//!
//! A new table, or a column's new type, can change what a comparison means. The leader then deploys the config again with another fit.
//! Under the old one a grant could give other rows, and a denial could miss.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use bucketsync_model::Fit;
use bucketsync_row_index::TableId;

use super::tables::Tables;
use super::{SchemaState, SourceSchema};
use crate::rows::rules::Rules;
use crate::table::SyncedTable;

/// What one source's tables need, and the active config's fit lacks.
#[derive(Default)]
pub struct Needs {
    /// Whether they need another way of comparing.
    has_others: bool,
    /// The tables, by their names in the config, with a column whose collation is not the fit's. Once the fit has it as mixed, the
    /// review of the queries decides what to hold.
    pub collated: Vec<String>,
}

impl Needs {
    pub fn of(rules: &Rules, schema: &SourceSchema) -> Self {
        let Some((active, unfitted)) = rules.active_plan().zip(rules.unfitted_active_plan()) else {
            return Self::default();
        };
        let (fit, needed) = (active.fit(), schema.best_fit(unfitted));
        let collated = needed.collations.iter().filter(|(table, columns)| {
            let stored = |name| fit.collations.get(*table).and_then(|it| it.get(name));
            columns.iter().any(|(name, own)| stored(name).is_none_or(|it| it != own && it != Fit::MIXED))
        });
        let collated = collated.map(|it| it.0.clone()).collect();
        Self { collated, has_others: Fit { collations: Default::default(), ..needed }.with(&fit) != fit }
    }

    fn hold_collated(&self, state: &mut SchemaState, rules: &Rules) {
        for (definition, target) in
            rules.definitions().filter(|it| it.1.is_active && !self.collated.is_empty())
        {
            if let Some(table) = definition.tables.iter().find(|it| self.collated.contains(&it.to_string())) {
                let why = format!(
                    "a column of {table} has another collation, so the sync config is being deployed again for it. Fix: if `status` \
                     shows a deploy that cannot end, mend that"
                );
                state.hold(target.id, why, []);
            }
        }
    }
}

/// The columns and types of the tables, before they are described again.
pub(super) struct Shapes(BTreeMap<TableId, u64>);

impl Shapes {
    pub fn of(tables: &Tables) -> Self {
        Self(tables.with_parked().map(|(id, it)| (id, shape(it))).collect())
    }

    /// A table that is as it was is served as before, as when only an upgrade has brought the need.
    pub fn hold_unfitted(&self, state: &mut SchemaState, tables: &mut Tables, rules: &Rules, needs: &Needs) {
        needs.hold_collated(state, rules);
        let is_outgrown = needs.has_others;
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

/// The last word of a revision changes with the release.
fn shape(table: &SyncedTable) -> u64 {
    foldhash::fast::FixedState::default().hash_one(table.description.as_ref().map(|table| {
        (
            table.revision.split(' ').next(),
            Vec::from_iter(table.columns.iter().map(|it| (&it.name, &it.type_name))),
        )
    }))
}
