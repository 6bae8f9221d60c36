//! Keeps room for compaction on a disk that is filling up.
//!
//! A merge writes a file before it frees one, so it cannot start on a full disk. While free space is limited, the
//! store therefore holds a file of the size that a merge and its flush need, and deletes it when the disk is
//! full. The first merge then frees the room for the next. A disk with plenty of space pays nothing.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use bucketsync_disk::{Dir, Mode};

use crate::Options;
use crate::version::Version;

/// In the store's home, as an import replaces the folder below it.
const NAME: &str = "reserve";
/// A smaller store could free too little to matter.
const LEAST_STORE_BYTES: u64 = 16 << 20;
/// No other program is likely to take this much between two checks.
const PLENTY_BYTES: u64 = 8 << 30;

#[derive(Debug, PartialEq, Eq)]
struct Plan {
    reserve: u64,
    /// Whether compaction should free all that it can, however far the store is from its budget.
    is_tight: bool,
}

impl Plan {
    /// `needed` is the room for a merge and its flush, and `held` the size of the reserve now.
    fn new(needed: u64, free: u64, held: u64) -> Self {
        let room = free + held;
        let reserve = if room >= PLENTY_BYTES + 4 * needed || free < needed / 4 {
            0
        } else if room < 2 * needed || (needed * 7 / 8..needed * 2).contains(&held) {
            // What was given up is taken again only once there is as much to spare.
            held
        } else {
            needed
        };
        Self { reserve, is_tight: room < 3 * needed }
    }
}

pub(crate) struct Reserve {
    home: Dir,
    is_tight: AtomicBool,
}

impl Reserve {
    pub fn new(home: Dir) -> Self {
        Self { home, is_tight: false.into() }
    }

    pub fn is_tight(&self) -> bool {
        self.is_tight.load(SeqCst)
    }

    /// Takes or gives up the reserve, by how much of the disk is free. Returns whether the disk has just become tight.
    pub fn tend(&self, version: &Version, options: &Options) -> bool {
        let (bytes, was_tight) = (version.bytes(), self.is_tight());
        let to_merge = version.lanes.iter().map(|lane| lane.room_to_merge(options.segment_bytes)).max();
        let needed = if bytes < LEAST_STORE_BYTES {
            0
        } else {
            to_merge.unwrap_or(0) + (2 * options.flush_bytes as u64).min(bytes / 4)
        };
        if let Err(error) = self.resize(needed) {
            // Some file systems cannot allocate ahead. The store works without a reserve.
            tracing::debug!(%error, "could not reserve room for compaction");
        }
        self.is_tight() && !was_tight
    }

    fn resize(&self, needed: u64) -> bucketsync_disk::Result<()> {
        let free = self.home.free_bytes()?;
        let held = self.home.find(NAME)?.map_or(Ok(0), |file| file.size())?;
        let Plan { reserve, is_tight } = Plan::new(needed, free, held);
        if !self.is_tight.swap(is_tight, SeqCst) && is_tight {
            tracing::warn!(free_bytes = free, "the disk is nearly full; compacting all that can be");
        }
        if reserve == held {
            return Ok(());
        }
        if reserve == 0 {
            return self.home.remove(NAME);
        }
        let file = self.home.open(NAME, Mode::Write)?;
        file.truncate(0)?;
        file.allocate(reserve)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_is_taken_as_the_disk_fills_spent_when_it_is_full_and_not_taken_back_too_soon() {
        let (needed, mut held) = (1000, 0);
        let mut with_room = |room: u64| {
            let plan = Plan::new(needed, room - held, held);
            held = plan.reserve;
            (plan.reserve, plan.is_tight)
        };
        assert_eq!(with_room(2 * PLENTY_BYTES), (0, false));
        assert_eq!(with_room(50_000), (1000, false));
        assert_eq!(with_room(1500), (1000, true));
        assert_eq!(with_room(1100), (0, true));
        assert_eq!(with_room(1900), (0, true));
        assert_eq!(with_room(3500), (1000, false));
        assert_eq!(with_room(2 * PLENTY_BYTES), (0, false));
    }
}
