//! The I/O of one session. Dropping it ends every task, and closes every connection.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bucketsync_disk::Class;
use bucketsync_row_index::Key;
use bucketsync_source_api::{Acknowledger, ChangeStream, Snapshotter};
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use tokio::sync::{OnceCell, mpsc, watch};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::Instant;

use super::host::{Host, blocking, blocking_chunks};
use super::monitor::Monitor;
use super::reconciliation::Task;
use super::session::Session;
use super::sweeps::Unswept;
use super::{deferred, feed, read_ahead, record, sweeps};
use crate::Deposed;
use crate::index::record::RowRecord;
use crate::index_gc::Scan;
use crate::pipeline::{SourceAction, SourceEvent};
use crate::reconcile::{ReconciliationId, Start, Step};
use crate::rows::keys::KeyColumns;
use crate::rows::prepare::{Changes, Layouts, Preparer};
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::source::{SourceClient, SourceConnection};
use crate::stop::{Result, Stop};

const KEYS_PER_SCAN: usize = 2048;
const SPARE_LIFETIME: Duration = Duration::from_secs(5);
/// How long a session that has failed goes on with a commit that it has in hand.
const LAST_COMMIT_PATIENCE: Duration = Duration::from_secs(2);

/// What the pipeline can take from a source just now.
#[derive(Clone, Copy)]
pub struct Wants {
    pub changes: bool,
    pub spooled: bool,
    pub rows: bool,
    /// Whether the log has a part of one of its commits.
    pub is_open: bool,
}

/// What a session has from its term.
pub struct LinkContext {
    pub source: Arc<dyn SourceClient>,
    pub host: Arc<dyn Host>,
    pub dataset: u64,
    pub claim: Arc<record::Claim>,
    pub workers: usize,
    pub copy_memory: crate::CopyMemory,
    pub preparer: Preparer,
    pub status: Arc<SharedStatus>,
    /// Whether the cluster has other sources, whose tablets would wait for a commit that this one leaves unfinished.
    pub has_peers: bool,
    pub gathered_bytes: usize,
}

pub struct SourceLink {
    context: LinkContext,
    session: Arc<dyn Session>,
    connection: Arc<dyn SourceConnection>,
    /// Markers have their own, so that a write checkpoint does not wait behind a description of the catalog.
    marker_connection: Arc<OnceCell<Arc<dyn SourceConnection>>>,

    /// Of the stream that is being read. A new one has it only once it has started.
    acknowledger: Arc<OnceLock<Acknowledger>>,
    feed: Option<AbortHandle>,
    layouts: watch::Sender<Arc<Layouts>>,
    key_columns: watch::Sender<Arc<KeyColumns>>,
    rules: watch::Sender<Arc<Rules>>,
    changes: mpsc::UnboundedReceiver<feed::Queued>,
    /// The chunks of the last spooled commit.
    spooled: mpsc::Receiver<Option<Changes>>,
    unswept: watch::Receiver<Unswept>,
    /// How much the stream may still bring ahead of a copy's next step, in messages.
    stream_credit: usize,
    /// Each ends with an event, if it has one to give, or with an error that ends the session.
    calls: JoinSet<Result<Option<SourceEvent>>>,
    reconciliations: JoinSet<Option<Box<dyn Snapshotter>>>,
    step_sender: mpsc::Sender<(ReconciliationId, Step)>,
    steps: mpsc::Receiver<(ReconciliationId, Step)>,
    /// The connections of the last reconciliation, and when it ended.
    spare: Option<(Box<dyn Snapshotter>, Instant)>,
    scan: Option<BoxStream<'static, Result<Vec<Key>>>>,
    /// What ends the session once the commit in hand has been applied, or else at this time.
    failure: Option<(Stop, Instant)>,
}

impl SourceLink {
    pub fn start(
        context: LinkContext,
        connection: Arc<dyn SourceConnection>,
        session: Arc<dyn Session>,
        stream: Box<dyn ChangeStream>,
    ) -> Self {
        let (step_sender, steps) = mpsc::channel(1);
        let mut link = Self {
            context,
            connection: connection.clone(),
            marker_connection: Arc::default(),
            session: session.clone(),
            acknowledger: Arc::default(),
            feed: None,
            layouts: watch::Sender::default(),
            key_columns: watch::Sender::default(),
            rules: watch::Sender::default(),
            changes: mpsc::unbounded_channel().1,
            spooled: mpsc::channel(1).1,
            unswept: watch::Sender::default().subscribe(),
            stream_credit: 0,
            calls: JoinSet::new(),
            reconciliations: JoinSet::new(),
            step_sender,
            steps,
            spare: None,
            scan: None,
            failure: None,
        };
        link.follow(async { Ok(stream) });
        let (source, rules, status) =
            (link.context.source.clone(), link.rules.subscribe(), link.context.status.clone());
        let monitor = Monitor { source, connection, claim: link.context.claim.clone(), rules, status };
        link.calls.spawn(async move { session.watch(monitor).await.map(|never| match never {}) });
        link
    }

    /// Reads this stream in place of any other.
    fn follow(&mut self, stream: impl Future<Output = Result<Box<dyn ChangeStream>>> + Send + 'static) {
        let (prepared, changes) = mpsc::unbounded_channel();
        (self.changes, self.acknowledger) = (changes, Arc::default());
        let (host, preparer, layouts) =
            (self.context.host.clone(), self.context.preparer.clone(), self.layouts.subscribe());
        let (workers, acknowledger) = (self.context.workers, self.acknowledger.clone());
        let (key_columns, gathered_bytes) = (self.key_columns.subscribe(), self.context.gathered_bytes);
        let unswept = watch::Sender::default();
        self.unswept = unswept.subscribe();
        let feed = async move {
            let mut stream = stream.await?;
            acknowledger.get_or_init(|| stream.acknowledger());
            let (report, unread) = watch::channel(read_ahead::Unread::default());
            let (keeper, reader) = (read_ahead::Keeper::new(preparer.index.clone()), host.clone());
            let read_ahead = async move |previews| {
                tokio::select! {
                    biased;
                    () = read_ahead::run(previews, reader.clone(), &keeper, key_columns, (report, &unswept)) => {}
                    never = sweeps::run(reader, &keeper, &unswept) => match never {},
                }
                unswept.send_replace(Unswept::default());
            };
            let read_ahead = OptionFuture::from(stream.previews().map(read_ahead));
            let chunks = feed::Chunks::new(stream, gathered_bytes);
            tokio::join!(feed::run(chunks, host, preparer, layouts, unread, workers, prepared), read_ahead);
            Ok(None)
        };
        self.feed.replace(self.calls.spawn(feed)).inspect(AbortHandle::abort);
    }

    /// Cancel-safe.
    pub async fn next(&mut self, wants: Wants) -> Result<SourceEvent> {
        if self.failure.is_none() {
            match self.next_event(wants).await {
                Err(stop @ Stop::Source(_)) if wants.is_open && self.context.has_peers => {
                    self.failure = Some((stop, Instant::now() + LAST_COMMIT_PATIENCE));
                }
                outcome => return outcome,
            }
        }
        if let Some(&(_, deadline)) = self.failure.as_ref().filter(|_| wants.is_open) {
            tokio::select! {
                queued = self.changes.recv(), if wants.changes => if let Some((Ok((changes, arrived)), _)) = queued {
                    return Ok(SourceEvent::Changes(changes, arrived));
                },
                Some(changes) = self.spooled.recv(), if wants.spooled => return Ok(SourceEvent::Spooled(changes)),
                () = tokio::time::sleep_until(deadline) => {}
            }
        }
        Err(self.failure.take().expect("the session has failed").0)
    }

    async fn next_event(&mut self, wants: Wants) -> Result<SourceEvent> {
        let Wants { changes: wants_changes, rows: wants_rows, .. } = wants;
        self.spare.take_if(|(_, since)| since.elapsed() >= SPARE_LIFETIME);
        if let Some(event) = self.next_for_stream(wants_changes)? {
            return Ok(event);
        }
        loop {
            let scanned = OptionFuture::from(self.scan.as_mut().map(StreamExt::next));
            tokio::select! {
                Some((changes, _)) = self.changes.recv(), if wants_changes => {
                    return changes.map(|(changes, arrived)| SourceEvent::Changes(changes, arrived));
                }
                Some(changes) = self.spooled.recv(), if wants.spooled => {
                    self.stream_credit = feed::CHUNK_MESSAGES;
                    return Ok(SourceEvent::Spooled(changes));
                }
                Some((reconciliation, step)) = self.steps.recv(), if wants_rows => {
                    self.stream_credit = feed::CHUNK_MESSAGES;
                    return Ok(SourceEvent::Reconciliation(reconciliation, step));
                }
                Some(keys) = scanned, if wants_rows => {
                    self.stream_credit = feed::CHUNK_MESSAGES;
                    self.scan.take_if(|_| keys.is_none());
                    return keys.transpose().map(SourceEvent::Scanned);
                }
                Some(ended) = self.calls.join_next() => {
                    if let Some(event) = outcome_of_call(ended)? {
                        return Ok(event);
                    }
                }
                Some(ended) = self.reconciliations.join_next() => self.spare = joined(ended)?.map(|it| (it, Instant::now())),
            }
        }
    }

    /// What the stream has ready, or is waiting for. A step of a copy takes as long as a hundred small transactions, so
    /// taking turns with it one by one would leave the stream ever further behind.
    fn next_for_stream(&mut self, wants_changes: bool) -> Result<Option<SourceEvent>> {
        if self.stream_credit == 0 {
            return Ok(None);
        }
        if wants_changes && let Ok((changes, room)) = self.changes.try_recv() {
            self.stream_credit = self.stream_credit.saturating_sub(room.num_permits());
            return changes.map(|(changes, arrived)| Some(SourceEvent::Changes(changes, arrived)));
        }
        self.calls.try_join_next().map_or(Ok(None), outcome_of_call)
    }

    pub fn perform(&mut self, action: SourceAction) {
        let (connection, session, claim) =
            (self.connection.clone(), self.session.clone(), self.context.claim.clone());
        match action {
            SourceAction::Acknowledge(position) => {
                _ = self.acknowledger.get().inspect(|it| it.acknowledge(position))
            }
            SourceAction::RestartStream { position, last } => {
                self.follow(async move { Ok(session.restart(position, last).await?) });
            }
            SourceAction::UseLayouts(layouts) => _ = self.layouts.send_replace(layouts),
            SourceAction::ReadSpooled(spooled, layouts) => {
                let LinkContext { host, preparer, workers, .. } = &self.context;
                let layouts = layouts.map_or_else(|| self.layouts.subscribe(), |own| watch::channel(own).1);
                let (out, reader);
                ((out, self.spooled), reader) = (mpsc::channel(1), spooled.take_reader());
                let read = deferred::read_spooled(
                    (reader, self.unswept.clone()),
                    host.clone(),
                    preparer.clone(),
                    layouts,
                    *workers,
                    out,
                );
                self.calls.spawn(read.map_ok(|()| None));
            }
            SourceAction::ReadPass(keys) => {
                let preparer = self.context.preparer.clone();
                let step = blocking(&*self.context.host, move || deferred::read_step(&preparer, keys));
                self.call(step.map_ok(SourceEvent::PassStep));
            }
            SourceAction::UseKeyColumns(columns) => _ = self.key_columns.send_replace(columns),
            SourceAction::UseRules(rules) => {
                session.want(rules.wanted());
                self.rules.send_replace(rules);
            }
            SourceAction::ReadCatalog { probe, wanted } => self
                .call(async move { Ok(SourceEvent::Catalog(session.read_catalog(probe, &wanted).await?)) }),
            SourceAction::SendMarker(content) => {
                let (source, dataset, own) =
                    (self.context.source.clone(), self.context.dataset, self.marker_connection.clone());
                self.call(async move {
                    let own = own.get_or_init(|| connect_beside(connection, &*source, dataset)).await;
                    own.control().emit_marker(&content).await?;
                    Ok(SourceEvent::MarkerSent)
                });
            }
            SourceAction::CheckPrimary => self.call(async move {
                let confirmation = connection.control().confirm_primary().await?;
                Ok(SourceEvent::PrimaryChecked {
                    confirmation,
                    spacing: connection.control().confirmation_spacing(),
                })
            }),
            SourceAction::KeepMarker(content) => connection.control().keep_marker(content),
            SourceAction::CompleteRows(tables) => session.complete_rows(tables),
            SourceAction::WriteReservations(write) => self.call(async move {
                record::write_reservations(connection.control(), &claim, Some(&write.expected), write.marks)
                    .await
                    .map(SourceEvent::ReservationsWritten)
            }),
            SourceAction::RaiseWriteCeiling(ceiling) => self.call(async move {
                record::raise_write_ceiling(connection.control(), &claim, ceiling)
                    .await
                    .map(SourceEvent::WriteCeilingRaised)
            }),
            SourceAction::RaiseChosenCeiling(wanted) => self.call(async move {
                record::raise_chosen_ceiling(connection.control(), &claim, wanted)
                    .await
                    .map(SourceEvent::ChosenCeilingRaised)
            }),
            SourceAction::WriteRevocations(orders) => self.call(async move {
                let keeps_record = connection.control().keeps_record();
                record::merge_revocations(connection.control(), &claim, &orders).await?;
                Ok(SourceEvent::RevocationsWritten { keeps_record })
            }),
            SourceAction::WriteSchema(schema) => self.call(async move {
                record::write_schema(connection.control(), &claim, &schema)
                    .await
                    .map(|()| SourceEvent::SchemaWritten)
            }),
            SourceAction::FindChangedTables { transaction, delivered } => self.call(async move {
                Ok(SourceEvent::ChangedTables(session.tables_changed(transaction, delivered).await?))
            }),
            SourceAction::StartReconciliation(Start { id: reconciliation, connections, when_awaited }) => {
                let (host, preparer, steps) =
                    (self.context.host.clone(), self.context.preparer.clone(), self.step_sender.clone());
                let task = Task {
                    reconciliation,
                    workers: self.context.workers,
                    memory: self.context.copy_memory,
                    connections,
                    when_awaited,
                    host,
                    preparer,
                    steps,
                };
                self.reconciliations.spawn(task.run(connection, self.spare.take().map(|(spare, _)| spare)));
            }
            SourceAction::DiffDefinitions(diff) => {
                let index = self.context.preparer.index.clone();
                self.call(
                    blocking(&*self.context.host, move || diff.take(&index)).map_ok(SourceEvent::Counted),
                );
            }
            SourceAction::Scan(scan) => self.scan = scan.map(|scan| self.scan_index(scan)),
        }
    }

    fn call(&mut self, call: impl Future<Output = Result<SourceEvent>> + Send + 'static) {
        self.calls.spawn(call.map_ok(Some));
    }

    fn scan_index(&self, scan: Scan) -> BoxStream<'static, Result<Vec<Key>>> {
        let index = self.context.preparer.index.clone();
        let found = index.records(scan.table).map(move |entry| {
            let (key, bytes) = entry?;
            Ok(scan.finds(key, &RowRecord::decode(&bytes)?, &index)?.then_some(key))
        });
        blocking_chunks(self.context.host.clone(), Class::Background, found, KEYS_PER_SCAN).boxed()
    }
}

/// A second connection to the session's server, or else the session's own. To end the session for want of a connection would
/// give away the one that it has.
async fn connect_beside(
    session: Arc<dyn SourceConnection>,
    source: &dyn SourceClient,
    dataset: u64,
) -> Arc<dyn SourceConnection> {
    let Ok(second) = source.connect(dataset).await else { return session };
    match tokio::try_join!(session.instance(), second.instance()) {
        Ok((ours, theirs)) if ours == theirs => second,
        _ => session,
    }
}

/// Only a feed that has been replaced is cancelled.
fn outcome_of_call(ended: Result<Result<Option<SourceEvent>>, JoinError>) -> Result<Option<SourceEvent>> {
    if ended.as_ref().is_err_and(JoinError::is_cancelled) { Ok(None) } else { joined(ended)? }
}

/// The result of one of our own tasks. They are cancelled only along with whoever waits for them.
pub fn joined<T>(result: Result<T, JoinError>) -> Result<T> {
    result.map_err(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Stop::Deposed(Deposed),
    })
}
