//! Tells a table that was dropped from one that may have been replaced, and whose successor was then renamed.
//!
//! A dropped table's rows are removed, and a renamed table's readers are held. If a table is swapped for another, which is
//! renamed before the next description, the catalog shows only that the first is gone and that some table has a new name.
//! Its readers are then held, just as if the swap had been seen.

use std::collections::BTreeMap;

use bucketsync_ingest::extension::SeenRenames;
use bucketsync_postgres_api::{ObjectId, Publication};

pub fn seen_in(publication: &Publication) -> SeenRenames {
    let oldest_open = publication.recent_transactions.0;
    let recent = since(oldest_open, &publication.renamed_by, publication);
    SeenRenames { oldest_open, recent: recent.map(|(_, xid)| xid).collect() }
}

/// The tables that have been renamed since.
pub fn later<'a>(seen: &'a SeenRenames, now: &'a Publication) -> impl Iterator<Item = ObjectId> + 'a {
    since(seen.oldest_open, &now.renamed_by, now)
        .filter(|(_, xid)| !seen.recent.contains(xid))
        .map(|(oid, _)| oid)
}

/// The tables that may have been created since.
pub fn created<'a>(seen: &SeenRenames, now: &'a Publication) -> impl Iterator<Item = ObjectId> + use<'a> {
    since(seen.oldest_open, &now.created_by, now).map(|(oid, _)| oid)
}

fn since<'a>(
    first: u32,
    writers: &'a BTreeMap<ObjectId, u32>,
    now: &Publication,
) -> impl Iterator<Item = (ObjectId, u32)> + use<'a> {
    let count = now.recent_transactions.1.wrapping_sub(first);
    writers.iter().map(|(&oid, &xid)| (oid, xid)).filter(move |(_, xid)| xid.wrapping_sub(first) < count)
}
