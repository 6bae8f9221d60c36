//! A stretch of the source's time.

/// In microseconds since 1970. It includes `from`, and not `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period {
    pub from: i64,
    pub until: i64,
}

impl Period {
    pub const ALWAYS: Self = Self { from: i64::MIN, until: i64::MAX };

    pub fn contains(self, time: i64) -> bool {
        (self.from..self.until).contains(&time)
    }
}
