//! Reads a bucket as it was at an earlier checkpoint, for as long as compaction keeps that.

use bucketsync_model::{OpId, Row};
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::xxh3_128;

use super::Prefetched;
use super::log::BucketLog;
use crate::error::{Error, Result};
use crate::{BucketKey, Head, Store, View};

/// About 2 MB.
const CACHED_HEADS: usize = 16 << 10;

/// No earlier head is stored, and adding one up reads the bucket. They are kept by import, checkpoint and name.
pub(crate) struct PastHeads(Cache<(u64, OpId, u128), Head>);

impl Default for PastHeads {
    fn default() -> Self {
        Self(Cache::new(CACHED_HEADS))
    }
}

/// `past` is a checkpoint of this history, and no later than the view's.
impl View {
    /// `None` if compaction has passed that checkpoint.
    pub fn head_at(&self, store: &Store, key: &BucketKey, past: OpId) -> Result<Option<Head>> {
        let newest = self.head(store, key)?;
        if newest.last_op <= past {
            return Ok(Some(newest));
        }
        let Some(end) = store.note(self.end_at(key, past, newest))? else { return Ok(None) };
        let add_up = || {
            let mut head = end;
            self.at(past).rows(store, key, end, |row| {
                head.live_rows += 1;
                head.live_bytes += u64::from(row.size());
                head.digest += row.digest();
            })?;
            Ok::<_, Error>(head)
        };
        let cached_as = (self.layers.imports, past, xxh3_128(key.name().as_bytes()));
        store.past_heads.0.get_or_insert_with(&cached_as, add_up).map(Some)
    }

    /// A head with the last op and the checksum that it had then, and no fewer rows. Those are known until they are folded.
    pub fn outline_at(&self, store: &Store, key: &BucketKey, past: OpId) -> Result<Option<Head>> {
        let (newest, nothing) = (self.head(store, key)?, Prefetched::default());
        let read = || {
            let log = BucketLog::whole(&self.layers, key, &nothing)?;
            let Some(point) = log.point_at(past, newest)? else { return Ok(None) };
            let (mut live_rows, mut reached) = (newest.live_rows, past);
            while reached < newest.last_op
                && let Some(stretch) = log.stretch(reached, newest.last_op, crate::LINE_BYTES)?
            {
                for page in stretch.pages() {
                    let page = page?;
                    live_rows +=
                        page.entries.iter().filter(|it| it.id > reached && it.is_remove()).count() as u32;
                    reached = page.end.id;
                }
            }
            Ok(Some(Head { last_op: point.id, checksum: point.sum, live_rows, ..newest }))
        };
        store.note(read())
    }

    /// Visits the rows that were live then. Returns false if compaction has passed that checkpoint.
    pub fn rows_at(
        &self,
        store: &Store,
        key: &BucketKey,
        past: OpId,
        visit: impl FnMut(Row),
    ) -> Result<bool> {
        let Some(head) = self.head_at(store, key, past)? else { return Ok(false) };
        self.at(past).rows(store, key, head, visit).map(|()| true)
    }

    /// Of use only for rows: its heads would be wrong.
    fn at(&self, past: OpId) -> Self {
        Self { layers: self.layers.clone(), checkpoint: past }
    }

    /// A head that has only the last op and the checksum.
    fn end_at(&self, key: &BucketKey, past: OpId, newest: Head) -> Result<Option<Head>> {
        let nothing = Prefetched::default();
        let log = BucketLog::whole(&self.layers, key, &nothing)?;
        let point = log.point_at(past, newest)?.filter(|_| log.has_rows_of(past));
        Ok(point.map(|point| Head { last_op: point.id, checksum: point.sum, ..Head::default() }))
    }
}
