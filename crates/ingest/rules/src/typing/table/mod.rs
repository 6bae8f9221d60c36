//! The closed table of operators and functions, by the types of their operands.
//!
//! Each row stands for calls that are shown to agree with the source, and says how to compute them. A few rows agree in one direction
//! only, and name their [`Harm`]. Whatever has no row is refused, and [`advice`] only finds the words for that.
//!
//! To allow another form, add a row, and have the random comparison in `crates/bucketsync/tests/meaning` draw that form.

mod advice;
mod choices;
mod comparisons;
mod json;
mod numbers;
mod spelling;
mod text;
mod times;

use bucketsync_model::Value;

pub use self::comparisons::{Comparison, Method, Pair, between, condition};
use super::types::{Place, Sql, Type};
use crate::expr::Function as F;
use crate::source_types::ValueOptions;

/// What the table may know of an operand.
#[derive(Clone)]
pub struct Operand<'e, 't> {
    pub of: Type<'t>,
    pub constant: Option<&'e Value<'static>>,
    /// The function that gives it, unless it is a leaf or a constant.
    pub function: Option<F>,
    /// The values that it chooses among, if it is a `CASE`, a `coalesce` or a `nullif`.
    pub choices: Vec<Self>,
    /// What it is cast from, if it is a cast to `timestamptz` or `date`.
    pub cast_from: Option<Box<Self>>,
}

impl<'e> Operand<'e, '_> {
    pub fn text(&self) -> Option<&'e str> {
        if let Some(Value::Text(text)) = self.constant { Some(text) } else { None }
    }

    fn has_choice(&self, text: &str) -> bool {
        self.choices.iter().any(|it| it.text() == Some(text))
    }

    /// Its choices, or else itself.
    fn values(&self) -> &[Self] {
        if self.choices.is_empty() { std::slice::from_ref(self) } else { &self.choices }
    }

    fn element(&self) -> Self {
        Self { of: self.of.element(), constant: None, function: None, choices: Vec::new(), cast_from: None }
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
    /// Postgres's `numeric`, as a number with all of its digits.
    Exact,
    /// A timestamp with no `Z` at its end.
    WithoutZone,
    /// A constant, in the spelling of the values that it stands beside.
    Respelt(String),
}

/// How a call can depart from the source's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A test may be false where it is true in the source.
    Misses,
    /// The same, for an equality that is meant to be exact where it grants rows. So there it needs no warning.
    IsStricter,
    /// A test may also be true where it is false in the source.
    Strays,
    /// A function may give another value. That is PowerSync's value, so it may be synced.
    OtherValue,
    /// A function may spell a value otherwise. That still tells values apart, so it may also be an id.
    OtherSpelling,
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
    fn of(operand: &Type, harm: Harm, what: &str, fix: &str) -> Self {
        let (message, name) = match operand.column {
            Some(column) => {
                (format!("`{}` has the type {}, {what}", column.name, column.type_name), &*column.name)
            }
            None => (format!("this reads {}, {what}", operand.sql.noun()), "…"),
        };
        Self { harm, message, fix: fix.replace("COLUMN", name), unless: None }
    }

    fn new(harm: Harm, message: &str, fix: &str) -> Self {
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
    /// For a comparison: how the first operand is compared with each of the others.
    pub pairs: Vec<Pair>,
    pub flaw: Option<Flaw>,
}

impl<'t> Entry<'t> {
    fn giving(sql: Sql<'t>) -> Self {
        Self::of_type(Type::new(sql, 0))
    }

    fn of_type(gives: Type<'t>) -> Self {
        Self { gives, ..Self::default() }
    }

    fn by(self, operator: F) -> Self {
        Self { operator: Some(operator), ..self }
    }

    fn appending(self, constant: i64) -> Self {
        Self { appends: Some(constant), ..self }
    }

    fn reading(self, reads: impl IntoIterator<Item = Read>) -> Self {
        Self { reads: reads.into_iter().collect(), ..self }
    }

    /// Whether only ingest can compute it, since nodes call just the functions that a query names.
    fn needs_types(&self, function: F) -> bool {
        self.operator.is_some_and(|it| it != function) || self.reads.iter().any(|it| *it != Read::AsIs)
    }
}

fn is_on_a_node(operands: &[Operand]) -> bool {
    operands.iter().fold(Place::Constant, |place, it| place.with(it.of.place)) == Place::Node
}

pub fn look_up<'t>(function: F, operands: &[Operand<'_, 't>], options: ValueOptions) -> Entry<'t> {
    let listed = match function {
        // Their operands are judged as [conditions](condition).
        F::And | F::Or | F::Not | F::SqlAnd | F::SqlOr | F::SqlNot => Some(Entry::giving(Sql::Boolean)),
        F::Field | F::Present | F::NullIfAbsent => Some(Entry::of_type(operands[0].of)),
        F::HasField | F::IfNotFound => Some(Entry::giving(Sql::Boolean)),
        _ if function.compares() => return comparisons::entry(function, operands, options),
        F::Case | F::Coalesce => return choices::entry(function, operands, options),
        _ if function.is_of_time() => return times::entry(function, operands),
        _ if function.extraction().is_some() || function.prepares_an_array() => {
            json::entry(function, operands)
        }
        F::JsonArrayLength | F::JsonKeys | F::JsonValid => json::entry(function, operands),
        _ if operands.iter().any(|it| it.of.sql == Sql::Unknown) => return of_unknown(function),
        F::Datetime | F::Unixepoch => times::of_sqlite(function, operands),
        _ if function.gives_number() && !matches!(function, F::Length | F::Instr) => {
            numbers::entry(function, operands)
        }
        _ => text::entry(function, operands),
    };
    let flaw = match listed {
        Some(entry) if !(entry.needs_types(function) && is_on_a_node(operands)) => return entry,
        Some(entry) => advice::on_a_node(operands, &entry.reads),
        None => advice::for_function(function, operands),
    };
    // With no type, what is made of this call gets no second refusal.
    Entry { flaw: Some(flaw), ..of_unknown(function) }
}

/// SQLite's meaning.
fn of_unknown<'t>(function: F) -> Entry<'t> {
    let reads = matches!(function, F::CastReal | F::CastNumeric).then_some(Read::Through(&[F::NonFinite]));
    Entry::giving(Sql::Unknown).reading(reads)
}
