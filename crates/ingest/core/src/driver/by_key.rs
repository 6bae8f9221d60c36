//! Puts a copy's rows roughly in the order of their keys, when the table's records do not fit in memory.
//!
//! The source gives rows in the order of its heap, so with random ids each would cost a read of the disk. Instead, many rows are spooled, each to
//! the *part* of the key space that it falls in, and the parts are read back in turn. The row index is then read in order, once
//! for each spool. To the rest of the copy, this is only a source that is slow and has another order.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_disk::{Class, Extent, Gate, NamelessFile};
use bucketsync_model::codec::{Reader, put_varint};
use bucketsync_row_index::{Key, RowIndex};
use bucketsync_source_api::Tuple;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;

use super::host::{Host, blocking};
use super::seen::scratch_file;
use crate::stop::{Result, Stop};

/// Of the row index. A default cloud volume reads a part in 64 ms, which is as long as the stream's reads wait behind it.
const PART_BYTES: u64 = 8 << 20;
/// A part's rows are written, and later compared, in pieces of about this size.
const PIECE_BYTES: RangeInclusive<u64> = 64 << 10..=256 << 10;

pub struct Plan {
    /// In order.
    parts: Vec<RangeInclusive<Key>>,
    piece_bytes: usize,
    /// The table's records. A spool takes up to twice as much, so that a table of usual rows needs only one.
    index_bytes: u64,
}

impl Plan {
    /// `None` if the records fit in `memory_bytes`. Rows that wait to be written take an eighth of that.
    pub fn of(index: &RowIndex, keys: &[RangeInclusive<Key>], memory_bytes: u64) -> Option<Self> {
        let index_bytes = Some(keys.iter().map(|it| index.bytes_in(it)).sum::<u64>())
            .filter(|&bytes| bytes > memory_bytes)?;
        let count = index_bytes.div_ceil(PART_BYTES).min(memory_bytes / 8 / PIECE_BYTES.start()).max(2);
        let parts = |keys| index.split(keys, (index.bytes_in(keys) * count).div_ceil(index_bytes) as usize);
        let piece_bytes = (memory_bytes / 8 / count).clamp(*PIECE_BYTES.start(), *PIECE_BYTES.end()) as usize;
        Some(Self { parts: keys.iter().flat_map(parts).collect(), piece_bytes, index_bytes })
    }

    /// A key that is below them all, as an integer is, goes to the first.
    fn part_of(&self, key: Key) -> usize {
        self.parts.partition_point(|part| *part.end() < key).min(self.parts.len() - 1)
    }
}

/// Where a piece is in the file, and how long it is once decompressed.
#[derive(Clone, Copy)]
struct Piece {
    extent: Extent,
    plain_len: usize,
}

#[derive(Default)]
struct Part {
    unwritten: Vec<u8>,
    pieces: Vec<Piece>,
}

/// Every method may block.
pub struct Spool {
    plan: Arc<Plan>,
    file: NamelessFile,
    gate: Gate,
    most_bytes: u64,
    parts: Vec<Mutex<Part>>,
}

impl Spool {
    pub fn create(plan: Arc<Plan>, index: &RowIndex) -> Result<Self> {
        let file = scratch_file(index);
        let most_bytes = (plan.index_bytes * 2).min(index.free_bytes()? / 4);
        let parts = plan.parts.iter().map(|_| Mutex::default()).collect();
        Ok(Self { plan, file, gate: index.gate(), most_bytes, parts })
    }

    pub fn is_full(&self) -> bool {
        self.file.size() > self.most_bytes
    }

    pub fn add(&self, key: Key, tuple: &Tuple) -> io::Result<()> {
        let part = &self.parts[self.plan.part_of(key)];
        let full = {
            let unwritten = &mut part.lock().unwritten;
            if unwritten.is_empty() {
                unwritten.reserve_exact(self.plan.piece_bytes / 8 * 9);
            }
            put_varint(unwritten, 1 + tuple.byte_len() as u64);
            tuple.encode(unwritten);
            (unwritten.len() >= self.plan.piece_bytes).then(|| std::mem::take(unwritten))
        };
        let Some(plain) = full else { return Ok(()) };
        let packed = zstd::bulk::compress(&plain, 1)?;
        self.gate.pass(packed.len() as u64);
        let extent = self.file.append(&[&packed])?;
        part.lock().pieces.push(Piece { extent, plain_len: plain.len() });
        Ok(())
    }

    fn read(&self, piece: Piece) -> io::Result<Vec<u8>> {
        self.gate.pass(piece.extent.size() as u64);
        zstd::bulk::decompress(&self.file.read(piece.extent)?, piece.plain_len)
    }

    /// All that has been added, part by part. It has the disk read each part's records while the one before is compared.
    pub fn into_rows(
        self: Arc<Self>,
        index: Arc<RowIndex>,
        host: Arc<dyn Host>,
        workers: usize,
        class: Class,
    ) -> impl Stream<Item = Result<Vec<Tuple>>> + Send + 'static {
        let of_part = move |nth: usize| {
            let (spool, index, host) = (self.clone(), index.clone(), host.clone());
            let Part { unwritten, pieces } = std::mem::take(&mut *spool.parts.get(nth)?.lock());
            let mut unwritten = Some(unwritten);
            let read = move |piece: Option<Piece>| {
                let (spool, index, unwritten) = (spool.clone(), index.clone(), unwritten.take());
                blocking(&*host, move || {
                    let plain = match piece {
                        Some(piece) => class.run(|| spool.read(piece)).map_err(Stop::scratch)?,
                        None => {
                            let ahead =
                                spool.plan.parts.iter().take(nth + 2).skip(nth + usize::from(nth > 0));
                            class.run(|| ahead.for_each(|keys| _ = index.prefetch(keys)));
                            unwritten.unwrap_or_default()
                        }
                    };
                    decode(&plain).ok_or_else(|| Stop::scratch(io::Error::from(io::ErrorKind::InvalidData)))
                })
            };
            Some([None].into_iter().chain(pieces.into_iter().map(Some)).map(read))
        };
        stream::iter((0..).map_while(of_part).flatten()).buffered(workers.max(4))
    }
}

fn decode(piece: &[u8]) -> Option<Vec<Tuple>> {
    let mut reader = Reader(piece);
    std::iter::from_fn(|| (!reader.is_empty()).then(|| Tuple::decode(reader.bytes().ok()?))).collect()
}

#[cfg(test)]
mod tests {
    use bucketsync_row_index::{Changes, TableId};
    use bucketsync_source_api::Field;
    use futures::TryStreamExt;
    use itertools::Itertools;

    use super::super::host::System;
    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn every_row_comes_back_once_in_the_order_of_the_parts_and_damage_is_an_error() {
        let (directory, table) = (tempfile::tempdir().unwrap(), TableId(1));
        let (index, mut changes) = (RowIndex::open(directory.path()).unwrap(), Changes::default());
        let key = |id: &str| Key::record(table, 0, &[Some(id)]);
        let ids =
            (0..40_000).map(|id| format!("{}{id}", &"row "[..4 * usize::from(id % 100 > 0)])).collect_vec();
        ids.iter().for_each(|id| changes.put(key(id), &[1; 700]));
        index.apply(1, &changes.finish()).unwrap();
        index.flush().unwrap();
        assert!(
            Plan::of(&index, &[table.hashed_records()], 40 << 20).is_none()
                && Plan::of(&index, &[TableId(2).hashed_records()], 1 << 20).is_none()
        );

        let plan = Arc::new(Plan::of(&index, &[table.hashed_records()], 2 << 20).unwrap());
        assert_eq!(plan.parts.len(), 4);
        let fill = || {
            let spool = Spool::create(plan.clone(), &index).unwrap();
            ids.iter().for_each(|id| spool.add(key(id), &Tuple::from_fields([Field::Text(id)])).unwrap());
            Arc::new(spool)
        };
        let read =
            |spool: Arc<Spool>| spool.into_rows(index.clone(), Arc::new(System), 2, Class::Copy).try_concat();
        let id_of = |tuple: &Tuple| match tuple.fields().exactly_one().ok().unwrap().unwrap() {
            Field::Text(id) => id.to_owned(),
            other => panic!("{other:?}"),
        };
        let back = read(fill()).await.unwrap().iter().map(id_of).collect_vec();
        assert!(back.iter().is_sorted_by_key(|id| plan.part_of(key(id))));
        assert!(back.iter().sorted().eq(ids.iter().sorted()));

        let damaged = fill();
        bucketsync_testkit::damage_nameless_files(directory.path(), 5000);
        assert!(read(damaged).await.is_err());
    }
}
