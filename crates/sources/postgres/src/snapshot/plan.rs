//! Cuts a read into pieces, through whichever relation our role may read.
//!
//! | The role has `SELECT` on | Pieces |
//! | --- | --- |
//! | the relation that holds the rows | ranges of its pages |
//! | a table that it is a partition or child of | ranges of pages, read through that table |
//! | only some columns of either | one scan, since a row's address is a column too |
//!
//! So is the relation that holds a row. Without that, a partition is told from others by its bounds, and a child
//! cannot be read through its parent at all.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use itertools::Itertools;
use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::guard::{self, Guard};
use super::matching;
use super::reader::Reader;
use crate::net::Row;
use crate::{Error, Heap, Oid, Result, RowScope, Selection, Source, Table, TableName};

/// 8 MB of 8 kB pages: small enough to balance the connections, and large enough that planning does not show.
const RANGE_PAGES: u64 = 1024;
/// Of each partition, when a piece spans many.
const LEAST_RANGE_PAGES: u64 = 32;
const KEYS_PER_PIECE: usize = 200;

/// Rows that come in the same order whenever they are read under one snapshot, so that a read can be resumed.
pub(super) struct Piece {
    source: Arc<Rows>,
    condition: String,
    /// Settings that leave the planner one way to run it.
    pub settings: &'static str,
}

/// What the pieces of one [`ScanTarget`] share.
#[derive(Default)]
struct Rows {
    /// `FROM` and `WHERE`.
    clauses: String,
    /// As [`Guard::condition`].
    guard: String,
}

impl Piece {
    /// The query from `FROM` on.
    pub fn rows(&self) -> String {
        format!("{} AND {} AND {}", self.source.clauses, self.source.guard, self.condition)
    }

    /// A statement that gives no row, and fails if the guard does. A query that scans nothing never evaluates its own.
    pub fn check(&self) -> String {
        format!("SELECT WHERE NOT ({})", self.source.guard)
    }
}

pub(super) struct Pieces {
    pub table: TableName,
    /// As SQL. `None` for one that is not read.
    pub columns: Vec<Option<String>>,
    /// Settings under which values are printed as they were described.
    pub settings: String,
    pieces: Vec<Piece>,
    taken: AtomicUsize,
}

impl Pieces {
    pub fn len(&self) -> usize {
        self.pieces.len()
    }

    pub fn take(&self) -> Option<&Piece> {
        self.pieces.get(self.taken.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Privilege {
    Nothing,
    Columns,
    Table,
}

/// A relation to select from, and the heaps that the query then reads.
struct ScanTarget<'a> {
    relation: &'a TableName,
    oid: Oid,
    grant: Privilege,
    heaps: Vec<&'a Heap>,
    source: Arc<Rows>,
}

pub(super) async fn pieces(
    selection: &Selection<'_>,
    catalog: &Source,
    reader: &mut Reader,
) -> Result<Pieces> {
    let Selection { table, needed, extent } = *selection;
    let columns = table.columns.iter().map(|column| &column.name).zip(needed);
    let needed = columns.clone().filter_map(|(name, &it)| it.then_some(name)).collect_vec();
    let mut routes = routes(table, extent, &needed, reader).await?;
    let mut filter = "true".to_owned();
    if let Some(entry) = table.filtered_by {
        // Printing it takes the table's lock, which a description of the catalog must not wait for.
        let sql = format!("SELECT pg_get_expr(prqual, prrelid) FROM pg_publication_rel WHERE oid = {entry}");
        let rows = reader.query(&table.name, &sql).await?;
        filter = rows.first().ok_or_else(|| Error::TableChanged(table.name.clone()))?.get(0)?;
    }
    for route in &mut routes {
        route.source = route.rows(table, &filter, reader).await?.into();
    }
    let mut pieces = Vec::new();
    if let RowScope::Keys(keys) = extent {
        let key = table.identity.key().ok_or_else(|| Error::TableChanged(table.name.clone()))?;
        let order = key.iter().map(|&column| escape_identifier(&table.columns[column].name)).join(",");
        // Only to fail now if the table is locked.
        page_counts(table, &routes, reader).await?;
        for keys in keys.chunks(KEYS_PER_PIECE) {
            let mut terms = Vec::new();
            for values in keys {
                let values = values.iter().map(String::as_str).collect_vec();
                terms.push(catalog.key_condition(table, key, &values).await?);
            }
            let condition = format!("({}) ORDER BY {order}", terms.join(" OR "));
            pieces.extend(routes.iter().map(|route| route.piece(&condition, "")));
        }
    } else if let Some(condition) = matching::condition(table, extent) {
        page_counts(table, &routes, reader).await?;
        pieces.extend(routes.iter().map(|route| route.piece(&condition, "")));
    } else {
        let pages = page_counts(table, &routes, reader).await?;
        pieces.extend(routes.iter().flat_map(|route| route.scans(&pages)));
    }
    let is_readable =
        |name| routes.iter().all(|it| it.grant == Privilege::Table && has_column(table, it.relation, name));
    let columns = columns
        .map(|(name, &is_needed)| (is_needed || is_readable(name)).then(|| escape_identifier(name)))
        .collect();
    let locale =
        table.money_locale.iter().map(|it| format!("SET LOCAL lc_monetary = {};", escape_literal(it)));
    Ok(Pieces {
        table: table.name.clone(),
        columns,
        settings: locale.collect(),
        pieces,
        taken: AtomicUsize::new(0),
    })
}

async fn routes<'a>(
    table: &'a Table,
    extent: &RowScope,
    columns: &[&String],
    reader: &mut Reader,
) -> Result<Vec<ScanTarget<'a>>> {
    let is_read =
        |heap: &&Heap| heap.logged && !matches!(extent, RowScope::Parts(oids) if !oids.contains(&heap.oid));
    let heaps = table.heaps.iter().filter(is_read).collect_vec();
    let above = || std::iter::once(&table.name).chain(&table.partition_of);
    let names = heaps.iter().map(|heap| &heap.name).chain(above()).unique().collect_vec();
    let grants = grants(&names, columns.iter().copied(), reader).await?;
    let route = |relation: &'a TableName, heaps| {
        let &(oid, grant) = grants.get(relation)?;
        let is_parent = *relation != table.name && !table.is_in_partition_tree();
        let shows_child =
            grant == Privilege::Table && columns.iter().all(|it| has_column(table, relation, it));
        (!is_parent || shows_child).then(|| ScanTarget {
            relation,
            oid,
            grant,
            heaps,
            source: Arc::default(),
        })
    };
    let changed = || Error::TableChanged(table.name.clone());

    let mut routes = Vec::new();
    for &heap in &heaps {
        // With no grant at all, the error should name the published table.
        let candidates =
            std::iter::once(&heap.name).chain(above()).filter_map(|name| route(name, vec![heap]));
        let best = candidates.min_by_key(|route| {
            (std::cmp::Reverse(route.grant), route.grant == Privilege::Nothing && route.oid != table.oid)
        });
        routes.push(best.ok_or_else(changed)?);
    }
    // Postgres cannot prune hash partitions by their bounds, so one pass over all of them is much cheaper.
    let is_through_table = |route: &ScanTarget| route.oid == table.oid && !route.is_direct();
    if heaps.len() == table.heaps.len() && routes.iter().any(is_through_table) {
        return Ok(vec![route(&table.name, heaps).ok_or_else(changed)?]);
    }
    Ok(routes)
}

/// A child may have columns that its parent lacks.
fn has_column(table: &Table, relation: &TableName, column: &String) -> bool {
    let mut parents = table.partition_of.iter().zip(&table.inherited_columns);
    parents.find(|(name, _)| *name == relation).is_none_or(|(_, columns)| columns.contains(column))
}

/// The OID of each of these relations that exists, and what we may read of it.
async fn grants<'a>(
    names: &[&'a TableName],
    columns: impl Iterator<Item = &String>,
    reader: &mut Reader,
) -> Result<HashMap<&'a TableName, (Oid, Privilege)>> {
    let list = names.iter().enumerate().map(|(nth, TableName { schema, name })| {
        format!("({nth}, {}::name, {}::name)", escape_literal(schema), escape_literal(name))
    });
    let sql = format!(
        "SELECT nth, c.oid, CASE WHEN NOT has_schema_privilege(n.oid, 'USAGE') THEN 0
                                 WHEN has_table_privilege(c.oid, 'SELECT') THEN 2
                                 ELSE (SELECT coalesce(bool_and(has_column_privilege(c.oid, attnum, 'SELECT')),
                                                       has_any_column_privilege(c.oid, 'SELECT'))::int
                                       FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (ARRAY[{}]::name[])) END
         FROM (VALUES {}) wanted (nth, schema, name)
         JOIN pg_namespace n ON nspname = schema JOIN pg_class c ON relnamespace = n.oid AND relname = name",
        columns.map(|name| escape_literal(name)).collect_vec().join(","),
        list.collect_vec().join(",")
    );
    let rows = reader.query(names[0], &sql).await?;
    let found = rows.iter().map(|row| {
        let grant = match row.optional(2)? {
            Some(2) => Privilege::Table,
            Some(1) => Privilege::Columns,
            _ => Privilege::Nothing,
        };
        let name =
            names.get(row.get::<usize>(0)?).ok_or_else(|| Error::protocol("a query gave a stray row"))?;
        Ok((*name, (row.get(1)?, grant)))
    });
    found.collect()
}

/// Measured after the snapshot was taken, so every row that it sees is on one of these pages.
async fn page_counts(
    table: &Table,
    routes: &[ScanTarget<'_>],
    reader: &mut Reader,
) -> Result<HashMap<Oid, u64>> {
    let heaps = routes.iter().flat_map(|route| &route.heaps);
    let sql = format!(
        "SELECT heap, pg_relation_size(heap) / current_setting('block_size')::int, pg_relation_filenode(heap)
         FROM unnest({}) heap",
        oid_array(heaps.clone().map(|heap| heap.oid))
    );
    let rows = reader.query(&table.name, &sql).await?;
    let count = |(row, heap): (&Row, &&Heap)| match row.optional(1)? {
        Some(pages) if row.optional(2)? == Some(heap.filenode) => Ok((row.get(0)?, pages)),
        _ => Err(Error::TableChanged(table.name.clone())),
    };
    rows.iter().zip(heaps).map(count).collect()
}

impl ScanTarget<'_> {
    fn is_direct(&self) -> bool {
        self.heaps.iter().any(|heap| heap.name == *self.relation)
    }

    /// The rows of its heaps that pass the `filter`, and none of a partition or child that joins the relation later.
    async fn rows(&self, table: &Table, filter: &str, reader: &mut Reader) -> Result<Rows> {
        let heaps = self.heaps.iter().map(|heap| heap.oid).collect_vec();
        let oid = if self.is_direct() { heaps[0] } else { self.oid };
        let mut guard = Guard::new(table, (self.relation, oid), &self.heaps);
        let mut terms = vec![filter.to_owned()];
        if !self.is_direct() {
            let is_whole = self.oid == table.oid && heaps.len() == table.heaps.len();
            if self.grant == Privilege::Table {
                terms.push(format!("tableoid = ANY ({})", oid_array(heaps.iter().copied())));
            } else if is_whole {
                guard = guard.with_leaves(oid, &heaps);
            } else {
                let leaves = reader.query(&table.name, &guard::leaves_of(oid)).await?;
                let leaves: Vec<_> = leaves.iter().map(|row| row.get(0)).try_collect()?;
                if !leaves.contains(&heaps[0]) {
                    return Err(Error::TableChanged(table.name.clone()));
                }
                guard = guard.with_leaves(oid, &leaves);
            }
            if !is_whole {
                let sql = format!("SELECT coalesce(pg_get_partition_constraintdef({}), 'true')", heaps[0]);
                terms.push(Row::first(&reader.query(&table.name, &sql).await?)?.get(0)?);
            }
        }
        // A table's children are streamed under their own names.
        let (only, relation) = (if self.is_direct() { "ONLY" } else { "" }, self.relation.quoted());
        let clauses = format!("FROM {only} {relation} WHERE ({})", terms.join(") AND ("));
        Ok(Rows { clauses, guard: guard.condition() })
    }

    fn scans(&self, pages: &HashMap<Oid, u64>) -> Vec<Piece> {
        const IN_ORDER: &str = "SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off;";
        const BY_PAGES: &str = "SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_seqscan = off;";
        if self.grant != Privilege::Table {
            return vec![self.piece("true", IN_ORDER)];
        }
        let pages = self.heaps.iter().map(|heap| pages[&heap.oid]);
        // An empty table is read too, so that a lack of rights shows now and not at some later copy.
        let (most, total) = (pages.clone().max().unwrap_or(0).max(1), pages.sum::<u64>().max(1));
        let step = (RANGE_PAGES * most / total).max(LEAST_RANGE_PAGES);
        let ranges = (0..most).step_by(step as usize).map(|first| {
            let last = (first + step).min(u32::MAX.into());
            self.piece(&format!("ctid >= '({first},0)' AND ctid < '({last},0)'"), BY_PAGES)
        });
        ranges.collect()
    }

    fn piece(&self, condition: &str, settings: &'static str) -> Piece {
        Piece { source: self.source.clone(), condition: condition.into(), settings }
    }
}

pub(super) fn oid_array(mut oids: impl Iterator<Item = Oid>) -> String {
    format!("'{{{}}}'::oid[]", oids.join(","))
}
