//! What tablets see of a node that cannot start them yet.

use std::time::Duration;

use bucketsync_client::{Event, Mode, Tablet, Transport};
use bucketsync_server::{AuthOptions, Load, Options, Unavailable};
use serde_json::json;

use crate::keys::{Signer, claims, now};
use crate::node::*;

/// A node whose link is full, so that it holds back every download for the minute that a big one takes to pay for.
async fn held_node() -> Node {
    let node = node_with_a_full_link().await;
    let _big = node.connect("big", Transport::default()).await;
    eventually("the big row is made", || node.server.stats().bytes_unsent > 1 << 20).await;
    node
}

async fn node_with_a_full_link() -> Node {
    with_a_full_link(options()).await
}

async fn with_a_full_link(mut options: Options) -> Node {
    options.timeouts.keepalive = Duration::from_millis(300);
    let node = Node::start(options).await;
    node.write("ann", 0..10, 50);
    node.write("big", 0..1, 12 << 20);
    // A queue that never drained would be taken for somebody else's.
    *node.cluster.link_delays.lock() =
        (0..40).map(|at| Duration::from_millis(if at == 0 { 0 } else { 200 })).collect();
    eventually("downloads are limited", || node.server.stats().download_limit_bytes_per_second.is_some())
        .await;
    node
}

/// A tablet that has had the big row, and whose next step is held back behind it.
async fn held_download(jwt: impl FnOnce() -> String) -> (Node, Device) {
    let node = node_with_a_full_link().await;
    node.write("big", 1..10, 100_000);
    let (mut tablet, transport) = (Tablet::new("device-of-big", Mode::Full), Transport::default());
    let connection = node.open(&jwt(), &tablet.connect(), transport).await.unwrap();
    (node, Device { tablet, connection, transport })
}

async fn read_the_big_row(device: &mut Device) {
    loop {
        let line = device.connection.next_line().await.unwrap().unwrap();
        let is_big = line.len() > 12 << 20;
        device.tablet.receive(device.transport.format(), line).unwrap();
        if is_big {
            return;
        }
    }
}

/// The seconds in the next line, which must be a notice.
async fn notice(device: &mut Device) -> i32 {
    let line = device.connection.next_line().await.unwrap().unwrap();
    match device.tablet.receive(device.transport.format(), line).unwrap() {
        Event::TokenExpiresIn(seconds) => seconds,
        _ => panic!("the tablet was served"),
    }
}

#[tokio::test]
async fn tablets_that_wait_long_get_keepalives_and_then_their_rows_on_the_same_stream() {
    let node = held_node().await;
    node.cluster.peer_loads.lock().push(Load {
        wait: Duration::from_secs(3600),
        is_closed: false,
        arrivals: 1e6,
        ..Load::default()
    });
    let waiting = every_transport().map(async |transport| {
        let mut device = node.connect("ann", transport).await;
        assert!(notice(&mut device).await > 30 && notice(&mut device).await > 30);
        device
    });
    let devices = futures::future::join_all(waiting).await;

    *node.cluster.link_delays.lock() = [Duration::ZERO].into();
    for mut device in devices {
        node.assert_catches_up(&mut device, "ann").await;
    }
    let stats = node.server.stats();
    assert!(stats.refused.is_empty() && !stats.ended.contains_key("referred"), "{stats:?}");
}

#[tokio::test]
async fn a_tablet_that_waits_gets_no_session_once_it_has_left_or_its_node_has_stopped() {
    let node = held_node().await;
    let (leaves, mut stays) =
        tokio::join!(node.connect("ann", Transport::WebSocket), node.connect("bob", Transport::default()));
    drop(leaves);
    assert_eq!(node.end_of("ann").await, "client_left");
    node.cluster.readiness.send_replace(Err(Unavailable("cut off".into()))).unwrap();
    stays.notices_until_end("PSYNC_S2003").await;
    assert_eq!(node.end_of("bob").await, "not_ready");

    *node.cluster.link_delays.lock() = [Duration::ZERO].into();
    eventually("the queue is empty", || node.server.stats().tablets_waiting == 0).await;
    assert_eq!(node.server.stats().streams_started, 1);
}

#[tokio::test]
async fn a_tablet_that_waits_gets_no_session_once_its_token_has_expired_or_its_key_is_withdrawn() {
    let node = held_node().await;
    let expire = async |transport| {
        let (mut tablet, jwt) =
            (Tablet::new("a", Mode::Full), Signer::usual().sign(&claims(json!({"exp": now() + 3.0}))));
        let connection = node.open(&jwt, &tablet.connect(), transport).await.unwrap();
        let notices = Device { tablet, connection, transport }.notices_until_end("PSYNC_S2103").await;
        assert_eq!(notices.last(), Some(&0));
    };
    futures::future::join_all(every_transport().map(expire)).await;

    let mut device = node.connect("bob", Transport::default()).await;
    let keys = vec![Signer::generate("HS256").jwk.to_string()];
    node.server.reload(AuthOptions { keys, ..options().auth }, None).unwrap();
    device.notices_until_end("").await;
    assert_eq!(node.end_of("bob").await, "keys_changed");
    assert_eq!(node.server.stats().streams_started, 1);
}

#[tokio::test]
async fn a_download_that_waits_between_steps_gets_keepalives_and_then_goes_on() {
    let (node, mut device) = held_download(|| token("big")).await;
    read_the_big_row(&mut device).await;
    for _ in 0..3 {
        assert!(notice(&mut device).await > 30);
    }
    *node.cluster.link_delays.lock() = [Duration::ZERO].into();
    node.assert_catches_up(&mut device, "big").await;
}

#[tokio::test]
async fn a_download_that_waits_between_steps_ends_with_its_key() {
    let (node, mut device) = held_download(|| token("big")).await;
    read_the_big_row(&mut device).await;
    let keys = vec![Signer::generate("HS256").jwk.to_string()];
    node.server.reload(AuthOptions { keys, ..options().auth }, None).unwrap();
    while let Some(line) = device.connection.next_line().await.unwrap() {
        assert!(line.starts_with(br#"{"token_expires_in""#), "it got {} more bytes", line.len());
    }
    assert_eq!(node.end_of("big").await, "keys_changed");
}

#[tokio::test]
async fn a_download_that_waits_between_steps_ends_with_its_token() {
    let expiring = || Signer::usual().sign(&claims(json!({"sub": "big", "exp": now() + 3.0})));
    let (node, mut device) = held_download(expiring).await;
    // On a slow machine the token ends sooner than the big row does.
    while let Ok(Some(line)) = device.connection.next_line().await {
        assert!(line.len() < 1000 || line.len() > 12 << 20, "it got a later row");
    }
    assert_eq!(node.end_of("big").await, "token_expired");
}

#[tokio::test]
async fn a_download_that_waits_behind_its_own_users_others_gets_keepalives() {
    let (node, mut device) = held_download(|| token("big")).await;
    eventually("the big row is made", || node.server.stats().bytes_unsent > 1 << 20).await;
    // Each takes one of the user's two turns, and is held back with it.
    let _others =
        tokio::join!(node.connect("big", Transport::default()), node.connect("big", Transport::default()));
    read_the_big_row(&mut device).await;
    for _ in 0..3 {
        assert!(tokio::time::timeout(PATIENCE, notice(&mut device)).await.expect("it heard nothing") > 30);
    }
}

#[tokio::test]
async fn a_tablet_that_has_just_lost_its_stream_goes_ahead_of_those_that_have_been_away() {
    // A second thread would serve the whole queue while the first waited for a core.
    let mut options = options();
    options.limits.catch_up_threads = 1;
    let (node, transport) = (with_a_full_link(options).await, Transport::default());
    node.write("cat", 0..1, 50);
    let mut lost = node.connect("cat", transport).await;
    node.assert_catches_up(&mut lost, "cat").await;
    let mut tablet = lost.tablet;
    // The node dates the op after it next measures, and each measurement turns these.
    for _ in 0..2 {
        let delays = node.cluster.link_delays.lock().clone();
        eventually("a measurement", || *node.cluster.link_delays.lock() != delays).await;
    }
    let _big = node.connect("big", transport).await;
    eventually("the big row is made", || node.server.stats().bytes_unsent > 1 << 20).await;

    let users = Vec::from_iter((0..100).map(|number| format!("away-{number}")));
    let away = users.iter().map(async |user| {
        let request = json!({"buckets": [{"name": Node::bucket(user), "after": "0"}]}).to_string();
        node.open(&token(user), request.as_bytes(), transport).await.unwrap()
    });
    let _away = futures::future::join_all(away).await;
    let connection = node.open(&token("cat"), &tablet.connect(), transport).await.unwrap();
    eventually("all are queued", || node.server.stats().tablets_waiting == 101).await;
    *node.cluster.link_delays.lock() = [Duration::ZERO].into();
    node.assert_catches_up(&mut Device { tablet, connection, transport }, "cat").await;

    let served_at = |user: &str| node.server.connections(user)[0].completed_unix_ms;
    eventually("all are served", || users.iter().all(|user| served_at(user) > 0)).await;
    let ahead = users.iter().filter(|user| served_at(user) < served_at("cat")).count();
    assert!(ahead < 50, "{ahead} were served before it");
}
