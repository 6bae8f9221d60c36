//! Which releases may run in one cluster: this one, and the one before it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_transport::CallError;

use super::message::{Call, Request};
use crate::Machine;
use crate::host::Workers;
use crate::leases::Leases;
use crate::packed::{Data, Packed};
use crate::types::{LogEntry, Payload};

/// Rises with each release. It is 0 for release 0.3, and 1 for 0.4.0.
pub const REVISION: u32 = 2;

/// For how long the verdict on a process is remembered.
pub const VERDICT_LIFETIME: Duration = Duration::from_secs(3600);

/// For how long a voter that is away is taken to run the release that it last did.
const MEMORY: Duration = Duration::from_secs(24 * 3600);

/// The nodes that ran an earlier release when they last answered, with its revision.
#[derive(Default)]
pub struct EarlierNodes(Leases<u32>);

impl EarlierNodes {
    pub fn note(&self, name: &str, revision: u32) {
        match revision < REVISION {
            true => self.0.renew(name, revision, MEMORY),
            false => _ = self.0.remove(name),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.current().is_empty()
    }

    /// Picks one with a revision below `least` from a survey's answers. A silent read replica does not count, since it may have gone for good.
    pub fn find(
        &self,
        least: u32,
        answers: BTreeMap<String, Option<u32>>,
        voters: &BTreeSet<String>,
    ) -> Option<String> {
        let known = self.0.current();
        let is_earlier = |(name, revision): &(String, Option<u32>)| {
            revision
                .or(known.get(name).copied().filter(|_| voters.contains(name)))
                .is_some_and(|it| it < least)
        };
        answers.into_iter().find(is_earlier).map(|(name, _)| name)
    }
}

/// Undoes [`Machine::pack`] for a peer of release 0.3. So the log need not wait for the end of an upgrade, or know when
/// that is.
pub struct Unpacker {
    pub machine: Arc<dyn Machine>,
    pub workers: Arc<dyn Workers>,
}

impl Unpacker {
    pub async fn unpack(&self, mut entries: Vec<LogEntry>) -> io::Result<Vec<LogEntry>> {
        let machine = self.machine.clone();
        let unpack = move || {
            for entry in &mut entries {
                if let Payload::Normal(Data::Loaded { shared, .. }) = &mut entry.payload
                    && let Some(plain) = machine.unpack(&shared.unpack()?)?
                {
                    *shared = Packed::new(&plain)?;
                }
            }
            Ok(entries)
        };
        self.workers.run(unpack).await
    }
}

/// Releases up to 0.3 all leave out their revision. Of those, only 0.3 knows this request, which changes nothing.
pub fn probe() -> Request {
    Request::Replicas { forget: Vec::new() }
}

pub fn fails_probe(error: &CallError) -> bool {
    matches!(error, CallError::Failed(why) if is_unknown_request(why))
}

/// Goes by the words with which every release answers a request that it does not know.
pub fn is_unknown_request(why: &str) -> bool {
    why.contains("it cannot read the request")
}

/// Only a node with a history makes these calls, and since release 0.3 it names that history.
pub fn is_from_too_old_a_release(call: &Call) -> bool {
    call.history.is_none()
        && matches!(call.request, Request::Raft(_) | Request::Pull(_) | Request::ReadPoint { .. })
}

pub fn too_old(name: &str) -> String {
    format!("{name} runs a release before 0.3, which cannot share a cluster with this one; upgrade it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_names_no_history_is_of_too_old_a_release() {
        let is_too_old = |request, history: Option<u64>| {
            let call = serde_json::json!({"to": "voter", "request": request, "history": history});
            is_from_too_old_a_release(&serde_json::from_value(call).unwrap())
        };
        let read_point = serde_json::json!({"ReadPoint": {"caller": "replica"}});
        let probe = serde_json::json!(probe());
        assert!(is_too_old(&read_point, None));
        assert!(!is_too_old(&read_point, Some(1)) && !is_too_old(&probe, None));
    }

    #[test]
    fn a_voter_that_is_away_counts_as_the_release_that_it_last_ran() {
        let (nodes, voters) = (EarlierNodes::default(), BTreeSet::from(["voter".to_owned()]));
        let find =
            |name: &str, answer| nodes.find(REVISION, [(name.to_owned(), answer)].into(), &voters).is_some();
        assert!(!find("voter", None));
        nodes.note("voter", 0);
        nodes.note("replica", 0);
        assert_eq!(
            [find("voter", None), find("replica", None), find("replica", Some(0))],
            [true, false, true]
        );
        nodes.note("voter", REVISION);
        assert!(!find("voter", None));
    }
}
