//! Which of SQLite's storage classes a call can give. A client's schema needs these, and so does a test for NULL.

use super::types::{BLOB, INTEGER, JSON_MEMBER, Kinds, NULL, NUMBER, REAL, Sql, TEXT, Type, UNKNOWN};
use crate::expr::Function as F;

/// `gives` is the call's type in the source.
pub fn of_call(function: F, operands: &[Type], gives: Sql) -> Kinds {
    let first = operands.first().copied().unwrap_or_default();
    let any = |test: fn(&Type) -> bool| operands.iter().any(test);
    let null = if any(|it| it.may_be(NULL)) { NULL } else { 0 };
    match function {
        _ if function.may_keep_null() && operands.len() > 1 => {
            null | if function == F::JsonValid { INTEGER } else { TEXT }
        }
        F::And | F::Or | F::Not | F::Is | F::JsonValid => INTEGER,
        F::TrueIfUnknown | F::AboutNow | F::JustNow | F::NowOrLater => INTEGER,
        F::SqlAnd
        | F::SqlOr
        | F::SqlNot
        | F::InList
        | F::InJson
        | F::Overlaps
        | F::Like
        | F::CompareTimes => INTEGER | null,
        _ if function.is_comparison() => INTEGER | null,
        F::JsonArray | F::JsonOfNumber | F::LegacyJsonNulls | F::AsFiled | F::Finite | F::AsKey => {
            first.kinds
        }
        _ if function.gives_time() || function.gives_interval() => TEXT | null,
        F::Epoch | F::CastReal => REAL | null,
        F::EndOf | F::OwnSlotOf | F::DeadlineOf | F::WantsSpares => NUMBER | NULL,
        F::LegacySlotOf | F::LegacyDeadlineOf => NUMBER | NULL,
        F::SlotsOf | F::Hex | F::Base64 | F::Typeof => TEXT,
        F::IfNotFound => INTEGER | NULL,
        F::Nullif => first.kinds | NULL,
        F::Coalesce => {
            let either = operands.iter().fold(0, |kinds, it| kinds | it.kinds);
            if any(|it| it.is_known() && !it.may_be(NULL)) { either & !NULL } else { either }
        }
        F::Case => {
            let results = operands.chunks(2).filter_map(<[_]>::last);
            results
                .fold(if operands.len().is_multiple_of(2) { NULL } else { 0 }, |kinds, it| kinds | it.kinds)
        }
        F::JsonField | F::LegacyJsonField | F::JsonEntries | F::JsonKeys | F::Datetime => TEXT | NULL,
        F::JsonValue | F::LegacyJsonValue if first.is_known() => JSON_MEMBER,
        F::Add | F::Subtract if gives == Sql::Date => TEXT | null,
        F::Subtract if gives == Sql::Integer && any(|it| it.sql == Sql::Date) => INTEGER | null,
        F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder | F::Abs | F::CastNumeric
            if !any(|it| !it.is_known()) =>
        {
            let whole = if any(|it| !it.may_be(!REAL & !NULL)) { 0 } else { INTEGER };
            let real = if any(|it| it.may_be(REAL | TEXT | BLOB)) { REAL } else { 0 };
            whole | real | if matches!(function, F::Divide | F::Remainder) { NULL } else { null }
        }
        _ if function.rounds() && first.is_known() => {
            null | if gives == Sql::Integer { INTEGER } else { NUMBER }
        }
        F::CastInteger | F::CastBoolean | F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight => {
            INTEGER | null
        }
        F::Instr | F::Length | F::JsonArrayLength => INTEGER | null,
        F::StX | F::StY => REAL | NULL,
        F::Unixepoch => NULL | if gives == Sql::Integer { INTEGER } else { REAL },
        F::CastBlob | F::UuidBlob => BLOB | null,
        F::Substring if first.may_be(BLOB) => first.kinds | null,
        F::StAsGeoJson | F::StAsText => TEXT | null,
        _ if function.makes_text() => TEXT | null,
        _ => UNKNOWN,
    }
}
