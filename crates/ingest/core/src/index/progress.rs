//! The log's place in the source, and in the op ids.

use bucketsync_model::{Era, OpId};
use bucketsync_row_index::Key;
use bucketsync_source_api::{CommitId, Cursor, Position};
use serde::{Deserialize, Serialize};

use crate::identity::{LastChange, RollingSum};
use crate::index::json::{encode, load};
use crate::{IndexError, RowIndex};

/// How far the log has got in the op ids. Every entry carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub last_id: OpId,
    pub checkpoint: OpId,
    /// Whether ops or events await a checkpoint.
    pub unpublished: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(rename = "trail")] // Its stored name.
    pub rolling_sum: Option<RollingSum>,
}

/// How far the log has got in one source. Every entry carries it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceProgress {
    /// Every transaction that commits below this is in the log, whole.
    pub position: Position,
    /// The transaction after those, while it is partly in the log.
    pub transaction: Option<Transaction>,
    /// The last transaction that was begun. The source must still hold it at the next connect.
    #[serde(default)]
    pub last_commit: Option<CommitId>,
    /// The source's time by which rows are placed, in microseconds since 1970. Raising it has those placed again that are then due.
    #[serde(default)]
    pub clock: i64,
    /// Whether the row index has notes of deleted rows, which are removed when their transaction has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_noted_deletes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    #[serde(rename = "commit_lsn")] // Its stored name.
    pub position: Position,
    /// Counts inserts, updates, deletes and truncations, of any table.
    pub changes_done: u64,
    /// A hash of their tables, in order. A sender with a stale route sends other changes than a fresh one does, so the
    /// count alone might resume at the wrong one. Earlier releases did not store it.
    #[serde(default)]
    pub tables_done: Option<u64>,
}

/// A progress as it is stored, beside the cursor of its position and the place of the last change. The cluster's is stored
/// with the first source's.
#[derive(Serialize)]
struct Stored<'a> {
    #[serde(flatten)]
    progress: Option<&'a Progress>,
    #[serde(flatten)]
    source: &'a SourceProgress,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<&'a Cursor>,
    last_change: &'a LastChange,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_settled: bool,
}

/// What is stored beside the progress.
#[derive(Default, Deserialize)]
pub struct Places {
    pub cursor: Option<Cursor>,
    /// Releases before 0.5 stored none.
    pub last_change: Option<LastChange>,
    /// As [`Intake::is_settled`](crate::writer::Intake::is_settled). It is stored only if there are several sources.
    #[serde(default)]
    pub is_settled: bool,
}

impl Places {
    pub fn load(index: &RowIndex, source_number: u32) -> Result<Self, IndexError> {
        Ok(load(index, Key::progress_of(source_number))?.unwrap_or_default())
    }
}

impl SourceProgress {
    pub fn load(index: &RowIndex, source_number: u32) -> Result<Self, IndexError> {
        Ok(load(index, Key::progress_of(source_number))?.unwrap_or_default())
    }

    pub fn encode(
        &self,
        progress: Option<&Progress>,
        cursor: Option<&Cursor>,
        last_change: &LastChange,
        is_settled: bool,
    ) -> Vec<u8> {
        encode(&Stored { progress, source: self, cursor, last_change, is_settled })
    }
}

impl Progress {
    pub fn load(index: &RowIndex) -> Result<Self, IndexError> {
        Ok(load(index, Key::PROGRESS)?.unwrap_or(Self {
            last_id: Era::FIRST.start(),
            checkpoint: OpId::ZERO,
            unpublished: false,
            rolling_sum: None,
        }))
    }
}
