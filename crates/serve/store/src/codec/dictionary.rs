//! The shapes that stored rows refer to by number, each with the symbols of its text.
//!
//! What a stored row uses never changes. [`Dictionary::pruned`] drops the rest, so that the dictionary holds no text that
//! the rows do not. A number or a code may then get another meaning: a row is read only with its own version's dictionary.

use std::sync::Arc;

use bucketsync_model::codec::{Malformed, Reader};
use foldhash::HashMap;

use super::decoder::{Decoder, SLACK, varint_len};
use super::shape::Shape;
use super::symbols::{Codes, Symbols};
use super::value::BucketContext;

const UNKNOWN_SHAPE: Malformed = Malformed("a row has an unknown shape");
/// Rows of any further shape are stored as they are.
pub(super) const MAX_SHAPES: usize = 1 << 16;

/// By number. `None` where the number is free.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dictionary(pub(super) Vec<Option<Entry>>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub shape: Arc<Shape>,
    pub symbols: Arc<Symbols>,
}

impl Entry {
    /// Whether it reads whatever `other` does, and alike.
    pub fn covers(&self, other: &Self) -> bool {
        self.shape == other.shape && self.symbols.covers(&other.symbols)
    }

    /// Whether filling its blanks would make it cover `other`.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.shape == other.shape && self.symbols.agrees_with(&other.symbols)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.shape.encode(out);
        self.symbols.encode(out);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { shape: Shape::decode(reader)?.into(), symbols: Symbols::decode(reader)?.into() })
    }
}

/// The shapes that some rows have, by number, and the codes that they use of each.
#[derive(Debug, Default)]
pub struct Usage(pub(super) HashMap<u32, Codes>);

impl Usage {
    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(number, codes)| self.0.entry(*number).or_default().add(codes));
    }
}

impl Dictionary {
    /// Appends the row as the log had it, which was `len` bytes.
    pub fn unpack(
        &self,
        packed: &[u8],
        len: usize,
        context: BucketContext,
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        append(out, len, |room| self.unpack_to(packed, len, &context, room))
    }

    /// Writes it at the start of `out`, which must have [`SLACK`] more bytes. Those are overwritten with anything.
    pub fn unpack_to(
        &self,
        packed: &[u8],
        len: usize,
        context: &BucketContext,
        out: &mut [u8],
    ) -> Result<(), Malformed> {
        self.unpack_noting(packed, len, context, out, |_| {})
    }

    pub(super) fn get(&self, number: usize) -> Option<&Entry> {
        self.0.get(number)?.as_ref()
    }

    /// Whether a packed row belongs to a table. A lookup's rows do not.
    pub fn has_table(&self, packed: &[u8]) -> Result<bool, Malformed> {
        let number = (Reader(packed).varint32()? as usize).wrapping_sub(1);
        Ok(!self.get(number).ok_or(UNKNOWN_SHAPE)?.shape.object_type.is_empty())
    }

    /// Adds what it takes to unpack the row. `scratch` is overwritten.
    pub fn note_usage(
        &self,
        packed: &[u8],
        len: usize,
        usage: &mut Usage,
        scratch: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        scratch.clear();
        self.unpack_using(packed, len, BucketContext::ANY, usage, scratch)
    }

    /// As [`Dictionary::unpack`], and adds what that took.
    pub(super) fn unpack_using(
        &self,
        packed: &[u8],
        len: usize,
        context: BucketContext,
        usage: &mut Usage,
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let Some(number) = Reader(packed).varint32()?.checked_sub(1) else { return Ok(()) };
        let codes = usage.0.entry(number).or_default();
        append(out, len, |room| self.unpack_noting(packed, len, &context, room, |code| codes.insert(code)))
    }

    #[inline(always)]
    fn unpack_noting(
        &self,
        packed: &[u8],
        len: usize,
        context: &BucketContext,
        out: &mut [u8],
        note_code: impl FnMut(u8),
    ) -> Result<(), Malformed> {
        let (mut packed, out) = (Reader(packed), &mut out[..len + SLACK]);
        let written = match (packed.varint32()? as usize).checked_sub(1) {
            None => {
                out.get_mut(..packed.0.len()).into_iter().for_each(|out| out.copy_from_slice(packed.0));
                packed.0.len()
            }
            Some(number) => {
                let Entry { shape, symbols } = self.get(number).ok_or(UNKNOWN_SHAPE)?;
                let decoder = Decoder { packed, context, symbols, note_code, out, len: 0, row_id: 0..0 };
                unpack_values(shape, decoder, len)?
            }
        };
        if written == len { Ok(()) } else { Err(Malformed("a row has another length than its entry")) }
    }

    /// Without the shapes and symbols that are not used.
    pub fn pruned(&self, usage: &Usage) -> Self {
        let prune = |(number, entry): (u32, &Option<Entry>)| {
            let (Entry { shape, symbols }, codes) = (entry.as_ref()?, usage.0.get(&number)?);
            Some(Entry { shape: shape.clone(), symbols: symbols.only(codes).into() })
        };
        let mut entries: Vec<_> = (0..).zip(&self.0).map(prune).collect();
        assert_eq!(entries.iter().flatten().count(), usage.0.len(), "every shape in use is kept");
        while entries.pop_if(|last| last.is_none()).is_some() {}
        entries.shrink_to_fit();
        Self(entries)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let free = Entry { shape: Shape::of_no_row().into(), symbols: Arc::default() };
        self.0.iter().for_each(|entry| entry.as_ref().unwrap_or(&free).encode(out));
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut entries, free) = (Reader(bytes), Vec::new(), Shape::of_no_row());
        while !reader.is_empty() {
            entries.push(Some(Entry::decode(&mut reader)?).filter(|entry| *entry.shape != free));
        }
        Ok(Self(entries))
    }
}

/// Has `write` fill `len` more bytes, with [`SLACK`] after them.
fn append<T>(out: &mut Vec<u8>, len: usize, write: impl FnOnce(&mut [u8]) -> T) -> T {
    let start = out.len();
    out.resize(start + len + SLACK, 0);
    let outcome = write(&mut out[start..]);
    out.truncate(start + len);
    outcome
}

/// Returns how much it wrote, which should be `len`.
#[inline(always)]
fn unpack_values(
    shape: &Shape,
    mut decoder: Decoder<impl FnMut(u8)>,
    len: usize,
) -> Result<usize, Malformed> {
    decoder.put_varint(shape.object_type.len())?;
    decoder.put(&shape.object_type)?;
    decoder.id()?;
    let subkey = decoder.packed.bytes()?;
    decoder.put_varint(subkey.len())?;
    decoder.put(subkey)?;

    // The data and the varint with its length fill what is left.
    let left = len.saturating_sub(decoder.len);
    let longest = varint_len(left);
    let mut lengths = [longest, longest - 1].into_iter().filter_map(|bytes| left.checked_sub(bytes));
    let fits = lengths.find(|len| len + varint_len(*len) == left);
    decoder.put_varint(fits.ok_or(Malformed("a row is longer than its entry"))?)?;

    let (last, before_values) = shape.literals.split_last().expect("a shape has a literal");
    for literal in before_values {
        decoder.literal(literal)?;
        decoder.json()?;
    }
    decoder.literal(last)?;
    Ok(decoder.len)
}
