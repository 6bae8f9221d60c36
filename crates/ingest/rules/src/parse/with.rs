//! `WITH` inside a query. A query that it names is lowered anew at each use, and a recursive one becomes a [`Tree`].

use std::rc::Rc;
use std::sync::Arc;

use sqlparser::ast;

use super::branch::{any_term, branches};
use super::lower::{Lowerer, rename};
use super::query::{Arm, Condition, Item, ItemKind, Source, SourceId, Term, Tree};
use super::sql;
use crate::diagnostic::report::{Checked, Problem, Span};
use crate::expr::Expr;
use crate::leaves::Document;

const MAX_NESTING: usize = 32;
const SHAPE: &str = "write `SELECT … UNION SELECT … FROM table JOIN name ON …`";

type Lowered = (Vec<Item>, Condition);

/// A query that a `WITH` names.
#[derive(Clone)]
pub struct Inline {
    query: Rc<ast::Cte>,
    is_recursive: bool,
    /// How many of the lowerer's inlines and scopes it sees.
    inlines: usize,
    scopes: usize,
    progress: Progress,
}

#[derive(Clone)]
enum Progress {
    Idle,
    /// It is being lowered, and may not be used.
    Busy,
    /// A later side of its `UNION` is being lowered, and may use it once, within this many `SELECT`s.
    Round {
        columns: Rc<[Item]>,
        selects: usize,
    },
}

impl Lowerer<'_, '_, '_> {
    pub fn declare(&mut self, with: &ast::With) -> Checked<()> {
        let first = self.inlines.len();
        for query in &with.cte_tables {
            let ast::Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } = query;
            if from.is_some() || alias.at.is_some() {
                return Err(self.problem(
                    query,
                    "this form of WITH is not supported",
                    "write `name AS (SELECT …)`",
                ));
            }
            if self.find_inline(&sql::name(&alias.name)) >= Some(first) {
                return Err(self.problem(alias, "this WITH has the name twice", "rename one of them"));
            }
            self.inlines.push(Inline {
                query: Rc::new(query.clone()),
                is_recursive: with.recursive,
                inlines: if with.recursive { first + with.cte_tables.len() } else { self.inlines.len() },
                scopes: self.scopes.len(),
                progress: Progress::Idle,
            });
        }
        Ok(())
    }

    pub fn find_inline(&self, name: &str) -> Option<usize> {
        self.inlines.iter().rposition(|it| sql::name(&it.query.alias.name) == name)
    }

    /// Lowers the named query at `span`. Those that use each other can multiply, so each is charged for its text.
    pub fn nested(
        &mut self,
        span: &Span,
        lower: impl FnOnce(&mut Self) -> Checked<Lowered>,
    ) -> Checked<Lowered> {
        if self.nesting == MAX_NESTING {
            return Err(Problem::new(
                span.clone(),
                "named queries use each other more than 32 deep",
                "merge some of them",
            ));
        }
        self.report.spend(self.inlines.len() + self.nesting.min(1) * span.len() / 4, span)?;
        self.nesting += 1;
        let lowered = lower(self);
        self.nesting -= 1;
        lowered
    }

    pub fn use_inline(&mut self, nth: usize, is_in_from: bool, used_at: &Span) -> Checked<Lowered> {
        let Inline { query, is_recursive, inlines, scopes, progress } = self.inlines[nth].clone();
        self.inlines[nth].progress = Progress::Busy;
        match progress {
            Progress::Idle => {}
            Progress::Round { columns, selects } if selects == self.selects && is_in_from => {
                return Ok((columns.to_vec(), Condition::All(Vec::new())));
            }
            _ => {
                let message =
                    "a recursive query can use itself only once, in the FROM of a SELECT after its UNION";
                return Err(Problem::new(used_at.clone(), message, SHAPE));
            }
        }
        let (span, unseen) =
            (self.sql.span(&*query), (self.inlines.split_off(inlines), self.scopes.split_off(scopes)));
        let lower = |this: &mut Self, body: &ast::SetExpr| {
            let (first_source, sides) =
                (this.sources.0.len(), if is_recursive { sides_of_union(body) } else { vec![body] });
            let (mut items, condition) = this.body(sides[0])?;
            rename(&mut items, &query.alias.columns, &span)?;
            match &sides[1..] {
                [] => Ok((items, condition)),
                later => this.tree(nth, first_source, (items, condition), later, &span),
            }
        };
        let lowered = self.nested(&span, |this| this.within(&query.query, lower))?;
        self.inlines.extend(unseen.0);
        self.scopes.extend(unseen.1);
        self.inlines[nth].progress = Progress::Idle;
        Ok(lowered)
    }

    /// The tree's own sources are those from `first_source` on.
    fn tree(
        &mut self,
        nth: usize,
        first_source: SourceId,
        first: Lowered,
        later: &[&ast::SetExpr],
        span: &Span,
    ) -> Checked<Lowered> {
        let mut tree =
            Tree { seeds: self.arms(&first, first.0.len(), span)?, span: span.clone(), ..Tree::default() };
        let (id, (mut columns, _)) = (self.sources.0.len(), first);
        self.sources.0.push(Source::Tree(Arc::default()));
        for (column, item) in columns.iter_mut().enumerate() {
            if let ItemKind::Value { value, .. } = &mut item.kind {
                *value = Expr::Leaf(Term::Cell(id, column));
            }
        }
        for side in later {
            self.inlines[nth].progress =
                Progress::Round { columns: columns[..].into(), selects: self.selects + 1 };
            let lowered = self.body(side)?;
            let is_round = matches!(self.inlines[nth].progress, Progress::Busy);
            let arms = self.arms(&lowered, columns.len(), &self.sql.span(*side))?;
            if is_round { &mut tree.rounds } else { &mut tree.seeds }.extend(arms);
        }

        let (sources, is_outer) =
            (&self.sources, |term: &Term| term.source().is_some_and(|id| id < first_source));
        if tree.arms().any(|arm| {
            any_term(&arm.branch, sources, &is_outer) || arm.values.iter().any(|it| it.any_leaf(is_outer))
        }) {
            let fix = "start it from the user's grants and walk towards the rows, as in `unit IN (WITH RECURSIVE … SELECT …)`";
            return Err(Problem::new(
                span.clone(),
                "a recursive query cannot read a row of the query around it",
                fix,
            ));
        }
        let weight = |Arm { branch, values }: &Arm| {
            sources.0.len()
                + branch.weight()
                + branch.inner_weight(sources)
                + values.iter().map(Expr::weight).sum::<usize>()
        };
        let is_claim = |term: &Term| *term == Term::Document(Document::Claims);
        let gives_claims = |id| {
            sources.array(id).is_some_and(|it| it.any_leaf(is_claim))
                || sources.tree(id).is_some_and(|it| it.has_claims)
        };
        let has_claims = tree
            .arms()
            .flat_map(|arm| &arm.values)
            .any(|it| it.any_leaf(|term| is_claim(term) || term.source().is_some_and(gives_claims)));
        tree.has_claims = has_claims;
        tree.weight = tree.arms().map(weight).sum();
        tree.nesting = tree.arms().map(|arm| arm.branch.nesting(sources)).max().unwrap_or(0);
        self.sources.0[id] = Source::Tree(Arc::new(tree));
        Ok((columns, Condition::Present(id, span.clone())))
    }

    fn arms(&mut self, (items, condition): &Lowered, width: usize, span: &Span) -> Checked<Vec<Arm>> {
        let values = items.iter().map(|item| match &item.kind {
            ItemKind::Value { value, .. } => Ok(value.clone()),
            ItemKind::AllOf(_) => Err(Problem::new(
                item.span.clone(),
                "a recursive query cannot select `*`",
                "name the columns that it needs",
            )),
        });
        let mut values = values.collect::<Checked<Vec<_>>>()?;
        values.iter_mut().try_for_each(|it| self.context.logic.settle(it, false, span, self.report))?;
        if values.len() != width {
            return Err(Problem::new(
                span.clone(),
                "the sides of this UNION differ in their number of columns",
                format!("select {width} on each"),
            ));
        }
        let branches = branches(condition, span, self.context.logic, &mut self.sources, self.report)?;
        self.report.spend(branches.len() * items.iter().map(Item::weight).sum::<usize>(), span)?;
        Ok(branches.into_iter().map(|branch| Arm { branch, values: values.clone() }).collect())
    }
}

/// Only the set of rows matters, so `UNION ALL` is taken for `UNION`.
fn sides_of_union(mut body: &ast::SetExpr) -> Vec<&ast::SetExpr> {
    use ast::SetQuantifier::{All, Distinct, None};
    let mut sides = Vec::new();
    while let ast::SetExpr::SetOperation {
        op: ast::SetOperator::Union,
        set_quantifier: All | Distinct | None,
        left,
        right,
    } = body
    {
        sides.push(&**right);
        body = left;
    }
    sides.push(body);
    sides.reverse();
    sides
}
