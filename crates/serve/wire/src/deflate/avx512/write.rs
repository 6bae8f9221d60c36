//! Writes a block's literals and matches in a Huffman code.
//!
//! It first lays them out as a list of tokens of at most 12 bits each, and then packs 64 tokens at a time. A token has a
//! low byte and a high byte, which are kept in two arrays. A literal is its own low byte, with a high byte of zero, so a
//! run of literals is one copy. A match is cut into tokens whose high bytes hold a number of bits above the top four bits.

use std::arch::x86_64::*;

use super::matches::Matches;
use crate::deflate::bits::Bits;
use crate::deflate::huffman::Code;
use crate::deflate::tokens::{MAX_BLOCK_BYTES, MAX_LENGTH};
use crate::deflate::zeroed;
use crate::vector::{BYTES, LANES, bytes, load, load_padded, store};

/// The longest code that a token can hold.
pub const MAX_CODE_BITS: u8 = 12;
const _: () = assert!(crate::deflate::code::READY_CODE_BITS <= MAX_CODE_BITS);
/// A match has at most four tokens, and at least as many bytes. A copy may overrun the list by a vector.
const CAPACITY: usize = MAX_BLOCK_BYTES + 2 * BYTES;

/// A block's code, in the form that vectors look things up in.
pub struct Tables {
    /// The low and the high byte of each literal's token.
    literals: [[u8; 256]; 2],
    /// For each symbol, its number of bits above its 16 bits of code.
    lengths: [u32; 32],
    distances: [u32; 32],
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

pub struct Writer {
    low: Box<[u8; CAPACITY]>,
    /// Packing leaves it all zeros, as the next block needs it.
    high: Box<[u8; CAPACITY]>,
    /// Whether a block was begun and not packed. A thread's encoder outlives a panic, which must not spoil the next stream.
    is_dirty: bool,
}

impl Writer {
    pub fn new() -> Self {
        Self { low: zeroed(), high: zeroed(), is_dirty: false }
    }

    /// Writes the block that is `plain` from `start` on.
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn write(&mut self, plain: &[u8], start: usize, matches: &Matches, tables: &Tables, out: &mut Bits) {
        if std::mem::replace(&mut self.is_dirty, true) {
            self.high.fill(0);
        }
        let count = self.lay_out(plain, start, matches, tables);
        self.pack(count, tables, out);
        self.is_dirty = false;
    }

    /// Fills the list of tokens, and returns their number.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn lay_out(&mut self, plain: &[u8], mut done: usize, matches: &Matches, tables: &Tables) -> usize {
        let (low, high, mut count) = (&mut *self.low, &mut *self.high, 0);
        for first in (0..matches.len).step_by(LANES) {
            let [starts, ends, distances] =
                [&matches.starts, &matches.ends, &matches.distances].map(|list| &list[first..first + LANES]);
            let [lows, highs, counts] =
                match_tokens(_mm512_sub_epi32(load(ends), load(starts)), load(distances), tables);
            for lane in 0..LANES.min(matches.len - first) {
                let literals = starts[lane] as usize - done;
                store(&mut low[count..count + BYTES], load_padded(plain, done));
                if literals > BYTES {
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
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn pack(&mut self, count: usize, tables: &Tables, out: &mut Bits) {
        let quarters =
            |table: &[u8; 256]| [load(table), load(&table[64..]), load(&table[128..]), load(&table[192..])];
        let (low_table, high_table) = (quarters(&tables.literals[0]), quarters(&tables.literals[1]));
        let (output, partial, partial_bits) = out.unwritten();
        let mut packer = Packer {
            output,
            written: 0,
            partials: _mm512_set1_epi64(partial as i64),
            bits: _mm512_set1_epi64(partial_bits.into()),
        };
        for at in (0..count).step_by(BYTES) {
            let (low, high) = (load(&self.low[at..]), load(&self.high[at..]));
            store(&mut self.high[at..], _mm512_setzero_si512());
            let listed = _bzhi_u64(u64::MAX, (count - at).min(BYTES) as u32);
            let (literals, not_ascii) = (_mm512_testn_epi8_mask(high, high), _mm512_movepi8_mask(low));
            let spell = |[a, b, c, d]: [__m512i; 4], of_matches| {
                let (ascii, others) =
                    (_mm512_permutex2var_epi8(a, low, b), _mm512_permutex2var_epi8(c, low, d));
                let all = _mm512_mask_blend_epi8(
                    literals,
                    of_matches,
                    _mm512_mask_blend_epi8(not_ascii, ascii, others),
                );
                // Unpacking interleaves within each 16 bytes, so this puts the tokens in the order that it needs.
                _mm512_permutexvar_epi64(
                    _mm512_setr_epi64(0, 4, 1, 5, 2, 6, 3, 7),
                    _mm512_maskz_mov_epi8(listed, all),
                )
            };
            let (low, high) = (spell(low_table, low), spell(high_table, high));
            packer.put(_mm512_unpacklo_epi8(low, high));
            packer.put(_mm512_unpackhi_epi8(low, high));
        }
        let last =
            |vector| _mm_cvtsi128_si64(_mm512_castsi512_si128(_mm512_alignr_epi64::<7>(vector, vector)));
        let (written, partial, partial_bits) = (packer.written, last(packer.partials), last(packer.bits) % 8);
        out.advance(written, partial as u64, partial_bits as u32);
    }
}

/// Spells 16 matches. For each, returns the low bytes of its tokens, their high bytes, and their number.
#[inline]
#[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
fn match_tokens(lengths: __m512i, distances: __m512i, tables: &Tables) -> [[u32; LANES]; 3] {
    let all = |value: i32| _mm512_set1_epi32(value);
    // Each doubling of a length has four symbols, and each of a distance two (RFC 1951, section 3.2.5).
    let symbols = |excess, log_symbols: i32| {
        let zeros = _mm512_lzcnt_epi32(_mm512_or_si512(excess, all(1 << log_symbols)));
        let extra_bits = _mm512_sub_epi32(all(31 - log_symbols), zeros);
        let first = _mm512_sllv_epi32(extra_bits, all(log_symbols));
        (_mm512_add_epi32(first, _mm512_srlv_epi32(excess, extra_bits)), extra_bits)
    };
    let spell = |table: &[u32; 32], excess, (symbols, extra_bits)| {
        let codes = _mm512_permutex2var_epi32(load(table), symbols, load(&table[LANES..]));
        let (code, bits) = (_mm512_and_si512(codes, all(0xffff)), _mm512_srli_epi32::<16>(codes));
        let extra = _mm512_andnot_si512(_mm512_sllv_epi32(all(-1), extra_bits), excess);
        (_mm512_or_si512(code, _mm512_sllv_epi32(extra, bits)), _mm512_add_epi32(bits, extra_bits))
    };
    let (excess, offsets) = (_mm512_sub_epi32(lengths, all(3)), _mm512_sub_epi32(distances, all(1)));
    // The longest match has a symbol of its own, with no extra bits.
    let (usual, (symbol, extra_bits)) =
        (_mm512_cmpneq_epi32_mask(lengths, all(MAX_LENGTH as i32)), symbols(excess, 2));
    let symbol = (_mm512_mask_mov_epi32(all(28), usual, symbol), _mm512_maskz_mov_epi32(usual, extra_bits));
    let (length, length_bits) = spell(&tables.lengths, excess, symbol);
    let (distance, distance_bits) = spell(&tables.distances, offsets, symbols(offsets, 1));

    // Together they have up to 42 bits: 24 for the first two tokens, and the rest for the other two.
    let first_two = _mm512_or_si512(length, _mm512_sllv_epi32(distance, length_bits));
    let last_two = _mm512_srlv_epi32(distance, _mm512_sub_epi32(all(24), length_bits));
    // For each of the four tokens, takes the eight bits that start so far into its pair.
    let pick = |[a, b]: [i32; 2]| {
        let shifts =
            _mm512_set1_epi64(i64::from((a | b << 8) * 0x1_0001) * 0x1_0000_0001 + (0x2020_2020 << 32));
        let bytes = |bits| _mm512_multishift_epi64_epi8(shifts, bits);
        _mm512_mask_blend_epi16(0xaaaa_aaaa, bytes(first_two), bytes(last_two))
    };
    let bits = _mm512_shuffle_epi8(_mm512_add_epi32(length_bits, distance_bits), bytes!(|at| (at % 16) & !3));
    let bits = _mm512_min_epu8(_mm512_subs_epu8(bits, bytes!(|at| at % 4 * 12)), _mm512_set1_epi8(12));
    let highs =
        _mm512_or_si512(_mm512_slli_epi32::<4>(bits), _mm512_and_si512(pick([8, 20]), _mm512_set1_epi8(15)));
    let counts = _mm512_sub_epi32(all(4), _mm512_srli_epi32::<3>(_mm512_lzcnt_epi32(highs)));

    let mut lists = [[0; LANES]; 3];
    store(&mut lists[0], pick([0, 12]));
    store(&mut lists[1], highs);
    store(&mut lists[2], counts);
    lists
}

/// Packs tokens into bytes, the lowest bit first.
struct Packer<'a> {
    output: &'a mut [u8],
    written: usize,
    /// The last lane holds the bits that do not fill a byte yet.
    partials: __m512i,
    /// The lowest three bits of each lane hold their number.
    bits: __m512i,
}

impl Packer<'_> {
    /// Appends 32 tokens, each of which is its number of bits above 12 bits of value.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
    fn put(&mut self, tokens: __m512i) {
        let all = |value: i64| _mm512_set1_epi64(value);
        // Join neighbours twice, so that each of eight lanes has four tokens, and at most 48 bits.
        let (values, bits) =
            (_mm512_and_si512(tokens, _mm512_set1_epi16(0xfff)), _mm512_srli_epi16::<12>(tokens));
        let first = |pairs| _mm512_and_si512(pairs, _mm512_set1_epi32(0xffff));
        let values =
            _mm512_or_si512(first(values), _mm512_sllv_epi32(_mm512_srli_epi32::<16>(values), first(bits)));
        let first = |pairs| _mm512_and_si512(pairs, all(0xffff_ffff));
        let sum = |bytes| _mm512_sad_epu8(bytes, _mm512_setzero_si512());
        let values = _mm512_or_si512(
            first(values),
            _mm512_sllv_epi64(_mm512_srli_epi64::<32>(values), sum(first(bits))),
        );
        let bits = sum(bits);

        // Shift each lane to its place within a byte, which the lengths of the lanes before it decide.
        const EARLIER_LANES: u64 = 0x7f3f_1f0f_0703_0100;
        let before = sum(_mm512_maskz_permutexvar_epi8(EARLIER_LANES, bytes!(|at| at % 8 * 8), bits));
        let shifts = _mm512_and_si512(_mm512_add_epi64(before, self.bits), all(7));
        let (values, bits) = (_mm512_sllv_epi64(values, shifts), _mm512_add_epi64(bits, shifts));
        self.bits = _mm512_permutexvar_epi64(all(7), bits);

        // Each lane hands the bits after its last whole byte to the next lane.
        let (whole_bits, earlier) = (_mm512_andnot_si512(all(7), bits), self.partials);
        let with_partials = |partials| _mm512_or_si512(values, _mm512_alignr_epi64::<7>(partials, earlier));
        self.partials = _mm512_srlv_epi64(values, whole_bits);
        if _mm512_testn_epi64_mask(whole_bits, whole_bits) != 0 {
            // A lane that fills no byte must also hand on what it was handed.
            (0..8).for_each(|_| self.partials = _mm512_srlv_epi64(with_partials(self.partials), whole_bits));
        }
        let whole_bits = _mm512_shuffle_epi8(whole_bits, bytes!(|at| at & 8));
        let whole = _mm512_cmplt_epu8_mask(bytes!(|at| at % 8 * 8), whole_bits);
        store(
            &mut self.output[self.written..],
            _mm512_maskz_compress_epi8(whole, with_partials(self.partials)),
        );
        self.written += whole.count_ones() as usize;
    }
}
