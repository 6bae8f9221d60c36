//! What the row index holds under one key of a link.

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_row_index::Key;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Link {
    /// How many rows have read it. Under a user's key of a direct lookup, it is how many grants are there.
    pub count: u64,
    /// Whether its members are to be served directly. It stays so for as long as any row reads it.
    pub is_closed: bool,
    /// The key of each row that is filed here, and its result.
    pub members: Vec<(Key, String)>,
}

impl Link {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let header = if reader.is_empty() { 0 } else { reader.varint()? };
        let mut link = Self { count: header >> 1, is_closed: header & 1 != 0, members: Vec::new() };
        while !reader.is_empty() {
            link.members.push((Key::read(&mut reader)?, reader.str()?.to_owned()));
        }
        Ok(link)
    }

    /// Empty if there is nothing to remember.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if self.count > 0 || !self.members.is_empty() {
            put_varint(&mut out, self.count << 1 | u64::from(self.is_closed));
        }
        for (row, result) in &self.members {
            out.extend(row.to_bytes());
            put_bytes(&mut out, result.as_bytes());
        }
        out
    }
}
