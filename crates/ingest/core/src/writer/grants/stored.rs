//! The waiting grants in the row index, so that the next leader keeps the same sets open.

use std::collections::BTreeSet;

use bucketsync_model::OpId;
use bucketsync_row_index::Key;
use serde::{Deserialize, Serialize};

use super::{FIRST_GRANT_SET, Grant, GrantSet, Grants};
use crate::RowIndex;
use crate::index::json;
use crate::stop::Result;
use crate::writer::Writer;
use crate::writer::touches::Opening;

#[derive(Serialize, Deserialize)]
struct StoredSet {
    id: u32,
    awaited: BTreeSet<u32>,
    is_listed: bool,
    has_lost_some: bool,
}

pub(super) fn encode(set: u32, grant: &Grant) -> Vec<u8> {
    json::encode(&(set, grant))
}

impl Default for Grants {
    fn default() -> Self {
        Self { sets: Vec::new(), listed_bytes: 0, last_id: FIRST_GRANT_SET, is_stored: true }
    }
}

impl Writer {
    pub(in crate::writer) fn load_grants(&mut self, index: &RowIndex) -> Result {
        let (stored, now) = (json::load::<Vec<StoredSet>>(index, Key::GRANT_SETS)?, self.now.instant);
        for StoredSet { id, awaited, is_listed, has_lost_some } in stored.into_iter().flatten() {
            let set = GrantSet::new(id, self.sources_numbered(&awaited), is_listed, now);
            let opening = Opening::continued(now);
            self.grants.sets.push(GrantSet { opening, is_sealed: true, has_lost_some, ..set });
            self.grants.last_id = self.grants.last_id.max(id);
        }
        for entry in index.range(Key::GRANTS) {
            let (key, bytes) = entry?;
            let (id, grant): (u32, Grant) = json::decode(&bytes)?;
            if let Some(listed) =
                self.grants.sets.iter_mut().find(|it| it.id == id).and_then(|it| it.grants.as_mut())
            {
                self.grants.listed_bytes += grant.bytes();
                listed.insert(OpId(key.bits() as u64), grant);
            }
        }
        Ok(())
    }

    /// Call it for each entry.
    pub(in crate::writer) fn store_grants(&mut self) {
        if !std::mem::replace(&mut self.grants.is_stored, true) {
            let stored = Vec::from_iter(self.grants.sets.iter().map(|it| StoredSet {
                id: it.id,
                awaited: self.numbers_of(&it.awaited),
                is_listed: it.grants.is_some(),
                has_lost_some: it.has_lost_some,
            }));
            self.overlay
                .put(Key::GRANT_SETS, &if stored.is_empty() { Vec::new() } else { json::encode(&stored) });
        }
    }
}
