//! Tells a table that was dropped from one that may have been replaced, and whose successor was then renamed.
//!
//! A dropped table's rows are removed, and a renamed table's readers are held. If a table is swapped for another, which is
//! renamed before the next description, the catalog shows only that the first is gone and that some table has a new name.
//! Its readers are then held, just as if the swap had been seen.

use bucketsync_ingest::extension::SeenRenames;
use bucketsync_postgres_api::{ObjectId, Publication};

pub fn seen_in(publication: &Publication) -> SeenRenames {
    let oldest_open = publication.recent_transactions.0;
    SeenRenames { oldest_open, recent: since(oldest_open, publication).map(|(_, xid)| xid).collect() }
}

/// The tables that have been renamed since.
pub fn later<'a>(seen: &'a SeenRenames, now: &'a Publication) -> impl Iterator<Item = ObjectId> + 'a {
    since(seen.oldest_open, now).filter(|(_, xid)| !seen.recent.contains(xid)).map(|(oid, _)| oid)
}

fn since(first: u32, now: &Publication) -> impl Iterator<Item = (ObjectId, u32)> + '_ {
    let count = now.recent_transactions.1.wrapping_sub(first);
    now.renamed_by
        .iter()
        .map(|(&oid, &xid)| (oid, xid))
        .filter(move |(_, xid)| xid.wrapping_sub(first) < count)
}
