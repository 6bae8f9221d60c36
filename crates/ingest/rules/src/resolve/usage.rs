//! Tells which query and which subscription take the most of a tablet's [`Limits`].

use std::fmt;

use super::querier::Reference;
use super::{LimitError, Limits, Walk};

/// How much has been used of each thing in [`LimitError::COUNTED`].
pub(super) type Counts = [usize; 5];
/// This one is the size of the largest lookup, and not a sum.
const LARGEST_LOOKUP: usize = 4;
/// A subscription that takes one in this many parts of a limit fails in place of the one that happens to pass it.
const LARGE_SHARE: usize = 8;

/// A limit that a request is [near](Limits::is_near), and the query that takes the most of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NearLimit {
    pub stream: String,
    pub line: usize,
    pub count: usize,
    pub limit: usize,
    pub what: &'static str,
}

impl fmt::Display for NearLimit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stream, line, count, limit, what } = self;
        write!(
            f,
            "is near a limit, with {count} of {limit} {what}; stream `{stream}` takes the most, by the query on line {line}"
        )
    }
}

#[derive(Clone, Copy, Default)]
struct Share<'a> {
    count: usize,
    stream: &'a str,
    line: usize,
    subscription: Option<u32>,
}

#[derive(Clone, Default)]
pub(super) struct Usage<'a> {
    counts: Counts,
    /// The subscription that is being followed, and the counts before it.
    current: (Option<u32>, Counts),
    largest_query: [Share<'a>; 5],
    largest_subscription: [Share<'a>; 5],
}

impl<'a> Usage<'a> {
    /// Call it after each walk, even one that has failed.
    pub fn note(&mut self, walk: &Walk<'a>, counts: Counts) {
        let subscription =
            if let Reference::Sub(index) = walk.instance.reference { Some(index) } else { None };
        if self.current.0 != subscription {
            self.current = (subscription, self.counts);
        }
        for (nth, &count) in counts.iter().enumerate().filter(|(nth, it)| **it > self.counts[*nth]) {
            let raise = |largest: &mut Share<'a>, before: &Counts| {
                let count = if nth == LARGEST_LOOKUP { count } else { count.saturating_sub(before[nth]) };
                if count > largest.count {
                    *largest =
                        Share { count, stream: walk.stream, line: walk.grant.origin.line, subscription };
                }
            };
            raise(&mut self.largest_query[nth], &self.counts);
            if subscription.is_some() {
                raise(&mut self.largest_subscription[nth], &self.current.1);
            }
        }
        self.counts = counts;
    }

    /// Has the error name what takes the most of its limit, rather than what came last.
    pub fn blame(&self, mut error: LimitError) -> LimitError {
        (error.stopped_at, error.subscription) = (self.current.0, self.current.0);
        let largest = if self.current.0.is_some() { &self.largest_subscription } else { &self.largest_query };
        let share = LimitError::COUNTED.iter().position(|it| *it == error.what).map(|nth| largest[nth]);
        match share.filter(|it| it.count > error.limit / LARGE_SHARE) {
            Some(Share { stream, line, subscription, .. }) => {
                LimitError { stream: stream.to_owned(), line, subscription, ..error }
            }
            None => error,
        }
    }

    /// With the whole of what the current subscription takes `alone`.
    pub fn beside(&self, alone: &Self) -> Self {
        let larger = |nth: usize| {
            std::cmp::max_by_key(self.largest_subscription[nth], alone.largest_subscription[nth], |it| {
                it.count
            })
        };
        Self { largest_subscription: std::array::from_fn(larger), ..self.clone() }
    }

    pub fn near_limit(&self, limits: Limits) -> Option<NearLimit> {
        let Limits { buckets, lookup_results } = limits;
        let all = [buckets, lookup_results, limits.bytes(), limits.most_steps(), lookup_results];
        let nth = (0..all.len()).find(|&nth| Limits::is_near(self.counts[nth], all[nth]))?;
        let Share { stream, line, .. } = self.largest_query[nth];
        let (count, limit, what) = (self.counts[nth], all[nth], LimitError::COUNTED[nth]);
        Some(NearLimit { stream: stream.to_owned(), line, count, limit, what })
    }
}
