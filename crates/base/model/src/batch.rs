//! What one entry of the replicated log tells a bucket store.
//!
//! A batch is never undone. Its ops and events stay invisible until a batch, the same or a later one,
//! publishes a checkpoint. A large transaction is therefore many batches of which only the last publishes,
//! and a new leader continues an unfinished run where it stopped.
//!
//! Ingest writes plain rows. The leader may then pack them, so that no store has to:
//!
//! ```text
//! PLAIN  | header | (op | row's size | row)*
//! PACKED | header | (op | row's size | packed size | packed row)* | dictionary | its size, in 4 bytes
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, Reader, put_bytes, put_varint};
use crate::{
    Catalog, Change, CohortSums, Digest, Holds, Op, OpId, Replaced, Revocations, Row, WriteFloor,
    is_internal_bucket,
};

const PLAIN: u8 = 1;
const PACKED: u8 = 2;
const INSERT: u8 = 0;
const UPDATE: u8 = 1;
const REMOVE: u8 = 2;

/// A change to something other than a bucket's ops. It takes effect with the next checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "few batches have an event")]
pub enum Event {
    /// Makes this the config that nodes serve by. Nothing is served before the first one.
    Activate(Catalog),
    /// From now on, exactly these definitions are held.
    Hold(Holds),
    /// Forget every bucket with this name prefix. No later op may name one.
    DropBuckets { prefix: String },
    /// Declares that op ids and data are now ahead of anything that was published before the cold start with this
    /// number. The previous such declaration ends at once, without a checkpoint, so a leader that cannot publish can
    /// still withdraw it.
    #[serde(rename = "Vouch")] // Its stored name.
    ConfirmIncarnation {
        incarnation: u64,
        /// Checkpoints below this id may have been published, and then lost by this cold start or an earlier one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lost_before: Option<OpId>,
    },
    /// Declares that the checkpoint holds the writes behind every write checkpoint that was assigned, up to this
    /// number.
    RaiseWriteFloor(WriteFloor),
    /// Merges these orders into the revocations at once, without a checkpoint.
    Revoke(Revocations),
    /// After this batch, the log has a part of a commit of exactly these sources. A checkpoint is not whole for a reader of a bucket
    /// that such a part has written. Only a cluster with several sources says this, since it alone publishes meanwhile.
    Open(Vec<OpenSource>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSource {
    /// Above the sources' numbers, it stands for a shard that is kept open, or for some tenants' moves.
    pub source: u32,
    /// Whether the same commit was open before this batch.
    pub continues: bool,
    /// Whether buckets that it has not written may be wrong too, so that all count as written.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub touches_all: bool,
    /// Which of the batch's ops belong to it, as ranges of positions from 0, each without its end.
    pub ops: Vec<(u32, u32)>,
    /// Further buckets that count as written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// So does all that this source's open commit had written before this batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherits: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The id just before the batch's first op. It is the previous batch's [`Batch::last_id`], or the start of a later
    /// [block](OpId::BLOCK).
    pub after: OpId,
    pub op_count: u32,
    /// Whether the batch ends with a checkpoint, which takes an id of its own.
    pub publishes: bool,
    /// The leader's clock, in milliseconds since 1970. Only policies and metrics use it.
    pub time_ms: u64,
    pub events: Vec<Event>,
    /// What a store needs to unpack the rows. `None` if they are plain.
    pub dictionary: Option<Bytes>,
    header: Bytes,
    ops: Bytes,
}

impl Batch {
    pub fn decode(bytes: &Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let dictionary = match reader.u8()? {
            PLAIN => None,
            PACKED => Some(bytes.slice_ref(take_dictionary(&mut reader)?)),
            _ => return Err(Malformed("a log entry has an unknown format")),
        };
        let body = reader.0;
        let batch = Self {
            after: OpId(reader.varint()?),
            op_count: reader.varint32()?,
            publishes: reader.u8()? != 0,
            time_ms: reader.varint()?,
            events: serde_json::from_slice(reader.bytes()?).map_err(|_| Malformed("an event is unknown"))?,
            dictionary,
            header: bytes.slice_ref(&body[..body.len() - reader.0.len()]),
            ops: bytes.slice_ref(reader.0),
        };
        if batch.after > OpId::MAX || batch.last_id() > OpId::MAX {
            return Err(Malformed("op ids have run out"));
        }
        Ok(batch)
    }

    /// The highest id that the batch uses: its checkpoint, if it publishes one.
    pub fn last_id(&self) -> OpId {
        self.after.plus(u64::from(self.op_count) + u64::from(self.publishes))
    }

    /// The buffer that every [`Op::row`] points into.
    pub fn buffer(&self) -> &Bytes {
        &self.ops
    }

    pub fn ops(&self) -> impl Iterator<Item = Result<Op<'_>, Malformed>> {
        let (mut reader, is_packed) = (Reader(&self.ops), self.dictionary.is_some());
        let read = move |nth| read_op(&mut reader, self.after.plus(nth), is_packed).map(|(op, _)| op);
        (1..=u64::from(self.op_count)).map(read)
    }

    /// Encodes it with the rows that `pack` appends. `dictionary` is called last, and appends what it takes to unpack them.
    pub fn with_packed_rows<P>(
        &self,
        packer: &mut P,
        mut pack: impl FnMut(&mut P, &Op, &mut Vec<u8>),
        dictionary: impl FnOnce(&mut P, &mut Vec<u8>),
    ) -> Result<Bytes, Malformed> {
        let (mut out, mut row) = (Vec::with_capacity(1 + self.header.len() + self.ops.len()), Vec::new());
        out.push(PACKED);
        out.extend_from_slice(&self.header);
        let mut reader = Reader(&self.ops);
        for nth in 1..=u64::from(self.op_count) {
            let (op, before_row) = read_op(&mut reader, self.after.plus(nth), self.dictionary.is_some())?;
            out.extend_from_slice(before_row);
            row.clear();
            pack(packer, &op, &mut row);
            put_bytes(&mut out, &row);
        }
        let start = out.len();
        dictionary(packer, &mut out);
        out.extend_from_slice(&((out.len() - start) as u32).to_le_bytes());
        // A memtable keeps it for seconds.
        out.shrink_to_fit();
        Ok(out.into())
    }
}

/// Takes it off the end.
fn take_dictionary<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let mut take = || {
        let (rest, len) = reader.0.split_last_chunk()?;
        let dictionary;
        (reader.0, dictionary) = rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*len) as usize)?);
        Some(dictionary)
    };
    take().ok_or(Malformed("a log entry's dictionary is cut short"))
}

/// Also returns its bytes through the row's size.
#[inline(always)]
fn read_op<'a>(reader: &mut Reader<'a>, id: OpId, is_packed: bool) -> Result<(Op<'a>, &'a [u8]), Malformed> {
    let start = reader.0;
    let earlier = |reader: &mut Reader| match reader.varint()? {
        distance if (1..id.0).contains(&distance) => Ok(OpId(id.0 - distance)),
        _ => Err(Malformed("an op names one that is not before it")),
    };
    let replaced = |reader: &mut Reader| {
        Ok(Replaced { id: earlier(reader)?, digest: Digest(reader.u64()?), size: reader.varint32()? })
    };
    let change = match reader.u8()? {
        INSERT => Change::Put { replaces: None },
        UPDATE => Change::Put { replaces: Some(replaced(reader)?) },
        REMOVE => Change::Remove { replaces: replaced(reader)?, born: earlier(reader)? },
        _ => return Err(Malformed("an op has an unknown kind")),
    };
    let (bucket, digest, size) = (reader.str()?, Digest(reader.u64()?), reader.varint32()?);
    let before_row = &start[..start.len() - reader.0.len()];
    let row = if is_packed { reader.bytes()? } else { reader.take(size as usize)? };
    Ok((Op { id, change, bucket, digest, size, row }, before_row))
}

/// Numbers ops and encodes them as a [`Batch`].
#[derive(Debug)]
pub struct BatchBuilder {
    after: OpId,
    op_count: u32,
    events: Vec<Event>,
    ops: Vec<u8>,
    bucket_sums: CohortSums,
}

impl BatchBuilder {
    /// Begins a batch whose first op has the id that follows `after`. See [`Batch::after`].
    pub fn new(after: OpId) -> Self {
        Self { after, op_count: 0, events: Vec::new(), ops: Vec::new(), bucket_sums: CohortSums::default() }
    }

    /// Makes room for ops of this many bytes.
    pub fn reserve(&mut self, bytes: usize) {
        self.ops.reserve(bytes);
    }

    /// Appends an op and returns its id. `digest` is the row's, which callers work out in parallel.
    pub fn push(&mut self, bucket: &str, change: Change, row: &Row, digest: Digest) -> OpId {
        self.op_count += 1;
        if !is_internal_bucket(bucket) {
            self.bucket_sums.add_op(bucket);
        }
        let (id, out) = (self.last_id(), &mut self.ops);
        out.push(match change {
            Change::Put { replaces: None } => INSERT,
            Change::Put { .. } => UPDATE,
            Change::Remove { .. } => REMOVE,
        });
        if let Some(replaced) = change.replaces() {
            put_varint(out, id.0 - replaced.id.0);
            out.extend_from_slice(&replaced.digest.0.to_le_bytes());
            put_varint(out, replaced.size.into());
        }
        if let Change::Remove { born, .. } = change {
            put_varint(out, id.0 - born.0);
        }
        put_bytes(out, bucket.as_bytes());
        out.extend_from_slice(&digest.0.to_le_bytes());
        put_varint(out, row.size().into());
        row.encode(out);
        id
    }

    pub fn event(&mut self, event: Event) {
        self.events.push(event);
    }

    /// The id of the last op pushed.
    pub fn last_id(&self) -> OpId {
        self.after.plus(self.op_count.into())
    }

    pub fn op_count(&self) -> u32 {
        self.op_count
    }

    /// They leave out the two kinds of bucket that no commit writes and no tablet holds.
    pub fn bucket_sums(&self) -> &CohortSums {
        &self.bucket_sums
    }

    pub fn size(&self) -> usize {
        self.ops.len()
    }

    /// Returns the encoded batch and its [`Batch::last_id`], or nothing once op ids have run out.
    pub fn finish(mut self, publishes: bool, time_ms: u64) -> Option<(Bytes, OpId)> {
        let last_id = Some(self.last_id().plus(publishes.into())).filter(|id| *id <= OpId::MAX)?;
        let mut out = Vec::with_capacity(32);
        out.push(PLAIN);
        put_varint(&mut out, self.after.0);
        put_varint(&mut out, self.op_count.into());
        out.push(publishes.into());
        put_varint(&mut out, time_ms);
        put_bytes(&mut out, &serde_json::to_vec(&self.events).expect("events are plain data"));
        // The ops may be many megabytes, so they stay in their own memory.
        self.ops.reserve_exact(out.len());
        self.ops.splice(..0, out);
        self.ops.shrink_to_fit();
        Some((self.ops.into(), last_id))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Era;

    fn sample() -> (Bytes, Change, Row<'static>) {
        let row = Row { object_type: "todos", object_id: "é", subkey: "k", data: "{}" };
        let mut builder = BatchBuilder::new(Era::FIRST.start());
        let id = builder.push("a[]", Change::Put { replaces: None }, &row, row.digest());
        let remove =
            Change::Remove { replaces: Replaced { id, digest: row.digest(), size: row.size() }, born: id };
        builder.push("a[]", remove, &row, row.digest());
        builder.event(Event::ConfirmIncarnation { incarnation: 7, lost_before: None });
        (builder.finish(true, 5).unwrap().0, remove, row)
    }

    #[test]
    fn a_batch_reads_back_as_it_was_built() {
        let (bytes, remove, row) = sample();
        let batch = Batch::decode(&bytes).unwrap();
        let last = batch.ops().last().unwrap().unwrap();
        assert_eq!((last.id, last.bucket, last.change), (Era::FIRST.start().plus(2), "a[]", remove));
        assert_eq!(Row::decode(last.row), Ok(row));
        assert_eq!(batch.last_id(), Era::FIRST.start().plus(3));
        assert_eq!(batch.events, [Event::ConfirmIncarnation { incarnation: 7, lost_before: None }]);
    }

    /// Reverses each row.
    fn packed(plain: &Bytes) -> Bytes {
        let pack = |(): &mut (), op: &Op, out: &mut Vec<u8>| out.extend(op.row.iter().rev());
        Batch::decode(plain).unwrap().with_packed_rows(&mut (), pack, |(), out| out.push(9)).unwrap()
    }

    #[test]
    fn packing_changes_only_the_rows() {
        let batch = Batch::decode(&packed(&sample().0)).unwrap();
        assert_eq!(batch.dictionary.as_deref(), Some(&[9][..]));
        let plain = Batch::decode(&sample().0).unwrap();
        assert_eq!((&batch.events, batch.last_id()), (&plain.events, plain.last_id()));
        assert_eq!(batch.ops().count(), plain.ops().count());
        for (packed, plain) in batch.ops().flatten().zip(plain.ops().flatten()) {
            assert_eq!((packed.id, packed.bucket, packed.change), (plain.id, plain.bucket, plain.change));
            assert!(packed.row.iter().rev().eq(plain.row));
        }
    }

    #[test]
    fn no_batch_is_built_past_the_last_id() {
        assert!(BatchBuilder::new(OpId(OpId::MAX.0 - 1)).finish(true, 0).is_some());
        assert!(BatchBuilder::new(OpId::MAX).finish(true, 0).is_none());
    }

    proptest! {
        #[test]
        fn a_damaged_batch_is_refused_or_stays_in_range(at: prop::sample::Index, byte: u8, is_packed: bool) {
            let mut bytes = if is_packed { packed(&sample().0) } else { sample().0 }.to_vec();
            *at.get_mut(&mut bytes) = byte;
            if let Ok(batch) = Batch::decode(&bytes.into()) {
                for op in batch.ops().map_while(Result::ok) {
                    prop_assert!(op.id <= batch.last_id());
                    prop_assert!(op.change.replaces().is_none_or(|replaced| replaced.id < op.id));
                }
            }
        }
    }
}
