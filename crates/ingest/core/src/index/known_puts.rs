//! Which of the buckets' PUTs the row index knows. One that it does not know is never replaced or removed.

use bucketsync_model::OpId;
use bucketsync_row_index::Key;

use crate::index::progress::Progress;
use crate::index::record::RowRecord;
use crate::{IndexError, RowIndex};

/// 32 MB. Ids that are a multiple of this apart are taken for each other.
const BITS: u64 = 1 << 28;

pub struct KnownPuts {
    words: Vec<u64>,
    /// No op after this one had been applied when the last record was read.
    pub last_id: OpId,
}

impl KnownPuts {
    /// Reads every record, and so blocks.
    pub fn read(index: &RowIndex) -> Result<Self, IndexError> {
        let mut words = vec![0; (BITS / 64) as usize];
        for entry in index.range(Key::RECORDS) {
            for live in &RowRecord::decode(&entry?.1)?.outputs {
                let (word, bit) = place(live.put.id);
                words[word] |= bit;
            }
        }
        Ok(Self { words, last_id: Progress::load(index)?.last_id })
    }

    /// It is wrong only by saying yes, or about a PUT that is newer than the start of the read or has been replaced.
    pub fn contains(&self, id: OpId) -> bool {
        let (word, bit) = place(id);
        self.words[word] & bit != 0
    }
}

fn place(OpId(id): OpId) -> (usize, u64) {
    ((id % BITS / 64) as usize, 1 << (id % 64))
}
