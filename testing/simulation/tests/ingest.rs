//! A fixed set of seeds of the ingest scenario. `cargo run --release -p bucketsync-simulation -- --ingest` runs 10,000 more.

use bucketsync_simulation::{ingest, totals};
use rayon::prelude::*;

#[test]
fn every_checkpoint_has_the_rows_of_one_commit_and_the_hard_paths_are_reached() {
    let outcomes: Vec<_> = (0..96).into_par_iter().map(ingest::run).collect();
    let broken: Vec<_> = outcomes.iter().filter_map(|it| Some((it.seed, it.breach.as_ref()?))).collect();
    assert!(
        broken.is_empty(),
        "repeat one with `cargo run -p bucketsync-simulation -- --ingest --seed N`: {broken:#?}"
    );

    let totals = totals(&outcomes);
    for what in [
        "changes of holds",
        "commits kept invisible",
        "deploys",
        "edited definitions that kept their buckets",
        "filters that came and went",
        "lost slots",
        "power cuts",
        "rollbacks to a standby",
        "snapshots kept while awaited",
        "snapshots renewed",
        "streams started again in their session",
        "ticks with a copy's notes on disk",
        "verifications",
        "write checkpoints",
        "writes that were open while their table was published",
    ] {
        assert!(totals.contains_key(what), "no run had any {what}");
    }
}

#[test]
fn a_run_makes_the_same_entries_from_the_same_seed() {
    let digests = [96, 97, 98].map(|seed| {
        let outcome = ingest::run(seed);
        assert_eq!(outcome, ingest::run(seed));
        outcome.digest
    });
    assert_ne!(digests[0], digests[1]);
}

/// The digests cover every op, key, record and stored state, and the order of the entries. So a change that is meant to keep
/// ingest's behaviour must keep them. After any other, or one to the simulation, run this test with `RECORD_GOLDEN=1`.
#[test]
fn fixed_seeds_make_the_entries_that_were_recorded() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ingest_digests.txt");
    let line = |seed| format!("{seed} {:016x}\n", ingest::run(seed).digest);
    let digests: String = (200..224).into_par_iter().map(line).collect();
    if std::env::var_os("RECORD_GOLDEN").is_some() {
        std::fs::write(path, &digests).unwrap();
    }
    assert_eq!(digests, std::fs::read_to_string(path).unwrap());
}

/// Each has found a fault once. Any change to the simulation gives a seed another story, so those faults have scripted
/// tests too: `a_verification_whose_caller_has_gone_is_dropped`,
/// `a_value_that_was_kept_before_a_lapse_is_not_written_beside_a_new_guard` and
/// `a_transaction_that_a_new_sender_decodes_otherwise_is_not_resumed_by_count`.
#[test]
fn the_seeds_that_found_faults_pass() {
    for seed in [11, 53, 315, 443, 1406] {
        assert_eq!(ingest::run(seed).breach, None, "seed {seed}");
    }
}
