//! A Postgres, and one leader after another ingesting from it.

pub mod tablet;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bucketsync_postgres::{ConnectOptions, Database, NamelessFiles, Spooling, SslMode};
use bucketsync_source_contract::Leader;
pub use bucketsync_source_contract::{Disks, PATIENCE, Published};
use bucketsync_testkit::{Postgres, wait_for};
use itertools::Itertools;
use serde_json::Value;
use tokio_postgres::SimpleQueryMessage;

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

pub struct Rig {
    /// It stops before Postgres does.
    leader: Leader,
    pub postgres: Arc<Postgres>,
    pub source: Database,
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
        let (mut source, mut spooling) =
            (Database::new(source), Spooling::new(NamelessFiles::new(std::env::temp_dir())));
        // The least that Postgres allows, so that many transactions are spooled.
        spooling.piece_bytes = Some(64 << 10);
        source.stream.spooling = Some(spooling);
        let mut rig = Self { leader: Leader::new(Disks::holding(&[]), 1), postgres, source };
        rig.lead();
        rig
    }

    /// Another cluster on the same source, with no leader yet.
    pub fn beside(&self, disks: Arc<Disks>) -> Self {
        let mut leader = Leader::new(disks, self.incarnation + 1);
        leader.options = self.options.clone();
        Self { leader, postgres: self.postgres.clone(), source: self.source.clone() }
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

    /// The same, with buckets' parameters in their names as they are, so that a test can compare them with the source.
    pub async fn start_unsealed(schema: &str, config: &str) -> Self {
        let mut rig = Self::new(schema);
        rig.options.seals_names = false;
        rig.change_leader().await;
        rig.deploy(config).await;
        rig
    }

    pub fn as_source(&self) -> Arc<dyn bucketsync_ingest::Source> {
        bucketsync_ingest_postgres::postgres(self.source.clone())
    }

    pub fn lead(&mut self) {
        self.leader.lead_on(self.as_source());
    }

    /// Changes the leader, and has later commits wait for a huge one, as they do if its table cannot be deferred.
    pub async fn set_nothing_aside(&mut self) {
        self.source.stream.spooling.iter_mut().for_each(|it| it.outlined_changes = u64::MAX);
        self.change_leader().await;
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

impl Deref for Rig {
    type Target = Leader;

    fn deref(&self) -> &Leader {
        &self.leader
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut Leader {
        &mut self.leader
    }
}
