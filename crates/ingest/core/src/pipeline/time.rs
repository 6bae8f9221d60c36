//! What `now()` is: the time of the last commit in the stream. Markers see to it that there is one every second.
//!
//! The leader's own clock is the check on it. The earlier of the two counts, so neither can publish a row by jumping ahead.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use bucketsync_model::{SourceTime, unix_micros};
use bucketsync_rules::{Definition, DefinitionKind};

use crate::index::record::DefinitionId;
use crate::reconcile::Copies;
use crate::rows::rules::Rules;
use crate::writer::SourceWriter;

const SECOND: i64 = 1_000_000;
/// The source's clock counts while it is at most this far ahead of ours. Past that, what a commit ends at its `now()` would not
/// have ended in its checkpoint, so readers are held.
const MAX_LEAD: i64 = 2 * SECOND;
/// Past this lag, it may be the wrong one, and rows would stay too long.
const MAX_LAG: i64 = 60 * SECOND;
/// If both clocks have gone back by less, `now()` only waits for them.
const MAX_SETBACK: i64 = 5 * SECOND;

/// Call it before a commit's changes, so that a grant which it ends at `now()` has ended by its checkpoint.
pub fn reach(writer: &mut SourceWriter, rules: &Rules, committed_at: SystemTime) {
    let (source, ours) = (unix_micros(committed_at), writer.now.unix.as_micros() as i64);
    writer.intake_mut().source_clock = Some(source);
    advance(writer, source, ours);
    // The next marker would come too late for this commit.
    if source > ours + MAX_LEAD
        && writer.source().held_for_clocks.is_empty()
        && rules.plans().any(|plan| plan.reads_clock())
    {
        hold(writer, served_by_the_clock(rules), source - ours);
    }
}

fn advance(writer: &mut SourceWriter, source: i64, ours: i64) {
    writer.progress_mut().clock =
        writer.progress().clock.max(if source <= ours + MAX_LEAD { source } else { ours });
}

/// Whether a copy has to wait for the stream's first commit. Until then, `now()` may be far behind a snapshot.
pub fn is_awaited(writer: &SourceWriter, rules: &Rules) -> bool {
    writer.progress().last_commit.is_none() && rules.plans().any(|plan| plan.reads_clock())
}

/// Compares the clocks, at a marker that we sent this long ago.
pub fn check_clocks(writer: &mut SourceWriter, copies: &mut Copies, rules: &Rules, age: Duration) {
    let Some(source) = writer.intake().source_clock else { return };
    let ours = writer.now.unix.as_micros() as i64;
    let agree = (ours - age.as_micros() as i64 - MAX_LAG..=ours + MAX_LEAD).contains(&source);
    // Ours may have been set since the marker began.
    advance(writer, source, ours);
    // A source may round its times down to a second.
    let latest = source + SECOND + age.as_micros() as i64;
    // No node may follow the source's clock alone back to a grant that has ended.
    let floor = if agree { writer.progress().clock } else { ours };
    writer.report_source_time(SourceTime { earliest: source.min(ours), latest: latest.max(floor) });
    hold(writer, if agree { BTreeSet::new() } else { served_by_the_clock(rules) }, source - ours);
    if agree && source.max(ours) + MAX_SETBACK < writer.progress().clock {
        set_back(writer, copies, rules, source.min(ours));
    }
}

fn hold(writer: &mut SourceWriter, held: BTreeSet<DefinitionId>, lead: i64) {
    if held != writer.source().held_for_clocks {
        tracing::info!(source_lead_seconds = lead / SECOND, agree = held.is_empty(), "compared the clocks");
        writer.source_mut().held_for_clocks = held;
    }
}

/// The row index forgets rows whose time is over, so only a copy that has yet to write any can bring them back.
fn set_back(writer: &mut SourceWriter, copies: &mut Copies, rules: &Rules, now: i64) {
    writer.progress_mut().clock = now;
    let timed = ids(rules, Definition::reads_clock);
    let tables = writer.source().tables.iter();
    let tables = tables.filter(|(_, it)| rules.readers(it.names()).any(|reader| timed.contains(&reader.id)));
    for id in Vec::from_iter(tables.map(|(id, _)| *id)) {
        copies.lose_track(writer, id, "the clocks of the source and the leader have gone back");
    }
}

/// Leaves out lookups, which would hold the tablets that they grant nothing. What they grant is held instead.
fn served_by_the_clock(rules: &Rules) -> BTreeSet<DefinitionId> {
    let plans = rules.plans().chain(rules.standby_plans());
    let granted =
        BTreeSet::from_iter(plans.flat_map(|plan| plan.granted_for_a_time()).map(|it| it.fingerprint));
    ids(rules, |it| it.kind == DefinitionKind::Data && it.reads_clock() || granted.contains(&it.fingerprint))
}

fn ids(rules: &Rules, is_wanted: impl Fn(&Definition) -> bool) -> BTreeSet<DefinitionId> {
    rules.definitions().filter(|(definition, _)| is_wanted(definition)).map(|(_, target)| target.id).collect()
}
