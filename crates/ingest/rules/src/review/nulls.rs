//! Names the queries whose rows depend on `nulls`, in a config that does not set it.

use super::super::dialect::Dialect;
use super::SourceTable;
use crate::diagnostic::Diagnostic;
use crate::diagnostic::report::{Report, Span};
use crate::expr::{Expr, Function as F};
use crate::leaves::Field;
use crate::parse::branch::Branch;
use crate::parse::logic::{FIX, Logic, THERE, keeps_null, may_be_null};
use crate::parse::queries::{Queries, Split};
use crate::parse::query::{ItemKind, Query, Scalar, Source, Term};

impl Queries {
    pub fn review_nulls(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        let mut report = Report::new(&self.config);
        self.warn_of_nulls(tables, &mut report);
        report.finish()
    }

    /// Warns where PowerSync Service gives other rows or values. Nothing is said of a column that is not known.
    pub(super) fn warn_of_nulls(&self, tables: &[SourceTable], report: &mut Report) {
        let splits = self.all().flatten();
        for Split { query, branches } in
            splits.filter(|it| !self.names_nulls && it.query.logic == Logic::Source)
        {
            let walk = Walk { query, tables };
            for (value, span, branch) in expressions(query, branches) {
                let tests = branch.into_iter().flat_map(|it| &it.tests);
                let present = Vec::from_iter(tests.filter_map(|it| present_if(&it.value, true)));
                if walk.keeps_a_null(value, &present) {
                    report.differs(span, THERE, FIX);
                }
            }
        }
    }
}

/// Every expression of a query, with its place and the branch that tests it.
pub(crate) fn expressions<'q>(
    query: &'q Query,
    branches: &'q [Branch],
) -> Vec<(&'q Scalar, &'q Span, Option<&'q Branch>)> {
    let mut all = Vec::new();
    for item in &query.items {
        if let ItemKind::Value { value, .. } = &item.kind {
            all.push((value, &item.span, None));
        }
    }
    for source in &query.sources.0 {
        if let Source::Each { array, span, .. } = source {
            all.push((array, span, None));
        }
    }
    for outer in branches {
        let inner = outer.inner(&query.sources);
        for branch in inner.iter().map(|it| it.branch).chain([outer]) {
            all.extend(branch.tests.iter().map(|test| (&test.value, &test.span, Some(branch))));
        }
        for (values, span) in inner.iter().filter_map(|it| it.selected) {
            all.extend(values.iter().map(|value| (value, span, None)));
        }
    }
    all
}

/// The value that cannot be NULL if `test` has this outcome.
fn present_if(test: &Scalar, is_true: bool) -> Option<&Scalar> {
    match test {
        Expr::Call(F::Not, operand) => present_if(&operand[0], !is_true),
        Expr::Call(F::Is, sides) if !is_true && sides[1] == Expr::NULL => Some(&sides[0]),
        _ => None,
    }
}

struct Walk<'a> {
    query: &'a Query,
    tables: &'a [SourceTable],
}

impl Walk<'_> {
    /// Whether a three-valued function in `value` may meet a NULL. The `present` values are not NULL where that matters.
    fn keeps_a_null(&self, value: &Scalar, present: &[&Scalar]) -> bool {
        let Expr::Call(function, arguments) = value else { return false };
        let guards = arguments.iter().filter_map(|it| match function {
            F::And | F::SqlAnd => present_if(it, true),
            F::Or | F::SqlOr => present_if(it, false),
            _ => None,
        });
        let present = Vec::from_iter(present.iter().copied().chain(guards));
        let is_present = |it: &Scalar| present.contains(&it) || self.is_present(it);
        // With SQLite's engine, PowerSync's own `AND`, `OR` and `NOT` are three-valued.
        let is_alike = self.query.dialect == Dialect::Sqlite
            && !function.may_keep_null()
            && !matches!(arguments.last(), Some(Expr::Call(F::IfNotFound, _)));
        *function == F::LegacyJsonNulls
            || !is_alike && keeps_null(*function, arguments) && may_be_null(value, &is_present)
            || arguments.iter().any(|it| self.keeps_a_null(it, &present))
    }

    fn is_present(&self, value: &Scalar) -> bool {
        match value {
            Expr::Leaf(Term::Field(id, Field::Column(name))) => {
                let pattern = &self.query.sources.table(*id).expect("a field is of a table").pattern;
                let mut read = self.tables.iter().filter(|it| pattern.reads(it));
                !read
                    .any(|table| table.has_documents() || table.column(name).is_some_and(|it| it.is_nullable))
            }
            Expr::Leaf(Term::Field(..)) => true,
            // PowerSync has no tests of times, and here they are three-valued under either setting.
            Expr::Call(F::CompareTimes, _) => true,
            Expr::Call(function, _) if function.gives_time() => true,
            _ => value.is_subject(),
        }
    }
}
