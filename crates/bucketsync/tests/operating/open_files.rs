//! A node with a low limit on open files, and clients that want all of them.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

const LIMIT: usize = 1024;

/// The node starts with this many files open already, as one with a large store has.
async fn start_limited(other_files: usize) -> (Cluster, Postgres, TempDir) {
    let (postgres, folder) = (postgres(), tempfile::tempdir().unwrap());
    let program = folder.path().join("limited");
    let script = format!(
        "#!/usr/bin/env bash\nulimit -n {LIMIT}\nfor ((n = 0; n < {other_files}; n++)); do exec {{fd}}</dev/null; done\nexec '{BINARY}' \"$@\"\n"
    );
    std::fs::write(&program, script).unwrap();
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
    let cluster =
        Cluster::builder(program.to_str().unwrap(), &postgres, RULES).voters(1).start().await.unwrap();
    (cluster, postgres, folder)
}

async fn send(node: &Node, line: &str, token: &str) -> TcpStream {
    let mut socket = TcpStream::connect(node.url().trim_start_matches("http://")).await.unwrap();
    let request = format!("{line} HTTP/1.0\r\nAuthorization: Token {token}\r\nContent-Length: 2\r\n\r\n{{}}");
    _ = socket.write_all(request.as_bytes()).await;
    socket
}

async fn is_accepted(socket: &mut TcpStream) -> bool {
    let mut start = [0; 12];
    let read = tokio::time::timeout(Duration::from_secs(30), socket.read_exact(&mut start)).await;
    read.is_ok() && start.ends_with(b"200")
}

/// Opens streams until one is refused, or there are `most`.
async fn fill(cluster: &Cluster, most: usize) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    while streams.len() < most {
        let mut socket =
            send(cluster.node(0), "POST /sync/stream", &cluster.token(&streams.len().to_string())).await;
        if !is_accepted(&mut socket).await {
            break;
        }
        streams.push(socket);
    }
    streams
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_leave_room_for_the_files_that_the_node_really_has() {
    let (cluster, postgres, _folder) = start_limited(300).await;
    let (node, mut streams) = (cluster.node(0), fill(&cluster, LIMIT).await);
    assert!(!node.log().contains("Too many open files"), "{} streams took every file", streams.len());
    node.admin(&["compact"]).await.unwrap();
    streams.clear();
    wait_for("room", async || (!fill(&cluster, 1).await.is_empty()).then_some(())).await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_checkpoints_that_wait_for_postgres_leave_room_for_the_probes() {
    let (cluster, mut postgres, _folder) = start_limited(0).await;
    let (node, _streams) = (cluster.node(0), fill(&cluster, 500).await);
    postgres.freeze().unwrap();
    for user in 0..300 {
        let token = cluster.token(&user.to_string());
        let mut socket = send(node, "GET /write-checkpoint2.json", &token).await;
        // It hangs up once it is answered.
        tokio::spawn(async move { socket.read_to_end(&mut Vec::new()).await });
        let is_ready = is_accepted(&mut send(node, "GET /probes/readiness", "").await).await;
        assert!(is_ready, "the probe failed beside {user} waiting requests");
    }
}
