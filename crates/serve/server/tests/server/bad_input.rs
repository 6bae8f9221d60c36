//! A bad request gets a clear error, and affects nobody else.

use std::time::Duration;

use bucketsync_client::{Transport, TransportError};
use futures::{SinkExt, StreamExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use crate::node::*;
use crate::raw::{read_reply, request};
use crate::rsocket::Client;

#[tokio::test]
async fn bad_bodies_get_the_protocols_errors() {
    let mut options = options();
    options.limits.max_request_bytes = 200_000;
    let node = Node::start(options).await;
    let (stream, ask) = ("POST /sync/stream", "POST /sync/checkpoint-request");
    let asking = |id| json!({"client_id": "c", "checkpoint_request_id": id}).to_string();
    for (line, body, status, code) in [
        (stream, "{".into(), 400, "PSYNC_S2001"),
        (stream, json!({"buckets": [{"name": "a", "after": "-1"}]}).to_string(), 400, "PSYNC_S2001"),
        (stream, json!({"client_id": "x".repeat(300)}).to_string(), 400, "PSYNC_S2001"),
        (stream, format!("{{\"parameters\":{{\"a\":{}", "[".repeat(100_000)), 400, "PSYNC_S2001"),
        (stream, " ".repeat(200_001), 413, "PSYNC_S2001"),
        (stream, json!({"parameters": {"lists": Vec::from_iter(0..20_000)}}).to_string(), 500, "PSYNC_S2305"),
        ("GET /sync/stream", String::new(), 400, "PSYNC_S2001"),
        ("DELETE /sync/stream", String::new(), 404, "PSYNC_S2002"),
        (ask, asking(json!(0)), 400, "PSYNC_S2001"),
        (ask, asking(json!("9223372036854775808")), 400, "PSYNC_S2001"),
        (ask, asking(json!(1.5)), 400, "PSYNC_S2001"),
    ] {
        let reply = node.call(line, &token("ann"), &body).await;
        assert_eq!(
            (reply.status, error_code(&reply.body)),
            (status, code),
            "{line} {body:.60}: {}",
            reply.body
        );
    }

    let head = format!("{stream} HTTP/1.1\r\nAuthorization: Token {}\r\n", token("ann"));
    let endless = format!("{head}Transfer-Encoding: chunked\r\n\r\nffffff\r\n{}", " ".repeat(200_001));
    assert_eq!(read_reply(&mut node.send(endless).await).await.status, 413);
    let huge_head = format!("{head}X: {}", "x".repeat(200_000));
    assert_eq!(read_reply(&mut node.send(huge_head).await).await.status, 431);
    assert_eq!(node.server.stats().streams_started, 0);
}

#[tokio::test]
async fn a_request_that_never_finishes_loses_its_socket() {
    let mut options = options();
    options.timeouts.request = Duration::from_millis(500);
    let node = Node::start(options).await;
    let whole = request("POST /sync/stream", &token("ann"), "{}");
    let mut no_body = node.send(&whole[..whole.len() - 1]).await;
    let _others = (node.send("").await, node.send(&whole[..30]).await, Client::upgrade(&node, "").await);
    assert_eq!(read_reply(&mut no_body).await.status, 408);
    eventually("all four are closed", || node.server.stats().open_sockets == 0).await;
    assert_eq!(node.server.stats().refused["request_too_slow"], 2);
}

#[tokio::test]
async fn a_large_request_may_take_longer_than_the_time_limit_while_it_keeps_coming() {
    let mut options = options();
    options.timeouts.request = Duration::from_secs(3);
    let node = Node::start(options).await;
    let body = json!({"parameters": {"padding": "x".repeat(200_000)}}).to_string();
    let whole = request("POST /sync/stream", &token("ann"), &body);
    let mut socket = node.send("").await;
    for piece in whole.as_bytes().chunks(5000) {
        socket.write_all(piece).await.expect("the node has hung up");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}

#[tokio::test]
async fn a_request_that_starts_quickly_cannot_then_trickle() {
    let mut options = options();
    options.timeouts.request = Duration::from_millis(500);
    let node = Node::start(options).await;
    let body = json!({"parameters": {"padding": "x".repeat(1_000_000)}}).to_string();
    let whole = request("POST /sync/stream", &token("ann"), &body);
    let (start, rest) = whole.split_at(whole.len() - 100);
    let mut socket = node.send(start).await;
    for byte in rest.bytes() {
        tokio::time::sleep(Duration::from_millis(100)).await;
        if socket.write_all(&[byte]).await.is_err() {
            break;
        }
    }
    assert_eq!(node.server.stats().refused.get("request_too_slow"), Some(&1));
}

#[tokio::test]
async fn a_user_with_large_requests_is_refused_first_and_then_makes_way_for_others() {
    let mut options = options();
    options.limits.max_session_bytes = 4 << 20;
    let node = Node::start(options).await;
    let first_line = async |user: &str, padding: usize, transport| {
        let request = json!({"parameters": {"padding": "x".repeat(padding)}}).to_string();
        let mut connection = node.open(&token(user), request.as_bytes(), transport).await?;
        connection.next_line().await?;
        Ok::<_, TransportError>(connection)
    };
    for (heavy, transport) in [("ann", Transport::default()), ("bob", Transport::WebSocket)] {
        let mut open = Vec::new();
        let refused = loop {
            match first_line(heavy, 300_000, transport).await {
                Ok(connection) => open.push(connection),
                Err(refused) => break refused.to_string(),
            }
        };
        assert!(
            (8..=10).contains(&open.len()) && refused.contains("PSYNC_S2304"),
            "{}: {refused}",
            open.len()
        );
        while node.server.stats().session_bytes < 3900 << 10
            && !node.server.connections(heavy).iter().any(was_shed)
        {
            open.push(first_line(&format!("light {}", open.len()), 20_000, transport).await.unwrap());
        }
        eventually("the heavy user loses streams", || node.server.connections(heavy).iter().any(was_shed))
            .await;
        assert!(
            (10..open.len()).all(|user| node.server.connections(&format!("light {user}"))[0].ended.is_none())
        );
        drop(open);
        eventually("the budget is free again", || node.server.stats().session_bytes == 0).await;
    }
}

fn was_shed(connection: &bucketsync_server::Connection) -> bool {
    connection.ended == Some("over_quota") && connection.last_checkpoint.is_some()
}

#[tokio::test]
async fn requests_that_would_swell_in_memory_are_refused_as_too_large() {
    let node = Node::start(options()).await;
    let many_objects = json!({"parameters": {"junk": vec![json!({"": 0}); 200_000]}}).to_string();
    let reply =
        read_reply(&mut node.send(request("POST /sync/stream", &token("ann"), &many_objects)).await).await;
    assert_eq!(reply.status, 413);
    let refused = async {
        node.open(&token("ann"), many_objects.as_bytes(), Transport::WebSocket)
            .await?
            .next_line()
            .await
            .map(drop)
    };
    assert!(refused.await.unwrap_err().to_string().contains("so many values"));
}

fn damage(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        let place = random.random_range(0..bytes.len());
        match random.random_range(0..4) {
            0 => bytes.truncate(place + 1),
            1 => bytes.insert(place, random.random()),
            _ => bytes[place] = random.random(),
        }
    }
}

#[tokio::test]
async fn damaged_requests_and_frames_end_only_their_own_connection() {
    let node = Node::start(options()).await;
    let mut bystander = node.connect("bob", Transport::WebSocket).await;
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..300 {
        let mut bytes =
            request("POST /sync/stream", &token("ann"), r#"{"buckets":[{"name":"a","after":"1"}]}"#).into();
        damage(&mut bytes, &mut random);
        let mut socket = node.send(bytes).await;
        let _ = socket.shutdown().await;
        let _ = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();

        let mut client = Client::upgrade(&node, ["application/json", "application/bson"][round % 2]).await;
        let mut frames = client.opening_frames(&token("ann"), 10);
        damage(&mut frames[random.random_range(0..2)], &mut random);
        for frame in frames {
            let _ = client.socket.send(Message::binary(frame)).await;
        }
        let _ = client.socket.close(None).await;
        let mut closed = false;
        while let Some(Ok(message)) = timeout(PATIENCE, client.socket.next()).await.unwrap() {
            closed = message.is_close();
        }
        // A task that had panicked would have dropped its socket with no closing frame.
        assert!(closed, "round {round}");
    }
    node.write("bob", 0..3, 50);
    node.assert_catches_up(&mut bystander, "bob").await;
    eventually("only the bystander is left", || node.server.stats().open_sockets == 1).await;
    assert_eq!(node.server.stats().open_streams, 1);
}

#[tokio::test]
async fn half_an_emoji_in_a_request_or_a_claim_stops_no_stream_but_names_no_user() {
    let node = Node::start(options()).await;
    node.write("ann", 0..3, 50);
    let sign = |claims| {
        crate::keys::Signer::usual().sign(&crate::keys::claims(claims).to_string().replace("HALF", r"\ud83d"))
    };
    let request = br#"{"parameters": {"start": "gas\ud83d"}, "app_metadata": {"\udd25": "x"}}"#;
    let transport = bucketsync_client::Transport::default();
    let token = sign(serde_json::json!({"sub": "ann", "name": "Ann HALF"}));
    let connection = node.open(&token, request, transport).await.unwrap();
    let mut tablet = bucketsync_client::Tablet::new("", bucketsync_client::Mode::Full);
    tablet.connect();
    node.assert_catches_up(&mut Device { tablet, connection, transport }, "ann").await;
    assert_eq!(node.try_stream(&sign(serde_json::json!({"sub": "annHALF"}))).await.status, 401);
}
