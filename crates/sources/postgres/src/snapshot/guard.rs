//! Keeps a query from giving any row of a table that is no longer as it was described.
//!
//! Postgres plans by the present catalog, whatever the snapshot, and a reader holds no lock between its queries. So each
//! query has a condition that is evaluated once, under the query's own locks and before its first row. The functions in
//! it see the present catalog too.

use itertools::Itertools;
use postgres_protocol::escape::escape_literal;

use super::plan::oid_array;
use crate::{Heap, Oid, Table, TableName};

/// Queries that each give a row if something has changed.
pub(super) struct Guard(Vec<String>);

impl Guard {
    /// The name is still that relation's, the heaps have the same files, and the table's columns the same names.
    pub fn new(table: &Table, (relation, oid): (&TableName, Oid), heaps: &[&Heap]) -> Self {
        let name = escape_literal(&relation.quoted());
        let renamed = format!("SELECT WHERE to_regclass({name})::oid IS DISTINCT FROM {oid}");
        let rewritten = format!(
            "SELECT FROM unnest({}, {}) described (heap, filenode)
             WHERE pg_relation_filenode(heap) IS DISTINCT FROM filenode",
            oid_array(heaps.iter().map(|heap| heap.oid)),
            oid_array(heaps.iter().map(|heap| heap.filenode)),
        );
        let has_other_columns = format!(
            "SELECT FROM unnest('{{{}}}'::int[], ARRAY[{}]::text[]) described (number, name)
             WHERE (pg_identify_object_as_address('pg_class'::regclass, {}, number)).object_names[3] IS DISTINCT FROM name",
            table.columns.iter().map(|column| column.number).join(","),
            table.columns.iter().map(|column| escape_literal(&column.name)).join(","),
            table.oid,
        );
        Self(vec![renamed, rewritten, has_other_columns])
    }

    /// Nor has `root` gained or lost a partition.
    pub fn with_leaves(mut self, root: Oid, leaves: &[Oid]) -> Self {
        let leaves = oid_array(leaves.iter().copied().sorted());
        self.0.push(format!("SELECT WHERE ARRAY({}) <> {leaves}", leaves_of(root)));
        self
    }

    /// A condition that is true, or else fails as an [unknown name](crate::Error::is_unknown_name) does.
    pub fn condition(&self) -> String {
        format!(
            "(SELECT reason::regclass FROM (
                  SELECT '\"the table that bucketsync was copying\"'::text WHERE EXISTS ({}) OFFSET 0) changed (reason)
             ) IS NULL",
            self.0.join(") OR EXISTS (")
        )
    }
}

/// A query for the partitions that hold a table's rows, in order. It locks them all.
pub(super) fn leaves_of(root: Oid) -> String {
    format!("SELECT relid::oid FROM pg_partition_tree({root}::oid) WHERE isleaf ORDER BY 1")
}
