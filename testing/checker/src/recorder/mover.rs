//! Moves tenants between shards, in the steps that the manual gives an operator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tokio::time::sleep;

use super::Run;
use super::writer::RETRY;
use crate::record::Event;
use crate::shards;

pub async fn keep_moving(run: Arc<Run>, mut random: StdRng) {
    let (shards, mut tenant) = (&run.target.shards, 0);
    let mut homes = Vec::from_iter((0..shards.tenants()).map(|it| shards.first_home(it)));
    loop {
        // Some tenants move on before the cluster can have finished their last move.
        if random.random_ratio(2, 3) {
            sleep(Duration::from_millis(random.random_range(0..1500))).await;
            tenant = random.random_range(0..homes.len());
        }
        let _moving = run.moving.lock().await;
        let (from, to) =
            (homes[tenant], (homes[tenant] + random.random_range(1..shards.uris.len())) % shards.uris.len());
        insist(|| shards.copy(tenant, from, to)).await;
        let mut writer = run.tenants[tenant].lock().await;
        insist(|| shards.copy(tenant, from, to)).await;
        insist(|| shards::set_home(&run.target.source, tenant, to, writer.state().tick)).await;
        run.record.enter(Event::Moved);
        writer.turn_to(shards.uri_of(tenant, to));
        drop(writer);
        insist(|| shards.delete(tenant, from)).await;
        homes[tenant] = to;
    }
}

async fn insist<F: Future<Output = Result<()>>>(step: impl Fn() -> F) {
    while step().await.is_err() {
        sleep(RETRY).await;
    }
}
