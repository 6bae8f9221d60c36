//! A part's rows: checked against their buckets' heads, and sorted by table and id.
//!
//! Nothing in them depends on how this node has compacted a bucket, or on where it cuts lines.

use std::io;
use std::path::Path;

use bucketsync_model::codec::{Malformed, Reader, put_varint};
use bucketsync_model::{Checksum, Digest, OpId, WireOp};
use bucketsync_store::Head;

use crate::Error;
use crate::sorter::{Frame, Sorter};

/// Longer runs take more memory, and are no quicker: see journal/decisions/serving/snapshots-in-parts.md.
const RUN_BYTES: usize = 8 << 20;

pub struct Rows {
    sorter: Sorter,
    /// Of all `table/id/subkey`.
    pub(crate) key_bytes: u64,
    pub(crate) buckets: u32,
    /// Of the bucket that is being read.
    sums: Sums,
    numbers: Vec<u8>,
}

#[derive(Default)]
struct Sums {
    rows: u32,
    digest: Digest,
    checksum: Checksum,
}

/// A frame's key is the row's id. Its value is `bucket`, `op` and the subkey's length, as varints, and then the subkey and the data.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// Among the part's buckets, from 0.
    pub bucket: u32,
    pub op: OpId,
    pub id: &'a [u8],
    pub subkey: &'a [u8],
    pub data: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn of(frame: Frame<'a>) -> Self {
        let mut reader = Reader(frame.value);
        let mut read = || {
            let (bucket, op) = (reader.varint32()?, OpId(reader.varint()?));
            Ok::<_, Malformed>(Self { bucket, op, id: frame.key, subkey: reader.bytes()?, data: reader.0 })
        };
        read().expect("`Rows` wrote it")
    }
}

impl Rows {
    pub(crate) fn new(scratch: &Path) -> Self {
        let (key_bytes, buckets, sums, numbers) = Default::default();
        Self { sorter: Sorter::new(scratch, RUN_BYTES), key_bytes, buckets, sums, numbers }
    }

    /// Takes one line of a download of the named bucket from nothing.
    pub(crate) fn add(&mut self, bucket: &str, ops: &[WireOp]) -> Result<(), Error> {
        for op in ops {
            match *op {
                WireOp::Put { id, checksum, row } => {
                    let Self { sums, numbers, .. } = self;
                    sums.rows += 1;
                    sums.digest += row.digest();
                    sums.checksum += checksum;
                    self.key_bytes +=
                        (row.object_type.len() + row.object_id.len() + row.subkey.len() + 2) as u64;
                    numbers.clear();
                    put_varint(numbers, self.buckets.into());
                    put_varint(numbers, id.op().0);
                    put_varint(numbers, row.subkey.len() as u64);
                    let value = [&self.numbers, row.subkey.as_bytes(), row.data.as_bytes()];
                    self.sorter.push(row.object_type.as_bytes(), row.object_id.as_bytes(), &value)?;
                }
                WireOp::Move { checksum, .. } => self.sums.checksum += checksum,
                WireOp::Remove { .. } | WireOp::Clear { .. } => return Err(Error::Mismatch(bucket.into())),
            }
        }
        Ok(())
    }

    pub(crate) fn end_bucket(&mut self, bucket: &str, head: &Head) -> Result<(), Error> {
        let Sums { rows, digest, checksum } = std::mem::take(&mut self.sums);
        if (rows, digest, checksum) != (head.live_rows, head.digest, head.checksum) {
            return Err(Error::Mismatch(bucket.into()));
        }
        self.buckets += 1;
        Ok(())
    }

    /// In order, each with how many rows it has.
    pub(crate) fn tables(&self) -> Vec<(String, u64)> {
        let name = |bytes: &[u8]| str::from_utf8(bytes).expect("it was text").to_owned();
        self.sorter.groups().map(|(table, rows)| (name(table), *rows)).collect()
    }

    /// Visits the rows in order, each with its table's place among [`Rows::tables`].
    pub(crate) fn drain(self, visit: impl FnMut(usize, Frame) -> io::Result<()>) -> io::Result<()> {
        self.sorter.drain(visit)
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::{Row, WireId};

    use super::*;

    #[test]
    fn a_bucket_with_a_wrong_row_is_refused_though_its_checksum_matches() {
        let row = Row { object_type: "t", object_id: "1", subkey: "", data: "{}" };
        let checksum = row.digest().checksum();
        let head = Head { checksum, live_rows: 1, digest: row.digest(), ..Head::default() };
        let mut rows = Rows::new(Path::new(""));
        let mut write = |name, row| {
            rows.add(name, &[WireOp::Put { id: WireId(1), checksum, row }])?;
            rows.end_bucket(name, &head)
        };
        assert!(write("right", row).is_ok());
        assert!(matches!(write("wrong", Row { data: "[]", ..row }), Err(Error::Mismatch(_))));
    }
}
