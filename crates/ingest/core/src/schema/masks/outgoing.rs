//! While a config is pending, `*` gives no new column in a query that it replaces by a stricter one.
//!
//! A mask is often deployed just before the migration that brings its column. The active config serves until the copy has ended, and
//! would send that column meanwhile. If the deploy is called off, the table is copied for the columns that were kept back.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::TableId;
use bucketsync_rules::{Definition, NewColumns, Plan};
use bucketsync_source_api::TableName;

use super::names;
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::table::{CopyReason, SyncedTable};

/// The columns that each outgoing reader has been giving, by the names of the tables and of their roots.
pub struct Given(BTreeMap<(DefinitionId, TableName), BTreeSet<String>>);

impl Given {
    /// Call it before the tables are described again, since the migration may have run.
    pub fn by(tables: &Tables, rules: &Rules) -> Self {
        let (outgoing, mut given) = (Outgoing::of(rules), BTreeMap::<_, BTreeSet<_>>::new());
        for (_, table) in tables.with_parked() {
            for reader in outgoing.readers(table) {
                let known = table.evolution.outgoing_stars.iter().find(|it| it.0 == reader);
                let described = || table.description.as_deref().map(|it| names(it).collect());
                let Some(columns) = known.map(|it| it.1.clone()).or_else(described) else { continue };
                for name in [&table.name, table.root()] {
                    given.entry((reader, name.clone())).or_default().extend(columns.iter().cloned());
                }
            }
        }
        Self(given)
    }

    /// Gives each table its limits. Returns those that are read otherwise as a result.
    pub fn apply(&self, tables: &mut Tables, rules: &Rules) -> Vec<TableId> {
        let (outgoing, mut affected, mut has_changed) = (Outgoing::of(rules), Vec::new(), false);
        for (id, table) in tables.iter_mut() {
            let Some(description) = table.description.as_deref() else { continue };
            let limits = Vec::from_iter(outgoing.readers(table).map(|reader| {
                let given = table.names().find_map(|name| self.0.get(&(reader, name.clone())));
                (reader, given.cloned().unwrap_or_else(|| names(description).collect()))
            }));
            if limits == table.evolution.outgoing_stars {
                continue;
            }
            let (before, columns) = (table.evolution.clone(), Vec::from_iter(names(description)));
            (table.evolution.outgoing_stars, has_changed) = (limits, true);
            let differs =
                |id| columns.iter().any(|it| before.keeps_back(id, it) != table.evolution.keeps_back(id, it));
            let changed = rules.readers(table.names()).filter(|it| differs(it.id));
            if let Some(is_served) = changed.map(|it| it.is_active).max() {
                let urgency = if is_served { CopyReason::Repair } else { CopyReason::Extend };
                table.require(urgency, "it gained a column during a deploy");
                affected.push(id);
            }
        }
        if has_changed {
            tables.outdate_layouts();
        }
        affected
    }
}

/// The definitions that the pending config lacks, and those that only it has.
#[derive(Default)]
struct Outgoing<'r> {
    replaced: Vec<(DefinitionId, &'r Definition)>,
    successors: Vec<&'r Definition>,
}

impl<'r> Outgoing<'r> {
    fn of(rules: &'r Rules) -> Self {
        let Some((active, pending)) = rules.active_plan().zip(rules.pending_plan()) else {
            return Self::default();
        };
        let fingerprints =
            |plan: &Plan| BTreeSet::from_iter(plan.definitions().iter().map(|it| it.fingerprint));
        let (served, next) = (fingerprints(active), fingerprints(pending));
        let all = rules.definitions().map(|(definition, target)| (target.id, definition));
        Self {
            replaced: all.filter(|(_, it)| !next.contains(&it.fingerprint)).collect(),
            successors: pending.definitions().iter().filter(|it| !served.contains(&it.fingerprint)).collect(),
        }
    }

    /// Those that have `*` on a table, if the pending config masks it anywhere, or lists its columns in the same stream.
    fn readers<'a>(&'a self, table: &'a SyncedTable) -> impl Iterator<Item = DefinitionId> {
        let fates = move |definition: &'a Definition| {
            let all = definition.new_columns();
            all.filter(|(read, _)| table.names().any(|it| read.matches(&it.schema, &it.name))).map(|it| it.1)
        };
        let is_stricter = move |next: &'a Definition, replaced: &Definition| {
            fates(next).any(|it| {
                it == NewColumns::MaybeMasked || it == NewColumns::LeftOut && next.name == replaced.name
            })
        };
        let starred = self.replaced.iter().filter(move |it| fates(it.1).any(|it| it != NewColumns::LeftOut));
        starred.filter(move |it| self.successors.iter().any(|next| is_stricter(next, it.1))).map(|it| it.0)
    }
}
