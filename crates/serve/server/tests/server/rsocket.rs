//! RSocket frame by frame, through an independent WebSocket client.

use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use crate::node::*;

const SETUP: u16 = 0x01 << 10 | 0x100;
const KEEPALIVE: u16 = 0x03 << 10;
const REQUEST_STREAM: u16 = 0x06 << 10 | 0x100;
const REQUEST_N: u16 = 0x08 << 10;
const CANCEL: u16 = 0x09 << 10;
const PAYLOAD_NEXT: u16 = 0x0A << 10 | 0x20;
const ERROR: u16 = 0x0B << 10;

pub struct Client {
    pub socket: WebSocketStream<TcpStream>,
    mime: &'static str,
}

impl Client {
    pub async fn upgrade(node: &Node, mime: &'static str) -> Self {
        let tcp = TcpStream::connect(node.address).await.unwrap();
        let url = format!("ws://{}/sync/stream", node.address);
        Self { socket: tokio_tungstenite::client_async(url, tcp).await.unwrap().0, mime }
    }

    pub async fn open(node: &Node, mime: &'static str, jwt: &str, credits: u32) -> Self {
        let mut client = Self::upgrade(node, mime).await;
        for frame in client.opening_frames(jwt, credits) {
            client.socket.send(Message::binary(frame)).await.unwrap();
        }
        client
    }

    pub fn opening_frames(&self, jwt: &str, credits: u32) -> [Vec<u8>; 2] {
        let encode = |value: Value| match self.mime {
            "application/bson" => bson::to_vec(&value).unwrap(),
            _ => value.to_string().into_bytes(),
        };
        let metadata = |value| {
            let bytes = encode(value);
            [&(bytes.len() as u32).to_be_bytes()[1..], &bytes].concat()
        };
        let mime = [&[self.mime.len() as u8], self.mime.as_bytes()].concat();
        let credentials = metadata(json!({"token": format!("Bearer {jwt}"), "user_agent": "by hand"}));
        let request = encode(json!({"client_id": "c", "streams": {}, "parameters": {"lists": [1, 2]}}));
        [
            frame(0, SETUP, &[&[0, 1, 0, 0], &[0; 8], &mime, &mime, &credentials]),
            frame(
                1,
                REQUEST_STREAM,
                &[&credits.to_be_bytes(), &metadata(json!({"path": "/sync/stream"})), &request],
            ),
        ]
    }

    async fn send(&mut self, stream: u32, kind: u16, rest: &[u8]) {
        self.socket.send(Message::binary(frame(stream, kind, &[rest]))).await.unwrap();
    }

    async fn message(&mut self) -> Message {
        timeout(PATIENCE, self.socket.next()).await.unwrap().unwrap().unwrap()
    }

    pub async fn frame(&mut self) -> (u32, u16, Bytes) {
        let mut frame = self.message().await.into_data();
        (bytes::Buf::get_u32(&mut frame), bytes::Buf::get_u16(&mut frame), frame)
    }

    /// Joins a line's fragments, and passes over the keepalives between them.
    pub async fn whole_line(&mut self) -> Vec<u8> {
        let mut line = Vec::new();
        loop {
            match self.frame().await {
                (0, KEEPALIVE, _) => {}
                (1, PAYLOAD_NEXT, last) => return [&line[..], &last].concat(),
                (1, kind, fragment) if kind == PAYLOAD_NEXT | 0x80 => line.extend(fragment),
                other => panic!("{other:?}"),
            }
        }
    }

    pub async fn grant(&mut self, credits: u32) {
        self.send(1, REQUEST_N, &credits.to_be_bytes()).await;
    }

    async fn line(&mut self) -> Value {
        let (stream, kind, line) = self.frame().await;
        assert_eq!((stream, kind), (1, PAYLOAD_NEXT), "{line:?}");
        bson::from_slice(&line).unwrap()
    }

    /// Frames are answered in order, so this also shows that nothing else was waiting.
    async fn assert_keepalive_is_answered_next(&mut self) {
        self.send(0, KEEPALIVE | 0x80, b"position").await;
        assert_eq!(self.frame().await, (0, KEEPALIVE, Bytes::from("position")));
    }
}

fn frame(stream: u32, kind: u16, parts: &[&[u8]]) -> Vec<u8> {
    [&stream.to_be_bytes()[..], &kind.to_be_bytes(), &parts.concat()].concat()
}

#[tokio::test]
async fn each_line_takes_one_credit_and_keepalives_take_none() {
    let node = Node::start(options()).await;
    node.write("ann", 0..3, 50);
    for mime in ["application/json", "application/bson"] {
        let mut client = Client::open(&node, mime, &token("ann"), 1).await;
        assert_eq!(client.line().await["checkpoint"]["buckets"].as_array().unwrap().len(), 4);
        for next in ["data", "data", "checkpoint_complete"] {
            client.assert_keepalive_is_answered_next().await;
            client.grant(1).await;
            assert!(client.line().await[next].is_object());
        }
        client.socket.send(Message::Ping("ping".into())).await.unwrap();
        assert_eq!(client.message().await, Message::Pong("ping".into()));

        client.send(1, CANCEL, &[]).await;
        while !client.message().await.is_close() {}
        drop(client);
        assert_eq!(node.end_of("ann").await, "client_left");
        assert_eq!(node.server.connections("ann")[0].user_agent, "by hand");
    }
}

#[tokio::test]
async fn keepalives_do_not_hide_a_client_that_gives_no_credit() {
    let mut options = options();
    (options.timeouts.stalled, options.timeouts.abandoned) =
        (Duration::from_millis(100), Duration::from_millis(300));
    let node = Node::start(options).await;
    let mut client = Client::open(&node, "application/json", &token("ann"), 1).await;
    let chatter = async {
        while client.socket.send(Message::binary(frame(0, KEEPALIVE | 0x80, &[&[0; 8]]))).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, chatter).await.unwrap();
    assert_eq!(node.end_of("ann").await, "stalled");
}

#[tokio::test]
async fn a_bad_token_fails_setup_but_a_full_node_fails_only_the_request() {
    let mut options = options();
    options.limits.max_streams = Some(1);
    let node = Node::start(options).await;
    let refusal = async |jwt: &str| {
        let mut client = Client::open(&node, "application/json", jwt, 10).await;
        let (stream, kind, error) = client.frame().await;
        assert!(kind == ERROR && client.message().await.is_close());
        (stream, error.slice(..17))
    };
    assert_eq!(refusal("a.b.c").await, (0, Bytes::from("\0\0\0\x03[PSYNC_S2101]")));
    let _occupant = node.connect("bob", Default::default()).await;
    assert_eq!(refusal(&token("ann")).await, (1, Bytes::from("\0\0\x02\x01[PSYNC_S2304]")));
}

/// The spacing is in bytes, so it holds on any link, however much a proxy has read ahead.
#[tokio::test]
async fn a_message_and_a_keepalive_come_within_every_20_seconds_of_a_10_kb_link() {
    let node = Node::start(options()).await;
    node.write("ann", 0..8000, 500);
    node.write("ann", 8000..8001, 1 << 20);
    let mut client = Client::open(&node, "application/json", &token("ann"), 1).await;
    let (mut line, mut since_keepalive, mut ops, mut longest) = (Vec::new(), 0, 0, 0);
    loop {
        let (_, kind, data) = client.frame().await;
        since_keepalive = if kind == KEEPALIVE { 0 } else { since_keepalive + 16 + data.len() };
        assert!(since_keepalive <= 200_000);
        if kind != KEEPALIVE {
            line.extend(data);
        }
        if kind == PAYLOAD_NEXT {
            longest = longest.max(line.len());
            let line: Value = bson::from_slice(&std::mem::take(&mut line)).unwrap();
            ops += crate::raw::ops_of(&line).len();
            if line["checkpoint_complete"].is_object() {
                break;
            }
            // A line takes one credit, in however many fragments.
            client.grant(1).await;
        }
    }
    assert!(ops == 8001 && longest > 1 << 20, "{ops} ops, and {longest} bytes");
}

#[tokio::test]
async fn a_deflated_websocket_takes_about_the_bytes_of_gzip() {
    use bucketsync_client::{Encoding, Format, Transport};

    let node = Node::start(options()).await;
    node.write("ann", 0..5000, 50);
    let mut bytes = Vec::new();
    for transport in [Transport::Http(Format::Bson, Encoding::Gzip), Transport::DeflatedWebSocket] {
        let mut device = node.connect("ann", transport).await;
        node.assert_catches_up(&mut device, "ann").await;
        bytes.push(device.connection.wire_bytes());
    }
    assert!(bytes[1] < bytes[0] + bytes[0] / 20, "{bytes:?}");
}
