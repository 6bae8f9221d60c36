//! Reads how much CPU the process has used, and how much more it could have had.
//!
//! Threads that wake together wait for each other, even on cores that are idle most of the time. So their
//! [demand](super::thread_times) overstates the load of a node that works in bursts. Idle time does not, and it also counts
//! the kernel's network stack and other processes.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug, Default)]
pub struct CpuUse {
    /// The process's CPU time.
    pub own: Duration,
    /// The share of the node's cores that is known to have gone unused.
    pub spare: f64,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    own: Duration,
    /// Of the cores that the process may run on.
    idle: Duration,
}

#[derive(Default)]
pub struct SpareCpu {
    last: Option<Reading>,
}

impl SpareCpu {
    /// Since the last call.
    pub fn take(&mut self, cores: usize) -> CpuUse {
        let own = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let idle = idle_time().or(self.last.map(|last| last.idle)).unwrap_or_default();
        let now = Reading { at: Instant::now(), own, idle };
        self.last.replace(now).map_or_else(CpuUse::default, |before| between(before, now, cores))
    }
}

/// A quota may give the process fewer cores than it can run on, so idle time alone is not enough.
fn between(before: Reading, now: Reading, cores: usize) -> CpuUse {
    let allowed = (now.at - before.at).max(Duration::from_millis(1)) * cores as u32;
    let (own, idle) = (now.own.saturating_sub(before.own), now.idle.saturating_sub(before.idle));
    CpuUse { own, spare: idle.min(allowed.saturating_sub(own)).div_duration_f64(allowed) }
}

#[cfg(target_os = "linux")]
fn idle_time() -> Option<Duration> {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let (allowed, stat) = (sched_getaffinity(None).ok()?, std::fs::read_to_string("/proc/stat").ok()?);
    let ticks = idle_ticks(&stat, |core| core < CpuSet::MAX_CPU && allowed.is_set(core));
    Duration::from_secs(ticks).checked_div(rustix::param::clock_ticks_per_second() as u32)
}

#[cfg(not(target_os = "linux"))]
fn idle_time() -> Option<Duration> {
    None
}

/// A core's line has its name, three kinds of work, its idle time, and its idle time during disk reads.
#[cfg(any(test, target_os = "linux"))]
fn idle_ticks(stat: &str, is_allowed: impl Fn(usize) -> bool) -> u64 {
    let of_line = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        let idle = times.split(' ').skip(3).take(2).map(|ticks| ticks.parse::<u64>().ok());
        is_allowed(core.parse().ok()?).then(|| idle.sum::<Option<u64>>())?
    };
    stat.lines().filter_map(of_line).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_time_of_allowed_cores_counts() {
        let stat = "cpu  9 9 9 9999 9 9\ncpu0 1 2 3 100 10 6\ncpu1 1 2 3 200 20 6\ncpu2 1 2 3 400 40 6\nintr 7 7 7 7 7\n";
        assert_eq!(idle_ticks(stat, |core| core != 1), 550);
    }

    #[test]
    fn cpu_is_spare_only_if_cores_were_idle_and_the_quota_allows_more() {
        let before = Reading { at: Instant::now(), own: Duration::ZERO, idle: Duration::ZERO };
        let after = |own, idle| {
            let [own, idle] = [own, idle].map(Duration::from_millis);
            between(before, Reading { at: before.at + Duration::from_secs(1), own, idle }, 2).spare
        };
        assert_eq!([after(500, 1500), after(500, 0), after(2000, 30_000)], [0.75, 0.0, 0.0]);
    }
}
