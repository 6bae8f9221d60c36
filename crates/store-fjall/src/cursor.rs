//! Turns a range scan into the same lines as the real store's: the net change, and one MOVE for the rest.

use std::sync::Arc;

use bucketsync_model::codec::{Malformed, Reader};
use bucketsync_model::{Checksum, OpId, Row, WireId};
use fjall::{Readable, Slice};
use xxhash_rust::xxh3::xxh3_128;

use crate::store::{PUT, REMOVE, op_key};
use crate::{BucketKey, Error, Head, LINE_BYTES, SentOp, Snapshot, Store};

/// Nothing is ever folded, so a tablet can resume at any id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position(OpId);

impl Position {
    pub const EMPTY: Self = Self(OpId::ZERO);

    pub fn at(head: &Head) -> Self {
        Self(head.last_op)
    }

    pub fn claimed(after: WireId, _: &Snapshot) -> Self {
        Self(after.op())
    }

    pub fn has(&self, head: &Head) -> bool {
        self.0 >= head.last_op
    }

    pub fn floor(&self) -> OpId {
        self.0
    }
}

pub enum Step {
    Line(Line),
    Skipped,
    Overtaken,
    Done,
}

pub struct Cursor {
    head: Head,
    position: Position,
    began: OpId,
    /// The bucket's number, and a snapshot in which it has `head`.
    view: Option<(u32, Arc<fjall::Snapshot>)>,
}

impl Cursor {
    pub fn new(position: Position, head: Head, _checkpoint: OpId) -> Self {
        Self { head, position, began: position.0, view: None }
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn step(&mut self, store: &Store, key: &BucketKey) -> Result<Step, Error> {
        if self.position.has(&self.head) {
            return Ok(Step::Done);
        }
        if self.view.is_none() {
            let state = store.snapshot().0;
            let unchanged = state.buckets.get(key.name()).filter(|(_, head)| *head == self.head);
            self.view = unchanged.map(|(number, _)| (*number, state.view.clone()));
        }
        let Some((number, view)) = &self.view else { return Ok(Step::Overtaken) };

        let mut line = Line { after: self.position.0.wire(), ..Line::default() };
        let mut left_out = Checksum(0);
        let keys = op_key(*number, self.position.0.plus(1))..=op_key(*number, self.head.last_op);
        for pair in view.range(&store.ops, keys) {
            let (key, value) = pair.into_inner().expect("fjall reads");
            let id = OpId(u64::from_be_bytes(key[4..].try_into().expect("a key ends with an id")));
            let (kind, checksum, born, row) = decode_op(&value).expect("an op reads back");
            self.position = Position(id);
            if kind == PUT || (kind == REMOVE && born <= self.began) {
                line.row_bytes += row.len();
                line.ops.push((id, value));
            } else {
                left_out += checksum;
            }
            if id == self.head.last_op || line.row_bytes >= LINE_BYTES {
                break;
            }
        }
        line.has_more = !self.position.has(&self.head);
        if left_out != Checksum(0) || line.ops.last().is_none_or(|(id, _)| *id != self.position.0) {
            line.closing = Some((self.position.0.wire(), left_out));
        }
        Ok(Step::Line(line))
    }
}

fn decode_op(value: &[u8]) -> Result<(u8, Checksum, OpId, &[u8]), Malformed> {
    let mut reader = Reader(value);
    let (kind, checksum) = (reader.u8()?, Checksum(reader.u32()?));
    let born = OpId(if kind == REMOVE { reader.varint()? } else { 0 });
    Ok((kind, checksum, born, reader.0))
}

#[derive(Default)]
pub struct Line {
    pub after: WireId,
    pub has_more: bool,
    pub resets: bool,
    pub restarts: bool,
    pub row_bytes: usize,
    ops: Vec<(OpId, Slice)>,
    closing: Option<(WireId, Checksum)>,
}

impl Line {
    pub fn op_count(&self) -> usize {
        self.ops.len() + usize::from(self.closing.is_some())
    }

    pub fn fingerprint(&self) -> u128 {
        let (end, left_out) = self.closing.unwrap_or_default();
        let words = [self.after.0, self.has_more.into(), end.0, left_out.0.into()].into_iter();
        let words: Vec<_> = words.chain(self.ops.iter().map(|(id, _)| id.0)).map(u64::to_le_bytes).collect();
        xxh3_128(words.as_flattened())
    }

    pub fn ops<'a>(&'a self, _: &Store, mut visit: impl FnMut(SentOp<'a>)) -> Result<(), Error> {
        for (id, value) in &self.ops {
            let (kind, checksum, _, row) = decode_op(value).expect("an op reads back");
            let (id, row) = (id.wire(), Row::decode(row).expect("a row reads back"));
            visit(if kind == PUT {
                SentOp::Put { id, checksum, row }
            } else {
                SentOp::Remove { id, checksum, row }
            });
        }
        if let Some((id, checksum)) = self.closing {
            visit(SentOp::Move { id, checksum });
        }
        Ok(())
    }
}
