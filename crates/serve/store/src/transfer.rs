//! Copies a whole store to a peer, as files.
//!
//! The receiver fills `incoming`, renames it `ready` once it is whole and checked, and then moves it to
//! `current`. A crash at any step leaves the old store or the new one.

use std::io::ErrorKind;

use bucketsync_disk::{Dir, Pinned};
use bucketsync_model::codec::Malformed;

use crate::disk::files::Files;
use crate::disk::root::{self, RootFile};
use crate::error::{At, Result};
use crate::flush::Flusher;
use crate::version::Version;
use crate::{Options, scrub};

const INCOMING: &str = "incoming";
const READY: &str = "ready";
const CURRENT: &str = "current";

/// The files of the last commit. They are only ever deleted, so open handles pin it.
pub(crate) fn pin(dir: &Dir, flusher: &Flusher) -> Result<Vec<Pinned>> {
    let names = [root::NAME].into_iter().chain(flusher.committed.files().map(|file| file.name.as_str()));
    let pin = |name| match dir.pin(name, None) {
        Err(error) if error.kind() == ErrorKind::NotFound => Err(Malformed("it is missing")).at(&error.path),
        pinned => Ok(pinned?),
    };
    names.map(pin).collect()
}

pub(crate) fn staging(home: &Dir) -> Result<Dir> {
    Ok(home.create_dir(INCOMING)?)
}

pub(crate) fn discard_staged(home: &Dir) -> Result<()> {
    Ok(home.remove_dir(INCOMING)?)
}

fn open_staged(home: &Dir, options: &Options) -> Result<Version> {
    let staged = staging(home)?;
    RootFile::read(&staged)?.ok_or(Malformed("a peer sent no root file")).at(staged.path())?;
    Version::load(&Files::new(staged, 0), options)
}

pub(crate) fn scrub_staged(home: &Dir, options: &Options) -> Result<()> {
    scrub::version(&open_staged(home, options)?).map(drop)
}

/// Makes an empty store the one that [`settle`] takes, and leaves the staged files as they are.
pub(crate) fn accept_nothing(home: &Dir) -> Result<()> {
    settle(home)?;
    Ok(home.create_dir(READY).map(drop)?)
}

/// Checks that the staged files open as a store, and makes them the ones that [`settle`] takes.
pub(crate) fn accept_staged(home: &Dir, options: &Options) -> Result<()> {
    settle(home)?;
    open_staged(home, options).inspect_err(|_| _ = discard_staged(home))?;
    Ok(home.rename(INCOMING, READY)?)
}

/// Finishes an interrupted import, and returns the folder that holds the store's files.
pub(crate) fn settle(home: &Dir) -> Result<Dir> {
    if home.contains(READY)? {
        // The new store must have its name for good before any file of the old one goes.
        home.sync()?;
        home.remove_dir(CURRENT)?;
        home.rename(READY, CURRENT)?;
    }
    Ok(home.create_dir(CURRENT)?)
}
