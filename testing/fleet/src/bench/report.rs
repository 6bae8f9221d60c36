//! A run's raw measurements. Reports from different processes merge into the report of the whole fleet.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Figure, Reading};
use crate::{Latencies, Layout, Tally};

const VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    FirstCopy,
    /// Tablets are brought up to date, to prepare for another phase.
    Sync,
    Idle,
    Reconnect,
    Ingest,
    /// Changes are written in bulk while tablets are away.
    History,
    Wave,
    /// A wave of a few seconds.
    Herd,
    /// Every tablet is connected.
    Steady,
    Burst,
    /// Every tablet is connected, and the servers compact a long history.
    Compacting,
    /// The same, once they have finished.
    Compacted,
    /// Every synced row is changed in one transaction.
    Transaction,
    /// A timed writer in a process of its own.
    Writes,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Section {
    pub seconds: f64,
    pub tablets: u64,
    /// The time over which the tablets of a wave were due.
    #[serde(default)]
    pub arrival_seconds: f64,
    pub tally: Tally,
    pub changes: u64,
    pub write_seconds: f64,
    pub write_delays: Latencies,
    /// Seconds from the writer's end until its last change was verified.
    pub catch_up: Option<f64>,
    pub server_cpu_seconds: Option<f64>,
    pub server_memory: Option<u64>,
    pub server_growth: Option<i64>,
    pub server_read_bytes: Option<u64>,
    /// Of the busiest simulating process. Near its machine's cores, the figures are the simulator's own.
    pub simulator_cores: f64,
}

impl Section {
    pub(super) fn between(start: &Reading, end: &Reading) -> Self {
        let seconds = (end.at - start.at).as_secs_f64();
        Self {
            seconds,
            server_cpu_seconds: end.cpu_since(start),
            server_memory: end.memory,
            server_growth: end.memory.zip(start.memory).map(|(end, start)| end as i64 - start as i64),
            server_read_bytes: end
                .read_bytes
                .zip(start.read_bytes)
                .and_then(|(end, start)| end.checked_sub(start)),
            simulator_cores: (end.own_cpu_seconds - start.own_cpu_seconds) / seconds.max(0.01),
            ..Self::default()
        }
    }

    /// The two ran side by side against the same servers, so work adds up and times and server figures do not.
    fn merge(&mut self, other: &Self) {
        let larger = |ours: Option<f64>, theirs| ours.into_iter().chain(theirs).reduce(f64::max);
        self.tablets += other.tablets;
        self.tally.merge(&other.tally);
        self.changes += other.changes;
        self.write_delays.merge(&other.write_delays);
        self.seconds = self.seconds.max(other.seconds);
        self.arrival_seconds = self.arrival_seconds.max(other.arrival_seconds);
        self.write_seconds = self.write_seconds.max(other.write_seconds);
        self.catch_up = larger(self.catch_up, other.catch_up);
        self.server_cpu_seconds = larger(self.server_cpu_seconds, other.server_cpu_seconds);
        self.server_memory = self.server_memory.max(other.server_memory);
        self.server_growth = self.server_growth.max(other.server_growth);
        self.server_read_bytes = self.server_read_bytes.max(other.server_read_bytes);
        self.simulator_cores = self.simulator_cores.max(other.simulator_cores);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    version: u32,
    pub layout: Layout,
    pub sections: BTreeMap<Phase, Section>,
    /// Waves of the same tablets at rising rates.
    #[serde(default)]
    pub sweep: Vec<Section>,
    /// Figures that a command has worked out from its sections. They do not merge.
    #[serde(default)]
    pub summary: Vec<Figure>,
    /// Why processes gave up. The figures of such a run leave out the tablets that never finished.
    pub errors: Vec<String>,
}

impl Report {
    pub fn new(layout: &Layout) -> Self {
        Self {
            version: VERSION,
            layout: layout.clone(),
            sections: BTreeMap::new(),
            sweep: Vec::new(),
            summary: Vec::new(),
            errors: Vec::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let report: Self = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(report.version == VERSION, "it has version {}, not {VERSION}", report.version);
            Ok(report)
        };
        load().with_context(|| format!("cannot read the report {}", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn section(&mut self, phase: Phase) -> &mut Section {
        self.sections.entry(phase).or_default()
    }

    pub fn add(&mut self, phase: Phase, section: &Section) {
        self.section(phase).merge(section);
    }

    pub fn merge(&mut self, other: &Self) -> Result<()> {
        ensure!(self.layout == other.layout, "the reports are of different databases");
        other.sections.iter().for_each(|(&phase, section)| self.add(phase, section));
        self.sweep.extend_from_slice(&other.sweep);
        self.errors.extend_from_slice(&other.errors);
        Ok(())
    }

    /// All phases' tallies as one.
    pub fn total(&self) -> Tally {
        let mut total = Tally::default();
        self.sections.values().chain(&self.sweep).for_each(|section| total.merge(&section.tally));
        total
    }

    /// Fails if any tablet was given a wrong answer, or any process gave up.
    pub fn verdict(&self) -> Result<()> {
        let wrong = self.total().wrong;
        ensure!(
            wrong.is_empty(),
            "{} wrong answers, such as:\n  {}",
            wrong.count,
            wrong.examples.join("\n  ")
        );
        ensure!(
            self.errors.is_empty(),
            "the run did not finish: {}",
            self.errors[..self.errors.len().min(5)].join("; ")
        );
        Ok(())
    }
}
