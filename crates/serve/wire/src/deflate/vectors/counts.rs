//! Counts a block's symbols, to choose its code.

use std::ops::Range;
use std::sync::LazyLock;

use super::Matches;
use super::tokens::Tables;
use crate::deflate::code::{self, DISTANCE_SYMBOLS, END_OF_BLOCK, LITERAL_AND_LENGTH_SYMBOLS, ReadyCode};
use crate::deflate::huffman;
use crate::deflate::tokens::distance_symbol;
use crate::vector;

/// A longer block's code is made for a sample: the first [`SAMPLE_BYTES`] of every [`ONE_IN`] times as many.
const COUNTED_BYTES: usize = 16 << 10;
const SAMPLE_BYTES: usize = 512;
const ONE_IN: usize = 9;

static FIXED: LazyLock<Tables> = LazyLock::new(|| Tables::new(&code::FIXED.symbols, &code::FIXED.distances));
static USUAL: LazyLock<Tables> = LazyLock::new(|| Tables::new(&code::USUAL.symbols, &code::USUAL.distances));

/// How often a block, or a sample of it, has each symbol.
pub struct Counts {
    pub symbols: [u32; LITERAL_AND_LENGTH_SYMBOLS],
    pub distances: [u32; DISTANCE_SYMBOLS],
    is_sample: bool,
}

impl Counts {
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn of(plain: &[u8], start: usize, matches: &Matches) -> Self {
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
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn add(&mut self, plain: &[u8], part: Range<usize>, matches: &Matches) {
        // The literals are gathered first, since a loop over each run of them would end unpredictably.
        let (mut literals, mut count) = ([0; SAMPLE_BYTES + vector::BYTES], 0);
        let mut gather = |from: usize, to: usize| {
            let len = to.saturating_sub(from);
            let [low, high, _] = vector::load_three_256(plain, from);
            vector::store_256(&mut literals[count..], low);
            vector::store_256(&mut literals[count + vector::BYTES / 2..], high);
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
    pub fn ready_code(&self) -> Option<(&'static ReadyCode, &'static Tables)> {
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
