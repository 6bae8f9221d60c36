//! A process's CPU time, by the names of its threads.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, DirEntry};

use crate::bench::own_cpu_seconds;

pub struct Threads {
    process: u32,
    total: f64,
    /// Each thread's name and seconds, by its id.
    threads: HashMap<OsString, (String, f64)>,
}

/// CPU seconds by thread name. `ended` has those of threads that are gone.
#[derive(Clone, Debug, Default)]
pub struct Cpu(pub BTreeMap<String, f64>);

impl Threads {
    pub fn read(process: u32) -> Option<Self> {
        let thread = |entry: DirEntry| {
            let read = |name| fs::read_to_string(entry.path().join(name)).ok();
            let nanos: f64 = read("schedstat")?.split(' ').next()?.parse().ok()?;
            Some((entry.file_name(), (read("comm")?.trim().to_owned(), nanos / 1e9)))
        };
        let threads =
            fs::read_dir(format!("/proc/{process}/task")).ok()?.flatten().filter_map(thread).collect();
        Some(Self { process, total: own_cpu_seconds(process)?, threads })
    }

    /// What the process has taken since it was read. `None` if it has died.
    pub fn since(self) -> Option<Cpu> {
        let (now, mut cpu) = (Self::read(self.process)?, Cpu::default());
        for (id, (name, seconds)) in now.threads {
            *cpu.0.entry(name).or_default() += seconds - self.threads.get(&id).map_or(0.0, |before| before.1);
        }
        cpu.0.insert("ended".into(), (now.total - self.total - cpu.total()).max(0.0));
        Some(cpu)
    }
}

impl Cpu {
    pub fn total(&self) -> f64 {
        self.of(|_| true)
    }

    pub fn of(&self, is_wanted: impl Fn(&str) -> bool) -> f64 {
        self.0.iter().filter(|(name, _)| is_wanted(name)).map(|(_, seconds)| seconds).sum()
    }
}
