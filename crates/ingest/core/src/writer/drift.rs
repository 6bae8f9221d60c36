//! What one source's ops have added to each definition's totals, since `verify` counted that source's rows.
//!
//! Each source is compared with a snapshot of its own, at its own moment. With this, their totals can be brought to one checkpoint.

use std::collections::BTreeMap;

use bucketsync_model::Digest;
use foldhash::HashMap;

use crate::DefinitionTotal;
use crate::index::record::DefinitionId;
use crate::index::tenancy::TenantId;

type Totals = BTreeMap<DefinitionId, DefinitionTotal>;

pub struct Drift {
    written: Totals,
    /// As of the last checkpoint that has been closed, if that covers the moment of the count.
    pub published: Option<Totals>,
    /// The tenants that have begun to move since the count, and whether each was then at home in this source.
    pub moved: HashMap<TenantId, bool>,
}

impl Drift {
    /// The rows of the `moving` tenants have been counted from their records.
    pub fn new<'a>(is_published: bool, moving: impl Iterator<Item = &'a TenantId>) -> Self {
        let moved = moving.map(|&tenant| (tenant, false)).collect();
        Self { written: Totals::new(), published: is_published.then(Totals::new), moved }
    }

    /// A row of this bucket has gone from one digest to another. `None` stands for no row.
    pub fn note(&mut self, definition: DefinitionId, bucket: &str, old: Option<Digest>, new: Option<Digest>) {
        let rows = i64::from(new.is_some()) - i64::from(old.is_some());
        let digest = new.unwrap_or_default().0.wrapping_sub(old.unwrap_or_default().0);
        self.written.entry(definition).or_default().add(bucket, rows, Digest(digest));
    }

    pub fn note_checkpoint(&mut self) {
        self.published = Some(self.written.clone());
    }
}
