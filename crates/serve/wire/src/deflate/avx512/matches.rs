//! Finds the repeats in a block.
//!
//! Like the [portable matcher](crate::deflate::matches), it looks up only the starts of words. That one asks at each word
//! whether there is a match, and the processor often guesses the answer wrong. This one makes several passes over a chunk
//! of text, each of which shortens a list, and branches on the text only for a long match:
//!
//! 1. List the words, each with its hash.
//! 2. Swap each word with the latest one that had its slot. A word whose whole hash was seen is a candidate.
//! 3. Compare 64 bytes around each candidate with those around its earlier place.
//! 4. List the matches that reach farther than all those before them.
//!
//! Two last passes over the block's matches drop those that are needless, and cut the others so that none overlap.

use std::arch::x86_64::*;

use crate::deflate::matches::WINDOW;
use crate::deflate::tokens::{MAX_BLOCK_BYTES, MAX_LENGTH, MIN_LENGTH};
use crate::deflate::zeroed;
use crate::vector::{BYTES, LANES, bytes, load, load_padded, store};

const HASHED_BYTES: usize = 6;
const SLOTS: usize = 1 << 13;
/// One vector holds the byte before a stride, and the hashed bytes of a word that starts at the stride's last byte.
const STRIDE: usize = BYTES - HASHED_BYTES;
/// A chunk's text and lists stay in the first-level cache.
const CHUNK_STRIDES: usize = 64;
/// Only the first 16 words of a stride are looked up. The last store of a list may overrun it by a vector.
const LIST_LEN: usize = (CHUNK_STRIDES + 1) * LANES;
/// One comparison covers this many bytes before the start of a word, and the rest of a vector from there on.
const BEHIND: usize = 20;
/// A match must end this far past those before it.
const LEAST_GAIN: usize = 4;
/// A match is dropped if that leaves at most this many bytes to be literals.
const SLACK: usize = 2;
/// The most matches that a block can have, and room for a vector after the last.
const CAPACITY: usize = MAX_BLOCK_BYTES / MIN_LENGTH + LANES + 1;

/// A block's matches in order. Match `n` covers `starts[n]..ends[n]` of the piece.
pub struct Matches {
    pub len: usize,
    pub starts: Box<[u32; CAPACITY]>,
    pub ends: Box<[u32; CAPACITY]>,
    pub distances: Box<[u32; CAPACITY]>,
}

/// A word is the low 16 bits of its place, above 16 bits of its hash.
type Word = u32;

pub struct Matcher {
    /// For each value of a hash's low bits, the latest word that had it.
    seen: Box<[Word; SLOTS]>,
    /// First a chunk's words, and then where the comparison of each candidate begins.
    words: Box<[u32; LIST_LEN]>,
    /// First the word that each one replaced in `seen`, and then where each candidate is compared with.
    earlier: Box<[u32; LIST_LEN]>,
    /// For each candidate, the result of its comparison.
    differences: Box<[u64; LIST_LEN]>,
    /// These may overlap, and be of any length. Their ends rise.
    matches: Matches,
    /// The same matches as they are written.
    cut: Matches,
}

impl Matcher {
    pub fn new() -> Self {
        let (matches, cut) = (Matches::new(), Matches::new());
        Self { seen: zeroed(), words: zeroed(), earlier: zeroed(), differences: zeroed(), matches, cut }
    }

    /// Searches one block, which is `plain` from `start` on. The blocks of a piece come in order.
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn find(&mut self, plain: &[u8], start: usize) -> &Matches {
        if start == 0 {
            self.seen.fill(0);
        }
        self.matches.len = 0;
        let mut reach = start;
        for chunk in (start.max(BEHIND)..plain.len()).step_by(CHUNK_STRIDES * STRIDE) {
            let words = self.list_words(plain, chunk);
            for (word, earlier) in self.words[..words].iter().zip(&mut self.earlier[..words]) {
                *earlier = std::mem::replace(&mut self.seen[*word as usize % SLOTS], *word);
            }
            let candidates = self.keep_candidates(words, chunk);
            self.compare(plain, candidates);
            reach = self.list_matches(plain, candidates, reach);
        }
        self.matches.drop_needless(start);
        self.matches.cut_into(&mut self.cut, start);
        &self.cut
    }

    /// Fills `words` for the chunk that starts at this place, and returns their number.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn list_words(&mut self, plain: &[u8], chunk: usize) -> usize {
        const IN_STRIDE: u64 = ((1 << STRIDE) - 1) << 1;
        let (words, mut count) = (&mut *self.words, 0);
        let (mut first, end) = (chunk, (plain.len() - HASHED_BYTES).min(chunk + CHUNK_STRIDES * STRIDE));
        while first < end {
            let text = load_padded(plain, first - 1);
            // A word starts after a space, a quote, a comma or a control byte. So does each character of three bytes or more,
            // since the scripts that have them often have no spaces.
            let breaks = _mm512_cmple_epu8_mask(text, _mm512_set1_epi8(b',' as i8));
            let characters = _mm512_cmpge_epu8_mask(text, _mm512_set1_epi8(0xe0u8 as i8));
            let mut starts = (breaks << 1 & !breaks | characters) & IN_STRIDE;
            if starts == 0 {
                // Text with no words is looked up where its own bytes say, so that a repeat is looked up at the same places.
                starts = _mm512_testn_epi8_mask(text, _mm512_set1_epi8(7)) & IN_STRIDE | 2;
            }
            let starts = _bzhi_u64(starts, (end - first + 1).min(BYTES) as u32);
            let offsets = _mm512_maskz_compress_epi8(starts, bytes!(|at| at));
            let offsets = _mm512_permutexvar_epi8(bytes!(|at| at / 4), offsets);
            let head = _mm512_permutexvar_epi8(_mm512_add_epi8(offsets, bytes!(|at| at % 4)), text);
            let tail = _mm512_permutexvar_epi8(_mm512_add_epi8(offsets, bytes!(|at| 4 + at % 2)), text);
            let mixed = _mm512_add_epi32(head, _mm512_madd_epi16(tail, _mm512_set1_epi32(0x6b43_7a35)));
            let hashes = _mm512_mullo_epi32(mixed, _mm512_set1_epi32(0x9e37_79b1u32 as i32));
            let places =
                _mm512_add_epi32(_mm512_srli_epi32::<24>(offsets), _mm512_set1_epi32(first as i32 - 1));
            store(&mut words[count..], _mm512_shrdi_epi32::<16>(hashes, places));
            count += LANES.min(starts.count_ones() as usize);
            first += STRIDE;
        }
        count
    }

    /// Keeps the words whose whole hash was seen within the window, as pairs of places to compare. Returns their number.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn keep_candidates(&mut self, words: usize, chunk: usize) -> usize {
        let mut count = 0;
        for at in (0..words).step_by(LANES) {
            let (word, earlier) = (load(&self.words[at..]), load(&self.earlier[at..]));
            // Hashes that differ make this far larger than the window. A place that is over 64 kB back wraps to a nearer one,
            // where the bytes will simply differ.
            let distances = _mm512_ror_epi32::<16>(_mm512_sub_epi32(word, earlier));
            let in_chunk = _mm512_srli_epi32::<16>(_mm512_sub_epi32(word, all(chunk << 16)));
            let here = _mm512_add_epi32(in_chunk, all(chunk - BEHIND));
            let (offsets, farthest) =
                (_mm512_sub_epi32(distances, all(1)), _mm512_min_epu32(here, all(WINDOW)));
            let kept = _mm512_mask_cmplt_epu32_mask(first_lanes(words - at), offsets, farthest);
            store(&mut self.words[count..], _mm512_maskz_compress_epi32(kept, here));
            store(
                &mut self.earlier[count..],
                _mm512_maskz_compress_epi32(kept, _mm512_sub_epi32(here, distances)),
            );
            count += kept.count_ones() as usize;
        }
        count
    }

    /// Compares the text around each candidate with the text around its earlier place.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn compare(&mut self, plain: &[u8], candidates: usize) {
        let pairs = self.words[..candidates].iter().zip(&self.earlier[..candidates]);
        for ((&here, &there), differences) in pairs.zip(&mut self.differences[..candidates]) {
            *differences = compare(plain, here, there);
        }
    }

    /// Lists each match that reaches far enough past all those before it, which end at `reach` at most. Returns the new reach.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn list_matches(&mut self, plain: &[u8], candidates: usize, reach: usize) -> usize {
        let (matches, mut reach) = (&mut self.matches, all(reach));
        for at in (0..candidates).step_by(LANES) {
            let (here, there) = (load(&self.words[at..]), load(&self.earlier[at..]));
            let differences = [load(&self.differences[at..]), load(&self.differences[at + LANES / 2..])];
            let low_halves = |[a, b]: [__m512i; 2]| _mm512_permutex2var_epi32(a, bytes!(|at| at / 4 * 2), b);
            // The first difference from the word's start on ends the match, and the last one before the word starts it.
            let same_ahead = differences.map(|bits| {
                let ahead = _mm512_srli_epi64::<{ BEHIND as u32 }>(bits);
                _mm512_lzcnt_epi64(_mm512_andnot_si512(ahead, _mm512_sub_epi64(ahead, _mm512_set1_epi64(1))))
            });
            let lengths =
                _mm512_min_epu32(_mm512_sub_epi32(all(BYTES + BEHIND), low_halves(same_ahead)), all(BYTES));
            let behind = _mm512_and_si512(low_halves(differences), all((1 << BEHIND) - 1));
            let starts = _mm512_add_epi32(here, _mm512_sub_epi32(all(32), _mm512_lzcnt_epi32(behind)));
            let found = _mm512_mask_cmpge_epu32_mask(
                first_lanes(candidates - at),
                lengths,
                all(BEHIND + HASHED_BYTES),
            );
            let mut ends = _mm512_maskz_add_epi32(found, here, lengths);

            // A match that fills its comparison is followed to its end, unless an earlier match has covered that much.
            let mut long = _mm512_mask_cmpeq_epi32_mask(found, lengths, all(BYTES));
            long = _mm512_mask_cmpgt_epu32_mask(long, ends, reach);
            while long != 0 {
                let lane = long.trailing_zeros() as usize;
                let end = all(follow(plain, self.words[at + lane], self.earlier[at + lane]));
                ends = _mm512_mask_mov_epi32(ends, 1 << lane, end);
                long = _mm512_mask_cmpgt_epu32_mask(long, ends, end);
            }
            let ends = _mm512_min_epu32(ends, all(plain.len()));

            let mut reaches = _mm512_max_epu32(ends, _mm512_alignr_epi32::<15>(ends, all(0)));
            reaches = _mm512_max_epu32(reaches, _mm512_alignr_epi32::<14>(reaches, all(0)));
            reaches = _mm512_max_epu32(reaches, _mm512_alignr_epi32::<12>(reaches, all(0)));
            reaches = _mm512_max_epu32(reaches, _mm512_alignr_epi32::<8>(reaches, all(0)));
            reaches = _mm512_max_epu32(reaches, reach);
            let least_ends = _mm512_add_epi32(_mm512_alignr_epi32::<15>(reaches, reach), all(LEAST_GAIN));
            let kept = _mm512_cmpge_epu32_mask(ends, least_ends);
            matches.len = matches.put(matches.len, kept, [starts, ends, _mm512_sub_epi32(here, there)]);
            reach = _mm512_permutexvar_epi32(all(LANES - 1), reaches);
        }
        _mm512_cvtsi512_si32(reach) as u32 as usize
    }
}

impl Matches {
    fn new() -> Self {
        Self { len: 0, starts: zeroed(), ends: zeroed(), distances: zeroed() }
    }

    /// Stores the matches of the `kept` lanes from index `at` on, and returns the index after them.
    #[inline]
    #[target_feature(enable = "avx512f,popcnt")]
    fn put(&mut self, at: usize, kept: u16, [starts, ends, distances]: [__m512i; 3]) -> usize {
        store(&mut self.starts[at..], _mm512_maskz_compress_epi32(kept, starts));
        store(&mut self.ends[at..], _mm512_maskz_compress_epi32(kept, ends));
        store(&mut self.distances[at..], _mm512_maskz_compress_epi32(kept, distances));
        at + kept.count_ones() as usize
    }

    /// Drops the matches whose two neighbours cover what they do.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn drop_needless(&mut self, start: usize) {
        let (mut count, mut earlier_ends, mut was_needless) = (0, all(start), 0);
        // The last match has no neighbour after it.
        self.starts[self.len] = u32::MAX;
        for at in (0..self.len).step_by(LANES) {
            let [starts, ends, distances] =
                [&self.starts, &self.ends, &self.distances].map(|list| load(&list[at..]));
            let covered = _mm512_max_epu32(starts, _mm512_alignr_epi32::<15>(ends, earlier_ends));
            let needless =
                _mm512_cmple_epu32_mask(load(&self.starts[at + 1..]), _mm512_add_epi32(covered, all(SLACK)));
            // Of two such matches in a row, the second may be needed once the first has gone.
            let dropped = needless & !(needless << 1 | was_needless);
            count = self.put(count, first_lanes(self.len - at) & !dropped, [starts, ends, distances]);
            (earlier_ends, was_needless) = (ends, needless >> 15);
        }
        self.len = count;
    }

    /// Copies these matches to `cut`, each starting where the one before it ends, and none longer than deflate allows.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn cut_into(&self, cut: &mut Self, start: usize) {
        let (mut count, mut earlier_ends) = (0, all(start));
        for at in (0..self.len).step_by(LANES) {
            let [starts, ends, distances] =
                [&self.starts, &self.ends, &self.distances].map(|list| load(&list[at..]));
            let starts = _mm512_max_epu32(starts, _mm512_alignr_epi32::<15>(ends, earlier_ends));
            let listed = first_lanes(self.len - at);
            earlier_ends = ends;
            if _mm512_mask_cmpgt_epu32_mask(listed, _mm512_sub_epi32(ends, starts), all(MAX_LENGTH)) == 0 {
                count = cut.put(count, listed, [starts, ends, distances]);
                continue;
            }
            let mut from = [0u32; LANES];
            store(&mut from, starts);
            for (mut from, at) in from.into_iter().zip(at..self.len) {
                while self.ends[at] - from >= MIN_LENGTH as u32 {
                    let to = self.ends[at].min(from + MAX_LENGTH as u32);
                    (cut.starts[count], cut.ends[count], cut.distances[count]) =
                        (from, to, self.distances[at]);
                    (count, from) = (count + 1, to);
                }
            }
        }
        cut.len = count;
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn all(value: usize) -> __m512i {
    _mm512_set1_epi32(value as i32)
}

/// The mask of as many lanes as there are items left.
#[inline]
#[target_feature(enable = "bmi2")]
fn first_lanes(left: usize) -> u16 {
    _bzhi_u32(0xffff, left.min(LANES) as u32) as u16
}

/// One bit for each of the 64 bytes from two places on, which is set where they differ.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn compare(plain: &[u8], here: u32, there: u32) -> u64 {
    _mm512_cmpneq_epi8_mask(load_padded(plain, here as usize), load_padded(plain, there as usize))
}

/// Where a match ends that fills the comparison at these two places. That may be past the end of `plain`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,bmi1")]
fn follow(plain: &[u8], here: u32, there: u32) -> usize {
    let (mut len, mut same) = (BYTES as u32, BYTES as u32);
    while same == BYTES as u32 && ((here + len) as usize) < plain.len() {
        same = compare(plain, here + len, there + len).trailing_zeros();
        len += same;
    }
    (here + len) as usize
}
