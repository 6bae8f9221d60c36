//! What a node tells its peers of how busy it is.

use std::time::Duration;

use bytes::Buf;

const ARRIVALS_MEMORY: Duration = Duration::from_secs(10);
const SESSIONS_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    /// How long a new tablet would wait for its session.
    pub wait: Duration,
    /// Whether it refers new tablets whatever the wait, as one does that is nearly full.
    pub is_closed: bool,
    /// Requests for a stream in the last ten seconds or so.
    pub arrivals: f32,
    /// Sessions opened in the last half minute or so.
    pub sessions: f32,
    /// Tablets referred in that time to peers that were past their capacity, except while it was closed.
    pub referrals: f32,
}

/// What happened to tablets in one period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Requests for a stream.
    pub arrivals: u64,
    pub sessions: u64,
    /// Of tablets that had no session.
    pub referrals: u64,
}

impl Load {
    pub(super) fn add(&mut self, counts: Counts, is_rationed: bool, elapsed: Duration) {
        let add = |sum: &mut f32, count: u64, memory| {
            *sum = *sum * (-elapsed.div_duration_f32(memory)).exp() + count as f32;
        };
        add(&mut self.arrivals, counts.arrivals, ARRIVALS_MEMORY);
        add(&mut self.sessions, counts.sessions, SESSIONS_MEMORY);
        add(
            &mut self.referrals,
            if is_rationed && !self.is_closed { counts.referrals } else { 0 },
            SESSIONS_MEMORY,
        );
    }

    /// The wait in milliseconds, a byte of flags, and the three sums. A later release may add more.
    pub fn to_bytes(self) -> Vec<u8> {
        let millis = u32::try_from(self.wait.as_millis()).unwrap_or(u32::MAX);
        let sums = [self.arrivals, self.sessions, self.referrals].map(f32::to_le_bytes);
        [&millis.to_le_bytes()[..], &[self.is_closed.into()], sums.as_flattened()].concat()
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Option<Self> {
        let (millis, flags) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u8().ok()?);
        Some(Self {
            wait: Duration::from_millis(millis.into()),
            is_closed: flags & 1 != 0,
            arrivals: bytes.try_get_f32_le().ok()?,
            sessions: bytes.try_get_f32_le().ok()?,
            referrals: bytes.try_get_f32_le().ok()?,
        })
    }
}
