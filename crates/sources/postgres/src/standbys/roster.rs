//! Keeps the asynchronous standbys that are waited for in the record. A new connection, or a new leader, would not otherwise
//! know of one that has only just gone.

use std::sync::OnceLock;
use std::time::Duration;

use bucketsync_postgres_api::Record;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::{Result, Source};

const FIELD: &str = "standbys";
/// A record that is locked delays no more probes than this allows.
const RETRY: Duration = Duration::from_secs(5);

/// Each one's sender and name.
pub(crate) type Awaited = Vec<(i32, String)>;

#[derive(Serialize, Deserialize)]
struct Stored {
    /// The record travels to the standby, which must not wait for itself once it is promoted.
    timeline: u32,
    awaited: Awaited,
}

#[derive(Default)]
pub(crate) struct Roster {
    timeline: OnceLock<u32>,
    found: OnceLock<Option<Stored>>,
    /// What this connection has written, and when a write last failed.
    written: Mutex<(Option<Awaited>, Option<Instant>)>,
}

impl Roster {
    pub fn note_timeline(&self, timeline: u32) {
        _ = self.timeline.set(timeline);
    }

    pub fn note_record(&self, record: &Record) {
        self.found.get_or_init(|| record.get(FIELD).ok().flatten());
    }

    /// As of this connection's first read of the record.
    pub fn found(&self) -> &[(i32, String)] {
        match self.found.get() {
            Some(Some(found)) if Some(&found.timeline) == self.timeline.get() => &found.awaited,
            _ => &[],
        }
    }

    pub async fn keep(&self, source: &Source, slot_prefix: &str, awaited: Awaited) {
        let (written, failed_at) = &mut *self.written.lock().await;
        let Some(&timeline) = self.timeline.get() else { return };
        if awaited == written.as_deref().unwrap_or(self.found())
            || failed_at.is_some_and(|at| at.elapsed() < RETRY)
        {
            return;
        }
        let stored = Stored { timeline, awaited };
        let write = async {
            let record = source.record(slot_prefix).await?;
            Result::Ok(record.exists() && source.update_record(&record, FIELD, &stored).await?)
        };
        let outcome: Result<bool> = write.await;
        match outcome {
            Ok(true) => *written = Some(stored.awaited),
            Ok(false) => {}
            Err(_) => *failed_at = Some(Instant::now()),
        }
    }
}
