//! The `root` file: a CRC, a format number, and then JSON.

use std::collections::BTreeMap;

use bucketsync_disk::Dir;
use bucketsync_model::codec::{Malformed, Reader};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::run::Merged;
use crate::error::{At, Error, Result};
use crate::key::{Key, LANES, Seed};
use crate::prefixes::Prefixes;
use crate::timeline::Timeline;
use crate::version::Schedule;

pub const NAME: &str = "root";

/// Covers every file of the store. Format 4 added [`RootLane::cuts`], 5 [stand-ins](crate::stand_in), and 6
/// [`Timeline::openings`].
pub const FORMAT: u32 = 6;
/// The first format that opens with no conversion.
pub const UNCUT_FORMAT: u32 = 3;

/// A [`Version`](crate::version::Version), with its files by name.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Root {
    pub timeline: Timeline,
    pub seed: Seed,
    pub lanes: [RootLane; LANES],
    pub prefixes: Prefixes,
    pub dictionary: Option<String>,
    pub placement: Option<String>,
    pub next_placement: Option<(String, Key)>,
    pub schedule: Schedule,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stand_ins: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RootLane {
    /// The runs' segments, each with its length.
    #[serde(rename = "runs")]
    pub segments: Vec<(String, u64)>,
    /// For each segment, by its place in that list, unless it begins a run and is whole.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cuts: BTreeMap<usize, Cut>,
    pub stale_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub continues_run: bool,
    /// Its slice's first key, and what comes before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<(Key, Merged)>,
}

/// A root of any format.
pub struct RootFile {
    pub format: u32,
    json: Vec<u8>,
}

impl RootFile {
    pub fn read(dir: &Dir) -> Result<Option<Self>> {
        dir.read(NAME)?.map(|bytes| Self::decode(&bytes, &dir.join(NAME))).transpose()
    }

    pub fn decode(bytes: &[u8], path: &std::path::Path) -> Result<Self> {
        let mut reader = Reader(bytes);
        if reader.u32().at(path)? != crc32fast::hash(reader.0) {
            return Err(Malformed("it fails its CRC")).at(path);
        }
        match reader.u32().at(path)? {
            format @ 2..=FORMAT => Ok(Self { format, json: reader.0.to_vec() }),
            found => Err(Error::Format { found, supported: FORMAT }),
        }
    }

    pub fn parse<T: DeserializeOwned>(&self, dir: &Dir) -> Result<T> {
        serde_json::from_slice(&self.json).map_err(|_| Malformed("it does not parse")).at(&dir.join(NAME))
    }
}

impl Root {
    /// Replaces the file atomically. All that it leads to must be synced already.
    pub fn commit(&self, dir: &Dir) -> Result<()> {
        let mut body = FORMAT.to_le_bytes().to_vec();
        serde_json::to_writer(&mut body, self).expect("the root is plain data");
        Ok(dir.replace(NAME, &[&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat())?)
    }
}
