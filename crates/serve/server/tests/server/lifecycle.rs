//! How streams end, and what happens when there are too many or they are too slow.

use std::time::Duration;

use bucketsync_client::{Encoding, Event, Format, Transport};
use bucketsync_server::{AuthOptions, Drain, Load, Unavailable};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::keys::{Signer, claims, now};
use crate::node::*;
use crate::raw::{read_reply, read_through, request};

fn expiring_in(seconds: f64) -> String {
    Signer::usual().sign(&claims(json!({"exp": now() + seconds})))
}

#[tokio::test]
async fn keepalives_count_down_to_a_clean_end_at_expiry() {
    let mut options = options();
    options.timeouts.keepalive = Duration::from_millis(200);
    let node = Node::start(options).await;
    let run = async |transport| {
        let mut device = node.connect("ann", transport).await;
        device.connection = node.open(&expiring_in(3.0), &device.tablet.connect(), transport).await.unwrap();
        let notices = device.notices_until_end("PSYNC_S2103").await;
        assert!(notices.len() > 2 && notices.is_sorted_by(|a, b| a >= b) && notices[0] <= 3, "{notices:?}");
        assert_eq!(notices.iter().position(|&left| left == 0), Some(notices.len() - 1));
    };
    futures::future::join_all(every_transport().map(run)).await;
    assert_eq!(node.server.stats().ended["token_expired"], 8);
}

#[tokio::test]
async fn a_token_that_just_expired_gets_one_line_and_no_data() {
    let node = Node::start(options()).await;
    let mut connection = node.open(&expiring_in(-10.0), b"{}", Transport::default()).await.unwrap();
    assert_eq!(connection.next_line().await.unwrap().unwrap().trim_ascii(), br#"{"token_expires_in":0}"#);
    assert_eq!(connection.next_line().await.unwrap(), None);
}

#[tokio::test]
async fn expiry_closes_a_stream_that_is_not_being_read() {
    let node = Node::start(options()).await;
    node.write("ann", 0..2000, 4000);
    let _unread = node.send(request("POST /sync/stream", &expiring_in(1.5), "{}")).await;
    assert_eq!(node.end_of("ann").await, "token_expired");
    assert_eq!(node.server.connections("ann")[0].last_checkpoint, None);
}

#[tokio::test]
async fn a_node_that_is_not_ready_lets_its_tablets_go_and_refuses_until_it_is() {
    let node = Node::start(options()).await;
    let mut device = node.connect("ann", Transport::Http(Format::Ndjson, Encoding::Gzip)).await;
    device.next_completion().await;
    assert_eq!(node.call("GET /probes/readiness", "", "").await.body["ready"], true);

    node.cluster.readiness.send_replace(Err(Unavailable("cut off".into()))).unwrap();
    assert_eq!(device.notices_until_end("PSYNC_S2003").await, [20], "a referral, though no peer answers");
    let probe = node.call("GET /probes/readiness", "", "").await;
    assert_eq!(
        (probe.status, &probe.body["ready"], &probe.body["reason"]),
        (400, &json!(false), &json!("cut off"))
    );
    assert_eq!(node.call("GET /probes/room", "", "").await.status, 400);
    assert_eq!(node.call("GET /probes/liveness", "", "").await.status, 200);
    assert_eq!(node.try_stream(&token("bob")).await.status, 503);
    assert_eq!(node.end_of("ann").await, "not_ready");

    node.cluster.readiness.send_replace(Ok(())).unwrap_err();
    assert_eq!(node.try_stream(&token("ann")).await.status, 200);
}

#[tokio::test]
async fn a_late_node_asks_some_tablets_to_reconnect_and_serves_those_that_stay() {
    let node = Node::start(options()).await;
    node.cluster.peer_loads.lock().push(Load { arrivals: 1e6, ..Load::default() });
    // Tablets that are back from another service wait for the source, and this node's queue never moves.
    node.call("GET /write-checkpoint2.json?client_id=a", &token("dee"), "").await;
    node.cluster.source_is_current.send_replace(false);
    let stuck = request(
        "POST /sync/stream",
        &token("dee"),
        r#"{"client_id":"a","buckets":[{"name":"x[]","after":"1"}]}"#,
    );
    let _stuck = futures::future::join_all((0..100).map(|_| node.send(stuck.clone()))).await;
    let referred = async |user, transport| {
        node.write(user, 0..10, 50);
        for _ in 0..200 {
            let mut device = node.connect(user, transport).await;
            if first_line_refers(&mut device).await {
                return device;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("none was referred");
    };
    for transport in [Transport::default(), Transport::WebSocket] {
        let mut stays = referred("ann", transport).await;
        node.write("ann", 5..15, 50);
        node.assert_catches_up(&mut stays, "ann").await;
    }
    drop(referred("bob", Transport::default()).await);
    assert_eq!(node.end_of("bob").await, "referred");

    let mut too_late = referred("cy", Transport::default()).await;
    node.cluster.readiness.send_replace(Err(Unavailable("cut off".into()))).unwrap();
    too_late.notices_until_end("PSYNC_S2003").await;
    assert_eq!(node.end_of("cy").await, "not_ready");
}

#[tokio::test]
async fn a_tablet_that_waited_while_its_node_was_cut_off_is_referred() {
    let mut options = options();
    options.timeouts.backend = Duration::from_secs(5);
    let node = Node::start(options).await;
    node.cluster.barrier_open.send_replace(false);
    let (mut device, ()) = tokio::join!(node.connect("bob", Transport::default()), async {
        eventually("the stream reaches the barrier", || node.cluster.barrier_open.receiver_count() == 1)
            .await;
        node.cluster.readiness.send_replace(Err(Unavailable("cut off".into()))).unwrap();
    });
    assert!(first_line_refers(&mut device).await);
    assert_eq!(device.tablet.rows().count(), 0);
}

async fn first_line_refers(device: &mut Device) -> bool {
    let line = device.connection.next_line().await.unwrap().unwrap();
    matches!(device.tablet.receive(device.transport.format(), line).unwrap(), Event::TokenExpiresIn(20))
}

#[tokio::test]
async fn a_node_that_is_not_ready_refers_tablets_while_a_peer_is_but_not_for_ever() {
    let node = Node::start(options()).await;
    node.cluster.peer_is_ready.send_replace(true);
    node.write("ann", 0..10, 50);
    let mut device = node.connect("ann", Transport::default()).await;
    device.next_completion().await;
    node.cluster.readiness.send_replace(Err(Unavailable("being filled".into()))).unwrap();
    assert!(first_line_refers(&mut device).await);

    for transport in every_transport().cycle().take(11) {
        assert!(first_line_refers(&mut node.connect("ann", transport).await).await);
    }
    let mut stays = node.connect("ann", Transport::default()).await;
    assert_eq!(stays.notices_until_end("PSYNC_S2003").await, [20]);
    assert_eq!(stays.tablet.rows().count(), 0);
    let thirteenth = node.open(&token("ann"), &stays.tablet.connect(), Transport::default()).await;
    assert!(thirteenth.err().unwrap().to_string().contains("503"));
    assert!(first_line_refers(&mut node.connect("bob", Transport::default()).await).await);
    assert_eq!(node.try_stream("not a token").await.status, 401);
}

#[tokio::test]
async fn a_draining_node_fails_its_probe_and_goes_on_accepting() {
    let node = Node::start(options()).await;
    node.cluster.peer_is_ready.send_replace(true);
    let mut device = node.connect("ann", Transport::default()).await;
    device.next_completion().await;
    let (server, hour) = (node.server.clone(), Duration::from_secs(3600));
    let _draining = tokio::spawn(async move { server.drain(Drain { notice: hour, limit: hour }).await });
    assert_eq!(device.notices_until_end("PSYNC_S2003").await, [20]);
    assert_eq!(node.end_of("ann").await, "drained");
    assert_eq!(node.call("GET /probes/readiness", "", "").await.status, 400);

    // A tablet that does not take the hint is served, and can upload.
    node.write("ann", 0..1, 50);
    let mut device = node.connect("ann", Transport::default()).await;
    assert!(first_line_refers(&mut device).await);
    node.assert_catches_up(&mut device, "ann").await;
    assert_eq!(node.call("GET /write-checkpoint2.json?client_id=a", &token("ann"), "").await.status, 200);
}

#[tokio::test]
async fn a_drain_closes_the_port_and_waits_for_what_it_had_accepted() {
    let node = Node::start(options()).await;
    let mut silent = node.send(String::new()).await;
    eventually("it is accepted", || node.server.stats().open_sockets == 1).await;

    tokio::time::pause();
    let (start, hour) = (tokio::time::Instant::now(), Duration::from_secs(3600));
    node.server.drain(Drain { notice: hour, limit: hour }).await;
    // With no peer to take the tablets there is no notice, so this is the whole wait for that connection.
    assert_eq!(start.elapsed().as_secs(), 5);
    tokio::time::resume();

    assert!(tokio::net::TcpStream::connect(node.address).await.is_err());
    let upload = request("GET /write-checkpoint2.json?client_id=a", &token("ann"), "");
    silent.write_all(upload.as_bytes()).await.unwrap();
    assert_eq!(read_reply(&mut silent).await.status, 200);
}

#[tokio::test]
async fn a_drain_keeps_to_its_limit_whoever_stays() {
    let node = Node::start(options()).await;
    node.cluster.peer_is_ready.send_replace(true);
    node.write("ann", 0..2000, 4000);
    let _unread = node.send(request("POST /sync/stream", &token("ann"), "{}")).await;
    eventually("the reader stalls", || node.server.stats().bytes_unsent > 0).await;
    node.cluster.source_is_current.send_replace(false);
    let _upload = node.send(request("GET /write-checkpoint2.json?client_id=a", &token("ann"), "")).await;
    eventually("the upload waits", || node.cluster.source_is_current.receiver_count() > 0).await;

    tokio::time::pause();
    let (start, limit) = (tokio::time::Instant::now(), Duration::from_secs(2));
    node.server.drain(Drain { notice: limit * 10, limit }).await;
    assert_eq!(start.elapsed().as_secs(), limit.as_secs());
}

#[tokio::test]
async fn a_request_that_was_verified_before_its_key_was_removed_gets_no_data() {
    let node = Node::start(options()).await;
    node.write("ann", 0..10, 50);
    let whole = request("POST /sync/stream", &token("ann"), "{}");
    let mut slow = node.send(whole[..whole.len() - 1].to_owned()).await;
    eventually("it is admitted", || node.server.stats().open_streams == 1).await;
    let keys = vec![Signer::generate("HS256").jwk.to_string()];
    node.server.reload(AuthOptions { keys, ..options().auth }, None).unwrap();
    slow.write_all(b"}").await.unwrap();
    let reply = read_through(&mut slow, "\r\n0\r\n\r\n").await;
    assert!(reply.contains("token_expires_in") && !reply.contains("checkpoint"), "{reply}");
    assert_eq!(node.end_of("ann").await, "keys_changed");
}

#[tokio::test]
async fn a_full_node_refuses_before_it_looks_at_the_token() {
    let mut options = options();
    options.limits.max_streams = Some(1);
    let node = Node::start(options).await;
    let device = node.connect("ann", Transport::default()).await;
    let refused = node.try_stream("not even a token").await;
    assert_eq!((refused.status, error_code(&refused.body)), (429, "PSYNC_S2304"));
    assert_eq!(node.call("GET /probes/readiness", "", "").await.status, 200);

    drop(device);
    eventually("its place is free", || node.server.stats().open_streams == 0).await;
    assert_eq!(node.try_stream(&token("bob")).await.status, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_readers_hold_one_step_each_delay_nobody_and_finish_later() {
    let mut options = options();
    options.limits.catch_up_threads = 1;
    options.timeouts.stalled = Duration::from_millis(100);
    let node = Node::start(options).await;
    node.write("ann", 0..4000, 4000);
    let mut stalled = Vec::new();
    for transport in every_transport().cycle().take(21) {
        stalled.push(node.connect("ann", transport).await);
    }

    node.write("bob", 0..1000, 4000);
    let mut other = node.connect("bob", Transport::default()).await;
    node.assert_catches_up(&mut other, "bob").await;
    eventually("the others are blocked", || node.server.stats().bytes_unsent > 0).await;
    assert!(node.server.stats().bytes_unsent < 21 << 20, "{:?}", node.server.stats());
    assert!(node.server.connections("ann").iter().all(|each| each.last_checkpoint.is_none()));

    node.write("ann", 0..100, 50);
    for device in &mut stalled[..7] {
        node.assert_catches_up(device, "ann").await;
    }
}

#[tokio::test]
async fn stalled_readers_are_dropped_early_only_when_memory_is_short() {
    let start = async |max_unsent_bytes| {
        let mut options = options();
        options.limits.max_unsent_bytes = max_unsent_bytes;
        options.timeouts.abandoned_under_pressure = Duration::from_millis(100);
        Node::start(options).await
    };
    let stall = async |node: &Node, user: &str| {
        node.write(user, 0..2000, 4000);
        let mut socket = node.send(request("POST /sync/stream", &token(user), "{}")).await;
        assert_eq!(read_reply(&mut socket).await.status, 200);
        read_through(&mut socket, "last_op_id").await;
        socket
    };
    let (roomy, short) = (start(1 << 30).await, start(1).await);
    let mut spared = stall(&roomy, "ann").await;
    // That reader stays stalled while the other node drops ten, one after another.
    for user in (0..10).map(|it| format!("user-{it}")) {
        let _socket = stall(&short, &user).await;
        assert_eq!(short.end_of(&user).await, "stalled");
        assert_eq!(short.server.stats().bytes_unsent, 0);
    }
    assert_eq!(roomy.server.connections("ann")[0].ended, None);
    let mut lines = BufReader::new(&mut spared).lines();
    while !lines.next_line().await.unwrap().expect("the download goes on").contains("checkpoint_complete") {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_user_is_sent_nothing_that_comes_after_the_revocation_in_the_log() {
    let node = Node::start(options()).await;
    for (number, transport) in every_transport().enumerate() {
        let user = number.to_string();
        node.write(&user, 0..3, 100);
        let mut device = node.connect(&user, transport).await;
        node.assert_catches_up(&mut device, &user).await;
        node.cluster.revoke(&user);
        node.write(&user, 3..6, 100);
        while device.tablet.rows().count() > 0
            && let Ok(Some(line)) = device.connection.next_line().await
        {
            device.tablet.receive(transport.format(), line).unwrap();
        }
        // Each write checkpoint brings an emptied tablet a checkpoint, which follows the rows before it.
        node.write(&user, 6..9, 100);
        let path =
            format!("GET /write-checkpoint2.json?client_id={}", node.server.connections(&user)[0].client_id);
        let reply = node.call(&path, &token(&user), "").await;
        let last = reply.body["data"]["write_checkpoint"].as_str().unwrap().parse().ok();
        while let Ok(Some(line)) =
            tokio::time::timeout(PATIENCE, device.connection.next_line()).await.unwrap()
        {
            if let Event::Complete(done) = device.tablet.receive(transport.format(), line).unwrap()
                && done.write_checkpoint >= last
            {
                break;
            }
        }
        assert_eq!(device.tablet.counters().puts, 3);
    }
}

#[tokio::test]
async fn a_stream_whose_token_is_refused_keeps_it_until_a_new_one_would_do_and_so_can_still_be_emptied() {
    let mut options = options();
    options.timeouts.keepalive = Duration::from_millis(300);
    let node = Node::start(options).await;
    for (number, transport) in every_transport().enumerate() {
        let user = number.to_string();
        node.write(&user, 0..3, 100);
        let mut device = node.connect(&user, transport).await;
        node.assert_catches_up(&mut device, &user).await;
        node.cluster.order(&user, Some("the first"), Some(u64::MAX));
        node.write(&user, 3..6, 100);
        let mut keepalives = 0;
        while keepalives < 3 {
            let line = device.connection.next_line().await.unwrap().expect("the stream is open");
            if let Event::TokenExpiresIn(seconds) = device.tablet.receive(transport.format(), line).unwrap() {
                assert!(seconds > 30, "it is told to drop its token");
                keepalives += 1;
            }
        }
        assert_eq!(device.tablet.rows().count(), 3);
        node.cluster.revoke(&user);
        while device.tablet.rows().count() > 0 {
            device.next_completion().await;
        }
        assert_eq!(device.tablet.counters().puts, 3);
    }
}

#[tokio::test]
async fn a_revoked_device_is_emptied_on_the_stream_that_it_has_open() {
    let node = Node::start(options()).await;
    for (number, transport) in every_transport().enumerate() {
        let user = number.to_string();
        node.write(&user, 0..3, 100);
        let mut device = node.connect(&user, transport).await;
        node.assert_catches_up(&mut device, &user).await;
        let is_told = || {
            let news = node.server.take_news(100, Duration::MAX);
            news.iter().any(|stream| stream.user_id == user && stream.is_revoked)
        };
        assert!(!is_told());
        node.cluster.revoke(&user);
        while device.tablet.rows().count() > 0 {
            device.next_completion().await;
        }
        eventually("it is reported as told", is_told).await;
    }
}

#[tokio::test]
async fn a_revoked_device_that_waits_at_the_read_barrier_is_not_asked_to_connect_again() {
    let node = Node::start(options()).await;
    node.write("ann", 0..3, 100);
    node.cluster.revoke("ann");
    node.cluster.barrier_open.send_replace(false);
    let scan = async {
        eventually("it reaches the barrier", || node.cluster.barrier_open.receiver_count() == 1).await;
        node.server.enforce_revocations();
        node.cluster.barrier_open.send_replace(true);
    };
    let (mut device, ()) = tokio::join!(node.connect("ann", Transport::default()), scan);
    device.next_completion().await;
    let reply = node.call("GET /write-checkpoint2.json?client_id=device-of-ann", &token("ann"), "").await;
    let number = reply.body["data"]["write_checkpoint"].as_str().unwrap().parse().ok();
    while device.next_completion().await.write_checkpoint < number {}
    assert_eq!((device.tablet.rows().count(), node.server.connections("ann")[0].ended), (0, None));
}

#[tokio::test]
async fn news_keeps_up_with_many_streams_and_gives_each_its_turn() {
    let (node, mut open) = (Node::start(options()).await, Vec::new());
    for number in 0..360 {
        open.push(node.open(&token(&number.to_string()), b"{}", Transport::default()).await.unwrap());
    }
    // Each is due again at once, as the first of very many are before the last have had their turn.
    let users_in = |calls| {
        let news = (0..calls).flat_map(|_| node.server.take_news(1, Duration::ZERO));
        std::collections::BTreeSet::from_iter(news.map(|stream| stream.user_id)).len()
    };
    assert_eq!(users_in(180), 360);

    drop(open);
    for number in 0..360 {
        node.end_of(&number.to_string()).await;
    }
    assert_eq!(users_in(180), 360);
}

#[tokio::test]
async fn only_the_latest_connections_are_remembered() {
    let mut options = options();
    options.limits.remembered_connections = 2;
    let node = Node::start(options).await;
    for user in ["ann", "bob", "cy"] {
        node.try_stream(&token(user)).await;
        assert_eq!(node.end_of(user).await, "client_left");
    }
    assert_eq!(["ann", "bob", "cy"].map(|user| node.server.connections(user).len()), [0, 1, 1]);
}

#[tokio::test]
async fn an_sdk_that_would_keep_a_refused_token_is_asked_for_another_once_that_would_help() {
    let node = Node::start(options()).await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for (user, agent, until, is_asked) in [
        ("ann", "powersync-js/1.54.0 powersync-node", now - 5, true),
        ("bob", "powersync-js/1.54.0 powersync-node", now + 600, false),
        ("cy", "powersync-js/2.3.1 powersync-node", now - 5, false),
    ] {
        node.cluster.order(user, Some("stolen"), Some(until * 1000));
        let old = Signer::usual().sign(&claims(json!({"sub": user, "iat": now - 10})));
        let whole = request("POST /sync/stream", &old, "{}").replacen(
            "\r\n",
            &format!("\r\nx-user-agent: {agent}\r\n"),
            1,
        );
        let reply = read_through(&mut node.send(whole).await, "}").await;
        assert_eq!(
            (reply.contains("token_expires_in"), reply.contains(" 401 ")),
            (is_asked, !is_asked),
            "{reply}"
        );
    }
}

#[tokio::test]
async fn an_sdk_that_gets_no_new_token_is_asked_again_and_can_still_be_emptied() {
    let mut options = options();
    options.timeouts.keepalive = Duration::from_millis(100);
    let node = Node::start(options).await;
    node.write("ann", 0..3, 100);
    let whole = request("POST /sync/stream", &token("ann"), r#"{"client_id":"second","binary_data":true}"#);
    let until = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut socket = node.send(whole.replacen("\r\n", "\r\nx-user-agent: powersync-js/2.3.1\r\n", 1)).await;
    let mut next = async |mark| {
        tokio::time::timeout(crate::node::PATIENCE, read_through(&mut socket, mark)).await.expect(mark)
    };
    let mut first = next(r#""write_checkpoint":""#).await;
    // An order in the middle of a step would end the stream, so that must be idle.
    for mark in ["checkpoint_complete", "token_expires_in", "token_expires_in"] {
        first += &next(mark).await;
    }
    node.cluster.order("ann", Some("first"), Some(until));
    for round in 1..4 {
        let sent = next(r#""token_expires_in":20}"#).await;
        assert!(!sent.contains("ann") && !sent.contains("checkpoint"), "{sent}");
        node.write("ann", 3 * round..3 * round + 3, 100);
    }
    node.cluster.order("ann", Some("second"), Some(until));
    let last = next(r#"{"checkpoint":"#).await + &next("checkpoint_complete").await;
    assert!(first.contains("ann") && !last.contains("ann"), "{first}{last}");
}

#[tokio::test]
async fn an_sdk_that_connects_with_a_refused_token_is_sent_nothing_and_can_still_be_emptied() {
    let node = Node::start(options()).await;
    node.write("ann", 0..3, 100);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let old = Signer::usual().sign(&claims(json!({"sub": "ann", "iat": now - 10})));
    node.cluster.order("ann", Some("first"), Some((now - 5) * 1000));
    let whole = request("POST /sync/stream", &old, r#"{"client_id":"second","binary_data":true}"#);
    let began = std::time::Instant::now();
    let mut socket = node.send(whole.replacen("\r\n", "\r\nx-user-agent: powersync-js/2.3.1\r\n", 1)).await;
    let mut next = async |mark| {
        tokio::time::timeout(crate::node::PATIENCE, read_through(&mut socket, mark)).await.expect(mark)
    };
    let first = next(r#""token_expires_in":20}"#).await;
    assert!(!first.contains("checkpoint") && !first.contains("ann"), "{first}");
    assert!(began.elapsed() >= Duration::from_secs(3), "a cached token would come back in a tight loop");
    node.cluster.order("ann", Some("second"), None);
    let last = next("checkpoint_complete").await;
    assert!(!last.contains("ann"), "{last}");
}
