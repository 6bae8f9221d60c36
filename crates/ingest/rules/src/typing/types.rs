//! The type of a value: what the source takes it for, and how queries hold it.

use bucketsync_model::{FarTime, Value};

use super::letters::Letters;
use crate::expr::{Collation, Folding};
use crate::source_types::{ColumnType, Quirks, SourceColumn, SourceTable, TypeModifier, ValueOptions};

/// A set of SQLite's storage classes.
pub type Kinds = u8;
pub const NULL: Kinds = 1;
pub const INTEGER: Kinds = 2;
pub const REAL: Kinds = 4;
pub const TEXT: Kinds = 8;
pub const BLOB: Kinds = 16;
/// The value depends on a column that is not known, or on a document's field.
pub const UNKNOWN: Kinds = 32;
pub const NUMBER: Kinds = INTEGER | REAL;
pub const JSON_MEMBER: Kinds = NULL | NUMBER | TEXT;

/// A value's type in the source, as far as operators tell types apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sql<'t> {
    /// It depends on a column that is not known yet, so nothing is chosen or refused.
    #[default]
    Unknown,
    /// The constant NULL.
    Null,
    /// A constant in quotes, which takes the type of what it meets.
    Quoted,
    Boolean,
    Integer,
    /// An exact number that queries hold as a number.
    Decimal,
    /// Postgres's `numeric`, which queries hold as text. It has its digits after the point, if those are fixed.
    Numeric(Option<i16>),
    /// A real of 32 bits.
    Single,
    Real,
    /// A number that is computed from an untyped value. It may be an integer or a real.
    Number,
    Text,
    /// `char(n)`, with its length if all of its values have one.
    Padded(Option<usize>),
    Uuid,
    Enum(&'t [String]),
    Date,
    Time,
    Timestamp {
        is_zoned: bool,
    },
    /// A timestamp that the source has made text of. MySQL does so in a choice, and reads it as a time again beside another.
    TimestampText,
    /// What a function of time gives. It is not written as a column's timestamp is.
    Moment,
    Interval,
    Blob,
    /// A JSON column, a request's object, or what `->` gives.
    Json(Origin),
    /// MySQL's `SET`, which queries hold as a JSON array.
    Set,
    Array(&'t ColumnType),
    /// A value whose type is known only once it is read.
    Untyped(Origin),
    /// Any other type of column.
    Other,
    /// A choice among values that have no type in common.
    Mixed,
}

/// Where an untyped value, or some JSON, comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Unknown,
    /// `->>` of a column. The source gives text for it, and queries the JSON's own value.
    Member,
    /// An element of a column's JSON array.
    Element,
    /// The token.
    Claim,
    /// The client, which can choose any value.
    Parameter,
    /// A MongoDB document.
    Field,
}

impl Sql<'_> {
    /// Whether it is a number, and held as one.
    pub fn is_number(self) -> bool {
        matches!(
            self,
            Self::Boolean | Self::Integer | Self::Decimal | Self::Single | Self::Real | Self::Number
        )
    }

    pub fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp { .. } | Self::TimestampText | Self::Moment)
    }

    /// For messages about a value that is no column.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Boolean => "a boolean",
            Self::Integer => "an integer",
            Self::Decimal | Self::Numeric(_) => "an exact number",
            Self::Single | Self::Real => "a real",
            Self::Number => "a number",
            Self::Quoted | Self::Text | Self::Padded(_) | Self::Uuid | Self::Enum(_) => "text",
            Self::Date | Self::Time | Self::Timestamp { .. } | Self::Moment => "a time",
            Self::TimestampText => "a time as text",
            Self::Interval => "an interval",
            Self::Blob => "a blob",
            Self::Json(_) => "JSON",
            Self::Set | Self::Array(_) => "an array",
            Self::Untyped(Origin::Claim) => "a claim",
            Self::Untyped(Origin::Parameter) => "a parameter",
            Self::Untyped(Origin::Field) => "a document's field",
            Self::Untyped(_) => "a JSON member",
            Self::Mixed => "a choice among values of several types",
            Self::Unknown | Self::Null | Self::Other => "a value of another type",
        }
    }
}

/// Whose meaning an operator has. Postgres's also holds where no column is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Database {
    #[default]
    Postgres,
    MySql,
    MongoDb,
}

impl Database {
    pub fn of_table(table: &SourceTable) -> Self {
        Self::of(table.columns.iter().map(|it| (&it.class, it.modifier)))
    }

    /// That of a table with these columns.
    pub fn of<'t>(columns: impl IntoIterator<Item = (&'t ColumnType, TypeModifier)>) -> Self {
        let of_column = |column| match column {
            (&ColumnType::Document, _) => Self::MongoDb,
            (ColumnType::IsoTimestamp | ColumnType::FoldedText, _)
            | (ColumnType::Float, TypeModifier::Scale(_)) => Self::MySql,
            (
                _,
                TypeModifier::None
                | TypeModifier::Scale(_)
                | TypeModifier::Single
                | TypeModifier::AsciiCase
                | TypeModifier::FullCase
                | TypeModifier::Composite
                | TypeModifier::BinaryJson { .. },
            ) => Self::Postgres,
            (
                _,
                TypeModifier::DividesExactly
                | TypeModifier::Bits
                | TypeModifier::Year
                | TypeModifier::DigitDate { .. }
                | TypeModifier::UnlikeItsText
                | TypeModifier::Collated(_)
                | TypeModifier::Set(_),
            ) => Self::MySql,
        };
        columns.into_iter().map(of_column).max().unwrap_or_default()
    }
}

/// Where a value is computed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Place {
    #[default]
    Constant,
    /// At ingest, from one row of the source with this number.
    Row(usize),
    /// On a node, from a request or from several rows.
    Node,
}

impl Place {
    pub(super) fn with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Constant, place) | (place, Self::Constant) => place,
            _ if self == other => self,
            _ => Self::Node,
        }
    }
}

/// How far Postgres's equality of some text is from that of its bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Case {
    #[default]
    Exact,
    /// `citext`.
    Ignored,
    /// A nondeterministic collation.
    Loose,
}

/// How the source compares a value's text, or the text within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TextRules {
    pub case: Case,
    /// MySQL's or MongoDB's.
    pub collation: Option<Collation>,
    /// Whether it is made of texts of two such collations.
    pub has_two_collations: bool,
    /// Whether it sorts as in some language, and not by its bytes.
    pub sorts_by_language: bool,
    /// Whether it is cut from a time. Such texts sort among themselves by their bytes, though not against any constant.
    pub is_part_of_a_time: bool,
}

impl TextRules {
    /// Those of text that is made of both, or of a comparison of the two.
    pub(super) fn with(self, other: Self) -> Self {
        let differ = self.collation.zip(other.collation).is_some_and(|(a, b)| a != b);
        Self {
            case: self.case.max(other.case),
            collation: self.collation.max(other.collation),
            has_two_collations: self.has_two_collations || other.has_two_collations || differ,
            sorts_by_language: self.sorts_by_language || other.sorts_by_language,
            is_part_of_a_time: self.is_part_of_a_time || other.is_part_of_a_time,
        }
    }

    /// The collation, unless texts are equal under it only if their bytes are.
    pub fn inexact_collation(self) -> Option<Collation> {
        self.collation.filter(|it| !it.is_exact())
    }

    pub fn is_exact(self) -> bool {
        self.case == Case::Exact && self.inexact_collation().is_none()
    }
}

/// What MySQL has cast to text within a value. A cast has the session's collation, and that weighs as much as a column's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cast {
    #[default]
    Nothing,
    /// A value with no collation, or with MySQL's default one.
    Plain,
    /// Text of another collation, which the cast takes away.
    OfCollatedText,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Type<'t> {
    pub sql: Sql<'t>,
    pub text: TextRules,
    pub database: Database,
    pub place: Place,
    /// The storage classes of the values that tablets would get.
    pub(super) kinds: Kinds,
    /// The column that the value has its type from. Only refusals depend on it, and no operator does.
    pub column: Option<&'t SourceColumn>,
    /// Whether it is the token's `sub`.
    pub is_subject: bool,
    /// Whether it is that for some requests or buckets.
    pub may_be_subject: bool,
    /// Whether it reads the token, or a client's parameter.
    pub is_requested: bool,
    /// Whether PowerSync holds it as a double even if it is whole, as it does a request's numbers.
    pub is_double: bool,
    /// Whether it is a `bigint`, or computed from one.
    pub is_wide: bool,
    /// Whether it is an exact number that can have more digits than a real holds.
    pub has_many_digits: bool,
    /// Whether it is what MySQL's `json_extract` gives. That is JSON there, so its text has a string's quotes.
    pub is_quoted: bool,
    /// Whether it is Postgres's `jsonb`.
    pub is_binary_json: bool,
    /// Whether it is MySQL's `BIT`, which conditions read as a number and tablets would get as a blob.
    pub is_bits: bool,
    /// Whether it is MySQL's `YEAR`, or a choice among those.
    pub is_year: bool,
    /// Whether it is MySQL's date in a column that cannot be NULL, where the zero date passes `IS NULL`.
    pub is_zero_null: bool,
    /// Whether it is made of the clock's time.
    pub is_running: bool,
    /// The most digits after the second that the source has in any column's time which it is made of.
    pub subsecond_digits: u8,
    /// What the declarations of the columns that it is computed from add to their types. Only refusals depend on it.
    pub quirks: Quirks,
    pub(super) letters: Letters,
    /// Only refusals depend on it.
    pub(super) cast: Cast,
}

impl<'t> Type<'t> {
    pub(super) fn new(sql: Sql<'t>, kinds: Kinds) -> Self {
        Self { sql, kinds, ..Self::default() }
    }

    pub fn unknown() -> Self {
        Self::new(Sql::Unknown, UNKNOWN)
    }

    /// Text that is equal and sorts by its bytes, such as a table's name.
    pub fn plain_text() -> Self {
        Self::new(Sql::Text, TEXT)
    }

    /// The object that a token's claims or a client's parameters are in.
    pub fn of_request(origin: Origin) -> Self {
        Self { place: Place::Node, is_requested: true, is_double: true, ..Self::new(Sql::Json(origin), TEXT) }
    }

    pub fn of_column(column: &'t SourceColumn, database: Database) -> Self {
        let of = Self::of_class(&column.class, column.modifier, database);
        let declared = column.type_name.split(['(', ')']).nth(1).and_then(|it| it.parse().ok());
        let subsecond_digits = match (of.sql, database) {
            (Sql::Time | Sql::Timestamp { .. }, Database::MySql) => declared.unwrap_or(0),
            (Sql::Time | Sql::Timestamp { .. }, _) => declared.unwrap_or(6),
            _ => of.subsecond_digits,
        };
        let is_declared = database == Database::MySql && of.sql.is_number();
        let quirks = if is_declared { column.quirks_of_a_number() } else { Quirks::default() };
        let of = Self { column: Some(column), subsecond_digits, quirks, ..of };
        if column.is_nullable { of } else { of.never_null() }
    }

    /// That of a column which may be NULL. A column that holds a document has the type of that document's fields.
    pub fn of_class(class: &'t ColumnType, modifier: TypeModifier, database: Database) -> Self {
        use ColumnType as C;
        let scale = match modifier {
            TypeModifier::Scale(scale) => Some(scale),
            TypeModifier::Year => Some(0),
            _ => None,
        };
        let (sql, kinds) = match class {
            C::Boolean => (Sql::Boolean, INTEGER),
            C::Integer | C::BigInteger => (Sql::Integer, INTEGER),
            C::Float if scale.is_some() => (Sql::Decimal, REAL),
            C::Float if modifier == TypeModifier::Single => (Sql::Single, REAL),
            C::Float => (Sql::Real, REAL),
            C::Blob if modifier == TypeModifier::Bits => (Sql::Integer, BLOB),
            C::Blob => (Sql::Blob, BLOB),
            C::Document => (Sql::Untyped(Origin::Field), UNKNOWN),
            C::Text | C::CollatedText | C::CaselessText | C::LooseText | C::FoldedText => (Sql::Text, TEXT),
            C::PaddedText(length) => (Sql::Padded(Some(*length).filter(|it| *it > 0)), TEXT),
            C::Numeric => (Sql::Numeric(scale), TEXT),
            C::Uuid => (Sql::Uuid, TEXT),
            C::Date => (Sql::Date, TEXT),
            C::Time => (Sql::Time, TEXT),
            C::Timestamp | C::IsoTimestamp => (Sql::Timestamp { is_zoned: true }, TEXT),
            C::LocalTimestamp => (Sql::Timestamp { is_zoned: false }, TEXT),
            C::Enum(labels) => (Sql::Enum(labels), TEXT),
            C::Json if matches!(modifier, TypeModifier::Set(_)) => (Sql::Set, TEXT),
            C::Json => (Sql::Json(Origin::Member), TEXT),
            C::Array(element) => (Sql::Array(element), TEXT),
            C::Other => (Sql::Other, TEXT),
        };
        let collation =
            if let TypeModifier::Collated(it) | TypeModifier::Set(it) = modifier { Some(it) } else { None };
        let text = TextRules {
            case: match class {
                C::CaselessText => Case::Ignored,
                C::LooseText => Case::Loose,
                _ => Case::Exact,
            },
            collation,
            has_two_collations: false,
            is_part_of_a_time: false,
            sorts_by_language: match class {
                C::CollatedText | C::CaselessText | C::LooseText | C::FoldedText => true,
                C::PaddedText(_) | C::Enum(_) => true,
                // The text in these has the database's own collation.
                C::Json | C::Array(_) | C::Other if database == Database::Postgres => {
                    !modifier.has_ascii_case()
                }
                _ => collation.is_some_and(|it| it.folding != Folding::None),
            },
        };
        Self {
            text,
            database,
            is_wide: *class == C::BigInteger,
            has_many_digits: matches!(class, C::BigInteger | C::Numeric)
                || scale.is_some()
                || modifier == TypeModifier::Bits,
            is_binary_json: matches!(modifier, TypeModifier::BinaryJson { .. }),
            is_bits: modifier == TypeModifier::Bits,
            is_year: modifier == TypeModifier::Year,
            subsecond_digits: match sql {
                Sql::Time | Sql::Timestamp { .. } => 6,
                Sql::Untyped(Origin::Field) => 3,
                _ => 0,
            },
            is_zero_null: modifier == TypeModifier::DigitDate { is_zero_null: true },
            ..Self::new(sql, kinds | NULL)
        }
    }

    pub(super) fn of_constant(value: &Value) -> Self {
        match value {
            Value::Null => Self::new(Sql::Null, NULL),
            Value::Integer(integer) => Self {
                has_many_digits: integer.unsigned_abs() >= 1 << f64::MANTISSA_DIGITS,
                ..Self::new(Sql::Integer, INTEGER)
            },
            Value::Real(_) => Self::new(Sql::Decimal, REAL),
            Value::Text(_) => Self::new(Sql::Quoted, TEXT),
            Value::Blob(_) if FarTime::of(value).is_some() => Self::new(Sql::Moment, BLOB),
            Value::Blob(_) => Self::new(Sql::Blob, BLOB),
        }
    }

    #[must_use]
    pub fn at(self, place: Place) -> Self {
        Self { place, ..self }
    }

    #[must_use]
    pub fn never_null(self) -> Self {
        Self { kinds: self.kinds & !NULL, ..self }
    }

    /// The type of a column that has this value, as a tree's or a parameter query's does.
    #[must_use]
    pub fn selected(self) -> Self {
        Self { sql: if self.sql == Sql::Quoted { Sql::Text } else { self.sql }, place: Place::Node, ..self }
    }

    pub fn may_be(&self, kinds: Kinds) -> bool {
        self.kinds & kinds != 0
    }

    /// Whether its storage classes are known.
    pub fn is_known(&self) -> bool {
        !self.may_be(UNKNOWN)
    }

    /// [`NUMBER`], [`TEXT`] or [`BLOB`], if all its values but NULL are of one of them. No two of these compare equal.
    pub fn sort(&self) -> Option<Kinds> {
        let kinds = self.kinds & !NULL;
        [NUMBER, TEXT, BLOB].into_iter().find(|sort| kinds != 0 && kinds & !sort == 0)
    }

    /// Whether it is a time that has lost digits of its second, so that two which differ in the source can be equal.
    pub fn is_cut(&self, options: ValueOptions) -> bool {
        let usually_kept = if self.database == Database::Postgres { 6 } else { 3 };
        self.subsecond_digits > options.max_subsecond_digits.unwrap_or(usually_kept)
    }

    /// The same where the config has not asked for that.
    pub fn is_cut_by_default(&self, options: ValueOptions) -> bool {
        options.max_subsecond_digits.is_none() && self.is_cut(options)
    }

    pub fn is_json(&self) -> bool {
        matches!(self.sql, Sql::Json(_) | Sql::Set)
    }

    /// Whether it is an array of Postgres's in which only a further dimension gives an element that is an array.
    pub fn has_dimensions(&self) -> bool {
        matches!(self.sql, Sql::Array(element) if !matches!(element, ColumnType::Json | ColumnType::Array(_) | ColumnType::Other))
    }

    pub fn is_array(&self) -> bool {
        matches!(self.sql, Sql::Array(_))
    }

    /// Whether it is text that MySQL makes of another type, and so has the collation of the session.
    pub fn is_cast_in_mysql(&self) -> bool {
        self.is_of_mysql()
            && self.sql == Sql::Text
            && self.text.sorts_by_language
            && self.text.collation.is_none()
    }

    pub(super) fn is_of_mysql(&self) -> bool {
        self.database == Database::MySql
    }

    /// The type of a name that several tables or queries give a type. If those differ, each is to be judged by itself.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        let is_alike = self.sql == other.sql && self.text == other.text;
        Self {
            kinds: self.kinds | other.kinds,
            is_subject: self.is_subject && other.is_subject,
            may_be_subject: self.may_be_subject || other.may_be_subject,
            is_double: self.is_double || other.is_double,
            is_wide: self.is_wide || other.is_wide,
            has_many_digits: self.has_many_digits || other.has_many_digits,
            subsecond_digits: self.subsecond_digits.max(other.subsecond_digits),
            quirks: self.quirks.with(other.quirks),
            cast: self.cast.max(other.cast),
            ..if is_alike { self } else { Self::unknown().at(self.place) }
        }
    }

    /// Where the members and elements of this value come from, if it can be read as JSON.
    pub(super) fn origin(&self) -> Option<Origin> {
        match self.sql {
            Sql::Unknown => Some(Origin::Unknown),
            Sql::Json(origin) | Sql::Untyped(origin) => Some(origin),
            Sql::Text if self.is_requested => Some(Origin::Claim),
            Sql::Text if self.database == Database::MongoDb => Some(Origin::Field),
            // A constant is as harmless as what a client chooses.
            Sql::Quoted => Some(Origin::Parameter),
            Sql::Null | Sql::Text | Sql::Set | Sql::Array(_) | Sql::Other => Some(Origin::Member),
            _ => None,
        }
    }

    /// The type of this array's elements.
    #[must_use]
    pub fn element(self) -> Self {
        let Self { database, place, column, is_requested, is_double, .. } = self;
        let untyped = |sql| Self::new(sql, if self.is_known() { JSON_MEMBER } else { UNKNOWN });
        let of = match (self.sql, self.origin()) {
            (Sql::Array(class), _) if *class != ColumnType::Json => {
                Self { column, ..Self::of_class(class, TypeModifier::None, database) }
            }
            (Sql::Set, _) => Self { text: self.text, column, ..Self::new(Sql::Text, TEXT | NULL) },
            (_, Some(Origin::Unknown)) => untyped(Sql::Unknown),
            (_, Some(Origin::Member)) => {
                Self { text: self.text_within(), ..untyped(Sql::Untyped(Origin::Element)) }
            }
            (_, Some(origin)) => Self { text: self.text_within(), ..untyped(Sql::Untyped(origin)) },
            (_, None) => untyped(Sql::Mixed),
        };
        let subsecond_digits = of.subsecond_digits.max(self.subsecond_digits);
        Self { database, place, is_requested, is_double, subsecond_digits, ..of }
    }

    /// The rules of the strings in this JSON. Only MongoDB applies a collation to them.
    pub(super) fn text_within(&self) -> TextRules {
        match self.database {
            Database::MongoDb => self.text,
            Database::MySql => TextRules::default(),
            Database::Postgres => {
                TextRules { sorts_by_language: self.text.sorts_by_language, ..Default::default() }
            }
        }
    }
}
