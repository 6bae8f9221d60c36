//! A table's description, as it is stored.

use std::ops::Deref;

use bucketsync_source_api::{ObjectId, Table, TableName};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Postgres = bucketsync_postgres_api::Table;

/// Postgres's is stored whole, in its own form. Any other has no decoder once it has been stored.
#[derive(Clone, Debug)]
pub struct Description(pub Table);

impl Deref for Description {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.0
    }
}

impl PartialEq for Description {
    fn eq(&self, other: &Self) -> bool {
        match (self.decoder_as::<Postgres>(), other.decoder_as::<Postgres>()) {
            (None, None) => self.has_rows_of(other) && self.decoder.is_some() == other.decoder.is_some(),
            (ours, theirs) => ours == theirs,
        }
    }
}

impl Description {
    /// Those of its parts whose rows it has, by their own names.
    pub fn streamed_parts(&self) -> impl Iterator<Item = (&TableName, ObjectId)> {
        let heaps = self.decoder_as::<Postgres>().into_iter().flat_map(|it| &it.heaps);
        heaps.filter(|heap| heap.logged).map(|heap| (&heap.name, heap.oid))
    }

    /// Whether only some of its rows are streamed.
    pub fn is_filtered(&self) -> bool {
        self.decoder_as::<Postgres>().is_some_and(|it| it.filtered_by.is_some())
    }

    /// Whether a row reads the same under both, by what a connector says of its tables.
    pub fn has_rows_of(&self, other: &Self) -> bool {
        (self.id, &self.revision, &self.columns, &self.identity)
            == (other.id, &other.revision, &other.columns, &other.identity)
            && self.names().eq(other.names())
    }
}

impl Serialize for Description {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.decoder_as::<Postgres>() {
            Some(table) => table.serialize(serializer),
            None => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Description {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = serde_json::Value::deserialize(deserializer)?;
        let table = match json.get("revision") {
            Some(_) => Table::deserialize(json),
            None => Postgres::deserialize(json).map(Table::from),
        };
        table.map(Self).map_err(D::Error::custom)
    }
}
