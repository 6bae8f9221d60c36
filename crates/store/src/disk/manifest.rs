//! The manifest: frames of bucket records, each frame behind its length and CRC.
//!
//! A flush appends the records that changed. Once those outweigh a full set, it starts a new file.

use std::fs::{self, File};
use std::io::{BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_model::{Checksum, Digest, Era, OpId};
use serde::{Deserialize, Serialize};

use super::page::Point;
use super::segment::PageRef;
use crate::bucket::{Bucket, Head, Heads, Horizons, Weight};
use crate::error::{At, Result};
use crate::table::Slot;

const PREFIX: &str = "manifest-";
const FRAME_HEADER_LEN: u64 = 8;

/// The part of a manifest file that counts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Extent {
    pub number: u32,
    pub len: u64,
    pub records: u64,
    /// The length of the full set of records that the file began with.
    pub first_len: u64,
    /// One above the highest slot in it.
    pub slots: Slot,
}

impl Extent {
    pub fn path(&self, dir: &Path) -> PathBuf {
        dir.join(format!("{PREFIX}{}", self.number))
    }

    /// The empty file that takes over from this one.
    pub fn successor(&self) -> Self {
        Self { number: self.number + 1, ..Self::default() }
    }

    /// Whether a new file is due, rather than this many more records. A bucket with a long page list has a
    /// long record, so bytes count too.
    pub fn is_outgrown(&self, more_records: usize, buckets: usize) -> bool {
        self.records + more_records as u64 > 2 * buckets as u64 || self.len / 3 > self.first_len
    }

    pub fn delete_others(&self, dir: &Path) -> Result<()> {
        for number in super::numbered_files(dir, PREFIX)?.into_iter().filter(|number| *number != self.number)
        {
            let path = Self { number, ..*self }.path(dir);
            fs::remove_file(&path).at(&path)?;
        }
        Ok(())
    }

    /// Visits every record in order. A bucket with no name means that its slot was vacated.
    pub fn read(&self, dir: &Path, mut visit: impl FnMut(Slot, Bucket)) -> Result<()> {
        if self.len == 0 {
            return Ok(());
        }
        let path = self.path(dir);
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Malformed("it is missing")).at(&path);
            }
            file => file.at(&path)?,
        };
        let mut input = BufReader::with_capacity(1 << 20, file).take(self.len);
        let mut frame = Vec::new();
        while input.limit() > 0 {
            let mut read = |len: u64, frame: &mut Vec<u8>| {
                frame.clear();
                let is_whole = input.by_ref().take(len).read_to_end(frame).at(&path)? as u64 == len;
                is_whole.then_some(()).ok_or(Malformed("it is cut short")).at(&path)
            };
            read(FRAME_HEADER_LEN, &mut frame)?;
            let mut header = Reader(&frame);
            let (len, crc) = (header.u32().at(&path)?, header.u32().at(&path)?);
            read(len.into(), &mut frame)?;
            if crc32fast::hash(&frame) != crc {
                return Err(Malformed("a frame fails its CRC")).at(&path);
            }
            let mut reader = Reader(&frame);
            while !reader.is_empty() {
                let slot = reader.varint32().at(&path)?;
                if slot >= self.slots {
                    return Err(Malformed("a record is for a slot that the root does not know")).at(&path);
                }
                visit(slot, decode_bucket(&mut reader).at(&path)?);
            }
        }
        Ok(())
    }
}

/// Appends to an extent. Nothing counts until a root names the result.
pub struct ManifestWriter {
    extent: Extent,
    path: PathBuf,
    file: File,
    frame: Vec<u8>,
}

impl ManifestWriter {
    pub fn open(dir: &Path, extent: Extent) -> Result<Self> {
        let path = extent.path(dir);
        let file = File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        Ok(Self { extent, path, file, frame: Vec::new() })
    }

    /// Adds a record to the frame in memory. `None` vacates the slot.
    pub fn record(&mut self, slot: Slot, bucket: Option<(&Bucket, &Heads)>) {
        self.extent.records += 1;
        self.extent.slots = self.extent.slots.max(slot + 1);
        put_varint(&mut self.frame, slot.into());
        match bucket {
            Some((bucket, heads)) => encode_bucket(&mut self.frame, bucket, heads),
            None => put_bytes(&mut self.frame, b""),
        }
    }

    /// Returns the bytes written.
    pub fn write_frame(&mut self) -> Result<usize> {
        let header = [self.frame.len() as u32, crc32fast::hash(&self.frame)].map(u32::to_le_bytes);
        let bytes = [header.as_flattened(), &self.frame].concat();
        self.file.write_all_at(&bytes, self.extent.len).at(&self.path)?;
        self.extent.len += bytes.len() as u64;
        self.frame.clear();
        Ok(bytes.len())
    }

    pub fn finish(self) -> Result<Extent> {
        super::sync_file(&self.file, &self.path)?;
        let Extent { len, first_len, .. } = self.extent;
        Ok(Extent { first_len: if first_len == 0 { len } else { first_len }, ..self.extent })
    }
}

fn encode_bucket(out: &mut Vec<u8>, bucket: &Bucket, heads: &Heads) {
    put_bytes(out, bucket.name.as_bytes());
    encode_head(out, &heads.newest);
    out.push(heads.shadowed.is_some().into());
    if let Some(head) = &heads.shadowed {
        encode_head(out, head);
    }
    let (Horizons { stripped, folded, lost_remove }, weight) = (bucket.horizons, bucket.weight);
    let horizons = [stripped.0, folded.id.0, folded.sum.0.into(), lost_remove.0];
    let sizes =
        [weight.row_bytes, weight.history_bytes, weight.oldest_history.0.into(), bucket.pages.len() as u64];
    horizons.into_iter().chain(sizes).for_each(|number| put_varint(out, number));
    let mut previous = OpId::ZERO;
    for page in &bucket.pages {
        put_varint(out, page.last_op.0 - previous.0);
        for number in [page.segment, page.offset, page.len, page.directory_end] {
            put_varint(out, number.into());
        }
        previous = page.last_op;
    }
}

fn decode_bucket(reader: &mut Reader) -> Result<Bucket, Malformed> {
    let name = reader.str()?;
    if name.is_empty() {
        return Ok(Bucket::default());
    }
    let heads = Heads {
        newest: decode_head(reader)?,
        shadowed: if reader.u8()? != 0 { Some(Box::new(decode_head(reader)?)) } else { None },
    };
    let horizons = Horizons {
        stripped: OpId(reader.varint()?),
        folded: Point { id: OpId(reader.varint()?), sum: Checksum(reader.varint32()?) },
        lost_remove: OpId(reader.varint()?),
    };
    let weight = Weight {
        row_bytes: reader.varint()?,
        history_bytes: reader.varint()?,
        oldest_history: Era(reader.varint32()?),
    };
    let page_count = reader.varint32()? as usize;
    let mut pages = Vec::with_capacity(page_count.min(reader.0.len()));
    let mut last_op = OpId::ZERO;
    for _ in 0..page_count {
        last_op = OpId(last_op.0.saturating_add(reader.varint()?));
        pages.push(PageRef {
            last_op,
            segment: reader.varint32()?,
            offset: reader.varint32()?,
            len: reader.varint32()?,
            directory_end: reader.varint32()?,
        });
    }
    let is_ordered = pages.is_sorted_by(|a, b| a.last_op < b.last_op) && last_op <= OpId::MAX;
    if !is_ordered || horizons.lost_remove > horizons.folded.id || horizons.folded.id > horizons.stripped {
        return Err(Malformed("a bucket's ids are out of order"));
    }
    if pages.iter().any(|page| page.directory_end > page.len) {
        return Err(Malformed("a page is shorter than its directory"));
    }
    Ok(Bucket { name: name.into(), heads, pages, horizons, weight, ..Bucket::default() })
}

fn encode_head(out: &mut Vec<u8>, head: &Head) {
    put_varint(out, head.last_op.0);
    out.extend_from_slice(&head.checksum.0.to_le_bytes());
    put_varint(out, head.live_rows.into());
    out.extend_from_slice(&head.digest.0.to_le_bytes());
    put_varint(out, head.live_bytes);
}

fn decode_head(reader: &mut Reader) -> Result<Head, Malformed> {
    Ok(Head {
        last_op: OpId(reader.varint()?),
        checksum: Checksum(reader.u32()?),
        live_rows: reader.varint32()?,
        digest: Digest(reader.u64()?),
        live_bytes: reader.varint()?,
    })
}
