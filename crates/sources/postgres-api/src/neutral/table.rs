//! A table as ingest knows any other. Its decoder is the whole of Postgres's description.

use std::sync::Arc;

use bucketsync_model::Value;
use bucketsync_source_api::{self as source, ColumnType, RowDecoder, TypeModifier};

use crate::{Collation, Column, Field, ObjectId, Precision, Table, Type, ValueOptions};

impl From<Table> for source::Table {
    fn from(table: Table) -> Self {
        let outline = table.outline();
        Self { decoder: Some(Arc::new(table)), ..outline }
    }
}

impl Table {
    /// A renamed parent has the same columns under both of its names.
    fn alias_columns(&self) -> Vec<Vec<String>> {
        let columns_of = |former: &_| match self.partition_of.iter().position(|it| it == former) {
            Some(parent) => self.inherited_columns[parent].clone(),
            None => self.columns.iter().map(|it| it.name.clone()).collect(),
        };
        let renamed = self.renamed.iter().filter(|_| !self.inherited_columns.is_empty());
        self.inherited_columns.iter().cloned().chain(renamed.map(|(former, _)| columns_of(former))).collect()
    }

    /// With no decoder.
    pub fn outline(&self) -> source::Table {
        // A rename writes the column's row in the catalog, so the rows that are as old as any have always had their names.
        let versions = self.columns.iter().filter_map(|it| it.version);
        let oldest = versions.reduce(|a, b| if (b.wrapping_sub(a) as i32) < 0 { b } else { a });
        let column = |it: &Column| source::Column {
            name: it.name.clone(),
            number: it.number,
            type_name: it.type_name.clone(),
            class: class_of(&it.ty, it.base_type_name.as_ref().unwrap_or(&it.type_name), it.collation),
            not_null: it.not_null,
            may_be_renamed: it.version != oldest,
        };
        let unstreamed = self.numbered_columns().skip(self.columns.len());
        source::Table {
            id: self.oid,
            name: self.name.clone(),
            revision: String::new(),
            columns: self.columns.iter().map(column).collect(),
            identity: self.identity.clone(),
            unique_keys: Vec::new(),
            has_documents: false,
            has_shifting_numbers: false,
            is_absent: false,
            aliases: self.names().skip(1).cloned().collect(),
            alias_columns: self.alias_columns(),
            unstreamed: unstreamed.map(|(name, number)| (name.into(), number)).collect(),
            is_key_presumed: self.is_key_presumed,
            parts: self.heaps.iter().map(|heap| heap.oid).collect(),
            is_public_an_alias: false,
            decoder: None,
        }
    }
}

impl RowDecoder for Table {
    fn value<'a>(&self, column: usize, text: &'a str, options: source::ValueOptions) -> Value<'a> {
        self.columns[column].ty.decode(text, options.into())
    }

    fn stand_in(&self, column: usize, text: &str, options: source::ValueOptions) -> Option<Value<'static>> {
        self.columns[column].ty.stand_in(text, options.into())
    }

    fn modifier(&self, column: usize) -> TypeModifier {
        let Column { base_type_name, type_name, has_ascii_case, ty, .. } = &self.columns[column];
        let name = base_type_name.as_ref().unwrap_or(type_name);
        if name == "jsonb" {
            return TypeModifier::BinaryJson { has_ascii_case: *has_ascii_case };
        }
        if matches!(ty, Type::Composite(_)) {
            return TypeModifier::Composite;
        }
        // The catalog says so of any domain.
        if *has_ascii_case
            && !matches!(class_of(ty, name, None), ColumnType::Float | ColumnType::Numeric | ColumnType::Date)
        {
            return TypeModifier::AsciiCase;
        }
        if self.columns[column].has_full_case {
            return TypeModifier::FullCase;
        }
        let scale = || name.strip_prefix("numeric(")?.strip_suffix(')')?.split_once(',')?.1.parse().ok();
        if name == "real" {
            TypeModifier::Single
        } else {
            scale().map_or(TypeModifier::None, TypeModifier::Scale)
        }
    }

    fn place_in_key(&self, column: usize) -> usize {
        self.key_order.iter().position(|it| *it == self.columns[column].number).unwrap_or(usize::MAX)
    }

    /// An object that is newer than the description may be a transient one too.
    fn names_unwatched_object(&self, fields: &[Field], needed: &[bool]) -> bool {
        self.columns.iter().zip(fields).zip(needed).any(|((column, field), &is_needed)| {
            let mut unwatched = column.named_objects.values().filter(|it| !it.has_transient);
            is_needed
                && unwatched.any(|it| matches!(field, Field::Text(text) if !it.confirms(text, ObjectId::MAX)))
        })
    }
}

/// Decodes text as Postgres prints it for columns of these types.
#[derive(Debug)]
pub struct TextDecoder(pub Vec<Type>);

impl RowDecoder for TextDecoder {
    fn value<'a>(&self, column: usize, text: &'a str, options: source::ValueOptions) -> Value<'a> {
        self.0[column].decode(text, options.into())
    }

    fn stand_in(&self, column: usize, text: &str, options: source::ValueOptions) -> Option<Value<'static>> {
        self.0[column].stand_in(text, options.into())
    }
}

impl From<source::ValueOptions> for ValueOptions {
    fn from(options: source::ValueOptions) -> Self {
        Self {
            timestamps_iso8601: options.timestamps_iso8601,
            timestamp_max_precision: match options.max_subsecond_digits {
                Some(0) => Precision::Seconds,
                Some(3) => Precision::Milliseconds,
                _ => Precision::Microseconds,
            },
            custom_postgres_types: options.custom_postgres_types,
            fixed_booleans_in_json: options.fixed_booleans_in_json,
        }
    }
}

/// Only the name tells apart the types that are decoded alike.
pub fn class_of(ty: &Type, name: &str, collation: Option<Collation>) -> ColumnType {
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
