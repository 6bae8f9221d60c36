//! State that is kept in write-once files under one root, and so can be copied as those files.

use std::io;

use crate::{Dir, Pinned, Result};

/// Every method may block. An error of kind `InvalidData` says that files are damaged.
pub trait FileSet: Send + Sync {
    /// Pins everything applied so far, while applying goes on. Returns the log index that the files are as of. The root
    /// comes first.
    fn export(&self) -> io::Result<(u64, Vec<Pinned>)>;

    /// Reads and checks one file of the export that has this `root`. The state in use stops if it is damaged.
    fn scrub_exported(&self, root: &Pinned, file: &Pinned) -> io::Result<()>;

    fn staging(&self) -> Staging;

    /// Reads and checks all that is staged. What it finds does not stop the state in use.
    fn scrub_staged(&self) -> io::Result<()>;

    /// Durably replaces the state with what is staged, and returns its log index. A crash leaves the old state or the new.
    fn import(&self) -> io::Result<u64>;

    /// Reads and checks the state in use, which stops if it is damaged.
    fn scrub(&self) -> io::Result<()>;
}

/// Where the files of an export are gathered. It outlives a restart, so that a copy can resume.
pub struct Staging(Dir);

impl Staging {
    pub const NAME: &str = "incoming";

    pub fn within(home: &Dir) -> Self {
        Self(home.clone())
    }

    pub fn dir(&self) -> Result<Dir> {
        self.0.create_dir(Self::NAME)
    }

    pub fn discard(&self) -> Result<()> {
        self.0.remove_dir(Self::NAME)
    }

    /// Stages these files alone. Each is held in memory on its way.
    pub fn copy(&self, files: &[Pinned]) -> Result<()> {
        self.discard()?;
        let dir = self.dir()?;
        files.iter().try_for_each(|file| file.copy_to(&dir))
    }
}
