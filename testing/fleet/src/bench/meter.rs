//! Reads the servers' CPU time and memory, from `/proc` or from their Prometheus pages.

use std::time::{Duration, Instant};

use bucketsync_client::{Endpoint, get};
use futures::future::join_all;
use tokio::time::timeout;

use crate::process::{Process, number_after};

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
            own_cpu_seconds: Process(std::process::id()).cpu_seconds().unwrap_or_default(),
        }
    }
}

impl Source {
    async fn usage(&self) -> Option<Usage> {
        match self {
            Self::Process(pid) => tree_usage(Process(*pid)),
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

fn tree_usage(process: Process) -> Option<Usage> {
    let mut usage = Usage {
        cpu_seconds: process.cpu_seconds()? + process.ended_children_cpu_seconds()?,
        resident_bytes: process.resident_bytes()?,
        read_bytes: process.disk_bytes().map(|(read, _)| read),
    };
    for child in process.children()?.into_iter().filter_map(tree_usage) {
        usage.cpu_seconds += child.cpu_seconds;
        usage.resident_bytes += child.resident_bytes;
        usage.read_bytes = usage.read_bytes.zip(child.read_bytes).map(|(own, child)| own + child);
    }
    Some(usage)
}
