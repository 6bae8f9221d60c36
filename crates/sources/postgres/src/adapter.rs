//! Postgres behind the traits of `bucketsync-postgres-api`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_postgres_api::{self as source, Error::Lasting, Result};
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use serde_json::Value;
use tokio::sync::{Mutex, OnceCell, watch};

use crate::head_start::Login;
use crate::standbys::roster::Roster;
use crate::standbys::{FeedbackLimit, Standbys, stranded};
use crate::{
    Acknowledger, CatalogProbe, CatalogReader, CatalogScope, CatalogVersion, Claim, Claimant, CommitId,
    ConnectOptions, Continuity, Copier, CrashWatch, Error, Fence, Finding, HeadStart, Lsn, Message, Needs,
    Oid, Publication, Record, Replication, RestartPoint, Resumed, Selection, Server, Severity, SlotName,
    SlotStatus, Snapshot, Source, Stream, StreamOptions, Table, Tuple, Visibility, WalId, Wanted,
    WhenAwaited, net,
};

/// The most that a leader must hold at once.
const NEEDS: Needs = Needs {
    // The session's, the markers', the witness's, these checks' and the one that asks why the stream is silent;
    // one for a copy's snapshot, and its four readers. Further copies wait their turn if they cannot connect. The one
    // that waits for synchronous standbys is seldom needed beside all of those, and the brief one that checks the primary
    // can use a WAL sender.
    connections: 10,
    wal_senders: 1,
    slots: 1,
};
/// Postgres sends the error at a value that it cannot print just before it lets go of the slot.
const SLOT_RELEASE: Duration = Duration::from_millis(20);
/// A listed host may be gone for good.
const OTHER_HOSTS_PATIENCE: Duration = Duration::from_secs(5);

/// A database to ingest from.
#[derive(Clone, Debug)]
pub struct Database {
    pub connection: ConnectOptions,
    pub stream: StreamOptions,
    pub publication: String,
    /// Goes before the names of our replication slots.
    pub slot_prefix: String,
    pub crashes: CrashWatch,
    pub head_start: HeadStart,
}

impl Database {
    pub fn new(connection: ConnectOptions) -> Self {
        Self {
            connection,
            stream: StreamOptions::for_cores(std::thread::available_parallelism().map_or(1, usize::from)),
            publication: "powersync".into(),
            slot_prefix: String::new(),
            crashes: CrashWatch::default(),
            head_start: HeadStart::default(),
        }
    }
}

#[async_trait]
impl source::Source for Database {
    fn address(&self) -> String {
        self.connection.label()
    }

    fn slot_name(&self, dataset: u64) -> Result<String> {
        Ok(SlotName::new(&self.slot_prefix, dataset)?.to_string())
    }

    fn prepare(&self) {
        self.head_start.begin(&self.connection);
    }

    async fn connect(&self, dataset: u64) -> Result<Arc<dyn source::Connection>> {
        let (slot, (sql, replication)) =
            (SlotName::new(&self.slot_prefix, dataset)?, self.head_start.take().unzip());
        let sql = match sql {
            Some(login) => login.finish().await,
            None => Source::connect(&self.connection).await,
        };
        let spare = self.stream.spooling.as_ref().and_then(|it| it.spare.replace(None));
        let sql = sql.or_else(|error| spare.filter(|it| !it.client.is_closed()).ok_or(error))?;
        let catalog = Mutex::new(CatalogReader::new(sql.clone(), &self.publication));
        let standbys = Standbys::new(&self.connection, &self.slot_prefix);
        Ok(Arc::new(Connection {
            primary: net::PrimaryWatch::new(&self.connection, &self.slot_prefix, sql.clone()),
            database: self.clone(),
            slot,
            sql,
            catalog,
            restart_point: Mutex::default(),
            replication: Mutex::new(replication),
            prepared_probe: Arc::default(),
            has_probed: false.into(),
            feedback_limit: standbys.feedback_limit(),
            standbys: Mutex::new(standbys),
            roster: Roster::default(),
        }))
    }

    async fn check(&self, wanted: Wanted<'_>) -> Result<(Vec<Finding>, Option<Publication>)> {
        let sql = Source::connect(&self.connection).await?;
        let mut found = sql.validate(&self.publication, &|name| wanted(name, 0)).await?;
        let rest = async {
            found.extend(sql.check_capacity(NEEDS, &self.slot_prefix).await?);
            found.extend(sql.check_standbys(&self.connection, &self.slot_prefix).await?);
            Ok(())
        };
        match rest.await {
            Ok(()) => {}
            // A revoked view, which is among the findings.
            Err(Error::Config(_)) if found.iter().any(|it| it.severity == Severity::Error) => {}
            Err(error) => return Err(error.into()),
        }
        Ok((found, CatalogReader::new(sql, &self.publication).describe(wanted).await?))
    }
}

struct Connection {
    database: Database,
    slot: SlotName,
    sql: Source,
    primary: net::PrimaryWatch,
    catalog: Mutex<CatalogReader>,
    restart_point: Mutex<RestartPoint>,
    /// For the first subscription.
    replication: Mutex<Option<Login<net::Connection>>>,
    prepared_probe: Arc<PreparedProbe>,
    has_probed: AtomicBool,
    standbys: Mutex<Standbys>,
    roster: Roster,
    feedback_limit: watch::Receiver<FeedbackLimit>,
}

#[derive(Default)]
struct PreparedProbe(OnceCell<Mutex<CatalogProbe>>);

impl PreparedProbe {
    async fn get(&self, sql: &Source) -> crate::Result<&Mutex<CatalogProbe>> {
        self.0.get_or_try_init(|| sql.catalog_probe().map_ok(Mutex::new)).await
    }
}

impl Connection {
    /// A count of the catalog's dead rows proves nothing unless the slot was still there to keep them. The stream would
    /// say that it has gone, but only after the commits that it had delivered. Only a connection that probes has a stream.
    async fn check_dead_rows_kept(&self, were_counted: bool) -> crate::Result<()> {
        let slot = &self.slot;
        let sql = format!(
            "SELECT FROM pg_get_replication_slots() WHERE slot_name = '{slot}' AND wal_status IS DISTINCT FROM 'lost'"
        );
        if were_counted && self.sql.query(&sql).await?.is_empty() {
            return Err(Error::Connection(format!("slot {slot} has been lost")));
        }
        Ok(())
    }
}

#[async_trait]
impl source::Connection for Connection {
    fn address(&self) -> String {
        let options = &self.database.connection;
        let host = &options.hosts()[self.sql.place];
        format!("{}:{}/{}", host.name, host.port, options.database)
    }

    fn pass_over(&self) {
        self.database.connection.pass_over(self.sql.place);
    }

    async fn other_hosts(&self) -> Vec<source::OtherHost> {
        use source::OtherHost::{Primary, Silent, Standby};
        let ask = |options: ConnectOptions| async move {
            let read = async {
                let sql = Source::connect(&options).await?;
                Ok(match sql.query("SELECT WHERE pg_is_in_recovery()").await?.is_empty() {
                    true => Primary(sql.record(&self.database.slot_prefix).await?.contents),
                    false => Standby,
                })
            };
            net::within(OTHER_HOSTS_PATIENCE, read).await.unwrap_or_else(|error| Silent {
                host: format!("{}:{}", options.host, options.port),
                why: error.to_string(),
            })
        };
        join_all(self.database.connection.for_each_host_but(self.sql.place).into_iter().map(ask)).await
    }

    async fn confirm_primary(&self, is_given_up: source::IsGivenUp) -> Result<source::Confirmation> {
        self.primary.confirm(is_given_up).await
    }

    async fn ensure_no_successor(&self, is_given_up: source::IsGivenUp) -> Result<()> {
        self.primary.check_other_hosts(is_given_up).await.map(drop)
    }

    fn is_preferred(&self) -> bool {
        self.sql.is_preferred(&self.database.connection) && !self.primary.is_left()
    }

    async fn instance(&self) -> Result<String> {
        Ok(self.sql.instance().await?)
    }

    async fn clock(&self) -> Result<Duration> {
        Ok(self.sql.date().await?)
    }

    async fn claimant(&self) -> Result<Option<String>> {
        Ok(self.sql.live_claimant(&self.database.slot_prefix).await?)
    }

    async fn catalog_version(&self, scope: &CatalogScope, awaited: Option<Lsn>) -> Result<CatalogVersion> {
        let probe = self.prepared_probe.get(&self.sql).await?;
        self.has_probed.store(true, SeqCst);
        let (mut probe, mut standbys) = (probe.lock().await, self.standbys.lock().await);
        if let Some(commit) = awaited {
            standbys.confirm(commit).await?;
        }
        let mut catalog = self.catalog.lock().await;
        let kept = self.check_dead_rows_kept(catalog.needs_dead_rows() || scope.has_open_names);
        // They share a round trip, and are sent in this order.
        let (version, ()) = futures::future::try_join(probe.version(scope, &mut catalog), kept).await?;
        standbys.asynchronous.expect(self.roster.found());
        let replicated =
            standbys.note_probe(&probe.standby_names, probe.wal_end, &version.visibility, &probe.standbys);
        self.roster.keep(&self.sql, &self.database.slot_prefix, standbys.asynchronous.awaited()).await;
        Ok(CatalogVersion { replicated, ..version })
    }

    /// A publication that leaves changes out would have us publish states that the source never had.
    async fn describe(&self, wanted: Wanted<'_>) -> Result<Publication> {
        let name = &self.database.publication;
        match self.catalog.lock().await.describe(wanted).await? {
            None => Err(Lasting(format!(
                "publication {name} does not exist; run CREATE PUBLICATION {name} FOR TABLE <the synced tables>. \
                 If the database was dropped and made again, load its dump instead, and then run `adopt`"
            ))),
            Some(publication) if !publication.omitted_actions.is_empty() => Err(Lasting(format!(
                "publication {name} leaves out {}; run ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')",
                publication.omitted_actions.join(", ")
            ))),
            Some(publication) => {
                self.check_dead_rows_kept(publication.needs_dead_rows && self.has_probed.load(SeqCst))
                    .await?;
                Ok(publication)
            }
        }
    }

    async fn former_rows(&self, holders: &[source::NameHolder]) -> Result<Vec<source::FormerRows>> {
        let mut all = Vec::new();
        // Each query's timeout runs while it waits behind the others of its round trip.
        for some in holders.chunks(16) {
            all.extend(futures::future::try_join_all(some.iter().map(|it| self.sql.former_rows(it))).await?);
        }
        Ok(all)
    }

    async fn claim(&self, incarnation: u64, rank: u64, is_owner: bool) -> Result<Claim> {
        let slot_prefix = &self.database.slot_prefix;
        let claim = self.sql.claim(Claimant { slot_prefix, incarnation, rank, is_owner });
        // They share a round trip. The next leader grants what this one could not.
        Ok(tokio::join!(claim, self.sql.grant_old_copy(slot_prefix)).0?)
    }

    async fn record(&self) -> Result<source::Record> {
        let record = self.sql.record(&self.database.slot_prefix).await?.contents;
        self.roster.note_record(&record);
        Ok(record)
    }

    async fn update_record(&self, read: &source::Record, field: &str, value: Value) -> Result<bool> {
        let read = Record::of(&self.database.slot_prefix, read.clone())?;
        Ok(self.sql.update_record(&read, field, &value).await?)
    }

    async fn drop_record(&self) -> Result<()> {
        Ok(self.sql.drop_record(&self.database.slot_prefix).await?)
    }

    async fn emit_marker(&self, prefix: &str, content: &[u8]) -> Result<()> {
        Ok(self.sql.emit_marker(prefix, content).await?)
    }

    async fn slot(&self) -> Result<Option<SlotStatus>> {
        Ok(self.sql.slot(&self.slot).await?)
    }

    async fn recovered_to(&self) -> Result<Option<Lsn>> {
        let rows =
            self.sql.query("SELECT lsn FROM pg_last_wal_replay_lsn() lsn WHERE lsn IS NOT NULL").await?;
        Ok(rows.first().map(|row| row.get(0)).transpose()?)
    }

    async fn has_slot(&self, dataset: u64) -> Result<bool> {
        Ok(self.sql.slot(&SlotName::new(&self.database.slot_prefix, dataset)?).await?.is_some())
    }

    async fn later_prefix(&self, past: Lsn) -> Result<Option<String>> {
        Ok(self.sql.furthest_prefix(&self.slot, past).await?.filter(|it| *it != self.database.slot_prefix))
    }

    async fn shorten_restart(&self) -> Result<()> {
        let mut restart_point = self.restart_point.lock().await;
        Ok(restart_point.advance(&self.sql, &self.database.connection, &self.slot).await.map(drop)?)
    }

    async fn drop_slot(&self, dataset: u64) -> Result<()> {
        Ok(self.sql.drop_slot(&SlotName::new(&self.database.slot_prefix, dataset)?).await?)
    }

    async fn drop_stranded_slots(&self, long_confirmed: Lsn) -> Result<()> {
        for found in stranded::find(&self.database.connection, &self.database.slot_prefix).await {
            if found.promoted_at < long_confirmed {
                found.drop_slot(&self.slot.to_string()).await?;
            }
        }
        Ok(())
    }

    async fn blockers(&self) -> Result<Vec<String>> {
        Ok(self.sql.blockers().await?.into_iter().map(|blocker| blocker.description).collect())
    }

    async fn era_mark(&self) -> Result<Option<u32>> {
        Ok(self.sql.era_mark(&self.slot).await?)
    }

    async fn drop_era_marks(&self) -> Result<()> {
        Ok(self.sql.drop_era_marks(&self.slot).await?)
    }

    async fn subscribe(&self, rank: u64) -> Result<Box<dyn source::Subscription>> {
        let (options, login) = (&self.database.connection, self.replication.lock().await.take());
        let mut replication = match login {
            Some(login) => Replication::begin(login.finish().await?, options, rank).await?,
            None => Replication::connect(options, rank).await?,
        };
        self.roster.note_timeline(replication.wal_id().timeline);
        replication.source = Some(self.sql.clone());
        replication.feedback_limit = self.feedback_limit.clone();
        let (database, slot, sql) = (self.database.clone(), self.slot.clone(), self.sql.clone());
        Ok(Box::new(Subscription { database, slot, sql, probe: self.prepared_probe.clone(), replication }))
    }

    async fn tables_changed(&self, commit: Lsn, xid: u32, delivered: u64) -> Result<Option<Vec<Oid>>> {
        tokio::time::sleep(SLOT_RELEASE).await;
        let Database { connection, publication, .. } = &self.database;
        Ok(crate::tables_changed(connection, &self.slot, publication, commit, xid, delivered).await?)
    }

    async fn copier(&self) -> Result<Box<dyn source::Copier>> {
        Ok(Box::new(Copier::connect(&self.database.connection, &self.sql).await?))
    }
}

struct Subscription {
    database: Database,
    slot: SlotName,
    sql: Source,
    probe: Arc<PreparedProbe>,
    replication: Replication,
}

#[async_trait]
impl source::Subscription for Subscription {
    async fn server(&mut self) -> Result<Server> {
        Ok(self.replication.server(&self.sql).await?)
    }

    async fn continuity(&mut self, earlier: WalId, position: Lsn) -> Result<Continuity> {
        Ok(self.replication.continuity(earlier, position).await?)
    }

    async fn is_promoted_from(&mut self, earlier: WalId) -> Result<bool> {
        Ok(self.replication.is_promoted_from(earlier).await?)
    }

    async fn timeline_start(&mut self) -> Result<Lsn> {
        Ok(self.replication.timeline_start().await?)
    }

    async fn create_slot(&mut self) -> Result<Lsn> {
        Ok(self.replication.create_slot(&self.slot).await?)
    }

    async fn resume(self: Box<Self>, position: Lsn, last: Option<CommitId>) -> Result<source::Resumed> {
        let Self { database, slot, sql, probe, mut replication } = *self;
        let publication = &database.publication;
        // The stream's first commit waits for a probe.
        let (mut prospect, _) = tokio::try_join!(replication.prospect(&slot, publication), probe.get(&sql))?;
        let is_held = prospect.slot.as_ref().is_some_and(|slot| slot.holder_pid.is_some());
        if is_held && let Fence::Held { pid, application_name } = sql.fence(&slot).await? {
            return Err(Lasting(format!("slot {slot} is held by process {pid} ({application_name})")));
        }
        if prospect.lacks_failover {
            replication.enable_failover(&slot).await?;
        }
        if prospect.may_crash {
            database.crashes.admit(&mut replication, &slot, position).await?;
        }
        // The slot's position is the last thing to be read, since a holder may have moved it.
        if is_held || prospect.lacks_failover || prospect.may_crash {
            prospect = replication.prospect(&slot, publication).await?;
        }
        Ok(match replication.resume(prospect, &slot, publication, position, last, database.stream).await? {
            Resumed::Stream(stream) => source::Resumed::Stream(Box::new(stream)),
            Resumed::Diverged(why) => source::Resumed::Diverged(why),
        })
    }
}

#[async_trait]
impl source::Stream for Stream {
    async fn next(&mut self) -> Result<Vec<Message>> {
        Ok(Stream::next(self).await?)
    }

    fn acknowledger(&self) -> Acknowledger {
        Stream::acknowledger(self)
    }

    fn previews(&mut self) -> Option<source::Previews> {
        self.previews.take()
    }
}

#[async_trait]
impl source::Copier for Copier {
    async fn snapshot(self: Box<Self>, when_awaited: WhenAwaited) -> Result<Box<dyn source::Snapshot>> {
        Ok(Box::new(Copier::snapshot(*self, when_awaited).await?))
    }
}

#[async_trait]
impl source::Snapshot for Snapshot {
    fn visibility(&self) -> &Visibility {
        Snapshot::visibility(self)
    }

    fn end(&self) -> Lsn {
        Snapshot::end(self)
    }

    fn renewed_end(&self) -> Option<Lsn> {
        Snapshot::renewed_end(self)
    }

    async fn estimated_rows(&self, tables: &[&Table]) -> Result<u64> {
        Ok(Snapshot::estimated_rows(self, tables).await?.iter().sum())
    }

    async fn read(
        &self,
        selection: &Selection<'_>,
        connections: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>> {
        let copy = Snapshot::read(self, selection, connections).await?;
        let chunks = futures::stream::try_unfold(copy, |mut copy| async {
            Ok::<_, Error>(copy.next().await?.map(|chunk| (chunk, copy)))
        });
        Ok(chunks.err_into().boxed())
    }

    async fn read_as(
        &self,
        role: &str,
        claims: &[String],
        table: &Table,
        name: &crate::TableName,
        columns: &[usize],
        visit: &mut (dyn for<'t> FnMut(usize, &'t Tuple) + Send),
    ) -> Result<()> {
        Ok(Snapshot::read_as(self, role, claims, table, name, columns, visit).await?)
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn source::Copier>> {
        Ok(Box::new(Snapshot::release(*self).await?))
    }
}

impl From<Error> for source::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Busy(why) => Self::Busy(why),
            Error::Protocol(what) => Self::Protocol(what),
            Error::Undecodable(why) => Self::Undecodable(why),
            Error::Gap { .. } => Self::Gap(error.to_string()),
            // Bad syntax or range in a number, a time or another type's text.
            Error::Server { code, message } if matches!(&*code, "22P02" | "22003" | "22007" | "22008") => {
                Self::InvalidValue(message)
            }
            _ if error.is_transient() => Self::Transient(error.to_string()),
            _ => Self::Lasting(error.to_string()),
        }
    }
}

/// Only parsing and the record give these.
impl From<source::Error> for Error {
    fn from(error: source::Error) -> Self {
        match error {
            source::Error::Protocol(what) => Self::Protocol(what),
            other => Self::Config(other.to_string()),
        }
    }
}
