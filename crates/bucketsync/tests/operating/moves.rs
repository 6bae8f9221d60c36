//! The runbooks in `docs/failover.md`: Postgres fails over, is upgraded, or moves.

use std::process::Command;

use bucketsync_client::{Event, Transport};
use bucketsync_testkit::{Cluster, Node, Postgres, Proxy, wait_for};
use serde_json::Value;

use crate::support::*;

const EDIT: &str = "UPDATE jobs SET title = md5(title) WHERE id = 2";

fn postgres_of(version: u32) -> Postgres {
    let postgres = Postgres::builder().version(version).start().unwrap();
    postgres.sql(SCHEMA).unwrap();
    postgres
}

async fn counter(node: &Node, name: &str) -> u64 {
    node.status().await.unwrap()["source"]["counters"][name].as_u64().unwrap()
}

async fn await_problem(node: &Node, part: &str) -> String {
    let find = async || {
        let status = node.status().await.ok()?;
        let mut problems = status["problems"].as_array()?.iter().filter_map(Value::as_str);
        problems.find(|problem| problem.contains(part)).map(str::to_owned)
    };
    wait_for(part, find).await.unwrap()
}

/// For nodes that start from now on.
fn repoint(cluster: &Cluster, old: &Postgres, new: &Postgres) {
    let config = std::fs::read_to_string(cluster.config_path()).unwrap();
    std::fs::write(cluster.config_path(), config.replace(&old.url(), &new.url())).unwrap();
}

async fn restart(node: &Node) {
    node.stop().await.unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
}

/// The tablet gets an edit, and downloads none of its rows again.
async fn assert_goes_on(device: &mut Device, node: &Node, postgres: &Postgres) {
    device.tablet.take_counters();
    postgres.sql(EDIT).unwrap();
    device.sync(node, postgres).await;
    let counters = device.tablet.counters();
    assert_eq!((counters.puts, counters.removes, counters.clears), (1, 0, 0));
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_to_another_server_shows_in_status_and_waits_for_adopt() {
    let (cluster, old) = start(3).await;
    let (mut device, node, new) = (Device::new(&cluster), cluster.node(0), postgres());
    device.sync(node, &old).await;
    assert_has(&refused(node, &["adopt", "--yes"]).await, "none to adopt");

    repoint(&cluster, &old, &new);
    let follower = cluster.node((cluster.leader().await.unwrap().index() + 1) % 3);
    restart(follower).await;
    let problem = await_problem(follower, "nodes disagree on the source").await;
    assert_has(&problem, &format!("\"{}/postgres\" on {}", new.address(), follower.peer_address()));

    for node in cluster.nodes() {
        restart(node).await;
    }
    await_problem(node, "is not the database that tablets are synced from").await;
    assert_eq!(new.sql("SELECT count(*) FROM pg_replication_slots").unwrap(), "0");
    assert_has(&refused(node, &["adopt"]).await, "--yes");
    assert_has(&node.admin(&["adopt", "--yes"]).await.unwrap(), &new.address().to_string());
    assert_goes_on(&mut device, node, &new).await;
    assert_eq!(node.status().await.unwrap()["problems"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_one_voter_that_names_another_database_hands_over_the_lead() {
    let (cluster, source) = start(3).await;
    let (mut device, other, odd) = (Device::new(&cluster), postgres(), cluster.node(0));
    repoint(&cluster, &source, &other);
    restart(odd).await;
    repoint(&cluster, &other, &source);
    // A handover would always choose the same voter, whereas either may win an election.
    let has_led = async || {
        let leader = cluster.leader().await.unwrap();
        if odd.log().contains("is not the database") {
            return Some(());
        } else if leader.index() != odd.index() {
            leader.kill();
            cluster.leader().await.unwrap();
            leader.start().unwrap();
            leader.wait_ready().await.unwrap();
        }
        None
    };
    wait_for("the odd voter to lead", has_led).await.unwrap();
    source.sql(EDIT).unwrap();
    device.sync(odd, &source).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_that_lists_both_servers_moves_without_a_restart() {
    let (mut old, new) = (postgres(), postgres());
    let uri = format!("postgresql://postgres@{},{}/postgres", old.address(), new.address());
    let builder = builder(&old, 1).configure(|it| it["replication"]["connections"][0]["uri"] = uri.into());
    let cluster = builder.start().await.unwrap();
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    device.sync(node, &old).await;
    old.stop().unwrap();
    await_problem(node, "is not the database that tablets are synced from").await;
    node.admin(&["adopt", "--yes"]).await.unwrap();
    assert_goes_on(&mut device, node, &new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_connection_leaves_an_old_primary_that_runs_on() {
    for is_listed in [false, true] {
        let old = postgres();
        let (new, address) = (old.standby().unwrap(), Proxy::start(old.address()).await.unwrap());
        let hosts = if is_listed {
            format!("{},{}", old.address(), new.address())
        } else {
            address.address().to_string()
        };
        let uri = format!("postgresql://postgres@{hosts}/postgres");
        let builder =
            builder(&old, 3).configure(|it| it["replication"]["connections"][0]["uri"] = uri.into());
        let cluster = builder.start().await.unwrap();
        let (mut device, node) = (Device::new(&cluster), cluster.node(0));
        device.sync(node, &old).await;
        new.promote().unwrap();
        address.retarget(new.address());
        assert_goes_on(&mut device, node, &new).await;

        // The cluster's witness has a connection of its own, by which it records changes of voters.
        let lasting = "SELECT count(*) FROM pg_stat_activity WHERE application_name ^@ 'bucketsync' AND application_name <> 'bucketsync check'";
        wait_for("the old primary to be left", async || (old.sql(lasting).unwrap() == "0").then_some(()))
            .await
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_keeps_a_row_that_a_failover_has_lost_until_an_operator_adopts_the_standby() {
    let (cluster, mut old) = start(3).await;
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    let mut new = old.standby().unwrap();
    new.promote().unwrap();
    old.sql("UPDATE jobs SET title = 'published' WHERE id = 2").unwrap();
    device.sync(node, &old).await;
    let published = device.titles("jobs");
    old.crash().unwrap();
    new.take_address_of(old).unwrap();

    let problem = await_problem(node, "lacks commits that have been read and published").await;
    assert_has(&problem, "run `bucketsync adopt --yes`");
    for node in cluster.nodes() {
        for device in [&mut device, &mut Device::new(&cluster)] {
            let mut connection = device.connect(&node.url()).await.unwrap();
            device.complete(&mut connection).await.unwrap();
            assert_eq!(device.titles("jobs"), published);
        }
    }
    node.admin(&["adopt", "--yes"]).await.unwrap();
    device.sync(node, &new).await;
    assert_ne!(device.titles("jobs"), published);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_promoted_standby_at_another_address_is_followed_unasked() {
    let (cluster, mut old) = start(3).await;
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    device.sync(node, &old).await;
    let new = old.standby().unwrap();
    old.stop().unwrap();
    new.promote().unwrap();
    repoint(&cluster, &old, &new);
    for node in cluster.nodes() {
        restart(node).await;
    }
    assert_goes_on(&mut device, node, &new).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "run by `scripts/test versions`"]
async fn pg_upgrade_from_postgres_14_is_followed_unasked_and_costs_tablets_nothing() {
    let mut postgres = postgres_of(14);
    let cluster = builder(&postgres, 1).start().await.unwrap();
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    device.sync(node, &postgres).await;
    postgres.upgrade(18).unwrap();
    assert_goes_on(&mut device, node, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "run by `scripts/test versions`"]
async fn a_standby_of_postgres_18_keeps_our_slot_so_that_a_failover_copies_nothing() {
    let mut primary = postgres_of(18);
    primary.sql("SELECT pg_create_physical_replication_slot('standby', true)").unwrap();
    let mut standby = primary
        .standby_with(&[
            ("primary_slot_name", "standby"),
            ("hot_standby_feedback", "on"),
            ("sync_replication_slots", "on"),
        ])
        .unwrap();
    primary.sql("ALTER SYSTEM SET synchronized_standby_slots = standby; SELECT pg_reload_conf()").unwrap();
    let cluster = builder(&primary, 1).start().await.unwrap();
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    let is_kept = async || {
        primary.sql(&format!("{EDIT}; SELECT pg_log_standby_snapshot()")).unwrap();
        let kept = standby.sql("SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary");
        (kept.unwrap() == "1").then_some(())
    };
    wait_for("the standby to keep the slot", is_kept).await.unwrap();
    device.sync(node, &primary).await;
    let copied = counter(node, "rows_copied").await;

    primary.crash().unwrap();
    standby.promote().unwrap();
    standby.take_address_of(primary).unwrap();
    standby.sql(EDIT).unwrap();
    device.sync(node, &standby).await;
    assert_eq!(counter(node, "rows_copied").await, copied);
    assert_goes_on(&mut device, node, &standby).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_on_a_copy_of_another_ones_database_does_not_join_it_although_they_share_a_secret() {
    let sharing =
        |postgres: &Postgres| builder(postgres, 3).env("BUCKETSYNC_CLUSTER_SECRET", "the same everywhere");
    let mut source = postgres();
    let production = sharing(&source).start().await.unwrap();
    let (mut snapshot, promoted) = (source.snapshot().unwrap(), source.standby().unwrap());
    snapshot.restart().unwrap();
    promoted.promote().unwrap();

    for copy in [snapshot, promoted] {
        copy.sql("UPDATE jobs SET title = 'scrubbed'").unwrap();
        let staging = sharing(&copy).build().unwrap();
        staging.nodes().iter().for_each(|node| node.start().unwrap());
        await_problem(staging.node(0), "this is a copy of its database").await;
        staging.node(0).admin(&["voters", "recover"]).await.unwrap();
        staging.wait_ready().await.unwrap();
        Device::new(&staging).sync(staging.node(1), &copy).await;
    }
    Device::new(&production).sync(production.node(0), &source).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_loses_a_tablets_record_does_not_take_its_write_checkpoint_back() {
    let (cluster, source) = start(1).await;
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    let backup = node.data_dir().with_extension("backup");
    device.sync(node, &source).await;
    node.stop().await.unwrap();
    assert!(Command::new("cp").arg("-a").args([&node.data_dir(), &backup]).status().unwrap().success());
    // Those that it carries, up to the first that is there.
    let mut write_checkpoints = async || {
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        let (mut connection, mut carried) = (device.connect(&node.url()).await.unwrap(), Vec::new());
        while carried.last().is_none_or(Option::is_none) {
            let line = connection.next_line().await.unwrap().unwrap();
            if let Event::Complete(it) = device.tablet.receive(Transport::default().format(), line).unwrap() {
                carried.push(it.write_checkpoint);
            }
        }
        carried
    };
    let before = write_checkpoints().await.pop();
    node.stop().await.unwrap();
    node.wipe().unwrap();
    std::fs::rename(&backup, node.data_dir()).unwrap();
    assert!(write_checkpoints().await.first() > before.as_ref());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_to_before_the_nodes_last_started_empty_costs_tablets_only_the_differences() {
    let (cluster, mut source) = start(3).await;
    let mut backup = source.snapshot().unwrap();
    cluster.nodes().iter().for_each(|node| node.kill());
    for node in cluster.nodes() {
        node.wipe().unwrap();
        node.start().unwrap();
    }
    cluster.wait_ready().await.unwrap();
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    device.sync(node, &source).await;

    source.stop().unwrap();
    backup.take_address_of(source).unwrap();
    // The nodes copied the tables after the backup, and cannot know that no row changed in between.
    await_problem(node, "lacks commits that have been read and published").await;
    node.admin(&["adopt", "--yes"]).await.unwrap();
    assert_goes_on(&mut device, node, &backup).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_server_that_holds_the_record_of_a_rehearsal_can_be_adopted() {
    let (cluster, old) = start(3).await;
    let (mut device, node) = (Device::new(&cluster), cluster.node(0));
    device.sync(node, &old).await;
    let (rehearsal, new) = start(1).await;
    rehearsal.node(0).stop().await.unwrap();

    repoint(&cluster, &old, &new);
    for node in cluster.nodes() {
        restart(node).await;
    }
    await_problem(node, "is not the database that tablets are synced from").await;
    node.admin(&["adopt", "--yes"]).await.unwrap();
    assert_goes_on(&mut device, node, &new).await;
}
