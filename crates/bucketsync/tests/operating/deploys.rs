//! Seeing what a deploy would do, being asked before it gives or takes rows, and going back.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;

use bucketsync_testkit::{Cluster, Node, wait_for};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::support::*;

const ONLY_NOTICES: &str = "bucket_definitions:\n  everyone:\n    data: [SELECT * FROM notices]\n";

fn fewer_columns() -> String {
    RULES.replace("[SELECT *", "['SELECT id, title").replace("bucket.crew]", "bucket.crew']")
}

pub fn saved(config: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, config).unwrap();
    file
}

async fn dry_run(node: &Node, config: &str) -> Value {
    json(node, &["deploy", "--dry-run", saved(config).path().to_str().unwrap()]).await
}

/// The change, and the rows added and removed.
fn summary(preview: &Value, name: &str) -> Value {
    let found = preview["definitions"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
    json!([found["change"], found["rows_added"], found["rows_removed"]])
}

#[tokio::test]
async fn a_dry_run_counts_what_the_deploy_then_does() {
    let (cluster, postgres) = start(3).await;
    let node = cluster.node((cluster.leader().await.unwrap().index() + 1) % 3);
    let other_readers = RULES.replace("request.user_id()", "request.jwt() ->> 'email'");
    let unseen = dry_run(node, &other_readers).await;
    assert_eq!([&unseen["takes_rows_away"], &unseen["fleet"]["tablets"]], [&json!(true), &json!(0)]);

    let mut device = Device::new(&cluster);
    for each in cluster.nodes() {
        device.sync(each, &postgres).await;
    }
    let lost = dry_run(node, &other_readers).await;
    assert_eq!(summary(&lost, "by_crew"), json!(["kept", 0, 0]));
    assert_eq!([&lost["fleet"]["tablets"], &lost["fleet"]["rows_lost"]], [&json!(1), &json!(ADAS_JOBS)]);
    let slimmer = dry_run(node, &fewer_columns()).await;
    assert_eq!(summary(&slimmer, "by_crew"), json!(["changed", 0, 0]));
    assert_eq!(json!([slimmer["takes_rows_away"], slimmer["lost_columns"]]), json!([true, ["jobs.crew"]]));
    assert_eq!(summary(&dry_run(node, ONLY_NOTICES).await, "by_crew"), json!(["removed", 0, 400]));
    let misspelt = saved(&RULES.replace("jobs", "jbos"));
    let refusal = refused(node, &["deploy", "--dry-run", misspelt.path().to_str().unwrap()]).await;
    assert_has(&refusal, "public.jbos does not exist");

    let narrower = rules_with_notices().replace("bucket.crew", "bucket.crew AND id <= 100");
    let preview = dry_run(node, &narrower).await;
    assert_eq!(summary(&preview, "by_crew"), json!(["changed", 0, 300]));
    assert_eq!(summary(&preview, "everyone"), json!(["added", 3, 0]));
    assert_eq!(node.admin(&["config"]).await.unwrap(), RULES, "no dry run has deployed anything");

    let had: Vec<_> = device.tablet.rows().map(|(row, data)| (row.clone(), data.to_owned())).collect();
    device.tablet.take_counters();
    node.deploy(&narrower).await.unwrap();
    let mut connection = device.connect(&node.url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    let new_rows =
        device.tablet.rows().filter(|&(row, data)| !had.iter().any(|it| (&it.0, &*it.1) == (row, data)));
    let sizes: Vec<_> = new_rows.map(|(row, data)| row.table.len() + row.id.len() + data.len()).collect();
    assert_eq!(device.tablet.counters().puts, sizes.len() as u64, "a row was sent again");
    let downloaded: usize = sizes.iter().sum();
    let fleet = &preview["fleet"];
    assert_eq!(
        json!([fleet["rows_lost"], fleet["rows_gained"], fleet["bytes"]]),
        json!([ADAS_JOBS - device.titles("jobs").len() as u64, device.titles("notices").len(), downloaded])
    );
}

/// Runs `deploy` on a terminal with this typed, and returns whether it succeeded and all that it showed.
fn deploy_on_terminal(cluster: &Cluster, config: &str, typed: &str) -> (bool, String) {
    let (terminal, file) = (nix::pty::openpty(None, None).unwrap(), saved(config));
    let mut keyboard = File::from(terminal.master);
    keyboard.write_all(typed.as_bytes()).unwrap();
    let end = || terminal.slave.try_clone().unwrap();
    let mut child = Command::new(BINARY)
        .args(["deploy", "--url", &cluster.node(0).url()])
        .arg(file.path())
        .env("BUCKETSYNC_ADMIN_TOKEN", cluster.admin_token())
        .stdin(end())
        .stdout(end())
        .stderr(end())
        .spawn()
        .unwrap();
    drop(terminal.slave);
    let mut shown = Vec::new();
    // Linux ends a terminal with an error.
    _ = keyboard.read_to_end(&mut shown);
    (child.wait().unwrap().success(), String::from_utf8(shown).unwrap())
}

#[tokio::test]
async fn a_terminal_is_asked_only_before_rows_are_given_or_taken_away() {
    let (cluster, _postgres) = start(1).await;
    let active = async || cluster.node(0).admin(&["config"]).await.unwrap();
    let (succeeded, shown) = deploy_on_terminal(&cluster, &format!("# A comment\n{RULES}"), "n\n");
    assert!(succeeded && !shown.contains("[y/N]"), "{shown}");
    let (succeeded, shown) = deploy_on_terminal(&cluster, &fewer_columns(), "y\n");
    assert!(succeeded && shown.contains("[y/N]") && shown.contains("jobs.crew"), "{shown}");

    let (succeeded, shown) = deploy_on_terminal(&cluster, &rules_with_notices(), "n\n");
    assert!(!succeeded && shown.contains("Anyone with a token can get 3 more"), "{shown}");
    assert_eq!(active().await, fewer_columns());
    assert!(deploy_on_terminal(&cluster, &rules_with_notices(), "y\n").0);

    let (succeeded, shown) = deploy_on_terminal(&cluster, ONLY_NOTICES, "\n");
    assert!(!succeeded && shown.contains("[y/N]") && shown.contains("400"), "{shown}");
    assert_eq!(active().await, rules_with_notices());
    assert!(deploy_on_terminal(&cluster, ONLY_NOTICES, "y\n").0);
    assert_eq!(active().await, ONLY_NOTICES);
}

#[tokio::test]
async fn a_rollback_costs_an_offline_tablet_only_what_changed_in_postgres() {
    let (cluster, postgres) = start(3).await;
    let leader = cluster.leader().await.unwrap();
    let node = cluster.node((leader.index() + 1) % 3);
    assert_has(&refused(node, &["rollback"]).await, "no earlier sync config");
    let (mut offline, mut online) = (Device::new(&cluster), Device::new(&cluster));
    drop(offline.sync(node, &postgres).await);
    offline.tablet.take_counters();

    node.deploy(ONLY_NOTICES).await.unwrap();
    node.deploy(&fewer_columns()).await.unwrap();
    online.sync(node, &postgres).await;
    postgres.sql("UPDATE jobs SET title = 'edited' WHERE id = 2; DELETE FROM jobs WHERE id = 4").unwrap();
    leader.kill();
    let history =
        wait_for("a new leader", async || node.admin(&["config", "--history"]).await.ok()).await.unwrap();
    assert_eq!(history.matches("on standby until").count(), 2, "{history}");
    assert_eq!(node.admin(&["config", "2"]).await.unwrap(), ONLY_NOTICES);
    assert_has(&refused(node, &["rollback", "9"]).await, "sync config 9 is not in");

    assert_has(&node.admin(&["rollback", "1"]).await.unwrap(), "Sync config 4 is active");
    offline.sync(node, &postgres).await;
    assert_eq!((offline.tablet.counters().puts, offline.tablet.counters().removes), (1, 1));
    online.sync(node, &postgres).await;
    assert!(online.tablet.rows().eq(offline.tablet.rows()));

    node.admin(&["rollback"]).await.unwrap();
    assert_eq!(node.admin(&["config"]).await.unwrap(), fewer_columns());
}

#[tokio::test]
async fn a_standby_whose_column_goes_is_given_up_and_is_no_problem() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    device.sync(node, &postgres).await;
    node.deploy(ONLY_NOTICES).await.unwrap();
    postgres.sql("ALTER TABLE jobs DROP crew; UPDATE jobs SET title = 'later'").unwrap();
    let is_gone =
        async || (!node.admin(&["config", "--history"]).await.ok()?.contains("standby")).then_some(());
    wait_for("the standby to go", is_gone).await.unwrap();
    node.admin(&["verify"]).await.unwrap();

    postgres.sql("ALTER TABLE jobs ADD crew text").unwrap();
    node.admin(&["rollback"]).await.unwrap();
    device.sync(node, &postgres).await;
}

#[tokio::test]
async fn a_dry_run_says_who_gains_rows_and_columns() {
    let (cluster, postgres) = start(1).await;
    let node = cluster.node(0);
    postgres.sql("ALTER TABLE jobs ENABLE ROW LEVEL SECURITY").unwrap();
    let forgot_the_user = RULES.replace(" WHERE user_id = request.user_id()", "");
    let unseen = dry_run(node, &forgot_the_user).await;
    assert_eq!(
        unseen["gains"]["tables"],
        json!([{"table": "jobs", "rows": 400, "tablets": 0, "rows_for_anyone": 400}])
    );
    assert_has(
        &unseen["warnings"].to_string(),
        "every user can get all of public.jobs, whose row-level security",
    );
    let by_claim = dry_run(node, &RULES.replace("request.user_id()", "request.jwt() ->> 'email'")).await;
    assert_eq!(json!([by_claim["gives_access"], by_claim["gains"]["tables"]]), json!([true, []]));
    assert!(!by_claim["warnings"].to_string().contains("row-level"));

    Device::new(&cluster).sync(node, &postgres).await;
    let file = saved(&forgot_the_user);
    let said = node.admin(&["deploy", "--dry-run", file.path().to_str().unwrap()]).await.unwrap();
    assert_has(&said, "This gives users data that they do not have today");
    assert_has(&said, "Anyone with a token can get 400 more of the rows of jobs");
    assert_has(&said, r#""ada" (200)"#);
    for narrower in [RULES.into(), fewer_columns(), RULES.replace("bucket.crew", "bucket.crew AND id <= 100")]
    {
        assert_eq!(dry_run(node, &narrower).await["gives_access"], false, "{narrower}");
    }

    node.deploy(&fewer_columns()).await.unwrap();
    let wider = dry_run(node, RULES).await;
    assert_eq!(json!([wider["gives_access"], wider["gains"]["columns"]]), json!([true, ["jobs.crew"]]));
}

#[tokio::test]
async fn a_dry_run_calls_a_deploy_harmless_only_if_the_queries_prove_it() {
    let (cluster, postgres) = start(1).await;
    let node = cluster.node(0);
    // With no row and no tablet, there is nothing to count.
    postgres
        .sql(
            "CREATE TABLE staff (id int PRIMARY KEY, org int, name text, pay text, ssn text, _note text);
             CREATE TABLE roles (id int PRIMARY KEY, user_id text, org int, role text)",
        )
        .unwrap();
    let config = |edition: u32, queries: &[&str]| {
        let streams = queries.iter().enumerate().map(|(nth, query)| {
            let query = query
                .replace(
                    "ADMINS",
                    "org IN (SELECT org FROM roles WHERE user_id = auth.user_id() AND role = 'admin')",
                )
                .replace("MEMBERS", "org IN (SELECT org FROM roles WHERE user_id = auth.user_id())");
            format!("  s{nth}:\n    auto_subscribe: true\n    query: SELECT {query}\n")
        });
        format!("config: {{edition: {edition}}}\nstreams:\n{}", String::from_iter(streams))
    };
    let verdict = async |config: &str| {
        let preview = dry_run(node, config).await;
        json!([preview["gives_access"], preview["takes_rows_away"]])
    };
    let (for_hr, both) = (
        "* FROM staff WHERE auth.parameter('role') = 'hr'",
        ["id FROM roles WHERE ADMINS", "id FROM staff WHERE MEMBERS"],
    );
    // Each narrower config, and a wider one.
    let cases: [(&[&str], &[&str]); 6] = [
        (&["id, name FROM staff", for_hr], &["* FROM staff", for_hr]),
        (&["*, NULL AS pay FROM staff"], &["* FROM staff"]),
        (
            &["id, name FROM staff", "id, pay FROM staff WHERE ADMINS"],
            &["id, name, pay FROM staff", "id, pay FROM staff WHERE ADMINS"],
        ),
        (&[both[0], both[1], "* FROM staff WHERE ADMINS"], &[both[0], both[1], "* FROM staff WHERE MEMBERS"]),
        (&["*, NULL AS ssn FROM staff"], &["*, substring(ssn, 1, 3) AS ssn FROM staff"]),
        (&["id FROM staff WHERE ADMINS"], &["id FROM staff WHERE MEMBERS"]),
    ];
    for (narrower, wider) in cases.map(|(narrower, wider)| (config(3, narrower), config(3, wider))) {
        node.deploy(&narrower).await.unwrap();
        assert_eq!(verdict(&wider).await[0], true, "{wider}");
        assert_eq!(verdict(&format!("# A comment\n{narrower}")).await, json!([false, false]), "{narrower}");
        node.deploy(&wider).await.unwrap();
        assert_eq!(verdict(&narrower).await[1], true, "{narrower}");
    }
    assert_eq!(verdict(&config(3, &["id FROM staff WHERE ADMINS AND org > 1"])).await[0], false);

    node.deploy(&config(2, &["* FROM staff WHERE org > 1"])).await.unwrap();
    for wider in [config(3, &["* FROM staff WHERE org > 1"]), config(2, &["* FROM staff WHERE org > 0"])] {
        assert_eq!(verdict(&wider).await[0], true, "{wider}");
    }

    node.deploy(&config(3, &["*, NULL AS ssn FROM staff"])).await.unwrap();
    postgres.sql("ALTER TABLE staff RENAME ssn TO tax_id").unwrap();
    let is_seen = async || node.status().await.ok()?.to_string().contains("leaves out tax_id").then_some(());
    wait_for("the rename to be seen", is_seen).await.unwrap();
    assert_eq!(verdict(&config(3, &["id, name FROM staff"])).await[0], false);
    for wider in [config(3, &["* FROM staff"]), config(3, &["id, tax_id FROM staff"])] {
        assert_eq!(verdict(&wider).await[0], true, "{wider}");
    }
}

#[tokio::test]
async fn the_client_schema_has_the_columns_and_types_that_tablets_are_sent() {
    let (cluster, postgres) = start(1).await;
    let table = "CREATE TABLE meters (id uuid PRIMARY KEY, live bool, volts float8, cost numeric, photo bytea, at timestamptz)";
    postgres.sql(table).unwrap();
    let config = "\
config: {edition: 3}
streams:
  all:
    queries:
      - SELECT *, volts * 2 AS peak, length(photo) AS bytes FROM meters
      - SELECT id, id AS rank, 1 AS weight FROM notices AS \"items\"
      - SELECT id, crew AS rank, 0.5 AS weight FROM jobs AS \"items\" WHERE crew IN (SELECT crew FROM members)
";
    cluster.node(0).deploy(config).await.unwrap();
    let meters = json!([
        ["live", "integer"],
        ["volts", "real"],
        ["cost", "text"],
        ["at", "text"],
        ["peak", "real"],
        ["bytes", "integer"]
    ]);
    let expected = json!({"items": [["rank", "text"], ["weight", "real"]], "meters": meters});
    assert_eq!(json(cluster.node(0), &["generate", "schema"]).await["tables"], expected);
    let dart = cluster.node(0).admin(&["generate", "schema", "--output", "dart"]).await.unwrap();
    assert_has(&dart, "  Table('items', [\n    Column.text('rank'),\n    Column.real('weight'),\n  ]),\n");
}
