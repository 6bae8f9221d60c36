//! The index's directory: numbered segments, and a manifest that says which runs they form and which log entry they reach.

use std::io;

use bucketsync_disk::{Dir, Staging, final_name};
use bucketsync_model::codec::{Malformed, Reader};
use serde::{Deserialize, Serialize};

use super::block::{FORMAT, unframe, write_framed};
use crate::error::IndexError;

pub const NAME: &str = "manifest";
/// A file that asks the next open for a scrub.
pub const SUSPECT: &str = "suspect";
const SEGMENT_PREFIX: &str = "run-";

/// Whether the file of this name in the index's directory holds no rows. Any other is replaced by a purge.
pub fn may_outlast_erasure(name: &str) -> bool {
    [NAME, SUSPECT].contains(&final_name(name))
}

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub index: u64,
    /// Those of the newest run first.
    #[serde(rename = "runs")]
    pub segments: Vec<Listing>,
    /// No segment has had this number, or a higher one.
    #[serde(default)]
    pub next_number: u64,
}

/// What the manifest says of a segment, or the sums for several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub number: u64,
    pub keys: u64,
    pub removals: u64,
    /// About how many of its keys are in no older run, and so leave nothing dead below.
    #[serde(default)]
    pub new_keys: u64,
    /// Where the trailer starts.
    pub block_bytes: u64,
    /// Without the outline.
    pub file_bytes: u64,
    #[serde(default)]
    pub outline_bytes: u64,
    /// Whether it belongs to the same run as the one before it.
    #[serde(default)]
    pub continues_run: bool,
}

impl<'a> std::iter::Sum<&'a Self> for Listing {
    fn sum<I: Iterator<Item = &'a Self>>(listings: I) -> Self {
        listings.fold(Self::default(), |sum, it| Self {
            keys: sum.keys + it.keys,
            removals: sum.removals + it.removals,
            new_keys: sum.new_keys + it.new_keys,
            block_bytes: sum.block_bytes + it.block_bytes,
            file_bytes: sum.file_bytes + it.file_bytes,
            outline_bytes: sum.outline_bytes + it.outline_bytes,
            ..sum
        })
    }
}

pub fn segment_name(number: u64) -> String {
    format!("{SEGMENT_PREFIX}{number}")
}

impl Manifest {
    /// Reads or creates the manifest, and deletes the segments that a crash left unlisted. If that cut a fill short, the index is empty.
    pub fn recover(dir: &Dir) -> Result<Self, IndexError> {
        if dir.is_unfilled()? {
            Self::default().commit(dir)?;
            Staging::within(dir).discard()?;
            dir.keep_only(|name| name == NAME)?;
        }
        let numbers = dir.numbered(SEGMENT_PREFIX)?;
        let mut manifest = match Self::read(dir)? {
            Some(manifest) => manifest,
            None if numbers.is_empty() => {
                Self::default().commit(dir)?;
                Self::default()
            }
            None => return Err(Malformed("a missing manifest").into()),
        };
        // Release 0.3 wrote empty segments.
        if manifest.segments.extract_if(.., |listing| listing.keys == 0).count() > 0 {
            manifest.next_number = numbers.iter().max().map_or(0, |last| last + 1);
            manifest.commit(dir)?;
        }
        // A killed process may have renamed the manifest without syncing that.
        dir.sync()?;
        for number in numbers.into_iter().filter(|&number| !manifest.lists(number)) {
            dir.remove(&segment_name(number))?;
        }
        Ok(manifest)
    }

    pub fn lists(&self, number: u64) -> bool {
        self.segments.iter().any(|listing| listing.number == number)
    }

    pub fn read(dir: &Dir) -> Result<Option<Self>, IndexError> {
        dir.read(NAME)?.map(|bytes| Self::decode(&bytes)).transpose()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, IndexError> {
        let mut reader = Reader(unframe(bytes)?);
        match reader.u8()? {
            FORMAT => {
                Ok(serde_json::from_slice(reader.0).map_err(|_| Malformed("its manifest does not parse"))?)
            }
            found => Err(IndexError::Format { found }),
        }
    }

    /// Replaces the file, atomically and durably. The segments' contents must be durable already.
    pub fn commit(&self, dir: &Dir) -> io::Result<()> {
        let mut body = vec![FORMAT];
        serde_json::to_writer(&mut body, self)?;
        let mut framed = Vec::new();
        write_framed(&mut framed, &body)?;
        Ok(dir.replace(NAME, &framed)?)
    }
}
