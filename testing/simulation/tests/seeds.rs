//! A fixed set of seeds of each mix. `cargo run --release -p bucketsync-simulation` runs 10,000 more.

use std::collections::BTreeMap;
use std::ops::Range;

use bucketsync_simulation::{Mix, Topology, run, run_all, totals};

/// Fails unless every promise holds, and each of the `paths` is reached. Returns the counts.
fn assert_sound(
    mix: Mix,
    topology: Topology,
    seeds: Range<u64>,
    paths: &[&str],
) -> BTreeMap<&'static str, u64> {
    let outcomes = run_all(mix, topology, seeds, |_| ());
    let broken: Vec<_> = outcomes.iter().filter_map(|it| Some((it.seed, it.breach.as_ref()?))).collect();
    assert!(broken.is_empty(), "docs/simulation.md says how to repeat a seed of {mix:?}: {broken:#?}");
    let totals = totals(&outcomes);
    paths.iter().for_each(|what| assert!(totals.contains_key(what), "no run had any {what}"));
    totals
}

#[test]
fn every_promise_holds_and_the_hard_paths_are_reached() {
    let paths = [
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
        "source: failover that loses nothing",
    ];
    let totals = assert_sound(Mix::Nodes, Topology::OneSource, 0..48, &paths);
    assert!(totals["incarnations"] > 48, "no run had a cold start");
    assert!(totals["leaderships"] > totals["incarnations"], "no run had an election");
}

#[test]
fn every_promise_holds_through_disasters() {
    let paths = [
        "`adopt` when asked",
        "`deploy` when asked",
        "archives restored by the judge",
        "checkpoints from a node without a majority",
        "cold starts held to the archive",
        "commits taken back after `adopt`",
        "commits that both sides had lost",
        "second clusters refused",
        "tablets that had a lost checkpoint",
    ];
    assert_sound(Mix::Disasters, Topology::OneSource, 0..48, &paths);
}

#[test]
fn every_checkpoint_has_the_rows_of_one_commit_through_migrations_and_deploys() {
    let paths = [
        "changes of holds",
        "deploys",
        "edited definitions that kept their buckets",
        "fault: power cut everywhere",
        "filters that came and went",
        "rollbacks to a standby",
        "snapshots kept while awaited",
        "snapshots renewed",
        "source: commits kept invisible",
        "source: slot lost",
        "streams started again in their session",
        "ticks with a commit set aside",
        "ticks with changes deferred",
        "ticks with a copy's notes on disk",
        "verifications",
        "write checkpoints",
        "writes that were open while their table was published",
    ];
    assert_sound(Mix::Ingest, Topology::OneSource, 0..96, &paths);
}

#[test]
fn with_several_sources_each_keeps_its_prefix_and_no_row_overtakes_a_revocation() {
    let paths = [
        "checkpoints held to the order of revocations",
        "checkpoints served beside a part of a commit",
        "fault: leader killed inside a commit",
        "new grants held to the shards' revocations",
        "restarts with one more source",
        "source: failover beside an old primary",
        "source: slot lost",
        "write checkpoints",
    ];
    assert_sound(Mix::Ingest, Topology::SeveralSources, 0..32, &paths);
}

#[test]
fn with_several_sources_every_promise_holds_through_disasters() {
    let paths =
        ["commits taken back after `adopt`", "source: restored", "tablets that had a lost checkpoint"];
    assert_sound(Mix::Disasters, Topology::SeveralSources, 0..32, &paths);
}

#[test]
fn every_tenant_has_the_rows_of_its_home_through_moves() {
    let paths =
        ["misspelt homes", "moves of tenants", "tenants judged in the middle of a move", "write checkpoints"];
    assert_sound(Mix::Ingest, Topology::Tenants, 0..24, &paths);
    assert_sound(Mix::Disasters, Topology::Tenants, 0..24, &paths);
}

/// Each of these broke a promise in release 0.5.0.
#[test]
fn seeds_that_once_failed_hold() {
    for seed in [77100120182, 77100120175, 77100050168, 77100260103] {
        assert_sound(Mix::Disasters, Topology::Tenants, seed..seed + 1, &[]);
    }
    assert_sound(Mix::Disasters, Topology::SeveralSources, 77100240149..77100240150, &[]);
}

#[test]
fn a_run_repeats_from_its_seed() {
    let alone = [Mix::Nodes, Mix::Disasters, Mix::Ingest].map(|mix| (mix, Topology::OneSource));
    for (mix, topology) in alone.into_iter().chain([(Mix::Ingest, Topology::SeveralSources)]) {
        let outcomes = run_all(mix, topology, 96..99, |_| ());
        for outcome in &outcomes {
            assert_eq!(*outcome, run(mix, topology, outcome.seed));
        }
        assert_ne!(outcomes[0].digest, outcomes[1].digest);
    }
}

/// The digests cover every op, key, record and stored state, and the order of the entries. So a change that is meant to keep
/// ingest's behaviour must keep them. After any other, or one to the cluster's timing or to the simulation, run this test with
/// `RECORD_GOLDEN=1`.
#[test]
fn fixed_seeds_make_the_entries_that_were_recorded() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ingest_digests.txt");
    let outcomes = run_all(Mix::Ingest, Topology::OneSource, 200..224, |_| ());
    let digests: String =
        outcomes.iter().map(|it| format!("{} {:016x}\n", it.seed, it.entries_digest)).collect();
    if std::env::var_os("RECORD_GOLDEN").is_some() {
        std::fs::write(path, &digests).unwrap();
    }
    assert_eq!(digests, std::fs::read_to_string(path).unwrap());
}
