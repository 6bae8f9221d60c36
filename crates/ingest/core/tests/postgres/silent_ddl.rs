//! DDL that changes rows and streams nothing, with every checkpoint compared with the source.
//!
//! A writer keeps committing to a one-row table, whose `phase` says which DDL came before. It is even when the
//! DDL so far has ended, and odd while some may have committed or not.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
use tokio_util::task::AbortOnDropHandle;

use crate::support::Rig;

const CONFIG: &str = "
config:
  edition: 2
bucket_definitions:
  stamp:
    data: [SELECT * FROM stamp]
  items:
    data: [SELECT * FROM items]
";
const STAMP: &str = "
    CREATE TABLE stamp (id int PRIMARY KEY, phase int, writes int); INSERT INTO stamp VALUES (1, 0, 0);";
const PLAIN: &str = "
    CREATE TYPE mood AS ENUM ('sad');
    CREATE TABLE items (id int PRIMARY KEY, body text, mood mood);
    INSERT INTO items SELECT n, md5(n::text), 'sad' FROM generate_series(1, 20) n;";
const BY_NAME: &str = "CREATE PUBLICATION powersync FOR TABLE stamp, items";
const NEXT_PHASE: &str = "UPDATE stamp SET phase = phase + 1";
const ITEMS: &str = "SELECT to_jsonb(i) FROM items i";
const OLD: &str = "SELECT to_jsonb(i) FROM old i";
const NOTHING: &str = "SELECT NULL WHERE false";
/// In place of a query: no tablet that reads `items` may complete a checkpoint.
const HELD: &str = "SELECT '\"held\"'::jsonb";
const SHOUT: &str = "ALTER TABLE items ALTER body TYPE text USING upper(body)";

type Rows = BTreeSet<String>;

fn canonical(mut row: Value) -> String {
    // A composite value is sent as JSON text.
    if let Some(Value::String(text)) = row.get("pair") {
        row["pair"] = serde_json::from_str(text).unwrap();
    }
    row.sort_all_objects();
    row.to_string()
}

struct Trial {
    rig: Rig,
    /// The source's rows at each even phase.
    truth: Vec<Rows>,
    checkpoints: Arc<Mutex<Vec<(usize, Rows)>>>,
}

impl Trial {
    async fn start(schema: &str) -> Self {
        let mut rig = Rig::new(&format!("{STAMP} {schema}"));
        rig.options.catalog_interval = Duration::from_secs(3600);
        rig.change_leader().await;
        rig.deploy(CONFIG).await;
        let checkpoints = Arc::new(Mutex::new(Vec::new()));
        let record = checkpoints.clone();
        rig.at_every_checkpoint(move |it| {
            let phase = it.served("stamp").next().unwrap().1["phase"].as_u64().unwrap();
            record.lock().push((phase as usize, it.served("items").map(|(_, row)| canonical(row)).collect()));
        });
        let mut trial = Self { rig, truth: Vec::new(), checkpoints };
        trial.note_truth(ITEMS);
        trial
    }

    fn note_truth(&mut self, query: &str) {
        let rows = self.rig.sql(query);
        self.truth.push(rows.lines().map(|row| canonical(serde_json::from_str(row).unwrap())).collect());
    }

    /// Runs each piece of DDL, after which its query gives the rows that should be served.
    async fn run(mut self, steps: &[(&str, &str)]) {
        let client = self.rig.postgres.client().await.unwrap();
        let _writer = AbortOnDropHandle::new(tokio::spawn(async move {
            while client.batch_execute("UPDATE stamp SET writes = writes + 1").await.is_ok() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }));
        for (ddl, query) in steps {
            self.rig.sql(&format!("{NEXT_PHASE}; {ddl}; {NEXT_PHASE}"));
            self.note_truth(query);
            if *query == HELD {
                self.rig.has_problem("tablets that read `items` wait").await;
            } else {
                self.judge(ddl).await;
            }
        }
    }

    async fn judge(&self, ddl: &str) {
        self.rig.catch_up().await;
        let checkpoints = std::mem::take(&mut *self.checkpoints.lock());
        assert_eq!(checkpoints.last().unwrap().0, 2 * (self.truth.len() - 1));
        for (phase, rows) in checkpoints {
            let allowed = &self.truth[phase / 2..=phase.div_ceil(2)];
            assert!(allowed.contains(&rows), "around {ddl}, phase {phase} has {rows:?}, not {allowed:?}");
        }
    }

    /// No standby ever answers. Commits then stay invisible, unless they ask not to wait.
    async fn wait_for_absent_standby(&self) {
        self.rig.sql(
            "ALTER SYSTEM SET synchronous_commit = local;
             ALTER SYSTEM SET synchronous_standby_names = 'absent'; SELECT pg_reload_conf()",
        );
        let is_in_force = "SELECT DISTINCT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        let client = self.rig.postgres.client().await.unwrap();
        let _probe = AbortOnDropHandle::new(tokio::spawn(async move {
            let commit = "SET synchronous_commit = on; SELECT pg_logical_emit_message(true, 'probe', '')";
            while client.batch_execute(commit).await.is_ok() {}
        }));
        self.rig.until("the setting", async || (self.rig.sql(is_in_force) == "1").then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_checkpoint_has_later_commits_beside_old_columns_or_values() {
    let steps = [
        SHOUT,
        "ALTER TABLE items ADD n int DEFAULT 7",
        "ALTER TABLE items RENAME n TO m",
        "ALTER TABLE items DROP m",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
        "CREATE TYPE pair AS (a int); ALTER TABLE items ADD pair pair DEFAULT ROW(1)",
        "ALTER TYPE pair RENAME ATTRIBUTE a TO b",
        "VACUUM FULL items",
    ];
    Trial::start(&format!("{PLAIN} {BY_NAME}")).await.run(&steps.map(|ddl| (ddl, ITEMS))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_checkpoint_has_later_commits_beside_a_table_that_came_or_went() {
    let steps = [
        ("ALTER TABLE items RENAME TO old", OLD),
        ("ALTER TABLE old RENAME TO items", ITEMS),
        ("CREATE SCHEMA away; ALTER TABLE items SET SCHEMA away", HELD),
        (
            "BEGIN; ALTER SCHEMA public RENAME TO was; ALTER TABLE was.stamp SET SCHEMA away;
          ALTER SCHEMA away RENAME TO public; COMMIT",
            ITEMS,
        ),
        ("ALTER TABLE items SET UNLOGGED", HELD),
        ("DELETE FROM items WHERE id = 1; ALTER TABLE items SET LOGGED", ITEMS),
        (
            "BEGIN; ALTER TABLE items SET UNLOGGED; DELETE FROM items WHERE id = 2;
          ALTER TABLE items SET LOGGED; COMMIT",
            ITEMS,
        ),
        (
            "BEGIN; ALTER TABLE items RENAME TO old; DELETE FROM old WHERE id = 3;
          ALTER TABLE old RENAME TO items; COMMIT",
            ITEMS,
        ),
        ("DROP TABLE items", NOTHING),
    ];
    Trial::start(PLAIN).await.run(&steps).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_checkpoint_has_later_commits_beside_what_was_published_before() {
    let steps = [
        ("ALTER PUBLICATION powersync DROP TABLE items", HELD),
        ("ALTER PUBLICATION powersync ADD TABLE items", ITEMS),
        (
            "ALTER PUBLICATION powersync SET TABLE stamp, items WHERE (id > 9)",
            &format!("{ITEMS} WHERE id > 9"),
        ),
    ];
    Trial::start(&format!("{PLAIN} {BY_NAME}")).await.run(&steps).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_checkpoint_has_later_commits_beside_old_partitions() {
    for via_root in [false, true] {
        let schema = format!(
            "CREATE TABLE items (id int PRIMARY KEY) PARTITION BY RANGE (id);
             CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
             CREATE TABLE high PARTITION OF items FOR VALUES FROM (10) TO (99);
             INSERT INTO items SELECT generate_series(1, 20);
             {BY_NAME} WITH (publish_via_partition_root = {via_root})"
        );
        let steps = [
            "ALTER TABLE items DETACH PARTITION high",
            "ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (10) TO (99)",
            "TRUNCATE low",
            "DROP TABLE high",
        ];
        Trial::start(&schema).await.run(&steps.map(|ddl| (ddl, ITEMS))).await;
    }
}

/// Postgres streams a commit before it shows it, so for a time the catalog is older than the stream.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_not_published_while_its_ddl_is_invisible_even_by_the_next_leader() {
    let mut trial = Trial::start(&format!("{PLAIN} {BY_NAME}")).await;
    trial.wait_for_absent_standby().await;
    let client = trial.rig.postgres.client().await.unwrap();
    let ddl = tokio::spawn(async move {
        let ddl = format!("SET synchronous_commit = on; {SHOUT}; {NEXT_PHASE}; {NEXT_PHASE}");
        client.batch_execute(&ddl).await.unwrap();
    });
    let rig = &mut trial.rig;
    // Later versions of Postgres cannot even list a publication's tables while one is locked.
    let is_held = |why: &String| why.contains("synchronous standby") || why.contains("lock timeout");
    rig.status_until("the commit", |status| status.stopped_because.iter().any(is_held)).await;
    rig.change_leader().await;
    rig.status_until("it to hold back", |status| status.stopped_because.iter().any(is_held)).await;

    rig.sql("ALTER SYSTEM RESET synchronous_standby_names; SELECT pg_reload_conf()");
    ddl.await.unwrap();
    trial.note_truth(ITEMS);
    trial.judge(SHOUT).await;
}
