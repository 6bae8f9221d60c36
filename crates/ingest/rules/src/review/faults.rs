//! Traces the review's errors to the definitions that they make wrong, so that a config which is in service already can
//! go on serving the others.

use indexmap::IndexSet;

use super::{SourceTable, review_queries};
use crate::diagnostic::report::{Problem, Report};
use crate::diagnostic::{Diagnostic, Severity};
use crate::leaves::TablePattern;
use crate::parse::lower::Language;
use crate::parse::queries::Split;
use crate::plan::{DefinitionKind, Fault, Plan, Stream};

impl Plan {
    /// For [one source's part](Plan::of_source): the errors that arise between its `own` tables and the tagged ones of `others`.
    pub fn faults_across(&self, own: &[SourceTable], others: &[SourceTable]) -> Vec<Fault> {
        if others.is_empty() {
            return Vec::new();
        }
        let apart = [own, others].map(|tables| self.faults_of_queries(tables.iter().collect()));
        let mut faults = self.faults_of_queries(own.iter().chain(others).collect());
        // Where several shards have each type, each of them finds that the others differ among themselves.
        faults.retain(|fault| {
            let is_shared = fault.error.message == super::across::SHARDS_DIFFER;
            !fault.tables.is_empty()
                && (is_shared || apart.iter().flatten().all(|it| it.error != fault.error))
        });
        faults
    }

    pub(crate) fn faults_of_queries(&self, all: Vec<&SourceTable>) -> Vec<Fault> {
        let (mut faults, mut report) = (Vec::new(), Report::new(&self.queries.config));
        report.fit = self.meaning(&all);
        for (entry, stream) in self.reviewed() {
            let parameters = || entry.iter().filter(|it| it.query.language == Language::Parameters);
            for split in entry {
                // A data query has the types of its parameters from the parameter queries.
                let context = parameters().filter(|_| split.query.language == Language::Data);
                let queries = Vec::from_iter(context.chain([split]));
                for (problem, causes) in trace_errors(&queries, &all, &mut report) {
                    let Problem { span, message, fix } = problem;
                    let error =
                        Diagnostic { severity: Severity::Error, message, fix, place: report.place(&span) };
                    let culprits = self.culprits(stream, split, &causes).into_iter();
                    faults.extend(culprits.map(|definition| Fault {
                        definition,
                        tables: self.tables_among(definition, &causes).cloned().collect(),
                        error: error.clone(),
                    }));
                }
            }
        }
        faults
    }

    /// The stream's definitions that read the tables at fault, or else those that the query may give out. Other streams
    /// may share a lookup, so it is not blamed for a query that merely uses it.
    pub(crate) fn culprits(&self, stream: &Stream, split: &Split, causes: &[&TablePattern]) -> Vec<usize> {
        let all = self.definitions_read_by(stream);
        let reads = |definition, patterns: &[_]| self.tables_among(definition, patterns).next().is_some();
        let readers = Vec::from_iter(all.iter().copied().filter(|&it| reads(it, causes)));
        if !readers.is_empty() {
            return readers;
        }
        let own = Vec::from_iter(patterns(split));
        let is_given_out = |&it: &usize| {
            let definition = &self.definitions[it];
            (definition.kind == DefinitionKind::Data || definition.locates_tenants())
                && (split.query.language != Language::Stream || reads(it, &own))
        };
        all.into_iter().filter(is_given_out).collect()
    }

    /// Those that it gives out, its lookups and its links.
    pub(crate) fn definitions_read_by(&self, stream: &Stream) -> IndexSet<usize> {
        let lookups = stream.grants.iter().flat_map(|grant| grant.route.lookups());
        let given = || stream.grants.iter().map(|grant| grant.definition);
        given().chain(lookups).chain(given().flat_map(|it| self.definitions[it].links())).collect()
    }

    fn tables_among(
        &self,
        definition: usize,
        patterns: &[&TablePattern],
    ) -> impl Iterator<Item = &TablePattern> {
        let is_among = |own: &&TablePattern| patterns.iter().any(|it| it.name() == own.name());
        self.definitions[definition].tables.iter().filter(is_among)
    }
}

/// The errors of these queries, each with the tables that it would not have been found without.
fn trace_errors<'q>(
    queries: &[&'q Split],
    tables: &[&SourceTable],
    report: &mut Report,
) -> Vec<(Problem, Vec<&'q TablePattern>)> {
    let mut errors = |tables: &[&SourceTable]| {
        review_queries(queries.iter().copied(), tables, report);
        report.take_errors()
    };
    let mut traced = Vec::from_iter(errors(tables).into_iter().map(|problem| (problem, Vec::new())));
    if traced.is_empty() {
        return traced;
    }
    for pattern in queries.iter().flat_map(|split| patterns(split)) {
        let others = tables.iter().copied().filter(|it| !pattern.reads(it));
        let remaining = errors(&Vec::from_iter(others));
        for (_, causes) in traced.iter_mut().filter(|(problem, _)| !remaining.contains(problem)) {
            causes.push(pattern);
        }
    }
    traced
}

pub(super) fn patterns(split: &Split) -> impl Iterator<Item = &TablePattern> {
    let sources = &split.query.sources;
    (0..sources.0.len()).filter_map(|id| sources.table(id)).map(|table| &table.pattern)
}
