//! The state that the replicated log is applied to: the bucket store and the row index, as one.
//!
//! Each part remembers its own last entry and skips what it has, so they need not agree after a crash or an
//! import: replay starts from the one that is further behind.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use bucketsync_cluster::{Entry, Export};
use bucketsync_disk::{Dir, FileSet, Fill};
use bucketsync_ingest::{DefinitionTotal, RowIndex};
use bucketsync_model::{Batch, OpId, fenced_incarnation};
use bucketsync_store::{Failure, Store};
use bytes::Bytes;
use parking_lot::Mutex;

use super::activity::Activity;
use super::data_dir::ignore_missing;
use super::totals::{Totals, TotalsHistory};

/// The parts of an export.
const STORE: &str = "store";
const INDEX: &str = "index";

pub struct Machine {
    pub store: Arc<Store>,
    pub index: Arc<RowIndex>,
    /// Held while the store takes a batch, so that its holder sees the store and these totals at one point.
    history: Mutex<TotalsHistory>,
    pub activity: Mutex<Activity>,
    /// Where the damaged files of an earlier run may be.
    quarantine: Option<PathBuf>,
}

impl Machine {
    pub fn new(store: Arc<Store>, index: Arc<RowIndex>) -> Self {
        Self { store, index, history: Mutex::default(), activity: Mutex::default(), quarantine: None }
    }

    pub fn with_quarantine(self, path: PathBuf) -> Self {
        Self { quarantine: Some(path), ..self }
    }

    /// Lets [`Machine::totals_at`] answer for checkpoints from now on, for one more lease.
    pub fn keep_totals(&self) {
        self.history.lock().renew();
    }

    /// What the buckets of each prefix added up to at a checkpoint. Applying goes on while it visits every head.
    pub fn totals_at(&self, checkpoint: OpId) -> Result<Vec<DefinitionTotal>> {
        let (view, mut totals) = (self.store.view(), Totals::default());
        view.heads(&self.store, |name, head| totals.add(name, head.live_rows.into(), head.digest))?;
        if view.checkpoint() != checkpoint {
            let lost =
                || anyhow!("it was not following the log at checkpoint {checkpoint}; run `verify` again");
            self.history.lock().rewind(&mut totals, view.checkpoint(), checkpoint).ok_or_else(lost)?;
        }
        Ok(totals.into_vec())
    }

    /// The store, and the row index if it is wanted.
    pub fn parts(&self, with_voter_part: bool) -> impl Iterator<Item = (&'static str, &dyn FileSet)> {
        let parts: [(_, &dyn FileSet); 2] = [(STORE, &*self.store), (INDEX, &*self.index)];
        parts.into_iter().take(1 + usize::from(with_voter_part))
    }

    /// A damaged or unfilled store serves nobody and is about to be replaced. An error would stop the node before that.
    fn unless_damaged(&self, error: bucketsync_store::Error) -> io::Result<()> {
        match self.store.failure() {
            Some(Failure::Damaged(_) | Failure::Unfilled) => Ok(()),
            _ => Err(io::Error::other(error)),
        }
    }

    fn apply_to_store(&self, index: u64, entry: &Entry) -> io::Result<()> {
        let mut history = self.history.lock();
        if index <= self.store.applied() {
            return Ok(());
        }
        let published = self.store.published();
        if let Err(error) = self.store.apply(index, &entry.shared) {
            return self.unless_damaged(error);
        }
        let batch = Batch::decode(&entry.shared).map_err(io::Error::other)?;
        history.record(&batch, published);
        self.activity.lock().record(&batch);
        Ok(())
    }
}

/// Whether ingest has passed all that this incarnation's cold start might have lost.
pub fn is_confirmed(store: &Store, incarnation: Option<u64>) -> bool {
    // A node with no incarnation may be importing, and then holds the store's lock while it waits for a fill.
    incarnation.is_some_and(|ours| {
        store.confirmed_incarnation().is_some_and(|it| it == ours || it == fenced_incarnation(ours))
    })
}

impl bucketsync_cluster::Machine for Machine {
    fn apply(&self, index: u64, entry: &Entry) -> io::Result<()> {
        // The store is first because tablets are waiting for it.
        self.apply_to_store(index, entry)?;
        self.index.apply(index, &entry.voters_only).map_err(io::Error::other)
    }

    fn pack(&self, shared: &Bytes) -> Option<Bytes> {
        self.store.pack_entry(shared)
    }

    fn applied(&self) -> u64 {
        self.store.applied().max(self.index.applied())
    }

    fn durable(&self) -> u64 {
        self.store.durable().min(self.index.durable())
    }

    fn flush(&self) -> io::Result<()> {
        self.store.flush().or_else(|error| self.unless_damaged(error))?;
        self.index.flush().map_err(io::Error::other)
    }

    fn disk_bytes(&self) -> u64 {
        self.store.stats().disk_bytes + self.index.disk_bytes()
    }

    fn export(&self, with_voter_part: bool) -> io::Result<(u64, Export)> {
        self.parts(with_voter_part).try_fold(
            (
                u64::MAX,
                Export::default().owned_by(STORE, self.store.clone()).owned_by(INDEX, self.index.clone()),
            ),
            |(least, export), (name, part)| {
                part.export().map(|(reached, files)| (least.min(reached), export.with(name, files)))
            },
        )
    }

    fn staging(&self, part: &str) -> io::Result<Dir> {
        let unknown =
            || io::Error::other("a peer's copy has a part that this release lacks; upgrade this node");
        Ok(self.parts(true).find(|(name, _)| *name == part).ok_or_else(unknown)?.1.staging().dir()?)
    }

    fn begin_fill(&self, part: &str, files: &[(String, u64)], chunk_bytes: u64) -> io::Result<Arc<Fill>> {
        match part {
            INDEX => self.index.begin_fill(files, chunk_bytes),
            _ => Ok(Fill::begin(&self.staging(part)?, "", files, chunk_bytes)?),
        }
    }

    /// Nobody is served until the leader has caught up with the source, for which it reads only its row index.
    fn postpones_fill(&self, part: &str, incarnation: Option<u64>, leads: bool) -> bool {
        !(is_confirmed(&self.store, incarnation) || leads && part == INDEX)
    }

    fn forget_voter_part(&self) -> io::Result<()> {
        if self.index.is_empty() {
            Ok(())
        } else {
            self.index.clear(self.index.applied()).map_err(io::Error::other)
        }
    }

    fn discard_staged(&self) -> io::Result<()> {
        Ok(self.parts(true).try_for_each(|(_, part)| part.staging().discard())?)
    }

    fn scrub_staged(&self, with_voter_part: bool) -> io::Result<()> {
        self.parts(with_voter_part).try_for_each(|(_, part)| part.scrub_staged())
    }

    /// Each part keeps what it finds as its failure, which [`watch`](super::repair::watch) acts on.
    fn scrub(&self) -> bool {
        let outcome = self.parts(true).try_for_each(|(_, part)| part.scrub());
        let outcome = outcome.inspect(|()| tracing::info!("a scrub found no damage"));
        !outcome.is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
    }

    fn clear(&self) -> io::Result<()> {
        self.quarantine.iter().try_for_each(|path| ignore_missing(std::fs::remove_dir_all(path)))?;
        *self.history.lock() = TotalsHistory::default();
        self.store.clear().map_err(io::Error::other)?;
        self.index.clear(0).map_err(io::Error::other)
    }

    fn import(&self, with_voter_part: bool) -> io::Result<()> {
        *self.history.lock() = TotalsHistory::default();
        let reached = self.store.import()?;
        if with_voter_part { self.index.import().map(drop) } else { Ok(self.index.clear(reached)?) }
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_cluster::Machine as _;
    use bucketsync_model::{BatchBuilder, Change, Digest, Era, Row};

    use super::*;

    #[test]
    fn heads_add_up_to_one_checkpoint_while_transactions_go_on() {
        const BUCKETS: u64 = 50_000;
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let store = Store::open(dirs[0].path(), Default::default()).unwrap();
        let _maintenance = bucketsync_store::Maintenance::spawn(store.clone());
        let machine = Machine::new(store, RowIndex::open(dirs[1].path()).unwrap());
        let (mut last_id, mut index, mut rows) = (Era::FIRST.start(), 0, 0u64);
        let mut insert = |count, publishes, totals: &mut Totals| {
            let mut batch = BatchBuilder::new(last_id);
            for _ in 0..count {
                rows += 1;
                let (bucket, id) = (format!("a[{}]", rows * 7919 % BUCKETS), rows.to_string());
                let row = Row { object_id: &id, ..Row::default() };
                batch.push(&bucket, Change::Put { replaces: None }, &row, row.digest());
                totals.add(&bucket, 1, row.digest());
            }
            let (shared, last) = batch.finish(publishes, 0).unwrap();
            (last_id, index) = (last, index + 1);
            machine.apply(index, &Entry { shared, voters_only: Default::default() }).unwrap();
            last
        };
        let mut expected = Totals::default();
        let checkpoint = insert(BUCKETS, true, &mut expected);
        let expected = expected.into_vec();
        assert_ne!(expected[0].digest, Digest(0));

        machine.keep_totals();
        std::thread::scope(|scope| {
            let verifier = scope
                .spawn(|| (0..20).for_each(|_| assert_eq!(machine.totals_at(checkpoint).unwrap(), expected)));
            while !verifier.is_finished() {
                [false, false, true]
                    .into_iter()
                    .for_each(|publishes| _ = insert(20, publishes, &mut Totals::default()));
            }
        });
    }
}
