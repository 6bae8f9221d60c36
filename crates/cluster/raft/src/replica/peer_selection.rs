//! Where a read replica gets its copy and its feed. These are the decisions alone: `replica` acts on them.

use std::collections::BTreeSet;

use bucketsync_recovery::State;
use xxhash_rust::xxh3::xxh3_64;

use crate::copying::MAX_COPIES;
use crate::feeding::feeder::FAN_OUT;
use crate::membership::survey::Answers;

/// Another node, as a survey shows it.
#[derive(Clone, Debug, Default)]
pub struct Peer<'a> {
    pub name: &'a str,
    pub is_leader: bool,
    /// It is fed, but out of sync, as when its disk hangs.
    pub is_stalled: bool,
    /// The nodes through which it is fed. `None` if it has only a copy that is still arriving.
    pub path: Option<&'a [String]>,
    /// The entries in its log.
    pub log: std::ops::Range<u64>,
    /// How many others it feeds, and how many it sends copies to.
    pub feeds: usize,
    pub copies: usize,
}

/// The nodes of that incarnation that could be of use to the replica `own`.
pub fn peers<'a>(own: &str, answers: &'a Answers, incarnation: u64) -> Vec<Peer<'a>> {
    let others = |names: &[String]| names.iter().filter(|name| *name != own).count();
    let mut peers = Vec::new();
    for (name, report) in answers.survey.reports.iter().filter(|(_, it)| it.process != answers.own.process) {
        let details = &answers.details[name];
        let path = details.path.as_deref().filter(|_| report.lineage.incarnation() == Some(incarnation));
        if path.map_or(details.relays == Some(incarnation), |path| others(path) == path.len()) {
            peers.push(Peer {
                name,
                is_leader: matches!(report.state, State::Voting { is_leader: true, .. }),
                is_stalled: path.is_some() && !details.is_in_sync,
                path,
                log: details.first..report.last.map_or(0, |last| last.index + 1),
                feeds: others(&details.downstream),
                copies: others(&details.receivers),
            });
        }
    }
    peers
}

/// An order of each replica's own. It lasts, so a copy that a restart has cut goes on from the same peer.
fn preference(own: &str, peer: &Peer) -> u64 {
    xxh3_64(format!("{own} {}", peer.name).as_bytes())
}

/// The nodes with room to send a copy, best first. The leader is spared while any other has the data, unless those are
/// stalled or `shunned`.
pub fn sources<'a>(
    own: &str,
    peers: &[Peer<'a>],
    trusts_relays: bool,
    shunned: &BTreeSet<String>,
) -> Vec<Peer<'a>> {
    let is_doubtful = |peer: &Peer| peer.is_stalled || shunned.contains(peer.name);
    let spares_leader = peers.iter().any(|peer| peer.path.is_some() && !peer.is_leader && !is_doubtful(peer));
    let has_sound_peer = peers.iter().any(|peer| peer.path.is_some() && !is_doubtful(peer));
    let is_fit = |peer: &&Peer| {
        peer.copies < MAX_COPIES
            && !(peer.is_leader && spares_leader)
            && !(has_sound_peer && is_doubtful(peer))
            && (trusts_relays || peer.path.is_some())
    };
    let mut sources: Vec<_> = peers.iter().filter(is_fit).cloned().collect();
    sources.sort_by_key(|peer| {
        (peer.is_stalled, shunned.contains(peer.name), peer.path.is_none(), preference(own, peer))
    });
    sources
}

impl Peer<'_> {
    fn is_fed_through(&self, names: &BTreeSet<String>) -> bool {
        names.contains(self.name) || self.path.into_iter().flatten().any(|name| names.contains(name))
    }

    /// Whether it can take one more replica at no cost to the leader, and with none of the `late` feeders above it.
    pub fn is_good_feeder(&self, late: &BTreeSet<String>) -> bool {
        self.feeds < FAN_OUT && !self.is_leader && !self.is_fed_through(late)
    }
}

/// The nodes whose logs have the entry `next`, best first: with room, not the leader, not late, and near a voter.
pub fn feeders<'a>(own: &str, peers: &[Peer<'a>], next: u64, late: &BTreeSet<String>) -> Vec<Peer<'a>> {
    let can_feed = |peer: &&Peer| peer.path.is_some() && peer.log.start <= next;
    let mut feeders: Vec<_> = peers.iter().filter(can_feed).cloned().collect();
    feeders.sort_by_key(|peer| {
        let depth = peer.path.map(<[_]>::len);
        (peer.feeds >= FAN_OUT, peer.is_leader, peer.is_fed_through(late), depth, preference(own, peer))
    });
    feeders
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole(name: &str) -> Peer<'_> {
        Peer { name, path: Some(&[]), log: 10..20, ..Peer::default() }
    }

    fn names(peers: Vec<Peer>) -> String {
        peers.iter().map(|peer| peer.name).collect()
    }

    #[test]
    fn a_copy_comes_from_a_node_with_room_and_from_the_leader_only_if_no_other_has_the_data() {
        let sources = |own, peers, trusts_relays| sources(own, peers, trusts_relays, &BTreeSet::new());
        let leader = Peer { is_leader: true, ..whole("l") };
        let (busy, relay) = (Peer { copies: MAX_COPIES, ..whole("b") }, Peer { path: None, ..whole("r") });
        let all = [relay.clone(), leader.clone(), busy, whole("w")];
        assert_eq!(names(sources("me", &all, true)), "wr");
        assert_eq!(names(sources("me", &all, false)), "w");
        assert_eq!(names(sources("me", &all[..3], false)), "");
        let two = [relay, leader];
        assert_eq!(names(sources("me", &two, true)), "lr");
    }

    #[test]
    fn a_peer_that_is_stalled_or_has_failed_is_the_last_resort() {
        let all =
            [Peer { is_stalled: true, ..whole("s") }, whole("f"), Peer { is_leader: true, ..whole("l") }];
        let shunned = ["f".to_owned()].into();
        assert_eq!(names(sources("me", &all, true, &shunned)), "l");
        assert_eq!(names(sources("me", &all[..2], true, &shunned)), "fs");
    }

    #[test]
    fn a_feed_avoids_full_nodes_the_leader_and_all_below_a_late_feeder() {
        let paths = [["s".to_owned()], ["f".to_owned()]];
        let all = [
            Peer { feeds: FAN_OUT, ..whole("f") },
            Peer { is_leader: true, ..whole("l") },
            whole("s"),
            Peer { path: Some(&paths[0]), ..whole("t") },
            Peer { path: Some(&paths[1]), ..whole("g") },
            Peer { log: 16..20, ..whole("x") },
            Peer { path: None, ..whole("r") },
        ];
        let late = ["s".to_owned()].into();
        assert_eq!(names(feeders("me", &all, 15, &late)), "gstlf");
        assert_eq!(all[..5].iter().filter(|peer| peer.is_good_feeder(&late)).count(), 1);
    }
}
