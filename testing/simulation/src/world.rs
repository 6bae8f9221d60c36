//! Steps the sources, the network, the nodes and the tablets, a tick at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketsync_cluster::{Failure, Owner, Tuning};
use bucketsync_ingest::DeferralOptions;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::archive::SimArchive;
use crate::audit::Audit;
use crate::excuses::{Condition, Excuses};
use crate::faults::Faults;
use crate::judge::Ledger;
use crate::network::{SimNetwork, address, node_named};
use crate::node::{Disks, Process, Surroundings};
use crate::operator::{LOOK_INTERVAL, Operator};
use crate::postgres::{App, Links};
use crate::rival::Rival;
use crate::tablets::{Scene, Tablet, USERS};
use crate::topology::{FIRST, Topology};
use crate::{Mix, Outcome};

/// All times are in milliseconds.
pub const TICK: u64 = 4;
const TABLET_TICK: u64 = 5 * TICK;
const STORM: u64 = 30_000;
/// How long the cluster has to recover, once the faults have stopped.
const CALM: u64 = 20_000;
/// A node outlives a full data disk, so room is made on it this often.
const REPAIR_INTERVAL: u64 = 2000;
/// A cold start acts on reports that may be this old.
const SURVEY_AGE: u64 = 2000;

/// The true date at this time of a run, since 1970.
pub fn date(now: u64) -> Duration {
    Duration::from_secs(1_800_000_000) + Duration::from_millis(now)
}

pub struct Node {
    pub disks: Disks,
    pub backup: Option<Disks>,
    pub process: Option<Process>,
    /// When it is started again, or woken.
    pub idle_until: u64,
    /// How much of its own time has passed without its running.
    pub time_owed: u64,
    /// Its clock's speed, in thousandths.
    pub clock_rate: u64,
    /// Whether it may have lost something that it acknowledged, and has not caught up since.
    pub has_forgotten: bool,
    /// Whether that has been so at any time, or the operator has declared it lost.
    pub has_ever_forgotten: bool,
    /// The operator has said that it is gone for good, and is recovering without it.
    pub is_declared_lost: bool,
    /// Its next start has a `--peers` that lists only itself.
    pub lists_only_itself: bool,
    /// Its last start had one.
    pub has_listed_only_itself: bool,
    /// Blocking work runs in one go, so a power cut inside it is a disk that fails and then loses power.
    pub loses_power_at_failure: bool,
    /// When it was last down, paused, slow or cut off from anything, so that a cold start might leave it out.
    absent_at: u64,
    was_in_sync: bool,
    /// In this tick. It counts as at fault until the end of it, for a cold start that it made in the same one.
    has_just_caught_up: bool,
    /// The last entry that it has applied on these disks.
    applied: u64,
    /// An import has begun to overwrite its machine, and none has finished since.
    is_half_imported: bool,
}

pub struct World {
    seed: u64,
    pub now: u64,
    pub rng: SmallRng,
    pub around: Surroundings,
    pub nodes: Vec<Node>,
    pub excuses: Excuses,
    pub mix: Mix,
    /// One for each source.
    pub apps: Vec<App>,
    pub operator: Operator,
    pub audit: Audit,
    pub rival: Option<Rival>,
    tablets: Vec<Tablet>,
    /// The entry that a leader had applied, by its incarnation and its place in the log.
    entries: BTreeMap<(u64, u64), u64>,
}

impl World {
    /// Its sources are well behaved until a run gives them faults.
    pub fn new(mix: Mix, topology: Topology, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let voters = *[1, 3, 3, 3, 3, 5, 5].choose(&mut rng).expect("there are choices");
        let count = voters + rng.random_range(0..3);
        let (voters, count) =
            if mix == Mix::Ingest { (voters.min(3), voters.min(3)) } else { (voters, count) };
        let kilobytes =
            |choices: &[u64], rng: &mut SmallRng| choices.choose(rng).expect("there are choices") << 10;
        let mut tuning = Tuning {
            segment_bytes: kilobytes(&[2, 16], &mut rng),
            retain_bytes: kilobytes(&[8, 64, 4096], &mut rng),
            retain_time: Duration::from_secs(if seed.is_multiple_of(4) { 2 } else { 3600 }),
            replay_bytes: kilobytes(&[8, 128], &mut rng),
            cache_bytes: kilobytes(&[0, 32], &mut rng),
            batch_bytes: kilobytes(&[4, 64], &mut rng) as usize,
            copy_depth: Tuning::default().copy_depth,
            fill_from_bytes: if seed.is_multiple_of(5) { u64::MAX } else { 0 },
            chunk_bytes: 32,
            name_wait: Duration::from_secs(2),
            revision: Tuning::default().revision,
            oldest_peer: Tuning::default().revision,
        };
        if mix == Mix::Ingest {
            // Its rows are large.
            (tuning.segment_bytes, tuning.retain_bytes, tuning.replay_bytes) = (1 << 20, 16 << 20, 1 << 20);
            (tuning.cache_bytes, tuning.batch_bytes, tuning.chunk_bytes) = (1 << 20, 1 << 20, 4 << 10);
        }
        let sources = topology.draw(seed);
        let operator = Operator::new(seed, topology, &sources);
        let mut apps = Vec::from_iter((0..sources.len() as u64).map(|nth| App::new(!seed ^ nth << 48)));
        if topology == Topology::Tenants {
            apps[FIRST]
                .house_tenants(sources[1..].iter().map(|it| it.id).collect(), &mut sources[FIRST].lock());
        }
        let tablets = (0..USERS).map(|user| Tablet::new(user, sources.len())).collect();
        let around = Surroundings {
            peers: (count > 1).then(|| (0..voters).map(|node| address(node).to_string()).collect()),
            tuning,
            network: SimNetwork::new(rng.random()),
            ledger: Arc::new(Ledger::new(sources.clone()).into()),
            listed: sources.len(),
            sources,
            gathered_bytes: [0, 0, 1 << 10, 8 << 20][seed as usize / 2 % 4],
            config_file: operator.deploys[0].config.as_str().into(),
            era_length: Duration::from_secs(if seed.is_multiple_of(3) { 7 } else { 2 }),
            deferral: match seed % 11 < 4 {
                true => DeferralOptions::always_from(2 + seed as usize % 2 * 6),
                false => bucketsync_ingest::Options::default().deferral,
            },
            clock_error: 0,
            archive: SimArchive::new(seed),
            has_archive: false,
            serve_stale: Duration::ZERO,
            judge: Arc::default(),
            is_judged: true,
            fast_clocks: BTreeSet::new(),
        };
        let node = |_| Node {
            disks: Disks::empty(),
            backup: None,
            process: None,
            idle_until: rng.random_range(0..500),
            time_owed: 0,
            clock_rate: 1000,
            has_forgotten: false,
            has_ever_forgotten: false,
            is_declared_lost: false,
            lists_only_itself: false,
            has_listed_only_itself: false,
            loses_power_at_failure: false,
            absent_at: 0,
            was_in_sync: false,
            has_just_caught_up: false,
            applied: 0,
            is_half_imported: false,
        };
        let nodes = (0..count).map(node).collect();
        tracing::info!(voters, count, ?tuning, "starting");
        let mut world = Self {
            seed,
            now: 0,
            rng,
            around,
            nodes,
            excuses: Excuses::new((0..voters).collect()),
            mix,
            apps,
            operator,
            audit: Audit::new(),
            rival: None,
            entries: BTreeMap::new(),
            tablets,
        };
        if mix == Mix::Disasters {
            world.around.has_archive = world.rng.random_bool(0.8);
            world.excuses.has_archive = world.around.has_archive;
            world.around.serve_stale =
                Duration::from_secs(*[0, 0, 6, 300].choose(&mut world.rng).expect("there are choices"));
        }
        world
    }

    /// The cluster's part of the record in the source.
    pub fn record(&self) -> Option<Owner> {
        self.around.sources[FIRST].lock().owner().cloned()
    }

    /// As a fault of the source would.
    pub fn replace_record(&mut self, record: Option<Owner>) {
        self.around.sources[FIRST].lock().replace_owner(record);
        self.note_record_replaced();
    }

    /// A fault, and no node, has put the record in place.
    pub fn note_record_replaced(&mut self) {
        self.audit.note_record(self.record());
    }

    pub fn run(mut self) -> Outcome {
        let mut faults = Faults::new(self.seed, &mut self);
        while (self.now < STORM || faults.is_recovering()) && !self.is_condemned() {
            faults.step(&mut self);
            self.tick();
        }
        faults.end(&mut self);
        self.await_recovery();
        if !self.is_condemned() {
            faults.strike_last(&mut self);
            self.await_recovery();
        }
        self.settle();
        self.deploy_once_more();
        (0..self.nodes.len()).for_each(|node| self.stop(node));
        let judge = self.around.judge.lock();
        Outcome {
            seed: self.seed,
            breach: judge.breach.clone(),
            counts: judge.counts.clone(),
            digest: judge.digest,
            entries_digest: self.around.ledger.lock().digest,
        }
    }

    pub fn await_recovery(&mut self) {
        let calm_since = self.now;
        while !self.is_condemned() && !self.has_recovered(calm_since) {
            self.tick();
            if self.now.is_multiple_of(1000) {
                self.follow_advice();
            }
            if self.now > calm_since + CALM {
                let statuses: Vec<_> = self.processes().map(|(_, process)| process.status()).collect();
                tracing::error!("{statuses:#?} {:#?}", self.ingest_status());
                let ready = Vec::from_iter(self.processes().map(|(_, it)| it.workload.is_ready()));
                let verified_at = Vec::from_iter(self.tablets.iter().map(|it| it.verified_at));
                tracing::error!(?ready, ?verified_at);
                self.condemn("the cluster has not recovered");
            }
        }
    }

    pub fn count(&self, what: &'static str) {
        self.around.judge.lock().count(what);
    }

    pub fn counted(&self, what: &str) -> u64 {
        self.around.judge.lock().counts.get(what).copied().unwrap_or(0)
    }

    pub fn condemn(&self, breach: impl std::fmt::Display) {
        self.around.judge.lock().condemn(breach);
    }

    pub fn is_condemned(&self) -> bool {
        self.around.judge.lock().breach.is_some()
    }

    pub fn processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.nodes.iter().enumerate().filter_map(|(at, node)| Some((at, node.process.as_ref()?)))
    }

    pub fn leader(&self) -> Option<usize> {
        let term =
            |process: &Process| process.workload.cluster.leadership().borrow().as_ref().map(|it| it.term());
        self.processes().filter_map(|(at, process)| Some((term(process)?, at))).max().map(|(_, at)| at)
    }

    /// The last checkpoint that this user's tablet has completed.
    #[cfg(test)]
    pub fn completed_by(&self, user: usize) -> bucketsync_model::OpId {
        self.tablets[user].completed
    }

    pub fn is_serving(&self) -> bool {
        self.leader().is_some()
            && self.processes().filter(|(_, process)| process.workload.is_ready()).count() * 2
                > self.nodes.len()
    }

    /// Whether, some time into the calm, every node is serving and every tablet has verified new data.
    fn has_recovered(&self, calm_since: u64) -> bool {
        let serving = self.processes().filter(|(_, process)| process.workload.is_ready());
        let incarnations: Vec<_> =
            serving.map(|(_, process)| process.workload.cluster.incarnation()).collect();
        incarnations.len() == self.nodes.len()
            && BTreeSet::from_iter(incarnations).len() == 1
            && self.tablets.iter().all(|tablet| tablet.verified_at > calm_since + 4000)
    }

    pub fn tick(&mut self) {
        self.now += TICK;
        self.around.judge.lock().now = self.now;
        self.step_sources();
        self.around.network.advance_to(self.now);
        for node in 0..self.nodes.len() {
            let _span = tracing::info_span!("", ms = self.now, node).entered();
            self.step_node(node);
        }
        self.note_excuses();
        if self.around.has_archive {
            self.review_archive();
        }
        if self.now.is_multiple_of(LOOK_INTERVAL) {
            self.answer_leader();
        }
        if self.now.is_multiple_of(TABLET_TICK) {
            let awake =
                self.nodes.iter().map(|node| node.process.as_ref().filter(|_| node.idle_until <= self.now));
            let awake: Vec<_> = awake.collect();
            let scene = Scene {
                now: self.now,
                processes: &awake,
                deploys: &self.operator.deploys,
                is_stormy: self.now < STORM,
            };
            for (user, tablet) in self.tablets.iter_mut().enumerate() {
                if let Err(breach) = tablet.step(&scene, &mut self.rng) {
                    self.around.judge.lock().condemn(format!("tablet {user}: {breach}"));
                }
            }
        }
    }

    fn step_sources(&mut self) {
        for (source, app) in self.around.sources.iter().zip(&mut self.apps) {
            let _span = tracing::info_span!("", ms = self.now, source.id).entered();
            let (server, judge) = (&mut *source.lock(), &mut *self.around.judge.lock());
            server.advance_to(self.now);
            app.step(server);
            server.events.drain(..).for_each(|what| judge.count(what));
            server.breach.inspect(|breach| judge.condemn(breach));
        }
    }

    fn review_archive(&mut self) {
        let record = self.record();
        let (around, judge) = (&self.around, &mut *self.around.judge.lock());
        self.audit.review(&around.archive, record, judge);
        if let Some(rival) = &mut self.rival {
            let _span = tracing::info_span!("rival", ms = self.now).entered();
            rival.step(Duration::from_millis(TICK), around, judge);
        }
        self.rival.take_if(|rival| self.now >= rival.until);
    }

    fn note_excuses(&mut self) {
        let (now, witness) = (self.now, self.around.sources[FIRST].lock().witness_links.clone());
        let (blocked, is_rough) = self.around.network.weather(|weather| {
            let blocked: BTreeSet<usize> =
                weather.blocked.union(&weather.firewalled).flat_map(|&(from, to)| [from, to]).collect();
            (blocked, weather.delay > 0 || weather.noise > 0.0)
        });
        let is_rough = is_rough || witness.delay > Links::default().delay;
        for (at, node) in self.nodes.iter_mut().enumerate() {
            let is_running = node.idle_until <= now && node.process.as_ref().is_some_and(|it| !it.is_slow());
            if !is_running || is_rough || blocked.contains(&at) || witness.cut_off.contains(&at) {
                node.absent_at = now;
            }
            node.has_ever_forgotten |=
                node.has_forgotten || node.is_declared_lost || node.disks.has_hidden_damage();
        }
        let condition = |node: &Node| Condition {
            is_at_fault: node.has_forgotten || node.is_declared_lost || node.disks.has_hidden_damage(),
            is_absent: now < node.absent_at + SURVEY_AGE,
            admission: node.process.as_ref().and_then(|it| it.workload.cluster.admission()),
            // That is no fault, and so excuses no loss by itself. But the node has nothing to bring.
            applied: if node.is_half_imported { 0 } else { node.applied },
        };
        // A cold start may have written to an old primary.
        let astray = self.around.sources[FIRST].lock().old_primary().and_then(|it| it.owner().cloned());
        let record = astray.filter(|it| !self.excuses.knows(it)).or_else(|| self.record()).map(|record| {
            let voters = record.voters.iter().map(|name| node_named(name)).collect();
            (record, voters)
        });
        let nodes: Vec<_> = self.nodes.iter().map(condition).collect();
        self.excuses.review(record, &nodes, &mut self.around.judge.lock());
        self.excuses.marked = self.marked_entry().unwrap_or(0);
        for node in &mut self.nodes {
            // A fault that has stopped the process since then stands.
            node.has_forgotten &= !(std::mem::take(&mut node.has_just_caught_up) && node.process.is_some());
        }
    }

    /// The last entry that the record shows on a majority of the disks, if it is of the record's own incarnation.
    fn marked_entry(&self) -> Option<u64> {
        let Owner { incarnation, generation, voters, marks, .. } = self.record()?;
        let held = marks?.held;
        let mut ranks = Vec::from_iter(voters.iter().map(|voter| held.get(voter)));
        ranks.sort();
        let index = ranks[(ranks.len() - 1) / 2].filter(|rank| rank.0 == generation)?.1?.index;
        self.entries.range((incarnation, 0)..=(incarnation, index)).next_back().map(|(_, id)| *id)
    }

    fn step_node(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        node.time_owed += TICK * node.clock_rate;
        if node.idle_until > self.now {
            return;
        }
        let Some(process) = &mut node.process else { return self.start(at) };
        let due = std::mem::take(&mut node.time_owed);
        node.time_owed = due % 1000;
        let running = (due / 1000).min(2 * TICK);
        if due / 1000 > running {
            process.jump(Duration::from_millis(due / 1000 - running));
        }
        let failure = process.step(Duration::from_millis(running));

        let is_in_sync = *process.workload.cluster.in_sync().borrow();
        node.has_just_caught_up = is_in_sync && !node.was_in_sync;
        node.was_in_sync = is_in_sync;
        node.is_half_imported |= process.workload.machine.has_begun_import.swap(false, Ordering::Relaxed);
        node.is_half_imported = node.is_half_imported && !process.has_finished_copy();
        // A node that has restarted shows less until it has replayed its log.
        let shown = process.workload.machine.shared_chain().last.id;
        node.applied = if is_in_sync { shown } else { node.applied.max(shown) };
        let Surroundings { judge, ledger, .. } = &self.around;
        ledger.lock().commit(shown, &mut judge.lock());
        if process.workload.handle().is_some()
            && self.now.is_multiple_of(TABLET_TICK)
            && process.workload.machine.has_scratch_files()
        {
            judge.lock().count("ticks with a copy's notes on disk");
        }
        if self.now.is_multiple_of(TABLET_TICK)
            && let Some(why) = process.inside(|_| process.workload.handle()?.status().held_because)
        {
            let ticks = [
                ("a bulk change", "ticks with changes deferred"),
                ("a huge commit to", "ticks with a commit set aside"),
            ];
            ticks.iter().filter(|it| why.starts_with(it.0)).for_each(|it| judge.lock().count(it.1));
        }
        let cluster = &process.workload.cluster;
        if let Some(incarnation) = cluster.incarnation().filter(|_| cluster.leadership().borrow().is_some()) {
            self.entries.insert((incarnation, process.workload.machine.shared_chain().index), shown);
        }
        if node.disks.has_failed() && std::mem::take(&mut node.loses_power_at_failure) {
            self.count("power cuts inside a write");
            self.cut_power(at);
            self.nodes[at].disks.mend();
        } else if let Some(failure) = failure {
            self.attend_to(at, failure);
        } else if node.disks.data.has_failed() && self.now.is_multiple_of(REPAIR_INTERVAL) {
            process.workload.disk_was_mended.store(true, Ordering::Relaxed);
            node.disks.data.mend();
        }
    }

    fn start(&mut self, at: usize) {
        self.around.network.weather(|weather| weather.dark.remove(&at));
        let node = &mut self.nodes[at];
        (node.time_owed, node.was_in_sync) = (0, false);
        let own_name = std::mem::take(&mut node.lists_only_itself).then(|| vec![address(at).to_string()]);
        node.has_listed_only_itself = own_name.is_some();
        let peers = own_name.or_else(|| self.around.peers.clone());
        self.excuses.note_seeds(peers.iter().flatten().map(|name| node_named(name)).collect());
        match Process::start(at, &node.disks, peers, &self.around, &mut self.rng) {
            Ok(process) => node.process = Some(process),
            Err(error) => self.attend_to(at, Failure(error.to_string())),
        }
    }

    /// A node may stop by itself only because its disk failed, or because it alone held what was damaged.
    fn attend_to(&mut self, at: usize, Failure(reason): Failure) {
        let is_lost =
            reason.contains("empty the data directory") && self.around.judge.lock().has_seen_disaster();
        let node = &self.nodes[at];
        let is_excused =
            node.disks.has_failed() || node.process.iter().any(|it| it.workload.has_met_disk_failure());
        if !is_lost && !is_excused {
            return self.condemn(format!("node {at} stopped: {reason}"));
        }
        self.count("nodes stopped by their own disk");
        self.stop(at);
        self.nodes[at].disks.mend();
        self.nodes[at].idle_until = self.now + self.rng.random_range(0..1000);
        if is_lost {
            self.replace_disks(at, Disks::empty());
        } else if self.rng.random() {
            self.cut_power(at);
        }
    }

    /// Kills the process. What it had written stays in the page cache.
    pub fn stop(&mut self, at: usize) {
        self.tablets.iter_mut().for_each(|tablet| tablet.leave_node(at));
        if let Some(process) = self.nodes[at].process.take() {
            (0..process.status().snapshots_received).for_each(|_| self.count("copies from a peer"));
        }
    }

    pub fn cut_power(&mut self, at: usize) {
        self.around.network.weather(|weather| weather.dark.insert(at));
        self.stop(at);
        let node = &mut self.nodes[at];
        node.has_forgotten |= node.disks.has_hidden_damage();
        node.disks.log.cut_power(&mut self.rng);
        node.disks.data.cut_power(&mut SmallRng::seed_from_u64(self.seed ^ self.now << 32));
    }

    pub fn replace_disks(&mut self, at: usize, disks: Disks) {
        self.stop(at);
        let node = &mut self.nodes[at];
        (node.disks, node.has_forgotten, node.applied) = (disks, true, 0);
        node.is_half_imported = false;
    }
}
