//! Tests many bytes at once, without a branch for each.

/// How many bytes are tested at once: one for each bit of a mask.
pub const STRIDE: usize = 64;

/// Returns one bit for each byte, which is set if the byte passes `test`. The tests become vector instructions, and a
/// multiplication gathers eight results.
#[inline(always)]
pub fn mask(stride: &[u8; STRIDE], test: impl Fn(u8) -> bool) -> u64 {
    let mut flags = [0; STRIDE];
    flags.iter_mut().zip(stride).for_each(|(flag, &byte)| *flag = u8::from(test(byte)));
    let gather = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rev().fold(0, |bits, eight| bits << 8 | gather(eight))
}
