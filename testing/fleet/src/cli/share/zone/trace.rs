//! Prints what each surviving node is doing, twice a second.

use std::time::{Duration, SystemTime};

use bucketsync_testkit::Node;
use futures::future::join_all;
use tokio::time::{interval, timeout};

use super::super::stage::Stage;
use crate::clock;
use crate::process::{Process, number_after};

const PERIOD: Duration = Duration::from_millis(500);
const LEAD: Duration = Duration::from_secs(2);

/// Never returns.
pub async fn trace(stage: &Stage, nodes: &[&Node], fault_at: SystemTime) -> ! {
    clock::sleep_until(clock::micros(fault_at - LEAD)).await;
    eprintln!(
        "\nSeconds from the fault, and each survivor's streams, wait in seconds and cores. `!` has no room."
    );
    let cpu = || Vec::from_iter(nodes.iter().map(|node| Process(node.process_id()?).cpu_seconds()));
    let (mut ticks, mut before) = (interval(PERIOD), cpu());
    loop {
        ticks.tick().await;
        let (seconds, now) = ((clock::now() as f64 - clock::micros(fault_at) as f64) / 1e6, cpu());
        let states = join_all(nodes.iter().map(|node| timeout(PERIOD, state(stage, node)))).await;
        let columns = states.into_iter().zip(now.iter().zip(&before)).map(|(state, (now, before))| {
            let cores = now.zip(*before).map_or(0.0, |(now, before)| (now - before) / PERIOD.as_secs_f64());
            format!(" |{:>14} {cores:.2}", state.ok().flatten().as_deref().unwrap_or("no answer"))
        });
        eprintln!("{seconds:5.1}{}", String::from_iter(columns));
        before = now;
    }
}

async fn state(stage: &Stage, node: &Node) -> Option<String> {
    let (metrics, room) = tokio::join!(stage.get(node, "/metrics"), stage.get(node, "/probes/room"));
    let metrics = String::from_utf8(metrics.ok()?).ok()?;
    let streams = number_after(&metrics, "bucketsync_tablets ")?;
    let wait = number_after(&metrics, "bucketsync_tablet_wait_seconds ")?;
    Some(format!("{streams} {wait:5.2}{}", if room.is_ok() { ' ' } else { '!' }))
}
