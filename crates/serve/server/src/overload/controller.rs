//! Decides how a node shares what it has, from nothing but what it measures. It does no I/O and reads no clock.
//!
//! | It measures | It decides |
//! | --- | --- |
//! | How long a new tablet would wait, here and on each peer | Whether to refer tablets |
//! | Time on a processor, waiting for one, and waiting for the disk | The threads for downloads, and the pace of live updates |
//! | Queueing delay on the way to its peers | A limit on downloads' bytes |
//! | How late the log is | A slower pace, and fewer enrolments |

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::bandwidth::{Bandwidth, Carried};
use super::load::{Counts, Load};
use super::meters::{LatenessMeter, TabletQueue, Usage, UsageMeter, WaitMeter};
use super::referrals::{MANY_PEERS, NoRoom, OVERLOADED_WAIT, REFERRAL_COST, Referrals, Situation};
use super::spare_cpu::CpuUse;
use super::thread_times::Demand;

/// How often the controller runs.
pub const PERIOD: Duration = Duration::from_millis(100);

/// A stock client spends about a millisecond on each line, and gains nothing from more updates than this allows. A busy
/// source's checkpoints are 24 ms apart, so none of them waits.
pub const LEAST_GAP: Duration = Duration::from_millis(15);
/// While the node is short of CPU or bandwidth.
const BUSY_GAP: Duration = Duration::from_millis(120);
/// For how long a busy node parks its half of a handshake. It halves what the packets cost.
const BUSY_WRITE_DELAY: Duration = Duration::from_millis(25);
/// A busy node's lap, for each small update a second and core. Fieldline's 1,500 make it 150 ms.
const LAP_PER_UPDATE: Duration = Duration::from_micros(100);
/// Laps and the log's delays grow from their least to their most, as the share of the cores in use passes through this range.
const PRESSING_USAGE: Range<f64> = 0.65..0.85;
const LONGEST_LAP: Duration = Duration::from_millis(150);
/// The most that a crowd's updates are held back as a rule, and if they are much of what keeps a node past its capacity.
/// Commits then take under 0.5 s and 2 s.
pub const SHORT_CROWD_DELAY: Duration = Duration::from_millis(200);
const MOST_CROWD_DELAY: Duration = Duration::from_millis(1500);
/// The most grows from the one to the other as those updates' share of the process's time passes through this range.
const COSTLY_CROWDS: Range<f64> = 0.04..0.10;
/// A log that is this late has lost that bound anyway.
const FAR_BEHIND: Duration = Duration::from_secs(2);
/// While live updates wait this long for their turn, downloads give up half of their threads.
const LATE_UPDATE: Duration = Duration::from_millis(150);

/// A leader whose other work asks for this share of its cores leaves tablets to its peers.
const LEADER_SHARE: f64 = 0.5;
/// Of its open streams, a late leader refers this share each second.
const SHED_PER_SECOND: f64 = 0.1;

/// The most threads that wait for the disk beside those that compute. Three reads at once reach a default cloud volume's
/// limit.
pub const RESERVE_THREADS: usize = 6;

/// What a node is short of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Cpu,
    Disk,
    Link,
    Memory,
    Connections,
}

/// Counts and times are of one period.
#[derive(Clone, Debug, Default)]
pub struct Measurements {
    pub elapsed: Duration,
    pub cores: usize,
    pub handshakes_waiting: usize,
    /// Tablets that have asked, and have no session yet.
    pub applicants: usize,
    pub tablets: Counts,
    /// Steps of downloads that wait for a thread.
    pub steps_waiting: usize,
    /// For how long the oldest live update has been ready to go.
    pub update_wait: Duration,
    /// Those that were called for, and go to no crowd.
    pub small_updates: u64,
    /// The time that the other live updates took.
    pub time_for_crowds: Duration,
    pub streams: usize,
    /// A limit that few more streams would reach.
    pub nearly_out_of: Option<Resource>,
    /// Whether the handshakes that are waiting will take its last places.
    pub is_booked_up: bool,
    pub demand: Demand,
    pub cpu: CpuUse,
    /// The time that downloads' threads spent in steps, computing or waiting for the disk.
    pub time_in_steps: Duration,
    pub download_bytes: u64,
    /// The least queueing delay on the way to any peer.
    pub link_delay: Duration,
    /// How old the node's data may be.
    pub staleness: Duration,
    pub is_leader: bool,
    /// Of the other nodes that are ready.
    pub peers: Vec<Load>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Decisions {
    pub load: Load,
    /// While this many tablets wait for a session, `referred_share` of the new ones are referred.
    pub most_applicants: Option<usize>,
    pub referred_share: f64,
    /// Whether tablets that have just lost a stream are referred as new ones are.
    pub refers_reconnects: bool,
    /// The share of the tablets that are waiting which would be better off elsewhere.
    pub share_to_move: f64,
    /// Present while a balancer should send new tablets elsewhere.
    pub no_room: Option<NoRoom>,
    /// Whether handshakes that have had to wait are dropped, since even referring them would make the whole cluster late.
    pub drops_handshakes: bool,
    /// How many open streams to refer in this period.
    pub streams_to_shed: usize,
    /// The least time between two live updates of one tablet.
    pub live_gap: Duration,
    /// How long a change that wakes many tablets is held back, so that later changes share its writes.
    pub crowd_delay: Duration,
    /// The least time from one lap of live updates to the next.
    pub lap: Duration,
    /// Our half of a handshake waits up to this long, to be [written with others](crate::connection::write_batch).
    pub write_delay: Duration,
    pub download_threads: usize,
    pub download_bytes_per_second: Option<f64>,
    /// Whether handshakes and read barriers wait to share their packets. No commit waits for that, so it begins early.
    pub saves_packets: bool,
    /// For [`bucketsync_pressure`].
    pub pressure: f64,
    /// Whether the node could spend several times the usual CPU on a download.
    pub has_headroom: bool,
    /// Whether work that can wait, and that adds to the log, should.
    pub is_pressed: bool,
    /// A large merge halves the rate at which a small node opens sessions, and takes a sixth of a small leader.
    pub puts_off_merges: bool,
    /// Present while the node is past its capacity.
    pub short_of: Option<Resource>,
}

impl Decisions {
    pub fn idle(cores: usize) -> Self {
        Controller::default().decide(&Measurements { elapsed: PERIOD, cores, ..Measurements::default() })
    }
}

#[derive(Default)]
pub struct Controller {
    bandwidth: Bandwidth,
    carried: Carried,
    usage: UsageMeter,
    waits: WaitMeter,
    lateness: LatenessMeter,
    /// For how long many steps of downloads have been waiting.
    backlog_age: Duration,
    load: Load,
    referrals: Referrals,
}

impl Controller {
    pub fn decide(&mut self, now: &Measurements) -> Decisions {
        let usage = self.usage.read(now);
        let queue = self.waits.read(now, self.referrals.are_on());
        let TabletQueue { wait, lasting_wait, .. } = queue;
        self.backlog_age =
            if now.steps_waiting > 4 * now.cores { self.backlog_age + now.elapsed } else { Duration::ZERO };
        let lateness = self.lateness.read(now);
        // Once work is late, idle cores prove nothing. A quota of half a core keeps the process from them, for example.
        let is_late = lasting_wait > REFERRAL_COST || now.update_wait > LATE_UPDATE || !lateness.is_zero();
        let in_use = (usage.serving + usage.other).min(if is_late { 1.0 } else { usage.taken });
        let (lacks_cpu, pressure) = (in_use > PRESSING_USAGE.end, ramp(in_use, PRESSING_USAGE));
        let sent = now.download_bytes as f64;
        let link_has_room = self.carried.is_far_above(now.elapsed, sent, now.link_delay);
        let link_delay = if lacks_cpu && link_has_room { Duration::ZERO } else { now.link_delay };
        let download_bytes_per_second = self.bandwidth.limit(now.elapsed, sent, link_delay);
        let fills_link = self.bandwidth.binds();
        let is_busy = lacks_cpu || fills_link;

        let (is_large, is_falling_behind) = (now.peers.len() >= MANY_PEERS, lacks_cpu && !lateness.is_zero());
        self.load.wait = wait;
        self.load.add(now.tablets, self.referrals.are_rationed(), now.elapsed);
        let referrals = self.referrals.decide(&Situation {
            elapsed: now.elapsed,
            load: self.load,
            lasting_wait,
            is_nearly_full: now.nearly_out_of.is_some(),
            is_booked_up: now.is_booked_up,
            // Where few nodes would share its tablets, it takes a late log to prove the need.
            needs_cores: now.is_leader && usage.other > LEADER_SHARE && (is_large || is_falling_behind),
            is_leader: now.is_leader,
            peers: &now.peers,
        });
        self.load.is_closed = referrals.is_closed;
        let sheds = referrals.no_room == Some(NoRoom::Leading) && is_falling_behind;

        let is_overloaded = lasting_wait.max(self.backlog_age).max(now.update_wait) > OVERLOADED_WAIT;
        let bottleneck = match () {
            () if fills_link => Some(Resource::Link),
            () if usage.blocked > 0.5 && usage.serving < 0.85 => Some(Resource::Disk),
            () => lacks_cpu.then_some(Resource::Cpu),
        };
        let threads = (now.cores as f64 / (1.0 - usage.blocked).max(0.01)).round() as usize;
        let threads = threads.clamp(now.cores, now.cores + RESERVE_THREADS);
        let crowds_cost = if fills_link { 1.0 } else { ramp(usage.crowds, COSTLY_CROWDS) };
        let crowd_delay =
            if is_busy { crowd_delay(lasting_wait, lateness, crowds_cost) } else { Duration::ZERO };
        Decisions {
            load: self.load,
            referred_share: referrals.share,
            most_applicants: if referrals.is_closed {
                Some(0)
            } else {
                referrals.fair_wait.map(|wait| queue.most_applicants(wait))
            },
            refers_reconnects: referrals.includes_reconnects,
            share_to_move: referrals.share_to_move,
            no_room: referrals.no_room,
            drops_handshakes: sheds && is_large,
            streams_to_shed: if sheds {
                (now.streams as f64 * referrals.share * SHED_PER_SECOND * now.elapsed.as_secs_f64()).round()
                    as usize
            } else {
                0
            },
            live_gap: if is_busy { BUSY_GAP } else { LEAST_GAP },
            crowd_delay,
            lap: lap(&usage, pressure),
            write_delay: if is_busy || pressure > 0.0 { BUSY_WRITE_DELAY } else { Duration::ZERO },
            download_threads: if now.update_wait > LATE_UPDATE { threads.div_ceil(2) } else { threads },
            download_bytes_per_second,
            saves_packets: pressure > 0.0,
            pressure,
            has_headroom: usage.serving + usage.other < 0.5 && wait < REFERRAL_COST,
            is_pressed: lacks_cpu || !lateness.is_zero() || wait > REFERRAL_COST,
            puts_off_merges: wait > REFERRAL_COST || now.is_leader && is_falling_behind,
            short_of: now.nearly_out_of.or(bottleneck.filter(|_| is_overloaded)),
        }
    }
}

/// Waiting saves CPU only if many updates gather meanwhile, and is worth the more, the less CPU is left. A crowd's updates
/// do not count, since they are a batch already. So a bystander beside a crowd does not wait.
fn lap(usage: &Usage, pressure: f64) -> Duration {
    LAP_PER_UPDATE.mul_f64(usage.update_rate * pressure).min(LONGEST_LAP)
}

/// From 0 at the start of the range to 1 at its end.
fn ramp(value: f64, Range { start, end }: Range<f64>) -> f64 {
    ((value - start) / (end - start)).clamp(0.0, 1.0)
}

/// Holding a crowd's update for h seconds saves a share 1 - 1 / (1 + rh) of a tablet's writes, where r is its crowds' changes
/// a second. So a short queue buys little with it, and neither does a node on which those writes are a small part of the work.
/// Only one that is at its capacity holds them for long, and in step with their `cost`, from 0 to 1.
///
/// A change that waited in the log has less time left to wait here. But far behind, it is writes that keep a node from
/// catching up, and a tablet gains nothing from several a second that are each seconds old.
fn crowd_delay(tablets_wait: Duration, lateness: Duration, cost: f64) -> Duration {
    if lateness > FAR_BEHIND {
        return FAR_BEHIND / 2;
    }
    let wanted =
        tablets_wait.min(SHORT_CROWD_DELAY) + 2 * tablets_wait.saturating_sub(OVERLOADED_WAIT * 2 / 3);
    wanted.min(
        SHORT_CROWD_DELAY + (MOST_CROWD_DELAY - SHORT_CROWD_DELAY).saturating_sub(lateness).mul_f64(cost),
    )
}
