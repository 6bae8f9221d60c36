//! The closed table of operators and functions, by the types of their operands.
//!
//! Each row stands for calls that are shown to agree with the source, and says how to compute them. A few rows agree in one direction
//! only, and name their [`Harm`]. Whatever has no row is refused, and [`refusals`] only finds the words for that.
//!
//! To allow another form, add a row, and have the random comparison in `crates/bucketsync/tests/meaning` draw that form.

mod advice;
mod choices;
mod comparisons;
mod entry;
mod json;
mod numbers;
mod refusals;
mod spelling;
mod text;
mod times;

pub use self::choices::selected_choice;
pub use self::comparisons::{between, condition};
use self::entry::is_on_a_node;
pub use self::entry::{Comparison, Entry, Flaw, Harm, Method, Operand, Pair, Read, Tie};
use super::types::{Origin, Sql};
use crate::expr::Function as F;
use crate::source_types::ValueOptions;

pub fn look_up<'t>(function: F, operands: &[Operand<'_, 't>], options: ValueOptions) -> Entry<'t> {
    let listed = match function {
        // Their operands are judged as [conditions](condition).
        F::And | F::Or | F::Not | F::SqlAnd | F::SqlOr | F::SqlNot => Some(Entry::giving(Sql::Boolean)),
        // The source has text for a member that is a number.
        F::AsKey if operands[0].of.sql == Sql::Untyped(Origin::Member) && !is_on_a_node(operands) => {
            Some(Entry::of_type(operands[0].of).reading([Read::MemberText]))
        }
        F::Field | F::Present | F::NullIfAbsent | F::AsKey => Some(Entry::of_type(operands[0].of)),
        F::HasField | F::IfNotFound => Some(Entry::giving(Sql::Boolean)),
        _ if function.compares() => return comparisons::entry(function, operands, options),
        F::Case | F::Coalesce => return choices::entry(function, operands, options),
        _ if function.is_of_time() => return times::entry(function, operands),
        _ if function.extraction().is_some() || function.prepares_an_array() => {
            json::entry(function, operands)
        }
        F::JsonArrayLength | F::JsonKeys | F::JsonValid => json::entry(function, operands),
        _ if operands.iter().any(|it| it.of.sql == Sql::Unknown) => return of_unknown(function),
        F::CastBoolean | F::CastUuid => text::parsed(function, &operands[0].of),
        F::Datetime | F::Unixepoch => times::of_sqlite(function, operands),
        _ if function.gives_number() && !matches!(function, F::Length | F::Instr) => {
            numbers::entry(function, operands)
        }
        _ => text::entry(function, operands, options),
    };
    let flaw = match listed {
        Some(entry) if !(entry.needs_types(function) && is_on_a_node(operands)) => return entry,
        Some(entry) => refusals::on_a_node(operands, &entry.reads),
        None => refusals::for_function(function, operands),
    };
    // With no type, what is made of this call gets no second refusal.
    Entry { flaw: Some(flaw), ..of_unknown(function) }
}

/// SQLite's meaning.
fn of_unknown<'t>(function: F) -> Entry<'t> {
    let reads = matches!(function, F::CastReal | F::CastNumeric).then_some(Read::Through(&[F::NonFinite]));
    Entry::giving(Sql::Unknown).reading(reads)
}
