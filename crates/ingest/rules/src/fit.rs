//! Has a plan follow its source where the types of one table are not enough.
//!
//! A plan is compiled with no source, and then [fitted](Plan::fitted) as its catalog says. That changes no fingerprint, so a deploy with
//! another fit [repairs](Plan::may_write_otherwise) the buckets that it keeps.

use bucketsync_model::Fit;

use crate::{Plan, SourceTable};

impl Plan {
    /// What to store with the config.
    pub fn fit(&self) -> Fit {
        self.fit
    }

    /// The fit for a deploy now, whichever it has. `has_ascii_case` is true if the database's default collation is C.
    pub fn best_fit(&self, tables: &[SourceTable], has_ascii_case: bool) -> Fit {
        Fit {
            has_ascii_case: has_ascii_case && self.nodes_should_keep_to_ascii(tables),
            has_booleans: !tables.is_empty()
                && tables.iter().all(SourceTable::has_documents)
                && self
                    .definitions
                    .iter()
                    .any(|it| it.selections.iter().any(|it| !it.keys.is_empty() || !it.results().is_empty())),
        }
    }

    #[must_use]
    pub fn fitted(mut self, fit: Fit) -> Self {
        assert!(self.fit.is_none(), "a plan is fitted once");
        if fit.has_ascii_case {
            self.keep_nodes_to_ascii();
        }
        if fit.has_booleans {
            self.keep_booleans_on_nodes();
        }
        Self { fit, ..self }
    }
}
