//! A deflate (RFC 1951) encoder that is built for speed on short runs of JSON.
//!
//! Most lines of a download go to one tablet only, so compressing them is the largest cost of serving. General
//! encoders spend most of theirs on hash chains, on a sliding window and on resetting both. This one sees its
//! whole input, tries one candidate for each word, and has 16 kB of state to clear.
//!
//! It works a block at a time, in two passes: find the [`matches`], then write the [`tokens`] in a Huffman [`code`]
//! that suits them. For a slow link, a search for the [`cheapest`] tokens replaces the first pass. A processor that has AVX2 does the
//! first quick pass with vectors, and one that has AVX-512 both. On one machine, the output depends on nothing but the input and the effort.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod bits;
mod cheapest;
mod code;
mod huffman;
mod matches;
mod tokens;

use self::cheapest::Search;
use self::matches::Matcher;
pub use self::tokens::MAX_BLOCK_BYTES;
use self::tokens::Tokens;
use crate::Effort;

pub struct Deflater {
    quick: Quick,
    tokens: Box<tokens::Buffer>,
    /// Room for one compressed block. A token takes at most 15 bits for each byte that it stands for, and a block's
    /// header under 600 bytes.
    output: Box<[u8; 2 * MAX_BLOCK_BYTES]>,
}

/// What makes the quick blocks.
enum Quick {
    Portable(Matcher),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Encoder),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Encoder),
}

impl Quick {
    /// Those that this processor can run, the fastest first.
    fn supported() -> impl Iterator<Item = Self> {
        let makers: &[fn() -> Option<Self>] = &[
            #[cfg(target_arch = "x86_64")]
            || avx512::Encoder::new().map(Self::Avx512),
            #[cfg(target_arch = "x86_64")]
            || avx2::Encoder::new().map(Self::Avx2),
            || Some(Self::Portable(Matcher::new())),
        ];
        makers.iter().filter_map(|make| make())
    }
}

/// Text that is compressed in parts, each of which may refer to those before it.
pub struct Piece<'a> {
    deflater: &'a mut Deflater,
    /// The tables of the search that [`Effort::Thorough`] makes. One takes a megabyte or two, so no thread keeps one.
    search: Option<Search>,
    done: usize,
}

impl Deflater {
    pub fn new() -> Self {
        Self::with(Quick::supported().next().expect("one is portable"))
    }

    /// For text that is not all JSON. There a UUID follows no quote, and is found by the words after its hyphens. Its output is
    /// the same on every processor.
    pub fn for_records() -> Self {
        let mut matcher = Matcher::new();
        matcher.last_break = b'-';
        Self::with(Quick::Portable(matcher))
    }

    fn with(quick: Quick) -> Self {
        Self { quick, tokens: zeroed(), output: zeroed() }
    }

    pub fn piece(&mut self, effort: Effort) -> Piece<'_> {
        Piece { deflater: self, search: (effort == Effort::Thorough).then(Search::new), done: 0 }
    }
}

impl Piece<'_> {
    /// `plain` is all of the piece so far. For what is new in it, this appends blocks that are not final, and that end with an
    /// empty stored block.
    pub fn compress(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        let Deflater { quick, tokens, output, .. } = self.deflater;
        // Rows shrink to about a third, and growing copies all that is there.
        out.reserve((plain.len() - self.done) / 3);
        for start in (self.done..plain.len()).step_by(MAX_BLOCK_BYTES) {
            let so_far = &plain[..plain.len().min(start + MAX_BLOCK_BYTES)];
            let output = &mut output[..];
            out.extend_from_slice(match (&mut self.search, &mut *quick) {
                (Some(search), _) => {
                    write_block(search.spell(so_far, start, tokens), Effort::Thorough, output)
                }
                (None, Quick::Portable(matcher)) => {
                    write_block(matcher.spell(so_far, start, Tokens::new(tokens)), Effort::Quick, output)
                }
                #[cfg(target_arch = "x86_64")]
                (None, Quick::Avx2(encoder)) => encoder.write_block(so_far, start, tokens, output),
                #[cfg(target_arch = "x86_64")]
                (None, Quick::Avx512(encoder)) => encoder.write_block(so_far, start, output),
            });
        }
        self.done = plain.len();
    }
}

/// [`code::write_block`], compiled for any processor.
fn write_block<'a>(tokens: &[tokens::Token], effort: Effort, output: &'a mut [u8]) -> &'a [u8] {
    code::write_block(tokens, effort, output)
}

fn zeroed<T: Clone + Default, const N: usize>() -> Box<[T; N]> {
    vec![T::default(); N].try_into().unwrap_or_else(|_| unreachable!("it has that length"))
}

#[cfg(test)]
mod tests {
    use flate2::{Decompress, FlushDecompress};
    use proptest::prelude::*;

    use super::*;

    /// Each that this processor can run. The last is the portable one.
    fn deflaters() -> Vec<Deflater> {
        Quick::supported().map(Deflater::with).collect()
    }

    /// Returns the largest of the sizes from each encoder and effort. The input goes in twice, to show that a piece ends where another can
    /// start, and through two unrelated decoders.
    fn assert_round_trip(deflaters: &mut [Deflater], plain: &[u8]) -> usize {
        let ways = (0..deflaters.len()).map(|nth| (nth, Effort::Quick)).chain([(0, Effort::Thorough)]);
        let size_at = |(nth, effort): (usize, _)| {
            let mut packed = Vec::new();
            deflaters[nth].piece(effort).compress(plain, &mut packed);
            let stream = [&packed[..], &packed, &crate::compress::DEFLATE_END].concat();
            let mut unpacked = Vec::with_capacity(2 * plain.len() + 1);
            Decompress::new(false).decompress_vec(&stream, &mut unpacked, FlushDecompress::None).unwrap();
            assert!(unpacked == plain.repeat(2), "{} bytes came back as {}", plain.len(), unpacked.len() / 2);
            assert!(miniz_oxide::inflate::decompress_to_vec(&stream).unwrap() == unpacked);
            packed.len()
        };
        ways.map(size_at).max().unwrap()
    }

    fn noise(len: usize, seed: u64) -> Vec<u8> {
        let states = std::iter::successors(Some(seed), |state| {
            Some(state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1))
        });
        states.skip(2).take(len).map(|state| (state >> 56) as u8).collect()
    }

    #[test]
    fn every_length_and_the_edges_of_the_window_and_of_a_block_survive() {
        let mut deflater = deflaters();
        for len in (0..600).chain(MAX_BLOCK_BYTES - 20..MAX_BLOCK_BYTES + 300).chain([
            65_535,
            65_536,
            65_537,
            1 << 20,
        ]) {
            assert!(assert_round_trip(&mut deflater, &vec![7; len]) < 80 + len / 100);
            assert!(assert_round_trip(&mut deflater, &noise(len, 1)) < 150 + len + len / 100);
        }
        for distance in (1..300).chain((9..=16).flat_map(|power| (1 << power) - 1..=(1 << power) + 1)) {
            assert_round_trip(&mut deflater, &noise(distance, 2).repeat(3));
        }
    }

    #[test]
    fn repeats_are_found_in_text_without_spaces_and_whatever_came_before() {
        let phrases = |alphabet: &str| {
            let letters: Vec<_> = alphabet.chars().collect();
            let phrase = |seed: u8| {
                noise(20, u64::from(seed % 32)).into_iter().map(|at| letters[usize::from(at) % 16])
            };
            noise(2000, 3).into_iter().flat_map(phrase).collect::<String>().into_bytes()
        };
        let mut used = deflaters();
        for text in ["阀门生锈漏水更换检查电杆线路损坏", "абвгдежзиклмнопр", "abcdefghijklmn ,"].map(phrases)
        {
            // A code for single letters would take 10 bytes for each phrase.
            assert!(assert_round_trip(&mut used, &text) < 2000 * 7);
            for len in (2000..text.len()).step_by(997) {
                for (used, mut new) in used.iter_mut().zip(deflaters()) {
                    let (mut again, mut fresh) = (Vec::new(), Vec::new());
                    used.piece(Effort::Quick).compress(&text[..len], &mut again);
                    new.piece(Effort::Quick).compress(&text[..len], &mut fresh);
                    assert_eq!(again, fresh);
                }
            }
        }
    }

    #[test]
    fn a_short_block_gets_a_code_that_suits_its_alphabet() {
        for alphabet in ["0123456789abcdef", "etaoin shrdlucmf", "абвгдежзиклмнопр", "ABCDEFGHIJKLMNOP"]
        {
            let letters: Vec<_> = alphabet.chars().collect();
            let text: String = noise(900, 4).into_iter().map(|at| letters[usize::from(at) % 16]).collect();
            // A letter has four bits of news, and the fixed code takes at least eight.
            assert!(assert_round_trip(&mut deflaters(), text.as_bytes()) < 900 * 7 / 8, "{alphabet}");
        }
    }

    #[test]
    fn counts_that_want_a_very_deep_code_get_one_within_the_limit() {
        let fibonacci = std::iter::successors(Some((1, 1)), |&(a, b)| Some((b, a + b)));
        let counts: Vec<u32> = fibonacci.take(30).map(|(count, _)| count).collect();
        for limit in [5, 7, 12, 15] {
            let codes = huffman::codes::<30>(counts[..].try_into().unwrap(), limit);
            assert!(codes.iter().all(|code| (1..=limit).contains(&code.bits)));
            assert_eq!(
                codes.iter().map(|code| 1 << (15 - code.bits)).sum::<u32>(),
                1 << 15,
                "it is complete"
            );
        }
    }

    /// Rows of many shapes, with escapes, NULLs, long and repeated text, other scripts and bytes that are not text.
    fn rows(count: usize, columns: usize, seed: u64) -> Vec<u8> {
        let words = ["valve", "rusted", "клапан", "阀门生锈", "\\\"", "\\\\n", "a", "\0\0", "é", "0.25"];
        let mut text = Vec::new();
        for (nth, picks) in (0..).zip(noise(count * columns, seed).chunks(columns)) {
            for (column, &pick) in (0..).zip(picks).skip(usize::from(picks[0] % 4)) {
                let random = noise(usize::from(pick), seed ^ nth << 16 ^ column);
                text.extend(format!(r#","column_{column}":"#).bytes());
                match (column + seed % 64 + u64::from(pick / 224)) % 8 {
                    0 => text.extend(b"null"),
                    1 => text.extend(pick.to_string().bytes()),
                    2 => text.extend(
                        random.iter().take(32).map(|byte| b"0123456789abcdef"[usize::from(byte % 16)]),
                    ),
                    3 => text.extend(random.iter().take(20)),
                    4 if pick < 8 => text.extend(words[usize::from(pick)].repeat(nth as usize % 300).bytes()),
                    4 => text.extend(b"\"done\""),
                    _ => random.iter().take(12).for_each(|&at| {
                        text.extend(words[usize::from(at) % 10].bytes().chain((at > 60).then_some(b' ')))
                    }),
                }
            }
        }
        text
    }

    #[test]
    fn no_processor_sends_over_a_twentieth_more_than_the_portable_encoder() {
        for (count, columns) in [(5, 8), (300, 8), (2000, 3), (100, 200)] {
            let plain = rows(count, columns, 7);
            let sizes = deflaters().into_iter().map(|mut deflater| {
                let mut packed = Vec::new();
                deflater.piece(Effort::Quick).compress(&plain, &mut packed);
                packed.len()
            });
            let sizes = Vec::from_iter(sizes);
            let most = sizes[sizes.len() - 1] * 21 / 20;
            assert!(sizes.iter().all(|&size| size <= most), "{sizes:?} bytes, with {columns} columns");
        }
    }

    proptest! {
        /// A WebSocket's lines are compressed so, and a decoder must hand over each part without the next.
        #[test]
        fn rows_survive_in_parts_of_any_size(
            (count, columns, seed) in (1..400usize, 1..60usize, any::<u64>()),
            parts in prop::collection::vec(prop_oneof![1..100usize, 1..5000usize, 1..300_000usize], 1..20),
        ) {
            let plain = rows(count, columns, seed);
            for mut deflater in deflaters() {
                let (mut piece, mut decoder) = (deflater.piece(Effort::Quick), Decompress::new(false));
                let (mut packed, mut unpacked) = (Vec::new(), Vec::with_capacity(plain.len() + 1));
                for part in parts.iter().chain([&plain.len()]) {
                    let (start, end) = (packed.len(), plain.len().min(unpacked.len() + part));
                    piece.compress(&plain[..end], &mut packed);
                    decoder.decompress_vec(&packed[start..], &mut unpacked, FlushDecompress::None).unwrap();
                    prop_assert_eq!(unpacked.len(), end);
                }
                packed.extend(crate::compress::DEFLATE_END);
                prop_assert!(unpacked == plain && miniz_oxide::inflate::decompress_to_vec(&packed).unwrap() == plain);
            }
        }

        /// Tokens of a bit or two are the ones that may not fill a byte together.
        #[test]
        fn text_of_very_few_letters_survives(len in 0..40_000usize, rarity in 1..=255u8, seed: u64, first: u8) {
            let letter = |byte: u8| if byte < rarity { first } else { first.wrapping_add(byte % 3 + 1) };
            assert_round_trip(&mut deflaters(), &noise(len, seed).into_iter().map(letter).collect::<Vec<_>>());
        }

        #[test]
        fn any_mix_of_new_bytes_and_copies_survives(
            pieces in prop::collection::vec((any::<u64>(), 0..8u32, 0..3000usize, 1..70_000usize, 0..700usize), 1..120),
        ) {
            let mut plain = vec![0];
            for (seed, narrowing, len, distance, copied) in pieces {
                plain.extend(noise(len >> narrowing, seed).iter().map(|byte| byte >> narrowing));
                let distance = distance % plain.len() + 1;
                (0..copied).for_each(|_| plain.push(plain[plain.len() - distance]));
            }
            assert_round_trip(&mut deflaters(), &plain);
        }
    }
}
