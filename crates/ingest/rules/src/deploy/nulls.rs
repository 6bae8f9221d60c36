//! Finds the queries whose rows depend on the `nulls` key, for a config that does not have it.

use crate::compile::{Reading, compile_in_part};
use crate::diagnostic::report::Report;
use crate::diagnostic::{Diagnostic, Place, Severity};
use crate::dialect::Revision;
use crate::expr::Function as F;
use crate::parse::config::Joining;
use crate::parse::queries::Split;
use crate::parse::query::Scalar;
use crate::plan::Plan;
use crate::review::nulls::expressions;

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
        let others = Vec::from_iter(other.iter().flat_map(|it| it.queries.all().flatten()));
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
        self.queries.all().flatten().filter(depends).map(|it| report.place(&it.query.span)).collect()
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
}
