//! How fast one user may ask for write checkpoints, and bring new client ids.
//!
//! Every burst fits a fleet of 20,000 devices that share one subject, and all start at once. The counts are the leader's
//! own, and start again with each term.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::Refusal;

const BURST: u32 = 20_000;
/// 2,000 a second: each of that fleet may write every 10 s.
const REQUEST_INTERVAL: Duration = Duration::from_micros(500);
/// Two a second. Each id is stored on every node.
const NEW_CLIENT_INTERVAL: Duration = Duration::from_millis(500);
/// Devices that only read must not use up the ids of those that write.
const ENROLLMENT_BURST: u32 = BURST / 4 * 3;
/// A fifth of what may wait in all.
const MAX_WAITING: usize = BURST as usize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cost {
    /// A request from a client that has a record.
    Request,
    NewClient,
    /// A record for a new client that has not asked for a write checkpoint.
    Enrollment,
}

/// Counts as one of its user's waiting requests, until it is dropped.
pub struct WaitingPermit {
    _counted: Arc<()>,
}

/// Each time says when the user's whole burst will be free again (the generic cell rate algorithm).
struct Usage {
    requests: Instant,
    new_clients: Instant,
    waiting: Arc<()>,
}

impl Usage {
    fn waiting(&self) -> usize {
        Arc::strong_count(&self.waiting) - 1
    }
}

#[derive(Default)]
pub struct Quotas {
    users: HashMap<String, Usage>,
    /// At this many users, those that have nothing counted against them are forgotten.
    sweep_at: usize,
}

impl Quotas {
    pub fn admit(&mut self, user_id: &str, cost: Cost, now: Instant) -> Result<WaitingPermit, Refusal> {
        if self.users.len() >= self.sweep_at {
            self.users.retain(|_, usage| usage.requests.max(usage.new_clients) > now || usage.waiting() > 0);
            self.sweep_at = 2 * self.users.len() + 1024;
        }
        let unused = || Usage { requests: now, new_clients: now, waiting: Arc::default() };
        let usage = self.users.entry(user_id.to_owned()).or_insert_with(unused);
        let charge = |free_at: Instant, interval: Duration, burst: u32, what: &str| {
            let free_at = free_at.max(now) + interval;
            if free_at <= now + interval * burst {
                return Ok(free_at);
            }
            let rate = Duration::from_secs(1).div_duration_f64(interval);
            Err(Refusal::OverQuota(format!(
                "this user is over {burst} {what} at once, and then {rate} a second"
            )))
        };
        if usage.waiting() >= MAX_WAITING {
            return Err(Refusal::OverQuota(format!("this user has {MAX_WAITING} write checkpoints waiting")));
        }
        let requests = charge(usage.requests, REQUEST_INTERVAL, BURST, "write checkpoints")?;
        if cost != Cost::Request {
            let burst = if cost == Cost::Enrollment { ENROLLMENT_BURST } else { BURST };
            usage.new_clients = charge(usage.new_clients, NEW_CLIENT_INTERVAL, burst, "new client ids")?;
        }
        usage.requests = requests;
        Ok(WaitingPermit { _counted: usage.waiting.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(quotas: &mut Quotas, user: &str, cost: Cost, now: Instant) -> usize {
        (0..2 * BURST).filter(|_| quotas.admit(user, cost, now).is_ok()).count()
    }

    #[test]
    fn a_user_gets_a_burst_and_then_a_rate_whatever_others_do() {
        let (mut quotas, start) = (Quotas::default(), Instant::now());
        assert_eq!(admitted(&mut quotas, "kiosks", Cost::Enrollment, start), 15_000);
        assert_eq!(admitted(&mut quotas, "kiosks", Cost::NewClient, start), 5_000);
        assert_eq!(admitted(&mut quotas, "ann", Cost::Request, start), 20_000);

        let later = start + Duration::from_secs(3);
        assert_eq!(admitted(&mut quotas, "kiosks", Cost::NewClient, later), 6);
        assert_eq!(admitted(&mut quotas, "kiosks", Cost::Request, later), 5_994);
    }

    #[test]
    fn requests_that_are_never_answered_fill_only_their_own_users_share() {
        let (mut quotas, start) = (Quotas::default(), Instant::now());
        let places: Vec<_> = (0..BURST).map(|_| quotas.admit("ann", Cost::Request, start).unwrap()).collect();
        let later = start + Duration::from_secs(3600);
        assert_eq!(admitted(&mut quotas, "ann", Cost::Request, later), 0);
        assert_eq!(admitted(&mut quotas, "bob", Cost::Request, later), 20_000);
        drop(places);
        assert_eq!(admitted(&mut quotas, "ann", Cost::Request, later), 20_000);
    }

    #[test]
    fn idle_users_are_forgotten_and_busy_ones_are_not() {
        let (mut quotas, start) = (Quotas::default(), Instant::now());
        admitted(&mut quotas, "storm", Cost::NewClient, start);
        for user in 0..100_000 {
            quotas
                .admit(&user.to_string(), Cost::Request, start + Duration::from_micros(100) * user)
                .unwrap();
        }
        assert!(quotas.users.len() < 2000);
        assert_eq!(admitted(&mut quotas, "storm", Cost::NewClient, start + Duration::from_secs(10)), 20);
    }
}
