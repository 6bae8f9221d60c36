//! A newcomer's mistakes get advice that works.

use std::process::Command;

use bucketsync_testkit::{Cluster, Postgres, wait_for};
use serde_json::json;

use crate::sharding::await_report;
use crate::support::*;

const AUDIT: &str =
    r#"CREATE TABLE "Audit" (id int PRIMARY KEY, "userId" int, open bool, route int, ssn text)"#;

fn config(queries: &[&str]) -> String {
    let queries = queries.iter().map(|it| format!("      - {it}\n")).collect::<String>();
    format!("config: {{edition: 3}}\nstreams:\n  all:\n    auto_subscribe: true\n    queries:\n{queries}")
}

fn with_audit() -> Postgres {
    let postgres = postgres();
    postgres.sql(AUDIT).unwrap();
    postgres
}

/// All that it prints.
pub fn validate(cluster: &Cluster) -> String {
    let output =
        Command::new(BINARY).args(["validate", "--config"]).arg(cluster.config_path()).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn validate_names_the_mistake_and_not_its_symptom() {
    let postgres = with_audit();
    let totals = |total: &str, rest: &str| {
        format!(r#"SELECT route AS id, {total} AS n FROM "Audit" {rest} GROUP BY route"#)
    };
    for (queries, advice) in [
        (vec!["SELECT * FROM Audit"], r#"if you mean "Audit", write it so"#),
        (vec![r#"SELECT * FROM "Audit" WHERE userId = 1"#], r#"if you mean "userId", write it so"#),
        (vec![&totals("count(*) FILTER (WHERE open)", "AS t")], "count(CASE WHEN"),
        (vec![&totals("count(CASE WHEN open THEN 1 END)", "AS t")], "No errors"),
        (
            vec![&totals("count(*)", "AS t WHERE id IN (SELECT id FROM jobs)")],
            "cannot pick its rows by a subquery",
        ),
        (vec![r#"SELECT * FROM "Audit""#, &totals("count(*)", "")], "give the totals a table of their own"),
        (vec![r#"SELECT * FROM "directory.public".jobs"#], "takes effect at the first deploy after that"),
    ] {
        assert_has(
            &validate(&Cluster::builder(BINARY, &postgres, &config(&queries)).build().unwrap()),
            advice,
        );
    }
    let cluster = builder(&postgres, 1).build().unwrap();
    std::fs::write(cluster.config_path(), "replication:\n\tconnections: []\n").unwrap();
    assert_has(&validate(&cluster), "indent with spaces");
}

#[tokio::test]
async fn a_deploy_that_waits_for_its_migration_says_so_once() {
    let (cluster, postgres) = start(1).await;
    let (node, file) = (cluster.node(0), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, config(&["SELECT * FROM jobs WHERE later"])).unwrap();
    let path = file.path().to_str().unwrap();
    assert_has(&refused(node, &["deploy", path]).await, "--before-migration");
    let said = node.admin_output(&["deploy", "--before-migration", path]).await.unwrap().stderr;
    await_report(node, "sync config 2 is not active yet").await;
    let status = node.status().await.unwrap();
    for said in [
        String::from_utf8(said).unwrap(),
        json!([status["problems"], status["source"]["warnings"]]).to_string(),
    ] {
        assert_eq!(said.matches("run the migration that the deploy is waiting for").count(), 1, "{said}");
        assert!(!said.contains("--before-migration"), "{said}");
    }
    postgres.sql("ALTER TABLE jobs ADD later bool").unwrap();
    let is_active = async || (node.status().await.ok()?["source"]["config_version"] == 2).then_some(());
    wait_for("the deploy", is_active).await.unwrap();
}

#[tokio::test]
async fn a_generated_schema_lacks_what_a_mask_keeps_from_tablets() {
    let postgres = with_audit();
    let rules = config(&[r#"SELECT *, '***' AS ssn FROM "Audit""#, "SELECT * FROM notices"]);
    let cluster = Cluster::builder(BINARY, &postgres, &rules).voters(1).start().await.unwrap();
    postgres
        .sql(r#"BEGIN; ALTER TABLE "Audit" ADD hidden text; ALTER TABLE notices ADD shown text; COMMIT"#)
        .unwrap();
    let generate = async || cluster.node(0).admin(&["generate", "schema", "--output", "ts"]).await.ok();
    let schema =
        wait_for("the migration", async || generate().await.filter(|it| it.contains("shown"))).await.unwrap();
    assert!(schema.contains("route") && !schema.contains("hidden"), "{schema}");
}

#[tokio::test]
async fn a_node_with_no_config_says_why_its_file_was_not_deployed() {
    let postgres = postgres();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&["SELECT * FROM jobs WHERE"])).voters(1);
    let cluster = cluster.configure(|it| it["sync_config"]["exit_on_error"] = false.into()).build().unwrap();
    cluster.node(0).start().unwrap();
    await_report(cluster.node(0), "is invalid: ").await;
}
