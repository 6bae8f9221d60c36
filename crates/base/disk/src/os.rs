//! The operating system's disk.

use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::{fs, io};

use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, statvfs};
use rustix::io::{pread, retry_on_intr};

use crate::{DirHandle, Disk, FileHandle, Gate, Mode};

pub struct Os;

impl Disk for Os {
    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(dir)?.map(|item| Ok(item?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir(dir)
    }

    fn open_dir(&self, dir: &Path) -> io::Result<Box<dyn DirHandle>> {
        Ok(Box::new(fs::File::open(dir)?))
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        fs::remove_dir_all(dir)
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn FileHandle>> {
        let mut options = fs::File::options();
        options
            .read(true)
            .write(mode != Mode::Read)
            .create(mode == Mode::Write)
            .create_new(mode == Mode::New);
        Ok(Box::new(options.open(path)?))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    #[cfg(target_os = "linux")]
    fn remove_gently(&self, path: &Path) -> io::Result<()> {
        const STEP_BYTES: u64 = 4 << 20;
        let len = fs::metadata(path)?.len();
        let file = (len > STEP_BYTES).then(|| fs::File::options().write(true).open(path));
        fs::remove_file(path)?;
        // With no name left, nobody can open it after the check.
        if let Some(Ok(file)) = file
            && file.metadata().is_ok_and(|it| it.nlink() == 0)
            && is_sole_handle(&file)
        {
            // Closing it frees whatever this does not.
            let _ = (1..=len / STEP_BYTES).rev().try_for_each(|steps| file.set_len(steps * STEP_BYTES));
        }
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        let disk = statvfs(dir)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn queue_depth(&self) -> usize {
        32
    }

    fn gate(&self) -> Gate {
        Gate::of_process()
    }
}

/// The kernel grants a write lease only if no other handle exists, in any process. It is given back at once.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no leases")]
fn is_sole_handle(file: &fs::File) -> bool {
    use std::os::fd::AsRawFd;
    // SAFETY: the descriptor is open, and this command takes an integer.
    let set_lease = |kind: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, kind) } == 0;
    set_lease(libc::F_WRLCK) && set_lease(libc::F_UNLCK)
}

impl DirHandle for fs::File {
    fn sync(&self) -> io::Result<()> {
        self.sync_all()
    }
}

impl FileHandle for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn allocated_size(&self) -> io::Result<u64> {
        self.metadata().map(|file| file.len().min(512 * file.blocks()))
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        // Straight into the spare capacity, which saves zeroing it.
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let at = offset + bytes.len() as u64;
            if retry_on_intr(|| pread(self, spare_capacity(&mut bytes), at))? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file ends"));
            }
        }
        bytes.truncate(len);
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let mut bytes = vec![0; len];
        match preadv2(self, &mut [io::IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT) {
            Ok(count) => (count == len).then_some(bytes),
            Err(Errno::AGAIN) => None,
            // Not every file system can tell.
            Err(_) => FileHandle::read_at(self, offset, len).ok(),
        }
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if let Some(len) = NonZero::new(bytes.end - bytes.start) {
            let _ = fadvise(self, bytes.start, Some(len), Advice::WillNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        Ok(fallocate(self, FallocateFlags::empty(), 0, size)?)
    }

    fn expect_random_reads(&self) {
        let _ = fadvise(self, 0, None, Advice::Random);
    }

    fn uncache(&self) {
        let _ = fadvise(self, 0, None, Advice::DontNeed);
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_removed_gently_stays_whole_for_any_handle_or_link() {
        let (home, bytes) = (tempfile::tempdir().unwrap(), vec![7; 9 << 20]);
        let (path, link) = (home.path().join("file"), home.path().join("link"));
        for mode in [Mode::Read, Mode::Write] {
            fs::write(&path, &bytes).unwrap();
            let handle = Os.open(&path, mode).unwrap();
            Os.remove_gently(&path).unwrap();
            assert!(!path.exists() && handle.read_at(0, bytes.len()).unwrap() == bytes);
        }
        fs::write(&path, &bytes).unwrap();
        fs::hard_link(&path, &link).unwrap();
        Os.remove_gently(&path).unwrap();
        assert!(fs::read(&link).unwrap() == bytes);
        Os.remove_gently(&link).unwrap();
        assert!(Os.list(home.path()).unwrap().is_empty());
    }
}
