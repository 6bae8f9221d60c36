//! Masks: values that a query sends in place of a column which its `*` would, as in `SELECT *, '***' AS ssn`.

use std::collections::BTreeSet;

use bucketsync_model::Value;
use serde::{Deserialize, Serialize};

use super::Definition;
use super::selection::{Member, Selection, Shape, mask};
use crate::expr::{Expr, Function};
use crate::leaves::{Field, TablePattern, fits};

/// A named value beside `*`, which replaces the table's column of that name if there is one.
#[derive(Clone, Copy, Debug)]
pub struct Mask<'a> {
    pub tables: &'a TablePattern,
    pub name: &'a str,
    pub kind: MaskKind,
}

/// What a value says of its purpose, for a table that has no column of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MaskKind {
    /// It is of use only as a mask: NULL, a text such as `***` or `hidden`, or a value that is made from the column itself.
    Certain,
    /// Any other constant.
    Possible,
    /// It is made from other columns.
    Computed,
    /// The column as text, which hides nothing of it.
    Cast,
}

/// The same for every query that masks one name in the same tables, in any config.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskId {
    pub schema: String,
    pub table: String,
    pub name: String,
}

/// The only columns of one table that `*` gives beside a mask, besides `id` and those that the query names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StarLimit {
    pub mask: MaskId,
    pub columns: BTreeSet<String>,
}

/// What a query does with a column that it does not name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NewColumns {
    Sent,
    /// It has a mask beside `*`.
    MaybeMasked,
    LeftOut,
}

impl Mask<'_> {
    pub fn id(&self) -> MaskId {
        MaskId {
            schema: self.tables.schema.clone(),
            table: self.tables.table.clone(),
            name: self.name.into(),
        }
    }
}

impl MaskId {
    pub fn matches(&self, schema: &str, table: &str) -> bool {
        fits(&self.schema, schema) && fits(&self.table, table)
    }
}

impl StarLimit {
    /// Whether it keeps this column from the `*` of a query.
    pub(crate) fn hides(&self, tables: &TablePattern, members: &[Member], column: &str) -> bool {
        (&self.mask.schema, &self.mask.table) == (&tables.schema, &tables.table)
            && column != "id"
            && !self.columns.contains(column)
            && !members.iter().any(|it| matches!(it, Member::Named(name, _) if name == column))
            // `tax_id AS ssn` sends the column as it is in any case.
            && mask(members, &self.mask.name).is_some_and(|value| !is_column(value, column))
    }
}

impl Definition {
    /// The table of each query that syncs rows, with what the query makes of a column that the table may yet gain.
    pub fn new_columns(&self) -> impl Iterator<Item = (&TablePattern, NewColumns)> {
        self.selections.iter().filter_map(|Selection { table, shape, .. }| {
            let Shape::Object { members, .. } = shape else { return None };
            let is_mask = |it: &Member| matches!(it, Member::Named(name, _) if mask(members, name).is_some());
            let fate = match members.iter().all(|it| matches!(it, Member::Named(..))) {
                true => NewColumns::LeftOut,
                false if members.iter().any(is_mask) => NewColumns::MaybeMasked,
                false => NewColumns::Sent,
            };
            Some((table, fate))
        })
    }

    /// The table of each query that syncs rows, with the columns that the query names and sends as they are.
    pub fn listed_columns(&self) -> impl Iterator<Item = (&TablePattern, BTreeSet<&str>)> {
        self.selections.iter().filter_map(|Selection { table, shape, .. }| {
            let Shape::Object { members, .. } = shape else { return None };
            let plain = members.iter().filter_map(|member| match member {
                Member::Named(_, Expr::Leaf(Field::Column(name))) => Some(name.as_str()),
                _ => None,
            });
            Some((table, plain.collect()))
        })
    }

    pub fn masks(&self) -> impl Iterator<Item = Mask<'_>> {
        self.selections.iter().filter(|it| !it.table.tag.is_foreign).flat_map(
            |Selection { table, shape, .. }| {
                let members = if let Shape::Object { members, .. } = shape { &members[..] } else { &[] };
                members.iter().filter_map(move |member| {
                    let Member::Named(name, _) = member else { return None };
                    Some(Mask { tables: table, name, kind: kind_of(name, mask(members, name)?) })
                })
            },
        )
    }
}

pub(crate) fn kind_of(name: &str, value: &Expr<Field>) -> MaskKind {
    match value {
        Expr::Call(Function::CastText, cast) if is_column(&cast[0], name) => MaskKind::Cast,
        _ if value.any_leaf(|it| matches!(it, Field::Column(column) if column == name)) => MaskKind::Certain,
        _ if name == "id" || value.any_leaf(|_| true) => MaskKind::Computed,
        _ if is_blank(value) => MaskKind::Certain,
        _ => MaskKind::Possible,
    }
}

/// They say of a value that it is withheld. `private` and `secret` are not among them, since they can be a row's kind.
const HIDING_WORDS: [&str; 9] = [
    "hidden",
    "masked",
    "redacted",
    "withheld",
    "censored",
    "omitted",
    "anonymous",
    "anonymized",
    "anonymised",
];

fn is_blank(constant: &Expr<Field>) -> bool {
    match (constant, constant.as_literal()) {
        (Expr::Call(_, arguments), _) => arguments.iter().all(is_blank),
        (_, Some(Value::Text(text))) => text.split(|it: char| !it.is_alphanumeric()).all(|word| {
            word.chars().all(|it| matches!(it, 'x' | 'X')) && word.len() != 1
                || HIDING_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word))
        }),
        (_, value) => matches!(value, Some(Value::Null)),
    }
}

fn is_column(value: &Expr<Field>, name: &str) -> bool {
    matches!(value, Expr::Leaf(Field::Column(column)) if column == name)
}

/// Whether this one of `count` arguments chooses among the others.
pub(crate) fn is_condition(function: Function, nth: usize, count: usize) -> bool {
    match function {
        Function::Case => nth.is_multiple_of(2) && nth + 1 < count,
        Function::Coalesce => nth + 1 < count,
        Function::Nullif => nth == 1,
        _ => false,
    }
}

/// Finds the columns that decide whether another column's value shows, as `private` does in
/// `iif(private, NULL, body)` and `redacted` does in `ifnull(redacted, body)`.
pub(crate) fn find_masks<'e>(value: &'e Expr<Field>, masks: &mut Vec<&'e str>) {
    let Expr::Call(function, arguments) = value else { return };
    let (mut conditions, mut results) = (Vec::new(), Vec::new());
    for (nth, argument) in arguments.iter().enumerate() {
        find_masks(argument, masks);
        let columns =
            if is_condition(*function, nth, arguments.len()) { &mut conditions } else { &mut results };
        argument.visit_leaves(&mut |field| {
            if let Field::Column(name) = field {
                columns.push(name.as_str());
            }
        });
    }
    masks.extend(conditions.into_iter().filter(|condition| results.iter().any(|result| result != condition)));
}
