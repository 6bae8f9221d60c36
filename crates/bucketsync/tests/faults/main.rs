//! Faults on real processes, under load and compaction. `docs/guarantees.md` says what each test shows.
//!
//! Every test ends with [`finish`], in which the history checker judges all that every tablet received.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

mod archive;
mod disks;
mod fills;
mod holds;
mod last_release;
mod migrations;
mod no_majority;
mod other_sources;
mod overload;
mod planted;
mod postgres;
mod processes;
mod shapes;
mod shards;
mod together;
mod voters;
mod wide_rows;

use std::time::Duration;

use bucketsync_checker::record::Allowance;
use bucketsync_checker::{Fault, Period, Rig, Server, Setup, Verdict};
use bucketsync_testkit::{Node, wait_for};
use tokio::time::{Instant, sleep};

/// Enough that a copy, or a transaction that changes them all, takes many log entries.
const MANY_ITEMS: i32 = 60_000;
const TAIL: &str = "after the faults";
const TAIL_COMMITS: u64 = 20;

fn setup() -> Setup {
    Setup::new(env!("CARGO_BIN_EXE_bucketsync"))
}

/// Runs on for a few checkpoints, and makes sure that the judge had something to judge at every stage.
async fn finish(rig: Rig<impl Server>) -> Verdict {
    rig.recorder.set_writing(true).await;
    rig.heal().await.unwrap();
    rig.recorder.note(TAIL);
    for _ in 0..TAIL_COMMITS {
        rig.recorder.advance().await.unwrap();
    }
    let verdict = rig.finish().await.unwrap();
    println!("{verdict}");
    assert!(verdict.checkpoints > 20 && verdict.rows_compared > 10_000, "{verdict}");
    assert!(verdict.terse_lines > 0, "{verdict}");
    // Each note opens a period, so neither the start nor the tail can stand in for a fault. A test that notes its
    // faults may do so as soon as it is running.
    let is_idle = |(period, next): (&Period, &Period)| {
        period.fresh_commits == 0 && (period.note != Rig::RUNNING || next.note == TAIL)
    };
    assert!(!verdict.periods.iter().zip(&verdict.periods[1..]).any(is_idle), "{verdict}");
    assert!(!verdict.fresh_commits_under_faults.contains(&0), "{verdict:?}");
    assert!(verdict.period(TAIL).unwrap().fresh_commits >= TAIL_COMMITS, "{verdict}");
    verdict
}

/// For a test that spoils disks by itself, until it has healed the cluster and drops this. Folding goes on for good.
#[must_use]
fn allow_losses(rig: &Rig) -> impl Sized + use<> {
    rig.recorder.start_folding();
    rig.recorder.allow(Allowance::Loss { from: 0 })
}

async fn inflict(rig: &mut Rig<impl Server>, faults: impl IntoIterator<Item = Fault>) {
    for fault in faults {
        rig.inflict(fault).await.unwrap();
    }
}

async fn wait_until(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    wait_for(what, async || is_so().await.then_some(())).await.unwrap();
}

/// Lets this many more commits reach tablets.
async fn run_for(rig: &Rig<impl Server>, commits: u64) {
    rig.recorder.wait_until_seen(rig.recorder.committed() + commits).await.unwrap();
}

/// A counter of the present leader's term.
async fn leaders_count(rig: &Rig, counter: &str) -> f64 {
    rig.cluster.leader().await.unwrap().metric(counter).await.unwrap()
}

/// Waits until the leader has made this much more of a counter's progress, and returns it.
async fn leader_after<'a>(rig: &'a Rig, counter: &str, more: f64) -> &'a Node {
    let leader = rig.cluster.leader().await.unwrap();
    let read = async || leader.metric(counter).await.unwrap_or(0.0);
    let goal = read().await + more;
    wait_until(counter, async || read().await >= goal).await;
    leader
}
