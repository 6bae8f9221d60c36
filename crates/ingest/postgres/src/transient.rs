//! Tables that are read for a while between two descriptions, and in neither of them.
//!
//! A table can be attached and detached again, or take a name that a query reads and give it back. Both descriptions are
//! then right, but a checkpoint between them would lack its rows. Nothing has to be copied: the definitions that could
//! have read it are held until the stream has passed the second description.
//!
//! The readers of an [unsettled](Publication::unsettled) table are held likewise, until a description shows the outcome.

use std::collections::BTreeSet;

use bucketsync_ingest::extension::{Readers, Rules, SyncedTable, Tables, TransientHold};
use bucketsync_postgres_api::{Publication, Table, TableName};
use bucketsync_rules::TablePattern;

/// The hold that is due after a review, given the hold and the tables before it. Without an `earlier` description that probes have
/// confirmed ever since, any table may have come and gone.
pub fn hold(
    held: Option<&TransientHold>,
    tables: &Tables,
    rules: &Rules,
    earlier: Option<&Publication>,
    now: &Publication,
) -> Option<TransientHold> {
    // `INHERIT` leaves no mark that a description shows.
    let mut exposed: Readers = rules.readers(now.parents.iter()).map(|reader| reader.id).collect();
    if earlier.is_none_or(|earlier| has_moved_a_table(tables, earlier, now)) {
        exposed.extend(open_definitions(tables, rules, now));
    }
    let unsettled = now.tables.iter().filter(|table| now.unsettled.contains(&table.oid));
    let described = |it: &Table| SyncedTable::new(it.name.clone(), Some(crate::description(it.clone())));
    let unsettled: Readers = unsettled.flat_map(|it| rules.buckets_fed_by(&described(it))).collect();
    let end = if unsettled.is_empty() { now.as_of } else { TransientHold::UNSETTLED };
    exposed.extend(unsettled);
    let Some(TransientHold { until, definitions }) = held else {
        return (!exposed.is_empty()).then_some(TransientHold { until: end, definitions: exposed });
    };
    // After a failover, the description may be at a lower position.
    let until = if exposed.is_empty() { now.as_of.min(*until) } else { end };
    exposed.extend(definitions.clone());
    Some(TransientHold { until, definitions: exposed })
}

/// Whether a definition would read a table that is created now.
pub fn has_open_names(rules: &Rules, now: &Publication) -> bool {
    let existing: BTreeSet<_> =
        now.tables.iter().flat_map(|table| table.names().map(|it| table.present(it))).collect();
    rules.definitions().flat_map(|(it, _)| &it.tables).any(|pattern| is_open(pattern, &existing))
}

fn is_open(pattern: &TablePattern, settled: &BTreeSet<&TableName>) -> bool {
    let name = TableName { schema: pattern.schema.clone(), name: pattern.table.clone() };
    pattern.is_wildcard() || !settled.contains(&name)
}

/// Whether a table that may have had rows was renamed, attached, detached or dropped.
fn has_moved_a_table(tables: &Tables, earlier: &Publication, now: &Publication) -> bool {
    let dropped = earlier.existing.difference(&now.existing);
    let moved = now.moves.iter().filter(|(oid, version)| earlier.moves.get(oid) != Some(version));
    let was_empty = |oid| tables.values().any(|table| table.evolution.empty_partitions.contains(oid));
    dropped.chain(moved.map(|(oid, _)| oid)).any(|oid| !now.empty_heaps.contains(oid) && !was_empty(oid))
}

/// The definitions that another table could have joined. They have a wildcard, or name a table that is partitioned or
/// missing, or whose row in the catalog has been written.
fn open_definitions(tables: &Tables, rules: &Rules, now: &Publication) -> Readers {
    let version = |table: &Table| (table.oid, table.version);
    let known: BTreeSet<_> = tables.values().filter_map(crate::described).map(version).collect();
    let untouched = now.tables.iter().filter(|it| !it.is_partitioned() && known.contains(&version(it)));
    let untouched: BTreeSet<_> = untouched.map(|table| table.present(&table.name)).collect();
    let is_open = |pattern| is_open(pattern, &untouched);
    rules.definitions().filter(|(it, _)| it.tables.iter().any(is_open)).map(|(_, target)| target.id).collect()
}
