//! Slows a node down, as a slower machine and its network would.
//!
//! A thread on each of the node's cores spins in proportion to the node's own CPU time. So an idle node's cores stay idle.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use nix::time::{ClockId, clock_gettime};

use super::super::cores;
use crate::process::Process;

const TICK: Duration = Duration::from_millis(2);

/// Ends when it is dropped.
pub struct Ballast(Arc<AtomicBool>);

impl Ballast {
    /// Leaves the process about `speed` cores' worth of these cores.
    pub fn start(process: u32, cores: &[usize], speed: f64) -> Result<Self> {
        let ballast = Self(Arc::default());
        let owed_per_second = 1.0 / speed - 1.0 / cores.len() as f64;
        for &core in cores.iter().filter(|_| owed_per_second > 0.0) {
            let has_ended = ballast.0.clone();
            let spin = move || spin(Process(process), owed_per_second, &has_ended);
            cores::on(&cores::set_of(&[core])?, || {
                Ok(thread::Builder::new().name("ballast".into()).spawn(spin)?)
            })?;
        }
        Ok(ballast)
    }
}

impl Drop for Ballast {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn spin(process: Process, owed_per_second: f64, has_ended: &AtomicBool) -> Option<()> {
    // Only root may. Otherwise the thread falls behind while the node is full, and catches up later.
    let _ = rustix::process::setpriority_process(None, -10);
    let spun = || Some(Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).ok()?).as_secs_f64());
    let before = process.cpu_seconds()?;
    while !has_ended.load(Relaxed) {
        let owed = (process.cpu_seconds()? - before) * owed_per_second;
        while spun()? < owed && !has_ended.load(Relaxed) {}
        thread::sleep(TICK);
    }
    Some(())
}
