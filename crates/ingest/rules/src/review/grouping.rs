//! Refuses a group, an order or a total that could not be kept exactly, given the table's key and its columns' types.

use super::flaws::Judge;
use super::types::{Sql, Typed, Typing};
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function, Polarity, as_text};
use crate::groups::{Aggregate, Misfit, check_equality, check_order, check_total};
use crate::parse::grouping::Grouped;
use crate::parse::query::{Query, Scalar};
use crate::typing::{Purpose, Type};

/// Postgres gives a quotient at least 16 digits, so a divisor that adds no more than these is exact for most dividends.
const MAX_PLACES: u32 = 10;

pub fn check(query: &Query, typing: &Typing, report: &mut Report) {
    let Some(Grouped { grouping, span }) = &query.grouping else { return };
    let has_source_matches = report.has_source_matches();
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
        // Earlier releases took a constant for exact, and so accepted a sum that only a constant makes one of reals.
        let was_exact = !has_source_matches
            && total.aggregate == Aggregate::Sum
            && is_real_by_a_constant(&typing.of(&total.value));
        check(&total.value, &|of| {
            if was_exact { Ok(()) } else { check_total(total.aggregate, of, query.options) }
        });
    }
    let extremes =
        grouping.totals().iter().filter(|it| matches!(it.aggregate, Aggregate::Min | Aggregate::Max));
    let mut sorted = grouping.order().iter().map(|it| &it.value).chain(extremes.map(|it| &it.value));
    if sorted.any(|it| typing.of(it).is_sorted_by_the_session()) {
        let message = "MySQL sorts this text by the collation of the session, which is not known";
        report.error(Problem::new(span.clone(), message, "to sort by its bytes, put it in `hex(…)`"));
    }
    if report.has_source_matches() && grouping.by.iter().any(|it| typing.of(it).is_grouped_by_the_session()) {
        let message = "MySQL groups this text by the collation of the session, which is not known";
        report.error(Problem::new(span.clone(), message, "to group by its bytes, put it in `hex(…)`"));
    }
    let mut sums = grouping.totals().iter().filter(|it| it.aggregate == Aggregate::Sum);
    if sums.any(|it| has_an_endless_quotient(&typing.of(&it.value))) {
        let message = "the source rounds each quotient of this sum to a number of digits of its own";
        let fix = "add up the dividends and divide on the device, or write `sum(round(a / b, 6))`";
        report.error(Problem::new(span.clone(), message, fix));
    }
    let source = query.condition.first_required(&|id| query.sources.table(id).is_some());
    for table in source.into_iter().flat_map(|id| typing.tables(id)).filter(|it| it.key.is_empty()) {
        let message =
            format!("{}.{} has no key, so its rows cannot be ranked or counted", table.schema, table.name);
        report.error(Problem::new(span.clone(), message, "give the table a primary key"));
    }
}

fn is_real_by_a_constant(value: &Typed) -> bool {
    let is_real = |it: &&Typed| matches!(it.of.sql, Sql::Single | Sql::Real);
    let mut reals = value.arguments.iter().filter(is_real).peekable();
    is_real(&value)
        && (value.expr.as_literal().is_some() || reals.peek().is_some() && reals.all(is_real_by_a_constant))
}

/// Whether an exact number is made of a quotient whose digits may never end, and is not rounded.
fn has_an_endless_quotient(value: &Typed) -> bool {
    let ends = |divisor: &Typed| {
        let text = divisor.expr.as_literal().and_then(|it| as_text(it.borrowed()));
        let digits = text.and_then(|it| it.replace(['-', '.'], "").parse::<u64>().ok());
        digits.is_some_and(|it| 10u128.pow(MAX_PLACES).is_multiple_of(it.into()))
    };
    value.of.sql == Sql::Decimal
        && value.function().is_some_and(|function| {
            function == Function::Divide && !ends(&value.arguments[1])
                || !function.rounds() && value.arguments.iter().any(has_an_endless_quotient)
        })
}
