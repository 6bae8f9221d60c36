//! Looks up a value in the spellings that [its BSON type](crate::fit::lookalikes) allows.

use bucketsync_model::{Tag, Tagged, Value};

use super::user_id::NumberedUser;
use super::walk::{Frame, Walk};
use crate::expr::{Expr, Function, Outcome, shape_of};
use crate::plan::{Slot, Step};

/// The value as any function reads it.
#[inline]
pub(crate) fn unmarked(value: Value<'_>) -> Value<'_> {
    let is_marked = Tagged::of(&value).is_some_and(|it| matches!(it.tag, Tag::Lookalike | Tag::Spelt));
    if is_marked { Tagged::remove(value) } else { value }
}

/// Whether it compares the fields of two documents.
pub(super) fn compares_fields(test: &Expr<Slot>) -> bool {
    matches!(test, Expr::Call(Function::ByBsonTypes, parts) if matches!(&parts[0], Expr::Call(_, sides)
        if sides.iter().all(|it| matches!(it, Expr::Call(Function::TaggedByShape, _)))))
}

impl Walk<'_> {
    /// As [`Walk::eval`], but a lookalike keeps its mark, and text that could stand for one or for another type is [`Tag::Spelt`].
    pub(super) fn eval_marked<'a>(
        &'a self,
        expr: &'a Expr<Slot>,
        frame: Option<&'a Frame<'a>>,
    ) -> Outcome<'a> {
        let (value, has_its_type) = match *expr {
            _ if !self.matches_by_type => return self.eval(expr, frame),
            Expr::Leaf(slot) => (self.read(slot, frame)?, self.keeps_types(slot)),
            Expr::Call(Function::NoLookalike, _) => (self.eval(expr, frame)?, true),
            Expr::Call(Function::Coalesce, ref choices) => {
                let mut values = choices.iter().map(|it| self.eval_marked(it, frame));
                return values.find(|it| it != &Ok(Value::Null)).unwrap_or(Ok(Value::Null));
            }
            _ => (self.eval(expr, frame)?, false),
        };
        Ok(if !has_its_type && shape_of(&value).is_some() { Tagged::put(Tag::Spelt, value) } else { value })
    }

    fn keeps_types(&self, slot: Slot) -> bool {
        match slot {
            Slot::Produced { step, column } => match self.route.steps[step] {
                Step::Lookup { definition, .. } => self.plan.is_a_field(definition, column),
                ref step => matches!(step, Step::Tree(_)),
            },
            Slot::Argument(_) => true,
            Slot::Connection(_) | Slot::Subscription(_) => false,
        }
    }

    /// This part of a definition's key, as that definition spells it.
    pub(super) fn part_of_key<'a>(
        &'a self,
        (definition, nth): (usize, usize),
        expr: &'a Expr<Slot>,
        frame: Option<&'a Frame<'a>>,
    ) -> Outcome<'a> {
        let query = &self.plan.definitions[definition].selections[0];
        if let Some(Some(spelling)) = query.spellings.parameters.get(nth) {
            return self.eval(expr, frame).map(|it| spelling.of_value(it));
        }
        if let Some(integer) = self.numbered_user.and_then(NumberedUser::integer_in_token)
            && query.lookalikes.numbered.contains(&nth)
        {
            return Ok(integer);
        }
        match self.matches_by_type && query.lookalikes.are_parameters_marked.get(nth) == Some(&true) {
            true => self.eval_marked(expr, frame),
            false => self.eval(expr, frame),
        }
    }
}

/// The lookalike that a part of a key also stands for.
pub(super) fn as_lookalike(part: &Value) -> Option<Value<'static>> {
    Tagged::of(part).filter(|it| it.tag == Tag::Spelt).map(|it| Tagged { tag: Tag::Lookalike, ..it }.value())
}
