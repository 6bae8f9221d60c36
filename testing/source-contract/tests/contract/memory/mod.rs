//! A database in memory, at both ends of what a connector may be.

mod connector;
mod verdicts;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bucketsync_ingest::Source;
use bucketsync_source_api::{ControlRecord, Event, Field, OldTuple, TableName, Tuple};
use bucketsync_source_contract::{Migration, Row, Subject, Write};
use parking_lot::Mutex;

use self::connector::MemoryConnector;

/// It keeps a record, logs its markers and every row, and knows exactly what its snapshots contain.
mod generous {
    bucketsync_source_contract::contract!(start: super::Memory::new(true));
}

/// It may only read. Its snapshots are vague, and of many changes it knows only the key or the table.
mod grudging {
    bucketsync_source_contract::contract!(start: super::Memory::new(false));
}

struct Memory {
    server: Arc<Mutex<Server>>,
    backup: Option<Server>,
}

#[derive(Clone, Default)]
struct Server {
    is_generous: bool,
    id: u64,
    run: u64,
    tables: BTreeMap<&'static str, Stored>,
    /// A position is an index into this.
    log: Vec<Arc<Logged>>,
    /// The transactions before this one cannot be streamed.
    oldest: usize,
    /// This transaction and those after it are kept from the stream for now.
    withheld_from: Option<usize>,
    descriptions: u32,
    record: ControlRecord,
}

#[derive(Clone)]
struct Stored {
    id: u32,
    /// Whether it has a first column besides the usual ones.
    is_wide: bool,
    is_unusable: bool,
    rows: Arc<BTreeMap<u32, Row>>,
}

struct Logged {
    /// Random.
    id: u32,
    time: SystemTime,
    events: Vec<Event>,
}

fn name(table: &str) -> TableName {
    TableName { schema: "app".into(), name: table.into() }
}

impl Stored {
    fn revision(&self) -> String {
        self.is_wide.to_string()
    }

    fn tuple(&self, id: u32, row: Option<&Row>) -> Tuple {
        let (id, text) = (id.to_string(), |text| row.map(text).map_or(Field::Null, Field::Text));
        let [list, body]: [fn(&Row) -> &str; 2] = [|it| &it.list, |it| &it.body];
        let fields = [Field::Text("1"), Field::Text(&id), text(list), text(body)];
        Tuple::from_fields(fields.into_iter().skip((!self.is_wide).into()))
    }
}

impl Server {
    fn append(&mut self, events: Vec<Event>) {
        self.log.push(Logged { id: rand::random(), time: SystemTime::now(), events }.into());
    }
}

impl Memory {
    fn new(is_generous: bool) -> Self {
        Self {
            server: Arc::new(Server { is_generous, id: rand::random(), run: 1, ..Server::default() }.into()),
            backup: None,
        }
    }
}

#[async_trait]
impl Subject for Memory {
    fn source(&self) -> Arc<dyn Source> {
        bucketsync_ingest::connector(MemoryConnector::new(self.server.clone()))
    }

    async fn commit(&self, writes: &[Write]) {
        let (server, mut events) = (&mut *self.server.lock(), Vec::new());
        let (number, is_vague) = (server.log.len(), !server.is_generous && writes.len() < 10);
        for (nth, Write { table, id, row }) in writes.iter().enumerate() {
            let stored = server.tables.get_mut(table).unwrap();
            match row {
                Some(row) => Arc::make_mut(&mut stored.rows).insert(*id, row.clone()),
                None => Arc::make_mut(&mut stored.rows).remove(id),
            };
            let tuple = stored.tuple(*id, row.as_ref());
            events.push(Event::Declare { table: stored.id, name: name(table), revision: stored.revision() });
            events.push(match row {
                _ if is_vague && nth == 0 && number % 97 == 0 => {
                    Event::Recopy { tables: Some(vec![name(table)]), reason: "it was hidden".into() }
                }
                _ if is_vague && nth < 2 && number % 11 == 0 => {
                    Event::Refetch { table: stored.id, key: stored.tuple(*id, None) }
                }
                Some(_) => Event::Insert { table: stored.id, new: tuple },
                None => Event::Delete { table: stored.id, old: OldTuple::Key(tuple) },
            });
        }
        server.append(events);
    }

    async fn migrate(&self, migration: Migration) {
        let server = &mut *self.server.lock();
        let (id, tables) = (server.log.len() as u32, &mut server.tables);
        let recopy = |tables: &[&str]| Event::Recopy {
            tables: Some(tables.iter().copied().map(name).collect()),
            reason: "it was migrated".into(),
        };
        let events = match migration {
            Migration::Create(table) => {
                tables.insert(table, Stored { id, is_wide: false, is_unusable: false, rows: Arc::default() });
                vec![Event::SchemaChanged]
            }
            Migration::Drop(table) => {
                tables.remove(table);
                vec![recopy(&[table]), Event::SchemaChanged]
            }
            Migration::Truncate(table) => {
                let stored = tables.get_mut(table).unwrap();
                stored.rows = Arc::default();
                vec![
                    Event::Declare { table: stored.id, name: name(table), revision: stored.revision() },
                    Event::Truncate { tables: vec![stored.id] },
                ]
            }
            Migration::AddColumn(table) => {
                tables.get_mut(table).unwrap().is_wide = true;
                vec![Event::SchemaChanged]
            }
            Migration::Replace { old, new } => {
                let stored = tables.remove(new).unwrap();
                tables.insert(old, stored);
                vec![Event::SchemaChanged, recopy(&[old, new])]
            }
        };
        server.append(events);
    }

    async fn lose_changes(&mut self) {
        let server = &mut *self.server.lock();
        server.oldest = server.log.len();
    }

    async fn back_up(&mut self) {
        self.backup = Some(self.server.lock().clone());
    }

    async fn restore(&mut self) {
        let server = &mut *self.server.lock();
        *server = Server { run: server.run + 1, ..self.backup.take().unwrap() };
    }
}
