//! Turns packed [values](super::value) back into text. Every row that is sent passes through here.

use std::ops::Range;

use bucketsync_model::codec::{DECIMAL_ROOM, Malformed, Reader, UUID_LEN, write_decimal};

use super::long_text;
use super::shape::{Literal, SHORT_LITERAL};
use super::symbols::Symbols;
use super::value::{
    BucketContext, DECIMAL, ESCAPE, INTEGER, LONG, NEGATIVE, NEGATIVE_DECIMAL, NULL, PARAMETER, ROW_ID,
    SYMBOLS, TEXT, UUID, VERBATIM, ZSTD,
};

/// The room that a [`Decoder`] needs beyond its text, since it writes whatever is short at a fixed size.
pub const SLACK: usize = 48;
const _: () = assert!(SLACK >= DECIMAL_ROOM && SLACK >= SHORT_LITERAL);

const TOO_LONG: Malformed = Malformed("a row is longer than its entry");

/// Writes one row. Its methods are inlined, and no closure borrows it, so that its place stays in a register.
pub struct Decoder<'a, F> {
    pub packed: Reader<'a>,
    pub context: &'a BucketContext,
    pub symbols: &'a Symbols,
    /// Is told each symbol's code.
    pub note_code: F,
    pub out: &'a mut [u8],
    /// How much of `out` is written.
    pub len: usize,
    /// Where the row's id is in `out`.
    pub row_id: Range<usize>,
}

impl<'a, F: FnMut(u8)> Decoder<'a, F> {
    /// The next `len` bytes of the output, which then count as written.
    #[inline(always)]
    fn advance(&mut self, len: usize) -> Result<&mut [u8], Malformed> {
        let start = self.len;
        self.len += len;
        self.out.get_mut(start..self.len).ok_or(TOO_LONG)
    }

    #[inline(always)]
    pub fn put(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let out = self.advance(bytes.len())?;
        // Most column names and numbers take two copies that overlap, and no call.
        match bytes.len() {
            8..=16 => copy_ends::<8>(bytes, out),
            4..8 => copy_ends::<4>(bytes, out),
            _ => out.copy_from_slice(bytes),
        }
        Ok(())
    }

    /// The next `N` bytes of the output, which do not count as written yet.
    #[inline(always)]
    fn room<const N: usize>(&mut self) -> Result<&mut [u8; N], Malformed> {
        self.out.get_mut(self.len..).and_then(<[u8]>::first_chunk_mut).ok_or(TOO_LONG)
    }

    #[inline(always)]
    pub fn literal(&mut self, literal: &Literal) -> Result<(), Malformed> {
        if literal.len() > SHORT_LITERAL {
            return self.put(literal);
        }
        *self.room()? = literal.padded;
        self.len += literal.len();
        Ok(())
    }

    #[inline(always)]
    pub fn put_varint(&mut self, mut value: usize) -> Result<(), Malformed> {
        while value >= 0x80 {
            self.put(&[value as u8 | 0x80])?;
            value >>= 7;
        }
        self.put(&[value as u8])
    }

    /// A JSON string with its quotes, a number or a keyword.
    #[inline(always)]
    pub fn json(&mut self) -> Result<(), Malformed> {
        match self.packed.u8()? {
            NULL => self.put(b"null"),
            VERBATIM => {
                let json = self.packed.bytes()?;
                self.put(json)
            }
            tag @ INTEGER..TEXT => self.number(tag),
            tag => {
                self.put(b"\"")?;
                self.text(tag)?;
                self.put(b"\"")
            }
        }
    }

    /// The row's id, after its length.
    #[inline(always)]
    pub fn id(&mut self) -> Result<(), Malformed> {
        let (tag, place) = (self.packed.u8()?, self.len);
        self.put(&[0])?;
        self.text(tag)?;
        let (written, len) = (place + 1..self.len, self.len - place - 1);
        let start = place + varint_len(len);
        if start > written.start {
            self.advance(start - written.start)?;
            self.out.copy_within(written, start);
        }
        self.len = place;
        self.put_varint(len)?;
        (self.row_id, self.len) = (start..start + len, start + len);
        Ok(())
    }

    #[inline(always)]
    fn text(&mut self, tag: u8) -> Result<(), Malformed> {
        match tag {
            UUID => {
                let uuid = self.packed.take(16)?;
                self.uuid(uuid.try_into().expect("it has 16 bytes"))
            }
            PARAMETER => {
                self.put(self.context.parameter.as_ref().ok_or(Malformed("a bucket has no parameter"))?)
            }
            ROW_ID if self.row_id.len() <= SLACK => {
                let id = self.out.get(self.row_id.start..).and_then(<[u8]>::first_chunk::<SLACK>);
                *self.room()? = *id.ok_or(TOO_LONG)?;
                self.len += self.row_id.len();
                Ok(())
            }
            ROW_ID => {
                let start = self.len;
                self.advance(self.row_id.len())?;
                self.out.copy_within(self.row_id.clone(), start);
                Ok(())
            }
            ZSTD => {
                let (len, packed) = (self.packed.varint32()?, self.packed.bytes()?);
                let is_whole = long_text::decompress(packed, self.advance(len as usize)?);
                is_whole.then_some(()).ok_or(Malformed("a value does not decompress"))
            }
            TEXT..SYMBOLS => {
                let text = self.sized(tag - TEXT)?;
                self.put(text)
            }
            SYMBOLS.. => {
                let codes = self.sized(tag - SYMBOLS)?;
                self.len = expand(codes, self.symbols, &mut self.note_code, self.out, self.len)?;
                Ok(())
            }
            _ => Err(Malformed("a value has an unknown tag")),
        }
    }

    #[inline(always)]
    fn uuid(&mut self, bytes: &[u8; 16]) -> Result<(), Malformed> {
        // With no table and no branch, it becomes a few vector instructions.
        let mut hex = [0; 32];
        for (pair, byte) in hex.as_chunks_mut().0.iter_mut().zip(bytes) {
            *pair = [byte >> 4, byte & 15].map(|nibble| nibble + if nibble < 10 { b'0' } else { b'a' - 10 });
        }
        let out = self.advance(UUID_LEN)?;
        out.fill(b'-');
        for (hyphens, group) in [0..8, 8..12, 12..16, 16..20, 20..32].into_iter().enumerate() {
            out[group.start + hyphens..group.end + hyphens].copy_from_slice(&hex[group]);
        }
        Ok(())
    }

    #[inline(always)]
    fn number(&mut self, tag: u8) -> Result<(), Malformed> {
        let (kind, word) = (tag & 0xf0, self.packed.0.first_chunk());
        let bytes = self.packed.take(usize::from(tag & 0x0f))?;
        let number = match word {
            Some(word) if bytes.len() < 8 => u64::from_le_bytes(*word) & ((1 << (8 * bytes.len())) - 1),
            _ => bytes.iter().rev().fold(0, |number, byte| number << 8 | u64::from(*byte)),
        };
        if matches!(kind, NEGATIVE | NEGATIVE_DECIMAL) {
            self.put(b"-")?;
        }
        let scale = if kind < DECIMAL { 0 } else { usize::from(self.packed.u8()?) };
        let room = self.room()?;
        let len = write_decimal(number, room);
        if kind < DECIMAL {
            self.len += len;
            return Ok(());
        }
        if let (Some(whole @ 1..=12), ..=8) = (len.checked_sub(scale), scale) {
            room.copy_within(whole..whole + 8, whole + 1);
            room[whole] = b'.';
            self.len += len + 1;
            return Ok(());
        }
        let digits = *room;
        let (whole, fraction) = digits[..len].split_at(len.saturating_sub(scale));
        self.put(if whole.is_empty() { b"0" } else { whole })?;
        self.put(b".")?;
        self.advance(scale - fraction.len())?.fill(b'0');
        self.put(fraction)
    }

    #[inline(always)]
    fn sized(&mut self, len: u8) -> Result<&'a [u8], Malformed> {
        if len == LONG { self.packed.bytes() } else { self.packed.take(len.into()) }
    }
}

/// Writes the text of these codes from `len` on, and returns where it ends. The library's decoder panics on a bad code, and
/// allocates for each value. This loop is not inlined, since within a whole row's decoder it runs short of registers.
#[inline(never)]
fn expand(
    codes: &[u8],
    symbols: &Symbols,
    note_code: &mut impl FnMut(u8),
    out: &mut [u8],
    mut len: usize,
) -> Result<usize, Malformed> {
    let (mut codes, symbols) = (codes.iter(), &symbols.0[..]);
    let last = out.len().checked_sub(8).ok_or(TOO_LONG)?;
    while let Some(&code) = codes.next() {
        if len > last {
            return Err(TOO_LONG);
        }
        if let Some((bytes, symbol_len)) = symbols.get(usize::from(code)) {
            out[len..len + 8].copy_from_slice(bytes);
            len += usize::from(*symbol_len);
            note_code(code);
        } else {
            out[len] = *codes.next().filter(|_| code == ESCAPE).ok_or(Malformed("a symbol is unknown"))?;
            len += 1;
        }
    }
    Ok(len)
}

pub fn varint_len(value: usize) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Copies between `N` and `2 * N` bytes.
#[inline(always)]
fn copy_ends<const N: usize>(from: &[u8], to: &mut [u8]) {
    let last = from.len() - N;
    to[..N].copy_from_slice(&from[..N]);
    to[last..][..N].copy_from_slice(&from[last..][..N]);
}
