//! Keeps a node finishing tablets at its best rate, however many come.
//!
//! Past its capacity a node does each piece of work once, and lets the rest wait where waiting is cheap. It never answers
//! lateness with more work, such as a refusal or a referral to a node that is as late.
//!
//! | Work | Waits in | Ordered by |
//! | --- | --- | --- |
//! | Handshakes and live updates | The [`Gate`] | A fair share for each class of work |
//! | Openings and downloads | [`CatchUps`](crate::downloads::catch_up::CatchUps) | The same |
//!
//! Ten times a second this module measures the node, and carries out what the [`Controller`] decides.

mod bandwidth;
mod controller;
mod fair_queue;
mod gate;
mod load;
mod meters;
pub mod priority;
mod recency;
mod referrals;
#[cfg(test)]
mod simulation;
mod spare_cpu;
mod stage;
#[cfg(test)]
mod tests;
mod thread_times;
mod ticket;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bucketsync_wire::StreamRequest;
use parking_lot::{Mutex, RwLock};

use self::controller::{Controller, Measurements, PERIOD};
pub use self::controller::{Decisions, RESERVE_THREADS, Resource};
use self::fair_queue::FairQueue;
pub use self::gate::Gate;
use self::load::Counts;
pub use self::load::Load;
use self::recency::RecentCheckpoints;
use self::spare_cpu::{CpuUse, SpareCpu};
use self::stage::Openings;
pub use self::stage::{Stage, StageQueue};
use self::thread_times::{Demand, ThreadTimes};
pub use self::ticket::{Rest, Resting, Ticket, Woken};
use crate::downloads::catch_up;
use crate::pump::Pump;
use crate::registry::End;
use crate::server::Shared;

/// With fewer, a worker would sleep while the next task is being woken. With more, the fair order would count for less.
const TURNS_PER_CORE: usize = 4;

pub struct Overload {
    pub gate: Arc<Gate<Pump>>,
    decisions: RwLock<Decisions>,
    openings: Mutex<Openings>,
    recent: RwLock<RecentCheckpoints>,
}

impl Overload {
    pub fn new(cores: usize) -> Self {
        Self {
            gate: Gate::new(TURNS_PER_CORE * cores),
            decisions: Decisions::idle(cores).into(),
            openings: Mutex::default(),
            recent: RwLock::default(),
        }
    }

    pub fn stage_of_opening(&self, request: &StreamRequest) -> Stage {
        self.openings.lock().stage(request)
    }

    /// About when the tablet last had a stream, if it has only just lost one.
    pub fn last_served(&self, request: &StreamRequest) -> Option<Instant> {
        self.recent.read().last_served(&request.buckets)
    }

    pub fn decisions(&self) -> Decisions {
        *self.decisions.read()
    }
}

/// The counters whose growth over a period is measured.
struct Totals {
    at: Instant,
    downloads: catch_up::Totals,
    tablets: Counts,
    small_updates: u64,
    time_for_crowds: Duration,
}

impl Totals {
    fn read(shared: &Shared) -> Self {
        Self {
            at: Instant::now(),
            downloads: shared.catch_ups.totals(),
            small_updates: shared.overload.gate.small_updates(),
            time_for_crowds: shared.overload.gate.time_for_crowds(),
            tablets: Counts {
                arrivals: shared.metrics.streams_asked.load(Relaxed),
                sessions: shared.metrics.streams_started.load(Relaxed),
                referrals: shared.referrals.made(),
            },
        }
    }
}

/// Never returns.
pub async fn control(shared: &Shared) {
    // A thread takes its name only once it runs.
    tokio::time::sleep(PERIOD).await;
    let (mut controller, mut threads) = (Controller::default(), ThreadTimes::default());
    let (mut before, mut spare_cpu) = (Totals::read(shared), SpareCpu::default());
    loop {
        tokio::time::sleep(PERIOD).await;
        let now = Totals::read(shared);
        let decisions = controller.decide(&measure(shared, &before, &now, threads.take(), &mut spare_cpu));
        let published = shared.hub.store().published();
        shared.overload.recent.write().note(now.at, published);
        before = now;

        *shared.overload.decisions.write() = decisions;
        shared.catch_ups.limit(decisions.download_threads, decisions.download_bytes_per_second);
        if decisions.puts_off_merges {
            shared.hub.store().give_way();
        }
        shared.overload.gate.set_lap(decisions.lap);
        // A crowd's wait for its lap is part of its hold.
        shared.overload.gate.delay_crowds(decisions.crowd_delay.saturating_sub(decisions.lap));
        bucketsync_pressure::set(decisions.pressure);
        shared.backend.set_busy(decisions.saves_packets);
        shared.backend.report_load(shared.readiness().is_ok().then_some(decisions.load));
        shared.registry.dismiss_some(decisions.streams_to_shed, End::Referred);
    }
}

fn measure(
    shared: &Shared,
    before: &Totals,
    now: &Totals,
    demand: Demand,
    spare_cpu: &mut SpareCpu,
) -> Measurements {
    let cores = shared.limits.catch_up_threads.max(1);
    let gate = &shared.overload.gate;
    Measurements {
        elapsed: (now.at - before.at).max(PERIOD),
        cores,
        handshakes_waiting: gate.handshakes_waiting(),
        update_wait: gate.longest_update_wait(),
        small_updates: now.small_updates - before.small_updates,
        time_for_crowds: now.time_for_crowds - before.time_for_crowds,
        applicants: shared.metrics.applicants.get(),
        tablets: Counts {
            arrivals: now.tablets.arrivals - before.tablets.arrivals,
            sessions: now.tablets.sessions - before.tablets.sessions,
            referrals: now.tablets.referrals - before.tablets.referrals,
        },
        steps_waiting: shared.catch_ups.waiting(),
        streams: shared.metrics.streams.get(),
        nearly_out_of: shared.nearly_out_of(),
        is_booked_up: shared.places.is_nearly_full_with(gate.handshakes_waiting()),
        demand,
        // A quiet node is spared the reading.
        cpu: if demand == Demand::default() {
            CpuUse { own: Duration::ZERO, spare: 1.0 }
        } else {
            spare_cpu.take(cores)
        },
        time_in_steps: now.downloads.time_in_steps - before.downloads.time_in_steps,
        download_bytes: now.downloads.bytes - before.downloads.bytes,
        link_delay: shared.backend.link_delay(),
        staleness: shared.backend.staleness(),
        is_leader: shared.backend.is_leader(),
        peers: shared.backend.peer_loads(),
    }
}
