//! The simulator's scenarios, at a small size: each ends with the rows that Postgres gives.

use std::path::Path;

use bucketsync_fleet::scenario::{self, Outcome, Scenario};

const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/fleet/scenarios");

async fn run(text: &str) -> anyhow::Result<Outcome> {
    let mut scenario = Scenario::parse(text, 0.2)?;
    (scenario.writes, scenario.writes_per_second) = (scenario.writes.min(30), 100.0);
    scenario::run(&scenario, env!("CARGO_BIN_EXE_bucketsync").as_ref(), Some(256)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_scenario_ends_with_the_right_rows_and_no_refusal_on_a_small_node() {
    for entry in std::fs::read_dir(SCENARIOS).unwrap() {
        let path = entry.unwrap().path();
        let outcome = run(&std::fs::read_to_string(&path).unwrap()).await;
        let outcome = outcome.unwrap_or_else(|error| panic!("{}: {error:#}", path.display()));
        assert!(outcome.judged_rows > 0 && outcome.retries == 0, "{}: {outcome:?}", path.display());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tablet_that_gets_other_rows_than_expected_fails_the_run() {
    let text = std::fs::read_to_string(Path::new(SCENARIOS).join("bulk-update.yaml")).unwrap();
    let error = run(&text.replace("depot = $1", "depot = $1 AND id > 20")).await.unwrap_err();
    assert!(format!("{error:#}").contains("which Postgres does not give it"), "{error:#}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tablets_that_return_warm_and_cold_are_judged_on_the_writes_that_they_missed() {
    let text = std::fs::read_to_string(Path::new(SCENARIOS).join("social-graph.yaml")).unwrap();
    let run = async |text: &str| {
        let mut scenario = Scenario::parse(text, 0.02)?;
        (scenario.writes, scenario.returns) = (30, true);
        scenario::run(&scenario, env!("CARGO_BIN_EXE_bucketsync").as_ref(), None).await
    };
    let outcome = run(&text).await.unwrap();
    assert_eq!(outcome.returns.iter().filter(|each| !each.p99.is_zero()).count(), 2, "{outcome:?}");

    // The load has 1,000 posts and each round adds 30, so this is wrong only after the last round.
    let error =
        run(&text.replace("FROM posts p WHERE", "FROM posts p WHERE id <= 1060 AND")).await.unwrap_err();
    assert!(format!("{error:#}").contains("which Postgres does not give it"), "{error:#}");
}
