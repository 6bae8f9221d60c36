//! What the Dart, Kotlin, Swift and .NET SDKs send and need, according to their sources.
//!
//! They all hand each line to the same core as the SDKs that `testing/sdk` runs. So only their requests, their
//! framing and their checks of a reply are stated here.

use std::io::Write;

use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::node::*;
use crate::raw::{ops_of, read_reply, read_through};
use crate::rsocket::Client;

const NDJSON: &str = "application/x-ndjson";
const BSON: &str = "application/vnd.powersync.bson-stream";

/// Where Swift's line reader ends a line. The others end one at the first two.
const LINE_BREAKS: [char; 7] = ['\n', '\r', '\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];

struct Sdk {
    name: &'static str,
    headers: &'static str,
    /// Dart compares the whole header with this, and Swift refuses any other media type.
    content_type: &'static str,
    inflates: bool,
}

const SDKS: [Sdk; 4] = [
    Sdk {
        name: "Dart 2.2",
        headers: "content-type: application/json; charset=utf-8\r\naccept-encoding: gzip\r\n\
                  accept: application/vnd.powersync.bson-stream;q=0.9,application/x-ndjson;q=0.8",
        content_type: BSON,
        inflates: true,
    },
    Sdk {
        name: "Kotlin 1.13",
        headers: "Content-Type: application/json\r\nAccept: application/x-ndjson\r\nAccept-Encoding: gzip",
        content_type: NDJSON,
        inflates: true,
    },
    Sdk {
        name: "Swift 1.14",
        headers: "Content-Type: application/json\r\nAccept: application/x-ndjson\r\n\
                  Accept-Encoding: gzip, deflate, br",
        content_type: NDJSON,
        inflates: true,
    },
    Sdk {
        name: ".NET 0.1",
        headers: "Content-Type: application/json; charset=utf-8\r\nx-user-agent: powersync-dotnet/0.1.1",
        content_type: NDJSON,
        inflates: false,
    },
];

impl Sdk {
    async fn send(&self, node: &Node, line: &str, jwt: &str, body: &str) -> TcpStream {
        let length =
            if body.is_empty() { String::new() } else { format!("Content-Length: {}\r\n", body.len()) };
        let head = format!("{line} HTTP/1.1\r\nHost: test\r\nAuthorization: Token {jwt}\r\n{}", self.headers);
        node.send(format!("{head}\r\n{length}\r\n{body}")).await
    }

    /// The lines through the first completion. The stream stays open, so nothing may wait for its end.
    async fn first_download(&self, socket: &mut TcpStream) -> Vec<Value> {
        let (mut inflater, mut plain) = (flate2::write::GzDecoder::new(Vec::new()), Vec::new());
        while !plain.windows(19).any(|bytes| bytes == b"checkpoint_complete") {
            let size = usize::from_str_radix(read_through(socket, "\r\n").await.trim(), 16).unwrap();
            let mut chunk = vec![0; size + 2];
            socket.read_exact(&mut chunk).await.unwrap();
            if self.inflates {
                inflater.write_all(&chunk[..size]).and_then(|()| inflater.flush()).unwrap();
                plain.append(inflater.get_mut());
            } else {
                plain.extend(&chunk[..size]);
            }
        }
        if self.content_type == BSON {
            let mut rest = plain.as_slice();
            return std::iter::from_fn(|| (!rest.is_empty()).then(|| bson::from_reader(&mut rest).unwrap()))
                .collect();
        }
        // Kotlin and .NET hand on an empty line too, which the core refuses. Kotlin fails on an unended one.
        let text = String::from_utf8(plain).unwrap();
        let lines = text.strip_suffix('\n').expect("the last line is ended").split(LINE_BREAKS);
        lines.map(|line| serde_json::from_str(line).expect(self.name)).collect()
    }
}

#[tokio::test]
async fn each_reads_whole_lines_of_the_type_that_it_expects() {
    let node = Node::start(options()).await;
    let text = String::from_iter(LINE_BREAKS);
    let data = json!({"note": text.repeat(500)}).to_string();
    node.cluster.put(&Node::bucket("ann"), [(text.clone(), data.clone())]);
    let request = r#"{"buckets":[],"raw_data":true,"client_id":"c","parameters":null,"app_metadata":null,
                      "streams":{"include_defaults":true,"subscriptions":[]}}"#;
    for sdk in SDKS {
        let mut socket = sdk.send(&node, "POST /sync/stream", &token("ann"), request).await;
        let reply = read_reply(&mut socket).await;
        assert_eq!(reply.status, 200, "{}", sdk.name);
        assert!(reply.head.contains(&format!("content-type: {}\r\n", sdk.content_type)), "{}", sdk.name);
        assert_eq!(reply.head.contains("content-encoding"), sdk.inflates, "{}", sdk.name);

        let lines = sdk.first_download(&mut socket).await;
        let op = &lines[2]["data"]["data"][0];
        assert_eq!((lines.len(), &op["object_id"], &op["data"]), (4, &json!(text), &json!(data)));
    }
}

#[tokio::test]
async fn each_gets_a_write_checkpoint_as_plain_text_and_a_401_for_a_bad_token() {
    let node = Node::start(options()).await;
    for sdk in SDKS {
        let ask = "GET /write-checkpoint2.json?client_id=0b9c1c0e-6f0d-4a5e-9d57-1f4f3b1f7a11";
        let reply = read_reply(&mut sdk.send(&node, ask, &token("ann"), "").await).await;
        let number = reply.body["data"]["write_checkpoint"].as_str().map(str::parse::<i64>);
        assert!(reply.status == 200 && matches!(number, Some(Ok(1..))), "{}: {}", sdk.name, reply.body);

        // No other status makes them fetch a new token.
        for (line, body) in [(ask, ""), ("POST /sync/stream", "{}")] {
            assert_eq!(read_reply(&mut sdk.send(&node, line, "a.b.c", body).await).await.status, 401);
        }
    }
}

#[test]
fn keepalives_come_before_kotlin_gives_up() {
    assert!(options().timeouts.keepalive.mul_f32(1.1) < std::time::Duration::from_secs(40));
}

/// The size of the longest line, as one RSocket frame, in a download of so many rows, by a client that reads this far ahead.
async fn longest_frame(node: &Node, mut rows: usize, credits: u32) -> usize {
    let (mut client, mut longest) = (Client::open(node, "application/json", &token("ann"), credits).await, 0);
    while rows > 0 {
        let line = client.whole_line().await;
        longest = longest.max(line.len() + 6);
        rows -= ops_of(&bson::from_slice(&line).unwrap()).len();
        client.grant(1).await;
    }
    longest
}

#[tokio::test]
async fn the_largest_row_and_its_neighbours_fit_kotlins_websocket_frames() {
    let node = Node::start(options()).await;
    node.write("ann", 0..3000, 2000);
    node.write("ann", 3000..3002, (15 << 20) - 100);
    node.write("ann", 3002..6000, 400);
    assert!(longest_frame(&node, 6000, 10).await < 1 << 24);
}

#[tokio::test]
async fn the_64_lines_that_kotlin_reads_ahead_fit_a_phones_memory() {
    let node = Node::start(options()).await;
    node.write("ann", 0..6000, 2000);
    assert!(64 * longest_frame(&node, 6000, 64).await < 100 << 20);
}

#[tokio::test]
async fn op_ids_rise_unless_the_client_is_the_sqlite_core() {
    let node = Node::start(options()).await;
    let row =
        |number: u32| ((number * 7919 % 8000).to_string(), json!({"note": "n".repeat(200)}).to_string());
    node.cluster.put(&Node::bucket("ann"), (0..8000).map(row));
    node.cluster.put(&Node::bucket("ann"), [("1".to_owned(), "{}".to_owned())]);
    // Each kind of client follows the other, whose long lines are then in the cache.
    for (headers, binary_data, should_rise) in [
        ("X-User-Agent: powersync-js/2.3.1 powersync-web", true, false),
        ("X-User-Agent: PowerSync standalone JS v1.6.1", false, true),
        ("X-User-Agent: PowerSync standalone JS v1.6.1", true, true),
        ("X-User-Agent: powersync-js/2.3.1", false, true),
        ("Accept: */*", false, true),
        ("Accept: */*", true, false),
    ] {
        let sdk = Sdk { name: headers, headers, content_type: NDJSON, inflates: false };
        let request = json!({"binary_data": binary_data, "streams": {}}).to_string();
        let mut socket = sdk.send(&node, "POST /sync/stream", &token("ann"), &request).await;
        read_reply(&mut socket).await;
        let lines = sdk.first_download(&mut socket).await;
        let ops = lines.iter().flat_map(ops_of);
        let ids: Vec<u64> = ops.map(|op| op["op_id"].as_str().unwrap().parse().unwrap()).collect();
        assert_eq!((ids.len(), ids.is_sorted_by(|a, b| a < b)), (8001, should_rise), "{headers}, {request}");
    }
}
