//! The one way to the disk, for everything that must survive a crash.
//!
//! Code holds a [`Dir`], and the [`File`]s that it opens. Behind them is a [`Disk`]: the operating system's,
//! or a simulated one that tears and loses whatever was not synced. Only what POSIX promises may be assumed.
//! A write is durable after [`File::sync`], and a name after [`Dir::sync`].
//!
//! A [`FileSet`] is state that can be copied as files, and a [`Fill`] lets those be read before they have arrived.
//!
//! Each thread is in a [`Class`], and the [`Gate`] makes background work give way to the stream and to tablets.

mod class;
mod dir;
mod error;
mod file;
mod file_set;
mod fill;
pub mod frame;
mod gate;
mod nameless;
mod os;
mod outage;
pub mod paged;

use std::io;
use std::ops::Range;
use std::path::Path;

pub use class::Class;
pub use dir::{Dir, final_name, is_plain_name};
pub use error::{Error, Result, Unfilled};
pub use file::{Appender, File, Pinned, Reader};
pub use file_set::{FileSet, Staging};
pub use fill::{Fill, Gap};
pub use gate::{Backlog, Gate};
pub use nameless::{Extent, ExtentReader, ExtentWriter, NamelessFile, NamelessFiles};
pub use outage::outlast;

/// How to open a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Opens a file that must exist.
    Read,
    /// Creates the file if need be, and keeps its contents.
    Write,
    /// Creates a file that must not exist yet.
    New,
}

/// A file system.
pub trait Disk: Send + Sync {
    /// The names in a directory, in no order.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;
    fn create_dir(&self, dir: &Path) -> io::Result<()>;
    fn open_dir(&self, dir: &Path) -> io::Result<Box<dyn DirHandle>>;
    /// Removes a directory and all that is in it. A crash may leave any part.
    fn remove_dir(&self, dir: &Path) -> io::Result<()>;
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn FileHandle>>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// See [`Dir::remove_gently`].
    fn remove_gently(&self, path: &Path) -> io::Result<()> {
        self.remove(path)
    }
    /// Atomically gives a file or a directory another name in the same directory.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn free_bytes(&self, dir: &Path) -> io::Result<u64>;
    /// How many syncs are worth issuing at once.
    fn queue_depth(&self) -> usize;
    fn gate(&self) -> Gate {
        Gate::default()
    }
}

/// An open directory.
pub trait DirHandle {
    fn sync(&self) -> io::Result<()>;
}

/// An open file, which stays readable after it is removed.
pub trait FileHandle: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// Its size without its holes.
    fn allocated_size(&self) -> io::Result<u64> {
        self.size()
    }
    /// Reads exactly `len` bytes, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    /// Reads as `read_at` does, but only from the page cache. Returns `None` instead of waiting or failing.
    fn read_cached(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        self.read_at(offset, len).ok()
    }
    /// Hints that these bytes will be read soon.
    fn prefetch(&self, _bytes: Range<u64>) {}
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Grows the file to `size`, and takes the room for it.
    fn allocate(&self, size: u64) -> io::Result<()>;
    /// Hints that the synced part of the file is not worth keeping in memory.
    fn uncache(&self) {}
    /// Hints that reading ahead would be wasted.
    fn expect_random_reads(&self) {}
    fn sync(&self) -> io::Result<()>;
}
