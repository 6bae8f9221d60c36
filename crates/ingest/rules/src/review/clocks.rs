//! Refuses the comparisons with the clock that would grant too much while the source's clock stands still.
//!
//! Both clocks judge a table's own filter: see [`deadlines`](crate::planner::deadlines) and [`route`](crate::planner::route). Anywhere else
//! only one does. The node's may then only take rows away, since it runs on past changes that the node has not seen. The source's may
//! only give rows, since it stops.

use std::collections::BTreeSet;

use bucketsync_model::Value;

use crate::diagnostic::report::{Report, Span};
use crate::expr::{Expr, Function as F, is_true};
use crate::parse::branch::{Branch, Inner};
use crate::parse::lower::Language;
use crate::parse::queries::Split;
use crate::parse::query::{ItemKind, Scalar, SourceId, Sources};
use crate::planner::deadlines::{EndRule, is_shifted};
use crate::planner::output::Output;

pub(crate) fn misplaced_clock(Split { query, branches }: &Split, report: &mut Report) -> Option<Span> {
    let (sources, gives_parameters) = (&query.sources, query.language == Language::Parameters);
    let output = if gives_parameters { None } else { Output::of(query, report).ok().map(|it| it.table) };
    branches.iter().find_map(|branch| {
        let synced = branch.sources.iter().copied().filter(|id| Some(sources.owner_of(*id)) == output);
        let clocks = Clocks { sources, synced: &synced.collect(), is_filed: false };
        let parameter = query.items.iter().filter(|_| gives_parameters).find(
            |item| matches!(&item.kind, ItemKind::Value { value, .. } if !clocks.is_safe_key(value, false)),
        );
        let mut all = branch.inner(sources);
        all.push(Inner { branch, selected: None, is_negated: false });
        all.iter().find_map(|it| clocks.misplaced_in(it)).or(parameter.map(|it| it.span.clone()))
    })
}

/// Judges the expressions of one branch. Throughout, `denies` says that a true condition gives fewer rows.
#[derive(Clone, Copy)]
struct Clocks<'a> {
    sources: &'a Sources,
    /// The synced table and its arrays.
    synced: &'a BTreeSet<SourceId>,
    /// Whether the source's clock is the judge. What a denial reads of the synced row alone is filed as a key.
    is_filed: bool,
}

impl Clocks<'_> {
    fn misplaced_in(self, &Inner { branch, selected, is_negated }: &Inner) -> Option<Span> {
        let test = branch.tests.iter().find(|test| match &test.value {
            // Deadlines go by the outer comparison alone.
            Expr::Call(F::CompareTimes, parts) if self.is_of_own_row(&test.value, branch) => {
                parts.iter().any(|it| it.reads_clock() && !it.is_running())
            }
            value => !self.is_of_own_row(value, branch) && !self.is_safe(value, is_negated, false),
        });
        let array = branch.sources.iter().find(|&&id| {
            self.sources.array(id).is_some_and(|array| {
                if self.is_of_own_row(array, branch) { array.reads_clock() } else { !self.is_exempt(array) }
            })
        });
        let columns = selected.filter(|(values, _)| !values.iter().all(|it| self.is_exempt(it)));
        let span = test.map(|it| &it.span).or(columns.map(|(_, span)| span));
        span.cloned().or(array.map(|id| self.sources.span(*id)))
    }

    fn is_of_own_row(self, value: &Scalar, branch: &Branch) -> bool {
        self.sources.sole_table(&self.sources.owners(value)).is_some_and(|id| branch.sources.contains(&id))
    }

    fn within(self, value: &Scalar) -> Self {
        let reads =
            |synced| value.any_leaf(|it| it.source().is_some_and(|id| self.synced.contains(&id)) == synced);
        Self { is_filed: self.is_filed || reads(true) && !reads(false), ..self }
    }

    /// Whether each comparison in it is a synced row's window, or goes by the node's clock since it reads no row or several.
    fn is_exempt(self, value: &Scalar) -> bool {
        let clocks = self.within(value);
        match value {
            Expr::Call(F::CompareTimes, parts) if parts[0].is_running() => {
                clocks.is_exempt(&parts[2])
                    && if clocks.is_filed {
                        is_shifted(&parts[0], EndRule::Present)
                    } else {
                        self.rows(value).len() != 1
                    }
            }
            Expr::Call(_, arguments) => {
                !value.reads_clock() || arguments.iter().all(|it| clocks.is_exempt(it))
            }
            _ => true,
        }
    }

    /// The tables and trees that it reads, through any arrays.
    fn rows(self, value: &Scalar) -> BTreeSet<SourceId> {
        let (mut seen, mut pending) = (BTreeSet::new(), vec![value]);
        while let Some(value) = pending.pop() {
            value.visit_leaves(&mut |term| {
                pending.extend(
                    term.source().filter(|id| seen.insert(*id)).and_then(|id| self.sources.array(id)),
                );
            });
        }
        seen.retain(|id| self.sources.array(*id).is_none());
        seen
    }

    /// Whether time changes a condition only in the way that its clock may. `tells_null` says that NULL may count as more than false.
    fn is_safe(self, value: &Scalar, denies: bool, tells_null: bool) -> bool {
        let (Expr::Call(function, arguments), false) = (value, self.is_exempt(value)) else { return true };
        let clocks = self.within(value);
        match (function, &arguments[..]) {
            (F::CompareTimes, [clock, operator, time]) if clock.is_running() => {
                let operators = if denies == clocks.is_filed { ["<", "<="] } else { [">", ">="] };
                operators.map(Expr::text).contains(operator) && clocks.is_exempt(time)
            }
            (F::And | F::Or | F::SqlAnd | F::SqlOr, all) => {
                all.iter().all(|it| clocks.is_safe(it, denies, tells_null))
            }
            (F::Coalesce | F::TrueIfUnknown, all) => all.iter().all(|it| clocks.is_safe(it, denies, true)),
            (F::Not | F::SqlNot, [operand]) => clocks.is_safe(operand, !denies, true),
            (F::Equal, sides) => !tells_null && sides.iter().all(|it| clocks.is_safe_key(it, denies)),
            (F::Case, [when, then, otherwise @ ..])
                if !tells_null
                    && otherwise.iter().all(|it| it.as_literal().is_some_and(|it| !is_true(it))) =>
            {
                clocks.is_safe(when, denies, false) && clocks.is_safe(then, denies, false)
            }
            (F::Case, all) => all.chunks(2).filter_map(<[_]>::split_last).all(|(then, when)| {
                when.iter().all(|it| clocks.is_exempt(it)) && clocks.is_safe(then, denies, tells_null)
            }),
            _ => false,
        }
    }

    /// The same for a value that something must equal. Time may only decide whether it is NULL.
    fn is_safe_key(self, value: &Scalar, denies: bool) -> bool {
        let clocks = self.within(value);
        self.is_exempt(value)
            || matches!(value, Expr::Call(F::Case, arguments) if matches!(&arguments[..], [when, then, otherwise @ ..]
                if otherwise.iter().all(|it| it.as_literal() == Some(&Value::Null))
                    && clocks.is_exempt(then)
                    && clocks.is_safe(when, denies, false)))
    }
}
