//! The file that says which others are not whole: one frame of JSON.

use std::io;

use serde::{Deserialize, Serialize};

use crate::error::at;
use crate::{Dir, Result, frame};

/// The store deletes strange files unless their names have a dot.
pub(crate) const MARKER: &str = "fill.marker";

#[derive(Serialize, Deserialize)]
pub(super) struct Marker {
    pub origin: String,
    pub chunk_bytes: u64,
    pub files: Vec<Marked>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Marked {
    pub name: String,
    pub len: u64,
    /// This much of its front is in place, durably.
    pub filled: u64,
}

impl Marker {
    pub fn read(dir: &Dir) -> Result<Option<Self>> {
        let decode =
            |bytes: Vec<u8>| -> io::Result<Self> { Ok(serde_json::from_slice(frame::split(&bytes)?.0)?) };
        at(&dir.join(MARKER), dir.read(MARKER)?.map(decode).transpose())
    }

    pub fn write(&self, dir: &Dir) -> Result<()> {
        let mut bytes = Vec::new();
        at(dir.path(), frame::append(&mut bytes, |out| Ok(serde_json::to_writer(out, self)?)))?;
        dir.replace(MARKER, &bytes)
    }
}
