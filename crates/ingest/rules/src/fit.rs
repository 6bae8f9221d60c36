//! Has a plan follow its source where the types of one table are not enough.
//!
//! A plan is compiled with no source, and then [fitted](Plan::fitted) as its catalog says. That changes no fingerprint, so a deploy with
//! another fit [repairs](Plan::may_write_otherwise) the buckets that it keeps.

use std::collections::BTreeSet;

use bucketsync_model::Fit;

use crate::selection::Selection;
use crate::{Definition, Plan, SourceTable};

impl Plan {
    /// What to store with the config.
    pub fn fit(&self) -> Fit {
        self.fit
    }

    /// The fit for a deploy now, whichever it has. `has_ascii_case` is true if the database's default collation is C.
    pub fn best_fit(&self, tables: &[SourceTable], has_ascii_case: bool) -> Fit {
        Fit {
            has_ascii_case: has_ascii_case && self.nodes_should_keep_to_ascii(tables),
            keeps_subtypes: (self.options.makes_blobs || self.fit.keeps_subtypes)
                && tables.iter().any(SourceTable::has_documents),
        }
    }

    #[must_use]
    pub fn fitted(mut self, fit: Fit) -> Self {
        assert!(self.fit.is_none(), "a plan is fitted once");
        if fit.has_ascii_case {
            self.keep_nodes_to_ascii();
        }
        if fit.keeps_subtypes {
            (self.options.makes_blobs, self.bare_fields) = (false, self.queries.fields_that_meet_blobs());
        }
        Self { fit, ..self }
    }

    /// The fields that a query matches without their subtypes.
    pub(crate) fn bare_fields(&self, selection: &Selection) -> BTreeSet<&str> {
        self.bare_fields
            .iter()
            .filter(|(table, _)| table.overlaps(&selection.table))
            .map(|(_, name)| name.as_str())
            .collect()
    }

    pub(crate) fn has_other_bare_fields(&self, earlier: &Self, definition: &Definition) -> bool {
        definition.selections.iter().any(|it| self.bare_fields(it) != earlier.bare_fields(it))
    }
}
