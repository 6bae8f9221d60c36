//! What tells whether two queries can give one row with different columns, and which of them a tablet should show.

use xxhash_rust::xxh3::xxh3_64;

use super::Definition;
use super::selection::{Member, Selection, Shape};
use crate::leaves::{Field, TablePattern};

/// A query whose rows tablets get.
#[derive(Clone, Debug)]
pub struct SyncedQuery<'a> {
    /// As in [`Output::query`](crate::Output::query). It is the same in every plan that has the definition.
    pub query: usize,
    /// Greater for one that this plan's config gives later.
    pub order: usize,
    pub table: &'a TablePattern,
    /// The client's table, if the query has an alias for it.
    pub alias: Option<&'a str>,
    /// Equal for two queries that make the same of a row.
    pub columns: u64,
    pub has_totals: bool,
    /// Whether it has a `*`, and names no `id`.
    pub leaves_id_to_star: bool,
    /// Whether a table's name or its schema's decides who gets its rows.
    pub is_divided_by_name: bool,
}

impl Definition {
    pub fn synced_queries(&self) -> impl Iterator<Item = SyncedQuery<'_>> {
        let is_name = |field: &Field| matches!(field, Field::Schema | Field::TableName | Field::TableSuffix);
        self.selections.iter().enumerate().filter_map(move |(query, selection)| {
            let Shape::Object { rename, .. } = &selection.shape else { return None };
            Some(SyncedQuery {
                has_totals: selection.has_totals(),
                leaves_id_to_star: selection.leaves_id_to_star(),
                is_divided_by_name: selection
                    .keys
                    .iter()
                    .chain(&selection.filters)
                    .any(|it| it.any_leaf(is_name)),
                query,
                order: selection.order,
                table: &selection.table,
                alias: rename.as_deref(),
                columns: xxh3_64(selection.form().as_bytes()),
            })
        })
    }
}

impl Selection {
    pub(crate) fn leaves_id_to_star(&self) -> bool {
        let Shape::Object { members, .. } = &self.shape else { return false };
        members.iter().any(|it| !matches!(it, Member::Named(..)))
            && !members.iter().any(|it| matches!(it, Member::Named(name, _) if name == "id"))
    }

    fn has_totals(&self) -> bool {
        self.grouping.as_ref().is_some_and(|it| it.has_totals())
    }

    /// What decides the columns of a row that it gives. Totals also depend on which rows are counted.
    fn form(&self) -> String {
        if self.has_totals() { self.canonical() } else { self.shape.canonical() }
    }

    /// Whether the two may put one source row into one table of the client, in different forms.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        let (Shape::Object { rename: ours, .. }, Shape::Object { rename: theirs, .. }) =
            (&self.shape, &other.shape)
        else {
            return false;
        };
        let reads = |a: &Self, b: &Self| a.table.matches(&b.table.schema, &b.table.table);
        let name = if reads(self, other) { &other.table.table } else { &self.table.table };
        (reads(self, other) || reads(other, self))
            && ours.as_ref().unwrap_or(name) == theirs.as_ref().unwrap_or(name)
            && self.shape.canonical() != other.shape.canonical()
    }
}
