//! The replication stream: a thread that owns the connection, reads it in paced batches and keeps it alive.
//!
//! - Memory is bounded. When the caller stops taking batches the thread stops reading, and TCP holds Postgres back.
//! - Status updates go out on a timer even then, and however busy the caller's runtime is, so a slow caller
//!   is never taken for a dead one.
//! - Postgres is told that a position is flushed only once the caller has acknowledged it, and [`Feedback`] allows.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketsync_postgres_api::Previews;
use bytes::{Buf, BufMut, Bytes};
use postgres_protocol::message::frontend::CopyData;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior};

use crate::crashes::Attempt;
use crate::net::{self, Connection, Frame, Row};
use crate::pace::{NEARBY, NetworkPath, Pace};
use crate::pgoutput::{self, POSTGRES_EPOCH, parse_message};
use crate::spool::{Detour, Spool, Spooling, rule_out_rollbacks};
use crate::standbys::{Feedback, FeedbackLimit};
use crate::{Acknowledger, ConnectOptions, Error, Lsn, Message, Replication, Result, SlotName, Source};

const QUEUED_BATCHES: usize = 8;
/// A batch waits until the queue has a free place for each part of it of this size. So about 8 MB are queued, or one row.
const BYTES_PER_PLACE: usize = 512 << 10;
/// The longest that an acknowledgement waits to be sent.
const TICK: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct StreamOptions {
    /// How long a message may be left unread, while others gather behind it. A quiet stream is read at once.
    pub pace: Duration,
    /// That grows up to this with the stream's rate. It trades the leader's CPU for a commit's time:
    /// see journal/decisions/load/one-wait-for-a-commit.md.
    pub busy_pace: Duration,
    /// That in turn grows up to this as the node runs short of CPU.
    pub pressed_pace: Duration,
    /// It grows up to this when Postgres is behind, since speed then matters and a few milliseconds do not.
    pub catch_up_pace: Duration,
    pub status_interval: Duration,
    /// How long the server may be silent before the link is suspected. Postgres gives up on us after as long,
    /// whatever its own `wal_sender_timeout`.
    pub silence_limit: Duration,
    /// Without it, Postgres sends a transaction only after its commit.
    pub spooling: Option<Spooling>,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            pace: Duration::from_millis(1),
            busy_pace: Duration::from_millis(24),
            pressed_pace: Duration::from_millis(24),
            catch_up_pace: Duration::from_millis(20),
            status_interval: Duration::from_secs(1),
            silence_limit: Duration::from_secs(15),
            spooling: None,
        }
    }
}

impl StreamOptions {
    /// Each read costs the same few hundred microseconds, so a machine with few cores makes fewer when it is short of CPU.
    /// Its 40 ms are twice what the small receive buffer holds of 25,000 changes a second.
    pub fn for_cores(cores: usize) -> Self {
        let usual = Self::default();
        Self {
            pressed_pace: if cores <= 2 { Duration::from_millis(40) } else { usual.pressed_pace },
            ..usual
        }
    }
}

/// Dropping it closes the connection.
pub struct Stream {
    batches: mpsc::Receiver<Result<Vec<Message>>>,
    acknowledger: Acknowledger,
    /// Messages that were taken from `batches` to prove continuity, and that the caller still needs.
    pub(crate) unread: Vec<Message>,
    pub(crate) previews: Option<Previews>,
}

impl Stream {
    pub(crate) async fn start(
        mut replication: Replication,
        command: &str,
        slot: SlotName,
        start: Lsn,
        options: StreamOptions,
        mut spool: Option<Spool>,
        detour: Option<Detour>,
    ) -> Result<Self> {
        let previews = spool.as_mut().map(Spool::previews);
        let timeout = options.silence_limit.as_millis();
        let mut setup =
            format!("SET wal_sender_timeout = {timeout}; SELECT pg_backend_pid(); {}", net::RAW_BYTES);
        let spooling = options.spooling.as_ref().filter(|_| spool.is_some());
        if let Some(bytes) = spooling.and_then(|it| it.piece_bytes(replication.connection.server.version)) {
            setup += &format!("; SET logical_decoding_work_mem = {}", bytes >> 10);
        }
        let round_trip =
            net::within(replication.options.query_timeout, replication.connection.round_trip(NEARBY)).await?;
        let route = NetworkPath::new(replication.connection.is_tcp(), round_trip);
        let acknowledger = Acknowledger::default();
        let mut reader = Reader {
            sender_pid: 0,
            connection: replication.connection,
            connect_options: replication.options,
            source: replication.source,
            attempt: replication.attempt,
            pace: Pace::new(&options, route, Instant::now()),
            receive_buffer: None,
            options,
            slot,
            acknowledger: acknowledger.clone(),
            feedback: Feedback::new(start, Instant::now()),
            feedback_limit: replication.feedback_limit,
            delivered: start,
            transaction: None,
            spool,
            detour,
            batch_bytes: 0,
            reply_due: true,
            reported_at: Instant::now(),
            heard_at: Instant::now(),
        };
        reader.size_receive_buffer()?;
        net::within(reader.connect_options.query_timeout, reader.begin(&setup, command)).await?;
        let (sender, batches) = mpsc::channel(QUEUED_BATCHES);
        std::thread::Builder::new().name("postgres-stream".into()).spawn(move || {
            if let Err(error) = reader.run_on_this_thread(&sender) {
                let _ = sender.blocking_send(Err(error));
            }
        })?;
        Ok(Self { batches, acknowledger, unread: Vec::new(), previews })
    }

    /// What has arrived: never empty, under 1 MB unless a row is larger, and cut anywhere in a transaction. Cancel-safe.
    pub async fn next(&mut self) -> Result<Vec<Message>> {
        if !self.unread.is_empty() {
            return Ok(std::mem::take(&mut self.unread));
        }
        self.batches
            .recv()
            .await
            .unwrap_or_else(|| Err(Error::Connection("the stream has already failed".into())))
    }

    pub fn acknowledger(&self) -> Acknowledger {
        self.acknowledger.clone()
    }
}

struct Reader {
    connection: Connection,
    connect_options: ConnectOptions,
    source: Option<Source>,
    options: StreamOptions,
    slot: SlotName,
    sender_pid: i32,
    attempt: Option<Arc<Attempt>>,
    acknowledger: Acknowledger,
    feedback: Feedback,
    feedback_limit: watch::Receiver<FeedbackLimit>,
    /// Every transaction that committed before this has been put in a batch.
    delivered: Lsn,
    /// When the transaction that is being received committed.
    transaction: Option<SystemTime>,
    spool: Option<Spool>,
    detour: Option<Detour>,
    /// The size of the batch that is being gathered.
    batch_bytes: usize,
    pace: Pace,
    /// The size that the socket was last given.
    receive_buffer: Option<usize>,
    /// Postgres has asked for a status update.
    reply_due: bool,
    reported_at: Instant,
    /// When bytes last came, or when we last were not listening.
    heard_at: Instant,
}

impl Reader {
    /// The two share a round trip.
    async fn begin(&mut self, setup: &str, command: &str) -> Result<()> {
        self.connection.send_query(setup).await?;
        self.connection.send_query(command).await?;
        self.sender_pid = Row::first(&self.connection.rows().await?)?.get(0)?;
        loop {
            let Frame { tag, body } = self.connection.frame().await?;
            match tag {
                Frame::COPY_BOTH => return Ok(()),
                Frame::ERROR => return Err(self.explain(net::server_error(&body))),
                _ => {}
            }
        }
    }

    /// Returns when the stream is dropped or fails, and closes the connection.
    ///
    /// A pause between reads helps only if nothing watches the socket meanwhile: a shared runtime is woken by each
    /// packet whether or not a task wants it, and Postgres pays for the waking.
    fn run_on_this_thread(mut self, out: &mpsc::Sender<Result<Vec<Message>>>) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            self.connection.adopt()?;
            tokio::select! {
                () = out.closed() => Ok(()),
                ended = self.run(out) => ended,
            }
            .inspect_err(|error| self.suspend_spool_after(error))
            .map_err(|error| if let Error::Protocol(what) = error { Error::Undecodable(what) } else { error })
        })
    }

    /// What has failed may be an open transaction, which a stream with no spool would not have decoded. That includes a
    /// crash of the server, where a stream is known to cause those.
    fn suspend_spool_after(&self, error: &Error) {
        let may_recur = matches!(error, Error::Spool(_)) || !error.is_transient() || self.attempt.is_some();
        if let Some(spool) = self.spool.as_ref().filter(|_| may_recur) {
            spool.suspend_through(self.delivered);
        }
        if let (Error::Spool(_), Some(spooling)) = (error, &self.options.spooling) {
            spooling.spare.replace(self.source.clone());
        }
    }

    async fn run(&mut self, out: &mpsc::Sender<Result<Vec<Message>>>) -> Result<()> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut read_at, mut is_dozing) = (Instant::now(), false);
        // Messages may have come along with the answer to the command.
        let mut batch = Vec::new();
        self.parse_received(&mut batch)?;
        loop {
            if matches!(batch.last(), Some(Message::Unprintable { .. })) {
                _ = out.send(Ok(batch)).await;
                return std::future::pending().await;
            }
            if self.check_spooled_commit().await? {
                self.report().await?;
                self.parse_received(&mut batch)?;
                continue;
            }
            if batch.is_empty() {
                std::thread::sleep(read_at.saturating_duration_since(Instant::now()));
                self.size_receive_buffer()?;
            }
            let places = (self.batch_bytes / BYTES_PER_PLACE).clamp(1, QUEUED_BATCHES);
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    if !batch.is_empty() {
                        self.heard_at = Instant::now();
                    }
                    let is_acknowledged = self.acknowledger.acknowledged() >= self.delivered;
                    self.report().await?;
                    self.check_silence().await?;
                    self.parse_received(&mut batch)?;
                    // Ticks were a quarter of what an idle source cost.
                    is_dozing = is_acknowledged && batch.is_empty() && self.heard_at.elapsed() >= TICK;
                    if is_dozing {
                        ticks.reset_after(TICK.max(self.report_interval() / 2));
                    }
                }
                permits = out.reserve_many(places), if !batch.is_empty() => {
                    let Some(permit) = permits.ok().and_then(|mut it| it.next()) else { return Ok(()) };
                    self.batch_bytes = 0;
                    let next = Vec::with_capacity(batch.len());
                    permit.send(Ok(std::mem::replace(&mut batch, next)));
                    self.parse_received(&mut batch)?;
                }
                received = self.connection.receive_up_to(self.pace.read_limit()), if batch.is_empty() => {
                    self.heard_at = Instant::now();
                    if std::mem::take(&mut is_dozing) {
                        ticks.reset();
                    }
                    let (bytes, is_socket_empty) = self.fill(received?, &mut batch)?;
                    read_at = self.heard_at + self.pace.pause(bytes, is_socket_empty, Instant::now());
                }
            }
        }
    }

    fn report_interval(&self) -> Duration {
        self.options.status_interval.min(self.options.silence_limit / 4)
    }

    fn size_receive_buffer(&mut self) -> Result<()> {
        let wanted = self.pace.receive_buffer();
        match (std::mem::replace(&mut self.receive_buffer, wanted), wanted) {
            (earlier, Some(bytes)) if earlier != wanted => self.connection.limit_receive_buffer(bytes),
            _ => Ok(()),
        }
    }

    /// Adds what the socket holds to the `bytes` just received. Returns the total, and whether that emptied it.
    fn fill(&mut self, mut bytes: usize, batch: &mut Vec<Message>) -> Result<(usize, bool)> {
        loop {
            self.parse_received(batch)?;
            let room = self.pace.read_limit().saturating_sub(bytes);
            if room == 0 || matches!(batch.last(), Some(Message::Unprintable { .. })) {
                return Ok((bytes, false));
            }
            match self.connection.receive_waiting(room)? {
                0 => return Ok((bytes, true)),
                more => bytes += more,
            }
        }
    }

    fn parse_received(&mut self, batch: &mut Vec<Message>) -> Result<()> {
        while self.unspool(batch)?
            && let Some(Frame { tag, body }) = self.connection.received_frame()?
        {
            if let (Some(attempt), Frame::ERROR | Frame::NOTICE) = (&self.attempt, tag) {
                attempt.note_report(&net::server_error(&body));
            }
            match tag {
                Frame::COPY_DATA => {
                    let bytes = body.len();
                    batch.extend(self.parse(body)?.inspect(|_| self.batch_bytes += bytes));
                }
                Frame::ERROR => {
                    let error = net::server_error(&body);
                    if self.transaction.is_none() || !error.is_unprintable() {
                        return Err(self.blame_open_transaction(self.explain(error)));
                    }
                    batch.push(Message::Unprintable { reason: error.to_string() });
                    break;
                }
                // Postgres 18 only warns when it skips changes that are older than the publication.
                Frame::NOTICE => match self.explain(net::server_error(&body)) {
                    gap @ Error::Gap { .. } => return Err(self.blame_open_transaction(gap)),
                    notice => tracing::debug!(%notice, "notice in the replication stream"),
                },
                Frame::PARAMETER => {}
                _ => return Err(Error::Connection("the server ended the stream".into())),
            }
        }
        let is_over =
            |it: &mut Detour| self.transaction.is_none() && it.end_if_due(self.delivered, Instant::now());
        batch.extend(self.detour.take_if(is_over).map(|_| Message::MaySpool));
        if let Some(attempt) = &self.attempt {
            attempt.note_delivered(self.delivered);
        }
        Ok(())
    }

    /// Returns whether one was waiting for that.
    async fn check_spooled_commit(&mut self) -> Result<bool> {
        let Some(ids) = self.spool.as_ref().map(Spool::unchecked).filter(|ids| !ids.is_empty()) else {
            return Ok(false);
        };
        let is_our_server = format!("EXISTS (SELECT FROM pg_replication_slots WHERE {})", self.is_our_slot());
        let check = async { rule_out_rollbacks(&self.second_connection().await?, &is_our_server, ids).await };
        net::within(self.options.silence_limit / 4, check).await.map_err(|error| match error {
            Error::Spool(_) => error,
            _ => Error::Spool(format!("its savepoints could not be checked: {error}")),
        })?;
        self.spool.iter_mut().for_each(Spool::note_checked);
        Ok(true)
    }

    /// The session's own may be busy, so it is used only if Postgres has no other to give. To fail instead would give that one away too.
    async fn second_connection(&self) -> Result<Source> {
        let new = net::within(self.options.silence_limit / 8, Source::connect(&self.connect_options));
        new.await.or_else(|error| self.source.clone().ok_or(error))
    }

    /// A condition on `pg_replication_slots`.
    fn is_our_slot(&self) -> String {
        format!("active_pid = {} AND slot_name = '{}'", self.sender_pid, self.slot)
    }

    /// Adds as much of a spooled transaction that has committed as the batch has room for. Returns whether none is left.
    fn unspool(&mut self, batch: &mut Vec<Message>) -> Result<bool> {
        while let Some(spool) = self.spool.as_mut().filter(|spool| spool.has_committed()) {
            if self.batch_bytes >= BYTES_PER_PLACE || !spool.unchecked().is_empty() {
                return Ok(false);
            }
            if let Some(message) = spool.next_committed(&mut self.batch_bytes)? {
                self.note_delivered(&message);
                batch.push(message);
            }
        }
        Ok(true)
    }

    fn note_delivered(&mut self, message: &Message) {
        match *message {
            Message::Begin { committed_at, .. } => self.transaction = Some(committed_at),
            Message::Commit { end_lsn, .. } => (self.transaction, self.delivered) = (None, end_lsn),
            _ => {}
        }
    }

    fn parse(&mut self, mut body: Bytes) -> Result<Option<Message>> {
        let (kind, position) = (body.try_get_u8()?, Lsn(body.try_get_u64()?));
        match kind {
            b'w' => {
                let (_wal_end, sent_at) = (body.try_get_u64()?, pgoutput::time(&mut body)?);
                let message = match &mut self.spool {
                    Some(spool) => spool.take(body)?,
                    None => parse_message(body)?,
                };
                message.iter().for_each(|message| self.note_delivered(message));
                self.pace.received(sent_at, self.transaction);
                Ok(message)
            }
            b'k' => {
                self.pace.received(pgoutput::time(&mut body)?, None);
                self.reply_due |= body.try_get_u8()? != 0;
                // Postgres decodes from before `start`, and its first keepalives say so.
                if self.transaction.is_some() || position <= self.delivered {
                    return Ok(None);
                }
                self.delivered = position;
                self.pace.caught_up();
                Ok(Some(Message::Idle { position }))
            }
            _ => Err(Error::protocol(format!("unknown replication message {kind:#04x}"))),
        }
    }

    /// Sends a status update if one is due. After a quiet spell it asks for an answer, to show that the link works.
    async fn report(&mut self) -> Result<()> {
        let interval = self.report_interval();
        let is_due = self.reply_due || self.reported_at.elapsed() >= interval;
        let (acknowledged, limit) = (self.acknowledger.acknowledged(), *self.feedback_limit.borrow());
        let updates = self.feedback.updates(self.delivered, acknowledged, limit, is_due, Instant::now());
        if updates.is_empty() {
            return Ok(());
        }
        let now =
            SystemTime::now().duration_since(SystemTime::UNIX_EPOCH + POSTGRES_EPOCH).unwrap_or_default();
        let wants_answer = self.heard_at.elapsed() >= interval / 2;
        let send = self.connection.send(|out| {
            updates.iter().try_for_each(|positions| {
                let mut status = vec![b'r'];
                positions.iter().for_each(|position| status.put_u64(position.0));
                status.put_u64(now.as_micros() as u64);
                status.put_u8(wants_answer.into());
                CopyData::new(&status[..]).map(|message| message.write(out))
            })
        });
        net::within(self.options.silence_limit, send).await?;
        (self.reply_due, self.reported_at) = (false, Instant::now());
        Ok(())
    }

    /// Postgres can decode for minutes without a word, as for a table rewrite, and hanging up would only make it
    /// start again. So a second connection asks whether it is working, or is gone or waiting for the network.
    async fn check_silence(&mut self) -> Result<()> {
        let limit = self.options.silence_limit;
        if self.heard_at.elapsed() < limit {
            return Ok(());
        }
        let sql = format!(
            "SELECT FROM pg_stat_activity JOIN pg_replication_slots ON active_pid = pid
             WHERE {} AND coalesce(wait_event_type, '') NOT IN ('Client', 'Activity')",
            self.is_our_slot()
        );
        let working = net::within(limit / 4, async { self.second_connection().await?.query(&sql).await });
        // Bytes may have come meanwhile, or while this process was paused.
        if working.await.is_ok_and(|rows| !rows.is_empty())
            || self.connection.receive_waiting(self.pace.read_limit())? > 0
        {
            self.heard_at = Instant::now();
            return Ok(());
        }
        Err(Error::Connection(format!("the stream has been silent for {limit:?}")))
    }

    /// A transaction that may yet be rolled back is no reason to give up the slot.
    fn blame_open_transaction(&self, error: Error) -> Error {
        match error {
            Error::Gap { reason, .. } if self.spool.as_ref().is_some_and(Spool::is_in_piece) => {
                Error::Spool(reason)
            }
            other => other,
        }
    }

    /// Picks out the errors that would come again on every attempt with this slot.
    fn explain(&self, error: Error) -> Error {
        match error {
            // It waits for a standby, or has stopped waiting in order to shut down. A setting's name is never translated.
            Error::Server { message, .. } if message.contains("synchronized_standby_slots") => Error::Connection(message),
            Error::Server { code, message }
                // The slot or publication did not exist at that point, the WAL is gone, or the slot is invalid.
                if matches!(&*code, "42704" | "58P01") || (code == "55000" && !message.contains("wal_level")) =>
            {
                Error::Gap { slot: self.slot.to_string(), position: self.delivered, reason: message }
            }
            // An internal error, or one in evaluating a row filter.
            Error::Server { code, message } if code == "XX000" || code.starts_with("22") => Error::Undecodable(message),
            other => other,
        }
    }
}
