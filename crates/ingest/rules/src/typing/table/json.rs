//! The table's rows for what looks into JSON.

use bucketsync_model::Value;

use super::super::types::{Database, Origin, Sql, Type};
use super::entry::{Entry, Flaw, Harm, Operand};
use crate::expr::Function as F;
use crate::expr::json::Extract;

pub fn entry<'t>(function: F, operands: &[Operand<'_, 't>]) -> Option<Entry<'t>> {
    let json = &operands[0];
    let origin = json.of.origin()?;
    if json.of.column.is_some_and(|it| it.type_name.rsplit('.').next() == Some("hstore")) {
        let fix = "keep the value in a column of its own, or in one of type `jsonb`";
        let flaw = Flaw::of(&json.of, Harm::Fails, "which is no JSON", fix);
        return Some(Entry { flaw: Some(flaw), ..Entry::giving(Sql::Unknown) });
    }
    let within = |sql| Entry::of_type(Type { text: json.of.text_within(), ..Type::new(sql, 0) });
    let Some(extraction) = function.extraction() else {
        return Some(match function {
            F::JsonValid => Entry::giving(Sql::Boolean),
            F::JsonArrayLength => Entry::giving(Sql::Integer),
            F::JsonKeys | F::JsonEntries => within(Sql::Json(origin)),
            _ => Entry::of_type(json.of),
        });
    };
    let selector = &operands[1];
    let selects =
        matches!(selector.of.sql, Sql::Unknown | Sql::Null | Sql::Quoted | Sql::Text | Sql::Integer)
            || matches!(selector.of.sql, Sql::Uuid | Sql::Enum(_) | Sql::Number | Sql::Untyped(_));
    let origin = match (origin, selector.constant) {
        // A row of `json_each` is held as an array of its key and its value.
        (Origin::Element, Some(Value::Integer(_))) => Origin::Element,
        (Origin::Element, _) => Origin::Member,
        _ => origin,
    };
    let sql = match origin {
        _ if extraction.as_json => Sql::Json(origin),
        Origin::Unknown => Sql::Unknown,
        _ => Sql::Untyped(origin),
    };
    let path = selector.text().and_then(|it| it.strip_prefix('$')).filter(|_| json.of.is_of_mysql());
    let has_wildcard = path.is_some_and(|it| it.split('"').step_by(2).any(|unquoted| unquoted.contains('*')));
    let flaw = has_wildcard.then(|| {
        Flaw::new(
            Harm::OtherValue,
            "MySQL takes this `*` for a wildcard, and queries for a key",
            "test each member by its name; for a key with a `*`, put it in double quotes",
        )
    });
    let has_space = path.is_some_and(|it| it.split('"').step_by(2).any(|unquoted| unquoted.contains(' ')));
    let flaw = flaw.or_else(|| {
        let fix = "leave the space out; for a key with a space, put it in double quotes";
        has_space.then(|| {
            Flaw::new(Harm::OtherValue, "MySQL passes over a space in a path, and queries do not", fix)
        })
    });
    // Only a selector for which it can matter gets the flag, so that an upgrade checks no other table.
    let may_be_an_end = selector.of.sql == Sql::Integer
        && selector.constant.is_none_or(|it| matches!(it, Value::Integer(0 | -1)));
    let is_of_postgres = json.of.sql == Sql::Json(Origin::Member) && json.of.database == Database::Postgres;
    let appends = match selector.text() {
        _ if path.is_some() => Some(Extract::OF_MYSQL),
        Some(key) if is_of_postgres && key.parse::<u32>().is_ok() => Some(Extract::KEY_ONLY),
        _ => (json.of.is_binary_json && may_be_an_end).then_some(Extract::OF_JSONB),
    };
    selects.then(|| Entry { flaw, appends, ..within(sql) })
}
