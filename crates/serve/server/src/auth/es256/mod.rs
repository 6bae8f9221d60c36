//! Verifies ES256 signatures. Most of a check is multiplying the key, and one key signs a whole fleet's tokens. So a busy key
//! gets a table of its multiples, which turns 256 doublings and 52 additions into 32 additions.
//!
//! Nothing here is secret, so nothing needs to take constant time.

mod point;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ParsedPublicKey};
use crypto_bigint::{Odd, U256};
use tokio::sync::{Semaphore, SemaphorePermit};

use self::point::Point;

/// Of the curve's group.
const ORDER: Odd<U256> =
    Odd::<U256>::from_be_hex("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551");
/// A key tries for a table each time it has verified this many tokens. Making one takes as long as 75 checks.
const BUSY: u64 = 256;
/// A table takes 2 MB, so only this many keys have one: an issuer's key, say, and its successor.
static TABLES: Semaphore = Semaphore::const_new(2);

pub struct PublicKey {
    parsed: ParsedPublicKey,
    verified: AtomicU64,
    table: OnceLock<(Multiples, SemaphorePermit<'static>)>,
}

impl PublicKey {
    /// From SEC 1's encoding. `None` if the point is not on the curve.
    pub fn new(point: &[u8]) -> Option<Self> {
        let parsed = ParsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point).ok()?;
        Some(Self { parsed, verified: 0.into(), table: OnceLock::new() })
    }

    pub fn verifies(&self, message: &[u8], signature: &[u8]) -> bool {
        if let Some((multiples, _)) = self.table.get() {
            return multiples.verify(U256::from_be_slice(digest(&SHA256, message).as_ref()), signature);
        }
        let is_good = self.parsed.verify_sig(message, signature).is_ok();
        if is_good
            && self.verified.fetch_add(1, Relaxed) % BUSY == BUSY - 1
            && let Ok(permit) = TABLES.try_acquire()
            && let Some(multiples) = Multiples::of(self.parsed.as_ref())
        {
            let _ = self.table.set((multiples, permit));
        }
        is_good
    }
}

/// For each byte of a factor, from the lowest: the key times each value that the byte adds, except zero.
struct Multiples(Vec<Vec<Point>>);

impl Multiples {
    fn of(key: &[u8]) -> Option<Self> {
        let (mut next, mut rows) = (Point::decode(key)?, Vec::with_capacity(U256::BYTES));
        for _ in 0..U256::BYTES {
            let mut row = Vec::with_capacity(u8::MAX.into());
            for _ in 1..=u8::MAX {
                row.push(next.try_clone()?);
                next = next.plus(&row[0])?;
            }
            rows.push(row);
        }
        Some(Self(rows))
    }

    /// As FIPS 186-5, section 6.4.2.
    fn verify(&self, hash: U256, signature: &[u8]) -> bool {
        let ([r, s], []) = signature.as_chunks::<{ U256::BYTES }>() else { return false };
        let ([r, s], order) = ([r, s].map(|bytes| U256::from_be_slice(bytes)), ORDER.as_nz_ref());
        let x = || {
            let inverse = s.invert_odd_mod_vartime(&ORDER).into_option()?;
            let [of_generator, of_key] = [hash, r].map(|it| it.mul_mod_vartime(&inverse, order));
            Some(U256::from_be_slice(&self.sum(of_generator, of_key)?.x()?))
        };
        [r, s].iter().all(|it| (U256::ONE..*ORDER).contains(it))
            && x().is_some_and(|x| x.rem_vartime(order) == r)
    }

    /// Of a multiple of the generator and one of the key.
    fn sum(&self, of_generator: U256, of_key: U256) -> Option<Point> {
        let bytes = of_key.to_le_bytes();
        let terms = self.0.iter().zip(bytes.iter());
        let mut terms = terms.filter_map(|(row, &byte)| Some(&row[usize::from(byte.checked_sub(1)?)]));
        terms.clone().for_each(Point::prefetch);
        terms.try_fold(Point::multiple_of_generator(&of_generator.to_be_bytes())?, Point::plus)
    }
}
