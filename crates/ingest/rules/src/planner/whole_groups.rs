//! Checks that whoever gets a part of a group gets all of it. Ingest works out each group once, for all its readers.
//!
//! A value that ties a row to a request must be the same throughout the group. Or else the request must have just one of it, as with
//! `owner = auth.user_id()`. Then the rows that `WHERE` leaves of the group are in one bucket, and are a group of their own.

use std::collections::HashSet;

use super::cut::Part;
use crate::diagnostic::report::{Checked, Problem};
use crate::groups::without_hex;
use crate::parse::grouping::Grouped;
use crate::parse::query::{ItemKind, Query, Scalar, SourceId};

/// What one branch of a query picks from within a group.
#[derive(PartialEq)]
pub struct Picked {
    filters: HashSet<Scalar>,
    ties: HashSet<[Scalar; 2]>,
    expansions: Vec<SourceId>,
}

/// `first` is what the query's first branch picks, or `None` if this is that branch.
pub fn check(query: &Query, part: &Part, first: &mut Option<Picked>) -> Checked<()> {
    let Some(Grouped { grouping, span }) = &query.grouping else { return Ok(()) };
    let is_single = |value: &Scalar| !value.any_leaf(|term| term.source().is_some());
    let mut ties = HashSet::new();
    for key in part.keys.iter().filter(|it| !grouping.decides(&it.row)) {
        if !is_single(&key.other.value) {
            let value = part.on_row(&key.row);
            let fix = match grouping.has_totals() {
                true => format!(
                    "add {value} to GROUP BY and to the id, which gives each {value} totals of its own. One total cannot pick its rows \
                     by a subquery; for that, keep the condition in a column of this table"
                ),
                false => format!(
                    "keep the first rows for each {value}, as in `QUALIFY row_number() OVER (PARTITION BY {value} ORDER BY …) <= 50`"
                ),
            };
            let message = "by this condition, one group's rows can be in several of a user's buckets";
            return Err(Problem::new(key.other.span.clone(), message, fix));
        }
        ties.insert([key.row.clone(), key.other.value.clone()]);
    }
    let filters = part.filters.iter().filter(|it| !grouping.decides(it)).cloned().collect();
    let picked = Picked { filters, ties, expansions: part.expansions.clone() };
    if first.as_ref().is_some_and(|first| *first != picked) {
        let fix =
            "give each side of the OR a query of its own, or add the columns that it reads to the group";
        return Err(Problem::new(span.clone(), "the sides of an OR pick different rows of one group", fix));
    }
    *first = Some(picked);
    if grouping.has_totals() { check_row_of_totals(query, part) } else { Ok(()) }
}

/// Each group must give one row, with an id of its own.
fn check_row_of_totals(query: &Query, part: &Part) -> Checked<()> {
    let Some(Grouped { grouping, span }) = &query.grouping else { return Ok(()) };
    let (mut names, mut id) = (HashSet::new(), None);
    for item in &query.items {
        let problem = |message: &str, fix: &str| Err(Problem::new(item.span.clone(), message, fix));
        let ItemKind::Value { name, value, .. } = &item.kind else {
            return problem(
                "a group has no one value for each column",
                "select what it is grouped by, and totals",
            );
        };
        let is_total = grouping.totals().iter().any(|it| it.name == *name);
        if !names.insert(name) {
            return problem("two columns have this name", "rename one with AS");
        } else if !is_total && !grouping.decides(value) {
            let fix = "add it to GROUP BY as it is written here, or put it in `min` or `max`";
            return problem("the rows of a group can differ in this value", fix);
        } else if !is_total && name == "id" {
            id = Some(value);
        }
    }
    let is_single = |value: &Scalar| {
        part.keys
            .iter()
            .any(|key| key.row == *value && !key.other.value.any_leaf(|term| term.source().is_some()))
    };
    let is_in_id = |value: &Scalar| id.is_some_and(|id| id.any_part(&|it| it == value));
    if id.is_none() || !grouping.by.iter().map(without_hex).all(|it| is_in_id(it) || is_single(it)) {
        let fix = "select what the rows are grouped by as the id, as in `channel AS id` or `channel || '.' || day AS id`";
        return Err(Problem::new(span.clone(), "each group needs an id of its own", fix));
    }
    Ok(())
}
