//! Tables, as far as ingest has to know them.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ColumnType, RowDecoder, TypeModifier};

/// The source's number for a table or some other object.
pub type ObjectId = u32;

/// A *schema* is whatever holds tables: in MySQL and MongoDB, a database.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    pub schema: String,
    pub name: String,
}

impl TableName {
    /// The name as standard SQL.
    pub fn quoted(&self) -> String {
        [&self.schema, &self.name].map(|part| format!("\"{}\"", part.replace('"', "\"\""))).join(".")
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.schema, self.name)
    }
}

/// The wanted tables at one moment. One that is in neither list does not exist. Its rows are removed from tablets, unless
/// its absence is [unexplained](Absence::Unexplained).
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub tables: Vec<Table>,
    pub unusable: Vec<Unusable>,
    /// What is known of the named tables that do not exist, for a source whose catalog cannot tell a drop from a rename.
    pub absent: BTreeMap<TableName, Absence>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Absence {
    /// The stream has shown its drop.
    Dropped,
    /// Its rows may live on under another name. If tablets have been served from it, its readers are held. With the fix.
    Unexplained(String),
}

/// A table that exists and cannot be synced. Its readers are held until it can.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unusable {
    pub name: TableName,
    /// It follows the name, as in "has no primary key".
    pub problem: String,
    pub fix: String,
    /// A wildcard passes over it.
    pub is_view: bool,
}

/// Ingest stores the last description of each table that it follows, but for the decoder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// No two tables of one catalog share it. A hash of the name will do.
    pub id: ObjectId,
    pub name: TableName,
    /// Opaque. It must change whenever a tuple's fields, or what they decode to, do. The table is then copied again.
    /// Until then ingest may keep its first `decoder`, so it must also cover whatever a snapshot takes from that.
    /// A release that only decodes decimals better adds a word after a space. Readers then wait only if a row differs.
    pub revision: String,
    /// In the order of a tuple's fields, by copy and by stream.
    pub columns: Vec<Column>,
    pub identity: RowIdentity,
    /// If the source tells them, the columns of each unique index that could be its key, in the order of that index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unique_keys: Vec<Vec<usize>>,
    /// Whether the last column is a whole [document](crate::Tuple::with_document), whose fields queries read as columns.
    pub has_documents: bool,
    /// Whether its columns' [numbers](Column::number) are only their places, which shift when one is added or dropped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_shifting_numbers: bool,
    /// Whether it does not exist, and is read as empty. Readers of a denial by it are held until it exists and has been copied.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_absent: bool,
    /// Other names under which queries read its rows, nearest first, such as those of the tables that it is a partition of.
    pub aliases: Vec<TableName>,
    /// If a query sees only some of the columns through an alias, those of each alias.
    pub alias_columns: Vec<Vec<String>>,
    /// The columns that exist and are not in its tuples, each with its number.
    pub unstreamed: Vec<(String, i16)>,
    /// Whether nothing but habit keeps the key unique.
    pub is_key_presumed: bool,
    /// Its parts that can be [copied alone](crate::RowScope::Parts).
    pub parts: Vec<ObjectId>,
    /// Whether the source's default schema is not `public`, and has that name only as an alias. Ingest sets it.
    #[serde(skip)]
    pub is_public_an_alias: bool,
    #[serde(skip)]
    pub decoder: Option<Arc<dyn RowDecoder>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// Beside a mask, `*` gives a column only while it keeps both its name and this. If the source has no lasting number for
    /// a column, give its [place](Table::has_shifting_numbers).
    pub number: i16,
    /// As the source writes it, such as `numeric(10,2)`.
    pub type_name: String,
    /// How the source compares it, for the review of a sync config.
    pub class: ColumnType,
    pub not_null: bool,
    /// False only if it is sure to have had this name since its table was created.
    pub may_be_renamed: bool,
}

/// How an update or delete says which row it means. Numbers are ascending indexes into [`Table::columns`].
///
/// A row is filed under the text of its key's fields, so keys that are equal must have the same text, for ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowIdentity {
    /// An old tuple holds only these columns, and an update may leave [large values out](crate::Field::Unchanged).
    Key(Vec<usize>),
    /// Every new tuple is the whole row. Without a key, so is every old one, and identical rows may exist. That needs exact
    /// [snapshots](crate::Contents) and a stream that repeats nothing, so a [`Connection`](crate::Connection) must give a key.
    Full { key: Option<Vec<usize>> },
    /// Nothing that can be relied on, so the table can have only inserts.
    #[default]
    None,
}

impl RowIdentity {
    /// The columns that are unique at every moment, if any.
    pub fn key(&self) -> Option<&[usize]> {
        match self {
            Self::Key(key) | Self::Full { key: Some(key) } => Some(key),
            Self::Full { key: None } | Self::None => None,
        }
    }
}

impl Table {
    /// A table of whole rows, with the indexes of its key's columns.
    pub fn new(
        id: ObjectId,
        name: TableName,
        revision: String,
        columns: Vec<Column>,
        mut key: Vec<usize>,
        decoder: Arc<dyn RowDecoder>,
    ) -> Self {
        key.sort_unstable();
        let identity = RowIdentity::Full { key: Some(key) };
        Self { id, name, revision, columns, identity, decoder: Some(decoder), ..Self::default() }
    }

    pub fn decoder_as<T: RowDecoder>(&self) -> Option<&T> {
        (self.decoder.as_deref()? as &dyn Any).downcast_ref()
    }

    /// Only a table that has its decoder knows this.
    pub fn modifier(&self, column: usize) -> TypeModifier {
        self.decoder.as_ref().map_or(TypeModifier::None, |decoder| decoder.modifier(column))
    }

    /// The names that queries may read it under, nearest first.
    pub fn names(&self) -> impl Iterator<Item = &TableName> + Clone {
        std::iter::once(&self.name).chain(&self.aliases)
    }

    /// The name and number of every column, streamed or not.
    pub fn numbered_columns(&self) -> impl Iterator<Item = (&str, i16)> + Clone {
        let unstreamed = self.unstreamed.iter().map(|(name, number)| (name.as_str(), *number));
        self.columns.iter().map(|it| (it.name.as_str(), it.number)).chain(unstreamed)
    }

    pub fn number_of(&self, name: &str) -> Option<i16> {
        self.numbered_columns().find(|it| it.0 == name).map(|(_, number)| number)
    }
}
