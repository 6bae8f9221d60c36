//! A write checkpoint is not taken back when the cluster loses its record of it.

use std::fs;
use std::time::Duration;

use bucketsync_client::{Connection, Transport};
use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::support::*;
use crate::upgrade::copy;

pub async fn choose(cluster: &Cluster, number: u64) -> u64 {
    try_choose(cluster, "ada", number).await.unwrap()
}

async fn post_choice(cluster: &Cluster, user: &str, client_id: &str, number: u64) -> reqwest::Response {
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let request = reqwest::Client::new().post(format!("{}/sync/checkpoint-request", cluster.node(0).url()));
    let body = json!({"client_id": client_id, "checkpoint_request_id": number}).to_string();
    request.bearer_auth(cluster.token(user)).body(body).send().await.unwrap()
}

pub async fn try_choose(cluster: &Cluster, user: &str, number: u64) -> Option<u64> {
    let reply = post_choice(cluster, user, "tablet-1", number).await.text().await.unwrap();
    serde_json::from_str::<Value>(&reply).unwrap()["data"]["checkpoint_request_id"].as_str()?.parse().ok()
}

#[tokio::test]
async fn while_the_source_is_away_a_request_is_answered_only_if_it_asks_for_nothing_new() {
    let (cluster, mut postgres) = start(1).await;
    assert_eq!(choose(&cluster, 5).await, 5);
    postgres.stop().unwrap();
    for (user, number, answer) in
        [("ada", 5, Some(5)), ("ada", 1, Some(5)), ("ada", 6, None), ("bo", 1, Some(1)), ("bo", 2, None)]
    {
        assert_eq!(try_choose(&cluster, user, number).await, answer, "{user} {number}");
    }
}

#[tokio::test]
async fn a_number_that_was_refused_while_the_source_is_away_is_answered_at_a_later_connect_and_then_recorded()
{
    let (cluster, mut postgres) = start(1).await;
    assert_eq!(choose(&cluster, 5).await, 5);
    postgres.stop().unwrap();
    assert_eq!(try_choose(&cluster, "ada", 6).await, None);
    assert_eq!(wait_for("an answer", async || try_choose(&cluster, "ada", 6).await).await.unwrap(), 6);
    let carried = async || first_carried(&cluster, br#"{"client_id": "tablet-1"}"#).await;
    assert_eq!(carried().await, Some(5));
    postgres.restart().unwrap();
    wait_for("the number", async || carried().await.filter(|&number| number == 6)).await.unwrap();
}

/// Any rise of the floor would pass the answer, with or without this client's write.
#[tokio::test]
async fn a_refused_number_is_not_answered_while_its_client_carries_the_floor() {
    let (cluster, mut postgres) = start(1).await;
    assert_eq!(choose(&cluster, 5).await, 5);
    let url = format!("{}/write-checkpoint2.json?client_id=tablet-1", cluster.node(0).url());
    let assigned = reqwest::Client::new().get(url).bearer_auth(cluster.token("bo")).send().await.unwrap();
    assert!(assigned.status().is_success());
    postgres.stop().unwrap();
    assert_eq!(try_choose(&cluster, "bo", 6).await, None);
    assert_eq!(try_choose(&cluster, "ada", 6).await, None);
    wait_for("an answer to the other user", async || try_choose(&cluster, "ada", 6).await).await.unwrap();
    assert_eq!(try_choose(&cluster, "bo", 6).await, None);
}

#[tokio::test]
async fn a_user_who_once_chose_numbers_reaches_the_one_that_the_devices_last_user_awaited() {
    let (cluster, _postgres) = start(1).await;
    choose(&cluster, 1).await;
    let url = cluster.node(0).url();
    let ask = reqwest::Client::new().get(format!("{url}/write-checkpoint2.json?client_id=tablet-1"));
    let reply: Value = serde_json::from_str(
        &ask.bearer_auth(cluster.token("bo")).send().await.unwrap().text().await.unwrap(),
    )
    .unwrap();
    let number = |holder: &Value| holder["write_checkpoint"].as_str()?.parse::<u64>().ok();
    let awaited = number(&reply["data"]).unwrap();

    let request = br#"{"client_id": "tablet-1"}"#;
    let mut connection =
        Connection::open(&url.parse().unwrap(), &cluster.token("ada"), request, Transport::default())
            .await
            .unwrap();
    let reached = async {
        loop {
            let line: Value = serde_json::from_slice(connection.next_line().await.unwrap().unwrap()).unwrap();
            if number(&line["checkpoint_diff"]) >= Some(awaited) {
                break;
            }
        }
    };
    timeout(Duration::from_secs(120), reached).await.unwrap();
}

/// The number in the first checkpoint that answers this request.
async fn first_carried(cluster: &Cluster, request: &[u8]) -> Option<u64> {
    let (url, token) = (cluster.node(0).url().parse().unwrap(), cluster.token("ada"));
    let mut connection = Connection::open(&url, &token, request, Transport::default()).await.unwrap();
    loop {
        let line: Value = serde_json::from_slice(connection.next_line().await.unwrap().unwrap()).unwrap();
        if let Some(checkpoint) = line.get("checkpoint") {
            return checkpoint["write_checkpoint"].as_str().map(|number| number.parse().unwrap());
        }
    }
}

async fn restart(node: &Node, meanwhile: impl FnOnce()) {
    node.kill();
    meanwhile();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chosen_number_outlasts_the_loss_of_the_disks() {
    for is_restored in [true, false] {
        let ((cluster, postgres), backup) = (start(1).await, tempfile::tempdir().unwrap());
        let (node, mut device) = (cluster.node(0), Device::new(&cluster));
        choose(&cluster, 1).await;
        restart(node, || copy(&node.data_dir(), backup.path())).await;
        assert_eq!(choose(&cluster, 5).await, 5);
        device.sync(node, &postgres).await;
        restart(node, || {
            fs::remove_dir_all(node.data_dir()).unwrap();
            if is_restored {
                copy(backup.path(), &node.data_dir());
            }
        })
        .await;
        let carried = first_carried(&cluster, &device.tablet.connect()).await;
        assert!(carried >= Some(5), "restored: {is_restored}; it carried {carried:?}");
        // As the SDK does when it connects. It goes on counting from the answer.
        assert!(Some(choose(&cluster, 5).await) >= carried);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chosen_number_that_was_only_announced_outlasts_a_restore() {
    let ((cluster, postgres), backup) = (start(1).await, tempfile::tempdir().unwrap());
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    choose(&cluster, 1).await;
    device.sync(node, &postgres).await;
    // A clean stop leaves the tablet's checkpoint in the backup.
    node.stop().await.unwrap();
    restart(node, || copy(&node.data_dir(), backup.path())).await;
    choose(&cluster, 5).await;
    assert_eq!(first_carried(&cluster, &device.tablet.connect()).await, Some(5));
    restart(node, || {
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(backup.path(), &node.data_dir());
    })
    .await;
    let carried = first_carried(&cluster, &device.tablet.connect()).await;
    assert!(carried >= Some(5), "it carried {carried:?}");
}

/// A device that has completed a checkpoint with an assigned number, which is returned, before the disk was emptied.
async fn device_whose_record_is_lost(cluster: &Cluster, postgres: &Postgres) -> (Device, u64) {
    let (node, mut device) = (cluster.node(0), Device::new(cluster));
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let request =
        reqwest::Client::new().get(format!("{}/write-checkpoint2.json?client_id=tablet-1", node.url()));
    request.bearer_auth(cluster.token("ada")).send().await.unwrap().error_for_status().unwrap();
    device.sync(node, postgres).await;
    let had = first_carried(cluster, &device.tablet.connect()).await.unwrap();
    restart(node, || fs::remove_dir_all(node.data_dir()).unwrap()).await;
    (device, had)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_tablet_whose_number_may_be_lost_waits_for_postgres() {
    let (cluster, mut postgres) = start(1).await;
    let (mut device, had) = device_whose_record_is_lost(&cluster, &postgres).await;
    postgres.stop().unwrap();
    assert_eq!(first_carried(&cluster, br#"{"client_id": "new"}"#).await, None);

    let (url, token) = (cluster.node(0).url().parse().unwrap(), cluster.token("ada"));
    let request = device.tablet.connect();
    let open = async || Connection::open(&url, &token, &request, Transport::default()).await.ok();
    assert!(timeout(Duration::from_secs(5), open()).await.ok().flatten().is_none(), "it was served");
    postgres.restart().unwrap();
    wait_for("the tablet to be served", open).await.unwrap();
    assert!(first_carried(&cluster, &request).await >= Some(had));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_choice_is_above_an_assigned_number_that_was_lost() {
    let (cluster, postgres) = start(1).await;
    let (_, had) = device_whose_record_is_lost(&cluster, &postgres).await;
    assert!(choose(&cluster, 1).await > had);
}

/// A number that is nearly as far above the clock as a client may choose.
fn above_the_clock() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + 59_000_000
}

async fn restore(node: &Node, backup: &std::path::Path) {
    let replace = || {
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(backup, &node.data_dir());
    };
    restart(node, replace).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_above_the_clock_outlasts_every_disk() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let mut had = choose(&cluster, above_the_clock()).await;
    for _ in 0..2 {
        device.sync(node, &postgres).await;
        restart(node, || fs::remove_dir_all(node.data_dir()).unwrap()).await;
        let carried = first_carried(&cluster, &device.tablet.connect()).await.unwrap();
        assert!(carried >= had, "the number went back from {had} to {carried}");
        had = choose(&cluster, had + 1).await;
        assert!(had > carried, "the next number was reached early");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_above_the_clock_outlasts_a_restore_to_any_earlier_record() {
    for was_assigned in [false, true] {
        let (cluster, postgres) = start(1).await;
        let (node, mut device, backup) =
            (cluster.node(0), Device::new(&cluster), tempfile::tempdir().unwrap());
        choose(&cluster, 1).await;
        if was_assigned {
            try_assign(&cluster).await.unwrap();
        }
        restart(node, || copy(&node.data_dir(), backup.path())).await;
        let had = choose(&cluster, above_the_clock()).await;
        device.sync(node, &postgres).await;
        restore(node, backup.path()).await;
        let carried = first_carried(&cluster, &device.tablet.connect()).await;
        assert!(
            carried >= Some(had),
            "assigned: {was_assigned}; the number went back from {had} to {carried:?}"
        );
    }
}

#[tokio::test]
async fn a_number_far_above_the_clock_is_never_answered() {
    let (cluster, mut postgres) = start(1).await;
    choose(&cluster, 5).await;
    let status = async || post_choice(&cluster, "ada", "tablet-1", 1 << 62).await.status().as_u16();
    assert_eq!(status().await, 400);
    // A node answers a number by itself once that has been refused for 2 s.
    postgres.stop().unwrap();
    let stopped = std::time::Instant::now();
    while stopped.elapsed() < Duration::from_secs(3) {
        assert_ne!(status().await, 200);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_ne!(status().await, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_never_chose_keeps_its_number_through_a_loss_and_then_a_restore() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device, backup) = (cluster.node(0), Device::new(&cluster), tempfile::tempdir().unwrap());
    try_assign(&cluster).await.unwrap();
    restart(node, || copy(&node.data_dir(), backup.path())).await;
    post_choice(&cluster, "ada", "her-other-tablet", above_the_clock()).await.error_for_status().unwrap();
    device.sync(node, &postgres).await;
    restart(node, || fs::remove_dir_all(node.data_dir()).unwrap()).await;
    device.sync(node, &postgres).await;
    let had = try_assign(&cluster).await.unwrap();
    restore(node, backup.path()).await;
    let carried = first_carried(&cluster, &device.tablet.connect()).await;
    assert!(carried >= Some(had), "the number went back from {had} to {carried:?}");
}

async fn try_assign(cluster: &Cluster) -> Option<u64> {
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let url = format!("{}/write-checkpoint2.json?client_id=tablet-1", cluster.node(0).url());
    let request = reqwest::Client::new().get(url).bearer_auth(cluster.token("ada"));
    let reply = request.send().await.unwrap().text().await.unwrap();
    serde_json::from_str::<Value>(&reply).unwrap()["data"]["write_checkpoint"].as_str()?.parse().ok()
}

#[tokio::test]
async fn a_revoked_devices_checkpoints_release_every_write_and_an_undo_brings_its_own_number_back() {
    let (cluster, mut postgres) = start(1).await;
    let assigned = async || wait_for("a number", async || try_assign(&cluster).await).await.unwrap();
    let carried = async || {
        let with_number = first_carried(&cluster, br#"{"client_id": "tablet-1"}"#).await;
        (with_number, first_carried(&cluster, br#"{"client_id": "new"}"#).await)
    };
    let last = assigned().await;
    postgres.stop().unwrap();
    assert_eq!(carried().await, (Some(last), None));

    cluster.node(0).admin(&["devices", "revoke", "--user", "ada"]).await.unwrap();
    assert_eq!(carried().await, (Some(i64::MAX as u64), Some(i64::MAX as u64)));
    assert_eq!(try_assign(&cluster).await, None);

    cluster.node(0).admin(&["devices", "revoke", "--user", "ada", "--undo"]).await.unwrap();
    assert_eq!(carried().await, (Some(last), Some(0)));
    postgres.restart().unwrap();
    assert!((last + 1..1 << 62).contains(&assigned().await));
}
