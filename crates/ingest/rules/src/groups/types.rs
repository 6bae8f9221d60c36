//! Which [types](crate::typing) can be grouped, put in order and added up exactly as the source does it. Any other is refused.

use super::Aggregate;
use crate::source_types::ValueOptions;
use crate::typing::{Database, Origin, Sql, Type};

/// What is wrong with a value, and what to write instead.
pub type Misfit = (&'static str, &'static str);

const IS_CUT: Misfit = (
    "loses digits of its seconds, so different times would count as equal",
    "set `timestamp_max_precision: microseconds` under `config`",
);
const IS_UNTYPED: &str = "is a JSON member, which has no one type";

/// For a value that rows are grouped by.
pub fn check_equality(of: &Type, options: ValueOptions) -> Result<(), Misfit> {
    match of.sql {
        Sql::Text | Sql::Enum(_) | Sql::Untyped(Origin::Field) if !is_equal_by_bytes(of) => Err((
            "has a collation under which different texts are equal",
            "to group by its bytes, put it in `hex(…)`; to ignore case, in `hex(lower(…))`",
        )),
        Sql::Text | Sql::Enum(_) | Sql::Untyped(Origin::Field) | Sql::Padded(Some(_)) | Sql::Blob => Ok(()),
        Sql::Numeric(None) => Err(("can spell one number in several ways", "write `CAST(… AS numeric)`")),
        Sql::Untyped(_) if of.database == Database::MySql => {
            Err((IS_UNTYPED, "write `hex(CAST(… AS text))`"))
        }
        Sql::Untyped(_) => Err((IS_UNTYPED, "write `CAST(… AS text)`")),
        _ if is_ordered_by_value(of) => check_digits(of, options),
        _ => Err((
            "has a type whose values cannot be compared here",
            "to group by its text, write `hex(CAST(… AS text))`",
        )),
    }
}

/// For a value that rows are put in order by.
pub fn check_order(of: &Type, options: ValueOptions) -> Result<(), Misfit> {
    match of.sql {
        Sql::Text | Sql::Untyped(Origin::Field) if of.text.sorts_by_language || !is_equal_by_bytes(of) => {
            Err((
                "sorts by a collation that cannot be followed exactly",
                "to sort by its bytes, put it in `hex(…)`; or sort by a number, a time or a UUID",
            ))
        }
        Sql::Text | Sql::Blob => Ok(()),
        Sql::Enum(_) => Err((
            "sorts by the order of its labels, which can change",
            "number the labels, as in `CASE level WHEN 'low' THEN 1 WHEN 'high' THEN 2 END`",
        )),
        Sql::Untyped(Origin::Field) => check_digits(of, options),
        Sql::Untyped(_) => Err((IS_UNTYPED, "write `CAST(… AS numeric)`, or `hex(CAST(… AS text))`")),
        _ if is_ordered_by_value(of) => check_digits(of, options),
        _ => Err(("has a type whose order cannot be followed exactly", "sort by a number, a time or a UUID")),
    }
}

pub fn check_total(aggregate: Aggregate, of: &Type, options: ValueOptions) -> Result<(), Misfit> {
    match (aggregate, of.sql) {
        (Aggregate::Count, _) | (_, Sql::Unknown | Sql::Null) => Ok(()),
        (Aggregate::Sum, Sql::Single | Sql::Real) => Err((
            "is a real, and a sum of reals depends on the order in which they are added",
            "write `sum(CAST(… AS numeric))`, which is exact",
        )),
        (Aggregate::Sum, Sql::Numeric(_) | Sql::Untyped(Origin::Field)) => Ok(()),
        (Aggregate::Sum, sql) if sql.is_number() => Ok(()),
        (Aggregate::Sum, _) => Err(("is no number", "write `sum(CAST(… AS numeric))`")),
        _ if of.sql == Sql::Blob || of.is_bits => {
            Err(("is a blob, which is not synced", "put it in `hex(…)`"))
        }
        // A time that has lost digits is still the least or the greatest, as tablets get it.
        _ => check_order(of, options).or_else(|misfit| if misfit == IS_CUT { Ok(()) } else { Err(misfit) }),
    }
}

fn is_equal_by_bytes(of: &Type) -> bool {
    of.text.is_exact() && !of.text.has_two_collations
}

fn is_ordered_by_value(of: &Type) -> bool {
    use Sql::*;
    of.sql.is_number()
        || matches!(
            of.sql,
            Unknown | Null | Quoted | Numeric(_) | Uuid | Date | Time | Timestamp { .. } | Moment
        )
}

/// Whether a time keeps all the digits that tell it from others.
pub fn check_digits(of: &Type, options: ValueOptions) -> Result<(), Misfit> {
    if of.is_cut(options) { Err(IS_CUT) } else { Ok(()) }
}
