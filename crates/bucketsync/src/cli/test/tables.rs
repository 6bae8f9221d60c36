//! Turns a test file's rows into typed columns, and the text that Postgres would send for them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bucketsync_ingest::FixtureTable;
use bucketsync_postgres::{TextDecoder, Type, class_of};
use bucketsync_rules::JsonObject;
use itertools::Itertools;
use jiff::civil::{Date, DateTime};
use jiff::{Timestamp, tz::TimeZone};
use serde_json::Value;
use serde_saphyr::Spanned;

use super::file::{at, text_of};

/// A type's name, and how its values are decoded. Only the name tells `numeric` and `uuid` from `text`.
type NamedType = (&'static str, Type);

const TYPES: [NamedType; 12] = [
    ("boolean", Type::Bool),
    ("integer", Type::Integer),
    ("bigint", Type::Integer),
    ("real", Type::Float),
    ("text", Type::Text),
    ("numeric", Type::Text),
    ("uuid", Type::Text),
    ("json", Type::Json),
    ("jsonb", Type::Json),
    ("date", Type::Date),
    ("timestamp", Type::Timestamp),
    ("timestamptz", Type::TimestampTz),
];

pub fn schema_and_name(table: &str) -> (&str, &str) {
    table.split_once('.').unwrap_or(("public", table))
}

pub fn build<'r>(
    types: &[(&str, &BTreeMap<String, Spanned<String>>)],
    rows: impl Iterator<Item = (&'r str, &'r Vec<Spanned<JsonObject>>)>,
) -> Result<Vec<FixtureTable>> {
    let tables =
        rows.flat_map(|(table, rows)| rows.iter().map(|row| (schema_and_name(table), row))).into_group_map();
    let table = |(name, rows): ((&str, &str), Vec<&Spanned<JsonObject>>)| {
        let declared = types.iter().find(|(table, _)| schema_and_name(table) == name).map(|it| it.1);
        let names =
            rows.iter().flat_map(|row| row.value.keys()).chain(declared.into_iter().flat_map(|it| it.keys()));
        let columns = BTreeSet::from_iter(names).into_iter().map(|column| {
            let ty = match declared.and_then(|it| it.get(column)) {
                Some(ty) => named(ty)?,
                None => with_name(implied(&rows, column)?),
            };
            anyhow::Ok((column.clone(), ty))
        });
        let columns: Vec<_> = columns.try_collect()?;
        let texts = rows
            .iter()
            .map(|row| columns.iter().map(|(column, (_, ty))| cell(row, column, ty)).try_collect());
        let are_documents =
            rows.iter().all(|it| it.value.contains_key("_id") && !it.value.contains_key("id"));
        let fields =
            rows.iter().map(|row| columns.iter().positions(|it| row.value.contains_key(&it.0)).collect());
        Ok(FixtureTable {
            fields: are_documents.then(|| fields.collect()),
            schema: name.0.into(),
            name: name.1.into(),
            rows: texts.try_collect()?,
            columns: columns
                .iter()
                .map(|(column, (name, ty))| (column.clone(), class_of(ty, name, None)))
                .collect(),
            decoder: Box::new(TextDecoder(columns.into_iter().map(|(_, (_, ty))| ty).collect())),
        })
    };
    tables.into_iter().sorted_by_key(|(name, _)| *name).map(table).collect()
}

/// The first name of a type that values imply.
fn with_name(ty: Type) -> NamedType {
    (TYPES.iter().find(|it| it.1 == ty).map_or("", |it| it.0), ty)
}

fn named(name: &Spanned<String>) -> Result<NamedType> {
    let found = TYPES.into_iter().find(|(known, _)| name.value.eq_ignore_ascii_case(known));
    found.with_context(|| {
        format!("{}: use one of the types {}", at(name), TYPES.iter().map(|it| it.0).join(", "))
    })
}

fn implied(rows: &[&Spanned<JsonObject>], column: &str) -> Result<Type> {
    let mut found = None;
    for row in rows {
        let ty = match row.value.get(column).unwrap_or(&Value::Null) {
            Value::Null => continue,
            Value::String(text) if is_infinite(text) => continue,
            Value::Bool(_) => Type::Bool,
            Value::Number(number) if number.is_i64() => Type::Integer,
            Value::Number(_) => Type::Float,
            Value::String(text) => {
                let mut times = [Type::Date, Type::TimestampTz, Type::Timestamp].into_iter();
                times.find(|ty| time(text, ty).is_some()).unwrap_or(Type::Text)
            }
            Value::Array(_) | Value::Object(_) => Type::Json,
        };
        found = Some(match (found.unwrap_or(ty.clone()), ty) {
            (Type::Integer, Type::Float) | (Type::Float, Type::Integer) => Type::Float,
            (earlier, ty) => (earlier == ty).then_some(ty).with_context(|| {
                format!("{}: `{column}` has another type than in the rows before; mend it, or list it under `types`", at(row))
            })?,
        });
    }
    Ok(found.unwrap_or(Type::Text))
}

fn cell(row: &Spanned<JsonObject>, column: &str, ty: &Type) -> Result<Option<String>> {
    let value = row.value.get(column).unwrap_or(&Value::Null);
    let text = match (ty, value) {
        (_, Value::Null) => return Ok(None),
        (Type::Bool, Value::Bool(is_true)) => Some(if *is_true { "t" } else { "f" }.into()),
        (Type::Integer, Value::Number(number)) => number.as_i64().map(|it| it.to_string()),
        (Type::Float, Value::Number(_)) | (Type::Json, _) => Some(value.to_string()),
        (Type::Text, _) => Some(text_of(value)),
        (Type::Date | Type::Timestamp | Type::TimestampTz, Value::String(text)) => {
            time(text, ty).or_else(|| is_infinite(text).then(|| text.clone()))
        }
        _ => None,
    };
    let name = || with_name(ty.clone()).0;
    text.map(Some).with_context(|| {
        format!("{}: `{column}` has the type {}, which {value} does not fit", at(row), name())
    })
}

fn is_infinite(text: &str) -> bool {
    matches!(text, "infinity" | "-infinity")
}

fn time(text: &str, ty: &Type) -> Option<String> {
    let (text, era) = text.strip_suffix(" BC").map_or((text, ""), |text| (text, " BC"));
    let (year, rest) =
        text.split_at(text.find(|it: char| !it.is_ascii_digit()).filter(|digits| *digits >= 4)?);
    // The calendar repeats every 400 years, so a year that is BC or after 9999 is read as an ordinary one.
    let number = i64::from(year.parse::<u32>().ok()?);
    let number = if era.is_empty() { number } else { 1 - number };
    let shift = number - (2000 + number.rem_euclid(400));
    let ordinary = ordinary_time(&format!("{}{rest}", number - shift), ty)?;
    let (year, rest) = ordinary.split_once('-')?;
    let year = year.parse::<i64>().ok()? + shift;
    Some(if year < 1 { format!("{:04}-{rest} BC", 1 - year) } else { format!("{year:04}-{rest}") })
}

fn ordinary_time(text: &str, ty: &Type) -> Option<String> {
    let is_day = text.len() == "2027-01-08".len();
    let local = match ty {
        _ if text.as_bytes().get("2027".len()) != Some(&b'-') => return None,
        Type::Date => return text.parse::<Date>().ok().filter(|_| is_day).map(|it| it.to_string()),
        Type::TimestampTz => TimeZone::UTC.to_datetime(text.parse::<Timestamp>().ok()?),
        _ => text.parse::<DateTime>().ok()?,
    };
    Some(local.strftime("%F %T%.f").to_string())
}
