//! What tells whether two queries can give one row with different columns, and which of them a tablet should show.

use xxhash_rust::xxh3::xxh3_64;

use crate::selection::Shape;
use crate::{Definition, TablePattern};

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
}

impl Definition {
    pub fn synced_queries(&self) -> impl Iterator<Item = SyncedQuery<'_>> {
        self.selections.iter().enumerate().filter_map(|(query, selection)| {
            let Shape::Object { rename, .. } = &selection.shape else { return None };
            Some(SyncedQuery {
                query,
                order: selection.order,
                table: &selection.table,
                alias: rename.as_deref(),
                columns: xxh3_64(selection.shape.canonical().as_bytes()),
            })
        })
    }
}
