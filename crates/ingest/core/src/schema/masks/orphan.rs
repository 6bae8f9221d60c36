//! A mask that no pin knows, of a name that its table lacks.
//!
//! Its column may have been renamed before any cluster saw it, and no source keeps former names. But `*, 'todo' AS kind`
//! reads just the same, and masks nothing. So the more surely a value is a mask, the more columns are suspected.

use std::collections::BTreeSet;

use bucketsync_rules::{Mask, MaskKind, Plan, Star, StarLimit};
use bucketsync_source_api::{Severity, Table};
use itertools::Itertools;

use super::{names, reads};
use crate::api::finding::Finding;
use crate::rows::rules::views;
use crate::schema::SourceSchema;

/// The names that stand beside the masked one in some table, and so are not its later names.
pub(super) fn bystanders(mask: Mask, tables: &[&Table]) -> BTreeSet<String> {
    tables.iter().filter(|it| it.number_of(mask.name).is_some()).flat_map(|it| names(it)).collect()
}

/// The columns that may have had the masked name.
pub(super) fn suspects(
    mask: Mask,
    table: &Table,
    bystanders: &BTreeSet<String>,
) -> impl Iterator<Item = String> {
    let suspects = table.columns.iter().filter(move |column| match mask.kind {
        MaskKind::Certain => true,
        MaskKind::Possible => column.may_be_renamed,
        MaskKind::Computed | MaskKind::Cast => false,
    });
    suspects.map(|it| it.name.clone()).filter(|name| !bystanders.contains(name))
}

/// What `*` would leave out if this were the cluster's first config.
pub fn warnings(plan: &Plan, schema: &SourceSchema) -> Vec<Finding> {
    let all = plan.definitions().iter().enumerate().flat_map(|(nth, it)| it.masks().map(move |it| (nth, it)));
    let warn = |(definition, mask): (usize, Mask)| {
        let tables = schema.tables().filter(|it| reads(mask, it)).collect_vec();
        let bystanders = bystanders(mask, &tables);
        tables.iter().filter(|it| it.number_of(mask.name).is_none()).find_map(|table| {
            let columns = &names(table).collect::<BTreeSet<_>>() - &suspects(mask, table, &bystanders).collect();
            let limit = StarLimit { mask: mask.id(), columns };
            let bound = plan.bind_views(&views(table, |_| Star::Always), &[], &[limit], [definition]);
            let hidden = bound.hidden_columns().iter().map(|it| &table.columns[it.column].name).unique().join(", ");
            Some(Finding {
                severity: Severity::Warning,
                place: Some(bound.hidden_columns().first()?.place.clone()),
                problem: format!(
                    "{} has no column {} to mask, and it may have been renamed, so `*` leaves out {hidden}, unless this \
                     query has sent them before",
                    table.name, mask.name
                ),
                fix: "mask the column's present name, or select the columns by name".into(),
                is_missing_table: false,
            })
        })
    };
    all.filter_map(warn).unique_by(ToString::to_string).collect()
}
