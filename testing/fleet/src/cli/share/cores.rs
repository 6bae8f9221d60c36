//! Gives each node cores of its own. A process starts on the cores of the thread that spawns it.

use std::fs;

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// While this lives, the process and what it spawns keep off the nodes' cores.
pub struct Cores {
    pub all: CpuSet,
    /// Of each voter, and then of each replica.
    pub nodes: Vec<CpuSet>,
}

impl Cores {
    pub fn divide(voters: usize, for_voter: usize, replicas: usize, for_each: usize) -> Result<Self> {
        let all = sched_getaffinity(THIS_THREAD)?;
        let mut free = list(&all);
        ensure!(
            free.len() > replicas * for_each,
            "--cores must leave one of these {} for the load",
            free.len()
        );
        let for_replicas = free.split_off(free.len() - replicas * for_each);
        let mut nodes = if free.len() >= (voters + 1) * for_voter {
            let taken = free.split_off(free.len() - voters * for_voter);
            taken.chunks(for_voter).map(set_of).collect::<Result<_>>()?
        } else {
            eprintln!("There are too few cores, so the voters share theirs with the load.");
            vec![set_of(&free)?; voters]
        };
        nodes.extend(for_replicas.chunks(for_each).map(set_of).collect::<Result<Vec<_>>>()?);
        move_process("self", &set_of(&free)?)?;
        Ok(Self { all, nodes })
    }

    /// All, if there are fewer.
    pub fn last(&self, count: usize) -> Result<CpuSet> {
        let all = list(&self.all);
        set_of(&all[all.len().saturating_sub(count)..])
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        let _ = move_process("self", &self.all);
    }
}

/// Does the work on these cores. Threads and processes that it starts stay there.
pub fn on<T>(cores: &CpuSet, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = sched_getaffinity(THIS_THREAD)?;
    sched_setaffinity(THIS_THREAD, cores)?;
    let outcome = work();
    sched_setaffinity(THIS_THREAD, &before)?;
    outcome
}

pub fn list(cores: &CpuSet) -> Vec<usize> {
    (0..CpuSet::count()).filter(|&core| cores.is_set(core) == Ok(true)).collect()
}

pub fn set_of(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(set)
}

/// Moves another process to this thread's cores.
pub fn join_the_load(process: u32) -> Result<()> {
    move_process(&process.to_string(), &sched_getaffinity(THIS_THREAD)?)
}

fn move_process(process: &str, cores: &CpuSet) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        // The thread may have ended.
        let _ = sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), cores);
    }
    Ok(())
}
