//! A fixed set of seeds. `cargo run --release -p bucketsync-simulation` runs 10,000 more.

use bucketsync_simulation::{run, run_all, run_disasters, totals};
use rayon::prelude::*;

#[test]
fn every_promise_holds_and_the_hard_paths_are_reached() {
    let outcomes = run_all(0..48, |_| ());
    let broken: Vec<_> = outcomes.iter().filter_map(|it| Some((it.seed, it.breach.as_ref()?))).collect();
    assert!(
        broken.is_empty(),
        "repeat one with `cargo run -p bucketsync-simulation -- --seed N`: {broken:#?}"
    );

    let totals = totals(&outcomes);
    for what in [
        "appends acknowledged",
        "barriers passed",
        "changes of voters",
        "checkpoints compared with the source",
        "checkpoints from a node that was filling",
        "compactions",
        "copies from a peer",
        "nodes stopped by their own disk",
        "power cuts inside a write",
        "records lost or rolled back",
        "recoveries",
    ] {
        assert!(totals.contains_key(what), "no run had any {what}");
    }
    assert!(totals["incarnations"] > outcomes.len() as u64, "no run had a cold start");
    assert!(totals["leaderships"] > totals["incarnations"], "no run had an election");
}

#[test]
fn every_promise_holds_through_disasters() {
    let outcomes: Vec<_> = (0..32).into_par_iter().map(run_disasters).collect();
    let broken: Vec<_> = outcomes.iter().filter_map(|it| Some((it.seed, it.breach.as_ref()?))).collect();
    assert!(broken.is_empty(), "repeat one with `--disasters --seed N`: {broken:#?}");
    assert_eq!(outcomes[0], run_disasters(0));

    let totals = totals(&outcomes);
    for what in [
        "archives restored by the judge",
        "checkpoints from a node without a majority",
        "cold starts held to the archive",
        "second clusters refused",
    ] {
        assert!(totals.contains_key(what), "no run had any {what}");
    }
}

/// A seed's story changes with the code, so each of their faults also has a model scenario or a scripted run.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [700_097, 806_478, 1_012_732, 1_013_594] {
        assert_eq!(run(seed).breach, None, "seed {seed}");
    }
}

#[test]
fn a_run_repeats_from_its_seed() {
    let outcomes = run_all(48..52, |_| ());
    for outcome in &outcomes {
        assert_eq!(*outcome, run(outcome.seed));
    }
    assert_ne!(outcomes[0].digest, outcomes[1].digest);
}
