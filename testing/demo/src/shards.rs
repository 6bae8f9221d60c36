//! The demo on a directory and its shards, between which tenants keep moving.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use bucketsync_client::Mode;
use bucketsync_fleet::Latencies;
use bucketsync_fleet::shards::{Databases, Load, RULES, Tablets};
use bucketsync_testkit::Cluster;
use indicatif::HumanCount;
use tokio::signal::unix::Signal;

use crate::dashboard::Dashboard;
use crate::{ARRIVAL, Options, interruptible, print_things_to_try, restart_ended_nodes, step};

const MOVE_INTERVAL: Duration = Duration::from_secs(1);

/// Each tablet has a tenant of its own.
pub async fn run(shards: usize, binary: &Path, options: &Options, ctrl_c: &mut Signal) -> Result<()> {
    let start = async {
        let starting = format!("Starting a directory and {shards} shards");
        let databases = step(&starting, async { Databases::start(shards) }).await?;
        let load = Load::fill(&databases, options.tablets as usize)?;
        let cluster = Cluster::builder(binary, &databases.directory, RULES)
            .configure(|config| config["replication"]["connections"] = databases.connections(shards));
        let cluster = step("Starting three nodes, and copying the rows", cluster.start()).await?;
        Ok((databases, load, cluster))
    };
    let Some((databases, load, cluster)) = interruptible(ctrl_c, start).await? else { bail!("interrupted") };
    let mut tablets = Tablets::default();
    tablets.connect(&cluster, &load, (load.tenants.len(), ARRIVAL), |_| Mode::Full)?;
    let is_over = Arc::new(AtomicBool::new(false));
    let writers = load.write(&databases, options.rate.into(), &is_over).await?;
    for (nth, shard) in databases.shards.iter().enumerate() {
        println!("{:<12} {}", format!("Shard s{nth}"), shard.url());
    }
    print_things_to_try(&cluster, binary, ("Directory", &databases.directory.url()), "u0", options).await?;

    let watch = async {
        let mut dashboard = Dashboard::new();
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            dashboard.show(describe(&load, &tablets, shards), &cluster).await;
            restart_ended_nodes(&cluster, &dashboard)?;
            tablets.ensure_right()?;
        }
    };
    let watch = async {
        let outcome = interruptible(ctrl_c, options.limit(watch)).await;
        is_over.store(true, Relaxed);
        outcome
    };
    // A move that is under way is finished.
    let (watched, moved) =
        tokio::join!(watch, load.keep_moving(&databases, (MOVE_INTERVAL, &is_over), None, 1));
    watched.and(moved)?;
    writers.join_all().await.into_iter().collect::<Result<()>>()?;
    println!();
    let judge = step("Comparing tablets with their tenants' homes", tablets.judge(&databases, &load));
    if let Some(rows) = interruptible(ctrl_c, judge).await? {
        let (rows, moves) = (HumanCount(rows as u64), HumanCount(load.moves.load(Relaxed)));
        println!(
            "All tablets hold exactly their rows ({rows} in all), and none saw a part of {moves} moves."
        );
    }
    Ok(())
}

fn describe(load: &Load, tablets: &Tablets, shards: usize) -> Vec<String> {
    let residents = |shard| load.tenants.iter().filter(|it| it.home.load(Relaxed) == shard).count();
    let residents = Vec::from_iter((0..shards).map(|shard| format!("s{shard}: {}", residents(shard))));
    let mut waits = Latencies::default();
    tablets.all.iter().for_each(|it| waits.merge(&it.waits.lock()));
    let [p50, p99] = [0.5, 0.99]
        .map(|it| waits.quantile(it).map_or("-".to_owned(), |wait| format!("{} ms", wait.as_millis())));
    vec![
        format!("Shards    {} changes", HumanCount(load.changes.load(Relaxed))),
        format!("Tenants   {}, after {} moves", residents.join(", "), load.moves.load(Relaxed)),
        format!("Tablets   commit to tablet p50 {p50}, p99 {p99}"),
    ]
}
