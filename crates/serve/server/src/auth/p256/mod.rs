//! Confirms ES256 signatures from tables of the key's multiples, at less than half of AWS-LC's cost.
//!
//! A signature holds if `r` is the x of `(hash / s) G + (r / s) Q`. A library doubles 256 times to multiply the key `Q`. But a
//! fleet's tokens all have the same few keys, so with a table for `Q` as for `G`, the sum takes 64 additions and no doubling.
//!
//! This module only ever says "valid" or "not sure". AWS-LC judges all that is left: every wrong signature, and the rare sum
//! that meets a special case of addition. All inputs are public, so nothing here needs constant time.
//! See journal/tables-for-a-tokens-key.md.

mod modular;
mod table;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ParsedPublicKey};

use self::modular::{FIELD, Number, ORDER};
use self::table::{Affine, Table};

/// Making a table costs as much as it saves on about this many signatures.
const SIGNATURES_BEFORE_TABLE: usize = 256;
/// Each takes half a megabyte. A process with more busy keys uses the library for the rest.
const MAX_TABLES: usize = 8;

static TABLES: AtomicUsize = AtomicUsize::new(0);
static GENERATOR: LazyLock<Option<Table>> = LazyLock::new(|| Table::of(Affine::generator()));

pub struct P256Key {
    parsed: ParsedPublicKey,
    point: Affine,
    valid_signatures: AtomicUsize,
    table: OnceLock<Table>,
}

impl P256Key {
    /// Takes the byte 4 and the two coordinates. `None` unless the library finds them on the curve.
    pub fn new(point: &[u8]) -> Option<Self> {
        let parsed = ParsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point).ok()?;
        let ([x, y], []) = point.strip_prefix(&[4])?.as_chunks() else { return None };
        let point = Affine::new(modular::from_bytes(x), modular::from_bytes(y));
        Some(Self { parsed, point, valid_signatures: 0.into(), table: OnceLock::new() })
    }

    pub fn verifies(&self, message: &[u8], signature: &[u8]) -> bool {
        if self.table.get().is_some_and(|table| confirm(table, message, signature).is_some()) {
            return true;
        }
        let is_valid = self.parsed.verify_sig(message, signature).is_ok();
        // One thread makes the table, and the others do not wait for it. If there is no room, a later one tries again.
        if is_valid
            && (self.valid_signatures.fetch_add(1, Relaxed) + 1).is_multiple_of(SIGNATURES_BEFORE_TABLE)
        {
            self.make_table();
        }
        is_valid
    }

    fn make_table(&self) {
        let has_room = TABLES.fetch_add(1, Relaxed) < MAX_TABLES;
        let table = (has_room && GENERATOR.is_some()).then(|| Table::of(self.point)).flatten();
        if table.is_none_or(|table| self.table.set(table).is_err()) {
            TABLES.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for P256Key {
    fn drop(&mut self) {
        TABLES.fetch_sub(self.table.get().is_some().into(), Relaxed);
    }
}

/// `Some` only if the signature is valid.
fn confirm(key: &Table, message: &[u8], signature: &[u8]) -> Option<()> {
    let ([r, s], []) = signature.as_chunks() else { return None };
    let hash = modular::from_bytes(digest(&SHA256, message).as_ref().try_into().ok()?);
    confirm_numbers(key, hash, modular::from_bytes(r), modular::from_bytes(s))
}

fn confirm_numbers(key: &Table, hash: Number, r: Number, s: Number) -> Option<()> {
    if !ORDER.is_unit(r) || !ORDER.is_unit(s) {
        return None;
    }
    let over_s = ORDER.to_montgomery(ORDER.invert(s));
    let (of_generator, of_key) = (ORDER.multiply(hash, over_s), ORDER.multiply(r, over_s));
    // The entries are copied before any is added, so that their cache misses overlap.
    let terms = Vec::from_iter(GENERATOR.as_ref()?.terms(of_generator).chain(key.terms(of_key)));
    table::sum(&terms)?.has_x(FIELD.to_montgomery(r)).then_some(())
}
