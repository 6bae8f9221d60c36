//! What a lookup of many keys has found so far. Its memory has a limit, since a value may have megabytes.

use crate::block::Value;

/// A value of up to this size takes about what its key's lookup does, and is not counted.
pub const NARROW_BYTES: usize = 256;

pub struct Answers {
    pub(crate) values: Vec<Option<Value>>,
    /// `None` once a value has not fitted. The lookup is then of no use.
    room: Option<usize>,
}

impl Answers {
    pub fn new(keys: usize, room: usize) -> Self {
        Self { values: vec![None; keys], room: Some(room) }
    }

    pub fn lacks(&self, place: usize) -> bool {
        self.room.is_some() && self.values[place].is_none()
    }

    pub fn give(&mut self, place: usize, value: Option<&[u8]>) {
        let Some(value) = value else { return };
        if value.len() > NARROW_BYTES {
            self.room = self.room.and_then(|room| room.checked_sub(value.len()));
        }
        self.values[place] = self.room.map(|_| Value::from_slice(value));
    }

    pub fn finish(self) -> Option<Vec<Value>> {
        let values = self.values.into_iter().map(|value| value.expect("a lookup that waits has an answer"));
        self.room.map(|_| values.collect())
    }
}
