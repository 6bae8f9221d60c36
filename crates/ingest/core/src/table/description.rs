//! A table's description, as it is stored.

use std::fmt::Debug;
use std::ops::Deref;

use bucketsync_source_api::{ObjectId, Table, TableName};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;

#[derive(Clone, Debug)]
pub struct Description(pub Table, Form);

#[derive(Clone, Debug)]
enum Form {
    /// It is stored without its decoder.
    Plain,
    Own(&'static dyn OwnForm),
    /// It was stored in some source's own form. Until that [reads](Description::read) it, it is a table with no columns.
    Unread(Value),
}

/// For a source that stores more of a table than others do. It has all of that in the table's decoder.
pub trait OwnForm: Debug + Sync {
    /// It must have no `revision`.
    fn write(&self, table: &Table) -> serde_json::Result<Box<RawValue>>;

    fn read(&self, json: &Value) -> serde_json::Result<Table>;

    fn is_same(&self, a: &Table, b: &Table) -> bool;

    /// Those of a table's parts whose rows it has, by their own names.
    fn streamed_parts<'t>(&self, table: &'t Table) -> Vec<(&'t TableName, ObjectId)>;

    /// A table and those above it, by ids that outlast their names.
    fn relations<'t>(&self, table: &'t Table) -> Vec<(ObjectId, &'t TableName)>;

    /// Those of them that are described under a former name, each with its name in the source.
    fn renamed<'t>(&self, table: &'t Table) -> &'t [(TableName, TableName)];

    /// The key that the table with this name has across its partitions, of which `table` is one. Empty if there is none.
    fn key_of_ancestor<'t>(&self, table: &'t Table, name: &TableName) -> &'t [String];

    /// Whether only some of its rows are streamed.
    fn is_filtered(&self, table: &Table) -> bool;
}

impl Description {
    pub fn plain(table: Table) -> Self {
        Self(table, Form::Plain)
    }

    pub fn own(table: Table, form: &'static dyn OwnForm) -> Self {
        Self(table, Form::Own(form))
    }

    /// Completes one that has just been loaded.
    pub fn read(&mut self, form: &'static dyn OwnForm) -> serde_json::Result<()> {
        if let Form::Unread(json) = &self.1 {
            *self = Self::own(form.read(json)?, form);
        }
        Ok(())
    }

    pub fn streamed_parts(&self) -> Vec<(&TableName, ObjectId)> {
        if let Form::Own(form) = self.1 { form.streamed_parts(self) } else { Vec::new() }
    }

    pub fn relations(&self) -> Vec<(ObjectId, &TableName)> {
        if let Form::Own(form) = self.1 { form.relations(self) } else { Vec::new() }
    }

    pub fn renamed(&self) -> &[(TableName, TableName)] {
        if let Form::Own(form) = self.1 { form.renamed(self) } else { &[] }
    }

    pub fn key_of_ancestor(&self, name: &TableName) -> &[String] {
        if let Form::Own(form) = self.1 { form.key_of_ancestor(self, name) } else { &[] }
    }

    pub fn is_filtered(&self) -> bool {
        matches!(self.1, Form::Own(form) if form.is_filtered(self))
    }

    /// Whether a row reads the same under both, by what a connector says of its tables.
    pub fn has_rows_of(&self, other: &Self) -> bool {
        (self.id, &self.revision, &self.columns, &self.identity)
            == (other.id, &other.revision, &other.columns, &other.identity)
            && self.names().eq(other.names())
    }

    /// Whether it differs from an `earlier` one only in the last word of its [revision](Table::revision).
    pub fn refines(&self, earlier: &Self) -> bool {
        self.revision.rsplit_once(' ').is_some_and(|(revision, _)| {
            Self::plain(Table { revision: revision.into(), ..self.0.clone() }).has_rows_of(earlier)
        })
    }
}

impl Deref for Description {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.0
    }
}

impl PartialEq for Description {
    fn eq(&self, other: &Self) -> bool {
        match (&self.1, &other.1) {
            (Form::Plain, Form::Plain) => {
                self.has_rows_of(other)
                    && (self.is_absent, &self.unique_keys) == (other.is_absent, &other.unique_keys)
                    && self.decoder.is_some() == other.decoder.is_some()
            }
            (Form::Own(form), Form::Own(_)) => form.is_same(self, other),
            (Form::Unread(ours), Form::Unread(theirs)) => ours == theirs,
            _ => false,
        }
    }
}

impl Serialize for Description {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.1 {
            Form::Plain => self.0.serialize(serializer),
            Form::Own(form) => form.write(self).map_err(serde::ser::Error::custom)?.serialize(serializer),
            Form::Unread(json) => json.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Description {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Value::deserialize(deserializer)?;
        match json.get("revision") {
            Some(_) => Table::deserialize(json).map(Self::plain).map_err(D::Error::custom),
            None => Ok(Self(Table::default(), Form::Unread(json))),
        }
    }
}
