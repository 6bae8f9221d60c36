//! Turns short text into FSST codes.
//!
//! The library trains the symbols, but its own compressor takes 160 kB, and branches on every match in a way that no
//! processor predicts. This one takes 13 kB and has no such branch.

use std::hint::select_unpredictable;

use super::shape::find_in_word;
use super::symbols::Symbols;
use super::value::{ESCAPE, ZSTD_FROM};

const SLOT_BITS: u32 = 13;
/// With 255 symbols, about one multiplier in 55 gives each a slot of its own.
const MULTIPLIERS_TRIED: u64 = 1024;
/// No UTF-8 has this byte, so no symbol reaches into it.
const PADDING: [u8; 8] = [0xff; 8];
/// Each code waits for the length of the one before it, so up to this many parts of a text are worked on in turns.
const PARTS: usize = 4;
/// No part is much shorter, since a cut can cost a code.
const PART_BYTES: usize = 16;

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

pub struct Scratch(Box<[Part; PARTS]>);

struct Part {
    text: [u8; ZSTD_FROM + PADDING.len()],
    codes: [u8; 2 * ZSTD_FROM + 1],
}

impl Part {
    fn load(&mut self, text: &[u8]) {
        self.text[..text.len()].copy_from_slice(text);
        self.text[text.len()..][..PADDING.len()].copy_from_slice(&PADDING);
    }
}

impl Default for Scratch {
    fn default() -> Self {
        Self(Box::new([(); PARTS].map(|()| Part { text: [0; _], codes: [0; _] })))
    }
}

/// Where one of a text's `count` parts ends. It is after a space if one is near, since symbols seldom reach across that.
#[inline(always)]
fn end_of_part(text: &[u8], nth: usize, count: usize) -> usize {
    if nth + 1 == count {
        return text.len();
    }
    let earliest = (nth + 1) * text.len() / count - 4;
    let word = text[earliest..].first_chunk().expect("another part follows");
    earliest + find_in_word([b' '], word).map_or(4, |at| at + 1)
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

    /// The codes of a text shorter than [`ZSTD_FROM`], in parts.
    pub fn compress<'a>(&self, text: &[u8], scratch: &'a mut Scratch) -> [&'a [u8]; PARTS] {
        let written = match text.len() / PART_BYTES {
            0..2 => self.compress_parts::<1>(text, &mut scratch.0),
            2..PARTS => self.compress_parts::<2>(text, &mut scratch.0),
            _ => self.compress_parts::<PARTS>(text, &mut scratch.0),
        };
        let parts = &*scratch.0;
        std::array::from_fn(|nth| &parts[nth].codes[..written[nth]])
    }

    /// Returns the length of each part's codes.
    #[inline(always)]
    fn compress_parts<const COUNT: usize>(&self, text: &[u8], parts: &mut [Part; PARTS]) -> [usize; PARTS] {
        let (mut start, mut read, mut written) = (0, [0; COUNT], [0; PARTS]);
        let lens: [_; COUNT] = std::array::from_fn(|nth| {
            let end = end_of_part(text, nth, COUNT);
            parts[nth].load(&text[start..end]);
            end - std::mem::replace(&mut start, end)
        });
        // A part that has ended steps on with the others, and its codes no longer count. That takes no branch.
        while (0..COUNT).fold(false, |has_more, nth| has_more | (read[nth] < lens[nth])) {
            for nth in 0..COUNT {
                let next = self.step(&mut parts[nth], (read[nth], written[nth]));
                written[nth] = select_unpredictable(read[nth] < lens[nth], next.1, written[nth]);
                read[nth] = next.0;
            }
        }
        written
    }

    /// Codes the longest symbol that the text goes on with. Takes and returns the bytes read and written so far.
    #[inline(always)]
    fn step(&self, part: &mut Part, (read, written): (usize, usize)) -> (usize, usize) {
        // The remainders change nothing, and spare the checks of bounds.
        let word = u64::from_le_bytes(*part.text[read % ZSTD_FROM..].first_chunk().expect("it is padded"));
        let mut code = self.singles[usize::from(word as u8)];
        for start in [word & 0xffff, word & 0xff_ffff] {
            let longer = self.slots[self.slot(start)];
            let (symbol, mask) = self.symbols[usize::from(longer)];
            code = select_unpredictable(word & mask == symbol, longer, code);
        }
        part.codes[written % (2 * ZSTD_FROM)..][..2].copy_from_slice(&[code, word as u8]);
        (read + usize::from(self.lens[usize::from(code)]), written + 1 + usize::from(code == ESCAPE))
    }
}
