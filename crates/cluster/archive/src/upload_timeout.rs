//! How long an upload may take.
//!
//! An upload cannot be resumed, and the client does not show its progress. So the limit grows with the object's size, at a rate that
//! follows the link.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::format::CHUNK_BYTES;
use crate::{Error, Result};

const PER_REQUEST: Duration = Duration::from_secs(30);
/// For each byte: from 250 kB a second down to 1 kB.
const MICROS_PER_BYTE: (u64, u64) = (4, 1000);
/// The time that a smaller object takes says more of the store than of the link.
const TELLING_BYTES: u64 = 64 << 10;

pub(crate) struct UploadTimeout {
    micros_per_byte: AtomicU64,
}

impl Default for UploadTimeout {
    fn default() -> Self {
        Self { micros_per_byte: MICROS_PER_BYTE.0.into() }
    }
}

impl UploadTimeout {
    /// Later objects get twice the time for each byte that this one took. One that timed out may only have hung, so they then get twice as
    /// much as before, or enough for a chunk to have twice its limit.
    pub async fn limit<T>(
        &self,
        bytes: u64,
        upload: impl Future<Output = object_store::Result<T>>,
    ) -> Result<object_store::Result<T>> {
        let per_byte = self.micros_per_byte.load(Relaxed);
        let began = Instant::now();
        let outcome = timeout(PER_REQUEST + Duration::from_micros(bytes * per_byte), upload).await;
        let twice = 2 * began.elapsed().as_micros() as u64;
        let next = match outcome {
            Ok(Ok(_)) if bytes >= TELLING_BYTES => Some(twice / bytes),
            Ok(_) => None,
            // At the slowest rate, a smaller one needs under half of a request's time.
            Err(_) if 2 * bytes * MICROS_PER_BYTE.1 < PER_REQUEST.as_micros() as u64 => None,
            Err(_) => Some((twice / bytes.max(CHUNK_BYTES.into())).max(2 * per_byte)),
        };
        if let Some(next) = next {
            self.micros_per_byte.store(next.clamp(MICROS_PER_BYTE.0, MICROS_PER_BYTE.1), Relaxed);
        }
        outcome.map_err(|_| Error::Unavailable("an upload timed out".into()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_limit_follows_the_link_both_ways() {
        let timeout = UploadTimeout::default();
        let ends = async |bytes, seconds| {
            timeout.limit(bytes, tokio::time::sleep(Duration::from_secs(seconds)).map(Ok)).await.is_ok()
        };
        // 10 kB a second, beside the segments of an idle log and a busy one.
        for attempt in 1..=5 {
            assert_eq!(ends(4 << 20, 420).await, attempt > 3);
            assert!(ends(500, 0).await && (attempt < 4 || ends(100_000, 10).await));
        }
        assert!(!ends(500, 31).await);
        assert!(ends(4 << 20, 1).await && !ends(4 << 20, 50).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_upload_that_hangs_does_not_let_a_large_one_hang_for_hours() {
        let (timeout, began) = (UploadTimeout::default(), Instant::now());
        for bytes in [TELLING_BYTES, 8 << 20] {
            assert!(timeout.limit::<()>(bytes, std::future::pending()).await.is_err());
        }
        assert!(began.elapsed() < Duration::from_secs(200), "it took {:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_of_any_size_gets_through_at_the_slowest_rate() {
        for bytes in [40_000, 100_000, 8 << 20] {
            let (timeout, mut attempts) = (UploadTimeout::default(), 0..10);
            let upload = || tokio::time::sleep(Duration::from_millis(bytes)).map(Ok);
            while timeout.limit(bytes, upload()).await.is_err() {
                assert!(attempts.next().is_some(), "{bytes} bytes never get through");
            }
        }
    }
}
