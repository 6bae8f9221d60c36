//! What a check of a sync config against the source has found.

use std::fmt;

use bucketsync_rules::{Diagnostic, Place};
use bucketsync_source_api::Severity;

pub const ADD_COLUMN: &str = "give the table that column, or deploy a sync config with the right name. To deploy ahead of the \
    migration that adds it, use `bucketsync deploy --before-migration`";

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

impl Finding {
    /// For a config that has been recorded, and that waits for what is missing.
    pub(crate) fn awaited(self) -> Self {
        let fix =
            "run the migration that the deploy is waiting for, or deploy a sync config with the right name";
        if self.fix == ADD_COLUMN { Self { fix: fix.into(), ..self } } else { self }
    }
}

impl From<Diagnostic> for Finding {
    fn from(Diagnostic { severity, message, fix, place }: Diagnostic) -> Self {
        let severity = match severity {
            bucketsync_rules::Severity::Error => Severity::Error,
            bucketsync_rules::Severity::Warning => Severity::Warning,
        };
        Self { severity, place: Some(place), problem: message, fix, is_missing_table: false }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(place) = &self.place {
            write!(f, "line {}: ", place.line)?;
        }
        write!(f, "{}. Fix: {}", self.problem, self.fix)
    }
}
