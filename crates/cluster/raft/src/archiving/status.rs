//! How far behind the archive is, and why.

use std::time::Duration;

use bucketsync_archive::{Archive, Error};
use tokio::time::Instant;

/// Longer than an election and a change of writer take.
const OVERDUE: Duration = Duration::from_secs(20);
const FIRST_ANSWER: Duration = Duration::from_secs(3);

/// The leader's view of the archive.
#[derive(Clone, Debug)]
pub struct ArchiveStatus {
    /// How long ago it last held all that was committed. While that is unknown, it is how long this node has led.
    pub lag: Duration,
    pub is_lag_known: bool,
    pub uploaded_bytes: u64,
    pub problem: Option<String>,
}

/// What one leadership knows.
#[derive(Clone)]
pub struct UploadState {
    /// A restore would get the entries before this.
    pub end: u64,
    /// It was whole this long before this instant. `None` until a head has been read or written.
    pub whole_at: Option<(Instant, Duration)>,
    began: Instant,
    /// Why this cluster may not write.
    pub refusal: Option<String>,
    /// What the log is waiting for.
    pub delay: Option<String>,
    /// Whether that is a failure.
    pub is_failing: bool,
    /// Why the last image could not be uploaded, or what it replaced deleted.
    pub upkeep_failure: Option<String>,
    /// No object holds an earlier entry than this, nor a file that the machine had dropped before that renewal was asked for.
    pub purged: (u64, Renewal),
}

/// Counts the requests for a new image.
pub type Renewal = u64;

impl UploadState {
    pub fn new() -> Self {
        Self {
            end: 0,
            whole_at: None,
            began: Instant::now(),
            refusal: None,
            delay: None,
            is_failing: false,
            upkeep_failure: None,
            purged: (0, 0),
        }
    }

    pub fn note_progress(&mut self, delay: Option<String>) {
        (self.delay, self.is_failing) = (delay, false);
    }

    pub fn note_failure(&mut self, error: &Error) {
        self.is_failing = true;
        let shown = if let Error::Refused(_) = error { &mut self.refusal } else { &mut self.delay };
        if shown.replace(error.to_string()) != *shown {
            tracing::warn!("cannot write the archive: {error}");
        }
    }

    /// Why it is not as it should be, if that is known.
    pub fn trouble(&self) -> Option<&String> {
        self.refusal.as_ref().or(self.delay.as_ref()).or(self.upkeep_failure.as_ref())
    }

    pub fn status(&self, archive: &Archive) -> ArchiveStatus {
        let (url, lag) =
            (archive.url(), self.whole_at.map_or(self.began.elapsed(), |(at, before)| at.elapsed() + before));
        let problem = if let Some(why) = &self.refusal {
            Some(format!(
                "nothing is written to the archive {url}: {why}. Give this cluster a prefix of its own, or run \
                 `bucketsync archive reset --yes` to replace what is there"
            ))
        } else if self.whole_at.is_none() && (self.is_failing || self.delay.is_none() && lag > FIRST_ANSWER) {
            let why = self.delay.as_deref().unwrap_or("its store does not answer");
            Some(format!("the archive {url} may be far behind: {why}"))
        } else if lag > OVERDUE {
            let why = self.delay.as_deref().unwrap_or("its store is slow, or does not answer");
            Some(format!("the archive {url} is {} s behind: {why}", lag.as_secs()))
        } else {
            self.upkeep_failure.as_ref().map(|why| format!("the archive {url} cannot be renewed: {why}"))
        };
        ArchiveStatus {
            lag,
            is_lag_known: self.whole_at.is_some(),
            uploaded_bytes: archive.uploaded_bytes(),
            problem,
        }
    }
}
