//! Where a table's name fixes a parameter of its buckets, trouble with one tenant's table holds no other tenant.

use std::collections::BTreeSet;

use bucketsync_testkit::wait_for;

use crate::support::{Published, Rig};

const TENANTS: [&str; 3] = ["alder", "birch", "cedar"];
const JOBS: &str = r#"
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: SELECT id, body FROM "t_%".jobs WHERE crew = auth.parameter('crew') AND jobs.schema() = auth.parameter('t') AND rank >= 0
"#;

fn tenant(name: &str) -> String {
    format!(
        "CREATE SCHEMA t_{name}; CREATE TABLE t_{name}.jobs (id int PRIMARY KEY, body text, crew int, rank int);
         CREATE TABLE t_{name}.members (id int PRIMARY KEY, login text, crew int);
         INSERT INTO t_{name}.jobs VALUES (1, '{name}', 1, 0); INSERT INTO t_{name}.members VALUES (1, '{name}', 1);
         GRANT USAGE ON SCHEMA t_{name} TO sync; GRANT SELECT ON ALL TABLES IN SCHEMA t_{name} TO sync;"
    )
}

async fn start(config: &str) -> Rig {
    let mut rig = Rig::new(&format!("CREATE ROLE sync LOGIN REPLICATION; {}", TENANTS.map(tenant).concat()));
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(config).await;
    rig
}

/// The tenants that have a row in a held bucket, of data or of a lookup.
fn held(published: &Published) -> BTreeSet<&'static str> {
    let rows = published.rows.iter().filter(|([bucket, ..], _)| published.holds.covers(bucket));
    let names = |([bucket, ..], data): (&[String; 4], &String)| {
        TENANTS.into_iter().find(|it| bucket.contains(it) || data.contains(it))
    };
    rows.filter_map(names).collect()
}

/// Waits until exactly these tenants are held, at a checkpoint that has all that has been committed.
async fn assert_held(rig: &Rig, tenants: &[&str]) {
    rig.write_checkpoint("anybody", None).await;
    let now = || Vec::from_iter(held(&rig.disks.model.lock().published));
    _ = wait_for("the holds", async || (now() == tenants).then_some(())).await;
    assert_eq!(now(), tenants);
}

fn bodies(rig: &Rig) -> Vec<String> {
    let model = rig.disks.model.lock();
    let rows =
        model.published.rows.values().filter_map(|it| serde_json::from_str::<serde_json::Value>(it).ok());
    Vec::from_iter(BTreeSet::from_iter(rows.filter_map(|row| Some(row.get("body")?.as_str()?.to_owned()))))
}

#[tokio::test]
async fn one_tenants_trouble_holds_only_that_tenant_under_any_leader() {
    let mut rig = start(JOBS).await;
    let troubles = [
        (
            "REVOKE SELECT ON t_birch.jobs FROM sync; ALTER TABLE t_birch.jobs ALTER body TYPE text USING body || ''",
            "GRANT SELECT ON t_birch.jobs TO sync",
        ),
        ("ALTER TABLE t_birch.jobs DROP rank", "ALTER TABLE t_birch.jobs ADD rank int DEFAULT 0"),
        (
            "ALTER TABLE t_birch.jobs ALTER rank TYPE text",
            "ALTER TABLE t_birch.jobs ALTER rank TYPE int USING rank::int",
        ),
        ("ALTER TABLE t_birch.jobs SET UNLOGGED", "ALTER TABLE t_birch.jobs SET LOGGED"),
    ];
    // An unusual table is not taken for the one at fault.
    rig.sql("ALTER TABLE t_alder.jobs ADD extra int");
    for (round, (trouble, remedy)) in troubles.into_iter().enumerate() {
        rig.sql(trouble);
        assert_held(&rig, &["birch"]).await;
        rig.change_leader().await;
        rig.sql(&format!("UPDATE t_alder.jobs SET body = 'alder{round}'"));
        assert_held(&rig, &["birch"]).await;
        assert_eq!(bodies(&rig)[0], format!("alder{round}"), "{trouble}");

        rig.sql(&format!("UPDATE t_birch.jobs SET body = 'birch{round}'; {remedy}"));
        assert_held(&rig, &[]).await;
        assert_eq!(bodies(&rig), [format!("alder{round}"), format!("birch{round}"), "cedar".into()]);
    }
}

#[tokio::test]
async fn a_tenant_that_is_dropped_while_another_is_held_loses_its_rows() {
    let rig = start(JOBS).await;
    rig.sql("ALTER TABLE t_birch.jobs SET UNLOGGED");
    let expected = r#"tablets that read `jobs` for "t_birch" wait"#;
    rig.status_until("the hold", |it| it.problems.iter().any(|it| it.message.contains(expected))).await;
    rig.sql("DROP SCHEMA t_cedar CASCADE");
    assert_held(&rig, &["birch"]).await;
    assert_eq!(bodies(&rig), ["alder", "birch"]);
}

#[tokio::test]
async fn a_tenant_is_known_by_any_expression_of_its_tables_names_and_through_lookups() {
    let queries = [
        r#"SELECT id, body FROM "t_%".jobs WHERE upper(substring(jobs.schema(), 3)) = auth.parameter('t') AND rank >= 0"#,
        r#"SELECT id, body FROM "t_%".jobs WHERE rank >= 0 AND jobs.schema() IN
             (SELECT m.schema() FROM "t_%".members m WHERE m.login = auth.user_id())"#,
        r#"SELECT id, body FROM "t_%".jobs WHERE rank >= 0 AND crew IN
             (SELECT m.crew FROM "t_%".members m WHERE m.login = auth.user_id() AND m.schema() = jobs.schema())"#,
    ];
    for query in queries {
        let rig =
            start(&format!("config: {{edition: 3}}\nstreams:\n  jobs:\n    query: |\n      {query}")).await;
        rig.sql("ALTER TABLE t_birch.jobs DROP rank");
        assert_held(&rig, &["birch"]).await;
    }
}

#[tokio::test]
async fn a_table_that_can_feed_any_bucket_holds_every_tenant() {
    let rig = start(&JOBS.replace("AND jobs.schema() = auth.parameter('t')", "")).await;
    rig.sql("ALTER TABLE t_birch.jobs DROP rank");
    assert_held(&rig, &TENANTS).await;
}

#[tokio::test]
async fn a_partition_that_moves_to_another_tenant_holds_both() {
    let parents = ["alder", "birch"].map(|it| {
        format!(
            "DROP TABLE t_{it}.jobs; CREATE TABLE t_{it}.jobs (id int PRIMARY KEY, body text, crew int, rank int) PARTITION BY RANGE (id);
             CREATE TABLE t_{it}.early PARTITION OF t_{it}.jobs FOR VALUES FROM (0) TO (10); INSERT INTO t_{it}.jobs VALUES (1, '{it}', 1, 0);
             GRANT SELECT ON t_{it}.jobs TO sync;"
        )
    });
    let rig = start(JOBS).await;
    rig.sql(&parents.concat());
    rig.sql("CREATE TABLE late PARTITION OF t_alder.jobs FOR VALUES FROM (10) TO (20); INSERT INTO late VALUES (11, 'moved', 1, 0)");
    assert_held(&rig, &[]).await;
    rig.sql(
        "REVOKE SELECT ON t_birch.jobs FROM sync; BEGIN; ALTER TABLE t_alder.jobs DETACH PARTITION late;
         ALTER TABLE t_birch.jobs ATTACH PARTITION late FOR VALUES FROM (10) TO (20); COMMIT",
    );
    assert_held(&rig, &["alder", "birch"]).await;
    rig.sql("GRANT SELECT ON t_birch.jobs TO sync");
    assert_held(&rig, &[]).await;
    let model = rig.disks.model.lock();
    let moved = Vec::from_iter(model.published.served("jobs").filter(|(_, row)| row["body"] == "moved"));
    assert!(matches!(&moved[..], [(bucket, _)] if bucket.contains("birch")), "{moved:?}");
}
