//! Writes some of a lane's runs as one, and puts it in their place.

use std::sync::Arc;

use bucketsync_model::OpId;

use super::policy::{Effort, Merge, Policy};
use super::rewrite::{Rewriter, Stop, Tally};
use super::{Parts, Report};
use crate::disk::files::Urgency;
use crate::disk::run::Run;
use crate::disk::run_writer::{Level, RunWriter};
use crate::disk::scan::Scan;
use crate::error::Result;
use crate::follow::Follower;
use crate::key::Key;
use crate::version::Version;

pub(super) struct Merged {
    /// The bytes of superseded rows that the new run holds, if it is the lane's oldest.
    pub garbage: u64,
    /// The newest reader that kept any of them, and its checkpoint.
    pub last_reader: Option<(Arc<Follower>, OpId)>,
    /// False if a bucket had more garbage than one rewrite takes.
    pub is_finished: bool,
}

pub(super) fn merge(parts: Parts, chosen: Merge, policy: &Policy, report: &mut Report) -> Result<Merged> {
    let (version, counters) = (parts.tree.version(), &parts.files.counters);
    let (run, tally) = match write(parts, &version, chosen, policy) {
        Err(Stop::Disproved { bucket, reason }) if policy.effort != Effort::Copy => {
            tracing::error!(bucket, reason, "a rewrite failed its proof, so its merge keeps every op");
            counters.proofs_failed.add(1);
            report.proofs_failed += 1;
            write(parts, &version, chosen, &policy.copying())?
        }
        written => written?,
    };

    let lane = &version.lanes[chosen.lane];
    let old_bytes: u64 = lane.runs[chosen.first_run..].iter().map(|run| run.file.len).sum();
    let (new_bytes, garbage) = run.as_ref().map_or((0, 0), |run| (run.file.len, run.summary().garbage()));
    parts.tree.install(|version| {
        // Flushes have only added runs after these.
        let current = &mut version.lanes[chosen.lane];
        current.runs.splice(chosen.first_run..lane.runs.len(), run);
        if chosen.first_run == 0 {
            current.stale_bytes -= lane.stale_bytes;
            current.last_moved = None;
        }
    });
    counters.bytes_reclaimed.add(old_bytes.saturating_sub(new_bytes) as usize);
    counters.buckets_compacted.add(tally.buckets);
    counters.ops_stripped.add(tally.stripped);
    counters.ops_folded.add(tally.folded);
    report.buckets += tally.buckets as u64;
    report.ops_stripped += tally.stripped as u64;
    report.ops_folded += tally.folded as u64;
    report.buckets_erased += tally.erased as u64;
    report.buckets_deferred += tally.deferred as u64;
    Ok(Merged { garbage, last_reader: tally.last_reader, is_finished: !tally.is_unfinished })
}

fn write(
    parts: Parts,
    version: &Version,
    chosen: Merge,
    policy: &Policy,
) -> Result<(Option<Arc<Run>>, Tally), Stop> {
    let (runs, is_bottom) = (&version.lanes[chosen.lane].runs[chosen.first_run..], chosen.first_run == 0);
    // Merging the newer runs saves readers more than it costs them.
    let urgency = if is_bottom && runs.len() <= 16 { Urgency::Background } else { Urgency::Flush };
    let level = if is_bottom { Level::Bottom } else { Level::Upper(version.seed) };
    let (mut scan, mut records) = (Scan::new(runs, Key(0), urgency)?, Vec::new());
    let mut writer = RunWriter::new(parts.files, level, urgency)?;
    let mut rewriter = Rewriter::new(parts, version, policy, urgency);
    while let Some(key) = scan.next(&mut records)? {
        // Only the bottom can lose a moved bucket's records, since it takes them all.
        let is_wanted = match is_bottom {
            true => version.is_current(key, &records[0])?,
            false => version.prefixes.of_packed(records[0].name()).is_some(),
        };
        if is_wanted {
            rewriter.rewrite(key, &records, is_bottom, &mut writer)?;
        }
    }
    scan.check_all_read(runs)?;
    Ok((writer.finish()?, rewriter.tally))
}
