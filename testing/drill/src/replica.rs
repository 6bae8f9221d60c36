//! One node's store and hub, in a temporary folder or on a simulated disk.

use std::path::PathBuf;
use std::sync::Arc;

use bucketsync_disk::Dir;
use bucketsync_disk::FileSet;
use bucketsync_store::{Options, Store};
use bucketsync_stream::{Hub, Limits};
use tempfile::TempDir;

use crate::Source;

pub struct Replica {
    pub store: Arc<Store>,
    pub hub: Arc<Hub>,
    options: Options,
    dir: Dir,
    temporary: Option<TempDir>,
}

impl Replica {
    pub fn new(options: Options) -> Self {
        let temporary = TempDir::new().expect("there is a temporary folder");
        let replica = Self::open_in(Dir::existing(&temporary), options);
        Self { temporary: Some(temporary), ..replica }
    }

    pub fn open_in(dir: Dir, options: Options) -> Self {
        let store = Store::open_in(dir.clone(), options.clone()).expect("the store opens");
        Self { hub: Hub::new(store.clone(), Limits::default()), store, options, dir, temporary: None }
    }

    /// Options under which a few dozen rows make several pages, lines and segments, and are grouped by their readers.
    pub fn tiny_pages() -> Options {
        Options {
            page_bytes: 512,
            line_bytes: 256,
            segment_bytes: 4096,
            group_from_bytes: 0,
            pack_from_bytes: 0,
            ..Options::default()
        }
    }

    /// Opens the store again as a kill would leave it. Sessions on the old one must be dropped first.
    #[must_use]
    pub fn crash(self) -> Self {
        drop((self.store, self.hub));
        Self { temporary: self.temporary, ..Self::open_in(self.dir, self.options) }
    }

    /// Applies at most `count` more of the source's entries. It packs two in three, as a leader would.
    pub fn apply(&self, source: &Source, count: usize) {
        for (index, entry) in source.entries_after(self.store.applied()).take(count) {
            let packed = (index % 3 > 0).then(|| self.store.pack_entry(entry)).flatten();
            self.store.apply(index, packed.as_ref().unwrap_or(entry)).expect("the entry applies");
        }
    }

    /// What the read barrier guarantees.
    pub fn catch_up(&self, source: &Source) {
        self.apply(source, usize::MAX);
    }

    /// Does what the maintenance threads would, until the space that compaction frees is free.
    pub fn settle(&self) {
        self.store.flush().expect("the flush succeeds");
        while self.store.compact_step().expect("compaction succeeds") {}
        self.store.flush().expect("the flush succeeds");
    }

    /// The folder that holds the store's files.
    pub fn folder(&self) -> PathBuf {
        self.dir.path().join("current")
    }

    pub fn files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.folder()).expect("the store has a folder");
        entries.flatten().map(|entry| entry.path()).collect()
    }
}

/// Replaces a store's contents with exported files, as a copy from a peer does.
pub fn import(store: &Store, files: &[bucketsync_disk::Pinned]) -> Result<u64, bucketsync_store::Error> {
    store.staging().copy(files)?;
    store.import().map_err(|error| error.downcast().expect("it is the store's own"))
}
