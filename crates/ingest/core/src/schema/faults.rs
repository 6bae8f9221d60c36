//! What a deploy would refuse, when it arises in a config that has been deployed already.
//!
//! A column can get another type, and a table can come after its query. A condition may then pass every row, or all rows
//! may have one id. The definition is held, and its rows of that table stay as they were until the error is gone.
//! If only some tenants' tables cause the error, only their buckets are held.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::TableId;
use bucketsync_rules::{Fault, SourceColumn, SourceTable, TablePattern};
use bucketsync_source_api::TableName;
use itertools::Itertools;

use crate::api::finding::Finding;
use crate::index::record::DefinitionId;
use crate::rows::outputs::Target;
use crate::rows::rules::Rules;
use crate::schema::SourceSchema;
use crate::schema::ids::Misfit;
use crate::schema::source_tables::source_tables;
use crate::schema::tables::Tables;
use crate::table::CopyReason;

/// How many different lists of columns are tried as the cause of a fault. Each costs up to two reviews of the config.
const SHAPES_TRIED: usize = 16;

#[derive(Default)]
pub(super) struct Verdict {
    /// The active definitions to hold, each with the cause and the fix, and with the tables that are at fault.
    pub held: Vec<(DefinitionId, String, Vec<TableId>)>,
    /// The tables that are read otherwise as a result.
    pub affected: Vec<TableId>,
}

pub(super) fn review(
    tables: &mut Tables,
    rules: &Rules,
    schema: &SourceSchema,
    others: &[SourceTable],
    misfits: Vec<Misfit>,
) -> Verdict {
    let (all, mut verdict) = (with_former_names(tables, schema), Verdict::default());
    let faults = rules.faults(&all, others, schema.has_ascii_case);
    let is_tenants = |target: &Target, fault: &Fault| {
        !fault.tables.is_empty()
            && fault.tables.iter().all(TablePattern::is_wildcard)
            && rules.definition(target.id).is_some_and(|(_, it)| it.is_keyed_by_table_names())
    };
    let tenants = Vec::from_iter(faults.iter().filter(|(target, fault)| is_tenants(target, fault)));
    let odd_ones = odd_ones(&all, &tenants, |rest| rules.faults(rest, others, schema.has_ascii_case));

    let mut faulty_readers = BTreeMap::<_, BTreeSet<_>>::new();
    for (target, fault) in &faults {
        let suspects = odd_ones.as_ref().filter(|_| is_tenants(target, fault));
        let is_at_fault = |name: &TableName| {
            fault.tables.iter().any(|it| it.matches(&name.schema, &name.name))
                && suspects.is_none_or(|it| it.contains(&(name.schema.as_str(), name.name.as_str())))
        };
        let culprits = tables.iter().filter(|(_, it)| it.names().any(is_at_fault)).map(|(id, _)| *id);
        let culprits = culprits.collect_vec();
        culprits.iter().for_each(|id| _ = faulty_readers.entry(*id).or_default().insert(target.id));
        // The odd table may be the other side of a comparison, and is then held in its own definition.
        if target.is_active && (suspects.is_none() || !culprits.is_empty()) {
            let why = Finding::from(fault.error.clone()).to_string();
            verdict.held.push((target.id, why, if suspects.is_some() { culprits } else { Vec::new() }));
        }
    }
    for Misfit { table, reader, why } in misfits {
        faulty_readers.entry(table).or_default().insert(reader.id);
        verdict.held.extend(reader.is_active.then(|| (reader.id, why, vec![table])));
    }
    for (id, table) in tables.iter_mut() {
        let faulty = faulty_readers.remove(&id).unwrap_or_default();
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
    verdict
}

/// The names of the tables without which the config has none of these faults, if a few tenants' tables differ from the rest.
/// A deploy would accept the config for the others, so those go on being served.
fn odd_ones<'t, 'r>(
    tables: &'t [SourceTable],
    faults: &[&(&Target, Fault)],
    find_faults: impl Fn(&[SourceTable]) -> Vec<(&'r Target, Fault)>,
) -> Option<BTreeSet<(&'t str, &'t str)>> {
    let patterns = faults.iter().flat_map(|(_, it)| &it.tables).unique_by(|it| (&it.schema, &it.table));
    let patterns = patterns.collect_vec();
    let suspects =
        tables.iter().filter(|table| patterns.iter().any(|it| it.matches(&table.schema, &table.name)));
    let shapes = suspects.map(|it| (&it.columns, (it.schema.as_str(), it.name.as_str()))).into_group_map();
    let rarest = shapes.into_values().sorted_by_key(|names| (names.len(), names[0])).take(SHAPES_TRIED);
    let names = |shapes: &[Vec<_>]| BTreeSet::from_iter(shapes.iter().flatten().copied());
    let explains = |shapes: &[Vec<_>]| {
        let odd = names(shapes);
        let rest = tables.iter().filter(|it| !odd.contains(&(it.schema.as_str(), it.name.as_str())));
        let left = find_faults(&rest.cloned().collect_vec());
        left.iter().all(|(target, _)| faults.iter().all(|(faulty, _)| faulty.id != target.id))
    };
    let mut odd = rarest.collect_vec();
    odd.truncate((1..=odd.len()).find(|&count| explains(&odd[..count]))?);
    for nth in (0..odd.len() - 1).rev() {
        let shape = odd.remove(nth);
        if !explains(&odd) {
            odd.insert(nth, shape);
        }
    }
    Some(names(&odd))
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
