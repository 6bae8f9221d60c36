//! The benchmark at a tiny size, against one real node: in shards, and the parts that do not run by default.

use std::time::{Duration, SystemTime};

use bucketsync_fleet::bench::{Bench, Meter, Phase, Report, Shard, Source};
use bucketsync_fleet::cli::Command;
use bucketsync_fleet::{Class, Database, Habits, Layout, Pace, Rules, Service, Writer};
use bucketsync_testkit::{Cluster, Postgres};
use clap::Parser;
use futures::future::join_all;

const BINARY: &str = env!("CARGO_BIN_EXE_bucketsync");
const TABLETS: u64 = 200;

/// Runs `bucketsync-fleet bench` with these flags on a node of its own. Every tablet's rows are judged.
async fn launch_bench(flags: &str) -> Report {
    run(&format!("bench --launch 1 {flags}")).await
}

async fn run(command: &str) -> Report {
    run_as_given(&format!("{command} --sample 1")).await
}

async fn run_as_given(command: &str) -> Report {
    let dir = tempfile::tempdir().unwrap();
    let out = dir.path().join("report");
    let paths = ["--bucketsync", BINARY, "--out", out.to_str().unwrap()];
    let line = format!("bucketsync-fleet {command} --patience 90 --json");
    Command::try_parse_from(line.split(' ').chain(paths)).unwrap().run().await.unwrap();
    Report::load(&out).unwrap()
}

#[track_caller]
fn figure(report: &Report, name: &str) -> f64 {
    let figures = report.figures();
    let found = figures.iter().find(|figure| figure.name == name);
    found.unwrap_or_else(|| panic!("no {name} in {figures:#?}")).value
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_is_measured_before_during_and_after_under_connected_tablets() {
    let report =
        launch_bench("--only compaction --tablets 20 --backlog 5000 --rate 200 --steady-seconds 2").await;

    assert!(figure(&report, "history.changes") >= 5000.0);
    for phase in [Phase::Steady, Phase::Compacting, Phase::Compacted] {
        let section = &report.sections[&phase];
        assert_eq!(
            (section.tablets, section.tally.failures, section.tally.counters.resets),
            (20, 0, 0),
            "{phase:?}"
        );
    }
    // A compaction this small may end before any change has arrived, so it need have no waits.
    for name in ["steady.commit_to_tablet_p99_ms", "compacting.seconds", "compacted.commit_to_tablet_p99_ms"]
    {
        assert!(figure(&report, name) > 0.0, "{name}");
    }
    // Once on the backlog, and once after it was compacted.
    assert_eq!(figure(&report, "checked.tablets_against_postgres"), 2.0 * 20.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sweep_brings_the_same_tablets_back_at_five_rates() {
    let report = launch_bench("--only overload --tablets 60 --night 100 --away-nights 1").await;

    let at = |point: usize, name| figure(&report, &format!("overload_{point}.{name}"));
    assert_eq!((at(5, "arrivals_per_s") / at(1, "arrivals_per_s")).round(), 20.0);
    for point in 1..=5 {
        assert_eq!(["tablets", "unfinished", "refusals"].map(|name| at(point, name)), [60.0, 0.0, 0.0]);
        assert!(at(point, "finished_per_s") > 0.0 && at(point, "rows") > at(1, "rows") / 2.0);
    }
    assert!(figure(&report, "checked.tablets_against_postgres") >= 5.0 * 60.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_way_of_granting_buckets_passes_a_cold_wave() {
    for rules in ["nested", "claims", "subscriptions", "scattered --no-tls"] {
        let size =
            "--tablets 40 --night 300 --away-nights 1 --turnover 0.1 --wave-seconds 1 --steady-seconds 1";
        let report = launch_bench(&format!("--only wave --cold --rules {rules} {size}")).await;

        let [tablets, rows] =
            ["tablets", "rows"].map(|what| figure(&report, &format!("checked.{what}_against_postgres")));
        // A region and a crew have 220 rows, and 40 work orders nearly 200 more.
        assert!(tablets >= 40.0 && rows / tablets > 350.0, "{rules}: {rows} rows of {tablets} tablets");
        assert_eq!(figure(&report, "checked.wrong_answers"), 0.0, "{rules}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_huge_transaction_changes_every_row_and_its_memory_is_measured() {
    let report = launch_bench("--only transaction --tablets 20").await;

    assert_eq!(figure(&report, "transaction.rows"), figure(&report, "load.rows"));
    assert!(figure(&report, "transaction.catch_up_s") > 0.0);
    assert!(figure(&report, "transaction.peak_growth_mb") < figure(&report, "transaction.server_memory_mb"));
    assert_eq!(figure(&report, "checked.tablets_against_postgres"), 20.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_resume_from_their_files_and_their_reports_merge_into_one_wave() {
    let postgres = Postgres::start().unwrap();
    let database = Database::load(&postgres.url(), Layout::fieldline(TABLETS)).await.unwrap();
    let layout = database.layout();
    let cluster = Cluster::builder(BINARY, &postgres, layout.rules(Rules::Streams));
    let cluster = cluster.voters(1).start().await.unwrap();
    let service = Service::new(&cluster.urls(), cluster.signer().clone()).unwrap();
    let metrics =
        Source::Metrics { endpoint: service.endpoints[0].clone(), token: cluster.admin_token().into() };
    let bench = || Bench {
        database: database.clone(),
        service: service.clone(),
        habits: Habits::default(),
        meter: Meter(vec![metrics.clone()]),
        patience: Duration::from_secs(90),
        report: Report::new(layout),
    };
    let dir = tempfile::tempdir().unwrap();
    let shards = [0, 1].map(|i| (format!("{i}/2").parse::<Shard>().unwrap(), dir.path().join(i.to_string())));

    for (shard, file) in &shards {
        let devices = bench().sync(shard.load(file, layout, 0.5).unwrap()).await.unwrap();
        shard.save(file, layout, &devices).unwrap();
    }
    assert!(shards[0].0.load(&shards[1].1, layout, 0.5).is_err(), "it is the other shard's file");
    bench().write(Phase::History, Pace::Bulk { changes: 1000 }, 4).await.unwrap();

    let writer = Writer::start(&database, Pace::steady(100.0), 4).await.unwrap();
    let start = SystemTime::now();
    let waves = join_all(shards.iter().map(async |(shard, file)| {
        let mut bench = bench();
        let fleet = bench.wave(shard.load(file, layout, 0.5).unwrap(), start, Duration::from_secs(1)).await;
        (bench, fleet.unwrap())
    }))
    .await;
    writer.stop().await.unwrap();
    let mut merged = Report::new(layout);
    for (mut bench, fleet) in waves {
        bench.settle(Phase::Steady, &fleet).await.unwrap();
        bench.report.save(&dir.path().join("report")).unwrap();
        merged.merge(&Report::load(&dir.path().join("report")).unwrap()).unwrap();
    }

    merged.verdict().unwrap();
    let wave = &merged.sections[&Phase::Wave];
    assert_eq!((wave.tablets, wave.tally.all_arrivals().count()), (TABLETS, TABLETS));
    assert!(wave.server_cpu_seconds.is_some_and(|cpu| cpu > 0.0));
    assert!(merged.total().judged_tablets > TABLETS / 3);
    // Tablets that had forgotten their positions would have been sent all of their 400 rows again.
    assert!(wave.tally.counters.puts < TABLETS * 150, "{:?}", wave.tally.counters);
    let night = wave.tally.downloads[Class::Night as usize];
    assert!(0 < night.needed && night.needed <= night.sent, "{night:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn one_nodes_share_is_measured_beside_its_floors_although_the_leader_is_killed() {
    let report = run("share --tablets 60 --cores 1 --seconds 4 --kill leader").await;

    for name in ["cold_tablets_per_s", "reconnect_us", "replica_change_us", "leader_change_us", "wave_p99_ms"]
    {
        assert!(figure(&report, &format!("share.{name}")) > 0.0, "{name}");
    }
    let kinds = Vec::from_iter(report.summary.iter().filter(|figure| figure.name.starts_with("millicores.")));
    assert!(kinds.len() == 5 && kinds.iter().all(|kind| kind.floor > Some(0.0)), "{kinds:?}");
    // The herd is as far behind as the wave was: a region's 200 rows, and most of 220 others.
    assert!(figure(&report, "herd.rows") > 60.0 * 300.0);
    // Before the night, after the wave, and after the herd.
    assert!(figure(&report, "checked.tablets_against_postgres") > 2.5 * 60.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn every_job_of_the_grown_load_is_timed_and_its_tablets_are_judged() {
    let report = run_as_given(
        "grown --rows 600000 --rate 250 --only replica,batches,commit,verify,deploy,repair --seconds 90",
    )
    .await;

    let grown = |name: &str| figure(&report, &format!("grown.{name}"));
    for name in [
        "first_copy.rows_per_s",
        "new_replica.served_s",
        "backfill.readers_wait_s",
        "large_update.longest_wait_s",
        "repair.served_s",
    ] {
        assert!(grown(name) > 0.0, "{name}");
    }
    assert_eq!(["verify", "deploy", "repair"].map(|job| grown(&format!("{job}.has_ended"))), [1.0; 3]);
    assert!(figure(&report, "checked.tablets_against_postgres") > 500.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}

#[cfg(target_os = "linux")]
const FROZEN_ZONE: &str =
    "zone --tablets 90 --replicas 0 --cores 2 --seconds 4 --at 1 --hold 2 --speeds 2 --silence 30 --retry 1";

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn the_shipped_balancer_cuts_a_frozen_zones_streams_before_its_tablets_would_give_up() {
    let report = run(FROZEN_ZONE).await;

    assert!(figure(&report, "wave.outages") > 0.0);
    assert!(figure(&report, "wave.outage_noticed_p99_ms") < 10_000.0);
    assert_eq!(figure(&report, "wave.unfinished"), 0.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn the_tablets_of_a_frozen_zone_are_timed_from_the_fault() {
    let never_cuts = tempfile::NamedTempFile::new().unwrap();
    let config = include_str!("../../../deploy/haproxy.cfg").replace("lua-load deploy/haproxy.lua", "");
    std::fs::write(&never_cuts, config).unwrap();
    let report = run(&format!("{FROZEN_ZONE} --haproxy {}", never_cuts.path().display())).await;

    // Nothing tells the tablets, so they notice only the silence. That may have begun just before the fault.
    let [noticed, back] =
        ["outage_noticed_p99_ms", "outage_p99_ms"].map(|it| figure(&report, &format!("wave.{it}")));
    assert!(noticed > 10_000.0 && back > noticed + 900.0, "{noticed} and {back}");
    assert!(figure(&report, "wave.outages") > 0.0);
    assert_eq!(figure(&report, "wave.unfinished"), 0.0);
    // Before the night, and after the fault.
    assert!(figure(&report, "checked.tablets_against_postgres") > 1.5 * 90.0);
    assert_eq!(figure(&report, "checked.wrong_answers"), 0.0);
}
