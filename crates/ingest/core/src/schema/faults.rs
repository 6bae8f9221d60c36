//! What a deploy would refuse, when it arises in a config that has been deployed already.
//!
//! A column can get another type, and a table can come after its query. A condition may then pass every row, or all rows
//! may have one id. The definition is held, and its rows of that table stay as they were until the error is gone.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::TableId;
use bucketsync_rules::{SourceColumn, SourceTable};

use crate::api::finding::Finding;
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::schema::SourceSchema;
use crate::schema::source_tables::source_tables;
use crate::schema::tables::Tables;
use crate::table::CopyReason;

#[derive(Default)]
pub(super) struct Verdict {
    /// The active definitions to hold, each with the cause and the fix.
    pub held: Vec<(DefinitionId, String)>,
    /// The tables that are read otherwise as a result.
    pub affected: Vec<TableId>,
}

pub(super) fn review(tables: &mut Tables, rules: &Rules, schema: &SourceSchema) -> Verdict {
    let (faults, mut verdict) =
        (rules.faults(&with_former_names(tables, schema), schema.has_ascii_case), Verdict::default());
    for (id, table) in tables.iter_mut() {
        let faulty = faults.iter().filter(|(_, fault)| {
            table.names().any(|name| fault.tables.iter().any(|it| it.matches(&name.schema, &name.name)))
        });
        let faulty: BTreeSet<_> = faulty.map(|(target, _)| target.id).collect();
        if faulty == table.evolution.faulty_readers {
            continue;
        }
        for target in
            (&table.evolution.faulty_readers - &faulty).into_iter().filter_map(|id| rules.target(id))
        {
            let urgency = if target.is_active { CopyReason::Repair } else { CopyReason::Extend };
            table.require(urgency, "a query did not fit its columns for a while");
        }
        table.evolution.faulty_readers = faulty;
        verdict.affected.push(id);
    }
    let active = faults.into_iter().filter(|(target, _)| target.is_active);
    verdict.held.extend(active.map(|(target, fault)| (target.id, Finding::from(fault.error).to_string())));
    verdict
}

/// The tables with each followed column once more, under the name that queries know.
fn with_former_names(tables: &Tables, schema: &SourceSchema) -> Vec<SourceTable> {
    let renames: BTreeMap<_, _> = tables.values().map(|it| (&it.name, &it.evolution.renames)).collect();
    let mut all = Vec::new();
    for table in schema.tables() {
        for mut described in source_tables([table]) {
            for rename in renames.get(&table.name).copied().into_iter().flatten().filter(|it| it.is_followed)
            {
                let column = described.columns.iter().find(|it| it.name == rename.to).cloned();
                described.columns.extend(column.map(|it| SourceColumn { name: rename.from.clone(), ..it }));
            }
            all.push(described);
        }
    }
    all
}
