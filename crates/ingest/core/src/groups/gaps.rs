//! The buckets whose totals or first rows cannot be told, because a row has failed before its part in them was known.
//!
//! Such a row is a *gap*, and the readers of those buckets wait until it is mended. The writer keeps this list in step with the rows'
//! drafts, in the same entries. It is part of the state, so it is kept small: past its limits it holds more buckets than it must.

use std::collections::BTreeMap;

use bucketsync_row_index::Key;
use serde::{Deserialize, Serialize};

use crate::table::Readers;

const ROWS_LISTED: usize = 100;
const BUCKETS_OF_A_ROW: usize = 100;
const BUCKETS_OF_OTHER_ROWS: usize = 1000;

/// Those of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Gaps {
    /// Each row's buckets and why it failed, by the bits of its key.
    listed: BTreeMap<u128, (Readers, String)>,
    /// The buckets of the rows that found the list full. Only a copy of the table can take one away.
    unlisted: Readers,
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.unlisted.is_empty()
    }

    /// Follows a row that has been placed. With no `why`, it keeps its earlier reason. Returns whether anything changed.
    pub fn update(&mut self, row: Key, buckets: Readers, why: Option<&str>) -> bool {
        let earlier = self.listed.remove(&row.bits());
        if buckets.is_empty() {
            return earlier.is_some();
        }
        if self.listed.len() == ROWS_LISTED {
            let unlisted =
                at_most(BUCKETS_OF_OTHER_ROWS, self.unlisted.iter().cloned().chain(buckets).collect());
            return std::mem::replace(&mut self.unlisted, unlisted) != self.unlisted;
        }
        let why = why.or(earlier.as_ref().map(|(_, why)| &**why)).unwrap_or("a row is left out").to_owned();
        let now = (at_most(BUCKETS_OF_A_ROW, buckets), why);
        let is_changed = earlier.as_ref() != Some(&now);
        self.listed.insert(row.bits(), now);
        is_changed
    }

    /// Whether the table has to be copied, to learn which of the rows that are not listed are still gaps.
    pub fn need_recount(&self) -> bool {
        self.listed.is_empty() && !self.unlisted.is_empty()
    }

    /// The table's readers must be held until all its rows have been evaluated again.
    pub fn start_recount(&mut self) {
        self.unlisted = Readers::default();
    }

    /// Each set of buckets, with its reason.
    pub fn iter(&self) -> impl Iterator<Item = (&Readers, &str)> {
        let unlisted =
            (&self.unlisted, "more rows are left out, and will be named once the others are mended");
        self.listed
            .values()
            .map(|(buckets, why)| (buckets, &**why))
            .chain([unlisted])
            .filter(|it| !it.0.is_empty())
    }
}

/// The buckets, or else their whole definitions.
fn at_most(limit: usize, buckets: Readers) -> Readers {
    if buckets.iter().nth(limit).is_some() { buckets.ids().collect() } else { buckets }
}
