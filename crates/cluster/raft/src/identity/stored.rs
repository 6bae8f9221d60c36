//! What a node was when it last ran: one checksummed line, in a file beside the log.

use std::io::{self, Write};

use bucketsync_disk::{Dir, frame};

use crate::host::IDENTITY_FILE;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stored {
    Voter(String),
    Replica,
}

impl Stored {
    /// `None` if the file is missing or damaged. The node then finds its name as an empty one does.
    pub fn load(dir: &Dir) -> io::Result<Option<Self>> {
        let bytes = dir.read(IDENTITY_FILE)?.unwrap_or_default();
        let line = frame::split(&bytes).ok().and_then(|(body, _)| str::from_utf8(body).ok());
        Ok(match line {
            Some("replica") => Some(Self::Replica),
            _ => line.and_then(|line| line.strip_prefix("voter ")).map(|name| Self::Voter(name.to_owned())),
        })
    }

    pub fn store(&self, dir: &Dir) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::append(&mut bytes, |out| match self {
            Self::Voter(name) => write!(out, "voter {name}"),
            Self::Replica => write!(out, "replica"),
        })?;
        Ok(dir.replace(IDENTITY_FILE, &bytes)?)
    }
}
