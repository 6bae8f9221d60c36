//! Tells ingest which rows open transactions have changed, so that it can read their records before the commit.

use std::sync::Arc;

use bucketsync_postgres_api::{Preview, Previews};
use tokio::sync::mpsc;

use super::Transaction;
use crate::{Message, OldTuple, Tuple};

/// A wider row is left out. It would hold much memory, and its one lookup is little beside its other costs.
const PREVIEW_BYTES: usize = 256 << 10;
/// One usual piece. The stream never waits for room.
const QUEUED_PREVIEWS: usize = 32;

pub struct Previewer {
    out: mpsc::Sender<Preview>,
    gathered: Preview,
    bytes: usize,
}

impl Previewer {
    pub fn new() -> (Self, Previews) {
        let (out, previews) = mpsc::channel(QUEUED_PREVIEWS);
        (Self { out, gathered: Preview::default(), bytes: 0 }, previews)
    }

    /// All messages between two calls of [`Self::send`] are of one transaction.
    pub(super) fn add(&mut self, message: Message, transaction: &Transaction) {
        let Transaction { declared, has_committed, has_deleted, .. } = transaction;
        let (table, old, new) = match message {
            Message::Insert { table, new } => (table, None, Some(new)),
            Message::Update { table, old, new } => (table, old, Some(new)),
            Message::Delete { table, old } => (table, Some(old), None),
            _ => return,
        };
        let rows = [old.map(|(OldTuple::Key(row) | OldTuple::Full(row))| row), new];
        let bytes: usize = rows.iter().flatten().map(Tuple::byte_len).sum();
        if self.bytes + bytes > PREVIEW_BYTES {
            self.send();
        }
        let tables = &mut self.gathered.tables;
        let place = tables.iter().position(|(id, _)| *id == table).or_else(|| {
            let columns = &declared.iter().rfind(|relation| relation.oid == table)?.columns;
            tables.push((table, columns.iter().map(|column| column.name.clone()).collect()));
            self.gathered.transaction = Arc::downgrade(has_committed);
            Some(tables.len() - 1)
        });
        if let Some(place) = place.filter(|_| bytes <= PREVIEW_BYTES) {
            self.gathered.rows.extend(rows.into_iter().flatten().map(|row| (place, row)));
            (self.bytes, self.gathered.has_deleted) = (self.bytes + bytes, *has_deleted);
        }
    }

    pub fn send(&mut self) {
        let preview = std::mem::take(&mut self.gathered);
        if std::mem::take(&mut self.bytes) > 0 {
            _ = self.out.try_send(preview);
        }
    }
}
