//! The sending side.

use std::io;
use std::sync::{Arc, OnceLock};

use bucketsync_disk::{FileSet, Pinned};

use crate::{Identity, Listed, MAX_PIECE_BYTES, Piece, TaggedPiece, Wanted, checksum};

/// Files as they were at one moment. The first is their root.
#[derive(Default)]
pub struct Export {
    files: Vec<(&'static str, Pinned)>,
    owners: Vec<(&'static str, Arc<dyn FileSet>)>,
    identity: OnceLock<Identity>,
}

impl Export {
    /// Adds the files of one directory.
    pub fn with(mut self, part: &'static str, files: impl IntoIterator<Item = Pinned>) -> Self {
        self.files.extend(files.into_iter().map(|file| (part, file)));
        self
    }

    /// Names the state that knows the format of that part's files.
    pub fn owned_by(mut self, part: &'static str, owner: Arc<dyn FileSet>) -> Self {
        self.owners.push((part, owner));
        self
    }

    /// Has its owner check this file of the listing. Blocks while it reads.
    pub fn scrub(&self, file: u32) -> io::Result<()> {
        let (part, file) = &self.files[file as usize];
        let (_, root) = self.files.iter().find(|it| it.0 == *part).expect("the part has this file");
        self.owners
            .iter()
            .filter(|it| it.0 == *part)
            .try_for_each(|(_, owner)| owner.scrub_exported(root, file))
    }

    pub fn listing(&self) -> Vec<Listed> {
        self.files.iter().map(list).collect()
    }

    /// Blocks the first time.
    pub fn identity(&self) -> io::Result<Identity> {
        if let Some(identity) = self.identity.get() {
            return Ok(*identity);
        }
        let root = self.files.first().map(|(_, root)| root.file.read_at(0, root.len as usize)).transpose()?;
        Ok(*self.identity.get_or_init(|| Identity(checksum(&root.unwrap_or_default()))))
    }

    /// Blocks while it reads.
    pub fn piece(&self, wanted: Wanted) -> io::Result<Piece> {
        let end = wanted.offset.saturating_add(wanted.bytes.into());
        let exists = |(_, file): &&(_, Pinned)| end <= file.len && wanted.bytes <= MAX_PIECE_BYTES;
        let file = self.files.get(wanted.file as usize).filter(exists);
        let (_, pinned) = file.ok_or_else(|| io::Error::other("the export has no such piece"))?;
        let bytes = pinned.file.read_at(wanted.offset, wanted.bytes as usize)?;
        let is_held = wanted.held.is_some_and(|held| held == checksum(&bytes));
        Ok(if is_held { Piece::Same } else { Piece::Data(bytes.into()) })
    }

    /// The same, for a receiver that will use it at once.
    pub fn tagged_piece(&self, wanted: Wanted) -> io::Result<TaggedPiece> {
        Ok(TaggedPiece::new(
            self.piece(wanted)?,
            self.identity()?,
            &list(&self.files[wanted.file as usize]),
            wanted,
        ))
    }
}

fn list((part, file): &(&str, Pinned)) -> Listed {
    Listed { part: (*part).to_owned(), name: file.name.clone(), bytes: file.len }
}
