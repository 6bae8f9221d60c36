//! The objects' names and contents. Every later release must read these.
//!
//! A segment is a run of checksummed frames: its header as JSON, and then entries in the log's own format.

use std::io;

use bucketsync_disk::frame;
use bucketsync_log::format::{self as log_format, Position};
use bucketsync_log::types::LogEntry;
use bucketsync_recovery::{Lineage, LogId, end_after};
use bucketsync_transfer::Listed;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Rises with each release, so that an older one restores nothing that a later leader wrote. Formats 1 to 3 have one layout.
pub const FORMAT: u32 = 3;
pub(crate) const SEGMENTS: &str = "log";
pub(crate) const CHUNKS: &str = "data";
/// A terabyte is then 260,000 objects, and their list 20 MB.
pub(crate) const CHUNK_BYTES: u32 = 4 << 20;
pub const BLOCK_BYTES: u64 = 64 << 10;
pub(crate) const HASH_BYTES: u64 = 8;

const _: () = assert!((CHUNK_BYTES as u64).is_multiple_of(BLOCK_BYTES), "no block lies in two chunks");

/// The size that this much of a chunk's front has in its object.
pub(crate) fn stored_bytes(bytes: u64) -> u64 {
    bytes + bytes.div_ceil(BLOCK_BYTES) * HASH_BYTES
}

/// The database that a writer reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// As in the settings.
    pub address: String,
    /// One run of it. No copy has the same, nor has the database itself after a restart.
    pub instance: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub sequence: u64,
    /// The writer's, as are the next three.
    pub lineage: Lineage,
    pub term: u64,
    pub source: Source,
    pub time_ms: u64,
    /// The index of the segment's first entry.
    pub start: u64,
    /// The last entry in the archive.
    pub last: Option<LogId>,
    pub image: ImageLink,
    /// The node whose files the image holds.
    #[serde(default)]
    pub imager: Option<String>,
    /// The size of the entries that have been written since the image was taken.
    pub log_bytes: u64,
}

impl Header {
    pub fn end(&self) -> u64 {
        end_after(self.last)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageLink {
    /// Holds the [`Image`] as JSON.
    pub list: Chunk,
    /// The segments from this one on hold every entry that the image lacks, with no gap.
    pub first_segment: u64,
    /// Where that segment starts.
    pub first_entry: u64,
}

/// The machine's files, as one node had them at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    /// Every part of the machine has reached this.
    pub base: Position,
    pub files: Vec<(Listed, Vec<Chunk>)>,
}

impl Image {
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|(file, _)| file.bytes).sum()
    }

    pub fn listing(&self) -> Vec<Listed> {
        self.files.iter().map(|(file, _)| file.clone()).collect()
    }

    pub fn end(&self) -> u64 {
        self.base.last.map_or(0, |last| last.index + 1)
    }

    /// Each with the size of its object.
    pub(crate) fn chunks(&self) -> impl Iterator<Item = (Chunk, u64)> {
        self.files.iter().flat_map(|(file, chunks)| {
            chunks.iter().copied().zip(pieces(file.bytes).map(|(_, bytes)| stored_bytes(bytes.into())))
        })
    }
}

/// The offset and size of each chunk of a file.
pub(crate) fn pieces(file_bytes: u64) -> impl Iterator<Item = (u64, u32)> {
    let piece = move |offset: u64| (offset, (file_bytes - offset).min(CHUNK_BYTES.into()) as u32);
    (0..file_bytes).step_by(CHUNK_BYTES as usize).map(piece)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub(crate) generation: u64,
    pub(crate) checksum: [u64; 2],
}

impl Chunk {
    pub(crate) fn name(self) -> String {
        format!("{CHUNKS}/{:020}-{:016x}{:016x}", self.generation, self.checksum[0], self.checksum[1])
    }

    pub(crate) fn of_name(name: &str) -> Option<Self> {
        let (generation, checksum) = name.strip_prefix(CHUNKS)?.strip_prefix('/')?.split_once('-')?;
        let (generation, sum) = (generation.parse().ok()?, u128::from_str_radix(checksum, 16).ok()?);
        Some(Self { generation, checksum: [(sum >> 64) as u64, sum as u64] }).filter(|it| it.name() == name)
    }
}

pub(crate) fn segment_name(sequence: u64) -> String {
    format!("{SEGMENTS}/{sequence:020}")
}

pub(crate) fn sequence_of(name: &str) -> Option<u64> {
    let sequence = name.strip_prefix(SEGMENTS)?.strip_prefix('/')?.parse().ok()?;
    (sequence < u64::MAX / 2 && segment_name(sequence) == name).then_some(sequence)
}

pub struct Segment {
    pub header: Header,
    pub entries: Vec<LogEntry>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: u32,
    header: T,
}

impl Segment {
    pub(crate) fn encode(&self) -> io::Result<Bytes> {
        assert!(self.is_whole(), "{:?} does not describe its entries", self.header);
        let (mut bytes, header) = (Vec::new(), Versioned { format: FORMAT, header: &self.header });
        frame::append(&mut bytes, |out| Ok(serde_json::to_writer(out, &header)?))?;
        self.entries.iter().try_for_each(|entry| log_format::append_entry(entry, &mut bytes))?;
        Ok(bytes.into())
    }

    pub(crate) fn decode(sequence: u64, bytes: &[u8]) -> Result<Self> {
        let damaged =
            |why: &dyn std::fmt::Display| Error::Damaged(format!("{}: {why}", segment_name(sequence)));
        let (header, mut rest) = frame::split(bytes).map_err(|why| damaged(&why))?;
        let Versioned { format, header } = serde_json::from_slice(header).map_err(|why| damaged(&why))?;
        if format > FORMAT {
            return Err(Error::Refused(format!(
                "a later release wrote it, in format {format}; upgrade this node"
            )));
        }
        let (header, mut entries) =
            (serde_json::from_value(header).map_err(|why| damaged(&why))?, Vec::new());
        while !rest.is_empty() {
            entries.push(log_format::take_entry(&mut rest).map_err(|why| damaged(&why))?);
        }
        Some(Self { header, entries })
            .filter(|it| it.is_whole() && it.header.sequence == sequence)
            .ok_or_else(|| damaged(&"it is cut short, or out of place"))
    }

    fn is_whole(&self) -> bool {
        self.entries.iter().map(|entry| entry.log_id.index).eq(self.header.start..self.header.end())
    }
}
