//! A directory and its shards, with tenants that are written unevenly and move.
//!
//! A tenant always has [`ROWS`] rows with consecutive ids. Each commit replaces its first row by a new last one and updates a few others,
//! so a tablet can tell a part of a commit, or of a move, from the ids alone.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use anyhow::Result;
use bucketsync_testkit::{Postgres, Source};
use parking_lot::RwLock;
use rand::prelude::*;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio_postgres::Client;

use crate::clock;

pub const RULES: &str = r#"
config: {edition: 3}
streams:
  items:
    auto_subscribe: true
    query: SELECT * FROM items WHERE org IN (SELECT org FROM "directory.public".members WHERE user_id = auth.user_id())
sources:
  tenants:
    column: org
    homes: SELECT id, shard FROM "directory.public".orgs
    of_user: SELECT org FROM "directory.public".members WHERE user_id = auth.user_id()
"#;

pub const ROWS: i64 = 100;
const UPDATES: usize = 8;
const CHANGES_PER_COMMIT: u64 = UPDATES as u64 + 2;
/// The commits a second that one connection is given.
const COMMITS_PER_CONNECTION: f64 = 150.0;
const BODY: &str = "repeat(md5(random()::text), 4)";
const SETTINGS: [(&str, &str); 4] =
    [("shared_buffers", "128MB"), ("max_wal_size", "256MB"), ("full_page_writes", "off"), ("jit", "off")];

pub struct Tenant {
    pub home: AtomicUsize,
    pub has_moved: AtomicBool,
    /// The id of its first row. Whoever writes or moves the tenant holds the lock.
    first_id: Mutex<i64>,
}

pub struct Load {
    pub tenants: Vec<Tenant>,
    /// The tenants of each shard, the busiest first.
    residents: Vec<RwLock<Vec<usize>>>,
    pub changes: AtomicU64,
    pub moves: AtomicU64,
}

pub struct Databases {
    pub directory: Postgres,
    pub shards: Vec<Postgres>,
}

impl Databases {
    /// With empty tables.
    pub fn start(shards: usize) -> Result<Self> {
        let start = |tables: &str| {
            let builder =
                SETTINGS.iter().fold(Postgres::builder(), |it, (name, value)| it.setting(name, value));
            let postgres = builder.start()?;
            postgres.sql(&format!("{tables}; CREATE PUBLICATION powersync FOR ALL TABLES"))?;
            Ok(postgres)
        };
        let directory = "CREATE TABLE orgs (id int PRIMARY KEY, shard text);
            CREATE TABLE members (user_id text, org int, PRIMARY KEY (user_id, org))";
        let shard = "CREATE TABLE items (id bigint PRIMARY KEY, org int NOT NULL, stamp bigint, body text) WITH (fillfactor = 70);
            CREATE INDEX ON items (org)";
        let shards = (0..shards).map(|_| start(shard)).collect::<Result<_>>()?;
        Ok(Self { directory: start(directory)?, shards })
    }

    /// Of the directory and the first shards.
    pub fn connections(&self, shards: usize) -> Value {
        let mut all = vec![self.directory.connection()];
        (all[0]["id"], all[0]["tag"]) = ("directory".into(), "directory".into());
        for (nth, shard) in self.shards.iter().take(shards).enumerate() {
            all.push(shard.connection());
            all[nth + 1]["id"] = format!("s{nth}").into();
        }
        all.into()
    }

    /// A tenant's ids and rows, as its home has them.
    pub async fn rows(&self, load: &Load, tenant: usize) -> Result<Vec<(String, String)>> {
        let client = self.shards[load.tenants[tenant].home.load(Relaxed)].client().await?;
        let rows = client
            .query("SELECT id::text, to_json(i)::text FROM items i WHERE org = $1", &[&(tenant as i32)])
            .await?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }
}

impl Load {
    /// Tenant `n` is on shard `n % shards`, and has the user `un`.
    pub fn fill(databases: &Databases, tenants: usize) -> Result<Arc<Self>> {
        let count = databases.shards.len();
        for (nth, shard) in databases.shards.iter().enumerate() {
            shard.sql(&format!(
                "INSERT INTO items SELECT (org::bigint << 32) + n, org, 0, {BODY}
                 FROM generate_series({nth}, {tenants} - 1, {count}) org, generate_series(0, {ROWS} - 1) n; ANALYZE"
            ))?;
        }
        databases.directory.sql(&format!(
            "INSERT INTO orgs SELECT n, 's' || n % {count} FROM generate_series(0, {tenants} - 1) n;
             INSERT INTO members SELECT 'u' || id, id FROM orgs"
        ))?;
        let tenant = |nth: usize| Tenant {
            home: (nth % count).into(),
            has_moved: false.into(),
            first_id: ((nth as i64) << 32).into(),
        };
        Ok(Arc::new(Self {
            tenants: (0..tenants).map(tenant).collect(),
            residents: (0..count).map(|nth| Vec::from_iter((nth..tenants).step_by(count)).into()).collect(),
            changes: 0.into(),
            moves: 0.into(),
        }))
    }

    /// Shard `n` gets a share of the changes in proportion to 1 / (n + 1). The tasks end once `is_over`.
    pub async fn write(
        self: &Arc<Self>,
        databases: &Databases,
        rate: f64,
        is_over: &Arc<AtomicBool>,
    ) -> Result<JoinSet<Result<()>>> {
        let weight = |shard: usize| 1.0 / (shard + 1) as f64;
        let (total, mut tasks) = ((0..databases.shards.len()).map(weight).sum::<f64>(), JoinSet::new());
        for (shard, postgres) in databases.shards.iter().enumerate() {
            let commits = rate * weight(shard) / total / CHANGES_PER_COMMIT as f64;
            let connections = (commits / COMMITS_PER_CONNECTION).ceil();
            for _ in 0..connections as usize {
                let interval = Duration::from_secs_f64(connections / commits);
                tasks.spawn(self.clone().write_shard(
                    postgres.client().await?,
                    shard,
                    interval,
                    is_over.clone(),
                ));
            }
        }
        Ok(tasks)
    }

    async fn write_shard(
        self: Arc<Self>,
        client: Client,
        shard: usize,
        interval: Duration,
        is_over: Arc<AtomicBool>,
    ) -> Result<()> {
        client.batch_execute("SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off").await?;
        let commit = format!(
            "WITH gone AS (DELETE FROM items WHERE id = $1), added AS (INSERT INTO items VALUES ($1 + {ROWS}, $2, $3, {BODY}))
             UPDATE items SET stamp = $3 WHERE id = ANY($4)"
        );
        let (commit, mut random) = (client.prepare(&commit).await?, StdRng::from_os_rng());
        let interval = interval.as_micros() as u64;
        let mut due = clock::now() + random.random_range(..=interval);
        while !is_over.load(Relaxed) {
            clock::sleep_until(due).await;
            // What a frozen shard has missed is not made up for.
            due = due.max(clock::now() - 1_000_000) + interval;
            let tenant = {
                let residents = self.residents[shard].read();
                residents.get((random.random::<f64>().powi(2) * residents.len() as f64) as usize).copied()
            };
            let Some(tenant) = tenant else { continue };
            let mut first = self.tenants[tenant].first_id.lock().await;
            if self.tenants[tenant].home.load(Relaxed) == shard {
                let updated = rand::seq::index::sample(&mut random, ROWS as usize - 1, UPDATES);
                let updated = Vec::from_iter(updated.into_iter().map(|nth| *first + 1 + nth as i64));
                client
                    .execute(&commit, &[&*first, &(tenant as i32), &(clock::now() as i64), &updated])
                    .await?;
                *first += 1;
                self.changes.fetch_add(CHANGES_PER_COMMIT, Relaxed);
            }
        }
        Ok(())
    }

    /// Moves a tenant at each interval until `is_over`, among all shards but the `spared` one. Only every `step`th tenant moves.
    pub async fn keep_moving(
        &self,
        databases: &Databases,
        (interval, is_over): (Duration, &AtomicBool),
        spared: Option<usize>,
        step: usize,
    ) -> Result<()> {
        let (directory, mut shards, mut random) =
            (databases.directory.client().await?, Vec::new(), StdRng::from_os_rng());
        for (_, shard) in databases.shards.iter().enumerate().filter(|(nth, _)| Some(*nth) != spared) {
            shards.push(shard.client().await?);
        }
        let client = |shard: usize| &shards[shard - usize::from(spared.is_some_and(|it| shard > it))];
        let mut ticks = tokio::time::interval(interval);
        while !is_over.load(Relaxed) {
            let tenant = random.random_range(..self.tenants.len()) / step * step;
            let (from, to) =
                (self.tenants[tenant].home.load(Relaxed), random.random_range(..self.residents.len()));
            ticks.tick().await;
            if from == to || [Some(from), Some(to)].contains(&spared) {
                ticks.reset_immediately();
                continue;
            }
            let (org, writes) = (tenant as i32, self.tenants[tenant].first_id.lock().await);
            self.tenants[tenant].has_moved.store(true, Relaxed);
            let rows = client(from)
                .query_one("SELECT json_agg(i)::text FROM items i WHERE org = $1", &[&org])
                .await?;
            let insert =
                "INSERT INTO items SELECT * FROM json_populate_recordset(NULL::items, $1::text::json)";
            client(to).execute(insert, &[&rows.get::<_, &str>(0)]).await?;
            directory.execute("UPDATE orgs SET shard = $2 WHERE id = $1", &[&org, &format!("s{to}")]).await?;
            self.tenants[tenant].home.store(to, Relaxed);
            self.residents[from].write().retain(|it| *it != tenant);
            self.residents[to].write().push(tenant);
            drop(writes);
            client(from).execute("DELETE FROM items WHERE org = $1", &[&org]).await?;
            self.moves.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}
