//! Works out what each kind of work costs, from parts that each add one kind to the part before.

use super::events::Events;
use super::floors::Floors;
use super::threads::Cpu;
use crate::Latencies;
use crate::bench::{Figure, Phase, Report};

/// Their work comes in lumps, and does not depend on tablets, so it is left out wherever one part is taken from another.
const UPKEEP: [&str; 3] = ["flush", "compact", "merge"];
const CATCH_UP: &str = "catch-up";
/// Threads that take fewer cores than this get no figure of their own.
const NOTABLE_CORES: f64 = 0.005;

/// What the nodes spent on one part.
pub struct Spent {
    pub seconds: f64,
    pub changes: u64,
    pub events: Option<Events>,
    pub replica: Cpu,
    /// Absent if it died.
    pub leader: Option<Cpu>,
}

impl Spent {
    /// The cores of the replica's catch-up threads, and of its others.
    fn serving_cores(&self) -> [f64; 2] {
        let of = |catch_up| self.replica.of(|name| !UPKEEP.contains(&name) && (name == CATCH_UP) == catch_up);
        [true, false].map(|catch_up| of(catch_up) / self.seconds)
    }
}

#[derive(Default)]
pub struct Costs {
    pub floors: Option<Floors>,
    pub changes: Option<Spent>,
    pub wave: Option<Spent>,
    /// The mean share of tablets that were connected meanwhile.
    pub connected_in_wave: f64,
    pub live: Option<Spent>,
    pub herd: Option<Spent>,
    pub reconnect: Option<Spent>,
    pub compaction: Option<Report>,
}

#[derive(Default)]
struct List(Vec<Figure>);

impl List {
    fn add(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>, floor: impl Into<Option<f64>>) {
        let value = value.into().filter(|value| value.is_finite());
        self.0.extend(value.map(|value| Figure { name: name.into(), value, floor: floor.into() }));
    }
}

impl Costs {
    /// The most telling come last.
    pub fn figures(&self, report: &Report) -> Vec<Figure> {
        let mut list = List::default();
        self.by_thread(&mut list);
        if let Some(Floors { handshake, token, socket, request, heads, read, rows, deflate, .. }) =
            self.floors
        {
            let names = ["handshake", "token", "socket", "request", "heads", "read", "rows", "deflate"];
            for (name, seconds) in
                names.iter().zip([handshake, token, socket, request, heads, read, rows, deflate])
            {
                list.add(format!("floor.{name}_us"), seconds * 1e6, None);
            }
        }
        let update = self.by_work(report, &mut list);
        let floor = |of: fn(Floors) -> f64| self.floors.map(|floors| of(floors) * 1e6);
        let measured = report.figures();
        let figure = |name| measured.iter().find(|figure| figure.name == name).map(|figure| figure.value);
        self.events_of("cold_tablet", &self.herd, figure("herd.tablets"), &mut list);
        let updates = report.sections.get(&Phase::Steady).map(|it| it.tally.counters.checkpoints as f64);
        self.events_of("live_update", &self.live, updates, &mut list);
        list.add("share.wave_p99_ms", figure("wave.p99_ms"), None);
        list.add("share.commit_to_tablet_p99_ms", figure("wave.commit_to_tablet_p99_ms"), None);
        list.add("share.live_p99_ms", figure("steady.commit_to_tablet_p99_ms"), None);
        list.add("share.herd_commit_to_tablet_p99_ms", figure("herd.commit_to_tablet_p99_ms"), None);
        // From the herd's start, since a node that does all handshakes first finishes the middle of the herd faster.
        let finished = report.sections.get(&Phase::Herd).map(|herd| &herd.tally.finished_after);
        let rate = finished.and_then(|after| Some(0.99 * after.count() as f64 / p99_ms(after)? * 1e3));
        list.add("share.cold_tablets_per_s", rate, None);
        if let Some((herd, tablets)) = self.herd.as_ref().zip(figure("herd.tablets")) {
            let floor = floor(|floors| floors.connecting() + floors.catching_up());
            list.add("share.cold_tablet_us", herd.replica.total() / tablets * 1e6, floor);
        }
        if let Some((spent, section)) = self.reconnect.as_ref().zip(report.sections.get(&Phase::Reconnect)) {
            let seconds = spent.serving_cores().iter().sum::<f64>() * spent.seconds;
            list.add(
                "share.reconnect_us",
                seconds / section.tablets as f64 * 1e6,
                floor(|it| it.reconnecting()),
            );
        }
        list.add("share.live_update_us", update.map(|seconds| seconds * 1e6), floor(|floors| floors.update));
        if let Some(Spent { changes, replica, leader, .. }) = &self.changes {
            let each = |cpu: &Cpu| cpu.total() / *changes as f64 * 1e6;
            list.add("share.replica_change_us", each(replica), floor(|floors| floors.change));
            list.add("share.leader_change_us", leader.as_ref().map(each), None);
        }
        if let Some(report) = &self.compaction {
            let p99 =
                |phase| report.sections.get(&phase).and_then(|section| p99_ms(&section.tally.from_commit));
            let (usual, compacting) = (p99(Phase::Steady), p99(Phase::Compacting));
            list.add("share.compacting_p99_ms", compacting, None);
            list.add(
                "share.compacting_over_usual",
                compacting.zip(usual).map(|(it, usual)| it / usual),
                None,
            );
        }
        list.0
    }

    /// Adds the events of a part, beyond those of the writes alone, for each of `count`.
    fn events_of(&self, name: &str, part: &Option<Spent>, count: Option<f64>, list: &mut List) {
        let each = |of: fn(Events) -> f64| {
            let (part, changes) = (part.as_ref()?, self.changes.as_ref()?);
            Some((of(part.events?) - of(changes.events?) * part.seconds / changes.seconds) / count?)
        };
        list.add(format!("share.{name}_switches"), each(|events| events.switches), None);
        list.add(format!("share.{name}_packets"), each(|events| events.packets), None);
    }

    fn by_thread(&self, list: &mut List) {
        let parts =
            [("changes", &self.changes), ("wave", &self.wave), ("live", &self.live), ("herd", &self.herd)];
        let replica = parts
            .into_iter()
            .filter_map(|(part, spent)| spent.as_ref().map(|it| (part, &it.replica, it.seconds)));
        let leader = self.changes.as_ref().and_then(|it| Some(("leader", it.leader.as_ref()?, it.seconds)));
        for (part, cpu, seconds) in leader.into_iter().chain(replica) {
            for (thread, spent) in &cpu.0 {
                let cores = Some(spent / seconds).filter(|&cores| cores >= NOTABLE_CORES);
                list.add(format!("millicores_{part}.{thread}"), cores.map(|cores| cores * 1e3), None);
            }
        }
    }

    /// Adds the cores that the wave's last moment takes. Returns the seconds of a live update.
    fn by_work(&self, report: &Report, list: &mut List) -> Option<f64> {
        let (floors, changes, live) = (self.floors?, self.changes.as_ref()?, self.live.as_ref()?);
        let updates = report.sections.get(&Phase::Steady)?.tally.counters.checkpoints as f64 / live.seconds;
        let (base, with_updates) = (changes.serving_cores(), live.serving_cores());
        let updating = [0, 1].map(|threads| with_updates[threads] - base[threads]);
        let change_rate = changes.changes as f64 / changes.seconds;
        list.add("rate.changes_per_s", change_rate, None);
        list.add("rate.live_updates_per_s", updates, None);
        let mut kinds = vec![
            ("changes", changes.replica.total() / changes.seconds, floors.change * change_rate),
            ("live_updates", updating.iter().sum(), floors.update * updates),
        ];
        if let Some((wave, section)) = self.wave.as_ref().zip(report.sections.get(&Phase::Wave)) {
            let arrivals = section.tablets as f64 / section.arrival_seconds;
            // Every tablet is connected in the time that follows the last arrival.
            let connected_seconds = wave.seconds - section.arrival_seconds * (1.0 - self.connected_in_wave);
            let [catching_up, connecting] = [0, 1].map(|threads| {
                let more = (wave.serving_cores()[threads] - base[threads]) * wave.seconds;
                (more - updating[threads] * connected_seconds) / section.arrival_seconds
            });
            list.add("rate.arrivals_per_s", arrivals, None);
            kinds.push(("connecting", connecting, floors.connecting() * arrivals));
            kinds.push(("catching_up", catching_up, floors.catching_up() * arrivals));
            kinds.push(
                kinds.iter().fold(("all", 0.0, 0.0), |all, kind| (all.0, all.1 + kind.1, all.2 + kind.2)),
            );
        }
        for (name, cores, floor) in kinds {
            list.add(format!("millicores.{name}"), cores * 1e3, floor * 1e3);
        }
        Some(updating.iter().sum::<f64>() / updates)
    }
}

fn p99_ms(latencies: &Latencies) -> Option<f64> {
    latencies.quantile(0.99).map(|wait| wait.as_secs_f64() * 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Layout;

    fn spent(seconds: f64, threads: &[(&str, f64)]) -> Option<Spent> {
        let replica = Cpu(threads.iter().map(|&(name, cpu)| (name.to_owned(), cpu)).collect());
        Some(Spent { seconds, changes: (seconds * 25_000.0) as u64, events: None, replica, leader: None })
    }

    #[test]
    fn each_kind_of_work_is_what_its_part_adds_whatever_merges_ran() {
        let mut report = Report::new(&Layout::fieldline(100));
        report.section(Phase::Steady).tally.counters.checkpoints = 100_000;
        let wave = report.section(Phase::Wave);
        (wave.tablets, wave.arrival_seconds) = (2500, 10.0);
        // Live updates take 0.3 cores. The wave has them for nine seconds' worth, and for one more in its tail.
        let costs = Costs {
            floors: Some(Floors::default()),
            changes: spent(10.0, &[("apply", 1.0), ("compact", 1.0)]),
            wave: spent(11.0, &[("apply", 1.1), ("tablets", 3.0 + 1.5), (CATCH_UP, 2.5)]),
            connected_in_wave: 0.9,
            live: spent(10.0, &[("apply", 1.0), ("tablets", 3.0), ("compact", 7.0)]),
            ..Costs::default()
        };
        let figures = costs.figures(&report);
        let value = |name: &str| figures.iter().find(|figure| figure.name == name).unwrap().value.round();
        let kinds = ["changes", "live_updates", "connecting", "catching_up", "all"];
        assert_eq!(
            kinds.map(|kind| value(&format!("millicores.{kind}"))),
            [200.0, 300.0, 150.0, 250.0, 900.0]
        );
        assert_eq!(["share.live_update_us", "share.replica_change_us"].map(value), [30.0, 8.0]);
    }
}
