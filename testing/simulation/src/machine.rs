//! A node's state, on its simulated disk: the real bucket store, the real row index, and two chains.
//!
//! Every entry has a unique id and names the one before it, so a chain refuses an entry that was skipped, repeated,
//! reordered or taken from another history. One chain is a file. The other is kept in the row index, with a digest of
//! all of ingest's keys and values there. The three parts are flushed at different times, as a real node's are.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketsync_cluster::{Entry, Export, Machine};
use bucketsync_disk::{Dir, FileSet};
use bucketsync_drill::Replica;
use bucketsync_row_index::{Changes, Entries, Key, RowIndex};
use bucketsync_sim_disk::SimDisk;
use bucketsync_store::Store;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const STORE: &str = "store";
const INDEX: &str = "index";
const CHAIN: &str = "chain";
const STAGED_CHAIN: &str = "staged";
/// Of the chain in the row index. Ingest has no use for it.
const CHAIN_KEY: u128 = 1000;

/// An entry's place in the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub id: u64,
    pub parent: u64,
}

impl Link {
    /// Wraps the two parts that ingest has made.
    pub fn entry(self, batch: &Bytes, changes: &Bytes) -> Entry {
        Entry { shared: self.wrap(batch), voters_only: self.wrap(changes) }
    }

    fn wrap(self, part: &Bytes) -> Bytes {
        encode(&(self, part)).into()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    pub index: u64,
    pub last: Link,
    /// An entry came without this chain's part, as it does on a read replica.
    pub has_gap: bool,
    /// Of the rows in the index.
    digest: u64,
}

impl Chain {
    fn extend(&mut self, index: u64, link: Option<Link>) -> io::Result<()> {
        if index <= self.index {
            return Ok(());
        }
        match link {
            None => self.has_gap = true,
            Some(link) if link.parent == self.last.id && !self.has_gap => self.last = link,
            Some(link) => {
                return Err(io::Error::other(format!("entry {index}, {link:?}, does not follow {self:?}")));
            }
        }
        self.index = index;
        Ok(())
    }
}

pub struct SimMachine {
    pub store: Arc<Store>,
    pub index: Arc<RowIndex>,
    dir: Dir,
    /// The chain of the entries' shared parts, and its index as last saved.
    shared: Mutex<(Chain, u64)>,
    /// Makes the next import fail between its parts.
    pub spoil_import: AtomicBool,
    /// Set by each import, for the world to take.
    pub has_begun_import: AtomicBool,
}

fn row_hash(key: Key, value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { xxh3_64_with_seed(value, xxh3_64(&key.to_bytes())) }
}

impl SimMachine {
    pub fn open(dir: Dir) -> io::Result<Self> {
        let options = bucketsync_store::Options {
            seed: Some(1),
            tail_bytes: 32,
            fold_after: Duration::from_secs(1),
            ..Replica::tiny_pages()
        };
        let store = Store::open_in(dir.create_dir(STORE)?, options).map_err(io::Error::other)?;
        let options = bucketsync_row_index::Options {
            buffer_bytes: 32 << 10,
            // A copy's notes reach the disk after a few rows.
            scratch_bytes: 160,
            has_threads: false,
            ..Default::default()
        };
        let index = RowIndex::open_in(dir.create_dir(INDEX)?, options).map_err(io::Error::other)?;
        let chain: Chain = dir.read(CHAIN)?.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default();
        let machine = Self {
            store,
            index,
            dir,
            shared: (chain, chain.index).into(),
            spoil_import: false.into(),
            has_begun_import: false.into(),
        };
        machine.voters_chain().map(|_| machine)
    }

    /// The peer was lost during a fill, so the cluster is about to replace the store.
    pub fn is_unfilled(&self) -> bool {
        self.store.failure() == Some(bucketsync_store::Failure::Unfilled)
    }

    fn unless_unfilled(&self, error: bucketsync_store::Error) -> io::Result<()> {
        if self.is_unfilled() { Ok(()) } else { Err(error.into()) }
    }

    pub fn shared_chain(&self) -> Chain {
        self.shared.lock().0
    }

    /// Fails unless the index's rows are exactly those that the chain's entries left.
    pub fn voters_chain(&self) -> io::Result<Chain> {
        let (chain, mut digest) = (self.stored_chain()?, 0);
        for row in self.index.range(Key::ALL) {
            let (key, value) = row.map_err(io::Error::other)?;
            digest ^= if key.bits() == CHAIN_KEY { 0 } else { row_hash(key, &value) };
        }
        if digest != chain.digest || chain.index != self.index.applied() {
            return Err(io::Error::other(format!("the row index does not hold the rows of {chain:?}")));
        }
        Ok(chain)
    }

    fn get(&self, key: Key) -> io::Result<Vec<u8>> {
        Ok(self.index.get(key).map_err(io::Error::other)?.to_vec())
    }

    fn stored_chain(&self) -> io::Result<Chain> {
        let (bytes, index) = (self.get(Key::from_bits(CHAIN_KEY))?, self.index.applied());
        if bytes.is_empty() {
            Ok(Chain { index, has_gap: index > 0, ..Chain::default() })
        } else {
            decode(&bytes)
        }
    }

    pub fn save_shared_chain(&self) -> io::Result<()> {
        let (chain, saved) = &mut *self.shared.lock();
        self.dir.replace(CHAIN, &encode(chain))?;
        *saved = chain.index;
        Ok(())
    }

    pub fn has_scratch_files(&self) -> bool {
        let names = self.dir.create_dir(INDEX).and_then(|dir| dir.list());
        names.is_ok_and(|names| names.iter().any(|name| name.starts_with("scratch")))
    }

    /// Applies ingest's changes, and with them the chain's.
    fn apply_to_index(&self, index: u64, part: Option<(Link, Bytes)>) -> io::Result<()> {
        if index <= self.index.applied() {
            return Ok(());
        }
        let (mut chain, mut changes) = (self.stored_chain()?, Changes::default());
        let (link, block) = part.unzip();
        chain.extend(index, link)?;
        let (mut entries, mut hashes) =
            (Entries::new(block.unwrap_or_default()).map_err(io::Error::other)?, BTreeMap::new());
        while let Some(key) = entries.advance().map_err(io::Error::other)? {
            hashes.insert(key, row_hash(key, entries.value()));
            changes.put(key, entries.value());
        }
        for (key, hash) in hashes {
            chain.digest ^= row_hash(key, &self.get(key)?) ^ hash;
        }
        changes.put(Key::from_bits(CHAIN_KEY), &encode(&chain));
        self.index.apply(index, &changes.finish()).map_err(io::Error::other)
    }
}

impl Machine for SimMachine {
    fn apply(&self, index: u64, entry: &Entry) -> io::Result<()> {
        let (link, batch): (Link, Bytes) = decode(&entry.shared)?;
        let voters_part = (!entry.voters_only.is_empty()).then(|| decode(&entry.voters_only)).transpose()?;
        self.shared.lock().0.extend(index, Some(link))?;
        self.apply_to_index(index, voters_part)?;
        self.store.apply(index, &batch).or_else(|error| self.unless_unfilled(error))
    }

    fn pack(&self, shared: &Bytes) -> Option<Bytes> {
        let (link, batch): (Link, Bytes) = decode(shared).ok()?;
        Some(link.wrap(&self.store.pack_entry(&batch)?))
    }

    fn applied(&self) -> u64 {
        self.store.applied().max(self.index.applied()).max(self.shared_chain().index)
    }

    fn durable(&self) -> u64 {
        self.store.durable().min(self.index.durable()).min(self.shared.lock().1)
    }

    fn flush(&self) -> io::Result<()> {
        self.save_shared_chain()?;
        self.index.flush().map_err(io::Error::other)?;
        self.store.flush().or_else(|error| self.unless_unfilled(error))
    }

    fn disk_bytes(&self) -> u64 {
        self.store.stats().disk_bytes + self.index.disk_bytes()
    }

    fn export(&self, with_voter_part: bool) -> io::Result<(u64, Export)> {
        let (reached, files) = self.store.export()?;
        let (shared, scratch) = (self.shared_chain(), SimDisk::default().root());
        scratch.replace(CHAIN, &encode(&shared))?;
        let export = Export::default().with(STORE, files).with(CHAIN, [scratch.pin(CHAIN, None)?]);
        let reached = reached.min(shared.index);
        if !with_voter_part {
            return Ok((reached, export));
        }
        let (index_reached, files) = self.index.export()?;
        Ok((reached.min(index_reached), export.with(INDEX, files)))
    }

    fn staging(&self, part: &str) -> io::Result<Dir> {
        match part {
            STORE => Ok(self.store.staging().dir()?),
            INDEX => Ok(self.index.staging().dir()?),
            _ => Ok(self.dir.create_dir(STAGED_CHAIN)?),
        }
    }

    fn discard_staged(&self) -> io::Result<()> {
        self.store.staging().discard()?;
        self.index.staging().discard()?;
        Ok(self.dir.remove_dir(STAGED_CHAIN)?)
    }

    fn scrub_staged(&self, with_voter_part: bool) -> io::Result<()> {
        self.store.scrub_staged()?;
        if with_voter_part { self.index.scrub_staged() } else { Ok(()) }
    }

    /// No bit flips in these files.
    fn scrub(&self) -> bool {
        true
    }

    fn clear(&self) -> io::Result<()> {
        self.has_begun_import.store(true, Ordering::Relaxed);
        self.store.clear().map_err(io::Error::other)?;
        self.index.clear(0).map_err(io::Error::other)?;
        self.shared.lock().0 = Chain::default();
        self.save_shared_chain()
    }

    fn import(&self, with_voter_part: bool) -> io::Result<()> {
        self.has_begun_import.store(true, Ordering::Relaxed);
        let reached = self.store.import()?;
        if self.spoil_import.swap(false, Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if with_voter_part {
            self.index.import().map(drop)?
        } else {
            self.index.clear(reached)?
        }
        self.shared.lock().0 = decode(&self.staging(CHAIN)?.read(CHAIN)?.unwrap_or_default())?;
        self.save_shared_chain()
    }
}
