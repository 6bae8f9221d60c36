//! The forms in which Supabase's policies read a token.

use sqlparser::ast::{self, BinaryOperator as Operator, Expr as Sql};

use super::lower::Lowerer;
use super::query::Scalar;
use super::sql;
use crate::diagnostic::report::Checked;
use crate::expr::{Expr, Function};
use crate::typing::member_text;

impl Lowerer<'_, '_, '_> {
    /// `None` unless `expr` is such a form.
    pub fn supabase_syntax(&mut self, expr: &Sql) -> Checked<Option<Scalar>> {
        if let Some(value) = lone_value(expr) {
            return self.scalar(value).map(Some);
        }
        match expr {
            // It gives text, whatever the claim's type.
            Sql::BinaryOp { left, op: Operator::LongArrow, right } if is_in_the_token(left) => {
                let (json, key) = (self.scalar(left)?, self.scalar(right)?);
                let claim = self.build(self.json_value(), [json, key])?;
                Ok(Some(match claim.is_subject() {
                    true => claim,
                    false => Expr::Call(Function::CastText, vec![member_text(claim)]),
                }))
            }
            _ => without_cast_of_key(expr)
                .filter(|it| is_in_the_token(it))
                .map(|it| self.scalar(it))
                .transpose(),
        }
    }
}

/// The value of `(SELECT value)`, which has Postgres compute it only once.
fn lone_value(expr: &Sql) -> Option<&Sql> {
    let Sql::Subquery(query) = expr else { return None };
    let ast::SetExpr::Select(select) = &*query.body else { return None };
    let [item @ (ast::SelectItem::UnnamedExpr(value) | ast::SelectItem::ExprWithAlias { expr: value, .. })] =
        &select.projection[..]
    else {
        return None;
    };
    // Any other clause would show in its text.
    (select.from.is_empty() && query.to_string() == format!("SELECT {item}")).then_some(value)
}

/// Postgres prints a policy with `-> 'key'::text`. There the cast belongs to the key, and here it would to the member.
fn without_cast_of_key(expr: &Sql) -> Option<&Sql> {
    match expr {
        Sql::Cast { kind: ast::CastKind::DoubleColon, expr, data_type: ast::DataType::Text, .. } => {
            matches!(**expr, Sql::BinaryOp { op: Operator::Arrow, .. }).then_some(expr)
        }
        _ => None,
    }
}

/// Whether it is `auth.jwt()`, or JSON within that.
fn is_in_the_token(expr: &Sql) -> bool {
    match expr {
        Sql::Nested(inner) | Sql::BinaryOp { left: inner, op: Operator::Arrow, .. } => is_in_the_token(inner),
        Sql::Function(call) => {
            let names = call.name.0.iter().filter_map(|it| it.as_ident().map(sql::name));
            names.eq(["auth", "jwt"])
        }
        _ => lone_value(expr).or_else(|| without_cast_of_key(expr)).is_some_and(is_in_the_token),
    }
}
