//! Gives each group's row of totals an id that no other group of its query has.
//!
//! That is the query's own id, unless it is NULL or could be another group's. Then it is a JSON array of the id's [parts](crate::groups::id).

use bucketsync_model::Value;

use super::bind::Binder;
use super::{Bound, Cell};
use crate::expr::{Expr, Function as F};
use crate::groups::Grouping;
use crate::groups::id::Width;
use crate::leaves::Field;
use crate::plan::selection::Member;

impl Binder<'_> {
    /// `id` is the one that the query selects among its `members`.
    pub(super) fn id_of_group(&mut self, id: Bound, grouping: &Grouping<Field>, members: &[Member]) -> Bound {
        let written = members.iter().find_map(|member| match member {
            Member::Named(name, value) if name == "id" => Some(value),
            _ => None,
        });
        let Some(written) = written else { return id };
        let (mut values, mut doubts, mut follows_free_text) = (Vec::new(), Vec::new(), false);
        for part in grouping.parts_of_id(written) {
            let value = self.exact(part.grouped.unwrap_or(part.value));
            if let Some(stand_in) = part.stand_in {
                doubts.push(Expr::Call(F::Equal, vec![text(value.clone()), text(self.exact(stand_in))]));
            }
            let measured = self.expr(part.measured()).expr;
            // `'a.b' || '.' || 'c'` is also `'a' || '.' || 'b.c'`. The first of them keeps that id.
            if !part.is_constant()
                && Width::of(self.tester.type_of_value(&measured).sql) == Width::Free
                && std::mem::replace(&mut follows_free_text, true)
                && let Some(end) = part.separator.chars().last()
            {
                let spelt = text(self.exact(part.value));
                doubts.push(Expr::Call(F::Instr, vec![spelt, Expr::text(&end.to_string())]));
            }
            values.push(with_nan_as_text(self.as_in_an_id(part.grouped.unwrap_or(part.value), value)));
        }
        let is_alone = values.len() == 1;
        let mut array = Expr::Call(F::IdOfKey, values);
        if is_alone {
            array = Expr::Call(
                F::Concat,
                vec![Expr::Call(F::Concat, vec![Expr::text("["), array]), Expr::text("]")],
            );
        }
        // Text such as `[null]` gains another pair of brackets.
        if is_alone && follows_free_text {
            let spelt = text(id.expr.clone());
            let within = Expr::Call(F::Trim, vec![spelt.clone(), Expr::text("[]")]);
            let tests = [(F::Equal, within), (F::NotEqual, spelt)]
                .map(|(test, it)| Expr::Call(test, vec![it, Expr::text("null")]));
            doubts.push(Expr::Call(F::And, tests.into()));
        }
        let own = Expr::Call(F::Coalesce, vec![id.expr, array.clone()]);
        let expr =
            doubts.into_iter().fold(own, |own, doubt| Expr::Call(F::Case, vec![doubt, array.clone(), own]));
        Bound { expr, ..id }
    }

    fn exact(&mut self, value: &Expr<Field>) -> Expr<Cell> {
        let bound = self.expr(value).expr;
        self.tester.key(&bound)
    }
}

fn text(value: Expr<Cell>) -> Expr<Cell> {
    Expr::Call(F::CastText, vec![value])
}

fn with_nan_as_text(value: Expr<Cell>) -> Expr<Cell> {
    let is_nan = Expr::Call(F::Equal, vec![value.clone(), Expr::literal(Value::NAN)]);
    Expr::Call(F::Case, vec![is_nan, Expr::text("NaN"), value])
}
