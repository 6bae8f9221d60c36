//! Stands in for machines that have only their node's budget of memory, and notes what the nodes use.
//!
//! A node's files leave the page cache each time that it has read or written as much as its process leaves of the budget.
//! That needs no privilege, and is harsher than a kernel, which would keep the busiest pages.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bucketsync_testkit::Node;
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::bench::number_after;

const TICK: Duration = Duration::from_millis(100);
const LEAST_CACHE_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct Usage {
    pub peak_bytes: u64,
    /// Each file of the store or the row index that there has been, at its largest.
    pub files: HashMap<PathBuf, u64>,
    /// The bytes that the process had read and written when its files last left the page cache.
    traffic: u64,
}

pub struct Machines {
    budget: u64,
    /// By node.
    pub usage: Mutex<HashMap<usize, Usage>>,
}

impl Machines {
    pub fn new(budget: u64) -> Self {
        Self { budget, usage: Mutex::default() }
    }

    pub async fn watch(&self, nodes: &[Node]) -> Result<Infallible> {
        loop {
            block_in_place(|| nodes.iter().try_for_each(|node| self.look_at(node)))?;
            sleep(TICK).await;
        }
    }

    fn look_at(&self, node: &Node) -> Result<()> {
        let Some(id) = node.process_id() else { return Ok(()) };
        let [status, io] =
            ["status", "io"].map(|name| fs::read_to_string(format!("/proc/{id}/{name}")).unwrap_or_default());
        let number = |text, name| number_after(text, name).unwrap_or_default() as u64;
        let mut usages = self.usage.lock();
        let usage = usages.entry(node.index()).or_default();
        usage.peak_bytes = usage.peak_bytes.max(number(&status, "VmHWM:") << 10);
        usage.files.extend(node.data_files());
        let traffic = number(&io, "read_bytes:") + number(&io, "write_bytes:");
        let room = self.budget.saturating_sub(number(&status, "VmRSS:") << 10).max(LEAST_CACHE_BYTES);
        // It falls when the node restarts.
        if !(usage.traffic..usage.traffic + room).contains(&traffic) {
            usage.traffic = traffic;
            node.drop_page_cache()?;
        }
        Ok(())
    }
}

/// How many reads the disk under `path` has done, for anybody. `None` if that is no block device.
pub fn disk_reads(path: &Path) -> Option<u64> {
    let device = fs::metadata(path).ok()?.dev();
    let stat =
        format!("/sys/dev/block/{}:{}/stat", nix::sys::stat::major(device), nix::sys::stat::minor(device));
    fs::read_to_string(stat).ok()?.split_whitespace().next()?.parse().ok()
}
