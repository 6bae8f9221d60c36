//! Holds commits back for the standbys that Postgres does not wait for, while those keep up. Nobody has said that they
//! matter more than the tablets do, so one that lags or is gone is given up.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::roster::Awaited;
use super::senders::{Reading, Sender};
use crate::Lsn;

/// A standby that lacks WAL of this age is given up. By default, one that was cut off tries again every 5 s.
const PATIENCE: Duration = Duration::from_secs(10);
/// It is waited for again once it has lagged by less than the first for as long as the second.
const CLOSE_BEHIND: Duration = Duration::from_secs(5);
const PROBATION: Duration = Duration::from_secs(6);
/// The start that is given to a standby whose position our role may not see.
const HEAD_START: Duration = Duration::from_secs(1);
/// The age of WAL from before the first reading is unknown. A standby that lacks this much of it is not keeping up.
const FAR_BEHIND: u64 = 256 << 20;
const PAGE: u64 = 8 << 10;
const LEAST_SEGMENT: u64 = 1 << 20;

struct Sample {
    at: Instant,
    flushed: Lsn,
    end: Lsn,
}

struct Standby {
    pid: i32,
    name: String,
    /// It has the whole of each record that starts before this.
    has: Lsn,
    /// Unless it is waited for: when it last lagged.
    lagged_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Asynchronous {
    /// The oldest is the last that is older than [`PATIENCE`].
    samples: VecDeque<Sample>,
    standbys: Vec<Standby>,
    has_begun: bool,
}

/// Any number of standbys may have Postgres's default name, or Debian's, such as `17/main`.
fn is_distinctive(name: &str) -> bool {
    name != "walreceiver" && !name.contains('/')
}

impl Asynchronous {
    /// Takes over those that the last connection waited for. Only the first call counts.
    pub fn expect(&mut self, awaited: &[(i32, String)]) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let unheard = |(pid, name)| Standby { pid, name, has: Lsn(0), lagged_at: None };
            self.standbys.extend(awaited.iter().cloned().map(unheard));
        }
    }

    pub fn awaited(&self) -> Awaited {
        self.standbys.iter().filter(|it| it.lagged_at.is_none()).map(|it| (it.pid, it.name.clone())).collect()
    }

    /// Returns a position such that the standbys which are seen to keep up have every commit that starts before it.
    pub fn note(&mut self, reading: &Reading, now: Instant) -> Lsn {
        self.samples.push_back(Sample { at: now, flushed: reading.flushed, end: reading.end });
        while self.samples.get(1).is_some_and(|it| now - it.at >= PATIENCE) {
            self.samples.pop_front();
        }
        let (overdue, recent) = (self.flushed_before(now, PATIENCE), self.flushed_before(now, CLOSE_BEHIND));
        let is_connected = |standby: &Standby| reading.senders.iter().any(|it| it.pid == standby.pid);
        for Sender { pid, name, flushed } in &reading.senders {
            let Some(flushed) = *flushed else { continue };
            let (pid, has) = (*pid, self.whole_records(flushed));
            let reconnected = || {
                self.standbys
                    .iter()
                    .position(|it| it.name == *name && is_distinctive(name) && !is_connected(it))
            };
            if let Some(known) = self.standbys.iter().position(|it| it.pid == pid).or_else(reconnected) {
                let known = &mut self.standbys[known];
                (known.pid, known.has) = (pid, known.has.max(has));
            } else {
                let lags = flushed < recent || flushed.0 + FAR_BEHIND < reading.flushed.0;
                // One that is new has no record against it, and counts as soon as it has caught up.
                self.standbys.extend((!lags).then(|| Standby {
                    pid,
                    name: name.clone(),
                    has,
                    lagged_at: None,
                }));
            }
        }
        for standby in &mut self.standbys {
            let name = &standby.name;
            match standby.lagged_at {
                None if standby.has < overdue => {
                    tracing::warn!(
                        "standby {name} lags or is gone, so tablets now get commits that it lacks"
                    );
                    standby.lagged_at = Some(now);
                }
                Some(_) if standby.has < recent => standby.lagged_at = Some(now),
                Some(at) if now - at >= PROBATION => {
                    tracing::info!("standby {name} has caught up, so commits wait for it again");
                    standby.lagged_at = None;
                }
                _ => {}
            }
        }
        self.standbys.retain(|it| it.lagged_at.is_none() || is_connected(it));
        self.standbys.iter().filter(|it| it.lagged_at.is_none()).map(|it| it.has).min().unwrap_or(Lsn::MAX)
    }

    /// The position that a standby is taken to have reached, if our role may not see it.
    pub fn head_start(&self, now: Instant) -> Lsn {
        self.flushed_before(now, HEAD_START)
    }

    /// What the primary is known to have flushed that long ago.
    fn flushed_before(&self, now: Instant, age: Duration) -> Lsn {
        self.last_sample(|it| now - it.at >= age).map_or(Lsn(0), |it| it.flushed)
    }

    /// WAL is sent in pieces that end with a record or with a page. A commit may go on in the next page, after its header.
    fn whole_records(&self, flushed: Lsn) -> Lsn {
        if !flushed.0.is_multiple_of(PAGE) {
            return flushed;
        }
        let header = if flushed.0.is_multiple_of(LEAST_SEGMENT) { 40 } else { 24 };
        self.last_sample(|it| it.end.0 <= flushed.0 + header).map_or(Lsn(0), |it| it.end.min(flushed))
    }

    fn last_sample(&self, is_early: impl Fn(&Sample) -> bool) -> Option<&Sample> {
        self.samples.get(self.samples.partition_point(is_early).checked_sub(1)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: u64 = Lsn::MAX.0;

    /// Takes the second, the primary's position, and each sender's pid and position.
    fn follower() -> impl FnMut(u64, u64, &[(i32, Option<u64>)]) -> u64 {
        let (mut standbys, start) = (Asynchronous::default(), Instant::now());
        move |second, end, senders| {
            let sender =
                |&(pid, at): &(i32, Option<u64>)| Sender { pid, name: "a".into(), flushed: at.map(Lsn) };
            let reading =
                Reading { flushed: Lsn(end), end: Lsn(end), senders: senders.iter().map(sender).collect() };
            standbys.note(&reading, start + Duration::from_secs(second)).0
        }
    }

    #[test]
    fn a_standby_that_lags_is_given_up_until_it_has_kept_up_for_a_while() {
        let mut note = follower();
        assert_eq!(note(0, 20, &[(1, Some(10)), (2, Some(20))]), 10);
        assert_eq!(note(9, 30, &[(1, Some(10)), (2, Some(30))]), 10);
        assert_eq!(note(10, 40, &[(1, Some(10)), (2, Some(35))]), 35);
        assert_eq!(note(11, 50, &[(1, Some(40)), (2, Some(50))]), 50);
        assert_eq!(note(16, 60, &[(1, Some(55)), (2, Some(60))]), 55);
    }

    #[test]
    fn a_standby_is_waited_for_while_it_connects_again_but_not_for_ever() {
        let mut note = follower();
        assert_eq!(note(0, 10, &[(1, Some(10))]), 10);
        assert_eq!(note(1, 20, &[]), 10);
        assert_eq!(note(6, 20, &[(2, Some(0))]), 10);
        assert_eq!(note(7, 30, &[(2, Some(20))]), 20);
        assert_eq!(note(17, 30, &[]), NONE);
    }

    #[test]
    fn one_standby_does_not_stand_in_for_another_of_the_default_name() {
        let (mut standbys, name) = (Asynchronous::default(), String::from("walreceiver"));
        standbys.expect(&[(1, name.clone())]);
        let senders = vec![Sender { pid: 2, name, flushed: Some(Lsn(10)) }];
        assert_eq!(
            standbys.note(&Reading { flushed: Lsn(10), end: Lsn(10), senders }, Instant::now()),
            Lsn(0)
        );
    }

    #[test]
    fn a_standby_that_is_catching_up_delays_nothing() {
        let (mut note, end) = (follower(), FAR_BEHIND + 20);
        assert_eq!(note(0, end, &[(1, Some(10))]), NONE);
        assert_eq!(note(5, end, &[(1, Some(end - 1))]), NONE);
        assert_eq!(note(6, end + 1, &[(1, Some(end))]), end);
    }

    #[test]
    fn a_commit_of_which_a_standby_has_only_the_first_page_is_not_replicated() {
        let mut note = follower();
        note(0, PAGE - 8, &[(1, Some(10))]);
        assert_eq!(note(1, PAGE + 56, &[(1, Some(PAGE))]), PAGE - 8);
        assert_eq!(note(2, 2 * PAGE + 24, &[(1, Some(2 * PAGE))]), 2 * PAGE);
    }

    #[test]
    fn a_standby_whose_position_is_hidden_gets_a_head_start_unless_commits_wait_for_it() {
        let options = crate::ConnectOptions::from_uri("postgresql://sync@localhost/app").unwrap();
        let mut standbys = crate::standbys::Standbys::new(&options, "");
        standbys.confirmed = Lsn(20);
        let mut note = |names, connected: &[&str]| {
            let hidden = |(name, pid): (&&str, i32)| Sender { pid, name: (*name).into(), flushed: None };
            let senders = connected.iter().zip(1..).map(hidden).collect();
            let end = crate::standbys::WalEnd { position: Lsn(20), next_transaction: 5 };
            standbys
                .note_probe(
                    names,
                    end,
                    &crate::Visibility::new(5, Vec::new()),
                    &Reading { flushed: Lsn(20), end: Lsn(20), senders },
                )
                .0
        };
        assert_eq!(note("", &[]), NONE);
        for (names, connected) in [("a", &["a"][..]), ("ANY 2 (a, b)", &["a", "b"])] {
            assert_eq!(note(names, connected), 20, "the barrier waits for all of {names}");
        }
        for (names, connected) in [("", &["a"][..]), ("a", &["a", "b"]), ("a, b", &["a", "b"]), ("a", &["b"])]
        {
            assert_eq!(note(names, connected), 0, "{names} with {connected:?}");
        }
        assert_eq!(standbys.asynchronous.head_start(Instant::now() + HEAD_START), Lsn(20));
    }
}
