//! Finds the queries whose rows depend on the `nulls` key, for a config that does not have it.

use crate::compile::{Reading, compile_in_part};
use crate::diagnostic::report::Report;
use crate::diagnostic::{Diagnostic, Place, Severity};
use crate::dialect::Revision;
use crate::expr::Function as F;
use crate::parse::config::Joining;
use crate::parse::queries::Split;
use crate::parse::query::Scalar;
use crate::parse::yaml;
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
