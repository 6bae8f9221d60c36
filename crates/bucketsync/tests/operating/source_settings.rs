//! Changes of the slot prefix, and voters that read the source less well than the others.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_testkit::{Cluster, Node, Proxy, wait_for};

use crate::both_restored::await_refusal;
use crate::mongodb::offline;
use crate::sharding::{self, ALL_OLD, Watcher, connection, directory, shard};
use crate::support::*;
use crate::upgrade::copy;

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_prefix_that_every_voter_is_given_is_taken_up_unasked() {
    let postgres = postgres();
    let prefix = |it: &mut serde_json::Value| {
        it["replication"]["connections"][0]["slot_name_prefix"] = "first_".into()
    };
    let cluster = builder(&postgres, 3).configure(prefix).start().await.unwrap();
    let mut device = Device::new(&cluster);
    device.sync(cluster.node(0), &postgres).await;
    let config = std::fs::read_to_string(cluster.config_path()).unwrap();
    std::fs::write(cluster.config_path(), config.replace("first_", "second_")).unwrap();
    for node in cluster.nodes() {
        node.stop().await.unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
    }
    postgres.sql("UPDATE jobs SET title = 'later'").unwrap();
    device.sync(cluster.node(0), &postgres).await;
    let active = postgres.sql("SELECT slot_name FROM pg_replication_slots WHERE active AND NOT temporary");
    assert_has(&active.unwrap(), "second_");
}

/// Restores a node and its settings to just before a change of prefix, which a deploy had followed.
async fn assert_an_earlier_prefix_is_refused(is_torn_down: bool) {
    let (postgres, disk) = (postgres(), tempfile::tempdir().unwrap());
    let cluster = builder(&postgres, 1)
        .configure(|it| it["replication"]["connections"][0]["slot_name_prefix"] = "first_".into());
    let cluster = cluster.start().await.unwrap();
    let (node, config) = (cluster.node(0), std::fs::read_to_string(cluster.config_path()).unwrap());
    let set_prefix = |it| std::fs::write(cluster.config_path(), config.replace("first_", it)).unwrap();
    node.stop().await.unwrap();
    copy(&node.data_dir(), disk.path());
    set_prefix("second_");
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    node.deploy(&rules_with_notices()).await.unwrap();

    node.wipe().unwrap();
    set_prefix("first_");
    assert!(!is_torn_down || offline(&cluster, &["teardown", "--yes"]).status.success());
    copy(disk.path(), &node.data_dir());
    node.start().unwrap();
    await_refusal(node, "gone on under the `slot_name_prefix` 'second_'").await;
    set_prefix("second_");
    node.restart().unwrap();
    await_refusal(node, "sync config 2 was deployed").await;
    node.deploy(&rules_with_notices()).await.unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_and_settings_from_before_a_change_of_prefix_undo_no_deploy() {
    assert_an_earlier_prefix_is_refused(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_prefix_whose_slot_continues_the_disks_undoes_no_deploy() {
    assert_an_earlier_prefix_is_refused(false).await;
}

/// Starts the node again with an edited config, which the others do not see.
async fn restart_with(cluster: &Cluster, node: &Node, edit: impl FnOnce(&str) -> String) {
    let config = std::fs::read_to_string(cluster.config_path()).unwrap();
    let edited = edit(&config);
    assert_ne!(edited, config);
    node.stop().await.unwrap();
    std::fs::write(cluster.config_path(), edited).unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    std::fs::write(cluster.config_path(), config).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lead_goes_to_the_only_voter_that_can_log_in_to_postgres() {
    the_lead_goes_to_the_sound_voter_after("ALTER ROLE revoked NOLOGIN").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lead_goes_to_the_only_voter_that_lacks_no_grant() {
    the_lead_goes_to_the_sound_voter_after(
        "ALTER ROLE revoked NOSUPERUSER REPLICATION; REVOKE SELECT ON pg_replication_slots FROM PUBLIC",
    )
    .await;
}

async fn the_lead_goes_to_the_sound_voter_after(revocation: &str) {
    let (cluster, postgres) = start(3).await;
    postgres.sql("CREATE ROLE revoked LOGIN SUPERUSER").unwrap();
    for node in &cluster.nodes()[1..] {
        restart_with(&cluster, node, |config| config.replace("://postgres", "://revoked")).await;
    }
    let sound = cluster.node(0);
    while sound.is_leader().await {
        sound.stop().await.unwrap();
        sound.start().unwrap();
        sound.wait_ready().await.unwrap();
    }
    postgres.sql(revocation).unwrap();
    postgres.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'revoked'").unwrap();
    wait_for("the sound voter to lead", async || sound.is_leader().await.then_some(())).await.unwrap();
    postgres.sql("UPDATE jobs SET title = 'later'").unwrap();
    Device::new(&cluster).sync(cluster.node(1), &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lead_stays_while_postgres_is_down_for_every_voter() {
    let (cluster, mut postgres) = start(3).await;
    // Each reaches it at an address of its own.
    let mut proxies = Vec::new();
    for node in &cluster.nodes()[1..] {
        let proxy = Proxy::start(([127, 0, 0, 1], postgres.port()).into()).await.unwrap();
        let [old, new] = [postgres.port(), proxy.address().port()].map(|port| format!(":{port}/"));
        restart_with(&cluster, node, |config| config.replace(&old, &new)).await;
        proxies.push(proxy);
    }
    postgres.sql("UPDATE jobs SET title = 'later'").unwrap();
    Device::new(&cluster).sync(cluster.node(0), &postgres).await;
    let handovers = || cluster.nodes().iter().map(|it| it.log().matches("hands over").count()).sum::<usize>();
    let before = handovers();
    postgres.stop().unwrap();
    let is_stale =
        async || cluster.node(0).metric("bucketsync_staleness_seconds").await.is_ok_and(|it| it > 10.0);
    wait_for("a long outage", async || is_stale().await.then_some(())).await.unwrap();
    assert_eq!(handovers(), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_starved_of_processor_time_hands_over() {
    let (cluster, postgres) = start(3).await;
    let slow = cluster.leader().await.unwrap();
    let is_done = AtomicBool::new(false);
    let throttle = || {
        while !is_done.load(Relaxed) {
            slow.pause().unwrap();
            std::thread::sleep(Duration::from_millis(95));
            slow.resume().unwrap();
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    let write = || {
        while !is_done.load(Relaxed) {
            postgres.sql(&"BEGIN; UPDATE jobs SET title = random(); COMMIT;".repeat(20)).unwrap();
        }
    };
    let other = cluster.node((slow.index() + 1) % 3);
    let is_replaced = async || {
        let leader = other.status().await.ok()?["cluster"]["leader"].as_str()?.to_owned();
        (leader != slow.peer_address().to_string()).then_some(())
    };
    let replaced = tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            scope.spawn(throttle);
            scope.spawn(write);
            let replaced =
                tokio::runtime::Handle::current().block_on(wait_for("another leader", is_replaced));
            is_done.store(true, Relaxed);
            replaced
        })
    });
    replaced.unwrap();
    Device::new(&cluster).sync(other, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lead_goes_to_a_voter_that_reaches_a_shard_or_a_directory_which_the_leader_cannot() {
    for lost in 0..2 {
        let all = [directory(), shard(1)];
        all[lost].sql("CREATE ROLE revoked LOGIN SUPERUSER").unwrap();
        let connections = vec![connection("directory", &all[0], None), connection("s1", &all[1], None)];
        let cluster = sharding::start(3, sharding::RULES, &all[0], connections).await;
        let odd = cluster.node(0);
        restart_with(&cluster, odd, |config| {
            config.replace(&all[lost].url(), &all[lost].url().replace("://postgres", "://revoked"))
        })
        .await;
        while !odd.is_leader().await {
            let leader = sharding::replace_leader(&cluster).await;
            cluster.wait_ready().await.unwrap();
            Watcher::new(&cluster, "ada").reach(leader, &ALL_OLD[..2]).await;
        }
        let cut = "ALTER ROLE revoked NOLOGIN; SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'revoked'";
        all[lost].sql(cut).unwrap();
        wait_for("a handover", async || (!odd.is_leader().await).then_some(())).await.unwrap();
        all[1].sql("UPDATE jobs SET title = 'new'").unwrap();
        Watcher::new(&cluster, "ada").reach(odd, &[(1, "new"), (2, "new")]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publication_that_every_voter_is_given_for_a_shard_is_taken_up_unasked() {
    let (directory, s1) = (directory(), shard(1));
    let connections = vec![connection("directory", &directory, None), connection("s1", &s1, None)];
    let cluster = sharding::start(3, sharding::RULES, &directory, connections).await;
    s1.sql("CREATE PUBLICATION other FOR ALL TABLES").unwrap();
    let mut config: serde_json::Value =
        serde_json::from_slice(&std::fs::read(cluster.config_path()).unwrap()).unwrap();
    config["replication"]["connections"][1]["publication"] = "other".into();
    std::fs::write(cluster.config_path(), config.to_string()).unwrap();
    for (nth, node) in cluster.nodes().iter().enumerate() {
        node.stop().await.unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        if nth == 0 {
            sharding::await_report(node, "nodes disagree on the publication of connection `s1`").await;
        }
    }
    s1.sql("UPDATE jobs SET title = 'new'").unwrap();
    Watcher::new(&cluster, "ada").reach(cluster.node(0), &[(1, "new"), (2, "new")]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_why_the_shards_wait_for_a_directory_that_may_have_a_successor() {
    let (directory, s1) = (directory(), shard(1));
    let connections = vec![connection("directory", &directory, None), connection("s1", &s1, None)];
    let cluster = sharding::start(1, sharding::RULES, &directory, connections).await;
    let (node, fence) =
        (cluster.node(0), |it| format!("ALTER SYSTEM SET default_transaction_read_only = {it}"));
    let set_fence = |it| _ = [&*fence(it), "SELECT pg_reload_conf()"].map(|sql| directory.sql(sql).unwrap());
    set_fence("on");
    sharding::await_report(node, "write checkpoints are refused").await;
    s1.sql("UPDATE jobs SET title = 'new'").unwrap();
    sharding::await_report(node, "may not be its primary: Postgres has `default_transaction_read_only` on")
        .await;
    set_fence("off");
    Watcher::new(&cluster, "ada").reach(node, &[(1, "new"), (2, "new")]).await;
}
