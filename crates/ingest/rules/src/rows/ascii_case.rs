//! Under Postgres's collation C, `lower` and `upper` change only the letters of ASCII.

use bucketsync_model::Value;

use super::Cell;
use super::tested::Tester;
use crate::Nuance;
use crate::expr::{Expr, Function as F};

impl Tester<'_> {
    /// Gives that meaning to values that are compared with each other. Returns whether any has changed.
    pub(super) fn heed_ascii_case(&self, sides: &mut [Expr<Cell>]) -> bool {
        let mut has_changed = false;
        for (from, to, convert) in [
            (F::Lower, F::AsciiLower, str::to_lowercase as fn(&str) -> String),
            (F::Upper, F::AsciiUpper, str::to_uppercase),
        ] {
            // The compiler has made 'é' of the 'É' in `name NOT ILIKE 'É'`, and an 'É' must still match that.
            if !sides.iter().any(|it| has_constant(it, &|text| !text.is_ascii() && convert(text) == text))
                && sides.iter().all(|it| self.is_always_ascii(it, from))
            {
                sides.iter_mut().for_each(|it| has_changed |= replace(it, from, to));
            }
        }
        has_changed
    }

    /// Whether every call of `case` is known to be under that collation. If only some changed, equal texts would differ.
    fn is_always_ascii(&self, value: &Expr<Cell>, case: F) -> bool {
        match value {
            Expr::Call(function, arguments) if *function == case => {
                !arguments[0].any_leaf(|it| self.nuance(&Expr::Leaf(*it)) != Nuance::AsciiCase)
            }
            Expr::Call(function, arguments) if !is_test(*function) => {
                arguments.iter().all(|it| self.is_always_ascii(it, case))
            }
            _ => true,
        }
    }
}

fn is_test(function: F) -> bool {
    function.is_comparison() || matches!(function, F::InList | F::Like)
}

fn replace(value: &mut Expr<Cell>, from: F, to: F) -> bool {
    let Expr::Call(function, arguments) = value else { return false };
    if is_test(*function) {
        return false;
    }
    let mut has_changed = *function == from;
    if has_changed {
        *function = to;
    }
    arguments.iter_mut().for_each(|it| has_changed |= replace(it, from, to));
    has_changed
}

fn has_constant(value: &Expr<Cell>, test: &impl Fn(&str) -> bool) -> bool {
    match value {
        Expr::Call(_, arguments) => arguments.iter().any(|it| has_constant(it, test)),
        _ => matches!(value.as_literal(), Some(Value::Text(text)) if test(text)),
    }
}
