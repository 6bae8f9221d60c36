//! Lets nodes end the grants that ingest has worked into a bucket's rows, while the source's clock stands still.
//!
//! A node can only take whole buckets away. So when a row's end is near, ingest moves it to a bucket for that moment. A lookup of
//! *deadlines* lists those buckets. For the other rows it has times that the source's clock never reaches, since their rows have moved
//! by then. A node whose own clock passes one takes their bucket away too.

use bucketsync_model::Value;

use crate::expr::{Expr, Function as F, Interval};
use crate::plan::{Denial, Route, Slot, Step};
use crate::selection::{Field, Selection, Shape};

/// What a table's rows are to a query, which decides whether a condition on the clock ends a grant or is a window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stake {
    /// Any end counts.
    Share,
    /// An end at the present itself counts, as in `until > now()` or `day = current_date`.
    Present,
    /// That counts only if it is not by the calendar.
    Moment,
}

/// The condition by which a selection's rows end as grants, if they can.
pub fn ending(selection: &Selection, stake: Stake) -> Option<Expr<Field>> {
    let all = Vec::from_iter(selection.filters.iter().flat_map(comparisons));
    let is_window = |end: &[Expr<Field>]| all.iter().any(|it| it[2] == end[2] && is_shifted(&it[0], stake));
    let only_begins = |filter: &Expr<Field>| matches!(filter, Expr::Call(F::CompareTimes, parts) if [">", ">="].map(Expr::text).contains(&parts[1]));
    let ends = |filter: &&Expr<Field>| {
        !only_begins(filter)
            && comparisons(filter).into_iter().any(|it| stake == Stake::Share || !is_window(it))
    };
    let mut filters = Vec::from_iter(selection.filters.iter().filter(ends).cloned());
    filters.sort_by_cached_key(ToString::to_string);
    if filters.len() > 1 { Some(Expr::Call(F::And, filters)) } else { filters.pop() }
}

/// The operands of each comparison with the clock.
fn comparisons(value: &Expr<Field>) -> Vec<&[Expr<Field>]> {
    match value {
        Expr::Call(F::CompareTimes, parts) if parts[0].is_running() => vec![parts],
        Expr::Call(_, arguments) => arguments.iter().flat_map(comparisons).collect(),
        _ => Vec::new(),
    }
}

fn is_shifted(clock: &Expr<Field>, stake: Stake) -> bool {
    let most_days = i64::from(stake != Stake::Moment);
    let is_short = |unit: &Expr<Field>| {
        matches!(unit.as_literal(), Some(Value::Text(unit))
            if Interval::of_unit(unit).is_some_and(|it| it.months == 0 && it.days <= most_days))
    };
    match clock {
        Expr::Call(F::TimeAdd | F::TimeSubtract, _) => true,
        Expr::Call(F::CastDate, _) if most_days == 0 => true,
        Expr::Call(F::DateTrunc, arguments) if !is_short(&arguments[1]) => true,
        Expr::Call(_, arguments) => arguments.first().is_some_and(|it| is_shifted(it, stake)),
        _ => false,
    }
}

/// The part of a bucket's key that sets a row apart when its end is near.
pub fn near_end(ending: Option<&Expr<Field>>) -> Expr<Field> {
    ending.map_or(Expr::integer(0), |it| Expr::Call(F::NearEndOf, vec![it.clone()]))
}

/// The lookup of a selection's deadlines, under its own keys.
pub fn lookup(selection: &Selection, ending: &Expr<Field>) -> Selection {
    let deadline = Expr::Call(F::DeadlineOf, vec![ending.clone()]);
    let filters = selection.filters.iter().chain([&deadline]).cloned().collect();
    Selection { filters, shape: Shape::Tuple(vec![deadline]), role: None, order: 0, ..selection.clone() }
}

/// Puts a row's [`near_end`] before its other keys.
pub fn add_key(selection: &mut Selection, ending: Option<&Expr<Field>>) {
    selection.keys.insert(0, near_end(ending));
    selection.hops.iter_mut().flat_map(|hop| &mut hop.key).for_each(|at| *at += 1);
}

/// The routes to the common bucket and to those of near ends. The last `keys` parameters are the key of the deadlines, and the near end
/// becomes the parameter `at`.
pub fn routes(route: Route, deadlines: usize, keys: usize, at: usize) -> [Route; 2] {
    let key = route.parameters[route.parameters.len() - keys..].to_vec();
    let result = |step| Expr::Leaf(Slot::Produced { step, column: 0 });
    let has_passed = vec![
        Expr::Call(F::Less, vec![result(0), Expr::integer(0)]),
        Expr::Call(F::JustNow, vec![clock_is(">=", Expr::Call(F::Abs, vec![result(0)]))]),
    ];
    let arguments = (0..keys).map(|nth| Expr::Leaf(Slot::Argument(nth))).collect();
    let steps = vec![Step::Lookup { definition: deadlines, key: arguments }, Step::Require(has_passed)];
    let denial =
        Denial { arguments: key.clone(), route: Route { steps, parameters: Vec::new() }, probe: Vec::new() };

    let (mut common, mut near, end) = (route.clone(), route.clone(), result(route.steps.len()));
    common.steps.push(Step::Unless(vec![denial]));
    common.parameters.insert(at, Expr::integer(0));
    near.steps.extend([Step::Lookup { definition: deadlines, key }, lasts_until(end.clone())]);
    near.parameters.insert(at, end);
    [common, near]
}

/// Which parameters of a route are near ends that it has looked up.
pub fn near_ends(route: &Route) -> impl Iterator<Item = usize> {
    (0..route.parameters.len()).filter(|&at| route.steps.contains(&lasts_until(route.parameters[at].clone())))
}

/// Goes on until the node's clock has passed these seconds since 1970.
pub fn lasts_until(end: Expr<Slot>) -> Step {
    Step::Require(vec![Expr::Call(F::AboutNow, vec![clock_is("<", end)])])
}

fn clock_is(operator: &str, seconds: Expr<Slot>) -> Expr<Slot> {
    let time = Expr::Call(F::ToTimestamp, vec![seconds]);
    Expr::Call(F::CompareTimes, vec![Expr::Call(F::Now, Vec::new()), Expr::text(operator), time])
}
