//! A key is unique only in its own table. So `*` makes no ids of keys where the rows of several tables go into one table of the client.
//!
//! That does not apply to partitions that have their parent's key, to a key with a UUID, or to a wildcard whose tables go to different users.

use bucketsync_rules::{Plan, SyncedQuery};
use bucketsync_source_api::{ColumnType, Severity, Table, TableName};
use itertools::Itertools;

use super::name_in;
use crate::api::finding::Finding;
use crate::schema::SourceSchema;
use crate::table::{Description, IdRule};

/// What a deploy refuses.
pub fn findings(plan: &Plan, schema: &SourceSchema) -> Vec<Finding> {
    let queries =
        plan.definitions().iter().flat_map(|it| it.synced_queries()).filter(|it| it.leaves_id_to_star);
    let found =
        queries.flat_map(|it| of_query(&it, schema.tables.iter().map(|it| ((), it)), IdRule::first_for));
    found.map(|((), finding)| finding).unique_by(ToString::to_string).collect()
}

/// Each of the tables whose rows could get the ids of another's.
pub(super) fn of_query<'t, Id>(
    query: &SyncedQuery,
    tables: impl Iterator<Item = (Id, &'t Description)>,
    rule: impl Fn(&Table, &TableName) -> Option<IdRule>,
) -> Vec<(Id, Finding)> {
    let keyed = tables.filter_map(|(id, table)| {
        let name = name_in(query, table)?;
        let rule = rule(table, name).filter(|it| !it.is_column())?;
        let has_uuid =
            table.columns.iter().any(|it| it.class == ColumnType::Uuid && rule.0.contains(&it.name));
        let into = (query.alias.unwrap_or(&name.name), query.is_divided_by_name.then_some(name));
        (!has_uuid).then_some((into, (id, table, name, rule)))
    });
    let mut found = Vec::new();
    for ((into, _), members) in keyed.into_group_map().into_iter().sorted_by_key(|it| it.0) {
        let share_a_key = members.iter().map(|it| it.2).all_equal()
            && members.iter().all(|(_, table, name, rule)| {
                IdRule::key_of(table)
                    .is_some_and(|own| own.has_columns_of(&IdRule(table.key_of_ancestor(name).to_vec())))
                    || !rule.fits(table, name)
            });
        let [(_, first, _, rule), (_, second, ..), ..] = &members[..] else { continue };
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
        found.extend(members.into_iter().filter(|_| !share_a_key).map(|(id, ..)| (id, finding.clone())));
    }
    found
}
