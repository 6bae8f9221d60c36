//! HTTP spelled out, for what a well-behaved client cannot say.

use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::node::{Node, PATIENCE};

pub struct Reply {
    pub status: u16,
    /// In lower case.
    pub head: String,
    pub body: Value,
}

/// `line` is a method and a path.
pub fn request(line: &str, jwt: &str, body: &str) -> String {
    let authorization =
        if jwt.is_empty() { String::new() } else { format!("Authorization: Token {jwt}\r\n") };
    format!("{line} HTTP/1.1\r\nHost: test\r\n{authorization}Content-Length: {}\r\n\r\n{body}", body.len())
}

/// Reads up to and including `mark`, and no further.
pub async fn read_through(socket: &mut (impl AsyncRead + Unpin), mark: &str) -> String {
    let mut text = Vec::new();
    while !text.ends_with(mark.as_bytes()) {
        let byte = timeout(PATIENCE, socket.read_u8()).await.unwrap();
        text.push(byte.unwrap_or_else(|error| panic!("{error} after {:?}", String::from_utf8_lossy(&text))));
    }
    String::from_utf8(text).unwrap()
}

/// The body is null unless it is JSON of a stated length.
pub async fn read_reply(socket: &mut (impl AsyncRead + Unpin)) -> Reply {
    let head = read_through(socket, "\r\n\r\n").await.to_lowercase();
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    socket.read_exact(&mut body).await.unwrap();
    Reply {
        status: head[9..12].parse().unwrap(),
        body: serde_json::from_slice(&body).unwrap_or_default(),
        head,
    }
}

impl Node {
    pub async fn send(&self, bytes: impl AsRef<[u8]>) -> TcpStream {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        socket.write_all(bytes.as_ref()).await.unwrap();
        socket
    }

    pub async fn call(&self, line: &str, jwt: &str, body: &str) -> Reply {
        read_reply(&mut self.send(request(line, jwt, body)).await).await
    }

    pub async fn try_stream(&self, jwt: &str) -> Reply {
        self.call("POST /sync/stream", jwt, "{}").await
    }
}

/// Those of a data line, unless it is a bookmark's.
pub fn ops_of(line: &Value) -> &[Value] {
    let branch = line["data"]["bucket"].as_str().and_then(bucketsync_model::Branch::of_bookmark);
    line["data"]["data"].as_array().filter(|_| branch.is_none()).map_or(&[], Vec::as_slice)
}
