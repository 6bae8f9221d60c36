//! Tells a read replica that has failed from one that has left. Nobody can ask one that is cut off, and it may serve on.
//!
//! Each replica keeps telling every voter to expect it, and takes that back when it is stopped in good order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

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
    /// By its own clock. A voter that was paused has an older word than the others, though it may have got it later.
    said_at: SystemTime,
    has_left: bool,
    lasts: Duration,
}

impl Presence {
    /// A goodbye outlasts the words before it, on whichever voter they are.
    fn kept_for(&self) -> Duration {
        if self.has_left { 2 * self.lasts } else { self.lasts }
    }
}

/// The replicas whose latest word to any voter is not a goodbye.
fn expected(mut words: Vec<Presence>) -> impl Iterator<Item = String> {
    let gone = Vec::from_iter(words.iter().filter(|it| it.has_left).map(|it| it.process));
    words.sort_by_key(|it| it.said_at);
    let latest = BTreeMap::from_iter(words.into_iter().map(|it| (it.name, it.process)));
    latest.into_iter().filter_map(move |(name, process)| (!gone.contains(&process)).then_some(name))
}

/// On a voter: each replica's last word, and when it came.
#[derive(Default)]
pub struct ExpectedReplicas(Mutex<BTreeMap<String, (Presence, Instant)>>);

impl ExpectedReplicas {
    pub fn note(&self, new: Presence) {
        let mut all = self.0.lock();
        // Its goodbye may overtake an earlier word, and its name may change.
        if !all.values().any(|(old, _)| old.process == new.process && old.has_left) {
            all.retain(|_, (old, at)| old.process != new.process && at.elapsed() < old.kept_for());
            all.insert(new.name.clone(), (new, Instant::now()));
        }
    }

    /// A replica that has become one of the `voters` is known from the log.
    pub fn last_words(&self, voters: &[String]) -> Vec<Presence> {
        let mut all = self.0.lock();
        all.retain(|name, (presence, at)| !voters.contains(name) && at.elapsed() < presence.kept_for());
        all.values().map(|(it, _)| it.clone()).collect()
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
        let presence =
            Presence { name: status.name, process: node.nonce, said_at: SystemTime::now(), has_left, lasts };
        node.ask_each::<()>(&status.voters, Question::Presence(presence), ANSWER_LIMIT).await;
    }
}

impl Node {
    /// Every voter and read replica, with those that are expected and do not answer.
    pub async fn members(self: &Arc<Self>) -> Vec<bucketsync_cluster::Member> {
        let mut members = self.cluster.members().await;
        let voters = members.iter().filter(|it| it.voter && it.status.is_some()).map(|it| it.name.clone());
        let lists = self
            .ask_each::<Vec<Presence>>(&Vec::from_iter(voters), Question::ExpectedReplicas, ANSWER_LIMIT)
            .await;
        let mut missing = Vec::from_iter(expected(lists.into_iter().flatten().flatten().collect()));
        missing.retain(|name| members.iter().all(|member| member.name != *name));
        members.extend(missing.into_iter().map(|name| bucketsync_cluster::Member {
            name,
            voter: false,
            status: None,
            lag: None,
            is_outdated: false,
        }));
        members
    }
}
