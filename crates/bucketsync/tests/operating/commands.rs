//! The admin commands, against a running cluster.

use std::process::Command;

use bucketsync_testkit::{Node, wait_for};
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn status_and_metrics_show_the_cluster_and_then_what_is_wrong_with_it() {
    let (mut postgres, archive) = (postgres(), tempfile::tempdir().unwrap());
    let url = format!("file://{}", archive.path().display());
    let cluster = builder(&postgres, 3).configure(|config| config["archive"]["url"] = url.into());
    let cluster = cluster.start().await.unwrap();
    let leader = cluster.leader().await.unwrap();
    let [node, other] = [1, 2].map(|step| cluster.node((leader.index() + step) % 3));
    let _stream = Device::new(&cluster).sync(node, &postgres).await;
    wait_for("a healthy status", async || {
        node.admin(&["status"]).await.ok().filter(|text| text.starts_with("Healthy"))
    })
    .await
    .unwrap();

    let status = json(node, &["status"]).await;
    assert_eq!(status["cluster"]["leader"], leader.peer_address().to_string());
    assert_eq!(status["nodes"].as_array().unwrap().len(), 3);
    assert_eq!(node.metric("bucketsync_tablets").await.unwrap(), 1.0);
    assert_eq!(
        node.metric("bucketsync_live_rows").await.unwrap(),
        403.0,
        "400 jobs, 2 lookup rows and the first branch of the history"
    );
    assert_eq!(node.metric("bucketsync_catch_up_seconds_count").await.unwrap(), 1.0);
    assert!(node.metric("process_resident_memory_bytes").await.unwrap() > 1e6);

    // Every metric that an example alert or the dashboard names is one that the leader exports.
    let alerts = concat!(
        include_str!("../../../../deploy/alerts.yaml"),
        include_str!("../../../../deploy/dashboard.json")
    );
    for name in alerts
        .split(|c: char| !c.is_alphanumeric() && c != '_')
        .filter(|word| word.starts_with("bucketsync_"))
    {
        let declared = format!("# TYPE {} ", name.trim_end_matches("_total").trim_end_matches("_bucket"));
        let exported = async || leader.get("/metrics").await.unwrap().contains(&declared).then_some(());
        // The source has a limit only if `max_slot_wal_keep_size` is set.
        if name != "bucketsync_source_safe_wal_bytes" {
            wait_for(name, exported).await.unwrap();
        }
    }

    other.kill();
    postgres.stop().unwrap();
    let stale = async || (node.metric("bucketsync_staleness_seconds").await.unwrap() > 3.0).then_some(());
    wait_for("staleness to grow", stale).await.unwrap();
    let text = node.admin(&["status"]).await.unwrap();
    assert_has(&text, &format!("{}: does not answer", other.peer_address()));
    assert_has(&text, "ingest has stopped");

    leader.kill();
    wait_for("the lone node to stop serving", async || (!node.is_ready().await).then_some(())).await.unwrap();
    assert_has(&refused(node, &["status"]).await, "not in touch with its cluster");
}

#[tokio::test]
async fn healthy_never_heads_a_stalled_source_or_a_missing_table() {
    let (cluster, mut postgres) = start(1).await;
    let node = cluster.node(0);
    let status_with = async |part| {
        wait_for(part, async || node.admin(&["status"]).await.ok().filter(|text| text.contains(part)))
            .await
            .unwrap()
    };
    status_with("Healthy").await;
    postgres.freeze().unwrap();
    let stalled = status_with("s behind the source").await;
    postgres.thaw().unwrap();
    assert!(stalled.starts_with("Problem"), "{stalled}");
    status_with("Healthy").await;

    postgres.sql("DROP TABLE jobs").unwrap();
    let missing = status_with("public.jobs does not exist").await;
    assert!(!missing.contains("Healthy"), "{missing}");
}

#[tokio::test]
async fn status_names_a_user_who_is_locked_out_of_any_node_until_the_user_is_served() {
    let (cluster, postgres) = start(3).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let lockout = async || {
        let status = json(cluster.node(1), &["status"]).await;
        let mut problems = status["problems"].as_array().unwrap().iter().filter_map(Value::as_str);
        problems.find(|problem| problem.contains("cannot sync")).map(str::to_owned)
    };
    let mut connection = device.connect(&node.url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    let mut sync = async || {
        let mut connection = device.connect(&node.url()).await?;
        device.complete(&mut connection).await
    };
    for is_connected in [true, false] {
        postgres.sql("INSERT INTO members SELECT 'ada', n FROM generate_series(1, 10000) n").unwrap();
        if !is_connected {
            wait_for("a refusal", async || sync().await.is_none().then_some(())).await.unwrap();
        }
        let problem = wait_for("a lockout", lockout).await.unwrap();
        assert_has(&problem, r#"user "ada" cannot sync: stream `by_crew`"#);

        postgres.sql("DELETE FROM members WHERE crew ~ '^[0-9]'").unwrap();
        wait_for("a checkpoint", &mut sync).await.unwrap();
        assert_eq!(lockout().await, None);
    }
}

#[tokio::test]
async fn verify_does_not_pass_a_definition_that_it_could_not_compare() {
    for migration in ["ALTER TABLE jobs DROP crew", "CREATE SCHEMA away; ALTER TABLE jobs SET SCHEMA away"] {
        let (cluster, postgres) = start(1).await;
        postgres.sql(migration).unwrap();
        crate::revocation::until_published(&cluster).await;
        assert_has(&refused(cluster.node(0), &["verify"]).await, "verification failed");
    }
}

#[tokio::test]
async fn a_user_who_asks_for_too_much_raises_only_a_warning() {
    let postgres = postgres();
    let rules = r#"config: {edition: 3}
streams: {picked: {auto_subscribe: true, query: "SELECT * FROM jobs WHERE crew IN connection.parameter('crews')"}}"#;
    let cluster =
        bucketsync_testkit::Cluster::builder(BINARY, &postgres, rules).voters(1).start().await.unwrap();
    let crews = Vec::from_iter((0..10_001).map(|it| it.to_string()));
    let request = serde_json::json!({"parameters": {"crews": crews}}).to_string();
    let (url, token) = (cluster.node(0).url().parse().unwrap(), cluster.token("ada"));
    let reported = async || {
        let _stream =
            bucketsync_client::Connection::open(&url, &token, request.as_bytes(), Default::default()).await;
        Some(json(cluster.node(0), &["status"]).await).filter(|it| it.to_string().contains("cannot sync"))
    };
    let status = wait_for("a report", reported).await.unwrap();
    assert_has(&status["warnings"].to_string(), "cannot sync");
    assert!(!status["problems"].to_string().contains("cannot sync"));
}

#[tokio::test]
async fn a_deploy_costs_tablets_only_the_new_rows_and_a_bad_one_changes_nothing() {
    let (cluster, postgres) = start(3).await;
    let follower = cluster.node((cluster.leader().await.unwrap().index() + 1) % 3);
    let mut device = Device::new(&cluster);
    device.sync(follower, &postgres).await;

    let error = follower.deploy(&RULES.replace("bucket.crew", "bucket.crow")).await.unwrap_err().to_string();
    assert_has(&error, "nothing was deployed");
    assert_has(&error, ".yaml:4:");
    let error = follower.deploy(&RULES.replace("jobs", "jbos")).await.unwrap_err().to_string();
    assert_has(&error, "line 4: public.jbos does not exist");
    assert_has(&follower.deploy(RULES).await.unwrap(), "Sync config 1 is active, and is the same");
    assert_has(&follower.deploy(&rules_with_notices()).await.unwrap(), "Sync config 2 is active.");
    device.sync(follower, &postgres).await;
    assert_eq!((device.titles("notices").len(), device.tablet.counters().puts), (3, ADAS_JOBS + 3));
}

#[tokio::test]
async fn a_deploy_that_adds_100_rows_beside_20_000_costs_a_tablet_100_ops() {
    let postgres = postgres();
    let rows = "TRUNCATE jobs, notices;
        INSERT INTO jobs SELECT n, 'north', 'job ' || n FROM generate_series(1, 20000) n;
        INSERT INTO notices SELECT n, 'notice ' || n FROM generate_series(1, 100) n";
    postgres.sql(rows).unwrap();
    let cluster = builder(&postgres, 1).start().await.unwrap();
    let node = cluster.node(0);
    let (mut online, mut offline) = (Device::new(&cluster), Device::new(&cluster));
    let mut connection = online.sync(node, &postgres).await;
    drop(offline.sync(node, &postgres).await);
    for device in [&mut online, &mut offline] {
        assert_eq!(device.tablet.take_counters().puts, 20_000);
    }

    node.deploy(&rules_with_notices()).await.unwrap();
    let follow = async {
        while online.titles("notices").is_empty() {
            online.complete(&mut connection).await.expect("the deploy ended the stream");
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), follow).await.unwrap();
    offline.sync(node, &postgres).await;

    let notices = (1..=100).map(|n| (n.to_string(), format!("notice {n}"))).collect();
    for device in [online, offline] {
        assert_eq!(device.tablet.counters().ops(), 100, "{:?}", device.tablet.counters());
        assert_eq!(device.titles("notices"), notices);
        assert_eq!(device.titles("jobs").len(), 20_000);
    }
}

#[tokio::test]
async fn explain_says_why_a_user_has_a_row_and_how_their_connections_ended() {
    let (cluster, postgres) = start(3).await;
    drop(Device::new(&cluster).sync(cluster.node(1), &postgres).await);
    let _open = Device::new(&cluster).sync(cluster.node(2), &postgres).await;
    let node = cluster.node(0);
    let about = |key| ["explain", "--user", "ada", "--table", "jobs", "--key", key];

    let one_has_ended = async || {
        Some(json(node, &about("2")).await).filter(|found| found["connections"][1]["ended"].is_string())
    };
    let found = wait_for("the closed stream to be noticed", one_has_ended).await.unwrap();
    let grant = &found["buckets"][0];
    assert_eq!(grant["bucket"], found["row"]["buckets"][0]["bucket"]);
    assert_eq!(
        [&grant["live_rows"], &grant["line"], &grant["stream"]],
        [&json!(ADAS_JOBS), &json!(3), &json!("by_crew")]
    );
    assert_eq!(grant["through"], json!([r#"["ada"] -> ["north"]"#]));
    let connections =
        [0, 1].map(|nth| [&found["connections"][nth]["node"], &found["connections"][nth]["ended"]]);
    let name = |index| json!(cluster.node(index).peer_address().to_string());
    assert_eq!(connections, [[&name(2), &Value::Null], [&name(1), &json!("client_left")]]);

    assert_has(&node.admin(&about("2")).await.unwrap(), "was sent a checkpoint after its last change");
    let denied = node.admin(&about("1")).await.unwrap();
    assert_has(&denied, "The user has none of the row's buckets");
    assert_has(&denied, "upload is stuck applies no new checkpoint, so it still shows the row");
    assert_has(&node.admin(&about("999")).await.unwrap(), "The row is in no bucket");
    assert_has(
        &refused(node, &["explain", "--table", "jobs; DROP TABLE jobs", "--key", "1"]).await,
        "DROP TABLE",
    );
    assert_has(
        &refused(node, &["explain", "--user", "ada", "--subscribe", "nope"]).await,
        "no stream `nope`",
    );
    assert_eq!(postgres.sql("SELECT count(*) FROM jobs").unwrap().trim(), "400");
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_passes_on_every_node_while_writes_land_and_fails_if_one_cannot_be_checked() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    wait_for_members(cluster.node(0), 4).await;
    let writer = Writer::start(&postgres).await;
    for node in cluster.nodes() {
        let verdict = json(node, &["verify"]).await;
        assert_eq!(
            (&verdict["source"]["rows_checked"], verdict["nodes"].as_array().unwrap().len()),
            (&json!(402), 4)
        );
    }
    assert!(writer.stop().await > 0);

    let leader = cluster.leader().await.unwrap();
    cluster.node((leader.index() + 1) % 3).kill();
    assert_has(&refused(leader, &["verify"]).await, "not verified");
}

#[tokio::test]
async fn verify_names_rows_that_changed_behind_the_streams_back_and_repairs_only_those() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    device.sync(node, &postgres).await;
    // Editing the catalog by hand hides changes from logical decoding, and leaves no trace in the table's shape.
    postgres
        .sql(
            "BEGIN;
             UPDATE pg_class SET relpersistence = 'u' WHERE relname = 'jobs';
             UPDATE jobs SET title = 'edited' WHERE id = 2;
             DELETE FROM jobs WHERE id = 4;
             INSERT INTO jobs VALUES (1000, 'north', 'new');
             UPDATE pg_class SET relpersistence = 'p' WHERE relname = 'jobs';
             COMMIT;",
        )
        .unwrap();

    let report = refused(node, &["verify"]).await;
    for (id, difference) in [("2", "has other data"), ("4", "should not be in"), ("1000", "missing from")] {
        let names_it = |line: &str| line.split_whitespace().nth(1) == Some(id) && line.contains(difference);
        assert!(report.lines().any(names_it), "{report}");
    }
    assert_has(&node.admin(&["verify", "--repair"]).await.unwrap(), "3 differed, and were repaired");
    assert_has(&node.admin(&["verify"]).await.unwrap(), "none differs");
    device.sync(node, &postgres).await;
    assert_eq!((device.tablet.counters().puts, device.tablet.counters().removes), (ADAS_JOBS + 2, 1));
}

#[tokio::test]
async fn compaction_can_be_paused_and_run_and_keeps_a_past_checksum_until_it_is_folded() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    node.admin(&["compact", "--pause"]).await.unwrap();
    assert_eq!(node.metric("bucketsync_compaction_paused").await.unwrap(), 1.0);
    device.sync(node, &postgres).await;
    let bucket = device.tablet.buckets().next().unwrap().0.to_owned();
    let then = device.tablet.checkpoint().unwrap().to_string();
    let checksum = async |at: &[&str]| node.admin(&[&["checksum", &bucket], at].concat()).await.unwrap();
    let original = checksum(&[]).await;

    postgres.sql(&"UPDATE jobs SET title = md5(title);".repeat(10)).unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
    let newest = checksum(&[]).await;
    assert_ne!(newest, original);
    let compacted = async || {
        node.admin(&["compact"]).await.unwrap();
        (node.metric("bucketsync_compaction_stripped_ops_total").await.unwrap() == 4000.0).then_some(())
    };
    wait_for("the tablets' streams to let compaction pass", compacted).await.unwrap();
    assert_eq!(checksum(&["--at", &then]).await, original);

    assert_eq!(json(node, &["compact", "--fold-all"]).await["ops_folded"], 4000);
    assert_eq!((checksum(&["--at", &then]).await, checksum(&[]).await), ("folded\n".into(), newest));
    device.sync(node, &postgres).await;
    assert_eq!(node.metric("bucketsync_tablet_resets_total").await.unwrap(), 1.0);
    assert_has(&refused(node, &["checksum", &bucket, "--at", "9999.1"]).await, "has not been published");
    node.admin(&["compact", "--resume"]).await.unwrap();
    assert_eq!(node.metric("bucketsync_compaction_paused").await.unwrap(), 0.0);
}

async fn wait_for_members(node: &Node, count: usize) {
    let all_known = async || (node.status().await.ok()?["nodes"].as_array()?.len() == count).then_some(());
    wait_for("every node to be listed", all_known).await.unwrap();
}

#[tokio::test]
async fn a_promoted_replica_can_carry_on_alone_after_the_other_voters_are_lost() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (promoted, mut device) = (cluster.node(3), Device::new(&cluster));
    let name = |index| cluster.node(index).peer_address().to_string();
    device.sync(promoted, &postgres).await;

    assert_has(&cluster.node(0).admin(&["voters", "add", &name(3)]).await.unwrap(), &name(3));
    let voters = json(cluster.node(1), &["voters", "remove", &name(0)]).await;
    assert!(
        voters.as_array().is_some_and(|voters| voters.len() == 3 && !voters.contains(&json!(name(0)))),
        "{voters}"
    );
    let can_vote = async || {
        ["follower", "leader"]
            .contains(&promoted.status().await.ok()?["cluster"]["role"].as_str()?)
            .then_some(())
    };
    wait_for("the new voter to catch up", can_vote).await.unwrap();
    assert_has(&refused(promoted, &["voters", "recover"]).await, "nothing to recover from");

    // The former voter goes on as a read replica, and one that dies without draining fails `verify`.
    let is_replica =
        async || (cluster.node(0).status().await.ok()?["cluster"]["role"] == "replica").then_some(());
    wait_for("the former voter to follow the log", is_replica).await.unwrap();
    cluster.node(0).wait_ready().await.unwrap();
    cluster.node(0).stop().await.unwrap();
    cluster.nodes()[1..3].iter().for_each(Node::kill);
    postgres.sql("UPDATE jobs SET title = 'after' WHERE id < 10; DELETE FROM jobs WHERE id = 10").unwrap();
    wait_for("recovery to be allowed", async || promoted.admin(&["voters", "recover"]).await.ok())
        .await
        .unwrap();
    promoted.wait_ready().await.unwrap();
    device.sync(promoted, &postgres).await;
    promoted.admin(&["verify"]).await.unwrap();
}

#[tokio::test]
async fn teardown_drops_our_slots_and_nobody_elses() {
    let postgres = postgres();
    postgres.sql("SELECT pg_create_logical_replication_slot('powersync_1_abcd', 'pgoutput')").unwrap();
    let slots = || postgres.sql("SELECT slot_name FROM pg_replication_slots").unwrap();

    let running = builder(&postgres, 1).start().await.unwrap();
    assert_has(&refused(running.node(0), &["teardown"]).await, "add --yes");
    assert_has(
        &running.node(0).admin(&["teardown", "--yes"]).await.unwrap(),
        "Dropped powersync_bucketsync_",
    );
    assert_eq!(slots().trim(), "powersync_1_abcd");
    // The leader looks for its record every second, and reads it at most three times before it would write it.
    postgres.sql("ALTER SYSTEM SET log_statement = 'all'; SELECT pg_reload_conf()").unwrap();
    let reads = || postgres.log().matches("SELECT encode(lo_get(oid), 'hex')").count();
    let owners = || recorded_owners(&postgres);
    let has_reviewed = async || (reads() > 6 || owners() != "0").then_some(());
    wait_for("the leader to miss its record", has_reviewed).await.unwrap();
    assert_eq!(owners(), "0");
    drop(running);

    let cluster = builder(&postgres, 1).start().await.unwrap();
    let offline = || {
        Command::new(BINARY).args(["teardown", "--yes", "-c"]).arg(cluster.config_path()).output().unwrap()
    };
    assert_has(&failure(offline()), "a running cluster reads from");
    assert_eq!(owners(), "1");
    cluster.node(0).stop().await.unwrap();
    wait_for("the slot to be let go", async || offline().status.success().then_some(())).await.unwrap();
    assert_eq!(owners(), "0");
    assert_eq!(slots().trim(), "powersync_1_abcd");
}
