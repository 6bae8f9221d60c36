//! The quick encoder for processors with AVX2 or AVX-512.
//!
//! It takes the same steps as the portable encoder, with vectors in place of branches: find the [`Matches`], choose a code
//! from the [`counts`], and write the block as [`tokens`] in it. Each kind of processor chooses other matches, so their
//! outputs differ, and inflate alike.

mod avx2;
mod avx512;
mod counts;
mod tokens;

use self::counts::Counts;
use self::tokens::{MAX_CODE_BITS, Tables, Tokens};
use super::bits::Bits;
use super::code::{self, END_OF_BLOCK};
use super::tokens::{MAX_BLOCK_BYTES, MAX_LENGTH, MIN_LENGTH};
use super::{huffman, zeroed};
use crate::vector::{LANES, has_avx2, has_avx512};

/// The most matches that a block can have, and room for a vector after the last.
const CAPACITY: usize = MAX_BLOCK_BYTES / MIN_LENGTH + LANES + 1;

/// A block's matches in order. Match `n` covers `starts[n]..ends[n]` of the piece.
pub struct Matches {
    len: usize,
    starts: Box<[u32; CAPACITY]>,
    ends: Box<[u32; CAPACITY]>,
    distances: Box<[u32; CAPACITY]>,
}

impl Matches {
    fn new() -> Self {
        Self { len: 0, starts: zeroed(), ends: zeroed(), distances: zeroed() }
    }

    /// Stores a match from index `at` on, in parts that are no longer than deflate allows. Returns the index after them.
    fn put_in_parts(&mut self, mut at: usize, mut start: u32, end: u32, distance: u32) -> usize {
        while end - start >= MIN_LENGTH as u32 {
            let next = end.min(start + MAX_LENGTH as u32);
            (self.starts[at], self.ends[at], self.distances[at]) = (start, next, distance);
            (at, start) = (at + 1, next);
        }
        at
    }
}

/// One exists only on a processor that has its instructions.
pub struct Encoder {
    matcher: Matcher,
    tokens: Tokens,
}

enum Matcher {
    Avx2(avx2::Matcher),
    Avx512(avx512::Matcher),
}

impl Encoder {
    pub fn with_avx2() -> Option<Self> {
        has_avx2().then(|| Self { matcher: Matcher::Avx2(avx2::Matcher::new()), tokens: Tokens::new() })
    }

    pub fn with_avx512() -> Option<Self> {
        has_avx512().then(|| Self { matcher: Matcher::Avx512(avx512::Matcher::new()), tokens: Tokens::new() })
    }

    /// Writes `plain` from `start` on as one block, and then an empty stored block. The blocks of a piece come in order.
    #[allow(unsafe_code, reason = "the instructions are chosen when the program runs")]
    pub fn write_block<'a>(&mut self, plain: &[u8], start: usize, output: &'a mut [u8]) -> &'a [u8] {
        // SAFETY: here and below, the constructor found every feature that the functions enable. AVX-512's include AVX2's.
        let (matches, is_avx512) = match &mut self.matcher {
            Matcher::Avx2(matcher) => (unsafe { matcher.find(plain, start) }, false),
            Matcher::Avx512(matcher) => (unsafe { matcher.find(plain, start) }, true),
        };
        let (counts, mut out) = (unsafe { Counts::of(plain, start, matches) }, Bits::new(output));
        let own;
        let (tables, end) = if let Some((ready, tables)) = counts.ready_code() {
            ready.header.iter().for_each(|&(value, bits)| out.put(value, bits));
            (tables, ready.symbols[END_OF_BLOCK])
        } else {
            let symbols = huffman::codes(counts.symbols, MAX_CODE_BITS);
            let distances = huffman::codes(counts.distances, MAX_CODE_BITS);
            code::write_header(&symbols, &distances, |value, bits| out.put(value, bits));
            own = Tables::new(&symbols, &distances);
            (&own, symbols[END_OF_BLOCK])
        };
        self.tokens.with(|tokens| unsafe {
            if is_avx512 {
                let count = tokens.lay_out_avx512(plain, start, matches, tables);
                tokens.pack_avx512(count, tables, &mut out);
            } else {
                let count = tokens.lay_out_avx2(plain, start, matches, tables);
                tokens.pack_avx2(count, tables, &mut out);
            }
        });
        code::end_block(end, out)
    }
}
