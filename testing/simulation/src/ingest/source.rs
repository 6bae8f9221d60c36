//! A fake source behind the real traits. Every call is late, any may fail after it has taken effect, and commits are
//! streamed before they are visible.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bucketsync_postgres_api::{
    Acknowledger, CatalogScope, CatalogVersion, Claim, CommitId, Confirmation, Connection, Continuity,
    Copier, Error, Exclusion, Finding, IsGivenUp, Message, ObjectId, Position, Publication, Record, Relation,
    Result, Resumed, Server, SlotStatus, Source, StaleRoutes, Stream, Subscription, Table, Unpublished,
    Visibility, WalId, Wanted,
};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::database::{Commit, FakeTable, OpenWrite, State, end_of, start_of};
use super::dead_entries::DeadEntries;
use super::snapshot::FakeCopier;

const SERVER: Server = Server {
    wal_id: WalId { system_id: 1, timeline: 1 },
    database: 1,
    major_version: 15,
    started_us: 0,
    wal_segment: Position(0),
};

pub struct FakeServer {
    /// The first is the empty database.
    pub commits: Vec<Commit>,
    /// How many of them snapshots see.
    pub visible: usize,
    pub open: Vec<OpenWrite>,
    /// `None` if no row filter ever comes and goes.
    pub dead_entries: Option<DeadEntries>,
    /// What has happened that the judge has yet to count.
    pub events: Vec<&'static str>,
    /// How far the slot has been acknowledged.
    pub slot: Option<Position>,
    /// The connections that are alive.
    pub connections: BTreeSet<u64>,
    /// The most milliseconds that a message takes.
    pub delay: u64,
    /// The chance that a message breaks its connection.
    pub loss: f64,
    /// Whether the statistics make every table look huge.
    pub looks_large: bool,
    /// The first thing that a leader did which would have lost changes.
    pub breach: Option<&'static str>,
    /// Whether streams often break in the middle of a transaction.
    has_brittle_streams: bool,
    /// Whether the sender misses a change of the publication that overlaps a write.
    has_old_sender: bool,
    /// The chance that a snapshot is awaited while one chunk is read.
    pub reindexing: f64,
    last_xid: u32,
    /// The connection, incarnation and rank.
    claim: Option<(u64, u64, u64)>,
    /// The stream's connection, and the one that it came from.
    reader: (u64, u64),
    last_connection: u64,
    record: Record,
    pub rng: SmallRng,
}

impl FakeServer {
    pub fn new(seed: u64) -> Self {
        Self {
            commits: vec![Commit {
                xid: 100,
                changes: Vec::new(),
                state: State::new().into(),
                unpublishes: None,
            }],
            visible: 1,
            open: Vec::new(),
            dead_entries: seed.is_multiple_of(4).then(DeadEntries::default),
            events: Vec::new(),
            slot: None,
            connections: BTreeSet::new(),
            delay: 2,
            loss: 0.0,
            looks_large: seed.is_multiple_of(3),
            breach: None,
            has_brittle_streams: seed.is_multiple_of(2),
            has_old_sender: seed % 5 < 2,
            reindexing: [0.0, 0.0, 0.0, 0.02, 0.05, 0.1, 0.3][seed as usize % 7],
            last_xid: 100,
            claim: None,
            reader: (0, 0),
            last_connection: 0,
            record: Record::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn latest(&self) -> &Arc<State> {
        &self.commits[self.commits.len() - 1].state
    }

    pub fn next_xid(&mut self) -> u32 {
        self.last_xid += 1;
        self.last_xid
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
    pub fn vacuum(&mut self) {
        let Some(dead) = &mut self.dead_entries else { return };
        dead.vacuum(self.slot);
        if dead.note_visible(self.visible, end_of(self.commits.len())) {
            let (xid, state) = (self.next_xid(), self.latest().clone());
            self.commits.push(Commit { xid, changes: Vec::new(), state, unpublishes: None });
        }
    }

    fn check_dead_entries_kept(&self) -> Result<()> {
        let are_kept = self.dead_entries.is_none() || self.slot.is_some();
        if are_kept { Ok(()) } else { Err(Error::Transient("the slot has been lost".into())) }
    }

    fn dead_version(&self, table: Option<usize>) -> Option<i64> {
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

    fn describe(&self, wanted: Wanted) -> Publication {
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
            existing: all.iter().map(|table| table.oid).collect(),
            relations: published.iter().map(|table| table.oid).collect(),
            as_of: self.end(),
        }
    }
}

#[derive(Clone)]
pub struct FakeSource(pub Arc<Mutex<FakeServer>>);

#[async_trait]
impl Source for FakeSource {
    fn address(&self) -> String {
        "fake".into()
    }

    fn slot_name(&self, history: u64) -> Result<String> {
        Ok(history.to_string())
    }

    async fn connect(&self, _history: u64) -> Result<Arc<dyn Connection>> {
        Ok(Arc::new(Wire::open(&self.0).await?))
    }

    async fn check(&self, wanted: Wanted<'_>) -> Result<(Vec<Finding>, Option<Publication>)> {
        Ok((Vec::new(), Some(Wire::open(&self.0).await?.describe(wanted).await?)))
    }
}

/// One connection.
pub struct Wire {
    server: Arc<Mutex<FakeServer>>,
    id: u64,
    has_probed: AtomicBool,
}

impl Wire {
    async fn open(server: &Arc<Mutex<FakeServer>>) -> Result<Self> {
        let id = {
            let server = &mut *server.lock();
            server.last_connection += 1;
            server.connections.insert(server.last_connection);
            server.last_connection
        };
        let wire = Self { server: server.clone(), id, has_probed: false.into() };
        wire.travel().await.map(|()| wire)
    }

    async fn travel(&self) -> Result<()> {
        let delay = {
            let server = &mut *self.server.lock();
            if server.rng.random_bool(server.loss) {
                server.connections.remove(&self.id);
            }
            server.rng.random_range(0..=server.delay)
        };
        sleep(Duration::from_millis(delay)).await;
        let is_alive = self.server.lock().connections.contains(&self.id);
        is_alive.then_some(()).ok_or_else(|| Error::Transient("the connection broke".into()))
    }

    pub async fn call<T>(&self, request: impl FnOnce(&mut FakeServer) -> T) -> Result<T> {
        self.travel().await?;
        let reply = request(&mut self.server.lock());
        self.travel().await.map(|()| reply)
    }

    async fn until_visible(&self, commits: usize) -> Result<()> {
        while !self.call(|server| server.visible >= commits).await? {
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.server.lock().connections.remove(&self.id);
    }
}

#[async_trait]
impl Connection for Wire {
    async fn instance(&self) -> Result<String> {
        Ok(Server::instance(SERVER.database, SERVER.started_us))
    }

    async fn confirm_primary(&self, _: IsGivenUp) -> Result<Confirmation> {
        self.call(|_| Confirmation::Given).await
    }

    async fn clock(&self) -> Result<Duration> {
        unreachable!("only the cluster's witness asks")
    }

    async fn claimant(&self) -> Result<Option<String>> {
        unreachable!("only the cluster's witness asks")
    }

    fn address(&self) -> String {
        "fake".into()
    }

    async fn catalog_version(
        &self,
        _scope: &CatalogScope,
        _awaited: Option<Position>,
    ) -> Result<CatalogVersion> {
        self.has_probed.store(true, Ordering::Relaxed);
        self.call(|server| {
            server.check_dead_entries_kept()?;
            let (state, visibility) = server.shown();
            Ok(CatalogVersion {
                fingerprint: server.dead_version(None).unwrap_or(0) << 32 | i64::from(state.catalog_version),
                passing_tables: 0,
                visibility,
                replicated: Position::MAX,
                cost: Duration::ZERO,
            })
        })
        .await?
    }

    async fn describe(&self, wanted: Wanted<'_>) -> Result<Publication> {
        let has_probed = self.has_probed.load(Ordering::Relaxed);
        let describe = |server: &mut FakeServer| {
            if has_probed {
                server.check_dead_entries_kept()?;
            }
            Ok(server.describe(wanted))
        };
        self.call(describe).await?
    }

    async fn claim(&self, incarnation: u64, rank: u64, _is_owner: bool) -> Result<Claim> {
        self.call(|server| match server.claim.filter(|(holder, ..)| server.connections.contains(holder)) {
            Some((_, theirs, their_rank)) if theirs == incarnation && their_rank > rank => Claim::Busy,
            holder => {
                holder.into_iter().for_each(|(holder, ..)| _ = server.connections.remove(&holder));
                server.claim = Some((self.id, incarnation, rank));
                Claim::Held
            }
        })
        .await
    }

    async fn record(&self) -> Result<Record> {
        self.call(|server| server.record.clone()).await
    }

    async fn update_record(&self, read: &Record, field: &str, value: serde_json::Value) -> Result<bool> {
        self.call(|FakeServer { record, .. }| {
            let is_current = record.revision == read.revision;
            if is_current {
                record.revision += 1;
                record.fields.insert(field.into(), value);
                record.fields.retain(|_, value| !value.is_null());
            }
            is_current
        })
        .await
    }

    async fn drop_record(&self) -> Result<()> {
        self.call(|server| server.record = Record::default()).await
    }

    async fn emit_marker(&self, prefix: &str, content: &[u8]) -> Result<()> {
        let marker = Message::Marker {
            lsn: Position(0),
            prefix: prefix.into(),
            content: Bytes::copy_from_slice(content),
        };
        let commits = self.call(|server| {
            let (xid, state) = (server.next_xid(), server.latest().clone());
            server.commits.push(Commit { xid, changes: vec![(None, marker)], state, unpublishes: None });
            server.commits.len()
        });
        self.until_visible(commits.await?).await
    }

    async fn slot(&self) -> Result<Option<SlotStatus>> {
        self.call(|server| {
            let (confirmed_flush, current) = (Some(server.slot?), server.end());
            Some(SlotStatus {
                lost: false,
                confirmed_flush,
                current,
                retained_wal_bytes: 0,
                safe_wal_bytes: None,
                holder_pid: None,
            })
        })
        .await
    }

    async fn has_slot(&self, _history: u64) -> Result<bool> {
        self.call(|server| server.slot.is_some()).await
    }

    async fn drop_slot(&self, _history: u64) -> Result<()> {
        self.call(|server| (server.slot, server.reader) = (None, (0, 0))).await
    }

    async fn blockers(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn era_mark(&self) -> Result<Option<u32>> {
        Ok(None)
    }

    async fn drop_era_marks(&self) -> Result<()> {
        Ok(())
    }

    async fn subscribe(&self, _rank: u64) -> Result<Box<dyn Subscription>> {
        Ok(Box::new(FakeSubscription { wire: Wire::open(&self.server).await?, parent: self.id }))
    }

    async fn tables_changed(&self, _: Position, _: u32, _: u64) -> Result<Option<Vec<ObjectId>>> {
        self.call(|_| None).await
    }

    async fn copier(&self) -> Result<Box<dyn Copier>> {
        Ok(Box::new(FakeCopier(Wire::open(&self.server).await?.into())))
    }
}

struct FakeSubscription {
    wire: Wire,
    /// The connection that must hold the claim.
    parent: u64,
}

#[async_trait]
impl Subscription for FakeSubscription {
    async fn server(&mut self) -> Result<Server> {
        self.wire.call(|_| SERVER).await
    }

    async fn continuity(&mut self, _: WalId, _: Position) -> Result<Continuity> {
        self.wire.call(|_| Continuity::Proven).await
    }

    async fn is_promoted_from(&mut self, earlier: WalId) -> Result<bool> {
        Ok(self.server().await?.wal_id.timeline > earlier.timeline)
    }

    async fn create_slot(&mut self) -> Result<Position> {
        let oldest = |server: &mut FakeServer| server.open.iter().map(|it| it.xid).min();
        let last = self.wire.call(|server| server.last_xid).await?;
        while self.wire.call(oldest).await?.is_some_and(|oldest| oldest <= last) {
            sleep(Duration::from_millis(5)).await;
        }
        let create = |server: &mut FakeServer| match server.slot {
            Some(_) => Err(Error::Transient("the slot exists".into())),
            None => Ok((*server.slot.insert(server.end()), server.commits.len())),
        };
        let (position, commits) = self.wire.call(create).await??;
        self.wire.until_visible(commits).await.map(|()| position)
    }

    async fn resume(self: Box<Self>, position: Position, _last: Option<CommitId>) -> Result<Resumed> {
        let Self { wire, parent } = *self;
        let start = |server: &mut FakeServer| match server.slot {
            _ if !server.connections.contains(&parent) => {
                Err(Error::Transient("the claim has been lost".into()))
            }
            Some(confirmed) if confirmed <= position => {
                let is_restart = std::mem::replace(&mut server.reader, (wire.id, parent)).1 == parent;
                server.events.extend(is_restart.then_some("streams started again in their session"));
                Ok(server.commits.iter().enumerate().take_while(|(nth, _)| start_of(*nth) < position).count())
            }
            _ => Err(Error::Gap("the slot is missing, or has moved on".into())),
        };
        let next = wire.call(start).await??;
        let (acknowledger, decoded, declared, stale) = Default::default();
        Ok(Resumed::Stream(Box::new(FakeStream { wire, acknowledger, next, decoded, declared, stale })))
    }
}

struct FakeStream {
    wire: Wire,
    acknowledger: Acknowledger,
    /// The next commit to decode.
    next: usize,
    decoded: VecDeque<Message>,
    declared: BTreeMap<ObjectId, Arc<Relation>>,
    /// The tables that it wrongly takes for unpublished.
    stale: BTreeSet<ObjectId>,
}

impl FakeStream {
    fn decode(&mut self, commit: &Commit, is_old: bool) {
        let (commit_lsn, end_lsn, xid) = (start_of(self.next), end_of(self.next), commit.xid);
        self.next += 1;
        self.stale.extend(commit.unpublishes.filter(|_| is_old));
        if commit.changes.is_empty() {
            return self.decoded.push_back(Message::Idle { position: end_lsn });
        }
        self.decoded.push_back(Message::Begin { commit_lsn, committed_at: SystemTime::UNIX_EPOCH, xid });
        for (relation, message) in &commit.changes {
            if relation.as_ref().is_some_and(|it| self.stale.contains(&it.oid)) {
                continue;
            }
            if let Some(relation) = relation
                && self.declared.insert(relation.oid, relation.clone()).as_ref() != Some(relation)
            {
                self.decoded.push_back(Message::Relation(relation.clone()));
            }
            self.decoded.push_back(message.clone());
        }
        self.decoded.push_back(Message::Commit { commit_lsn, end_lsn });
    }
}

#[async_trait]
impl Stream for FakeStream {
    async fn next(&mut self) -> Result<Vec<Message>> {
        loop {
            sleep(Duration::from_millis(2)).await;
            self.wire.travel().await?;
            let shared = self.wire.server.clone();
            let server = &mut *shared.lock();
            if server.reader.0 != self.wire.id || server.slot.is_none() {
                return Err(Error::Transient("the slot was taken away".into()));
            }
            if server.has_brittle_streams && !self.decoded.is_empty() && server.rng.random_bool(0.03) {
                return Err(Error::Transient("the stream broke".into()));
            }
            if self.acknowledger.acknowledged() > end_of(self.next.max(1) - 1) {
                server.breach.get_or_insert("a position was acknowledged that this stream had not delivered");
            }
            server.slot = server.slot.max(Some(self.acknowledger.acknowledged()));
            server.commits[self.next..]
                .iter()
                .take(50)
                .for_each(|commit| self.decode(commit, server.has_old_sender));
            let len = if server.rng.random_bool(0.3) { server.rng.random_range(0..8) } else { usize::MAX };
            let batch: Vec<_> = self.decoded.drain(..len.min(self.decoded.len())).collect();
            if !batch.is_empty() {
                return Ok(batch);
            }
        }
    }

    fn acknowledger(&self) -> Acknowledger {
        self.acknowledger.clone()
    }
}
