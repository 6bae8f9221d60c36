//! openraft's own conformance tests, on real files.

use std::io;
use std::sync::Arc;

use bucketsync_disk::Dir;
use bucketsync_log::Threads;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{LogState, RaftLogReader, StorageError};
use tempfile::TempDir;

use super::*;
use crate::Tuning;
use crate::log::{Log, Manifest};
use crate::types::*;

/// The suite starts some logs at index 1, which Raft itself never does. Our log takes that only after a
/// reset, so this does one.
struct AnyStart(LogStore, Arc<Log>);

impl RaftLogStorage<Types> for AnyStart {
    type LogReader = LogStore;

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        if let Some(first) =
            entries.first().filter(|first| first.log_id.index > 0 && self.1.last_id().is_none())
        {
            let base =
                Position { last_log_id: Some(log_id(0, first.log_id.index - 1)), ..Position::default() };
            self.1.reset(Manifest { base, ..Manifest::default() }).await?;
        }
        self.0.append(entries, callback).await
    }

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        self.0.get_log_state().await
    }

    async fn get_log_reader(&mut self) -> LogStore {
        self.0.get_log_reader().await
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.save_vote(vote).await?;
        assert_eq!(self.0.read_vote().await?, Some(*vote));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.0.truncate_after(last).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.0.purge(last).await
    }
}

struct Builder;

impl StoreBuilder<Types, AnyStart, Commits, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, AnyStart, Commits), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let workers = Arc::new(Threads(tokio::runtime::Handle::current()));
        let sizes = Tuning { segment_bytes: 300, cache_bytes: 0, ..Tuning::default() }.log_sizes();
        let log = Log::open(Dir::existing(dir.path()), workers, sizes, u64::MAX, false).unwrap();
        let (store, commits, _) = LogStore::new(log.clone(), None);
        Ok((dir, AnyStart(store, log), commits))
    }
}

#[tokio::test(start_paused = true)]
async fn the_storage_passes_openrafts_suite() {
    Runtime::scope(1, Suite::test_all(Builder)).await.unwrap();
}
