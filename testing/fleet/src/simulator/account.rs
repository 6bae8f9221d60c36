//! Accounts for every moment and every attempt of the tablets that were waiting after a fault.

use serde::{Deserialize, Serialize};

use super::Legs;
use crate::Latencies;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    /// It had a stream, and lost it. Its wait counts from the fault.
    Lost,
    /// It was still arriving, and a connection failed under it. Its wait counts from when it was due.
    Caught,
    /// It arrived with no broken connection, though it may have been refused or referred.
    Others,
}

impl Group {
    pub const NAMED: [(Self, &str); 3] =
        [(Self::Lost, "lost"), (Self::Caught, "caught"), (Self::Others, "others")];
}

/// What a tablet's time went to.
#[derive(Clone, Copy, Debug)]
pub enum Spent {
    Noticing,
    RetryWaits,
    FailedAttempts,
    /// The attempts that were referred, and fetching a token after each.
    Referrals,
    /// This and the next two are of the attempt that succeeded.
    Handshake,
    /// From the request until the line that lists the buckets.
    Queue,
    Download,
}

impl Spent {
    pub const NAMED: [(Self, &str); 7] = [
        (Self::Noticing, "noticing"),
        (Self::RetryWaits, "retry_waits"),
        (Self::FailedAttempts, "failed_attempts"),
        (Self::Referrals, "referrals"),
        (Self::Handshake, "handshake"),
        (Self::Queue, "queue"),
        (Self::Download, "download"),
    ];
}

/// How an attempt ended without a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    Refused429,
    /// Any other refusal, such as a 503.
    RefusedOtherwise,
    Referred,
    /// The connection broke before the response began. A balancer in TCP mode refuses in this way.
    ConnectFailed,
    Cut,
    TimedOut,
}

impl Miss {
    pub const NAMED: [(Self, &str); 6] = [
        (Self::Refused429, "refused_429"),
        (Self::RefusedOtherwise, "refused_otherwise"),
        (Self::Referred, "referred"),
        (Self::ConnectFailed, "connect_failed"),
        (Self::Cut, "cut"),
        (Self::TimedOut, "timed_out"),
    ];
}

/// One tablet's way to a verified checkpoint. Times are wall-clock microseconds.
pub(super) struct Journey {
    group: Group,
    accounted_until: u64,
    micros: [u64; Spent::NAMED.len()],
    misses: [u64; Miss::NAMED.len()],
}

impl Journey {
    pub fn new(group: Group, began: u64) -> Self {
        Self { group, accounted_until: began, micros: Default::default(), misses: Default::default() }
    }

    pub fn spend(&mut self, on: Spent, until: u64) {
        self.micros[on as usize] += until.saturating_sub(self.accounted_until);
        self.accounted_until = self.accounted_until.max(until);
    }

    pub fn miss(&mut self, miss: Miss, now: u64) {
        self.misses[miss as usize] += 1;
        self.spend(if miss == Miss::Referred { Spent::Referrals } else { Spent::FailedAttempts }, now);
        if self.group == Group::Others && matches!(miss, Miss::ConnectFailed | Miss::Cut | Miss::TimedOut) {
            self.group = Group::Caught;
        }
    }

    pub fn end(self, accounts: &mut [Account; Group::NAMED.len()]) {
        let account = &mut accounts[self.group as usize];
        account.waits.record(self.micros.iter().sum());
        account.spent.record_parts(&self.micros);
        account.misses.iter_mut().zip(self.misses).for_each(|(sum, more)| *sum += more);
    }
}

/// The journeys of one [`Group`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub waits: Latencies,
    /// By [`Spent`].
    pub spent: Legs,
    /// By [`Miss`].
    pub misses: [u64; Miss::NAMED.len()],
}

impl Account {
    pub(super) fn merge(&mut self, other: &Self) {
        self.waits.merge(&other.waits);
        self.spent.merge(&other.spent);
        self.misses.iter_mut().zip(other.misses).for_each(|(sum, more)| *sum += more);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broken_connection_moves_an_arrival_among_the_caught_and_a_refusal_does_not() {
        let mut accounts = Default::default();
        for miss in [Miss::Refused429, Miss::Cut] {
            let mut journey = Journey::new(Group::Others, 1000);
            journey.miss(miss, 3000);
            journey.spend(Spent::RetryWaits, 8000);
            journey.miss(Miss::Referred, 9000);
            journey.spend(Spent::Download, 12_000);
            journey.end(&mut accounts);
        }
        let misses = accounts.each_ref().map(|account| account.misses);
        assert_eq!(misses, [[0; 6], [0, 0, 1, 0, 1, 0], [1, 0, 1, 0, 0, 0]]);
        let spent = Spent::NAMED.map(|(on, _)| accounts[1].spent.mean_ms(on as usize, 0.0..1.0));
        assert_eq!(spent, [0.0, 5.0, 2.0, 1.0, 0.0, 0.0, 3.0]);
    }
}
