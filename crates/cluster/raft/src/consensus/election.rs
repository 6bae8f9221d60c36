//! A voter's part in replacing its leader. Raft's own timer knows only of heartbeats, so it is off, and the voter stands
//! when `election_timeout` says so. None of this bears on safety.

use std::convert::Infallible;
use std::time::Duration;

use bucketsync_recovery::State;
use tokio::time::{Instant, sleep};

use crate::consensus::election_timeout::{DOUBT, Since, wait};
use crate::consensus::voter::Voter;
use crate::peer::{Peers, Reply, Request, TrafficClass};
use crate::tasks::Tasks;

const CHECK: Duration = Duration::from_millis(25);
/// A term whose leader has lasted this long has not failed.
const LASTING: Duration = Duration::from_secs(2);

/// Calls `caught_up` once the voter may stand.
pub async fn take_part(voter: &Voter, peers: &Peers, tasks: &Tasks, caught_up: impl FnOnce()) -> Infallible {
    let stand = async {
        voter.caught_up().await;
        caught_up();
        // Nobody competes with a coordinator, so it need not wait.
        while voter.is_founding() {
            let _ = voter.raft().trigger().elect(true).await;
            sleep(CHECK).await;
        }
        stand_when_leaderless(voter, peers, tasks).await
    };
    tokio::select! {
        biased;
        never = check_on_leader(voter, peers) => never,
        never = stand => never,
    }
}

/// Asks a leader whose heartbeats have paused whether it still leads. A process that has died refuses at once, and the
/// call to one that is late waits for as long as the connection lasts.
async fn check_on_leader(voter: &Voter, peers: &Peers) -> Infallible {
    loop {
        let word = voter.word().filter(|word| !word.is_disproved && word.term >= voter.term());
        let age = word.as_ref().map_or(Duration::ZERO, |word| peers.liveness().awake_since(word.at));
        let Some(word) = word.filter(|_| age >= DOUBT) else {
            sleep(DOUBT - age).await;
            continue;
        };
        let question = peers.call(&word.leader, TrafficClass::Control, Request::Report { caller: None });
        let later_word = async {
            while voter.word().is_some_and(|latest| latest.at == word.at) {
                sleep(CHECK).await;
            }
        };
        tokio::select! {
            biased;
            answer = question => match answer {
                Ok(Reply::Report { report, .. })
                    if matches!(report.state, State::Voting { is_leader: true, is_connected: true, .. })
                        && report.lineage == *voter.lineage() => sleep(DOUBT).await,
                _ => voter.disprove(&word),
            },
            () = later_word => {}
        }
    }
}

async fn stand_when_leaderless(voter: &Voter, peers: &Peers, tasks: &Tasks) -> Infallible {
    let liveness = peers.liveness();
    let draw = |since| {
        // The punctual voters are the ones that will elect.
        let others = voter.other_voters();
        let range = wait(since, others.iter().map(|name| liveness.lateness(name)).min().unwrap_or_default());
        (Instant::now(), range.start + (range.end - range.start) * (tasks.random() % 1000) as u32 / 1000)
    };
    let (mut vote, mut voted_at, mut led) = (voter.vote(), Instant::now(), false);
    let mut lasting_term = vote.leader_id.term;
    let mut timer = Some(draw(Since::Vote { failed_terms: 0 }));
    loop {
        let leads = voter.is_leader();
        if leads && !led {
            voter.note_election();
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
            if voted_at.elapsed() >= LASTING {
                lasting_term = vote.leader_id.term;
            }
            // Nothing can be amiss until the leader's word is in doubt.
            let age = voter.word().filter(|_| !leads).map_or(Duration::ZERO, |word| word.at.elapsed());
            sleep(DOUBT.saturating_sub(age).max(CHECK)).await;
            continue;
        }
        let (since, time) = *timer.get_or_insert_with(|| draw(Since::Loss));
        let left = time.saturating_sub(liveness.awake_since(since));
        if left.is_zero() {
            voter.end_lease().await;
            let _ = voter.raft().trigger().elect(true).await;
            timer = Some(draw(Since::PreVote));
        } else {
            sleep(left.min(CHECK)).await;
        }
    }
}
