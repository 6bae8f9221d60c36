//! A source's tables and types, as far as they decide what a query means.

use crate::expr::Collation;

/// How Postgres values are to be mapped before rules see them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize)]
pub struct ValueOptions {
    pub timestamps_iso8601: bool,
    /// `timestamp_max_precision` as digits after the second: 0, 3, 6 or 9. `None` if the config has no such key.
    pub max_subsecond_digits: Option<u8>,
    pub custom_postgres_types: bool,
    pub fixed_booleans_in_json: bool,
}

impl ValueOptions {
    /// As they apply to a [`ColumnType::IsoTimestamp`].
    pub fn always_iso_8601(self) -> Self {
        let digits = self.max_subsecond_digits.filter(|_| self.timestamps_iso8601).map_or(3, |it| it.min(6));
        Self { timestamps_iso8601: true, max_subsecond_digits: Some(digits), ..self }
    }
}

/// A table as queries can name it.
#[derive(Clone, Debug, PartialEq)]
pub struct SourceTable {
    /// Where the tables of several sources are reviewed together, the one tag under which queries read this one.
    pub tag: Option<String>,
    pub schema: String,
    pub name: String,
    pub columns: Vec<SourceColumn>,
    /// The columns that identify a row. There are none if rows can be identical.
    pub key: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SourceColumn {
    pub name: String,
    pub class: ColumnType,
    pub modifier: TypeModifier,
    /// The column's type as SQL writes it, for messages.
    pub type_name: String,
    pub is_nullable: bool,
}

/// A source's types, as far as they compare differently.
#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum ColumnType {
    Boolean,
    Integer,
    BigInteger,
    Float,
    Blob,
    /// All of a row's fields. Nothing is known of the types in such a table.
    Document,
    // Queries see all of the rest as text.
    Text,
    /// Text that sorts as in some language.
    CollatedText,
    /// `citext`.
    CaselessText,
    /// Text whose collation is not deterministic, and so may ignore more than case.
    LooseText,
    /// Text whose collation ignores case, in a source where nearly all text does.
    FoldedText,
    /// `char(n)`, with its length, or 0 if it has none.
    PaddedText(usize),
    Numeric,
    Uuid,
    Date,
    Time,
    /// With a time zone.
    Timestamp,
    LocalTimestamp,
    /// A `Timestamp` that is in ISO 8601 in every edition, by default to the millisecond.
    IsoTimestamp,
    /// With its labels.
    Enum(Vec<String>),
    Json,
    Array(Box<ColumnType>),
    /// Any other type, such as an interval. Its text sorts otherwise than its values.
    Other,
}

impl ColumnType {
    pub(crate) fn is_collatable(&self) -> bool {
        matches!(
            self,
            Self::Text | Self::CollatedText | Self::CaselessText | Self::LooseText | Self::PaddedText(_)
        ) || matches!(self, Self::Array(element) if element.is_collatable())
    }
}

/// What a [`ColumnType`] leaves unsaid. That is stored in a form that every release must read, and this is not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum TypeModifier {
    #[default]
    None,
    /// An exact number that always has this many digits after its point.
    Scale(i16),
    /// MySQL's `YEAR`: an exact number whose text has four digits.
    Year,
    /// A real of 32 bits, which is read from the fewest digits that tell it apart.
    Single,
    /// An integer whose division keeps the fraction.
    DividesExactly,
    /// A blob that is an unsigned number.
    Bits,
    /// A date or a timestamp whose arithmetic is on its digits, as on the number 20240306. If it cannot be NULL, its zero passes `IS NULL`.
    DigitDate { is_zero_null: bool },
    /// JSON that the source does not compare with text by its spelling.
    UnlikeItsText,
    /// Text, or the text in a document, that is equal to some other text.
    Collated(Collation),
    /// Text in which only the letters of ASCII have a case.
    AsciiCase,
    /// Text whose case changes by Unicode's special rules too, as `ß` does to `SS`.
    FullCase,
    /// Postgres's `jsonb`, in which a scalar is its own first and last element.
    BinaryJson { has_ascii_case: bool },
    /// A row of fields. It is NULL if they all are, and not NULL if none is.
    Composite,
    /// An array of collated texts, which the source does not keep as JSON.
    Set(Collation),
}

impl TypeModifier {
    /// Whether only the letters of ASCII have a case in the column's text.
    pub fn has_ascii_case(self) -> bool {
        matches!(self, Self::AsciiCase | Self::BinaryJson { has_ascii_case: true })
    }
}

impl SourceTable {
    /// All but the one that holds a whole document.
    pub(crate) fn named_columns(&self) -> impl Iterator<Item = &SourceColumn> {
        self.columns.iter().filter(|column| column.class != ColumnType::Document)
    }

    pub(crate) fn has_documents(&self) -> bool {
        self.columns.iter().any(|column| column.class == ColumnType::Document)
    }

    pub(crate) fn column(&self, name: &str) -> Option<&SourceColumn> {
        self.columns.iter().find(|column| column.name == name)
    }
}

/// How a number's declaration makes the source treat it otherwise than others of its type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quirks {
    /// As for `FLOAT(7,2)`, which equals whatever rounds to it.
    pub is_compared_otherwise: bool,
    /// As for `ZEROFILL`.
    pub has_other_text: bool,
}

impl Quirks {
    pub(crate) fn with(self, other: Self) -> Self {
        Self {
            is_compared_otherwise: self.is_compared_otherwise || other.is_compared_otherwise,
            has_other_text: self.has_other_text || other.has_other_text,
        }
    }
}

impl SourceColumn {
    /// For MySQL's. A part of the declaration that is not listed here may change anything.
    pub(crate) fn quirks_of_a_number(&self) -> Quirks {
        let mut words = self.type_name.split(' ');
        let has_scale = words.next().is_some_and(|it| it.contains('('));
        let is_real = (&self.class, self.modifier) == (&ColumnType::Float, TypeModifier::None);
        let of_word = |word| match word {
            "unsigned" => Quirks::default(),
            "zerofill" => Quirks { has_other_text: true, ..Quirks::default() },
            _ => Quirks { is_compared_otherwise: true, has_other_text: true },
        };
        words
            .map(of_word)
            .fold(Quirks { is_compared_otherwise: is_real && has_scale, ..Quirks::default() }, Quirks::with)
    }

    /// Whether it is an exact number of MySQL's, whose whole part can have more digits than a real holds.
    pub(crate) fn is_wide_in_mysql(&self) -> bool {
        match (&self.class, self.modifier) {
            (ColumnType::BigInteger, TypeModifier::DividesExactly) => true,
            (ColumnType::Float, TypeModifier::Scale(scale)) => {
                self.precision() > Some(scale + f64::DIGITS as i16)
            }
            _ => false,
        }
    }

    /// Whether it is a decimal of MySQL's that is synced as text whenever a real would lose a digit.
    pub(crate) fn is_long_decimal(&self) -> bool {
        matches!((&self.class, self.modifier), (ColumnType::Float, TypeModifier::Scale(_)))
            && self.precision() > Some(f64::DIGITS as i16)
    }

    /// Whether Postgres's cast to text gives other text than tablets get. It adds an address's mask, and writes no range as JSON.
    pub(crate) fn has_other_text_when_cast(&self, options: ValueOptions) -> bool {
        self.type_name == "inet" || options.custom_postgres_types && self.type_name.ends_with("range")
    }

    fn precision(&self) -> Option<i16> {
        self.type_name.split(['(', ',', ')']).nth(1)?.parse().ok()
    }
}
