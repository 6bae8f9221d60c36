//! Spells a piece of text in the fewest bits, for a link on which bytes cost more time than the search does.
//!
//! Ids and other random text are full of short, far matches that cost more than their letters, and a greedy matcher takes
//! them all. This one lists the matches at every place, and finds the cheapest path through them at the prices of a
//! Huffman code. That code is then made anew for the path, and the path for the code.

use super::code::{BlockCode, length_symbol};
use super::matches::WINDOW;
use super::tokens::{Buffer, MAX_LENGTH, MIN_LENGTH, Token, Tokens, distance_symbol};

const HASH_BITS: u32 = 15;
/// How many earlier places are tried as a match for each place.
const CANDIDATES: usize = 24;
/// A match this long is as good as certain to be taken, so nothing is sought inside it, except near its ends.
const LONG_MATCH: usize = 16;
const NEAR_END: usize = 4;
const PASSES: usize = 2;

#[derive(Clone, Copy, Default)]
struct Match {
    length: u16,
    distance: u16,
}

/// What each symbol is expected to cost, in bits.
struct Prices {
    literals: [u32; 256],
    lengths: [u32; MAX_LENGTH + 1],
    distance_symbols: [u32; 30],
}

pub struct Search {
    /// For each hash of [`MIN_LENGTH`] bytes, the place where it was last seen, plus one.
    latest: Vec<u32>,
    /// For each place in the window, the place before it that had the same hash, plus one.
    earlier: Vec<u32>,
    /// For each place of the block in turn, ever longer and farther matches. `ends` says where each place's stop.
    matches: Vec<Match>,
    ends: Vec<u32>,
}

impl Search {
    pub fn new() -> Self {
        Self {
            latest: vec![0; 1 << HASH_BITS],
            earlier: vec![0; WINDOW],
            matches: Vec::new(),
            ends: Vec::new(),
        }
    }

    /// Turns one block, which is `plain` from `start` on, into tokens. The blocks of a piece come in order.
    pub fn spell<'a>(&mut self, plain: &[u8], start: usize, buffer: &'a mut Buffer) -> &'a [Token] {
        self.list_matches(plain, start);
        let (block, mut prices) = (&plain[start..], Prices::guess());
        for _ in 1..PASSES {
            let tokens = self.cheapest(block, &prices, Tokens::new(buffer));
            prices = Prices::of(&BlockCode::made_for(tokens, 1));
        }
        self.cheapest(block, &prices, Tokens::new(buffer))
    }

    fn list_matches(&mut self, plain: &[u8], start: usize) {
        self.matches.clear();
        self.ends.clear();
        let mut inside_long_match = 0..0;
        for at in start..plain.len() {
            if let Some(&word) = plain[at..].first_chunk() {
                let hash = u32::from_le_bytes(word).wrapping_mul(0x9e37_79b1) >> (32 - HASH_BITS);
                let latest = std::mem::replace(&mut self.latest[hash as usize], at as u32 + 1);
                if !inside_long_match.contains(&at) {
                    let longest = self.list_at(plain, at, latest);
                    if longest >= LONG_MATCH && at >= inside_long_match.end {
                        inside_long_match = at + NEAR_END..at + longest - NEAR_END;
                    }
                }
                self.earlier[at % WINDOW] = latest;
            }
            self.ends.push(self.matches.len() as u32);
        }
    }

    /// Lists the matches for the place `at`, and returns the length of the longest.
    fn list_at(&mut self, plain: &[u8], at: usize, mut candidate: u32) -> usize {
        let (ahead, mut longest) = (&plain[at..plain.len().min(at + MAX_LENGTH)], MIN_LENGTH - 1);
        for _ in 0..CANDIDATES {
            let Some(there) = (candidate as usize).checked_sub(1).filter(|there| at - there <= WINDOW) else {
                break;
            };
            let Some(&next_byte) = ahead.get(longest) else { break };
            if plain[there + longest] == next_byte {
                let length = ahead.iter().zip(&plain[there..]).take_while(|(a, b)| a == b).count();
                if length > longest {
                    longest = length;
                    self.matches.push(Match { length: length as u16, distance: (at - there) as u16 });
                }
            }
            candidate = self.earlier[there % WINDOW];
        }
        longest
    }

    /// Finds the cheapest tokens for the block. It works back from the end, so that the price of all that follows a
    /// place is known when it is reached.
    fn cheapest<'a>(&self, block: &[u8], prices: &Prices, mut tokens: Tokens<'a>) -> &'a [Token] {
        let (mut to_end, mut choices) = (vec![0; block.len() + 1], vec![Match::default(); block.len()]);
        for at in (0..block.len()).rev() {
            let (mut least, mut length) =
                (prices.literals[usize::from(block[at])] + to_end[at + 1], MIN_LENGTH);
            let first = at.checked_sub(1).map_or(0, |before| self.ends[before]);
            for found in &self.matches[first as usize..self.ends[at] as usize] {
                let (symbol, extra_bits) = distance_symbol(found.distance.into());
                let distance_price = prices.distance_symbols[symbol] + extra_bits as u32;
                while length <= usize::from(found.length) {
                    let price = distance_price + prices.lengths[length] + to_end[at + length];
                    if price < least {
                        (least, choices[at]) = (price, Match { length: length as u16, ..*found });
                    }
                    length += 1;
                }
            }
            to_end[at] = least;
        }
        let mut at = 0;
        while let Some(&Match { length, distance }) = choices.get(at) {
            match length {
                0 => tokens.literals::<16>(&block[at..], 1),
                _ => tokens.repeat(length.into(), distance.into()),
            }
            at += usize::from(length.max(1));
        }
        tokens.finish()
    }
}

impl Prices {
    /// Prices for a first pass. In rows, most of what is left as literals is digits.
    fn guess() -> Self {
        let literal = |byte: usize| if (byte as u8).is_ascii_hexdigit() { 5 } else { 7 };
        let length = |length: usize| 7 + length_symbol(length.saturating_sub(3)).1;
        Self {
            literals: std::array::from_fn(literal),
            lengths: std::array::from_fn(length),
            distance_symbols: [4; 30],
        }
    }

    fn of(code: &BlockCode) -> Self {
        // A symbol that the code lacks would be a rare one in the next.
        let price = |bits: u8| if bits == 0 { 12 } else { u32::from(bits) };
        let length = |length: usize| {
            let (symbol, extra_bits) = length_symbol(length.saturating_sub(3));
            price(code.symbols[symbol].bits) + extra_bits
        };
        Self {
            literals: std::array::from_fn(|byte| price(code.symbols[byte].bits)),
            lengths: std::array::from_fn(length),
            distance_symbols: code.distances.map(|code| price(code.bits)),
        }
    }
}
