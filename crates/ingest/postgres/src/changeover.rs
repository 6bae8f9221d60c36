//! The time between a change to how a table is streamed and the moment from which the stream is sure to follow it.
//!
//! A change to the publication or to a type takes no lock against writers. What an open transaction has written by then
//! is decoded by the old catalog, so it may be left out or printed wrongly, and no snapshot sees it until it commits.
//! The sender may also go on as before ([`StaleRoutes`]). So the table's next copy waits for those writers, and then
//! for a new stream if one is needed. Other tables wait for neither. The first half of a concurrent detach is such a
//! change too.

use std::collections::BTreeSet;

use bucketsync_ingest::extension::Changeover;
use bucketsync_postgres_api::{Column, ObjectId, Publication, StaleRoutes, Table};

/// The open transactions that may be older than the last change to the way any table is streamed.
#[derive(Default)]
pub struct OlderWriters {
    decoding_version: Option<i64>,
    transactions: BTreeSet<u32>,
}

impl OlderWriters {
    pub fn update(&mut self, now: &Publication) {
        if self.decoding_version.replace(now.decoding_version) != Some(now.decoding_version) {
            self.transactions = now.writers.keys().copied().collect();
        }
    }

    fn of(&self, table: &Table, now: &Publication) -> BTreeSet<u32> {
        let has_written = |xid: &u32| {
            now.writers.get(xid).is_some_and(|written| table.heaps.iter().any(|it| written.contains(&it.oid)))
        };
        self.transactions.iter().copied().filter(has_written).collect()
    }
}

/// The changeover of a table that has not been followed until now, and to which anything may have happened.
pub fn of_new_table(
    table: &Table,
    older: &OlderWriters,
    earlier: Option<&Publication>,
    now: &Publication,
) -> Changeover {
    let is_unaffected = earlier.is_some_and(|earlier| {
        earlier.decoding_version == now.decoding_version && !earlier.existing.contains(&table.oid)
    });
    let mut changeover = of_detach(&table.detaching, now).unwrap_or_default();
    changeover.writers.extend(older.of(table, now));
    changeover.restarts_stream |= now.stale_routes.after_attach && table.is_in_partition_tree()
        || !is_unaffected && may_be_stale(table, now.stale_routes);
    changeover
}

fn of_detach(heaps: &BTreeSet<ObjectId>, now: &Publication) -> Option<Changeover> {
    let writers = now.writers.iter().filter(|(_, written)| !written.is_disjoint(heaps));
    (!heaps.is_empty()).then(|| match now.stale_routes.fails_while_detaching {
        true => Changeover { detaching: heaps.clone(), ..Changeover::default() },
        false => Changeover {
            writers: writers.map(|(&xid, _)| xid).collect(),
            restarts_stream: true,
            ..Changeover::default()
        },
    })
}

/// The changeover between two descriptions, or `None` if the table is streamed as it was. Other DDL on the table
/// itself needs none, since it has waited for the table's writers.
pub fn between(then: &Table, table: &Table, older: &OlderWriters, now: &Publication) -> Option<Changeover> {
    let types = |column: &Column| column.type_versions.clone();
    let objects = |table: &Table| {
        table.columns.iter().flat_map(|it| it.named_objects.values()).map(|it| it.digest).collect::<Vec<_>>()
    };
    let options = |table: &Table| table.options.as_ref().map(|it| it.writer);
    let is_republished = table.was_republished_since(then);
    let is_changed = is_republished
        || options(then) != options(table)
        || objects(then) != objects(table)
        || then.columns.iter().flat_map(types).ne(table.columns.iter().flat_map(types));
    let changed = is_changed.then(|| Changeover {
        writers: older.of(table, now),
        restarts_stream: now.stale_routes.after_open_write
            || now.stale_routes.after_attach && table.was_attached_since(then)
            || is_republished && may_be_stale(table, now.stale_routes),
        ..Changeover::default()
    });
    changed.into_iter().chain(of_detach(&(&table.detaching - &then.detaching), now)).reduce(
        |mut changeover, other| {
            changeover.merge(other);
            changeover
        },
    )
}

/// Forgets the writers and detaches that have ended, and returns whether that is all of them.
pub fn is_over(changeover: &mut Changeover, now: &Publication) -> bool {
    changeover.writers.retain(|xid| now.writers.contains_key(xid));
    changeover.detaching.retain(|heap| now.tables.iter().any(|table| table.detaching.contains(heap)));
    changeover.writers.is_empty() && changeover.detaching.is_empty()
}

fn may_be_stale(table: &Table, stale: StaleRoutes) -> bool {
    stale.after_open_write || stale.after_move && table.is_in_partition_tree()
}
