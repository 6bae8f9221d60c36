//! Whom a voter has heard from lately, and so whether it has a leader or a majority.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::{Instant as _, LogIdOptionExt, ServerState, TokioInstant};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Voter;
use crate::consensus::adapter::CUT_OFF;
use crate::consensus::election_timeout::Word;
use crate::types::{LogId, named};

#[derive(Default)]
pub struct Hearing {
    /// Raft forgets this when its role changes, and an election should not cut off read replicas.
    heard: Mutex<Option<Instant>>,
    /// The latest call from a leader.
    word: Mutex<Option<Word>>,
    is_cut_off: Arc<AtomicBool>,
}

impl Hearing {
    /// Sent with every call.
    pub fn cut_off_flag(&self) -> Arc<AtomicBool> {
        self.is_cut_off.clone()
    }

    pub fn note_call(&self, leader: String, term: u64, is_cut_off: bool) {
        *self.word.lock() = Some(Word { leader, term, at: Instant::now(), is_cut_off, is_disproved: false });
    }
}

fn moment(at: TokioInstant) -> Instant {
    Instant::now() - at.elapsed()
}

impl Voter {
    /// How long ago this node heard from its leader or, as leader, from a majority.
    pub fn silence(&self) -> Duration {
        self.metrics(|metrics| {
            // A sole voter is its own majority, and Raft records no acknowledgements for it.
            if metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
            {
                return Duration::ZERO;
            }
            let latest = [metrics.last_quorum_acked, metrics.last_leader_contact].into_iter().flatten();
            let mut heard = self.hearing.heard.lock();
            *heard = latest.map(|at| moment(at.into_inner())).chain(*heard).max();
            heard.map_or(Duration::MAX, |heard| self.peers.liveness().awake_since(heard))
        })
    }

    /// Whether it has a leader or, as leader, a majority, even if they are late.
    pub fn is_connected(&self) -> bool {
        if self.silence() < CUT_OFF {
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
        let (liveness, vote) = (self.peers.liveness(), self.vote());
        let word = self.hearing.word.lock();
        let word = word.as_ref().filter(|word| vote.committed && word.term == vote.leader_id.term);
        word.is_some_and(|word| word.holds(liveness.awake_since(word.at), liveness.is_alive(&word.leader)))
    }

    pub fn word(&self) -> Option<Word> {
        self.hearing.word.lock().clone()
    }

    /// The sender of that word has since been found not to lead, or to be gone.
    pub fn disprove(&self, disproved: &Word) {
        if let Some(word) = self.hearing.word.lock().as_mut().filter(|word| word.at == disproved.at) {
            word.is_disproved = true;
        }
    }

    /// A majority has just voted for this node.
    pub fn note_election(&self) {
        *self.hearing.heard.lock() = Some(Instant::now());
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.hearing.is_cut_off.store(is_cut_off, Ordering::Relaxed);
    }

    /// On the leader: the members that have answered lately, each with the end of what it is known to hold.
    pub fn answering(&self) -> BTreeMap<String, u64> {
        self.metrics(|metrics| {
            let member = |(id, matched): (&u64, &Option<LogId>)| {
                let heard = metrics.heartbeat.as_ref()?.get(id).copied().flatten()?;
                let name = &metrics.membership_config.get_node(id)?.addr;
                let liveness = self.peers.liveness();
                let is_recent =
                    liveness.awake_since(moment(heard.into_inner())) < liveness.stretch(name, CUT_OFF);
                is_recent.then(|| (name.clone(), matched.next_index()))
            };
            metrics.replication.iter().flatten().filter_map(member).collect()
        })
    }
}
