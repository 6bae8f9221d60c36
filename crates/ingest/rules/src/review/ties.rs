//! Names the joins that give other rows on PowerSync Service 1.25. A tie is an equality between a row and a request,
//! a bucket parameter or another row.

use std::collections::{HashMap, HashSet};

use super::super::dialect::Dialect;
use super::differences::{CHECK, Difference};
use super::types::{BLOB, INTEGER, NULL, NUMBER, Sql, Typed, Typing};
use crate::diagnostic::report::Report;
use crate::expr::{Expr, Function};
use crate::parse::branch::Branch;
use crate::parse::lower::Language;
use crate::parse::query::{Dependency, Query, Scalar, Term};

pub fn check(query: &Query, branch: &Branch, typing: &Typing, report: &mut Report) {
    let sources = &query.sources;
    // What each side has been equated with so far.
    let mut earlier: HashMap<&Scalar, Vec<&Scalar>> = HashMap::new();
    // In a parameter query, PowerSync takes a bare input for one more comparison.
    for test in branch.tests.iter().filter(|_| query.language == Language::Parameters) {
        earlier.entry(&test.value).or_default().push(&test.value);
    }
    for test in &branch.tests {
        let Expr::Call(Function::Equal, sides) = &test.value else { continue };
        if sources.is_local(&test.value) && !test.value.any_leaf(|term| matches!(term, Term::Parameter(_))) {
            continue;
        }
        let [a, b] = [&sides[0], &sides[1]].map(|side| typing.of(side));
        for (side, other) in [(&a, &b), (&b, &a)] {
            let repeats = earlier.entry(side.expr).or_default();
            let repeated = repeats.first().map(|first| typing.of(first));
            if let Some((there, fix)) = tie(query, side, other, repeated.as_ref()) {
                report.differs(&test.span, there, fix);
            }
            repeats.push(other.expr);
        }
    }

    let expanded = branch.sources.iter().filter_map(|&id| Some((sources.array(id)?, sources.span(id))));
    let searched = branch
        .tests
        .iter()
        .flat_map(|test| searched_arrays(&test.value).into_iter().map(|array| (array, test.span.clone())));
    let mut arrays = HashSet::new();
    for (array, span) in expanded.chain(searched).filter(|_| query.dialect.is_edition_3()) {
        if !arrays.insert(array) {
            let there = "it takes two tests of one array for tests of the same element";
            report.differs(&span, there, "check that these rows are meant to sync");
        }
    }
    let wildcard = sources
        .0
        .iter()
        .enumerate()
        .find_map(|(id, _)| sources.table(id).filter(|it| it.pattern.is_wildcard()));
    if let Some(table) = wildcard.filter(|_| !branch.tests.is_empty())
        && (query.dialect, query.language) == (Dialect::Classic, Language::Stream)
    {
        let there = "in edition 2, a stream's conditions read every column of a wildcard table as NULL";
        report.differs(&table.pattern.place.bytes, there, "use edition 3");
    }
}

/// The arrays that `IN` and `&&` look in, where the whole test can need all of them to match.
fn searched_arrays(test: &Scalar) -> Vec<&Scalar> {
    use Function as F;
    match test {
        Expr::Call(F::InJson, sides) => vec![&sides[1]],
        Expr::Call(F::Overlaps, sides) => sides.iter().collect(),
        Expr::Call(F::And | F::SqlAnd, parts) => parts.iter().flat_map(searched_arrays).collect(),
        Expr::Call(F::Or | F::SqlOr, parts) => {
            // An array counts as often as the side that has it most.
            let mut most = HashMap::new();
            for part in parts {
                let mut counts = HashMap::new();
                searched_arrays(part).into_iter().for_each(|array| *counts.entry(array).or_insert(0) += 1);
                for (array, count) in counts {
                    most.entry(array).and_modify(|it: &mut usize| *it = count.max(*it)).or_insert(count);
                }
            }
            most.into_iter().flat_map(|(array, count)| std::iter::repeat_n(array, count)).collect()
        }
        _ => Vec::new(),
    }
}

/// `repeated` is something else that `side` must equal too.
fn tie(query: &Query, side: &Typed, other: &Typed, repeated: Option<&Typed>) -> Option<Difference> {
    let is_of_a_row = |typed: &Typed| query.sources.sole_table(&query.sources.owners(typed.expr)).is_some();
    let is_element = |typed: &Typed| matches!(typed.expr, Expr::Leaf(Term::Element(_)));
    let is_of_the_request = query.sources.owners(side.expr).contains(&Dependency::Request);
    if side.of.may_be(BLOB) {
        return Some(("it cannot join on a blob, and syncs nothing", "put both sides in `hex(…)`"));
    }
    if query.dialect.is_edition_3() {
        let mixes_numbers = |first: &Typed| {
            [first, other].iter().all(|it| it.of.may_be(NUMBER))
                && (first.of.is_double != other.of.is_double
                    || is_element(first) && is_element(other)
                    || first.of.may_be(INTEGER) != other.of.may_be(INTEGER))
        };
        return (side.of.may_be(NUMBER) && repeated.is_some_and(mixes_numbers)).then_some((
            "a number that must equal both a parameter and another table's column matches nothing",
            "cast the parameter to integer",
        ));
    }
    let both_null = side.of.may_be(NULL) && other.of.may_be(NULL);
    let joins_tables = is_of_a_row(side) && is_of_a_row(other);
    Some(match () {
        _ if is_of_the_request && repeated.is_some() && query.language != Language::Stream => (
            "of two comparisons with one parameter it checks only the last, and syncs more",
            "compare the two columns with each other instead",
        ),
        _ if both_null && (joins_tables || is_element(side) && query.language != Language::Stream) => (
            "it lets a NULL match a NULL, and syncs more",
            "add `IS NOT NULL` to a column, or make it NOT NULL",
        ),
        _ if is_element(side)
            && matches!(side.of.sql, Sql::Untyped(_))
            && side.of.is_known()
            && other.of.may_be(NUMBER)
            && !joins_tables =>
        {
            ("true and false in a JSON array do not equal 1 and 0", CHECK)
        }
        _ => return None,
    })
}
