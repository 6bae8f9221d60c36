//! The number that a stream carries, in every order in which a stream and a request can arrive.

use std::time::Duration;

use bucketsync_client::{Connection, Transport};
use serde_json::{Value, json};

use crate::node::*;

const FOREIGN: &str = r#"1#mine["ann"]"#;

async fn start() -> Node {
    let mut options = options();
    options.timeouts.keepalive = Duration::from_millis(300);
    Node::start(options).await
}

async fn open(node: &Node, user: &str, buckets: &[&str]) -> Connection {
    // Another service counts its ops from 1.
    let after = |name| if name == FOREIGN { 206 } else { node.cluster.store.published().wire().0 };
    let buckets: Vec<_> =
        buckets.iter().map(|&name| json!({"name": name, "after": after(name).to_string()})).collect();
    let request = json!({"client_id": "tablet-1", "buckets": buckets}).to_string();
    node.open(&token(user), request.as_bytes(), Transport::default()).await.unwrap()
}

/// The write checkpoint of the next checkpoint or diff.
async fn carried(connection: &mut Connection) -> Option<u64> {
    loop {
        let line = tokio::time::timeout(PATIENCE, connection.next_line()).await.unwrap();
        let line: Value = serde_json::from_slice(line.unwrap().unwrap()).unwrap();
        if let Some(checkpoint) = line.get("checkpoint").or(line.get("checkpoint_diff")) {
            return checkpoint["write_checkpoint"].as_str().map(|number| number.parse().unwrap());
        }
    }
}

async fn reaches(connection: &mut Connection, awaited: u64) -> u64 {
    loop {
        if let Some(number) = carried(connection).await.filter(|&number| number >= awaited) {
            return number;
        }
    }
}

async fn assign(node: &Node, user: &str) -> u64 {
    let reply = node.call("GET /write-checkpoint2.json?client_id=tablet%2D1", &token(user), "").await;
    reply.body["data"]["write_checkpoint"].as_str().unwrap().parse().unwrap()
}

async fn choose(node: &Node, number: Value) -> u64 {
    let body = json!({"client_id": "tablet-1", "checkpoint_request_id": number}).to_string();
    let reply = node.call("POST /sync/checkpoint-request", &token("ann"), &body).await;
    reply.body["data"]["checkpoint_request_id"].as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn chosen_and_assigned_numbers_come_back_in_the_stream() {
    let node = Node::start(options()).await;
    let mut stream = open(&node, "ann", &[]).await;
    assert_eq!(carried(&mut stream).await, None);
    assert_eq!((choose(&node, json!("10")).await, choose(&node, json!(4)).await), (10, 10));
    assert_eq!(carried(&mut stream).await, Some(10));
    let assigned = assign(&node, "ann").await;
    assert_eq!(carried(&mut stream).await, Some(assigned));
}

#[tokio::test]
async fn a_device_that_chooses_its_numbers_is_never_sent_one_that_it_has_yet_to_choose() {
    for buckets in [&[FOREIGN][..], &[&Node::bucket("ann")], &[]] {
        for stream_is_first in [true, false] {
            let node = start().await;
            let early_seed = if stream_is_first { None } else { Some(choose(&node, json!(1)).await) };
            let mut stream = open(&node, "ann", buckets).await;
            let sent = reaches(&mut stream, 1).await;
            let seed = if let Some(seed) = early_seed { seed } else { choose(&node, json!(1)).await };
            assert!(seed >= sent);

            assign(&node, "bob").await;
            node.write("ann", 0..1, 50);
            assert_eq!(carried(&mut stream).await, Some(seed));
            assert_eq!(choose(&node, json!(seed + 1)).await, seed + 1);
            assert_eq!(reaches(&mut stream, seed + 1).await, seed + 1);
        }
    }
}

#[tokio::test]
async fn a_device_that_moves_over_syncs_while_we_lag_but_is_released_only_afterwards() {
    for buckets in [&[FOREIGN][..], &[]] {
        let node = start().await;
        node.cluster.source_is_current.send_replace(false);
        let mut stream = open(&node, "ann", buckets).await;
        assert_eq!(carried(&mut stream).await, None);
        drop(stream);

        // It now holds our buckets, and awaits the other service's number all the same.
        let mut stream = open(&node, "ann", &[&Node::bucket("ann")]).await;
        assert_eq!(carried(&mut stream).await, None);
        node.cluster.source_is_current.send_replace(true);
        reaches(&mut stream, 1_000_000_000).await;
    }
}

#[tokio::test]
async fn a_device_that_is_back_from_another_service_waits_for_the_source() {
    let node = start().await;
    let before = assign(&node, "ann").await;
    assert!(carried(&mut open(&node, "ann", &[FOREIGN]).await).await > Some(before));
}

#[tokio::test]
async fn a_number_that_one_user_awaits_is_reached_for_the_next_user_of_the_device() {
    let node = start().await;
    assign(&node, "ann").await;
    let awaited = assign(&node, "guest").await;
    // Ann has used the device before, and Bob has not.
    for user in ["ann", "bob"] {
        reaches(&mut open(&node, user, &[&Node::bucket("guest")]).await, awaited).await;
    }

    // The app's token may change hands while the stream stays open.
    let mut stream = open(&node, "ann", &[]).await;
    carried(&mut stream).await;
    let awaited = assign(&node, "guest").await;
    node.write("ann", 0..1, 50);
    assert_eq!(carried(&mut stream).await, Some(awaited));
}

#[tokio::test]
async fn a_device_that_missed_a_deploy_is_served_while_the_source_is_away() {
    let node = start().await;
    let before = assign(&node, "ann").await;
    node.cluster.source_is_current.send_replace(false);
    for (user, number) in [("ann", Some(before)), ("bob", None)] {
        assert_eq!(carried(&mut open(&node, user, &[r#"mine#old["ann"]"#]).await).await, number);
    }
}

/// Ann's own bucket is held, she writes, and she returns without a list that she has had.
#[tokio::test]
async fn a_write_in_a_hold_is_released_by_the_first_checkpoint_after_it_and_no_number_comes_before() {
    let node = start().await;
    node.write("ann", 0..1, 50);
    assign(&node, "ann").await;
    let after = node.cluster.store.published().wire().0.to_string();
    node.cluster.hold("mine#t");
    let awaited = assign(&node, "ann").await;
    let buckets = [&Node::bucket("ann"), "asked#t[7]"].map(|name| json!({"name": name, "after": after}));
    let request = json!({"client_id": "tablet-1", "buckets": buckets}).to_string();
    let mut stream = node.open(&token("ann"), request.as_bytes(), Transport::default()).await.unwrap();
    for _ in 0..2 {
        let line = tokio::time::timeout(PATIENCE, stream.next_line()).await.unwrap();
        let line: Value = serde_json::from_slice(line.unwrap().unwrap()).unwrap();
        assert!(line.get("token_expires_in").is_some(), "a held tablet got {line}");
    }
    node.cluster.hold("unread#t");
    assert_eq!(carried(&mut stream).await, Some(awaited));
}
