//! What the fake server holds, and what its catalog shows. Commits are streamed before they are visible.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bucketsync_cluster::Owner;
use bucketsync_postgres_api::{
    Error, Exclusion, ObjectId, Position, Publication, Record, Result, Server, StaleRoutes, Table,
    Unpublished, Visibility, WalId, Wanted,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::database::{Change, Commit, FakeTable, OpenWrite, State, Transaction, end_of};
use super::dead_entries::DeadEntries;
use super::restarts::{OldPrimary, Past, Timelines};
use crate::world::date;

/// Whose a connection is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client {
    pub node: usize,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Ingest,
    Witness,
}

/// How the connections of one purpose fare.
#[derive(Clone, Debug, PartialEq)]
pub struct Links {
    /// The nodes that cannot reach the server.
    pub cut_off: BTreeSet<usize>,
    /// The most milliseconds that a message takes.
    pub delay: u64,
    /// The chance that a message breaks its connection.
    pub loss: f64,
}

impl Default for Links {
    fn default() -> Self {
        Self { cut_off: BTreeSet::new(), delay: 2, loss: 0.0 }
    }
}

/// The holder of the right to read.
#[derive(Clone, Copy)]
pub(super) struct Claimant {
    pub connection: u64,
    pub client: Client,
    pub incarnation: u64,
    pub rank: u64,
    /// When that client last called.
    pub heard_at: u64,
}

#[derive(Clone)]
pub struct FakeServer {
    /// Stands for the system id too.
    pub(super) database: u32,
    /// The world's time, in milliseconds.
    pub now: u64,
    /// The first has the empty tables.
    pub commits: Vec<Arc<Commit>>,
    /// How many of them snapshots see.
    pub visible: usize,
    /// Later commits stay invisible until then.
    pub hidden_until: u64,
    pub(super) open: Vec<OpenWrite>,
    /// `None` if no row filter ever comes and goes.
    pub(super) dead_entries: Option<DeadEntries>,
    /// How far each dataset's slot has been acknowledged.
    pub slots: BTreeMap<u64, Position>,
    /// The same, as last saved to the disk.
    pub(super) saved_slots: BTreeMap<u64, Position>,
    pub(super) record: Record,
    /// The record's, as the witness would read it.
    owner: Option<Owner>,
    pub(super) timelines: Timelines,
    pub(super) started_us: u64,
    /// Where its WAL ended when it last started, unless that followed a clean shutdown.
    pub(super) recovered_to: Option<Position>,
    pub down_until: u64,
    /// Until then, a stream stops in the middle of the next commit that has several changes.
    pub stalls_until: u64,
    /// When a stream was last stopped so.
    pub stalled_at: Option<u64>,
    /// The server that a failover has replaced, while it runs on.
    pub(super) old_primary: Option<Box<OldPrimary>>,
    pub past: Past,
    /// The connections that are alive.
    pub connections: BTreeSet<u64>,
    pub ingest_links: Links,
    /// These fail by themselves too, so that a leader may commit what the record knows nothing of.
    pub witness_links: Links,
    /// What has happened that the judge has yet to count.
    pub events: Vec<&'static str>,
    /// The first thing that a leader did which would have lost changes.
    pub breach: Option<&'static str>,
    /// If not, the witness never sees a live reader, and the cluster's safety rests on the record alone.
    pub shows_readers: bool,
    /// Whether the statistics make every table look huge.
    looks_large: bool,
    /// Whether streams often break in the middle of a transaction.
    pub(super) has_brittle_streams: bool,
    /// Whether the sender misses a change of the publication that overlaps a write.
    pub(super) has_old_sender: bool,
    /// The chance that a stream brings only the outline of a transaction.
    pub outlining: f64,
    /// The chance that a snapshot is awaited while one chunk is read.
    pub(super) reindexing: f64,
    pub(super) last_xid: u32,
    pub(super) claim: Option<Claimant>,
    /// For each slot, its stream's connection, and the one that it came from.
    pub(super) readers: BTreeMap<u64, (u64, u64)>,
    pub(super) last_connection: u64,
    pub(super) rng: SmallRng,
}

impl FakeServer {
    pub fn new(database: u32, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut first = Transaction::begin(&State::new(), &[], &mut rng);
        first.mend();
        Self {
            database,
            now: 0,
            commits: vec![first.commit(100).into()],
            visible: 1,
            hidden_until: 0,
            open: Vec::new(),
            dead_entries: None,
            slots: BTreeMap::new(),
            saved_slots: BTreeMap::new(),
            record: Record::default(),
            owner: None,
            timelines: Timelines::default(),
            started_us: super::restarts::micros(1),
            recovered_to: None,
            down_until: 0,
            stalls_until: 0,
            stalled_at: None,
            old_primary: None,
            past: Past::default(),
            connections: BTreeSet::new(),
            ingest_links: Links::default(),
            witness_links: Links::default(),
            events: Vec::new(),
            breach: None,
            shows_readers: false,
            looks_large: seed.is_multiple_of(3),
            has_brittle_streams: false,
            has_old_sender: false,
            outlining: 0.0,
            reindexing: 0.0,
            last_xid: 100,
            claim: None,
            readers: BTreeMap::new(),
            last_connection: 0,
            rng,
        }
    }

    /// Gives it the seed's share of the ways in which a Postgres can be awkward.
    pub fn add_quirks(&mut self, seed: u64) {
        self.dead_entries = seed.is_multiple_of(4).then(DeadEntries::default);
        self.has_brittle_streams = seed.is_multiple_of(2);
        self.has_old_sender = seed % 5 < 2;
        self.outlining = if (2..7).contains(&(seed % 11)) { 0.8 } else { 0.0 };
        self.reindexing = [0.0, 0.0, 0.0, 0.02, 0.05, 0.1, 0.3][seed as usize % 7];
    }

    /// Call it at every tick.
    pub fn advance_to(&mut self, now: u64) {
        self.now = now;
        if now >= self.hidden_until {
            self.visible = self.commits.len();
        }
        if now.is_multiple_of(1000) {
            self.saved_slots = self.slots.clone();
        }
        self.vacuum();
        self.advance_old_primary();
    }

    pub fn links(&mut self, purpose: Purpose) -> &mut Links {
        match purpose {
            Purpose::Ingest => &mut self.ingest_links,
            Purpose::Witness => &mut self.witness_links,
        }
    }

    pub(super) fn identity(&self) -> Server {
        Server {
            wal_id: WalId { system_id: self.database.into(), timeline: self.timelines.current },
            database: self.database,
            major_version: 15,
            started_us: self.started_us,
            wal_segment: Position(0),
        }
    }

    pub(super) fn instance(&self) -> String {
        Server::instance(self.identity().database, self.started_us)
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn owner(&self) -> Option<&Owner> {
        self.owner.as_ref()
    }

    pub fn set_record(&mut self, record: Record) {
        self.owner = bucketsync_witness::owner(&record, &self.instance()).expect("the record can be read");
        self.record = record;
    }

    /// A null removes the field.
    pub(super) fn set_field(&mut self, field: &str, value: serde_json::Value) {
        let mut record = std::mem::take(&mut self.record);
        record.revision += 1;
        record.fields.insert(field.into(), value);
        record.fields.retain(|_, value| !value.is_null());
        self.set_record(record);
        self.commit_changes(Vec::new());
    }

    /// Leaves the rest of the record as it is. An owner that may be a copy comes with a restart.
    pub fn replace_owner(&mut self, owner: Option<Owner>) {
        let (restarts, instance) = (owner.as_ref().is_some_and(|it| it.may_be_copy), self.instance());
        let value = owner.map(|owner| bucketsync_witness::stamped(owner, &instance));
        self.set_field(bucketsync_ingest::OWNER_FIELD, value.unwrap_or_default());
        if restarts {
            self.restart();
        }
    }

    pub fn latest(&self) -> &Arc<State> {
        &self.commits[self.commits.len() - 1].state
    }

    pub(super) fn next_xid(&mut self) -> u32 {
        self.last_xid += 1;
        self.last_xid
    }

    /// No two commits have the same time, even if one has taken the other's place.
    pub(super) fn commit(&mut self, commit: Commit) {
        let time = UNIX_EPOCH + date(self.now) + Duration::from_nanos(self.past.count_commit());
        self.commits.push(Arc::new(Commit { time, ..commit }));
    }

    /// Of a transaction that writes to no table.
    pub(super) fn commit_changes(&mut self, changes: Vec<Change>) {
        let commit = Commit::new(self.next_xid(), changes, self.latest().clone());
        self.commit(commit);
    }

    pub fn end(&self) -> Position {
        end_of(self.commits.len() - 1)
    }

    pub fn shown(&self) -> (&Arc<State>, Visibility) {
        let running =
            self.open.iter().map(|it| it.xid).chain(self.commits[self.visible..].iter().map(|it| it.xid));
        (&self.commits[self.visible - 1].state, Visibility::new(self.last_xid + 1, running.collect()))
    }

    /// Removes the dead entries that may go, and writes the record after which others may.
    fn vacuum(&mut self) {
        let Some(dead) = &mut self.dead_entries else { return };
        dead.vacuum(self.slots.values().min().copied());
        if dead.note_visible(self.visible, end_of(self.commits.len())) {
            self.commit_changes(Vec::new());
        }
    }

    pub(super) fn check_dead_entries_kept(&self, dataset: u64) -> Result<()> {
        let are_kept = self.dead_entries.is_none() || self.slots.contains_key(&dataset);
        if are_kept { Ok(()) } else { Err(Error::Transient("the slot has been lost".into())) }
    }

    pub(super) fn dead_version(&self, table: Option<usize>) -> Option<i64> {
        self.dead_entries.as_ref()?.version(table)
    }

    /// A transaction keeps its locks until it is visible.
    fn writers(&self) -> BTreeMap<u32, BTreeSet<ObjectId>> {
        let open = self.open.iter().map(|it| (it.xid, [self.latest().tables[it.table].oid].into()));
        let written = |nth: usize| {
            let (before, commit) = (&self.commits[nth - 1].state, &self.commits[nth]);
            let tables = before.tables.iter().zip(&commit.state.tables);
            (
                commit.xid,
                tables.filter(|(before, now)| before.rows != now.rows).map(|(it, _)| it.oid).collect(),
            )
        };
        open.chain((self.visible..self.commits.len()).map(written)).collect()
    }

    pub(super) fn describe(&self, wanted: Wanted) -> Publication {
        let all = &self.shown().0.tables;
        let (published, others): (Vec<_>, Vec<_>) = all
            .iter()
            .filter(|table| wanted(&table.table_name(), table.oid))
            .partition(|table| table.entry.is_some());
        let unpublished = others.into_iter().map(|table| Unpublished {
            name: table.table_name(),
            ancestors: Vec::new(),
            exclusion: Exclusion::NotInPublication,
        });
        let describe = |table: &&FakeTable| Table {
            passing_entries: self
                .dead_version(all.iter().position(|it| it.oid == table.oid))
                .map(|it| it.to_string()),
            ..table.describe()
        };
        Publication {
            oid: 1,
            name: "powersync".into(),
            omitted_actions: Vec::new(),
            via_partition_root: false,
            has_ascii_case: false,
            stale_routes: StaleRoutes { after_open_write: self.has_old_sender, ..StaleRoutes::default() },
            decoding_version: all
                .iter()
                .fold(0, |all, table| all << 20 | i64::from(table.entry.unwrap_or(0)))
                ^ self.dead_version(None).unwrap_or(0) << 8,
            writers: self.writers(),
            tables: published.iter().map(describe).collect(),
            estimated_rows: published
                .iter()
                .map(|table| (table.oid, u64::from(self.looks_large) << 30))
                .collect(),
            needs_dead_rows: self.dead_entries.is_some(),
            row_secured: Default::default(),
            empty_heaps: BTreeSet::new(),
            unsettled: BTreeSet::new(),
            unpublished: unpublished.collect(),
            partitioned: Vec::new(),
            renamed_into: Default::default(),
            created_by: Default::default(),
            parents: Vec::new(),
            moves: all.iter().filter_map(|table| Some((table.oid, table.renamed?.into()))).collect(),
            // The catalog's versions stand for transactions here.
            renamed_by: all.iter().filter_map(|table| Some((table.oid, table.renamed?))).collect(),
            recent_transactions: (self.shown().0.catalog_version + 1, self.shown().0.catalog_version + 1),
            schemas: [("public".into(), 0)].into(),
            existing: all.iter().map(|table| table.oid).collect(),
            relations: published.iter().map(|table| table.oid).collect(),
            as_of: self.end(),
        }
    }
}
