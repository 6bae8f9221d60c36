//! Sums of ops' bucket names, by which two logs show that they have written the same buckets.
//!
//! Each definition's buckets are summed in one of 32 *cohorts*. Logs that differ in one definition's ops then still agree in the other cohorts.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::Malformed;

/// Each cohort that has had an op adds 16 bytes to every entry and marker, beside an archive. One definition in 32 shares a given one's cohort.
pub const COHORTS: usize = u32::BITS as usize;

/// It goes by the definition's name, without the random suffix. Stored sums and proofs depend on it, so it must never change.
#[inline]
fn cohort_of(bucket: &str) -> usize {
    let end = bucket.bytes().position(|it| matches!(it, b'#' | b'[')).unwrap_or(bucket.len());
    (xxh3_64(&bucket.as_bytes()[..end]) % COHORTS as u64) as usize
}

/// A set of cohorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cohorts(u32);

impl Cohorts {
    pub const ALL: Self = Self(u32::MAX);

    pub fn has_bucket(self, bucket: &str) -> bool {
        self.has(cohort_of(bucket))
    }

    fn has(self, cohort: usize) -> bool {
        self.0 >> cohort & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn remove(&mut self, others: Self) {
        self.0 &= !others.0;
    }
}

impl FromIterator<usize> for Cohorts {
    fn from_iter<I: IntoIterator<Item = usize>>(cohorts: I) -> Self {
        Self(cohorts.into_iter().fold(0, |all, cohort| all | 1 << cohort))
    }
}

/// For each cohort, the sum of the hashes of its ops' bucket names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct CohortSums(pub [u64; COHORTS]);

impl CohortSums {
    #[inline]
    pub fn add_op(&mut self, bucket: &str) {
        let sum = &mut self.0[cohort_of(bucket)];
        *sum = sum.wrapping_add(xxh3_64(bucket.as_bytes()));
    }

    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|cohort| self.0[cohort].wrapping_add(other.0[cohort])))
    }

    pub fn total(&self) -> u64 {
        self.0.iter().copied().fold(0, u64::wrapping_add)
    }
}

/// In hex: the set of the cohorts that are not 0, and then their sums.
impl fmt::Display for CohortSums {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:08x}", Cohorts::from_iter((0..COHORTS).filter(|&cohort| self.0[cohort] != 0)).0)?;
        self.0.iter().filter(|&&sum| sum != 0).try_for_each(|sum| write!(f, "{sum:016x}"))
    }
}

impl FromStr for CohortSums {
    type Err = Malformed;

    fn from_str(mut text: &str) -> Result<Self, Malformed> {
        const MALFORMED: Malformed = Malformed("the sums of the cohorts are unreadable");
        let mut take = |digits| {
            let (number, rest) = text.split_at_checked(digits).ok_or(MALFORMED)?;
            text = rest;
            u64::from_str_radix(number, 16).map_err(|_| MALFORMED)
        };
        let (listed, mut sums) = (Cohorts(take(8)? as u32), Self::default());
        for cohort in (0..COHORTS).filter(|&cohort| listed.has(cohort)) {
            sums.0[cohort] = take(16)?;
        }
        text.is_empty().then_some(sums).ok_or(MALFORMED)
    }
}

impl From<CohortSums> for String {
    fn from(sums: CohortSums) -> Self {
        sums.to_string()
    }
}

impl TryFrom<String> for CohortSums {
    type Error = Malformed;

    fn try_from(text: String) -> Result<Self, Malformed> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_sums_keep_their_meaning() {
        let mut sums = CohortSums::default();
        ["by_crew#abc[1]", "by_crew#xyz[\"#\"]", "everyone#abc[]"].into_iter().for_each(|it| sums.add_op(it));
        let text = sums.to_string();
        assert_eq!(text, "044000002f1f3371d90af894430e74bcb9b93f22");
        assert_eq!(text.parse(), Ok(sums));
        assert!(
            [&text[..text.len() - 1], &format!("{text}0"), ""]
                .iter()
                .all(|it| it.parse::<CohortSums>().is_err())
        );
    }
}
