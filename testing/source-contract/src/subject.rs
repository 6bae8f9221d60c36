//! What the contract does to a source, as its application and its operators would.

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_ingest::Source;

/// Every table has an integer key, and the text columns `list` and `body`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub list: String,
    pub body: String,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub table: &'static str,
    pub id: u32,
    /// It is inserted or updated. Without one, any row with that id is deleted. Its text needs no escaping.
    pub row: Option<Row>,
}

#[derive(Clone, Copy, Debug)]
pub enum Migration {
    Create(&'static str),
    Drop(&'static str),
    /// Deletes every row, in the quickest way that there is.
    Truncate(&'static str),
    /// Adds a column that no query reads, first if the source can. It is done to a table only once.
    AddColumn(&'static str),
    /// Drops `old`, and gives `new` its name, in one step.
    Replace {
        old: &'static str,
        new: &'static str,
    },
}

/// A private server, with no table at first. It panics at any failure.
#[async_trait]
pub trait Subject: Send + Sync + 'static {
    /// The key's column.
    const KEY: &'static str = "id";

    /// A new one, as each term of leadership has.
    fn source(&self) -> Arc<dyn Source>;

    /// As one transaction.
    async fn commit(&self, writes: &[Write]);

    async fn migrate(&self, migration: Migration);

    /// Makes all the changes so far impossible to stream. No leader is reading.
    async fn lose_changes(&mut self);

    /// Stops the server and starts it again, with all its commits. A source that has no process need do nothing.
    async fn restart(&mut self, _is_crash: bool) {}

    async fn back_up(&mut self);

    /// Puts the whole server back as it was at the backup, at the same address. No leader is reading.
    async fn restore(&mut self);
}
