//! Stands in for machines that have only their node's budget of memory, and notes what the nodes use.
//!
//! As root, a memory cgroup holds each node and its page cache to the budget. Otherwise a node's files leave the page cache
//! each time that it has read or written as much as its process leaves of the budget. That is harsher than a kernel, which
//! would keep the busiest pages.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_testkit::Node;
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::process::Process;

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
    /// A cgroup below our own, which has one for each node.
    cgroup: Option<PathBuf>,
    /// By node.
    pub usage: Mutex<HashMap<usize, Usage>>,
}

impl Machines {
    pub fn new(budget: u64, has_cgroups: bool) -> Result<Self> {
        let cgroup = has_cgroups.then(make_cgroup).transpose();
        let cgroup = cgroup.context("--capped needs root, and the memory controller of cgroup v1")?;
        Ok(Self { budget, cgroup, usage: Mutex::default() })
    }

    /// Takes effect at each node's next start.
    pub fn admit(&self, nodes: &[Node]) -> Result<()> {
        let Some(parent) = &self.cgroup else { return Ok(()) };
        for node in nodes {
            let cgroup = parent.join(node.index().to_string());
            fs::create_dir(&cgroup)?;
            fs::write(cgroup.join("memory.limit_in_bytes"), self.budget.to_string())?;
            node.wrap_in(&[
                "sh",
                "-c",
                r#"echo $$ > "$0/cgroup.procs" && exec "$@""#,
                &cgroup.to_string_lossy(),
            ]);
        }
        Ok(())
    }

    pub async fn watch(&self, nodes: &[Node]) -> Result<Infallible> {
        loop {
            block_in_place(|| nodes.iter().try_for_each(|node| self.look_at(node)))?;
            sleep(TICK).await;
        }
    }

    fn look_at(&self, node: &Node) -> Result<()> {
        let Some(process) = node.process_id().map(Process) else { return Ok(()) };
        let mut usages = self.usage.lock();
        let usage = usages.entry(node.index()).or_default();
        usage.peak_bytes = usage.peak_bytes.max(process.peak_resident_bytes().unwrap_or(0));
        usage.files.extend(node.data_files());
        let traffic = process.disk_bytes().map_or(0, |(read, written)| read + written);
        let room = self.budget.saturating_sub(process.resident_bytes().unwrap_or(0)).max(LEAST_CACHE_BYTES);
        // It falls when the node restarts.
        if self.cgroup.is_none() && !(usage.traffic..usage.traffic + room).contains(&traffic) {
            usage.traffic = traffic;
            node.drop_page_cache()?;
        }
        Ok(())
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        let Some(parent) = &self.cgroup else { return };
        for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
            let _ = fs::remove_dir(entry.path());
        }
        let _ = fs::remove_dir(parent);
    }
}

fn make_cgroup() -> Result<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    let (_, own) =
        memberships.lines().find_map(|line| line.split_once(":memory:")).context("there is none")?;
    let cgroup = PathBuf::from(format!("/sys/fs/cgroup/memory{own}/bucketsync-{}", std::process::id()));
    fs::create_dir(&cgroup)?;
    Ok(cgroup)
}

/// What a disk has done so far, for anybody.
#[derive(Clone, Copy)]
pub struct DiskWork {
    pub reads: u64,
    /// Read and written.
    pub bytes: u64,
}

impl DiskWork {
    /// `None` if no block device is under `path`.
    pub fn under(path: &Path) -> Option<Self> {
        let device = fs::metadata(path).ok()?.dev();
        let stat = format!(
            "/sys/dev/block/{}:{}/stat",
            nix::sys::stat::major(device),
            nix::sys::stat::minor(device)
        );
        let stat = fs::read_to_string(stat).ok()?;
        let field = |nth| stat.split_whitespace().nth(nth)?.parse::<u64>().ok();
        Some(Self { reads: field(0)?, bytes: 512 * (field(2)? + field(6)?) })
    }
}
