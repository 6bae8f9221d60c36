use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, fs, panic, thread};

use crate::error::{at, synced};
use crate::fill::{self, Fills};
use crate::os::Os;
use crate::{Disk, File, Fill, Gate, Mode, Pinned, Result};

const DRAFT_SUFFIX: &str = ".draft";

/// The file that this one is, or that [`Dir::replace`] was about to make of it.
pub fn final_name(name: &str) -> &str {
    name.strip_suffix(DRAFT_SUFFIX).unwrap_or(name)
}

/// Whether a name stays inside its directory.
pub fn is_plain_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

/// A directory, by its path: after a rename, it is whichever directory has that path. Cheap to clone.
#[derive(Clone)]
pub struct Dir {
    disk: Arc<dyn Disk>,
    path: Arc<Path>,
    /// Shared with its clones, and with the directories that they create.
    pub(crate) fills: Arc<Fills>,
}

impl Dir {
    /// A directory that exists on `disk`.
    pub fn on(disk: Arc<dyn Disk>, path: impl AsRef<Path>) -> Self {
        Self { disk, path: path.as_ref().into(), fills: Arc::default() }
    }

    /// Another directory of the same disk, whose files are read just as they are stored.
    pub(crate) fn bare(&self, path: &Path) -> Self {
        Self::on(self.disk.clone(), path)
    }

    /// A directory that exists on the operating system's disk.
    pub fn existing(path: impl AsRef<Path>) -> Self {
        Self::on(Arc::new(Os), path)
    }

    /// A directory on the operating system's disk, which is created durably if need be.
    pub fn create(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        at(path, fs::create_dir_all(path))?;
        Self::existing(path.join("..")).sync()?;
        Ok(Self::existing(path))
    }

    /// The directory `name` in this one, which is created durably if need be.
    pub fn create_dir(&self, name: &str) -> Result<Self> {
        let path = self.join(name);
        unless(ErrorKind::AlreadyExists, at(&path, self.disk.create_dir(&path)))?;
        // Even if it exists: the process that created it may have been killed just then.
        self.sync()?;
        Ok(Self { path: path.into(), ..self.clone() })
    }

    /// Removes the directory `name`, if there is one, and all that is in it.
    pub fn remove_dir(&self, name: &str) -> Result<()> {
        let path = self.join(name);
        self.fills.detach(&path);
        unless(ErrorKind::NotFound, at(&path, self.disk.remove_dir(&path))).map(drop)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn gate(&self) -> Gate {
        self.disk.gate()
    }

    pub fn join(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    pub fn list(&self) -> Result<Vec<String>> {
        at(&self.path, self.disk.list(&self.path))
    }

    /// The numbers of the files that are named `prefix` and a number.
    pub fn numbered<N: FromStr>(&self, prefix: &str) -> Result<Vec<N>> {
        Ok(self.list()?.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect())
    }

    pub fn contains(&self, name: &str) -> Result<bool> {
        Ok(self.list()?.iter().any(|each| each == name))
    }

    pub fn open(&self, name: &str, mode: Mode) -> Result<File> {
        let path = self.join(name);
        if let Some(fill) = self.fill() {
            if let Some(handle) = fill.open(name).filter(|_| mode != Mode::New) {
                return Ok(File::new(path, handle, self.gate()));
            } else if mode != Mode::Read {
                fill.release_names()?;
            }
        }
        let handle = at(&path, self.disk.open(&path, mode))?;
        Ok(File::new(path, handle, self.gate()))
    }

    /// Opens a file for reading, if there is one.
    pub fn find(&self, name: &str) -> Result<Option<File>> {
        unless(ErrorKind::NotFound, self.open(name, Mode::Read))
    }

    /// Holds on to the first `len` bytes of a file, or to all that it has now.
    pub fn pin(&self, name: &str, len: Option<u64>) -> Result<Pinned> {
        let file = self.open(name, Mode::Read)?;
        Ok(Pinned { name: name.to_owned(), len: len.map_or_else(|| file.size(), Ok)?, file })
    }

    /// The whole of a file, if there is one.
    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.find(name)?.map(|file| file.read_all()).transpose()
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        self.remove_by(name, |path| self.disk.remove(path))
    }

    /// Frees a large file's blocks a few at a time, if nobody else has it open or linked. Freeing them all at once can hold
    /// up every sync on the disk for a tenth of a second. A crash may bring the file back with its end cut off.
    pub fn remove_gently(&self, name: &str) -> Result<()> {
        self.remove_by(name, |path| self.disk.remove_gently(path))
    }

    fn remove_by(&self, name: &str, remove: impl FnOnce(&Path) -> std::io::Result<()>) -> Result<()> {
        let path = self.join(name);
        at(&path, remove(&path))?;
        self.fill().inspect(|fill| fill.forget(name));
        Ok(())
    }

    /// Readies the directory for a copy: it abandons any fill, and removes the files that are not wanted.
    pub fn keep_only(&self, is_wanted: impl Fn(&str) -> bool) -> Result<()> {
        self.fills.detach(&self.path).inspect(|fill| fill.abandon_and_wait());
        self.list()?.iter().filter(|name| !is_wanted(name)).try_for_each(|name| self.remove(name))
    }

    /// The fill that is under way here, or has been abandoned.
    pub fn fill(&self) -> Option<Arc<Fill>> {
        self.fills.at(&self.path)
    }

    pub fn is_filling(&self) -> bool {
        self.fill().is_some()
    }

    /// Whether its files lack parts that nothing will fetch. They must not be read then.
    pub fn is_unfilled(&self) -> Result<bool> {
        self.fill().map_or_else(|| self.contains(fill::MARKER), |fill| Ok(fill.is_abandoned()))
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        if let Some(fill) = self.fill() {
            fill.forget(to);
            fill.release_names()?;
        }
        let (from, to) = (self.join(from), self.join(to));
        self.fills.follow(&from, &to, || at(&from, self.disk.rename(&from, &to)))
    }

    /// Makes the creation, renaming and removal of the directory's files durable.
    pub fn sync(&self) -> Result<()> {
        synced(&self.path, at(&self.path, self.disk.open_dir(&self.path))?.sync())
    }

    /// Syncs files side by side, so that the file system commits many at once. One after another, a busy disk
    /// would make the caller wait for each in turn.
    pub fn sync_files(&self, files: &[&File]) -> Result<()> {
        let sync = |share: &[&File]| share.iter().try_for_each(|file| file.sync());
        if files.len() <= 2 || self.disk.queue_depth() == 1 {
            return sync(files);
        }
        thread::scope(|scope| {
            let shares = files.chunks(files.len().div_ceil(self.disk.queue_depth()));
            let threads: Vec<_> = shares.map(|share| scope.spawn(move || sync(share))).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().unwrap_or_else(|reason| panic::resume_unwind(reason)))
        })
    }

    /// Gives the file `name` these contents, atomically and durably.
    ///
    /// Every name that is in the directory becomes durable first, so the contents may refer to new files. An
    /// error that is not [a failed sync](crate::Error::is_sync) leaves the old contents. A crash may leave
    /// `name.draft` behind.
    pub fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        let draft_name = format!("{name}{DRAFT_SUFFIX}");
        let draft = self.open(&draft_name, Mode::Write)?;
        draft.truncate(0)?;
        draft.write_at(0, contents)?;
        draft.sync()?;
        // Opened once, so that nothing but the sync can fail after the rename.
        let names = at(&self.path, self.disk.open_dir(&self.path))?;
        synced(&self.path, names.sync())?;
        self.rename(&draft_name, name)?;
        synced(&self.path, names.sync())
    }

    pub fn free_bytes(&self) -> Result<u64> {
        at(&self.path, self.disk.free_bytes(&self.path))
    }
}

impl fmt::Debug for Dir {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(out)
    }
}

fn unless<T>(expected: ErrorKind, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == expected => Ok(None),
        other => other.map(Some),
    }
}
