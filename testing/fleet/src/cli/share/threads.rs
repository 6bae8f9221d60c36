//! A process's CPU time, by the names of its threads.

use std::collections::{BTreeMap, HashMap};

use crate::process::Process;

pub struct Threads {
    process: u32,
    total: f64,
    /// Each thread's name and seconds, by its id.
    threads: HashMap<u32, (String, f64)>,
}

/// CPU seconds by thread name. `ended` has those of threads that are gone.
#[derive(Clone, Debug, Default)]
pub struct Cpu(pub BTreeMap<String, f64>);

impl Threads {
    pub fn read(process: u32) -> Option<Self> {
        let threads = Process(process).threads()?.map(|it| (it.id, (it.name, it.running_seconds))).collect();
        Some(Self { process, total: Process(process).cpu_seconds()?, threads })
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
