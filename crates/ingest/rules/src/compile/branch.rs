//! Rewrites a condition as branches joined by `OR`, each a list of tests joined by `AND`.
//!
//! Only what spans rows or the request is taken apart: an `OR` within one row stays one test. De Morgan's laws hold
//! in both two-valued and three-valued logic, so a `NOT` is pushed down to the tests in either.

use std::collections::BTreeSet;

use bucketsync_model::Value;

use super::dialect::Logic;
use super::query::{Condition, Query, Scalar, SourceId, Sources, Term, Test, equal};
use super::report::{Checked, Problem, Report, Span};
use crate::expr::{Expr, Function, Literal, is_true};

const MAX_BRANCHES: usize = 256;
/// The most tables and arrays in one branch. Each is a nested loop, and a level of recursion, when the plan runs.
const MAX_SOURCES: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Branch {
    /// The sources that must have a row.
    pub sources: BTreeSet<SourceId>,
    pub tests: Vec<Test>,
}

pub fn branches(query: &mut Query, report: &mut Report) -> Checked<Vec<Branch>> {
    let Query { condition, span, sources, dialect, .. } = query;
    let branches =
        Splitter { sources, report, query: span, logic: dialect.logic() }.condition(condition, false)?;
    if branches.iter().any(|branch| branch.sources.len() > MAX_SOURCES) {
        return Err(Problem::new(span.clone(), "the query joins over 32 tables and arrays", "join fewer"));
    }
    Ok(branches)
}

struct Splitter<'a, 't> {
    sources: &'a mut Sources,
    report: &'a mut Report<'t>,
    query: &'a Span,
    logic: Logic,
}

impl Splitter<'_, '_> {
    fn condition(&mut self, condition: &Condition, negated: bool) -> Checked<Vec<Branch>> {
        match condition {
            Condition::Not(inner) => self.condition(inner, !negated),
            Condition::Test(test) => self.test(&test.value, &test.span, negated),
            Condition::Present(_, span) if negated => {
                let fix = "grant what is allowed with IN, rather than exclude what is not";
                Err(Problem::new(span.clone(), "a subquery cannot be negated", fix))
            }
            Condition::Present(id, _) => Ok(vec![Branch { sources: [*id].into(), tests: Vec::new() }]),
            Condition::All(parts) | Condition::Any(parts) => {
                let needs_all = matches!(condition, Condition::All(_)) != negated;
                if !needs_all
                    && let Some(value) = as_scalar(condition, self.logic).filter(|value| self.is_whole(value))
                {
                    return self.test(&value, &condition.span().unwrap_or(self.query.clone()), negated);
                }
                self.combine(needs_all, parts, |splitter, part| splitter.condition(part, negated))
            }
        }
    }

    fn test(&mut self, value: &Scalar, span: &Span, negated: bool) -> Checked<Vec<Branch>> {
        self.report.spend(value.weight(), span)?;
        let mut sources = BTreeSet::new();
        let mut element_of = |all: &mut Sources, array: &Scalar| {
            let id = all.add_each(array.clone(), span.clone());
            sources.insert(id);
            Expr::Leaf(Term::Element(id))
        };
        let Logic { and, or, not } = self.logic;
        let value = match value {
            Expr::Literal(Literal(Value::Null)) if not == Function::SqlNot => value.clone(),
            Expr::Literal(literal) if is_true(&literal.0) != negated => return Ok(vec![Branch::default()]),
            Expr::Call(function, operand) if *function == not => {
                return self.test(&operand[0], span, !negated);
            }
            Expr::Call(function, parts) if [and, or].contains(function) && !self.is_whole(value) => {
                let needs_all = (*function == and) != negated;
                return self.combine(needs_all, parts, |splitter, part| splitter.test(part, span, negated));
            }
            _ if negated => Expr::Call(not, vec![value.clone()]),
            _ if self.is_whole(value) => value.clone(),
            Expr::Call(Function::InList, arguments) => {
                let (needle, items) = (&arguments[0], &arguments[1..]);
                return self.combine(false, items, |splitter, item| {
                    splitter.test(&equal(needle.clone(), item.clone()), span, false)
                });
            }
            Expr::Call(Function::InJson, arguments) => {
                equal(arguments[0].clone(), element_of(self.sources, &arguments[1]))
            }
            Expr::Call(Function::Overlaps, arrays) => {
                equal(element_of(self.sources, &arrays[0]), element_of(self.sources, &arrays[1]))
            }
            _ => value.clone(),
        };
        Ok(vec![Branch { sources, tests: vec![Test { value, span: span.clone() }] }])
    }

    /// Whether it can stay one test. A bucket's parameters have no values to test, only values to be filed under.
    fn is_whole(&self, value: &Scalar) -> bool {
        self.sources.is_local(value) && !value.any_leaf(|term| matches!(term, Term::Parameter(_)))
    }

    fn combine<T>(
        &mut self,
        needs_all: bool,
        parts: &[T],
        split: impl Fn(&mut Self, &T) -> Checked<Vec<Branch>>,
    ) -> Checked<Vec<Branch>> {
        let mut result = if needs_all { vec![Branch::default()] } else { Vec::new() };
        for part in parts {
            let options = split(self, part)?;
            if if needs_all { result.len() * options.len() } else { result.len() + options.len() }
                > MAX_BRANCHES
            {
                let message = "the ORs in this query multiply out to over 256 branches";
                return Err(Problem::new(self.query.clone(), message, "compare with an array, using IN"));
            }
            if needs_all {
                result = self.product(result, &options)?;
            } else {
                result.extend(options);
            }
        }
        Ok(result)
    }

    fn product(&mut self, branches: Vec<Branch>, options: &[Branch]) -> Checked<Vec<Branch>> {
        let weight = |branch: &Branch| {
            branch.sources.len() + branch.tests.iter().map(|test| test.value.weight()).sum::<usize>()
        };
        let mut product = Vec::new();
        for branch in branches {
            if options.len() > 1 {
                self.report.spend(weight(&branch) * (options.len() - 1), self.query)?;
            }
            for (mut both, option) in std::iter::repeat_n(branch, options.len()).zip(options) {
                self.report.spend(weight(option), self.query)?;
                both.sources.extend(&option.sources);
                both.tests.extend_from_slice(&option.tests);
                product.push(both);
            }
        }
        Ok(product)
    }
}

/// The condition as one expression, unless it holds a subquery.
fn as_scalar(condition: &Condition, logic: Logic) -> Option<Scalar> {
    let all = |parts: &[Condition]| parts.iter().map(|part| as_scalar(part, logic)).collect::<Option<_>>();
    Some(match condition {
        Condition::All(parts) => Expr::Call(logic.and, all(parts)?),
        Condition::Any(parts) => Expr::Call(logic.or, all(parts)?),
        Condition::Not(inner) => Expr::Call(logic.not, vec![as_scalar(inner, logic)?]),
        Condition::Test(test) => test.value.clone(),
        Condition::Present(..) => return None,
    })
}
