//! Brings a voter that is too far behind for Raft up to date from another voter's backlog, which spares it a copy.
//!
//! It takes only committed entries of its own incarnation, and gives up only entries that those contradict. So it
//! still holds all that it has helped to commit.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_log::format::EntryRecord;
use bucketsync_recovery::end_after;
use tokio::time::timeout;

use crate::consensus::phase::Lifecycle;
use crate::peer::{CatchUp, Peers, Reply, Request, TrafficClass};
use crate::retention::trim::Trimmer;
use crate::storage::Storage;
use crate::types::{LogEntry, named};

/// A peer whose disk hangs still keeps its connection alive.
const PATIENCE: Duration = Duration::from_secs(15);

pub struct VoterCatchUp {
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub trimmer: Arc<Trimmer>,
    pub peers: Arc<Peers>,
}

impl VoterCatchUp {
    /// Returns whether the log has grown. It must not run beside Raft. An error is a failure of the local log.
    pub async fn run(&self, name: &str, leader: &str) -> io::Result<bool> {
        let mut others = named(&self.storage.log().membership()).voters();
        others.retain(|other| other != name && other != leader);
        for source in [leader].into_iter().chain(others.iter().map(String::as_str)) {
            let has_grown = self.has_room_for(source).await && self.pull_from(name, source).await?;
            self.peers.hang_up(source, TrafficClass::Copy);
            if has_grown {
                tracing::info!(
                    source,
                    index = self.storage.log().range().end,
                    "caught up from a peer's backlog"
                );
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn has_room_for(&self, source: &str) -> bool {
        let call = self.peers.call(source, TrafficClass::Control, Request::Report { caller: None });
        let Ok(Ok(Reply::Report { report, details, .. })) = timeout(PATIENCE, call).await else {
            return true;
        };
        self.trimmer.can_catch_up(details.first..end_after(report.last), details.log_bytes).await
    }

    /// Goes on until it has all that the source had at first, or the source fails.
    async fn pull_from(&self, name: &str, source: &str) -> io::Result<bool> {
        let log = self.storage.log();
        let is_held = |entry: &LogEntry| self.storage.holds(entry);
        // The logs are known to agree before this. They also do before any entry that both hold.
        let mut agreed = log.progress().committed.min(log.range().end);
        let mut from = agreed.max(log.range().end.saturating_sub(1));
        let (mut goal, mut has_grown) = (u64::MAX, false);
        while agreed < goal {
            let Some((mut entries, committed)) = self.fetch(name, source, from).await else { break };
            let Some((first, last)) = entries.first().zip(entries.last()) else { break };
            if first.log_id.index > agreed && !is_held(first) {
                if std::mem::replace(&mut from, agreed) == agreed {
                    break;
                }
                continue;
            }
            let start = first.log_id.index;
            (agreed, goal) = (last.log_id.index + 1, goal.min(committed));
            from = agreed;
            entries.retain(|entry| !is_held(entry));
            has_grown |= !entries.is_empty();
            self.lifecycle.wait_for(format!("the log that it missed, from {source}"));
            self.lifecycle.set_progress(format!("{} entries to go", goal.saturating_sub(agreed)));
            self.storage.overwrite_tail(entries).await?;
            log.commit(agreed);
            // One batch is applied while the next is fetched, and no more pile up.
            if !self.storage.apply_to(start).await {
                break;
            }
            self.trimmer.trim_while_catching_up().await?;
        }
        Ok(has_grown)
    }

    async fn fetch(&self, name: &str, source: &str, from: u64) -> Option<(Vec<LogEntry>, u64)> {
        let log = self.storage.log();
        let request = CatchUp {
            caller: name.to_owned(),
            incarnation: log.incarnation()?,
            from,
            end: log.range().end,
            reads_packed: true,
        };
        let call = self.peers.call(source, TrafficClass::Copy, Request::CatchUp(request));
        let Ok(Ok(Reply::Entries { entries, committed })) = timeout(PATIENCE, call).await else {
            return None;
        };
        Some((entries.into_iter().map(EntryRecord::into_entry).collect::<io::Result<_>>().ok()?, committed))
    }
}
