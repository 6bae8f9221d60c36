//! How long tablets waited, and how much they downloaded. These are figures, and break no promise.

use std::collections::{HashMap, VecDeque};

use super::{Period, Verdict};
use crate::record::TabletId;
use crate::source::Tick;

const NOTABLE_GAP_SECONDS: f64 = 0.5;

#[derive(Default)]
pub struct Pace {
    /// The newest tick that any tablet has seen, and since when.
    newest: Option<(Tick, f64)>,
    /// Commits that no tablet has seen yet.
    unseen: VecDeque<(Tick, f64)>,
    row_ops: HashMap<TabletId, u64>,
    period: Period,
    /// The newest tick that has been sent to the source.
    begun: Tick,
    in_period: Fresh,
    under_fault: Fresh,
}

/// Counts the commits that tablets have shown, of those begun since it was opened.
#[derive(Default)]
struct Fresh {
    after: Tick,
    count: u64,
}

impl Pace {
    pub fn newest(&self) -> Tick {
        self.newest.map_or(0, |(tick, _)| tick)
    }

    pub fn begun(&mut self, tick: Tick) {
        self.begun = self.begun.max(tick);
    }

    pub fn last_begun(&self) -> Tick {
        self.begun
    }

    pub fn struck(&mut self) {
        self.under_fault = Fresh { after: self.begun, count: 0 };
    }

    pub fn fresh_commits_under_fault(&self) -> u64 {
        self.under_fault.count
    }

    pub fn committed(&mut self, tick: Tick, seconds: f64) {
        if tick > self.newest() {
            self.unseen.push_back((tick, seconds));
        }
    }

    pub fn seen(&mut self, tick: Tick, seconds: f64, verdict: &mut Verdict) {
        if self.newest.is_some_and(|(newest, _)| newest >= tick) {
            return;
        }
        if let (Some((_, last)), Some(&(_, committed))) = (self.newest, self.unseen.front()) {
            let (period, since) = (&mut self.period, last.max(committed));
            period.longest_gap_seconds = period.longest_gap_seconds.max(seconds - since);
            period.longest_delay_seconds = period.longest_delay_seconds.max(seconds - committed);
            if seconds - since > NOTABLE_GAP_SECONDS {
                verdict.gaps.push((since, seconds - since));
            }
        }
        for fresh in [&mut self.in_period, &mut self.under_fault] {
            fresh.count += u64::from(tick > fresh.after);
        }
        while self.unseen.pop_front_if(|(unseen, _)| *unseen <= tick).is_some() {}
        self.newest = Some((tick, seconds));
    }

    pub fn downloaded(&mut self, tablet: TabletId, row_ops: u64, was_reset: bool) {
        *self.row_ops.entry(tablet).or_default() += row_ops;
        self.period.resets += u64::from(was_reset);
    }

    /// Closes the present period, and opens another.
    pub fn turn(&mut self, note: String, began_seconds: f64) -> Period {
        self.period.most_row_ops = self.row_ops.drain().map(|(_, ops)| ops).max().unwrap_or(0);
        self.period.fresh_commits =
            std::mem::replace(&mut self.in_period, Fresh { after: self.begun, count: 0 }).count;
        std::mem::replace(&mut self.period, Period { note, began_seconds, ..Period::default() })
    }
}
