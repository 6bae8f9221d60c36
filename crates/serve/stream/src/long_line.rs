//! Joins consecutive lines of one bucket into one, and sorts it for a client that takes any order.
//!
//! The stock client commits each line as a transaction, into two indexes by row id. With random ids, a short line
//! rewrites two pages for each op. A long one shares those pages among its ops, and a sorted one visits each only once.
//!
//! The tablet ends up as the short lines would have left it. It gets the same ops, those of one row keep their order, a
//! CLEAR stays first, and the last op, whose id becomes its position, stays last.

use bucketsync_model::{Row, WireOp};
use bucketsync_store::{DataLine, Store};

use crate::Error;

/// What an op takes in a line beside its row, in either format.
const OP_BYTES: usize = 128;

/// A line is cut before its slot is full only where rows are huge.
const MAX_BYTES: usize = 15 << 20;

#[derive(Default)]
pub(crate) struct LongLine {
    /// The rows are copied, so that pages that are mostly garbage are not kept for them.
    text: String,
    /// Each op without its row, and where in `text` the row's fields begin and end.
    ops: Vec<(WireOp<'static>, [u32; 5])>,
    /// The [`DataLine::fingerprint`] of each short line in it.
    pub parts: Vec<u128>,
}

/// About a short line's size before compression.
pub(crate) fn encoded_bytes(line: &DataLine) -> usize {
    line.row_bytes + OP_BYTES * line.op_count()
}

impl LongLine {
    /// About its size before compression.
    pub fn bytes(&self) -> usize {
        self.text.len() + OP_BYTES * self.ops.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ops.is_empty()
    }

    pub fn can_take(&self, line: &DataLine) -> bool {
        self.is_empty() || (!line.resets && self.bytes() + encoded_bytes(line) <= MAX_BYTES)
    }

    pub fn push(&mut self, store: &Store, line: &DataLine) -> Result<(), Error> {
        assert!(self.can_take(line));
        self.parts.push(line.fingerprint());
        Ok(line.ops(store, |op| self.push_op(op))?)
    }

    fn push_op(&mut self, op: WireOp) {
        let Row { object_type, object_id, subkey, data } = row_of(&op);
        let bounds = ["", object_type, object_id, subkey, data].map(|field| {
            self.text.push_str(field);
            self.text.len() as u32
        });
        self.ops.push((with_row(op, Row::default()), bounds));
    }

    pub fn ops(&self) -> Vec<WireOp<'_>> {
        let restore = |&(op, bounds): &(WireOp, [u32; 5])| {
            let [object_type, object_id, subkey, data] =
                std::array::from_fn(|field| &self.text[bounds[field] as usize..bounds[field + 1] as usize]);
            with_row(op, Row { object_type, object_id, subkey, data })
        };
        self.ops.iter().map(restore).collect()
    }
}

pub(crate) fn sort_by_row(ops: &mut [WireOp]) {
    if let Some((_last, others)) = ops.split_last_mut() {
        // Stable, and an op without a row sorts first.
        others.sort_by_cached_key(|op| (row_of(op).object_type, row_of(op).object_id));
    }
}

fn row_of<'a>(op: &WireOp<'a>) -> Row<'a> {
    match *op {
        WireOp::Put { row, .. } | WireOp::Remove { row, .. } => row,
        WireOp::Move { .. } | WireOp::Clear { .. } => Row::default(),
    }
}

fn with_row<'a>(op: WireOp, row: Row<'a>) -> WireOp<'a> {
    match op {
        WireOp::Put { id, checksum, .. } => WireOp::Put { id, checksum, row },
        WireOp::Remove { id, checksum, .. } => WireOp::Remove { id, checksum, row },
        WireOp::Move { id, checksum } => WireOp::Move { id, checksum },
        WireOp::Clear { id, checksum } => WireOp::Clear { id, checksum },
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::{Checksum, WireId};

    use super::*;

    #[test]
    fn ops_are_sorted_by_row_but_for_the_clear_the_last_and_those_of_one_row() {
        let checksum = Checksum(7);
        let row = |object_type, object_id| Row { object_type, object_id, subkey: "é", data: "{}" };
        let put = |id, table, row_id| WireOp::Put { id: WireId(id), checksum, row: row(table, row_id) };
        let ops = [
            WireOp::Clear { id: WireId(0), checksum },
            put(1, "todos", "a"),
            WireOp::Remove { id: WireId(2), checksum, row: row("lists", "z") },
            put(3, "", ""),
            put(4, "lists", "z"),
            put(5, "lists", "c"),
            put(6, "lists", "a"),
        ];
        let mut line = LongLine::default();
        ops.into_iter().for_each(|op| line.push_op(op));
        let mut joined = line.ops();
        assert_eq!(joined, ops);
        sort_by_row(&mut joined);
        assert_eq!(joined, [0, 3, 5, 2, 4, 1, 6].map(|at| ops[at]));
    }
}
