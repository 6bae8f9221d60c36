//! The tablets that a limit on their user keeps from syncing. An SDK only tries again, so the operator must be told.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::refusal::{Reason, Refusal, excerpt};

/// SDKs try again every 5 s. A tablet that has not for this long has left, or is served by another node.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const MAX_TABLETS: usize = 100;

#[derive(Default)]
pub struct Lockouts {
    /// By user id and client id: when each was last refused, and why.
    tablets: BTreeMap<(String, String), (Instant, String)>,
}

fn key((user_id, client_id): (&str, &str)) -> (String, String) {
    (excerpt(user_id).into(), client_id.into())
}

impl Lockouts {
    pub fn note_refused(&mut self, client: (&str, &str), refusal: &Refusal, now: Instant) {
        if !matches!(refusal.reason, Reason::TooManyBuckets | Reason::TooLarge | Reason::OverQuota) {
            return;
        }
        self.forget_old(now);
        let key = key(client);
        if self.tablets.len() < MAX_TABLETS || self.tablets.contains_key(&key) {
            self.tablets.insert(key, (now, refusal.description.to_string()));
        }
    }

    pub fn note_served(&mut self, client: (&str, &str)) {
        if !self.tablets.is_empty() {
            self.tablets.remove(&key(client));
        }
    }

    /// One line for each cause.
    pub fn problems(&mut self, now: Instant) -> Vec<String> {
        self.forget_old(now);
        let mut users = BTreeMap::<_, Vec<_>>::new();
        for ((user_id, _), (_, why)) in &self.tablets {
            users.entry(why).or_default().push(user_id);
        }
        let or_more = if self.tablets.len() == MAX_TABLETS { " or more" } else { "" };
        let describe = |(why, users): (_, Vec<_>)| match users.len() {
            1 => format!("a tablet of user {:?} cannot sync: {why}", users[0]),
            count => {
                format!("{count}{or_more} tablets cannot sync, among them one of user {:?}: {why}", users[0])
            }
        };
        users.into_iter().map(describe).collect()
    }

    fn forget_old(&mut self, now: Instant) {
        self.tablets.retain(|_, (at, _)| now < *at + REMEMBERED_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tablets_are_counted_once_up_to_a_bound_and_for_as_long_as_they_try() {
        let (mut lockouts, start) = (Lockouts::default(), Instant::now());
        lockouts.note_refused(("ann", "a"), &Reason::NotReady.because("starting"), start);
        assert!(lockouts.problems(start).is_empty());

        let refusal = Reason::TooManyBuckets.because("too many");
        for client in 0..2 * MAX_TABLETS {
            lockouts.note_refused(("ann", &client.to_string()), &refusal, start);
        }
        let many = r#"100 or more tablets cannot sync, among them one of user "ann": too many"#;
        assert_eq!(lockouts.problems(start), [many]);

        lockouts.note_refused(("ann", "0"), &refusal, start + REMEMBERED_FOR / 2);
        let one = r#"a tablet of user "ann" cannot sync: too many"#;
        assert_eq!(lockouts.problems(start + REMEMBERED_FOR), [one]);
        assert!(lockouts.problems(start + 2 * REMEMBERED_FOR).is_empty());
    }
}
