//! Points of P-256. The arithmetic is AWS-LC's, which `aws-lc-rs` does not expose.
#![allow(unsafe_code, reason = "it calls AWS-LC")]

use std::ptr::{self, NonNull};

use aws_lc_sys::{
    BIGNUM, BN_bin2bn, BN_bn2bin_padded, BN_free, BN_new, EC_POINT, EC_POINT_add, EC_POINT_dup,
    EC_POINT_free, EC_POINT_get_affine_coordinates, EC_POINT_mul, EC_POINT_new, EC_POINT_oct2point,
    EC_group_p256,
};

/// Each function returns `None` if AWS-LC fails, as it does when it has no memory.
pub struct Point(NonNull<EC_POINT>);

// SAFETY: it owns the point, whose group is static, and AWS-LC does not write through a `const` pointer to either.
unsafe impl Send for Point {}
unsafe impl Sync for Point {}

impl Point {
    fn new() -> Option<Self> {
        // SAFETY: the group is static.
        NonNull::new(unsafe { EC_POINT_new(EC_group_p256()) }).map(Self)
    }

    /// From SEC 1's encoding. The point must be on the curve.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let point = Self::new()?;
        // SAFETY: the point is live, the length is the slice's, and the context may be null.
        let outcome = unsafe {
            EC_POINT_oct2point(
                EC_group_p256(),
                point.0.as_ptr(),
                bytes.as_ptr(),
                bytes.len(),
                ptr::null_mut(),
            )
        };
        (outcome == 1).then_some(point)
    }

    /// The generator times a big-endian number.
    pub fn multiple_of_generator(factor: &[u8]) -> Option<Self> {
        // SAFETY: the length is the slice's, and null asks for a new number.
        let factor =
            Number(NonNull::new(unsafe { BN_bin2bn(factor.as_ptr(), factor.len(), ptr::null_mut()) })?);
        let (point, no_point, no_factor) = (Self::new()?, ptr::null(), ptr::null());
        // SAFETY: the point and the number are live, and the second term and the context may be null.
        let outcome = unsafe {
            EC_POINT_mul(
                EC_group_p256(),
                point.0.as_ptr(),
                factor.0.as_ptr(),
                no_point,
                no_factor,
                ptr::null_mut(),
            )
        };
        (outcome == 1).then_some(point)
    }

    pub fn try_clone(&self) -> Option<Self> {
        // SAFETY: the point is live, and of this group.
        NonNull::new(unsafe { EC_POINT_dup(self.0.as_ptr(), EC_group_p256()) }).map(Self)
    }

    /// Starts to bring it into the processor's cache. AWS-LC does not tell its size, which is about four cache lines.
    pub fn prefetch(&self) {
        for line in 0..4 {
            // SAFETY: a value of no size is at every address but null.
            bucketsync_store::prefetch(unsafe {
                &*self.0.as_ptr().cast::<()>().wrapping_byte_add(64 * line)
            });
        }
    }

    /// The points may be equal, opposite or at infinity.
    pub fn plus(self, other: &Self) -> Option<Self> {
        let sum = self.0.as_ptr();
        // SAFETY: both points are live, the sum may replace a term, and the context may be null.
        let outcome = unsafe { EC_POINT_add(EC_group_p256(), sum, sum, other.0.as_ptr(), ptr::null_mut()) };
        (outcome == 1).then_some(self)
    }

    /// Big-endian. The point at infinity has none.
    pub fn x(&self) -> Option<[u8; 32]> {
        // SAFETY: it takes no arguments.
        let number = Number(NonNull::new(unsafe { BN_new() })?);
        let (x, no_y, mut bytes) = (number.0.as_ptr(), ptr::null_mut(), [0; 32]);
        // SAFETY: the point and the number are live, `y` and the context may be null, and the length is the array's.
        let is_known = unsafe {
            EC_POINT_get_affine_coordinates(EC_group_p256(), self.0.as_ptr(), x, no_y, ptr::null_mut()) == 1
                && BN_bn2bin_padded(bytes.as_mut_ptr(), bytes.len(), x) == 1
        };
        is_known.then_some(bytes)
    }
}

impl Drop for Point {
    fn drop(&mut self) {
        // SAFETY: it owns the point.
        unsafe { EC_POINT_free(self.0.as_ptr()) }
    }
}

struct Number(NonNull<BIGNUM>);

impl Drop for Number {
    fn drop(&mut self) {
        // SAFETY: it owns the number.
        unsafe { BN_free(self.0.as_ptr()) }
    }
}
