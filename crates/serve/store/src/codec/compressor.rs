//! Turns short text into FSST codes.
//!
//! The library trains the symbols, but its own compressor takes 160 kB, and branches on every match in a way that no
//! processor predicts. This one takes 13 kB and has no such branch.

use std::hint::select_unpredictable;

use super::symbols::Symbols;
use super::value::{ESCAPE, ZSTD_FROM};

const SLOT_BITS: u32 = 13;
/// With 255 symbols, about one multiplier in 55 gives each a slot of its own.
const MULTIPLIERS_TRIED: u64 = 1024;
/// No UTF-8 has this byte, so no symbol reaches into it.
const PADDING: [u8; 8] = [0xff; 8];
/// Shorter text is not split in halves, since a cut can cost a code.
const SPLIT_FROM: usize = 32;

pub struct Compressor {
    /// By code: the symbol, and a mask of its bytes. One that is unused matches nothing.
    symbols: [(u64, u64); 256],
    lens: [u8; 256],
    /// The code of each byte by itself.
    singles: [u8; 256],
    /// The codes of longer symbols, by a hash of their first two or three bytes. No two have the same.
    slots: [u8; 1 << SLOT_BITS],
    multiplier: u64,
}

/// Each code waits for the length of the one before it, so two halves of a text are worked on in turns.
pub struct Scratch(Box<[HalfBuffers; 2]>);

#[derive(Clone)]
struct HalfBuffers {
    text: [u8; ZSTD_FROM + PADDING.len()],
    codes: [u8; 2 * ZSTD_FROM + 1],
}

impl Default for Scratch {
    fn default() -> Self {
        Self(Box::new([(); 2].map(|()| HalfBuffers { text: [0; _], codes: [0; _] })))
    }
}

impl Compressor {
    pub fn new(symbols: &Symbols) -> Box<Self> {
        let (singles, slots) = ([ESCAPE; _], [ESCAPE; _]);
        let mut new = Box::new(Self { symbols: [(1, 0); _], lens: [1; _], singles, slots, multiplier: 0 });
        let coded = || (0..ESCAPE).zip(&symbols.0).filter(|(_, (_, len))| *len > 0);
        for (code, (bytes, len)) in coded() {
            let mask = u64::MAX >> (64 - 8 * len);
            new.symbols[usize::from(code)] = (u64::from_le_bytes(*bytes) & mask, mask);
            new.lens[usize::from(code)] = *len;
            if *len == 1 {
                new.singles[usize::from(bytes[0])] = code;
            }
        }
        // If all fail, the last leaves a few symbols unused.
        for attempt in 0..MULTIPLIERS_TRIED {
            (new.multiplier, new.slots) = (xxhash_rust::xxh3::xxh3_64(&attempt.to_le_bytes()) | 1, slots);
            let mut is_perfect = true;
            for (code, _) in coded().filter(|(_, (_, len))| *len > 1) {
                let slot = new.slot(new.symbols[usize::from(code)].0 & 0xff_ffff);
                is_perfect &= std::mem::replace(&mut new.slots[slot], code) == ESCAPE;
            }
            if is_perfect {
                break;
            }
        }
        new
    }

    fn slot(&self, start: u64) -> usize {
        (start.wrapping_mul(self.multiplier) >> (64 - SLOT_BITS)) as usize
    }

    /// The codes of a text shorter than [`ZSTD_FROM`], in two parts.
    pub fn compress<'a>(&self, text: &[u8], scratch: &'a mut Scratch) -> [&'a [u8]; 2] {
        // Symbols seldom reach across the end of a word.
        let middle = if text.len() < SPLIT_FROM { text.len() } else { text.len() / 2 - 4 };
        let space = text[middle..].iter().take(12).position(|byte| *byte == b' ');
        let halves = text.split_at(space.map_or(middle, |at| middle + at + 1));
        let [first, second] = &mut *scratch.0;
        for (buffers, half) in [(&mut *first, halves.0), (&mut *second, halves.1)] {
            buffers.text[..half.len()].copy_from_slice(half);
            buffers.text[half.len()..][..PADDING.len()].copy_from_slice(&PADDING);
        }
        let (mut in_first, mut in_second) = ((0, 0), (0, 0));
        while in_first.0 < halves.0.len() && in_second.0 < halves.1.len() {
            (in_first, in_second) = (self.step(first, in_first), self.step(second, in_second));
        }
        while in_first.0 < halves.0.len() {
            in_first = self.step(first, in_first);
        }
        while in_second.0 < halves.1.len() {
            in_second = self.step(second, in_second);
        }
        [&first.codes[..in_first.1], &second.codes[..in_second.1]]
    }

    /// Codes the longest symbol that the text goes on with. Takes and returns the bytes read and written so far.
    #[inline(always)]
    fn step(&self, buffers: &mut HalfBuffers, (read, written): (usize, usize)) -> (usize, usize) {
        // The remainders change nothing, and spare the checks of bounds.
        let word = u64::from_le_bytes(*buffers.text[read % ZSTD_FROM..].first_chunk().expect("it is padded"));
        let mut code = self.singles[usize::from(word as u8)];
        for start in [word & 0xffff, word & 0xff_ffff] {
            let longer = self.slots[self.slot(start)];
            let (symbol, mask) = self.symbols[usize::from(longer)];
            code = select_unpredictable(word & mask == symbol, longer, code);
        }
        buffers.codes[written % (2 * ZSTD_FROM)..][..2].copy_from_slice(&[code, word as u8]);
        (read + usize::from(self.lens[usize::from(code)]), written + 1 + usize::from(code == ESCAPE))
    }
}
