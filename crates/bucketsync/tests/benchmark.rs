//! The benchmark's phases, run as two shards that keep their tablets in files, against one real node.

use std::time::{Duration, SystemTime};

use bucketsync_fleet::bench::{Bench, Meter, Phase, Report, Shard, Source};
use bucketsync_fleet::{Class, Database, Habits, Layout, Pace, Rules, Service, Writer};
use bucketsync_testkit::{Cluster, Postgres};
use futures::future::join_all;

const TABLETS: u64 = 200;

#[tokio::test(flavor = "multi_thread")]
async fn shards_resume_from_their_files_and_their_reports_merge_into_one_wave() {
    let postgres = Postgres::start().unwrap();
    let database = Database::load(&postgres.url(), Layout::fieldline(TABLETS)).await.unwrap();
    let layout = database.layout();
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_bucketsync"), &postgres, layout.rules(Rules::Streams));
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
