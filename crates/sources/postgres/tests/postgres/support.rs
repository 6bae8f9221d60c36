use std::time::Duration;

use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, PostgresBuilder};

pub const PUBLICATION: &str = "powersync";

/// A private server, and a connection to it.
pub struct Db {
    pub postgres: Postgres,
    pub options: ConnectOptions,
    pub source: Source,
    pub slot: SlotName,
}

impl Db {
    /// With a publication of all tables.
    pub async fn start(schema: &str) -> Self {
        Self::build(
            Postgres::builder(),
            &format!("{schema}; CREATE PUBLICATION {PUBLICATION} FOR ALL TABLES"),
        )
        .await
    }

    pub async fn build(builder: PostgresBuilder, script: &str) -> Self {
        let postgres = builder.start().unwrap();
        postgres.sql(script).unwrap();
        let options = options_for(&postgres);
        let source = Source::connect(&options).await.unwrap();
        Self { postgres, options, source, slot: SlotName::new("test_", 7).unwrap() }
    }

    pub fn sql(&self, script: &str) -> String {
        self.postgres.sql(script).unwrap()
    }

    pub fn major_version(&self) -> u32 {
        self.sql("SHOW server_version_num").parse::<u32>().unwrap() / 10_000
    }

    pub async fn tables(&self) -> Vec<Table> {
        self.source.describe(PUBLICATION).await.unwrap().unwrap().tables
    }

    pub async fn table(&self, name: &str) -> Table {
        self.tables().await.into_iter().find(|table| table.name.name == name).expect(name)
    }

    pub async fn replication(&self) -> Replication {
        Replication::connect(&self.options, 1).await.unwrap()
    }

    pub async fn create_slot(&self) -> Lsn {
        self.replication().await.create_slot(&self.slot).await.unwrap()
    }

    /// Creates the slot, and takes a snapshot that is read on this many connections.
    pub async fn snapshot(&self, connections: usize) -> Reading {
        self.snapshot_that(WhenAwaited::GiveUp, connections).await
    }

    pub async fn snapshot_that(&self, when_awaited: WhenAwaited, connections: usize) -> Reading {
        let position = self.create_slot().await;
        let snapshot =
            Copier::connect(&self.options, &self.source).await.unwrap().snapshot(when_awaited).await.unwrap();
        Reading { snapshot, position, connections }
    }

    pub async fn try_stream(&self, start: Lsn) -> Result<Stream> {
        self.replication().await.stream(&self.slot, PUBLICATION, start, StreamOptions::default()).await
    }

    /// Everything that has been committed and not read yet.
    pub async fn drain(&self, stream: &mut Stream) -> Vec<Message> {
        let token = rand::random::<[u8; 8]>();
        self.source.emit_marker("drain", &token).await.unwrap();
        let mut messages = Vec::new();
        loop {
            messages.extend(next(stream).await.unwrap());
            let is_ours = |message: &Message| matches!(message, Message::Marker { content, .. } if content[..] == token);
            if let Some(marker) = messages.iter().rposition(is_ours) {
                messages.truncate(marker);
                return messages;
            }
        }
    }
}

pub struct Reading {
    pub snapshot: Snapshot,
    position: Lsn,
    connections: usize,
}

impl Reading {
    /// That of the slot.
    pub fn position(&self) -> Lsn {
        self.position
    }

    pub async fn start(&self, table: &Table, extent: &RowScope) -> Result<TableCopy> {
        let needed = &vec![true; table.columns.len()];
        self.snapshot.read(&Selection { table, needed, extent }, self.connections).await
    }

    pub async fn read(&self, table: &Table, extent: &RowScope) -> Result<Vec<Tuple>> {
        rest(self.start(table, extent).await?).await
    }

    pub async fn fetch(&self, table: &Table, key: &[&str]) -> Result<Option<Tuple>> {
        let key = key.iter().map(|&value| value.to_owned()).collect();
        Ok(self.read(table, &RowScope::Keys(vec![key])).await?.pop())
    }
}

pub async fn rest(mut copy: TableCopy) -> Result<Vec<Tuple>> {
    let mut rows = Vec::new();
    while let Some(chunk) = copy.next().await? {
        rows.extend(chunk);
    }
    Ok(rows)
}

pub fn options_for(postgres: &Postgres) -> ConnectOptions {
    let ca_pem = postgres.certificates().map(|certificates| certificates.authority.clone());
    let ssl_mode = if ca_pem.is_some() { SslMode::VerifyFull } else { SslMode::Disable };
    ConnectOptions { ssl_mode, ca_pem, ..ConnectOptions::from_uri(&postgres.url()).unwrap() }
}

pub async fn next(stream: &mut Stream) -> Result<Vec<Message>> {
    tokio::time::timeout(Duration::from_secs(60), stream.next()).await.expect("the stream is stuck")
}

/// Reads on until the stream fails.
pub async fn failure(mut stream: Stream) -> Error {
    loop {
        if let Err(error) = next(&mut stream).await {
            return error;
        }
    }
}

pub async fn copy_tuples(snapshot: &Reading, table: &Table) -> Vec<Tuple> {
    snapshot.read(table, &RowScope::Whole).await.unwrap()
}

/// The table's rows, shown and sorted.
pub async fn copy(snapshot: &Reading, table: &Table) -> Vec<String> {
    let mut rows: Vec<_> = copy_tuples(snapshot, table).await.iter().map(show).collect();
    rows.sort();
    rows
}

pub fn show(tuple: &Tuple) -> String {
    let fields = tuple.fields().map(|field| match field.unwrap() {
        Field::Null => "<null>",
        Field::Unchanged => "<unchanged>",
        Field::Unprintable => "<unprintable>",
        Field::Text(text) => text,
    });
    fields.collect::<Vec<_>>().join("|")
}

/// The row changes among `messages`, a line each.
pub fn changes(messages: &[Message]) -> Vec<String> {
    let show_old = |old: &OldTuple| match old {
        OldTuple::Key(tuple) => format!("key {}", show(tuple)),
        OldTuple::Full(tuple) => format!("full {}", show(tuple)),
    };
    let lines = messages.iter().filter_map(|message| match message {
        Message::Insert { new, .. } => Some(format!("insert {}", show(new))),
        Message::Update { old: None, new, .. } => Some(format!("update {}", show(new))),
        Message::Update { old: Some(old), new, .. } => {
            Some(format!("update {} to {}", show_old(old), show(new)))
        }
        Message::Delete { old, .. } => Some(format!("delete {}", show_old(old))),
        Message::Truncate { tables } => Some(format!("truncate {}", tables.len())),
        _ => None,
    });
    lines.collect()
}

pub fn commit_ends(messages: &[Message]) -> Vec<Lsn> {
    let ends = messages.iter().filter_map(|message| match message {
        Message::Commit { end_lsn, .. } => Some(*end_lsn),
        _ => None,
    });
    ends.collect()
}
