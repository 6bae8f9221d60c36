//! Checks that a `SELECT` list can be synced: all of it must come from one row of one table.

use super::cut::Part;
use crate::diagnostic::report::{Checked, Problem, Report};
use crate::dialect::Dialect;
use crate::parse::query::{Item, ItemKind, Query, SourceId, Term};
use crate::plan::selection::{Member, Selection, Shape};

pub struct Output {
    pub table: SourceId,
}

impl Output {
    pub fn of(query: &Query, report: &mut Report) -> Checked<Self> {
        let mut table = None;
        let mut has_id = false;
        for Item { kind, span } in &query.items {
            let mut read = Vec::new();
            match kind {
                ItemKind::AllOf(id) => {
                    read.push(Some(*id));
                    has_id = true;
                }
                ItemKind::Value { name, is_named, value } => {
                    value.visit_leaves(&mut |term| {
                        read.push(if let Term::Field(id, _) = term { Some(*id) } else { None })
                    });
                    has_id |= name == "id";
                    if !is_named {
                        let message = format!("tablets will get this column under the name `{name}`");
                        report.warn(Problem::new(span.clone(), message, "name it with AS"));
                    }
                }
            }
            for id in read {
                let Some(id) = id else {
                    let message = "parameters, and values of `json_each` or of a recursive query, cannot be synced as columns";
                    return Err(Problem::new(span.clone(), message, "select a column of the table instead"));
                };
                if *table.get_or_insert(id) != id {
                    let fix = "select from one table, as in `SELECT todos.*`, and sync the other with a query of its own";
                    return Err(Problem::new(
                        span.clone(),
                        "the synced columns come from more than one table",
                        fix,
                    ));
                }
            }
        }

        let first = || query.condition.first_required(&|id| query.sources.table(id).is_some());
        let Some(table) = table.or_else(first).filter(|_| !query.items.is_empty()) else {
            return Err(Problem::new(
                query.span.clone(),
                "the query selects from no table",
                "write `SELECT * FROM table`",
            ));
        };
        if !has_id {
            let message = "the query has no `id` column, so a tablet keeps only one of its rows";
            report.warn(Problem::new(query.span.clone(), message, "select a unique column `AS id`"));
        }
        if let Some(source) = query.sources.table(table)
            && let (Some(span), Some(alias)) = (&source.abbreviation, &source.alias)
        {
            let message = format!("the alias renames the table: tablets will get these rows in `{alias}`");
            report.warn(Problem::new(
                span.clone(),
                message,
                "remove the alias, or put it in double quotes if that is meant",
            ));
        }
        Ok(Self { table })
    }

    pub fn selection(&self, part: &Part, query: &Query) -> Selection {
        let members = query.items.iter().map(|item| match &item.kind {
            ItemKind::AllOf(_) if query.dialect == Dialect::Classic => Member::OtherColumns,
            ItemKind::AllOf(_) => Member::AllColumns,
            ItemKind::Value { name, value, .. } => Member::Named(name.clone(), part.on_row(value)),
        });
        let rename = query.sources.table(self.table).and_then(|table| table.alias.clone());
        let grouping = query.grouping.as_ref().map(|it| it.grouping.map(|value| part.on_row(value)));
        Selection {
            grouping,
            ..part.selection(Shape::Object { rename, members: members.collect() }, &query.sources)
        }
    }
}
