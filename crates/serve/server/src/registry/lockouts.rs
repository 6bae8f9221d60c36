//! The tablets that a limit on their user keeps from syncing. An SDK only tries again, so the operator must be told.
//!
//! Any user can pass a limit by asking for too much. That is only a warning, until several users do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bucketsync_wire::StreamRequest;
use serde_json::{Map, Value};

use crate::refusal::{Reason, Refusal, excerpt};

/// SDKs try again every 5 s. A tablet that has not for this long has left, or is served by another node.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const MAX_TABLETS: usize = 100;
/// So that one user hides no other.
const MAX_PER_USER: usize = 5;
const SEVERAL_USERS: usize = 3;
/// In subscriptions and values of parameters. Two lists of half as many make a quarter of the default limit on buckets.
const MODEST_REQUEST: usize = 100;
const BYTES_PER_VALUE: usize = 100;

#[derive(Default)]
pub struct Lockouts {
    /// By user id and client id.
    tablets: BTreeMap<(String, String), Lockout>,
}

struct Lockout {
    at: Instant,
    why: String,
    is_own_doing: bool,
}

fn key((user_id, client_id): (&str, &str)) -> (String, String) {
    (excerpt(user_id).into(), client_id.into())
}

/// Whether the request itself may be what takes its user over a limit.
pub fn asks_for_much(request: &StreamRequest) -> bool {
    fn of_object(object: &Map<String, Value>) -> usize {
        object.iter().map(|(name, value)| name.len() / BYTES_PER_VALUE + of_value(value)).sum()
    }
    fn of_value(value: &Value) -> usize {
        1 + match value {
            Value::String(text) => text.len() / BYTES_PER_VALUE,
            Value::Array(values) => values.iter().map(of_value).sum(),
            Value::Object(object) => of_object(object),
            _ => 0,
        }
    }
    let subscriptions = request.streams.subscriptions.iter().map(|it| of_object(&it.parameters).max(1));
    of_object(&request.parameters) + subscriptions.sum::<usize>() > MODEST_REQUEST
}

impl Lockouts {
    pub fn note_refused(
        &mut self,
        client: (&str, &str),
        asks_for_much: bool,
        refusal: &Refusal,
        now: Instant,
    ) {
        let is_own_doing = match refusal.reason {
            Reason::TooManyBuckets | Reason::TooLarge => asks_for_much,
            Reason::OverQuota => true,
            _ => return,
        };
        self.forget_old(now);
        let key = key(client);
        let of_user = self.tablets.keys().filter(|(user_id, _)| *user_id == key.0).count();
        if self.tablets.len() < MAX_TABLETS && of_user < MAX_PER_USER || self.tablets.contains_key(&key) {
            self.tablets.insert(key, Lockout { at: now, why: refusal.description.to_string(), is_own_doing });
        }
    }

    pub fn note_served(&mut self, client: (&str, &str)) {
        if !self.tablets.is_empty() {
            self.tablets.remove(&key(client));
        }
    }

    /// The problems and the warnings, with one line for each cause.
    pub fn report(&mut self, now: Instant) -> (Vec<String>, Vec<String>) {
        self.forget_old(now);
        let mut causes = BTreeMap::<_, (Vec<_>, bool)>::new();
        for ((user_id, _), lockout) in &self.tablets {
            let (users, is_problem) = causes.entry(&lockout.why).or_default();
            users.push(user_id);
            *is_problem |= !lockout.is_own_doing;
        }
        let (mut problems, mut warnings) = (Vec::new(), Vec::new());
        for (why, (users, is_problem)) in causes {
            let is_cut = self.tablets.len() == MAX_TABLETS
                || users.chunk_by(|a, b| a == b).any(|it| it.len() == MAX_PER_USER);
            let (user, or_more) = (users[0], if is_cut { " or more" } else { "" });
            let line = match users.len() {
                1 => format!("a tablet of user {user:?} cannot sync: {why}"),
                count => {
                    format!("{count}{or_more} tablets cannot sync, among them one of user {user:?}: {why}")
                }
            };
            let is_problem = is_problem || BTreeSet::from_iter(users).len() >= SEVERAL_USERS;
            if is_problem { &mut problems } else { &mut warnings }.push(line);
        }
        (problems, warnings)
    }

    fn forget_old(&mut self, now: Instant) {
        self.tablets.retain(|_, it| now < it.at + REMEMBERED_FOR);
    }
}

/// Takes the user's id out of a line of [`Lockouts::report`]. Nodes exchange those lines as text.
pub fn hide_locked_out_user(line: &mut String) {
    const START: &str = " of user \"";
    let Some(start) = line.find(START) else { return };
    let mut is_escaped = false;
    let is_closing_quote = |letter| {
        let closes = letter == '"' && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        closes
    };
    let id = start + START.len();
    let end = line[id..].find(is_closing_quote).map_or(line.len(), |at| id + at + 1);
    line.replace_range(start..end, " of some user");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tablets_are_counted_once_up_to_a_bound_and_for_as_long_as_they_try() {
        let (mut lockouts, start) = (Lockouts::default(), Instant::now());
        lockouts.note_refused(("ann", "a"), false, &Reason::NotReady.because("starting"), start);
        assert_eq!(lockouts.report(start), Default::default());

        let refusal = Reason::TooManyBuckets.because("too many");
        for user in 0..2 * MAX_TABLETS {
            lockouts.note_refused((&user.to_string(), "a"), false, &refusal, start);
        }
        let many = r#"100 or more tablets cannot sync, among them one of user "0": too many"#;
        assert_eq!(lockouts.report(start).0, [many]);

        lockouts.note_refused(("0", "a"), false, &refusal, start + REMEMBERED_FOR / 2);
        let one = r#"a tablet of user "0" cannot sync: too many"#;
        assert_eq!(lockouts.report(start + REMEMBERED_FOR).0, [one]);
        assert_eq!(lockouts.report(start + 2 * REMEMBERED_FOR), Default::default());
    }

    #[test]
    fn no_part_of_a_hidden_id_is_left() {
        let (mut lockouts, now) = (Lockouts::default(), Instant::now());
        lockouts.note_refused(
            (r#"a" of user "é\"#, "a"),
            false,
            &Reason::TooManyBuckets.because("\"why\""),
            now,
        );
        let mut line = lockouts.report(now).0.remove(0);
        hide_locked_out_user(&mut line);
        assert_eq!(line, r#"a tablet of some user cannot sync: "why""#);
    }

    #[test]
    fn a_user_who_asks_for_too_much_hides_nobody_and_is_a_problem_only_with_others() {
        let (mut lockouts, now) = (Lockouts::default(), Instant::now());
        let refusal = Reason::TooManyBuckets.because("too many");
        for (user, lines) in [("ann", (0, 1)), ("bo", (0, 1)), ("cy", (1, 0))] {
            for client in 0..2 * MAX_TABLETS {
                lockouts.note_refused((user, &client.to_string()), true, &refusal, now);
            }
            let (problems, warnings) = lockouts.report(now);
            assert_eq!((problems.len(), warnings.len()), lines);
        }
    }
}
