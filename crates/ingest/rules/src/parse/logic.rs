//! What `AND`, `OR` and `NOT` make of NULL.
//!
//! There are two sets of these functions. [`F::SqlAnd`] and its relatives take NULL for unknown, as the sources do. [`F::And`] and its
//! relatives take it for false, as PowerSync does. Under [`Logic::Source`] a query is lowered with the first set, and then
//! [settled](Logic::settle): each function becomes its two-valued counterpart wherever the two agree. So a query that means the same under both
//! settings of `nulls` has the same fingerprint, and keeps its buckets when the setting changes.

use bucketsync_model::Value;

use super::query::{Scalar, is_null};
use crate::diagnostic::report::{Checked, Report, Span};
use crate::expr::{Expr, Function as F};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Logic {
    /// `nulls: source`.
    #[default]
    Source,
    /// `nulls: powersync`, and every config that release 0.4 stored.
    TwoValued,
    /// What takes its place with `unstable_sqlite_expression_engine`. It is three-valued, and is not settled.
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
        // There a request's 'null' would match nothing but that text, which is not worth a deploy that must name `nulls`. Its input keeps the null.
        let only_looks_up = is_condition && matches!(function, F::Equal | F::InList | F::InJson)
            || matches!(function, F::JsonArray | F::LegacyJsonNulls | F::JsonEntries)
            || function.extraction().is_some();
        for (nth, argument) in arguments.iter_mut().enumerate() {
            let is_condition = is_condition && is_connective || is_tested(*function, nth, count);
            self.settle(argument, is_condition, span, report)?;
            if !only_looks_up {
                keep_json_null(argument, span, report)?;
            }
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
            F::LegacyJsonValue if arguments[0].any_leaf(|it| it.source().is_some()) => {
                keep_json_null(value, span, report)?;
            }
            _ => {}
        }
        Ok(())
    }
}

/// Without `fixed_json_extract`, `->>` gives the text 'null' for a JSON null, and `->` gives NULL. This swaps them back, as in Postgres.
fn keep_json_null(value: &mut Scalar, span: &Span, report: &mut Report) -> Checked<()> {
    let is_subject = value.is_subject();
    let (fixed, sides) = match &*value {
        Expr::Call(F::LegacyJsonValue, sides) if !is_subject => (F::JsonValue, sides),
        Expr::Call(F::LegacyJsonField, sides) => (F::JsonField, sides),
        _ => return Ok(()),
    };
    let path = match sides[1].as_literal() {
        Some(Value::Text(key)) if key.contains('.') && !key.starts_with('$') => {
            (!key.contains(['[', '"'])).then(|| Expr::text(&format!("$.{key}")))
        }
        constant => constant.map(|_| sides[1].clone()),
    };
    *value = match path {
        Some(path) => {
            let mut json = sides[0].clone();
            // In `jsonb`, a null is its own first and last element.
            if fixed == F::JsonField && matches!(path.as_literal(), Some(Value::Integer(0 | -1))) {
                keep_json_null(&mut json, span, report)?;
            }
            Expr::Call(fixed, vec![json, path])
        }
        None if fixed == F::JsonField => return Ok(()),
        None => {
            report.spend(value.weight(), span)?;
            let is_json_null = is_null(Expr::Call(F::LegacyJsonField, sides.clone()));
            Expr::Call(F::Case, vec![is_json_null, Expr::NULL, value.clone()])
        }
    };
    if report.warns_of_nulls {
        let there = "without `fixed_json_extract`, its `->>` gives the text 'null' for a JSON null and its `->` gives NULL, and here it is the reverse";
        report.differs(span, there, FIX);
    }
    Ok(())
}

/// Whether a function takes this one of its arguments for false if it is NULL.
fn is_tested(function: F, nth: usize, count: usize) -> bool {
    matches!(function, F::And | F::Or | F::Not)
        || function == F::Case && nth.is_multiple_of(2) && nth + 1 < count
}

/// Whether a call gives NULL for a NULL where its counterpart under `nulls: powersync` gives a value.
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

pub const THERE: &str = "it takes NULL for false under NOT, in edition 3's `!=` and as a value, and `hex` takes it for \
                         empty. Here it is unknown, as in the source";

pub const FIX: &str = "put `nulls: source` under `config` to accept that, or `nulls: powersync` for PowerSync's rows; to let a \
                       NULL pass, write `IS NOT TRUE` or `IS DISTINCT FROM`";
