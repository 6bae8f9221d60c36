//! Has a plan follow its source where the types of one table are not enough.
//!
//! A plan is compiled with no source, and then [fitted](Plan::fitted) as its catalog says. That changes no query's fingerprint, so a deploy with
//! another fit [repairs](Plan::may_write_otherwise) the buckets that it keeps.

pub mod booleans;
mod collations;
pub mod letter_case;
mod lookalikes;
mod loose_tests;
pub mod members;
mod named_members;
pub mod numbered_users;
mod stand_ins;

use std::borrow::Borrow;

use bucketsync_model::Fit;
use itertools::Itertools;

use self::members::keep_booleans_of_elements;
use crate::expr::Expr;
use crate::parse::config::Matches;
use crate::plan::selection::Selection;
use crate::plan::{Plan, Route, routed_mut};
use crate::source_types::SourceTable;
use crate::typing::Database;

impl Plan {
    /// What to store with the config.
    pub fn fit(&self) -> Fit {
        self.fit.clone()
    }

    /// The fit for a deploy now, whichever it has. `has_ascii_case` is true if the database's default collation is C.
    pub fn best_fit(&self, tables: &[SourceTable], has_ascii_case: bool) -> Fit {
        let own = || self.selections().filter(|it| !it.table.tag.is_foreign && !tables.is_empty());
        let has_documents = tables.iter().all(SourceTable::has_documents);
        let has_keys = self.selections().any(|it| !it.keys.is_empty() || !it.results().is_empty());
        let of_documents = own().filter(|_| has_documents && has_keys).unique_by(|it| &it.table.tag.name);
        let document_tags = of_documents.fold(0, |bits, it| bits | self.bit_of_tag(it));
        let has_source_matches = self.has_source_matches();
        let follows_collations =
            has_source_matches && tables.iter().any(|it| Database::of_table(it) == Database::MySql);
        Fit {
            has_simple_case: self.should_have_simple_case(tables),
            denies_by_text: !has_documents && own().any(Selection::denies_by_a_member),
            follows_collations,
            collations: if follows_collations { self.collations_in(tables) } else { Default::default() },
            has_ascii_case: has_ascii_case && self.nodes_should_keep_to_ascii(tables),
            document_tags,
            numbers_null_flags: false,
            has_text_members: !has_documents && own().any(|it| self.needs_text_members(it)),
            compares_as_mysql: own().any(|it| self.should_compare_as_mysql(it, tables)),
            matches_by_type: document_tags != 0
                && has_source_matches
                && self.tied_to_others().next().is_some(),
        }
    }

    pub(crate) fn has_source_matches(&self) -> bool {
        self.revision.has_source_matches() && self.queries.matches != Some(Matches::AsSynced)
    }

    /// What the review goes by, so that a plan has one verdict before and after it is fitted.
    pub(crate) fn meaning(&self, tables: &[impl Borrow<SourceTable>]) -> Fit {
        Fit {
            follows_collations: self.has_source_matches(),
            has_simple_case: self.should_have_simple_case(tables),
            ..Fit::default()
        }
    }

    #[must_use]
    pub fn fitted(mut self, fit: Fit) -> Self {
        assert!(self.fit.is_none(), "a plan is fitted once");
        self.fit = fit.clone();
        if !fit.collations.is_empty() {
            self.spell_keys();
        }
        if fit.matches_by_type {
            self.mark_lookalikes();
        }
        if fit.has_ascii_case {
            self.keep_nodes_to_ascii();
        }
        if fit.has_simple_case {
            self.change_nodes(Expr::simplify_case, Expr::simplify_case);
        }
        if fit.has_text_members {
            self.match_members_as_text();
        }
        if fit.denies_by_text {
            self.note_members_of_denials();
        }
        self.fit_loose_tests();
        self.read_named_members_as_text();
        if fit.has_booleans() {
            self.number_users_of_groups();
            self.keep_booleans_on_nodes();
            self.number_null_flags();
        } else {
            self.change_routes(keep_booleans_of_elements);
        }
        if !fit.collations.is_empty() {
            self.spell_tests();
        }
        self
    }

    pub(crate) fn change_routes(&mut self, change: impl Fn(&mut Route)) {
        routed_mut(&mut self.streams, &mut self.tenants)
            .flat_map(|it| &mut it.grants)
            .for_each(|it| it.route.change_each(&change));
    }

    /// Whether it is fitted to MongoDB for this query.
    pub(crate) fn reads_documents(&self, selection: &Selection) -> bool {
        self.fit.has_booleans() && self.fit.document_tags & self.bit_of_tag(selection) != 0
    }

    /// Whether the [members](crate::fit::members) among this query's keys and results are text.
    pub(crate) fn has_text_members(&self, selection: &Selection) -> bool {
        self.fit.has_text_members && !selection.denies && !self.reads_documents(selection)
    }

    fn selections(&self) -> impl Iterator<Item = &Selection> {
        self.definitions.iter().flat_map(|it| &it.selections)
    }

    /// Any tags after the 64th share its bit.
    fn bit_of_tag(&self, selection: &Selection) -> u64 {
        let earlier =
            self.selections().map(|it| &it.table.tag.name).filter(|it| **it < selection.table.tag.name);
        1 << earlier.unique().count().min(63)
    }
}
