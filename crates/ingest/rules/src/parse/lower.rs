//! Turns a `SELECT` into a flat [`Query`].
//!
//! Only the set of result rows matters, never how often each appears. So a join, a subquery in `FROM`, `IN
//! (SELECT …)` and `EXISTS` all come to the same thing: one more source, and conditions on it.

use std::collections::BTreeSet;

use bucketsync_model::DEFAULT_TAG;
use sqlparser::ast::{self, Spanned};

use super::config::{Config, NamedQueries};
use super::logic::Logic;
use super::query::{Condition, Form, Item, ItemKind, Query, Source, SourceId, Sources, Table, Test};
use super::scope::Relation;
use super::sql::{self, NO_COLUMNS, Sql};
use super::with::Inline;
use crate::diagnostic::report::{Checked, Problem, Report, Span};
use crate::dialect::{Dialect, Revision};
use crate::expr::Function;
use crate::leaves::{TablePattern, Tag};
use crate::source_types::ValueOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    Parameters,
    Data,
    Stream,
}

#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub language: Language,
    pub revision: Revision,
    pub dialect: Dialect,
    pub logic: Logic,
    pub options: ValueOptions,
    pub fixed_json_extract: bool,
    /// The stream's `with` entries, which win, and then the config's.
    pub with: &'a [&'a NamedQueries],
    /// Whether the query is itself a `with` entry.
    pub is_named: bool,
    pub config: &'a Config,
}

impl<'a> Context<'a> {
    pub fn new(config: &'a Config, language: Language, with: &'a [&'a NamedQueries]) -> Self {
        let Config { revision, dialect, logic, options, fixed_json_extract, .. } = *config;
        Self {
            language,
            revision,
            dialect,
            logic,
            options,
            fixed_json_extract,
            with,
            is_named: false,
            config,
        }
    }
}

pub fn lower<'a>(sql: &'a Sql, context: Context<'a>, report: &mut Report) -> Checked<Query> {
    let mut lowerer = Lowerer {
        sql,
        context,
        report,
        sources: Sources::default(),
        scopes: Vec::new(),
        inlines: Vec::new(),
        users: Vec::new(),
        nesting: 0,
        selects: 0,
        keyed_arrays: BTreeSet::new(),
        notes: Vec::new(),
        refusals: Vec::new(),
        is_selecting: false,
        depth: 0,
        test_depth: None,
        is_under_not: false,
    };
    let mut lowered = lowerer.outermost_query()?;
    if !lowerer.keyed_arrays.is_empty() {
        (lowerer.sources, lowerer.notes, lowerer.refusals) = Default::default();
        lowered = lowerer.outermost_query()?;
    }
    let (Context { language, dialect, logic, options, .. }, (items, condition, grouping)) =
        (context, lowered);
    let query = Query {
        dialect,
        logic,
        options,
        language,
        is_synced: language != Language::Parameters && !context.is_named,
        sources: lowerer.sources,
        notes: lowerer.notes,
        refusals: lowerer.refusals,
        items,
        condition,
        grouping,
        span: sql.whole(),
    };
    super::time::check_values(&query).map(|()| query)
}

pub struct Lowerer<'a, 'r, 't> {
    pub sql: &'a Sql,
    pub context: Context<'a>,
    pub report: &'r mut Report<'t>,
    pub sources: Sources,
    /// The `FROM` list of each enclosing `SELECT`, outermost first.
    pub scopes: Vec<Vec<Relation>>,
    /// The queries that an enclosing `WITH` names, outermost first.
    pub inlines: Vec<Inline>,
    /// The queries through which the current `with` entry was reached.
    pub users: Vec<&'a Sql>,
    /// How many named queries, and how many `SELECT`s, are being lowered within each other.
    pub nesting: usize,
    pub selects: usize,
    /// Each `json_each` whose `key` is read. Its elements are then pairs, so the query is lowered again.
    pub keyed_arrays: BTreeSet<SourceId>,
    pub notes: Vec<(Form, Test)>,
    pub refusals: Vec<Problem>,
    /// Whether a `SELECT` list is being lowered.
    pub is_selecting: bool,
    /// How deeply the expression that is being lowered is nested.
    pub depth: usize,
    /// The depth of the current test, if only `AND` and `OR` join it to its `WHERE`.
    pub test_depth: Option<usize>,
    pub is_under_not: bool,
}

const ONLY_OUTERMOST: &str =
    "only the outermost SELECT of a stream's query can keep the first rows or the totals of each group";

impl Lowerer<'_, '_, '_> {
    pub fn problem(
        &self,
        node: &impl Spanned,
        message: impl Into<String>,
        fix: impl Into<String>,
    ) -> Problem {
        Problem::new(self.sql.span(node), message, fix)
    }

    /// Refuses a form that an earlier release took. A config that was stored with it keeps that reading, so that its
    /// buckets can be told and held.
    pub fn refuse_anew(&mut self, problem: Problem) -> Checked<()> {
        if !self.report.is_stored {
            return Err(problem);
        }
        self.refusals.push(problem);
        Ok(())
    }

    pub fn whole_query(&mut self) -> Checked<(Vec<Item>, Condition)> {
        let sql = self.sql;
        sql.hidden.iter().try_for_each(|problem| self.refuse_anew(problem.clone()))?;
        self.query(&sql.query)
    }

    /// Refuses the first clause that is present.
    fn forbid<const N: usize>(&self, clauses: [(Option<Span>, &str, &str); N]) -> Checked<()> {
        let found = clauses.into_iter().find_map(|(span, clause, fix)| Some((span?, clause, fix)));
        found.map_or(Ok(()), |(span, clause, fix)| {
            Err(Problem::new(span, format!("{clause} is not supported"), fix))
        })
    }

    fn at(&self, node: Option<&impl Spanned>) -> Option<Span> {
        node.map(|node| self.sql.span(node))
    }

    pub fn query(&mut self, query: &ast::Query) -> Checked<(Vec<Item>, Condition)> {
        self.within(query, Self::body)
    }

    /// Deals with the clauses around a query's body, and has `lower` deal with that.
    pub fn within<T>(
        &mut self,
        query: &ast::Query,
        lower: impl FnOnce(&mut Self, &ast::SetExpr) -> Checked<T>,
    ) -> Checked<T> {
        let ast::Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        let other =
            !locks.is_empty() || for_clause.is_some() || settings.is_some() || format_clause.is_some();
        self.forbid([
            (
                self.at(order_by.as_ref()),
                "ORDER BY",
                "remove it, and sort on the device; to sync only the first rows, add LIMIT",
            ),
            (self.at(limit_clause.as_ref()), "LIMIT or OFFSET", ONLY_OUTERMOST),
            (self.at(fetch.as_ref()), "FETCH", "write LIMIT"),
            (
                (other || !pipe_operators.is_empty()).then(|| self.sql.span(query)),
                "the last clause",
                "remove it",
            ),
        ])?;
        let outer = self.inlines.len();
        with.iter().try_for_each(|with| self.declare(with))?;
        let lowered = lower(self, body);
        self.inlines.truncate(outer);
        lowered
    }

    pub fn body(&mut self, body: &ast::SetExpr) -> Checked<(Vec<Item>, Condition)> {
        match body {
            ast::SetExpr::Select(select) => self.select(select),
            ast::SetExpr::Query(inner) => self.query(inner),
            ast::SetExpr::SetOperation { op, right, .. } => Err(self.problem(
                &**right,
                format!("{op} is not supported"),
                "list the queries separately, or use OR",
            )),
            _ => Err(self.problem(body, "this is not a SELECT", "start the query with SELECT")),
        }
    }

    fn select(&mut self, select: &ast::Select) -> Checked<(Vec<Item>, Condition)> {
        // Every field is named, so that a clause which the parser learns later cannot pass unnoticed.
        #[rustfmt::skip]
        let ast::Select {
            projection, from, selection, distinct, group_by, having, optimizer_hints: _, select_token: _,
            top_before_distinct: _, window_before_qualify: _, select_modifiers, top, exclude, into, lateral_views,
            prewhere, connect_by, cluster_by, distribute_by, sort_by, named_window, qualify, value_table_mode, flavor,
        } = select;
        let grouped = *group_by != ast::GroupByExpr::Expressions(Vec::new(), Vec::new());
        let other = [
            select_modifiers.is_some() || top.is_some() || exclude.is_some() || into.is_some(),
            prewhere.is_some() || value_table_mode.is_some(),
            lateral_views.len() + connect_by.len() + cluster_by.len() + distribute_by.len() > 0,
            sort_by.len() + named_window.len() > 0 || *flavor != ast::SelectFlavor::Standard,
        ];
        let whole = |present: bool| present.then(|| self.sql.span(select));
        self.forbid([
            (self.at(Some(group_by).filter(|_| grouped)), "GROUP BY", ONLY_OUTERMOST),
            (self.at(having.as_ref()), "HAVING", "use WHERE, or filter the totals on the device"),
            (whole(matches!(distinct, Some(ast::Distinct::On(_)))), "DISTINCT ON", ONLY_OUTERMOST),
            (self.at(qualify.as_ref()), "QUALIFY", ONLY_OUTERMOST),
            (whole(other.contains(&true)), "a clause of this query", "use only SELECT, FROM, JOIN and WHERE"),
        ])?;

        self.scopes.push(Vec::new());
        self.selects += 1;
        let (mut conditions, mut constraints) = (Vec::new(), Vec::new());
        let is_join = from.len() > 1 || from.iter().any(|table| !table.joins.is_empty());
        for table in from {
            self.joined(table, is_join, &mut conditions, &mut constraints)?;
        }
        for constraint in constraints.into_iter().chain(selection) {
            conditions.push(self.condition(constraint)?);
        }
        let mut items = Vec::new();
        self.is_selecting = true;
        for item in projection {
            items.extend(self.item(item)?);
        }
        self.is_selecting = false;
        self.scopes.pop();
        self.selects -= 1;
        Ok((items, Condition::All(conditions)))
    }

    fn joined<'q>(
        &mut self,
        table: &'q ast::TableWithJoins,
        is_join: bool,
        conditions: &mut Vec<Condition>,
        constraints: &mut Vec<&'q ast::Expr>,
    ) -> Checked<()> {
        use ast::JoinOperator::{CrossJoin, Inner, Join};
        let factors = table.joins.iter().map(|join| (&join.relation, Some(&join.join_operator)));
        for (factor, operator) in [(&table.relation, None)].into_iter().chain(factors) {
            match operator {
                None => {}
                Some(Join(constraint) | Inner(constraint) | CrossJoin(constraint)) => match constraint {
                    ast::JoinConstraint::On(constraint) => constraints.push(constraint),
                    ast::JoinConstraint::None => {}
                    _ => {
                        return Err(self.problem(
                            factor,
                            "USING and NATURAL are not supported",
                            "write `ON a.x = b.x`",
                        ));
                    }
                },
                Some(_) => {
                    let fix = "use an inner JOIN, or sync the two tables with a query each";
                    return Err(self.problem(factor, "outer joins are not supported", fix));
                }
            }
            if let ast::TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
                self.joined(table_with_joins, true, conditions, constraints)?;
                continue;
            }
            let (relation, condition) = self.relation(factor, is_join)?;
            if self.scope().iter().any(|other| other.name == relation.name && other.json_each.is_none()) {
                let message = format!("`{}` is in this FROM twice", relation.name);
                return Err(self.problem(factor, message, "give one of them another name with AS"));
            }
            self.scopes.last_mut().expect("`select` opened a scope").push(relation);
            conditions.push(condition);
        }
        Ok(())
    }

    fn relation(&mut self, factor: &ast::TableFactor, is_join: bool) -> Checked<(Relation, Condition)> {
        let span = self.sql.span(factor);
        self.report.spend(16, &span)?;
        let unsupported = || {
            Problem::new(
                span.clone(),
                "this cannot stand in FROM",
                "use a table, a subquery or `json_each(…)`",
            )
        };
        let plain = |alias: &Option<ast::TableAlias>| match alias {
            Some(alias) if !alias.columns.is_empty() || alias.at.is_some() => Err(unsupported()),
            _ => Ok(alias.as_ref().map(|alias| alias.name.clone())),
        };
        let (path, alias, arguments) = match factor {
            ast::TableFactor::Derived { subquery, alias, lateral: _, sample: None } => {
                let name = alias.as_ref().map(|alias| sql::name(&alias.name)).unwrap_or_default();
                let (mut items, condition) = self.query(subquery)?;
                match alias {
                    Some(ast::TableAlias { columns, at: None, .. }) => rename(&mut items, columns, &span)?,
                    Some(_) => return Err(unsupported()),
                    None => {}
                }
                return Ok((Relation { name, json_each: None, items }, condition));
            }
            ast::TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                partitions,
                index_directives,
                version: None,
                with_ordinality: false,
                json_path: None,
                sample: None,
                inheritance: None,
            } if with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty() => {
                (name, plain(alias)?, args.as_ref().map(|args| &args.args))
            }
            ast::TableFactor::Function { name, args, alias, lateral: _, with_ordinality: false } => {
                (name, plain(alias)?, Some(args))
            }
            _ => return Err(unsupported()),
        };
        let parts = self.path(path)?;
        let name = alias.as_ref().map(sql::name).or(parts.last().cloned()).unwrap_or_default();
        let ((tag, schema), table) = match (&parts[..], arguments) {
            ([function], Some(arguments)) if function == "json_each" => {
                let [array] = self.arguments(arguments, &span)?.try_into().map_err(|_| unsupported())?;
                let written = arguments[0].to_string().to_ascii_lowercase();
                if ["token_parameters.", "user_parameters."].iter().any(|it| written.starts_with(it)) {
                    let fix = "read it from `request.jwt()` or `request.parameters()`";
                    self.report.differs(&span, "it closes the connection if this key is missing", fix);
                }
                let mut array = self.expandable(array, &span)?;
                if self.keyed_arrays.contains(&self.sources.0.len()) {
                    array = self.call(Function::JsonEntries, vec![array], &span)?;
                }
                let id = self.sources.add_each(array, span.clone());
                let value = self.json_each_column(id, "value");
                let kind = ItemKind::Value { name: "value".into(), is_named: true, value };
                let items = vec![Item { kind, span: span.clone() }];
                return Ok((Relation { name, json_each: Some(id), items }, Condition::Present(id, span)));
            }
            ([table], None) if let Some(nth) = self.find_inline(table) => {
                let (items, condition) = self.use_inline(nth, true, &span)?;
                return Ok((Relation { name, json_each: None, items }, condition));
            }
            ([table], None) if let Some(named) = self.named_relation(table, &span)? => {
                let is_quoted =
                    path.0.iter().any(|it| it.as_ident().is_some_and(|it| it.quote_style.is_some()));
                if is_quoted && !self.context.with.iter().any(|entries| entries.contains_key(table)) {
                    let message = format!(
                        "`\"{table}\"` would be read as the `with` entry whose name differs only in case"
                    );
                    let fix =
                        format!("for the table, write `public.\"{table}\"`; for the entry, drop the quotes");
                    self.refuse_anew(Problem::new(span.clone(), message, fix))?;
                }
                let (items, condition) = self.inline(named)?;
                return Ok((Relation { name, json_each: None, items }, condition));
            }
            ([table], None) => (self.split_tag("public", &span), table),
            ([schema, table], None) => (self.split_tag(schema, &span), table),
            _ => return Err(unsupported()),
        };

        let place = self.report.place(&self.sql.span(path));
        let optional_fields = self.report.optional_fields.names(place.line).map(Into::into).collect();
        let pattern =
            TablePattern { tag, schema: schema.to_owned(), table: table.clone(), place, optional_fields };
        let renames = alias.filter(|_| name != *table);
        let abbreviation = renames.as_ref().filter(|alias| is_join && alias.quote_style.is_none());
        let id = self.sources.0.len();
        self.sources.0.push(Source::Table(Table {
            pattern,
            abbreviation: abbreviation.map(|alias| self.sql.locate(alias.span)),
            alias: renames.map(|_| name.clone()),
            mentions: Default::default(),
        }));
        let items = vec![Item { kind: ItemKind::AllOf(id), span: span.clone() }];
        Ok((Relation { name, json_each: None, items }, Condition::Present(id, span)))
    }

    /// A schema's name may start with the tag of a connection, as in `"directory.public"`.
    fn split_tag<'s>(&mut self, schema: &'s str, span: &Span) -> (Tag, &'s str) {
        let tagged = schema.split_once('.').filter(|_| self.context.dialect != Dialect::Original);
        let (tag, schema) = tagged.unwrap_or((DEFAULT_TAG, schema));
        let is_ignored = tag != DEFAULT_TAG && self.context.config.layout.is_single();
        if is_ignored {
            let there = format!(
                "it may read this table only from a connection tagged `{tag}`, and here it is read from the one source"
            );
            self.report.differs(span, &there,
                "remove the tag, unless you are about to add connections. It takes effect at the first deploy after that",
            );
        }
        let name = if is_ignored { DEFAULT_TAG } else { tag }.to_owned();
        let tenants = self.context.config.tenants().filter(|_| name == DEFAULT_TAG);
        let tenant_column = tenants.map(|it| it.column.clone().into());
        (Tag { name, is_ignored, is_foreign: false, tenant_column }, schema)
    }

    pub fn path(&self, name: &ast::ObjectName) -> Checked<Vec<String>> {
        let parts: Option<_> = name.0.iter().map(|part| part.as_ident().map(sql::name)).collect();
        parts.ok_or_else(|| self.problem(name, "this is not a name", "write `name` or `schema.name`"))
    }

    fn item(&mut self, item: &ast::SelectItem) -> Checked<Vec<Item>> {
        let span = self.sql.span(item);
        let plain = |options: &ast::WildcardAdditionalOptions| *options == Default::default();
        let (expr, alias) = match item {
            ast::SelectItem::UnnamedExpr(ast::Expr::Value(value))
                if value.value == ast::Value::Placeholder(NO_COLUMNS.into()) =>
            {
                return Ok(Vec::new());
            }
            ast::SelectItem::UnnamedExpr(expr) => (expr, None),
            ast::SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
            ast::SelectItem::Wildcard(options) if plain(options) => return self.wildcard(None, span),
            ast::SelectItem::QualifiedWildcard(
                ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                options,
            ) if plain(options) => {
                return self.wildcard(Some(&self.path(name)?.join(".")), span);
            }
            _ => {
                return Err(Problem::new(
                    span,
                    "this cannot be selected",
                    "use `*`, a column or `value AS name`",
                ));
            }
        };
        let value = self.scalar(expr)?;
        let name = alias.or(implied_name(expr)).map(sql::name);
        // PowerSync names a computed column after its text as written, less any parentheses around it.
        let is_named_alike = match expr {
            _ if alias.is_some() || self.scopes.len() > 1 || self.nesting > 0 || self.context.is_named => {
                true
            }
            _ if name.is_some() => !matches!(unnested(expr), ast::Expr::Cast { .. }),
            ast::Expr::Function(_) => self.sql.text.contains(&expr.to_string()),
            _ => false,
        };
        if !is_named_alike {
            self.report.differs(&span, "it may give this column another name", "name it with AS");
        }
        if alias.is_none() && ends_in_an_exponent(expr) {
            self.report.differs(&span, "it reads `1e2` as `1 AS e2`", "write the number in full");
        }
        let (is_named, name) = (name.is_some(), name.unwrap_or_else(|| expr.to_string()));
        Ok(vec![Item { kind: ItemKind::Value { name, is_named, value }, span }])
    }
}

/// Applies the column list of `(SELECT …) AS name (a, b)`.
pub fn rename(items: &mut [Item], columns: &[ast::TableAliasColumnDef], span: &Span) -> Checked<()> {
    let misfit = || {
        Problem::new(
            span.clone(),
            "the list of names does not fit the subquery",
            "give one name for each column, and no `*`",
        )
    };
    if !columns.is_empty() && columns.len() != items.len() {
        return Err(misfit());
    }
    for (item, column) in items.iter_mut().zip(columns) {
        let (ItemKind::Value { name, is_named, .. }, None) = (&mut item.kind, &column.data_type) else {
            return Err(misfit());
        };
        (*name, *is_named) = (sql::name(&column.name), true);
    }
    Ok(())
}

fn ends_in_an_exponent(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::BinaryOp { right: last, .. } | ast::Expr::UnaryOp { expr: last, .. } => {
            ends_in_an_exponent(last)
        }
        ast::Expr::Value(value) => {
            matches!(&value.value, ast::Value::Number(digits, _) if digits.contains(['e', 'E']))
        }
        _ => false,
    }
}

fn unnested(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { unnested(inner) } else { expr }
}

fn implied_name(expr: &ast::Expr) -> Option<&ast::Ident> {
    match expr {
        ast::Expr::Identifier(name) => Some(name),
        ast::Expr::CompoundIdentifier(path) => path.last(),
        ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => implied_name(inner),
        _ => None,
    }
}
