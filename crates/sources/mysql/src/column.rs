//! A column's type, as the catalog gives it and as the binlog stores it.

use bucketsync_source_api::{ColumnType, TypeModifier};
use serde::Serialize;

use crate::value::{Charset, decimal_bytes};

/// The numbers by which the binlog names types.
pub mod code {
    pub const TINY: u8 = 1;
    pub const SHORT: u8 = 2;
    pub const LONG: u8 = 3;
    pub const FLOAT: u8 = 4;
    pub const DOUBLE: u8 = 5;
    pub const OLD_TIMESTAMP: u8 = 7;
    pub const LONGLONG: u8 = 8;
    pub const INT24: u8 = 9;
    pub const DATE: u8 = 10;
    pub const OLD_TIME: u8 = 11;
    pub const OLD_DATETIME: u8 = 12;
    pub const YEAR: u8 = 13;
    pub const VARCHAR: u8 = 15;
    pub const BIT: u8 = 16;
    pub const TIMESTAMP: u8 = 17;
    pub const DATETIME: u8 = 18;
    pub const TIME: u8 = 19;
    pub const VECTOR: u8 = 242;
    pub const JSON: u8 = 245;
    pub const DECIMAL: u8 = 246;
    pub const ENUM: u8 = 247;
    pub const SET: u8 = 248;
    pub const BLOB: u8 = 252;
    pub const VAR_STRING: u8 = 253;
    pub const STRING: u8 = 254;
    pub const GEOMETRY: u8 = 255;
}

/// It is serialized into a table's revision, so a change of its form has every table compared with the source once.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Type {
    Integer {
        bytes: u8,
        unsigned: bool,
    },
    Decimal {
        precision: u8,
        scale: u8,
    },
    Float,
    Double,
    Year,
    Date,
    DateTime {
        digits: u8,
    },
    Timestamp {
        digits: u8,
    },
    Time {
        digits: u8,
    },
    Text {
        charset: Charset,
        collation: String,
        is_padded: bool,
    },
    /// `BINARY(n)`, whose trailing zeros the binlog leaves out.
    Binary {
        length: u8,
    },
    Blob,
    Bit {
        bits: u8,
    },
    Enum {
        labels: Vec<String>,
    },
    Set {
        labels: Vec<String>,
    },
    Json,
    Geometry,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    /// As the server writes it, such as `decimal(10,2) unsigned`.
    #[serde(skip)]
    pub type_name: String,
    #[serde(skip)]
    pub not_null: bool,
    /// Whether the server's own `SELECT *` gives it.
    #[serde(skip)]
    pub is_visible: bool,
    /// Whether the binlog may have [another value](crate::generated) than a copy.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub depends_on_session: bool,
    #[serde(skip_serializing_if = "is_usual")]
    pub collation_of_labels: Option<String>,
}

/// So that most tables keep their revisions.
fn is_usual(collation: &Option<String>) -> bool {
    collation.as_ref().is_none_or(|it| it == "utf8mb4_0900_ai_ci")
}

impl Column {
    pub fn collation(&self) -> Option<&str> {
        if let Type::Text { collation, .. } = &self.ty {
            Some(collation)
        } else {
            self.collation_of_labels.as_deref()
        }
    }

    pub fn modifier(&self) -> TypeModifier {
        let collation = || self.collation().map(crate::collation::named).unwrap_or_default();
        match &self.ty {
            Type::Integer { .. } => TypeModifier::DividesExactly,
            Type::Decimal { scale, .. } => TypeModifier::Scale((*scale).into()),
            Type::Year => TypeModifier::Year,
            Type::Bit { .. } => TypeModifier::Bits,
            Type::Json | Type::Geometry => TypeModifier::UnlikeItsText,
            Type::Set { .. } => TypeModifier::Set(collation()),
            Type::Date | Type::DateTime { .. } => TypeModifier::DigitDate { is_zero_null: self.not_null },
            Type::Text { .. } | Type::Enum { .. } => TypeModifier::Collated(collation()),
            _ => TypeModifier::None,
        }
    }
}

/// How long a value is in the binlog.
#[derive(Clone, Copy, Debug)]
pub enum Extent {
    Fixed(usize),
    /// Its length comes first, in this many bytes.
    Prefixed(usize),
}

impl Type {
    /// From `information_schema.COLUMNS`. `None` if the type or its character set is unknown.
    pub fn parse(type_name: &str, charset: &str, collation: &str) -> Option<Self> {
        let (base, rest) = type_name.split_at(type_name.find(['(', ' ']).unwrap_or(type_name.len()));
        let mut numbers = rest.split(['(', ',', ')']).filter_map(|it| it.parse::<u8>().ok());
        let (first, second) = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
        let integer = |bytes| Self::Integer { bytes, unsigned: rest.contains("unsigned") };
        Some(match base {
            "tinyint" => integer(1),
            "smallint" => integer(2),
            "mediumint" => integer(3),
            "int" => integer(4),
            "bigint" => integer(8),
            "decimal" => Self::Decimal { precision: first, scale: second },
            "float" => Self::Float,
            "double" => Self::Double,
            "year" => Self::Year,
            "date" => Self::Date,
            "datetime" => Self::DateTime { digits: first },
            "timestamp" => Self::Timestamp { digits: first },
            "time" => Self::Time { digits: first },
            "char" | "varchar" | "tinytext" | "text" | "mediumtext" | "longtext" => Self::Text {
                charset: Charset::named(charset)?,
                collation: collation.into(),
                is_padded: base == "char",
            },
            "binary" => Self::Binary { length: first },
            "varbinary" | "tinyblob" | "blob" | "mediumblob" | "longblob" | "vector" => Self::Blob,
            "bit" => Self::Bit { bits: first },
            "enum" => Self::Enum { labels: labels(rest)? },
            "set" => Self::Set { labels: labels(rest)? },
            "json" => Self::Json,
            "geometry" | "point" | "linestring" | "polygon" | "multipoint" | "multilinestring"
            | "multipolygon" | "geomcollection" => Self::Geometry,
            _ => return None,
        })
    }

    /// Takes a column's metadata from a table map. `None` if the binlog has another type there.
    pub fn extent(&self, code: u8, metadata: &mut &[u8]) -> Option<Extent> {
        use Extent::*;
        use code::*;
        let width = match code {
            FLOAT | DOUBLE | TIMESTAMP | DATETIME | TIME | BLOB | JSON | GEOMETRY | VECTOR => 1,
            VARCHAR | BIT | DECIMAL | STRING => 2,
            _ => 0,
        };
        let temporal = |whole: usize, digits: u8| Fixed(whole + usize::from(digits.div_ceil(2)));
        Some(match (self, code, metadata.split_off(..width)?) {
            (&Self::Integer { bytes, .. }, ..) => {
                let expected = *[TINY, SHORT, INT24, LONG].get(usize::from(bytes) - 1).unwrap_or(&LONGLONG);
                (code == expected).then_some(Fixed(bytes.into()))?
            }
            (&Self::Decimal { precision, scale }, DECIMAL, logged) if logged == [precision, scale] => {
                Fixed(decimal_bytes(precision.checked_sub(scale)?) + decimal_bytes(scale))
            }
            (Self::Float, FLOAT, _) => Fixed(4),
            (Self::Double, DOUBLE, _) => Fixed(8),
            (Self::Year, YEAR, _) => Fixed(1),
            (Self::Date, DATE, _) => Fixed(3),
            (&Self::DateTime { digits }, DATETIME, logged) if logged == [digits] => temporal(5, digits),
            (&Self::Timestamp { digits }, TIMESTAMP, logged) if logged == [digits] => temporal(4, digits),
            (&Self::Time { digits }, TIME, logged) if logged == [digits] => temporal(3, digits),
            (&Self::Bit { bits }, BIT, logged) if logged == [bits % 8, bits / 8] => {
                Fixed(bits.div_ceil(8).into())
            }
            (Self::Enum { .. }, STRING, &[ENUM, bytes @ 1..=2])
            | (Self::Set { .. }, STRING, &[SET, bytes @ 1..=8]) => Fixed(bytes.into()),
            // Two bits of the type are flipped by those of a length above 255.
            (Self::Text { is_padded: true, .. } | Self::Binary { .. }, STRING, &[real, _])
                if real | 0x30 == STRING =>
            {
                Prefixed(if real == STRING { 1 } else { 2 })
            }
            (Self::Text { is_padded: false, .. } | Self::Blob, VARCHAR, &[_, high]) => {
                Prefixed(1 + usize::from(high > 0))
            }
            (Self::Text { is_padded: false, .. } | Self::Blob, BLOB | VECTOR, &[bytes @ 1..=4])
            | (Self::Json, JSON, &[bytes @ 1..=4])
            | (Self::Geometry, GEOMETRY, &[bytes @ 1..=4]) => Prefixed(bytes.into()),
            _ => return None,
        })
    }

    /// How the review of a sync config sees it.
    pub fn class(&self) -> ColumnType {
        match self {
            Self::Integer { bytes: 8, .. } => ColumnType::BigInteger,
            Self::Integer { .. } => ColumnType::Integer,
            Self::Decimal { .. } | Self::Float | Self::Double | Self::Year => ColumnType::Float,
            Self::Date => ColumnType::Date,
            Self::DateTime { .. } | Self::Timestamp { .. } => ColumnType::IsoTimestamp,
            // The bytes of any other character set are not in the order of Unicode.
            Self::Text { collation, .. }
                if collation.ends_with("_bin")
                    && ["utf", "ucs", "ascii"].iter().any(|it| collation.starts_with(it)) =>
            {
                ColumnType::Text
            }
            Self::Text { collation, .. } if !collation.contains("_ci") => ColumnType::CollatedText,
            Self::Text { .. } => ColumnType::FoldedText,
            Self::Binary { .. } | Self::Blob | Self::Bit { .. } => ColumnType::Blob,
            Self::Enum { labels } => ColumnType::Enum(labels.clone()),
            Self::Set { .. } | Self::Json | Self::Geometry => ColumnType::Json,
            Self::Time { .. } => ColumnType::Other,
        }
    }
}

/// Of `('a','it''s')`.
fn labels(list: &str) -> Option<Vec<String>> {
    let (mut labels, mut chars) = (Vec::new(), list.chars().peekable());
    while chars.next()? != ')' {
        chars.next_if_eq(&'\'')?;
        let mut label = String::new();
        loop {
            label.push(match chars.next()? {
                '\'' if chars.next_if_eq(&'\'').is_none() => break,
                '\\' => match chars.next()? {
                    '0' => '\0',
                    'n' => '\n',
                    'r' => '\r',
                    other => other,
                },
                other => other,
            });
        }
        labels.push(label);
    }
    Some(labels)
}
