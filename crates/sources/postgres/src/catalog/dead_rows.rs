//! Counts the rows of a catalog that no snapshot of ours shows: deleted ones, and those of open or aborted transactions.
//!
//! Each still has its index entry, and `EXPLAIN ANALYZE` of a bitmap scan reports the entries apart from the visible
//! rows. Any role may run it. A replication slot keeps a deleted catalog row and its entries until the stream has been
//! acknowledged past the deletion, so a row that came and went since the last acknowledgement is always counted.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde_json::Value;

use crate::{Error, Oid, Result, Source};

/// Some rows of a catalog. The condition must be on the leading columns of exactly one of its indexes.
pub(super) struct IndexRange<'a> {
    pub catalog: &'a str,
    pub condition: &'a str,
}

impl IndexRange<'_> {
    fn query(&self) -> String {
        // It must be in no index, and a view has no `xmin`.
        let column = if self.catalog == "pg_roles" { "rolsuper" } else { "xmin" };
        format!("SELECT {column} FROM {} WHERE {}", self.catalog, self.condition)
    }
}

/// The number of dead rows in each range, in one round trip.
pub(super) async fn count<const N: usize>(source: &Source, ranges: [IndexRange<'_>; N]) -> Result<[u64; N]> {
    let explain =
        |range: &IndexRange| format!("EXPLAIN (ANALYZE, TIMING off, FORMAT JSON) {}", range.query());
    // Dear rows make the planner put the whole condition to the index. A row that it filtered out later would count as dead.
    let sql = format!(
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = on;
         SET LOCAL cpu_tuple_cost = 1000; SET LOCAL jit = off; SET LOCAL max_parallel_workers_per_gather = 0; {}",
        ranges.iter().map(explain).join(";")
    );
    let plans = source.query(&sql).await?;
    let counts: Vec<_> = plans.iter().map(|row| dead_rows_in(&row.get::<String>(0)?)).try_collect()?;
    counts.try_into().map_err(|_| Error::protocol("a query gave no plan"))
}

/// Those of the `keys` that have a dead row which a slot still keeps. `column` must lead an index. The keys are halved
/// until each such one is alone, since there may be thousands.
pub(super) async fn keys_among(
    source: &Source,
    catalog: &str,
    column: &str,
    keys: &BTreeSet<Oid>,
) -> Result<BTreeSet<Oid>> {
    let (keys, mut found) = (keys.iter().copied().collect_vec(), BTreeSet::new());
    if keys.is_empty() {
        return Ok(found);
    }
    let any_of = |oids: &[Oid]| format!("{column} = ANY ('{{{}}}'::oid[])", oids.iter().join(","));
    forget_expired(source, IndexRange { catalog, condition: &any_of(&keys) }).await?;
    let mut parts = vec![&keys[..]];
    while let Some(part) = parts.pop() {
        match (count(source, [IndexRange { catalog, condition: &any_of(part) }]).await?, part) {
            ([0], _) => {}
            (_, &[oid]) => _ = found.insert(oid),
            _ => parts.extend(part.chunks(part.len().div_ceil(2))),
        }
    }
    Ok(found)
}

/// Stops counting the dead rows that no slot or snapshot needs any more. An index scan marks their entries, which
/// would otherwise stay until the catalog is vacuumed.
///
/// It selects nothing, so that it is an index-only scan. Any other lets go of each page, and marks none that is written meanwhile.
pub(super) async fn forget_expired(source: &Source, range: IndexRange<'_>) -> Result<()> {
    let sql = format!(
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = on; SET LOCAL enable_bitmapscan = off;
         SET LOCAL enable_indexonlyscan = on; SET LOCAL jit = off; SELECT FROM {} WHERE {}",
        range.catalog, range.condition
    );
    source.query(&sql).await.map(drop)
}

fn dead_rows_in(explained: &str) -> Result<u64> {
    let rows = |node: &Value, kind: &str| node["Actual Rows"].as_f64().filter(|_| node["Node Type"] == kind);
    let parse = || {
        let explained: Value = serde_json::from_str(explained).ok()?;
        let heap = &explained[0]["Plan"];
        let index = heap["Plans"].as_array()?.iter().find(|it| it["Parent Relationship"] == "Outer")?;
        Some((rows(index, "Bitmap Index Scan")? - rows(heap, "Bitmap Heap Scan")?) as u64)
    };
    parse().ok_or_else(|| Error::protocol("the catalog was not read by a bitmap scan"))
}
