//! Chooses the Huffman code for a block's tokens, and writes them in it.

use std::sync::LazyLock;

use super::bits::Bits;
use super::huffman::{self, Code};
use super::tokens::{FIRST_BITS, FIRST_DISTANCE, FIRST_LENGTH, KINDS, MAX_LENGTH, Token};
use crate::Effort;

pub const END_OF_BLOCK: usize = 256;
pub const LITERAL_AND_LENGTH_SYMBOLS: usize = 286;
pub const DISTANCE_SYMBOLS: usize = 30;

/// With more tokens than this, a quick block's code is made for a sample of them.
const COUNTED_TOKENS: usize = 8 << 10;
const ONE_IN: usize = 7;
/// A code of the block's own takes about 50 bytes to describe, which a block with fewer tokens never earns.
pub const TINY_BLOCK_TOKENS: usize = 64;
/// About 8 kB of rows. A longer block always gets a code of its own.
pub const SHORT_BLOCK_TOKENS: usize = 4096;
/// The [`USUAL`] code suits a block whose tokens take at most this many half bits each in it.
pub const MOST_USUAL_HALF_BITS: usize = 13;
/// No ready code is longer, so that the vector encoder can use them too.
pub const READY_CODE_BITS: u8 = 12;

/// For each kind of token: its bits at the top of a word, and their number in the lowest byte.
type Spellings = [u64; KINDS];

/// A code that is made once, for many blocks.
pub struct ReadyCode {
    /// What a block in it starts with, as words and their numbers of bits.
    pub header: Vec<(u64, u32)>,
    pub symbols: Vec<Code>,
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only the vector encoder reads it"))]
    pub distances: Vec<Code>,
    spellings: Spellings,
}

/// The code that every decoder knows (section 3.2.6).
pub static FIXED: LazyLock<ReadyCode> = LazyLock::new(|| {
    let bits = |symbol| match symbol {
        144..256 => 9,
        256..280 => 7,
        _ => 8,
    };
    let symbols = huffman::canonical::<288>(std::array::from_fn(bits));
    // Not final, and in the fixed code.
    ReadyCode::new(vec![(0b010, 3)], &symbols, &huffman::canonical([5; DISTANCE_SYMBOLS]))
});

/// A code for a few rows in the Latin alphabet, with their ids and numbers. Making a code takes twice as long as the rest of
/// compressing a live update, and saves only 3% of its bytes over this one.
pub static USUAL: LazyLock<ReadyCode> = LazyLock::new(|| {
    let symbol_weight = |symbol: usize| match u8::try_from(symbol) {
        Ok(0 | b'0'..=b'9' | b'a'..=b'e') => 256,
        Ok(b'"' | b'-' | b' ' | b't' | b'o' | b'i' | b'n' | b'r' | b's') => 192,
        Ok(b'f'..=b'z' | b',' | b':' | b'_' | 1..=3) => 64,
        Ok(b'.' | b'A'..=b'Z') => 16,
        Ok(..0x80) => 4,
        Ok(_) => 1,
        // Matches of up to 58 bytes.
        Err(_) if symbol < 276 => 32,
        Err(_) => 4,
    };
    // From 33 bytes to 2 kB.
    let distance_weight = |symbol| if (10..22).contains(&symbol) { 16 } else { 1 };
    let symbols =
        huffman::codes::<LITERAL_AND_LENGTH_SYMBOLS>(std::array::from_fn(symbol_weight), READY_CODE_BITS);
    let distances = huffman::codes::<DISTANCE_SYMBOLS>(std::array::from_fn(distance_weight), READY_CODE_BITS);
    let mut header = Vec::new();
    write_header(&symbols, &distances, |value, bits| match header.last_mut() {
        Some((word, filled)) if *filled + bits <= 56 => {
            (*word, *filled) = (*word | value << *filled, *filled + bits)
        }
        _ => header.push((value, bits)),
    });
    ReadyCode::new(header, &symbols, &distances)
});

impl ReadyCode {
    fn new(header: Vec<(u64, u32)>, symbols: &[Code], distances: &[Code]) -> Self {
        Self {
            header,
            symbols: symbols.into(),
            distances: distances.into(),
            spellings: spellings(symbols, distances),
        }
    }

    pub fn header_bits(&self) -> usize {
        self.header.iter().map(|&(_, bits)| bits as usize).sum()
    }

    /// The length of these tokens in this code, with its header.
    fn bits(&self, tokens: &[Token]) -> usize {
        let bits = |&token: &Token| usize::from(self.spellings[usize::from(token) % KINDS] as u8);
        self.header_bits() + tokens.iter().map(bits).sum::<usize>()
    }
}

pub struct BlockCode {
    /// The codes of the literals and lengths.
    pub symbols: [Code; LITERAL_AND_LENGTH_SYMBOLS],
    pub distances: [Code; DISTANCE_SYMBOLS],
}

impl BlockCode {
    /// Makes the codes that suit these tokens, from a count of one token in `one_in`.
    pub fn made_for(tokens: &[Token], one_in: usize) -> Self {
        let mut counts = [0; KINDS];
        for sample in tokens.chunks(64).step_by(one_in) {
            sample.iter().for_each(|&token| counts[usize::from(token) % KINDS] += one_in as u32);
        }
        // A symbol that the sample missed needs a code too.
        let least = u32::from(one_in > 1);
        let mut symbols = [least; LITERAL_AND_LENGTH_SYMBOLS];
        symbols.iter_mut().zip(&counts[..FIRST_LENGTH]).for_each(|(symbol, count)| *symbol += count);
        symbols[END_OF_BLOCK] = 1;
        for (excess, count) in counts[FIRST_LENGTH..FIRST_DISTANCE].iter().enumerate() {
            symbols[length_symbol(excess).0] += count;
        }
        let distances = std::array::from_fn(|symbol| least + counts[FIRST_DISTANCE + symbol]);
        Self { symbols: huffman::codes(symbols, 15), distances: huffman::codes(distances, 15) }
    }
}

/// For a match of `3 + excess` bytes: its symbol, and how many low bits of `excess` follow that.
pub const fn length_symbol(excess: usize) -> (usize, u32) {
    let extra_bits = (excess | 4).ilog2() - 2;
    if excess == MAX_LENGTH - 3 {
        (285, 0)
    } else {
        (257 + 4 * extra_bits as usize + (excess >> extra_bits), extra_bits)
    }
}

fn spellings(symbols: &[Code], distances: &[Code]) -> Spellings {
    let spelling = |Code { value, bits }, extra: usize, extra_bits: u32| {
        let value = u64::from(value) | (extra as u64 & ((1 << extra_bits) - 1)) << bits;
        let bits = u32::from(bits) + extra_bits;
        value.rotate_right(bits) | u64::from(bits)
    };
    let mut spellings = [0; KINDS];
    for byte in 0..256 {
        let (symbol, extra_bits) = length_symbol(byte);
        spellings[byte] = spelling(symbols[byte], 0, 0);
        spellings[FIRST_LENGTH + byte] = spelling(symbols[symbol], byte, extra_bits);
        spellings[FIRST_BITS + byte] = spelling(Code::default(), byte, (byte | 1).ilog2());
    }
    spellings[FIRST_DISTANCE..].iter_mut().zip(distances).for_each(|(to, code)| *to = spelling(*code, 0, 0));
    spellings
}

/// Writes the tokens as a block in the code that suits them, and then an empty stored block, which ends on a byte.
#[inline(always)]
pub fn write_block<'a>(tokens: &[Token], effort: Effort, output: &'a mut [u8]) -> &'a [u8] {
    let is_short = tokens.len() < SHORT_BLOCK_TOKENS;
    let fixed_bits = if is_short { FIXED.bits(tokens) } else { usize::MAX };
    let mut ready = &*FIXED;
    let usual_bits = (is_short && effort == Effort::Quick).then(|| USUAL.bits(tokens));
    if let Some(bits) =
        usual_bits.filter(|bits| bits - USUAL.header_bits() <= tokens.len() * MOST_USUAL_HALF_BITS / 2)
    {
        if bits < fixed_bits {
            ready = &USUAL;
        }
    } else if tokens.len() >= TINY_BLOCK_TOKENS {
        let one_in = if effort == Effort::Quick && tokens.len() > COUNTED_TOKENS { ONE_IN } else { 1 };
        let BlockCode { symbols, distances } = BlockCode::made_for(tokens, one_in);
        let mut out = Bits::new(output);
        write_header(&symbols, &distances, |value, bits| out.put(value, bits));
        let len = write_tokens(tokens, &spellings(&symbols, &distances), symbols[END_OF_BLOCK], out);
        if len < fixed_bits / 8 + 6 {
            return &output[..len];
        }
    }
    let mut out = Bits::new(output);
    ready.header.iter().for_each(|&(value, bits)| out.put(value, bits));
    let len = write_tokens(tokens, &ready.spellings, ready.symbols[END_OF_BLOCK], out);
    &output[..len]
}

/// Writes the tokens and the end of the block. Returns the length of all that `out` then holds.
#[inline(always)]
fn write_tokens(tokens: &[Token], spellings: &Spellings, end: Code, mut out: Bits<'_>) -> usize {
    // Each token shifts those before it down. The result is of use only if it has at most 56 bits.
    let join = |tokens: &[Token]| {
        let (word, bits) = tokens.iter().fold((0u64, 0u8), |(word, bits), &token| {
            let spelling = spellings[usize::from(token) % KINDS];
            (word.wrapping_shr(spelling as u32) | spelling, bits + spelling as u8)
        });
        ((word >> 1).wrapping_shr(63u32.wrapping_sub(bits.into())), u32::from(bits))
    };
    let one_by_one = |tokens: &[Token], out: &mut Bits| {
        tokens.chunks(1).map(join).for_each(|(value, bits)| out.put(value, bits));
    };

    let (groups, rest) = tokens.as_chunks::<7>();
    for group in groups {
        match join(group) {
            (value, bits @ ..=56) => out.put(value, bits),
            _ => one_by_one(group, &mut out),
        }
    }
    one_by_one(rest, &mut out);
    end_block(end, out).len()
}

/// Writes the end of a block, and then an empty stored block. Returns all that `out` then holds.
#[inline(always)]
pub fn end_block(end: Code, mut out: Bits<'_>) -> &[u8] {
    out.put_code(end);
    out.put(0, 3);
    out.pad_to_byte();
    out.put(0xffff_0000, 32);
    out.written()
}

/// Writes a block's header (section 3.2.7): the lengths of both codes, in a third code that also has symbols for
/// runs.
#[inline(always)]
pub fn write_header(symbols: &[Code], distances: &[Code], mut put: impl FnMut(u64, u32)) {
    const ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
    // Each is a symbol, and the value and number of its extra bits.
    let mut spelled = Vec::with_capacity(symbols.len() + distances.len());
    for run in [symbols, distances].into_iter().flat_map(|codes| codes.chunk_by(|a, b| a.bits == b.bits)) {
        // A run that is not of zeros repeats the length before it.
        let bits = run[0].bits;
        let (repeats, longest) = if bits == 0 { (run, 138) } else { (&run[1..], 6) };
        spelled.extend((bits > 0).then_some((bits, 0, 0)));
        for part in repeats.chunks(longest) {
            match (bits, part.len() as u8) {
                (0, len @ 11..) => spelled.push((18, len - 11, 7)),
                (0, len @ 3..) => spelled.push((17, len - 3, 3)),
                (_, len @ 3..) => spelled.push((16, len - 3, 2)),
                _ => spelled.extend(part.iter().map(|_| (bits, 0, 0))),
            }
        }
    }
    let mut counts = [0; ORDER.len()];
    spelled.iter().for_each(|&(symbol, ..)| counts[usize::from(symbol)] += 1);
    let codes = huffman::codes(counts, 7);

    // Not final, and with codes of its own.
    put(0b100, 3);
    put(symbols.len() as u64 - 257, 5);
    put(distances.len() as u64 - 1, 5);
    put(ORDER.len() as u64 - 4, 4);
    ORDER.iter().for_each(|&symbol| put(codes[symbol].bits.into(), 3));
    for (symbol, extra, extra_bits) in spelled {
        let code = codes[usize::from(symbol)];
        put(code.value.into(), code.bits.into());
        put(extra.into(), extra_bits);
    }
}
