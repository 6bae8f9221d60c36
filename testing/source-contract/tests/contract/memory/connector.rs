//! The smallest whole connector. Every call takes a while, so that the database moves on meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bucketsync_model::Value;
use bucketsync_source_api::{
    Below, Catalog, ChangeStream, Column, ColumnType, CommitId, Confirmation, Connection, Connector,
    Contents, ControlRecord, ControlStore, Cursor, Database, Error, Event, Finding, Identity, Plan, Position,
    Presence, Result, Resume, Resumed, RowDecoder, RowScope, Selection, Snapshot, Snapshotter, Table, Tuple,
    Unusable, ValueOptions, Wanted, WhenAwaited,
};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;

use super::{Server, Stored, name};

/// How far a grudging stream stays behind its snapshots.
const LAG: Duration = Duration::from_millis(30);

#[derive(Clone)]
pub struct MemoryConnector {
    server: Arc<Mutex<Server>>,
    /// Those that cannot be logged, each with the position that the stream has to reach first.
    markers: Arc<Mutex<VecDeque<(usize, Bytes)>>>,
}

impl MemoryConnector {
    pub(super) fn new(server: Arc<Mutex<Server>>) -> Self {
        Self { server, markers: Arc::default() }
    }
}

async fn pause() {
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..3))).await;
}

/// The id of the transaction before this position.
fn cursor(server: &Server, position: usize) -> Option<u32> {
    position.checked_sub(1).map_or(Some(0), |last| Some(server.log.get(last)?.id))
}

#[async_trait]
impl Connector for MemoryConnector {
    fn address(&self) -> String {
        "memory".into()
    }

    fn default_schema(&self) -> String {
        "app".into()
    }

    async fn check(&self, _: &Wanted, _: Option<&Plan>) -> Result<Vec<Finding>> {
        Ok(Vec::new())
    }

    async fn connect(&self) -> Result<Arc<dyn Connection>> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl ControlStore for MemoryConnector {
    fn keeps_record(&self) -> bool {
        self.server.lock().is_generous
    }

    async fn record(&self) -> Result<ControlRecord> {
        assert!(self.keeps_record());
        Ok(self.server.lock().record.clone())
    }

    async fn update_record(
        &self,
        read: &ControlRecord,
        field: &str,
        value: serde_json::Value,
    ) -> Result<bool> {
        assert!(self.keeps_record());
        pause().await;
        let record = &mut self.server.lock().record;
        let is_current = record.revision == read.revision;
        if is_current {
            record.revision += 1;
            record.fields.insert(field.into(), value);
            record.fields.retain(|_, value| !value.is_null());
        }
        Ok(is_current)
    }

    async fn drop_record(&self) -> Result<()> {
        assert!(self.keeps_record());
        self.server.lock().record = ControlRecord::default();
        Ok(())
    }

    async fn emit_marker(&self, content: &[u8]) -> Result<()> {
        let (server, content) = (&mut *self.server.lock(), Bytes::copy_from_slice(content));
        match server.is_generous {
            true => server.append(vec![Event::Marker { content, time: SystemTime::now() }]),
            false => self.markers.lock().push_back((server.log.len(), content)),
        }
        Ok(())
    }

    async fn confirm_primary(&self) -> Result<Confirmation> {
        pause().await;
        Ok(Confirmation::Given)
    }

    async fn clock(&self) -> Result<Duration> {
        Ok(SystemTime::UNIX_EPOCH.elapsed().unwrap())
    }
}

#[derive(Debug)]
struct Decoder {
    key: usize,
}

impl RowDecoder for Decoder {
    fn value<'a>(&self, column: usize, text: &'a str, _: ValueOptions) -> Value<'a> {
        if column == self.key { Value::Integer(text.parse().unwrap()) } else { Value::Text(text.into()) }
    }
}

#[async_trait]
impl Database for MemoryConnector {
    fn address(&self) -> String {
        "memory".into()
    }

    async fn describe(&self, wanted: &Wanted) -> Result<Catalog> {
        let describe = |(table, stored): (&&str, &Stored)| {
            let names = ["added", "id", "list", "body"].into_iter().skip((!stored.is_wide).into());
            let columns = names.zip(1..).map(|(name, number)| Column {
                name: name.into(),
                number,
                type_name: "any".into(),
                class: if name == "id" { ColumnType::Integer } else { ColumnType::Text },
                not_null: true,
                may_be_renamed: true,
            });
            let key = stored.is_wide.into();
            Table::new(
                stored.id,
                name(table),
                stored.revision(),
                columns.collect(),
                vec![key],
                Arc::new(Decoder { key }),
            )
        };
        self.server.lock().descriptions += 1;
        let mut catalog = Catalog::default();
        for (table, stored) in
            self.server.lock().tables.iter().filter(|(table, _)| wanted.contains(&name(table)))
        {
            match stored.is_unusable {
                true => catalog.unusable.push(Unusable {
                    is_view: false,
                    name: name(table),
                    problem: "has no key".into(),
                    fix: "add one".into(),
                }),
                false => catalog.tables.push(describe((table, stored))),
            }
        }
        pause().await;
        Ok(catalog)
    }

    async fn snapshotter(&self) -> Result<Box<dyn Snapshotter>> {
        Ok(Box::new(self.clone()))
    }
}

#[async_trait]
impl Connection for MemoryConnector {
    async fn identify(&self, _: Option<&str>) -> Result<Identity> {
        let server = self.server.lock();
        Ok(Identity { database: server.id.to_string(), run: server.is_generous.then_some(server.run) })
    }

    async fn find(&self, cursor: &str) -> Result<Presence> {
        let is_logged = cursor == "0" || self.server.lock().log.iter().any(|it| it.id.to_string() == cursor);
        Ok(if is_logged {
            Presence::Present(bucketsync_source_api::Proof::SameTransaction)
        } else {
            Presence::Lost("its log has no such transaction".into())
        })
    }

    async fn start(&self) -> Result<(Position, Cursor)> {
        let server = self.server.lock();
        Ok((Position(server.log.len() as u64), Cursor::new(cursor(&server, server.log.len()).unwrap())))
    }

    async fn resume(&self, from: Resume) -> Result<Resumed> {
        let (server, next) = (self.server.lock(), from.position.0 as usize);
        Ok(match cursor(&server, next) {
            last if last != from.cursor.parse().ok() => {
                Resumed::RolledBack("it lacks our last transaction".into())
            }
            _ if from
                .unfinished
                .is_some_and(|it| server.log.get(next).is_none_or(|logged| logged.id != it.id)) =>
            {
                Resumed::Gap("it lacks the unfinished transaction".into())
            }
            _ if next < server.oldest => Resumed::Gap("its log has expired".into()),
            _ => Resumed::Stream(Box::new(MemoryStream {
                connector: self.clone(),
                next,
                ready: VecDeque::new(),
            })),
        })
    }
}

struct MemoryStream {
    connector: MemoryConnector,
    next: usize,
    ready: VecDeque<Event>,
}

impl MemoryStream {
    fn read(&mut self) {
        let (server, mut markers) = (self.connector.server.lock(), self.connector.markers.lock());
        let lag = if server.is_generous { Duration::ZERO } else { LAG };
        for logged in server.log[self.next..server.withheld_from.unwrap_or(server.log.len())]
            .iter()
            .take(4)
            .take_while(|it| it.time + lag <= SystemTime::now())
        {
            self.ready.push_back(Event::Begin(CommitId {
                position: Position(self.next as u64),
                id: logged.id,
                time: logged.time,
            }));
            self.ready.extend(logged.events.iter().cloned());
            self.next += 1;
            self.ready.push_back(Event::Commit {
                end: Position(self.next as u64),
                cursor: Some(Cursor::new(logged.id)),
            });
        }
        while let Some((_, content)) = markers.pop_front_if(|(position, _)| *position <= self.next) {
            self.ready.push_back(Event::Marker { content, time: SystemTime::now() });
        }
    }
}

#[async_trait]
impl ChangeStream for MemoryStream {
    async fn next(&mut self) -> Result<Vec<Event>> {
        while self.ready.is_empty() {
            pause().await;
            self.read();
        }
        let most = if rand::random() { 3 } else { 1000 };
        Ok(self.ready.drain(..rand::random_range(1..=self.ready.len().min(most))).collect())
    }
}

#[async_trait]
impl Snapshotter for MemoryConnector {
    async fn snapshot(self: Box<Self>, _: WhenAwaited) -> Result<Box<dyn Snapshot>> {
        let earlier = Position(self.server.lock().log.len() as u64);
        pause().await;
        let server = self.server.lock();
        let end = server.is_generous.then_some(Position(server.log.len() as u64));
        Ok(Box::new(MemorySnapshot {
            connector: (*self).clone(),
            tables: server.tables.clone(),
            sure: end.unwrap_or(earlier),
            end,
        }))
    }
}

struct MemorySnapshot {
    connector: MemoryConnector,
    tables: BTreeMap<&'static str, Stored>,
    sure: Position,
    end: Option<Position>,
}

#[async_trait]
impl Snapshot for MemorySnapshot {
    fn contents(&self) -> Arc<dyn Contents> {
        Arc::new(Below(self.sure))
    }

    fn end(&self) -> Option<Position> {
        self.end
    }

    async fn estimated_rows(&self, tables: &[&Table]) -> Result<u64> {
        Ok(tables.iter().flat_map(|it| self.tables.get(&*it.name.name)).map(|it| it.rows.len() as u64).sum())
    }

    async fn read(
        &self,
        Selection { table, extent, .. }: &Selection<'_>,
        _: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>> {
        let stored = self.tables.get(&*table.name.name).filter(|it| it.revision() == table.revision);
        let stored = stored.ok_or_else(|| Error::Transient(format!("{} has changed", table.name)))?;
        let is_wanted =
            |id: &u32| !matches!(extent, RowScope::Keys(keys) if !keys.contains(&vec![id.to_string()]));
        let rows =
            stored.rows.iter().filter(|(id, _)| is_wanted(id)).map(|(&id, row)| stored.tuple(id, Some(row)));
        let chunks = futures::stream::iter(Vec::from_iter(rows)).chunks(200);
        Ok(chunks.then(async |chunk| (pause().await, Ok(chunk)).1).boxed())
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn Snapshotter>> {
        Ok(Box::new(self.connector))
    }
}
