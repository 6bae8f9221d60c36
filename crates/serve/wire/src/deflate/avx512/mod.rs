//! The quick encoder for processors with AVX-512 VBMI2.
//!
//! It takes the same steps as the portable encoder, with vectors in place of branches: find the [`matches`], choose a code,
//! and [`write`](mod@write) the block in it. The two choose different matches, so their outputs differ, and inflate alike.

mod matches;
mod write;

use std::ops::Range;
use std::sync::LazyLock;

use self::matches::{Matcher, Matches};
use self::write::{MAX_CODE_BITS, Tables, Writer};
use super::bits::Bits;
use super::code::{self, DISTANCE_SYMBOLS, END_OF_BLOCK, LITERAL_AND_LENGTH_SYMBOLS, ReadyCode};
use super::huffman;
use super::tokens::distance_symbol;
use crate::vector;

/// A longer block's code is made for a sample: the first [`SAMPLE_BYTES`] of every [`ONE_IN`] times as many.
const COUNTED_BYTES: usize = 16 << 10;
const SAMPLE_BYTES: usize = 512;
const ONE_IN: usize = 9;

static FIXED: LazyLock<Tables> = LazyLock::new(|| Tables::new(&code::FIXED.symbols, &code::FIXED.distances));
static USUAL: LazyLock<Tables> = LazyLock::new(|| Tables::new(&code::USUAL.symbols, &code::USUAL.distances));

/// One exists only on a processor that has its instructions.
pub struct Encoder {
    matcher: Matcher,
    writer: Writer,
}

impl Encoder {
    pub fn new() -> Option<Self> {
        vector::has_avx512().then(|| Self { matcher: Matcher::new(), writer: Writer::new() })
    }

    /// Writes `plain` from `start` on as one block, and then an empty stored block. The blocks of a piece come in order.
    #[allow(unsafe_code, reason = "the instructions are chosen when the program runs")]
    pub fn write_block<'a>(&mut self, plain: &[u8], start: usize, output: &'a mut [u8]) -> &'a [u8] {
        // SAFETY: `new` found every feature that the function enables.
        unsafe { self.write_with_vectors(plain, start, output) }
    }

    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn write_with_vectors<'a>(&mut self, plain: &[u8], start: usize, output: &'a mut [u8]) -> &'a [u8] {
        let matches = self.matcher.find(plain, start);
        let (counts, mut out) = (Counts::of(plain, start, matches), Bits::new(output));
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
        self.writer.write(plain, start, matches, tables, &mut out);
        code::end_block(end, out)
    }
}

/// How often a block, or a sample of it, has each symbol.
struct Counts {
    symbols: [u32; LITERAL_AND_LENGTH_SYMBOLS],
    distances: [u32; DISTANCE_SYMBOLS],
    is_sample: bool,
}

impl Counts {
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn of(plain: &[u8], start: usize, matches: &Matches) -> Self {
        let is_sample = plain.len() - start > COUNTED_BYTES;
        let mut counts = Self { symbols: [0; _], distances: [0; _], is_sample };
        let (counted, step) =
            if is_sample { (SAMPLE_BYTES, SAMPLE_BYTES * ONE_IN) } else { (SAMPLE_BYTES, SAMPLE_BYTES) };
        for from in (start..plain.len()).step_by(step) {
            counts.add(plain, from..plain.len().min(from + counted), matches);
        }
        if is_sample {
            // A symbol that the sample missed needs a code too.
            counts
                .symbols
                .iter_mut()
                .chain(&mut counts.distances)
                .for_each(|count| *count = *count * ONE_IN as u32 + 1);
        }
        counts.symbols[END_OF_BLOCK] = 1;
        counts
    }

    /// Counts the literals in a part of at most [`SAMPLE_BYTES`], and the matches that start in it.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn add(&mut self, plain: &[u8], part: Range<usize>, matches: &Matches) {
        // The literals are gathered first, since a loop over each run of them would end unpredictably.
        let (mut literals, mut count) = ([0; SAMPLE_BYTES + vector::BYTES], 0);
        let mut gather = |from: usize, to: usize| {
            let len = to.saturating_sub(from);
            vector::store(&mut literals[count..], vector::load_padded(plain, from));
            if len > vector::BYTES {
                literals[count..][..len].copy_from_slice(&plain[from..to]);
            }
            count += len;
        };
        let mut next = matches.starts[..matches.len].partition_point(|&start| (start as usize) < part.start);
        let mut done = next.checked_sub(1).map_or(0, |last| matches.ends[last] as usize).max(part.start);
        while next < matches.len && (matches.starts[next] as usize) < part.end {
            let (start, end) = (matches.starts[next] as usize, matches.ends[next] as usize);
            gather(done, start);
            self.symbols[code::length_symbol(end - start - 3).0] += 1;
            self.distances[distance_symbol(matches.distances[next] as usize).0] += 1;
            (next, done) = (next + 1, end);
        }
        gather(done, part.end);
        literals[..count].iter().for_each(|&byte| self.symbols[usize::from(byte)] += 1);
    }

    /// A code that is already made, if the block is too short to repay one of its own. The rule is the portable encoder's.
    #[inline(always)]
    fn ready_code(&self) -> Option<(&'static ReadyCode, &'static Tables)> {
        let matches = self.distances.iter().sum::<u32>() as usize;
        let tokens = self.symbols.iter().sum::<u32>() as usize + 3 * matches;
        if self.is_sample || tokens >= code::SHORT_BLOCK_TOKENS {
            return None;
        }
        let extra_bits =
            (0u32..).zip(self.distances).map(|(symbol, count)| count * (symbol / 2).saturating_sub(1));
        let extra_bits = extra_bits.sum::<u32>() as usize;
        let bits = |ready: &ReadyCode| {
            let sum = |codes: &[huffman::Code], counts: &[u32]| {
                codes.iter().zip(counts).map(|(code, count)| u32::from(code.bits) * count).sum::<u32>()
                    as usize
            };
            sum(&ready.symbols, &self.symbols) + sum(&ready.distances, &self.distances) + extra_bits
        };
        let (fixed, usual) = (bits(&code::FIXED), bits(&code::USUAL));
        if usual > tokens * code::MOST_USUAL_HALF_BITS / 2 && tokens >= code::TINY_BLOCK_TOKENS {
            None
        } else if usual + code::USUAL.header_bits() < fixed {
            Some((&code::USUAL, &USUAL))
        } else {
            Some((&code::FIXED, &FIXED))
        }
    }
}
