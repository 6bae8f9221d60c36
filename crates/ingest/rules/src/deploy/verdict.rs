//! Gathers every review of a plan. Some of them compile its config again in another way, and compare.

use bucketsync_model::Layout;
use itertools::Itertools;

use crate::compile::{Reading, compile_in_part};
use crate::diagnostic::contained::contain_panic;
use crate::diagnostic::report::Report;
use crate::diagnostic::{Diagnostic, Diagnostics, Severity};
use crate::dialect::Revision;
use crate::parse::config::Joining;
use crate::plan::{Fault, Plan};
use crate::review::clocks::misplaced_clock;
use crate::source_types::SourceTable;

impl Plan {
    /// As [`Plan::compile`], but it refuses all that a deploy would which can be told without the source.
    pub fn check(config: &str) -> Result<Self, Diagnostics> {
        Self::check_for(config, &Layout::default())
    }

    pub fn check_for(config: &str, layout: &Layout) -> Result<Self, Diagnostics> {
        let plan = Self::compile_for(config, layout)?;
        Self::compile_joined_for(config, layout)?;
        let found = [plan.review(&[]), plan.warnings().to_vec()].concat();
        if Diagnostics::has_errors(&found) { Err(Diagnostics(found)) } else { Ok(plan) }
    }

    /// The errors and warnings that only the columns' types reveal. None repeats one of [`Plan::warnings`].
    pub fn review(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        contain_panic(|| self.findings(tables)).unwrap_or_else(|bug| vec![bug])
    }

    fn findings(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        let faults = [
            self.clock_faults(),
            self.collation_faults(tables),
            self.spelling_faults(tables),
            self.tenant_faults(tables),
        ]
        .concat();
        let mut found = Vec::from_iter(faults.into_iter().map(|it| it.error));
        found.dedup();
        if tables.iter().any(SourceTable::has_documents) {
            found.extend(self.review_for_documents(tables));
        }
        found.extend(
            self.queries
                .review(tables, &self.meaning(tables))
                .into_iter()
                .filter(|it| !self.warnings.contains(it)),
        );
        found.extend(self.queries.review_nulls(tables).into_iter().filter(|it| !self.warnings.contains(it)));
        found.extend(self.earlier_nulls());
        found.extend(self.warn_of_earlier_matches(tables));
        found
    }

    /// Every error of the review, whichever revision of the language the plan was deployed with.
    pub fn faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        contain_panic(|| self.all_faults(tables)).unwrap_or_else(|error| {
            let fault = |definition| Fault { definition, tables: Vec::new(), error: error.clone() };
            (0..self.definitions.len()).map(fault).collect()
        })
    }

    fn all_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let mut faults = self.clock_faults();
        faults.extend(self.collation_faults(tables));
        faults.extend(self.spelling_faults(tables));
        faults.extend(self.tenant_faults(tables));
        if tables.iter().any(SourceTable::has_documents) {
            faults.extend(self.document_faults(tables));
        }
        faults.extend(self.faults_of_queries(tables.iter().collect()));
        faults
    }

    /// The faults for which access would begin, or would not end, while the source is away.
    pub(crate) fn clock_faults(&self) -> Vec<Fault> {
        if !self.reads_clock {
            return Vec::new();
        }
        let (mut faults, mut report) = (self.expiry_faults_of_any_plan(), Report::new(&self.queries.config));
        for (entry, stream) in self.reviewed() {
            for split in entry {
                let Some(span) = misplaced_clock(split, &mut report) else { continue };
                let place = report.place(&span);
                let error =
                    Diagnostic { severity: Severity::Error, message: MESSAGE.into(), fix: FIX.into(), place };
                let fault = |definition| Fault { definition, tables: Vec::new(), error: error.clone() };
                faults.extend(self.culprits(stream, split, &[]).into_iter().map(fault));
            }
        }
        faults
    }

    /// Whether an expiry is a fault depends on what is joined at ingest, and that depends on the cluster's past. So that a config has
    /// one verdict everywhere, it also has the faults of its plans with every join that it allows, and with only those that it asks for.
    fn expiry_faults_of_any_plan(&self) -> Vec<Fault> {
        let mut faults = Vec::from_iter(self.expiry_faults());
        let reading = Reading {
            stored_as: Some(Revision::Current),
            planning: Revision::Current,
            nulls_as_in: self.revision,
        };
        for default in [Joining::Never, Joining::ByNames] {
            let may_join = |_: &str, asked: Option<_>| asked.unwrap_or(default);
            let (other, _) = compile_in_part(
                &self.queries.config,
                reading,
                &may_join,
                crate::compile::Known::only(&self.layout),
                Default::default(),
            );
            let Some(other) = other else { continue };
            for Fault { definition, error, .. } in other.expiry_faults() {
                if faults.iter().any(|it| {
                    it.error == error
                        && self.definitions[it.definition].fingerprint
                            == other.definitions[definition].fingerprint
                }) {
                    continue;
                }
                let tables = Vec::from_iter(&other.definitions[definition].tables);
                for ((name, stream), entry) in self.streams.iter().zip(&self.queries.entries) {
                    let is_concerned = other
                        .streams
                        .get(name)
                        .is_some_and(|it| other.definitions_read_by(it).contains(&definition));
                    let culprits = entry
                        .first()
                        .filter(|_| is_concerned)
                        .map(|split| self.culprits(stream, split, &tables));
                    let fault = |definition| Fault { definition, tables: Vec::new(), error: error.clone() };
                    faults.extend(culprits.into_iter().flatten().map(fault));
                }
            }
        }
        faults.into_iter().unique_by(|it| (it.definition, it.error.place.clone())).collect()
    }
}

const MESSAGE: &str =
    "the clock decides who gets a row here in a way that would grant too much while the source is away";

const FIX: &str = "compare with the clock in a condition of its own, with no parameter, in the WHERE of the query that has its table \
                   in FROM, as in `until > now() AND owner = auth.user_id() OR until <= now() AND boss = auth.user_id()`";
