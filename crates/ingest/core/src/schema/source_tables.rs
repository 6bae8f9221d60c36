//! Describes the source's tables to the review of a sync config.

use bucketsync_postgres_api::{Collation, Column, Table, Type};
use bucketsync_rules::{ColumnType, SourceColumn, SourceTable};

/// One for each name that queries may read a table under.
pub fn source_tables<'a>(tables: impl IntoIterator<Item = &'a Table>) -> Vec<SourceTable> {
    let describe = |table: &'a Table| {
        let key = table.identity.key().filter(|_| !table.is_key_presumed).unwrap_or_default();
        let columns =
            table.columns.iter().enumerate().map(|(nth, column)| source_column(column, key.contains(&nth)));
        let columns: Vec<_> = columns.collect();
        table.names().map(move |name| SourceTable {
            schema: name.schema.clone(),
            name: name.name.clone(),
            columns: columns.clone(),
        })
    };
    tables.into_iter().flat_map(describe).collect()
}

fn source_column(column: &Column, is_key: bool) -> SourceColumn {
    SourceColumn {
        name: column.name.clone(),
        class: class_of(
            &column.ty,
            column.base_type_name.as_ref().unwrap_or(&column.type_name),
            column.collation,
        ),
        type_name: column.type_name.clone(),
        is_nullable: !is_key && !column.not_null,
    }
}

/// Only the name tells apart the types that are decoded alike.
fn class_of(ty: &Type, name: &str, collation: Option<Collation>) -> ColumnType {
    let (base, modifier) = name.split_once('(').unwrap_or((name, ""));
    match (ty, base.rsplit('.').next().unwrap_or(base)) {
        (Type::Bool, _) => ColumnType::Boolean,
        (Type::Integer, "bigint") => ColumnType::BigInteger,
        (Type::Integer, _) => ColumnType::Integer,
        (Type::Float, _) => ColumnType::Float,
        (Type::Bytea, _) => ColumnType::Blob,
        (Type::Json, _) => ColumnType::Json,
        (Type::Date, _) => ColumnType::Date,
        (Type::Time, _) => ColumnType::Time,
        (Type::TimestampTz, _) => ColumnType::Timestamp,
        (Type::Timestamp, _) => ColumnType::LocalTimestamp,
        (Type::Enum(labels), _) => ColumnType::Enum(labels.iter().map(|(_, label)| label.clone()).collect()),
        (Type::Text, _) if collation == Some(Collation::Nondeterministic) => ColumnType::LooseText,
        (Type::Text, "text" | "character varying" | "name" | "\"char\"") => match collation {
            Some(_) => ColumnType::CollatedText,
            None => ColumnType::Text,
        },
        (Type::Text, "citext") => ColumnType::CaselessText,
        (Type::Text, "character" | "bpchar") => {
            ColumnType::PaddedText(modifier.trim_end_matches(')').parse().unwrap_or_default())
        }
        (Type::Text, "numeric") => ColumnType::Numeric,
        (Type::Text, "uuid") => ColumnType::Uuid,
        (Type::Domain(base), _) => class_of(base, name, collation),
        (Type::Array { element, .. }, _) => {
            ColumnType::Array(class_of(element, name.trim_end_matches("[]"), collation).into())
        }
        _ => ColumnType::Other,
    }
}
