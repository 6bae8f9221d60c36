//! The quick encoder for processors with AVX2 and without AVX-512 VBMI2, such as AMD's before Zen 4.
//!
//! The [portable matcher](super::matches) asks at each word whether there is a match, and the processor often guesses the
//! answer wrong. This one makes the passes of the [AVX-512 one](super::avx512) over each chunk of text, and branches on
//! the text only for a long match or a long run of literals:
//!
//! 1. List the words.
//! 2. Swap each word with the latest one that had its slot. A word whose whole hash was seen is a candidate.
//! 3. Compare the text around each candidate with that around its earlier place.
//! 4. List the matches that reach farther than all those before them, and drop those that are needless.
//! 5. Spell them as the portable encoder's [tokens](super::tokens), which that encoder then writes.

use std::arch::x86_64::*;

use super::matches::WINDOW;
use super::tokens::{self, FIRST_BITS, FIRST_DISTANCE, FIRST_LENGTH, MAX_LENGTH, Token, Tokens};
use super::{code, zeroed};
use crate::Effort;
use crate::vector::{has_avx2, load_256 as load, load_three_256 as load_three, store_256 as store};

const BYTES: usize = 32;
const LANES: usize = 8;
const HASHED_BYTES: usize = 6;
const SLOTS: usize = 1 << 13;
/// A piece this short uses only so many slots. Clearing them all would take as long as a live update's search.
const SHORT_BYTES: usize = 4 << 10;
const SHORT_SLOTS: usize = 1 << 10;
/// Words are listed this many bytes at a time.
const STRIDE: usize = 2 * BYTES;
/// A chunk's text and lists stay in the first-level cache.
const CHUNK_BYTES: usize = 4 << 10;
/// A stride's words are listed this many at a time, whether or not there are as many. Few strides of rows have more.
const LISTED_TOGETHER: usize = 10;
/// No two words start at neighbouring bytes.
const MOST_WORDS: usize = CHUNK_BYTES / 2;
/// A list of matches has one more at each end, and its last store may overrun it by a vector.
const LIST_LEN: usize = MOST_WORDS + 2 * LANES;
/// One comparison covers this many bytes before the start of a word, and this many from there on.
const BEHIND: usize = BYTES;
const AHEAD: usize = 2 * BYTES;
const COMPARED: usize = BEHIND + AHEAD;
/// A match must end this far past those before it.
const LEAST_GAIN: usize = tokens::MIN_LENGTH;
/// A match is dropped if that leaves at most this many bytes to be literals.
const SLACK: usize = 2;

/// For each mask of eight bits, the numbers of those that are set, one in each byte.
static SET_BITS: [[u8; 8]; 256] = {
    let (mut table, mut mask) = ([[0; 8]; 256], 0);
    while mask < 256 {
        let (mut rest, mut count) = (mask, 0);
        while rest != 0 {
            table[mask][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        mask += 1;
    }
    table
};

type List = [u32; LIST_LEN];

/// One exists only on a processor that has its instructions.
pub struct Encoder {
    /// For each value of a hash's low bits, the latest word that had it: the low 16 bits of its place, above its hash.
    seen: Box<[u32; SLOTS]>,
    /// Where a chunk's words start in it.
    offsets: Box<List>,
    /// First each word less the one that it replaced in `seen`. Then each candidate's distance, above its offset.
    candidates: Box<List>,
    /// How many bytes match before each candidate, and from it on.
    behind: Box<List>,
    ahead: Box<List>,
    /// These may overlap, and be of any length. Their ends rise.
    found: Matches,
    needed: Matches,
}

/// Match `n`, from 1 to `len`, covers `starts[n]..ends[n]` of the piece. `ends[0]` is how much was spelled before them.
struct Matches {
    len: usize,
    starts: Box<List>,
    ends: Box<List>,
    distances: Box<List>,
}

impl Encoder {
    pub fn new() -> Option<Self> {
        has_avx2().then(|| Self {
            seen: zeroed(),
            offsets: zeroed(),
            candidates: zeroed(),
            behind: zeroed(),
            ahead: zeroed(),
            found: Matches::new(),
            needed: Matches::new(),
        })
    }

    /// Writes `plain` from `start` on as one block, and then an empty stored block. The blocks of a piece come in order.
    #[allow(unsafe_code, reason = "the instructions are chosen when the program runs")]
    pub fn write_block<'a>(
        &mut self,
        plain: &[u8],
        start: usize,
        tokens: &mut tokens::Buffer,
        output: &'a mut [u8],
    ) -> &'a [u8] {
        // SAFETY: `new` found every feature that the functions enable.
        unsafe { write(self.spell(plain, start, Tokens::new(tokens)), output) }
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn spell<'a>(&mut self, plain: &[u8], start: usize, mut tokens: Tokens<'a>) -> &'a [Token] {
        let (slots, mut done) = (self.prepare_table(start, plain.len()), start);
        // A word is hashed from eight bytes.
        let last = plain.len().saturating_sub(8);
        for chunk in (start.max(BEHIND)..last).step_by(CHUNK_BYTES) {
            let words = self.list_words(plain, chunk, last.min(chunk + CHUNK_BYTES));
            self.swap_words(plain, chunk, words, slots);
            let candidates = self.keep_candidates(chunk, words);
            self.compare(plain, chunk, candidates, done);
            self.list_matches(plain, chunk, candidates, done);
            self.found.keep_needed(&mut self.needed);
            tokens = self.needed.spell(plain, tokens);
            done = self.needed.ends[self.needed.len] as usize;
        }
        tokens.literals::<BYTES>(&plain[done..], plain.len() - done);
        tokens.finish()
    }

    /// Returns how many slots a piece of this length uses.
    fn prepare_table(&mut self, done: usize, len: usize) -> usize {
        let (first, rest) = self.seen.split_at_mut(SHORT_SLOTS);
        if done == 0 {
            first.fill(0);
        }
        if len <= SHORT_BYTES {
            return SHORT_SLOTS;
        }
        if done <= SHORT_BYTES {
            rest.chunks_mut(SHORT_SLOTS).for_each(|part| part.copy_from_slice(first));
        }
        SLOTS
    }

    /// Fills `offsets` for the words from `chunk` up to `end`, and returns their number.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn list_words(&mut self, plain: &[u8], chunk: usize, end: usize) -> usize {
        // A word starts after a space, a quote, a comma or a control byte. So does each character of three bytes or more, after
        // its first, since the scripts that have them often have no spaces. Adding this makes all those the lowest bytes.
        const SHIFT: i8 = 0xa0u8.cast_signed();
        const LAST_BREAK: i8 = b','.cast_signed().wrapping_add(SHIFT);
        let (offsets, mut count, each) = (&mut *self.offsets, 0, |byte| _mm256_set1_epi8(byte));
        let mut carry = u64::from(plain[chunk - 1].cast_signed().wrapping_add(SHIFT) <= LAST_BREAK);
        for first in (chunk..end).step_by(STRIDE) {
            let [low, high, _] = load_three(plain, first);
            let mask =
                |test: &dyn Fn(__m256i) -> __m256i| byte_mask(test(low)) | byte_mask(test(high)) << BYTES;
            let breaks =
                mask(&|half| _mm256_cmpgt_epi8(each(LAST_BREAK + 1), _mm256_add_epi8(half, each(SHIFT))));
            // The colon between a name and its string would find nothing that those two do not.
            let colons = mask(&|half| _mm256_cmpeq_epi8(half, each(b':'.cast_signed())));
            let mut starts = (breaks << 1 | carry) & !(breaks | colons & breaks >> 1);
            if starts == 0 {
                // Text with no words is looked up where its own bytes say, so that a repeat is looked up at the same places.
                starts = mask(&|half| _mm256_cmpeq_epi8(_mm256_and_si256(half, each(7)), each(0))) | 1;
                starts &= !(starts << 1);
            }
            let mut starts = _bzhi_u64(starts, (end - first).min(STRIDE) as u32);
            let mut at = count;
            (count, carry) = (count + starts.count_ones() as usize, breaks >> (STRIDE - 1));
            loop {
                for offset in &mut offsets[at..][..LISTED_TOGETHER] {
                    *offset = (first - chunk) as u32 + starts.trailing_zeros();
                    starts &= starts.wrapping_sub(1);
                }
                at += LISTED_TOGETHER;
                if starts == 0 {
                    break;
                }
            }
        }
        count
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn swap_words(&mut self, plain: &[u8], chunk: usize, words: usize, slots: usize) {
        let (seen, text, mask) = (&mut *self.seen, &plain[chunk..], (slots - 1) % SLOTS);
        let offsets = self.offsets[..words].iter().map(|&offset| offset as usize);
        for (offset, difference) in offsets.zip(&mut self.candidates[..words]) {
            let bytes = u64::from_le_bytes(text[offset..offset + 8].try_into().expect("it has eight bytes"));
            let hash = (bytes.wrapping_mul(0x9e37_79b9_7f4a_7c15 << (64 - 8 * HASHED_BYTES)) >> 48) as usize;
            let word = ((chunk + offset) << 16 | hash) as u32;
            *difference = word.wrapping_sub(std::mem::replace(&mut seen[hash & mask], word));
        }
    }

    /// Keeps the words whose whole hash was seen within the window, and returns their number.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn keep_candidates(&mut self, chunk: usize, words: usize) -> usize {
        let mut count = 0;
        for at in (0..words).step_by(LANES) {
            let differences = load(&self.candidates[at..]);
            let offsets = load(&self.offsets[at..]);
            // Hashes that differ make this far larger than the window. A place that is over 64 kB back wraps to a nearer one,
            // where the bytes will simply differ.
            let distances =
                _mm256_or_si256(_mm256_srli_epi32::<16>(differences), _mm256_slli_epi32::<16>(differences));
            let farthest =
                _mm256_min_epu32(_mm256_add_epi32(offsets, all((chunk - BEHIND).min(WINDOW))), all(WINDOW));
            let is_near = _mm256_andnot_si256(
                _mm256_cmpgt_epi32(distances, farthest),
                _mm256_cmpgt_epi32(distances, all(0)),
            );
            let kept = lane_mask(is_near) & first_lanes(words - at);
            store(&mut self.candidates[count..], compress(kept, _mm256_or_si256(differences, offsets)));
            count += kept.count_ones() as usize;
        }
        count
    }

    /// Compares the text around each candidate with the text around its earlier place. The chunks before it are `done` so far.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn compare(&mut self, plain: &[u8], chunk: usize, candidates: usize, mut done: usize) {
        let lengths = self.behind[..candidates].iter_mut().zip(&mut self.ahead[..candidates]);
        for (&candidate, (behind, ahead)) in self.candidates[..candidates].iter().zip(lengths) {
            // Where the comparison begins.
            let here = chunk - BEHIND + usize::from(candidate as u16);
            let there = here.wrapping_sub((candidate >> 16) as usize);
            let [before, first, second] = same(plain, here, there);
            *behind = (before as u32).leading_ones();
            *ahead = (first | second << BYTES).trailing_ones();
            // A match that fills its comparison is followed to its end, unless an earlier match has covered that much.
            if *ahead == AHEAD as u32 && here + COMPARED > done {
                done = follow(plain, here + COMPARED, there + COMPARED);
                *ahead = (done - here - BEHIND) as u32;
            }
        }
    }

    /// Lists each match that reaches far enough past all those before it, which end at `done`.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn list_matches(&mut self, plain: &[u8], chunk: usize, candidates: usize, done: usize) {
        let (found, mut reach, mut len) = (&mut self.found, all(done), 0);
        for at in (0..candidates).step_by(LANES) {
            let (candidate, ahead) = (load(&self.candidates[at..]), load(&self.ahead[at..]));
            let here = _mm256_add_epi32(_mm256_and_si256(candidate, all(0xffff)), all(chunk));
            let starts = _mm256_sub_epi32(here, load(&self.behind[at..]));
            let ends = _mm256_min_epu32(_mm256_add_epi32(here, ahead), all(plain.len()));
            let ends = _mm256_and_si256(ends, _mm256_cmpgt_epi32(ahead, all(HASHED_BYTES - 1)));

            // A running maximum, first within each half.
            let mut reaches = _mm256_max_epu32(ends, _mm256_slli_si256::<4>(ends));
            reaches = _mm256_max_epu32(reaches, _mm256_slli_si256::<8>(reaches));
            let lasts = _mm256_shuffle_epi32::<0xff>(reaches);
            let halves = _mm256_max_epu32(reach, _mm256_permute2x128_si256::<0x08>(lasts, lasts));
            let before = _mm256_max_epu32(halves, _mm256_slli_si256::<4>(reaches));
            reach = _mm256_max_epu32(
                _mm256_max_epu32(reach, lasts),
                _mm256_permute2x128_si256::<0x01>(lasts, lasts),
            );

            let gains = _mm256_cmpgt_epi32(_mm256_sub_epi32(ends, before), all(LEAST_GAIN - 1));
            let kept = lane_mask(gains) & first_lanes(candidates - at);
            len = found.put(len, kept, [starts, ends, _mm256_srli_epi32::<16>(candidate)]);
        }
        (found.len, found.ends[0]) = (len, done as u32);
    }
}

impl Matches {
    fn new() -> Self {
        Self { len: 0, starts: zeroed(), ends: zeroed(), distances: zeroed() }
    }

    /// Stores the matches of the `kept` lanes after the first `len`, and returns how many there then are.
    #[inline]
    #[target_feature(enable = "avx2,popcnt")]
    fn put(&mut self, len: usize, kept: u8, [starts, ends, distances]: [__m256i; 3]) -> usize {
        store(&mut self.starts[len + 1..], compress(kept, starts));
        store(&mut self.ends[len + 1..], compress(kept, ends));
        store(&mut self.distances[len + 1..], compress(kept, distances));
        len + kept.count_ones() as usize
    }

    /// Leaves out the matches whose two neighbours cover what they do.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn keep_needed(&mut self, needed: &mut Self) {
        let (mut len, mut was_needless) = (0, 0);
        // The last match has no neighbour after it.
        self.starts[self.len + 1] = i32::MAX as u32;
        for at in (0..self.len).step_by(LANES) {
            let (starts, ends) = (load(&self.starts[at + 1..]), load(&self.ends[at + 1..]));
            let covered = _mm256_add_epi32(_mm256_max_epu32(starts, load(&self.ends[at..])), all(SLACK + 1));
            let needless = lane_mask(_mm256_cmpgt_epi32(covered, load(&self.starts[at + 2..])));
            // Of two such matches in a row, the second may be needed once the first has gone.
            let dropped = needless & !(needless << 1 | was_needless);
            let kept = first_lanes(self.len - at) & !dropped;
            len = needed.put(len, kept, [starts, ends, load(&self.distances[at + 1..])]);
            was_needless = needless >> (LANES - 1);
        }
        (needed.len, needed.ends[0]) = (len, self.ends[0]);
    }

    /// Appends the matches, each starting no sooner than the one before it ends, and the literals between them.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    fn spell<'a>(&self, plain: &[u8], mut tokens: Tokens<'a>) -> Tokens<'a> {
        for at in (0..self.len).step_by(LANES) {
            let (done, distances) = (load(&self.ends[at..]), load(&self.distances[at + 1..]));
            let starts = _mm256_max_epu32(load(&self.starts[at + 1..]), done);
            let lengths = _mm256_sub_epi32(load(&self.ends[at + 1..]), starts);
            let (mut literals, mut spelled) = ([0u32; LANES], [[0u64; 4]; 2]);
            store(&mut literals, _mm256_sub_epi32(starts, done));
            let [low, high] = match_tokens(lengths, distances);
            store(&mut spelled[0], low);
            store(&mut spelled[1], high);
            let long = lane_mask(_mm256_cmpgt_epi32(lengths, all(MAX_LENGTH)));
            let (done, count) = (&self.ends[at..][..LANES + 1], LANES.min(self.len - at));
            for lane in 0..count {
                let (from, literals) = (done[lane] as usize, literals[lane] as usize);
                // A UUID, and a few bytes beside it, take one copy.
                tokens.literals::<48>(&plain[from..], literals);
                if long == 0 {
                    let four = spelled.as_flattened()[lane];
                    tokens.put([0, 16, 32, 48].map(|shift| (four >> shift) as Token), 4);
                } else {
                    let length = done[lane + 1] as usize - from - literals;
                    tokens.repeat(length, self.distances[at + 1 + lane] as usize);
                }
            }
        }
        tokens
    }
}

/// What [`Tokens::repeat`] gives for each of eight matches that are not too long, in order.
#[inline]
#[target_feature(enable = "avx2")]
fn match_tokens(lengths: __m256i, distances: __m256i) -> [__m256i; 2] {
    let offsets = _mm256_sub_epi32(distances, all(1));
    // A float's exponent is its logarithm, plus 127.
    let float = _mm256_castps_si256(_mm256_cvtepi32_ps(_mm256_or_si256(offsets, all(2))));
    let extra_bits = _mm256_sub_epi32(_mm256_srli_epi32::<23>(float), all(128));
    let symbols =
        _mm256_add_epi32(_mm256_slli_epi32::<1>(extra_bits), _mm256_srlv_epi32(offsets, extra_bits));
    let marked = |bits| {
        let mark = _mm256_sllv_epi32(all(1), bits);
        _mm256_or_si256(_mm256_and_si256(offsets, _mm256_sub_epi32(mark, all(1))), mark)
    };
    let half = _mm256_srli_epi32::<1>(extra_bits);
    let pair = |low, high, firsts| {
        _mm256_add_epi32(_mm256_or_si256(low, _mm256_slli_epi32::<16>(high)), all(firsts))
    };
    let heads = pair(lengths, symbols, FIRST_DISTANCE << 16 | (FIRST_LENGTH - 3));
    let extras =
        pair(marked(half), _mm256_srlv_epi32(marked(extra_bits), half), FIRST_BITS << 16 | FIRST_BITS);
    let (low, high) = (_mm256_unpacklo_epi32(heads, extras), _mm256_unpackhi_epi32(heads, extras));
    [_mm256_permute2x128_si256::<0x20>(low, high), _mm256_permute2x128_si256::<0x31>(low, high)]
}

/// The portable writer, with shifts that take one instruction.
#[inline(never)]
#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
fn write<'a>(tokens: &[Token], output: &'a mut [u8]) -> &'a [u8] {
    code::write_block(tokens, Effort::Quick, output)
}

/// Where a match ends that has reached these two places. That may be past the end of `plain`.
#[inline(never)]
#[target_feature(enable = "avx2,bmi1")]
fn follow(plain: &[u8], mut here: usize, mut there: usize) -> usize {
    while here < plain.len() {
        let [low, high, _] = same(plain, here, there);
        let len = (low | high << BYTES).trailing_ones() as usize;
        (here, there) = (here + len, there + len);
        if len < 2 * BYTES {
            break;
        }
    }
    here
}

/// For each of three vectors from two places on, a bit for each byte that is the same at both. The text is taken to go on with zeros.
#[inline]
#[target_feature(enable = "avx2")]
fn same(plain: &[u8], here: usize, there: usize) -> [u64; 3] {
    let (own, other) = (load_three(plain, here), load_three(plain, there));
    let vector = |at: usize| byte_mask(_mm256_cmpeq_epi8(own[at], other[at]));
    [vector(0), vector(1), vector(2)]
}

/// Moves the `kept` lanes to the front.
#[inline]
#[target_feature(enable = "avx2")]
fn compress(kept: u8, lanes: __m256i) -> __m256i {
    let order = _mm_cvtsi64_si128(i64::from_le_bytes(SET_BITS[usize::from(kept)]));
    _mm256_permutevar8x32_epi32(lanes, _mm256_cvtepu8_epi32(order))
}

#[inline]
#[target_feature(enable = "avx2")]
fn byte_mask(bytes: __m256i) -> u64 {
    _mm256_movemask_epi8(bytes).cast_unsigned().into()
}

#[inline]
#[target_feature(enable = "avx2")]
fn lane_mask(lanes: __m256i) -> u8 {
    _mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as u8
}

/// The mask of as many lanes as there are items left.
#[inline(always)]
fn first_lanes(left: usize) -> u8 {
    ((1u32 << left.min(LANES)) - 1) as u8
}

#[inline]
#[target_feature(enable = "avx2")]
fn all(value: usize) -> __m256i {
    _mm256_set1_epi32(value as i32)
}
