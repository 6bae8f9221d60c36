//! Sorts the work of the catch-up threads into classes, and orders each class.
//!
//! A returning tablet's later steps stay in the class of its opening, where they go ahead of those who came after it. So a node
//! that is behind lets whole tablets wait, and no checkpoint grows old half sent.

use std::hash::{DefaultHasher, Hash, Hasher};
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

/// The streams that fresh tablets ask for most can change after this many requests.
const MOST_VOTES: u8 = 64;

/// How far the work that a step belongs to has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// A connected tablet's small update, which has to read.
    Update,
    /// For a tablet that names no bucket. Nothing shows what it will cost.
    FreshOpening,
    /// The same, but it asks for other streams than most fresh tablets lately have.
    UnusualOpening,
    SmallOpening,
    Opening,
    LargeOpening,
    /// A download that has sent this many bytes.
    Sent(u64),
}

pub type StageQueue<T> = FairQueue<Instant, T, 8>;

/// Knows which streams most fresh tablets ask for, by Boyer and Moore's majority vote.
#[derive(Default)]
pub struct Openings {
    usual_streams: u64,
    votes: u8,
}

impl Openings {
    pub fn stage(&mut self, request: &StreamRequest) -> Stage {
        match request.buckets.len().max(request.streams.subscriptions.len()) {
            ..=FEW_BUCKETS if !request.buckets.is_empty() => Stage::SmallOpening,
            ..=FEW_BUCKETS if self.is_usual(request) => Stage::FreshOpening,
            ..=FEW_BUCKETS => Stage::UnusualOpening,
            count if count <= MANY_BUCKETS => Stage::Opening,
            _ => Stage::LargeOpening,
        }
    }

    fn is_usual(&mut self, StreamRequest { streams, .. }: &StreamRequest) -> bool {
        let mut hasher = DefaultHasher::new();
        streams.include_defaults.hash(&mut hasher);
        streams.subscriptions.iter().for_each(|subscription| subscription.stream.hash(&mut hasher));
        if self.votes == 0 {
            self.usual_streams = hasher.finish();
        }
        let is_usual = self.usual_streams == hasher.finish();
        self.votes = if is_usual { MOST_VOTES.min(self.votes + 1) } else { self.votes - 1 };
        is_usual
    }
}

impl Stage {
    /// A small fresh tablet cannot be told from a crowd of costly ones, but one that comes after them need not wait for them.
    pub fn queue<T>() -> StageQueue<T> {
        FairQueue::default()
            .with_both_ends(Self::FreshOpening.class(), FRESH_FRONT_WEIGHT)
            .with_both_ends(Self::UnusualOpening.class(), FRESH_FRONT_WEIGHT)
    }

    /// Whether its first step should be short, since others in its class have little to fetch.
    pub fn starts_short(self) -> bool {
        matches!(self, Self::FreshOpening | Self::UnusualOpening | Self::SmallOpening)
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
            Self::UnusualOpening => 2,
            Self::SmallOpening => 3,
            Self::Opening => 4,
            Self::LargeOpening => 5,
            Self::Sent(..LARGE_BYTES) => 6,
            Self::Sent(_) => 7,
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
            Openings::default()
                .stage(&serde_json::from_value(json!({"buckets": buckets, "streams": streams})).unwrap())
        };
        use Stage::*;
        assert_eq!(
            [(0, 1), (3, 1), (40, 1), (0, 40), (900, 0), (0, 900)].map(stage),
            [FreshOpening, SmallOpening, Opening, Opening, LargeOpening, LargeOpening]
        );
    }

    #[test]
    fn a_fresh_tablet_is_kept_apart_from_a_crowd_that_asks_for_other_streams() {
        let mut openings = Openings::default();
        let mut last_of = |(count, stream): (usize, &str)| {
            let request = json!({"streams": {"subscriptions": [{"stream": stream}]}});
            let request = serde_json::from_value(request).unwrap();
            Vec::from_iter((0..count).map(|_| openings.stage(&request)))[count - 1]
        };
        use Stage::*;
        assert_eq!(
            [(1000, "prices"), (5, "notes"), (1, "prices"), (100, "notes"), (1, "prices")].map(&mut last_of),
            [FreshOpening, UnusualOpening, FreshOpening, FreshOpening, UnusualOpening]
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
