//! Where a tablet's wait for its first checkpoint goes, for the typical tablet and for the slowest.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The parts of the wait, in order.
#[derive(Clone, Copy, Debug)]
pub enum Leg {
    /// From when the tablet was due until its last attempt: referrals, refusals and retry waits.
    EarlierAttempts,
    /// TCP, TLS and the request, until the response's headers.
    Opening,
    /// Until the first line, which lists the buckets.
    FirstLine,
    /// Until the checkpoint is verified.
    Download,
}

impl Leg {
    pub const NAMED: [(Self, &str); 4] = [
        (Self::EarlierAttempts, "earlier_attempts"),
        (Self::Opening, "opening"),
        (Self::FirstLine, "first_line"),
        (Self::Download, "download"),
    ];
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sums {
    tablets: u64,
    micros: Vec<u64>,
}

/// The legs of tablets whose whole waits were within a tenth of each other, so that shards add up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Legs(BTreeMap<u32, Sums>);

impl Legs {
    /// Takes the time at which the tablet was due, and at which each leg ended, in microseconds.
    pub(super) fn record(&mut self, due: u64, ends: [u64; Leg::NAMED.len()]) {
        let mut start = due;
        let micros = ends.map(|end| {
            let end = end.max(start);
            end - std::mem::replace(&mut start, end)
        });
        self.record_parts(&micros);
    }

    /// Takes the length of each leg.
    pub(super) fn record_parts(&mut self, micros: &[u64]) {
        self.add(((micros.iter().sum::<u64>() + 1) as f64).log(1.1) as u32, 1, micros);
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bin, sums)| self.add(bin, sums.tablets, &sums.micros));
    }

    fn add(&mut self, bin: u32, tablets: u64, micros: &[u64]) {
        let sums = self.0.entry(bin).or_default();
        sums.tablets += tablets;
        sums.micros.resize(micros.len(), 0);
        sums.micros.iter_mut().zip(micros).for_each(|(sum, more)| *sum += more);
    }

    /// The mean of a leg, over the tablets whose whole wait lies between these quantiles.
    pub fn mean_ms(&self, leg: usize, quantiles: Range<f64>) -> f64 {
        let all = self.0.values().map(|sums| sums.tablets as f64).sum::<f64>();
        let (from, to, mut below, mut micros) = (quantiles.start * all, quantiles.end * all, 0.0, 0.0);
        for sums in self.0.values() {
            let tablets = sums.tablets as f64;
            let taken = (to.min(below + tablets) - from.max(below)).max(0.0);
            micros += sums.micros[leg] as f64 * taken / tablets;
            below += tablets;
        }
        micros / (to - from) / 1e3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_tablets_of_all_shards_show_their_own_long_leg() {
        let (mut legs, mut other) = (Legs::default(), Legs::default());
        (0..99).for_each(|due| legs.record(due, [due, due + 2_000, due + 3_000, due + 10_000]));
        other.record(0, [5_000_000, 5_002_000, 5_003_000, 5_004_000]);
        legs.merge(&other);
        let means = |quantiles: Range<f64>| {
            Leg::NAMED.map(|(leg, _)| legs.mean_ms(leg as usize, quantiles.clone()).round())
        };
        assert_eq!([means(0.45..0.55), means(0.99..1.0)], [[0.0, 2.0, 1.0, 7.0], [5000.0, 2.0, 1.0, 1.0]]);
    }
}
