//! Copies a whole store to a peer, as files.
//!
//! The receiver gathers them in `incoming`, renames that `ready` once they open as a store, and then moves it to
//! `current`. A crash at any step leaves the old store or the new one. The files may still be in a [`Fill`] then. If that
//! is cut short, they go back to `incoming` for the next one to reuse, and the store is empty.

use std::io::{self, ErrorKind};

use bucketsync_disk::{Dir, FileSet, Fill, Pinned, Staging};
use bucketsync_model::codec::Malformed;

use crate::disk::files::Files;
use crate::disk::root::{self, RootFile};
use crate::error::{At, Error, Result};
use crate::flush::Flusher;
use crate::version::Version;
use crate::{Store, scrub};

const READY: &str = "ready";
const CURRENT: &str = "current";

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let is_damage = matches!(error, Error::Damaged(_));
        Self::new(if is_damage { ErrorKind::InvalidData } else { ErrorKind::Other }, error)
    }
}

impl FileSet for Store {
    fn export(&self) -> io::Result<(u64, Vec<Pinned>)> {
        Ok(self.flush_and_pin()?)
    }

    fn scrub_exported(&self, _: &Pinned, file: &Pinned) -> io::Result<()> {
        let files = Files::new(self.home.clone(), &crate::Options { cache_bytes: 0, ..self.options.clone() });
        Ok(self.note(scrub::pinned(&files, file))?)
    }

    fn staging(&self) -> Staging {
        Staging::within(&self.home)
    }

    fn scrub_staged(&self) -> io::Result<()> {
        Ok(scrub::version(&self.open_staged()?).map(drop)?)
    }

    /// Readers carry on from their positions, unless it [rewinds](Store::rewinds). No [`Store::apply`] may run meanwhile.
    fn import(&self) -> io::Result<u64> {
        Ok(self.replace(|| {
            finish_import(&self.home)?;
            self.open_staged().inspect_err(|error| {
                if matches!(error, Error::Damaged(_)) {
                    let _ = self.staging().discard();
                }
            })?;
            Ok(self.home.rename(Staging::NAME, READY)?)
        })?)
    }

    fn scrub(&self) -> io::Result<()> {
        Ok(Self::scrub(self).map(drop)?)
    }
}

impl Store {
    /// Empties the store, to make room for an export, and leaves what is staged. Otherwise it is like an import.
    pub fn clear(&self) -> Result<()> {
        self.replace(|| {
            settle(&self.home)?;
            Ok(self.home.create_dir(READY).map(drop)?)
        })?;
        self.tend_reserve();
        Ok(())
    }

    fn open_staged(&self) -> Result<Version> {
        let staged = self.staging().dir()?;
        if staged.is_unfilled()? {
            return Err(io::Error::other("its files have not all arrived")).at(staged.path());
        }
        RootFile::read(&staged)?.ok_or(Malformed("a peer sent no root file")).at(staged.path())?;
        Version::load(
            &Files::new(staged, &crate::Options { cache_bytes: 0, ..self.options.clone() }),
            &self.options,
        )
    }
}

/// The files of the last commit. They are only ever deleted, so open handles pin it.
pub(crate) fn pin(dir: &Dir, flusher: &Flusher) -> Result<Vec<Pinned>> {
    let names: std::collections::HashSet<_> = dir.list()?.into_iter().collect();
    let files = || flusher.committed.files();
    if let Some(name) = files().map(|file| &*file.name).chain([root::NAME]).find(|it| !names.contains(*it)) {
        return Err(Malformed("it is missing")).at(&dir.join(name));
    }
    let others = files().map(|it| Pinned { name: it.name.clone(), len: it.len, file: it.file.clone() });
    Ok([dir.pin(root::NAME, None)?].into_iter().chain(others).collect())
}

pub(crate) fn finish_import(home: &Dir) -> Result<()> {
    if home.contains(READY)? {
        // The new store must have its name for good before any file of the old one goes.
        home.sync()?;
        home.remove_dir(CURRENT)?;
        home.rename(READY, CURRENT)?;
    }
    Ok(())
}

/// Finishes an interrupted import, sets an unfinished fill aside, and returns the folder that holds the store's files.
pub(crate) fn settle(home: &Dir) -> Result<Dir> {
    finish_import(home)?;
    let current = home.create_dir(CURRENT)?;
    if !current.is_unfilled()? {
        return Ok(current);
    }
    Fill::salvage(&current)?;
    current.sync()?;
    Staging::within(home).discard()?;
    home.rename(CURRENT, Staging::NAME)?;
    Ok(home.create_dir(CURRENT)?)
}
