//! Follows a partition or child through a new name that no query cares about.
//!
//! Tables are matched with a new description by name. Without this, a renamed partition would be taken for one that has left
//! and another that has come, and tablets would download all its rows again.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_ingest::extension::{Evolution, Rules, Tables};
use bucketsync_postgres_api::{Table, TableName};
use bucketsync_row_index::TableId;

/// Whether a table has the same rows under its own name and the `other`. That is so if queries read it only through its
/// ancestors, and no output has either name as its type, which a record stores by leaving it out. Another schema may be
/// published otherwise.
pub fn is_alias(other: &TableName, table: &Table, evolution: &Evolution, rules: &Rules) -> bool {
    let names = [other, &table.name];
    let is_a_name = |object_type: &str| names.iter().any(|it| it.name == object_type);
    other.schema == table.name.schema
        && rules.readers(names.into_iter()).next().is_none()
        && !rules.bind_each(&table.outline(), evolution).any(|(_, bound)| bound.object_types().any(is_a_name))
}

/// Gives each such table its name in `wanted`, and returns their ids.
pub(super) fn follow(
    tables: &mut Tables,
    wanted: &BTreeMap<&TableName, &Table>,
    rules: &Rules,
) -> Vec<TableId> {
    let taken: BTreeSet<_> = tables.with_parked().map(|(_, table)| &table.name).collect();
    let newcomers: BTreeMap<_, _> =
        wanted.values().filter(|it| !taken.contains(&it.name)).map(|it| (it.oid, &it.name)).collect();
    let renamed = tables.iter().filter_map(|(&id, table)| {
        let then = crate::described(table)?;
        let name = *newcomers.get(&then.oid)?;
        is_alias(name, then, &table.evolution, rules).then(|| (id, name.clone()))
    });
    let renamed: BTreeMap<_, _> = renamed.collect();
    for (&id, name) in &renamed {
        let table = tables.edit(id);
        table.rename(name.clone());
        let renamed = crate::described(table).map(|it| Table { name: name.clone(), ..it.clone() });
        table.description = renamed.map(crate::description);
    }
    renamed.into_keys().collect()
}
