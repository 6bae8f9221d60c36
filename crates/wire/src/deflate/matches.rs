//! Turns a block into literals and matches, with hardly a branch that depends on the data.
//!
//! Asking at each byte whether a match starts there costs two mispredicted branches for each one found. So matches
//! are looked for only at *anchors*, which are mostly the starts of words, and a first pass notes which anchors have
//! one. A second pass then goes from each match straight to the next, and widens it in both directions.

use super::{FIRST_DISTANCE, FIRST_LENGTH, MAX_MATCH, MAX_TOKENS, Token, WINDOW, zeroed};

/// A shorter match saves next to nothing.
const MIN_MATCH: usize = 5;
const HASH_BITS: u32 = 13;
/// Anchors are found in groups of this many bytes, with a bit for each.
const GROUP: usize = 64;
const GROUPS: usize = MAX_TOKENS / GROUP;
/// Literals are copied this many at a time, whatever their number.
const RUN: usize = 16;
/// No match starts this near the end of the input, so that reads of a fixed size stay inside it.
const MARGIN: usize = 48;

pub struct Matcher {
    /// By the hash of an anchor's first bytes: the low bits of where they were last seen.
    seen: Box<[u16; 1 << HASH_BITS]>,
    /// A bit for each place in the block at which a match starts.
    starts: Box<[[u8; GROUP / 8]; GROUPS + 1]>,
    /// For those places.
    distances: Box<[u16; MAX_TOKENS]>,
    tokens: Box<[Token; MAX_TOKENS + RUN]>,
}

impl Matcher {
    pub fn new() -> Self {
        Self { seen: zeroed(), starts: zeroed(), distances: zeroed(), tokens: zeroed() }
    }

    pub fn forget(&mut self) {
        self.seen.fill(0);
    }

    /// The tokens for `plain` from `start` through at least `end`, and where they end.
    pub fn tokens(&mut self, plain: &[u8], start: usize, end: usize) -> (&[Token], usize) {
        let searched = self.find_starts(plain, start, end);
        let (starts, tokens) = (self.starts.as_flattened(), &mut *self.tokens);
        let (mut done, mut count, mut from) = (start, 0, 0);
        while from < searched {
            let bits = word(starts, from / 8) >> (from % 8);
            if bits == 0 {
                from += 56;
                continue;
            }
            from += bits.trailing_zeros() as usize;
            let (anchor, distance) = (start + from, usize::from(self.distances[from % MAX_TOKENS]));
            let (before, after) = agreement(plain, anchor, distance);
            let at = anchor - before.min(anchor - done);
            let length = (anchor - at + after).min(MAX_MATCH);

            let mut copied = 0;
            loop {
                let bytes: &[u8; RUN] = plain[done + copied..].first_chunk().expect("there is a margin");
                tokens[count + copied..][..RUN].copy_from_slice(&bytes.map(Token::from));
                copied += RUN;
                if done + copied >= at {
                    break;
                }
            }
            count += at - done;
            tokens[count..][..2]
                .copy_from_slice(&[(FIRST_LENGTH + length - 3) as Token, distance_token(distance)]);
            (count, done) = (count + 2, at + length);
            from = done - start;
        }
        let rest = &plain[done.min(end)..end];
        tokens[count..].iter_mut().zip(rest).for_each(|(token, &byte)| *token = byte.into());
        (&tokens[..count + rest.len()], done.max(end))
    }

    /// Fills `starts` and `distances`, and returns for how many bytes.
    fn find_starts(&mut self, plain: &[u8], start: usize, end: usize) -> usize {
        let (seen, distances) = (&mut *self.seen, &mut *self.distances);
        let groups = end.min(plain.len().saturating_sub(MARGIN)).saturating_sub(start) / GROUP;
        for (group, starts) in self.starts[..groups].iter_mut().enumerate() {
            let first = start + group * GROUP;
            let bytes: &[u8; GROUP + 8] = plain[first..].first_chunk().expect("there is a margin");
            let (mut anchors, mut found) = (anchors(bytes) << 1, 0u64);
            if first == 0 {
                anchors &= !1;
            }
            while anchors != 0 {
                let bit = anchors.trailing_zeros() as usize % GROUP;
                anchors &= anchors - 1;
                let (at, ahead) = (first + bit, word(bytes, bit));
                let slot = &mut seen[hash(ahead)];
                // A place that has left the window wraps to one within it, where the bytes will simply differ.
                let distance = (at - 1).wrapping_sub(usize::from(*slot)) % WINDOW + 1;
                *slot = at as u16;
                distances[(at - start) % MAX_TOKENS] = distance as u16;
                found |= u64::from((ahead ^ word(plain, at - distance)) << (64 - 8 * MIN_MATCH) == 0) << bit;
            }
            *starts = found.to_le_bytes();
        }
        self.starts[groups] = Default::default();
        groups * GROUP
    }
}

/// Bit `n` is for byte `n + 1`.
#[inline(always)]
fn anchors(bytes: &[u8; GROUP + 8]) -> u64 {
    let mut flags = [0u8; GROUP];
    for at in 0..GROUP {
        let (last, this) = (bytes[at], bytes[at + 1]);
        flags[at] = u8::from((last < b'0') & (this >= b'0') | (this >= 0xc0) | (this == b'Q'));
    }
    let gather = |flags: &[u8; 8]| u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().enumerate().fold(0, |bits, (at, flags)| bits | gather(flags) << (8 * at))
}

/// For how many bytes before and from `at` the input equals what lies `distance` before.
#[inline(always)]
fn agreement(plain: &[u8], at: usize, distance: usize) -> (usize, usize) {
    let source = at - distance;
    let before = if source >= 8 {
        (word(plain, at - 8) ^ word(plain, source - 8)).leading_zeros() as usize / 8
    } else {
        0
    };
    let mut after = 0;
    loop {
        let (a, b) = (wide(plain, at + after), wide(plain, source + after));
        let same = (a ^ b).trailing_zeros() as usize / 8;
        after += same;
        if same < 16 || after >= MAX_MATCH || at + after + 16 > plain.len() {
            return (before, after);
        }
    }
}

#[inline(always)]
fn wide(bytes: &[u8], at: usize) -> u128 {
    u128::from_le_bytes(bytes[at..at + 16].try_into().expect("it has sixteen bytes"))
}

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("it has eight bytes"))
}

#[inline(always)]
fn hash(word: u64) -> usize {
    ((word << (64 - 8 * MIN_MATCH)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - HASH_BITS)) as usize
}

#[inline(always)]
fn distance_token(distance: usize) -> Token {
    let offset = distance as u32 - 1;
    let extra_bits = (offset | 2).ilog2() - 1;
    let symbol = 2 * extra_bits + (offset >> extra_bits);
    (FIRST_DISTANCE as u32 + symbol) | (offset & ((1 << extra_bits) - 1)) << 16
}
