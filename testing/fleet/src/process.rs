//! What Linux counts of a process and its threads.

use std::fs;

/// Linux reports CPU time in these units on every architecture that matters here.
pub const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Copy)]
pub struct Process(pub u32);

pub struct Thread {
    pub id: u32,
    pub name: String,
    pub running_seconds: f64,
    /// Spent waiting for a core.
    pub queued_seconds: f64,
    /// How often it has been given a core.
    pub switches: f64,
}

impl Process {
    fn read(self, file: &str) -> Option<String> {
        fs::read_to_string(format!("/proc/{}/{file}", self.0)).ok()
    }

    /// `None` if the process has ended.
    pub fn thread_ids(self) -> Option<impl Iterator<Item = u32>> {
        let entries = fs::read_dir(format!("/proc/{}/task", self.0)).ok()?;
        Some(entries.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok()))
    }

    /// Leaves out any that ends meanwhile.
    pub fn threads(self) -> Option<impl Iterator<Item = Thread>> {
        Some(self.thread_ids()?.filter_map(move |id| {
            let [running, queued, switches] =
                *Vec::from_iter(numbers(&self.read(&format!("task/{id}/schedstat"))?)).first_chunk()?;
            let name = self.read(&format!("task/{id}/comm"))?.trim().into();
            Some(Thread { id, name, running_seconds: running / 1e9, queued_seconds: queued / 1e9, switches })
        }))
    }

    pub fn children(self) -> Option<Vec<Self>> {
        let lists: String =
            self.thread_ids()?.filter_map(|id| self.read(&format!("task/{id}/children"))).collect();
        Some(numbers(&lists).map(|id| Self(id as u32)).collect())
    }

    pub fn resident_bytes(self) -> Option<u64> {
        Some((number_after(&self.read("status")?, "VmRSS:")? as u64) << 10)
    }

    pub fn peak_resident_bytes(self) -> Option<u64> {
        Some((number_after(&self.read("status")?, "VmHWM:")? as u64) << 10)
    }

    /// Read and written, past the page cache.
    pub fn disk_bytes(self) -> Option<(u64, u64)> {
        let io = self.read("io")?;
        Some((number_after(&io, "read_bytes:")? as u64, number_after(&io, "write_bytes:")? as u64))
    }

    /// From the process's clock, since `/proc` rounds to 10 ms, which is all that a small phase takes.
    #[cfg(target_os = "linux")]
    pub fn cpu_seconds(self) -> Option<f64> {
        let clock =
            nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(self.0.try_into().ok()?)).ok()?;
        Some(std::time::Duration::from(clock.now().ok()?).as_secs_f64())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn cpu_seconds(self) -> Option<f64> {
        None
    }

    pub fn ended_children_cpu_seconds(self) -> Option<f64> {
        let stat = self.read("stat")?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
        Some(times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_SECOND)
    }
}

pub fn numbers(text: &str) -> impl Iterator<Item = f64> {
    text.split_whitespace().filter_map(|word| word.parse().ok())
}

pub fn number_after(text: &str, name: &str) -> Option<f64> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
