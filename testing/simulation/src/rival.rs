//! A second cluster, of one node, that has been given the same archive and network. It must change nothing in the archive, and the
//! two clusters must never meet.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_cluster::Owner;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::judge::Judge;
use crate::network::address;
use crate::node::{Disks, Process, Surroundings};
use crate::witness::SimWitness;

pub const RIVAL: usize = 99;

pub struct Rival {
    process: Process,
    pub until: u64,
}

impl Rival {
    /// With a `record`, its source is a clone of the other's, and its operator keeps telling it to take that over.
    pub fn start(around: &Surroundings, record: Option<Owner>, until: u64, rng: &mut SmallRng) -> Self {
        let witness = SimWitness::new(rng.random());
        witness.restart(record);
        let around =
            Surroundings { witness, source_address: "staging", judge: Arc::default(), ..around.clone() };
        let process =
            Process::start_idle(RIVAL, &Disks::empty(), Some(vec![address(RIVAL).to_string()]), &around, rng)
                .expect("an empty node starts");
        process.spawn(|workload| async move {
            while workload.cluster.recover().await.is_err() {
                tokio::time::sleep(Duration::from_millis(300)).await;
            }
        });
        Self { process, until }
    }

    /// It may stop, as when the image that it is fetching is replaced.
    pub fn step(&mut self, time: Duration, around: &Surroundings, judge: &mut Judge) {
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
