//! A node that is short of memory or connections says so, and keeps room for other users.

use std::time::Duration;

use bucketsync_client::Transport;
use bucketsync_server::Resource;
use serde_json::json;
use tower::ServiceExt;

use crate::node::*;
use crate::raw::request;

#[tokio::test]
async fn one_users_streams_leave_room_for_others_and_then_give_way_to_them() {
    let mut options = options();
    options.limits.max_streams = Some(40);
    let node = Node::start(options).await;
    let mut open = Vec::new();
    while let Ok(kiosk) = node.open(&token("kiosks"), b"{}", Transport::default()).await {
        open.push(kiosk);
    }
    assert_eq!(open.len(), 39);
    eventually("the node says so", || node.server.stats().short_of == Some(Resource::Connections)).await;
    for user in (0..5).map(|number| format!("user {number}")) {
        eventually("a place is free", || node.server.stats().open_streams < 40).await;
        let mut device = node.connect(&user, Transport::default()).await;
        node.write(&user, 0..3, 50);
        node.assert_catches_up(&mut device, &user).await;
        open.push(device.connection);
    }
    let ended =
        || node.server.connections("kiosks").iter().filter(|it| it.ended == Some("over_quota")).count();
    eventually("as many kiosks have given way", || ended() == 5).await;
}

#[tokio::test]
async fn the_records_of_ended_streams_keep_within_their_bytes() {
    let mut options = options();
    options.limits.max_remembered_bytes = 32 << 10;
    let node = Node::start(options).await;
    let body = json!({"parameters": {"note": "x".repeat(3000)}}).to_string();
    for user in (0..30).map(|number| number.to_string()) {
        assert_eq!(node.call("POST /sync/stream", &token(&user), &body).await.status, 200);
        node.end_of(&user).await;
    }
    let kept = Vec::from_iter((0..30).filter(|user| !node.server.connections(&user.to_string()).is_empty()));
    assert!((5..=10).contains(&kept.len()) && kept.ends_with(&[28, 29]), "{kept:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_that_refuses_streams_for_the_size_of_its_process_reports_that() {
    let mut options = options();
    (options.limits.max_session_bytes, options.limits.max_resident_bytes) = (2 << 20, 1);
    let node = Node::start(options).await;
    let mut open = Vec::new();
    for user in 0.. {
        let Ok(stream) = node.open(&token(&user.to_string()), b"{}", Transport::default()).await else {
            break;
        };
        open.push(stream);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    eventually("the node says so", || node.server.stats().short_of == Some(Resource::Memory)).await;
    assert!(node.server.stats().session_bytes < 15 << 17, "the sessions' part itself is full");
}

#[tokio::test]
async fn a_snapshots_request_is_charged_for_as_long_as_it_is_kept() {
    let (node, _directory) =
        crate::snapshots::start(|options, _| options.snapshots.as_mut().unwrap().builders = 0).await;
    node.write("ann", 0..4000, 4000);
    let body = json!({"packed": 1, "app_metadata": {"notes": vec![json!({"a": 1}); 20_000]}}).to_string();
    let _waiting = node.send(request("POST /sync/snapshot", &token("ann"), &body)).await;
    eventually("its buckets are known", || node.cluster.store.followed_bytes() > 0).await;
    for _ in 0..50 {
        assert!(node.server.stats().session_bytes > 10 << 20);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn a_node_whose_tablets_threads_hang_fails_its_probes_and_then_gives_up() {
    let (tablets, control) = (single_threaded(), single_threaded());
    let mut options = options();
    options.timeouts.heartbeat = Duration::from_millis(50);
    // A runtime of one thread runs nothing outside `block_on`.
    let node = tablets.block_on(Node::start(options));
    let probe = async |path| {
        let request = axum::http::Request::get(format!("/probes/{path}")).body(String::new()).unwrap();
        node.server.probes().oneshot(request).await.unwrap().status().as_u16()
    };
    let probes = async || [probe("liveness").await, probe("readiness").await, probe("room").await];
    control.block_on(async {
        assert_eq!(probes().await, [200; 3]);
        tokio::time::timeout(PATIENCE, node.server.hung()).await.unwrap();
        assert_eq!(probes().await, [400; 3]);
    });
}

fn single_threaded() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}
