//! When a stream tells its client how long its token has left. That line is also the keepalive.

use std::sync::LazyLock;
use std::time::Duration;

use bucketsync_wire::Line;
use tokio::time::Instant;

use crate::opening::referral::RENEWAL_NOTICE;

/// Keepalives fall due together, this often in a period. Otherwise 15,000 streams' timers wake the node 750 times a second.
const TICKS_PER_PERIOD: u32 = 128;

fn last_tick(at: Instant, tick: Duration) -> Instant {
    static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    let past = at.into_std().duration_since(*ORIGIN).as_nanos() % tick.as_nanos().max(1);
    at - Duration::from_nanos(past as u64)
}

/// A notice is due after each keepalive period, when it is time to renew, and at expiry. None is due at once,
/// since a client whose tokens are short-lived would then reconnect in a tight loop.
pub struct Notices {
    token_expires: Instant,
    period: Duration,
    next: Instant,
    urges_renewal: bool,
}

impl Notices {
    pub fn new(now: Instant, token_expires: Instant, period: Duration) -> Self {
        let mut notices = Self { token_expires, period, next: now, urges_renewal: false };
        notices.postpone(now);
        notices
    }

    pub fn token_expires(&self) -> Instant {
        self.token_expires
    }

    pub fn next(&self) -> Instant {
        self.next
    }

    /// While it does, each notice asks for a new token. The first is due at once.
    pub fn urge_renewal(&mut self, does: bool) {
        if does && !self.urges_renewal {
            self.next = Instant::now();
        }
        self.urges_renewal = does;
    }

    /// The notice to send now, if any. One that `shares_packet` with an update costs next to nothing, and so may go early.
    pub fn take(&mut self, now: Instant, shares_packet: bool) -> Option<Line<'static>> {
        // Near expiry, a notice would make the client reconnect.
        let may_be_early = shares_packet && self.token_expires > now + 3 * RENEWAL_NOTICE;
        let is_due = now + if may_be_early { self.period / 3 } else { Duration::ZERO } >= self.next;
        is_due.then(|| {
            self.postpone(now);
            let most = if self.urges_renewal { RENEWAL_NOTICE } else { Duration::MAX };
            Line::TokenExpiresIn((self.token_expires - now).min(most).as_secs_f32().ceil() as i32)
        })
    }

    /// Starts a new period.
    pub fn postpone(&mut self, now: Instant) {
        // Tablets that came in one wave should not stay in step.
        let periodic = now + self.period.mul_f32(rand::random_range(0.9..1.1));
        let periodic = last_tick(periodic, self.period / TICKS_PER_PERIOD);
        let renew = self.token_expires.checked_sub(RENEWAL_NOTICE);
        let renew = renew.filter(|&renew| renew > now + Duration::from_secs(1));
        self.next = periodic.min(renew.unwrap_or(self.token_expires));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(21);

    #[test]
    fn notices_come_each_period_and_then_at_renewal_and_at_expiry() {
        let start = Instant::now();
        let mut notices = Notices::new(start, start + Duration::from_secs(50), PERIOD);
        assert_eq!(notices.take(start, true), None);
        let lines = [(); 2].map(|()| notices.take(notices.next(), false));
        assert!(matches!(lines, [Some(Line::TokenExpiresIn(27..=32)), Some(Line::TokenExpiresIn(20))]));
        assert!(notices.next() <= notices.token_expires());
    }

    #[test]
    fn many_streams_keepalives_are_due_at_a_few_times() {
        let start = Instant::now();
        let due = |_| Notices::new(start, start + 100 * PERIOD, PERIOD).next();
        let times = std::collections::BTreeSet::from_iter((0..1000).map(due));
        assert!((20..30).contains(&times.len()), "{}", times.len());
    }

    #[test]
    fn a_notice_goes_early_only_with_an_update_and_long_before_expiry() {
        for (lasts, shares_packet, goes) in [(600, true, true), (600, false, false), (70, true, false)] {
            let start = Instant::now();
            let mut notices = Notices::new(start, start + Duration::from_secs(lasts), PERIOD);
            assert_eq!(notices.take(notices.next() - PERIOD / 4, shares_packet).is_some(), goes);
        }
    }
}
