//! Keeps a commit from being published before the standbys have it.
//!
//! A commit that waits for synchronous ones is invisible, and ingest applies none that is. But a commit is visible without them if
//! its wait was cancelled, if Postgres has restarted since, or if it asked not to wait. A failover could take any of those
//! back. An ordinary role may not read how far a standby has got, so a [barrier] finds that out.
//!
//! | File | Job |
//! | --- | --- |
//! | `names` | Reads `synchronous_standby_names` |
//! | `barrier` | Our own commit, which waits for the standbys |
//! | `feedback` | Keeps our acknowledgements from standing in for theirs |
//! | `senders` | Reads how far each connected standby has got |
//! | `asynchronous` | Waits for those that Postgres does not wait for, while they keep up |
//! | `roster` | Keeps those in the record |
//! | `stranded` | Our slot on a former primary |

mod asynchronous;
pub(crate) mod barrier;
mod feedback;
mod names;
pub(crate) mod roster;
pub(crate) mod senders;
pub(crate) mod stranded;

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::asynchronous::Asynchronous;
use self::barrier::Barrier;
pub(crate) use self::feedback::{Feedback, FeedbackLimit};
pub(crate) use self::names::StandbyNames;
use crate::{ConnectOptions, Error, Lsn, Result, Visibility};

/// How long a probe waits for the standbys. After that it goes ahead, with what they had confirmed before.
const PATIENCE: Duration = Duration::from_millis(250);
/// Each barrier takes a transaction id, so there are at most 20 a second.
const SPACING: Duration = Duration::from_millis(50);
/// How often to ask, while a barrier waits, whether an operator has meanwhile told commits not to.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
pub(crate) struct WalEnd {
    pub position: Lsn,
    /// Every commit before the position is of a lower id than this.
    pub next_transaction: u32,
}

pub(crate) struct Standbys {
    options: ConnectOptions,
    slot_prefix: String,
    /// As of the last probe.
    names: StandbyNames,
    /// Whether the database's commits wait for them.
    are_awaited: bool,
    /// No commit that starts before this needs a standby any more.
    confirmed: Lsn,
    /// While commits do not wait by default: an end before which one may have asked to. It is confirmed once all have returned.
    unconfirmed: Option<WalEnd>,
    limit: watch::Sender<FeedbackLimit>,
    idle: Option<Barrier>,
    waiting: Option<AbortOnDropHandle<Result<Passed>>>,
    /// When `are_awaited` was last asked, which is also done just before each barrier.
    asked_at: Instant,
    pub asynchronous: Asynchronous,
}

/// The connection, and what its barrier has confirmed.
type Passed = (Barrier, Option<Lsn>);

impl Standbys {
    pub fn new(options: &ConnectOptions, slot_prefix: &str) -> Self {
        Self {
            options: options.clone(),
            slot_prefix: slot_prefix.into(),
            names: StandbyNames::default(),
            are_awaited: true,
            confirmed: Lsn(0),
            unconfirmed: None,
            limit: watch::Sender::new(FeedbackLimit { position: Lsn(0), has_wildcard: false }),
            idle: None,
            waiting: None,
            asked_at: Instant::now(),
            asynchronous: Asynchronous::default(),
        }
    }

    pub fn feedback_limit(&self) -> watch::Receiver<FeedbackLimit> {
        self.limit.subscribe()
    }

    /// Has the standbys confirm the commit that starts at this position, and waits a little for that.
    pub async fn confirm(&mut self, commit: Lsn) -> Result<()> {
        if self.names.is_empty() || commit < self.confirmed {
            return Ok(());
        }
        if self.waiting.is_none() {
            self.begin_barrier().await?;
        } else if self.asked_at.elapsed() >= RECHECK_INTERVAL {
            let mut other = Barrier::connect(&self.options).await?;
            (self.are_awaited, self.asked_at) = (other.commit_level().await?.waits(), Instant::now());
            // The application then goes on writing, and our open transaction would hold back its vacuums.
            self.waiting.take_if(|it| !self.are_awaited && !it.is_finished());
        }
        if let Some(waiting) = self.waiting.as_mut().filter(|it| self.are_awaited || it.is_finished())
            && let Ok(ended) = tokio::time::timeout(PATIENCE, waiting).await
        {
            self.waiting = None;
            let (barrier, confirmed) = ended.map_err(|why| Error::Connection(why.to_string()))??;
            (self.idle, self.confirmed) = (Some(barrier), self.confirmed.max(confirmed.unwrap_or_default()));
        }
        Ok(())
    }

    /// If commits do not wait by default, nor do checkpoints. Beside a wildcard, acknowledgements still must.
    async fn begin_barrier(&mut self) -> Result<()> {
        let due = self.asked_at + SPACING;
        if self.are_awaited {
            tokio::time::sleep_until(due).await;
        } else if Instant::now() < due {
            return Ok(());
        }
        let mut barrier = match self.idle.take() {
            Some(barrier) => barrier,
            None => Barrier::connect(&self.options).await?,
        };
        let (level, has_wildcard) = (barrier.commit_level().await?, self.names.has_wildcard());
        (self.are_awaited, self.asked_at) = (level.waits(), Instant::now());
        if self.are_awaited || has_wildcard {
            let level = if has_wildcard { barrier::CommitLevel::Flush } else { level };
            let slot_prefix = self.slot_prefix.clone();
            self.waiting = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                barrier.pass(level, &slot_prefix).await.map(|confirmed| (barrier, confirmed))
            })));
        }
        Ok(())
    }

    /// Takes what a probe has read. Returns [`CatalogVersion::replicated`](crate::CatalogVersion::replicated).
    pub fn note_probe(
        &mut self,
        names: &str,
        wal_end: WalEnd,
        visibility: &Visibility,
        reading: &senders::Reading,
    ) -> Lsn {
        self.names = StandbyNames::parse(names);
        if self.names.is_empty() {
            (self.are_awaited, self.idle, self.waiting) = (true, None, None);
        }
        let (are_awaited, has_wildcard) =
            (self.are_awaited && !self.names.is_empty(), self.names.has_wildcard());
        if !are_awaited && !has_wildcard {
            // An open transaction makes the slot keep its WAL anyway, so this wait keeps no more.
            let is_past =
                |it: &WalEnd| self.names.is_empty() || visibility.has_ended_before(it.next_transaction);
            let past = [Some(wal_end), self.unconfirmed].into_iter().flatten().find(is_past);
            self.unconfirmed = self.unconfirmed.filter(|_| past.is_none()).or(Some(wal_end));
            self.confirmed = self.confirmed.max(past.unwrap_or_default().position);
            self.waiting = None;
        }
        self.limit.send_replace(FeedbackLimit { position: self.confirmed, has_wildcard });
        let now = Instant::now();
        let kept_up = self.asynchronous.note(reading, now);
        // Of `a, b` or `ANY 1 (a, b)`, a barrier waits for one. It covers the hidden ones only if it needs them all.
        let covers_hidden =
            are_awaited && self.names.needs_all(reading.senders.iter().map(|it| it.name.as_str()));
        let is_any_hidden = !covers_hidden && reading.senders.iter().any(|it| it.flushed.is_none());
        let others =
            [are_awaited.then_some(self.confirmed), is_any_hidden.then(|| self.asynchronous.head_start(now))];
        others.into_iter().flatten().fold(kept_up, Lsn::min)
    }
}
