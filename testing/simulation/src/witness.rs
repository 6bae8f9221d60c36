//! Stands in for the record in Postgres, as each node reaches it.
//!
//! It never reports a live reader, so the cluster's safety rests on the record alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_cluster::{MemoryWitness, Owner, Witness};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

pub struct SimWitness {
    pub record: MemoryWitness,
    /// The nodes that cannot reach it.
    pub cut_off: Mutex<BTreeSet<usize>>,
    /// The most milliseconds that a request, or a reply, takes.
    pub delay: Mutex<u64>,
    pub date: Mutex<Duration>,
    /// Names this run of it.
    pub instance: Mutex<u64>,
    /// Whether any leader has begun to read it.
    pub has_been_read: Mutex<bool>,
    rng: Mutex<SmallRng>,
}

impl SimWitness {
    pub const USUAL_DELAY: u64 = 4;

    pub fn new(seed: u64) -> Arc<Self> {
        let (record, cut_off, rng) =
            (Default::default(), Mutex::default(), SmallRng::seed_from_u64(seed).into());
        let (date, has_been_read) = Default::default();
        Arc::new(Self {
            record,
            cut_off,
            delay: Self::USUAL_DELAY.into(),
            date,
            instance: seed.into(),
            has_been_read,
            rng,
        })
    }

    /// It comes up with this record.
    pub fn restart(&self, record: Option<Owner>) {
        self.record.replace(record.map(|record| Owner { may_be_copy: true, ..record }));
        *self.instance.lock() += 1;
    }

    pub fn connect(self: &Arc<Self>, node: usize) -> Arc<dyn Witness> {
        Arc::new(Connection { witness: self.clone(), node })
    }

    pub fn heal(&self) {
        self.cut_off.lock().clear();
        *self.delay.lock() = Self::USUAL_DELAY;
    }
}

struct Connection {
    witness: Arc<SimWitness>,
    node: usize,
}

impl Connection {
    async fn travel(&self) -> Result<(), String> {
        let delay = self.witness.rng.lock().random_range(0..=*self.witness.delay.lock());
        sleep(Duration::from_millis(delay)).await;
        if self.witness.cut_off.lock().contains(&self.node) {
            Err("it cannot be reached".into())
        } else {
            Ok(())
        }
    }

    /// The request or the reply may be lost, so a write that fails may have been made.
    fn call<'a, T: Send + 'a>(
        &'a self,
        request: impl FnOnce(&'a MemoryWitness) -> BoxFuture<'a, Result<T, String>> + Send + 'a,
    ) -> BoxFuture<'a, Result<T, String>> {
        let call = async move {
            self.travel().await?;
            let reply = request(&self.witness.record).await;
            self.travel().await.and(reply)
        };
        call.boxed()
    }
}

impl Witness for Connection {
    fn read(&self) -> BoxFuture<'_, Result<Option<Owner>, String>> {
        self.call(Witness::read)
    }

    fn compare_and_set(&self, expected: Option<Owner>, new: Owner) -> BoxFuture<'_, Result<bool, String>> {
        self.call(|record| record.compare_and_set(expected, new))
    }

    fn has_been_read(&self) -> BoxFuture<'_, Result<bool, String>> {
        self.call(|_| async { Ok(*self.witness.has_been_read.lock()) }.boxed())
    }

    fn accepted_instance(&self) -> Option<String> {
        Some(self.witness.instance.lock().to_string())
    }

    fn instance(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        self.call(|_| async { Ok(self.accepted_instance()) }.boxed())
    }

    fn date(&self) -> BoxFuture<'_, Result<Option<Duration>, String>> {
        self.call(|_| async { Ok(Some(*self.witness.date.lock())) }.boxed())
    }

    fn active_reader(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        self.call(Witness::active_reader)
    }
}
