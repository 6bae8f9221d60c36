//! Picks a server for each connection, as a load balancer would.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_client::{Endpoint, get};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

/// Every shard probes every server, so this is longer than one balancer's would be.
const PROBE_PERIOD: Duration = Duration::from_secs(5);
const PROBE_LIMIT: Duration = Duration::from_secs(10);

/// Whether each server passed its last probe.
pub(super) struct Balancer(Vec<AtomicBool>);

impl Balancer {
    pub fn new(servers: usize) -> Self {
        Self((0..servers).map(|_| true.into()).collect())
    }

    /// Any server that passed, other than the one that has just failed the tablet. If there is none, any other.
    pub fn pick(&self, failed: Option<usize>) -> usize {
        let others = || (0..self.0.len()).filter(|&server| Some(server) != failed);
        let passed = others().filter(|&server| self.0[server].load(Relaxed)).choose(&mut rand::rng());
        passed.or_else(|| others().choose(&mut rand::rng())).unwrap_or(0)
    }

    /// For when nothing listens at a server's port. Returns whether there is another to try at once, as HAProxy would.
    pub fn redispatch(&self, server: usize) -> bool {
        self.0[server].store(false, Relaxed);
        self.0.iter().any(|passed| passed.load(Relaxed))
    }

    /// Never returns.
    pub async fn probe(&self, endpoints: &[Endpoint], path: &str) {
        let watch = async |(endpoint, passed): (&Endpoint, &AtomicBool)| loop {
            let answer = timeout(PROBE_LIMIT, get(endpoint, path, "none")).await;
            passed.store(matches!(answer, Ok(Ok(_))), Relaxed);
            sleep(PROBE_PERIOD.mul_f32(rand::random_range(0.5..1.5))).await;
        };
        join_all(endpoints.iter().zip(&self.0).map(watch)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_avoids_servers_that_failed_while_there_are_others() {
        let balancer = Balancer::new(3);
        let picks = |failed| Vec::from_iter((0..200).map(|_| balancer.pick(failed)).collect::<BTreeSet<_>>());
        assert_eq!((picks(None), picks(Some(1))), (vec![0, 1, 2], vec![0, 2]));
        [0, 2].into_iter().for_each(|server| balancer.0[server].store(false, Relaxed));
        assert_eq!((picks(None), picks(Some(1))), (vec![1], vec![0, 2]));
        assert!(balancer.redispatch(0) && !balancer.redispatch(1));
        assert_eq!(Balancer::new(1).pick(Some(0)), 0);
    }
}
