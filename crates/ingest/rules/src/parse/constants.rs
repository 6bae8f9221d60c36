//! Constants are worked out by SQLite's rules when a config is compiled, before its source is known. This finds those for which a
//! source would get another value.

use bucketsync_model::Value;

use super::query::{Form, Scalar};
use crate::expr::{Expr, Failure, Function as F, Literal, Mark, as_real, compare};

/// The value of a call that has only constants for arguments. What is computed from a real is one too, even if it is NULL.
pub fn folded(call: &Scalar) -> Result<Scalar, Failure> {
    let value = call.eval(&|_| Ok(Value::Null))?.into_owned();
    let (Expr::Call(function, arguments), Value::Real(_) | Value::Null) = (call, &value) else {
        return Ok(Expr::literal(value));
    };
    let is_negation = *function == F::Subtract && arguments[0] == Expr::integer(0);
    let marks = || arguments.iter().skip(is_negation.into()).map(Expr::mark);
    let mark = match marks().filter(|it| *it >= Mark::Exponent).max() {
        _ if *function == F::CastReal => Mark::Double,
        Some(Mark::Single)
            if function.rounds() || function.computes() && marks().any(|it| it != Mark::Single) =>
        {
            Mark::Double
        }
        Some(widest) if function.computes() || function.chooses() => widest,
        _ if value == Value::Null
            && (*function == F::CastNumeric || passes_on_a_fraction(*function, arguments).is_some()) =>
        {
            Mark::Exact
        }
        _ => Mark::None,
    };
    Ok(Expr::Literal(Literal(value, mark)))
}

/// The widest mark among the operands that keep this call from having an integer's type.
fn passes_on_a_fraction(function: F, arguments: &[Scalar]) -> Option<Mark> {
    let given =
        arguments.iter().enumerate().filter(|(nth, _)| !function.tests_argument(*nth, arguments.len()));
    let marks = given.filter(|(_, it)| it.has_a_fractional_type()).map(|(_, it)| it.mark());
    marks.max().filter(|_| function.computes() || function.chooses())
}

/// `call` has only constants for arguments, and `folded` is its value.
pub fn departure(call: &Scalar, folded: &Scalar) -> Option<Form> {
    let Expr::Call(function, arguments) = call else { return None };
    let differs_under = |other| {
        let value = Expr::Call(other, arguments.clone());
        let value = value.eval(&|_| Ok(Value::Null));
        value.ok().zip(folded.as_literal()).and_then(|(a, b)| compare(&a, b)).is_some_and(|it| it.is_ne())
    };
    let are_integers = arguments.iter().all(|it| matches!(it.as_literal(), Some(Value::Integer(_))));
    let has = |test: fn(&Value) -> bool| arguments.iter().filter_map(Expr::as_literal).any(test);
    let (other, form) = match function {
        _ if function.compares() && *function != F::Like && !matches!(function, F::InJson | F::Overlaps) => {
            let is_mixed = has(|it| matches!(it, Value::Text(_)))
                && has(|it| matches!(it, Value::Integer(_) | Value::Real(_)));
            return is_mixed.then_some(Form::MixedConstants);
        }
        _ if *folded == Expr::NULL => return None,
        _ if function.chooses() && matches!(folded.as_literal(), Some(Value::Integer(_))) => {
            let is_real = passes_on_a_fraction(*function, arguments)? >= Mark::Exponent;
            return Some(if is_real { Form::InexactConstant } else { Form::WholeNumeric });
        }
        F::RoundTo if folded.mark() != Mark::None => (F::RoundHalfEven, Form::InexactConstant),
        _ if folded.mark() == Mark::Single => {
            let real = folded.as_literal().map_or(0.0, as_real);
            return (f64::from(real as f32) != real).then_some(Form::InexactConstant);
        }
        _ if folded.mark() == Mark::Double => return None,
        F::Divide if are_integers => (F::ExactDivide, Form::CutQuotient),
        F::CastInteger if matches!(arguments[0].as_literal(), Some(Value::Real(_))) => {
            (F::Round, Form::InexactConstant)
        }
        F::CastNumeric => {
            return matches!(folded.as_literal(), Some(Value::Integer(_))).then_some(Form::WholeNumeric);
        }
        F::Lower | F::Upper
            if let (Some(Value::Text(text)), Some(Value::Text(changed))) =
                (arguments[0].as_literal(), folded.as_literal())
                && crate::expr::in_simple_case(*function, text) != *changed =>
        {
            return Some(Form::SpecialCase);
        }
        F::Lower => (F::AsciiLower, Form::CaseOfConstant),
        F::Upper => (F::AsciiUpper, Form::CaseOfConstant),
        _ => (function.exact()?, Form::InexactConstant),
    };
    differs_under(other).then_some(form)
}
