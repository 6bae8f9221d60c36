//! AVX-512 loads and stores of 64 bytes, with their bounds checked. They are the only vector instructions that are not safe.

#![allow(unsafe_code, reason = "stable Rust has no safe vector loads and stores")]

use std::arch::x86_64::*;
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

/// Whether the processor has all the instructions that this crate's vector code enables: Intel's since Ice Lake, and AMD's
/// since Zen 4.
pub fn is_supported() -> bool {
    macro_rules! has {
        ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
    }
    static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| {
        has!(
            "avx512f",
            "avx512bw",
            "avx512cd",
            "avx512vbmi",
            "avx512vbmi2",
            "bmi1",
            "bmi2",
            "lzcnt",
            "popcnt"
        )
    });
    *IS_SUPPORTED
}
