//! Fits the equalities that take rows away, such as `o.org != auth.parameter('org')`, to a SQL source's members and to MySQL.

use super::members::is_member;
use crate::expr::{Expr, Function as F, Looseness};
use crate::leaves::Field;
use crate::plan::selection::Selection;
use crate::plan::{Plan, Slot, Step};
use crate::source_types::SourceTable;
use crate::typing::{Database, Type};

impl Plan {
    /// Whether a denial or such an equality can meet a number or a member that this query has from MySQL.
    pub(super) fn should_compare_as_mysql(&self, selection: &Selection, tables: &[SourceTable]) -> bool {
        let is_converted = |table: &SourceTable| {
            let database = Database::of(table.columns.iter().map(|it| (&it.class, it.modifier)));
            let is_number = |value: &Expr<Field>| match value {
                Expr::Leaf(Field::Column(name)) => {
                    table.column(name).is_some_and(|it| Type::of_column(it, database).sql.is_number())
                }
                Expr::Call(function, _) => function.gives_number() || function.is_test(),
                _ => false,
            };
            let mut matched = selection.keys.iter().chain(selection.results());
            database == Database::MySql
                && (matched.any(|it| it.any_part(&is_number)) || selection.results().iter().any(is_member))
        };
        let mut on_routes = self.routed().flat_map(|it| &it.grants).flat_map(|it| it.route.values());
        tables.iter().filter(|it| selection.table.reads(it)).any(is_converted)
            && (selection.denies || on_routes.any(|it| it.calls(F::Loosely)))
    }

    pub(super) fn fit_loose_tests(&mut self) {
        // For each definition, which of its results are members.
        let members = Vec::from_iter(self.definitions.iter().map(|definition| {
            let of_sql = definition.selections.first().filter(|it| !self.reads_documents(it));
            Vec::from_iter(of_sql.into_iter().flat_map(Selection::results).map(is_member))
        }));
        let is_mysql = self.fit.compares_as_mysql;
        self.change_routes(|route| {
            let results = Vec::from_iter(route.steps.iter().map(|step| match step {
                Step::Lookup { definition, .. } => &members[*definition][..],
                _ => &[],
            }));
            let is_member = |value: &Expr<Slot>| {
                matches!(*value, Expr::Leaf(Slot::Produced { step, column }) if results[step].get(column) == Some(&true))
            };
            route.own_values().for_each(|it| fit(it, is_mysql, &is_member));
        });
    }
}

fn fit(value: &mut Expr<Slot>, is_mysql: bool, is_member: &impl Fn(&Expr<Slot>) -> bool) {
    let Expr::Call(function, arguments) = value else { return };
    arguments.iter_mut().for_each(|it| fit(it, is_mysql, is_member));
    let (F::Loosely, [Expr::Call(_, sides), of_first, of_others, ..]) = (function, &mut arguments[..]) else {
        return;
    };
    let (first, others) = sides.split_at_mut(1);
    for (flag, sides) in [(of_first, first), (of_others, others)] {
        let looseness = match (sides.iter().any(is_member), Looseness::of(flag), is_mysql) {
            (true, _, true) => Looseness::MemberOfMySql,
            (true, _, false) => Looseness::Untyped,
            (false, Looseness::Untyped, true) => Looseness::RequestToMySql,
            (false, unchanged, _) => unchanged,
        };
        *flag = Expr::integer(looseness as i64);
        // A denial's row is also filed under its member's number, which the claim "true" or "07" must not match.
        for member in sides.iter_mut().filter(|it| is_member(it)) {
            *member = Expr::Call(F::CastText, vec![member.clone()]);
        }
    }
}
