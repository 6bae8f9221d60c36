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
    let (other, form) = match function {
        F::Divide if are_integers => (F::ExactDivide, Form::CutQuotient),
        F::CastInteger if matches!(arguments[0].as_literal(), Some(Value::Real(_))) => {
            (F::Round, Form::InexactConstant)
        }
        F::CastNumeric => {
            return matches!(folded.as_literal(), Some(Value::Integer(_))).then_some(Form::WholeNumeric);
        }
        F::Lower => (F::AsciiLower, Form::CaseOfConstant),
        F::Upper => (F::AsciiUpper, Form::CaseOfConstant),
        _ => (function.exact()?, Form::InexactConstant),
    };
    differs_under(other).then_some(form)
}
