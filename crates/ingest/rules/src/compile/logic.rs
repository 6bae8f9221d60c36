//! What `AND`, `OR` and `NOT` make of NULL.
//!
//! There are two sets of these functions. [`F::SqlAnd`] and its relatives take NULL for unknown, as the sources do. [`F::And`] and its
//! relatives take it for false, as PowerSync does. Under [`Logic::Source`] a query is lowered with the first set, and then
//! [settled](Logic::settle): each function becomes its two-valued twin wherever the two agree. So a query that means the same under both
//! settings of `nulls` has the same fingerprint, and keeps its buckets when the setting changes.

use bucketsync_model::Value;

use super::query::Scalar;
use super::report::{Checked, Report, Span};
use crate::expr::{Expr, Function as F};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Logic {
    /// `nulls: source`.
    #[default]
    Source,
    /// `nulls: powersync`, and every config that release 0.4 stored.
    TwoValued,
    /// With `unstable_sqlite_expression_engine`, under either value of `nulls`. It is three-valued, and is not settled.
    Sqlite,
}

/// The functions that `AND`, `OR` and `NOT` stand for.
#[derive(Clone, Copy)]
pub struct Connectives {
    pub and: F,
    pub or: F,
    pub not: F,
}

impl Logic {
    pub fn connectives(self) -> Connectives {
        match self {
            Self::TwoValued => Connectives { and: F::And, or: F::Or, not: F::Not },
            Self::Source | Self::Sqlite => Connectives { and: F::SqlAnd, or: F::SqlOr, not: F::SqlNot },
        }
    }

    /// Whether a condition may be taken apart at this function.
    pub fn splits_at(self, function: F) -> bool {
        match function {
            F::And | F::Or | F::Not => self != Self::Sqlite,
            F::SqlAnd | F::SqlOr | F::SqlNot => self != Self::TwoValued,
            _ => false,
        }
    }

    /// Gives an expression its final form. `is_condition` says that it matters only whether the value is true.
    pub fn settle(
        self,
        value: &mut Scalar,
        is_condition: bool,
        span: &Span,
        report: &mut Report,
    ) -> Checked<()> {
        let (Self::Source, Expr::Call(function, arguments)) = (self, &mut *value) else { return Ok(()) };
        let count = arguments.len();
        // An OR of one operand marks a test of times.
        let is_connective = matches!(function, F::SqlAnd | F::SqlOr) && count > 1;
        for (nth, argument) in arguments.iter_mut().enumerate() {
            let is_condition = is_condition && is_connective || is_tested(*function, nth, count);
            self.settle(argument, is_condition, span, report)?;
        }
        let is_known = || !arguments.iter().any(|it| may_be_null(it, &|_| false));
        match *function {
            F::SqlAnd if is_connective && (is_condition || is_known()) => *function = F::And,
            F::SqlOr if is_connective && (is_condition || is_known()) => *function = F::Or,
            F::SqlNot if is_known() => *function = F::Not,
            F::InJson if !is_condition => {
                let otherwise = Expr::Call(F::IfNotFound, arguments.clone());
                report.spend(otherwise.weight(), span)?;
                let found = std::mem::replace(value, Expr::NULL).wrapped(F::And);
                *value = Expr::Call(F::SqlOr, vec![found, otherwise]);
            }
            _ => {}
        }
        Ok(())
    }
}

/// Whether a function takes this one of its arguments for false if it is NULL.
fn is_tested(function: F, nth: usize, count: usize) -> bool {
    matches!(function, F::And | F::Or | F::Not)
        || function == F::Case && nth.is_multiple_of(2) && nth + 1 < count
}

/// Whether a call gives NULL for a NULL where its twin under `nulls: powersync` gives a value.
pub fn keeps_null(function: F, arguments: &[Scalar]) -> bool {
    matches!(function, F::SqlAnd | F::SqlOr | F::SqlNot) || function.may_keep_null() && arguments.len() > 1
}

/// In doubt, it may. `is_present` tells the parts that are known not to be NULL.
pub fn may_be_null(value: &Scalar, is_present: &dyn Fn(&Scalar) -> bool) -> bool {
    let (function, arguments) = match value {
        _ if is_present(value) => return false,
        Expr::Call(function, arguments) => (*function, arguments),
        _ => return value.as_literal().is_none_or(|it| *it == Value::Null),
    };
    let mut nullable = arguments.iter().map(|it| may_be_null(it, is_present));
    match function {
        _ if keeps_null(function, arguments) => nullable.any(|it| it),
        F::And | F::Or | F::Not | F::Is | F::Typeof | F::Hex | F::Base64 | F::JsonValid => false,
        F::Coalesce => nullable.all(|it| it),
        F::Case if arguments.len() % 2 == 1 => {
            nullable.enumerate().any(|(nth, it)| it && !is_tested(function, nth, arguments.len()))
        }
        F::InList | F::Like | F::Finite => nullable.any(|it| it),
        F::Lower | F::Upper | F::Trim | F::Ltrim | F::Rtrim | F::Length | F::Concat => nullable.any(|it| it),
        F::CastText | F::CastInteger | F::BitAnd | F::BitOr => nullable.any(|it| it),
        _ => !function.is_comparison() || nullable.any(|it| it),
    }
}

/// The outcome that a condition must have: true or false, and perhaps unknown too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub is_true: bool,
    pub or_unknown: bool,
}

impl Outcome {
    pub const TRUE: Self = Self { is_true: true, or_unknown: false };
    const NOT_TRUE: Self = Self { is_true: false, or_unknown: true };

    /// What the operands of a connective must be for it to have this outcome.
    pub fn under(self, function: F) -> Self {
        match (function, self.is_true) {
            (F::SqlAnd | F::SqlOr, _) => self,
            (F::SqlNot, _) => Self { is_true: !self.is_true, ..self },
            (F::Not, true) | (F::And | F::Or, false) => Self::NOT_TRUE,
            _ => Self::TRUE,
        }
    }

    /// A condition that is true if `value` has this outcome.
    pub fn test(self, value: Scalar) -> Scalar {
        match (self.is_true, self.or_unknown) {
            (true, false) => value,
            (true, true) => value.wrapped(F::SqlNot).wrapped(F::Not),
            (false, false) => value.wrapped(F::SqlNot),
            (false, true) => value.wrapped(F::Not),
        }
    }
}
