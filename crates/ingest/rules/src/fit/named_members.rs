//! Has a node read the source's text of a member that it extracts from a row's JSON, as in `acl ->> auth.user_id() = '7'`.

use bucketsync_model::Value;

use crate::expr::{Expr, Function as F};
use crate::plan::{Plan, Slot, Step};
use crate::typing::member_text;

impl Plan {
    pub(super) fn read_named_members_as_text(&mut self) {
        let of_sql = Vec::from_iter(
            self.definitions
                .iter()
                .map(|it| it.selections.first().is_some_and(|it| !self.reads_documents(it))),
        );
        self.change_routes(|route| {
            let rows = Vec::from_iter(
                route
                    .steps
                    .iter()
                    .map(|it| matches!(it, Step::Lookup { definition, .. } if of_sql[*definition])),
            );
            route.own_values().for_each(|it| fit(it, &rows));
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

fn fit(value: &mut Expr<Slot>, rows: &[bool]) {
    let Expr::Call(function, operands) = value else { return };
    operands.iter_mut().for_each(|it| fit(it, rows));
    let meets_text = matches!(function, F::Equal | F::NotEqual | F::Is | F::InList)
        && operands.iter().any(|it| matches!(it.as_literal(), Some(Value::Text(_))));
    if meets_text || *function == F::CastText {
        for member in operands.iter_mut().filter(|it| is_of_a_row(it, rows)) {
            *member = member_text(member.clone());
        }
    }
}
