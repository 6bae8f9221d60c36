//! Refuses a group, an order or a total that could not be kept exactly, given the table's key and its columns' types.

use super::flaws::Judge;
use super::types::Typing;
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Polarity};
use crate::groups::{Misfit, check_equality, check_order, check_total};
use crate::parse::grouping::Grouped;
use crate::parse::query::{Query, Scalar};
use crate::typing::{Purpose, Type};

pub fn check(query: &Query, typing: &Typing, report: &mut Report) {
    let Some(Grouped { grouping, span }) = &query.grouping else { return };
    let mut check = |value: &Scalar, test: &dyn Fn(&Type) -> Result<(), Misfit>| {
        let typed = typing.of(value);
        Judge { query, report }.check(&typed, Purpose::Value, Polarity::Either, span);
        if let Err((what, fix)) = test(&typed.of) {
            let subject = match (value, typed.of.column) {
                (Expr::Leaf(_), Some(column)) => format!("`{}`, of type {},", column.name, column.type_name),
                _ => "a value that rows are grouped, sorted or counted by".into(),
            };
            report.error(Problem::new(span.clone(), format!("{subject} {what}"), fix));
        }
    };
    grouping.by.iter().for_each(|value| check(value, &|of| check_equality(of, query.options)));
    grouping.order().iter().for_each(|it| check(&it.value, &|of| check_order(of, query.options)));
    for total in grouping.totals() {
        check(&total.value, &|of| check_total(total.aggregate, of, query.options));
    }
    let source = query.condition.first_required(&|id| query.sources.table(id).is_some());
    for table in source.into_iter().flat_map(|id| typing.tables(id)).filter(|it| it.key.is_empty()) {
        let message =
            format!("{}.{} has no key, so its rows cannot be ranked or counted", table.schema, table.name);
        report.error(Problem::new(span.clone(), message, "give the table a primary key"));
    }
}
