//! The last calls of a read replica that has deleted its data. They take its name off the lists that an erasure goes by.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_transport::Endpoint;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Error;
use crate::log::Log;
use crate::peer::revision::Revisions;
use crate::peer::{Peers, RecordedReplicas, Request, TrafficClass};

const LIMIT: Duration = Duration::from_secs(10);
const LEARNER_LIMIT: Duration = Duration::from_secs(3);
const RETRY_GAP: Duration = Duration::from_millis(250);

/// It has connections of its own. The node's tasks must have ended first, since each of their reports lists the name again.
pub struct SignOff(Peers);

impl SignOff {
    pub fn new(endpoint: Option<Endpoint>, log: Arc<Log>, revisions: Arc<Revisions>) -> Self {
        let endpoint =
            endpoint.map(|it| Endpoint { spawn: Arc::new(|_, task| drop(tokio::spawn(task))), ..it });
        let detector = endpoint.as_ref().map(|it| it.detector.clone()).unwrap_or_default();
        Self(Peers::new(endpoint, detector, log, revisions))
    }

    /// Returns once every voter has forgotten the name, and the leader has taken it off the source's record. A learner that does not
    /// answer keeps the name, which an operator has to forget if that learner ever votes.
    pub async fn send(
        &self,
        name: String,
        voters: &BTreeSet<String>,
        learners: &BTreeSet<String>,
    ) -> Result<(), Error> {
        let forget = || Request::Replicas { forget: vec![name.clone()], record: None };
        let calls = learners.iter().map(|it| self.0.call(it, TrafficClass::Ask, forget()));
        tokio::join!(timeout(LEARNER_LIMIT, join_all(calls)), self.tell_voters(&name, voters)).1
    }

    async fn tell_voters(&self, name: &str, voters: &BTreeSet<String>) -> Result<(), Error> {
        let request =
            || Request::Replicas { forget: vec![name.to_owned()], record: Some(RecordedReplicas::List) };
        let (deadline, mut failure) = (Instant::now() + LIMIT, Error::unavailable("a voter did not answer"));
        loop {
            let calls = voters.iter().map(|voter| self.0.call(voter, TrafficClass::Ask, request()));
            let Ok(replies) = timeout_at(deadline, join_all(calls)).await else { return Err(failure) };
            let is_recorded = replies.iter().any(Result::is_ok);
            // A follower forgets the name before it says that it does not lead.
            failure = match replies
                .into_iter()
                .filter_map(Result::err)
                .find(|it| !matches!(it, Error::NotLeader))
            {
                Some(error) => error,
                None if is_recorded => return Ok(()),
                None => Error::unavailable("there is no leader"),
            };
            if Instant::now() >= deadline {
                return Err(failure);
            }
            sleep(RETRY_GAP).await;
        }
    }
}
