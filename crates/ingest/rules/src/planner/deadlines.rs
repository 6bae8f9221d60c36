//! Lets nodes end the grants that ingest has worked into a bucket's rows, while the source's clock stands still.
//!
//! A node can only take whole buckets away. So such a bucket's key has one more part, its *slot*:
//!
//! | Slot | Has the rows | A tablet gets it |
//! | --- | --- | --- |
//! | Lasting | That never end | Always |
//! | Common | That end, until that is near | Until one of them may have come due |
//! | An end | That end then | Once that is near, or in place of the common one, and until it has passed |
//!
//! A lookup of *deadlines* lists the near ends. For the other rows it has times that the source's clock never reaches, since those rows
//! have left the common slot by then. A node whose own clock passes one turns to the *spare* copies, which a second lookup lists.

use bucketsync_model::Value;

use crate::diagnostic::{Diagnostic, Severity};
use crate::dialect::Revision;
use crate::expr::{COMMON_SLOT, Expr, Function as F, Interval, LASTING_SLOT, as_real};
use crate::leaves::Field;
use crate::parse::query::Term;
use crate::plan::deadlines::{clock_is, lasts_until};
use crate::plan::selection::{Selection, Shape};
use crate::plan::{Denial, Fault, Plan, Route, Slot, Step};

/// What a table's rows are to a query, which decides whether a condition on the clock ends a grant or is a window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EndRule {
    /// Any end counts.
    Share,
    /// An end at the present itself counts, as in `until > now()` or `day = current_date`.
    Present,
    /// That counts only if it is not by the calendar.
    Moment,
}

/// How a selection's rows end as grants.
#[derive(Clone)]
pub struct Ending {
    /// The condition by which they end, and then those by which they only begin.
    conditions: Vec<Expr<Field>>,
    /// Otherwise a row has one slot at a time, and the lasting one stands for the common one too.
    pub has_spares: bool,
}

/// The definitions that list the ends under each key.
#[derive(Clone, Copy)]
pub struct Lookups {
    pub deadlines: usize,
    pub spares: Option<usize>,
}

/// `None` if the rows cannot end as grants.
pub fn ending(selection: &Selection, end_rule: EndRule, revision: Revision) -> Option<Ending> {
    let all = Vec::from_iter(selection.filters.iter().flat_map(comparisons));
    let is_window =
        |end: &[Expr<Field>]| all.iter().any(|it| it[2] == end[2] && is_shifted(&it[0], end_rule));
    let only_begins = |filter: &Expr<Field>| matches!(filter, Expr::Call(F::CompareTimes, parts) if [">", ">="].map(Expr::text).contains(&parts[1]));
    let ends = |filter: &Expr<Field>| {
        !only_begins(filter)
            && comparisons(filter).into_iter().any(|it| end_rule == EndRule::Share || !is_window(it))
    };
    let sorted = |is_wanted: &dyn Fn(&Expr<Field>) -> bool| {
        let mut filters = Vec::from_iter(selection.filters.iter().filter(|it| is_wanted(it)).cloned());
        filters.sort_by_cached_key(ToString::to_string);
        filters
    };
    let mut filters = sorted(&ends);
    let end = if filters.len() > 1 { Expr::Call(F::And, filters) } else { filters.pop()? };
    Some(Ending {
        conditions: [vec![end], sorted(&only_begins)].concat(),
        has_spares: revision > Revision::Deadlines,
    })
}

/// The operands of each comparison with the clock.
fn comparisons(value: &Expr<Field>) -> Vec<&[Expr<Field>]> {
    match value {
        Expr::Call(F::CompareTimes, parts) if parts[0].is_running() => vec![parts],
        Expr::Call(_, arguments) => arguments.iter().flat_map(comparisons).collect(),
        _ => Vec::new(),
    }
}

pub fn is_shifted<Leaf>(clock: &Expr<Leaf>, end_rule: EndRule) -> bool {
    let most_days = i64::from(end_rule != EndRule::Moment);
    let is_short = |unit: &Expr<Leaf>| {
        matches!(unit.as_literal(), Some(Value::Text(unit))
            if Interval::of_unit(unit).is_some_and(|it| it.months == 0 && it.days <= most_days))
    };
    match clock {
        Expr::Call(F::TimeAdd | F::TimeSubtract, _) => true,
        Expr::Call(F::CastDate, _) if most_days == 0 => true,
        Expr::Call(F::DateTrunc, arguments) if !is_short(&arguments[1]) => true,
        Expr::Call(_, arguments) => arguments.first().is_some_and(|it| is_shifted(it, end_rule)),
        _ => false,
    }
}

impl Plan {
    /// Refuses each expiry that would be taken for a window, and so would not end while the source is away.
    pub(crate) fn expiry_faults(&self) -> impl Iterator<Item = Fault> {
        let all = self
            .definitions
            .iter()
            .enumerate()
            .flat_map(|(at, it)| it.selections.iter().map(move |it| (at, it)));
        all.filter(|(at, it)| has_shifted_expiry(it, || self.is_keyed_by_subject(*at))).map(|(definition, selection)| {
            let error = Diagnostic {
                severity: Severity::Error,
                message: "this table's rows expire by a shifted clock, so access would not end while the source is away".into(),
                fix: "compare with `now()` itself, as in `until > now()` or `until - interval '1 hour' > now()`; for a date, write `due >= current_date`; if the table is a parent or a share, `join_at_ingest: false` also mends it".into(),
                place: selection.table.place.clone(),
            };
            Fault { definition, tables: Vec::new(), error }
        })
    }

    fn is_keyed_by_subject(&self, definition: usize) -> bool {
        let grants = self.streams.values().flat_map(|it| &it.grants).filter(|it| it.definition == definition);
        grants.flat_map(|it| &it.route.parameters).any(|it| {
            matches!(*it, Expr::Leaf(Slot::Connection(index))
                if self.inputs[index].value.map_leaves(&mut |it| Expr::Leaf(Term::Document(*it))).is_subject())
        })
    }
}

/// A joined row expires if it has to lie ahead of the clock. For a synced one that may be a window, unless the shift is zero and the
/// unshifted clock would end a grant.
fn has_shifted_expiry(selection: &Selection, is_keyed_by_subject: impl Fn() -> bool) -> bool {
    let all = Vec::from_iter(selection.filters.iter().flat_map(comparisons));
    let values = selection.results().iter().chain(&selection.keys).chain(&selection.expansions);
    let ends = Vec::from_iter(values.flat_map(comparisons));
    let is_granted = matches!(selection.shape, Shape::Object { .. }) && !selection.keys.is_empty();
    all.iter().any(|end| {
        ["<", "<="].map(Expr::text).contains(&end[1])
            && !ends.contains(end)
            && matches!(end[0], Expr::Call(F::TimeAdd | F::TimeSubtract, _))
            && all.iter().all(|other| other == end || other[2] != end[2])
            && shift_of(&end[0]).is_some_and(|it| {
                it >= 0.0 && selection.role.is_some() && !selection.denies
                    || it == 0.0
                        && is_granted
                        && (!end[0].calls(F::CastDate) || selection.hops.is_empty() && is_keyed_by_subject())
            })
    })
}

/// In seconds. `None` unless it is a constant.
fn shift_of(clock: &Expr<Field>) -> Option<f64> {
    fn in_1970(value: &Expr<Field>) -> Expr<Field> {
        match value {
            Expr::Call(F::Now, _) => Expr::Call(F::ToTimestamp, vec![Expr::integer(0)]),
            Expr::Call(function, arguments) => Expr::Call(*function, arguments.iter().map(in_1970).collect()),
            other => other.clone(),
        }
    }
    Expr::Call(F::Epoch, vec![in_1970(clock)]).eval(&|_| Err("it is no constant")).ok().as_ref().map(as_real)
}

impl Ending {
    fn call(&self, function: F) -> Expr<Field> {
        let count = if matches!(function, F::SlotsOf | F::DeadlineOf) { self.conditions.len() } else { 1 };
        Expr::Call(function, self.conditions[..count].to_vec())
    }

    pub fn end(&self) -> Expr<Field> {
        self.call(F::EndOf)
    }

    /// A row's slots. They are an array if it [has spares](Self::has_spares).
    pub fn slots(&self) -> Expr<Field> {
        self.call(if self.has_spares { F::SlotsOf } else { F::LegacySlotOf })
    }

    /// The lookup of a selection's deadlines, under its own keys.
    pub fn deadlines(&self, selection: &Selection) -> Selection {
        lookup(selection, self.call(if self.has_spares { F::DeadlineOf } else { F::LegacyDeadlineOf }))
    }

    /// The lookup of all its ends.
    pub fn spares(&self, selection: &Selection) -> Option<Selection> {
        self.has_spares.then(|| lookup(selection, self.call(F::OwnSlotOf)))
    }
}

fn lookup(selection: &Selection, result: Expr<Field>) -> Selection {
    let filters = selection.filters.iter().chain([&result]).cloned().collect();
    Selection { filters, shape: Shape::Tuple(vec![result]), role: None, order: 0, ..selection.clone() }
}

/// Puts a row's slot before its other keys.
pub fn add_key(selection: &mut Selection, ending: Option<&Ending>) {
    let mut slot = ending.map_or(Expr::integer(LASTING_SLOT), Ending::slots);
    if ending.is_some_and(|it| it.has_spares) {
        let element = Expr::Leaf(Field::Element(selection.expansions.len()));
        selection.expansions.push(std::mem::replace(&mut slot, element));
    }
    selection.keys.insert(0, slot);
    selection.hops.iter_mut().flat_map(|hop| &mut hop.key).for_each(|at| *at += 1);
}

/// The routes to each kind of slot. The last `keys` parameters are the key of the lookups, and the slot becomes the parameter `at`.
pub fn routes(route: Route, Lookups { deadlines, spares }: Lookups, keys: usize, at: usize) -> Vec<Route> {
    let key = &route.parameters[route.parameters.len() - keys..];
    let arguments = Vec::from_iter((0..keys).map(|nth| Expr::Leaf(Slot::Argument(nth))));
    let result = |step| Expr::Leaf(Slot::Produced { step, column: 0 });
    let unless = |key: &[_], steps| {
        let route = Route { steps, parameters: Vec::new() };
        Step::Unless(vec![Denial { arguments: key.to_vec(), route, probe: Vec::new() }])
    };
    let unless_overdue = |key| {
        let has_passed = vec![
            Expr::Call(F::Less, vec![result(0), Expr::integer(0)]),
            Expr::Call(F::JustNow, vec![clock_is(">=", Expr::Call(F::Abs, vec![result(0)]))]),
        ];
        unless(
            key,
            vec![Step::Lookup { definition: deadlines, key: arguments.clone() }, Step::Require(has_passed)],
        )
    };
    let to = |slot, steps: Vec<Step>| {
        let mut route = route.clone();
        route.steps.extend(steps);
        route.parameters.insert(at, slot);
        route
    };
    let to_ends = |definition, mut steps: Vec<Step>| {
        let end = result(route.steps.len() + steps.len());
        steps.extend([Step::Lookup { definition, key: key.to_vec() }, lasts_until(end.clone())]);
        to(end, steps)
    };

    let common = if spares.is_some() { COMMON_SLOT } else { LASTING_SLOT };
    let mut routes =
        vec![to(Expr::integer(common), vec![unless_overdue(key)]), to_ends(deadlines, Vec::new())];
    if let Some(spares) = spares {
        let is_unwanted =
            Expr::Call(F::Equal, vec![Expr::Call(F::WantsSpares, Vec::new()), Expr::integer(0)]);
        let if_needed = unless(key, vec![Step::Require(vec![is_unwanted]), unless_overdue(&arguments)]);
        routes.extend([to(Expr::integer(LASTING_SLOT), Vec::new()), to_ends(spares, vec![if_needed])]);
    }
    routes
}
