//! What a check of a sync config against the source has found.

use std::fmt;

use bucketsync_postgres_api::Severity;
use bucketsync_rules::Place;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub severity: Severity,
    /// Where the sync config names the table or column, if the finding is about one.
    pub place: Option<Place>,
    pub problem: String,
    pub fix: String,
    /// A query reads a table that the source does not have, or does not publish.
    pub is_missing_table: bool,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(place) = &self.place {
            write!(f, "line {}: ", place.line)?;
        }
        write!(f, "{}. Fix: {}", self.problem, self.fix)
    }
}
