//! A block is a list of keys and values. Log entries, files and snapshots are all made of them.
//!
//! Each key is stored as its distance from the one before, so keys may come in any order but are short only when they
//! ascend. An empty value removes its key. Outside the log, a block is framed by its length and a hash.
//!
//! | Its key's sort key, and the one before | A key is stored as |
//! | --- | --- |
//! | Both are 0 | The distance, in two varints |
//! | Only the one before is | [`ESCAPE`], and the key whole |
//! | They ascend within a table | One more than their distance, and the row's 12 bytes |
//! | Otherwise | 0, and the key whole |

use std::io::{self, Write};
use std::ops::Range;

use bucketsync_model::codec::{Malformed, Reader, put_varint};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::key::Key;

/// Covers blocks, and every file of the index.
pub const FORMAT: u8 = 2;
const FRAME_BYTES: usize = 12;
/// No varint is spelt so.
const ESCAPE: [u8; 2] = [0x80, 0];
const ROW_BYTES: usize = 12;

pub struct Builder {
    bytes: Vec<u8>,
    last: Key,
}

impl Default for Builder {
    fn default() -> Self {
        Self { bytes: vec![FORMAT], last: Key::default() }
    }
}

impl Builder {
    pub fn put(&mut self, key: Key, value: &[u8]) {
        self.put_head(key, value.len());
        self.bytes.extend_from_slice(value);
    }

    /// All of an entry but for its value.
    #[inline]
    fn put_head(&mut self, key: Key, len: usize) {
        let last = std::mem::replace(&mut self.last, key);
        if last.sort_key() == 0 && key.sort_key() == 0 {
            let distance = key.bits().wrapping_sub(last.bits());
            put_varint(&mut self.bytes, (distance >> 64) as u64);
            put_varint(&mut self.bytes, distance as u64);
        } else if (1..=key.sort_key()).contains(&last.sort_key()) && above_row(key) == above_row(last) {
            put_varint(&mut self.bytes, key.sort_key() - last.sort_key() + 1);
            self.bytes.extend_from_slice(&key.bits().to_le_bytes()[..ROW_BYTES]);
        } else {
            self.bytes.extend_from_slice(if last.sort_key() == 0 { &ESCAPE } else { &[0] });
            self.bytes.extend_from_slice(&key.to_bytes());
        }
        put_varint(&mut self.bytes, len as u64);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == 1
    }

    pub fn clear(&mut self) {
        self.bytes.truncate(1);
        self.last = Key::default();
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

/// Steps through a block. No bytes at all are an empty one.
#[derive(Default)]
pub struct Entries<B> {
    block: B,
    key: Key,
    /// The next entry starts at its end.
    value: Range<usize>,
    has_begun: bool,
}

impl<B: AsRef<[u8]>> Entries<B> {
    pub fn new(block: B) -> Result<Self, Malformed> {
        match block.as_ref().first() {
            None => Ok(Self { block, key: Key::default(), value: 0..0, has_begun: false }),
            Some(&FORMAT) => Ok(Self { block, key: Key::default(), value: 1..1, has_begun: false }),
            Some(_) => Err(Malformed("a block has an unknown format")),
        }
    }

    /// Of a part of a block, which starts just after the entry for `key`.
    pub fn after(key: Key, part: B) -> Self {
        Self { block: part, key, value: 0..0, has_begun: false }
    }

    /// Where the next entry starts.
    pub fn position(&self) -> usize {
        self.value.end
    }

    /// Moves to the next entry, and returns its key.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<Option<Key>, Malformed> {
        let block = self.block.as_ref();
        let mut reader = Reader(&block[self.value.end..]);
        if reader.is_empty() {
            return Ok(None);
        }
        self.key = read_key(&mut reader, self.key)?;
        let len = reader.bytes()?.len();
        let end = block.len() - reader.0.len();
        (self.value, self.has_begun) = (end - len..end, true);
        Ok(Some(self.key))
    }

    pub fn value(&self) -> &[u8] {
        &self.block.as_ref()[self.value.clone()]
    }

    /// In a block whose keys ascend, moves on to `key` and returns its value. It never moves back.
    pub fn seek(&mut self, key: Key) -> Result<Option<&[u8]>, Malformed> {
        while !self.has_begun || self.key < key {
            if self.advance()?.is_none() {
                return Ok(None);
            }
        }
        Ok((self.key == key).then(|| self.value()))
    }

    /// Of the block in `framed`, which must be exactly one frame.
    pub fn framed(framed: B) -> Result<Self, Malformed> {
        let start = FRAME_BYTES + Entries::new(unframe(framed.as_ref())?)?.value.end;
        Ok(Self { block: framed, key: Key::default(), value: start..start, has_begun: false })
    }
}

/// The kind and the table.
fn above_row(key: Key) -> u128 {
    key.bits() >> (8 * ROW_BYTES) << (8 * ROW_BYTES)
}

#[inline(always)]
fn read_key(reader: &mut Reader, last: Key) -> Result<Key, Malformed> {
    if last.sort_key() != 0 {
        let Some(distance) = reader.varint()?.checked_sub(1) else { return Key::read(reader) };
        let row = u128::from(reader.u64()?) | u128::from(reader.u32()?) << 64;
        return Ok(
            Key::from_bits(above_row(last) | row).with_sort_key(last.sort_key().wrapping_add(distance))
        );
    }
    if let Some(rest) = reader.0.strip_prefix(&ESCAPE) {
        reader.0 = rest;
        return Key::read(reader);
    }
    Ok(Key::from_bits(
        last.bits().wrapping_add(u128::from(reader.varint()?) << 64 | u128::from(reader.varint()?)),
    ))
}

/// Returns the bytes written.
pub fn write_framed(out: &mut (impl Write + ?Sized), body: &[u8]) -> io::Result<u64> {
    write_frame(out, &[body], xxh3_64(body))
}

/// The same for a block of one entry, whose value it does not copy.
pub fn write_framed_entry(out: &mut impl Write, key: Key, value: &[u8]) -> io::Result<u64> {
    let (mut head, mut hasher) = (Builder::default(), Xxh3::new());
    head.put_head(key, value.len());
    let parts = [head.bytes(), value];
    parts.iter().for_each(|part| hasher.update(part));
    write_frame(out, &parts, hasher.digest())
}

fn write_frame(out: &mut (impl Write + ?Sized), parts: &[&[u8]], hash: u64) -> io::Result<u64> {
    let len: usize = parts.iter().map(|part| part.len()).sum();
    out.write_all(&u32::try_from(len).map_err(io::Error::other)?.to_le_bytes())?;
    out.write_all(&hash.to_le_bytes())?;
    parts.iter().try_for_each(|part| out.write_all(part))?;
    Ok((FRAME_BYTES + len) as u64)
}

/// The body of `framed`, which must be exactly one frame.
pub fn unframe(framed: &[u8]) -> Result<&[u8], Malformed> {
    let mut reader = Reader(framed);
    let (len, hash) = (reader.u32()?, reader.u64()?);
    let is_whole = reader.0.len() == len as usize && xxh3_64(reader.0) == hash;
    is_whole.then_some(reader.0).ok_or(Malformed("a block is damaged or cut short"))
}

/// Most records fit without an allocation. An empty value stands for none.
pub type Value = SmallVec<[u8; 72]>;
