//! The ops of a stretch of the log, by bucket, until a flush has written them. The log is their write-ahead log, and
//! their rows stay in its entries, packed if the leader did that.

use std::ops::Range;
use std::sync::Arc;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Batch, Op, OpId};
use bytes::Bytes;
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::codec::{Dictionary, Excerpt};
use crate::cpu_cache::prefetch;
use crate::disk::page::{Entry, TailRow};
use crate::head::{Head, Heads};
use crate::key::hash_name;

/// What a memtable holds for an op beside its log entry, with the slack of its tables.
const OP_BYTES: usize = 144;
/// About the size of a log entry, so that the allocator can use the memory of either for the other.
const PART_BUFFER_BYTES: usize = 64 << 10;

/// How many buckets' lines stay in the processor's first cache.
pub(crate) const WARMED_TOGETHER: usize = 64;

#[derive(Default)]
pub(crate) struct Memtable {
    pub bytes: usize,
    /// What its ops add to the live rows and their bytes.
    pub total: Head,
    buffers: Vec<Bytes>,
    /// Those of the packed entries. Adjoining entries share one for as long as they agree.
    dictionaries: Vec<Arc<Dictionary>>,
    /// Whether the last batch has packed rows.
    is_batch_packed: bool,
    /// Those of the tails, back to back. In the entries each would cost a cache miss.
    names: String,
    tails: Vec<Tail>,
    by_name: HashTable<(u32, u32)>,
}

/// One bucket's ops in a memtable.
pub(crate) struct Tail {
    name: Range<usize>,
    /// The bucket's op before the first of these, if someone followed the bucket then. It lets a tablet that is up to
    /// date go on without a read.
    pub previous: Option<OpId>,
    /// Whether someone followed the bucket at any of these ops.
    is_followed: bool,
    /// Whether its first row belongs to a table.
    pub has_table: bool,
    pub ops: SmallVec<[TailOp; 1]>,
}

#[derive(Clone, Copy)]
pub(crate) struct TailOp {
    /// Its sum counts from the start of the tail.
    pub entry: Entry,
    /// Of the tail through this op.
    pub head: Head,
    row: Span,
    /// Among the memtable's, or [`PLAIN`].
    dictionary: u32,
}

const PLAIN: u32 = u32::MAX;

impl TailOp {
    /// Which of [`Memtable::dictionaries`] its row is packed with, if any.
    pub fn dictionary(&self) -> Option<usize> {
        (self.dictionary != PLAIN).then_some(self.dictionary as usize)
    }
}

/// A part of one of the memtable's buffers.
#[derive(Clone, Copy)]
struct Span {
    buffer: u32,
    start: u32,
    len: u32,
}

impl Span {
    fn of<'a>(&self, buffers: &'a [Bytes]) -> &'a [u8] {
        &buffers[self.buffer as usize][self.start as usize..][..self.len as usize]
    }
}

impl Tail {
    pub fn through(&self, id: OpId) -> &[TailOp] {
        &self.ops[..self.ops.partition_point(|op| op.entry.id <= id)]
    }

    pub fn head(&self) -> Head {
        self.ops.last().map_or(Head::default(), |op| op.head)
    }

    pub fn head_at(&self, id: OpId) -> Head {
        self.through(id).last().map_or(Head::default(), |op| op.head)
    }

    pub fn heads(&self, checkpoint: OpId) -> Heads {
        let newest = self.head();
        Heads {
            newest,
            settled: if newest.last_op <= checkpoint { newest } else { self.head_at(checkpoint) },
        }
    }
}

/// Half of each hash is kept, so that growing the table reads no names.
fn spread(half: u32) -> u64 {
    u64::from(half) << 32 | u64::from(half)
}

impl Memtable {
    /// A copy of the tails of the followed buckets alone, if that takes under half of the memory.
    pub fn followed_part(&self) -> Option<Self> {
        let followed = || self.tails().filter(|(_, tail)| tail.is_followed);
        let ops = followed().flat_map(|(_, tail)| &tail.ops);
        let (count, row_bytes) =
            ops.fold((0, 0), |(count, bytes), op| (count + 1, bytes + op.row.len as usize));
        let mut part = Self { bytes: row_bytes + count * OP_BYTES, ..Self::default() };
        if 2 * part.bytes >= self.bytes {
            return None;
        }
        part.dictionaries.clone_from(&self.dictionaries);
        part.tails.reserve_exact(followed().count());
        let mut rows = Vec::new();
        for (name, tail) in followed() {
            let mut ops = tail.ops.clone();
            for op in &mut ops {
                let row = self.row(op);
                if row.len() > rows.capacity() - rows.len() {
                    let next = Vec::with_capacity(row.len().max(PART_BUFFER_BYTES));
                    part.buffers.push(std::mem::replace(&mut rows, next).into());
                }
                op.row = Span { buffer: part.buffers.len() as u32, start: rows.len() as u32, ..op.row };
                rows.extend_from_slice(row);
            }
            part.add_tail(hash_name(name), name, tail.previous, tail.has_table, ops);
        }
        part.buffers.push(rows.into());
        Some(part)
    }

    fn add_tail(
        &mut self,
        hash: u64,
        name: &str,
        previous: Option<OpId>,
        has_table: bool,
        ops: SmallVec<[TailOp; 1]>,
    ) -> usize {
        let (half, index, start) = (hash as u32, self.tails.len(), self.names.len());
        self.by_name.insert_unique(spread(half), (half, index as u32), |(half, _)| spread(*half));
        self.names.push_str(name);
        self.tails.push(Tail { name: start..self.names.len(), previous, is_followed: false, has_table, ops });
        index
    }

    /// Fetches what appending to these buckets will touch. Each step is taken for all of them, so the misses overlap.
    pub fn warm(&self, hashes: impl Iterator<Item = u64>) {
        let find = |hash: u64| self.by_name.find(spread(hash as u32), |(half, _)| *half == hash as u32);
        let tails = hashes.filter_map(find).map(|(_, index)| &self.tails[*index as usize]);
        let tails: SmallVec<[_; WARMED_TOGETHER]> = tails.inspect(|tail| prefetch(*tail)).collect();
        for tail in tails {
            prefetch(&self.names.as_bytes()[tail.name.clone()]);
            tail.ops.last().inspect(|last| prefetch(*last));
        }
    }

    /// Comes before the batch's ops. `excerpt` is its dictionary.
    pub fn begin_batch(&mut self, batch: &Batch, excerpt: Option<&Excerpt>) {
        if batch.op_count == 0 {
            return;
        }
        self.buffers.push(batch.buffer().clone());
        self.bytes += batch.buffer().len() + batch.dictionary.as_ref().map_or(0, Bytes::len);
        self.bytes += batch.op_count as usize * OP_BYTES;
        self.is_batch_packed = excerpt.is_some();
        if let Some(excerpt) = excerpt
            && !self.dictionaries.last_mut().is_some_and(|last| excerpt.add_to(last))
        {
            self.dictionaries.push(excerpt.to_dictionary());
        }
    }

    /// Adds adjoining ops of one bucket. `previous` is its last op before them, if that is known.
    pub fn append(&mut self, hash: u64, ops: &[Op], previous: Option<OpId>) -> Result<(), Malformed> {
        let name = ops[0].bucket;
        let index = match self.index_of(hash, name) {
            Some(index) => index,
            None => {
                let has_table = match self.form_of(&ops[0]) {
                    // An encoded row begins with the length of its table's name.
                    (row, PLAIN) => row.first() != Some(&0),
                    (row, dictionary) => self.dictionaries[dictionary as usize].has_table(row)?,
                };
                self.add_tail(hash, name, previous, has_table, SmallVec::with_capacity(ops.len()))
            }
        };
        self.tails[index].is_followed |= previous.is_some();
        self.tails[index].ops.reserve(ops.len());
        let (buffer, mut head) = (self.buffers.len() - 1, self.tails[index].head());
        for op in ops {
            let ((row, dictionary), change) = (self.form_of(op), Head::of(op));
            (head, self.total) = (head.then(change), self.total.then(change));
            let start = row.as_ptr().addr() - self.buffers[buffer].as_ptr().addr();
            let row = Span { buffer: buffer as u32, start: start as u32, len: row.len() as u32 };
            self.tails[index].ops.push(TailOp { entry: Entry::of(op, head.checksum), head, row, dictionary });
        }
        Ok(())
    }

    /// The row of an op of the last batch, and its dictionary.
    fn form_of<'a>(&self, op: &Op<'a>) -> (&'a [u8], u32) {
        match op.row {
            row if !self.is_batch_packed => (row, PLAIN),
            [0, row @ ..] => (row, PLAIN),
            row => (row, self.dictionaries.len() as u32 - 1),
        }
    }

    fn index_of(&self, hash: u64, name: &str) -> Option<usize> {
        let half = hash as u32;
        let matches =
            |&(other, index): &(u32, u32)| other == half && self.name(&self.tails[index as usize]) == name;
        self.by_name.find(spread(half), matches).map(|(_, index)| *index as usize)
    }

    pub fn tail(&self, hash: u64, name: &str) -> Option<&Tail> {
        self.index_of(hash, name).map(|index| &self.tails[index])
    }

    pub fn bucket_count(&self) -> usize {
        self.tails.len()
    }

    pub fn tails(&self) -> impl Iterator<Item = (&str, &Tail)> {
        self.tails.iter().map(|tail| (self.name(tail), tail))
    }

    fn name(&self, tail: &Tail) -> &str {
        &self.names[tail.name.clone()]
    }

    pub fn dictionaries(&self) -> &[Arc<Dictionary>] {
        &self.dictionaries
    }

    /// It is packed if the op has a [dictionary](TailOp::dictionary).
    pub fn row(&self, op: &TailOp) -> &[u8] {
        op.row.of(&self.buffers)
    }

    /// For a reader who visits every op of these tails, and takes one step of the result for each. It fetches their
    /// parts a little ahead of that reader, since they lie all over memory.
    pub fn prefetcher<'a>(
        &'a self,
        tails: impl Iterator<Item = &'a Tail> + Clone,
    ) -> impl Iterator<Item = ()> {
        /// Each stage reads what the stage before it fetched this many steps earlier.
        const LEAD: usize = 4;
        let mut far = tails.clone().skip(2 * LEAD).map(prefetch);
        let mut near = tails.clone().skip(LEAD).map(|tail| {
            prefetch(&tail.ops[..]);
            prefetch(&self.names.as_bytes()[tail.name.clone()]);
        });
        let tails = tails.inspect(move |_| _ = (far.next(), near.next()));
        tails.flat_map(|tail| &tail.ops).skip(LEAD).map(|op| prefetch(self.row(op)))
    }

    pub fn shared_row(&self, op: &TailOp) -> TailRow {
        let bytes = self.buffers[op.row.buffer as usize].slice_ref(self.row(op));
        TailRow { bytes, dictionary: op.dictionary().map(|index| self.dictionaries[index].clone()) }
    }
}
