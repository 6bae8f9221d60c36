//! One operation on one bucket.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::{Malformed, Reader, put_bytes};
use crate::{Checksum, Digest, OpId, WireId};

/// A row as a tablet stores it. Its key within a bucket is (`object_type`, `object_id`, `subkey`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Row<'a> {
    pub object_type: &'a str,
    pub object_id: &'a str,
    pub subkey: &'a str,
    /// The row's columns, as JSON text. Empty in a REMOVE.
    pub data: &'a str,
}

impl<'a> Row<'a> {
    fn fields(&self) -> [&'a str; 4] {
        [self.object_type, self.object_id, self.subkey, self.data]
    }

    /// The row's digest: XXH3-64 of each field in turn, seeded with the result so far, starting from 0.
    pub fn digest(&self) -> Digest {
        Digest(self.fields().iter().fold(0, |seed, field| xxh3_64_with_seed(field.as_bytes(), seed)))
    }

    /// The length of what [`Row::encode`] appends.
    pub fn size(&self) -> u32 {
        let varint_len = |len: usize| (len | 1).ilog2() / 7 + 1;
        self.fields().iter().map(|field| varint_len(field.len()) + field.len() as u32).sum()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        for field in self.fields() {
            put_bytes(out, field.as_bytes());
        }
    }

    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        Ok(Self {
            object_type: reader.str()?,
            object_id: reader.str()?,
            subkey: reader.str()?,
            data: reader.str()?,
        })
    }
}

/// The live PUT that an op supersedes. Naming it lets every node update the bucket's head, and count its
/// garbage exactly, without reading anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replaced {
    pub id: OpId,
    /// The [`Row::digest`] of the superseded row.
    pub digest: Digest,
    /// The [`Row::size`] of the superseded row.
    pub size: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Writes the row. `replaces` is the live PUT of the same key in the same bucket, if there is one.
    Put { replaces: Option<Replaced> },
    /// Deletes the row. `born` is the PUT that last brought the key into the bucket. A tablet from before it never had
    /// the row.
    Remove { replaces: Replaced, born: OpId },
}

impl Change {
    pub fn replaces(&self) -> Option<Replaced> {
        match *self {
            Self::Put { replaces } => replaces,
            Self::Remove { replaces, .. } => Some(replaces),
        }
    }
}

/// An op as it is read from a [`Batch`](crate::Batch).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Op<'a> {
    pub id: OpId,
    pub bucket: &'a str,
    pub change: Change,
    pub digest: Digest,
    /// The [`Row::size`].
    pub size: u32,
    /// The encoded row, which [`Row::decode`] reads unless the batch has a [dictionary](crate::Batch::dictionary).
    pub row: &'a [u8],
}

/// An op as a tablet is sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WireOp<'a> {
    Put {
        id: WireId,
        checksum: Checksum,
        row: Row<'a>,
    },
    /// Only the row's key is sent, and not `row.data`.
    Remove {
        id: WireId,
        checksum: Checksum,
        row: Row<'a>,
    },
    Move {
        id: WireId,
        checksum: Checksum,
    },
    Clear {
        id: WireId,
        checksum: Checksum,
    },
}

impl WireOp<'_> {
    pub fn id(&self) -> WireId {
        let (Self::Put { id, .. } | Self::Remove { id, .. } | Self::Move { id, .. } | Self::Clear { id, .. }) =
            self;
        *id
    }
}
