//! Keeps downloads within what the node's link carries, without being told its speed.
//!
//! A full link shows as queueing delay on the way to every peer. While that lasts downloads all but stop, so that the queue
//! drains. The link was busy from the start of such an episode to its end, so downloads' bytes over that time give the speed that the log and live
//! updates leave them. They resume at that speed, and creep up until they fill the link again or no longer use their limit.

use std::time::Duration;

/// A queueing delay that is above this and rising begins an episode.
const FULL: Duration = Duration::from_millis(60);
/// Below this, the queue counts as empty. Scheduling makes round trips vary by less.
const DRAINED: Duration = Duration::from_millis(25);
/// The delay is a moving average, and is still high a second after the queue has gone. So an episode ends once it has fallen
/// to this share of its peak.
const FALLEN: f64 = 0.8;
/// The limit grows by this much a second while it binds, and faster the longer that no queue has formed.
const GROWTH: f64 = 0.02;
/// In each period of an episode, the limit falls to this share. A blip therefore costs little.
const CUT: f64 = 0.3;
/// In bytes a second. Small tablets still get in.
const TRICKLE: f64 = 200e3;
/// A queue that outlasts this with downloads stopped is somebody else's, and stopping them is of no use for a while.
const LONGEST_EPISODE: Duration = Duration::from_secs(8);
/// A limit that has not been tested by a queue for this long is lifted.
const MEMORY: Duration = Duration::from_secs(20);

/// How slowly a rate that the link has carried is forgotten.
const CARRIED_MEMORY: Duration = Duration::from_secs(120);
const CLEAR_SPELL: Duration = Duration::from_secs(1);
/// A queue that stands for this long may mean that the link has slowed, so its earlier rates prove nothing.
const STANDING: Duration = Duration::from_secs(2);

/// The best rate of downloads that has lately caused no queue.
///
/// Packets also queue for a processor. Stopping downloads does not help then, and the speed that it would measure is far too low.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    best: f64,
    lately: f64,
    /// The bytes and the time of the present spell with no queue.
    spell: (f64, Duration),
    /// The rate of the spell before. It counts once the present one ends, since a queue shows late.
    unconfirmed: f64,
    /// How long there has been a queue, less the time since with none.
    queued_for: Duration,
}

impl Carried {
    /// Takes what [`Bandwidth::limit`] does. Returns whether downloads are at under half of the best rate.
    pub fn is_far_above(&mut self, elapsed: Duration, sent_bytes: f64, delay: Duration) -> bool {
        self.queued_for =
            if delay > FULL { self.queued_for + elapsed } else { self.queued_for.saturating_sub(elapsed) };
        if self.queued_for >= STANDING {
            *self = Self::default();
        }
        self.best *= (-elapsed.div_duration_f64(CARRIED_MEMORY)).exp();
        self.lately = 0.8 * self.lately + 0.2 * sent_bytes / elapsed.as_secs_f64();
        let (bytes, time) = (self.spell.0 + sent_bytes, self.spell.1 + elapsed);
        if delay >= DRAINED {
            (self.spell, self.unconfirmed) = Default::default();
        } else if time >= CLEAR_SPELL {
            self.best = self.best.max(self.unconfirmed);
            (self.spell, self.unconfirmed) = (Default::default(), bytes / time.as_secs_f64());
        } else {
            self.spell = (bytes, time);
        }
        self.best > 2.0 * self.lately.max(TRICKLE)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Bandwidth {
    phase: Phase,
    /// Since the delay was last low: the bytes of downloads, and the time.
    episode: (f64, Duration),
    /// The share of its limit that downloads have lately used.
    used: f64,
    /// Bytes that were sent ahead of the limit. One long step can use up a low limit for seconds.
    owed: f64,
    last_delay: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Free,
    Draining {
        bytes_per_second: f64,
        peak_delay: Duration,
        age: Duration,
    },
    Limited {
        bytes_per_second: f64,
        age: Duration,
    },
    /// The delay is not of this node's making.
    Powerless {
        age: Duration,
    },
}

impl Bandwidth {
    /// Whether downloads would go faster without the limit.
    pub fn binds(&self) -> bool {
        self.used > 0.5
    }

    /// Takes the bytes of one period's downloads, and the delay at its end. Returns the limit on downloads in bytes a second, if there is one.
    pub fn limit(&mut self, elapsed: Duration, sent_bytes: f64, delay: Duration) -> Option<f64> {
        let allowed = self.current().map_or(f64::INFINITY, |limit| limit * elapsed.as_secs_f64());
        let owed = self.owed + sent_bytes;
        self.used = 0.8 * self.used + 0.2 * (owed / allowed).min(1.0);
        self.owed = (owed - allowed).max(0.0);
        let (bytes, time) = (self.episode.0 + sent_bytes, self.episode.1 + elapsed);
        let is_drained = delay < DRAINED;
        // The queue began in the last period that seemed clear, since delay is known only a round trip late.
        self.episode = if is_drained { (sent_bytes, elapsed) } else { (bytes, time) };
        let is_rising = delay > std::mem::replace(&mut self.last_delay, delay).max(FULL);
        self.phase = match self.phase {
            Phase::Free | Phase::Limited { .. } if is_rising => {
                let bytes_per_second = CUT * sent_bytes / elapsed.as_secs_f64();
                Phase::Draining { bytes_per_second, peak_delay: delay, age: Duration::ZERO }
            }
            Phase::Draining { peak_delay, .. } if delay < peak_delay.mul_f64(FALLEN) => {
                let bytes_per_second = (bytes / time.as_secs_f64()).max(TRICKLE);
                Phase::Limited { bytes_per_second, age: Duration::ZERO }
            }
            Phase::Draining { age, .. } if age > LONGEST_EPISODE => Phase::Powerless { age: Duration::ZERO },
            Phase::Draining { bytes_per_second, peak_delay, age } => Phase::Draining {
                bytes_per_second: CUT * bytes_per_second,
                peak_delay: peak_delay.max(delay),
                age: age + elapsed,
            },
            Phase::Limited { age, .. } if age > MEMORY => Phase::Free,
            Phase::Limited { bytes_per_second, age } if delay < FULL.mul_f64(FALLEN) => {
                let growth = if self.binds() { GROWTH * (1.0 + age.as_secs_f64().powi(2)) } else { 0.0 };
                let bytes_per_second = bytes_per_second * (1.0 + growth * elapsed.as_secs_f64());
                Phase::Limited { bytes_per_second, age: age + elapsed }
            }
            Phase::Powerless { age } if is_drained || age > 2 * MEMORY => {
                self.episode = Default::default();
                Phase::Free
            }
            Phase::Powerless { age } => Phase::Powerless { age: age + elapsed },
            Phase::Limited { bytes_per_second, age } => {
                Phase::Limited { bytes_per_second, age: age + elapsed }
            }
            Phase::Free => Phase::Free,
        };
        self.current()
    }

    fn current(&self) -> Option<f64> {
        match self.phase {
            Phase::Free | Phase::Powerless { .. } => None,
            Phase::Draining { bytes_per_second, .. } | Phase::Limited { bytes_per_second, .. } => {
                Some(bytes_per_second.max(TRICKLE))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many periods 100 MB are under way in steps of this size, after one high delay on a quiet node.
    fn periods_after_a_blip(step: f64) -> usize {
        let (mut bandwidth, period) = (Bandwidth::default(), Duration::from_millis(100));
        bandwidth.limit(period, 0.0, 2 * FULL);
        let (mut limit, mut left, mut credit, mut periods) =
            (bandwidth.limit(period, 0.0, Duration::ZERO), 1e8, 0.0, 0);
        while let Some(bytes_per_second) = limit.filter(|_| left > 0.0) {
            credit += bytes_per_second * period.as_secs_f64();
            let sent = (credit / step).ceil() * step;
            (left, credit, periods) = (left - sent, credit - sent, periods + 1);
            limit = bandwidth.limit(period, sent, Duration::ZERO);
        }
        periods
    }

    #[test]
    fn a_limit_that_is_too_low_grows_as_fast_under_long_steps_as_under_short_ones() {
        let periods = [1e3, 256e3, 5e6].map(periods_after_a_blip);
        assert!(periods.iter().all(|&it| it <= periods[0] && it < 120), "{periods:?}");
    }
}
