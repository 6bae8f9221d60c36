//! Refuses a config that has one expression in two spellings which its source tells apart.
//!
//! `done = true` and `done = 1` have one fingerprint, since most sources take them for one. So have `json_extract` and `->>`, and `0.1` and
//! `0.1::float8`. Two queries that differ in nothing else would share their rows, and so would the two sides of an `OR`.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;

use super::SourceTable;
use super::types::{Sql, Typing};
use crate::diagnostic::report::Report;
use crate::diagnostic::{Diagnostic, Severity};
use crate::expr::{Expr, Mark, Polarity};
use crate::parse::query::{Form, Query, Scalar, Term};
use crate::plan::{Fault, Plan, Stream};
use crate::typing::Database;

impl Plan {
    pub(crate) fn spelling_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let mut by_test = HashMap::<_, Vec<_>>::new();
        for (entry, stream) in self.reviewed() {
            for (split, (_, test)) in entry.iter().flat_map(|it| {
                it.query.notes.iter().filter(|(form, _)| *form == Form::Markable).map(move |note| (it, note))
            }) {
                let mut pattern = None;
                let named = test.value.map_leaves(&mut |term| match term {
                    Term::Field(id, field) if let Some(table) = split.query.sources.table(*id) => {
                        pattern = pattern.or(Some(&table.pattern));
                        Expr::Leaf(Some((table.pattern.name(), field.clone())))
                    }
                    _ => Expr::Leaf(None),
                });
                if let Some(pattern) = pattern {
                    by_test.entry(named).or_default().push((stream, split, test, pattern));
                }
            }
        }
        let (report, tables) = (Report::new(&self.queries.config), Vec::from_iter(tables));
        let counterparts = by_test.into_values().filter(|all| {
            if all.iter().map(|it| it.2.value.marks()).all_equal() {
                return false;
            }
            let (marks, operators): (Vec<_>, Vec<_>) =
                all.iter().map(|it| meaning(&it.1.query, &it.2.value, &tables)).unzip();
            // Earlier releases took a real in two spellings, so their configs are held only if one has given way to the other.
            let are_served =
                || !self.has_source_matches() && all.iter().all(|it| self.keeps_spelling(it.0, &it.2.value));
            !marks.iter().all_equal() || !operators.iter().all_equal() && !are_served()
        });
        let mut faults = Vec::new();
        for (stream, split, test, pattern) in counterparts.flatten() {
            let error = Diagnostic {
                severity: Severity::Error,
                message: "the config has this expression in two spellings that the source tells apart, as it does true and 1, `0.1` and `0.1::float8`, or `json_extract` and `->>`".into(),
                fix: "write it in one way throughout; to match two types, write `… IN (true, 1)`".into(),
                place: report.place(&test.span),
            };
            let culprits = self.culprits(stream, split, &[pattern]).into_iter();
            faults.extend(culprits.map(|definition| Fault {
                definition,
                tables: vec![pattern.clone()],
                error: error.clone(),
            }));
        }
        faults.sort_by_key(|it| (it.error.place.bytes.start, it.definition));
        faults
    }

    fn keeps_spelling(&self, stream: &Stream, written: &Scalar) -> bool {
        let (marks, written) = (written.marks(), shape(written));
        let read =
            self.definitions_read_by(stream).into_iter().flat_map(|it| &self.definitions[it].selections);
        read.flat_map(|it| it.values())
            .any(|it| it.any_part(&|it| it.marks() == marks && shape(it) == written))
    }
}

/// What the source makes of a value's marks: those of booleans and paths if it heeds them, and the operators that its reals get.
fn meaning(query: &Query, value: &Scalar, tables: &[&SourceTable]) -> (Vec<Mark>, Option<(bool, Expr<()>)>) {
    let no_parameters = BTreeMap::new();
    let typing = Typing::new(query, tables, &no_parameters);
    let typed = typing.of(value);
    let is_heeded = match typed.of.database {
        Database::MongoDb => true,
        Database::MySql => value.extracts_json(),
        Database::Postgres => false,
    };
    let marks = value.marks().into_iter().filter(|_| is_heeded);
    let lowered = (value.any_part(&Expr::has_a_fractional_type))
        .then(|| (typed.of.sql == Sql::Integer, shape(&typed.lowered(Polarity::Either, &Term::clone))));
    (marks.map(|it| if it >= Mark::Exact { Mark::None } else { it }).collect(), lowered)
}

fn shape<Leaf>(value: &Expr<Leaf>) -> Expr<()> {
    value.map_leaves(&mut |_| Expr::Leaf(()))
}
