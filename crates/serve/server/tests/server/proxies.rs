//! What proxies and load balancers need of a node, and the settings for them that the docs give.

use std::net::SocketAddr;
use std::time::Duration;

use bucketsync_client::{Connection, Encoding, Format, Mode, Tablet, Transport};
use bucketsync_server::Unavailable;
use bucketsync_testkit::{Haproxy, Nginx, Upstream, wait_for};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::keys::{Signer, claims};
use crate::node::*;
use crate::raw::{read_reply, request};

const OVER_HTTP: [Transport; 2] =
    [Transport::Http(Format::Ndjson, Encoding::Identity), Transport::Http(Format::Bson, Encoding::Gzip)];

/// A download, and then a live update. `jwt` is Ann's, and `padding` lengthens her request.
async fn assert_syncs(node: &Node, url: &str, transport: Transport, jwt: &str, padding: usize) {
    let mut tablet = Tablet::new("tablet", Mode::Full);
    let mut request: Value = serde_json::from_slice(&tablet.connect()).unwrap();
    request["padding"] = "x".repeat(padding).into();
    let (endpoint, request) = (url.parse().unwrap(), request.to_string());
    let connection = Connection::open(&endpoint, jwt, request.as_bytes(), transport).await.unwrap();
    let mut device = Device { tablet, connection, transport };
    node.assert_catches_up(&mut device, "ann").await;
    node.write("ann", 0..1, 50);
    node.assert_catches_up(&mut device, "ann").await;
}

async fn node_with_rows() -> Node {
    let mut options = options();
    // So that no keepalive pushes a held line through.
    options.timeouts.keepalive = 10 * PATIENCE;
    let node = Node::start(options).await;
    node.write("ann", 0..2000, 300);
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn the_documented_proxies_carry_the_largest_request_and_token_on_each_transport() {
    let node = node_with_rows().await;
    let nginx = Nginx::balance(&[node.address]).await.unwrap();
    let haproxy = Haproxy::balance(&[node.address.into()]).await.unwrap();
    let jwt = Signer::usual().sign(&claims(json!({"sub": "ann", "padding": "x".repeat(45_000)})));
    for proxy in [nginx.address(), haproxy.address()] {
        for transport in OVER_HTTP.into_iter().chain([Transport::WebSocket, Transport::DeflatedWebSocket]) {
            assert_syncs(&node, &format!("http://{proxy}"), transport, &jwt, (4 << 20) - 1000).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_untuned_nginx_in_front_of_the_documented_proxies_holds_nothing_back() {
    let node = node_with_rows().await;
    let nginx = Nginx::balance(&[node.address]).await.unwrap();
    let haproxy = Haproxy::balance(&[node.address.into()]).await.unwrap();
    for inner in [nginx.address(), haproxy.address()] {
        let outer = Nginx::start(inner).await.unwrap();
        for transport in OVER_HTTP {
            assert_syncs(&node, &format!("http://{}", outer.address()), transport, &token("ann"), 0).await;
        }
    }
}

async fn status_at(address: SocketAddr, line: &str) -> u16 {
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.write_all(request(line, "", "").as_bytes()).await.unwrap();
    read_reply(&mut socket).await.status
}

#[tokio::test(flavor = "multi_thread")]
async fn no_kind_of_health_check_passes_a_node_that_is_not_ready() {
    let node = Node::start(options()).await;
    let haproxy = Haproxy::balance(&[node.address.into()]).await.unwrap();
    let checks = ["GET", "HEAD", "OPTIONS"].map(|method| format!("{method} /probes/readiness"));
    assert_eq!(status_at(node.address, &checks[2]).await, 200);
    assert_eq!(status_at(haproxy.address(), "GET /probes/liveness").await, 200);

    node.cluster.readiness.send_modify(|readiness| *readiness = Err(Unavailable("cut off".into())));
    for check in checks.iter().map(String::as_str).chain(["OPTIONS /", "OPTIONS /sync/probes/readiness"]) {
        let mut socket = node.send(request(check, "", "")).await;
        assert_eq!(crate::raw::read_through(&mut socket, "HTTP/1.1 40").await, "HTTP/1.1 40", "{check}");
    }
    let is_out = async || (status_at(haproxy.address(), "GET /probes/liveness").await == 503).then_some(());
    wait_for("HAProxy to take the node out", is_out).await.unwrap();
}

/// Stands in for a node's admin port. It answers each probe with the status that the test has set for its path, or not at all.
struct AdminPort {
    port: u16,
    /// For `/probes/room`, and for any other path.
    statuses: watch::Sender<[u16; 2]>,
    /// How many of each have been answered.
    probes: watch::Receiver<[usize; 2]>,
}

const SILENT: u16 = 0;

impl AdminPort {
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        let ((statuses, wanted), (count, probes)) = (watch::channel([200; 2]), watch::channel([0; 2]));
        tokio::spawn(async move {
            let mut unanswered = Vec::new();
            while let Ok((socket, _)) = listener.accept().await {
                let (mut socket, mut line, statuses) =
                    (BufReader::new(socket), String::new(), *wanted.borrow());
                let _ = socket.read_line(&mut line).await;
                let kind = usize::from(!line.contains("/probes/room"));
                let status = statuses[kind];
                if status == SILENT {
                    unanswered.push(socket);
                    continue;
                }
                let _ = socket.write_all(format!("HTTP/1.0 {status} Status\r\n\r\n").as_bytes()).await;
                count.send_modify(|count| count[kind] += 1);
            }
        });
        Self { port, statuses, probes }
    }

    /// Returns once HAProxy has had more such answers than either backend takes to declare a node dead.
    async fn answer(&mut self, statuses: [u16; 2]) {
        self.statuses.send_replace(statuses);
        let before = *self.probes.borrow();
        for kind in (0..2).filter(|&kind| statuses[kind] != SILENT) {
            self.probes.wait_for(|count| count[kind] >= before[kind] + [10, 6][kind]).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn haproxy_spares_a_busy_or_draining_node_new_tablets_and_cuts_only_a_silent_ones_streams() {
    let (node, other) = (Node::start(options()).await, Node::start(options()).await);
    let (mut admin, mut other_admin) = (AdminPort::start().await, AdminPort::start().await);
    let upstream =
        |node: &Node, admin: &AdminPort| Upstream { address: node.address, admin_port: admin.port };
    let haproxy = Haproxy::balance(&[upstream(&node, &admin), upstream(&other, &other_admin)]).await.unwrap();
    let endpoint = format!("http://{}", haproxy.address()).parse().unwrap();
    let connect = async || {
        let (mut tablet, transport) = (Tablet::new("tablet", Mode::Full), OVER_HTTP[0]);
        let connection =
            Connection::open(&endpoint, &token("ann"), &tablet.connect(), transport).await.unwrap();
        Device { tablet, connection, transport }
    };
    let started = || [&node, &other].map(|node| node.server.stats().streams_started);
    let (busy, draining) = ([400, 200], [400, 400]);

    // A busy node is still used when no other can be.
    tokio::join!(admin.answer(busy), other_admin.answer(draining));
    let mut device = connect().await;
    assert_eq!(started(), [1, 0]);

    for (round, statuses) in [(1, busy), (2, draining)] {
        tokio::join!(admin.answer(statuses), other_admin.answer([200; 2]));
        let _others = (connect().await, connect().await);
        assert_eq!(started(), [1, 2 * round]);
        node.write("ann", 0..1, 50);
        node.assert_catches_up(&mut device, "ann").await;
    }

    admin.statuses.send_replace([SILENT; 2]);
    eventually("HAProxy cuts the stream", || node.server.stats().open_streams == 0).await;
}

/// A late HAProxy sees just that.
#[tokio::test(flavor = "multi_thread")]
async fn haproxy_cuts_no_stream_while_all_of_its_checks_time_out() {
    let node = Node::start(options()).await;
    let mut admins = [AdminPort::start().await, AdminPort::start().await];
    let upstreams = admins.each_ref().map(|admin| Upstream { address: node.address, admin_port: admin.port });
    let haproxy = Haproxy::balance(&upstreams).await.unwrap();
    let (mut tablet, transport) = (Tablet::new("tablet", Mode::Full), OVER_HTTP[0]);
    let endpoint = format!("http://{}", haproxy.address()).parse().unwrap();
    let connection = Connection::open(&endpoint, &token("ann"), &tablet.connect(), transport).await.unwrap();
    let mut device = Device { tablet, connection, transport };
    admins[0].answer([200; 2]).await;

    admins.iter().for_each(|admin| _ = admin.statuses.send_replace([SILENT; 2]));
    let is_out = async || (status_at(haproxy.address(), "GET /probes/liveness").await == 503).then_some(());
    wait_for("HAProxy to take both for down", is_out).await.unwrap();
    let [first, second] = &mut admins;
    tokio::join!(first.answer([200; 2]), second.answer([200; 2]));
    node.write("ann", 0..1, 50);
    node.assert_catches_up(&mut device, "ann").await;
}

/// An HAProxy with one late thread sees that.
#[tokio::test(flavor = "multi_thread")]
async fn haproxy_cuts_no_node_that_answers_either_of_its_checks() {
    let (node, other) = (Node::start(options()).await, Node::start(options()).await);
    let (mut admin, mut other_admin) = (AdminPort::start().await, AdminPort::start().await);
    let upstreams = [(&node, &admin), (&other, &other_admin)]
        .map(|(node, admin)| Upstream { address: node.address, admin_port: admin.port });
    let haproxy = Haproxy::balance(&upstreams).await.unwrap();
    other_admin.answer([400; 2]).await;
    let (mut tablet, transport) = (Tablet::new("tablet", Mode::Full), OVER_HTTP[0]);
    let endpoint = format!("http://{}", haproxy.address()).parse().unwrap();
    let connection = Connection::open(&endpoint, &token("ann"), &tablet.connect(), transport).await.unwrap();
    let mut device = Device { tablet, connection, transport };

    for statuses in [[200, SILENT], [SILENT, 200]] {
        admin.answer(statuses).await;
        node.write("ann", 0..1, 50);
        node.assert_catches_up(&mut device, "ann").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn haproxy_leaves_a_silent_nodes_namesake_in_another_backend_alone() {
    let node = Node::start(options()).await;
    let mut admins = [AdminPort::start().await, AdminPort::start().await];
    let upstreams = admins.each_ref().map(|admin| Upstream { address: node.address, admin_port: admin.port });
    let config = format!("{}\nbackend uploads\n    server a a:8080 no-check\n", Haproxy::CONFIG);
    let haproxy = Haproxy::pass_tls(&config, &upstreams, 100).await.unwrap();

    admins[0].statuses.send_replace([SILENT; 2]);
    eventually("the node is down", || haproxy.log().contains("ready/n0 is DOWN")).await;
    admins[1].answer([200; 2]).await;
    assert!(!haproxy.log().contains("uploads/n0"), "{}", haproxy.log());
}

#[tokio::test(flavor = "multi_thread")]
async fn haproxy_waits_for_a_node_that_is_slow_to_shake_hands() {
    let (node, mut admin) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), AdminPort::start().await);
    let upstream = Upstream { address: node.local_addr().unwrap(), admin_port: admin.port };
    let haproxy = Haproxy::balance_over_tls(&[upstream]).await.unwrap();
    admin.answer([200; 2]).await;

    let mut tablet = TcpStream::connect(haproxy.address()).await.unwrap();
    tablet.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    let (mut attempt, _) = node.accept().await.unwrap();
    let mut hello = Vec::new();
    let end = tokio::time::timeout(Duration::from_secs(3), attempt.read_to_end(&mut hello)).await;
    assert!(end.is_err(), "HAProxy gave up");
    assert!(!hello.starts_with(b"GET"));
}

#[tokio::test(flavor = "multi_thread")]
async fn haproxy_passes_on_a_hang_up_at_once() {
    let node = node_with_rows().await;
    let haproxy = Haproxy::balance(&[node.address.into()]).await.unwrap();
    let mut socket = tokio::net::TcpStream::connect(haproxy.address()).await.unwrap();
    socket.write_all(request("POST /sync/stream", &token("bob"), "{}").as_bytes()).await.unwrap();
    crate::raw::read_through(&mut socket, "checkpoint_complete").await;
    // With bytes unread, closing would send a reset, which no proxy hides.
    socket.shutdown().await.unwrap();
    assert_eq!(node.end_of("bob").await, "client_left");
}

#[tokio::test(flavor = "multi_thread")]
async fn haproxy_reads_only_a_little_ahead_of_a_tablet() {
    let node = Node::start(options()).await;
    node.write("ann", 0..4000, 4000);
    let haproxy = Haproxy::balance(&[node.address.into()]).await.unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(8 << 10).unwrap();
    let mut socket = socket.connect(haproxy.address()).await.unwrap();
    socket.write_all(request("POST /sync/stream", &token("ann"), "{}").as_bytes()).await.unwrap();
    eventually("the download begins", || node.server.stats().bytes_sent > 100_000).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let sent = node.server.stats().bytes_sent;
    assert!(sent < 3 << 19, "{sent} bytes have left the node");
}

#[tokio::test]
async fn a_connection_outlasts_the_time_for_a_request_or_says_that_it_will_close() {
    let mut options = options();
    (options.timeouts.request, options.limits.max_streams) = (Duration::from_secs(1), Some(100));
    let node = Node::start(options).await;
    let (probe, mut kept) = (request("GET /probes/liveness", "", ""), Vec::new());
    for _ in 0..40 {
        let mut socket = node.send(&probe).await;
        if !read_reply(&mut socket).await.head.contains("connection: close") {
            kept.push(socket);
        }
    }
    assert_eq!(kept.len(), 32);

    // A browser's request follows its preflight at once, so that connection needs no place.
    let mut browser = node.send(preflight("/sync/stream")).await;
    assert!(!read_reply(&mut browser).await.head.contains("connection: close"));
    eventually("it is closed when no request follows", || node.server.stats().open_sockets == 32).await;
    for socket in &mut kept {
        socket.write_all(probe.as_bytes()).await.unwrap();
        assert_eq!(read_reply(socket).await.status, 200);
    }
}

fn preflight(path: &str) -> String {
    format!("OPTIONS {path} HTTP/1.1\r\nOrigin: https://app\r\nAccess-Control-Request-Method: POST\r\n\r\n")
}

#[tokio::test]
async fn under_a_prefix_a_websocket_works_and_a_browser_can_read_the_404() {
    let node = node_with_rows().await;
    let url = format!("http://{}/prefix", node.address);
    assert_syncs(&node, &url, Transport::WebSocket, &token("ann"), 0).await;

    let allowed = read_reply(&mut node.send(preflight("/prefix/sync/stream")).await).await;
    let refused = node.call("POST /prefix/sync/stream", &token("ann"), "{}").await;
    assert_eq!((allowed.status, refused.status), (204, 404));
    assert!([allowed.head, refused.head].iter().all(|head| head.contains("access-control-allow-origin: *")));
    assert!(refused.body.to_string().contains("/prefix/sync/stream"));
}
