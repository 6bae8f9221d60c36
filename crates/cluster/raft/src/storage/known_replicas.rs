//! The read replicas that may hold the cluster's data, however long they have been down. An erasure must reach them all.
//!
//! Every replica calls every voter, so each voter keeps a list of its own. The leader gives its list to a voter that it admits,
//! since that one's disk may be new. Only an operator takes a name off.
//!
//! Every voter's disk may be lost or restored, so the leader also keeps its list in the witness's record. An empty replica takes
//! no data until its name is there. The leader takes the record's names into its own list, since the record may be lost in its turn.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::log::Log;
use crate::storage::sidecar::Sidecar;
use crate::types::named;

const SAVE_GAP: Duration = Duration::from_millis(500);

pub struct KnownReplicas {
    log: Arc<Log>,
    file: Sidecar,
    names: Mutex<BTreeSet<String>>,
    /// As they are on disk.
    saved: tokio::sync::Mutex<BTreeSet<String>>,
    /// On the leader: those that wait for the record to have their names. They have been given no data.
    applicants: Mutex<BTreeSet<String>>,
    /// On the leader: those that the record had when it was last read.
    recorded: Mutex<BTreeSet<String>>,
    /// A record that was read before one of these was taken off must not bring that name back.
    forgotten: Mutex<BTreeSet<String>>,
}

impl KnownReplicas {
    /// Blocks while it reads its file.
    pub fn open(log: Arc<Log>, file: Sidecar) -> Self {
        let names: BTreeSet<String> = file.load().unwrap_or_default();
        let (applicants, recorded, forgotten) = Default::default();
        Self { log, file, names: names.clone().into(), saved: names.into(), applicants, recorded, forgotten }
    }

    pub fn add(&self, names: impl IntoIterator<Item = String>) {
        self.names.lock().extend(names);
    }

    pub fn add_applicant(&self, name: String) {
        self.applicants.lock().insert(name);
    }

    /// A voter is known from the log, and an operator answers for one that is removed.
    pub fn names(&self) -> Vec<String> {
        let (voters, mut names) = (named(&self.log.membership()).voters(), self.names.lock());
        names.retain(|name| !voters.contains(name));
        names.iter().cloned().collect()
    }

    /// What the record should list, if it now lists `recorded`.
    pub fn to_record(&self, recorded: &BTreeSet<String>, gone: &[String]) -> BTreeSet<String> {
        let voters = named(&self.log.membership()).voters();
        let applicants = self.applicants.lock().clone();
        let kept = recorded.union(&applicants).filter(|name| !voters.contains(*name) && !gone.contains(name));
        kept.cloned().chain(self.names()).collect()
    }

    pub fn note_recorded(&self, names: BTreeSet<String>) {
        self.applicants.lock().retain(|name| !names.contains(name));
        let forgotten = self.forgotten.lock();
        self.add(names.difference(&forgotten).cloned());
        *self.recorded.lock() = names;
    }

    pub fn is_recorded(&self, name: &str) -> bool {
        self.recorded.lock().contains(name)
    }

    pub async fn forget(&self, gone: &[String]) -> io::Result<()> {
        self.forgotten.lock().extend(gone.iter().cloned());
        for names in [&self.names, &self.applicants, &self.recorded] {
            names.lock().retain(|name| !gone.contains(name));
        }
        self.save().await
    }

    async fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.lock().await;
        let names = BTreeSet::from_iter(self.names());
        if names != *saved {
            self.file.store(&names).await?;
            *saved = names;
        }
        Ok(())
    }

    pub async fn keep(self: Arc<Self>) {
        loop {
            sleep(SAVE_GAP).await;
            if let Err(error) = self.save().await {
                tracing::warn!(%error, "cannot record the names of the read replicas");
            }
        }
    }
}
