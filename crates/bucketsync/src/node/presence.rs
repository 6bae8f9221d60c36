//! Tells a read replica that has failed from one that has left. Nobody can ask one that is cut off, and it may serve on.
//!
//! Each replica keeps telling every voter to expect it, and takes that back when it is stopped in good order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Node, Question};

const INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_LIMIT: Duration = Duration::from_secs(1);
/// For how long a silent replica is missed, after the time for which it may serve alone. It may have been replaced.
const MISSED_FOR: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Presence {
    name: String,
    process: u64,
    has_left: bool,
    lasts: Duration,
}

/// On a voter: each replica's last word, and when it came.
#[derive(Default)]
pub struct ExpectedReplicas(Mutex<BTreeMap<String, (Presence, Instant)>>);

impl ExpectedReplicas {
    pub fn note(&self, new: Presence) {
        let mut all = self.0.lock();
        // Its goodbye may overtake an earlier word, and its name may change.
        if !all.values().any(|(old, _)| old.process == new.process && old.has_left) {
            all.retain(|_, (old, at)| old.process != new.process && at.elapsed() < old.lasts);
            all.insert(new.name.clone(), (new, Instant::now()));
        }
    }

    /// A replica that has become one of the `voters` is known from the log.
    pub fn names(&self, voters: &[String]) -> Vec<String> {
        let mut all = self.0.lock();
        all.retain(|name, (presence, at)| !voters.contains(name) && at.elapsed() < presence.lasts);
        all.values().filter(|(it, _)| !it.has_left).map(|(it, _)| it.name.clone()).collect()
    }
}

/// Never returns.
pub async fn track(node: &Arc<Node>) {
    // Until then it may not know its name, or its cluster.
    _ = node.cluster.in_sync().wait_for(|is_in_sync| *is_in_sync).await;
    loop {
        tell_voters(node, false).await;
        sleep(INTERVAL).await;
    }
}

pub async fn leave(node: &Arc<Node>) {
    tell_voters(node, true).await;
}

async fn tell_voters(node: &Arc<Node>, has_left: bool) {
    let status = node.cluster.status();
    if !status.voters.contains(&status.name) {
        let lasts = node.config.serve_stale + MISSED_FOR;
        let presence = Presence { name: status.name, process: node.nonce, has_left, lasts };
        node.ask_each::<()>(&status.voters, Question::Presence(presence), ANSWER_LIMIT).await;
    }
}

impl Node {
    /// Every voter and read replica, with those that are expected and do not answer.
    pub async fn members(self: &Arc<Self>) -> Vec<bucketsync_cluster::Member> {
        let mut members = self.cluster.members().await;
        let voters = members.iter().filter(|it| it.voter && it.status.is_some()).map(|it| it.name.clone());
        let lists = self
            .ask_each::<Vec<String>>(&Vec::from_iter(voters), Question::ExpectedReplicas, ANSWER_LIMIT)
            .await;
        let mut missing: BTreeSet<_> = lists.into_iter().flatten().flatten().collect();
        missing.retain(|name| members.iter().all(|member| member.name != *name));
        members.extend(missing.into_iter().map(|name| bucketsync_cluster::Member {
            name,
            voter: false,
            status: None,
            lag: None,
        }));
        members
    }
}
