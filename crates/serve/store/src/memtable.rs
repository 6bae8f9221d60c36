//! The ops of a stretch of the log, by bucket, until a flush has written them. The log is their write-ahead log, and
//! their rows stay in its entries.

use std::ops::Range;

use bucketsync_model::{Batch, Op, OpId};
use bytes::Bytes;
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::cpu_cache::prefetch;
use crate::disk::page::Entry;
use crate::head::{Head, Heads};
use crate::key::hash_name;

/// What a memtable holds for an op beside its log entry, with the slack of its tables.
const OP_BYTES: usize = 144;
/// About the size of a log entry, so that the allocator can use the memory of either for the other.
const PART_BUFFER_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Memtable {
    pub bytes: usize,
    /// What its ops add to the live rows and their bytes.
    pub total: Head,
    buffers: Vec<Bytes>,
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
    pub ops: SmallVec<[TailOp; 1]>,
}

#[derive(Clone, Copy)]
pub(crate) struct TailOp {
    /// Its sum counts from the start of the tail.
    pub entry: Entry,
    /// Of the tail through this op.
    pub head: Head,
    row: Span,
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

    pub fn head_at(&self, id: OpId) -> Head {
        self.through(id).last().map_or(Head::default(), |op| op.head)
    }

    pub fn heads(&self, checkpoint: OpId) -> Heads {
        Heads { newest: self.head_at(OpId::MAX), settled: self.head_at(checkpoint) }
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
            part.add_tail(hash_name(name), name, tail.previous, ops);
        }
        part.buffers.push(rows.into());
        Some(part)
    }

    fn add_tail(
        &mut self,
        hash: u64,
        name: &str,
        previous: Option<OpId>,
        ops: SmallVec<[TailOp; 1]>,
    ) -> usize {
        let (half, index, start) = (hash as u32, self.tails.len(), self.names.len());
        self.by_name.insert_unique(spread(half), (half, index as u32), |(half, _)| spread(*half));
        self.names.push_str(name);
        self.tails.push(Tail { name: start..self.names.len(), previous, is_followed: false, ops });
        index
    }

    /// Comes before the batch's ops.
    pub fn begin_batch(&mut self, batch: &Batch) {
        if batch.op_count > 0 {
            self.buffers.push(batch.buffer().clone());
            self.bytes += batch.buffer().len() + batch.op_count as usize * OP_BYTES;
        }
    }

    /// Adds adjoining ops of one bucket. `previous` is its last op before them, if that is known.
    pub fn append(&mut self, hash: u64, ops: &[Op], previous: Option<OpId>) {
        let name = ops[0].bucket;
        let index = self.index_of(hash, name);
        let index =
            index.unwrap_or_else(|| self.add_tail(hash, name, previous, SmallVec::with_capacity(ops.len())));
        self.tails[index].is_followed |= previous.is_some();
        let (tail, buffer) = (&mut self.tails[index].ops, self.buffers.len() - 1);
        let (mut head, base) =
            (tail.last().map_or(Head::default(), |op| op.head), self.buffers[buffer].as_ptr());
        tail.extend(ops.iter().map(|op| {
            let (change, start) = (Head::of(op), op.row.as_ptr().addr() - base.addr());
            (head, self.total) = (head.then(change), self.total.then(change));
            let row = Span { buffer: buffer as u32, start: start as u32, len: op.row.len() as u32 };
            TailOp { entry: Entry::of(op, head.checksum), head, row }
        }));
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

    pub fn shared_row(&self, op: &TailOp) -> Bytes {
        self.buffers[op.row.buffer as usize].slice_ref(self.row(op))
    }
}
