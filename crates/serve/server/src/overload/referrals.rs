//! Decides which tablets would be better off on another node.
//!
//! A node's probe can steer tablets away for nothing, if the balancer heeds it. A referral costs a handshake here and a token
//! from the app's backend. So a node refers freely only to peers that have room. Between nodes that are all past their
//! capacity, referrals are rationed, and the slowest nodes get the ration.
//!
//! A tablet that has just lost a stream costs little more to serve than to refer. So it is referred only to room.
//!
//! Room is of use only where the balancer sends tablets, which it may not do to every node.

use std::time::Duration;

use super::load::Load;

/// About what it costs a tablet to fetch a token and connect again.
pub const REFERRAL_COST: Duration = Duration::from_millis(150);
/// With this many peers, all of the leader's tablets are few enough to refer even when every node is busy.
pub const MANY_PEERS: usize = 12;
/// A node whose tablets wait this long is past its capacity.
pub const OVERLOADED_WAIT: Duration = Duration::from_secs(1);
/// Those that wait already are referred only for a gain of this much.
const WORTH_MOVING: Duration = Duration::from_secs(1);
/// A node that was slower than its peers keeps its queue short for this long after it last filled.
const SLOWER_FOR: Duration = Duration::from_secs(2);
/// A leader's need for its cores lasts this long. It falls as soon as its tablets have gone, and a balancer is slow to react.
const NEEDY_FOR: Duration = Duration::from_secs(30);

/// The cluster's referrals for each session, past which they are for nodes that are [`MOST_TOLERANCE`] times as slow.
const RATION: f64 = 0.04;
const MOST_TOLERANCE: f64 = 4.0;
/// How slowly a node forgets its peers' longest wait, while its own queue lasts.
const WORST_WAIT_MEMORY: Duration = Duration::from_secs(60);

/// This share is referred even if no tablet has been seen to reach the nodes with room. If these do, more follow.
const SCOUTS: f64 = 0.04;
/// A node fails its probe once this share of tablets reaches quicker peers. So the balancer is always left the quicker half.
const STEERING_SHARE: f64 = 0.45;
/// A nearly full node refers if this share of tablets finds a place, whatever the wait there. It would soon refuse them, which
/// only adds to that wait.
const BETTER_THAN_REFUSAL: f64 = 0.1;

/// Why a balancer should send new tablets to other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoom {
    #[error("This node leads, and needs its cores for that")]
    Leading,
    #[error("This node is nearly full")]
    NearlyFull,
    #[error("Tablets wait longer on this node than on most others")]
    Slower,
}

pub struct Situation<'a> {
    pub elapsed: Duration,
    /// This node's, as it will report it unless it closes or opens.
    pub load: Load,
    /// The least wait since peers made their reports. A herd would otherwise seem to have come to each node alone.
    pub lasting_wait: Duration,
    pub is_nearly_full: bool,
    pub is_booked_up: bool,
    pub is_leader: bool,
    pub needs_cores: bool,
    pub peers: &'a [Load],
}

pub struct Verdict {
    /// Whether new tablets are better off elsewhere whatever the wait.
    pub is_closed: bool,
    /// Otherwise they are if they would wait longer than this.
    pub fair_wait: Option<Duration>,
    /// Of the new tablets that would be better off elsewhere, the share to refer.
    pub share: f64,
    pub includes_reconnects: bool,
    /// The share of the tablets that are waiting which should move.
    pub share_to_move: f64,
    pub no_room: Option<NoRoom>,
}

#[derive(Default)]
pub struct Referrals {
    /// For how much longer the node counts as slower than its peers, and as a leader that needs its cores.
    slower_for: Duration,
    needy_for: Duration,
    /// The longest typical wait of its peers since its own queue formed.
    peers_worst_wait: Duration,
    are_on: bool,
}

impl Referrals {
    /// Whether the last verdict was to refer new tablets, or some of them.
    pub fn are_on(&self) -> bool {
        self.are_on
    }

    /// Whether its peers are past their capacity, or have been since its own queue formed.
    pub fn are_rationed(&self) -> bool {
        self.peers_worst_wait >= OVERLOADED_WAIT
    }

    pub fn decide(&mut self, now: &Situation) -> Verdict {
        let peers_wait = typical_wait(now.peers);
        let slack = self.slack(now, peers_wait.unwrap_or_default());
        let fair_wait = peers_wait.map(|wait| wait + REFERRAL_COST + slack);
        self.slower_for = match fair_wait {
            // Once its queue is cut to a fair length, a slow node no longer looks slow. But its queue stays near that length.
            Some(fair)
                if now.lasting_wait > fair || now.load.wait > fair / 2 && !self.slower_for.is_zero() =>
            {
                SLOWER_FOR
            }
            _ => self.slower_for.saturating_sub(now.elapsed),
        };
        self.needy_for = if now.needs_cores { NEEDY_FOR } else { self.needy_for.saturating_sub(now.elapsed) };

        let may_pass_on =
            peers_wait.is_some_and(|wait| wait < REFERRAL_COST || now.peers.len() >= MANY_PEERS);
        let leaves_tablets_to_peers = now.is_leader && !self.needy_for.is_zero() && may_pass_on;
        let peers_have_places = now.share_that_waits_under(Duration::MAX) >= BETTER_THAN_REFUSAL;
        let avoids_refusals = now.is_nearly_full && peers_have_places;
        let is_closed =
            leaves_tablets_to_peers || avoids_refusals || now.is_nearly_full && peers_wait.is_some();
        let is_slower =
            now.share_that_waits_under(now.lasting_wait.saturating_sub(REFERRAL_COST)) >= STEERING_SHARE;

        // All are referred once a third find room, which costs three referrals each.
        let chance_of_room = now.share_that_waits_under(2 * peers_wait.unwrap_or_default() + REFERRAL_COST);
        let proven_share = (3.0 * chance_of_room).min(1.0);
        let worth_moving =
            peers_wait.map_or(Duration::MAX, |wait| wait + REFERRAL_COST + slack.max(WORTH_MOVING));
        let excess = now.lasting_wait.saturating_sub(worth_moving);
        let fair_wait = fair_wait.filter(|_| !self.slower_for.is_zero());
        self.are_on = is_closed || fair_wait.is_some();
        Verdict {
            is_closed,
            fair_wait,
            share: if avoids_refusals { 1.0 } else { (SCOUTS + proven_share).min(1.0) },
            includes_reconnects: is_closed || peers_wait.is_some_and(|wait| wait < OVERLOADED_WAIT),
            share_to_move: proven_share * excess.div_duration_f64(now.lasting_wait.max(WORTH_MOVING)),
            no_room: match () {
                () if leaves_tablets_to_peers => Some(NoRoom::Leading),
                () if (now.is_nearly_full || now.is_booked_up) && peers_have_places => {
                    Some(NoRoom::NearlyFull)
                }
                () => is_slower.then_some(NoRoom::Slower),
            },
        }
    }

    /// How much longer than on its peers a tablet may wait here.
    ///
    /// It goes by the peers' worst wait, and not their present one. At the end of a herd they are idle, but a node that is a
    /// little slower has then only a little left, beside what its tablets have waited already.
    fn slack(&mut self, now: &Situation, peers_wait: Duration) -> Duration {
        let kept = (-now.elapsed.div_duration_f64(WORST_WAIT_MEMORY)).exp();
        let has_queue = now.load.wait > REFERRAL_COST;
        self.peers_worst_wait =
            peers_wait.max(self.peers_worst_wait.mul_f64(if has_queue { kept } else { 0.0 }));
        // Short waits differ twofold by chance.
        let past_capacity = self.peers_worst_wait.saturating_sub(OVERLOADED_WAIT);
        self.peers_worst_wait.min(OVERLOADED_WAIT) + past_capacity.mul_f64(now.tolerance() - 1.0)
    }
}

impl Situation<'_> {
    fn total(&self, count: fn(&Load) -> f32) -> f64 {
        self.peers.iter().chain([&self.load]).map(count).sum::<f32>().into()
    }

    /// How many times as slow as its peers a node must be to refer, when they are past their capacity too. It is near 1 until
    /// most of the ration is spent.
    fn tolerance(&self) -> f64 {
        let spent = self.total(|load| load.referrals) / (RATION * self.total(|load| load.sessions) + 1.0);
        1.0 + (MOST_TOLERANCE - 1.0) * spent.min(1.0).powi(4)
    }

    /// The share of the cluster's recent arrivals that went to open peers whose wait is now under this.
    fn share_that_waits_under(&self, wait: Duration) -> f64 {
        let quick = self.peers.iter().filter(|peer| !peer.is_closed && peer.wait < wait);
        f64::from(quick.map(|peer| peer.arrivals).sum::<f32>()) / self.total(|load| load.arrivals).max(1.0)
    }
}

/// The median among the peers that take tablets. None unless they are at least half, since a balancer may pick any node.
fn typical_wait(peers: &[Load]) -> Option<Duration> {
    let mut waits: Vec<_> = peers.iter().filter(|peer| !peer.is_closed).map(|peer| peer.wait).collect();
    waits.sort_unstable();
    waits.get(waits.len() / 2).copied().filter(|_| 2 * waits.len() >= peers.len())
}
