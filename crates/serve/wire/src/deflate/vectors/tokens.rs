//! A block as a list of tokens of at most 12 bits each, which vectors look up and pack.
//!
//! A token has a low byte and a high byte, which are kept in two arrays. A literal is its own low byte, with a high byte of
//! zero, so a run of literals is one copy. A match is cut into tokens whose high bytes hold a number of bits above the top
//! four bits.

use crate::deflate::huffman::Code;
use crate::deflate::tokens::MAX_BLOCK_BYTES;
use crate::deflate::zeroed;
use crate::vector::BYTES;

/// The longest code that a token can hold.
pub const MAX_CODE_BITS: u8 = 12;
const _: () = assert!(crate::deflate::code::READY_CODE_BITS <= MAX_CODE_BITS);
/// A match has at most four tokens, and at least as many bytes. A copy may overrun the list by a vector.
const CAPACITY: usize = MAX_BLOCK_BYTES + 2 * BYTES;

/// A block's code, in the form that vectors look things up in.
pub struct Tables {
    /// The low and the high byte of each literal's token.
    pub literals: [[u8; 256]; 2],
    /// For each symbol, its number of bits above its 16 bits of code.
    pub lengths: [u32; 32],
    pub distances: [u32; 32],
}

impl Tables {
    pub fn new(symbols: &[Code], distances: &[Code]) -> Self {
        let token = |byte: usize| (u16::from(symbols[byte].bits) << 12 | symbols[byte].value).to_le_bytes();
        let table = |codes: &[Code]| {
            std::array::from_fn(|at| {
                codes.get(at).map_or(0, |code| u32::from(code.bits) << 16 | u32::from(code.value))
            })
        };
        Self {
            literals: [0, 1].map(|half| std::array::from_fn(|byte| token(byte)[half])),
            lengths: table(&symbols[257..]),
            distances: table(distances),
        }
    }
}

pub struct Tokens {
    pub low: Box<[u8; CAPACITY]>,
    /// Packing leaves it all zeros, as the next block needs it.
    pub high: Box<[u8; CAPACITY]>,
    /// Whether a block was begun and not packed. A thread's encoder outlives a panic, which must not spoil the next stream.
    is_dirty: bool,
}

impl Tokens {
    pub fn new() -> Self {
        Self { low: zeroed(), high: zeroed(), is_dirty: false }
    }

    /// `write` lays a block out and packs it.
    pub fn with(&mut self, write: impl FnOnce(&mut Self)) {
        if std::mem::replace(&mut self.is_dirty, true) {
            self.high.fill(0);
        }
        write(self);
        self.is_dirty = false;
    }
}
