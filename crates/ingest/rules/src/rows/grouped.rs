//! Works out a row's [group, and the values by which it is ranked or counted there](crate::groups).

use bucketsync_model::Value;

use super::bind::Binder;
use super::{Bound, Cell, Failed, Row};
use crate::expr::{Expr, Failure, Function, Literal, Mark};
use crate::fit::booleans::is_uncast;
use crate::groups::{Aggregate, Direction, Input, Keeps, SEPARATOR, Sorting, Total, push_input};
use crate::leaves::Field;
use crate::plan::selection::{Member, Shape};
use crate::typing::{Database, Sql};

/// For a row's group and values together. Several of them fit a page of the row index, and in hexadecimal they leave room for a bucket's parameters.
const MAX_BYTES: usize = 3000;
const TOO_LONG: Failure = "the values by which it is grouped, sorted or counted take over 3,000 bytes";

#[derive(Clone, Debug, PartialEq)]
pub struct BoundGroup {
    by: Vec<Sorted>,
    /// It ends with the table's key, which settles ties.
    order: Vec<Sorted>,
    totals: Vec<BoundTotal>,
    is_ranked: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct Sorted {
    value: Bound,
    sorting: Sorting,
    direction: Direction,
}

#[derive(Clone, Debug, PartialEq)]
struct BoundTotal {
    input: Input,
    of: Sorted,
    /// What tablets get if it is the least or the greatest.
    synced: Bound,
}

impl Binder<'_> {
    pub(super) fn group(&mut self) -> Option<BoundGroup> {
        let grouping = self.selection.grouping.as_ref()?;
        let by = grouping.by.iter().map(|value| self.unordered(value, grouping.has_totals())).collect();
        let mut order = Vec::from_iter(grouping.order().iter().map(|it| {
            // Postgres takes NULL for the greatest value, and the others for the least.
            let usual = it.is_descending == (self.tester.database == Database::Postgres);
            let direction =
                Direction { is_descending: it.is_descending, nulls_first: it.nulls_first.unwrap_or(usual) };
            self.sorted(&it.value, direction)
        }));
        if let Keeps::First { .. } = grouping.keeps {
            for part in self.key_parts() {
                let sorting = Sorting::of_key(&self.tester.type_of_value(&part));
                let value =
                    if sorting.is_by_bson() { self.tester.typed_key(&part) } else { self.tester.key(&part) };
                if order.iter().all(|it| it.value.expr != value) {
                    let value = Bound { expr: value, text: "the table's key".into(), in_loop: None };
                    order.push(Sorted { value, sorting, direction: Direction::default() });
                }
            }
        }
        let totals = grouping.totals().iter().map(|it| self.total(it)).collect();
        Some(BoundGroup { by, order, totals, is_ranked: !grouping.has_totals() })
    }

    /// The values that identify a row in the source.
    fn key_parts(&mut self) -> Vec<Expr<Cell>> {
        match self.document_field(Function::Field, "_id") {
            Some(id) => vec![id],
            None => self.sorted_key.iter().map(|&column| self.read(column)).collect(),
        }
    }

    fn sorted(&mut self, value: &Expr<Field>, direction: Direction) -> Sorted {
        let plain = self.expr(value).expr;
        let sorting = Sorting::of(&self.tester.type_of_value(&plain));
        let value = if sorting == Sorting::Field { self.typed(value) } else { self.condition(value) };
        Sorted { sorting, value, direction }
    }

    /// A value of which only equality matters.
    fn unordered(&mut self, value: &Expr<Field>, of_totals: bool) -> Sorted {
        let mut sorted = self.sorted(value, Direction::default());
        sorted.value.expr = self.as_in_an_id(value, sorted.value.expr);
        Sorted { sorting: sorted.sorting.of_any_field(of_totals), ..sorted }
    }

    /// A document's 7 and "7" would give two rows of totals one id, so they are one group, unless the row shows which it has.
    pub(super) fn as_in_an_id(&self, value: &Expr<Field>, bound: Expr<Cell>) -> Expr<Cell> {
        let (Some(grouping), Shape::Object { members, .. }) =
            (&self.selection.grouping, &self.selection.shape)
        else {
            return bound;
        };
        let is_merged = |by: &Expr<Field>| {
            let shows_it = |member: &Member| {
                matches!(member, Member::Named(name, selected) if name != "id"
                    && grouping.totals().iter().all(|it| it.name != *name)
                    && selected.any_part(&|it| it == by))
            };
            is_uncast(by) && !members.iter().any(shows_it)
        };
        let gives = |by: &Expr<Field>| value == by || value.any_choice(&|it| it == by);
        match self.document.is_some()
            && grouping.has_totals()
            && grouping.by.iter().any(|it| gives(it) && is_merged(it))
        {
            true => Expr::Call(Function::NumberIfPrinted, vec![bound]),
            false => bound,
        }
    }

    fn total(&mut self, Total { aggregate, value, .. }: &Total<Field>) -> BoundTotal {
        let direction = Direction { is_descending: *aggregate == Aggregate::Max, ..Direction::default() };
        let (written, mut value) = (self.expr(value).expr, value.clone());
        if *aggregate == Aggregate::Sum
            && matches!(self.tester.type_of_value(&written).sql, Sql::Single | Sql::Real)
        {
            take_constants_for_exact(&mut value);
        }
        let value = &value;
        let (of, plain) = (self.sorted(value, direction), self.expr(value));
        let input = Input::of(*aggregate, &self.tester.type_of_value(&plain.expr));
        let synced = Bound { expr: self.tester.synced(&plain.expr), ..plain };
        BoundTotal { input, of, synced }
    }
}

/// A sum of reals is served only if constants alone make it one, and earlier releases took those for exact. An exact sum of rounded terms
/// would have digits that the source's lacks.
fn take_constants_for_exact(value: &mut Expr<Field>) {
    match value {
        Expr::Literal(Literal(Value::Real(_), mark)) => *mark = Mark::None,
        Expr::Call(function, arguments) => {
            let count = arguments.len();
            let given =
                arguments.iter_mut().enumerate().filter(|(nth, _)| !function.tests_argument(*nth, count));
            given.for_each(|(_, it)| take_constants_for_exact(it));
        }
        _ => {}
    }
}

impl BoundGroup {
    pub(super) fn is_ranked(&self) -> bool {
        self.is_ranked
    }

    pub(super) fn merges_lookalikes(&self) -> bool {
        self.by.iter().any(|it| it.sorting == Sorting::Synced)
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &Bound> {
        self.by.iter().chain(&self.order).chain(self.totals.iter().map(|it| &it.of)).map(|it| &it.value)
    }

    /// Makes a bucket's parameters those of a [`GroupMember`](crate::GroupMember).
    pub(super) fn append_to<'t>(
        &'t self,
        text: &mut String,
        row: &Row,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Failed<'t>> {
        let check = |value: &'t Bound, outcome: Result<(), Failure>, bytes: &[u8]| {
            outcome
                .and(if bytes.len() > MAX_BYTES { Err(TOO_LONG) } else { Ok(()) })
                .map_err(|why| (value, why))
        };
        let push_all = |all: &'t [Sorted], bytes: &mut Vec<u8>| {
            all.iter().try_for_each(|Sorted { value, sorting, direction }| {
                check(value, sorting.push(bytes, &value.eval(row)?, *direction), bytes)
            })
        };
        bytes.clear();
        push_all(&self.by, bytes)?;
        let group_end = bytes.len();
        push_all(&self.order, bytes)?;
        for BoundTotal { input, of, synced } in &self.totals {
            let (how, synced) =
                ((*input, of.sorting, of.direction), || synced.eval(row).map_err(|(_, why)| why));
            check(&of.value, push_input(bytes, how, &of.value.eval(row)?, synced), bytes)?;
        }
        for part in [&bytes[..group_end], &bytes[group_end..]] {
            text.push(SEPARATOR);
            let digits = part.iter().flat_map(|byte| [byte >> 4, byte & 15]);
            text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])));
        }
        Ok(())
    }
}
