//! The replication connection before it streams: which server this is, and making slots.
//!
//! Continuity is judged on the same connection that then streams, so a failover cannot slip in between.

use std::collections::BTreeMap;
use std::sync::Arc;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio::sync::watch;

use crate::crashes::{Attempt, may_crash};
use crate::encoding::Encoding;
use crate::net::{self, Connection, Row};
use crate::slot::{application_name, status_query};
use crate::spool::{Spool, Spooling};
use crate::sql::{as_json, from_json};
use crate::standbys::FeedbackLimit;
use crate::{
    ConnectOptions, Continuity, Error, Lsn, Result, Server, SlotName, SlotStatus, Source, Stream,
    StreamOptions, WalId,
};

/// A replication connection that is not streaming yet. It is of no further use after an error.
pub struct Replication {
    pub(crate) connection: Connection,
    pub(crate) options: ConnectOptions,
    /// The session's connection for SQL.
    pub(crate) source: Option<Source>,
    pub(crate) attempt: Option<Arc<Attempt>>,
    pub(crate) feedback_limit: watch::Receiver<FeedbackLimit>,
    /// What the server last said of itself, and how far it had flushed its WAL.
    identity: (WalId, Lsn),
}

/// What has to be known before a slot is read.
pub(crate) struct Prospect {
    pub slot: Option<SlotStatus>,
    /// See [`Replication::enable_failover`].
    pub lacks_failover: bool,
    /// See [`crashes`](crate::crashes).
    pub may_crash: bool,
}

struct TimelineEnd {
    position: Lsn,
    is_promotion: bool,
}

impl Replication {
    /// `term` goes into `application_name`, for [`Source::fence`](crate::Source::fence).
    pub async fn connect(options: &ConnectOptions, term: u64) -> Result<Self> {
        Self::begin(Self::log_in(options).await?, options, term).await
    }

    /// The part of connecting that needs no term.
    pub(crate) async fn log_in(options: &ConnectOptions) -> Result<Connection> {
        Connection::connect(options, &application_name(0), net::Purpose::Replication).await
    }

    pub(crate) async fn begin(
        mut connection: Connection,
        options: &ConnectOptions,
        term: u64,
    ) -> Result<Self> {
        let name = format!("SET application_name = '{}'", application_name(term));
        let (identity, _) = net::within(options.query_timeout, identify(&mut connection, &name)).await?;
        let (_, feedback_limit) = watch::channel(FeedbackLimit::NONE);
        Ok(Self {
            connection,
            options: options.clone(),
            source: None,
            attempt: None,
            feedback_limit,
            identity,
        })
    }

    pub fn wal_id(&self) -> WalId {
        self.identity.0
    }

    pub(crate) async fn flushed(&mut self) -> Result<Lsn> {
        self.identify("SELECT").await.map(|_| self.identity.1)
    }

    /// Renews the identity, and then runs the query.
    async fn identify(&mut self, sql: &str) -> Result<Vec<Row>> {
        let rows;
        (self.identity, rows) =
            net::within(self.options.query_timeout, identify(&mut self.connection, sql)).await?;
        Ok(rows)
    }

    /// Fails unless `source` has reached the same server, which one address does not promise during a failover.
    ///
    /// It also has the stream print `money` as `source` first did, whatever is set later. A probe then ends the session.
    pub async fn server(&mut self, source: &Source) -> Result<Server> {
        const FACTS: &str = "
            SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint, oid,
                   current_setting('server_version_num')::int / 10000, pg_size_bytes(current_setting('wal_segment_size')),
                   current_setting('lc_monetary')
            FROM pg_database WHERE datname = current_database()";
        // Until its promotion, a standby may yet get the commits that it lacks, and its timeline will change.
        if self.connection.server.is_standby {
            return Err(Error::Config(
                "the server is a standby. Promote it, or point `uri` at the primary".into(),
            ));
        }
        let pin = FACTS.replace(
            "current_setting('lc_monetary')",
            "set_config('lc_monetary', current_setting('lc_monetary'), false)",
        );
        let (ours, theirs) = tokio::try_join!(self.identify(&pin), source.query(FACTS))?;
        let ((wal_id, flushed), row, theirs) = (self.identity, Row::first(&ours)?, Row::first(&theirs)?);
        let started_us = row.get(0)?;
        if started_us != theirs.get::<u64>(0)? {
            return Err(Error::Connection("two connections to one address reached different servers".into()));
        }
        let locale: String = theirs.get(4)?;
        let locale = source.money_locale.get_or_init(|| locale);
        if *locale != row.get::<String>(4)? {
            self.query(&format!("SELECT set_config('lc_monetary', {}, false)", escape_literal(locale)))
                .await?;
        }
        let wal_segment = Lsn(flushed.0 - flushed.0 % row.get::<u64>(3)?.max(1));
        Ok(Server { wal_id, database: row.get(1)?, major_version: row.get(2)?, wal_segment, started_us })
    }

    /// Whether this server's WAL contains everything up to `position` of `earlier`.
    pub async fn continuity(&mut self, earlier: WalId, position: Lsn) -> Result<Continuity> {
        // While a connection lasts, a primary stays on its timeline, and its WAL only grows.
        if self.connection.server.is_standby || self.identity.1 < position {
            self.flushed().await?;
        }
        let (now, flushed) = self.identity;
        if now.system_id != earlier.system_id {
            let why =
                format!("this is server {}, and the data came from {}", now.system_id, earlier.system_id);
            return Ok(Continuity::Broken(why));
        }
        let end = match now.timeline.cmp(&earlier.timeline) {
            std::cmp::Ordering::Less => None,
            std::cmp::Ordering::Equal => Some(flushed),
            std::cmp::Ordering::Greater => {
                self.ancestors(now.timeline).await?.remove(&earlier.timeline).map(|end| end.position)
            }
        };
        Ok(match end {
            Some(end) if position <= end => Continuity::Proven,
            Some(end) => Continuity::Broken(format!(
                "the server has timeline {} only up to {end}, and we have read it up to {position}",
                earlier.timeline
            )),
            None => Continuity::Broken(format!(
                "the server is on timeline {}, which does not descend from timeline {}",
                now.timeline, earlier.timeline
            )),
        })
    }

    /// Whether this server went on from `earlier` by promotions alone, with no recovery to a point in time among them.
    pub(crate) async fn is_promoted_from(&mut self, earlier: WalId) -> Result<bool> {
        let ends = self.ancestors(self.wal_id().timeline).await?.split_off(&earlier.timeline);
        Ok(ends.contains_key(&earlier.timeline) && ends.values().all(|end| end.is_promotion))
    }

    /// Where the server was last promoted, or zero.
    pub(crate) async fn timeline_start(&mut self) -> Result<Lsn> {
        Ok(self
            .ancestors(self.wal_id().timeline)
            .await?
            .into_values()
            .map(|end| end.position)
            .max()
            .unwrap_or_default())
    }

    /// Where each timeline that this one descends from ended.
    async fn ancestors(&mut self, timeline: u32) -> Result<BTreeMap<u32, TimelineEnd>> {
        if timeline == 1 {
            return Ok(BTreeMap::new());
        }
        let history: String =
            Row::first(&self.query(&format!("TIMELINE_HISTORY {timeline}")).await?)?.get(1)?;
        // A line has a number, an end and a reason, which is never translated.
        let ancestors = history.lines().filter_map(|line| {
            let is_promotion = line.ends_with("no recovery target specified");
            let mut words = line.split_whitespace();
            Some((
                words.next()?.parse().ok()?,
                TimelineEnd { position: words.next()?.parse().ok()?, is_promotion },
            ))
        });
        Ok(ancestors.collect())
    }

    /// Creates the slot, and returns its position. Any later snapshot sees every transaction that commits before that.
    ///
    /// It waits for all open write transactions, however long they take (see
    /// [`Source::blockers`](crate::Source::blockers)); dropping the future gives up. Create the publication first.
    pub async fn create_slot(&mut self, slot: &SlotName) -> Result<Lsn> {
        // Postgres cannot build the slot's snapshot beside a transaction with many savepoints.
        let command = format!("CREATE_REPLICATION_SLOT \"{slot}\" LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        let position =
            Row::first(&self.connection.query_or_cancel(&command, &self.options).await?)?.get(1)?;
        // A commit that is waiting for a synchronous standby would be in neither the stream nor a copy. It looks like
        // any open transaction, and its id is below a new one.
        let newer: u64 = Row::first(&self.query("SELECT pg_current_xact_id()").await?)?.get(0)?;
        let have_ended = format!("SELECT WHERE pg_snapshot_xmin(pg_current_snapshot()) >= '{newer}'");
        while self.query(&have_ended).await?.is_empty() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        Ok(position)
    }

    /// On Postgres 17 and later, lets standbys keep a copy of the slot, so that a failover needs no comparison of the
    /// tables. Nobody may be reading the slot.
    pub async fn enable_failover(&mut self, slot: &SlotName) -> Result<()> {
        if !self.query(&lacks_failover(slot)).await?.is_empty() {
            self.query(&format!("ALTER_REPLICATION_SLOT \"{slot}\" (FAILOVER true)")).await?;
        }
        Ok(())
    }

    /// Streams every transaction whose `commit_lsn` is at or after `start`.
    ///
    /// Fails with [`Error::Gap`] if the slot is missing, lost or past `start`, and with [`Error::SlotInUse`].
    pub async fn stream(
        mut self,
        slot: &SlotName,
        publication: &str,
        start: Lsn,
        options: StreamOptions,
    ) -> Result<Stream> {
        self.prospect(slot, publication).await?.confirmed_position(slot, start)?;
        self.start(slot, publication, start, options).await
    }

    /// The slot must just have been found readable from `start`.
    pub(crate) async fn start(
        mut self,
        slot: &SlotName,
        publication: &str,
        start: Lsn,
        options: StreamOptions,
    ) -> Result<Stream> {
        // Replication commands have no backslash escapes.
        let publication = escape_identifier(publication).replace('\'', "''");
        let version = self.connection.server.version;
        let (spool, detour) = match options.spooling.as_ref().filter(|_| Spooling::suits(version)) {
            Some(it) if it.suspension.covers(start) => {
                (None, Some(it.suspension.detour(self.flushed().await?, tokio::time::Instant::now())))
            }
            spooling => (spooling.map(|it| Spool::new(it.clone(), version)), None),
        };
        let protocol =
            if spool.is_some() { "proto_version '2', streaming 'on'" } else { "proto_version '1'" };
        let command = format!(
            "START_REPLICATION SLOT \"{slot}\" LOGICAL {start} \
             ({protocol}, publication_names '{publication}', messages 'true')"
        );
        Stream::start(self, &command, slot.clone(), start, options, spool, detour).await
    }

    /// It takes one round trip.
    pub(crate) async fn prospect(&mut self, slot: &SlotName, publication: &str) -> Result<Prospect> {
        let queries = [
            as_json(&status_query(slot), Encoding::Convertible),
            lacks_failover(slot),
            may_crash(publication),
        ];
        let answers = self.connection.query_each(queries.each_ref().map(String::as_str));
        let [status, lacking, exposed] = net::within(self.options.query_timeout, answers).await?;
        let slot = status.first().map(|row| from_json(row, Encoding::Convertible)).transpose()?;
        Ok(Prospect { slot, lacks_failover: !lacking.is_empty(), may_crash: !exposed.is_empty() })
    }

    pub(crate) async fn query(&mut self, sql: &str) -> Result<Vec<Row>> {
        net::within(self.options.query_timeout, self.connection.query(sql)).await
    }
}

impl Prospect {
    /// How far the slot has been acknowledged. It fails unless the slot can be read from `start`.
    pub fn confirmed_position(&self, slot: &SlotName, start: Lsn) -> Result<Lsn> {
        let gap = |reason: String| Err(Error::Gap { slot: slot.to_string(), position: start, reason });
        match self.slot {
            None => gap("it does not exist".into()),
            Some(SlotStatus { lost: true, .. }) => {
                gap("Postgres has invalidated it; see max_slot_wal_keep_size".into())
            }
            Some(SlotStatus { holder_pid: Some(pid), .. }) => {
                Err(Error::SlotInUse(format!("slot {slot} is held by process {pid}")))
            }
            // Postgres would start from there and say nothing.
            Some(SlotStatus { confirmed_flush: Some(confirmed), .. }) if confirmed > start => {
                gap(format!("it has moved on to {confirmed}"))
            }
            Some(SlotStatus { confirmed_flush, .. }) => Ok(confirmed_flush.unwrap_or(start)),
        }
    }
}

/// Versions before 17 have no such column.
fn lacks_failover(slot: &SlotName) -> String {
    format!(
        "SELECT FROM pg_replication_slots s
         WHERE slot_name = '{slot}' AND to_jsonb(s) @> '{{\"failover\": false, \"invalidation_reason\": null}}'
           AND database = current_database()"
    )
}

/// The server's WAL id and how far it has flushed its WAL, and the result of a query that follows in the same round trip.
async fn identify(connection: &mut Connection, sql: &str) -> Result<((WalId, Lsn), Vec<Row>)> {
    const SYNTAX_ERROR: &str = "42601";
    let [identity, rows] = match connection.query_each(["IDENTIFY_SYSTEM", sql]).await {
        Err(error) if error.has_code(SYNTAX_ERROR) => Err(Error::pooler("it does not pass on replication")),
        results => results,
    }?;
    let row = Row::first(&identity)?;
    Ok(((WalId { system_id: row.get(0)?, timeline: row.get(1)? }, row.get(2)?), rows))
}
