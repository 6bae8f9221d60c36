//! The one small file that says where the log starts and whose it is. It is replaced atomically, and its
//! version covers the whole directory.

use std::io;

use bucketsync_disk::Dir;
use bucketsync_recovery::Lineage;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::format::{self, Unreadable};
use crate::types::Position;

const NAME: &str = "manifest";

/// Whether the log's file of this name holds no entries.
pub fn may_outlast_erasure(name: &str) -> bool {
    bucketsync_disk::final_name(name) == NAME
}
const VERSION: u32 = 2;

/// What the log and the machine hold of each entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    #[default]
    Whole,
    /// Enough for a read replica.
    SharedOnly,
    /// The machine is not to be trusted until it has been filled from a peer.
    Void,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// The last entry before the log. The machine holds all up to it durably.
    pub base: Position,
    /// The log and the machine hold nothing that is foreign to this lineage. They may not have reached
    /// its latest incarnations.
    pub lineage: Lineage,
    pub contents: Contents,
}

/// The file's second frame. The first holds the version. The order of the lineage's fields is part of the format.
#[derive(Serialize, Deserialize)]
struct Stored {
    base: format::Position,
    /// Always empty.
    reserved: String,
    lineage: Lineage,
    contents: Contents,
}

impl Manifest {
    /// The index of the log's first entry.
    pub fn first(&self) -> u64 {
        self.base.last_log_id.next_index()
    }

    /// `None` if the file is missing or damaged. A sound file that this build cannot read is an error.
    pub(crate) fn load(dir: &Dir) -> io::Result<Option<Self>> {
        let Some(bytes) = dir.read(NAME)? else { return Ok(None) };
        let stored = match format::decode::<u32>(&bytes) {
            Ok((VERSION, size)) => format::decode(&bytes[size..]),
            Ok((version, _)) => {
                let why = format!("the log has format {version}, and this build reads {VERSION}");
                return Err(io::Error::other(why));
            }
            Err(error) => Err(error),
        };
        match stored {
            Ok((Stored { base, lineage, contents, .. }, _)) => {
                Ok(Some(Self { base: base.try_into()?, lineage, contents }))
            }
            Err(Unreadable::Damaged(_)) => Ok(None),
            Err(error) => Err(io::Error::other(format!("{NAME}: {error}"))),
        }
    }

    pub(crate) fn store(&self, dir: &Dir) -> io::Result<()> {
        let stored = Stored {
            base: (&self.base).into(),
            reserved: String::new(),
            lineage: self.lineage.clone(),
            contents: self.contents,
        };
        let mut bytes = Vec::new();
        format::encode(&VERSION, &mut bytes)?;
        format::encode(&stored, &mut bytes)?;
        Ok(dir.replace(NAME, &bytes)?)
    }
}
