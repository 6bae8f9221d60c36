//! Write checkpoints: the numbers that tell a client when its uploads are in a checkpoint.
//!
//! A client that has uploaded shows nothing new until a checkpoint carries a number at or above the one that it awaits.
//! So two things must hold:
//!
//! - Every number that a client awaits is reached. A client never asks again for one that a server assigned, though
//!   that may have been another service, to another user, or on disks that are gone. So assigned numbers come from one
//!   sequence that keeps up with the clock, and a stream carries the newest of them, the [`WriteFloor`].
//! - No number is reached early. A client that chooses its own would take the floor for the answer to its next request.
//!   So a stream carries the floor only once the client's record says [`WriteCheckpoint::Assigned`], and from then on
//!   a number that the client chooses is first lifted above the floor.
//!
//! After a loss, the floor must pass every number that any client has had. So no client may [choose](WriteCheckpoint::may_choose)
//! one that is far above the clock.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::OpId;
use crate::codec::Malformed;

pub const WRITE_CHECKPOINT_PREFIX: &str = "!write";

/// The highest write checkpoint, since clients hold one in a signed 64-bit integer.
pub const LAST_WRITE_CHECKPOINT: u64 = i64::MAX as u64;

/// The cluster never assigns a write checkpoint below this. Other services count from 1, and stay far below it.
const LEAST_ASSIGNED: u64 = 1 << 40;

/// A lifted number is a multiple of this above the one that the client chose. An SDK takes it up only at its next connect, and
/// counts on from its own until then. It still gets a higher one for a new request, and the same for a repeated one.
const LIFT_STEP: u64 = 1 << 10;
/// By how many later requests of such a client one may be overtaken. One that seems further behind follows a run of failed ones.
const MOST_OVERTAKEN: u64 = 16;

/// How far above the clock a client may choose a number, in microseconds. The next cold start may put everyone's numbers that far
/// ahead, where only the source's record remembers them. So it is less than a restore of that record takes.
const MOST_AHEAD: u64 = 60_000_000;

/// What a client posts as it connects, until it has asked for a number. Its first real request is higher.
pub const FIRST_CHOSEN: u64 = 1;

/// The bucket whose one live row holds a client's [`WriteCheckpoint`], as text in its `data`.
pub fn write_checkpoint_bucket(user_id: &str, client_id: &str) -> String {
    format!("{WRITE_CHECKPOINT_PREFIX}{}", serde_json::json!([user_id, client_id]))
}

/// The same for the number that a device awaits, if its last user chose that. An earlier checkpoint of another user must not pass it.
pub fn last_chosen_bucket(client_id: &str) -> String {
    format!("{WRITE_CHECKPOINT_PREFIX}{}", serde_json::json!([client_id]))
}

/// The newest write checkpoint that the cluster has assigned. A checkpoint that has it holds every write for which any
/// client was assigned one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteFloor(pub Option<u64>);

impl WriteFloor {
    /// The number after this one. The clock, in microseconds since 1970, puts it above those that were forgotten.
    #[must_use]
    pub fn next(self, now_micros: u64) -> Self {
        Self(Some((self.number() + 1).max(now_micros).max(LEAST_ASSIGNED)))
    }

    pub fn number(self) -> u64 {
        self.0.unwrap_or(0)
    }
}

/// A request about one client's write checkpoint. It takes effect after all that the source has committed so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteRequest {
    /// The client wants a new number.
    Assign,
    /// The client has chosen this number itself.
    Choose(u64),
    /// The client has a stream open, and may await a number of which we have no record. It is assigned one, unless it
    /// has a record after all, and no other user has asked from its device since.
    Enroll,
    /// The client may have chosen a higher number than its record, which this op wrote, in a history that is lost. It is
    /// assigned one, unless it has chosen again since. This and [`WriteRequest::Choose`] write the record anew to show that.
    /// The op is zero if the record is lost too.
    Renew(OpId),
}

/// The write checkpoint that is stored for one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteCheckpoint {
    Assigned(u64),
    Chosen(u64),
}

impl WriteCheckpoint {
    /// The record that a request leaves. To assign a number, `floor` must have been raised since the request arrived.
    pub fn after(record: Option<Self>, request: WriteRequest, floor: WriteFloor) -> Self {
        match (request, record) {
            (WriteRequest::Enroll, Some(record)) => record,
            (WriteRequest::Choose(number), _) => {
                Self::Chosen(number.max(record.map_or(0, |record| record.least_answer(number, floor))))
            }
            // One client's huge number must not become everyone's floor.
            (WriteRequest::Assign, Some(Self::Chosen(number))) if number >= floor.number() => {
                Self::Chosen((number + 1).min(LAST_WRITE_CHECKPOINT))
            }
            (WriteRequest::Assign, Some(Self::Assigned(number))) if number > floor.number() => {
                Self::Chosen((number + 1).min(LAST_WRITE_CHECKPOINT))
            }
            (WriteRequest::Renew(_), Some(record)) if record.carried(floor) > floor.number() => record,

            (WriteRequest::Assign | WriteRequest::Enroll | WriteRequest::Renew(_), _) => {
                Self::Assigned(floor.number())
            }
        }
    }

    /// Whether a client with this record may choose `number`. One that follows a number which the cluster has issued always may,
    /// even if the clock has gone back since.
    pub fn may_choose(record: Option<Self>, number: u64, floor: WriteFloor, now_micros: u64) -> bool {
        let follows = record.is_some_and(|record| number <= record.carried(floor) + LIFT_STEP);
        follows || !Self::is_far_ahead(number, floor, now_micros)
    }

    pub fn is_far_ahead(number: u64, floor: WriteFloor, now_micros: u64) -> bool {
        number > floor.next(now_micros).number() + MOST_AHEAD
    }

    /// The lowest answer to a client that has chosen `number`. Only a repeated request may get one that was already carried.
    fn least_answer(self, number: u64, floor: WriteFloor) -> u64 {
        let lifted = match self {
            Self::Assigned(_) => (self.carried(floor) + 1).next_multiple_of(LIFT_STEP) + number % LIFT_STEP,
            Self::Chosen(last) => {
                let ahead = number.wrapping_sub(last) % LIFT_STEP;
                let is_new = number > FIRST_CHOSEN && ahead < LIFT_STEP - MOST_OVERTAKEN;
                // Each new request may add a step, so a lifted number can get well ahead of the floor.
                let may_be_lifted = (LEAST_ASSIGNED..floor.number() + LEAST_ASSIGNED).contains(&last);
                if is_new && may_be_lifted { last + ahead } else { last }
            }
        };
        lifted.min(LAST_WRITE_CHECKPOINT)
    }

    /// The number that the client's checkpoints carry.
    pub fn carried(self, floor: WriteFloor) -> u64 {
        match self {
            Self::Assigned(number) => number.max(floor.number()),
            Self::Chosen(number) => number,
        }
    }

    /// A number that is too small to have been assigned needs no mark.
    pub fn unmarked(number: u64) -> Self {
        if number < LEAST_ASSIGNED { Self::Chosen(number) } else { Self::Assigned(number) }
    }
}

const CHOSEN_MARK: &str = "=";

impl fmt::Display for WriteCheckpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Assigned(number) | Self::Chosen(number)) = *self;
        write!(f, "{}{number}", if *self == Self::unmarked(number) { "" } else { CHOSEN_MARK })
    }
}

impl FromStr for WriteCheckpoint {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let record = match text.strip_prefix(CHOSEN_MARK) {
            Some(number) => number.parse().map(Self::Chosen),
            None => text.parse().map(Self::unmarked),
        };
        record.map_err(|_| Malformed("a write checkpoint is damaged"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn requests() -> impl Strategy<Value = Vec<(WriteRequest, u64)>> {
        let number = prop_oneof![1..100u64, LEAST_ASSIGNED..LEAST_ASSIGNED + 100, Just(1 << 62)];
        let request = prop_oneof![
            Just(WriteRequest::Assign),
            Just(WriteRequest::Enroll),
            Just(WriteRequest::Renew(OpId(1))),
            number.prop_map(WriteRequest::Choose)
        ];
        // With each comes a reading of a clock that jumps both ways.
        prop::collection::vec((request, LEAST_ASSIGNED - 10..LEAST_ASSIGNED + 100), 1..12)
    }

    proptest! {
        #[test]
        fn in_any_order_of_requests_no_number_is_taken_back_or_reached_early(requests in requests()) {
            let (mut record, mut floor) = (None::<WriteCheckpoint>, WriteFloor::default());
            for (request, clock) in requests {
                // Other clients move the floor too.
                floor = floor.next(clock);
                let carried = record.map_or(0, |record| record.carried(floor));
                floor = floor.next(clock);
                let after = WriteCheckpoint::after(record, request, floor);
                let reply = after.carried(floor);
                prop_assert!(reply >= carried);
                match request {
                    WriteRequest::Assign => prop_assert!(reply > carried),
                    WriteRequest::Choose(number) => {
                        prop_assert!(reply >= number);
                        prop_assert!(reply > carried || matches!(record, Some(WriteCheckpoint::Chosen(_))));
                        prop_assert_eq!(WriteCheckpoint::after(Some(after), request, floor), after);
                        // The client's next number is one more, and only asking for it brings it.
                        let enrolled = WriteCheckpoint::after(Some(after), WriteRequest::Enroll, floor.next(1 << 50));
                        prop_assert_eq!(enrolled.carried(floor.next(1 << 50)), reply);
                    }
                    WriteRequest::Renew(_) => prop_assert!(reply >= floor.number()),
                    WriteRequest::Enroll => {}
                }
                prop_assert_eq!(after.to_string().parse(), Ok(after));
                record = Some(after);
            }
        }
    }

    #[test]
    fn a_client_that_has_not_read_its_lifted_number_gets_a_higher_one_only_for_a_new_request() {
        let floor = WriteFloor::default().next(LEAST_ASSIGNED + 77);
        let mut record = WriteCheckpoint::Assigned(floor.number());
        let [first, second, repeated, late] = [1, 2, 2, 1].map(|number| {
            record = WriteCheckpoint::after(Some(record), WriteRequest::Choose(number), floor);
            record.carried(floor)
        });
        assert!(first > floor.number());
        assert_eq!([second, repeated, late], [first + 1; 3]);
    }

    #[test]
    fn a_client_that_never_takes_up_its_lifted_number_gets_a_higher_one_for_each_new_request() {
        let floor = WriteFloor::default().next(LEAST_ASSIGNED + 1_000_077);
        // Requests that fail leave gaps.
        for (first, gap) in [(2, 1), (5_000, 700), (LEAST_ASSIGNED + 5, 1), (floor.number(), 3)] {
            let mut record = WriteCheckpoint::Assigned(floor.number());
            for request in (0..5_000).map(|count| WriteRequest::Choose(first + count * gap)) {
                let after = WriteCheckpoint::after(Some(record), request, floor);
                assert!(after.carried(floor) > record.carried(floor), "{request:?}");
                assert_eq!(WriteCheckpoint::after(Some(after), request, floor), after);
                record = after;
            }
        }
    }

    #[test]
    fn a_number_far_above_the_clock_may_be_chosen_only_if_it_follows_one_that_was_issued() {
        let (now, issued) = (1 << 50, 1 << 52);
        let may = |record, number, floor| WriteCheckpoint::may_choose(record, number, WriteFloor(floor), now);
        assert!(may(None, now + MOST_AHEAD, None) && !may(None, now + MOST_AHEAD + 1, None));
        assert!(may(None, issued + 1_000_000, Some(issued)) && !may(None, 2 * issued, Some(issued)));
        let record = Some(WriteCheckpoint::Chosen(issued));
        assert!(may(record, issued + 1, None) && !may(record, issued + MOST_AHEAD, None));
    }

    #[test]
    fn stored_text_keeps_its_meaning() {
        assert_eq!("7".parse(), Ok(WriteCheckpoint::Chosen(7)));
        assert_eq!("1099511627776".parse(), Ok(WriteCheckpoint::Assigned(1 << 40)));
        assert_eq!("=1099511627776".parse(), Ok(WriteCheckpoint::Chosen(1 << 40)));
    }
}
