//! The index's directory: numbered runs, and a manifest that says which of them count and which log entry they reach.

use std::io;

use bucketsync_disk::{Dir, Staging, final_name};
use bucketsync_model::codec::{Malformed, Reader};
use serde::{Deserialize, Serialize};

use super::IndexError;
use super::block::{FORMAT, unframe, write_framed};
use super::run::Listing;
use super::tree::SUSPECT;

pub const NAME: &str = "manifest";
const RUN_PREFIX: &str = "run-";

/// Whether the file of this name in the index's directory holds no rows. Any other is replaced by a purge.
pub fn may_outlast_erasure(name: &str) -> bool {
    [NAME, SUSPECT].contains(&final_name(name))
}

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub index: u64,
    /// Newest first.
    pub runs: Vec<Listing>,
}

pub fn run_name(number: u64) -> String {
    format!("{RUN_PREFIX}{number}")
}

impl Manifest {
    /// Reads or creates the manifest, and deletes the runs that a crash left unlisted. If that cut a fill short, the index is empty.
    pub fn recover(dir: &Dir) -> Result<Self, IndexError> {
        if dir.is_unfilled()? {
            Self::default().commit(dir)?;
            Staging::within(dir).discard()?;
            dir.keep_only(|name| name == NAME)?;
        }
        let runs = dir.numbered(RUN_PREFIX)?;
        let manifest = match Self::read(dir)? {
            Some(manifest) => manifest,
            None if runs.is_empty() => {
                Self::default().commit(dir)?;
                Self::default()
            }
            None => return Err(Malformed("a missing manifest").into()),
        };
        // A killed process may have renamed the manifest without syncing that.
        dir.sync()?;
        for number in runs.into_iter().filter(|&number| manifest.runs.iter().all(|run| run.number != number))
        {
            dir.remove(&run_name(number))?;
        }
        Ok(manifest)
    }

    pub fn read(dir: &Dir) -> Result<Option<Self>, IndexError> {
        dir.read(NAME)?.map(|bytes| Self::decode(&bytes)).transpose()
    }

    fn decode(bytes: &[u8]) -> Result<Self, IndexError> {
        let mut reader = Reader(unframe(bytes)?);
        match reader.u8()? {
            FORMAT => {
                Ok(serde_json::from_slice(reader.0).map_err(|_| Malformed("its manifest does not parse"))?)
            }
            found => Err(IndexError::Format { found }),
        }
    }

    /// Replaces the file, atomically and durably. The runs' contents must be durable already.
    pub fn commit(&self, dir: &Dir) -> io::Result<()> {
        let mut body = vec![FORMAT];
        serde_json::to_writer(&mut body, self)?;
        let mut framed = Vec::new();
        write_framed(&mut framed, &body)?;
        Ok(dir.replace(NAME, &framed)?)
    }
}
