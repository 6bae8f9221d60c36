//! MySQL behind the traits that ingest calls.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use bucketsync_source_api::{
    Catalog, Confirmation, Connection, Connector, ControlRecord, ControlStore, Cursor, Database, Finding,
    Identity, Plan, Position, Presence, ReaderLock, Restart, Resume, Resumed, ServerCheck, TableName, Wanted,
};
use bytes::Bytes;
use serde_json::Value;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::catalog::{self, Reading};
use crate::kept_marker::MarkerWriter;
use crate::lock::{self, Keeper};
use crate::progress::{Current, Marker, Progress, not_streaming};
use crate::record::RecordTable;
use crate::server::{Run, Server, another_server};
use crate::snapshot::Snapshotter;
use crate::stream::{self, Place, SharedPlace};
use crate::topology::{self, Inflow};
use crate::unlogged::Times;
use crate::{ConnectOptions, Error, Result, validate};

/// How long a reading of the catalog serves while the binlog has no statement. Only DDL that is not logged waits for it.
const CATALOG_LIFE: Duration = Duration::from_secs(5);
/// Write checkpoints have the address checked this often at most. Each connection keeps a port for a minute after it is closed.
const ADDRESS_SPACING: Duration = Duration::from_millis(25);

pub struct MySql {
    options: Arc<ConnectOptions>,
    current: Current,
}

impl MySql {
    pub fn new(options: ConnectOptions) -> Self {
        Self { options: Arc::new(options), current: Current::default() }
    }
}

#[async_trait]
impl Connector for MySql {
    fn address(&self) -> String {
        self.options.label()
    }

    fn default_schema(&self) -> String {
        self.options.database.clone()
    }

    async fn check(&self, wanted: &Wanted, _: Option<&Plan>) -> Result<Vec<Finding>> {
        validate::check(&self.options, wanted).await
    }

    async fn connect(&self) -> Result<Arc<dyn Connection>> {
        let mut server = Server::connect(&self.options).await?;
        validate::refuse(validate::settings(&server))?;
        Ok(Arc::new(Session {
            options: self.options.clone(),
            current: self.current.clone(),
            run: server.run().await?,
            is_lossy: server.is_lossy(),
            record: RecordTable::find(&mut server.client, &self.options.database).await?,
            server: Mutex::new(server),
            described: Mutex::default(),
            known: Mutex::default(),
            keeper: Mutex::default(),
            marker_writer: OnceLock::new(),
            presence_of_read: OnceLock::new(),
        }))
    }
}

struct Session {
    options: Arc<ConnectOptions>,
    current: Current,
    run: Run,
    /// When the session began.
    is_lossy: bool,
    record: Option<RecordTable>,
    server: Mutex<Server>,
    described: Mutex<Option<Described>>,
    /// The tables that ingest was last told of.
    known: Mutex<BTreeSet<TableName>>,
    keeper: Mutex<Option<Keeper>>,
    marker_writer: OnceLock<MarkerWriter>,
    /// Of the last transaction that was read, which stands for every earlier one.
    presence_of_read: OnceLock<Presence>,
}

struct Described {
    wanted: Wanted,
    /// The stream, and its count of statements before the catalog was read.
    at: (Arc<Progress>, u64),
    expires: Instant,
    catalog: Catalog,
}

impl Session {
    /// A call that was dropped has left its answer unread, so the connection is then replaced.
    async fn server(&self) -> Result<MutexGuard<'_, Server>> {
        let mut server = self.server.lock().await;
        if !server.client.is_usable() {
            *server = Server::connect_to(&self.options, &self.run).await?;
        }
        Ok(server)
    }

    /// Fails if a new connection has found another server, a setting that is an error now, or a record that this session lacks.
    async fn check_address(&self, fresh: &mut Server) -> Result<()> {
        if fresh.run().await? != self.run {
            return Err(another_server());
        }
        validate::refuse(validate::settings(fresh))?;
        if let Ok(Some(stream)) = self.stream() {
            stream.state().is_lossy |= fresh.is_lossy();
        }
        if self.record.is_none()
            && let Ok(Some(table)) = RecordTable::find(&mut fresh.client, &self.options.database).await
            && table.is_writable(&mut fresh.client).await?
        {
            return Err(record_added());
        }
        Ok(())
    }

    fn stream(&self) -> Result<Option<Arc<Progress>>> {
        match self.current.lock().upgrade().filter(|stream| stream.is_open()) {
            Some(stream) if stream.server != self.run => Err(another_server()),
            stream => Ok(stream),
        }
    }

    fn record_table(&self) -> Result<&RecordTable> {
        self.record
            .as_ref()
            .ok_or_else(|| Error::Lasting("the database has no table for bucketsync's record".into()))
    }
}

/// A session finds the record only when it connects.
fn record_added() -> Error {
    Error::Transient("the table for bucketsync's record has been added".into())
}

#[async_trait]
impl ControlStore for Session {
    fn keeps_record(&self) -> bool {
        self.record.is_some()
    }

    async fn record(&self) -> Result<ControlRecord> {
        self.record_table()?.read(&mut self.server().await?.client).await
    }

    async fn update_record(&self, read: &ControlRecord, field: &str, value: Value) -> Result<bool> {
        self.record_table()?.update(&mut self.server().await?.client, read, field, value).await
    }

    async fn drop_record(&self) -> Result<()> {
        self.record_table()?.clear(&mut self.server().await?.client).await
    }

    /// Clusters that keep no record share nothing, and need no lock.
    async fn lock(&self, incarnation: u64, _rank: u64, is_owner: bool) -> Result<ReaderLock> {
        if self.record.is_none() {
            return Ok(ReaderLock::Held);
        }
        let client = Server::connect_to(&self.options, &self.run).await?.client;
        let (outcome, keeper) = lock::take(client, &self.options.database, incarnation, is_owner).await?;
        *self.keeper.lock().await = keeper;
        Ok(outcome)
    }

    async fn lock_holder(&self) -> Result<Option<String>> {
        lock::holder(&mut self.server().await?.client, &self.options.database).await
    }

    async fn emit_marker(&self, content: &[u8]) -> Result<()> {
        let stream = self.stream()?.ok_or_else(not_streaming)?;
        let mut server = self.server().await?;
        let (now, is_read_only) = server.clock_and_role().await?;
        // The writes that it must follow were then made on another server.
        let inflow = if is_read_only { Inflow::of(&mut server).await? } else { Inflow::default() };
        if is_read_only && (!inflow.is_replicating || server.setting("read_only") == "OFF") {
            Server::connect_to(&self.options, &self.run).await?;
        }
        let (read_to, status) = (stream.read_to(), server.log_status().await?);
        // The server does not tell its readers, and the marker would seem to have been passed.
        if Some(status.end) < read_to {
            return Err(Error::Transient("MySQL's binlog has been reset".into()));
        }
        let marker = Marker {
            at: status.end,
            executed: status.executed,
            content: Bytes::copy_from_slice(content),
            time: UNIX_EPOCH + now,
            received: inflow.received,
        };
        stream.state().markers.push_back(marker);
        stream.news.notify_one();
        Ok(())
    }

    async fn confirm_primary(&self) -> Result<Confirmation> {
        let mut fresh = match Server::connect(&self.options).await {
            Ok(fresh) => fresh,
            Err(error) => {
                return Ok(Confirmation::Withheld(format!(
                    "a new connection to MySQL fails, so the address may lead to another server now: {error}"
                )));
            }
        };
        self.check_address(&mut fresh).await?;
        let doubt = topology::why_not_primary(&mut fresh, &self.options).await?;
        fresh.client.quit().await;
        Ok(doubt.map_or(Confirmation::Given, |it| Confirmation::Withheld(it.problem)))
    }

    fn confirmation_spacing(&self) -> Duration {
        ADDRESS_SPACING
    }

    fn keep_marker(&self, content: Vec<u8>) {
        if let Some(table) = &self.record {
            let start = || MarkerWriter::start(self.options.clone(), self.run.clone(), table.clone());
            self.marker_writer.get_or_init(start).offer(content);
        }
    }

    async fn kept_marker(&self) -> Result<Option<Vec<u8>>> {
        let Some(table) = &self.record else { return Ok(None) };
        table.marker(&mut self.server().await?.client).await
    }

    async fn clock(&self) -> Result<Duration> {
        self.server().await?.clock().await
    }
}

#[async_trait]
impl Database for Session {
    fn address(&self) -> String {
        self.options.label()
    }

    async fn describe(&self, wanted: &Wanted) -> Result<Catalog> {
        let (mut described, stream) = (self.described.lock().await, self.stream()?);
        let (applied, statements) = stream
            .as_ref()
            .map(|it| it.state())
            .map(|it| (it.applied.clone(), it.statements))
            .unwrap_or_default();
        if let Some((last, stream)) = described.as_ref().zip(stream.as_ref())
            && Arc::ptr_eq(&last.at.0, stream)
            && last.at.1 == statements
            && last.wanted == *wanted
            && Instant::now() < last.expires
        {
            return Ok(last.catalog.clone());
        }
        let reading = Reading::take(&mut *self.server().await?, wanted, &applied).await?;
        let (mut catalog, mut known) = (reading.catalog(wanted), self.known.lock().await);
        known.retain(|name| wanted.contains(name));
        catalog::add_hidden(&mut self.server().await?.client, &mut catalog, &known).await?;
        *known = catalog::names(&catalog);
        let mut server = self.server().await?;
        let departures = stream.as_ref().map(|it| it.state().departures.clone()).unwrap_or_default();
        departures.add_to(&mut catalog, &mut server.client, wanted).await?;
        if let Some(stream) = stream {
            let times = Times::read(&mut server, wanted).await?;
            stream.state().times.get_or_insert(times);
            stream.state().described = Some(reading.digest());
            stream.news.notify_one();
            let expires = Instant::now() + CATALOG_LIFE;
            *described = Some(Described {
                wanted: wanted.clone(),
                at: (stream, statements),
                expires,
                catalog: catalog.clone(),
            });
        }
        Ok(catalog)
    }

    async fn snapshotter(&self) -> Result<Box<dyn bucketsync_source_api::Snapshotter>> {
        let server = Server::connect_to(&self.options, &self.run).await?;
        Ok(Box::new(Snapshotter {
            options: self.options.clone(),
            server,
            run: self.run.clone(),
            current: self.current.clone(),
        }))
    }
}

#[async_trait]
impl Connection for Session {
    /// A database is named for a server that has written it, whose GTIDs every replica and every restore has too.
    async fn identify(&self, known: Option<&str>) -> Result<Identity> {
        let writers = self.server().await?.executed().await?.servers();
        let name = |uuid: &String| format!("{uuid}/{}", self.options.database);
        let mut names = writers.iter().chain([&self.run.0]).map(name);
        let first = name(writers.first().unwrap_or(&self.run.0));
        Ok(Identity { database: names.find(|name| Some(name.as_str()) == known).unwrap_or(first), run: None })
    }

    /// A copy of the disk may keep the server's id along with the record, but is another run.
    async fn instance(&self) -> Result<String> {
        let name = format!("{}/{}", self.run.0, self.options.database);
        match self.record {
            Some(_) => Ok(format!("{name} run {}", self.server().await?.started().await?)),
            None => Ok(name),
        }
    }

    async fn check_server(&self, cursor: Option<&str>, servers: &[String]) -> Result<Option<ServerCheck>> {
        let place = cursor.and_then(Place::of_cursor);
        let mut server = self.server().await?;
        validate::refuse(validate::unfit_to_follow(&mut server, &self.options).await?)?;
        if self.record.is_none() && !self.options.is_record_optional {
            return Err(record_added());
        }
        let (check, presence) =
            topology::check_server(&mut server, &self.options, place.as_ref(), servers).await?;
        _ = self.presence_of_read.set(presence);
        Ok(Some(check))
    }

    /// Any restart may hide writes: the settings may have changed just before a crash, or a run in between may have had no binlog.
    fn restart_since(&self, cursor: &str) -> Option<Restart> {
        let place = Place::parse(cursor).filter(|it| it.server.0 == self.run.0 && it.server != self.run)?;
        Some(if place.was_lossy || self.is_lossy { Restart::Lossy } else { Restart::Durable })
    }

    async fn find(&self, cursor: &str) -> Result<Presence> {
        if let Some(proven @ Presence::Present(_)) = self.presence_of_read.get() {
            return Ok(proven.clone());
        }
        let Some(mut place) = Place::of_cursor(cursor) else { return Ok(Presence::Unknown) };
        place.forget_record_writes();
        place.find(&mut *self.server().await?, &self.options).await
    }

    fn process(&self) -> Option<u64> {
        Some(xxhash_rust::xxh3::xxh3_64_with_seed(self.run.0.as_bytes(), self.run.1))
    }

    async fn start(&self) -> Result<(Position, Cursor)> {
        let place = Place::now(&mut *self.server().await?, &self.options).await?;
        Ok((Position(1), SharedPlace::new(place).cursor()))
    }

    fn complete_rows(&self, tables: Vec<TableName>) {
        if let Ok(Some(stream)) = self.stream() {
            stream.state().outrun = Some(tables);
            stream.news.notify_one();
        }
    }

    async fn resume(&self, from: Resume) -> Result<Resumed> {
        self.known.lock().await.extend(from.tables.iter().map(|it| it.name.clone()));
        let server = Server::connect_to(&self.options, &self.run).await?;
        stream::resume(self.options.clone(), server, &self.current, from).await
    }
}
