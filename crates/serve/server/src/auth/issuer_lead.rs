//! Issuers whose clocks are further ahead than a revocation reaches.
//!
//! A revocation cannot tell such a token from one that was issued after it. Refusing the token holds only until our clock has
//! caught up, so the lead is remembered too, and the tokens whose `iat` is near the refused one's count as so much older. Other
//! tokens of that key do not: one host with a wrong clock says nothing of the times that it was never seen to give.

use std::collections::HashMap;

use bucketsync_model::Revocation;
use parking_lot::Mutex;

use super::{Fingerprint, Principal, unix_now};
use crate::refusal::{Reason, Refusal};

/// A clock is taken to have been as wrong for this long before and after it signed a token that was refused.
const REACH_MS: u64 = 2 * 60 * 1000;
/// No token lasts for longer after its `iat`.
const KEPT_MS: u64 = 7 * 24 * 3600 * 1000;
/// For each key. Past this, the oldest is forgotten: a range that joined two would cover sound tokens.
const MAX_LEADS: usize = 64;

#[derive(Default)]
pub struct IssuerLeads(Mutex<HashMap<Fingerprint, Vec<Lead>>>);

#[derive(Clone, Copy)]
struct Lead {
    /// By how much it passed the limit.
    excess_ms: u64,
    /// The first and last `iat` that are taken to have it.
    from_unix_ms: u64,
    until_unix_ms: u64,
}

impl Lead {
    fn join(&mut self, other: Self) {
        self.excess_ms = self.excess_ms.max(other.excess_ms);
        self.from_unix_ms = self.from_unix_ms.min(other.from_unix_ms);
        self.until_unix_ms = self.until_unix_ms.max(other.until_unix_ms);
    }

    fn covers(&self, other: &Self) -> bool {
        self.from_unix_ms <= other.from_unix_ms
            && other.until_unix_ms <= self.until_unix_ms
            && other.excess_ms <= self.excess_ms
    }

    /// Whether they look like two sightings of one clock.
    fn continues(&self, other: &Self) -> bool {
        self.from_unix_ms <= other.until_unix_ms
            && other.from_unix_ms <= self.until_unix_ms
            && self.excess_ms.abs_diff(other.excess_ms) <= REACH_MS
    }
}

impl IssuerLeads {
    /// Refuses a token that is ahead, and corrects the time of issue of one that may have been.
    pub fn check(&self, identity: &mut Principal) -> Result<(), Refusal> {
        let (issued, now) = (identity.issued_unix_ms, unix_now().as_millis() as u64);
        let excess_ms = issued.saturating_sub(now + Revocation::MAX_ISSUER_LEAD.as_millis() as u64);
        let mut leads = self.0.lock();
        if excess_ms == 0 {
            let leads = leads.get(&identity.key).into_iter().flatten();
            let near = leads.filter(|lead| (lead.from_unix_ms..=lead.until_unix_ms).contains(&issued));
            identity.issued_unix_ms =
                issued.saturating_sub(near.map(|lead| lead.excess_ms).max().unwrap_or(0));
            return Ok(());
        }
        // One that expires first, as with an `iat` in milliseconds, is never let in.
        if identity.expires.saturating_duration_since(std::time::Instant::now()).as_millis()
            > excess_ms.into()
        {
            // An `iat` is in whole seconds.
            let lead = Lead {
                excess_ms: excess_ms + 1000,
                from_unix_ms: issued - REACH_MS,
                until_unix_ms: issued + REACH_MS,
            };
            remember(leads.entry(identity.key).or_default(), lead, now);
        }
        let (lead, most) = ((issued - now).div_ceil(1000), Revocation::MAX_ISSUER_LEAD.as_secs());
        Err(Reason::ClaimInvalid.because(format!(
            "The token's `iat` is {lead} s ahead, and the limit is {most} s; it must be in seconds, by a clock that is right"
        )))
    }
}

fn remember(leads: &mut Vec<Lead>, lead: Lead, now_unix_ms: u64) {
    leads.retain(|lead| now_unix_ms <= lead.until_unix_ms + KEPT_MS);
    // A token that is shown again is less far ahead each time, and tells nothing new.
    if leads.iter().any(|known| known.covers(&lead)) {
        return;
    }
    match leads.iter_mut().find(|known| known.continues(&lead)) {
        Some(known) => known.join(lead),
        None => leads.push(lead),
    }
    if leads.len() > MAX_LEADS {
        leads.remove(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn neither_a_retried_token_nor_many_clocks_widen_a_range() {
        let mut leads = Vec::new();
        let mut see = |issued: u64, now: u64| {
            let lead = Lead {
                excess_ms: issued - now,
                from_unix_ms: issued - REACH_MS,
                until_unix_ms: issued + REACH_MS,
            };
            remember(&mut leads, lead, now);
            assert!(leads.iter().all(|it| it.until_unix_ms - it.from_unix_ms == 2 * REACH_MS));
            leads.len()
        };
        see(HOUR_MS + 60_000, HOUR_MS);
        (0..400).for_each(|minute| assert_eq!(see(9 * HOUR_MS, HOUR_MS + minute * 60_000), 2));
        (10..100).for_each(|hour| _ = see(hour * HOUR_MS, 8 * HOUR_MS));
    }
}
