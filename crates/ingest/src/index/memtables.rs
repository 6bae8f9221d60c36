//! Frees fjall's memtables away from its lock.
//!
//! fjall lets go of a flushed memtable while it holds the lock that every read and write takes. Freeing its
//! 200,000 nodes there stops ingest for 200 ms, every few seconds. So we hold a reference of our own to each,
//! and drop that last.

use std::any::Any;
use std::sync::Arc;

use fjall::{AbstractTree, Keyspace};

/// fjall does not export the type.
type Memtable = Arc<dyn Any + Send + Sync>;

#[derive(Default)]
pub struct Memtables(Vec<Memtable>);

impl Memtables {
    /// Call it before each write.
    pub fn tend(&mut self, rows: &Keyspace) {
        let active: Memtable = rows.tree.active_memtable();
        if !self.0.last().is_some_and(|last| Arc::ptr_eq(last, &active)) {
            self.0.push(active);
        }
        for unused in self.0.extract_if(.., |memtable| Arc::strong_count(memtable) == 1) {
            // If no thread can be had, it is freed here.
            let _ = std::thread::Builder::new().name("free-memtable".into()).spawn(move || drop(unused));
        }
    }
}
