//! Suits a download to its link: how long the next line may be, and how hard it is compressed.
//!
//! A device stores long lines several times as fast as short ones. But it loses the line that is under way when it is cut
//! off, and it stands idle until the line is whole. So a line is no longer than all that the download has carried before it,
//! nor than the link has lately carried in [`LINE_TIME`].
//!
//! A proxy that reads ahead makes a link look faster than it is. That costs only some speed: no client's timeout depends
//! on the length of a line.

use std::time::{Duration, Instant};

use bucketsync_wire::Format;

const LINE_TIME: Duration = Duration::from_secs(5);

/// A line that could be no longer than this is not worth joining.
const WORTH_JOINING: usize = 256 << 10;

/// What a phone is asked to hold of the lines that it reads ahead. The JavaScript SDKs read 10, and Kotlin's 64.
const READ_AHEAD_BYTES: usize = 80 << 20;

/// About 3 Mbit/s once it is compressed. A faster link would wait longer for thorough compression than for the bytes that it
/// saves.
const SLOW_BYTES_A_SECOND: f64 = 1.5e6;

/// A link with such round trips is taken to be slow until it has carried enough to fill the buffers on the way.
pub const FAR: Duration = Duration::from_millis(100);
const BUFFERED_BYTES: usize = 1 << 20;

/// All sizes are before compression.
pub struct LineSize {
    allowed: usize,
    was_slow: bool,
    last_written: Instant,
}

impl LineSize {
    pub fn new(now: Instant) -> Self {
        Self { allowed: 0, was_slow: false, last_written: now }
    }

    /// Notes that the socket has taken the last of `bytes` more.
    pub fn wrote(&mut self, bytes: usize, now: Instant) {
        if bytes > 0 {
            let speed = bytes as f64 / (now - std::mem::replace(&mut self.last_written, now)).as_secs_f64();
            self.was_slow = speed < SLOW_BYTES_A_SECOND;
            self.allowed = self.allowed.saturating_add(bytes).min((speed * LINE_TIME.as_secs_f64()) as usize);
        }
    }

    pub fn is_slow(&self, is_far: bool) -> bool {
        self.was_slow || is_far && self.allowed < BUFFERED_BYTES
    }

    /// None if lines should stay short. It is the client's longest, halved as often as need be, so that clients share lines.
    pub fn next(&self, format: Format, lines_ahead: usize) -> Option<usize> {
        let most = match format {
            // About 28,000 rows of 300 bytes.
            Format::Bson => 12 << 20,
            // Its readers hold a line several times over, as UTF-16, and the JavaScript one is quadratic.
            Format::Ndjson => 3 << 20,
        };
        let most = most.min(READ_AHEAD_BYTES / lines_ahead.max(1) / WORTH_JOINING * WORTH_JOINING);
        let sizes = std::iter::successors(Some(most), |bytes| Some(bytes / 2));
        sizes.take_while(|&bytes| bytes > WORTH_JOINING).find(|&bytes| bytes <= self.allowed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of a download's steps, at its own speed in kB/s: its size in KiB, and whether the link was taken to be slow.
    fn steps(speeds: &[u32], is_far: bool) -> (Vec<usize>, Vec<bool>) {
        let mut now = Instant::now();
        let mut size = LineSize::new(now);
        let step = |&speed: &u32| {
            let (bytes, is_slow) = (size.next(Format::Bson, 1).unwrap_or(200 << 10), size.is_slow(is_far));
            now += Duration::from_millis(bytes as u64) / speed;
            size.wrote(bytes, now);
            (bytes >> 10, is_slow)
        };
        speeds.iter().map(step).unzip()
    }

    #[test]
    fn lines_double_on_a_fast_link_and_follow_a_slow_one() {
        let sizes = |speeds| steps(speeds, false).0;
        assert_eq!(sizes(&[100_000; 9]), [200, 200, 384, 768, 1536, 3072, 6144, 12_288, 12_288]);
        assert_eq!(sizes(&[200; 6]), [200, 200, 384, 768, 768, 768]);
        assert_eq!(sizes(&[20; 4]), [200; 4]);
        assert_eq!(sizes(&[1000, 1000, 1000, 1000, 100, 100]), [200, 200, 384, 768, 1536, 384]);
    }

    #[test]
    fn a_far_link_is_slow_until_it_shows_otherwise_and_a_near_one_is_fast() {
        assert_eq!(steps(&[10_000; 6], true).1, [true, true, true, true, false, false]);
        assert_eq!(steps(&[10_000, 1000, 1000, 10_000, 10_000], false).1, [false, false, true, true, false]);
    }
}
