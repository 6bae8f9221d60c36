//! The source gives the choices of a `CASE` or a `coalesce` one type before it compares them.

use bucketsync_model::Value;

use super::Cell;
use super::tested::Tester;
use crate::expr::{Expr, Function as F, is_an_ordinary_day};
use crate::{ColumnType, Nuance};

impl Tester<'_> {
    pub(super) fn convert_choices(&self, sides: &mut [Expr<Cell>]) {
        let is = |value: &Expr<Cell>, class| matches!(value, Expr::Leaf(Cell::Column(index)) if self.types.get(*index).is_some_and(|it| *it.0 == class));
        let meets_text = sides.iter().any(|it| matches!(it.as_literal(), Some(Value::Text(_))));
        let meets_time = sides.iter().any(|it| is(it, ColumnType::IsoTimestamp));
        let is_other = |it: &Expr<Cell>| match it {
            Expr::Literal(_) | Expr::Leaf(Cell::Element(_)) => false,
            Expr::Call(function, _) => function.extraction().is_none(),
            Expr::Leaf(_) => !is(it, ColumnType::Numeric),
        };
        for side in sides.iter_mut().filter(|it| !it.calls(F::Nullif)) {
            let mut choices = choices(side);
            // A `numeric` is text, unless it is beside a number.
            let has_other = choices.iter().any(|it| is_other(it));
            let has_time = choices.iter().any(|it| is(it, ColumnType::IsoTimestamp));
            for choice in &mut choices {
                if has_other && !meets_text && is(choice, ColumnType::Numeric) {
                    **choice = Expr::Call(F::CastNumeric, vec![choice.clone()]);
                } else if let Some(Value::Text(day)) = choice.as_literal().filter(|_| has_time && meets_time)
                    && is_an_ordinary_day(day)
                {
                    **choice = Expr::text(&format!("{day}{}Z", self.options.always_iso_8601().midnight()));
                }
            }
        }
    }

    /// MySQL makes text of a decimal beside text, and a cast then cuts its fraction off.
    pub(super) fn is_decimal_made_text(&self, value: &mut Expr<Cell>) -> bool {
        let is_decimal = |it: &Expr<Cell>| matches!(it, Expr::Leaf(Cell::Column(index)) if matches!(self.types.get(*index), Some((ColumnType::Float, Nuance::Scale(_)))));
        let choices = choices(value);
        choices.iter().any(|it| is_decimal(it))
            && choices.iter().any(|it| matches!(it.as_literal(), Some(Value::Text(_))))
    }
}

pub(super) fn choices(value: &mut Expr<Cell>) -> Vec<&mut Expr<Cell>> {
    if !matches!(value, Expr::Call(F::Coalesce | F::Case, _)) {
        return vec![value];
    }
    let Expr::Call(function, arguments) = value else { unreachable!() };
    let arms = arguments.chunks_mut(if *function == F::Case { 2 } else { 1 });
    arms.filter_map(<[_]>::last_mut).flat_map(choices).collect()
}
