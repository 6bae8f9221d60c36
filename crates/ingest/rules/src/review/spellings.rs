//! Refuses a config that has one test in two spellings which its source tells apart.
//!
//! `done = true` and `done = 1` have one fingerprint, since most sources take them for one. So have `json_extract` and `->>`. Two queries that differ in nothing else would
//! share their rows, and so would the two sides of an `OR`.

use std::collections::HashMap;

use super::SourceTable;
use crate::diagnostic::report::Report;
use crate::diagnostic::{Diagnostic, Severity};
use crate::expr::Expr;
use crate::parse::query::{Form, Term};
use crate::plan::{Fault, Plan};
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
                        let heeds_marks = |table: &SourceTable| match Database::of(
                            table.columns.iter().map(|it| (&it.class, it.modifier)),
                        ) {
                            Database::MongoDb => true,
                            Database::MySql => test.value.extracts_json(),
                            Database::Postgres => false,
                        };
                        let is_heeded = tables.iter().any(|it| table.pattern.reads(it) && heeds_marks(it));
                        pattern = pattern.or(is_heeded.then_some(&table.pattern));
                        Expr::Leaf(Some((table.pattern.name(), field.clone())))
                    }
                    _ => Expr::Leaf(None),
                });
                if let Some(pattern) = pattern {
                    by_test.entry(named).or_default().push((stream, split, test, pattern));
                }
            }
        }
        let report = Report::new(&self.queries.config);
        let counterparts = by_test.into_values().filter(|all| {
            let first = all[0].2.value.marks();
            all.iter().any(|it| it.2.value.marks() != first)
        });
        let mut faults = Vec::new();
        for (stream, split, test, pattern) in counterparts.flatten() {
            let error = Diagnostic {
                severity: Severity::Error,
                message: "the config has this test in two spellings that the source tells apart, as it does true and 1, or `json_extract` and `->>`".into(),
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
}
