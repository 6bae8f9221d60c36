//! Issuers whose clocks are further ahead than a revocation reaches.
//!
//! A revocation cannot tell such a token from one that was issued after it. Refusing the token holds only until our clock has
//! caught up, so the lead is remembered too, and the tokens of that time count as so much older.

use std::collections::HashMap;

use bucketsync_model::Revocation;
use parking_lot::Mutex;

use super::{Fingerprint, Principal, unix_now};
use crate::refusal::{Reason, Refusal};

#[derive(Default)]
pub struct IssuerLeads(Mutex<HashMap<Fingerprint, Lead>>);

#[derive(Default)]
struct Lead {
    /// By how much it passed the limit.
    excess_ms: u64,
    /// The latest `iat` that is taken to have it.
    until_unix_ms: u64,
}

impl IssuerLeads {
    /// Refuses a token that is ahead, and corrects the time of issue of one that may have been.
    pub fn check(&self, identity: &mut Principal) -> Result<(), Refusal> {
        let (issued, now) = (identity.issued_unix_ms, unix_now().as_millis() as u64);
        let excess_ms = issued.saturating_sub(now + Revocation::MAX_ISSUER_LEAD.as_millis() as u64);
        let mut leads = self.0.lock();
        if excess_ms == 0 {
            let lead = leads.get(&identity.key).filter(|lead| issued <= lead.until_unix_ms);
            identity.issued_unix_ms = issued.saturating_sub(lead.map_or(0, |lead| lead.excess_ms));
            return Ok(());
        }
        // One that expires first, as with an `iat` in milliseconds, is never let in.
        if identity.expires.saturating_duration_since(std::time::Instant::now()).as_millis()
            > excess_ms.into()
        {
            let lead = leads.entry(identity.key).or_default();
            // An `iat` is in whole seconds.
            lead.excess_ms = lead.excess_ms.max(excess_ms + 1000);
            lead.until_unix_ms = lead.until_unix_ms.max(issued + (issued - now));
        }
        let (lead, most) = ((issued - now).div_ceil(1000), Revocation::MAX_ISSUER_LEAD.as_secs());
        Err(Reason::ClaimInvalid.because(format!(
            "The token's `iat` is {lead} s ahead, and the limit is {most} s; it must be in seconds, by a clock that is right"
        )))
    }
}
