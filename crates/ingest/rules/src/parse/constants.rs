//! Constants are worked out by SQLite's rules when a config is compiled, before its source is known. This finds those for which a
//! source would get another value.

use bucketsync_model::Value;

use super::query::{Form, Scalar};
use crate::expr::{Expr, Function as F, compare};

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
