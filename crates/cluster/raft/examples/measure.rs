//! Measures three voters and a read replica in one process, on loopback, with a machine that keeps nothing.
//!
//! `cargo run --release -p bucketsync-cluster --example measure`

use std::fmt::Write as _;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bucketsync_cluster::{Cluster, Entry, Export, Leader, Machine, Options, Peering};
use bucketsync_disk::Dir;
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

const RUN: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Sink(AtomicU64);

impl Machine for Sink {
    fn apply(&self, index: u64, _: &Entry) -> io::Result<()> {
        self.0.fetch_max(index, SeqCst);
        Ok(())
    }

    fn applied(&self) -> u64 {
        self.0.load(SeqCst)
    }

    fn durable(&self) -> u64 {
        self.applied()
    }

    fn flush(&self) -> io::Result<()> {
        Ok(())
    }

    fn disk_bytes(&self) -> u64 {
        u64::MAX
    }

    fn export(&self, _: bool) -> io::Result<(u64, Export)> {
        Ok((self.applied(), Export::default()))
    }

    fn staging(&self, _: &str) -> io::Result<Dir> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn discard_staged(&self) -> io::Result<()> {
        Ok(())
    }

    fn scrub_staged(&self, _: bool) -> io::Result<()> {
        Ok(())
    }

    fn scrub(&self) -> bool {
        true
    }

    fn clear(&self) -> io::Result<()> {
        Ok(())
    }

    fn import(&self, _: bool) -> io::Result<()> {
        Ok(())
    }
}

/// JSON rows that compress about three to one.
fn rows(bytes: usize) -> Vec<u8> {
    let words = ["pole", "valve", "rusted", "inspected", "north", "meter", "crew", "cable", "sealed", "leak"];
    let mut text = String::new();
    while text.len() < bytes {
        let word = words.choose(&mut rand::rng()).unwrap_or(&"");
        let _ = write!(
            text,
            r#"{{"id":"{:016x}","note":"{word}","reading":{}}}"#,
            rand::random::<u64>(),
            rand::random::<u16>()
        );
    }
    text.as_bytes()[..bytes].to_vec()
}

fn entry(bytes: usize) -> Entry {
    Entry { shared: rows(bytes * 3 / 4).into(), voters_only: rows(bytes / 4).into() }
}

async fn leader(nodes: &[Option<Cluster>]) -> (usize, Leader) {
    loop {
        let leading =
            |(at, node): (usize, &Option<Cluster>)| Some((at, node.as_ref()?.leadership().borrow().clone()?));
        match nodes.iter().enumerate().find_map(leading) {
            Some(found) => return found,
            None => sleep(Duration::from_millis(1)).await,
        }
    }
}

async fn ready(node: &Cluster) -> Duration {
    let began = Instant::now();
    node.in_sync().wait_for(|in_sync| *in_sync).await.expect("the node is running");
    began.elapsed()
}

/// Keeps `width` calls in flight, and prints their rate and latency.
async fn measure<F: Future>(what: &str, width: usize, call: impl Fn() -> F) {
    let began = Instant::now();
    let timed = |()| {
        let (start, call) = (Instant::now(), call());
        async move { (call.await, start.elapsed()).1 }
    };
    let calls = stream::repeat(()).take_while(|()| std::future::ready(began.elapsed() < RUN));
    let mut times: Vec<Duration> = calls.map(timed).buffer_unordered(width).collect().await;
    times.sort();
    let (rate, count) = (times.len() as f64 / began.elapsed().as_secs_f64(), times.len());
    println!("{what}: {rate:.0}/s, p50 {:.1?}, p99 {:.1?}", times[count / 2], times[count * 99 / 100]);
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = tempfile::tempdir()?;
    let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").expect("there is a free port"));
    let addresses = listeners.map(|listener| listener.local_addr().expect("it is bound"));
    let machines = [(); 4].map(|()| Arc::new(Sink::default()));
    let start = |at: usize| {
        let peers = addresses[..3].iter().map(ToString::to_string).collect();
        let peering = Peering { tls: false, ..Peering::new(addresses[at], peers, "measure") };
        let options = Options { peering: Some(peering), ..Options::new(dir.path().join(at.to_string())) };
        Cluster::start(options, machines[at].clone())
    };
    let mut nodes = (0..4).map(|at| start(at).map(Some)).collect::<Result<Vec<_>, _>>()?;
    let replica = nodes[3].clone().expect("it was started");
    println!("founded, with the replica in sync: {:.0?}", ready(&replica).await);

    let (first, handle) = leader(&nodes).await;
    for (what, bytes, width) in [
        ("4 kB, one at a time", 4 << 10, 1),
        ("100 kB, one at a time", 100_000, 1),
        ("1 MB, 8 in flight", 1_000_000, 8),
    ] {
        let entry = entry(bytes);
        let append = || {
            let landed = handle.append(entry.clone());
            async { landed.await.expect("the leader stays") }
        };
        measure(&format!("append {what}"), width, append).await;
    }
    println!(
        "log on the leader: {} MB",
        nodes[first].as_ref().map_or(0, |node| node.status().log_bytes / 1_000_000)
    );
    for width in [1, 1000] {
        measure(&format!("barrier on the replica, {width} callers"), width, || async {
            replica.barrier().await.expect("it is in sync")
        })
        .await;
    }

    for _ in 0..10 {
        let ((old, _), began) = (leader(&nodes).await, Instant::now());
        nodes[old] = None;
        leader(&nodes).await.1.append(entry(100)).await?;
        let gap = began.elapsed();
        let back = ready(nodes[old].insert(start(old)?)).await;
        println!("leader killed: first commit after {gap:.0?}; restarted and in sync after {back:.0?}");
    }
    Ok(())
}
