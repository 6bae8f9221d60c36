//! Escapes the quotes and backslashes of a JSON string with vectors. Row data is JSON inside a string, so about one byte in
//! ten is a quote.
//!
//! Each way returns false, having appended nothing, if the text may have anything else to escape.

#![allow(unsafe_code, reason = "the instructions are chosen when the program runs")]

use std::arch::x86_64::*;

use crate::vector::{BYTES, has_avx2, has_avx512, load_256, load_padded, load_three_256, store, store_256};

/// Also returns false if the processor has no such instructions.
pub fn escape_with_vectors(out: &mut Vec<u8>, text: &[u8]) -> bool {
    // SAFETY: the processor has every feature that the function enables.
    unsafe { if has_avx512() { with_avx512(out, text) } else { has_avx2() && with_avx2(out, text) } }
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
fn with_avx512(out: &mut Vec<u8>, text: &[u8]) -> bool {
    /// The bytes of the text, once each follows a backslash.
    const ODD: u64 = 0xaaaa_aaaa_aaaa_aaaa;
    let (start, mut len, all) = (out.len(), out.len(), |byte: u8| _mm512_set1_epi8(byte as i8));
    for at in (0..text.len()).step_by(BYTES) {
        let (stride, count) = (load_padded(text, at), (text.len() - at).min(BYTES));
        let is = |byte| _mm512_cmpeq_epi8_mask(stride, all(byte));
        // Unicode's other line breaks start with one of these two bytes.
        if _bzhi_u64(_mm512_cmplt_epu8_mask(stride, all(b' ')) | is(0xc2) | is(0xe2), count as u32) != 0 {
            out.truncate(start);
            return false;
        }
        let (specials, end) = (is(b'"') | is(b'\\'), len + count);
        out.truncate(len);
        out.extend_from_slice(&[0; 2 * BYTES]);
        let halves = [_mm512_castsi512_si256(stride), _mm512_extracti64x4_epi64::<1>(stride)];
        for (half, specials) in halves.into_iter().zip([specials as u32, (specials >> 32) as u32]) {
            let pairs = _mm512_shldi_epi16::<8>(_mm512_cvtepu8_epi16(half), all(b'\\'));
            let kept = ODD | _pdep_u64(specials.into(), !ODD);
            store(&mut out[len..], _mm512_maskz_compress_epi8(kept, pairs));
            len += kept.count_ones() as usize;
        }
        len = end + specials.count_ones() as usize;
    }
    out.truncate(len);
    true
}

/// For each mask of eight bytes, where each byte of their escaped form comes from. The eight are followed by backslashes.
static SOURCES: [[i64; 2]; 256] = {
    let (mut table, mut mask) = ([[0; 2]; 256], 0);
    while mask < 256 {
        let (mut sources, mut at, mut len) = ([8; 16], 0, 0);
        while at < 8 {
            len += mask >> at & 1;
            sources[len] = at;
            (at, len) = (at + 1, len + 1);
        }
        let both = i128::from_le_bytes(sources);
        table[mask] = [both as i64, (both >> 64) as i64];
        mask += 1;
    }
    table
};

#[target_feature(enable = "avx2,bmi2,popcnt")]
fn with_avx2(out: &mut Vec<u8>, text: &[u8]) -> bool {
    const HALF: usize = BYTES / 2;
    let (start, mut len, all) = (out.len(), out.len(), |byte: u8| _mm256_set1_epi8(byte as i8));
    for at in (0..text.len()).step_by(HALF) {
        let count = (text.len() - at).min(HALF);
        let stride = match text[at..].first_chunk::<HALF>() {
            Some(whole) => load_256(whole),
            None => load_three_256(text, at)[0],
        };
        let is = |byte| _mm256_cmpeq_epi8(stride, all(byte));
        let mask = |bytes| _bzhi_u32(_mm256_movemask_epi8(bytes).cast_unsigned(), count as u32);
        let controls = _mm256_cmpeq_epi8(_mm256_min_epu8(stride, all(b' ' - 1)), stride);
        if mask(_mm256_or_si256(controls, _mm256_or_si256(is(0xc2), is(0xe2)))) != 0 {
            out.truncate(start);
            return false;
        }
        let (specials, backslashes) = (mask(_mm256_or_si256(is(b'"'), is(b'\\'))), all(b'\\'));
        out.truncate(len);
        out.extend_from_slice(&[0; 2 * BYTES]);
        let (room, mut written) = (&mut out[len..len + 2 * BYTES], 0);
        let (even, odd) =
            (_mm256_unpacklo_epi64(stride, backslashes), _mm256_unpackhi_epi64(stride, backslashes));
        let [first, second] = [_mm256_castsi256_si128(even), _mm256_castsi256_si128(odd)];
        let eights = [first, second, _mm256_extracti128_si256::<1>(even), _mm256_extracti128_si256::<1>(odd)];
        for (eight, specials) in eights.into_iter().zip(specials.to_le_bytes()) {
            let [low, high] = SOURCES[usize::from(specials)];
            let escaped = _mm_shuffle_epi8(eight, _mm_set_epi64x(high, low));
            store_256(&mut room[written..], _mm256_zextsi128_si256(escaped));
            written += 8 + specials.count_ones() as usize;
        }
        len += count + specials.count_ones() as usize;
    }
    out.truncate(len);
    true
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn avx2_escapes_as_serde_json_does_or_declines(text in r#"[a"\\é]{0,200}[\n\u{85}\u{2028}]?[ -~]{0,70}"#) {
            let mut out = b"before".to_vec();
            // SAFETY: the processor has every feature that the function enables.
            let is_done = has_avx2() && unsafe { with_avx2(&mut out, text.as_bytes()) };
            prop_assert_eq!(is_done, has_avx2() && !text.contains(['\n', '\u{85}', '\u{2028}']));
            let quoted = serde_json::to_string(&text).unwrap();
            let escaped = if is_done { &quoted[1..quoted.len() - 1] } else { "" };
            prop_assert_eq!(String::from_utf8(out).unwrap(), format!("before{escaped}"));
        }
    }
}
