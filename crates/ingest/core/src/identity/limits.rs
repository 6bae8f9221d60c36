//! How fast op ids and eras may be used up.

/// An era counts as full this many ids before its end. No row is written in the second half of those.
pub const SPARE_IDS: u64 = 1 << 24;
/// There are 131,071 eras. Requests may take this many at once, and then one every ten minutes.
const REQUEST_BURST: u64 = 1000;
const REQUEST_COST_MS: u64 = 10 * 60 * 1000;

/// How many of the `wanted` eras requests may take now, and when they will then have been paid for.
pub fn afford(wanted: u64, paid_ms: u64, now_ms: u64) -> (u64, u64) {
    let owed_ms = paid_ms.saturating_sub(now_ms);
    let count = wanted.min((REQUEST_BURST * REQUEST_COST_MS).saturating_sub(owed_ms) / REQUEST_COST_MS);
    (count, now_ms + owed_ms + count * REQUEST_COST_MS)
}
