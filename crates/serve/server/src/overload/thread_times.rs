//! Reads for how long the process's threads have run or waited for a processor.
//!
//! CPU time alone cannot show that CPU is short, since the kernel's network stack and other processes take their part
//! unseen. Linux keeps both times for each thread. Elsewhere they read as zero.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::overload::priority::{DOWNLOAD_THREAD, RUNTIME_THREAD};

/// Threads come and go, so they are listed again after this many readings.
const READINGS_PER_LISTING: u32 = 10;

/// A reading is a system call for each thread. So a quiet process waits until it has run for this long.
const WORTH_READING: Duration = Duration::from_millis(20);

/// The time for which threads of each kind ran or were ready to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    /// Handshakes and live updates.
    pub runtime: Duration,
    pub downloads: Duration,
    /// The log, ingest and the store.
    pub other: Duration,
}

struct Thread {
    name: String,
    schedstat: File,
    total: Duration,
}

#[derive(Default)]
pub struct ThreadTimes {
    by_id: HashMap<OsString, Thread>,
    readings: u32,
    cpu_at_last_reading: Duration,
}

impl ThreadTimes {
    /// The demand that earlier calls have not reported.
    pub fn take(&mut self) -> Demand {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        if cpu < self.cpu_at_last_reading + WORTH_READING {
            return Demand::default();
        }
        self.cpu_at_last_reading = cpu;
        if self.readings.is_multiple_of(READINGS_PER_LISTING) {
            self.add_new_threads();
        }
        self.readings = self.readings.wrapping_add(1);
        let mut demand = Demand::default();
        self.by_id.retain(|_, thread| {
            let Some(total) = ran_or_waited(&thread.schedstat) else { return false };
            *match thread.name.trim_end() {
                RUNTIME_THREAD => &mut demand.runtime,
                DOWNLOAD_THREAD => &mut demand.downloads,
                _ => &mut demand.other,
            } += total.saturating_sub(std::mem::replace(&mut thread.total, total));
            true
        });
        demand
    }

    fn add_new_threads(&mut self) {
        for entry in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            if !self.by_id.contains_key(&entry.file_name())
                && let Ok(name) = fs::read_to_string(entry.path().join("comm"))
                && let Ok(schedstat) = File::open(entry.path().join("schedstat"))
                && let Some(total) = ran_or_waited(&schedstat)
            {
                self.by_id.insert(entry.file_name(), Thread { name, schedstat, total });
            }
        }
    }
}

fn ran_or_waited(schedstat: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let length = schedstat.read_at(&mut text, 0).ok()?;
    let nanos =
        str::from_utf8(&text[..length]).ok()?.split(' ').take(2).map(|nanos| nanos.parse::<u64>().ok());
    nanos.sum::<Option<u64>>().map(Duration::from_nanos)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_download_threads_work_counts_as_that() {
        let ((start, started), (stop, stopped)) = (mpsc::channel(), mpsc::channel::<()>());
        let spin = move || {
            start.send(()).unwrap();
            while stopped.try_recv() == Err(mpsc::TryRecvError::Empty) {}
        };
        let thread = std::thread::Builder::new().name(DOWNLOAD_THREAD.into()).spawn(spin).unwrap();
        started.recv().unwrap();
        let mut times = ThreadTimes::default();
        let mut readings =
            std::iter::repeat_with(|| (std::thread::sleep(Duration::from_millis(10)), times.take()).1);
        assert!(readings.by_ref().take(3000).any(|demand| !demand.downloads.is_zero()));
        drop(stop);
        thread.join().unwrap();
    }
}
