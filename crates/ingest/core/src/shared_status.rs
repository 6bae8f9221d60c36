//! What [`Status`] shows, as the pipeline and the driver's tasks keep it up.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::SourceTime;
use bucketsync_source_api::Position;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::api::sources::Sources;
use crate::delay::Delay;
use crate::index::progress::Progress;
use crate::stop::Stop;
use crate::{Counters, Problem, Reading, SourceStatus, Status};

/// A wait that should end by itself is overdue after this long.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// Three heartbeats.
const LATE: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Figures {
    status: Status,
    /// The last checkpoint holds all that the source had committed by then.
    fresh_as_of: Option<Instant>,
    /// With the time since which there has been one, of any kind.
    delay: Option<(Delay, Instant)>,
    /// The table that a bulk job is changing meanwhile.
    busiest_table: Option<String>,
    source_lsn: Option<u64>,
    source_time: Option<(SourceTime, Instant)>,
    findings: Vec<String>,
    blockers: Vec<String>,
    unconfirmed: Vec<String>,
    roster: Vec<String>,
    waits_for: Vec<String>,
    /// In the cluster's figures, if there are several sources: each one's id and tags, and its own figures.
    sources: Vec<(String, Vec<String>, Arc<SharedStatus>)>,
}

/// What a source keeps of its log for our sake, if its positions are bytes.
#[derive(Clone, Copy)]
pub struct Retention {
    pub end: u64,
    pub retained_bytes: u64,
    /// How much more it can write before it gives that up, if there is a limit.
    pub safe_bytes: Option<u64>,
}

pub struct SharedStatus(Mutex<Figures>);

impl SharedStatus {
    pub fn new(term: u64) -> Self {
        Self(Mutex::new(Figures { status: Status { term, ..Status::default() }, ..Figures::default() }))
    }

    /// Gives each of several sources figures of its own. An only source keeps them in the cluster's.
    pub fn divide(self: &Arc<Self>, sources: &Sources<(String, Vec<String>)>) -> Sources<Arc<Self>> {
        let mut figures = self.0.lock();
        figures.sources.clear();
        if !sources.are_several() {
            return Sources::new(self.clone());
        }
        sources.map(|(id, tags)| {
            let own = Arc::new(Self::new(figures.status.term));
            figures.sources.push((id.clone(), tags.clone(), own.clone()));
            own
        })
    }

    pub fn status(&self) -> Status {
        let (mut status, sources) = (self.own_status(), self.0.lock().sources.clone());
        for (id, tags, figures) in sources {
            let (own, waits_for) = (figures.own_status(), figures.0.lock().waits_for.clone());
            add_source(&mut status, SourceStatus { id, tags, waits_for, ..SourceStatus::default() }, own);
        }
        status
    }

    fn own_status(&self) -> Status {
        let figures = self.0.lock();
        let status = figures.status.clone();
        let is_late =
            |&(_, since): &(_, Instant)| figures.fresh_as_of.unwrap_or(since).max(since).elapsed() >= LATE;
        let delay = figures.delay.filter(|_| status.stopped_because.is_none());
        let source_time = figures.source_time.map(|(time, then)| (time, then.elapsed()));
        Status {
            source_time: source_time.filter(|(_, age)| *age < LATE).map(|(time, age)| time.after(age, age)),
            late_because: delay.filter(is_late).map(|(delay, _)| match &figures.busiest_table {
                Some(table) => format!("{delay}; most of the latest changes are to {table}"),
                None => delay.to_string(),
            }),
            warnings: [&figures.findings[..], &figures.blockers, &figures.unconfirmed, &figures.roster]
                .concat(),
            reading: Reading {
                lag_bytes: figures.source_lsn.map(|lsn| lsn.saturating_sub(figures.status.committed_lsn)),
                staleness_ms: figures.fresh_as_of.map(|then| then.elapsed().as_millis() as u64),
                ..status.reading
            },
            ..status
        }
    }

    pub fn update(&self, change: impl FnOnce(&mut Status)) {
        change(&mut self.0.lock().status);
    }

    pub fn note_failure(&self, stop: &Stop) {
        self.0.lock().status.scratch_failures += u64::from(matches!(stop, Stop::Scratch(_)));
    }

    pub fn committed(&self, progress: &Progress, positions: &Sources<Position>, counters: Counters) {
        let Figures { status, sources, .. } = &mut *self.0.lock();
        (status.checkpoint, status.reading.committed_lsn, status.counters) =
            (progress.checkpoint, positions.first().0, counters);
        for ((.., own), position) in sources.iter().zip(positions.iter()) {
            own.update(|status| status.reading.committed_lsn = position.0);
        }
    }

    /// Replaces the ids of the sources that this one has long been waiting for.
    pub fn waits_for(&self, sources: Vec<String>) {
        self.0.lock().waits_for = sources;
    }

    /// `None` while something else says why nothing is published.
    pub fn delay(&self, delay: Option<Delay>, busiest_table: Option<String>, now: Instant) {
        let mut figures = self.0.lock();
        figures.delay = delay.zip(Some(figures.delay.map_or(now, |(_, since)| since)));
        figures.busiest_table = busiest_table;
    }

    /// A marker that was sent at this time has been published.
    pub fn heartbeat(&self, sent: Instant) {
        let mut figures = self.0.lock();
        figures.fresh_as_of = Some(sent);
        figures.status.reading.heartbeat_latency_ms = Some(sent.elapsed().as_secs_f64() * 1000.0);
    }

    pub fn source_time(&self, time: SourceTime, now: Instant) {
        self.0.lock().source_time = Some((time, now));
    }

    pub fn safe_wal_bytes(&self) -> Option<u64> {
        self.0.lock().status.safe_wal_bytes
    }

    pub fn retention(&self, retention: Option<Retention>) {
        let mut figures = self.0.lock();
        figures.source_lsn = retention.map(|it| it.end);
        figures.status.reading.retained_wal_bytes = retention.map(|it| it.retained_bytes);
        figures.status.reading.safe_wal_bytes = retention.and_then(|it| it.safe_bytes);
    }

    /// Replaces what is known to be wrong with the source, and logs what is new.
    pub fn findings(&self, findings: Vec<String>) {
        replace(&mut self.0.lock().findings, findings);
    }

    /// Replaces what ingest is waiting for in the source, and logs what is new.
    pub fn blockers(&self, blockers: Vec<String>) {
        replace(&mut self.0.lock().blockers, blockers);
    }

    /// Replaces why the source can confirm no write, and logs it if it is new.
    pub fn unconfirmed(&self, why: Option<&str>) {
        let warning = why.map(|why| format!("write checkpoints are refused: {why}"));
        replace(&mut self.0.lock().unconfirmed, Vec::from_iter(warning));
    }

    /// Replaces what the service config asks of the sources, or of this one, and does not get, and logs what is new.
    pub fn roster(&self, refusals: Vec<String>) {
        replace(&mut self.0.lock().roster, refusals);
    }

    /// Replaces the problems, and logs those that are new.
    pub fn problems(&self, problems: Vec<Problem>) {
        let shown = &mut self.0.lock().status.problems;
        let known: foldhash::HashSet<_> = shown.iter().map(|problem| &problem.message).collect();
        for Problem { kind, message, .. } in problems.iter().filter(|it| !known.contains(&it.message)) {
            tracing::warn!(?kind, "{message}");
        }
        *shown = problems;
    }
}

/// Adds a source's `own` figures to the cluster's, and lists them under its name.
fn add_source(cluster: &mut Status, named: SourceStatus, own: Status) {
    let name = |text: &String| format!("source `{}`: {text}", named.id);
    let (all, its) = (&mut cluster.reading, &own.reading);
    if cluster.sources.is_empty() {
        (all.slot, cluster.accepted) = (its.slot.clone(), own.accepted);
        (all.staleness_ms, all.heartbeat_latency_ms) = (Some(0), Some(0.0));
    }
    cluster.scratch_failures += own.scratch_failures;
    cluster.warnings.extend(own.warnings.iter().map(name));
    cluster.contested_because = cluster.contested_because.take().or(own.contested_because.as_ref().map(name));
    cluster.late_because = cluster.late_because.take().or(own.late_because.as_ref().map(name));
    all.copy = all.copy.take().or(its.copy.clone());
    all.lag_bytes = all.lag_bytes.max(its.lag_bytes);
    all.retained_wal_bytes = all.retained_wal_bytes.max(its.retained_wal_bytes);
    all.safe_wal_bytes = all.safe_wal_bytes.into_iter().chain(its.safe_wal_bytes).min();
    all.staleness_ms = all.staleness_ms.zip(its.staleness_ms).map(|(a, b)| a.max(b));
    all.heartbeat_latency_ms = all.heartbeat_latency_ms.zip(its.heartbeat_latency_ms).map(|(a, b)| a.max(b));
    cluster.sources.push(SourceStatus { reading: own.reading, ..named });
}

fn replace(shown: &mut Vec<String>, warnings: Vec<String>) {
    for warning in warnings.iter().filter(|warning| !shown.contains(warning)) {
        tracing::warn!("{warning}");
    }
    *shown = warnings;
}
