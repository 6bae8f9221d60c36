//! The bytes of an entry's index changes, and of a snapshot, which is a series of checksummed blocks of them.

use std::io::{self, Read, Write};

use bucketsync_model::codec::{Malformed, Reader, put_bytes};
use fjall::Slice;
use xxhash_rust::xxh3::xxh3_64;

use super::IndexError;

const FORMAT: u8 = 1;
/// Holds [`FORMAT`] and the last index applied. No entry may name it.
pub const APPLIED_KEY: &[u8] = b"\xff";
const MAX_BLOCK_BYTES: u32 = 1 << 30;

/// Builds the `voters_only` part of an entry. It must name each key once at most.
pub struct Changes(Vec<u8>);

impl Default for Changes {
    fn default() -> Self {
        Self(vec![FORMAT])
    }
}

impl Changes {
    /// An empty value removes the key.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        put_bytes(&mut self.0, key);
        put_bytes(&mut self.0, value);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn finish(self) -> Vec<u8> {
        self.0
    }
}

pub type Change<'a> = Result<(&'a [u8], &'a [u8]), Malformed>;

pub fn read_changes(bytes: &[u8]) -> Result<impl Iterator<Item = Change<'_>>, Malformed> {
    let mut reader = Reader(bytes);
    if !reader.is_empty() && reader.u8()? != FORMAT {
        return Err(Malformed("its changes have an unknown format"));
    }
    Ok(std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| match reader.bytes()? {
            key if (1..=usize::from(u16::MAX)).contains(&key.len()) && key < APPLIED_KEY => {
                Ok((key, reader.bytes()?))
            }
            _ => Err(Malformed("a key is out of range")),
        })
    }))
}

pub fn applied_value(index: u64) -> Vec<u8> {
    [&[FORMAT][..], &index.to_le_bytes()].concat()
}

pub fn read_applied(value: Option<Slice>) -> Result<u64, Malformed> {
    let Some(value) = value else { return Ok(0) };
    let mut reader = Reader(&value);
    if reader.u8()? != FORMAT {
        return Err(Malformed("it has an unknown format"));
    }
    reader.u64()
}

pub fn write_block(out: &mut impl Write, block: &[u8]) -> io::Result<()> {
    out.write_all(&(block.len() as u32).to_le_bytes())?;
    out.write_all(&xxh3_64(block).to_le_bytes())?;
    out.write_all(block)
}

pub fn read_block(input: &mut dyn Read) -> Result<Vec<u8>, IndexError> {
    let mut header = [0; 12];
    input.read_exact(&mut header)?;
    let mut header = Reader(&header);
    let (len, hash) = (header.u32()?.min(MAX_BLOCK_BYTES), header.u64()?);
    let mut block = Vec::new();
    input.take(len.into()).read_to_end(&mut block)?;
    if xxh3_64(&block) != hash {
        return Err(Malformed("a snapshot is damaged or cut short").into());
    }
    Ok(block)
}
