//! Vector loads and stores, with their bounds checked. They are the only vector instructions that are not safe.

#![allow(unsafe_code, reason = "stable Rust has no safe vector loads and stores")]

use std::arch::x86_64::*;
use std::mem::MaybeUninit;
use std::sync::LazyLock;

/// The bytes in a vector.
pub const BYTES: usize = 64;
/// The 32-bit lanes in a vector.
pub const LANES: usize = 16;

/// A type for which any bits are a value, and which has no padding.
pub trait Integer: Copy {}
impl Integer for u8 {}
impl Integer for u32 {}
impl Integer for u64 {}

/// Loads the first 64 bytes of `from`, which must have as many.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn load<T: Integer>(from: &[T]) -> __m512i {
    assert!(size_of_val(from) >= BYTES);
    // SAFETY: the slice has the bytes that are read, and the load needs no alignment.
    unsafe { _mm512_loadu_si512(from.as_ptr().cast()) }
}

/// Loads the 64 bytes from `at` on, with zeros for any that lie past the end of `text`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
pub fn load_padded(text: &[u8], at: usize) -> __m512i {
    if at < text.len().saturating_sub(BYTES - 1) {
        // SAFETY: the text has 64 bytes from there on.
        return unsafe { _mm512_loadu_si512(text.as_ptr().add(at).cast()) };
    }
    std::hint::cold_path();
    let rest = &text[at..];
    // SAFETY: the mask selects only the bytes of `rest`, and the processor touches no others.
    unsafe { _mm512_maskz_loadu_epi8((1 << rest.len()) - 1, rest.as_ptr().cast()) }
}

/// Overwrites the first 64 bytes of `to`, which must have as many.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn store<T: Integer>(to: &mut [T], vector: __m512i) {
    assert!(size_of_val(to) >= BYTES);
    // SAFETY: the slice has the bytes that are written, any bits suit it, and the store needs no alignment.
    unsafe { _mm512_storeu_si512(to.as_mut_ptr().cast(), vector) }
}

/// As [`load`], for the 32 bytes of an AVX2 vector.
#[inline]
#[target_feature(enable = "avx2")]
pub fn load_256<T: Integer>(from: &[T]) -> __m256i {
    assert!(size_of_val(from) >= 32);
    // SAFETY: the slice has the bytes that are read, and the load needs no alignment.
    unsafe { _mm256_loadu_si256(from.as_ptr().cast()) }
}

/// Loads three such vectors from `at` on, with zeros for any bytes that lie past the end of `text`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn load_three_256(text: &[u8], at: usize) -> [__m256i; 3] {
    #[cold]
    #[inline(never)]
    fn pad(rest: &[u8], padded: &mut MaybeUninit<[u8; 96]>) -> *const u8 {
        let padded = padded.write([0; _]);
        padded[..rest.len()].copy_from_slice(rest);
        padded.as_ptr()
    }
    let mut padded = MaybeUninit::uninit();
    let is_inside = at < text.len().saturating_sub(95);
    let start = if is_inside { text.as_ptr().wrapping_add(at) } else { pad(&text[at..], &mut padded) };
    // SAFETY: either place has 96 bytes, and the read needs no alignment.
    unsafe { start.cast::<[__m256i; 3]>().read_unaligned() }
}

/// As [`store`], for the 32 bytes of an AVX2 vector.
#[inline]
#[target_feature(enable = "avx2")]
pub fn store_256<T: Integer>(to: &mut [T], vector: __m256i) {
    assert!(size_of_val(to) >= 32);
    // SAFETY: the slice has the bytes that are written, any bits suit it, and the store needs no alignment.
    unsafe { _mm256_storeu_si256(to.as_mut_ptr().cast(), vector) }
}

/// A constant whose byte number `$at` is `$byte`.
macro_rules! bytes {
    (|$at:ident| $byte:expr) => {
        $crate::vector::load(
            &const {
                let (mut bytes, mut $at) = ([0u8; 64], 0u8);
                while $at < 64 {
                    bytes[$at as usize] = $byte;
                    $at += 1;
                }
                bytes
            },
        )
    };
}
pub(crate) use bytes;

macro_rules! has {
    ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
}

/// Whether the processor has all the instructions that this crate's AVX2 code enables: Intel's since Haswell, and AMD's since
/// Zen.
pub fn has_avx2() -> bool {
    static HAS_THEM: LazyLock<bool> = LazyLock::new(|| has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt"));
    *HAS_THEM
}

/// The same for its AVX-512 code: Intel's since Ice Lake, and AMD's since Zen 4.
pub fn has_avx512() -> bool {
    static HAS_THEM: LazyLock<bool> =
        LazyLock::new(|| has_avx2() && has!("avx512f", "avx512bw", "avx512cd", "avx512vbmi", "avx512vbmi2"));
    *HAS_THEM
}
