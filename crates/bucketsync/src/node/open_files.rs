//! Makes room for a socket for each tablet.

use std::io;

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// The table of descriptors is grown to this at most, which takes a megabyte of the kernel's memory.
const RESERVED: u64 = 1 << 17;

/// Raises the limit on open files as far as is allowed, and grows the table of descriptors to match.
///
/// Linux doubles that table on demand. Once a process has threads, each doubling stops every `accept` and `open` for tens
/// of milliseconds, which would fall in a node's first wave. So call this before any thread starts.
pub fn make_room() -> nix::Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let highest = fcntl(io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(most.min(RESERVED) as i32 - 1))?;
    // The table does not shrink again.
    nix::unistd::close(highest)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_table_already_has_room_for_as_many_files_as_may_be_opened() {
        make_room().unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        let (limit, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
        assert_eq!(limit, most);
        assert!(size.trim().parse::<u64>().unwrap() >= limit.min(RESERVED), "{size}");
    }
}
