//! Turns `WHERE` and `ON` into a [`Condition`]. This is the only place where a subquery may be tested.

use sqlparser::ast;

use super::lower::Lowerer;
use super::query::{Condition, Form, Item, ItemKind, Test};
use super::sql;
use crate::diagnostic::report::{Checked, Problem};
use crate::dialect::Dialect;
use crate::expr::Function;

impl Lowerer<'_, '_, '_> {
    pub fn condition(&mut self, expr: &ast::Expr) -> Checked<Condition> {
        use ast::BinaryOperator::{And, Eq, Or, PGOverlap};
        let condition = match expr {
            ast::Expr::Nested(inner) => return self.condition(inner),
            ast::Expr::BinaryOp { op: op @ (And | Or), .. } => {
                let parts: Checked<_> =
                    chain(expr, op).into_iter().map(|part| self.condition(part)).collect();
                return parts.map(if *op == And { Condition::All } else { Condition::Any });
            }
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Not, expr } => {
                let outer = std::mem::replace(&mut self.is_under_not, true);
                let inner = self.condition(expr);
                self.is_under_not = outer;
                let mut inner = inner?;
                inner.prepare_negation(self.context.logic);
                Some((inner, true))
            }
            ast::Expr::Exists { subquery, negated } => Some((
                Condition::Subquery { parts: vec![self.query(subquery)?.1], is_membership: false },
                *negated,
            )),
            ast::Expr::In { expr: left, target, negated, global: false } => {
                let subquery = match target {
                    ast::InTarget::Subquery(subquery) => Some(self.query(subquery)?),
                    ast::InTarget::Unnest(right) => match self.subquery(right)? {
                        None if is_truncated(left) && !negated && !self.is_under_not => {
                            Some(self.elements_of(right)?)
                        }
                        subquery => subquery,
                    },
                    ast::InTarget::List(items) if let [right] = &items[..] => self.subquery(right)?,
                    _ => None,
                };
                self.membership(expr, Function::Equal, left, subquery)?.map(|found| (found, *negated))
            }
            ast::Expr::AnyOp { left, compare_op: Eq, right, .. } => {
                let subquery = self.subquery(right)?;
                self.membership(expr, Function::Equal, left, subquery)?.map(|found| (found, false))
            }
            ast::Expr::BinaryOp { left, op: PGOverlap, right } => {
                let (array, subquery) = match self.subquery(right)? {
                    None => (right, self.subquery(left)?),
                    subquery => (left, subquery),
                };
                self.membership(expr, Function::InJson, array, subquery)?.map(|found| (found, false))
            }
            _ => None,
        };
        Ok(match condition {
            Some((condition, true)) => Condition::Not(Box::new(condition)),
            Some((condition, false)) => condition,
            None => {
                self.test_depth = (!self.is_under_not).then_some(self.depth + 1);
                let value = self.scalar(expr);
                self.test_depth = None;
                Condition::Test(Test { value: value?, span: self.sql.span(expr) })
            }
        })
    }

    /// Lowers `expr` if it is a subquery or the name of a `with` entry.
    fn subquery(&mut self, expr: &ast::Expr) -> Checked<Option<(Vec<Item>, Condition)>> {
        match expr {
            ast::Expr::Nested(inner) => self.subquery(inner),
            ast::Expr::Subquery(subquery) => self.query(subquery).map(Some),
            ast::Expr::Identifier(name) if let Some(nth) = self.find_inline(&sql::name(name)) => {
                self.use_inline(nth, false, &self.sql.span(expr)).map(Some)
            }
            ast::Expr::Identifier(name) => {
                let named = self.named_query(&sql::name(name), &self.sql.span(expr))?;
                named.map(|named| self.inline(named)).transpose()
            }
            _ => Ok(None),
        }
    }

    /// As `SELECT value FROM json_each(array)`. Each element is then read as a time, however it is spelt, which `IN` would not do.
    fn elements_of(&mut self, array: &ast::Expr) -> Checked<(Vec<Item>, Condition)> {
        let (span, array) = (self.sql.span(array), self.scalar(array)?);
        let array = self.expandable(array, &span)?;
        let id = self.sources.add_each(array, span.clone());
        let kind = ItemKind::Value {
            name: "value".into(),
            is_named: true,
            value: self.json_each_column(id, "value"),
        };
        Ok((vec![Item { kind, span: span.clone() }], Condition::Present(id, span)))
    }

    /// Some row of `subquery` has a value that stands in the relation `test` to `other`.
    fn membership(
        &mut self,
        whole: &ast::Expr,
        test: Function,
        other: &ast::Expr,
        subquery: Option<(Vec<Item>, Condition)>,
    ) -> Checked<Option<Condition>> {
        let Some((items, condition)) = subquery else { return Ok(None) };
        let span = self.sql.span(whole);
        let Ok([Item { kind: ItemKind::Value { value, .. }, .. }]) = <[Item; 1]>::try_from(items) else {
            return Err(Problem::new(
                span,
                "this subquery must have exactly one column",
                "select the one to compare",
            ));
        };
        self.note(Form::SubqueryColumn, &value, whole)?;
        let other = self.scalar(other)?;
        let is_an_array = test == Function::InJson && self.context.dialect != Dialect::Original;
        let other = if is_an_array { self.searchable(other, false, &span)? } else { other };
        let value = self.call(test, vec![value, other], &span)?;
        let parts = vec![condition, Condition::Test(Test { value, span })];
        Ok(Some(match test {
            Function::Equal => Condition::Subquery { parts, is_membership: true },
            _ => Condition::All(parts),
        }))
    }
}

fn is_truncated(time: &ast::Expr) -> bool {
    matches!(time, ast::Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("date_trunc"))
}

/// The operands of `a op b op c …`, found without recursing down its long left side.
pub fn chain<'q>(mut expr: &'q ast::Expr, operator: &ast::BinaryOperator) -> Vec<&'q ast::Expr> {
    let mut operands = Vec::new();
    while let ast::Expr::BinaryOp { left, op, right } = expr
        && op == operator
    {
        operands.push(&**right);
        expr = left;
    }
    operands.push(expr);
    operands.reverse();
    operands
}
