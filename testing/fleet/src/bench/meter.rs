//! Reads the servers' CPU time and memory, from `/proc` or from their Prometheus pages.

use std::fs;
use std::time::{Duration, Instant};

use bucketsync_client::{Endpoint, get};
use futures::future::join_all;
use tokio::time::timeout;

/// Linux reports CPU time in these units on every architecture that matters here.
const TICKS_PER_SECOND: f64 = 100.0;
const METRICS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub enum Source {
    /// A process on this machine, with all of its descendants.
    Process(u32),
    /// A server's `/metrics`.
    Metrics { endpoint: Endpoint, token: String },
}

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    cpu_seconds: f64,
    resident_bytes: u64,
    /// From the disk, past the page cache. Only a local process tells.
    read_bytes: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Meter(pub Vec<Source>);

#[derive(Clone, Debug)]
pub struct Reading {
    pub(super) at: Instant,
    /// For each source, if it answered.
    cpu_seconds: Vec<Option<f64>>,
    /// Of all sources, if all answered.
    pub(crate) memory: Option<u64>,
    pub(super) read_bytes: Option<u64>,
    pub(super) own_cpu_seconds: f64,
}

impl Reading {
    /// The servers' CPU time since `start`. A server that died or restarted meanwhile makes it unknown.
    pub(crate) fn cpu_since(&self, start: &Self) -> Option<f64> {
        let spent =
            |(&now, &then): (&Option<f64>, &Option<f64>)| Some(now? - then?).filter(|&spent| spent >= 0.0);
        self.cpu_seconds.iter().zip(&start.cpu_seconds).map(spent).reduce(|a, b| Some(a? + b?))?
    }
}

impl Meter {
    pub async fn read(&self) -> Reading {
        let usages = join_all(self.0.iter().map(Source::usage)).await;
        let total = |part: fn(Usage) -> Option<u64>| {
            usages.iter().map(|usage| usage.and_then(part)).reduce(|a, b| Some(a? + b?)).flatten()
        };
        Reading {
            at: Instant::now(),
            cpu_seconds: usages.iter().map(|usage| usage.map(|usage| usage.cpu_seconds)).collect(),
            memory: total(|usage| Some(usage.resident_bytes)),
            read_bytes: total(|usage| usage.read_bytes),
            own_cpu_seconds: own_cpu_seconds(std::process::id()).unwrap_or_default(),
        }
    }
}

impl Source {
    async fn usage(&self) -> Option<Usage> {
        match self {
            Self::Process(pid) => tree_usage(*pid),
            Self::Metrics { endpoint, token } => {
                let page = timeout(METRICS_TIMEOUT, get(endpoint, "/metrics", token)).await.ok()?.ok()?;
                let page = String::from_utf8(page).ok()?;
                Some(Usage {
                    cpu_seconds: number_after(&page, "process_cpu_seconds_total ")?,
                    resident_bytes: number_after(&page, "process_resident_memory_bytes ")? as u64,
                    read_bytes: None,
                })
            }
        }
    }
}

fn tree_usage(pid: u32) -> Option<Usage> {
    let kilobytes = number_after(&fs::read_to_string(format!("/proc/{pid}/status")).ok()?, "VmRSS:")?;
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let mut usage = Usage {
        cpu_seconds: own_cpu_seconds(pid)? + ended_children_cpu_seconds(pid)?,
        resident_bytes: kilobytes as u64 * 1024,
        read_bytes: number_after(&io, "read_bytes:").map(|bytes| bytes as u64),
    };
    for thread in fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten() {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children.split_whitespace().filter_map(|child| tree_usage(child.parse().ok()?)) {
            usage.cpu_seconds += child.cpu_seconds;
            usage.resident_bytes += child.resident_bytes;
            usage.read_bytes = usage.read_bytes.zip(child.read_bytes).map(|(own, child)| own + child);
        }
    }
    Some(usage)
}

/// From the process's clock, since `/proc` rounds to 10 ms, which is all that a small phase takes.
#[cfg(target_os = "linux")]
pub(crate) fn own_cpu_seconds(pid: u32) -> Option<f64> {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid.try_into().ok()?)).ok()?;
    Some(Duration::from(clock.now().ok()?).as_secs_f64())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn own_cpu_seconds(_: u32) -> Option<f64> {
    None
}

fn ended_children_cpu_seconds(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
    Some(times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_SECOND)
}

pub(crate) fn number_after(text: &str, name: &str) -> Option<f64> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
