//! What a machine and one process on it spend each second on, as Linux counts it.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use clap::Args;

use super::flags::{seconds, unix_time};
use crate::clock;
use crate::process::{Process, TICKS_PER_SECOND, numbers};

const SECTOR_MB: f64 = 512.0 / 1e6;

#[derive(Args)]
pub struct Machine {
    /// The process whose threads to tell apart
    #[arg(long)]
    pid: u32,
    /// The Unix time at which to begin, as given to `wave` [default: now]
    #[arg(long, value_parser = unix_time, value_name = "SECONDS")]
    start_at: Option<SystemTime>,
    /// For how long
    #[arg(long, value_parser = seconds, default_value = "90")]
    seconds: Duration,
}

/// Rising counts, by the figure that each adds to and by the thread or device that it is of.
#[derive(Default)]
struct Counts(BTreeMap<(String, String), f64>);

impl Machine {
    pub async fn run(self) -> Result<()> {
        let start = self.start_at.unwrap_or_else(SystemTime::now);
        clock::sleep_until(clock::micros(start)).await;
        let mut last = (Instant::now(), Counts::read(self.pid)?);
        for second in 1..=self.seconds.as_secs() {
            clock::sleep_until(clock::micros(start + Duration::from_secs(second))).await;
            let now = (Instant::now(), Counts::read(self.pid)?);
            let mut rates = now.1.rates(&last.1, now.0 - last.0);
            rates.insert("second".into(), second as f64);
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&rates)?)?;
            last = now;
        }
        Ok(())
    }
}

impl Counts {
    fn read(pid: u32) -> Result<Self> {
        let mut counts = Self::default();
        let stat = fs::read_to_string("/proc/stat")?;
        let states = ["user", "user", "kernel", "idle", "disk_wait", "interrupts", "interrupts", "stolen"];
        for (column, (state, ticks)) in states.iter().zip(numbers(&stat)).enumerate() {
            counts.add(format!("cores.{state}"), &column.to_string(), ticks / TICKS_PER_SECOND);
        }
        // A process that has died, as in a fault, counts nothing more.
        for thread in Process(pid).threads().into_iter().flatten() {
            counts.add(format!("running.{}", thread.name), &thread.id.to_string(), thread.running_seconds);
            counts.add(format!("queued.{}", thread.name), &thread.id.to_string(), thread.queued_seconds);
        }
        // Only hardware has `device`, so partitions, loop devices and tunnels are not counted twice.
        for (folder, files) in [("/sys/block", &["stat"][..]), ("/sys/class/net", &NET_FILES)] {
            for device in
                fs::read_dir(folder)?.flatten().filter(|device| device.path().join("device").exists())
            {
                let texts = files.iter().map(|file| fs::read_to_string(device.path().join(file)));
                let values = Vec::from_iter(numbers(&texts.collect::<Result<String, _>>()?));
                let columns = if folder == "/sys/block" { &DISK_COLUMNS[..] } else { &NET_COLUMNS };
                for &(column, figure, scale) in columns {
                    counts.add(figure.into(), &device.file_name().to_string_lossy(), values[column] * scale);
                }
            }
        }
        Ok(counts)
    }

    fn add(&mut self, figure: String, of: &str, count: f64) {
        self.0.insert((figure, of.into()), count);
    }

    fn rates(&self, earlier: &Self, time: Duration) -> BTreeMap<String, f64> {
        let mut rates = BTreeMap::new();
        for (key, count) in &self.0 {
            let growth = count - earlier.0.get(key).unwrap_or(&0.0);
            *rates.entry(key.0.clone()).or_default() += growth.max(0.0) / time.as_secs_f64();
        }
        rates.values_mut().for_each(|rate: &mut f64| *rate = (*rate * 1e3).round() / 1e3);
        rates
    }
}

/// Columns of a disk's `stat`, each with its figure and scale.
const DISK_COLUMNS: [(usize, &str, f64); 5] = [
    (0, "disk.reads", 1.0),
    (2, "disk.read_mb", SECTOR_MB),
    (4, "disk.writes", 1.0),
    (6, "disk.written_mb", SECTOR_MB),
    (9, "disk.busy", 1e-3),
];
const NET_FILES: [&str; 4] =
    ["statistics/rx_bytes", "statistics/rx_packets", "statistics/tx_bytes", "statistics/tx_packets"];
const NET_COLUMNS: [(usize, &str, f64); 4] =
    [(0, "net.received_mb", 1e-6), (1, "net.received", 1.0), (2, "net.sent_mb", 1e-6), (3, "net.sent", 1.0)];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_begins_or_ends_between_readings_takes_nothing_from_the_others() {
        let counts = |threads: &[(&str, f64)]| {
            let mut counts = Counts::default();
            threads.iter().for_each(|&(id, seconds)| counts.add("running.reader".into(), id, seconds));
            counts
        };
        let (before, after) = (counts(&[("1", 9.0), ("2", 5.0)]), counts(&[("2", 6.0), ("3", 0.5)]));
        assert_eq!(after.rates(&before, Duration::from_secs(2))["running.reader"], 0.75);
    }

    #[test]
    fn it_finds_the_machines_time_and_its_own() {
        let rates =
            Counts::read(std::process::id()).unwrap().rates(&Counts::default(), Duration::from_secs(1));
        assert!(rates["cores.user"] > 0.0 && rates.keys().any(|figure| figure.starts_with("queued.")));
    }
}
