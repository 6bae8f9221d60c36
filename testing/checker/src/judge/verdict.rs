//! The promises, and what a record showed about them.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::record::TabletId;

const EXAMPLES_PER_PROMISE: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// What any tablet has seen is there for every later connection, on any node.
    Saved,
    /// Once the faults are over, every tablet gets the last commit.
    Delivered,
    /// At a checkpoint, each bucket holds exactly the source's rows, and the app shows them.
    ExactRows,
    /// At a checkpoint, each bucket's sum matches, and its count covers its rows.
    Checksums,
    /// A tablet's checkpoints never go back.
    Forward,
    /// A checkpoint holds whole commits, in order, and the same ones on every node.
    Prefix,
    /// A bucket's checksum at a checkpoint never changes, so a tablet can resume from it.
    StableChecksums,
    /// A write checkpoint comes no sooner than its write, and always from then on.
    WriteCheckpoints,
    /// A user gets a bucket only while the source grants it.
    Access,
    /// No line that a tablet stored is sent again, unless history was folded or lost.
    NoRepeats,
    /// Every line is one that a stock client accepts.
    Protocol,
    /// A shard's commit comes with all that the directory had committed before it.
    RevocationsFirst,
    /// A tablet sees a tenant's move only with the rows that the tenant then had.
    WholeMoves,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub seconds: f64,
    pub tablet: TabletId,
    pub url: String,
    pub what: String,
}

/// Figures for the time between two notes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Period {
    pub note: String,
    pub began_seconds: f64,
    /// The longest time in which no tablet got a newer checkpoint although the source had a newer commit.
    /// A gap counts in the period in which it ends.
    pub longest_gap_seconds: f64,
    /// The longest time from a commit until the first tablet had it.
    pub longest_delay_seconds: f64,
    /// The most PUTs and REMOVEs that one tablet got.
    pub most_row_ops: u64,
    /// Buckets that tablets were told to download again.
    pub resets: u64,
    /// Commits that were begun in the period, and that a tablet was the first to show at a judged checkpoint in it.
    pub fresh_commits: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How often each promise was broken.
    pub broken: BTreeMap<Promise, u64>,
    /// The first few times for each.
    pub violations: Vec<Violation>,
    pub began_unix_seconds: f64,
    pub commits: u64,
    pub migrations: u64,
    /// Of the tenants in shards.
    pub tenant_commits: u64,
    pub moves: u64,
    /// How many sync configs tablets completed a checkpoint of, if they differ in the teams' buckets.
    pub configs: u64,
    pub checkpoints: u64,
    /// Those from a node without a majority, which lacked what others had published.
    pub stale_checkpoints: u64,
    pub rows_compared: u64,
    /// How often a row had to be absent because its timed grant had ended.
    pub ended_grants: u64,
    /// Connections that brought at least one line.
    pub connections: u64,
    /// Those of them that ended between a data line and its checkpoint's completion.
    pub cut_downloads: u64,
    pub write_checkpoints: u64,
    /// Lines without the fields that only older clients need.
    pub terse_lines: u64,
    /// Connections that a busy node began by asking the tablet to connect again.
    pub referrals: u64,
    pub periods: Vec<Period>,
    /// For each fault that should not have stopped checkpoints, the fresh commits while it was in force.
    pub fresh_commits_under_faults: Vec<u64>,
    /// When each gap of over half a second began, and how long it lasted.
    pub gaps: Vec<(f64, f64)>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn period(&self, note: &str) -> Option<&Period> {
        self.periods.iter().find(|period| period.note == note)
    }

    pub fn resets(&self) -> u64 {
        self.periods.iter().map(|period| period.resets).sum()
    }

    pub(super) fn add(&mut self, violation: Violation) {
        let count = self.broken.entry(violation.promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_PROMISE {
            self.violations.push(violation);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "    at s   gap s  delay s  resets   fresh")?;
        for Period {
            note,
            began_seconds: at,
            longest_gap_seconds: gap,
            longest_delay_seconds: delay,
            resets,
            fresh_commits: fresh,
            ..
        } in &self.periods
        {
            writeln!(out, "{at:8.1} {gap:7.2} {delay:8.2} {resets:7} {fresh:7}  {note}")?;
        }
        let Self {
            commits, checkpoints, rows_compared, connections, cut_downloads, write_checkpoints, ..
        } = self;
        writeln!(
            out,
            "{commits} commits, {checkpoints} checkpoints, {rows_compared} rows compared, {connections} connections, \
             {cut_downloads} cut downloads, {write_checkpoints} write checkpoints"
        )?;
        let Self { terse_lines, referrals, migrations, configs, .. } = self;
        writeln!(
            out,
            "{terse_lines} terse lines, {referrals} referrals, {migrations} migrations, {configs} sync configs"
        )?;
        if self.tenant_commits > 0 {
            writeln!(out, "{} commits in shards, {} moves", self.tenant_commits, self.moves)?;
        }
        for Violation { promise, seconds, tablet, url, what } in &self.violations {
            writeln!(out, "{promise:?} at {seconds:.3} s: tablet {tablet} on {url}: {what}")?;
        }
        if self.is_clean() {
            write!(out, "No promise was broken.")
        } else {
            write!(out, "BROKEN: {:?}", self.broken)
        }
    }
}
