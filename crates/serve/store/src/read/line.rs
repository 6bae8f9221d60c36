//! One data line, chosen but not yet read: a line that is cached needs none of its rows.

use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::sync::Arc;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Checksum, OpId, Row, WireId, WireOp};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::Store;
use crate::codec::{BucketContext, Dictionary, SLACK};
use crate::disk::page::{Entry, Page, StoredRow};
use crate::error::{Error, Result};

#[derive(Debug, Default)]
pub struct DataLine {
    /// The tablet's position before the line.
    pub after: WireId,
    pub has_more: bool,
    /// Whether the line starts with a CLEAR.
    pub resets: bool,
    /// Whether that CLEAR discards a download that had not finished.
    pub restarts: bool,
    pub row_bytes: usize,
    /// The untagged positions from which these ops are all that a tablet lacks. Empty if that is not known.
    pub suits: Range<OpId>,
    pub(super) name_hash: u64,
    pub(super) pages: Vec<Page>,
    /// For the rows that came from runs.
    pub(super) dictionary: Option<Arc<Dictionary>>,
    pub(super) context: BucketContext,
    /// It starts with the packed rows back to back, once they are unpacked.
    pub(super) unpacked: OnceCell<Unpacked>,
    /// Each PUT and REMOVE, as indexes of a page and of an entry in it.
    pub(super) picks: Vec<(usize, usize)>,
    /// The tablet's next position, and the checksums of all that the line leaves out. They are added to its last
    /// op if that can be, so that the number of ops, which is what clients show progress by, does not depend
    /// on where lines are cut.
    pub(super) closing: Option<(WireId, Checksum)>,
    /// Whether `closing` is sent as a MOVE instead.
    pub(super) ends_with_move: bool,
}

impl DataLine {
    pub fn op_count(&self) -> usize {
        usize::from(self.resets) + self.picks.len() + usize::from(self.closing_move().is_some())
    }

    fn closing_move(&self) -> Option<(WireId, Checksum)> {
        self.closing.filter(|_| self.ends_with_move)
    }

    pub(super) fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.picks.iter().map(|&(page, entry)| &self.pages[page].entries[entry])
    }

    /// Equal for lines that have the same contents. Ids would not do alone: an import can bring another history.
    pub fn fingerprint(&self) -> u128 {
        let (end, left_out) = self.closing.unwrap_or_default();
        let flags =
            u64::from(self.has_more) | u64::from(self.resets) << 1 | u64::from(self.ends_with_move) << 2;
        let words = [self.after.0, flags, end.0, left_out.0.into()].into_iter();
        let ops = self.entries().flat_map(|entry| [entry.id.0, entry.checksum.0.into()]);
        let words: Vec<_> = words.chain(ops).map(u64::to_le_bytes).collect();
        xxh3_128_with_seed(words.as_flattened(), self.name_hash)
    }

    /// Reads the rows, and visits the ops in the order in which they are sent. A CLEAR starts the checksum again
    /// from zero, and a MOVE carries the checksums of all that the line leaves out.
    pub fn ops<'a>(&'a self, store: &Store, mut visit: impl FnMut(WireOp<'a>)) -> Result<()> {
        if self.resets {
            visit(WireOp::Clear { id: WireId(0), checksum: Checksum(0) });
        }
        let (mut unpacked, mut closing_move) = (store.note(self.unpacked_rows())?, self.closing_move());
        for (at, &(page, index)) in self.picks.iter().enumerate() {
            let page = &self.pages[page];
            let entry = &page.entries[index];
            let bytes = match page.row(index)? {
                StoredRow::Plain(bytes) => bytes,
                StoredRow::Packed(..) => {
                    unpacked.split_off(..entry.row_len as usize).expect("it was unpacked")
                }
            };
            let row = store.note(Row::decode(bytes).map_err(|reason| damaged(entry, reason)))?;
            let (id, checksum) = match self.closing {
                Some((id, left_out)) if !self.ends_with_move && at + 1 == self.picks.len() => {
                    (id, entry.checksum + left_out)
                }
                _ => (entry.id.wire(), entry.checksum),
            };
            // Ids must rise, so a MOVE that would repeat the last op's goes just before it. It is then never a position.
            if let Some((_, checksum)) = closing_move.take_if(|(end, _)| *end == id) {
                visit(WireOp::Move { id: WireId(id.0 - 1), checksum });
            }
            visit(if entry.is_remove() {
                WireOp::Remove { id, checksum, row }
            } else {
                WireOp::Put { id, checksum, row }
            });
        }
        if let Some((id, checksum)) = closing_move {
            visit(WireOp::Move { id, checksum });
        }
        Ok(())
    }

    fn unpacked_rows(&self) -> Result<&[u8]> {
        if let Some(rows) = self.unpacked.get() {
            return Ok(&rows.0);
        }
        let (mut rows, mut len) = (Unpacked::with_room(self.row_bytes + SLACK), 0);
        for &(page, index) in &self.picks {
            let (entry, row) = (&self.pages[page].entries[index], self.pages[page].row(index)?);
            if let StoredRow::Packed(row, dictionary) = row {
                let dictionary = dictionary.or(self.dictionary.as_deref()).expect("it has read runs");
                let unpacked =
                    dictionary.unpack_to(row, entry.row_len as usize, &self.context, &mut rows.0[len..]);
                unpacked.map_err(|reason| damaged(entry, reason))?;
                len += entry.row_len as usize;
            }
        }
        Ok(&self.unpacked.get_or_init(|| rows).0)
    }
}

/// A thread's lines unpack into the same memory in turn, which is then still in the processor's cache.
#[derive(Debug)]
pub(super) struct Unpacked(Vec<u8>);

thread_local! {
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl Unpacked {
    /// What it holds is left over from earlier lines.
    fn with_room(bytes: usize) -> Self {
        let mut buffer = SPARE.take();
        buffer.reserve_exact(bytes.saturating_sub(buffer.len()));
        buffer.resize(buffer.len().max(bytes), 0);
        Self(buffer)
    }
}

impl Drop for Unpacked {
    fn drop(&mut self) {
        if self.0.capacity() <= super::LINE_BYTES {
            SPARE.set(std::mem::take(&mut self.0));
        }
    }
}

fn damaged(entry: &Entry, reason: Malformed) -> Error {
    Error::Damaged(format!("op {}: {reason}", entry.id))
}
