//! How a partial read replica gets buckets from its full peer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bucketsync_cluster::Cluster;
use bucketsync_store::Store;
use bucketsync_stream::Fetcher;
use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Question, blocking};

/// Ends an answer that is a parcel. Any other answer is text, and says what went wrong.
const PARCEL: u8 = 0;
/// The others wait before they ask. A parcel that waited afterwards would grow stale, and cost more to join.
const FETCHES_AT_ONCE: usize = 32;
const FETCH_LIMIT: Duration = Duration::from_secs(10);

pub fn fetcher(cluster: Cluster, store: Arc<Store>, peer: String) -> Fetcher {
    let turns = Arc::new(Semaphore::new(FETCHES_AT_ONCE));
    Box::new(move |buckets| {
        let turns = turns.clone();
        let (cluster, store, peer) = (cluster.clone(), store.clone(), peer.clone());
        async move {
            let _turn = turns.acquire().await;
            fetch(&cluster, store, &peer, buckets).await.map_err(|error| error.to_string())
        }
        .boxed()
    })
}

async fn fetch(cluster: &Cluster, store: Arc<Store>, peer: &str, buckets: Vec<String>) -> Result<()> {
    let answer = timeout(FETCH_LIMIT, cluster.ask(peer, Question::Fetch { buckets }.encode())).await??;
    blocking(move || match answer.strip_suffix(&[PARCEL]) {
        Some(parcel) => Ok(store.unpack(parcel)?),
        None => bail!("{}", String::from_utf8_lossy(&answer)),
    })
    .await
}

pub async fn answer(store: Arc<Store>, buckets: Vec<String>) -> Bytes {
    match blocking(move || store.pack(buckets)).await {
        Ok(mut parcel) => {
            parcel.push(PARCEL);
            parcel.into()
        }
        Err(error) => error.to_string().into(),
    }
}
