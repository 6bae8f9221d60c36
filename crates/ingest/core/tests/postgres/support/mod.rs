//! A Postgres, and one leader after another ingesting from it.

mod log;
mod model;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_ingest::{
    DeployReply, Handle, Host, Options, Refusal, Reply, Request, Status, Surroundings, System, VerifyReport,
};
use bucketsync_model::WriteRequest;
use bucketsync_postgres::{ConnectOptions, Database, Spooling, SslMode};
use bucketsync_testkit::{Postgres, wait_for};
use itertools::Itertools;
use serde_json::Value;
use tokio_postgres::SimpleQueryMessage;
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::log::Disks;
use self::log::MemoryLog;
pub use self::model::{Model, Published};

/// Only a hang should reach this.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Puts each row of `items` in the bucket of its `list`.
pub const BY_LIST: &str = "
bucket_definitions:
  by_list:
    parameters: SELECT request.user_id() AS list
    data:
      - SELECT * FROM items WHERE list = bucket.list
";
pub const ITEMS: &str = "CREATE TABLE items (id int PRIMARY KEY, list text, body text);";
/// What [`BY_LIST`] should serve.
pub const ITEMS_BY_LIST: &str =
    "SELECT jsonb_build_array(list), to_jsonb(i) FROM items i WHERE list IS NOT NULL";

/// SQL for about `kilobytes` of text that does not compress, so that Postgres stores it out of line.
pub fn large(kilobytes: u32, salt: &str) -> String {
    format!(
        "(SELECT string_agg(md5(part || '/' || {salt}), '') FROM generate_series(1, {kilobytes} * 32) part)"
    )
}

/// A number from the environment.
pub fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

/// SQL that inserts items with these ids.
pub fn insert_items(first: u32, last: u32) -> String {
    format!(
        "INSERT INTO items SELECT n, 'list' || n % 7, repeat(md5(n::text), 4) FROM generate_series({first}, {last}) n;"
    )
}

/// Runs each statement on its own, and returns the first column of each row as a line. Starting `psql` instead,
/// from a process as large as this one, would take most of the tests' time.
fn run_sql(postgres: &Postgres, script: &str) -> Result<String, tokio_postgres::Error> {
    let run = async || {
        let (client, mut lines) = (postgres.client().await.unwrap(), Vec::new());
        for statement in script.split(';') {
            for message in client.simple_query(statement).await? {
                if let SimpleQueryMessage::Row(row) = message {
                    lines.extend(row.try_get(0).ok().flatten().map(str::to_owned));
                }
            }
        }
        Ok(lines.join("\n"))
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let limited = async || tokio::time::timeout(PATIENCE, run()).await.expect(script);
    std::thread::scope(|scope| scope.spawn(|| runtime().block_on(limited())).join().unwrap())
}

struct Term {
    handle: Handle,
    cancel: CancellationToken,
    ingest: tokio::task::JoinHandle<()>,
    log: std::thread::JoinHandle<()>,
}

pub struct Rig {
    pub postgres: Arc<Postgres>,
    pub disks: Arc<Disks>,
    pub source: Database,
    pub options: Options,
    pub incarnation: u64,
    pub host: Arc<dyn Host>,
    terms: u64,
    term: Option<Term>,
}

impl Rig {
    /// With a leader that has no config yet. All tables are published, unless `schema` makes the publication.
    pub fn new(schema: &str) -> Self {
        Self::on(Postgres::start().unwrap(), schema)
    }

    pub fn on(postgres: Postgres, schema: &str) -> Self {
        let postgres = Arc::new(postgres);
        run_sql(&postgres, schema).unwrap();
        if !schema.contains("CREATE PUBLICATION") {
            run_sql(&postgres, "CREATE PUBLICATION powersync FOR ALL TABLES").unwrap();
        }
        let source = ConnectOptions {
            ssl_mode: SslMode::Disable,
            ..ConnectOptions::from_uri(&postgres.url()).unwrap()
        };
        let options = Options {
            catalog_interval: Duration::from_millis(100),
            workers: 3,
            copy_connections: 2,
            standby_time: Duration::from_secs(1),
            // So that a large transaction outruns it.
            first_reservation: 1 << 17,
            ..Options::default()
        };
        let (mut source, mut spooling) = (Database::new(source), Spooling::new(std::env::temp_dir()));
        // The least that Postgres allows, so that many transactions are spooled.
        spooling.piece_bytes = 64 << 10;
        source.stream.spooling = Some(spooling);
        let mut rig = Self {
            postgres,
            disks: Disks::holding(&[]),
            source,
            options,
            incarnation: 1,
            host: Arc::new(System),
            terms: 0,
            term: None,
        };
        rig.lead();
        rig
    }

    /// Another cluster on the same source, with no leader yet.
    pub fn beside(&self, disks: Arc<Disks>) -> Self {
        let (postgres, source, options) = (self.postgres.clone(), self.source.clone(), self.options.clone());
        Self {
            postgres,
            disks,
            source,
            options,
            incarnation: self.incarnation + 1,
            host: Arc::new(System),
            terms: 0,
            term: None,
        }
    }

    /// For faults of the server, which must not be shared.
    pub fn postgres_mut(&mut self) -> &mut Postgres {
        Arc::get_mut(&mut self.postgres).unwrap()
    }

    /// With the config active.
    pub async fn start(schema: &str, config: &str) -> Self {
        let rig = Self::new(schema);
        rig.deploy(config).await;
        rig
    }

    pub fn as_source(&self) -> Arc<dyn bucketsync_ingest::Source> {
        bucketsync_ingest::postgres(self.source.clone())
    }

    pub fn lead(&mut self) {
        assert!(self.term.is_none());
        self.terms += 1;
        let (log, thread) = MemoryLog::start(self.disks.clone(), self.terms, self.incarnation);
        let cancel = CancellationToken::new();
        let (options, source, index) = (self.options.clone(), self.as_source(), self.disks.index.clone());
        let surroundings = Surroundings { options, source, log, index, host: self.host.clone() };
        let (handle, ended) = bucketsync_ingest::run(surroundings, cancel.clone());
        let ingest = tokio::spawn(async { ended.await.unwrap() });
        self.term = Some(Term { handle, cancel, ingest, log: thread });
    }

    /// Waits for the term to end of itself.
    pub async fn deposed(&mut self) {
        let term = self.term.take().unwrap();
        wait_for("the term to end", async || term.ingest.is_finished().then_some(())).await.unwrap();
        term.ingest.await.unwrap();
        term.log.join().unwrap();
    }

    pub async fn stop(&mut self) {
        self.term.as_ref().unwrap().cancel.cancel();
        self.deposed().await;
    }

    /// Leaves the leader running, cut off from its log, until the result is dropped.
    pub fn forsake(&mut self) -> DropGuard {
        self.stall_when(|_| true);
        self.term.take().unwrap().cancel.drop_guard()
    }

    pub async fn change_leader(&mut self) {
        self.stop().await;
        self.lead();
    }

    pub fn sql(&self, script: &str) -> String {
        self.try_sql(script).unwrap()
    }

    pub fn try_sql(&self, script: &str) -> Result<String, tokio_postgres::Error> {
        run_sql(&self.postgres, script)
    }

    pub fn handle(&self) -> Handle {
        self.term.as_ref().unwrap().handle.clone()
    }

    pub async fn ask(&self, request: Request) -> Result<Reply, Refusal> {
        let reply = tokio::time::timeout(PATIENCE, self.handle().request(request)).await;
        reply.unwrap_or_else(|_| panic!("no reply; {:#?}", self.handle().status()))
    }

    /// Asks again for as long as the source is out of reach.
    pub async fn insist(&self, request: Request) -> Reply {
        self.until("an answer", async || match self.ask(request.clone()).await {
            Err(Refusal::Unavailable(_)) => None,
            reply => Some(reply.unwrap()),
        })
        .await
    }

    pub async fn until<T>(&self, what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
        let outcome = wait_for(what, async || {
            assert!(!self.term.as_ref().is_some_and(|term| term.ingest.is_finished()), "the term has ended");
            probe().await
        });
        outcome.await.unwrap_or_else(|error| panic!("{error}; {:#?}", self.handle().status()))
    }

    pub async fn status_until(&self, what: &str, is_met: impl Fn(&Status) -> bool) -> Status {
        self.until(what, async || Some(self.handle().status()).filter(&is_met)).await
    }

    pub async fn stopped_because(&self, words: &str) {
        self.status_until(words, |status| {
            status.stopped_because.as_ref().is_some_and(|why| why.contains(words))
        })
        .await;
    }

    pub async fn has_problem(&self, words: &str) {
        self.status_until(words, |status| status.problems.iter().any(|it| it.message.contains(words))).await;
    }

    pub async fn begin_deploy(&self, config: &str) -> DeployReply {
        let Reply::Deploy(reply) = self.insist(Request::Deploy { config: config.into() }).await else {
            panic!()
        };
        reply
    }

    /// As a node does that starts with this file, and last started with `previous`.
    pub async fn offer(&self, config: &str, previous: Option<&str>) -> DeployReply {
        let (config, previous) = (config.into(), previous.map(bucketsync_ingest::config_hash));
        let request = Request::OfferConfig { config, previous, previous_version: None };
        let Reply::Deploy(reply) = self.insist(request).await else { panic!() };
        reply
    }

    pub async fn deploy(&self, config: &str) {
        self.active(self.begin_deploy(config).await.version).await;
    }

    pub async fn active(&self, version: u64) {
        self.status_until("the config to be active", |status| status.config_version == version).await;
    }

    pub async fn write_checkpoint(&self, client: &str, requested: Option<u64>) -> u64 {
        let request = requested.map_or(WriteRequest::Assign, WriteRequest::Choose);
        let request = Request::WriteCheckpoint { user_id: "user".into(), client_id: client.into(), request };
        let Reply::WriteCheckpoint(number) = self.insist(request).await else { panic!() };
        number
    }

    /// Returns once all that the source has committed is published, and no definition is held.
    pub async fn catch_up(&self) {
        self.write_checkpoint("catch up", None).await;
        self.until("the holds to end", async || {
            self.disks.model.lock().published.holds.is_empty().then_some(())
        })
        .await;
    }

    pub async fn verify(&self, repair: bool) -> VerifyReport {
        let Reply::Verify(report) = self.insist(Request::Verify { repair }).await else { panic!() };
        report
    }

    pub fn ops(&self) -> u64 {
        self.disks.model.lock().ops
    }

    /// Checks every checkpoint that a tablet which reads all definitions would complete.
    pub fn at_every_checkpoint(&self, mut check: impl FnMut(&Published) + Send + 'static) {
        self.at_every_checkpoint_held_or_not(move |published| {
            if published.holds.is_empty() {
                check(published);
            }
        });
    }

    pub fn at_every_checkpoint_held_or_not(&self, check: impl FnMut(&Published) + Send + 'static) {
        self.disks.model.lock().invariants.push(Box::new(check));
    }

    pub fn depose_when(&self, condition: impl Fn(&Model) -> bool + Send + 'static) {
        *self.disks.depose_when.lock() = Some(Box::new(condition));
    }

    pub fn stall_when(&self, condition: impl Fn(&Model) -> bool + Send + 'static) {
        *self.disks.stall_when.lock() = Some(Box::new(condition));
    }

    pub fn unstall(&self) {
        *self.disks.stall_when.lock() = None;
    }

    /// The next checkpoint must serve exactly the bucket parameters and data that `query` returns.
    pub async fn assert_serves(&self, definition: &str, query: &str) {
        self.catch_up().await;
        assert_eq!(self.differences(definition, query), [""; 0]);
    }

    /// As [`Rig::assert_serves`], after a change that only the catalog shows.
    pub async fn comes_to_serve(&self, definition: &str, query: &str) {
        _ = wait_for("the rows", async || self.differences(definition, query).is_empty().then_some(())).await;
        self.assert_serves(definition, query).await;
    }

    fn differences(&self, definition: &str, query: &str) -> Vec<String> {
        let json = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        let line = |parameters: &Value, data: &Value| {
            // Clients take a missing key for NULL.
            let fields = data.as_object().unwrap().iter().filter(|(_, value)| !value.is_null());
            let fields = fields.sorted_by_key(|(name, _)| *name);
            format!("{parameters} {}", fields.map(|(name, value)| format!("{name}={value}")).join(" "))
        };
        let source = self.sql(&format!("SELECT jsonb_build_array(p, d) FROM ({query}) AS expected(p, d)"));
        let expected = source.lines().map(json).map(|row| line(&row[0], &row[1])).sorted();
        let model = self.disks.model.lock();
        let served =
            model.published.served(definition).map(|(parameters, data)| line(&json(parameters), &data));
        let differences =
            expected.merge_join_by(served.sorted(), String::cmp).filter_map(|pair| match pair {
                itertools::EitherOrBoth::Both(..) => None,
                itertools::EitherOrBoth::Left(row) => Some(format!("missing {row:.300}")),
                itertools::EitherOrBoth::Right(row) => Some(format!("extra {row:.300}")),
            });
        differences.take(10).collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if let Some(term) = self.term.take() {
            term.cancel.cancel();
            let deadline = Instant::now() + PATIENCE;
            while !term.log.is_finished() {
                // Waiting for a stuck ingest would hide the panic that says where it is stuck.
                if Instant::now() > deadline {
                    return assert!(
                        std::thread::panicking(),
                        "the term did not end; {:#?}",
                        term.handle.status()
                    );
                }
                std::thread::sleep(Duration::from_millis(2));
            }
            assert!(term.log.join().is_ok() || std::thread::panicking(), "the model refused an entry");
        }
    }
}
