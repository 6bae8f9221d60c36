//! Keeps the stream from getting ahead of what we know of the catalog.
//!
//! A transaction is applied only once a read of the catalog's version has seen it, and any change of that version has
//! been reviewed. So no checkpoint holds a commit without the DDL that came before it, or in it. One read sees all that
//! had committed by then, so a backlog needs none, and a stream that keeps up waits for one round trip.
//!
//! The same read says how far the standbys have got. No commit beyond that is applied, and no snapshot is read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::extension::{Copies, PresumedKey, Result, Rules, SourceSchema, SourceWriter, review};
use bucketsync_postgres_api::{
    CatalogScope, CatalogVersion, Error, ObjectId, Position, Publication, ReplicaIdentity,
};
use tokio::time::Instant;

use crate::changeover::OlderWriters;
use crate::connect::check_origin;
use crate::reload;
use crate::review::CatalogJudge;
use crate::table_names::KnownNames;
use crate::transient::has_open_names;
use crate::unseen_names::Pasts;
use crate::{described, schema_of};

/// Reads begin at least this far apart, and further if they would take over a quarter of a core of the source's.
const SPACING: Duration = Duration::from_millis(2);
const COSTS_APART: u32 = 4;
/// While a commit stays invisible, reads are further apart by this fraction of its wait, up to [`POLL_INTERVAL`].
const BACKOFF_DIVISOR: u32 = 8;
/// A commit that has waited this long is shown in `status`. A slow standby takes less.
const STALL: Duration = Duration::from_secs(2);
/// A read that is this much later than it was due may have missed a table's whole life.
const MAX_LATENESS: Duration = Duration::from_secs(4);
/// How soon to read for what no commit in the stream will ask about: an idle position, or the end of the writers that a
/// copy waits for.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Read the catalog's version, and then describe the wanted tables unless it has this fingerprint.
pub struct Question {
    pub scope: Arc<CatalogScope>,
    /// The commit that the stream waits at.
    pub awaited: Option<Position>,
    pub unless: Option<i64>,
    /// Tables that are wanted whatever they are called now.
    pub followed: Arc<KnownNames>,
}

pub struct Answer(pub CatalogVersion, pub Option<(Publication, Pasts)>);

pub struct Probes {
    /// The description that the tables were last reviewed against.
    publication: Option<Arc<Publication>>,
    /// The time between reads, while nothing waits for one.
    interval: Duration,
    scope: Arc<CatalogScope>,
    followed: Arc<KnownNames>,
    last: Option<CatalogVersion>,
    last_began: Instant,
    /// The fingerprint that the last review covers. A read that finds another one describes the catalog again.
    reviewed: Option<i64>,
    /// Whether every read since the last description has been on time, and has found that no table passed.
    is_continuous: bool,
    passing_tables: u64,
    /// An idle position of the stream that waits for the next read.
    idle: Option<Position>,
    older_writers: OlderWriters,
    /// The writers of each table's changeover. When one set has ended, the catalog is described again.
    awaited: BTreeSet<BTreeSet<u32>>,
    answered_at: Instant,
    /// The read that is on its way.
    reading: Option<Reading>,
    /// When the next read may begin, and when it must.
    earliest: Instant,
    latest: Instant,

    waiting: Option<WaitingCommit>,
}

/// The transaction that the stream waits at.
struct WaitingCommit {
    xid: u32,
    position: Position,
    is_barrier: bool,
    since: Instant,
}

struct Reading {
    began: Instant,
    /// An idle position that the stream had reached before it began.
    idle: Option<Position>,
}

impl Probes {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self {
            publication: None,
            interval,
            scope: Arc::default(),
            followed: Arc::default(),
            last: None,
            last_began: now,
            reviewed: None,
            is_continuous: false,
            passing_tables: 0,
            idle: None,
            older_writers: OlderWriters::default(),
            awaited: BTreeSet::new(),
            answered_at: now,
            reading: None,
            earliest: now,
            latest: now,

            waiting: None,
        }
    }

    pub fn publication(&self) -> Option<&Arc<Publication>> {
        self.publication.as_ref()
    }

    pub fn alarm(&self) -> Instant {
        self.latest
    }

    /// Whether the stream may go on into this transaction. If not, a read is on its way.
    pub fn admits(&mut self, writer: &SourceWriter, xid: u32, position: Position, is_barrier: bool) -> bool {
        let is_ready = self.has_seen(xid, position) || is_barrier && self.may_pass_barrier();
        let is_resumed = writer.progress().transaction.is_some();
        if is_resumed || is_ready && writer.source().schema.unseen().is_empty() {
            self.waiting = None;
            return true;
        }
        let now = writer.now.instant;
        let waited =
            now - self.waiting.get_or_insert(WaitingCommit { xid, position, is_barrier, since: now }).since;
        self.latest = self.latest.min(self.earliest + POLL_INTERVAL.min(waited / BACKOFF_DIVISOR));
        false
    }

    /// A barrier is like an [idle position](Self::reach_idle). It needs no standby, or each would call for the next, from
    /// this cluster or another.
    fn may_pass_barrier(&self) -> bool {
        !self.needs_dead_rows() || self.waiting.as_ref().is_some_and(|it| it.since <= self.last_began)
    }

    fn needs_dead_rows(&self) -> bool {
        self.publication.as_ref().is_some_and(|it| it.needs_dead_rows)
    }

    /// As [`CatalogVersion::replicated`].
    pub fn replicated(&self) -> Position {
        self.last.as_ref().map_or(Position(0), |version| version.replicated)
    }

    /// The transaction that the stream has long been waiting at.
    pub fn stalled_at(&self) -> Option<u32> {
        let &WaitingCommit { xid, position, since, .. } = self.waiting.as_ref()?;
        (!self.has_seen(xid, position) && self.answered_at >= since + STALL).then_some(xid)
    }

    fn has_seen(&self, xid: u32, position: Position) -> bool {
        self.last
            .as_ref()
            .is_some_and(|version| version.visibility.sees(xid) && position < version.replicated)
    }

    /// The stream has no more transactions below `position`. The progress moves there at once or, if acknowledging it could
    /// let the source discard the only trace of some DDL, after the next read.
    pub fn reach_idle(&mut self, writer: &mut SourceWriter, position: Position) {
        if self.needs_dead_rows() {
            self.idle = Some(position);
            self.latest = self.latest.min(self.earliest.max(writer.now.instant + POLL_INTERVAL));
        } else {
            writer.progress_mut().position = position;
        }
    }

    pub fn begin(
        &mut self,
        writer: &SourceWriter,
        must_describe: bool,
        copy_waits: bool,
    ) -> Option<Question> {
        let has_unseen = !writer.source().schema.unseen().is_empty();
        if copy_waits || has_unseen {
            self.latest = self.earliest;
        }
        (must_describe || writer.now.instant >= self.latest).then(|| {
            self.reading = Some(Reading { began: writer.now.instant, idle: self.idle.take() });
            let awaited = self.waiting.as_ref().filter(|it| !it.is_barrier).map(|it| it.position);
            if must_describe {
                self.followed = KnownNames::of(writer).into();
            }
            Question {
                followed: self.followed.clone(),
                scope: self.scope.clone(),
                awaited: awaited.or(has_unseen.then(|| logged_through(writer))),
                unless: self.reviewed.filter(|_| !must_describe),
            }
        })
    }

    /// `is_announced` tells whether the stream has declared a relation.
    pub fn accept(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        rules: Option<&Arc<Rules>>,
        is_announced: &dyn Fn(ObjectId) -> bool,
        Answer(version, described): Answer,
    ) -> Result<Option<Arc<SourceSchema>>> {
        let Reading { began, idle } = self.reading.take().expect("only a read is answered");
        let silence = writer.now.instant - std::mem::replace(&mut self.answered_at, writer.now.instant);
        let passing_tables = std::mem::replace(&mut self.passing_tables, version.passing_tables);
        if silence > self.interval + MAX_LATENESS || passing_tables != version.passing_tables {
            (self.is_continuous, writer.intake_mut().is_reviewed) = (false, false);
        }
        let Some(rules) = rules else { return Ok(None) };
        // One read that was slow by chance must not delay the next.
        let cost = self.last.as_ref().map_or(Duration::ZERO, |last| last.cost.min(version.cost));
        self.earliest = began + SPACING.max(cost * COSTS_APART);
        let mut schema = None;
        if let Some((mut publication, pasts)) = described {
            self.reviewed = Some(version.fingerprint);
            // The stream may have shown that during this read.
            if writer.source().tables.values().any(|it| it.evolution.was_succeeded) {
                self.followed = KnownNames::of(writer).into();
            }
            self.followed.restore(rules, &mut publication, self.publication.as_deref(), &pasts);
            choose_presumed_keys(writer, &mut publication);
            let has_open_names = has_open_names(rules, &publication);
            let has_transient_objects = include_transient_objects(writer, &mut publication);
            let scope = CatalogScope {
                relations: publication.relations.clone(),
                has_open_names,
                has_transient_objects,
            };
            if *self.scope != scope {
                (self.scope, self.reviewed) = (scope.into(), None);
            }
            schema = Some(self.review(writer, copies, is_announced, rules, publication, &pasts)?.into());
        }
        let has_ended = |writers: &BTreeSet<u32>| writers.iter().all(|&xid| version.visibility.sees(xid));
        let interval = match self.awaited.iter().any(has_ended) {
            true => {
                self.reviewed = None;
                Duration::ZERO
            }
            false if self.awaited.is_empty() && self.idle.is_none() => self.interval,
            false => POLL_INTERVAL,
        };
        self.latest = self.earliest.max(writer.now.instant + interval);
        if let Some(idle) = idle.filter(|_| writer.is_reviewed() && writer.progress().transaction.is_none()) {
            writer.progress_mut().position = writer.progress().position.max(idle);
        }

        self.note_visibility(writer, version);
        self.last_began = began;
        Ok(schema)
    }

    fn note_visibility(&mut self, writer: &mut SourceWriter, version: CatalogVersion) {
        if logged_through(writer) < version.replicated
            && writer.source().schema.unseen().iter().any(|&xid| version.visibility.sees(xid))
        {
            writer.source_mut().schema.note_seen(|xid| version.visibility.sees(xid));
        }
        self.last = Some(version);
    }

    fn review(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        is_announced: &dyn Fn(ObjectId) -> bool,
        rules: &Rules,
        publication: Publication,
        pasts: &Pasts,
    ) -> Result<SourceSchema> {
        check_origin(writer.source().slot, &publication)?;
        let followed = Vec::from_iter(writer.source().tables.values().filter_map(described));
        let sign = reload::sign_in_schemas(&followed, rules.wanted(), &publication);
        if let Some(sign) = sign.filter(|_| writer.intake().last_change.published.is_some()) {
            return Err(Error::Reloaded(sign).into());
        }
        self.older_writers.update(&publication);
        let judge = CatalogJudge {
            rules,
            publication: &publication,
            pasts,
            earlier: self.publication.as_deref(),
            is_continuous: self.is_continuous,
            older_writers: &self.older_writers,
            position: writer.progress().position,
            is_announced,
        };
        let schema = schema_of(&publication);
        review(writer, copies, rules, &schema, &judge)?;
        self.followed = KnownNames::of(writer).into();
        let changeovers = writer.source().tables.values().flat_map(|table| &table.changeover);
        self.awaited = changeovers.map(|it| it.writers.clone()).filter(|it| !it.is_empty()).collect();
        (self.publication, self.is_continuous) = (Some(publication.into()), true);
        Ok(schema)
    }
}

/// No commit that the log has any part of starts after this.
fn logged_through(writer: &SourceWriter) -> Position {
    writer.progress().last_commit.map_or(writer.progress().position, |commit| commit.position)
}

/// Has the description cover them for the tables that may name one. Returns whether there is such a table.
fn include_transient_objects(writer: &SourceWriter, publication: &mut Publication) -> bool {
    let naming = writer.source().tables.values().filter(|it| it.evolution.names_transient_objects);
    let naming: BTreeSet<_> = naming.map(|it| (it.description.as_ref().map(|it| it.id), &it.name)).collect();
    let tables = publication.tables.iter_mut();
    // A table's record follows its OID through a rename, and passes to another table that takes its name.
    let tables =
        tables.filter(|it| naming.iter().any(|&(oid, name)| oid == Some(it.oid) || *name == it.name));
    let objects = tables.flat_map(|it| &mut it.columns).flat_map(|it| it.named_objects.values_mut());
    objects.map(|it| it.include_transient()).count() > 0
}

/// Takes the presumed keys that are not to be used out of a new description.
fn choose_presumed_keys(writer: &mut SourceWriter, publication: &mut Publication) {
    for table in publication.tables.iter_mut().filter(|table| table.is_partitioned()) {
        let Some((&id, tracked)) = writer.source().tables.iter().find(|(_, it)| it.name == table.name) else {
            continue;
        };
        let then = described(tracked).filter(|then| then.oid == table.oid);
        let choice = match (then, tracked.presumed_key) {
            _ if !table.is_key_presumed => None,
            (None, _) => None,
            (Some(then), None) if then.identity == ReplicaIdentity::None => Some(PresumedKey::Unneeded),
            (_, choice) => choice,
        };
        if choice != tracked.presumed_key {
            writer.source_mut().tables.edit(id).presumed_key = choice;
        }
        if let Some(PresumedKey::Unneeded | PresumedKey::Repeated) = choice {
            (table.identity, table.is_key_presumed) = (ReplicaIdentity::None, false);
        }
    }
}
