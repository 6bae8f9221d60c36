//! Lays a block out as [tokens](crate::deflate::vectors::tokens), and packs 32 of them at a time.

use std::arch::x86_64::*;

use super::{BYTES, LANES, all, byte_mask};
use crate::deflate::bits::Bits;
use crate::deflate::tokens::MAX_LENGTH;
use crate::deflate::vectors::Matches;
use crate::deflate::vectors::tokens::{Tables, Tokens};
use crate::vector::{load_256 as load, load_three_256 as load_three, store_256 as store};

/// A constant whose byte number `$at` is `$byte`.
macro_rules! bytes {
    (|$at:ident| $byte:expr) => {
        load(&crate::vector::byte_array!(|$at| $byte))
    };
}

/// So many tokens are joined into words before those are written.
const BATCH: usize = 512;

impl Tokens {
    /// Fills the list of tokens, and returns their number.
    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn lay_out_avx2(
        &mut self,
        plain: &[u8],
        mut done: usize,
        matches: &Matches,
        tables: &Tables,
    ) -> usize {
        let (low, high, mut count) = (&mut *self.low, &mut *self.high, 0);
        for first in (0..matches.len).step_by(LANES) {
            let [starts, ends, distances] =
                [&matches.starts, &matches.ends, &matches.distances].map(|list| &list[first..first + LANES]);
            let [lows, highs, counts] =
                match_tokens(_mm256_sub_epi32(load(ends), load(starts)), load(distances), tables);
            for lane in 0..LANES.min(matches.len - first) {
                let (literals, [text, more, _]) = (starts[lane] as usize - done, load_three(plain, done));
                let room = &mut low[count..count + 2 * BYTES];
                store(room, text);
                store(&mut room[BYTES..], more);
                if literals > 2 * BYTES {
                    std::hint::cold_path();
                    low[count..][..literals].copy_from_slice(&plain[done..][..literals]);
                }
                count += literals;
                low[count..count + 4].copy_from_slice(&lows[lane].to_le_bytes());
                high[count..count + 4].copy_from_slice(&highs[lane].to_le_bytes());
                (count, done) = (count + counts[lane] as usize, ends[lane] as usize);
            }
        }
        let rest = &plain[done..];
        low[count..][..rest.len()].copy_from_slice(rest);
        count + rest.len()
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn pack_avx2(&mut self, count: usize, tables: &Tables, out: &mut Bits) {
        let (ascii, others) = (Rows::of(tables, 0), Rows::of(tables, 0x80));
        let (mut values, mut lengths) = ([0; BATCH / 4], [0; BATCH / 4]);
        for first in (0..count).step_by(BATCH) {
            let end = count.min(first + BATCH);
            let words = values.as_chunks_mut::<8>().0.iter_mut().zip(lengths.as_chunks_mut::<8>().0);
            for (at, (values, lengths)) in (first..end).step_by(BYTES).zip(words) {
                let (low, high) = (load(&self.low[at..at + BYTES]), load(&self.high[at..at + BYTES]));
                store(&mut self.high[at..at + BYTES], _mm256_setzero_si256());
                let literals = _mm256_cmpeq_epi8(high, _mm256_setzero_si256());
                // Setting the top bit makes a lookup give zero, for a match's token and for any past the last.
                let listed =
                    _mm256_cmpgt_epi8(_mm256_set1_epi8((end - at).min(BYTES) as i8), bytes!(|at| at));
                let wanted = _mm256_and_si256(literals, listed);
                let unwanted = _mm256_xor_si256(wanted, _mm256_set1_epi8(-1));
                let mut halves =
                    ascii.spell(_mm256_or_si256(low, unwanted), [_mm256_andnot_si256(literals, low), high]);
                if byte_mask(_mm256_and_si256(low, wanted)) != 0 {
                    halves = others.spell(
                        _mm256_or_si256(_mm256_xor_si256(low, _mm256_set1_epi8(-128)), unwanted),
                        halves,
                    );
                }
                // Unpacking interleaves within each 16 bytes, so this puts the tokens in the order that it needs.
                let (low, high) = (
                    _mm256_permute4x64_epi64::<0xd8>(halves[0]),
                    _mm256_permute4x64_epi64::<0xd8>(halves[1]),
                );
                join(_mm256_unpacklo_epi8(low, high), values, lengths);
                join(_mm256_unpackhi_epi8(low, high), &mut values[4..], &mut lengths[4..]);
            }
            let words = (end - first).div_ceil(4);
            put_words(&values[..words], &lengths[..words], out);
        }
    }
}

/// Appends a batch's words of at most 48 bits. It is [`Bits::put`], with the room checked once.
#[inline(never)]
#[target_feature(enable = "bmi1,bmi2")]
fn put_words(values: &[u64], lengths: &[u64], out: &mut Bits) {
    const ROOM: usize = 2 * BATCH;
    let (output, mut partial, partial_bits) = out.unwritten();
    let (room, mut written, mut bits) = (&mut output[..ROOM + 8], 0, u64::from(partial_bits));
    for (value, length) in values.iter().zip(lengths) {
        let word = partial | value.wrapping_shl(bits as u32);
        room[written % ROOM..][..8].copy_from_slice(&word.to_le_bytes());
        bits += length;
        (written, partial, bits) =
            (written + bits as usize / 8, word.wrapping_shr(bits as u32 & !7), bits % 8);
    }
    out.advance(written, partial, bits as u32);
}

/// The low and the high bytes of 128 literals' tokens, in rows of 16, since one instruction looks among no more. Each row is
/// stored as its difference from the one before, so that a literal's token is the sum of the rows up to its own.
struct Rows([[__m256i; 2]; 8]);

impl Rows {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn of(tables: &Tables, first: usize) -> Self {
        let mut rows = [[_mm256_setzero_si256(); 2]; 8];
        for (half, table) in tables.literals.iter().enumerate() {
            let mut before = _mm256_setzero_si256();
            for (pair, at) in rows.as_chunks_mut::<2>().0.iter_mut().zip((first..).step_by(BYTES)) {
                let both = load(&table[at..]);
                let (even, odd) =
                    (_mm256_permute4x64_epi64::<0x44>(both), _mm256_permute4x64_epi64::<0xee>(both));
                (pair[0][half], pair[1][half], before) =
                    (_mm256_xor_si256(even, before), _mm256_xor_si256(odd, even), odd);
            }
        }
        Self(rows)
    }

    /// Adds the tokens of those bytes that are not negative to `halves`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn spell(&self, mut bytes: __m256i, [mut low, mut high]: [__m256i; 2]) -> [__m256i; 2] {
        for [lows, highs] in self.0 {
            low = _mm256_xor_si256(low, _mm256_shuffle_epi8(lows, bytes));
            high = _mm256_xor_si256(high, _mm256_shuffle_epi8(highs, bytes));
            bytes = _mm256_subs_epi8(bytes, _mm256_set1_epi8(16));
        }
        [low, high]
    }
}

/// Joins 16 tokens, each of which is its number of bits above 12 bits of value, into four words.
#[inline]
#[target_feature(enable = "avx2")]
fn join(tokens: __m256i, words: &mut [u64], lengths: &mut [u64]) {
    let (values, bits) =
        (_mm256_and_si256(tokens, _mm256_set1_epi16(0xfff)), _mm256_srli_epi16::<12>(tokens));
    let first = |pairs| _mm256_and_si256(pairs, all(0xffff));
    let values =
        _mm256_or_si256(first(values), _mm256_sllv_epi32(_mm256_srli_epi32::<16>(values), first(bits)));
    let first = |pairs| _mm256_and_si256(pairs, _mm256_set1_epi64x(0xffff_ffff));
    let sum = |bytes| _mm256_sad_epu8(bytes, _mm256_setzero_si256());
    let values =
        _mm256_or_si256(first(values), _mm256_sllv_epi64(_mm256_srli_epi64::<32>(values), sum(first(bits))));
    store(words, values);
    store(lengths, sum(bits));
}

/// Spells eight matches. For each, returns the low bytes of its tokens, their high bytes, and their number.
#[inline]
#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
fn match_tokens(lengths: __m256i, distances: __m256i, tables: &Tables) -> [[u32; LANES]; 3] {
    // Each doubling of a length has four symbols, and each of a distance two (RFC 1951, section 3.2.5).
    let symbols = |excess, log_symbols: usize| {
        // A float's exponent is its logarithm, plus 127.
        let float = _mm256_castps_si256(_mm256_cvtepi32_ps(_mm256_or_si256(excess, all(1 << log_symbols))));
        let extra_bits = _mm256_sub_epi32(_mm256_srli_epi32::<23>(float), all(127 + log_symbols));
        let first = _mm256_sllv_epi32(extra_bits, all(log_symbols));
        (_mm256_add_epi32(first, _mm256_srlv_epi32(excess, extra_bits)), extra_bits)
    };
    let spell = |table: &[u32; 32], excess, (symbols, extra_bits)| {
        let quarter =
            |at: usize| _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(load(&table[at * LANES..]), symbols));
        let (is_odd, is_upper) = (_mm256_slli_epi32::<28>(symbols), _mm256_slli_epi32::<27>(symbols));
        let half = |at| _mm256_blendv_ps(quarter(at), quarter(at + 1), _mm256_castsi256_ps(is_odd));
        let codes = _mm256_castps_si256(_mm256_blendv_ps(half(0), half(2), _mm256_castsi256_ps(is_upper)));
        let (code, bits) = (_mm256_and_si256(codes, all(0xffff)), _mm256_srli_epi32::<16>(codes));
        let extra = _mm256_andnot_si256(_mm256_sllv_epi32(_mm256_set1_epi32(-1), extra_bits), excess);
        (_mm256_or_si256(code, _mm256_sllv_epi32(extra, bits)), _mm256_add_epi32(bits, extra_bits))
    };
    let (excess, offsets) = (_mm256_sub_epi32(lengths, all(3)), _mm256_sub_epi32(distances, all(1)));
    // The longest match has the next symbol, with no extra bits.
    let (longest, (symbol, extra_bits)) = (_mm256_cmpeq_epi32(lengths, all(MAX_LENGTH)), symbols(excess, 2));
    let symbol = (_mm256_sub_epi32(symbol, longest), _mm256_andnot_si256(longest, extra_bits));
    let (length, length_bits) = spell(&tables.lengths, excess, symbol);
    let (distance, distance_bits) = spell(&tables.distances, offsets, symbols(offsets, 1));

    // Together they have up to 42 bits: 24 for the first two tokens, and the rest for the other two.
    let spread = |two| {
        _mm256_or_si256(
            _mm256_and_si256(two, all(0xfff)),
            _mm256_and_si256(_mm256_slli_epi32::<4>(two), all(0xfff << 16)),
        )
    };
    let first_two = spread(_mm256_or_si256(length, _mm256_sllv_epi32(distance, length_bits)));
    let last_two = spread(_mm256_srlv_epi32(distance, _mm256_sub_epi32(all(24), length_bits)));
    let pick = |sources| {
        _mm256_blend_epi16::<0xaa>(
            _mm256_shuffle_epi8(first_two, sources),
            _mm256_shuffle_epi8(last_two, sources),
        )
    };
    let total = _mm256_add_epi32(length_bits, distance_bits);
    let bits = _mm256_shuffle_epi8(total, bytes!(|at| at % 16 / 4 * 4));
    let bits = _mm256_min_epu8(_mm256_subs_epu8(bits, bytes!(|at| at % 4 * 12)), _mm256_set1_epi8(12));
    let highs =
        _mm256_or_si256(_mm256_slli_epi32::<4>(bits), pick(bytes!(|at| at % 16 / 4 * 4 + at % 2 * 2 + 1)));

    let mut lists = [[0; LANES]; 3];
    store(&mut lists[0], pick(bytes!(|at| at % 16 / 4 * 4 + at % 2 * 2)));
    store(&mut lists[1], highs);
    // This divides by 12, and rounds up.
    store(&mut lists[2], _mm256_mulhi_epu16(_mm256_add_epi32(total, all(11)), all((1 << 16) / 12 + 1)));
    lists
}
