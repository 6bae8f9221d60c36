//! Turns a report's raw measurements into named figures. A figure that was not measured is left out.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Phase, Report, Section};
use crate::{Account, Class, Group, Latencies, Leg, Miss, Spent, Tally};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figure {
    /// Such as `wave.p99_ms`. The unit is in the name.
    pub name: String,
    pub value: f64,
    /// The least that it could be on this machine.
    pub floor: Option<f64>,
}

impl Figure {
    /// A field for the value, and one for the floor. Each is an integer, or a number with three decimals.
    pub fn json(&self) -> impl Iterator<Item = (String, serde_json::Value)> {
        let number = |value: f64| match value.fract() {
            0.0 => (value as i64).into(),
            _ => ((value * 1e3).round() / 1e3).into(),
        };
        let floor = self.floor.map(|floor| (format!("{}.floor", self.name), number(floor)));
        [(self.name.clone(), number(self.value))].into_iter().chain(floor)
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = |value: f64| match value.abs() {
            size if size >= 100.0 || size.fract() == 0.0 => 0,
            10.0.. => 1,
            _ => 2,
        };
        write!(f, "{:<40}{:>12.*}", self.name, decimals(self.value), self.value)?;
        self.floor.into_iter().try_for_each(|floor| write!(f, "   floor {floor:.*}", decimals(floor)))
    }
}

#[derive(Default)]
struct Figures {
    group: String,
    list: Vec<Figure>,
}

impl Figures {
    fn add(&mut self, name: &str, value: impl Into<Option<f64>>) {
        if let Some(value) = value.into().filter(|value| value.is_finite()) {
            self.list.push(Figure { name: format!("{}.{name}", self.group), value, floor: None });
        }
    }

    fn count(&mut self, name: &str, count: u64) {
        self.add(name, count as f64);
    }

    fn millis(&mut self, prefix: &str, latencies: &Latencies, quantiles: &[(&str, f64)]) {
        for (name, quantile) in quantiles {
            self.add(
                &format!("{prefix}{name}_ms"),
                latencies.quantile(*quantile).map(|wait| wait.as_secs_f64() * 1e3),
            );
        }
    }

    fn per_cpu_second(&mut self, name: &str, work: u64, section: &Section) {
        self.add(
            &format!("{name}_per_server_cpu_s"),
            section.server_cpu_seconds.map(|cpu| work as f64 / cpu),
        );
    }

    fn cpu(&mut self, section: &Section) {
        self.add("server_cpu_s", section.server_cpu_seconds);
        self.add("server_cores", section.server_cpu_seconds.map(|cpu| cpu / section.seconds));
        self.add("server_memory_mb", section.server_memory.map(|bytes| bytes as f64 / 1e6));
        self.add("simulator_cores", section.simulator_cores);
    }

    fn writes(&mut self, section: &Section) {
        self.add("written_per_s", section.changes as f64 / section.write_seconds);
        self.millis("write_delay_", &section.write_delays, &[P99]);
        self.add("catch_up_s", section.catch_up);
    }

    fn live(&mut self, section: &Section) {
        let tally = &section.tally;
        self.millis("commit_to_tablet_", &tally.from_commit, &[P50, P99, MAX]);
        self.millis("due_to_tablet_", &tally.from_due, &[P99]);
        self.millis("commit_to_synced_tablet_", &tally.from_commit_once_synced, &[P99]);
        self.millis("simulator_delay_", &tally.simulator_delay, &[P99]);
        if tally.outages.count() > 0 {
            self.count("outages", tally.outages.count());
        }
        self.millis("outage_", &tally.outages, &[P50, P99, MAX]);
        self.millis("outage_noticed_", &tally.noticed, &[P99]);
        self.count("refusals", tally.refusals);
        self.count("renewals", tally.renewals);
        self.count("failures", tally.failures);
    }

    fn legs(&mut self, tally: &Tally) {
        for (tablets, quantiles) in [("typical", 0.45..0.55), ("slowest", 0.99..1.0)] {
            for (leg, name) in Leg::NAMED {
                self.add(
                    &format!("{tablets}.{name}_ms"),
                    tally.legs.mean_ms(leg as usize, quantiles.clone()),
                );
            }
        }
    }

    fn account(&mut self, account: &Account) {
        self.count("tablets", account.waits.count());
        self.millis("", &account.waits, &[P50, P99, MAX]);
        for (tablets, quantiles) in [("mean", 0.0..1.0), ("slowest", 0.99..1.0)] {
            for (on, name) in Spent::NAMED {
                self.add(
                    &format!("{tablets}.{name}_ms"),
                    account.spent.mean_ms(on as usize, quantiles.clone()),
                );
            }
        }
        for (miss, name) in Miss::NAMED {
            self.count(&format!("attempts.{name}"), account.misses[miss as usize]);
        }
    }

    /// When half of the servers, nine in ten and all of them had finished their last tablet.
    fn servers(&mut self, tally: &Tally) {
        let mut finished = Latencies::default();
        tally.servers.values().for_each(|served| finished.record(served.finished_after_us));
        self.millis("servers_finished_", &finished, &[P50, ("p90", 0.9), MAX]);
    }

    fn wave(&mut self, section: &Section) {
        let (tally, all) = (&section.tally, section.tally.all_arrivals());
        self.count("tablets", section.tablets);
        self.count("unfinished", section.tablets.saturating_sub(all.count()));
        self.millis("", &all, &[P50, P99, MAX]);
        self.add("arrivals_per_s", section.tablets as f64 / section.arrival_seconds);
        let [first, last] = [0.05, 0.95].map(|share| tally.finished_after.quantile(share));
        let middle = first.zip(last).map(|(first, last)| (last - first).as_secs_f64());
        self.add("finished_per_s", middle.map(|seconds| 0.9 * tally.finished_after.count() as f64 / seconds));
        self.millis("finished_", &tally.finished_after, &[P50, ("p90", 0.9), MAX]);
        self.legs(tally);
        self.servers(tally);
        if tally.failures > 0 {
            self.millis("excused_", &tally.arrivals_excused, &[P99]);
            self.millis("spared_", &tally.arrivals_spared, &[P99]);
        }
        for class in Class::ALL {
            let (name, download) = (format!("{class:?}").to_lowercase(), tally.downloads[class as usize]);
            self.millis(&format!("{name}."), &tally.arrivals[class as usize], &[P50, P99]);
            self.add(&format!("{name}.amplification"), download.sent as f64 / download.needed as f64);
            self.add(&format!("{name}.wire_amplification"), download.wire as f64 / download.needed as f64);
        }
        self.live(section);
        self.count("resets", tally.counters.resets);
        self.count("restarted_downloads", tally.counters.restarts);
        self.count("rows", tally.counters.puts);
        self.add("wire_mb", tally.wire_bytes as f64 / 1e6);
        self.add("disk_read_mb", section.server_read_bytes.map(|bytes| bytes as f64 / 1e6));
        self.per_cpu_second("rows", tally.counters.puts, section);
    }
}

const P50: (&str, f64) = ("p50", 0.5);
const P99: (&str, f64) = ("p99", 0.99);
const MAX: (&str, f64) = ("max", 1.0);

impl Report {
    pub fn figures(&self) -> Vec<Figure> {
        let mut figures = Figures { group: "load".into(), list: Vec::new() };
        figures.count("tablets", self.layout.tablets);
        figures.count("buckets", self.layout.buckets());
        figures.count("rows", self.layout.slots());
        figures.count("lookup_rows", self.layout.lookup_rows());
        for (&phase, section) in &self.sections {
            self.describe(phase, section, &mut figures);
        }
        for (number, point) in (1..).zip(&self.sweep) {
            figures.group = format!("overload_{number}");
            figures.wave(point);
            figures.cpu(point);
        }
        let total = self.total();
        for (group, name) in Group::NAMED {
            figures.group = name.into();
            if total.accounts[group as usize].waits.count() > 0 {
                figures.account(&total.accounts[group as usize]);
            }
        }
        figures.group = "checked".into();
        if total.connections > 0 || !total.wrong.is_empty() {
            figures.count("checkpoints", total.counters.checkpoints);
            figures.count("tablets_against_postgres", total.judged_tablets);
            figures.count("rows_against_postgres", total.judged_rows);
            figures.count("wrong_answers", total.wrong.count);
        }
        figures.list.extend_from_slice(&self.summary);
        figures.list
    }

    fn describe(&self, phase: Phase, section: &Section, figures: &mut Figures) {
        let tally = &section.tally;
        match phase {
            Phase::FirstCopy => {
                figures.group = "first_copy".into();
                figures.add("seconds", section.seconds);
                figures.add(
                    "rows_per_s",
                    (self.layout.slots() + self.layout.lookup_rows()) as f64 / section.seconds,
                );
                figures.add("server_memory_mb", section.server_memory.map(|bytes| bytes as f64 / 1e6));
            }
            Phase::Sync => {}
            Phase::Idle => {
                figures.group = "idle".into();
                figures.add(
                    "kb_per_tablet",
                    section.server_growth.map(|bytes| bytes as f64 / 1e3 / section.tablets as f64),
                );
            }
            Phase::Reconnect => {
                figures.group = "reconnect".into();
                figures.add("per_s", tally.all_arrivals().count() as f64 / section.seconds);
                figures.per_cpu_second("count", tally.all_arrivals().count(), section);
                figures.cpu(section);
            }
            Phase::Ingest => {
                figures.group = "ingest".into();
                let seconds = section.catch_up.map(|catch_up| section.write_seconds + catch_up);
                figures.add("changes_per_s", seconds.map(|seconds| section.changes as f64 / seconds));
                figures.per_cpu_second("changes", section.changes, section);
                figures.writes(section);
                figures.cpu(section);
            }
            Phase::History => {
                figures.group = "history".into();
                figures.count("changes", section.changes);
            }
            Phase::Wave => {
                figures.group = "wave".into();
                let (mut whole, mut with_hold) = (section.clone(), tally.clone());
                self.sections.get(&Phase::Steady).inspect(|hold| with_hold.merge(&hold.tally));
                // The outages of a fault may outlast the wave.
                if with_hold.noticed.count() > 0 {
                    whole.tally.outages = with_hold.outages.clone();
                    whole.tally.noticed = with_hold.noticed.clone();
                }
                figures.wave(&whole);
                figures.add("back_to_normal_s", with_hold.time_to_normal().map(|time| time.as_secs_f64()));
                figures.cpu(section);
            }
            Phase::Herd => {
                figures.group = "herd".into();
                figures.wave(section);
                figures.cpu(section);
            }
            Phase::Steady | Phase::Burst => {
                figures.group = if phase == Phase::Steady { "steady" } else { "burst" }.into();
                figures.live(section);
                figures.writes(section);
                let writes = self.sections.get(&Phase::Writes).unwrap_or(section);
                let (received, written) =
                    (tally.live_ops as f64 / section.seconds, writes.changes as f64 / writes.write_seconds);
                figures.add("tablets_reached_per_change", received / written);
                figures.cpu(section);
            }
            Phase::Compacting | Phase::Compacted => {
                figures.group = if phase == Phase::Compacting { "compacting" } else { "compacted" }.into();
                figures.add("seconds", section.seconds);
                figures.live(section);
                figures.cpu(section);
            }
            Phase::Transaction => {
                figures.group = "transaction".into();
                figures.count("rows", section.changes);
                figures.add("catch_up_s", section.catch_up);
                figures.add("peak_growth_mb", section.server_growth.map(|bytes| bytes as f64 / 1e6));
                figures.cpu(section);
            }
            Phase::Writes => {
                figures.group = "writes".into();
                figures.count("changes", section.changes);
                figures.writes(section);
            }
        }
    }
}
