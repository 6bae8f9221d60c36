//! Which way a wrong result would give something away.

use bucketsync_model::Value;

use super::{Expr, Function};

/// Which of an expression's outcomes gives out a row or a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Polarity {
    True,
    False,
    Either,
}

impl Polarity {
    pub fn opposite(self) -> Self {
        match self {
            Self::True => Self::False,
            Self::False => Self::True,
            other => other,
        }
    }

    /// The outcome that gives nothing away, if there is one.
    pub fn safe_outcome(self) -> Option<bool> {
        matches!(self, Self::True | Self::False).then_some(self == Self::False)
    }

    /// `self` is that of the call.
    pub fn of_argument<Leaf>(self, function: Function, arguments: &[Expr<Leaf>], nth: usize) -> Self {
        use Function as F;
        match (function, arguments.get(1 - nth.min(1)).and_then(Expr::as_literal)) {
            (F::Not | F::SqlNot, _) | (F::Equal | F::Is, Some(Value::Integer(0))) => self.opposite(),
            (F::And | F::Or | F::SqlAnd | F::SqlOr | F::Coalesce, _)
            | (F::Equal | F::Is, Some(Value::Integer(1))) => self,
            (F::Case, _) if nth.is_multiple_of(2) && nth + 1 < arguments.len() => Self::Either,
            (F::Case, _) => self,
            _ if function.wraps_a_comparison() => self,
            _ => Self::Either,
        }
    }
}
