//! Marks the strings among a query's keys and results that [must not be taken for another type](crate::fit::lookalikes).

use super::{BoundSelection, Cell};
use crate::expr::{Expr, Function as F};
use crate::plan::selection::Lookalikes;

impl BoundSelection {
    /// Returns what else its row is filed under, each with the place of the value that it stands in for.
    pub(super) fn mark_lookalikes(&mut self, lookalikes: &Lookalikes) -> Vec<(usize, Expr<Cell>)> {
        let (marked, mut others) = (|value| Expr::Call(F::MarkedLookalike, vec![value]), Vec::new());
        for (nth, value) in self.matched_values().enumerate() {
            if lookalikes.numbered.contains(&nth) {
                let number = Expr::Call(F::IntegerIfSpelt, vec![value.clone()]);
                others.push((nth, Expr::Call(F::Nullif, vec![number, value.clone()])));
            }
            if lookalikes.marked.contains(&nth) {
                *value = marked(value.clone());
            } else if lookalikes.in_both_spellings.contains(&nth) {
                others.push((nth, marked(Expr::Call(F::Untagged, vec![value.clone()]))));
            }
        }
        others
    }
}
