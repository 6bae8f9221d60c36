//! Merges runs from left to right, a segment at a step, so that neither a step's work nor the room that it needs grows
//! with the index.
//!
//! The new run lies *under* those that it comes from. They hide it with the same values until they go, so the index is a
//! plain list of runs after every step. A crash then needs no recovery.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::process_results;

use super::run::Run;
use super::segment::{Depth, Segment};
use crate::error::IndexError;
use crate::key::Key;
use crate::options::Options;

/// Which segments a merge writes again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rewrite {
    Changed,
    All,
}

pub enum Step {
    /// The new run takes this segment as it is.
    Keep(Arc<Segment>),
    /// It gets one with the first of these keys.
    Write(RangeInclusive<Key>),
}

pub struct Sweep {
    /// The segments of the oldest run that are still to be kept.
    unchanged: VecDeque<Arc<Segment>>,
    /// The first key that the new run has not reached.
    next: Option<Key>,
}

impl Sweep {
    pub fn plan(runs: &[Run], depth: Depth, rewrite: Rewrite, options: &Options) -> Result<Self, IndexError> {
        let (oldest, newer) = runs.split_last().expect("a merge has a run");
        let mut unchanged = VecDeque::new();
        for segment in oldest.segments.iter().filter(|_| rewrite == Rewrite::Changed) {
            let listing = segment.listing();
            // Small ones would pile up in a table whose keys rise.
            let is_fit = listing.block_bytes >= options.segment_bytes / 4
                && listing.outline_bytes > 0
                && (listing.removals == 0 || depth == Depth::AboveOthers);
            let changes = newer.iter().map(|run| run.has_any(&segment.keys()));
            if is_fit && !process_results(changes, |mut it| it.any(|has_any| has_any))? {
                unchanged.push_back(segment.clone());
            }
        }
        Ok(Self { unchanged, next: Some(*Key::ALL.start()) })
    }

    pub fn next_step(&mut self) -> Option<Step> {
        let next = self.next?;
        Some(match self.unchanged.front().map(|segment| *segment.keys().start()) {
            Some(first) if first == next => Step::Keep(self.unchanged.pop_front()?),
            Some(first) => Step::Write(next..=first.previous()),
            None => Step::Write(next..=*Key::ALL.end()),
        })
    }

    /// The new run now has every key up to `reached`. Takes the segments out of `runs` that are no longer needed.
    pub fn advance(&mut self, reached: Key, runs: &mut [Run]) {
        self.next = reached.checked_next();
        let mut needed_from = self.next;
        for run in runs.iter_mut().rev() {
            run.segments.retain(|segment| needed_from.is_some_and(|key| key <= *segment.keys().end()));
            // What stays of an older run must stay hidden.
            let first = run.segments.first().map(|segment| *segment.keys().start());
            needed_from = needed_from.into_iter().chain(first).min();
        }
    }

    pub fn has_ended(&self) -> bool {
        self.next.is_none()
    }
}
