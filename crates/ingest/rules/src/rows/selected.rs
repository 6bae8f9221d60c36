//! Gives a selected value the meaning that it has in the source, in the form in which tablets get values.
//!
//! Whatever computes, such as `qty / 2` or `lower(name)`, is computed as in a condition. A choice or a JSON member only passes a value
//! on, which keeps the form that it has as a column. So does the operand of a function that no source has, such as `base64`.

use super::Cell;
use super::tested::{Tester, Typed, tested};
use crate::expr::{Expr, Function as F, Polarity, Sending};
use crate::typing::{Database, Leaves, Sql};

impl Tester<'_> {
    pub(super) fn synced(&self, value: &Expr<Cell>) -> Expr<Cell> {
        self.selected(&Typed::new(value, self))
    }

    fn selected(&self, value: &Typed) -> Expr<Cell> {
        let Some(function) = value.function() else { return value.expr.clone() };
        if function.is_of_time() || value.counts_days() {
            return Expr::Call(F::AsSynced, vec![self.lowered(value)]);
        }
        if value.computes_a_value() {
            return self.computed(value);
        }
        let count = value.arguments.len();
        let mut arguments = Vec::from_iter(value.arguments.iter().enumerate().map(|(nth, argument)| {
            match function.tests_argument(nth, count) {
                true => self.lowered_condition(argument, Polarity::Either),
                false => self.selected(argument),
            }
        }));
        if function == F::Coalesce
            && self.chooses_zero_dates
            && value.arguments[..count - 1].iter().any(may_not_exist)
        {
            let Expr::Call(_, mut choices) = value.passing_on(arguments) else {
                unreachable!("it is a call")
            };
            let last = choices.pop();
            let is_there =
                |it| Expr::Call(F::Not, vec![Expr::Call(F::Is, vec![self.lowered(it), Expr::NULL])]);
            let arms = value.arguments.iter().zip(choices).flat_map(|(it, choice)| [is_there(it), choice]);
            return Expr::Call(F::Case, arms.chain(last).collect());
        }
        if function != F::Nullif {
            return value.passing_on(arguments);
        }
        match self.lowered(value) {
            lowered if self.is_as_written(&lowered, value) => Expr::Call(function, arguments),
            lowered => {
                let is_hidden = Expr::Call(F::Is, vec![lowered, Expr::NULL]);
                Expr::Call(F::Case, vec![is_hidden, Expr::NULL, arguments.remove(0)])
            }
        }
    }

    fn computed(&self, value: &Typed) -> Expr<Cell> {
        let mut lowered = self.lowered(value);
        self.keep_to_ascii_in_both_cases(&mut lowered);
        let lowered = self.of_synced_text(lowered, false);
        if self.is_as_written(&lowered, value) {
            return lowered;
        }
        let sending = match value.of.sql {
            Sql::Single => Sending::Single,
            Sql::Decimal if lowered.calls(F::ExactDivide) => Sending::Quotient,
            Sql::Decimal => Sending::Exact,
            Sql::Number if lowered.calls(F::Quotient) => Sending::Rounded,
            _ => Sending::Plain,
        };
        Expr::Call(F::Sent, vec![lowered, Expr::integer(sending as i64)])
    }

    /// Whether the table has changed no operator, and the columns are the same to conditions as to tablets.
    fn is_as_written(&self, lowered: &Expr<Cell>, value: &Typed) -> bool {
        let has_stand_ins = |cell: &Cell| {
            let of = self.type_of(cell);
            let is_plain = match of.sql {
                Sql::Integer | Sql::Text | Sql::Enum(_) => of.database == Database::Postgres,
                sql => matches!(sql, Sql::Unknown | Sql::Boolean | Sql::Uuid),
            };
            matches!(cell, Cell::Tested(_)) && !is_plain
        };
        let [ours, written] = [lowered, value.expr].map(|it| it.map_leaves(&mut |it| Expr::Leaf(tested(it))));
        ours == written && !lowered.any_leaf(has_stand_ins)
    }

    /// Has the text that is sent come from the columns as tablets get them. Conditions see marks in some of MySQL's text.
    /// `is_encoded` within a function that no source has.
    fn of_synced_text(&self, value: Expr<Cell>, is_encoded: bool) -> Expr<Cell> {
        match value {
            Expr::Leaf(cell @ Cell::Tested(index))
                if is_encoded || matches!(self.type_of(&cell).sql, Sql::Text | Sql::Enum(_)) =>
            {
                Expr::Leaf(Cell::Column(index))
            }
            Expr::Call(F::TestedField, field) if is_encoded => Expr::Call(F::Field, field),
            Expr::Call(function, arguments) if !function.compares() => {
                let count = arguments.len();
                let each = arguments.into_iter().enumerate().map(|(nth, it)| {
                    let is_a_column = matches!(it, Expr::Leaf(_) | Expr::Call(F::TestedField, _));
                    match function.tests_argument(nth, count) {
                        true => it,
                        false => self.of_synced_text(it, is_a_column && function.reads_synced_values()),
                    }
                });
                Expr::Call(function, each.collect())
            }
            other => other,
        }
    }
}

/// Whether it may be a date such as `0000-00-00`, which is NULL to tablets and not to MySQL.
fn may_not_exist(value: &Typed) -> bool {
    value
        .choices()
        .iter()
        .any(|it| it.function().is_none() && it.of.database == Database::MySql && it.of.sql.is_time())
}
