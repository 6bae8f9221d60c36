//! How much of the backlog is kept. It is empty unless some node needs it.
//!
//! | Kept for | For as long as |
//! | --- | --- |
//! | A node that is away or behind | The log from there is smaller than a copy, and neither expired nor erased |
//! | A node that is taking a copy, or reading the backlog | It goes on asking |
//!
//! Either gives way when the disk runs short.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Machine;
use crate::host::Workers;
use crate::identity::NodeIdentity;
use crate::leases::Pins;
use crate::log::{Contents, Log};
use crate::peer::LogTail;
use crate::storage::known_replicas::KnownReplicas;
use crate::types::named;

pub struct BacklogRetention {
    pub identity: Arc<NodeIdentity>,
    pub log: Arc<Log>,
    pub machine: Arc<dyn Machine>,
    pub known_replicas: Arc<KnownReplicas>,
    pub pins: Arc<Pins>,
    pub workers: Arc<dyn Workers>,
    /// Left free on the disk, however small the machine is.
    pub least_free_bytes: u64,
    /// The log's end when this process started. A node that has not called since is taken to be no further.
    pub end_at_start: u64,
    /// What each node last said of its log.
    pub tails: Mutex<BTreeMap<String, LogTail>>,
}

#[derive(Clone, Copy)]
struct Limits {
    /// The first entry that a peer is reading, or will read after its copy.
    pinned: Option<u64>,
    /// The first entry that any other node may ask for.
    missed: Option<u64>,
    expired: u64,
    /// The backlog's size at which a copy becomes cheaper.
    worthwhile_bytes: u64,
    affordable_bytes: u64,
}

impl Limits {
    fn keep(self, file: Range<u64>, backlog_bytes: u64) -> bool {
        let is_needed = |from: Option<u64>| from.is_some_and(|from| from < file.end);
        let is_worthwhile = backlog_bytes <= self.worthwhile_bytes && file.start >= self.expired;
        backlog_bytes <= self.affordable_bytes
            && (is_needed(self.pinned) || is_needed(self.missed) && is_worthwhile)
    }
}

/// The backlog takes at most half of the `room` that the disk would have without it, and leaves enough for merges.
fn affordable_bytes(room: u64, machine_bytes: u64, least_free_bytes: u64) -> u64 {
    (room / 2).min(room.saturating_sub(machine_bytes / 4 + least_free_bytes))
}

impl BacklogRetention {
    pub fn note_tail(&self, name: &str, tail: LogTail) {
        self.tails.lock().insert(name.to_owned(), tail);
    }

    /// Entries before `expired` are kept only for peers that are reading.
    pub async fn trim(&self, expired: u64) -> io::Result<()> {
        if !self.log.has_backlog() {
            return Ok(());
        }
        let (log, machine) = (self.log.clone(), self.machine.clone());
        let sizes = self.workers.run(move || Ok((log.free_bytes().unwrap_or(0), machine.disk_bytes())));
        let (free_bytes, machine_bytes) = sizes.await?;
        let (first, progress) = (self.log.first_retained(), self.log.progress());
        let room = free_bytes.saturating_add(progress.backlog_bytes);
        let limits = Limits {
            pinned: self.pins.current().into_values().filter(|&index| index >= first).min(),
            missed: self.first_missed(first),
            expired,
            worthwhile_bytes: machine_bytes.saturating_sub(progress.bytes),
            affordable_bytes: affordable_bytes(room, machine_bytes, self.least_free_bytes),
        };
        self.log.trim_backlog(move |file, bytes| limits.keep(file, bytes)).await
    }

    /// Leaves out the nodes whose logs end before `first`, which need a copy anyway. A read replica leaves all to the voters.
    fn first_missed(&self, first: u64) -> Option<u64> {
        if self.log.contents() != Contents::Whole || self.identity.is_alone() {
            return None;
        }
        let mut others = named(&self.log.membership()).members();
        others.extend(self.known_replicas.names());
        self.identity.name().inspect(|own| _ = others.remove(own));
        let mut tails = self.tails.lock();
        tails.retain(|name, _| others.contains(name));
        let unknown = LogTail { committed: 0, end: self.end_at_start };
        let tails = others.iter().map(|name| tails.get(name).copied().unwrap_or(unknown));
        // A voter finds its place by an entry that both logs hold.
        tails.filter(|tail| tail.end >= first).map(|tail| tail.committed.saturating_sub(1)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pin_outlasts_age_and_the_size_of_a_copy_and_nothing_outlasts_the_disk() {
        let away = Limits {
            pinned: None,
            missed: Some(19),
            expired: 0,
            worthwhile_bytes: 100,
            affordable_bytes: 500,
        };
        assert!(away.keep(10..20, 100) && !away.keep(0..10, 100) && !away.keep(10..20, 101));
        assert!(
            !Limits { expired: 20, ..away }.keep(10..20, 100)
                && !Limits { missed: None, ..away }.keep(10..20, 1)
        );
        let copying = Limits { pinned: Some(19), expired: 20, ..away };
        assert!(copying.keep(10..20, 500) && !copying.keep(10..20, 501));
        assert_eq!([1000, 150, 100].map(|room| affordable_bytes(room, 400, 10)), [500, 40, 0]);
    }
}
