//! What names mean: tables and their columns, innermost `SELECT` first, and `with` entries.

use super::config::NamedQueries;
use super::lower::{Language, Lowerer};
use super::query::{Condition, Form, Item, ItemKind, Scalar, Source, SourceId, Term, Test};
use super::sql::Sql;
use crate::diagnostic::report::{Checked, Problem, Span};
use crate::dialect::{Dialect, Revision};
use crate::expr::{Expr, Function};
use crate::leaves::Field;

/// An entry of a `FROM` clause.
pub struct Relation {
    pub name: String,
    pub json_each: Option<SourceId>,
    pub items: Vec<Item>,
}

impl Relation {
    fn column(&self, wanted: &str) -> Option<&Item> {
        let named = |item: &&Item| matches!(&item.kind, ItemKind::Value { name, .. } if name == wanted);
        let all = |item: &&Item| matches!(item.kind, ItemKind::AllOf(_));
        self.items.iter().rfind(named).or_else(|| self.items.iter().find(all))
    }
}

impl<'a> Lowerer<'a, '_, '_> {
    pub fn scope(&self) -> &[Relation] {
        self.scopes.last().map_or(&[], |scope| scope)
    }

    /// Case does not matter, but for telling apart two entries that differ in nothing else.
    fn entries_named(&self, name: &str, among: &'a [&'a NamedQueries]) -> impl Iterator<Item = &'a Sql> {
        let ignores_case = self.context.dialect != Dialect::Original;
        among.iter().filter_map(move |entries| {
            let alike = || entries.iter().find(|(other, _)| ignores_case && other.eq_ignore_ascii_case(name));
            entries.get(name).or_else(|| Some(alike()?.1))
        })
    }

    /// The `with` entry that a name in `FROM` stands for. Inside an entry, PowerSync takes every such name for a table. So one
    /// that is sure to be a table's too, since its entry reads that table, stays the table.
    pub fn named_relation(&mut self, name: &str, span: &Span) -> Checked<Option<&'a Sql>> {
        match self.named_query(name, span) {
            Ok(Some(entry)) if self.context.is_named => {
                if !entry.read_names.iter().any(|it| it.eq_ignore_ascii_case(name)) {
                    self.notes
                        .push((Form::EntryInEntry, Test { value: Expr::text(name), span: span.clone() }));
                    return Ok(Some(entry));
                }
            }
            Err(_) if self.context.dialect != Dialect::Original => {}
            found => return found,
        }
        let message = format!("this reads the whole table `{name}`, and not the `with` entry of that name");
        let fix = format!(
            "write `public.{name}`; for the entry, give it a name that no table has, and put it beside this one"
        );
        self.report.warn(Problem::new(span.clone(), message, fix));
        Ok(None)
    }

    /// The `with` entry of this name. Inside an entry, its own name is the table that it shadows.
    pub fn named_query(&self, name: &str, span: &Span) -> Checked<Option<&'a Sql>> {
        let (all, is_own) = (self.context.with, |entry: &Sql| std::ptr::eq(entry, self.sql));
        match self.entries_named(name, all).next() {
            Some(_) if self.entries_named(name, all).any(is_own) => Ok(None),
            Some(_) if self.context.is_named => {
                let level = all.iter().position(|entries| entries.values().any(is_own));
                let level = level.filter(|_| self.context.revision >= Revision::Joins).unwrap_or(all.len());
                self.entries_named(name, &all[level..]).next().map(Some).ok_or_else(|| {
                    let message =
                        format!("a `with` entry of the config cannot use a stream's, and `{name}` is one");
                    Problem::new(span.clone(), message, "put both under one `with` key")
                })
            }
            found => Ok(found),
        }
    }

    pub fn inline(&mut self, named: &'a Sql) -> Checked<(Vec<Item>, Condition)> {
        if self.users.iter().any(|user| std::ptr::eq(*user, named)) {
            let fix =
                "write one entry with WITH RECURSIVE; for a table of an entry's name, write `public.name`";
            return Err(Problem::new(named.whole(), "this `with` entry uses itself, through another", fix));
        }
        let outer =
            (self.sql, self.context, std::mem::take(&mut self.scopes), std::mem::take(&mut self.inlines));
        self.users.push(self.sql);
        (self.sql, self.context.is_named) = (named, true);
        let lowered = self.nested(&named.whole(), Self::whole_query);
        self.users.pop();
        (self.sql, self.context, self.scopes, self.inlines) = outer;
        lowered
    }

    pub fn wildcard(&mut self, qualifier: Option<&str>, span: Span) -> Checked<Vec<Item>> {
        let chosen = self.scope().iter().filter(|relation| {
            qualifier.is_none_or(|name| {
                self.relation_named(name).is_some_and(|named| std::ptr::eq(named, *relation))
            })
        });
        let items: Vec<_> = chosen.flat_map(|relation| &relation.items).cloned().collect();
        if items.is_empty() {
            return Err(Problem::new(
                span,
                "this `*` matches no table",
                "name a table of the FROM clause, or its alias",
            ));
        }
        self.report.spend(items.iter().map(Item::weight).sum(), &span)?;
        Ok(items.into_iter().map(|item| Item { span: span.clone(), ..item }).collect())
    }

    /// The table that has this name or alias.
    pub fn table_named(&self, name: &str) -> Option<SourceId> {
        match self.relation_named(name)?.items[..] {
            [Item { kind: ItemKind::AllOf(id), .. }] => Some(id),
            _ => None,
        }
    }

    pub fn has_relation(&self, name: &str) -> bool {
        self.relation_named(name).is_some()
    }

    fn relation_named(&self, name: &str) -> Option<&Relation> {
        let relations = || self.scopes.iter().rev().flatten();
        let alike = |relation: &&Relation| {
            self.context.dialect.is_edition_3() && relation.name.eq_ignore_ascii_case(name)
        };
        relations().find(|relation| relation.name == name).or_else(|| relations().find(alike))
    }

    /// `name` is `key` or `value`.
    pub fn json_each_column(&mut self, id: SourceId, name: &str) -> Scalar {
        if name == "key" {
            self.keyed_arrays.insert(id);
        }
        let element = Expr::Leaf(Term::Element(id));
        match self.keyed_arrays.contains(&id) {
            true => Expr::Call(Function::JsonValue, vec![element, Expr::integer((name == "value").into())]),
            false => element,
        }
    }

    /// A column other than `value`, if `json_each` is what it is asked of.
    fn other_json_each_column(&mut self, qualifier: Option<&str>, name: &str, span: &Span) -> Option<Scalar> {
        let relation = match (qualifier, self.scope()) {
            _ if name == "value" || self.context.dialect == Dialect::Original => return None,
            (Some(qualifier), _) => self.relation_named(qualifier)?,
            (None, [only]) => only,
            (None, _) => return None,
        };
        let id = relation.json_each?;
        if name == "key" {
            return Some(self.json_each_column(id, name));
        }
        if qualifier.is_none() && self.scopes.iter().flatten().any(|outer| outer.column(name).is_some()) {
            let there = "it takes this for a column of `json_each`, and not of the outer table";
            self.report.differs(span, there, "put the table's name before it");
            return None;
        }
        let message = format!("`json_each` has no column `{name}`, so this is NULL");
        self.report.warn(Problem::new(span.clone(), message, "use `value` or `key`"));
        if self.context.dialect == Dialect::Sqlite {
            self.report.differs(span, "it has SQLite's other columns of `json_each`", "use `value` or `key`");
        }
        Some(Expr::NULL)
    }

    /// The schema is not known here, so a table is taken to have every column.
    pub fn column(&mut self, qualifier: Option<&str>, name: &str, span: Span) -> Checked<Scalar> {
        if let Some(value) = self.other_json_each_column(qualifier, name, &span) {
            return Ok(value);
        }
        let is_own = self.scope().iter().any(|relation| relation.column(name).is_some());
        if self.is_selecting
            && qualifier.is_none()
            && !is_own
            && !self.scope().is_empty()
            && self.scopes.len() > 1
        {
            let message = format!(
                "nothing in this subquery's FROM has a column `{name}`, so it would be the outer row's own"
            );
            let fix = "select a column that the `with` entry or subquery has, or `value` of `json_each`";
            self.refuse_anew(Problem::new(span.clone(), message, fix))?;
        }
        let mut candidates: Vec<_> = match qualifier {
            Some(qualifier) => self.relation_named(qualifier).into_iter().collect(),
            None => {
                let having = |relation: &&Relation| relation.column(name).is_some();
                let scope = self.scopes.iter().rfind(|scope| scope.iter().any(|relation| having(&relation)));
                scope.into_iter().flatten().filter(having).collect()
            }
        };
        if candidates.iter().any(|relation| relation.json_each.is_some()) {
            candidates.retain(|relation| relation.json_each.is_some());
        }
        if let [first, _, ..] = candidates[..] {
            let fix = format!("say which, as in `{}.{name}`", first.name);
            return Err(Problem::new(
                span,
                format!("`{name}` could be a column of more than one table"),
                fix,
            ));
        }
        match candidates.first().and_then(|relation| relation.column(name)).map(|item| item.kind.clone()) {
            Some(ItemKind::Value { value, .. }) => self.copied(value, &span),
            Some(ItemKind::AllOf(id)) => {
                let Source::Table(table) = &mut self.sources.0[id] else { unreachable!("`*` is of tables") };
                if name == "_table_suffix" && table.pattern.is_wildcard() {
                    if self.context.dialect.is_edition_3() || self.context.language == Language::Parameters {
                        let fix = "in edition 3, write `table_suffix()` after the table's alias";
                        self.report.differs(&span, "`_table_suffix` is NULL in this kind of query", fix);
                    }
                    return Ok(Expr::Leaf(Term::Field(id, Field::TableSuffix)));
                }
                table.mentions.entry(name.to_owned()).or_insert_with(|| self.report.place(&span));
                Ok(Expr::Leaf(Term::Field(id, Field::Column(name.to_owned()))))
            }
            None => {
                let fix = "name a column of the FROM clause; text takes single quotes";
                Err(Problem::new(span, format!("there is no column `{name}` here"), fix))
            }
        }
    }
}
