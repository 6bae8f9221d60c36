//! Chooses what to read into the cache of [hot records](super::hot) ahead of any lookup.
//!
//! A new cache starts with the newest runs. Later it reads whole any table that fits in it and that the stream keeps missing,
//! since one pass over a table costs far less than a random read for each of its rows.

use std::collections::{BTreeMap, VecDeque};

use crate::error::IndexError;
use crate::merge::is_mostly_new;
use crate::run::{Run, merged};
use crate::segment::BYTES_PER_READ;
use crate::{Key, TableId};

/// About what a record takes of a run.
const RECORD_BYTES: u64 = 64;

/// The tables whose records the stream has had to read from the runs.
#[derive(Default)]
pub struct MissedTables {
    tables: BTreeMap<TableId, Misses>,
    /// For each table that is being read, the key from which that goes on.
    pub passes: VecDeque<Key>,
}

#[derive(Default)]
struct Misses {
    /// Since the table's last pass began.
    count: u64,
    has_had_pass: bool,
}

impl MissedTables {
    pub fn note(&mut self, table: TableId, misses: usize) {
        self.tables.entry(table).or_default().count += misses as u64;
    }

    /// Begins a pass over each table that fits in `room`, once its misses have cost the disk as much as a pass does. A table
    /// that did not stay in the cache has another pass only after as many misses as it has records.
    pub fn begin_passes(&mut self, room: u64, bytes_of: impl Fn(TableId) -> u64) {
        for (&table, misses) in self.tables.iter_mut().filter(|(_, misses)| misses.count > 0) {
            let (bytes, bytes_per_miss) =
                (bytes_of(table), if misses.has_had_pass { RECORD_BYTES } else { BYTES_PER_READ });
            if bytes <= room && misses.count * bytes_per_miss >= bytes {
                *misses = Misses { count: 0, has_had_pass: true };
                self.passes.push_back(*table.records().start());
            }
        }
    }
}

/// The keys that a new cache starts with: those of the newest runs, which are the ones that were written last.
pub struct WarmUp {
    /// The ids of the runs that are left, oldest first. One that is merged meanwhile is passed over.
    runs: Vec<u64>,
    /// Where the last of them goes on.
    from: Key,
}

impl WarmUp {
    /// About 900 keys, which take 2 ms.
    const BYTES_AT_ONCE: u64 = 64 << 10;

    pub fn new(runs: &[Run], bytes: u64) -> Self {
        let mut room = Some(bytes);
        // The rows of a first copy or an import are no busier than any others.
        let changed = runs[..runs.len().saturating_sub(1)].iter().filter(|run| !is_mostly_new(&run.total()));
        let newer = changed.take_while(|run| {
            let left = room.and_then(|room| room.checked_sub(run.total().block_bytes));
            std::mem::replace(&mut room, left).is_some()
        });
        let mut runs = Vec::from_iter(newer.map(|run| run.id));
        runs.reverse();
        Self { runs, from: *Key::ALL.start() }
    }

    /// Empty at the end.
    pub fn next_keys(&mut self, runs: &[Run]) -> Result<Vec<Key>, IndexError> {
        let mut keys = Vec::new();
        while let Some(&id) = self.runs.last() {
            let run = runs.iter().find(|run| run.id == id);
            if let Some(run) = run
                && let Some(last) = run.key_after(self.from, Self::BYTES_AT_ONCE)?
            {
                let mut entries = merged(std::slice::from_ref(run), &(self.from..=last));
                while let Some((key, _)) = entries.next()? {
                    keys.push(key);
                }
                if let Some(next) = last.checked_next() {
                    self.from = next;
                    break;
                }
            }
            self.runs.pop();
            self.from = *Key::ALL.start();
        }
        Ok(keys)
    }
}
