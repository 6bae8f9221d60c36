//! The passes for processors that have only AVX2, such as AMD's before Zen 4.

mod matches;
mod write;

use std::arch::x86_64::*;

pub use self::matches::Matcher;

/// The bytes in a vector, and its 32-bit lanes.
const BYTES: usize = 32;
const LANES: usize = 8;

#[inline]
#[target_feature(enable = "avx2")]
fn byte_mask(bytes: __m256i) -> u64 {
    _mm256_movemask_epi8(bytes).cast_unsigned().into()
}

#[inline]
#[target_feature(enable = "avx2")]
fn all(value: usize) -> __m256i {
    _mm256_set1_epi32(value as i32)
}
