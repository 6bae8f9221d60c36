//! An empty folder on a disk with no room.

use std::io;
use std::path::Path;

use bucketsync_disk::{DirHandle, Disk, FileHandle, Mode};

pub struct FullDisk;

fn full<T>() -> io::Result<T> {
    Err(io::ErrorKind::StorageFull.into())
}

impl Disk for FullDisk {
    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn create_dir(&self, _: &Path) -> io::Result<()> {
        full()
    }

    fn open_dir(&self, _: &Path) -> io::Result<Box<dyn DirHandle>> {
        full()
    }

    fn remove_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn open(&self, _: &Path, _: Mode) -> io::Result<Box<dyn FileHandle>> {
        full()
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        full()
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(0)
    }

    fn queue_depth(&self) -> usize {
        1
    }
}
