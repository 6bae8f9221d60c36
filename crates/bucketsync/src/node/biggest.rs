//! The ranking of buckets by size.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_store::{BucketStats, Store};

use super::blocking;

const KEPT: usize = 8;
/// How long a ranking of the biggest buckets is reused, since making one visits every head.
const REFRESH: Duration = Duration::from_secs(5);

/// The last ranking, and when it was made.
#[derive(Default)]
pub struct Biggest(tokio::sync::Mutex<Option<(Instant, Vec<BucketStats>)>>);

impl Biggest {
    pub async fn of(&self, store: &Arc<Store>) -> Vec<BucketStats> {
        let mut cached = self.0.lock().await;
        if cached.as_ref().is_none_or(|(made, buckets)| buckets.is_empty() || made.elapsed() > REFRESH) {
            let store = store.clone();
            *cached = Some((
                Instant::now(),
                blocking(move || store.biggest_buckets(KEPT).unwrap_or_default()).await,
            ));
        }
        cached.iter().flat_map(|(_, buckets)| buckets.clone()).collect()
    }
}
