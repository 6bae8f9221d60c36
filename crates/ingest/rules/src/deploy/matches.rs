//! A config that an earlier release deployed matches values by their synced text, until a deploy says what it wants.

use bucketsync_model::{Collations, Fit};
use itertools::Itertools;

use crate::diagnostic::report::Report;
use crate::diagnostic::{Diagnostic, Place, Severity};
use crate::dialect::Revision;
use crate::parse::query::Form;
use crate::plan::Plan;
use crate::source_types::SourceTable;

/// What holds under the earlier meaning, and how to choose one.
type Wording = (&'static str, &'static str);

const OF_DOCUMENTS: Wording = (
    "a string matches another document's ObjectId, UUID or date that it spells",
    "under `config`, put `matches: source` for MongoDB's rows, or `matches: powersync` to keep the present ones. With `source`, put a \
     reference that is stored as a string in `CAST(… AS text)`",
);
const OF_COLLATIONS: Wording = (
    "text is matched by its bytes and not by MySQL's collation, so `Ann` lacks the rows of `ann`",
    "under `config`, put `matches: source` for MySQL's rows, or `matches: powersync` to keep the present ones. `deploy --dry-run` shows \
     who would gain rows. With `source`, a match of bytes has both sides in `hex(…)`",
);
const OF_KEYS: Wording = (
    "a computed key of JSON is read as a path if it starts with `$`, and as an index if it spells one, which can give a user another member",
    "under `config`, put `matches: source` to have it be a key, or `matches: powersync` to keep the present rows. With `source`, a \
     computed path needs `json_extract`",
);

impl Plan {
    /// A plan that has no fit yet, as release 0.5.0 would have deployed it. Until it is fitted, the two revisions differ only in their computed keys.
    #[must_use]
    pub fn with_earlier_matches(self) -> Self {
        let revision = self.revision.min(Revision::Nulls);
        let again = || Self::compile_with(self.text(), Some(revision), &self.joins(), &self.layout).ok();
        let recompiled =
            (revision != self.revision && !self.computed_keys().is_empty()).then(again).flatten();
        recompiled.unwrap_or(Self { revision, ..self })
    }

    fn computed_keys(&self) -> Vec<Place> {
        let report = Report::new(self.text());
        let notes = self.queries.all().flatten().flat_map(|it| &it.query.notes);
        let places = notes.filter(|it| it.0 == Form::ComputedKey).map(|it| report.place(&it.1.span));
        places.sorted_by_key(|it| it.bytes.start).dedup().collect()
    }

    /// The same queries under the earlier meaning, which stand in for those of a lost config.
    pub fn as_matched_earlier(&self) -> Option<Self> {
        let plan =
            Self::compile_with(self.text(), Some(Revision::Nulls), &self.joins(), &self.layout).ok()?;
        Some(plan.fitted(Fit { document_tags: self.fit.document_tags, ..Fit::default() }))
    }

    fn names_matches(&self) -> bool {
        self.queries.matches.is_some()
    }

    /// The places that have an earlier release's meaning, where the source's tables have these collations.
    fn earlier_matches(&self, collations: &Collations) -> [(Wording, Vec<Place>); 3] {
        let Self { fit, .. } = self;
        [
            (OF_DOCUMENTS, if fit.matches_by_type { Vec::new() } else { self.places_that_match_documents() }),
            (
                OF_COLLATIONS,
                if self.has_source_matches() { Vec::new() } else { self.places_under(collations) },
            ),
            (OF_KEYS, if self.has_source_matches() { Vec::new() } else { self.computed_keys() }),
        ]
    }

    pub(crate) fn warn_of_earlier_matches(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        let unasked =
            self.earlier_matches(&self.collations_in(tables)).into_iter().filter(|_| !self.names_matches());
        let warnings = unasked.flat_map(|((meaning, fix), places)| {
            places.into_iter().map(move |place| Diagnostic {
                severity: Severity::Warning,
                message: format!("here, as in earlier releases, {meaning}"),
                fix: format!("deploy the config again, and {fix}"),
                place,
            })
        });
        warnings.collect()
    }

    /// Refuses this plan if it would change which values match, from what the plan `in_service` has, without saying so.
    pub fn unnamed_matches(&self, in_service: impl FnOnce() -> Option<Self>) -> Option<Diagnostic> {
        let of_documents =
            if self.fit.matches_by_type { self.places_that_match_documents() } else { Vec::new() };
        let of_keys = if self.has_source_matches() { self.computed_keys() } else { Vec::new() };
        let own = [of_documents, self.places_under(&self.fit.collations), of_keys];
        if self.names_matches() || own.iter().all(Vec::is_empty) {
            return None;
        }
        let earlier = in_service()?.earlier_matches(&self.fit.collations);
        let (places, ((meaning, fix), _)) = own
            .into_iter()
            .zip(earlier)
            .find(|(own, (_, earlier))| !own.is_empty() && !earlier.is_empty())?;
        Some(Diagnostic {
            severity: Severity::Error,
            message: format!(
                "in the sync config in service, {meaning}. This config does not say whether that should stay so, which decides the \
                 rows of the queries on these lines: {}",
                places.iter().map(|it| it.line).dedup().join(", ")
            ),
            fix: fix.into(),
            place: places[0].clone(),
        })
    }
}
