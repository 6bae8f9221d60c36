//! Tells a block that cannot be read from a disk that is away.
//!
//! A caller takes a failed read for damage, and gives up its data. But shared storage can fail every read on every node for a
//! while, and lose nothing. So a read fails only once the disk is shown to work. Until then it waits, as on a disk that hangs.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use crate::FileHandle;

const PAUSE: Duration = Duration::from_millis(100);
/// How often in a row a read must fail while the disk works. A disk may come back in parts.
const PROOFS: u32 = 100;

/// Repeats a `read` of the file at `path` for as long as it may be the whole disk that fails.
pub fn outlast<T>(path: &Path, read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    repeat(read, || {
        std::thread::sleep(PAUSE);
        // A disk that is full or read-only cannot be tried.
        path.parent().is_none_or(|dir| !read_new_block(dir).is_err_and(|error| may_pass(&error)))
    })
}

fn repeat<T>(mut read: impl FnMut() -> io::Result<T>, mut disk_works: impl FnMut() -> bool) -> io::Result<T> {
    let mut proofs = 0;
    loop {
        match read() {
            Err(error) if may_pass(&error) && proofs < PROOFS => {
                proofs = if disk_works() { proofs + 1 } else { 0 }
            }
            outcome => return outcome,
        }
    }
}

/// Whether it comes from the device, or the way to it.
fn may_pass(error: &io::Error) -> bool {
    use ErrorKind::*;
    let is_refusal = matches!(
        error.kind(),
        NotFound
            | PermissionDenied
            | InvalidInput
            | IsADirectory
            | OutOfMemory
            | StorageFull
            | QuotaExceeded
            | ReadOnlyFilesystem
    );
    !is_refusal && error.raw_os_error().is_some_and(|code| code != libc::EBADF)
}

fn read_new_block(dir: &Path) -> io::Result<()> {
    let file: &dyn FileHandle = &tempfile::tempfile_in(dir)?;
    file.write_at(0, &[1; 4096])?;
    file.sync()?;
    file.uncache();
    file.read_at(0, 4096).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A read that fails this many times.
    fn failing(times: u32, code: i32) -> impl FnMut() -> io::Result<()> {
        let mut failures = 0..times;
        move || failures.next().map_or(Ok(()), |_| Err(io::Error::from_raw_os_error(code)))
    }

    #[test]
    fn a_read_outlasts_any_outage_of_the_whole_disk() {
        let mut works = [true, false].into_iter().cycle();
        for code in [libc::EIO, libc::ETIMEDOUT] {
            repeat(failing(10 * PROOFS, code), || works.next().unwrap()).unwrap();
            outlast(&std::env::temp_dir().join("file"), failing(2, code)).unwrap();
        }
    }

    #[test]
    fn a_bad_block_of_a_disk_that_works_is_an_error() {
        let works = || read_new_block(&std::env::temp_dir()).is_ok();
        repeat(failing(2 * PROOFS, libc::EIO), works).unwrap_err();
        repeat(failing(1, libc::ENOMEM), || false).unwrap_err();
    }
}
