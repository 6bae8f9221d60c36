//! A second cluster, of one node, that has been given the same archive and network. It must change nothing in the archive, and the
//! two clusters must never meet.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::Request;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::judge::Judge;
use crate::network::address;
use crate::node::{Disks, Process, Surroundings};
use crate::postgres::Postgres;

pub const RIVAL: usize = 99;

pub struct Rival {
    process: Process,
    pub until: u64,
}

impl Rival {
    /// Its sources are clones of the other's, or else new. Its operator keeps telling it to take that over.
    pub fn start(around: &Surroundings, is_clone: bool, until: u64, rng: &mut SmallRng) -> Self {
        let copy = if is_clone { Postgres::cloned } else { Postgres::counterpart };
        let sources = Vec::from_iter(around.sources.iter().map(|it| copy(it, "staging", rng.random())));
        let now = around.judge.lock().now;
        sources.iter().for_each(|it| it.lock().advance_to(now));
        let around = Surroundings { sources, judge: Arc::default(), is_judged: false, ..around.clone() };
        let peers = Some(vec![address(RIVAL).to_string()]);
        let process =
            Process::start(RIVAL, &Disks::empty(), peers, &around, rng).expect("an empty node starts");
        process.spawn(|workload| async move {
            while workload.cluster.recover().await.is_err() && workload.handle().is_none() {
                tokio::time::sleep(Duration::from_millis(300)).await;
            }
            loop {
                _ = workload.request(Request::Adopt).await;
                tokio::time::sleep(Duration::from_millis(300)).await;
            }
        });
        Self { process, until }
    }

    /// It may stop, as when the image that it is fetching is replaced.
    pub fn step(&mut self, time: Duration, around: &Surroundings, judge: &mut Judge) {
        self.process.workload.around.sources.iter().for_each(|it| it.lock().advance_to(judge.now));
        if self.process.step(time).is_some() {
            self.until = 0;
        }
        if around.archive.changes.lock().contains_key(&RIVAL) {
            judge.condemn("a second cluster has changed the archive");
        }
        if around.network.has_called_another(RIVAL) {
            judge.condemn("a second cluster has called a node of the first");
        }
        let status = self.process.inside(|cluster| cluster.archive_status());
        if judge.now >= self.until && status.and_then(|it| it.problem).is_some() {
            judge.count("second clusters refused");
        }
    }
}
