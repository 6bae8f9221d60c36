//! A config that an earlier release deployed matches documents by their synced text, until a deploy says what it wants.

use itertools::Itertools;

use crate::diagnostic::{Diagnostic, Place, Severity};
use crate::plan::Plan;

const FIX: &str = "under `config`, put `matches: source` for MongoDB's rows, or `matches: powersync` to keep the present ones. With \
                   `source`, put a reference that is stored as a string in `CAST(… AS text)`";

impl Plan {
    /// The places that have an earlier release's meaning, although the config does not ask for it.
    fn earlier_matches(&self) -> Vec<Place> {
        let is_earlier = !self.fit.matches_by_type && self.queries.matches.is_none();
        if is_earlier { self.places_that_match_documents() } else { Vec::new() }
    }

    pub(crate) fn warn_of_earlier_matches(&self) -> impl Iterator<Item = Diagnostic> {
        self.earlier_matches().into_iter().map(|place| Diagnostic {
            severity: Severity::Warning,
            message: "here a string still matches another document's ObjectId, UUID or date that it spells"
                .into(),
            fix: format!("deploy the config again, and {FIX}"),
            place,
        })
    }

    /// Refuses this plan if it would change which documents match, from what the plan `in_service` has, without saying so.
    pub fn unnamed_matches(&self, in_service: impl FnOnce() -> Option<Self>) -> Option<Diagnostic> {
        let is_unnamed = self.fit.matches_by_type && self.queries.matches.is_none();
        let places = if is_unnamed { self.places_that_match_documents() } else { Vec::new() };
        let place = places.first()?.clone();
        let in_service = in_service().filter(|it| !it.fit.matches_by_type)?;
        (!in_service.places_that_match_documents().is_empty()).then(|| Diagnostic {
            severity: Severity::Error,
            message: format!(
                "in the sync config in service, a string matches another document's ObjectId, UUID or date that it spells, and this \
                 one does not say whether it should. That decides the rows of the queries on these lines: {}",
                places.iter().map(|it| it.line).dedup().join(", ")
            ),
            fix: FIX.into(),
            place,
        })
    }
}
