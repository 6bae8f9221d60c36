//! Makes room for a socket for each simulated tablet.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;

const RESERVED: u64 = 1 << 17;

/// Raises the limit on open files, which child processes inherit, and returns it. Also grows the table of descriptors at
/// once, since each doubling during a wave would stop all connects, and count as the server's delay.
pub fn make_room() -> io::Result<u64> {
    let limit = rlimit::increase_nofile_limit(u64::MAX)?;
    fcntl_dupfd_cloexec(io::stderr(), limit.min(RESERVED).saturating_sub(1) as i32)?;
    Ok(limit)
}
