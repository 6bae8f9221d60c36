//! The operators that a node applies to claims. An issuer may send `"1"` for 1 or `"true"` for true, and no such claim may get
//! more rows than the other would.

use bucketsync_model::Value;

use super::lower::{loosely, member_text};
use super::table::Comparison;
use crate::expr::{Expr, Function as F, Polarity};

/// Gives a test or a value on a route its meaning for claims. `is_claim` tells the leaves that come from the token, or from a client's parameters.
///
/// - In an order, text counts as the number that it spells. Other text beside a number grants nothing.
/// - So it is in an equality, unless the equality grants. That one stays exact.
/// - A cast to a number, or arithmetic, fails on text that spells none, as it does in Postgres. SQLite would read `'7up'` as 7.
/// - A cast to integer fails on a fraction too. The sources round a number, and refuse or cut its text.
/// - A flag that must be unset is set unless it plainly is not.
/// - Functions of text read JSON's true as 'true'.
/// - The user's id, which `is_subject` tells, also equals the integer that it spells.
///
/// `polarity` is `None` for a key.
pub fn heeding_claims<Leaf: Clone + PartialEq>(
    value: &Expr<Leaf>,
    polarity: Option<Polarity>,
    is_claim: &impl Fn(&Leaf) -> bool,
    is_subject: fn(&Expr<Leaf>) -> bool,
) -> Expr<Leaf> {
    let claims = Claims { is_claim, is_subject };
    match polarity {
        Some(polarity) => claims.condition(value, polarity),
        None => claims.value(value, Polarity::Either),
    }
}

/// Whether `function` takes for a number an operand that may be any text.
fn reads_a_number<Leaf>(function: F, operand: &Expr<Leaf>, is_untyped: bool) -> bool {
    match function {
        F::CastInteger | F::CastReal | F::CastNumeric => {
            is_untyped || matches!(operand, Expr::Call(inner, _) if inner.makes_text())
        }
        F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight => is_untyped,
        _ => is_untyped && function.computes(),
    }
}

fn as_number<Leaf: Clone>(value: Expr<Leaf>) -> Expr<Leaf> {
    let number = Expr::Call(F::Number, vec![value.clone()]);
    // With `nulls: powersync` this gives text for a JSON null, which keeps its meaning.
    if !value.calls(F::LegacyJsonValue) {
        return number;
    }
    let is_null = Expr::Call(F::Equal, vec![value.clone(), Expr::text("null")]);
    Expr::Call(F::Case, vec![is_null, value, number])
}

struct Claims<'a, Leaf> {
    is_claim: &'a dyn Fn(&Leaf) -> bool,
    is_subject: fn(&Expr<Leaf>) -> bool,
}

impl<Leaf: Clone + PartialEq> Claims<'_, Leaf> {
    /// Whether it is a claim as the issuer sent it, or may choose one.
    fn is_untyped(&self, value: &Expr<Leaf>) -> bool {
        match value {
            Expr::Leaf(leaf) => (self.is_claim)(leaf),
            Expr::Call(function @ (F::Case | F::Coalesce), choices) => {
                let mut each = choices.iter().enumerate();
                each.any(|(nth, it)| !function.tests_argument(nth, choices.len()) && self.is_untyped(it))
            }
            Expr::Call(function, arguments) => {
                (function.extraction().is_some() || function.prepares_an_array() || *function == F::Nullif)
                    && self.is_untyped(&arguments[0])
            }
            Expr::Literal(_) => false,
        }
    }

    fn condition(&self, test: &Expr<Leaf>, polarity: Polarity) -> Expr<Leaf> {
        let value = self.value(test, polarity);
        if polarity != Polarity::True && self.is_untyped(test) {
            Expr::Call(F::IsSet, vec![value])
        } else {
            value
        }
    }

    /// Has an equality that grants hold for either spelling of the user's id.
    fn also_by_user_number(&self, test: Expr<Leaf>) -> Expr<Leaf> {
        let Expr::Call(function, sides) = &test else { return test };
        let is_id = |it: &Expr<Leaf>| it.any_choice(&self.is_subject);
        let is_text = |it: &Expr<Leaf>| match it {
            Expr::Call(function, _) => function.makes_text() || (self.is_subject)(it),
            _ => matches!(it.as_literal(), Some(Value::Text(_))),
        };
        if !sides.iter().any(is_id) || sides.iter().all(is_text) {
            return test;
        }
        let numbered = sides.iter().map(|it| match is_id(it) {
            true => Expr::Call(F::IntegerIfSpelt, vec![it.clone()]),
            false => it.clone(),
        });
        let other = Expr::Call(*function, numbered.collect());
        Expr::Call(if *function == F::NotEqual { F::SqlAnd } else { F::SqlOr }, vec![test, other])
    }

    fn value(&self, value: &Expr<Leaf>, polarity: Polarity) -> Expr<Leaf> {
        let (&Expr::Call(function, ref operands), true) = (value, value.any_leaf(self.is_claim)) else {
            return value.clone();
        };
        let is_order = function.compares() && Comparison::of(function).is_order();
        let grants = polarity == if function == F::NotEqual { Polarity::False } else { Polarity::True }
            && function != F::Nullif;
        let reads_text = function.makes_text() || matches!(function, F::Like | F::Length | F::Instr);
        let arguments = operands.iter().enumerate().map(|(nth, operand)| {
            let polarity = polarity.of_argument(function, operands, nth);
            if function.tests_argument(nth, operands.len()) {
                return self.condition(operand, polarity);
            }
            let argument = self.value(operand, polarity);
            let is_text = reads_text && !matches!((function, nth), (F::Substring, 1..) | (F::SplitPart, 2));
            match self.is_untyped(operand) {
                true if is_text && matches!(operand, Expr::Leaf(_)) => {
                    Expr::Call(F::TextOfElement, vec![argument])
                }
                true if is_text => member_text(argument),
                is_untyped => {
                    let is_number = reads_a_number(function, operand, is_untyped);
                    let value = if is_number { as_number(argument) } else { argument };
                    let is_cut = function == F::CastInteger && operand.any_leaf(self.is_claim);
                    if is_cut { Expr::Call(F::Whole, vec![value]) } else { value }
                }
            }
        });
        let call = Expr::Call(function, arguments.collect());
        let safe = polarity.safe_outcome().map(|it| Expr::integer(it.into()));
        let is_number = |it: &Expr<Leaf>| matches!(it.as_literal(), Some(Value::Integer(_) | Value::Real(_)));
        if is_order {
            return Expr::Call(F::Numerically, [call].into_iter().chain(safe).collect());
        }
        if !function.compares() || function == F::Like || operands[1..] == [Expr::NULL] {
            return call;
        }
        if grants {
            return self.also_by_user_number(call);
        }
        let is_untyped = [self.is_untyped(&operands[0]), operands[1..].iter().any(|it| self.is_untyped(it))];
        let meets_numbers = matches!(function, F::Equal | F::NotEqual | F::Is | F::InList | F::InJson)
            && operands.iter().filter(|it| !is_number(it)).count() == 1;
        if is_untyped == [false; 2] {
            call
        } else {
            loosely(call, is_untyped, safe.filter(|_| meets_numbers))
        }
    }
}
