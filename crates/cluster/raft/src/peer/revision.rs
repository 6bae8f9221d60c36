//! The one gate between releases. New code reads what older code stored and sent, and never writes for an older peer.
//!
//! A release may share a cluster with [an earlier one](OLDEST_PEER), while the cluster is upgraded node by node:
//!
//! - A node gives no copy of its files to an older peer, and feeds none. Only Raft sends entries to one.
//! - A leader writes for the machine only once most voters run its revision. Until then it hands over if it can.
//! - Its first entry is then a [gate](crate::packed::Data::Gate), which an older node cannot take. So an older voter lacks every
//!   later entry, and Raft cannot elect it once the gate is committed. That holds whatever is done to the other voters.
//! - A node that has passed a gate refuses every call of an older peer, and says why.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use super::message::Request;
use crate::leases::Leases;
use crate::packed::Data;
use crate::types::{LogEntry, Payload};

/// Rises with each release. It is 0 up to release 0.3, 1 for 0.4.0, 2 for 0.4.1, 3 for 0.5.0 and 4 for 0.5.1.
pub const REVISION: u32 = 4;

/// Releases 0.4.1 and 0.5.0 may share a cluster with this one. Raise it when the upgrade from one of them is no longer tested.
pub const OLDEST_PEER: u32 = 2;

// A node with an empty disk could otherwise pass the gate by way of the archive.
const _: () =
    assert!(bucketsync_archive::FORMAT == REVISION - 1, "raise the archive's format with the revision");

/// For how long a peer's revision is remembered. A running node calls each voter several times a second.
const MEMORY: Duration = Duration::from_secs(15);

/// The revision of a caller that names none. Calls have named theirs since revision 3.
pub const fn unnamed() -> u32 {
    2
}

/// The highest revision that a gate among these entries asks for.
pub fn gate_in(entries: &[LogEntry]) -> Option<u32> {
    let gate = |entry: &LogEntry| match entry.payload {
        Payload::Normal(Data::Gate(revision)) => Some(revision),
        _ => None,
    };
    entries.iter().filter_map(gate).max()
}

/// This node's revision, and those of its peers.
pub struct Revisions {
    own: u32,
    oldest_peer: u32,
    /// The lowest that may take part in the cluster. Each gate raises it.
    least: AtomicU32,
    heard: Leases<u32>,
    /// The same by IP address, for callers that do not know their names yet.
    nameless: Leases<u32>,
}

impl Revisions {
    pub fn new(own: u32, oldest_peer: u32) -> Self {
        Self {
            own,
            oldest_peer,
            least: oldest_peer.into(),
            heard: Leases::default(),
            nameless: Leases::default(),
        }
    }

    pub fn own(&self) -> u32 {
        self.own
    }

    pub fn note_peer(&self, name: &str, revision: u32) {
        self.heard.renew(name, revision, MEMORY);
    }

    /// A node with no `--advertise` learns its name from the first answer that it gets, and an outdated node gets none.
    pub fn note_nameless(&self, ip: IpAddr, revision: u32) {
        if revision < self.least.load(Relaxed) {
            self.nameless.renew(&ip.to_string(), revision, MEMORY);
        }
    }

    /// The IP addresses from which outdated nodes with no name have lately called.
    pub fn nameless_outdated_peers(&self) -> BTreeSet<String> {
        self.nameless.current().into_keys().collect()
    }

    pub fn note_gate(&self, revision: u32) {
        self.least.fetch_max(revision, Relaxed);
    }

    /// The peers that have lately been heard to run this node's revision, or a later one.
    pub fn upgraded_peers(&self) -> BTreeSet<String> {
        self.peers(|revision| revision >= self.own)
    }

    /// The peers that have lately been heard to run a revision below this one.
    pub fn peers_before(&self, revision: u32) -> BTreeSet<String> {
        self.peers(|theirs| theirs < revision)
    }

    /// The peers that have lately been heard to run a revision that can take no part in the cluster.
    pub fn outdated_peers(&self) -> BTreeSet<String> {
        self.peers_before(self.least.load(Relaxed))
    }

    fn peers(&self, is_wanted: impl Fn(u32) -> bool) -> BTreeSet<String> {
        self.heard.current().into_iter().filter(|&(_, it)| is_wanted(it)).map(|(name, _)| name).collect()
    }

    /// Fails if the peer that has reported this revision can take no part in the cluster.
    pub fn check_peer(&self, name: &str, revision: u32) -> Result<(), String> {
        if revision < self.oldest_peer {
            Err(format!(
                "{name} runs a release that is too old to share a cluster with this one; stop every node, and then start \
                 each with the new program"
            ))
        } else if revision < self.least.load(Relaxed) {
            Err(format!("{name} runs an older release than the cluster; upgrade it"))
        } else {
            Ok(())
        }
    }

    /// Fails if a caller with this revision gets no answer to this request. The caller shows the reason to its operator.
    pub fn check_call(&self, revision: u32, request: &Request) -> Result<(), String> {
        if revision < self.least.load(Relaxed) || revision < self.own && request.asks_for_data() {
            return Err("it runs a later release, for which this node is too old; upgrade this node".into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn this_release_meets_0_4_1_and_nothing_older() {
        let crate::Tuning { revision, oldest_peer, .. } = Default::default();
        let revisions = Revisions::new(revision, oldest_peer);
        assert_eq!([1, 2, 3].map(|it| revisions.check_peer("peer", it).is_ok()), [false, true, true]);
    }

    #[test]
    fn the_previous_release_gets_no_data_and_after_a_gate_no_answer() {
        let revisions = Revisions::new(5, 4);
        let report = Request::Report { caller: None };
        let copy = Request::StartCopy { caller: "peer".into(), with_voter_part: false };
        let answered = |request| [3, 4, 5, 6].map(|it| revisions.check_call(it, request).is_ok());
        assert_eq!(answered(&report), [false, true, true, true]);
        assert_eq!(answered(&copy), [false, false, true, true]);
        assert!(revisions.check_peer("peer", 3).unwrap_err().contains("stop every node"));
        assert_eq!(revisions.check_peer("peer", 4), Ok(()));
        revisions.note_gate(5);
        revisions.note_gate(4);
        assert_eq!(answered(&report), [false, false, true, true]);
        assert!(revisions.check_peer("peer", 4).unwrap_err().ends_with("upgrade it"));
    }
}
