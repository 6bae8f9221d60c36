//! Names the queries whose rows depend on `nulls`, in a config that does not set it.

use super::super::branch::Branch;
use super::super::dialect::Dialect;
use super::super::logic::{Logic, keeps_null, may_be_null};
use super::super::query::{ItemKind, Query, Scalar, Source, Term};
use super::super::report::{Report, Span};
use super::super::{Joining, Reading, compile_in_part, yaml};
use super::{Queries, SourceTable, Split};
use crate::expr::{Expr, Function as F};
use crate::selection::Field;
use crate::{Diagnostic, Place, Plan, Revision, Severity};

pub const THERE: &str = "it takes NULL for false under NOT, in edition 3's `!=` and as a value, and `hex` takes it for \
                         empty. Here it is unknown, as in the source";
pub const FIX: &str = "put `nulls: source` under `config` to accept that, or `nulls: powersync` for PowerSync's rows; to let a \
                       NULL pass, write `IS NOT TRUE` or `IS DISTINCT FROM`";

impl Queries {
    pub fn review_nulls(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        let mut report = Report::new(&self.config);
        self.warn_of_nulls(tables, &mut report);
        report.finish()
    }

    /// Warns where PowerSync Service gives other rows or values. Nothing is said of a column that is not known.
    pub(super) fn warn_of_nulls(&self, tables: &[SourceTable], report: &mut Report) {
        let splits = self.entries.iter().flatten();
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
fn expressions<'q>(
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

impl Plan {
    /// Whether its `config` has the key `nulls`.
    pub fn names_nulls(&self) -> bool {
        self.queries.names_nulls
    }

    /// The queries that would have other rows or other buckets under the other value of `nulls`, if the config names neither.
    pub fn queries_that_depend_on_nulls(&self) -> Vec<Place> {
        if self.names_nulls() {
            return Vec::new();
        }
        let config = self.queries.config();
        let revision = if self.revision.has_source_nulls() { Revision::Spares } else { Revision::Current };
        let reading =
            Reading { stored_as: Some(self.revision), planning: self.revision, nulls_as_in: revision };
        let (other, _) = compile_in_part(
            config,
            reading,
            &|_, _| Joining::Never,
            crate::compile::Known::only(&self.layout),
            Default::default(),
        );
        let others = Vec::from_iter(other.iter().flat_map(|it| it.queries.entries.iter().flatten()));
        fn values(Split { query, branches }: &Split) -> (usize, Vec<&Scalar>) {
            (branches.len(), expressions(query, branches).into_iter().map(|it| it.0).collect())
        }
        let report = Report::new(config);
        let depends = |own: &&Split| {
            values(own).1.iter().any(|it| it.calls(F::LegacyJsonNulls))
                || others
                    .iter()
                    .find(|it| it.query.span == own.query.span)
                    .is_none_or(|it| values(it) != values(own))
        };
        self.queries.entries.iter().flatten().filter(depends).map(|it| report.place(&it.query.span)).collect()
    }

    /// For a config that is in service with the meaning of an earlier release: a warning for each query that this concerns.
    pub(crate) fn earlier_nulls(&self) -> Vec<Diagnostic> {
        let places =
            if self.revision.has_source_nulls() { Vec::new() } else { self.queries_that_depend_on_nulls() };
        let warn = |place: Place| Diagnostic {
            severity: Severity::Warning,
            message: format!(
                "`{}` still takes NULL for false, as PowerSync does, so a NULL may pass `NOT` or `!=`",
                self.queries.config[place.bytes.clone()].split_whitespace().collect::<Vec<_>>().join(" ")
            ),
            fix: "deploy the config with `nulls: source` under `config` for the source's rows, or with \
                  `nulls: powersync` to keep these"
                .into(),
            place,
        };
        places.into_iter().map(warn).collect()
    }

    /// The text of a config that was stored with this revision, such that a deploy now reads NULL as it was read then.
    pub fn text_with_its_nulls(config: &str, language_revision: u32) -> String {
        let catalog =
            bucketsync_model::Catalog { config: config.into(), language_revision, ..Default::default() };
        let is_concerned = Self::compile_stored(&catalog).is_ok_and(|it| !it.earlier_nulls().is_empty());
        is_concerned.then(|| with_powersync_nulls(config)).flatten().unwrap_or_else(|| config.into())
    }
}

/// Writes `nulls: powersync` before the first key of `config`, in whichever style of YAML that has.
fn with_powersync_nulls(config: &str) -> Option<String> {
    let yaml::Yaml::Map(top) = yaml::parse(config).ok()?.value else { return None };
    let (first, entry) = match top.iter().find(|(key, _)| key.name == "config").map(|(_, node)| &node.value) {
        Some(yaml::Yaml::Map(options)) => (&options.first()?.0, "nulls: powersync"),
        _ => (&top.first()?.0, "config: {nulls: powersync}"),
    };
    let (before, after) = config.split_at(first.span.start);
    let indent = " ".repeat(Report::new(config).place(&first.span).column - 1);
    let mut styles =
        [format!("\n{indent}"), ", ".into()].into_iter().map(|it| [before, entry, &it, after].concat());
    styles.find(|text| Plan::compile(text).is_ok_and(|it| it.names_nulls()))
}
