//! Divides the node's memory budget among its parts.

use std::fs;
use std::path::Path;

const MB: u64 = 1 << 20;
/// For a system that does not say how much it has.
const ASSUMED_BYTES: u64 = 4096 * MB;
/// A smaller cgroup is treated as this large.
const LEAST_BYTES: u64 = 128 * MB;
/// What a copy, a merge and a flush can take between them within a second or two, however small the budget.
const BURST_BYTES: u64 = 80 * MB;

#[derive(Debug, PartialEq, Eq)]
pub struct Shares {
    pub line_cache: u64,
    pub block_cache: u64,
    pub memtable: u64,
    pub log_cache: u64,
    pub index_buffer: u64,
    pub index_cache: u64,
    pub ingest: u64,
    pub unsent: u64,
    pub ended_streams: u64,
    pub sessions: u64,
    /// For the whole process. A cgroup also counts sockets and pages that are not written yet.
    pub resident: u64,
    /// The row index's cache grows only while the whole process takes less than this.
    pub resident_with_cache: u64,
}

impl Shares {
    /// Each part stops growing at the size past which it gains little, and sessions get the rest.
    pub fn of(budget: u64, line_cache: Option<u64>) -> Self {
        let part = |divisor: u64, most_mb: u64| (budget / divisor).min(most_mb * MB);
        let line_cache = line_cache.unwrap_or(part(32, 256));
        let (block_cache, memtable, unsent) = (part(32, 32), part(24, 48), part(12, 512));
        let (log_cache, index_buffer, ended_streams) = (part(64, 32), part(64, 32), part(32, 64));
        let reserved_cache = (budget.saturating_sub(2048 * MB) / 2).min(8192 * MB);
        // The rest is borrowed from the sessions' part, and only while the process has room. A read replica never uses it.
        let index_cache = reserved_cache.max(part(4, 512));
        // For ingest's other buffers, for the program, and for the allocator's slack.
        let set_aside = budget / 8;
        // One memtable fills, one is being flushed, and the last one flushed is still read.
        let buffers = memtable * 5 / 2 + index_buffer * 2 + ended_streams;
        let taken = line_cache + block_cache + log_cache + reserved_cache + buffers + unsent + set_aside;
        Self {
            line_cache,
            block_cache,
            memtable,
            log_cache,
            index_buffer,
            index_cache,
            ingest: set_aside,
            unsent,
            ended_streams,
            resident: budget - budget / 8,
            resident_with_cache: budget - (budget / 8).max(BURST_BYTES).min(budget / 2),
            sessions: budget.saturating_sub(taken).max(budget / 4),
        }
    }
}

/// The limit of the process's cgroup, or three quarters of the machine if that is less.
pub fn default_budget() -> u64 {
    budget_under(Path::new("/"))
}

fn budget_under(root: &Path) -> u64 {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let kilobytes =
        |line: &str| line.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<u64>().ok();
    let machine =
        read("proc/meminfo".as_ref()).lines().find_map(kilobytes).map_or(ASSUMED_BYTES, |kb| kb << 10);
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => {
                ("sys/fs/cgroup/memory", "memory.limit_in_bytes")
            }
            _ => return None,
        };
        // A limit may be set on any ancestor, and a container sees its own group as the root.
        let limit_of = |group| read(&Path::new(mount).join(group).join(file)).trim().parse::<u64>().ok();
        Path::new(group).ancestors().filter_map(limit_of).min()
    };
    read("proc/self/cgroup".as_ref())
        .lines()
        .filter_map(limit)
        .fold(machine / 4 * 3, u64::min)
        .max(LEAST_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn budget_mb(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in
            [("proc/meminfo", "MemTotal:        8388608 kB\nMemFree: 1 kB\n")].iter().chain(files)
        {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        }
        budget_under(root.path()) / MB
    }

    #[test]
    fn the_default_is_the_tightest_of_the_machine_and_every_cgroup_above_the_process() {
        assert_eq!(budget_mb(&[]), 6144);
        let nested = [
            ("proc/self/cgroup", "0::/pod/node\n"),
            ("sys/fs/cgroup/pod/node/memory.max", "max\n"),
            ("sys/fs/cgroup/pod/memory.max", "786432000\n"),
        ];
        assert_eq!((budget_mb(&nested[..2]), budget_mb(&nested)), (6144, 750));
        let version_1 = [
            ("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n"),
        ];
        assert_eq!(budget_mb(&version_1), 1024);
    }

    #[test]
    fn a_small_replica_has_26_kb_for_each_of_15_000_tablets() {
        assert!(Shares::of(750 * MB, None).sessions > 15_000 * (26 << 10));
    }
}
