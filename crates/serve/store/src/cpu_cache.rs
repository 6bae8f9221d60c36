//! Hints to the processor's cache.

const LINE_BYTES: usize = 64;

/// Starts to fetch the value, and does not wait for it. The processor finds the rest of a long one by itself.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, len) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(12 * LINE_BYTES));
    (0..len).step_by(LINE_BYTES).chain([len.saturating_sub(1)]).for_each(|at| hint(start.wrapping_add(at)));
}

/// The same for only the line in which the value starts.
#[inline(always)]
pub fn prefetch_line<T>(value: &T) {
    hint(std::ptr::from_ref(value).cast());
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "stable Rust has no safe prefetch")]
#[inline(always)]
fn hint(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has the instruction, and it neither reads nor faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(target_arch = "aarch64")]
#[allow(unsafe_code, reason = "stable Rust has no safe prefetch")]
#[inline(always)]
fn hint(address: *const u8) {
    // SAFETY: the instruction neither reads nor faults, whatever the address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn hint(_: *const u8) {}
