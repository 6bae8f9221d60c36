//! Finds the fields that are matched with a blob of a query's own making, as by `uuid_blob`.
//!
//! That has no subtype, so it can equal them only by their bytes. The same then goes for whatever else they are matched with.

use super::super::lower::Language;
use super::super::query::{ItemKind, Query, Scalar, Source, Term};
use super::{Queries, Split};
use crate::TablePattern;
use crate::expr::{Expr, Function as F};
use crate::selection::Field;

/// What a blob can come from.
enum Holder<'q> {
    Made,
    Field(&'q TablePattern, &'q str),
    /// A bucket's parameter, an element or a tree's column, in the entry with this index.
    Local(usize, Term),
}

impl Holder<'_> {
    fn may_be(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Field(a, ours), Self::Field(b, theirs)) => ours == theirs && a.overlaps(b),
            (Self::Local(a, ours), Self::Local(b, theirs)) => (a, ours) == (b, theirs),
            _ => matches!((self, other), (Self::Made, Self::Made)),
        }
    }
}

impl Queries {
    pub(crate) fn fields_that_meet_blobs(&self) -> Vec<(TablePattern, String)> {
        let mut meetings = Vec::new();
        for (entry, splits) in self.entries.iter().enumerate() {
            splits
                .iter()
                .for_each(|it| Finder { entry, query: &it.query, meetings: &mut meetings }.visit_query(it));
        }
        let (mut bare, mut followed) = (vec![Holder::Made], 0);
        while let Some(holder) = bare.get(followed) {
            let met = Vec::from_iter(meetings.extract_if(.., |it| it.iter().any(|it| it.may_be(holder))));
            bare.extend(met.into_iter().flatten());
            followed += 1;
        }
        let fields = bare.into_iter().filter_map(|it| match it {
            Holder::Field(table, name) => Some((table.clone(), name.to_owned())),
            _ => None,
        });
        fields.collect()
    }
}

struct Finder<'q, 'm> {
    entry: usize,
    query: &'q Query,
    /// Each has holders whose values are matched with each other.
    meetings: &'m mut Vec<Vec<Holder<'q>>>,
}

impl<'q> Finder<'q, '_> {
    fn visit_query(&mut self, Split { query, branches }: &'q Split) {
        for branch in branches {
            let all = branch.inner(&query.sources).into_iter().map(|it| it.branch).chain([branch]);
            all.flat_map(|it| &it.tests).for_each(|it| self.visit(&it.value));
        }
        for (id, source) in query.sources.0.iter().enumerate() {
            match source {
                Source::Each { array, .. } => self.define(Term::Element(id), array),
                Source::Tree(tree) => {
                    let cells = tree.arms().flat_map(|it| it.values.iter().enumerate());
                    cells.for_each(|(column, value)| self.define(Term::Cell(id, column), value));
                }
                Source::Table(_) => {}
            }
        }
        for item in &query.items {
            match &item.kind {
                ItemKind::Value { name, value, .. } if query.language == Language::Parameters => {
                    self.define(Term::Parameter(name.clone()), value)
                }
                ItemKind::Value { value, .. } => self.visit(value),
                ItemKind::AllOf(_) => {}
            }
        }
    }

    fn define(&mut self, term: Term, value: &'q Scalar) {
        let mut met = self.holders(value);
        met.push(Holder::Local(self.entry, term));
        self.meetings.push(met);
        self.visit(value);
    }

    fn visit(&mut self, value: &'q Scalar) {
        let Expr::Call(function, arguments) = value else { return };
        if is_test(*function) || *function == F::Nullif {
            let met = arguments.iter().flat_map(|it| self.holders(it)).collect();
            self.meetings.push(met);
        }
        arguments.iter().for_each(|it| self.visit(it));
    }

    fn holders(&self, value: &'q Scalar) -> Vec<Holder<'q>> {
        match value {
            // A part of a binary has no subtype either.
            _ if value.is_made_blob() || matches!(value, Expr::Call(F::Substring, _)) => vec![Holder::Made],
            Expr::Call(function, arguments)
                if !is_test(*function) && !matches!(function, F::Hex | F::Base64 | F::Length) =>
            {
                arguments.iter().flat_map(|it| self.holders(it)).collect()
            }
            Expr::Leaf(Term::Field(id, Field::Column(name))) => {
                Vec::from_iter(self.query.sources.table(*id).map(|it| Holder::Field(&it.pattern, name)))
            }
            Expr::Leaf(term @ (Term::Element(_) | Term::Cell(..) | Term::Parameter(_))) => {
                vec![Holder::Local(self.entry, term.clone())]
            }
            _ => Vec::new(),
        }
    }
}

fn is_test(function: F) -> bool {
    function.is_comparison() || matches!(function, F::InList | F::InJson | F::Overlaps)
}
