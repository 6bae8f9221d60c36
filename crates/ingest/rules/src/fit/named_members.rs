//! Has a node read the source's text of a member that it extracts from a row's JSON, as in `acl ->> auth.user_id() = '7'`.

use bucketsync_model::Value;

use crate::expr::json::Extract;
use crate::expr::{Expr, Function as F};
use crate::leaves::Document;
use crate::plan::{Plan, Slot, Step};
use crate::typing::{member_text, with_flag};

impl Plan {
    pub(super) fn read_named_members_as_text(&mut self) {
        let of_sql = Vec::from_iter(
            self.definitions
                .iter()
                .map(|it| it.selections.first().is_some_and(|it| !self.reads_documents(it))),
        );
        let user_id = self.inputs.iter().position(|it| {
            matches!(&it.value, Expr::Call(F::AsKey, key) if key[0].is_member_named(&Document::Claims, "sub"))
        });
        self.change_routes(|route| {
            let rows = Vec::from_iter(
                route
                    .steps
                    .iter()
                    .map(|it| matches!(it, Step::Lookup { definition, .. } if of_sql[*definition])),
            );
            route.own_values().for_each(|it| fit(it, &rows, user_id.map(Slot::Connection)));
        });
    }
}

/// `rows` says which steps produce the rows of a SQL source.
fn is_of_a_row(value: &Expr<Slot>, rows: &[bool]) -> bool {
    let Expr::Call(function, sides) = value else { return false };
    function.extraction().is_some()
        && (matches!(sides[0], Expr::Leaf(Slot::Produced { step, .. }) if rows[step])
            || is_of_a_row(&sides[0], rows))
}

fn fit(value: &mut Expr<Slot>, rows: &[bool], user_id: Option<Slot>) {
    // The user's id is text, which names no element of an array.
    if is_of_a_row(value, rows)
        && let Expr::Call(_, sides) = value
        && user_id.is_some_and(|it| sides[1] == Expr::Leaf(it))
    {
        with_flag(sides, Extract::KEY_ONLY);
    }
    let Expr::Call(function, operands) = value else { return };
    operands.iter_mut().for_each(|it| fit(it, rows, user_id));
    let meets_text = matches!(function, F::Equal | F::NotEqual | F::Is | F::InList)
        && operands.iter().any(|it| matches!(it.as_literal(), Some(Value::Text(_))));
    if meets_text || *function == F::CastText {
        for member in operands.iter_mut().filter(|it| is_of_a_row(it, rows)) {
            *member = member_text(member.clone());
        }
    }
}
