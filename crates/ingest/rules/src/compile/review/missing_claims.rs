//! Warns of a test that shuts some users out by a claim, and so lets in every token that lacks the claim.
//!
//! PowerSync's `NOT` takes NULL as false, and its edition 3 reads `a != b` as `NOT a = b`. Apps that move here must keep
//! their rows, so such a test is not refused.

use bucketsync_model::Value;

use super::super::branch::Branch;
use super::super::query::{Scalar, Term};
use super::super::report::{Problem, Report};
use super::types::{NULL, Typed, Typing};
use crate::expr::{Expr, Function};
use crate::plan::Document;

pub fn check(branch: &Branch, typing: &Typing, report: &mut Report) {
    for test in &branch.tests {
        let mut claims = Vec::new();
        find_negated_claims(&typing.of(&test.value), false, &mut claims);
        // Whoever has written `IS NOT NULL` or `IS NULL` has decided what a missing claim means.
        let is_decided = |claim| branch.tests.iter().any(|it| tests_for_null(&it.value, claim));
        if !claims.into_iter().all(is_decided) {
            report.warn(Problem::new(
                test.span.clone(),
                "this is true for a token that lacks the claim",
                "list the allowed values with IN, or write IS DISTINCT FROM if such a token should get the rows",
            ));
        }
    }
}

/// Collects the operands that come from a claim and may be NULL, of the comparisons whose failure helps `condition` hold.
fn find_negated_claims<'e>(condition: &Typed<'e, '_>, is_negated: bool, claims: &mut Vec<&'e Scalar>) {
    use Function as F;
    let operands = condition.arguments.iter();
    match condition.function() {
        Some(F::Not) => operands.for_each(|it| find_negated_claims(it, !is_negated, claims)),
        Some(F::And | F::Or) => operands.for_each(|it| find_negated_claims(it, is_negated, claims)),
        Some(
            F::Equal
            | F::NotEqual
            | F::Less
            | F::LessOrEqual
            | F::Greater
            | F::GreaterOrEqual
            | F::Like
            | F::InList
            | F::InJson
            | F::Overlaps,
        ) if is_negated => {
            let is_claim = |it: &&Typed| it.expr.any_leaf(|term| *term == Term::Document(Document::Claims));
            claims.extend(operands.filter(is_claim).filter(|it| it.of.may_be(NULL)).map(|it| it.expr));
        }
        _ => {}
    }
}

/// Whether `condition` has an `IS NULL` of `value`, or of a part of it.
fn tests_for_null(condition: &Scalar, value: &Scalar) -> bool {
    match condition {
        Expr::Call(Function::Is, sides) if sides[1].as_literal() == Some(&Value::Null) => {
            contains(value, &sides[0])
        }
        Expr::Call(_, operands) => operands.iter().any(|it| tests_for_null(it, value)),
        _ => false,
    }
}

fn contains(whole: &Scalar, part: &Scalar) -> bool {
    whole == part || matches!(whole, Expr::Call(_, operands) if operands.iter().any(|it| contains(it, part)))
}
