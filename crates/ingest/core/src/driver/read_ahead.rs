//! Has the row index read the records of a large transaction's rows while that is still open, and nobody waits for it.
//!
//! Previews end here. Only their keys go on, and those change no answer of the index, so nothing of them can be published.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketsync_row_index::Key;
use bucketsync_source_api::Previews;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::host::{Host, blocking};
use super::sweeps::Unswept;
use crate::RowIndex;
use crate::rows::keys::KeyColumns;
use crate::stop::Result;

/// A read of the disk costs 10 to 20 µs of CPU, and Postgres sends up to 250,000 rows a second.
const READERS: usize = 4;
/// 16 MB. Any more are left to be looked up after the commit.
const MOST_WAITING_KEYS: usize = 1 << 20;
/// A transaction's last rows are still in the stream's queue when it has been delivered.
pub const LINGER: Duration = Duration::from_secs(1);

/// The transaction of each preview that is still to be read, or of which a read is under way.
#[derive(Default)]
pub struct Unread(VecDeque<Weak<AtomicBool>>);

impl Unread {
    /// The stream should then wait, or its own random reads would take the disk from a sweep.
    pub fn has_committed(&self) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|has_committed| has_committed.load(Ordering::Relaxed))
    }
}

/// Returns when the stream has ended. The keys of tables that can be deferred are left to [sweeps](super::sweeps).
pub async fn run(
    mut previews: Previews,
    host: Arc<dyn Host>,
    keeper: &Keeper,
    columns: watch::Receiver<Arc<KeyColumns>>,
    (unread, unswept): (watch::Sender<Unread>, &watch::Sender<Unswept>),
) {
    let index = &keeper.index;
    let (mut waiting, mut waiting_keys) = (VecDeque::<(Weak<AtomicBool>, Box<[Key]>)>::new(), 0);
    let (mut reads, mut kept, mut is_sweeping) = (FuturesOrdered::new(), None, false);
    let mut transactions = Vec::<Weak<AtomicBool>>::new();
    loop {
        tokio::select! {
            preview = previews.recv() => {
                let Some(preview) = preview else { return };
                let columns = columns.borrow().clone();
                let (deferrable, keys): (Vec<_>, Vec<_>) = columns.keys(&preview).into_iter().partition(|&key| columns.is_deferrable(key));
                // From its first delete on, a commit that is set aside is stored, and then read in key order.
                if !deferrable.is_empty() && !preview.has_deleted {
                    unswept.send_modify(|it| it.add(&preview.transaction, &deferrable, index.most_keys_in_a_sweep()));
                }
                if !keys.is_empty() && waiting_keys < MOST_WAITING_KEYS {
                    waiting_keys += keys.len();
                    unread.send_modify(|unread| unread.0.push_back(preview.transaction.clone()));
                    waiting.push_back((preview.transaction, keys.into()));
                }
            }
            // A read that fails is left for the commit to repeat, and to report.
            Some(count) = reads.next() => {
                unread.send_modify(|unread| _ = unread.0.drain(..count));
                is_sweeping = false;
            }
            () = sleep(LINGER), if kept.is_some() && reads.is_empty() => {
                kept.take_if(|_| !transactions.iter().any(is_alive));
            }
        }
        while !waiting.is_empty() && reads.len() < READERS && !is_sweeping {
            // Once the disk is this far behind, one pass over the index takes less than a read for each key.
            is_sweeping = index.is_worth_a_sweep(waiting_keys);
            if is_sweeping && !reads.is_empty() {
                break;
            }
            let count = if is_sweeping { waiting.len() } else { 1 };
            let mut batch = Vec::with_capacity(if is_sweeping { waiting_keys } else { 0 });
            for (transaction, keys) in waiting.drain(..count) {
                waiting_keys -= keys.len();
                if is_alive(&transaction) {
                    transactions.retain(|other| is_alive(other) && !other.ptr_eq(&transaction));
                    transactions.push(transaction);
                    batch.extend(keys);
                }
            }
            let kept = kept.get_or_insert_with(|| keeper.keep()).clone();
            reads.push_back(blocking(&*host, move || kept.read_ahead(&batch)).map(move |_| count));
        }
    }
}

pub fn is_alive(transaction: &Weak<AtomicBool>) -> bool {
    transaction.strong_count() > 0
}

/// Gives all who read ahead the same [`Kept`].
pub struct Keeper {
    pub index: Arc<RowIndex>,
    kept: Mutex<Weak<Kept>>,
}

impl Keeper {
    pub fn new(index: Arc<RowIndex>) -> Self {
        Self { index, kept: Mutex::default() }
    }

    pub fn keep(&self) -> Arc<Kept> {
        let mut shared = self.kept.lock();
        let kept = shared.upgrade().unwrap_or_else(|| Kept(self.index.clone()).into());
        *shared = Arc::downgrade(&kept);
        kept
    }
}

/// The index keeps what it has read ahead until this is dropped. Each read holds it too, since one may outlast the session.
pub struct Kept(Arc<RowIndex>);

impl Kept {
    pub fn read_ahead(&self, keys: &[Key]) -> Result {
        Ok(self.0.read_ahead(keys)?)
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.forget_read_ahead();
    }
}
