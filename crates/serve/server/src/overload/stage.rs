//! Sorts the work of the catch-up threads into classes, and orders each class.
//!
//! A returning tablet's later steps stay in the class of its opening, where they go ahead of those who came after it. So a node
//! that is behind lets whole tablets wait, and no checkpoint grows old half sent.

use std::time::{Duration, Instant};

use bucketsync_wire::StreamRequest;

use super::FairQueue;

/// The most buckets or subscriptions of a small opening, and of an ordinary one.
const FEW_BUCKETS: usize = 8;
const MANY_BUCKETS: usize = 256;
/// An update, and a returning tablet's catching up, become downloads once they have sent this much.
const UPDATE_BYTES: u64 = 32 << 10;
const OPENING_BYTES: u64 = 256 << 10;
/// A download counts as large once it has sent this much.
const LARGE_BYTES: u64 = 512 << 10;

/// A night's changes (half a megabyte) give way for 0.1 s, and a fresh tablet's 5 MB for a second.
const DELAY_PER_BYTE: Duration = Duration::from_nanos(200);
/// A download's step is due at most this far before or after it is queued, so that none waits for all of an older download.
const MAX_SHIFT: Duration = Duration::from_secs(1);
/// The oldest fresh tablets get this many times the time of the newest.
const FRESH_FRONT_WEIGHT: u32 = 7;

/// How far the work that a step belongs to has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// A connected tablet's small update, which has to read.
    Update,
    /// For a tablet that names no bucket. Nothing shows what it will cost.
    FreshOpening,
    SmallOpening,
    Opening,
    LargeOpening,
    /// A download that has sent this many bytes.
    Sent(u64),
}

pub type StageQueue<T> = FairQueue<Instant, T, 7>;

impl Stage {
    /// A small fresh tablet cannot be told from a crowd of costly ones, but one that comes after them need not wait for them.
    pub fn queue<T>() -> StageQueue<T> {
        FairQueue::default().with_both_ends(Self::FreshOpening.class(), FRESH_FRONT_WEIGHT)
    }

    pub fn opening(request: &StreamRequest) -> Self {
        match request.buckets.len().max(request.streams.subscriptions.len()) {
            ..=FEW_BUCKETS if request.buckets.is_empty() => Self::FreshOpening,
            ..=FEW_BUCKETS => Self::SmallOpening,
            count if count <= MANY_BUCKETS => Self::Opening,
            _ => Self::LargeOpening,
        }
    }

    /// Whether its first step should be short, since others in its class have little to fetch.
    pub fn starts_short(self) -> bool {
        matches!(self, Self::FreshOpening | Self::SmallOpening)
    }

    /// The stage of work that began in this one, and has since sent this many bytes.
    pub fn after(self, sent: u64) -> Self {
        match self {
            Self::Update if sent < UPDATE_BYTES => self,
            Self::Opening | Self::LargeOpening if sent < OPENING_BYTES => self,
            _ => Self::Sent(sent),
        }
    }

    pub const fn class(self) -> usize {
        match self {
            Self::Update => 0,
            Self::FreshOpening => 1,
            Self::SmallOpening => 2,
            Self::Opening => 3,
            Self::LargeOpening => 4,
            Self::Sent(..LARGE_BYTES) => 5,
            Self::Sent(_) => 6,
        }
    }

    /// The step that is due first runs first. A download is due when it began, plus a delay for each byte that it has had, so
    /// small ones finish ahead of big ones.
    pub fn due(self, began: Instant, now: Instant) -> Instant {
        let Self::Sent(bytes) = self else { return began };
        let due = began + DELAY_PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX);
        due.clamp(now.checked_sub(MAX_SHIFT).unwrap_or(now), now + MAX_SHIFT)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_opening_is_classed_by_its_buckets_or_its_subscriptions() {
        let stage = |(buckets, subscriptions): (usize, usize)| {
            let buckets = Vec::from_iter((0..buckets).map(|n| json!({"name": n.to_string(), "after": "1"})));
            let streams = json!({"subscriptions": vec![json!({"stream": "s"}); subscriptions]});
            Stage::opening(&serde_json::from_value(json!({"buckets": buckets, "streams": streams})).unwrap())
        };
        use Stage::*;
        assert_eq!(
            [(0, 1), (3, 1), (40, 1), (0, 40), (900, 0), (0, 900)].map(stage),
            [FreshOpening, SmallOpening, Opening, Opening, LargeOpening, LargeOpening]
        );
    }

    #[test]
    fn a_tablet_that_has_begun_to_catch_up_finishes_before_the_next_begins() {
        let (mut queue, now) = (Stage::queue(), Instant::now());
        let push = |queue: &mut StageQueue<_>, tablet: u32, steps: u64| {
            let (stage, arrived) = (Stage::Opening.after(steps * 1000), now + tablet * MAX_SHIFT);
            queue.push(stage.class(), stage.due(arrived, now), (tablet, steps));
        };
        (0..3).for_each(|tablet| push(&mut queue, tablet, 0));
        let mut order = Vec::new();
        while let Some(((tablet, steps), receipt)) = queue.pop(|_, _| true) {
            queue.settle(receipt, Duration::from_millis(1));
            order.push(tablet);
            if steps < 2 {
                push(&mut queue, tablet, steps + 1);
            }
        }
        assert_eq!(order, [0, 0, 0, 1, 1, 1, 2, 2, 2]);
    }
}
