//! Keeps the slot at or before the archive's end, so that a restore can read the commits that the archive lacks.

use std::collections::VecDeque;
use std::ops::Range;

use bucketsync_source_api::Position;

/// A quarter of an hour of entries, 5 ms apart. Later ones share the last place.
const MAX_WAITING: usize = 180_000;

pub struct Acknowledgements {
    most_held_bytes: u64,
    /// Where the slot is, or has been told to go.
    acknowledged: Position,
    /// Each with the end of the log that holds it.
    waiting: VecDeque<(u64, Position)>,
    /// The slot is past the archive until that has reached this end, so holding WAL is of no use.
    passed_until: u64,
}

impl Acknowledgements {
    pub fn new(most_held_bytes: u64) -> Self {
        Self { most_held_bytes, acknowledged: Position(0), waiting: VecDeque::new(), passed_until: 0 }
    }

    /// The bound counts from the slot, so that no run of new leaders or connections can stretch it.
    pub fn begin_session(&mut self, slot: Position) {
        self.acknowledged = slot;
        self.waiting.clear();
    }

    /// The log has committed `position`. Returns how far the source may be acknowledged, given what is [not yet
    /// archived](crate::Log::unarchived), and how much more WAL Postgres would keep before it dropped the slot.
    pub fn allow(
        &mut self,
        position: Position,
        unarchived: Option<Range<u64>>,
        safe_bytes: Option<u64>,
    ) -> Position {
        let Some(Range { start: archived, end }) = unarchived.filter(|it| it.start >= self.passed_until)
        else {
            self.begin_session(position);
            return position;
        };
        self.waiting.truncate(MAX_WAITING);
        self.waiting.push_back((end, position));
        while let Some((_, position)) = self.waiting.pop_front_if(|(end, _)| *end <= archived) {
            self.acknowledged = position;
        }
        if position.0.saturating_sub(self.acknowledged.0)
            > self.most_held_bytes.min(safe_bytes.unwrap_or(u64::MAX) / 3)
        {
            self.begin_session(position);
            self.passed_until = end;
        }
        self.acknowledged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slot_follows_the_archive_until_too_much_is_held_and_again_once_that_has_caught_up() {
        let mut held = Acknowledgements::new(100);
        held.begin_session(Position(1000));
        let mut allow = |position, unarchived, safe| held.allow(Position(position), unarchived, safe).0;
        assert_eq!(allow(1010, Some(0..1), None), 1000);
        assert_eq!(allow(1020, Some(1..2), None), 1010);
        assert_eq!(allow(1110, Some(1..3), None), 1010);
        assert_eq!(allow(1111, Some(1..4), None), 1111);
        assert_eq!(allow(1120, Some(3..5), None), 1120);
        assert_eq!(allow(1130, Some(4..6), None), 1120);
        assert_eq!(allow(1140, Some(6..7), Some(30)), 1130);
        assert_eq!(allow(1141, Some(6..8), Some(30)), 1141);
        assert_eq!(allow(1150, None, None), 1150);
    }
}
