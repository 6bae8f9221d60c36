//! A source that gets no turn must not keep ingest awake.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bucketsync_ingest::{Host, NamedSource, Reply, Request, System};

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

/// Ingest reads the clock at each step.
#[derive(Default)]
struct Steps(AtomicU64);

impl Host for Steps {
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        System.spawn_blocking(work);
    }

    fn unix_time(&self) -> Duration {
        self.0.fetch_add(1, Relaxed);
        System.unix_time()
    }

    fn rng(&self) -> rand::rngs::StdRng {
        System.rng()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ingest_sleeps_while_a_sources_removal_waits_for_the_log() {
    let (mut rig, mut other, steps) = (Rig::new(ITEMS), Rig::new(ITEMS), Arc::new(Steps::default()));
    other.stop().await;
    rig.stop().await;
    rig.sql(&insert_items(1, 10));
    other.sql(&insert_items(11, 20));
    let shards = [("first", &rig), ("second", &other)].map(|(id, rig)| NamedSource {
        id: id.into(),
        tags: ["default".into()].into(),
        source: rig.as_source(),
    });
    rig.host = steps.clone();
    rig.lead_on_several(shards.into());
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;

    rig.stall_when(|_| true);
    let handle = rig.handle();
    let removal =
        tokio::spawn(async move { handle.request(Request::RemoveSource { id: "second".into() }).await });
    let (start, before) = (Instant::now(), steps.0.load(Relaxed));
    // Long enough for the source's next read of the catalog and its next marker to come due.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (taken, time) = (steps.0.load(Relaxed) - before, start.elapsed());
    assert!(u128::from(taken) < time.as_millis() / 2, "ingest took {taken} steps in {time:?}");

    assert!(!removal.is_finished());
    rig.unstall();
    assert!(matches!(removal.await.unwrap(), Ok(Reply::SourceRemoved { .. })));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
