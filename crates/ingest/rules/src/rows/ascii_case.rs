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
            if !sides.iter().any(|it| has_constant(it, &|text| !text.is_ascii() && convert(text) == text)) {
                sides.iter_mut().for_each(|it| has_changed |= self.replace(it, from, to));
            }
        }
        has_changed
    }

    fn replace(&self, value: &mut Expr<Cell>, from: F, to: F) -> bool {
        let Expr::Call(function, arguments) = value else { return false };
        if function.is_comparison() || matches!(function, F::InList | F::Like) {
            return false;
        }
        let mut has_changed = *function == from
            && !arguments[0].any_leaf(|it| self.nuance(&Expr::Leaf(*it)) != Nuance::AsciiCase);
        if has_changed {
            *function = to;
        }
        arguments.iter_mut().for_each(|it| has_changed |= self.replace(it, from, to));
        has_changed
    }
}

fn has_constant(value: &Expr<Cell>, test: &impl Fn(&str) -> bool) -> bool {
    match value {
        Expr::Call(_, arguments) => arguments.iter().any(|it| has_constant(it, test)),
        _ => matches!(value.as_literal(), Some(Value::Text(text)) if test(text)),
    }
}
