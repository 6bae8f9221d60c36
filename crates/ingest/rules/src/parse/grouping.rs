//! Reads `QUALIFY`, `DISTINCT ON`, `LIMIT` and `GROUP BY` into a [`Grouping`].
//!
//! The clause is taken out of a copy of the query, and the values that it names are added to the copy's `SELECT` list. So they are lowered
//! as any other value is, and a clause that is left in the copy is refused as in any other query.

use sqlparser::ast::{self, BinaryOperator};

use super::lower::{Language, Lowerer};
use super::query::{Condition, Item, ItemKind, Term};
use super::sql;
use crate::diagnostic::report::{Checked, Problem, Span};
use crate::expr::Expr;
use crate::groups::{Aggregate, Grouping, Keeps, MAX_KEPT_ROWS, MAX_TOTALS, OrderBy, Total};

/// A query's grouping, and where it is written.
#[derive(Clone, Debug)]
pub struct Grouped {
    pub grouping: Grouping<Term>,
    pub span: Span,
}

/// A grouping whose values are yet to be lowered. Each is its place among `values`.
#[derive(Default)]
struct Draft {
    values: Vec<ast::Expr>,
    by: Vec<Expr<usize>>,
    /// Of forms that an earlier release took.
    refusals: Vec<Problem>,
}

impl Draft {
    fn value(&mut self, value: ast::Expr) -> Expr<usize> {
        self.values.push(value);
        Expr::Leaf(self.values.len() - 1)
    }

    fn group_by(&mut self, value: ast::Expr) {
        let value = self.value(value);
        self.by.push(value);
    }
}

const ONE_TABLE: &str = "name one table in FROM, and reach the others with `IN (SELECT …)` or `EXISTS`";
const QUALIFY: &str = "write `QUALIFY row_number() OVER (PARTITION BY channel ORDER BY at DESC) <= 50`";

impl Lowerer<'_, '_, '_> {
    /// As [`Self::whole_query`], for a query that no other uses.
    pub fn outermost_query(&mut self) -> Checked<(Vec<Item>, Condition, Option<Grouped>)> {
        let sql = self.sql;
        let is_synced = self.context.language == Language::Stream && !self.context.is_named;
        let grouped = match &*sql.query.body {
            ast::SetExpr::Select(select) if is_synced && is_grouped(&sql.query, select) => select,
            _ => return self.whole_query().map(|(items, condition)| (items, condition, None)),
        };
        sql.hidden.iter().try_for_each(|problem| self.refuse_anew(problem.clone()))?;
        let (mut query, mut select, mut draft) = (sql.query.clone(), grouped.clone(), Draft::default());
        let (keeps, span) = self.take_clause(&mut query, &mut select, &mut draft)?;
        let problem = |message: &str, fix: &str| Problem::new(span.clone(), message, fix);
        if is_grouped(&query, &select) || select.distinct == Some(ast::Distinct::Distinct) {
            let message = "a query can have only one of QUALIFY, DISTINCT, LIMIT and GROUP BY";
            return Err(problem(message, "remove the others"));
        }
        let count = draft.values.len();
        select.projection.extend(
            draft.values.into_iter().map(|expr| ast::SelectItem::ExprWithAlias { expr, alias: "_".into() }),
        );
        let has_join = select.from.len() != 1 || !select.from[0].joins.is_empty();
        let joins =
            || problem("rows are ranked and counted in one table, since a join could repeat them", ONE_TABLE);
        if select.from.iter().any(|it| matches!(it.relation, ast::TableFactor::NestedJoin { .. })) {
            self.refuse_anew(joins())?;
        }
        draft.refusals.into_iter().try_for_each(|it| self.refuse_anew(it))?;
        *query.body = ast::SetExpr::Select(select);
        let (mut items, condition) = self.query(&query)?;
        let values = items.split_off(items.len() - count);

        let table = match &condition {
            Condition::All(parts)
                if let (false, Some(&Condition::Present(id, _))) = (has_join, parts.first()) =>
            {
                self.sources.table(id).map(|table| (id, table))
            }
            _ => None,
        };
        let (id, table) = table.ok_or_else(joins)?;
        if table.pattern.is_wildcard() {
            let fix = "give each table a query of its own";
            return Err(problem("rows of several tables cannot be ranked or counted together", fix));
        }
        let value = |nth: &usize| match &values[*nth].kind {
            ItemKind::Value { value, .. } => value.clone(),
            ItemKind::AllOf(_) => unreachable!("it was added as a value"),
        };
        for (nth, item) in values.iter().enumerate() {
            if value(&nth).any_leaf(|term| !matches!(term, Term::Field(of, _) if *of == id))
                || value(&nth).reads_clock()
            {
                let message = "rows can be grouped, sorted and counted only by their own columns";
                return Err(Problem::new(
                    item.span.clone(),
                    message,
                    "compare with parameters and `now()` in WHERE",
                ));
            }
        }
        let grouping = Grouping { by: draft.by, keeps }.map(|it| it.map_leaves(&mut |nth| value(nth)));
        Ok((items, condition, Some(Grouped { grouping, span })))
    }

    fn take_clause(
        &self,
        query: &mut ast::Query,
        select: &mut ast::Select,
        draft: &mut Draft,
    ) -> Checked<(Keeps<usize>, Span)> {
        if let Some(test) = select.qualify.take() {
            return Ok((self.qualify(&test, draft)?, self.sql.span(&test)));
        }
        if let Some(ast::Distinct::On(values)) =
            select.distinct.take_if(|it| matches!(it, ast::Distinct::On(_)))
        {
            for value in &values {
                let value = self.resolved(value, draft, |it| self.output_or_column(it, select))?;
                draft.group_by(value);
            }
            let span = values.first().map_or(self.sql.whole(), |it| self.sql.span(it));
            return Ok((Keeps::First { limit: 1, order: self.order_of(query, select, draft)? }, span));
        }
        if let Some(clause) = query.limit_clause.take() {
            let ast::LimitClause::LimitOffset { limit: Some(limit), offset: None, limit_by } = &clause else {
                let fix = "write `LIMIT 50`; for further pages, subscribe to a range such as a day";
                return Err(self.problem(&clause, "OFFSET is not supported", fix));
            };
            if query.order_by.is_none() || !limit_by.is_empty() {
                return Err(self.problem(limit, "LIMIT needs an order", "write `ORDER BY at DESC LIMIT 50`"));
            }
            let keeps =
                Keeps::First { limit: self.limit(limit, 0)?, order: self.order_of(query, select, draft)? };
            return Ok((keeps, self.sql.span(limit)));
        }
        self.totals(select, draft)
    }

    fn qualify(&self, test: &ast::Expr, draft: &mut Draft) -> Checked<Keeps<usize>> {
        let misfit = || self.problem(test, "QUALIFY can only keep the first rows of each group", QUALIFY);
        let ast::Expr::BinaryOp { left, op, right } = test else { return Err(misfit()) };
        let limit = match op {
            BinaryOperator::LtEq => self.limit(right, 0)?,
            BinaryOperator::Lt => self.limit(right, 1)?,
            BinaryOperator::Eq if self.limit(right, 0)? == 1 => 1,
            _ => return Err(misfit()),
        };
        let ast::Expr::Function(call) = &**left else { return Err(misfit()) };
        let (Some(("row_number", [])), Some(ast::WindowType::WindowSpec(window))) =
            (plain_call(call).as_ref().map(|(name, arguments)| (name.as_str(), *arguments)), &call.over)
        else {
            return Err(misfit());
        };
        let ast::WindowSpec { window_name: None, partition_by, order_by, window_frame: None } = window else {
            return Err(misfit());
        };
        partition_by.iter().for_each(|value| draft.group_by(value.clone()));
        let order = order_by.iter().map(|it| self.order_by(it, it.expr.clone(), draft));
        Ok(Keeps::First { limit, order: order.collect::<Checked<_>>()? })
    }

    /// The constant, less `less`.
    fn limit(&self, value: &ast::Expr, less: u32) -> Checked<u32> {
        let limit =
            number(value).and_then(|it| it.checked_sub(less)).filter(|it| (1..=MAX_KEPT_ROWS).contains(it));
        limit.ok_or_else(|| {
            let fix = "write a number; for several sizes, give each a stream";
            self.problem(value, "the number of rows must be a constant from 1 to 1,000,000", fix)
        })
    }

    /// Takes the query's `ORDER BY`, if it has one.
    fn order_of(
        &self,
        query: &mut ast::Query,
        select: &ast::Select,
        draft: &mut Draft,
    ) -> Checked<Vec<OrderBy<usize>>> {
        match query.order_by.take() {
            None => Ok(Vec::new()),
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(all), interpolate: None }) => all
                .iter()
                .map(|it| {
                    let value = self.resolved(&it.expr, draft, |it| self.output_or_column(it, select))?;
                    self.order_by(it, value, draft)
                })
                .collect(),
            Some(other) => Err(self.problem(&other, "this order is not supported", "list the columns")),
        }
    }

    fn order_by(
        &self,
        written: &ast::OrderByExpr,
        value: ast::Expr,
        draft: &mut Draft,
    ) -> Checked<OrderBy<usize>> {
        let is_descending = match (&written.options.sort, &written.with_fill) {
            (None | Some(ast::OrderBySort::Asc), None) => false,
            (Some(ast::OrderBySort::Desc), None) => true,
            _ => return Err(self.problem(written, "this order is not supported", "write ASC or DESC")),
        };
        Ok(OrderBy { value: draft.value(value), is_descending, nulls_first: written.options.nulls_first })
    }

    /// What `resolve` makes of a value. The sources look inside parentheses for a name or a position, and earlier releases did not.
    fn resolved(
        &self,
        value: &ast::Expr,
        draft: &mut Draft,
        resolve: impl Fn(&ast::Expr) -> Checked<ast::Expr>,
    ) -> Checked<ast::Expr> {
        let mut bare = value;
        while let ast::Expr::Nested(inner) = bare {
            bare = inner;
        }
        if bare != value && resolve(bare).ok().as_ref() != Some(bare) {
            let message = "the source takes this for a selected value, in spite of the parentheses";
            draft.refusals.push(self.problem(value, message, format!("write `{bare}`")));
        }
        resolve(value)
    }

    /// In `ORDER BY` and `DISTINCT ON`, a bare name is that of a selected value before it is that of a column.
    fn output_or_column(&self, value: &ast::Expr, select: &ast::Select) -> Checked<ast::Expr> {
        let named = select.projection.iter().rev().find_map(|item| match (item, value) {
            (ast::SelectItem::ExprWithAlias { expr, alias }, ast::Expr::Identifier(name)) => {
                (sql::name(alias) == sql::name(name)).then_some(expr)
            }
            _ => None,
        });
        named.map_or_else(|| self.by_position(value, select), |it| Ok(it.clone()))
    }

    /// A number stands for the selected value at that position.
    fn by_position(&self, value: &ast::Expr, select: &ast::Select) -> Checked<ast::Expr> {
        let Some(position) = number(value) else { return Ok(value.clone()) };
        let mut selected = select.projection.iter().map_while(selected_value);
        let found = position.checked_sub(1).and_then(|nth| selected.nth(nth as usize));
        found
            .cloned()
            .ok_or_else(|| self.problem(value, "no value has this position before a `*`", "name the column"))
    }

    /// Leaves each total's argument in its place in the `SELECT` list, or 1 for a count, since those have the types of the totals.
    fn totals(&self, select: &mut ast::Select, draft: &mut Draft) -> Checked<(Keeps<usize>, Span)> {
        let clause =
            std::mem::replace(&mut select.group_by, ast::GroupByExpr::Expressions(Vec::new(), Vec::new()));
        let (ast::GroupByExpr::Expressions(by, modifiers), span) = (&clause, self.sql.span(&clause)) else {
            return Err(self.problem(&clause, "GROUP BY ALL is not supported", "list the columns"));
        };
        if by.is_empty() || !modifiers.is_empty() {
            let fix =
                "group by what WHERE compares, as in `SELECT owner AS id, count(*) AS n … GROUP BY owner`";
            return Err(Problem::new(span, "totals need a plain GROUP BY", fix));
        }
        for value in by {
            let value = self.resolved(value, draft, |it| self.by_position(it, select))?;
            draft.group_by(value);
        }
        let mut totals = Vec::new();
        for item in &mut select.projection {
            let Some((aggregate, call)) = selected_value(item).and_then(as_aggregate) else { continue };
            let one = || ast::Expr::value(ast::Value::Number("1".into(), false));
            let argument = match (plain_call(call).filter(|_| call.over.is_none()), aggregate) {
                (Some((_, [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value))])), _) => {
                    value.clone()
                }
                (
                    Some((_, [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)])),
                    Aggregate::Count,
                ) => one(),
                _ => {
                    let fix = "write `count(*)` or `sum(value)`; for some of the rows, `count(CASE WHEN … THEN 1 END)`";
                    return Err(self.problem(
                        call,
                        "a total takes one value, with no DISTINCT, FILTER or OVER",
                        fix,
                    ));
                }
            };
            let alias = match &*item {
                ast::SelectItem::ExprWithAlias { alias, .. } => alias.clone(),
                _ => ast::Ident::with_span(ast::Spanned::span(call), aggregate.name()),
            };
            totals.push(Total { name: sql::name(&alias), aggregate, value: draft.value(argument.clone()) });
            let expr = if aggregate == Aggregate::Count { one() } else { argument };
            *item = ast::SelectItem::ExprWithAlias { expr, alias };
        }
        if totals.len() > MAX_TOTALS {
            return Err(Problem::new(
                span,
                "a query can have 32 totals at most",
                "divide them among several queries",
            ));
        }
        Ok((Keeps::Totals(totals), span))
    }
}

fn is_grouped(query: &ast::Query, select: &ast::Select) -> bool {
    select.qualify.is_some()
        || matches!(select.distinct, Some(ast::Distinct::On(_)))
        || query.limit_clause.is_some()
        || select.group_by != ast::GroupByExpr::Expressions(Vec::new(), Vec::new())
        || select.projection.iter().filter_map(selected_value).any(|it| as_aggregate(it).is_some())
}

fn selected_value(item: &ast::SelectItem) -> Option<&ast::Expr> {
    match item {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

fn as_aggregate(value: &ast::Expr) -> Option<(Aggregate, &ast::Function)> {
    let ast::Expr::Function(call) = value else { return None };
    Some((Aggregate::named(&name_of(call)?)?, call))
}

fn name_of(call: &ast::Function) -> Option<String> {
    if let [name] = &call.name.0[..] { name.as_ident().map(sql::name) } else { None }
}

/// The name and the arguments of a call that has nothing else, but perhaps `OVER`.
fn plain_call(call: &ast::Function) -> Option<(String, &[ast::FunctionArg])> {
    match call {
        ast::Function {
            name: _,
            over: _,
            uses_odbc_syntax: false,
            parameters: ast::FunctionArguments::None,
            within_group,
            filter: None,
            null_treatment: None,
            args:
                ast::FunctionArguments::List(ast::FunctionArgumentList {
                    duplicate_treatment: None,
                    args,
                    clauses,
                }),
        } if within_group.is_empty() && clauses.is_empty() => Some((name_of(call)?, args)),
        _ => None,
    }
}

fn number(value: &ast::Expr) -> Option<u32> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = value else {
        return None;
    };
    digits.parse().ok()
}
