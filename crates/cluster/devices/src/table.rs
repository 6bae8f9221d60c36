//! The file: a frame that names the format, and then frames of compressed records, in the order of their keys.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bucketsync_disk::{Dir, File, Mode, frame};
use serde::Serialize;

use crate::device::Record;

const NAME: &str = "list";
const DRAFT: &str = "list.draft";
const FORMAT: &[u8] = b"bucketsync devices 1";
const BLOCK_BYTES: usize = 256 << 10;

/// Whether a list writes a file of this name in its directory. It replaces them all at each save.
pub fn is_own_file(name: &str) -> bool {
    [NAME, DRAFT].contains(&name)
}

pub fn encode(device: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(device, out).expect("a device is plain data");
}

pub fn decode(mut bytes: &[u8]) -> impl Iterator<Item = io::Result<Record<'_>>> {
    std::iter::from_fn(move || {
        let taken = (!bytes.is_empty()).then(|| postcard::take_from_bytes(std::mem::take(&mut bytes)))?;
        Some(taken.map_err(damage).map(|(record, rest)| {
            bytes = rest;
            record
        }))
    })
}

fn damage(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

struct Block {
    first_key: (String, String),
    bytes: Range<u64>,
}

impl Block {
    fn of(records: &[u8], bytes: Range<u64>) -> io::Result<Self> {
        let first = decode(records).next().ok_or_else(|| damage("a block is empty"))??;
        Ok(Self { first_key: (first.user_id.into(), first.client_id.into()), bytes })
    }
}

pub struct Table {
    file: File,
    blocks: Vec<Block>,
}

impl Table {
    /// It reads the whole file. `None` if there is none.
    pub fn open(dir: &Dir) -> io::Result<Option<Self>> {
        dir.keep_only(|name| name == NAME).map_err(io::Error::other)?;
        let Some(file) = dir.find(NAME).map_err(io::Error::other)? else { return Ok(None) };
        let (size, mut table) = (file.size().map_err(io::Error::other)?, Self { file, blocks: Vec::new() });
        let mut at = (frame::HEADER_BYTES + FORMAT.len()) as u64;
        if frame::split(&table.read(0..at)?).map_err(damage)?.0 != FORMAT {
            return Err(damage("its format is unknown"));
        }
        while at < size {
            let header = table.read(at..at + frame::HEADER_BYTES as u64)?;
            let len = frame::size(header.first_chunk().expect("it was read whole")).map_err(damage)?;
            let bytes = at..at + len as u64;
            at = bytes.end;
            table.blocks.push(Block::of(&table.records(bytes.clone())?, bytes)?);
        }
        Ok(Some(table))
    }

    /// The records of each block, from the one that would hold `key`.
    pub fn blocks_from(&self, key: (&str, &str)) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let after = self.blocks.partition_point(|it| (&*it.first_key.0, &*it.first_key.1) <= key);
        self.blocks[after.saturating_sub(1)..].iter().map(|block| self.records(block.bytes.clone()))
    }

    fn records(&self, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        zstd::decode_all(frame::split(&self.read(bytes)?).map_err(damage)?.0)
    }

    fn read(&self, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.file.read_at(bytes.start, (bytes.end - bytes.start) as usize).map_err(io::Error::other)
    }
}

/// Writes the next file beside the last.
pub struct TableWriter {
    table: Table,
    size: u64,
    records: Vec<u8>,
}

impl TableWriter {
    pub fn create(dir: &Dir) -> io::Result<Self> {
        dir.keep_only(|name| name == NAME).map_err(io::Error::other)?;
        let file = dir.open(DRAFT, Mode::New).map_err(io::Error::other)?;
        let mut writer = Self { table: Table { file, blocks: Vec::new() }, size: 0, records: Vec::new() };
        writer.append(FORMAT)?;
        Ok(writer)
    }

    pub fn push(&mut self, record: &Record) -> io::Result<()> {
        encode(record, &mut self.records);
        if self.records.len() >= BLOCK_BYTES { self.end_block() } else { Ok(()) }
    }

    /// Replaces the last file.
    pub fn finish(mut self, dir: &Dir) -> io::Result<Table> {
        if !self.records.is_empty() {
            self.end_block()?;
        }
        let replace =
            || self.table.file.sync().and_then(|()| dir.rename(DRAFT, NAME)).and_then(|()| dir.sync());
        replace().map_err(io::Error::other)?;
        Ok(self.table)
    }

    fn end_block(&mut self) -> io::Result<()> {
        let bytes = self.append(&zstd::bulk::compress(&self.records, 1)?)?;
        self.table.blocks.push(Block::of(&self.records, bytes)?);
        self.records.clear();
        Ok(())
    }

    fn append(&mut self, body: &[u8]) -> io::Result<Range<u64>> {
        let (start, mut framed) = (self.size, Vec::new());
        frame::append(&mut framed, |out| io::Write::write_all(out, body))?;
        self.table.file.write_at(start, &framed).map_err(io::Error::other)?;
        self.size += framed.len() as u64;
        Ok(start..self.size)
    }
}
