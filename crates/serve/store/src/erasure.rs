//! What [`Store::erase`](crate::Store::erase) removes.
//!
//! Stripping a superseded PUT costs no tablet anything, since its marker stays. A REMOVE holds its row's id, so it has to be
//! forgotten, and a tablet that has not had it then downloads that one bucket again. So only REMOVEs are forgotten.
//! An emptied bucket loses them all, since it has nothing to download again, and gets a [stand-in](crate::stand_in) for its name.

use std::collections::HashSet;

use bucketsync_disk::final_name;
use bucketsync_model::codec::Malformed;
use bucketsync_model::{Era, OpId, Row};

use crate::codec::BucketContext;
use crate::disk::page::Entry;
use crate::disk::record::BucketRecord;
use crate::head::Heads;
use crate::stand_in::shows_parameters;
use crate::version::{Version, heads_of};

#[derive(Debug)]
pub struct Erasure {
    /// It covers the rows that were deleted or overwritten before this era, whatever readers still want them.
    pub(crate) before: Era,
    /// In lower case. `None` stands for all.
    ids: Option<HashSet<String>>,
}

impl Erasure {
    /// With `ids`, only the REMOVEs of rows with those ids are forgotten, in any table and in either case.
    pub fn new(before: Era, ids: Option<&[String]>) -> Self {
        Self { before, ids: ids.map(|ids| ids.iter().map(|id| id.to_lowercase()).collect()) }
    }

    /// Given all of a bucket's records.
    pub(crate) fn takes_name(&self, records: &[BucketRecord], horizon: OpId, version: &Version) -> bool {
        let Heads { newest, settled } = heads_of(records, version.flushed_through());
        let is_emptied = newest == settled
            && newest.live_rows == 0
            && newest.last_op.era() < self.before.min(horizon.era());
        is_emptied && shows_parameters(records[0].name())
    }

    pub(crate) fn forgets(
        &self,
        entry: &Entry,
        packed_row: &[u8],
        bucket: &str,
        version: &Version,
    ) -> Result<bool, Malformed> {
        if !entry.is_remove() || entry.id.era() >= self.before {
            return Ok(false);
        }
        let Some(ids) = &self.ids else { return Ok(true) };
        let mut bytes = Vec::new();
        version.dictionary.unpack(
            packed_row,
            entry.row_len as usize,
            BucketContext::of(bucket),
            &mut bytes,
        )?;
        let row = Row::decode(&bytes)?;
        // A row of no table is in a lookup, which no tablet downloads.
        Ok(row.object_type.is_empty() || ids.contains(&row.object_id.to_lowercase()))
    }
}

/// Whether the file at this path in the store's folder may outlast an erasure. Any other is replaced by it.
pub fn may_outlast_erasure(path: &str) -> bool {
    let path = final_name(path);
    // The dictionary is pruned if it has a fragment that no remaining row uses.
    let kind = path.split_once('-').map_or(path, |(kind, _)| kind);
    matches!(kind, "reserve" | "current/root" | "current/placement" | "current/dictionary")
}
