//! A voter's part in replacing its leader. Raft's own timer knows only of heartbeats, so it is off, and the voter stands
//! when `election_timeout` says so. None of this bears on safety.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bucketsync_recovery::State;
use bucketsync_transport::failure_detector::SUSPICION;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Zone;
use crate::consensus::election_timeout::{FAR, Since, staggered, wait};
use crate::consensus::voter::Voter;
use crate::peer::{Peers, Reply, Request, TrafficClass};
use crate::tasks::Tasks;
use crate::types::id_of;

const CHECK: Duration = Duration::from_millis(25);
/// A term whose leader has lasted this long has not failed.
const LASTING: Duration = Duration::from_secs(2);
const ZONE_INTERVAL: Duration = Duration::from_secs(2);
/// Lets a voter in the last leader's region stand first, even from across an ocean. That is where the source is, and a new
/// leader makes a dozen round trips to the source.
const DEFERENCE: Duration = Duration::from_millis(400);

/// This voter's zone, and those of the others.
struct Zones<'a>(Option<&'a Zone>, Mutex<BTreeMap<String, Zone>>);

impl Zones<'_> {
    async fn learn(&self, voter: &Voter, peers: &Peers) -> Infallible {
        while self.0.is_some() {
            let others = voter.other_voters();
            self.1.lock().retain(|name, _| others.contains(name));
            for name in others {
                let reply = peers.call(&name, TrafficClass::Control, Request::Report { caller: None }).await;
                if let Ok(Reply::Report { details, .. }) = reply {
                    self.1.lock().extend(details.zone.map(|zone| (name, zone)));
                }
            }
            sleep(ZONE_INTERVAL).await;
        }
        std::future::pending().await
    }

    fn has_nearer_successor(&self, leader: &str) -> bool {
        let zones = self.1.lock();
        let is_near =
            |(name, zone): (&String, _)| name != leader && !Zone::are_far(Some(zone), zones.get(leader));
        Zone::are_far(self.0, zones.get(leader)) && zones.iter().any(is_near)
    }
}

/// Calls `caught_up` once the voter may stand.
pub async fn take_part(
    voter: &Voter,
    peers: &Peers,
    tasks: &Tasks,
    zone: Option<&Zone>,
    candidacy: &watch::Sender<bool>,
    caught_up: impl FnOnce(),
) -> Infallible {
    let zones = Zones(zone, Mutex::default());
    let stand = async {
        voter.caught_up().await;
        caught_up();
        // Nobody competes with a coordinator, so it need not wait.
        while voter.is_founding() {
            let _ = voter.raft().trigger().elect(true).await;
            sleep(CHECK).await;
        }
        stand_when_leaderless(voter, peers, tasks, &zones, candidacy).await
    };
    tokio::select! {
        biased;
        never = check_on_leader(voter, peers) => never,
        never = stand => never,
        never = zones.learn(voter, peers) => never,
        never = keep_far_links_open(voter, peers) => never,
    }
}

/// A new leader would otherwise spend four round trips on opening the connections that carry its log.
async fn keep_far_links_open(voter: &Voter, peers: &Peers) -> Infallible {
    loop {
        sleep(ZONE_INTERVAL).await;
        let far =
            voter.other_voters().into_iter().filter(|name| peers.detector().distance(name) >= Some(FAR));
        let call =
            async |name: String| peers.call(&name, TrafficClass::Log, Request::Report { caller: None }).await;
        futures::future::join_all(far.map(call)).await;
    }
}

/// Asks a leader whose heartbeats have paused whether it still leads. A process that has died refuses at once, and the
/// call to one that is late waits for as long as the connection lasts.
async fn check_on_leader(voter: &Voter, peers: &Peers) -> Infallible {
    let watch = voter.leader_watch();
    loop {
        let heartbeat = match watch.suspect(voter.term()) {
            Ok(heartbeat) => heartbeat,
            Err(wait) => {
                sleep(wait).await;
                continue;
            }
        };
        let question = peers.call(&heartbeat.leader, TrafficClass::Control, Request::Report { caller: None });
        let later_heartbeat = async {
            while watch.last_heartbeat_at() == Some(heartbeat.at) {
                sleep(CHECK).await;
            }
        };
        tokio::select! {
            biased;
            answer = question => match answer {
                Ok(Reply::Report { report, .. })
                    if matches!(report.state, State::Voting { is_leader: true, is_connected: true, .. })
                        && report.lineage == *voter.lineage() => sleep(SUSPICION).await,
                _ => watch.disprove(&heartbeat),
            },
            () = later_heartbeat => {}
        }
    }
}

async fn stand_when_leaderless(
    voter: &Voter,
    peers: &Peers,
    tasks: &Tasks,
    zones: &Zones<'_>,
    candidacy: &watch::Sender<bool>,
) -> Infallible {
    let detector = peers.detector();
    let draw = |since| {
        // The punctual voters are the ones that will elect.
        let others = voter.other_voters();
        let range = wait(since, others.iter().map(|name| detector.lateness(name)).min().unwrap_or_default());
        let distance = others.iter().filter_map(|name| detector.distance(name)).min().unwrap_or_default();
        // Rivals that have split a vote take turns however near they are, so that they do not split the next.
        let vote = voter.vote();
        let has_stood = !vote.committed && vote.leader_id.voted_for == id_of(voter.name());
        let distance =
            if has_stood && matches!(since, Since::Vote { .. }) { distance.max(FAR) } else { distance };
        let lost = voter.leader_watch().last_leader();
        let earlier = others.iter().filter(|&name| name < voter.name() && Some(name) != lost.as_ref());
        let range = staggered(range, since, distance, earlier.count() as u32);
        (Instant::now(), range.start + (range.end - range.start) * (tasks.random() % 1000) as u32 / 1000)
    };
    let (mut vote, mut voted_at, mut led) = (voter.vote(), Instant::now(), false);
    let mut lasting_term = vote.leader_id.term;
    let mut timer = Some(draw(Since::Vote { failed_terms: 0 }));
    loop {
        let leads = voter.is_leader();
        if leads && !led {
            voter.leader_watch().note_contact(Instant::now());
        }
        led = leads;
        voter.set_cut_off(leads && !voter.is_connected());
        // Only so that a leader whose handover has failed stands again.
        voter.raft().runtime_config().elect(leads);

        if vote != voter.vote() {
            (vote, voted_at) = (voter.vote(), Instant::now());
            let failed_terms = vote.leader_id.term.saturating_sub(lasting_term + 1);
            timer = Some(draw(Since::Vote { failed_terms: failed_terms.try_into().unwrap_or(u32::MAX) }));
        }
        if leads || voter.has_leader() {
            timer = None;
            let has_lasted = voted_at.elapsed() >= LASTING;
            if has_lasted {
                lasting_term = vote.leader_id.term;
            }
            if has_lasted || !leads {
                candidacy.send_if_modified(std::mem::take);
            }
            // Nothing can be amiss until the leader is suspected.
            let age = voter
                .leader_watch()
                .last_heartbeat_at()
                .filter(|_| !leads)
                .map_or(Duration::ZERO, |at| at.elapsed());
            sleep(SUSPICION.saturating_sub(age).max(CHECK)).await;
            continue;
        }
        let (since, time) = *timer.get_or_insert_with(|| {
            candidacy.send_replace(true);
            let (since, time) = draw(Since::Loss);
            let defers = voter.leader_watch().last_leader().is_some_and(|it| zones.has_nearer_successor(&it));
            (since, if defers { time + DEFERENCE } else { time })
        });
        let left = time.saturating_sub(detector.awake_since(since));
        if left.is_zero() {
            voter.end_lease().await;
            let _ = voter.raft().trigger().elect(true).await;
            timer = Some(draw(Since::PreVote));
        } else {
            sleep(left.min(CHECK)).await;
        }
    }
}
