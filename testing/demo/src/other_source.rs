//! The demo on a source other than Postgres. The Fieldline load is written for Postgres, so this runs the checker's.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use bucketsync_checker::{Server, Setup, Workload, source};
use tokio::signal::unix::Signal;

use crate::dashboard::Dashboard;
use crate::{Options, interruptible, print_things_to_try, restart_ended_nodes, step};

/// The checker's transactions have one to ten changes.
const CHANGES_IN_A_TRANSACTION: f64 = 5.5;
/// It keeps every line that each tablet is sent.
const MAX_TABLETS: u64 = 30;

pub async fn run<S: Server>(name: &str, binary: &Path, options: &Options, ctrl_c: &mut Signal) -> Result<()> {
    let workload = Workload {
        transactions_per_second: f64::from(options.rate) / CHANGES_IN_A_TRANSACTION,
        roaming_tablets: options.tablets.min(MAX_TABLETS) as usize,
        ..Workload::default()
    };
    let starting = format!("Starting {name} and three nodes, and copying the rows");
    let start = step(&starting, Setup::<S> { workload, ..Setup::new(binary) }.start());
    let Some(rig) = interruptible(ctrl_c, start).await? else { bail!("interrupted") };
    print_things_to_try(&rig.cluster, binary, (name, &rig.source.url()), &source::user_id(0), options)
        .await?;

    let watch = async {
        let mut dashboard = Dashboard::new();
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (committed, seen) = (rig.recorder.committed(), rig.recorder.seen());
            dashboard
                .show(vec![format!("{name:<9} commit {committed}, and tablets have {seen}")], &rig.cluster)
                .await;
            restart_ended_nodes(&rig.cluster, &dashboard)?;
        }
    };
    interruptible(ctrl_c, options.limit(watch)).await?;
    println!();
    let comparing = format!("Comparing every checkpoint with {name}");
    if let Some(verdict) = interruptible(ctrl_c, step(&comparing, rig.finish())).await? {
        println!("All {} checkpoints held exactly the rows of one commit.", verdict.checkpoints);
    }
    Ok(())
}
