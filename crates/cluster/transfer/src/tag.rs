//! Ties a piece to one place in one file of one root.
//!
//! Compaction is local, so two nodes' files of one name differ, and each passes its own checksums.

use serde::{Deserialize, Serialize};

use crate::{Listed, Piece, Wanted, checksum};

/// The checksum of an export's root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity(pub(crate) [u64; 2]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaggedPiece {
    piece: Piece,
    #[serde(rename = "seal")] // Its name between nodes.
    tag: Option<[u64; 2]>,
}

impl TaggedPiece {
    pub(crate) fn new(piece: Piece, root: Identity, file: &Listed, wanted: Wanted) -> Self {
        let contents = match &piece {
            Piece::Same => wanted.held,
            Piece::Data(bytes) => Some(checksum(bytes)),
        };
        let tag = |contents| {
            let names = [&file.part, &file.name].map(|name| checksum(name.as_bytes()));
            let words = [root.0, names[0], names[1], [file.bytes, wanted.offset], contents];
            checksum(&words.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>())
        };
        Self { tag: contents.map(tag), piece }
    }

    /// The piece, if it is the one that was wanted.
    pub fn open(self, root: Identity, file: &Listed, wanted: Wanted) -> Option<Piece> {
        let expected = Self::new(self.piece, root, file, wanted);
        (expected.tag? == self.tag?).then_some(expected.piece)
    }
}
