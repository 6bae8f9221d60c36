//! Where a read replica gets its copy and its feed. These are the decisions alone: `replica` acts on them.

use std::collections::BTreeSet;

use bucketsync_recovery::{Report, State};
use xxhash_rust::xxh3::xxh3_64;

use crate::Zone;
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
    /// Its own files are still arriving.
    pub is_filling: bool,
    /// The nodes through which it is fed.
    pub path: &'a [String],
    /// It is in another region.
    pub is_far: bool,
    /// The replica through which its feed enters this node's region, unless the feed begins there.
    pub gateway: Option<&'a str>,
    /// The entries in its log.
    pub log: std::ops::Range<u64>,
    /// How many others it feeds, and how many it sends copies to.
    pub feeds: usize,
    pub copies: usize,
}

/// The nodes of that incarnation that could be of use to the replica `own`.
pub fn peers<'a>(own: &str, zone: Option<&Zone>, answers: &'a Answers, incarnation: u64) -> Vec<Peer<'a>> {
    let is_far = |name: &String| is_far(zone, answers, name);
    let others = |names: &[String]| names.iter().filter(|name| *name != own).count();
    let mut peers = Vec::new();
    for (name, report) in answers.survey.reports.iter().filter(|(_, it)| it.process != answers.own.process) {
        let details = &answers.details[name];
        let path = details.path.as_deref().filter(|_| report.lineage.incarnation() == Some(incarnation));
        if let Some(path) = path.filter(|path| others(path) == path.len()) {
            let mut steps = [name].into_iter().chain(path).zip(path);
            peers.push(Peer {
                name,
                is_leader: matches!(report.state, State::Voting { is_leader: true, .. }),
                is_stalled: !details.is_in_sync,
                is_filling: details.is_filling,
                path,
                is_far: is_far(name),
                gateway: steps.find(|(_, feeder)| is_far(feeder)).map(|(fed, _)| fed.as_str()),
                log: details.first..report.last.map_or(0, |last| last.index + 1),
                feeds: others(&details.downstream),
                copies: others(&details.receivers),
            });
        }
    }
    peers
}

pub fn is_far(zone: Option<&Zone>, answers: &Answers, name: &str) -> bool {
    Zone::are_far(zone, answers.details.get(name).and_then(|details| details.zone.as_ref()))
}

/// A replica of this region that is starting too, and whose turn to fetch a copy from afar comes first.
pub fn forerunner<'a>(own: &str, zone: Option<&Zone>, answers: &'a Answers) -> Option<&'a String> {
    let has_begun = |name| answers.details.values().any(|details| details.receivers.contains(name));
    let is_starting = |(name, report): &(&String, &Report)| {
        matches!(report.state, State::Recovering { .. } | State::Preparing(None))
            && report.process != answers.own.process
            && !is_far(zone, answers, name)
    };
    let mut starting = answers.survey.reports.iter().filter(is_starting).map(|(name, _)| name);
    starting.find(|name| name.as_str() < own || has_begun(*name))
}

/// An order of each replica's own. It lasts, so a copy that a restart has cut goes on from the same peer.
fn preference(own: &str, peer: &Peer) -> u64 {
    xxh3_64(format!("{own} {}", peer.name).as_bytes())
}

/// The nodes with room to send a copy, best first. The leader is spared while any other has the data, unless those are
/// stalled or `shunned`. So are all nodes of other regions.
pub fn sources<'a>(own: &str, peers: &[Peer<'a>], shunned: &BTreeSet<String>) -> Vec<Peer<'a>> {
    let is_doubtful = |peer: &Peer| peer.is_stalled || shunned.contains(peer.name);
    let has_near_peer = peers.iter().any(|peer| !peer.is_far && !is_doubtful(peer));
    let peers: Vec<_> = peers.iter().filter(|peer| !(peer.is_far && has_near_peer)).cloned().collect();
    let spares_leader = peers.iter().any(|peer| !peer.is_filling && !peer.is_leader && !is_doubtful(peer));
    let has_sound_peer = peers.iter().any(|peer| !peer.is_filling && !is_doubtful(peer));
    let is_fit = |peer: &&Peer| {
        peer.copies < MAX_COPIES
            && !(peer.is_leader && spares_leader)
            && !(has_sound_peer && is_doubtful(peer))
    };
    let mut sources: Vec<_> = peers.iter().filter(is_fit).cloned().collect();
    sources.sort_by_key(|peer| {
        (peer.is_stalled, shunned.contains(peer.name), peer.is_filling, preference(own, peer))
    });
    sources
}

impl Peer<'_> {
    fn is_fed_through(&self, names: &BTreeSet<String>) -> bool {
        names.contains(self.name) || self.path.iter().any(|name| names.contains(name))
    }

    /// Whether it can take one more replica at no cost to the leader, and with none of the `late` feeders above it.
    pub fn is_good_feeder(&self, late: &BTreeSet<String>) -> bool {
        self.feeds < FAN_OUT && !self.is_leader && !self.is_fed_through(late)
    }

    /// Whether the replica `own`, which is fed from afar, should move to it. Of two gateways the first by name stays, so
    /// they never move to each other.
    pub fn saves_a_crossing(&self, own: &str, late: &BTreeSet<String>) -> bool {
        !self.is_far
            && !self.is_stalled
            && self.feeds < FAN_OUT
            && !self.is_fed_through(late)
            && self.gateway < Some(own)
    }
}

/// The nodes whose logs have the entry `next`, best first: in this region, with room, not the leader, not late, and near a voter.
pub fn feeders<'a>(own: &str, peers: &[Peer<'a>], next: u64, late: &BTreeSet<String>) -> Vec<Peer<'a>> {
    let can_feed = |peer: &&Peer| peer.log.start <= next;
    let mut feeders: Vec<_> = peers.iter().filter(can_feed).cloned().collect();
    feeders.sort_by_key(|peer| {
        let depth = peer.path.len();
        (
            peer.is_far,
            peer.feeds >= FAN_OUT,
            peer.is_leader,
            peer.is_fed_through(late),
            depth,
            preference(own, peer),
        )
    });
    feeders
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole(name: &str) -> Peer<'_> {
        Peer { name, log: 10..20, ..Peer::default() }
    }

    fn names(peers: Vec<Peer>) -> String {
        peers.iter().map(|peer| peer.name).collect()
    }

    #[test]
    fn a_copy_comes_from_a_node_with_room_and_from_the_leader_only_if_no_other_has_the_data() {
        let sources = |own, peers| sources(own, peers, &BTreeSet::new());
        let leader = Peer { is_leader: true, ..whole("l") };
        let (busy, filling) =
            (Peer { copies: MAX_COPIES, ..whole("b") }, Peer { is_filling: true, ..whole("r") });
        let all = [filling.clone(), leader.clone(), busy, whole("w")];
        assert_eq!(names(sources("me", &all)), "wr");
        assert_eq!(names(sources("me", &all[..3])), "r");
        let two = [filling, leader];
        assert_eq!(names(sources("me", &two)), "lr");
    }

    #[test]
    fn a_whole_peer_comes_before_one_that_is_still_filling() {
        let all = [Peer { is_filling: true, ..whole("r") }, whole("w")];
        assert_eq!(names(sources("me", &all, &BTreeSet::new())), "wr");
    }

    #[test]
    fn a_peer_that_is_stalled_or_has_failed_is_the_last_resort() {
        let all =
            [Peer { is_stalled: true, ..whole("s") }, whole("f"), Peer { is_leader: true, ..whole("l") }];
        let shunned = ["f".to_owned()].into();
        assert_eq!(names(sources("me", &all, &shunned)), "l");
        assert_eq!(names(sources("me", &all[..2], &shunned)), "fs");
    }

    #[test]
    fn nothing_crosses_between_regions_that_is_to_be_had_in_this_one() {
        let (far, none) = (Peer { is_far: true, ..whole("f") }, BTreeSet::new());
        let gateway = Peer { is_filling: true, gateway: Some("g"), ..whole("g") };
        let beside = |near| [far.clone(), near];
        assert_eq!(names(sources("me", &beside(gateway.clone()), &none)), "g");
        assert_eq!(names(sources("me", &beside(Peer { copies: MAX_COPIES, ..whole("b") }), &none)), "");
        assert_eq!(names(sources("me", &beside(Peer { is_stalled: true, ..whole("s") }), &none)), "f");
        assert_eq!(names(feeders("me", &beside(Peer { is_leader: true, ..whole("l") }), 15, &none)), "lf");
        assert_eq!(["a", "z"].map(|own| gateway.saves_a_crossing(own, &none)), [false, true]);
    }

    #[test]
    fn a_feed_avoids_full_nodes_the_leader_and_all_below_a_late_feeder() {
        let paths = [["s".to_owned()], ["f".to_owned()]];
        let all = [
            Peer { feeds: FAN_OUT, ..whole("f") },
            Peer { is_leader: true, ..whole("l") },
            whole("s"),
            Peer { path: &paths[0], ..whole("t") },
            Peer { path: &paths[1], ..whole("g") },
            Peer { log: 16..20, ..whole("x") },
        ];
        let late = ["s".to_owned()].into();
        assert_eq!(names(feeders("me", &all, 15, &late)), "gstlf");
        assert_eq!(all[..5].iter().filter(|peer| peer.is_good_feeder(&late)).count(), 1);
    }
}
