//! Only the leader writes the archive, so each voter looks out until it knows that to have happened.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_archive::Archive;
use tokio::time::sleep;

use super::seen::Seen;
use crate::consensus::phase::Lifecycle;
use crate::membership::survey::Surveyor;

/// The shortest and the longest pause between two looks.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(30));

pub async fn look_out(archive: Archive, seen: Arc<Seen>, lifecycle: Arc<Lifecycle>, surveyor: Arc<Surveyor>) {
    let mut pause = LOOK_AGAIN.0;
    loop {
        sleep(pause).await;
        let history = lifecycle.voter().map(|voter| voter.lineage().history());
        let Some(history) = history.filter(|it| seen.end(*it).is_none()) else { continue };
        pause = LOOK_AGAIN.1.min(pause + pause / 10);
        if archive.check_is_begun().await.is_err() {
            // This node may lack the mount.
            _ = seen.hear(history, surveyor.archive_sightings().await).await;
        } else if let Ok(Some(head)) = archive.head().await.and_then(|head| head.header)
            && head.lineage.history() == history
        {
            seen.note_if_first(&head).await;
        }
    }
}
