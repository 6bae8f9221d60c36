//! Checks the archive from outside. Each head must restore whole, and a cold start must keep what it holds.

use std::sync::Arc;

use bucketsync_archive::Header;
use bucketsync_cluster::host::Workers;
use bucketsync_cluster::{Owner, rehearse_restore_on};
use bucketsync_sim_disk::SimDisk;
use tokio::runtime::{Builder, Runtime};

use crate::archive::SimArchive;
use crate::judge::Judge;
use crate::machine::SimMachine;

/// In milliseconds.
const INTERVAL: u64 = 100;

struct InPlace;

impl Workers for InPlace {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

/// A head that has been restored.
struct Restored {
    at: u64,
    head: Header,
    /// The id of its last entry.
    last: u64,
}

pub struct Audit {
    runtime: Runtime,
    heads: Vec<Restored>,
    /// As of the last tick.
    record: Option<Owner>,
    /// [`Judge::last_at_work`] as of the last tick, since a sole voter may write the record and lead within one.
    at_work: Option<(u64, u64)>,
}

impl Audit {
    pub fn new() -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        Self {
            runtime: runtime.expect("a runtime can be built"),
            heads: Vec::new(),
            record: None,
            at_work: None,
        }
    }

    pub fn head(&self) -> Option<&Header> {
        self.heads.last().map(|it| &it.head)
    }

    /// Whether the record's cluster can be restored.
    pub fn has_cluster_of(&self, record: Option<&Owner>) -> bool {
        self.head().zip(record).is_some_and(|(head, record)| head.lineage.history() == Some(record.history))
    }

    /// Call it at every tick.
    pub fn review(&mut self, archive: &SimArchive, record: Option<Owner>, judge: &mut Judge) {
        let before = std::mem::replace(&mut self.record, record);
        if let Some(record) = self.record.as_ref().filter(|it| before.as_ref().is_none_or(|was| was != *it)) {
            self.review_record(before.as_ref(), record, judge);
        }
        self.at_work = judge.last_at_work();
        if judge.now.is_multiple_of(INTERVAL)
            && let Err(error) = self.restore(archive, judge)
        {
            judge.condemn(format!("the archive cannot be restored: {error}"));
        }
    }

    /// A fault, and no node, has put this record in place.
    pub fn note_record(&mut self, record: Option<Owner>) {
        self.record = record;
    }

    fn review_record(&self, before: Option<&Owner>, record: &Owner, judge: &mut Judge) {
        let is_new = judge.first_led_at(record.incarnation).is_none_or(|at| at == judge.now);
        let is_founded = record.history == record.incarnation && is_new;
        if is_founded && self.has_cluster_of(before) && !self.has_cluster_of(Some(record)) {
            judge.condemn("a new cluster was founded in the place of the archive's");
        }
        // No cold start can have looked at the archive before a majority was last seen at work.
        let Some((incarnation, since)) = self.at_work else { return };
        let archived = self.heads.iter().rfind(|it| it.at < since);
        if let Some(Restored { at, head, last }) = archived
            && head.lineage.incarnation() == Some(incarnation)
            && head.lineage.history() == Some(record.history)
            && is_new
        {
            judge.demand(record.incarnation, *last, *at);
        }
    }

    fn restore(&mut self, archive: &SimArchive, judge: &mut Judge) -> Result<(), Box<dyn std::error::Error>> {
        let archive = archive.direct();
        let head = self.runtime.block_on(archive.head())?.header?;
        if head.as_ref() == self.head() {
            return Ok(());
        }
        let head = head.ok_or("its log is gone")?;
        let machine = Arc::new(SimMachine::open(SimDisk::default().root())?);
        self.runtime.block_on(rehearse_restore_on(Arc::new(InPlace), &archive, machine.clone()))?;
        let (voters, shared) = (machine.voters_chain()?, machine.shared_chain());
        if voters.has_gap || voters.last != shared.last {
            return Err("it lacks the voters' data".into());
        }
        judge.count("archives restored by the judge");
        self.heads.push(Restored { at: judge.now, head, last: shared.last.id });
        Ok(())
    }
}
