//! Packs the rows of a log entry, once for all the stores that will apply it.

use std::sync::Arc;

use bucketsync_model::{Batch, Op};
use bytes::Bytes;
use parking_lot::Mutex;

use super::dictionary::{Dictionary, Usage};
use super::excerpt::Excerpt;
use super::packer::Packer;
use super::value::BucketContext;

/// Those that no thread is using, each with the dictionary that it was made from.
#[derive(Default)]
pub struct EntryPackers(Mutex<Vec<(Arc<Dictionary>, Packer)>>);

impl EntryPackers {
    /// A row that would teach the dictionary something stays plain, so that each store's flush learns from it.
    pub fn pack(&self, dictionary: &Arc<Dictionary>, entry: &Bytes) -> Option<Bytes> {
        let batch = Batch::decode(entry).ok().filter(|batch| batch.dictionary.is_none())?;
        let idle = self.0.lock().pop().filter(|(made_from, _)| Arc::ptr_eq(made_from, dictionary));
        let mut packer = idle.map_or_else(|| Packer::helper_of(dictionary), |(_, packer)| packer);
        let pack = |usage: &mut Usage, op: &Op, out: &mut Vec<u8>| {
            packer.pack_using(op.row, BucketContext::of(op.bucket), Some(usage), out);
        };
        let excerpt = |usage: &mut Usage, out: &mut Vec<u8>| Excerpt::encode(dictionary, usage, out);
        let packed = batch.with_packed_rows(&mut Usage::default(), pack, excerpt);
        self.0.lock().push((dictionary.clone(), packer));
        packed.ok()
    }

    /// Drops the text that they hold.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
