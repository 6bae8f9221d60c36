//! Which transactions a snapshot sees.
//!
//! That is not a prefix of the stream. Postgres streams a commit once it is in the WAL, and shows it to snapshots
//! later: microseconds later, or when a synchronous standby has answered. But a transaction keeps its locks until it
//! is visible, so of the commits that wrote any one row, a snapshot does see a prefix.

use std::str::FromStr;

/// Parsed from `oldest:first unfinished:running,…`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Visibility {
    /// No transaction from this one on had ended.
    first_unfinished: u32,
    /// Those before it that were running, sorted. Subtransactions are not among them.
    running: Vec<u32>,
}

impl Visibility {
    pub fn new(first_unfinished: u32, mut running: Vec<u32>) -> Self {
        running.sort_unstable();
        Self { first_unfinished, running }
    }

    /// Whether the snapshot sees a top-level transaction that has committed. The stream gives ids without their epoch,
    /// and Postgres keeps all that are in use within 2³¹ of each other.
    pub fn sees(&self, xid: u32) -> bool {
        (xid.wrapping_sub(self.first_unfinished) as i32) < 0 && self.running.binary_search(&xid).is_err()
    }

    /// Whether every transaction below this id had ended.
    pub fn has_ended_before(&self, xid: u32) -> bool {
        self.running.iter().chain([&self.first_unfinished]).all(|open| open.wrapping_sub(xid) as i32 >= 0)
    }

    /// Whether it sees every transaction that `other` does.
    pub fn includes(&self, other: &Self) -> bool {
        let lead = (other.first_unfinished.wrapping_sub(self.first_unfinished) as i32).max(0) as u32;
        let later = (0..lead).map(|offset| self.first_unfinished.wrapping_add(offset));
        !self.running.iter().copied().chain(later).any(|xid| other.sees(xid))
    }
}

impl FromStr for Visibility {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let xid = |text: &str| text.parse::<u64>().map(|with_epoch| with_epoch as u32).map_err(drop);
        let [_oldest, first_unfinished, running] = text.split(':').collect::<Vec<_>>()[..] else {
            return Err(());
        };
        let running = running.split_terminator(',').map(xid).collect::<Result<Vec<_>, ()>>()?;
        Ok(Self::new(xid(first_unfinished)?, running))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transaction_ids_wrap_around() {
        let snapshot: Visibility = "4294967295:4294967302:4294967295,4294967300".parse().unwrap();
        let seen = [u32::MAX - 1, u32::MAX, 3, 4, 5, 6, 7].map(|xid| snapshot.sees(xid));
        assert_eq!(seen, [true, false, true, false, true, false, false]);
    }

    #[test]
    fn a_snapshot_includes_another_unless_it_misses_one_of_its_transactions() {
        let includes = |a: &str, b: &str| a.parse::<Visibility>().unwrap().includes(&b.parse().unwrap());
        assert!(includes("5:9:5", "5:7:5") && includes("7:7:", "7:9:7,8"));
        assert!(!includes("5:9:5", "7:7:") && !includes("7:7:", "7:9:7"));
    }
}
