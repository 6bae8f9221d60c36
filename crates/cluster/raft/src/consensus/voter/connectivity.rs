//! Puts what Raft has heard to the failure detector.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketsync_transport::failure_detector::{LeaderWatch, QUORUM_TIMEOUT};
use openraft::{Instant as _, LogIdOptionExt, ServerState, TokioInstant};
use tokio::time::Instant;

use super::Voter;
use crate::types::{LogId, named};

fn moment(at: TokioInstant) -> Instant {
    Instant::now() - at.elapsed()
}

impl Voter {
    pub fn leader_watch(&self) -> &LeaderWatch {
        &self.leader_watch
    }

    /// How long ago this node heard from its leader or, as leader, from a majority.
    pub fn silence(&self) -> Duration {
        self.metrics(|metrics| {
            // A sole voter is its own majority, and Raft records no acknowledgements for it.
            if metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
            {
                return Duration::ZERO;
            }
            let latest = [metrics.last_quorum_acked, metrics.last_leader_contact].into_iter().flatten();
            latest.for_each(|at| self.leader_watch.note_contact(moment(at.into_inner())));
            self.leader_watch.silence()
        })
    }

    /// Whether it has a leader or, as leader, a majority, even if they are late.
    pub fn is_connected(&self) -> bool {
        if self.silence() < QUORUM_TIMEOUT {
            return true;
        }
        if !self.is_leader() {
            return self.has_leader();
        }
        let answering = self.answering();
        named(&self.log.membership()).is_quorum(|voter| *voter == self.name || answering.contains_key(voter))
    }

    /// Whether this node follows a leader that, as far as it can tell, still leads.
    pub fn has_leader(&self) -> bool {
        let vote = self.vote();
        vote.committed && self.leader_watch.has_leader(vote.leader_id.term)
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.store(is_cut_off, Ordering::Relaxed);
    }

    /// On the leader: the last entry that each member has acknowledged in this term.
    pub fn acknowledged(&self) -> BTreeMap<String, LogId> {
        self.metrics(|metrics| {
            let member = |(id, matched): (&u64, &Option<LogId>)| {
                Some((metrics.membership_config.get_node(id)?.addr.clone(), (*matched)?))
            };
            metrics.replication.iter().flatten().filter_map(member).collect()
        })
    }

    /// On the leader: the members that have answered lately, each with the end of what it is known to hold.
    pub fn answering(&self) -> BTreeMap<String, u64> {
        self.metrics(|metrics| {
            let member = |(id, matched): (&u64, &Option<LogId>)| {
                let heard = metrics.heartbeat.as_ref()?.get(id).copied().flatten()?;
                let name = &metrics.membership_config.get_node(id)?.addr;
                self.peers
                    .detector()
                    .is_answering(name, moment(heard.into_inner()))
                    .then(|| (name.clone(), matched.next_index()))
            };
            metrics.replication.iter().flatten().filter_map(member).collect()
        })
    }
}
