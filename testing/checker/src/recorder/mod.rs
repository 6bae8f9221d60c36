//! Runs the workload and the tablets, and records both. It judges nothing.

mod http;
mod mover;
mod tablet;
mod transactions;
mod writer;

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketsync_testkit::{TokenSigner, wait_for};
use rand::prelude::*;
use serde_json::json;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::tablet::{Habit, Tablet};
use self::transactions::UNTOUCHED_ITEMS;
use self::writer::Writer;
use crate::migration::{self, Migration};
use crate::protocol::Id;
use crate::record::{self, Allowance, AllowanceId, Event, TabletId};
use crate::shapes::Shapes;
use crate::shards::{MAX_TENANTS, Shards, Tenant};
use crate::source::{self, Change, ItemId, Tick};

/// Only a hang should reach this, however busy the machine.
const PATIENCE: Duration = Duration::from_secs(120);
/// Each is cut off one line later than the last, so that some stand inside a bucket.
const STRANDED_TABLETS: usize = 6;
const DEPLOY_PATIENCE: Duration = Duration::from_secs(3);

/// The system under test.
#[derive(Clone, Debug)]
pub struct Target {
    /// A database in which [`source::create`] has run.
    pub source: String,
    /// Those in which [`Shards::create`] has run, if any.
    pub shards: Shards,
    /// Every node, as `http://host:port`.
    pub urls: Vec<String>,
    pub signer: TokenSigner,
    /// With it, the recorder keeps telling nodes to compact.
    pub admin_token: Option<String>,
    /// The start of the sync config, up to the checker's own entries. Deploys keep it.
    pub other_definitions: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub seed: u64,
    /// Of one to ten changes each.
    pub transactions_per_second: f64,
    /// Tablets besides the one that stays with each node. They drop out, stay away, read slowly or write.
    pub roaming_tablets: usize,
    /// Whether to add [migrations and deploys](crate::migration), Sync Streams and a table with no key. The nodes must
    /// start with [`migration::sync_config`].
    pub migrates: bool,
    /// Whether some transactions also change 100,000 items that no tablet syncs. Only on Postgres.
    pub has_bulk_jobs: bool,
    /// More streams, for a run that migrates.
    pub shapes: Option<Shapes>,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            transactions_per_second: 100.0,
            roaming_tablets: 10,
            migrates: false,
            has_bulk_jobs: false,
            shapes: None,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The last commit that the source has confirmed.
    committed: Tick,
    /// The newest tick that any tablet has seen.
    seen: Tick,
    /// The same two, of each tenant.
    tenants_committed: [Tick; MAX_TENANTS],
    tenants_seen: [Tick; MAX_TENANTS],
    /// How many migrations the source has confirmed.
    migrations: u64,
    is_writing: bool,
    is_folding: bool,
    /// How many tablets have been cut off, and wait to be released.
    stranded: usize,
    /// The tick that every tablet must now reach, and then stop.
    last: Option<Tick>,
}

/// What the recorder's tasks share.
struct Run {
    target: Target,
    record: record::Writer,
    progress: watch::Sender<Progress>,
    writer: Mutex<Writer>,
    tenants: Vec<Mutex<Writer>>,
    /// Held for each move of a tenant.
    moving: Arc<Mutex<()>>,
    /// How many have been entered.
    allowances: AtomicU64,
    /// The tick of each tablet's last checkpoint.
    ticks: parking_lot::Mutex<HashMap<TabletId, Tick>>,
    /// The sync configs that tablets have completed a checkpoint of.
    configs: parking_lot::Mutex<HashSet<String>>,
    prefixes: parking_lot::Mutex<std::collections::BTreeSet<String>>,
    /// The clock's bucket, and the last checkpoint, of the tablet that is away.
    away: parking_lot::Mutex<Option<(Arc<str>, Id)>>,
}

#[must_use]
pub struct Permit(Arc<Run>, AllowanceId);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.record.enter(Event::Lapsed { id: self.1 });
    }
}

impl Run {
    fn enter_allowance(&self, allowance: Allowance) -> AllowanceId {
        let id = self.allowances.fetch_add(1, Ordering::Relaxed);
        self.record.enter(Event::Allowed { id, allowance });
        id
    }

    fn allow(self: &Arc<Self>, allowance: Allowance) -> Permit {
        Permit(self.clone(), self.enter_allowance(allowance))
    }

    fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    async fn until(&self, is_met: impl FnMut(&Progress) -> bool) {
        let _ = self.progress.subscribe().wait_for(is_met).await;
    }
}

/// Stops when it is dropped, but only [`finish`](Self::finish) leaves a record that can be judged.
pub struct Recorder {
    run: Arc<Run>,
    tablets: JoinSet<()>,
    background: JoinSet<()>,
    next_tablet: usize,
    seeds: StdRng,
}

impl Recorder {
    /// The nodes need not be up yet. `record` must not exist.
    pub async fn start(target: Target, workload: Workload, record: &Path) -> Result<Self> {
        ensure!(!target.urls.is_empty(), "there is no node to connect to");
        let pause = Duration::try_from_secs_f64(workload.transactions_per_second.recip());
        let pause = pause.ok().filter(|pause| !pause.is_zero()).context("the rate must be above zero")?;
        let state = source::connect(&target.source).await?.read().await;
        let state = state.context("cannot read the checker's tables; has `setup` run?")?;
        let mut seeds = StdRng::seed_from_u64(workload.seed);
        let (record, shards) = (record::Writer::create(record, state.clone())?, &target.shards);
        ensure!(shards.tenants() <= MAX_TENANTS, "there can be at most {MAX_TENANTS} tenants");
        ensure!(!shards.has_moves || shards.uris.len() > 1, "tenants need two shards to move between");
        let mut tenants = Vec::new();
        for tenant in 0..shards.tenants() {
            let uri = shards.uri_of(tenant, shards.first_home(tenant));
            let source = source::connect(&uri).await?.read().await?;
            let began = Event::Began { version: record::VERSION, unix_seconds: 0.0, source: source.clone() };
            record.enter(Event::OfTenant(tenant, began.into()));
            tenants.push(
                Writer::new(Some(tenant), uri, source, StdRng::from_rng(&mut seeds), Workload::default())
                    .into(),
            );
        }
        let run = Arc::new(Run {
            record,
            tenants,
            moving: Arc::default(),
            progress: watch::Sender::new(Progress {
                committed: state.tick,
                is_writing: true,
                ..Progress::default()
            }),
            writer: Mutex::new(Writer::new(
                None,
                target.source.clone(),
                state,
                StdRng::from_rng(&mut seeds),
                workload,
            )),
            allowances: Default::default(),
            ticks: Default::default(),
            configs: Default::default(),
            prefixes: Default::default(),
            away: Default::default(),
            target,
        });
        let mut background = JoinSet::new();
        background.spawn(writer::keep_writing(run.clone(), None, pause));
        for tenant in 0..run.tenants.len() {
            background.spawn(writer::keep_writing(run.clone(), Some(tenant), pause * (2 + tenant as u32)));
        }
        if run.target.shards.has_moves {
            background.spawn(mover::keep_moving(run.clone(), StdRng::from_rng(&mut seeds)));
        }
        for url in &run.target.urls {
            background.spawn(keep_compacting(run.clone(), url.clone(), StdRng::from_rng(&mut seeds)));
        }
        if workload.migrates {
            workload.shapes.into_iter().for_each(|it| run.record.enter(Event::Shapes(it)));
            background.spawn(keep_deploying(run.clone(), workload.shapes, StdRng::from_rng(&mut seeds)));
        }
        let mut recorder = Self { run, tablets: JoinSet::new(), background, next_tablet: 0, seeds };
        recorder.add_residents();
        for habit in Habit::ROAMING.into_iter().cycle().take(workload.roaming_tablets) {
            recorder.add_tablet(habit);
        }
        Ok(recorder)
    }

    /// Opens a [`Period`](crate::Period).
    pub fn note(&self, text: impl Into<String>) {
        self.run.record.enter(Event::Note(text.into()));
    }

    /// From now on some compactions fold all history, and the judge lets the tablets that are behind each be reset.
    pub fn start_folding(&self) {
        self.run.progress.send_modify(|progress| progress.is_folding = true);
    }

    /// The judge allows this until the permit is dropped.
    pub fn allow(&self, allowance: Allowance) -> Permit {
        self.run.allow(allowance)
    }

    /// The same, for the rest of the run.
    pub fn allow_from_now_on(&self, allowance: Allowance) {
        self.run.enter_allowance(allowance);
    }

    /// Stops or resumes the random transactions. Returns once none is in flight.
    pub async fn set_writing(&self, is_writing: bool) {
        self.run.progress.send_modify(|progress| progress.is_writing = is_writing);
        for writer in self.run.tenants.iter().chain([&self.run.writer]) {
            drop(writer.lock().await);
        }
    }

    /// No tenant moves until this is dropped.
    pub async fn pause_moves(&self) -> OwnedMutexGuard<()> {
        self.run.moving.clone().lock_owned().await
    }

    /// Commits one transaction that changes all of a tenant's items.
    pub async fn sweep_tenant(&self, tenant: Tenant) {
        self.run.tenants[tenant].lock().await.commit(&self.run, Some(Change::Sweep(ItemId::MAX))).await;
    }

    /// Commits one transaction that changes this many items, or all of them. Returns its tick.
    pub async fn sweep(&self, items: usize) -> Tick {
        let mut writer = self.run.writer.lock().await;
        let last = writer.state().items.keys().take(items).next_back().copied().unwrap_or(0);
        writer.commit(&self.run, Some(Change::Sweep(last))).await
    }

    /// Supersedes the oldest rows with copies of themselves, and then cuts off some fresh downloads that have left the
    /// originals out. If this commit is lost from the log, those are live again. The tablets stay away until released.
    pub async fn strand_tablets(&mut self) -> Result<()> {
        let tick =
            self.run.writer.lock().await.commit(&self.run, Some(Change::Flicker(UNTOUCHED_ITEMS))).await;
        self.wait_until_seen(tick).await?;
        let all = self.run.progress().stranded + STRANDED_TABLETS;
        (1..=STRANDED_TABLETS).for_each(|data_lines| self.add_tablet(Habit::Stranded { data_lines }));
        let cut_off = timeout(PATIENCE, self.run.until(|progress| progress.stranded == all)).await;
        cut_off.context("fresh tablets got no rows")
    }

    /// Has a fresh tablet sync from that node, and stay with it.
    pub async fn add_resident(&mut self, node: usize) -> Result<()> {
        self.add_tablet(Habit::Resident { node });
        self.wait_until_these_have(self.next_tablet - 1..self.next_tablet, 0).await
    }

    pub fn release_tablets(&self) {
        self.run.progress.send_modify(|progress| progress.stranded = 0);
    }

    /// Has a new tablet sync, and stay away until the run ends. Returns a bucket of its that every commit changes, and
    /// the checkpoint that it left at.
    pub async fn send_tablet_away(&mut self) -> Result<(Arc<str>, Id)> {
        self.add_tablet(Habit::Away);
        wait_for("a tablet to sync and leave", async || self.run.away.lock().take()).await
    }

    /// Commits one transaction that holds this migration. Returns its tick.
    pub async fn migrate(&self, migration: Migration) -> Tick {
        self.run.writer.lock().await.commit(&self.run, Some(Change::Migrate(migration))).await
    }

    pub fn committed(&self) -> Tick {
        self.run.progress().committed
    }

    pub fn migrations(&self) -> u64 {
        self.run.progress().migrations
    }

    /// What the names of the buckets have begun with, in every checkpoint that a tablet has completed.
    pub fn prefixes(&self) -> Vec<String> {
        self.run.prefixes.lock().iter().cloned().collect()
    }

    /// How many sync configs tablets have completed a checkpoint of.
    pub fn configs(&self) -> usize {
        self.run.configs.lock().len()
    }

    /// The newest tick that any tablet has seen.
    pub fn seen(&self) -> Tick {
        self.run.progress().seen
    }

    pub async fn wait_until_seen(&self, tick: Tick) -> Result<()> {
        let seen = timeout(PATIENCE, self.run.until(|progress| progress.seen >= tick)).await;
        seen.with_context(|| format!("no tablet got tick {tick}; they are stuck at {}", self.seen()))
    }

    pub async fn wait_until_all_have(&self, tick: Tick) -> Result<()> {
        self.wait_until_these_have(0..self.next_tablet, tick).await
    }

    /// Waits only for the tablet that stays with each node.
    pub async fn wait_until_residents_have(&self, tick: Tick) -> Result<()> {
        self.wait_until_these_have(0..self.run.target.urls.len(), tick).await
    }

    pub async fn wait_until_resident_has(&self, node: usize, tick: Tick) -> Result<()> {
        self.wait_until_these_have(node..node + 1, tick).await
    }

    async fn wait_until_these_have(&self, tablets: std::ops::Range<usize>, tick: Tick) -> Result<()> {
        let has = |tablet| self.run.ticks.lock().get(&tablet).is_some_and(|theirs| *theirs >= tick);
        wait_for("tablets to catch up", async || tablets.clone().all(has).then_some(())).await
    }

    /// Waits until a commit that has not begun yet has reached a tablet, and one of each tenant too.
    pub async fn advance(&self) -> Result<()> {
        self.advance_without(None).await
    }

    async fn advance_without(&self, stuck: Option<Tenant>) -> Result<()> {
        let Progress { committed, tenants_committed, .. } = self.run.progress();
        self.wait_until_seen(committed + 2).await?;
        for tenant in (0..self.run.tenants.len()).filter(|&it| Some(it) != stuck) {
            let seen = self.run.until(|it| it.tenants_seen[tenant] >= tenants_committed[tenant] + 2);
            timeout(PATIENCE, seen)
                .await
                .with_context(|| format!("no tablet got a new commit of tenant {tenant}"))?;
        }
        Ok(())
    }

    /// As [`advance`](Self::advance), while a fault is in force. The verdict says what tablets got meanwhile.
    pub async fn advance_under_fault(&self) -> Result<()> {
        self.advance_under_fault_of(None).await
    }

    /// The same, while this tenant's shard is away.
    pub async fn advance_under_fault_of(&self, stuck: Option<Tenant>) -> Result<()> {
        self.run.record.enter(Event::Struck);
        self.advance_without(stuck).await?;
        self.run.record.enter(Event::Withstood);
        Ok(())
    }

    /// Makes a last commit and lets every tablet catch up, along with a fresh one on each node. All nodes
    /// should be up. A tablet that does not catch up is for the judge to find.
    pub async fn finish(mut self) -> Result<()> {
        self.note("catching up");
        self.release_tablets();
        let run = self.run.clone();
        let last_commit = async {
            let unmoved = self.pause_moves().await;
            self.set_writing(false).await;
            for tenant in &run.tenants {
                tenant.lock().await.commit(&run, None).await;
            }
            (run.writer.lock().await.commit(&run, None).await, unmoved)
        };
        let (last, _unmoved) = timeout(PATIENCE, last_commit).await.context("the source takes no writes")?;
        run.progress.send_modify(|progress| progress.last = Some(last));
        self.add_residents();
        let _ = timeout(PATIENCE, async { while self.tablets.join_next().await.is_some() {} }).await;
        self.tablets.shutdown().await;
        self.background.shutdown().await;
        for writer in run.tenants.iter().chain([&run.writer]) {
            writer.lock().await.end(&run).await?;
        }
        run.record.close()
    }

    fn add_residents(&mut self) {
        (0..self.run.target.urls.len()).for_each(|node| self.add_tablet(Habit::Resident { node }));
    }

    fn add_tablet(&mut self, habit: Habit) {
        let tablet =
            Tablet::new(self.run.clone(), self.next_tablet, habit, StdRng::from_rng(&mut self.seeds));
        self.tablets.spawn(tablet.live());
        self.next_tablet += 1;
    }
}

/// Each node keeps its own time, so tablets move between nodes that are compacted differently.
async fn keep_compacting(run: Arc<Run>, url: String, mut random: StdRng) {
    let Some(token) = &run.target.admin_token else { return };
    loop {
        sleep(Duration::from_millis(random.random_range(100..1500))).await;
        let fold =
            (run.progress().is_folding && random.random_ratio(1, 4)).then(|| run.allow(Allowance::Fold));
        let body = json!({ "fold_all": fold.is_some() });
        let _ = timeout(PATIENCE, http::call(&format!("{url}/admin/compact"), token, Some(body))).await;
    }
}

/// A deploy may be refused, or overtaken by the next, or cut short by a fault.
async fn keep_deploying(run: Arc<Run>, shapes: Option<Shapes>, mut random: StdRng) {
    let Target { urls, admin_token: Some(token), other_definitions: Some(others), .. } = &run.target else {
        return;
    };
    for variant in 1.. {
        sleep(Duration::from_millis(random.random_range(0..6000))).await;
        let (url, body) = (
            &urls[random.random_range(0..urls.len())],
            json!({ "config": run.target.shards.extend_config(migration::sync_config(&run.target.source, others, variant, shapes)) }),
        );
        let _ = timeout(DEPLOY_PATIENCE, http::call(&format!("{url}/admin/deploy"), token, Some(body))).await;
    }
}
