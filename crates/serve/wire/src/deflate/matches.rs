//! Finds the repeats in a piece of text, and spells it as tokens.
//!
//! A repeat in rows is a column name, a value or a word. So only the first byte of each word is looked up, which is one
//! byte in nine, and a match is then extended both ways.

use super::tokens::{MAX_BLOCK_BYTES, MIN_LENGTH, Token, Tokens};
use crate::mask::{STRIDE, mask};

pub const WINDOW: usize = 32 << 10;
/// How many bytes are hashed to find a match. A shorter match would save a few bits, and cost a mispredicted branch.
const HASHED_BYTES: usize = 6;
const HASH_BITS: u32 = 13;
/// A piece this short uses only so many slots.
const SHORT_BYTES: usize = 4 << 10;
const SHORT_SLOTS: usize = 1 << 10;
/// A match often runs a byte or two into the next word by chance. That word is still looked up.
const OVERLAP: usize = HASHED_BYTES - MIN_LENGTH;
/// Text with no breaks is looked up this often. It is what one unaligned word of the bitmap is sure to hold.
const LONGEST_WORD: usize = 56;
/// A lookup reads this much before its place, and twice as much after it.
const MARGIN: usize = 8;

pub struct Matcher {
    /// A word starts after any byte up to this one.
    pub last_break: u8,
    /// For each hash of [`HASHED_BYTES`] bytes, the low bits of the place where it was last seen.
    seen: Box<[u16; 1 << HASH_BITS]>,
    /// One bit for each byte of the block, set where a word starts.
    starts: Box<[u8; MAX_BLOCK_BYTES / 8 + 8]>,
}

impl Matcher {
    pub fn new() -> Self {
        Self { last_break: b',', seen: super::zeroed(), starts: super::zeroed() }
    }

    /// Turns one block, which is `plain` from `start` on, into tokens. The blocks of a piece come in order.
    pub fn spell<'a>(&mut self, plain: &[u8], start: usize, mut tokens: Tokens<'a>) -> &'a [Token] {
        let slots = self.prepare_table(start, plain.len());
        let (first, last) = (start.max(MARGIN + 1), plain.len().saturating_sub(2 * MARGIN));
        self.mark_starts(plain.get(first..last).unwrap_or_default());
        let (seen, starts) = (&mut *self.seen, &*self.starts);
        let (mut spelled, mut next) = (start, first);
        while next < last {
            let offset = (next - first) % MAX_BLOCK_BYTES;
            let at = next
                + (word(starts, offset / 8) >> (offset % 8) | 1 << LONGEST_WORD).trailing_zeros() as usize;
            if at >= last {
                break;
            }
            next = at + 1;
            let slot = &mut seen[hash(word(plain, at)) & (slots - 1)];
            // A place that has left the window wraps to one within it, where the bytes will simply differ.
            let distance = (at - 1).wrapping_sub(usize::from(*slot)) % WINDOW + 1;
            *slot = at as u16;
            let (here, there) = (&plain[at - MARGIN..], &plain[at - MARGIN - distance..]);
            if (word(here, MARGIN) ^ word(there, MARGIN)) << (64 - 8 * HASHED_BYTES) != 0 {
                continue;
            }
            let before = ((word(here, 0) ^ word(there, 0)) | 1).leading_zeros() as usize / 8;
            let (from, to) = (spelled.max(at - before), at + common_len(&here[MARGIN..], &there[MARGIN..]));
            tokens.literals::<16>(&plain[spelled..], from - spelled);
            tokens.repeat(to - from, distance);
            (spelled, next) = (to, to - OVERLAP);
        }
        tokens.literals::<16>(&plain[spelled..], plain.len() - spelled);
        tokens.finish()
    }

    /// Returns how many slots a piece of this length uses. Clearing them all would take as long as a live update's search.
    fn prepare_table(&mut self, done: usize, len: usize) -> usize {
        if done == 0 {
            // A slot that is still empty then makes as good a guess as any other.
            self.seen[..SHORT_SLOTS].fill(MARGIN as u16);
        }
        if len <= SHORT_BYTES {
            return SHORT_SLOTS;
        }
        if done <= SHORT_BYTES {
            let (first, rest) = self.seen.split_at_mut(SHORT_SLOTS);
            rest.chunks_mut(SHORT_SLOTS).for_each(|part| part.copy_from_slice(first));
        }
        self.seen.len()
    }

    /// Marks where words start: after a space, a quote, a comma or a control byte, and after each character that is not
    /// ASCII.
    fn mark_starts(&mut self, text: &[u8]) {
        let ((strides, _), (starts, _)) = (text.as_chunks::<STRIDE>(), self.starts.as_chunks_mut());
        let (last_break, mut carry) = (self.last_break, 0);
        for (stride, starts) in strides.iter().zip(&mut *starts) {
            let breaks = mask(stride, |byte| (byte <= last_break) | (byte & 0xc0 == 0x80));
            *starts = ((breaks << 1 | carry) & !breaks).to_le_bytes();
            carry = breaks >> (STRIDE - 1);
        }
        // The output must not depend on what an earlier block left here.
        starts[strides.len()] = [0; 8];
    }
}

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("it has eight bytes"))
}

#[inline(always)]
fn hash(word: u64) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15 << (64 - 8 * HASHED_BYTES)) >> (64 - HASH_BITS)) as usize
}

/// How far two runs agree, or up to 15 bytes less at the end of one.
#[inline(always)]
fn common_len(ahead: &[u8], behind: &[u8]) -> usize {
    let mut len = 0;
    for (a, b) in ahead.as_chunks().0.iter().zip(behind.as_chunks().0) {
        let difference = u128::from_le_bytes(*a) ^ u128::from_le_bytes(*b);
        if difference != 0 {
            return len + difference.trailing_zeros() as usize / 8;
        }
        len += 16;
    }
    len
}
