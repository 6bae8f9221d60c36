//! Tells whether a row has left a bucket since some op.
//!
//! Where ingest keeps a join, a lost grant is such a row, in a bucket that is still granted. A held tablet cannot be sent its REMOVE,
//! so it loses the bucket whole.

use bucketsync_model::{OpId, Row};
use bucketsync_store::{BucketKey, Store, View};
use foldhash::HashSet;
use quick_cache::sync::Cache;

use crate::Error;

const CACHED_ANSWERS: usize = 8 << 10;

/// Finding out reads the bucket twice, and all its readers ask. Answers are kept by the store's rewinds, the name and the two ops.
pub(crate) struct Departures(Cache<(u64, String, OpId, OpId), bool>);

impl Default for Departures {
    fn default() -> Self {
        Self(Cache::new(CACHED_ANSWERS))
    }
}

impl Departures {
    /// True also if compaction has passed `since`, and so it cannot be told.
    pub fn any(&self, store: &Store, view: &View, name: &str, since: OpId) -> Result<bool, Error> {
        let key = BucketKey::new(name);
        let head = view.head(store, &key)?;
        if head.last_op <= since {
            return Ok(false);
        }
        self.0.get_or_insert_with(&(store.rewinds(), name.to_owned(), since, head.last_op), || {
            let (identity, mut gone) = (|row: Row| Row { data: "", ..row }.digest().0, HashSet::default());
            let is_known = view.rows_at(store, &key, since, |row| _ = gone.insert(identity(row)))?;
            view.rows_while(store, &key, head, |row| {
                gone.remove(&identity(row));
                !gone.is_empty()
            })?;
            Ok(!is_known || !gone.is_empty())
        })
    }
}
