//! A tablet that times its checkpoints, and what else the benchmarks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bucketsync_client::{Connection, Event, Mode, Tablet, Transport};
use bucketsync_testkit::Node;
use serde_json::Value;
use tokio::time::sleep;

pub const BINARY: &str = env!("CARGO_BIN_EXE_bucketsync");

/// What has been seen since it was last taken.
#[derive(Default)]
pub struct Seen {
    longest_micros: AtomicU64,
    pub rows: AtomicU64,
}

impl Seen {
    pub fn note(&self, wait: Duration) {
        self.longest_micros.fetch_max(wait.as_micros() as u64, Relaxed);
    }

    pub fn take_seconds(&self) -> f64 {
        self.longest_micros.swap(0, Relaxed) as f64 / 1e6
    }
}

/// Notes, at each checkpoint, how old the one before it has become.
pub async fn follow(url: String, token: String, epoch: Instant, seen: Arc<Seen>) -> Result<()> {
    let (mut tablet, mut written) = (Tablet::new("bench", Mode::Full), Duration::ZERO);
    let url = url.parse().map_err(anyhow::Error::msg)?;
    loop {
        let mut connection = Connection::open(&url, &token, &tablet.connect(), Transport::default()).await?;
        while let Some(line) = connection.next_line().await? {
            match tablet.receive(Transport::default().format(), line)? {
                Event::Data(data) if data.bucket.starts_with("jobs") => {
                    seen.rows.fetch_add(data.ops.len() as u64, Relaxed);
                }
                Event::Complete(_) => {
                    seen.note(epoch.elapsed() - written);
                    let (_, clock) =
                        tablet.rows().find(|(row, _)| &*row.table == "clock").context("no clock")?;
                    let micros =
                        serde_json::from_str::<Value>(clock)?["micros"].as_u64().context("no time")?;
                    written = Duration::from_micros(micros);
                }
                _ => {}
            }
        }
    }
}

/// Waits until the node has had nothing to copy or deploy for three seconds, and returns when those began.
pub async fn settle(node: &Node) -> Result<Instant> {
    let mut since = Instant::now();
    while since.elapsed() < Duration::from_secs(3) {
        let source = node.status().await?["source"].take();
        if ["copy", "deploy", "held_because", "stopped_because"].iter().any(|key| !source[key].is_null()) {
            since = Instant::now();
        }
        sleep(Duration::from_millis(200)).await;
    }
    Ok(since)
}

pub async fn rows_copied(node: &Node) -> Result<u64> {
    node.status().await?["source"]["counters"]["rows_copied"].as_u64().context("no count of rows copied")
}

pub fn cpu_seconds(node: &Node) -> Result<f64> {
    let stat =
        std::fs::read_to_string(format!("/proc/{}/stat", node.process_id().context("the node is down")?))?;
    let ticks = stat.split_whitespace().skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / 100.0)
}

/// Writes the row that [`follow`] reads.
pub async fn keep_time(client: tokio_postgres::Client, epoch: Instant) -> Result<()> {
    loop {
        client.batch_execute(&format!("UPDATE clock SET micros = {}", epoch.elapsed().as_micros())).await?;
        sleep(Duration::from_millis(10)).await;
    }
}
