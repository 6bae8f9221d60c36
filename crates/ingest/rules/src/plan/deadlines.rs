//! The step by which a node ends a timed grant. The [planner](crate::planner::deadlines) says how such grants work.

use std::collections::BTreeSet;

use super::{Plan, Route, Slot, Step};
use crate::expr::{Expr, Function as F};

/// Which parameters of a route are ends that it has looked up.
pub fn looked_up_ends(route: &Route) -> impl Iterator<Item = usize> {
    (0..route.parameters.len()).filter(|&at| route.steps.contains(&lasts_until(route.parameters[at].clone())))
}

/// Goes on until the node's clock has passed these seconds since 1970.
pub fn lasts_until(end: Expr<Slot>) -> Step {
    Step::Require(vec![Expr::Call(F::AboutNow, vec![clock_is("<", end)])])
}

pub(crate) fn clock_is(operator: &str, seconds: Expr<Slot>) -> Expr<Slot> {
    let time = Expr::Call(F::ToTimestamp, vec![seconds]);
    Expr::Call(F::CompareTimes, vec![Expr::Call(F::Now, Vec::new()), Expr::text(operator), time])
}

impl Plan {
    /// Which of a definition's parameters are slots.
    pub(crate) fn slots_of(&self, definition: usize) -> BTreeSet<usize> {
        let grants = self.streams.values().flat_map(|it| &it.grants).filter(|it| it.definition == definition);
        grants.flat_map(|it| looked_up_ends(&it.route)).collect()
    }
}
