//! The list of devices, revocations, and what the support desk may do.

use std::time::Duration;

use bucketsync_client::{Connection, Mode, Tablet, Transport};
use bucketsync_testkit::{Node, TokenSigner, wait_for};
use serde_json::{Value, json};

use crate::support::*;

fn tablet(token: String, client_id: &str) -> Device {
    let mut device = Device::with_token(token);
    device.tablet = Tablet::new(client_id, Mode::Full);
    device
}

/// Waits until the node lists what `is_expected`.
async fn listed(node: &Node, filter: &[&str], is_expected: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    let ask = async || {
        let text = node.admin(&[&["devices", "list", "--json"], filter].concat()).await.ok()?;
        let devices = serde_json::from_str::<Value>(&text).unwrap()["devices"].as_array().unwrap().clone();
        is_expected(&devices).then_some(devices)
    };
    wait_for("the list of devices", ask).await.unwrap()
}

/// The jobs that it has after its next connection.
async fn jobs_after_contact(device: &mut Device, node: &Node) -> (u64, Connection) {
    let mut connection = device.connect(&node.url()).await.expect("the node refused the tablet");
    device.complete(&mut connection).await.expect("the node ended the stream");
    (device.titles("jobs").len() as u64, connection)
}

async fn assert_ends_without_a_checkpoint(device: &mut Device, mut connection: Connection) {
    let outcome = tokio::time::timeout(Duration::from_secs(60), device.complete(&mut connection)).await;
    assert_eq!(outcome, Ok(None));
}

/// It is emptied, unless the revocation came in the middle of a step, which ends the stream.
async fn assert_gets_no_more_rows(device: &mut Device, mut connection: Connection) {
    let puts = device.tablet.counters().puts;
    let next = tokio::time::timeout(Duration::from_secs(60), device.complete(&mut connection)).await;
    assert!(next.unwrap().is_none() || device.tablet.rows().count() == 0, "a checkpoint left it its rows");
    assert_eq!(device.tablet.counters().puts, puts);
}

#[tokio::test]
async fn devices_are_counted_by_version_and_those_of_a_dead_node_are_away() {
    let postgres = postgres();
    let cluster = builder(&postgres, 1).replicas(1).start().await.unwrap();
    let (node, replica, mut streams) = (cluster.node(0), cluster.node(1), Vec::new());
    for (user, version, on) in
        [("a", "4.1", node), ("b", "4.2", node), ("c", "4.2", replica), ("d", "4.2", replica)]
    {
        let fields = json!({"app_metadata": {"version": version}});
        let request = Tablet::new(user, Mode::Full).connect_with(fields.as_object().unwrap());
        let (endpoint, token) = (on.url().parse().unwrap(), cluster.token(user));
        streams.push(Connection::open(&endpoint, &token, &request, Transport::default()).await.unwrap());
    }
    listed(node, &[], |all| all.len() == 4 && all.iter().all(|it| it["is_connected"] == true)).await;
    assert!(listed(node, &["--away", "0s"], |_| true).await.is_empty());

    replica.kill();
    let users = |all: Vec<Value>| Vec::from_iter(all.iter().map(|it| it["user_id"].clone()));
    assert_eq!(users(listed(node, &["--away", "0s"], |_| true).await), ["c", "d"]);
    assert_eq!(users(listed(node, &["--away", "0s", "--limit", "1"], |_| true).await), ["c"]);
    let text = node.admin(&["devices", "list", "--by", "version"]).await.unwrap();
    let rows = Vec::from_iter(text.lines().skip(1).map(|line| Vec::from_iter(line.split_whitespace())));
    assert_eq!(rows, [["4.2", "3", "1", "now"], ["4.1", "1", "1", "now"]], "{text}");
    assert_has(&node.admin(&["devices", "list", "--by", "model"]).await.unwrap(), "(none)");
}

#[tokio::test]
async fn the_list_outlives_the_node_that_served_a_device_and_each_voter_that_kept_it() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (replica, mut away) = (cluster.node(3), tablet(cluster.token("ada"), "away"));
    drop(away.sync(replica, &postgres).await);
    let fields = json!({"app_metadata": {"a": "4.2\u{1b}[2J", "build": 7, "long": "x".repeat(100_000)}});
    let request = Tablet::new("here\nforged", Mode::Full).connect_with(fields.as_object().unwrap());
    let (endpoint, token) = (cluster.node(0).url().parse().unwrap(), cluster.token("bo"));
    let here = Connection::open(&endpoint, &token, &request, Transport::default()).await.unwrap();

    let is_whole = |all: &[Value]| all.len() == 2 && all.iter().all(|it| it["last_checkpoint"].is_object());
    let all = listed(replica, &[], |all| is_whole(all) && all[0]["is_connected"] == false).await;
    assert_eq!((&all[0]["user_id"], &all[0]["client_id"]), (&json!("ada"), &json!("away")));
    assert_eq!((&all[1]["is_connected"], &all[1]["app_metadata"]["build"]), (&json!(true), &json!("7")));
    assert!(all[1]["app_metadata"].to_string().len() < 1024);
    assert_eq!(listed(replica, &["--away", "0s"], |_| true).await, all[..1]);
    assert!(listed(replica, &["--away", "1h"], |_| true).await.is_empty());
    assert_eq!(listed(replica, &["--user", "bo"], |_| true).await[0]["client_id"], "here\nforged");
    let text = replica.admin(&["devices", "list"]).await.unwrap();
    assert!(text.lines().count() == 3 && !text.contains('\u{1b}'), "{text}");
    assert_has(&replica.admin(&["devices", "list", "--limit", "1"]).await.unwrap(), "There are more");
    drop(here);

    replica.kill();
    for voter in &cluster.nodes()[..3] {
        voter.kill();
        voter.wipe().unwrap();
        voter.start().unwrap();
        voter.wait_ready().await.unwrap();
        wait_for("its list", async || voter.data_dir().join("devices/list").exists().then_some(()))
            .await
            .unwrap();
        assert_eq!(listed(voter, &[], is_whole).await[0], all[0]);
    }
}

#[tokio::test]
async fn an_erasure_takes_devices_out_of_every_voters_list() {
    let (cluster, postgres) = start(3).await;
    drop(Device::new(&cluster).sync(cluster.node(0), &postgres).await);
    drop(jobs_after_contact(&mut tablet(cluster.token("bo"), "b"), cluster.node(1)).await);
    listed(cluster.node(2), &["--away", "0s"], |all| all.len() == 2).await;
    cluster.node(0).admin(&["erase", "--id", "ADA"]).await.unwrap();
    for node in cluster.nodes() {
        node.restart().unwrap();
        node.wait_ready().await.unwrap();
        let left = listed(node, &[], |all| !all.is_empty()).await;
        assert!(left.len() == 1 && left[0]["user_id"] == "bo", "{left:?}");
    }
}

#[tokio::test]
async fn a_revoked_device_is_cut_off_and_emptied_on_every_node_until_that_is_undone() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (mut stolen, mut other) =
        (tablet(cluster.token("ada"), "stolen"), tablet(cluster.token("ada"), "other"));
    let (open, mut others) =
        (stolen.sync(cluster.node(3), &postgres).await, other.sync(cluster.node(3), &postgres).await);
    let revoke = ["devices", "revoke", "--user", "ada", "--client", "stolen"];
    assert_has(
        &cluster.node(1).admin(&[&revoke[..], &["--keep-tokens"]].concat()).await.unwrap(),
        "still works under another",
    );
    postgres.sql("UPDATE jobs SET title = 'after' WHERE id = 2").unwrap();
    assert_gets_no_more_rows(&mut stolen, open).await;
    other.complete(&mut others).await.unwrap();
    assert_eq!(other.titles("jobs")["2"], "after");

    cluster.nodes().iter().for_each(|node| node.restart().unwrap());
    cluster.wait_ready().await.unwrap();
    for node in cluster.nodes() {
        assert_eq!(jobs_after_contact(&mut stolen, node).await.0, 0);
    }
    let node = cluster.node(0);
    let is_told = |it: &Value| it["is_revoked"] == true && it["last_checkpoint"]["is_empty"] == true;
    listed(node, &[], |all| all.iter().any(is_told)).await;
    assert_has(&node.admin(&["devices", "revoked"]).await.unwrap(), "stolen");
    assert_has(&node.admin(&["explain", "--user", "ada"]).await.unwrap(), r#"Device "stolen" is revoked"#);

    assert_has(&refused(node, &["devices", "revoke", "--user", "ada", "--undo"]).await, "no such revocation");
    let (_, open) = jobs_after_contact(&mut stolen, node).await;
    node.admin(&[&revoke[..], &["--undo"]].concat()).await.unwrap();
    assert_ends_without_a_checkpoint(&mut stolen, open).await;
    assert_ne!(json(node, &["explain", "--user", "ada"]).await["buckets"].as_array().unwrap().len(), 0);
    stolen.sync(cluster.node(2), &postgres).await;
}

#[tokio::test]
async fn a_stolen_token_is_refused_under_any_id_and_a_new_one_is_not() {
    let (cluster, postgres) = start(1).await;
    // The issuer's clock is as far ahead as it may be.
    let issue = || {
        let mut claims = TokenSigner::claims("ada", Duration::from_secs(600));
        claims["iat"] = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 30).into();
        cluster.signer().sign(&claims)
    };
    let (node, old) = (cluster.node(0), issue());
    let (mut stolen, mut renamed) = (tablet(old.clone(), "stolen"), tablet(old, "renamed"));
    stolen.sync(node, &postgres).await;
    let open = renamed.sync(node, &postgres).await;
    json(node, &["devices", "revoke", "--user", "ada", "--client", "stolen"]).await;
    assert_ends_without_a_checkpoint(&mut renamed, open).await;
    assert!(renamed.connect(&node.url()).await.is_none());
    assert_eq!(jobs_after_contact(&mut stolen, node).await.0, 0);

    tokio::time::sleep(Duration::from_millis(1100)).await;
    tablet(issue(), "renamed").sync(node, &postgres).await;
}

#[tokio::test]
async fn a_user_can_be_revoked_while_the_source_is_away() {
    let (cluster, mut postgres) = start(3).await;
    let mut device = Device::new(&cluster);
    let open = device.sync(cluster.node(2), &postgres).await;
    postgres.stop().unwrap();
    assert_has(
        &cluster.node(0).admin(&["devices", "revoke", "--user", "ada"]).await.unwrap(),
        "not the source",
    );
    assert_gets_no_more_rows(&mut device, open).await;
    assert_eq!(jobs_after_contact(&mut device, cluster.node(1)).await.0, 0);
    assert_eq!(jobs_after_contact(&mut tablet(cluster.token("bo"), "b"), cluster.node(1)).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn orders_outlive_a_restore_of_the_source_and_then_the_loss_of_every_disk() {
    let (cluster, mut lost) = start(1).await;
    let (node, mut ada, mut bo) = (cluster.node(0), Device::new(&cluster), tablet(cluster.token("bo"), "b"));
    ada.sync(node, &lost).await;
    node.admin(&["devices", "revoke", "--user", "bo"]).await.unwrap();
    let mut postgres = lost.snapshot().unwrap();
    node.admin(&["devices", "revoke", "--user", "bo", "--undo"]).await.unwrap();
    assert!(json(node, &["devices", "revoke", "--user", "ada"]).await["unrecorded_because"].is_null());

    postgres.take_address_of(lost).unwrap();
    let line = "encode(lo_get(oid), 'escape')";
    let records = format!("SELECT count(*) FROM pg_largeobject_metadata WHERE {line} LIKE '%\"ada\"%'");
    wait_for("the record", async || postgres.sql(&records).ok().filter(|count| count != "0")).await.unwrap();
    node.kill();
    node.wipe().unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    assert_eq!(
        [jobs_after_contact(&mut ada, node).await.0, jobs_after_contact(&mut bo, node).await.0],
        [0, 200]
    );
}

#[tokio::test]
async fn a_support_token_explains_and_lists_but_changes_nothing_and_a_read_only_one_does_neither() {
    let postgres = postgres();
    let tokens = |config: &mut Value| {
        (config["api"]["support_tokens"], config["api"]["read_only_tokens"]) =
            (json!(["the-support-token"]), json!(["a-read-only-token"]));
    };
    let cluster = builder(&postgres, 1).configure(tokens).start().await.unwrap();
    let (url, rules) = (cluster.node(0).url(), cluster.sync_config_path());
    listed(cluster.node(0), &[], |_| true).await;
    for args in [&["explain", "--user", "ada"][..], &["devices", "list"], &["devices", "revoked"]] {
        assert!(command(&url, "the-support-token", args).status.success(), "{args:?}");
        assert_has(&failure(command(&url, "a-read-only-token", args)), "this token is read-only");
    }
    assert!(command(&url, "the-support-token", &["status"]).status.success());
    for args in [
        &["devices", "revoke", "--user", "ada"][..],
        &["deploy", rules.to_str().unwrap()],
        &["deploy", "--dry-run", rules.to_str().unwrap()],
        &["verify"],
        &["erase"],
        &["drain"],
        &["teardown", "--yes"],
    ] {
        assert_has(&failure(command(&url, "the-support-token", args)), "this is a support token");
    }
}

#[tokio::test]
async fn each_streams_ops_are_counted_also_where_tablets_share_lines() {
    const TABLETS: usize = 6;
    let postgres = postgres();
    let cluster = bucketsync_testkit::Cluster::builder(BINARY, &postgres, &rules_with_notices());
    let cluster = cluster.voters(1).start().await.unwrap();
    let (node, mut open) = (cluster.node(0), Vec::new());
    for number in 0..TABLETS {
        let mut device = tablet(cluster.token("ada"), &number.to_string());
        let connection = device.sync(node, &postgres).await;
        open.push((device, connection));
    }
    let metric = async |name: &str, stream: &str| {
        node.metric(&format!(r#"bucketsync_stream_sent_{name}_total{{stream="{stream}"}}"#)).await.unwrap()
            as usize
    };
    let before = [metric("ops", "by_crew").await, metric("ops", "everyone").await];
    assert!((TABLETS * 200..=TABLETS * 201).contains(&before[0]), "{before:?}");
    assert!(metric("bytes", "by_crew").await > before[0] * "confidential".len());

    postgres.sql("INSERT INTO notices VALUES (4, 'four'), (5, 'five')").unwrap();
    for (device, connection) in &mut open {
        while device.titles("notices").len() < 5 {
            device.complete(connection).await.unwrap();
        }
    }
    assert_eq!(
        [metric("ops", "by_crew").await, metric("ops", "everyone").await],
        [before[0], before[1] + TABLETS * 2]
    );
}

#[tokio::test]
async fn a_replica_that_fails_is_missed_by_every_report_and_one_that_is_stopped_is_only_named() {
    let postgres = postgres();
    let cluster = builder(&postgres, 1).replicas(1).start().await.unwrap();
    let (voter, replica) = (cluster.node(0), cluster.node(1));
    let name = replica.status().await.unwrap()["cluster"]["name"].as_str().unwrap().to_owned();
    let is_missed = async || {
        voter.status().await.unwrap()["problems"].to_string().contains(&format!("{name}: does not answer"))
    };
    let _open = Device::new(&cluster).sync(replica, &postgres).await;
    listed(voter, &[], |all| all.iter().any(|it| it["is_connected"] == true)).await;

    replica.kill();
    assert!(is_missed().await);
    assert_eq!(listed(voter, &[], |_| true).await[0]["is_connected"], false);
    assert_has(&refused(voter, &["verify"]).await, "verification failed");
    assert_eq!(json(voter, &["devices", "revoke", "--user", "bo"]).await["unconfirmed"], json!([name]));

    replica.start().unwrap();
    replica.wait_ready().await.unwrap();
    replica.stop().await.unwrap();
    assert!(!is_missed().await);
    assert_eq!(json(voter, &["verify"]).await["away"], json!([name]));
    assert_eq!(json(voter, &["devices", "revoke", "--user", "cy"]).await["unconfirmed"], json!([name]));
}

#[tokio::test]
async fn a_revocation_is_logged_without_waiting_for_a_hung_voter() {
    let (cluster, _postgres) = start(3).await;
    let leader = cluster.leader().await.unwrap();
    cluster.node((leader.index() + 1) % 3).pause().unwrap();
    // A busy machine may delay one order. A wait for that voter would delay each, by 3 s.
    let is_prompt = async || {
        let given = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let reply = leader.admin(&["devices", "revoke", "--json", "--user", "ada"]).await.ok()?;
        let logged = serde_json::from_str::<Value>(&reply).unwrap()["order"]["unix_ms"].as_u64().unwrap();
        (logged < given + 2000).then_some(())
    };
    wait_for("an order that is logged within 2 s", is_prompt).await.unwrap();
}

#[tokio::test]
async fn a_replica_that_is_stopped_while_a_voter_is_paused_is_not_missed() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let leader = cluster.leader().await.unwrap();
    let (follower, replica) = (cluster.node((leader.index() + 1) % 3), cluster.node(3));
    Device::new(&cluster).sync(replica, &postgres).await;
    follower.pause().unwrap();
    // Its connections must break, or the goodbye would wait for it in one of them.
    tokio::time::sleep(Duration::from_secs(12)).await;
    replica.stop().await.unwrap();
    follower.resume().unwrap();
    let is_healthy = async || (follower.status().await.ok()?["problems"] == json!([])).then_some(());
    wait_for("no problem", is_healthy).await.unwrap();
}

#[tokio::test]
async fn a_paused_replica_is_a_problem_until_it_answers_again() {
    let postgres = postgres();
    let cluster = builder(&postgres, 1).replicas(1).start().await.unwrap();
    let (voter, replica) = (cluster.node(0), cluster.node(1));
    let name = replica.status().await.unwrap()["cluster"]["name"].as_str().unwrap().to_owned();
    let is_missed = async || {
        voter.status().await.unwrap()["problems"].to_string().contains(&format!("{name}: does not answer"))
    };
    Device::new(&cluster).sync(replica, &postgres).await;
    listed(voter, &[], |all| !all.is_empty()).await;
    replica.pause().unwrap();
    // Long enough for the voter to cease to count it as a member.
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert!(is_missed().await);
    replica.resume().unwrap();
    wait_for("its answer", async || (!is_missed().await).then_some(())).await.unwrap();
}
