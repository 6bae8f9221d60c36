//! What the faults so far allow, and to which tablets. An allowance covers only the ticks that were begun before it lapsed.

use std::collections::BTreeMap;

use crate::record::{Allowance, AllowanceId};
use crate::source::Tick;

struct Grant {
    allowance: Allowance,
    /// When it lapsed, and the last tick that had been begun.
    lapse: Option<(f64, Tick)>,
}

impl Grant {
    fn covers(&self, tick: Tick) -> bool {
        self.lapse.is_none_or(|(_, last)| tick <= last)
    }
}

#[derive(Default)]
pub struct Allowances {
    grants: BTreeMap<AllowanceId, Grant>,
}

impl Allowances {
    pub fn grant(&mut self, id: AllowanceId, allowance: Allowance) {
        self.grants.insert(id, Grant { allowance, lapse: None });
    }

    pub fn lapse(&mut self, id: AllowanceId, seconds: f64, last_begun: Tick) {
        self.grants.entry(id).and_modify(|grant| grant.lapse = Some((seconds, last_begun)));
    }

    /// For a tablet whose last checkpoint was at `tick`. One that `was_cut_off` since has ops from before and after that.
    /// A fold before that checkpoint can only spoil its download of a bucket that `is_new` since.
    pub fn may_reset(&self, tick: Tick, was_cut_off: bool, is_new: bool) -> bool {
        self.grants.values().any(|grant| match grant.allowance {
            Allowance::Fold => was_cut_off && is_new || grant.covers(tick),
            Allowance::Loss { from } => grant.covers(tick) && (was_cut_off || tick >= from),
            Allowance::Stale => false,
        })
    }

    /// Whether the nodes may have lost checkpoints since `tick` was begun.
    pub fn may_have_lost(&self, tick: Tick) -> bool {
        self.grants.values().any(|it| matches!(it.allowance, Allowance::Loss { .. }) && it.covers(tick))
    }

    /// Whether a node may have served without a majority since that time.
    pub fn may_be_stale(&self, since: f64) -> bool {
        self.grants
            .values()
            .any(|it| it.allowance == Allowance::Stale && it.lapse.is_none_or(|(at, _)| at >= since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_fold_excuses_no_reset_of_a_bucket_that_was_completed_since() {
        let mut allowances = Allowances::default();
        allowances.grant(0, Allowance::Fold);
        allowances.lapse(0, 1.0, 10);
        assert!(!allowances.may_reset(11, true, false));
        assert!(allowances.may_reset(11, true, true) && allowances.may_reset(10, false, false));
    }
}
