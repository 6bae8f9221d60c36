//! The *backlog*: files whose entries have been trimmed, and which are kept only for peers that are far behind.
//!
//! It may be a hundred times the size of the log, so it holds nothing for each entry and no open file, and a restart
//! does not read it. A reader goes through it in order, and checks each record as it does.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bucketsync_disk::{File, frame};

use crate::format;
use crate::types::LogEntry;

/// More than the peers that one node feeds.
const CURSORS: usize = 16;
const PIECE_BYTES: usize = 256 << 10;

/// An entry, and the offset of its record in its file.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub index: u64,
    pub offset: u64,
}

#[derive(Default)]
pub struct Backlog {
    /// Each file's entries and size, oldest first.
    files: VecDeque<(Range<u64>, u64)>,
    bytes: u64,
    /// Where the latest reads ended, so that the next need not scan their files from the top.
    cursors: VecDeque<Cursor>,
    /// A read has failed before this entry, so nothing earlier is of use.
    pub sound_from: u64,
}

impl Backlog {
    pub fn push(&mut self, entries: Range<u64>, size: u64) {
        self.files.push_back((entries, size));
        self.bytes += size;
    }

    /// Forgets the oldest file and returns its first index, unless it `is_wanted`.
    pub fn pop_unless(&mut self, is_wanted: impl Fn(Range<u64>, u64) -> bool) -> Option<u64> {
        let (entries, size) = self
            .files
            .pop_front_if(|(it, _)| it.start < self.sound_from || !is_wanted(it.clone(), self.bytes))?;
        self.bytes -= size;
        Some(entries.start)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn start(&self) -> Option<u64> {
        self.files.front().map(|(entries, _)| entries.start)
    }

    /// The entries of the file that holds `index`.
    pub fn file_of(&self, index: u64) -> Option<Range<u64>> {
        let at = self.files.partition_point(|(entries, _)| entries.end <= index);
        self.files.get(at).map(|(entries, _)| entries.clone()).filter(|entries| entries.contains(&index))
    }

    /// Where to begin to look for `index`, in the file that starts with `first`.
    pub fn cursor(&self, first: u64, index: u64) -> Cursor {
        let near =
            self.cursors.iter().filter(|it| first < it.index && it.index <= index).max_by_key(|it| it.index);
        near.copied().unwrap_or(Cursor { index: first, offset: 0 })
    }

    pub fn remember(&mut self, cursor: Cursor) {
        self.cursors.truncate(CURSORS - 1);
        self.cursors.push_front(cursor);
    }
}

impl Cursor {
    /// Reads on, and returns the first `batch_bytes` or so of the `wanted` entries. The file must hold them all.
    pub fn read(&mut self, file: &File, wanted: Range<u64>, batch_bytes: usize) -> io::Result<Vec<LogEntry>> {
        let mut reader = file.reader(self.offset..file.size()?.max(self.offset), PIECE_BYTES);
        let (mut entries, mut bytes, mut record) = (Vec::new(), 0, Vec::new());
        while self.index < wanted.end {
            frame::read(&mut reader, &mut record)?;
            let (entry, size) = format::decode_entry(&record)?;
            if entry.log_id.index != self.index {
                return Err(io::Error::other("another entry is in its place"));
            }
            if self.index >= wanted.start {
                bytes += size;
                if bytes > batch_bytes && !entries.is_empty() {
                    break;
                }
                entries.push(entry);
            }
            *self = Self { index: self.index + 1, offset: self.offset + size as u64 };
        }
        Ok(entries)
    }
}
