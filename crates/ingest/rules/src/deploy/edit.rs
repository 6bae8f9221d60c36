//! How one definition differs from another, for a deploy that edits it.

use std::collections::BTreeSet;

use bucketsync_model::Layout;

use crate::expr::Mark;
use crate::leaves::TablePattern;
use crate::plan::selection::Selection;
use crate::plan::{Definition, DefinitionKind, Plan};

impl Definition {
    /// Of the `earlier` definitions, the one that this is most likely an edit of. A stream can have several definitions
    /// under its one name.
    pub fn find_predecessor<'a, T>(&self, earlier: impl IntoIterator<Item = (T, &'a Self)>) -> Option<T> {
        let is_namesake = |it: &Self| {
            [it.kind, self.kind] == [DefinitionKind::Data; 2]
                && it.name == self.name
                // Their rows have other subkeys.
                && it.is_by_tenant() == self.is_by_tenant()
                // A repair of their table would not show which totals or ranks differ.
                && !it.is_grouped()
                && !self.is_grouped()
        };
        let queries = self.queries();
        let likeness = |it: &Self| {
            let is_shared = |table: &&TablePattern| self.tables.iter().any(|own| own.name() == table.name());
            (it.queries().intersection(&queries).count(), it.tables.iter().filter(is_shared).count())
        };
        let namesakes = earlier.into_iter().filter(|(_, it)| is_namesake(it));
        let (found, most) =
            namesakes.map(|(tag, it)| (tag, likeness(it))).max_by_key(|(_, likeness)| *likeness)?;
        (most != (0, 0)).then_some(found)
    }

    fn queries(&self) -> BTreeSet<String> {
        self.selections.iter().map(Selection::canonical).collect()
    }
}

impl Plan {
    /// The tables of which `definition` may hold other rows than `predecessor` does under the `earlier` plan, given the `current` sources.
    pub fn edited_tables(
        &self,
        definition: &Definition,
        earlier: &Self,
        predecessor: &Definition,
        current: &Layout,
    ) -> Vec<TablePattern> {
        let writes_alike = self.options == earlier.options
            && self.dialect == earlier.dialect
            && !self.changes_case_otherwise(definition, earlier, predecessor);
        let forms =
            |plan: &Self, of: &Definition| Vec::from_iter(of.selections.iter().map(|it| plan.form_of(it)));
        let (ours, theirs) = (forms(self, definition), forms(earlier, predecessor));
        let shared = &BTreeSet::from_iter(&ours) & &BTreeSet::from_iter(&theirs);
        let all = definition.selections.iter().zip(&ours).chain(predecessor.selections.iter().zip(&theirs));
        let is_unedited = |(it, form): &(&Selection, &Form)| {
            writes_alike
                && shared.contains(form)
                && self.layout.reads_alike(&earlier.layout, &it.table.tag.name, current)
        };
        all.filter(|it| !is_unedited(it)).map(|(it, _)| it.table.clone()).collect()
    }

    fn form_of(&self, selection: &Selection) -> Form {
        Form {
            canonical: selection.canonical(),
            marks: selection.values().map(|it| (it.to_string(), it.marks())).collect(),
            reads_documents: self.reads_documents(selection),
            numbered_flags: selection.numbered_flags.clone(),
            has_text_members: selection.matches_a_member() && self.has_text_members(selection),
        }
    }
}

/// What decides the rows of one query. Its canonical text shows neither its constants' marks nor the plan's fit.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Form {
    canonical: String,
    marks: BTreeSet<(String, Vec<Mark>)>,
    reads_documents: bool,
    numbered_flags: Vec<usize>,
    has_text_members: bool,
}
