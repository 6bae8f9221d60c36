//! Finds out whether a server has the last change that tablets have.
//!
//! A timeline's history says where each earlier timeline ended. But a backup that is restored without a promotion keeps its
//! timeline, and soon writes other WAL past the same position. So a server that has restarted must show more:
//!
//! | Sign, in this order | Verdict |
//! | --- | --- |
//! | Its WAL, or the timeline of the change, ends before the change | Lost |
//! | It has run ever since it was last accepted | Present |
//! | Its recovery ended before the change | Lost |
//! | Our slot has been acknowledged past the change | Present |
//! | Its timeline descends from a later one that was accepted | Present |
//! | Our slot can send the change's transaction again | As that shows |
//! | It was promoted, and has run since before the old primary was last read | Inferred |
//! | It was promoted, and started later. It may be the standby of a backup | Inferred |
//! | Its recovery ended after the change. That may be the second recovery of a backup | Inferred |
//! | None of these, as in a base backup that was started twice | Unknown |

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bucketsync_ingest::extension::{LastChange, SourcePoint, Timeline};
use bucketsync_postgres_api::{
    Connection, Continuity, Error, Result, Resumed, Server, SlotStatus, Subscription, WalId,
};
use bucketsync_source_api::{Inference, Presence, Proof};

/// A server may have only one WAL sender to spare, and takes a moment to end the last.
const SENDER_RELEASE: Duration = Duration::from_millis(50);
const SENDER_ATTEMPTS: u32 = 20;

pub struct Search<'a> {
    pub connection: &'a dyn Connection,
    /// As for [`Connection::subscribe`].
    pub rank: u64,
    pub server: Server,
    pub slot: Option<&'a SlotStatus>,
    /// When the server that was last accepted had started.
    pub accepted_start_us: Option<u64>,
    /// Its timeline.
    pub accepted_timeline: Option<Timeline>,
    /// When the last transaction that was read had committed.
    pub read_at: Option<SystemTime>,
}

impl Search<'_> {
    /// Also returns a subscription to go on with, since the search may use this one up.
    pub async fn find(
        &self,
        last: &LastChange,
        subscription: Box<dyn Subscription>,
    ) -> Result<(Presence, Box<dyn Subscription>)> {
        let mut unused = Some(subscription);
        let presence = self.weigh_signs(last, &mut unused).await?;
        match unused {
            Some(subscription) => Ok((presence, subscription)),
            None => Ok((presence, self.subscribe_again().await?)),
        }
    }

    async fn weigh_signs(
        &self,
        last: &LastChange,
        unused: &mut Option<Box<dyn Subscription>>,
    ) -> Result<Presence> {
        let (now, started_us) = (self.server.wal_id, self.server.started_us);
        // Another system is judged as a whole: it is an upgrade, or needs an operator anyway.
        let Some(&SourcePoint {
            position,
            last_commit,
            timeline: Some(Timeline { system_id, timeline }),
            ..
        }) = last.published.as_ref().filter(|it| it.timeline.is_some_and(|it| it.system_id == now.system_id))
        else {
            return Ok(Presence::Present(Proof::NotNeeded));
        };
        let subscription = unused.as_mut().expect("it is used up only below");
        if let Continuity::Broken(why) =
            subscription.continuity(WalId { system_id, timeline }, position).await?
        {
            return Ok(Presence::Lost(why));
        }
        if self.accepted_start_us == Some(started_us) {
            return Ok(Presence::Present(Proof::SameProcess));
        }
        let recovered_to = self.connection.recovered_to().await?;
        if let Some(end) = recovered_to.filter(|&end| end < position) {
            return Ok(Presence::Lost(format!(
                "its recovery ended at {end}, and tablets have commits up to {position}"
            )));
        }
        if self.slot.is_some_and(|it| it.confirmed_flush >= Some(position)) {
            return Ok(Presence::Present(Proof::Acknowledged));
        }
        if let Some(Timeline { system_id, timeline }) =
            self.accepted_timeline.filter(|it| it.timeline > timeline)
            && let Continuity::Proven =
                subscription.continuity(WalId { system_id, timeline }, position).await?
        {
            return Ok(Presence::Present(Proof::ProvenTimeline));
        }
        let since_1970 = |us| UNIX_EPOCH + Duration::from_micros(us);
        let read_at = [self.read_at, last_commit.map(|it| it.time), self.accepted_start_us.map(since_1970)];
        let was_running =
            now.timeline > timeline && read_at.into_iter().any(|it| it > Some(since_1970(started_us)));
        let is_promoted =
            now.timeline > timeline && subscription.is_promoted_from(WalId { system_id, timeline }).await?;
        if self.slot.is_some_and(|it| !it.lost)
            && let Some(subscription) = unused.take()
        {
            // This acknowledges nothing, and ends no other reader of the slot.
            match subscription.resume(position, last_commit).await {
                Ok(Resumed::Stream(_)) => return Ok(Presence::Present(Proof::SameTransaction)),
                Ok(Resumed::Diverged(why)) => return Ok(Presence::Lost(why)),
                Err(Error::Gap(_) | Error::Undecodable(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(if was_running {
            Presence::Inferred(Inference::RunningStandby)
        } else if is_promoted {
            let uptime = self.connection.clock().await?.saturating_sub(Duration::from_micros(started_us));
            Presence::Inferred(Inference::Replica { uptime })
        } else {
            recovered_to.map_or(Presence::Unknown, |_| Presence::Inferred(Inference::Recovery))
        })
    }

    async fn subscribe_again(&self) -> Result<Box<dyn Subscription>> {
        let mut attempts = 1..SENDER_ATTEMPTS;
        let mut subscription = loop {
            match self.connection.subscribe(self.rank).await {
                Err(Error::Transient(_)) if attempts.next().is_some() => {
                    tokio::time::sleep(SENDER_RELEASE).await
                }
                outcome => break outcome?,
            }
        };
        subscription.server().await.map(|_| subscription)
    }
}
