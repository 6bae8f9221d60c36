//! Ingest in miniature: it applies a stream's events to maps, and checks the order that they come in.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bucketsync_mongodb::{ConnectOptions, PostImages};
use bucketsync_source_api::*;
use bucketsync_testkit::{MongoDb, Source, wait_for};
use futures::TryStreamExt;
use mongodb::bson::{Document, RawDocumentBuf, doc};
use mongodb::{Collection, Database};
use tokio::sync::watch;

const PATIENCE: Duration = Duration::from_secs(120);

/// Documents by their key.
pub type Rows = BTreeMap<String, RawDocumentBuf>;

pub fn name(name: &str) -> TableName {
    let (schema, name) = name.split_once('.').unwrap_or(("app", name));
    TableName { schema: schema.into(), name: name.into() }
}

/// A name with `%` is a wildcard.
pub fn wanted(names: &[&str]) -> Wanted {
    let mut wanted = Wanted::default();
    for each in names {
        let TableName { schema, name } = name(each);
        match each.contains('%') {
            true => wanted.wildcards.insert(Pattern { schema, table: name }),
            false => wanted.names.insert(TableName { schema, name }),
        };
    }
    wanted
}

pub fn connector(url: &str, post_images: PostImages) -> bucketsync_mongodb::MongoDb {
    let mut options = ConnectOptions::new(url, None, None, None).unwrap();
    options.post_images = post_images;
    bucketsync_mongodb::MongoDb(options)
}

/// As a node does, it goes on after a failure that may pass.
pub async fn connect(connector: &impl Connector) -> Arc<dyn Connection> {
    let attempt = async || match connector.connect().await {
        Err(Error::Transient(why)) => {
            eprintln!("{why}");
            None
        }
        outcome => Some(outcome.unwrap()),
    };
    wait_for("a connection", attempt).await.unwrap()
}

pub fn key(tuple: &Tuple) -> String {
    let Some(Ok(Field::Text(key))) = tuple.fields().next() else { panic!("no key") };
    key.into()
}

pub fn row(tuple: &Tuple) -> (String, RawDocumentBuf) {
    let (key, mut bytes) = (key(tuple), Vec::new());
    tuple.encode(&mut bytes);
    let document = RawDocumentBuf::from_bytes(bytes.split_off(key.len() + 9)).unwrap();
    (key, document)
}

pub struct Rig {
    pub server: MongoDb,
    pub app: Database,
    pub connection: Arc<dyn Connection>,
    pub wanted: watch::Sender<Arc<Wanted>>,
    pub stream: Option<Box<dyn ChangeStream>>,
    pub log: Log,
}

#[derive(Clone, Default)]
pub struct Log {
    pub tables: BTreeMap<String, Rows>,
    /// The tables at each commit.
    pub commits: Vec<BTreeMap<String, Rows>>,
    /// The collections to copy again.
    pub recopies: Vec<String>,
    pub schema_changes: usize,
    pub open: Option<CommitId>,
    /// The last that the stream has given.
    time: Option<std::time::SystemTime>,
    position: Position,
    cursor: String,
    names: HashMap<ObjectId, String>,
    markers: Vec<Vec<u8>>,
}

impl Rig {
    pub async fn start(names: &[&str]) -> Self {
        Self::on(MongoDb::start().await.unwrap(), names).await
    }

    pub async fn on(server: MongoDb, names: &[&str]) -> Self {
        Self::by(connector(&server.url(), PostImages::Off), server, names).await
    }

    pub async fn by(connector: impl Connector, server: MongoDb, names: &[&str]) -> Self {
        let app = server.database().await.unwrap();
        let connection = connect(&connector).await;
        let (position, cursor) = connection.start().await.unwrap();
        let log = Log { position, cursor: cursor.to_string(), ..Log::default() };
        Self { server, app, connection, wanted: watch::Sender::new(wanted(names).into()), stream: None, log }
    }

    pub fn table(&self, name: &str) -> Collection<Document> {
        self.app.collection(name)
    }

    pub async fn with_post_images(&self, name: &str) -> Collection<Document> {
        self.app
            .run_command(doc! {"create": name, "changeStreamPreAndPostImages": {"enabled": true}})
            .await
            .unwrap();
        self.table(name)
    }

    pub async fn reconnect(&mut self) {
        self.stream = None;
        self.app = self.server.database().await.unwrap();
        self.connection = connect(&connector(&self.server.url(), PostImages::Off)).await;
    }

    pub async fn try_resume(&mut self) -> Result<Resumed> {
        let Log { position, cursor, open, .. } = &self.log;
        let (position, cursor, wanted) = (*position, cursor.clone(), self.wanted.subscribe());
        let resume = Resume {
            position,
            cursor,
            unfinished: *open,
            tables: Vec::new(),
            wanted,
            scratch: "/none".into(),
        };
        self.connection.resume(resume).await
    }

    pub async fn resume(&mut self) {
        match self.try_resume().await.unwrap() {
            Resumed::Stream(stream) => self.stream = Some(stream),
            Resumed::Gap(why) | Resumed::RolledBack(why) => panic!("{why}"),
        }
        self.log.names.clear();
        if let Some(unfinished) = self.log.open.take() {
            let events = self.next().await.unwrap();
            assert!(matches!(events[0], Event::Begin(begin) if begin == unfinished));
            events.into_iter().for_each(|event| self.log.apply(event));
        }
    }

    pub async fn next(&mut self) -> Result<Vec<Event>> {
        tokio::time::timeout(PATIENCE, self.stream.as_mut().unwrap().next())
            .await
            .expect("the stream is silent")
    }

    pub async fn until(&mut self, is_met: impl Fn(&Log) -> bool) {
        if self.stream.is_none() {
            self.resume().await;
        }
        while !is_met(&self.log) {
            match self.next().await {
                // The stream's own marker met a drop of the database. Ingest resumes after such an error too.
                Err(Error::Transient(why)) if why.contains("in the process of being dropped") => {
                    self.reconnect().await;
                    self.resume().await;
                }
                events => events.unwrap().into_iter().for_each(|event| self.log.apply(event)),
            }
        }
    }

    pub async fn follow_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            outcome = work => outcome,
            () = self.until(|_| false) => unreachable!(),
        }
    }

    pub async fn catch_up(&mut self) {
        let content = rand::random::<u64>().to_string().into_bytes();
        self.connection.emit_marker(&content).await.unwrap();
        self.until(|log| log.markers.contains(&content) && log.open.is_none()).await;
    }

    pub async fn read(
        &self,
        snapshot: &dyn Snapshot,
        table: &str,
        extent: RowScope,
    ) -> futures::stream::BoxStream<'static, Result<Vec<Tuple>>> {
        let table = self.connection.describe(&wanted(&[table])).await.unwrap().tables.remove(0);
        snapshot.read(&Selection { table: &table, needed: &[true, true], extent: &extent }, 1).await.unwrap()
    }

    pub async fn snapshot(&self, when_awaited: WhenAwaited) -> Box<dyn Snapshot> {
        self.connection.snapshotter().await.unwrap().snapshot(when_awaited).await.unwrap()
    }

    pub async fn copy(&self, table: &str, extent: RowScope) -> Rows {
        let chunks = self.read(&*self.snapshot(WhenAwaited::Renew).await, table, extent).await;
        chunks.try_concat().await.unwrap().iter().map(row).collect()
    }

    /// Catches up, and compares the documents with those that the driver itself finds.
    pub async fn assert_holds(&mut self, table: &str) {
        self.catch_up().await;
        let found = self.table(table).clone_with_type::<RawDocumentBuf>().find(doc! {}).await.unwrap();
        let mut truth: Vec<_> = found.map_ok(RawDocumentBuf::into_bytes).try_collect().await.unwrap();
        let mut held = Vec::from_iter(self.log.rows(table).into_values().map(RawDocumentBuf::into_bytes));
        truth.sort();
        held.sort();
        assert!(held == truth, "{} documents are held, of {}", held.len(), truth.len());
    }

    /// Waits until the server has no snapshot of the present. Its history must be short.
    pub async fn outlast_history(&self) {
        let filler = self.app.client().database("filler");
        let write = async || filler.run_command(doc! {"insert": "filler", "documents": [{}]}).await.unwrap();
        let now = write().await.get_timestamp("operationTime").unwrap();
        let read = doc! {"find": "filler", "readConcern": {"level": "snapshot", "atClusterTime": now}};
        let is_gone = async || {
            write().await;
            filler.run_command(read.clone()).await.err()
        };
        bucketsync_testkit::wait_for("the snapshot to expire", is_gone).await.unwrap();
    }
}

impl Log {
    pub fn rows(&self, table: &str) -> Rows {
        self.tables.get(table).cloned().unwrap_or_default()
    }

    fn table(&mut self, id: ObjectId) -> &mut Rows {
        self.tables.entry(self.names[&id].clone()).or_default()
    }

    pub fn apply(&mut self, event: Event) {
        assert_eq!(self.open.is_none(), matches!(event, Event::Begin(_) | Event::Idle { .. }), "{event:?}");
        match event {
            Event::Begin(begin) => {
                assert!(begin.position >= self.position);
                (self.open, self.time) = (Some(begin), Some(begin.time));
            }
            Event::Time(time) => self.time = Some(time),
            Event::Commit { end: position, cursor } | Event::Idle { position, cursor } => {
                assert!(position > self.open.map_or(self.position, |begin| begin.position));
                (self.position, self.cursor) = (position, cursor.unwrap().to_string());
                self.commits.extend(self.open.take().map(|_| self.tables.clone()));
            }
            Event::Declare { table, name, .. } => _ = self.names.insert(table, name.name),
            Event::Update { table, new, .. } => {
                let (key, document) = row(&new);
                let written = document.get_datetime("written").ok().map(|it| it.to_system_time());
                assert!(written <= self.time, "a change of {written:?} came under {:?}", self.time);
                self.table(table).insert(key, document);
            }
            Event::Delete { table, old } => _ = self.table(table).remove(&key(old.tuple())),
            Event::Truncate { tables } => tables.into_iter().for_each(|table| self.table(table).clear()),
            Event::Recopy { tables, .. } => {
                self.recopies.extend(tables.unwrap().into_iter().map(|it| it.name))
            }
            Event::SchemaChanged => self.schema_changes += 1,
            Event::Marker { content, .. } => self.markers.push(content.into()),
            other => panic!("{other:?}"),
        }
    }
}
