//! A key is unique only in its own table. So `*` makes no ids of keys where the rows of several tables go into one table of the client,
//! by one query or by several.
//!
//! That does not apply to partitions whose key is unique in their parent too, to a key with a UUID, to keys of different lengths, or to a
//! wildcard whose tables go to different users.

use bucketsync_rules::{Plan, SyncedQuery};
use bucketsync_source_api::{ColumnType, Severity, TableName};
use itertools::Itertools;

use super::{name_in, starred};
use crate::api::finding::Finding;
use crate::schema::SourceSchema;
use crate::table::{Description, IdRule};

/// What a deploy refuses.
pub fn findings(plan: &Plan, schema: &SourceSchema) -> Vec<Finding> {
    let queries = Vec::from_iter(starred(plan));
    let read = queries.iter().cartesian_product(&schema.tables).map(|(query, table)| ((), query, table));
    let found = among(read, |table, name| IdRule::first_for(table, name));
    found.into_iter().map(|((), finding)| finding).unique_by(ToString::to_string).collect()
}

/// Each of one config's readings of a table whose rows could get the ids of another table's.
pub(super) fn among<'a, Id>(
    readings: impl Iterator<Item = (Id, &'a SyncedQuery<'a>, &'a Description)>,
    rule: impl Fn(&Description, &TableName) -> Option<IdRule>,
) -> Vec<(Id, Finding)> {
    let keyed = readings.filter_map(|(id, query, table)| {
        let name = name_in(query, table)?;
        let rule = rule(table, name).filter(|it| !it.is_column())?;
        let has_uuid =
            table.columns.iter().any(|it| it.class == ColumnType::Uuid && rule.0.contains(&it.name));
        let into =
            (query.alias.unwrap_or(&name.name), query.is_divided_by_name.then_some(name), rule.0.len());
        (!has_uuid).then_some((into, (id, table, name, rule, query)))
    });
    let mut found = Vec::new();
    for ((into, ..), members) in keyed.into_group_map().into_iter().sorted_by_key(|it| it.0) {
        let (_, first, _, rule, _) = &members[0];
        let Some((_, second, .., query)) = members.iter().find(|it| it.1.name != first.name) else {
            continue;
        };
        let is_unique_in = |ancestor: &TableName| {
            members.iter().all(|(_, table, name, rule, _)| {
                rule.has_columns_of(&IdRule(table.key_of_ancestor(ancestor).to_vec()))
                    || !rule.fits(table, name)
            })
        };
        if members.iter().all(|it| it.3.has_columns_of(rule)) && first.names().any(is_unique_in) {
            continue;
        }
        let finding = Finding {
            severity: Severity::Error,
            place: Some(query.table.place.clone()),
            problem: format!(
                "there is no `id`, and rows of {} and {} can have the same ({}), so a tablet would keep only one of them in `{into}`",
                first.name,
                second.name,
                rule.0.join(", ")
            ),
            fix: "select a value that is unique across the tables `AS id`, such as `a || '.' || b AS id`"
                .into(),
            is_missing_table: false,
        };
        found.extend(members.into_iter().map(|(id, ..)| (id, finding.clone())));
    }
    found
}
