//! What the table is asked about, and what it answers.

use bucketsync_model::Value;

use super::super::types::{Place, Sql, Type};
use crate::diagnostic::sql_name;
use crate::expr::{Collation, Function as F};
use crate::source_types::ValueOptions;

/// What the table may know of an operand.
#[derive(Clone)]
pub struct Operand<'e, 't> {
    pub of: Type<'t>,
    pub constant: Option<&'e Value<'static>>,
    /// Whether that was written as true or false.
    pub is_boolean_constant: bool,
    /// As [`Expr::is_json_extract`](crate::expr::Expr::is_json_extract).
    pub is_json_extract: bool,
    /// The function that gives it, unless it is a leaf or a constant.
    pub function: Option<F>,
    /// The values that it chooses among, if it is a `CASE`, a `coalesce` or a `nullif`.
    pub choices: Vec<Self>,
    /// What it is cast from, if it is a cast to `timestamptz`, `date` or `real`.
    pub cast_from: Option<Box<Self>>,
}

impl<'e> Operand<'e, '_> {
    pub fn text(&self) -> Option<&'e str> {
        if let Some(Value::Text(text)) = self.constant { Some(text) } else { None }
    }

    pub(super) fn has_choice(&self, text: &str) -> bool {
        self.choices.iter().any(|it| it.text() == Some(text))
    }

    /// Whether it is a member whose key comes from a request or another row.
    pub(super) fn is_extracted_on_a_node(&self) -> bool {
        self.of.place == Place::Node && self.function.is_some_and(|it| it.extraction().is_some())
    }

    /// Its choices, or else itself.
    pub fn values(&self) -> &[Self] {
        if self.choices.is_empty() { std::slice::from_ref(self) } else { &self.choices }
    }

    pub(super) fn element(&self) -> Self {
        Self {
            of: self.of.element(),
            constant: None,
            is_boolean_constant: false,
            is_json_extract: false,
            function: None,
            choices: Vec::new(),
            cast_from: None,
        }
    }
}

/// How an operand is converted before its operator gets it.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Read {
    #[default]
    AsIs,
    /// As the argument of these functions, from the innermost on.
    Through(&'static [F]),
    /// A JSON member, as the text that the source's `->>` gives.
    MemberText,
    /// A member of MySQL's JSON beside a number. It fails for true and false, both of which MySQL would read as 0.
    NoBoolean,
    /// The same, as the real that its text starts with, or else 0.
    MemberReal,
    /// What `json_extract` gives in MySQL, as JSON.
    MemberJson,
    /// Postgres's `numeric`, as a number with all of its digits.
    Exact,
    /// The count by which a number of this many bits is shifted. It fails unless it is below that.
    ShiftCount(i64),
    /// A timestamp with no `Z` at its end.
    WithoutZone,
    /// Text that a language sorts, beside this constant. It fails unless their bytes have the same order. It may lose its padding first.
    SortedAgainst { constant: String, is_padded: bool },
    /// The same, for a member's text.
    MemberSortedAgainst(String),
    /// A constant, in the spelling of the values that it stands beside.
    Respelt(String),
}

/// How a call can depart from the source's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A test may be false where it is true in the source.
    Misses,
    /// The same, for an equality that is meant to be exact where it grants rows. So there it is allowed.
    IsStricter,
    /// The same, where the source follows a collation and no node can. Only a config that matches by bytes may have it.
    GoesByBytes,
    /// A test may differ for a few texts, such as those with spaces at their ends. Only a config with an earlier release's matches may have it.
    SeldomDiffers,
    /// A test may also be true where it is false in the source.
    Strays,
    /// A function may give another value.
    OtherValue,
    /// A function may spell a value otherwise. That still tells values apart, so it may be an id.
    OtherSpelling,
    /// The same, where the value is of use as it is. So it may be selected too.
    IsOfPowerSync,
    /// It would fail on every row.
    Fails,
}

/// What makes an equality exact after all, if it ties a denial to a row of the denial's own table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tie {
    /// That row's text has the collation, since the row is then filed under its loose spelling too.
    Collation,
    /// That row has the JSON member, since the row is then filed under the member's text and under its number.
    Member,
}

#[derive(Clone, Debug)]
pub struct Flaw {
    pub harm: Harm,
    pub message: String,
    /// What to write instead.
    pub fix: String,
    pub unless: Option<Tie>,
}

impl Flaw {
    /// `what` follows the name and the type of the operand that is to blame. `COLUMN` in `fix` stands for that operand.
    pub fn of(operand: &Type, harm: Harm, what: &str, fix: &str) -> Self {
        let (message, name) = match operand.column {
            Some(column) => (
                format!("`{}` has the type {}, {what}", column.name, column.type_name),
                sql_name(&column.name),
            ),
            None => (format!("this reads {}, {what}", operand.sql.noun()), "…".into()),
        };
        let as_json = ValueOptions { custom_postgres_types: true, ..ValueOptions::default() };
        let fix = match operand.column.is_some_and(|it| it.has_other_text_when_cast(as_json)) {
            true => fix.replace("write `CAST(COLUMN AS text)`", "put both sides in `hex(…)`"),
            false => fix.into(),
        };
        Self { harm, message, fix: fix.replace("COLUMN", &name), unless: None }
    }

    pub(super) fn new(harm: Harm, message: &str, fix: &str) -> Self {
        Self { harm, message: message.into(), fix: fix.into(), unless: None }
    }
}

/// What the table has for one call.
#[derive(Clone, Default)]
pub struct Entry<'t> {
    pub gives: Type<'t>,
    /// The function to call in place of the query's.
    pub operator: Option<F>,
    /// One for each operand, or none if all are read as they are.
    pub reads: Vec<Read>,
    /// A constant that the operator takes as its last argument.
    pub appends: Option<i64>,
    /// A function that the operator's result goes through.
    pub finish: Option<F>,
    /// For a comparison: how the first operand is compared with each of the others.
    pub pairs: Vec<Pair>,
    pub flaw: Option<Flaw>,
}

impl<'t> Entry<'t> {
    pub(super) fn giving(sql: Sql<'t>) -> Self {
        Self::of_type(Type::new(sql, 0))
    }

    pub(super) fn of_type(gives: Type<'t>) -> Self {
        Self { gives, ..Self::default() }
    }

    pub(super) fn by(self, operator: F) -> Self {
        Self { operator: Some(operator), ..self }
    }

    pub(super) fn appending(self, constant: i64) -> Self {
        Self { appends: Some(constant), ..self }
    }

    pub(super) fn reading(self, reads: impl IntoIterator<Item = Read>) -> Self {
        Self { reads: reads.into_iter().collect(), ..self }
    }

    /// Whether only ingest can compute it, since nodes call just the functions that a query names.
    pub(super) fn needs_types(&self, function: F) -> bool {
        self.operator.is_some_and(|it| it != function) || self.reads.iter().any(|it| *it != Read::AsIs)
    }
}

pub(super) fn is_on_a_node(operands: &[Operand]) -> bool {
    operands.iter().fold(Place::Constant, |place, it| place.with(it.of.place)) == Place::Node
}

/// How the first operand is compared with the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equality,
    /// `<` or `>=`, which both put equal values with the greater ones.
    Below,
    /// `>` or `<=`.
    Above,
    Pattern,
}

impl Comparison {
    pub fn of(function: F) -> Self {
        match function {
            F::Less | F::GreaterOrEqual => Self::Below,
            F::Greater | F::LessOrEqual => Self::Above,
            F::Like => Self::Pattern,
            _ => Self::Equality,
        }
    }

    pub(super) fn mirrored(self) -> Self {
        match self {
            Self::Below => Self::Above,
            Self::Above => Self::Below,
            other => other,
        }
    }

    pub fn is_order(self) -> bool {
        matches!(self, Self::Below | Self::Above)
    }
}

/// What compares two values, once they are read.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Method {
    /// SQLite's operator.
    #[default]
    Plain,
    /// An equality or a pattern under a collation. Both sides are of one row.
    Collated(Collation),
    /// An untyped value. Against a number, text counts as the number that it spells, except in an equality that grants.
    /// With `needs_a_number`, other text grants nothing.
    Spelt { needs_a_number: bool },
    /// A document's field. Values of two types have no order, and a constant beside a date is an instant.
    Fields(Collation),
}

/// The table's entry for two values that are compared.
#[derive(Clone, Default)]
pub struct Pair {
    pub reads: [Read; 2],
    pub method: Method,
    pub flaw: Option<Flaw>,
}
