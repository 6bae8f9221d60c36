//! A block as a list of tokens, each of which is written as one string of bits.
//!
//! A literal byte is one token. A match is four: its length, its distance's symbol, and the two halves of that symbol's
//! extra bits. So there are few enough kinds for a table, and writing takes no branch.

/// The most plain bytes in a block. Each block's code takes 10 µs to work out, so this is large enough for a returning
/// tablet's own lines to be one block, as a rule.
pub const MAX_BLOCK_BYTES: usize = 128 << 10;
/// The shortest match. With it, no token stands for less than a byte.
pub const MIN_LENGTH: usize = 4;
pub const MAX_LENGTH: usize = 258;

pub type Token = u16;
/// The token for a match's length is this, plus the length less three.
pub const FIRST_LENGTH: usize = 256;
pub const FIRST_DISTANCE: usize = 512;
/// The token for up to seven extra bits is this, plus those bits under a one that marks their end.
pub const FIRST_BITS: usize = 768;
/// The number of distinct tokens. It is a power of two, so that masking a token proves it to be in bounds.
pub const KINDS: usize = 1024;

/// Literals are copied up to this many at a time.
const LONGEST_RUN: usize = 48;

pub type Buffer = [Token; MAX_BLOCK_BYTES + LONGEST_RUN];

/// A distance's symbol, and how many extra bits follow that.
#[inline(always)]
pub fn distance_symbol(distance: usize) -> (usize, usize) {
    let offset = distance - 1;
    let extra_bits = (offset | 2).ilog2() as usize - 1;
    (2 * extra_bits + (offset >> extra_bits), extra_bits)
}

pub struct Tokens<'a> {
    buffer: &'a mut Buffer,
    len: usize,
}

impl<'a> Tokens<'a> {
    pub fn new(buffer: &'a mut Buffer) -> Self {
        Self { buffer, len: 0 }
    }

    pub fn finish(self) -> &'a [Token] {
        &self.buffer[..self.len]
    }

    /// Appends the first `count` of these.
    #[inline(always)]
    pub fn put<const N: usize>(&mut self, tokens: [Token; N], count: usize) {
        self.buffer[self.len..self.len + N].copy_from_slice(&tokens);
        self.len += count;
    }

    /// Appends the first `count` bytes of `text` as literals, `RUN` at a time.
    #[inline(always)]
    pub fn literals<const RUN: usize>(&mut self, mut text: &[u8], mut count: usize) {
        while let Some((run, rest)) = text.split_first_chunk::<RUN>() {
            let room = &mut self.buffer[self.len..self.len + RUN];
            room.iter_mut().zip(run).for_each(|(token, &byte)| *token = byte.into());
            if count <= RUN {
                self.len += count;
                return;
            }
            (text, count, self.len) = (rest, count - RUN, self.len + RUN);
        }
        text[..count].iter().for_each(|&byte| self.put([byte.into()], 1));
    }

    #[inline(always)]
    pub fn repeat(&mut self, mut length: usize, distance: usize) {
        let (offset, (symbol, extra_bits)) = (distance - 1, distance_symbol(distance));
        let symbol = FIRST_DISTANCE + symbol;
        let marked = |bits: usize| offset & ((1 << bits) - 1) | 1 << bits;
        let (low, high) =
            (FIRST_BITS + marked(extra_bits / 2), FIRST_BITS + (marked(extra_bits) >> (extra_bits / 2)));
        let mut put = |length: usize| {
            self.put([(FIRST_LENGTH + length - 3) as Token, symbol as Token, low as Token, high as Token], 4);
        };
        while length > MAX_LENGTH {
            let part = MAX_LENGTH.min(length - MIN_LENGTH);
            put(part);
            length -= part;
        }
        put(length);
    }
}
