//! Counts the ops and bytes that are sent for each stream of the sync config.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use smallvec::SmallVec;

/// Deploys may bring new names for ever. Those past the limit share the last meter.
const METERS: usize = 1024;
const OTHERS: &str = "(others)";
/// Every line is counted, so threads keep to different memory.
const STRIPES: usize = 16;

fn own_stripe() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES);
    STRIPE.with(|stripe| *stripe)
}

/// The pair of counters that a bucket's lines go to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Meter(u16);

/// What some lines held, by meter.
#[derive(Clone, Default)]
pub(crate) struct Tally(SmallVec<[(Meter, u64, u64); 2]>);

impl Tally {
    pub fn add(&mut self, meter: Meter, ops: u64, bytes: u64) {
        match self.0.iter_mut().find(|(known, ..)| *known == meter) {
            Some(entry) => *entry = (meter, entry.1 + ops, entry.2 + bytes),
            None => self.0.push((meter, ops, bytes)),
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|&(meter, ops, bytes)| self.add(meter, ops, bytes));
    }

    pub fn ops(&self) -> usize {
        self.0.iter().map(|&(_, ops, _)| ops as usize).sum()
    }
}

/// What this node has sent of one stream's buckets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamTraffic {
    /// Where several streams share their buckets, their names with commas between.
    pub stream: String,
    pub ops: u64,
    /// Of the data lines, before compression.
    pub bytes: u64,
}

pub(crate) struct Traffic {
    names: Mutex<Vec<String>>,
    /// Each of the [`STRIPES`] has all the meters.
    counts: Box<[[AtomicU64; 2]]>,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { names: Mutex::default(), counts: (0..STRIPES * METERS).map(|_| Default::default()).collect() }
    }
}

impl Traffic {
    pub fn meter(&self, name: &str) -> Meter {
        let mut names = self.names.lock();
        let known = names.iter().position(|known| known == name).unwrap_or(names.len().min(METERS - 1));
        if known == names.len() {
            names.push(if known < METERS - 1 { name } else { OTHERS }.into());
        }
        Meter(known as u16)
    }

    pub fn count(&self, tally: &Tally) {
        for &(Meter(at), ops, bytes) in &tally.0 {
            let [all_ops, all_bytes] = &self.counts[own_stripe() * METERS + usize::from(at)];
            all_ops.fetch_add(ops, Relaxed);
            all_bytes.fetch_add(bytes, Relaxed);
        }
    }

    pub fn report(&self) -> Vec<StreamTraffic> {
        let describe = |(meter, name): (usize, &String)| {
            let stripes = self.counts[meter..].iter().step_by(METERS);
            let [ops, bytes] = [0, 1].map(|which| stripes.clone().map(|it| it[which].load(Relaxed)).sum());
            StreamTraffic { stream: name.clone(), ops, bytes }
        };
        self.names.lock().iter().enumerate().map(describe).collect()
    }

    /// Of all streams.
    pub fn ops(&self) -> u64 {
        self.report().iter().map(|stream| stream.ops).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_keeps_its_meter_and_those_past_the_limit_share_one() {
        let (traffic, mut tally) = (Traffic::default(), Tally::default());
        for name in (0..METERS + 5).chain([0]) {
            tally.add(traffic.meter(&name.to_string()), 1, 10);
        }
        traffic.count(&tally);
        let report = traffic.report();
        assert_eq!(report[0], StreamTraffic { stream: "0".into(), ops: 2, bytes: 20 });
        assert_eq!(report[METERS - 1..], [StreamTraffic { stream: OTHERS.into(), ops: 6, bytes: 60 }]);
    }
}
