//! What the names of tables and columns suggest about them. A wrong guess costs only speed.

use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::parse::query::{Scalar, Sources, Term};

/// Found in the names of tables that give single things to single users.
const SHARES: [&str; 16] = [
    "share",
    "sharing",
    "acl",
    "access",
    "permission",
    "grant",
    "collaborat",
    "recipient",
    "participant",
    "invit",
    "watch",
    "follow",
    "favo",
    "bookmark",
    "reader",
    "viewer",
];
/// The start of a word for something that has many rows, and of which a user has few.
const GROUPS: [&str; 20] = [
    "crew",
    "team",
    "group",
    "org",
    "tenant",
    "compan",
    "account",
    "workspace",
    "region",
    "site",
    "unit",
    "department",
    "division",
    "branch",
    "depot",
    "district",
    "area",
    "territor",
    "role",
    "project",
];
/// The last word of a column that is often unique.
const REFERENCES: [&str; 10] =
    ["ref", "reference", "serial", "number", "no", "nr", "slug", "sku", "barcode", "tag"];

/// A column, in lower case.
struct Named {
    table: String,
    column: String,
}

impl Named {
    fn of(value: &Scalar, sources: &Sources) -> Option<Self> {
        match value {
            Expr::Leaf(Term::Field(table, Field::Column(column))) => Some(Self {
                table: sources.table(*table).map_or(String::new(), |it| it.pattern.table.to_lowercase()),
                column: column.to_lowercase(),
            }),
            Expr::Call(Function::CastText | Function::CastInteger, operand) => Self::of(&operand[0], sources),
            _ => None,
        }
    }

    /// Whether the table is named by this, or by its plural.
    fn is_table_of(&self, stem: &str) -> bool {
        let table = self.table.replace('_', "");
        !stem.is_empty()
            && (table.strip_prefix(stem).is_some_and(|ending| ["", "s", "es"].contains(&ending))
                || stem.strip_suffix('y').is_some_and(|stem| table.strip_prefix(stem) == Some("ies")))
    }
}

/// Whether it is a column that is named like a table's own key: `id`, or `order_id` or `order_no` in `orders`.
pub fn is_identity(value: &Scalar, sources: &Sources) -> bool {
    Named::of(value, sources).is_some_and(|named| {
        let column = named.column.replace('_', "");
        let mut stems =
            ["id", "uuid", "key", "no", "number", "code"].iter().filter_map(|it| column.strip_suffix(it));
        ["id", "uuid", "guid", "pk"].contains(&&*column) || stems.any(|stem| named.is_table_of(stem))
    })
}

/// Whether a user is likely to have many values of `other`, each for a few rows that have it as `own`. That is so in a table of
/// shares, and for a parent that is found by another column than its key.
pub fn is_of_few_rows(own: &Scalar, other: &Scalar, sources: &Sources) -> bool {
    let Some(other) = Named::of(other, sources) else { return false };
    let names_the_table = |own: Named| {
        let column = own.column.replace('_', "");
        (1..=column.len()).filter_map(|end| column.get(..end)).any(|stem| other.is_table_of(stem))
    };
    let words = Vec::from_iter(other.column.split('_'));
    !words.iter().any(|word| GROUPS.iter().any(|it| word.starts_with(it)))
        && (SHARES.iter().any(|it| other.table.contains(it))
            || words.last().is_some_and(|word| REFERENCES.contains(word))
            || ["code", "key", "external_id"].contains(&&*other.column)
            || Named::of(own, sources).is_some_and(names_the_table))
}
