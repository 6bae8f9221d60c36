//! Turns one period's [`Measurements`] after another into steady readings. Each meter must be read once a period.

use std::time::Duration;

use super::controller::Measurements;

/// Peers' loads are up to this many periods old.
const REPORT_PERIODS: usize = 5;
/// A node learns how old its data is about once a second, so it goes by the least age in this many periods.
const STALENESS_PERIODS: usize = 12;
const USUAL_STALENESS: Duration = Duration::from_millis(400);

/// Where the last second's time went.
pub struct Usage {
    /// The share of the node's cores that serving threads asked for.
    pub serving: f64,
    /// The same for the log, ingest and the store.
    pub other: f64,
    /// The share of the cores that was not spare, whoever used it.
    pub taken: f64,
    /// The time of live updates for crowds, over the process's CPU time. That leaves out the kernel's work on packets, which
    /// is taken to be theirs in the same proportion.
    pub crowds: f64,
    /// The share of downloads' time that was spent waiting for the disk.
    pub blocked: f64,
    /// Small live updates a second, for each core.
    pub update_rate: f64,
}

#[derive(Default)]
pub struct UsageMeter {
    time: Recent,
    serving: Recent,
    other: Recent,
    spare: Recent,
    own: Recent,
    crowds: Recent,
    downloads_in_steps: Recent,
    downloads_runnable: Recent,
    small_updates: Recent,
}

impl UsageMeter {
    pub fn read(&mut self, now: &Measurements) -> Usage {
        let add = |sum: &mut Recent, time: Duration| sum.add(time.as_secs_f64(), now.elapsed);
        let core_time = add(&mut self.time, now.elapsed) * now.cores as f64;
        assert!(core_time > 0.0, "a node has a core, and a period takes time");
        let in_steps = add(&mut self.downloads_in_steps, now.time_in_steps);
        let runnable = add(&mut self.downloads_runnable, now.demand.downloads);
        Usage {
            serving: add(&mut self.serving, now.demand.runtime + now.demand.downloads) / core_time,
            other: add(&mut self.other, now.demand.other) / core_time,
            taken: 1.0
                - add(&mut self.spare, now.elapsed.mul_f64(now.cpu.spare * now.cores as f64)) / core_time,
            crowds: add(&mut self.crowds, now.time_for_crowds)
                / add(&mut self.own, now.cpu.own).max(core_time / 10.0),
            // A few slow reads on a quiet node say nothing.
            blocked: (in_steps - runnable).max(0.0) / in_steps.max(core_time / 4.0),
            update_rate: self.small_updates.add(now.small_updates as f64, now.elapsed) / core_time,
        }
    }
}

/// The tablets that wait for a handshake or a session.
#[derive(Clone, Copy)]
pub struct TabletQueue {
    /// How long a new tablet would wait, by Little's law.
    pub wait: Duration,
    /// The least that this has been since peers made their reports.
    pub lasting_wait: Duration,
    seconds_per_opening: f64,
    /// Applicants that do not count: those that have a thread, and as many as the handshakes that came since the peers'
    /// reports. Such a surge has probably reached the peers too.
    uncounted: usize,
    lasting_handshakes: usize,
}

impl TabletQueue {
    /// How many applicants the node can have, if a new tablet is to wait no longer than this. Waiting handshakes take their
    /// places: a node that went on opening sessions beside them would become too slow even to refer.
    pub fn most_applicants(&self, wait: Duration) -> usize {
        let places = (wait.as_secs_f64() / self.seconds_per_opening) as usize;
        self.uncounted.saturating_add(places).saturating_sub(self.lasting_handshakes)
    }
}

#[derive(Default)]
pub struct WaitMeter {
    /// Both only of periods throughout which tablets were waiting.
    busy_time: Recent,
    opened: Recent,
    was_busy: bool,
    waits: Window<Duration, REPORT_PERIODS>,
    handshakes: Window<usize, REPORT_PERIODS>,
}

impl WaitMeter {
    pub fn read(&mut self, now: &Measurements, is_referring: bool) -> TabletQueue {
        let waiting = now.applicants + now.handshakes_waiting;
        // A node that refers tablets may have handshakes waiting and nothing to open, which says nothing of its speed.
        let is_busy = if is_referring { now.applicants > 0 } else { waiting > 0 };
        if std::mem::replace(&mut self.was_busy, is_busy) && is_busy {
            self.busy_time.add(now.elapsed.as_secs_f64(), now.elapsed);
            self.opened.add(now.tablets.sessions as f64, now.elapsed);
        }
        let seconds_per_opening = self.busy_time.0 / self.opened.0.max(1.0);
        // Those that have a thread are not waiting for one.
        let wait = Duration::from_secs_f64(waiting.saturating_sub(now.cores) as f64 * seconds_per_opening);
        let lasting_handshakes = self.handshakes.least_with(now.handshakes_waiting);
        TabletQueue {
            wait,
            lasting_wait: self.waits.least_with(wait),
            seconds_per_opening,
            uncounted: now.cores + now.handshakes_waiting - lasting_handshakes,
            lasting_handshakes,
        }
    }
}

#[derive(Default)]
pub struct LatenessMeter(Window<Duration, STALENESS_PERIODS>);

impl LatenessMeter {
    /// How much older than usual the node's data is.
    pub fn read(&mut self, now: &Measurements) -> Duration {
        self.0.least_with(now.staleness).saturating_sub(USUAL_STALENESS)
    }
}

/// A sum that forgets the past, with a time constant of a second.
#[derive(Clone, Copy, Default)]
struct Recent(f64);

impl Recent {
    fn add(&mut self, amount: f64, elapsed: Duration) -> f64 {
        self.0 = self.0 * (-elapsed.as_secs_f64()).exp() + amount;
        self.0
    }
}

/// A figure's values in the last periods.
struct Window<T, const PERIODS: usize>([T; PERIODS]);

impl<T: Copy + Default, const PERIODS: usize> Default for Window<T, PERIODS> {
    fn default() -> Self {
        Self([T::default(); PERIODS])
    }
}

impl<T: Copy + Ord, const PERIODS: usize> Window<T, PERIODS> {
    fn least_with(&mut self, newest: T) -> T {
        self.0.rotate_left(1);
        self.0[PERIODS - 1] = newest;
        self.0.into_iter().fold(newest, T::min)
    }
}
