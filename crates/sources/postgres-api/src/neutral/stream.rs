//! The stream's messages as events. Those that only Postgres has stay as they are, for its schema tracker.

use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bucketsync_source_api::{ChangeStream, Event, Spooled, SpooledTable};
use bytes::Bytes;

use crate::{Acknowledger, BARRIER_PREFIX, CommitId, MARKER_PREFIX, Message, Previews, Result, Stream};

pub struct Changes(pub Box<dyn Stream>);

#[async_trait]
impl ChangeStream for Changes {
    async fn next(&mut self) -> Result<Vec<Event>> {
        Ok(self.0.next().await?.into_iter().map(event).collect())
    }

    fn acknowledger(&self) -> Acknowledger {
        self.0.acknowledger()
    }

    fn previews(&mut self) -> Option<Previews> {
        self.0.previews()
    }
}

impl Changes {
    /// Whether these are all the rest of a barrier after its `Begin`.
    pub fn complete_a_barrier<'a>(mut events: impl Iterator<Item = &'a Event>) -> bool {
        matches!(events.next(), Some(Event::Marker { content, .. }) if content == BARRIER_PREFIX)
            && matches!(events.next(), Some(Event::Commit { .. }))
    }
}

impl Message {
    /// The message that stands for a transaction's `changes`, of which `few` are those of the tables that are not large.
    pub fn spooled(
        tables: Vec<SpooledTable>,
        few: Vec<Self>,
        changes: impl Iterator<Item = Result<Vec<Self>>> + Send + 'static,
    ) -> Self {
        let events = |messages: Vec<Self>| messages.into_iter().map(event).collect();
        Self::Spooled(Spooled::new(
            tables,
            events(few),
            Box::new(changes.map(move |batch| batch.map(events))),
        ))
    }
}

fn event(message: Message) -> Event {
    match message {
        Message::Begin { commit_lsn, committed_at, xid } => {
            Event::Begin(CommitId { position: commit_lsn, id: xid, time: committed_at })
        }
        Message::Commit { end_lsn, .. } => Event::Commit { end: end_lsn, cursor: None },
        Message::Idle { position } => Event::Idle { position, cursor: None },
        Message::Insert { table, new } => Event::Insert { table, new },
        Message::Update { table, old, new } => Event::Update { table, old, new },
        Message::Delete { table, old } => Event::Delete { table, old },
        Message::Truncate { tables } => Event::Truncate { tables },
        Message::Spooled(spooled) => Event::Spooled(spooled),
        Message::Marker { prefix, content, .. } => {
            let content = match &*prefix {
                MARKER_PREFIX => content,
                BARRIER_PREFIX => BARRIER_PREFIX.into(),
                _ => Bytes::new(),
            };
            // It is always within a transaction, which has the time.
            Event::Marker { content, time: SystemTime::UNIX_EPOCH }
        }
        Message::Relation(_) | Message::Unprintable { .. } | Message::MaySpool => {
            Event::Native(Arc::new(message))
        }
    }
}
