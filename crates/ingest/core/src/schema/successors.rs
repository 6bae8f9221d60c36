//! Tells a table that was dropped from one that may have been replaced, and whose successor was then renamed.
//!
//! A dropped table's rows are removed, and a renamed table's readers are held. If a table is swapped for another, which is
//! renamed before the next description, the catalog shows only that the first is gone and that some table has a new name.
//! Its readers are then held, just as if the swap had been seen.

use std::collections::BTreeSet;

use bucketsync_postgres_api::{ObjectId, Publication};
use serde::{Deserialize, Serialize};

/// Enough of a description to tell which renames came later, without a list of every table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenRenames {
    /// Every transaction before this one had ended.
    oldest_open: u32,
    /// The later transactions whose renames the description showed.
    recent: BTreeSet<u32>,
}

impl SeenRenames {
    pub(super) fn of(publication: &Publication) -> Self {
        let oldest_open = publication.recent_transactions.0;
        Self { oldest_open, recent: since(oldest_open, publication).map(|(_, xid)| xid).collect() }
    }

    /// The tables that have been renamed since.
    pub(super) fn later<'a>(&'a self, now: &'a Publication) -> impl Iterator<Item = ObjectId> + 'a {
        since(self.oldest_open, now).filter(|(_, xid)| !self.recent.contains(xid)).map(|(oid, _)| oid)
    }
}

fn since(first: u32, now: &Publication) -> impl Iterator<Item = (ObjectId, u32)> + '_ {
    let count = now.recent_transactions.1.wrapping_sub(first);
    now.renamed_by
        .iter()
        .map(|(&oid, &xid)| (oid, xid))
        .filter(move |(_, xid)| xid.wrapping_sub(first) < count)
}
