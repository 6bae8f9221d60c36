//! A cluster of controllers behind a balancer. Its queues fill and drain as fluids do.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::controller::{Controller, Decisions, Measurements, PERIOD, Resource, SHORT_CROWD_DELAY};
use super::load::{Counts, Load};
use super::spare_cpu::CpuUse;
use super::thread_times::Demand;

pub const CORES: usize = 2;
pub const TICK: f64 = PERIOD.as_millis() as f64 / 1000.0;
/// Tablets a second on a node of ordinary speed that has nothing else to do, at [`Costs::CONNECTING`].
pub const CAPACITY: f64 = CORES as f64 / (Costs::CONNECTING.handshake + Costs::CONNECTING.opening);

/// How often a connected tablet is woken each second, with a crowd and alone.
const CROWD_CHANGES: f64 = 0.32;
const OWN_CHANGES: f64 = 0.13;

/// How a node's `/probes/room` is heeded.
#[derive(Clone, Copy, Debug)]
pub enum Probing {
    Never,
    /// By many balancers, which learn of a change after 2.5 s on average.
    ByMany,
    /// By one, with HAProxy's defaults: every 2 s, with three failures to take it out and two successes to put it back.
    ByOne,
}

/// CPU seconds on a node of ordinary speed.
#[derive(Clone, Copy)]
pub struct Costs {
    pub handshake: f64,
    pub opening: f64,
    pub update: f64,
    /// For each second of the log.
    pub log: f64,
    /// By what share a node's speed varies from one period to the next.
    pub jitter: f64,
}

impl Costs {
    /// Tablets cost nothing once they are connected.
    pub const CONNECTING: Self =
        Self { handshake: 0.0006, opening: 0.0034, update: 0.0, log: 0.0, jitter: 0.0 };
    /// Fieldline on machines whose packets cost 100 µs each, fitted to a fleet's waves.
    pub const FIELDLINE: Self =
        Self { handshake: 0.0015, opening: 0.0027, update: 0.00015, log: 0.35, jitter: 0.3 };
}

/// Tablets that came to a node together.
#[derive(Clone, Copy)]
struct Cohort {
    count: f64,
    /// The second in which they first tried to connect, on average.
    due: f64,
}

#[derive(Default)]
pub struct Queue(VecDeque<Cohort>);

impl Queue {
    pub fn count(&self) -> f64 {
        self.0.iter().map(|cohort| cohort.count).sum()
    }

    fn push(&mut self, cohort: Cohort) {
        self.0.extend(Some(cohort).filter(|cohort| cohort.count > 1e-9));
    }

    fn take_first(&mut self, mut count: f64) -> Vec<Cohort> {
        let mut taken = Vec::new();
        while count > 1e-9
            && let Some(first) = self.0.front_mut()
        {
            let part = first.count.min(count);
            taken.push(Cohort { count: part, ..*first });
            (first.count, count) = (first.count - part, count - part);
            self.0.pop_front_if(|first| first.count <= 1e-9);
        }
        taken
    }
}

/// Takes a share out of each cohort.
fn split<'a>(cohorts: impl Iterator<Item = &'a mut Cohort>, share: f64) -> Vec<Cohort> {
    let take = |cohort: &mut Cohort| {
        let count = cohort.count * share;
        cohort.count -= count;
        Cohort { count, ..*cohort }
    };
    cohorts.map(take).collect()
}

pub struct Node {
    pub decisions: Decisions,
    pub costs: Costs,
    pub is_in_balancer: bool,
    pub probing: Probing,
    pub applicants: Queue,
    pub streams: f64,
    /// The oldest is what peers know.
    pub reports: VecDeque<Load>,
    controller: Controller,
    speed: f64,
    /// The share of its cores that ingest takes. Only the leader has any.
    ingest: f64,
    /// The share of the balancers that take it to have room.
    weight: f64,
    /// Probes in a row that disagreed with the weight.
    contrary_probes: u8,
    handshakes: Queue,
    now: f64,
    random: SmallRng,
}

/// What became of tablets in one period.
struct Departures {
    referred: Vec<Cohort>,
    opened: Vec<Cohort>,
}

impl Node {
    pub fn new(speed: f64, ingest: f64) -> Self {
        Self {
            decisions: Decisions::idle(CORES),
            costs: Costs::CONNECTING,
            is_in_balancer: true,
            probing: Probing::Never,
            applicants: Queue::default(),
            streams: 0.0,
            reports: [Load::default(); 4].into(),
            controller: Controller::default(),
            speed,
            ingest,
            weight: 1.0,
            contrary_probes: 0,
            handshakes: Queue::default(),
            now: 0.0,
            random: SmallRng::seed_from_u64(speed.to_bits()),
        }
    }

    /// Tablets a second, at [`Costs::CONNECTING`].
    pub fn capacity(&self) -> f64 {
        CAPACITY * self.speed * (1.0 - self.ingest)
    }

    /// Returns how many tablets it referred.
    pub fn tick(&mut self, arrivals: f64, peers: Vec<Load>) -> f64 {
        self.handshakes.push(Cohort { count: arrivals, due: self.now });
        self.serve(peers).referred.iter().map(|cohort| cohort.count).sum()
    }

    fn serve(&mut self, peers: Vec<Load>) -> Departures {
        let (Costs { handshake, opening, update, log, jitter }, decisions) = (self.costs, self.decisions);
        let speed = self.speed * (1.0 + jitter * self.random.random_range(-1.0..1.0));
        let all_cpu = (CORES as f64 * (1.0 - self.ingest) * speed - log).max(0.0) * TICK;
        // Changes that come while an update is held back share it.
        let changes = CROWD_CHANGES + OWN_CHANGES;
        let held = if decisions.crowd_delay > SHORT_CROWD_DELAY { changes } else { CROWD_CHANGES };
        let updates = changes / (1.0 + held * decisions.crowd_delay.as_secs_f64());
        let for_updates = (self.streams * updates * update * TICK).min(all_cpu * 0.9);
        let (cpu, applicants) = (all_cpu - for_updates, self.applicants.count());

        let for_openings = (applicants * opening).min(cpu / 2.0);
        let shaken = self.handshakes.count().min((cpu - for_openings) / handshake);
        let openings = (cpu - shaken * handshake) / opening;
        let places = match decisions.most_applicants {
            Some(0) => 0.0,
            Some(most) => (most as f64 - applicants + openings).max(0.0),
            None => shaken,
        };
        let mut asking = self.handshakes.take_first(shaken);
        let referred_share = (1.0 - places / shaken.max(1e-9)).max(0.0) * decisions.referred_share;
        let mut referred = split(asking.iter_mut(), referred_share);
        // Those that wait are considered every two seconds.
        referred.extend(split(self.applicants.0.iter_mut(), decisions.share_to_move * TICK / 2.0));
        let shed = self.streams.min(decisions.streams_to_shed as f64);
        referred.push(Cohort { count: shed, due: self.now });
        asking.into_iter().for_each(|cohort| self.applicants.push(cohort));
        let opened = self.applicants.take_first(openings);
        let count = |cohorts: &[Cohort]| cohorts.iter().map(|cohort| cohort.count).sum::<f64>();
        self.streams += count(&opened) - shed;

        let spent = (shaken * handshake + count(&opened) * opening + for_updates) / speed;
        let runtime = Duration::from_secs_f64(spent);
        let other = PERIOD.mul_f64(CORES as f64 * self.ingest + log / speed);
        self.decisions = self.controller.decide(&Measurements {
            elapsed: PERIOD,
            cores: CORES,
            handshakes_waiting: self.handshakes.count() as usize,
            applicants: self.applicants.count() as usize,
            tablets: Counts {
                arrivals: shaken.round() as u64,
                sessions: count(&opened).round() as u64,
                referrals: (count(&referred) + self.random.random::<f64>()) as u64,
            },
            streams: self.streams as usize,
            demand: Demand { runtime, other, ..Demand::default() },
            cpu: CpuUse { own: runtime + other, spare: 0.0 },
            time_for_crowds: Duration::from_secs_f64(for_updates * held / changes / speed),
            is_leader: self.ingest > 0.0,
            peers,
            ..Measurements::default()
        });
        self.reports.pop_front();
        self.reports.push_back(self.decisions.load);
        self.answer_probes();
        self.now += TICK;
        Departures { referred, opened }
    }

    fn answer_probes(&mut self) {
        let answer = if self.decisions.no_room.is_none() { 1.0 } else { 0.0 };
        // Each node is probed at a phase of its own.
        let is_due = (self.now + 100.0 * self.speed) % 2.0 < TICK;
        match self.probing {
            Probing::ByMany => self.weight += (answer - self.weight) * TICK / 2.5,
            Probing::ByOne if is_due => {
                self.contrary_probes = if answer == self.weight { 0 } else { self.contrary_probes + 1 };
                if f64::from(self.contrary_probes) == 3.0 - answer {
                    (self.weight, self.contrary_probes) = (answer, 0);
                }
            }
            _ => {}
        }
    }
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub referrals_each: f64,
    /// The part of those that was made while most nodes had a queue.
    pub futile_referrals_each: f64,
    pub seconds: f64,
    /// The time that the longest queue would have taken.
    pub longest_wait: Duration,
    /// Seconds from a tablet's first attempt until its session.
    pub p99: f64,
    /// Of live updates, the share that was held back for over 300 ms.
    pub held_share: f64,
    pub was_short_of: Option<Resource>,
}

/// A balancer spreads the tablets evenly, as they come at this rate and as they come back from a referral.
pub fn wave(nodes: &mut [Node], tablets: f64, per_second: f64) -> Outcome {
    let (mut outcome, mut to_come, mut returning, mut waits) = (Outcome::default(), tablets, vec![], vec![]);
    let (mut connected, mut held) = (0.0, 0.0);
    while nodes.iter().map(|node| node.streams).sum::<f64>() < tablets * 0.999 {
        let (now, new) = (outcome.seconds, to_come.min(per_second * TICK));
        let coming = [Cohort { count: new, due: now }, merge(&std::mem::take(&mut returning))];
        let weight = |node: &Node| if node.is_in_balancer { node.weight } else { 0.0 };
        let all_weight: f64 = nodes.iter().map(weight).sum();
        assert!(all_weight > 0.0, "the balancer has no node left");
        let loads: Vec<_> = nodes.iter().map(|node| node.reports[0]).collect();
        for (index, node) in nodes.iter_mut().enumerate() {
            for cohort in coming {
                node.handshakes.push(Cohort { count: cohort.count * weight(node) / all_weight, ..cohort });
            }
            let Departures { referred, opened } = node.serve([&loads[..index], &loads[index + 1..]].concat());
            returning.extend(referred);
            waits.extend(opened.iter().map(|cohort| (now - cohort.due, cohort.count)));
            let work =
                node.handshakes.count() * node.costs.handshake + node.applicants.count() * node.costs.opening;
            outcome.longest_wait =
                outcome.longest_wait.max(Duration::from_secs_f64(work / node.speed / CORES as f64));
            connected += node.streams;
            held += if node.decisions.crowd_delay.as_millis() > 300 { node.streams } else { 0.0 };
            outcome.was_short_of = outcome.was_short_of.or(node.decisions.short_of);
        }
        to_come -= new;
        let referred = merge(&returning).count / tablets;
        outcome.referrals_each += referred;
        if 2 * nodes.iter().filter(|node| node.applicants.count() > 0.0).count() > nodes.len() {
            outcome.futile_referrals_each += referred;
        }
        outcome.seconds += TICK;
        assert!(outcome.seconds < 1000.0, "the wave never ends: {outcome:?}");
    }
    waits.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut slower = 0.0;
    let is_p99 = |(_, count): &&(f64, f64)| {
        slower += count;
        slower >= tablets / 100.0
    };
    Outcome {
        held_share: held / connected,
        p99: waits.iter().find(is_p99).map_or(0.0, |(wait, _)| *wait),
        ..outcome
    }
}

fn merge(cohorts: &[Cohort]) -> Cohort {
    let count: f64 = cohorts.iter().map(|cohort| cohort.count).sum();
    let due = cohorts.iter().map(|cohort| cohort.count * cohort.due).sum::<f64>() / count.max(1e-9);
    Cohort { count, due }
}
