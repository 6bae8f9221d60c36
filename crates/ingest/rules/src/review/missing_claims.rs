//! Refuses a test that shuts some users out by a claim, and so lets in every token that lacks the claim.
//!
//! That arises under `nulls: powersync`, where `NOT` takes NULL as false and edition 3 reads `a != b` as `NOT a = b`.

use bucketsync_model::Value;

use super::types::{NULL, Typed, Typing};
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function};
use crate::leaves::Document;
use crate::parse::branch::Branch;
use crate::parse::logic::Logic;
use crate::parse::query::{Form, ItemKind, Query, Scalar, Term, Test};

pub fn check(query: &Query, branch: &Branch, typing: &Typing, report: &mut Report) {
    if query.logic != Logic::TwoValued {
        return;
    }
    // A parameter query may select the outcome of a test.
    let selected = query.items.iter().filter_map(|item| match &item.kind {
        ItemKind::Value { value, .. } => Some((value, &item.span)),
        ItemKind::AllOf(_) => None,
    });
    for (value, span) in branch.tests.iter().map(|test| (&test.value, &test.span)).chain(selected) {
        let mut claims = Vec::new();
        find_negated_claims(query, &typing.of(value), false, &mut claims);
        // Whoever has written `IS NOT NULL` or `IS NULL` has decided what a missing claim means.
        let is_decided = |claim| {
            let decides =
                |test: &Test| tests_for_null(&test.value, claim) || fails_without(&test.value, claim);
            tests_for_null(value, claim) || branch.tests.iter().any(decides)
        };
        if !claims.into_iter().all(is_decided) {
            report.error(Problem::new(
                span.clone(),
                "this is true for a token that lacks the claim",
                "list the allowed values with IN, or add that the claim IS NOT NULL; if such a token should get the \
                 rows, write IS DISTINCT FROM or IS NOT TRUE",
            ));
        }
    }
}

/// Collects what comes from a claim and may be NULL, where a NULL counts as a failure and so helps `condition` hold.
fn find_negated_claims<'e>(
    query: &Query,
    condition: &Typed<'e, '_>,
    is_negated: bool,
    claims: &mut Vec<&'e Scalar>,
) {
    use Function as F;
    // `IS NOT TRUE` takes a NULL for false in SQL too.
    let is_asked =
        |(form, operand): &(Form, Test)| *form == Form::TruthTest && operand.value == *condition.expr;
    let is_negated = is_negated && !query.notes.iter().any(is_asked);
    let is_negated = match condition.function() {
        Some(F::Not) => !is_negated,
        Some(F::And | F::Or) => is_negated,
        _ => {
            if is_negated {
                find_null_claims(condition, claims);
            }
            false
        }
    };
    condition.arguments.iter().for_each(|it| find_negated_claims(query, it, is_negated, claims));
}

/// Collects the claims whose absence may make `value` NULL.
fn find_null_claims<'e>(value: &Typed<'e, '_>, claims: &mut Vec<&'e Scalar>) {
    if !value.of.may_be(NULL) || !value.expr.any_leaf(|term| *term == Term::Document(Document::Claims)) {
        return;
    }
    match value.function() {
        Some(function) if function.extraction().is_some() => claims.push(value.expr),
        _ => value.arguments.iter().for_each(|it| find_null_claims(it, claims)),
    }
}

/// Whether `value` is sure to be NULL where `claim` is.
fn fails_without(value: &Scalar, claim: &Scalar) -> bool {
    use Function as F;
    value == claim
        || match value {
            Expr::Call(F::InList, operands) => fails_without(&operands[0], claim),
            Expr::Call(
                F::Equal
                | F::Less
                | F::LessOrEqual
                | F::Greater
                | F::GreaterOrEqual
                | F::InJson
                | F::Like
                | F::Lower
                | F::Upper
                | F::CastText
                | F::CastInteger,
                operands,
            ) => operands.iter().any(|it| fails_without(it, claim)),
            _ => false,
        }
}

/// Whether `condition` has an `IS NULL` of `value`, or of a part of it.
fn tests_for_null(condition: &Scalar, value: &Scalar) -> bool {
    match condition {
        Expr::Call(Function::Is, sides) if sides[1].as_literal() == Some(&Value::Null) => {
            contains(value, &sides[0]) || contains(&sides[0], value)
        }
        Expr::Call(_, operands) => operands.iter().any(|it| tests_for_null(it, value)),
        _ => false,
    }
}

fn contains(whole: &Scalar, part: &Scalar) -> bool {
    whole == part || matches!(whole, Expr::Call(_, operands) if operands.iter().any(|it| contains(it, part)))
}
