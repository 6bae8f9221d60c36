//! What a client that behaves gets.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_client::{Event, Mode, Tablet, Transport};
use bucketsync_server::TlsOptions;
use bucketsync_testkit::Certificates;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::node::*;
use crate::raw::{read_reply, read_through, request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_transport_downloads_follows_and_resumes() {
    let node = Node::start(options()).await;
    node.write("ann", 0..3000, 400);
    node.write("bob", 0..5, 400);
    for transport in every_transport() {
        let mut device = node.connect("ann", transport).await;
        node.assert_catches_up(&mut device, "ann").await;
        for (ids, size) in [(5..6, 50), (2990..3020, 400), (7..8, 2 << 20), (7..8, 50)] {
            node.write("ann", ids, size);
            node.assert_catches_up(&mut device, "ann").await;
        }

        let request = device.tablet.connect();
        node.write("ann", 0..10, 400);
        device.tablet.take_counters();
        device.connection = node.open(&token("ann"), &request, transport).await.unwrap();
        node.assert_catches_up(&mut device, "ann").await;
        assert_eq!(device.tablet.counters().puts, 10, "{transport:?}");
    }
    eventually("all streams are gone", || node.server.stats().open_sockets == 0).await;
    let stats = node.server.stats();
    assert_eq!(
        (stats.streams_started, stats.first_checkpoint.count, stats.ended["client_left"]),
        (16, 16, 16)
    );
    let connections = node.server.connections("ann");
    assert_eq!(connections.iter().map(|each| each.bytes_sent).sum::<u64>(), stats.bytes_sent);
    assert_eq!((connections[0].transport, connections[0].client_id.as_str()), ("websocket", "device-of-ann"));
    assert!(connections.iter().all(|each| each.last_checkpoint.is_some()));
    assert!(node.server.connections("bob").is_empty());
}

#[tokio::test]
async fn a_long_download_comes_in_growing_sorted_lines_and_resumes_after_any_of_them() {
    let node = Node::start(options()).await;
    // As text, these ids are not in the order of their ops.
    node.write("ann", 0..20_000, 200);
    for transport in every_transport() {
        let mut device = node.connect("ann", transport).await;
        let (mut carried, mut longest, mut cuts) = (0, 0, Vec::new());
        while device.tablet.counters().puts < 20_000 {
            let line = device.connection.next_line().await.unwrap().unwrap();
            assert!(line.len() < carried + (400 << 10), "{} bytes after {carried}", line.len());
            carried += line.len();
            let Event::Data(data) = device.tablet.receive(transport.format(), line).unwrap() else {
                continue;
            };
            if data.ops.len() > 1000 {
                assert!(
                    data.ops[..data.ops.len() - 1]
                        .is_sorted_by_key(|op| op.object_id.as_deref().map(str::to_owned))
                );
                longest = longest.max(data.ops.len());
                cuts.push(device.tablet.clone());
            }
        }
        assert!(longest > 3000, "{transport:?}: the longest line has {longest} ops");
        for mut tablet in cuts {
            let connection = node.open(&token("ann"), &tablet.connect(), transport).await.unwrap();
            let mut resumed = Device { tablet, connection, transport };
            node.assert_catches_up(&mut resumed, "ann").await;
            assert_eq!(resumed.tablet.counters().puts, 20_000);
        }
    }
}

#[tokio::test]
async fn a_stream_waits_for_the_read_barrier() {
    let node = Node::start(options()).await;
    node.cluster.barrier_open.send_replace(false);
    let catch_up_with_the_leader = async {
        eventually("the stream reaches the barrier", || node.cluster.barrier_open.receiver_count() == 1)
            .await;
        node.write("ann", 0..3, 50);
        node.cluster.barrier_open.send_replace(true);
    };
    let (mut device, ()) = tokio::join!(node.connect("ann", Transport::default()), catch_up_with_the_leader);
    assert_eq!(device.next_completion().await.changes.len(), 3);
}

#[tokio::test]
async fn a_barrier_that_never_opens_is_a_refusal() {
    let mut options = options();
    options.timeouts.backend = Duration::from_millis(50);
    let node = Node::start(options).await;
    node.cluster.barrier_open.send_replace(false);
    assert_eq!(node.try_stream(&token("ann")).await.status, 503);
    assert_eq!(node.end_of("ann").await, "not_ready");
}

#[tokio::test]
async fn a_browser_can_preflight_and_then_stream_on_one_connection() {
    let node = Node::start(options()).await;
    let mut socket = node.send(request("OPTIONS /sync/stream", "", "")).await;
    let preflight = read_reply(&mut socket).await;
    assert_eq!(preflight.status, 204);
    assert!(
        preflight.head.contains("access-control-allow-origin: *") && preflight.head.contains("x-user-agent")
    );

    // With the body in chunks, and only after it has been asked for.
    let head = format!("POST /sync/stream HTTP/1.1\r\nAuthorization: Bearer {}\r\n", token("ann"));
    socket
        .write_all(format!("{head}Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n").as_bytes())
        .await
        .unwrap();
    assert_eq!(read_reply(&mut socket).await.status, 100);
    socket.write_all(b"1\r\n{\r\n1\r\n}\r\n0\r\n\r\n").await.unwrap();
    let reply = read_reply(&mut socket).await;
    for header in
        ["content-type: application/x-ndjson", "x-accel-buffering: no", "access-control-allow-origin: *"]
    {
        assert!(reply.head.contains(&format!("{header}\r\n")), "{header} in {}", reply.head);
    }
    read_through(&mut socket, "checkpoint_complete").await;
}

#[tokio::test]
async fn an_http_1_0_proxy_gets_no_chunks() {
    let node = Node::start(options()).await;
    let mut socket =
        node.send(request("POST /sync/stream", &token("ann"), "{}").replace("HTTP/1.1", "HTTP/1.0")).await;
    assert!(!read_reply(&mut socket).await.head.contains("transfer-encoding"));
    let line = BufReader::new(socket).lines().next_line().await.unwrap().unwrap();
    assert!(serde_json::from_str::<Value>(&line).unwrap()["checkpoint"].is_object());
}

#[tokio::test]
async fn other_paths_go_to_the_admin_routes() {
    let node = Node::start(options()).await;
    let admin = node.call("GET /admin/hello", "", "").await;
    assert_eq!((admin.status, admin.head.contains("access-control")), (200, false));
    let unknown = node.call("GET /nothing", "", "").await;
    assert_eq!((unknown.status, error_code(&unknown.body)), (404, "PSYNC_S2002"));
}

#[tokio::test]
async fn tls_carries_a_download_that_fills_its_buffers() {
    let Certificates { authority, certificate, key } = Certificates::generate().unwrap();
    let mut options = options();
    options.tls = Some(TlsOptions { certificate_chain: certificate, private_key: key });
    let node = Node::start(options).await;
    node.write("ann", 0..2000, 4000);

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    let config =
        rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
    let client = reqwest::Client::builder()
        .tls_backend_preconfigured(config)
        .no_proxy()
        .timeout(PATIENCE)
        .build()
        .unwrap();
    let url = |scheme| format!("{scheme}://{}/sync/stream", node.address);
    assert!(client.post(url("http")).send().await.is_err());

    let mut response = client.post(url("https")).bearer_auth(token("ann")).body("{}").send().await.unwrap();
    eventually("the socket is full", || node.server.stats().bytes_unsent > 0).await;
    let mut body = Vec::new();
    while !String::from_utf8_lossy(&body[body.len().saturating_sub(80)..]).contains("checkpoint_complete") {
        body.extend(response.chunk().await.unwrap().unwrap());
    }
    let lines = serde_json::Deserializer::from_slice(&body).into_iter::<Value>().map_while(Result::ok);
    assert_eq!(lines.map(|line| crate::raw::ops_of(&line).len()).sum::<usize>(), 2000);
}

#[tokio::test]
async fn a_returning_tablet_gets_anothers_line_only_if_it_lacks_the_same_ops() {
    let node = Node::start(options()).await;
    let transport = Transport::Http(bucketsync_client::Format::Bson, bucketsync_client::Encoding::Gzip);
    let mut away = Vec::new();
    // The second and third stop at different checkpoints, with no op of their bucket between them.
    for (user, ids) in [("ann", 0..3), ("ann", 1..2), ("bob", 0..1), ("ann", 2..4)] {
        node.write(user, ids, 50);
        let mut device = node.connect("ann", transport).await;
        node.assert_catches_up(&mut device, "ann").await;
        away.push(device.tablet);
    }
    node.write("ann", 1..2, 50);
    // Lines are kept only for a bucket with several readers.
    let mut others = Vec::new();
    for _ in 0..3 {
        let mut device = node.connect("ann", transport).await;
        node.assert_catches_up(&mut device, "ann").await;
        others.push(device);
    }
    for (index, is_shared) in [(1, false), (2, true), (3, false), (0, false)] {
        let (mut tablet, hits) = (away[index].clone(), node.hub.stats().cache_hits);
        let connection = node.open(&token("ann"), &tablet.connect(), transport).await.unwrap();
        node.assert_catches_up(&mut Device { tablet, connection, transport }, "ann").await;
        assert_eq!(node.hub.stats().cache_hits - hits, u64::from(is_shared), "tablet {index}");
    }
}

#[tokio::test]
async fn only_a_client_that_sends_streams_is_spared_the_fields_that_it_does_not_read() {
    let node = Node::start(options()).await;
    node.write("ann", 0..1, 50);
    for (request, is_terse) in [(r#"{"streams":{}}"#, true), ("{}", false)] {
        let mut connection =
            node.open(&token("ann"), request.as_bytes(), Transport::default()).await.unwrap();
        let mut next = async || -> serde_json::Value {
            serde_json::from_slice(connection.next_line().await.unwrap().unwrap()).unwrap()
        };
        assert_eq!(next().await["checkpoint"]["buckets"][0]["priority"].is_null(), is_terse);
        let data = &next().await["data"];
        assert_eq!(["after", "next_after", "has_more"].map(|field| data[field].is_null()), [is_terse; 3]);
    }
}

#[tokio::test]
async fn a_device_that_offers_the_hybrid_key_exchange_needs_no_second_hello() {
    let Certificates { authority, certificate, key } = Certificates::generate().unwrap();
    let mut options = options();
    options.tls = Some(TlsOptions { certificate_chain: certificate, private_key: key });
    let node = Node::start(options).await;

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    let config =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tcp = tokio::net::TcpStream::connect(node.address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let tls = connector.connect(node.address.ip().into(), tcp).await.unwrap();
    let group = tls.get_ref().1.negotiated_key_exchange_group().unwrap().name();
    assert_eq!(group, rustls::NamedGroup::X25519MLKEM768);
    assert_eq!(tls.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
}

#[tokio::test]
async fn a_tablet_with_as_many_buckets_as_it_may_have_can_name_them_all() {
    let node = Node::start(options()).await;
    let name = |n| format!(r#"asked#t["{n:04}{}"]"#, "x".repeat(380));
    let buckets: Vec<_> =
        (0..10_000).map(|n| json!({"name": name(n), "after": i64::MAX.to_string()})).collect();
    let request = json!({"buckets": buckets}).to_string();
    node.open(&token("ann"), request.as_bytes(), Transport::default()).await.unwrap();
}

#[tokio::test]
async fn a_held_tablet_gets_only_keepalives_until_the_hold_ends() {
    let mut options = options();
    options.timeouts.keepalive = Duration::from_millis(300);
    let (node, transport) = (Node::start(options).await, Transport::default());
    node.write("ann", 0..2, 50);
    node.cluster.put("asked#t[7]", [("other".into(), "{}".into())]);
    let mut tablet = Tablet::new("a", Mode::Full);
    let request = tablet.connect_with(json!({"parameters": {"lists": [7]}}).as_object().unwrap());
    let mut device = Device {
        connection: node.open(&token("ann"), &request, transport).await.unwrap(),
        tablet,
        transport,
    };
    device.next_completion().await;

    node.cluster.hold("mine#t");
    device.connection = node.open(&token("ann"), &device.tablet.connect(), transport).await.unwrap();
    for _ in 0..15 {
        assert!(device.connection.next_line().await.unwrap().unwrap().starts_with(br#"{"token_expires_in""#));
    }
    node.cluster.hold("unread#t");
    device.next_completion().await;
    assert_eq!(device.tablet.rows().count(), 2);
}
