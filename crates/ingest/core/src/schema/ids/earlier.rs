//! Release 0.5.0 sent a NULL id as empty text, spelt hidden keys in subkeys, and left rows out of their groups. It also gave some
//! operators another meaning than their source's.

use bucketsync_row_index::TableId;
use bucketsync_source_api::ColumnType;

use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::table::CopyReason;

/// Has each table that may have such rows compared with the source, once. Returns those tables.
pub(super) fn check(tables: &mut Tables, rules: &Rules) -> Vec<TableId> {
    let mut checked = Vec::new();
    for (id, tracked) in tables.iter_mut().filter(|(_, it)| !it.has_checked_ids) {
        let Some(table) = &tracked.description else { continue };
        let key = table.identity.key();
        let is_sure = |column: usize| {
            use ColumnType::{Date, LocalTimestamp, Timestamp};
            let it = &table.columns[column];
            (it.not_null || key.is_some_and(|key| key.contains(&column)))
                && !matches!(it.class, Date | LocalTimestamp | Timestamp)
        };
        let has_numbers_as_key = key.is_none_or(|key| table.columns[key[0]].class != ColumnType::Uuid);
        // A partition that was renamed has two kinds of tenancy among its rows.
        let is_partition = !table.aliases.is_empty() && !table.relations().is_empty();
        // Meanwhile two groups could write one row of totals, so its readers must wait.
        if rules.bind_each(table, &tracked.evolution).any(|(_, bound)| bound.may_group_otherwise()) {
            tracked.require(CopyReason::Repair, "an earlier release had other names for its groups");
            checked.push(id);
        } else if rules.bind_each(table, &tracked.evolution).any(|(target, bound)| {
            // No release up to 0.5.0 has kept the names of the fields.
            bound.stars_fields()
                || bound.computes()
                || bound.may_name_rows_otherwise(is_sure, has_numbers_as_key)
                || target.is_by_tenant && is_partition
        }) {
            tracked
                .require(CopyReason::Check, "an earlier release may have given its rows other ids or values");
            checked.push(id);
        }
        tracked.has_checked_ids = true;
    }
    checked
}
