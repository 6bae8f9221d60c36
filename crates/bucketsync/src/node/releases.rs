//! Tells the leader's ingest whether any node still runs release 0.1, which left no sign of a download that was cut off.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::Request;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::{Node, Question};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The part of a [report](crate::admin::Report) that every release has.
#[derive(Deserialize)]
struct Release {
    version: String,
}

/// Says nothing while a node that may be old does not answer. Never returns.
pub async fn track(node: &Arc<Node>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(ingest) = node.ingest.local() else { continue };
        let names = node.cluster.known_names().await;
        let answers = node.ask_each::<Release>(&names, Question::Report, CHECK_INTERVAL).await;
        let has_first_release = answers.iter().flatten().any(|it| it.version.starts_with("0.1."));
        if has_first_release || answers.iter().all(Result::is_ok) {
            _ = timeout(CHECK_INTERVAL, ingest.request(Request::NoteReleases { has_first_release })).await;
        }
    }
}
