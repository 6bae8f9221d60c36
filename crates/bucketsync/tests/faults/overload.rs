//! More readers than a node can keep up with.

use std::collections::HashSet;
use std::net::SocketAddr;

use bucketsync_checker::source::{USERS, user_id};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::*;

const READERS: i32 = 3000;
/// What `docs/protocol.md` lets stalled readers hold, and the page cache. Their rows come to about 30 GB.
const MEMORY_LIMIT: f64 = ((512 + 256) << 20) as f64;
/// For how long it lets a reader hold memory that others need.
const STALL_LIMIT: Duration = Duration::from_secs(10);

/// Asks for everything, and reads only the status. `None` if the node refused.
async fn stalled_reader(node: &Node, token: &str) -> Option<TcpStream> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket.connect(node.address()).await.unwrap();
    let request = format!(
        "POST /sync/stream HTTP/1.1\r\nHost: node\r\nAuthorization: Token {token}\r\nContent-Length: 2\r\n\r\n{{}}"
    );
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    assert!([b"HTTP/1.1 200", b"HTTP/1.1 429"].contains(&&status), "{}", status.escape_ascii());
    status.ends_with(b"200").then_some(stream)
}

async fn dropped_as_stalled(node: &Node) -> f64 {
    let (metrics, name) =
        (node.get("/metrics").await.unwrap(), r#"bucketsync_streams_ended_total{reason="stalled"} "#);
    metrics.lines().find_map(|line| line.strip_prefix(name)).map_or(0.0, |count| count.parse().unwrap())
}

/// Closes the sockets that the node has closed, or the test would run out of files. The node's FIN waits behind bytes
/// that are never read, so only the kernel's table tells which those are.
fn close_dropped(node: &Node, readers: &mut [(Option<TcpStream>, Instant)]) {
    const FIN_WAIT_1: &str = "04";
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace().take(4)));
    let ours = in_table(node.address());
    let closed: HashSet<_> = rows.filter(|it| it[1] == ours && it[3] == FIN_WAIT_1).map(|it| it[2]).collect();
    for (reader, _) in readers {
        // One that was reset has no peer.
        reader.take_if(|it| it.peer_addr().is_err() || closed.contains(&*in_table(it.local_addr().unwrap())));
    }
}

fn in_table(address: SocketAddr) -> String {
    let SocketAddr::V4(address) = address else { panic!("{address} is not IPv4") };
    format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port())
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_stalled_readers_take_bounded_memory_and_hold_up_nobody() {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let rig = Setup { voters: 1, items: MANY_ITEMS, ..setup() }.start().await.unwrap();
    let node = rig.cluster.node(0);
    let memory = async || node.metric("process_resident_memory_bytes").await.unwrap();
    let before = memory().await;

    let tokens: Vec<_> = (0..READERS).map(|reader| rig.cluster.token(&user_id(reader % USERS))).collect();
    let mut readers = Vec::<(Option<TcpStream>, Instant)>::new();
    // The node may drop a reader that has held up others for long enough. Another then takes its place.
    let mut fill_up = async || {
        loop {
            let dropped = dropped_as_stalled(node).await as usize;
            let droppable = readers.iter().filter(|(_, asked)| asked.elapsed() >= STALL_LIMIT).count();
            assert!(dropped <= droppable, "{dropped} readers were dropped, and only {droppable} may be");
            assert!(readers.len() < 10 * tokens.len(), "{READERS} readers are never open at once");
            let open = node.metric("bucketsync_tablets").await.unwrap() as usize;
            if open >= tokens.len() && readers.len() >= tokens.len() + dropped {
                return (open, dropped);
            }
            // The table is slow to read.
            if readers.iter().filter(|it| it.0.is_some()).count() > 3 * tokens.len() {
                close_dropped(node, &mut readers);
            }
            let next = tokens.iter().cycle().skip(readers.len()).take(100);
            let admitted =
                next.map(|token| wait_for("admission", async || stalled_reader(node, token).await));
            let asked = Instant::now();
            readers.extend(
                futures::future::try_join_all(admitted)
                    .await
                    .unwrap()
                    .into_iter()
                    .map(|it| (Some(it), asked)),
            );
        }
    };
    fill_up().await;

    // Everything that they wait for is superseded and compacted, several times.
    rig.recorder.allow_from_now_on(Allowance::Fold);
    rig.recorder.start_folding();
    for _ in 0..3 {
        rig.recorder.wait_until_seen(rig.recorder.sweep(usize::MAX).await).await.unwrap();
        node.admin(&["compact", "--fold-all"]).await.unwrap();
        let (open, dropped) = fill_up().await;
        let growth = memory().await - before;
        println!("{:.0} MB more with {open} streams open, and {dropped} dropped as stalled", growth / 1e6);
        assert!(growth < MEMORY_LIMIT, "{growth} bytes");
    }
    finish(rig).await;
}
