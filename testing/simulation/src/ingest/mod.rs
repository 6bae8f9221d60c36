//! Ingest on one thread: the real pipeline, driver, rules and row index, against a fake source and a model of the log.
//!
//! A run is a storm of writes, migrations, deploys and faults, and then a calm in which tablets must come to have
//! exactly the source's rows. Throughout, the `judge` checks every checkpoint.

mod database;
mod dead_entries;
mod judge;
mod snapshot;
mod source;
mod voters;

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::{Handle, Reply, Request};
use bucketsync_model::WriteRequest;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use self::database::{ITEMS, OpenWrite, TAGS, Transaction};
use self::judge::{DEFINITIONS, EDITS};
use self::source::{FakeServer, FakeSource};
use self::voters::{SharedLog, Voter};
use crate::Outcome;

const TICK: Duration = Duration::from_millis(5);
const STORM: Duration = Duration::from_secs(20);
/// How long ingest has to recover, once the faults have stopped.
const CALM: Duration = Duration::from_secs(30);

pub fn run(seed: u64) -> Outcome {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build().expect("a runtime can be built");
    let log = Arc::new(Mutex::new(SharedLog::default()));
    runtime.block_on(async { World::new(seed, log.clone()).run().await });
    let judge = &log.lock().judge;
    Outcome { seed, breach: judge.breach.clone(), counts: judge.counts.clone(), digest: judge.digest }
}

struct World {
    rng: SmallRng,
    epoch: Instant,
    source: FakeSource,
    log: Arc<Mutex<SharedLog>>,
    voters: [Voter; 3],
    leader: Option<Handle>,
    /// Commits stay invisible until then.
    hidden_until: Instant,
    last_write_checkpoint: Arc<Mutex<u64>>,
    /// The configs that have been deployed.
    configs: Vec<String>,
    /// Draws the queries of `mixed`, which only the runs of even seeds have.
    editor: Option<SmallRng>,
}

impl World {
    fn new(seed: u64, log: Arc<Mutex<SharedLog>>) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            epoch: Instant::now(),
            source: FakeSource(Arc::new(FakeServer::new(seed).into())),
            log,
            voters: Default::default(),
            leader: None,
            hidden_until: Instant::now(),
            last_write_checkpoint: Arc::default(),
            configs: Vec::new(),
            editor: seed.is_multiple_of(2).then(|| SmallRng::seed_from_u64(!seed)),
        }
    }

    async fn run(mut self) {
        self.elect().await;
        self.deploy();
        // Some runs are mostly faults, some mostly migrations, and some mostly deploys.
        let [faults, migrations, deploys] = [(); 3].map(|()| self.rng.random_range(0.0005..0.01));
        // Names that stay unresolved for long would leave little to judge.
        let mends = self.rng.random_range(0.003..0.03);
        let overlaps = self.rng.random_range(0.0..0.03);
        while self.epoch.elapsed() < STORM && self.tick().await {
            self.overlap(overlaps);
            self.pass_filter(migrations / 2.0);
            if self.rng.random_bool(0.3) {
                let [has_ddl, mends] = [3.0 * migrations, mends].map(|chance| self.rng.random_bool(chance));
                self.transact(has_ddl, mends);
            }
            if self.rng.random_bool(faults) {
                self.inflict().await;
            }
            if self.rng.random_bool(deploys / 2.0) {
                self.deploy();
            }
            match self.rng.random_range(0..600) {
                choice @ 0..2 => self.verify(choice == 0),
                2..12 => self.write_checkpoint(),
                _ => {}
            }
        }
        self.recover().await;
    }

    /// Returns whether every promise has held.
    async fn tick(&mut self) -> bool {
        sleep(TICK).await;
        let (judge, server) = (&mut self.log.lock().judge, &mut *self.source.0.lock());
        if Instant::now() >= self.hidden_until {
            server.visible = server.commits.len();
        }
        server.vacuum();
        server.events.drain(..).for_each(|what| judge.count(what));
        if self.voters.iter().any(Voter::has_scratch_files) {
            judge.count("ticks with a copy's notes on disk");
        }
        let failures = self.voters.iter_mut().filter_map(Voter::failure);
        failures.chain(server.breach.map(str::to_owned)).for_each(|failure| judge.condemn(failure));
        judge.breach.is_none()
    }

    fn count(&self, what: &'static str) {
        self.log.lock().judge.count(what);
    }

    fn transact(&mut self, has_ddl: bool, mends: bool) {
        let steps = if self.rng.random_bool(0.03) { 40 } else { self.rng.random_range(1..5) };
        let is_ddl: Vec<_> =
            (0..steps).map(|_| has_ddl && self.rng.random_bool(1.5 / f64::from(steps + 1))).collect();
        let (latest, open) = {
            let server = self.source.0.lock();
            (server.latest().clone(), server.open.clone())
        };
        let mut transaction = Transaction::begin(&latest, &open, &mut self.rng);
        for is_ddl in is_ddl {
            if is_ddl { self.log.lock().judge.count(transaction.migrate()) } else { transaction.write() }
        }
        if mends {
            transaction.mend();
        }
        let server = &mut *self.source.0.lock();
        let commit = transaction.commit(server.next_xid());
        server.commits.push(commit);
    }

    /// With this chance, commits writes under a filter that hides one table, and that the same transaction adds and drops.
    fn pass_filter(&mut self, chance: f64) {
        let server = &mut *self.source.0.lock();
        if server.dead_entries.is_none() || !self.rng.random_bool(chance) {
            return;
        }
        let (table, xid) = (self.rng.random_range(ITEMS..=TAGS), server.next_xid());
        let writes = self.rng.random_range(1..4);
        let mut transaction = Transaction::begin(server.latest(), &server.open, &mut self.rng);
        (0..writes).for_each(|_| transaction.write());
        let mut commit = transaction.commit(xid);
        let hidden = commit.state.tables[table].oid;
        commit.changes.retain(|(relation, _)| relation.as_ref().is_none_or(|it| it.oid != hidden));
        server.dead_entries.iter_mut().for_each(|dead| dead.add(table, server.commits.len()));
        server.commits.push(commit);
        server.events.push("filters that came and went");
    }

    /// Begins a write with this chance, and ends each open one after a quarter of a second on average.
    fn overlap(&mut self, chance: f64) {
        let (server, rng) = (&mut *self.source.0.lock(), &mut self.rng);
        // DDL keeps its locks until it is visible.
        if rng.random_bool(chance) && server.visible == server.commits.len() {
            let write = OpenWrite::begin(server.next_xid(), server.latest(), &server.open, rng);
            server.open.push(write);
        }
        let ended: Vec<_> = server.open.extract_if(.., |_| rng.random_bool(0.02)).collect();
        for write in ended.into_iter().filter(|_| rng.random_bool(0.9)) {
            let commit = write.commit(server.latest());
            server
                .events
                .extend(commit.unpublishes.map(|_| "writes that were open while their table was published"));
            server.commits.push(commit);
        }
    }

    async fn inflict(&mut self) {
        let rng = &mut self.rng;
        let what = match rng.random_range(0..12) {
            0..3 => {
                self.elect().await;
                "elections"
            }
            3 => {
                for voter in &mut self.voters {
                    voter.stop();
                }
                for voter in &mut self.voters {
                    voter.cut_power(rng).await;
                }
                self.log.lock().incarnation += 1;
                self.elect().await;
                "power cuts"
            }
            4 => {
                self.source.0.lock().connections.retain(|_| rng.random());
                "broken connections"
            }
            5 => {
                self.source.0.lock().slot = None;
                "lost slots"
            }
            6 => {
                self.hidden_until = Instant::now() + Duration::from_millis(rng.random_range(0..800));
                "commits kept invisible"
            }
            7 | 8 => {
                self.log.lock().delay = if rng.random_bool(0.4) { 300 } else { 4 };
                "changes of the log's speed"
            }
            _ => {
                let server = &mut *self.source.0.lock();
                server.delay = if rng.random_bool(0.3) { 60 } else { 2 };
                server.loss = if rng.random_bool(0.2) { 0.005 } else { 0.0 };
                "changes of the source's speed"
            }
        };
        self.count(what);
    }

    async fn elect(&mut self) {
        let voter = &mut self.voters[self.rng.random_range(0..3)];
        match voter.lead(&self.log, &self.source, self.epoch, &mut self.rng).await {
            Ok(handle) => self.leader = Some(handle),
            Err(error) => self.log.lock().judge.condemn(format!("a row index did not open: {error}")),
        }
    }

    /// Sends a request, and has any reply judged.
    fn ask(
        &self,
        request: Request,
        judge: impl FnOnce(Reply, &mut judge::Judge, &FakeServer) + Send + 'static,
    ) {
        let (Some(leader), log, source) = (self.leader.clone(), self.log.clone(), self.source.clone()) else {
            return;
        };
        tokio::spawn(async move {
            if let Ok(Ok(reply)) = timeout(Duration::from_secs(3), leader.request(request)).await {
                judge(reply, &mut log.lock().judge, &source.0.lock());
            }
        });
    }

    fn random_config(&mut self) -> String {
        let chosen = self.rng.random_range(1..1 << DEFINITIONS.len());
        let definitions = DEFINITIONS.iter().enumerate().filter(|(nth, _)| chosen >> nth & 1 == 1);
        let definitions: String =
            definitions.map(|(_, (name, _, text))| format!("  {name}: {text}\n")).collect();
        format!("bucket_definitions:\n{definitions}{}", self.random_edit().unwrap_or_default())
    }

    fn random_edit(&mut self) -> Option<String> {
        let rng = self.editor.as_mut()?;
        let mut queries = Vec::new();
        for choices in EDITS.chunk_by(|a, b| a.1 == b.1) {
            let query = choices.get(rng.random_range(0..=choices.len()));
            queries.extend(query.map(|(.., sql)| format!("\"{sql}\"")));
        }
        let parameters = "SELECT request.user_id() AS list";
        (!queries.is_empty())
            .then(|| format!("  mixed: {{parameters: {parameters}, data: [{}]}}\n", queries.join(", ")))
    }

    /// Half of them go back to a recent config, which may be on standby.
    fn deploy(&mut self) {
        let earlier = self.configs.iter().rev().nth(self.rng.random_range(1..3)).cloned();
        let config = earlier.filter(|_| self.rng.random()).unwrap_or_else(|| self.random_config());
        self.configs.push(config.clone());
        self.ask(Request::DeployBeforeMigration { config }, |_, _, _| {});
    }

    fn verify(&self, repair: bool) {
        self.ask(Request::Verify { repair }, |reply, judge, _| match reply {
            Reply::Verify(report) if report.rows_differing == 0 => judge.count("verifications"),
            other => judge.condemn(format!("verify found {other:?}")),
        });
    }

    /// Its answer must follow all that has committed, and every number that has been given out.
    fn write_checkpoint(&self) {
        let (commit, last) = (self.source.0.lock().visible - 1, self.last_write_checkpoint.clone());
        let (before, request) = (*last.lock(), WriteRequest::Assign);
        let request =
            Request::WriteCheckpoint { user_id: "user".into(), client_id: "client".into(), request };
        self.ask(request, move |reply, judge, server| match reply {
            Reply::WriteCheckpoint(number) if number > before => {
                judge.count("write checkpoints");
                judge.match_commit(commit, server);
                let mut last = last.lock();
                *last = number.max(*last);
            }
            other => judge.condemn(format!("{other:?} came after write checkpoint {before}")),
        });
    }

    async fn recover(&mut self) {
        let (deadline, config) = (Instant::now() + CALM, self.random_config());
        self.log.lock().delay = 4;
        {
            let server = &mut *self.source.0.lock();
            server.open.clear();
            let mut transaction = Transaction::begin(server.latest(), &[], &mut self.rng);
            transaction.mend();
            let commit = transaction.commit(server.next_xid());
            server.commits.push(commit);
            (server.delay, server.loss) = (2, 0.0);
        }
        let Some(leader) = self.leader.clone() else { return };
        let (log, source) = (self.log.clone(), self.source.clone());
        let settle = tokio::spawn(async move {
            while leader.request(Request::DeployBeforeMigration { config: config.clone() }).await.is_err() {
                sleep(TICK).await;
            }
            loop {
                sleep(20 * TICK).await;
                let report = leader.request(Request::Verify { repair: false }).await;
                let is_clean = matches!(report, Ok(Reply::Verify(it)) if it.rows_differing == 0 && it.problems.is_empty());
                if is_clean
                    && leader.status().deploy.is_none()
                    && log.lock().judge.is_current(&source.0.lock())
                {
                    return;
                }
            }
        });
        while self.tick().await && !settle.is_finished() {
            if Instant::now() > deadline {
                let status = self.leader.as_ref().map(Handle::status);
                self.log.lock().judge.condemn(format!("ingest has not recovered: {status:?}"));
            }
        }
    }
}
