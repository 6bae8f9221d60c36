//! Reads the data files once, front to back, so that the page cache holds them before tablets ask.
//!
//! After a reboot, a wave or a burst would otherwise fetch the same bytes in 4 kB pieces, each with a wait.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::PathBuf;

use tracing::debug;
use walkdir::WalkDir;

const READ_BYTES: usize = 1 << 20;

/// Takes the folders in order, until half of the free memory is filled. Nothing waits for it or depends on it.
pub fn start(folders: [PathBuf; 2]) -> io::Result<()> {
    let warm = move || debug!(bytes = read_within(&folders, available_memory() / 2), "warmed the page cache");
    std::thread::Builder::new().name("warm-up".into()).spawn(warm).map(drop)
}

/// Returns the bytes read. A file that compaction has deleted meanwhile is passed over.
fn read_within(folders: &[PathBuf], budget: u64) -> u64 {
    let files = folders.iter().flat_map(WalkDir::new).flatten().filter(|entry| entry.file_type().is_file());
    files.fold(0, |read, entry| {
        let Ok(file) = File::open(entry.path()) else { return read };
        let mut file = BufReader::with_capacity(READ_BYTES, io::Read::take(file, budget - read));
        read + io::copy(&mut file, &mut io::sink()).unwrap_or(0)
    })
}

fn available_memory() -> u64 {
    let report = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kilobytes =
        report.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.trim().strip_suffix(" kB"));
    kilobytes.and_then(|number| number.parse::<u64>().ok()).unwrap_or(0) << 10
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_every_file_and_stops_at_its_budget() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("inner")).unwrap();
        fs::write(folder.path().join("a"), [0; 300]).unwrap();
        fs::write(folder.path().join("inner/b"), [0; 400]).unwrap();
        let folders = [folder.path().join("missing"), folder.path().to_owned()];
        assert_eq!([1000, 500].map(|budget| read_within(&folders, budget)), [700, 500]);
    }
}
