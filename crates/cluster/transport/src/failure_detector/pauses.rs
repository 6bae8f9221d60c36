//! The times in which this node itself was not running. It could not have heard anyone then.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

pub struct Pauses {
    ticked: Instant,
    /// The start and end of each of the latest pauses, oldest first.
    spans: VecDeque<(Instant, Instant)>,
}

impl Pauses {
    pub const TICK: Duration = Duration::from_millis(100);
    const KEPT: usize = 256;

    pub fn new(now: Instant) -> Self {
        Self { ticked: now, spans: VecDeque::new() }
    }

    /// The pause that is under way, if the next tick is overdue.
    fn overdue(&self, now: Instant) -> Option<(Instant, Instant)> {
        Some((self.ticked + Self::TICK * 3 / 2, now)).filter(|(due, now)| due < now)
    }

    pub fn tick(&mut self, now: Instant) {
        self.spans.extend(self.overdue(now));
        if self.spans.len() > Self::KEPT {
            self.spans.pop_front();
        }
        self.ticked = now;
    }

    /// For how much of the time since `then` this node has been running.
    pub fn awake_since(&self, then: Instant, now: Instant) -> Duration {
        let spans = self.overdue(now).into_iter().chain(self.spans.iter().rev().copied());
        let lost = spans.take_while(|&(_, end)| end > then).map(|(start, end)| end - start.max(then));
        (now - then).saturating_sub(lost.sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_in_which_this_node_did_not_run_is_not_silence() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut pauses = Pauses::new(start);
        (1..=2).for_each(|tick| pauses.tick(start + ms(100 * tick)));
        assert_eq!(pauses.awake_since(start, start + ms(230)), ms(230));
        // The pause counts even before the next tick has seen it.
        assert_eq!(pauses.awake_since(start, start + ms(5000)), ms(350));
        pauses.tick(start + ms(5000));
        assert_eq!(pauses.awake_since(start, start + ms(5040)), ms(390));
        assert_eq!(pauses.awake_since(start + ms(5010), start + ms(5040)), ms(30));
    }
}
