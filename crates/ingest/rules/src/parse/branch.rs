//! Rewrites a condition as branches joined by `OR`, each a list of tests joined by `AND`.
//!
//! Only what spans rows or the request is taken apart: an `OR` within one row stays one test. De Morgan's laws hold
//! in both two-valued and three-valued logic, so a `NOT` is pushed down to the tests in either.

use std::collections::BTreeSet;

use bucketsync_model::Value;

use super::logic::{Connectives, Logic, Outcome};
use super::query::{Condition, Scalar, SourceId, Sources, Term, Test, Tree, equal, is_null};
use crate::diagnostic::report::{Checked, Problem, Report, Span};
use crate::expr::{Expr, Function, Literal, is_true};

const MAX_BRANCHES: usize = 256;
/// The most tables and arrays in one branch. Each is a nested loop, and a level of recursion, when the plan runs.
const MAX_SOURCES: usize = 32;
/// Each tree or denial within another can add as many levels again.
const MAX_NESTING: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct Branch {
    /// The sources that must have a row.
    pub sources: BTreeSet<SourceId>,
    pub tests: Vec<Test>,
    /// The branches of negated subqueries, none of which may have a row.
    pub denials: Vec<Branch>,
}

/// A branch of a tree or a denial.
pub struct Inner<'a> {
    pub branch: &'a Branch,
    /// What a tree selects there, and where the tree is.
    pub selected: Option<(&'a [Scalar], &'a Span)>,
    /// Whether an odd number of denials lie around it.
    pub is_negated: bool,
}

impl Branch {
    fn trees<'a>(&self, sources: &'a Sources) -> impl Iterator<Item = &'a Tree> {
        self.sources.iter().filter_map(|id| sources.tree(*id))
    }

    /// Every branch within it, at any depth.
    pub fn inner<'a>(&'a self, sources: &'a Sources) -> Vec<Inner<'a>> {
        let (mut all, mut nth) = (vec![Inner { branch: self, selected: None, is_negated: false }], 0);
        while let Some(&Inner { branch, is_negated, .. }) = all.get(nth) {
            for tree in branch.trees(sources) {
                all.extend(tree.arms().map(|arm| Inner {
                    branch: &arm.branch,
                    selected: Some((&arm.values, &tree.span)),
                    is_negated,
                }));
            }
            all.extend(branch.denials.iter().map(|branch| Inner {
                branch,
                selected: None,
                is_negated: !is_negated,
            }));
            nth += 1;
        }
        all.split_off(1)
    }

    /// How deeply trees and denials lie within each other.
    pub fn nesting(&self, sources: &Sources) -> usize {
        let denials = self.denials.iter().map(|it| it.nesting(sources));
        denials.chain(self.trees(sources).map(|it| it.nesting)).max().map_or(0, |deepest| deepest + 1)
    }

    pub fn weight(&self) -> usize {
        let tests = self.tests.iter().map(|test| test.value.weight());
        self.sources.len() + tests.chain(self.denials.iter().map(Self::weight)).sum::<usize>()
    }

    /// What it takes to plan its trees and denials. Each of their routes copies the sources.
    pub fn inner_weight(&self, sources: &Sources) -> usize {
        let denials = self.denials.iter().map(|it| sources.0.len() + it.inner_weight(sources));
        denials.chain(self.trees(sources).map(|it| it.weight)).sum()
    }
}

/// `span` is that of the whole query.
pub fn branches(
    condition: &Condition,
    span: &Span,
    logic: Logic,
    sources: &mut Sources,
    report: &mut Report,
) -> Checked<Vec<Branch>> {
    let mut splitter = Splitter { sources, report, query: span, logic };
    let branches = splitter.condition(condition, false)?;
    branches.iter().try_for_each(|branch| splitter.check_size(branch))?;
    branches.iter().try_for_each(|branch| check_denied_tables(branch, sources))?;
    Ok(branches)
}

/// A named table that goes holds its readers. Nothing says whether a wildcard's match was meant to go.
fn check_denied_tables(branch: &Branch, sources: &Sources) -> Checked<()> {
    let inner = branch.inner(sources);
    let mut denying = inner.iter().filter(|it| it.is_negated).flat_map(|it| &it.branch.sources);
    match denying.find(|id| sources.table(**id).is_some_and(|table| table.pattern.is_wildcard())) {
        Some(id) => Err(Problem::new(
            sources.span(*id),
            "a denial cannot read a wildcard, since a table that is dropped or renamed would stop denying",
            "name each table in a denial of its own",
        )),
        None => Ok(()),
    }
}

struct Splitter<'a, 't> {
    sources: &'a mut Sources,
    report: &'a mut Report<'t>,
    query: &'a Span,
    logic: Logic,
}

impl Splitter<'_, '_> {
    fn condition(&mut self, condition: &Condition, negated: bool) -> Checked<Vec<Branch>> {
        let outcome = if negated { Outcome::TRUE.under(self.logic.connectives().not) } else { Outcome::TRUE };
        match condition {
            Condition::Not(inner) => self.condition(inner, !negated),
            Condition::Test(test) => self.test(&test.value, &test.span, outcome),
            Condition::Present(_, span) if negated => Err(Problem::new(
                span.clone(),
                "this subquery cannot be negated",
                "write NOT EXISTS or NOT IN",
            )),
            Condition::Present(id, _) => Ok(vec![Branch { sources: [*id].into(), ..Branch::default() }]),
            Condition::Subquery { parts, is_membership }
                if negated && as_scalar(condition, self.logic).is_none() =>
            {
                self.denial(parts, *is_membership)
            }
            // It has no FROM, and is false where its WHERE is unknown.
            Condition::Subquery { .. }
                if negated
                    && self.logic == Logic::Source
                    && let Some(value) = as_scalar(condition, self.logic) =>
            {
                self.test(&value, &condition.span().unwrap_or(self.query.clone()), outcome)
            }
            Condition::All(parts) | Condition::Any(parts) | Condition::Subquery { parts, .. } => {
                let needs_all = matches!(condition, Condition::Any(_)) == negated;
                if !needs_all
                    && let Some(value) = as_scalar(condition, self.logic).filter(|value| self.is_whole(value))
                {
                    return self.test(&value, &condition.span().unwrap_or(self.query.clone()), outcome);
                }
                self.combine(needs_all, parts, |splitter, part| splitter.condition(part, negated))
            }
        }
    }

    fn denial(&mut self, parts: &[Condition], is_membership: bool) -> Checked<Vec<Branch>> {
        let denials = match parts {
            // `NOT IN` holds only if the comparison is false for every row, so a NULL on either side counts as a match.
            [rows, Condition::Test(Test { value, span })] if is_membership => {
                let sides = if let Expr::Call(Function::Equal, sides) = value {
                    sides
                } else {
                    std::slice::from_ref(value)
                };
                let mut matches = self.test(value, span, Outcome::TRUE)?;
                for side in sides.iter().filter(|it| it.as_literal().is_none_or(|it| *it == Value::Null)) {
                    matches.extend(self.test(&is_null(side.clone()), span, Outcome::TRUE)?);
                }
                let rows = self.condition(rows, false)?;
                self.product(rows, &matches)?
            }
            _ => self.combine(true, parts, |splitter, part| splitter.condition(part, false))?,
        };
        denials.iter().try_for_each(|branch| self.check_size(branch))?;
        Ok(vec![Branch { denials, ..Branch::default() }])
    }

    fn check_size(&mut self, branch: &Branch) -> Checked<()> {
        let refuse = |message, fix| Err(Problem::new(self.query.clone(), message, fix));
        if branch.sources.len() > MAX_SOURCES {
            return refuse("the query joins over 32 tables and arrays", "join fewer");
        }
        if branch.nesting(self.sources) > MAX_NESTING {
            return refuse("recursive and negated subqueries are nested more than 4 deep", "nest fewer");
        }
        self.report.spend(branch.inner_weight(self.sources), self.query)
    }

    fn test(&mut self, value: &Scalar, span: &Span, outcome: Outcome) -> Checked<Vec<Branch>> {
        self.report.spend(value.weight(), span)?;
        super::time::check_still(value, span)?;
        let mut sources = BTreeSet::new();
        let mut element_of = |all: &mut Sources, array: &Scalar| {
            let id = all.add_each(array.clone(), span.clone());
            sources.insert(id);
            Expr::Leaf(Term::Element(id))
        };
        let passes = |constant: &Value| match constant {
            Value::Null => outcome.or_unknown,
            known => is_true(known) == outcome.is_true,
        };
        let mut value = match value {
            Expr::Literal(Literal(constant, ..)) if passes(constant) => return Ok(vec![Branch::default()]),
            Expr::Literal(Literal(Value::Null, ..)) if self.logic == Logic::Sqlite => value.clone(),
            Expr::Call(not @ (Function::Not | Function::SqlNot), operand) if self.logic.splits_at(*not) => {
                return self.test(&operand[0], span, outcome.under(*not));
            }
            Expr::Call(function, parts) if self.logic.splits_at(*function) && !self.is_whole(value) => {
                let needs_all = matches!(function, Function::And | Function::SqlAnd) == outcome.is_true;
                let outcome = outcome.under(*function);
                return self.combine(needs_all, parts, |splitter, part| splitter.test(part, span, outcome));
            }
            // For what is never NULL, true and not false are the same.
            Expr::Call(Function::Is, _) if outcome.is_true => value.clone(),
            _ if outcome != Outcome::TRUE => outcome.test(value.clone()),
            _ if self.is_whole(value) => value.clone(),
            Expr::Call(Function::InList, arguments) => {
                let (needle, items) = (&arguments[0], &arguments[1..]);
                return self.combine(false, items, |splitter, item| {
                    splitter.test(&equal(needle.clone(), item.clone()), span, Outcome::TRUE)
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
        self.logic.settle(&mut value, true, span, self.report)?;
        Ok(vec![Branch { sources, tests: vec![Test { value, span: span.clone() }], denials: Vec::new() }])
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
        let mut product = Vec::new();
        for branch in branches {
            if options.len() > 1 {
                self.report.spend(branch.weight() * (options.len() - 1), self.query)?;
            }
            for (mut both, option) in std::iter::repeat_n(branch, options.len()).zip(options) {
                self.report.spend(option.weight(), self.query)?;
                both.sources.extend(&option.sources);
                both.tests.extend_from_slice(&option.tests);
                both.denials.extend_from_slice(&option.denials);
                product.push(both);
            }
        }
        Ok(product)
    }
}

/// The condition as one expression, unless it holds a subquery.
fn as_scalar(condition: &Condition, logic: Logic) -> Option<Scalar> {
    let all = |parts: &[Condition]| parts.iter().map(|part| as_scalar(part, logic)).collect::<Option<_>>();
    let Connectives { and, or, not } = logic.connectives();
    Some(match condition {
        Condition::Subquery { parts, is_membership } if logic == Logic::Source => {
            let mut parts: Vec<Scalar> = all(parts)?;
            parts[0] = std::mem::replace(&mut parts[0], Expr::NULL).wrapped(Function::And);
            Expr::Call(if *is_membership { and } else { Function::And }, parts)
        }
        Condition::All(parts) | Condition::Subquery { parts, .. } => Expr::Call(and, all(parts)?),
        Condition::Any(parts) => Expr::Call(or, all(parts)?),
        Condition::Not(inner) => Expr::Call(not, vec![as_scalar(inner, logic)?]),
        Condition::Test(test) => test.value.clone(),
        Condition::Present(..) => return None,
    })
}

/// Whether a branch, or a denial of it, reads such a term.
pub fn any_term(branch: &Branch, sources: &Sources, test: &impl Fn(&Term) -> bool) -> bool {
    let arrays = branch.sources.iter().filter_map(|id| sources.array(*id));
    branch.tests.iter().map(|test| &test.value).chain(arrays).any(|value| value.any_leaf(test))
        || branch.denials.iter().any(|denial| any_term(denial, sources, test))
}
