//! When to leave the replication socket unread.
//!
//! Each read costs a round of thread switches, a read of the catalog and an entry on every node, however few rows it has.
//! And Postgres hands each row to TCP on its own. While the receiver has room each leaves as a packet, which takes half of
//! the walsender's time, and more of ours.
//!
//! So the reader stays behind the sender by a *delay*, which grows with the stream's rate. It is the only wait on a busy
//! stream's way: each read becomes one entry, one delivery to each replica, and one lap of live updates. If that delay's bytes are twice
//! what the receive buffer holds, the buffer is always full, and rows gather into full packets in the sender's kernel. The
//! buffer is therefore made small for a steady stream, and large again when it would limit the rate.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use tokio::time::Instant;

use crate::StreamOptions;

/// What the socket is asked for. Linux doubles it, and allows no more than this by default.
const LARGE_BUFFER_BYTES: usize = 208 << 10;
/// Half as much again as the largest packet. A sender waits 200 ms before it cuts one to fit.
const SMALL_BUFFER_BYTES: usize = 96 << 10;
/// The bytes that arrive in one delay, between which the small buffer gathers rows and the large one would not.
const SMALL_BUFFER_SPAN: Range<usize> = 2 * SMALL_BUFFER_BYTES..4 * LARGE_BUFFER_BYTES;
/// TCP cannot take back room that it has offered, and drops what no longer fits. So the buffer shrinks by this much for
/// each read.
const SHRINK_BYTES: usize = 16 << 10;
/// The stream moves one buffer in a round trip, which beyond this would be less than Postgres can send.
pub const NEARBY: Duration = Duration::from_millis(3);
/// How much slower than the quickest a message may have come, and still show that none is queued behind it.
const JITTER: Duration = Duration::from_millis(1);
/// The quickest transit is forgotten after this, as either clock may have moved.
const MEMORY: Duration = Duration::from_secs(60);
/// The reader catches up this often. It could not otherwise tell the time that a message was queued from its transit.
const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// The delay grows in step with the rate up to this many bytes a second, which is about 6,000 changes.
const BUSY_RATE: f64 = 2e6;
/// How long bytes are counted to give a rate.
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// A walsender counts as short of CPU for this long after it was behind. Full packets let it catch up, and without them it would
/// fall behind again. See journal/measurements/the-wave-beside-0-4-1.md.
const SHORT_OF_CPU_FOR: Duration = Duration::from_secs(5);

/// What lies between the walsender and the reader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NetworkPath {
    /// It holds only about 200 messages, so any longer delay than the least would hold the sender back.
    UnixSocket,
    NearbyTcp,
    /// The kernel sizes the receive buffer, and would grow it to hold any steady delay. So the reader pauses only once it
    /// has caught up, and rows then gather behind the acknowledgements that it withholds.
    DistantTcp,
}

impl NetworkPath {
    pub fn new(is_tcp: bool, round_trip: Duration) -> Self {
        match is_tcp {
            false => Self::UnixSocket,
            true if round_trip <= NEARBY => Self::NearbyTcp,
            true => Self::DistantTcp,
        }
    }
}

/// The same moment on the server's clock and on ours, but for the time that a message took.
#[derive(Clone, Copy)]
struct Arrival {
    sent: SystemTime,
    read: Instant,
}

pub struct Pace {
    least: Duration,
    /// With CPU to spare, and with none on this node or in the walsender.
    when_busy: (Duration, Duration),
    /// Picks a delay between those two by this node's own pressure.
    by_pressure: fn(Duration, Duration) -> Duration,
    /// While Postgres is behind.
    most: Duration,
    /// When the latest message was sent, by the server's clock.
    sent: SystemTime,
    /// How long after its commit the latest change was sent.
    lag: Duration,
    /// The least of that since `window` began. One slow commit does not raise it.
    least_lag: Duration,
    /// Until when the walsender counts as short of CPU.
    sender_short_until: Instant,
    quickest: Option<Arrival>,
    drain_interval: Duration,
    /// When nothing was last queued.
    drained_at: Instant,
    /// The bytes read since this time.
    window: (Instant, usize),
    /// The delay that suits the last window's rate.
    for_rate: Duration,
    /// Whether the small buffer suits that rate, and has kept up with it.
    wants_small_buffer: bool,
    receive_buffer: Option<usize>,
}

impl Pace {
    pub fn new(options: &StreamOptions, route: NetworkPath, now: Instant) -> Self {
        let (when_busy, most) = match route {
            NetworkPath::UnixSocket => ((options.pace, options.pace), options.pace),
            _ => ((options.busy_pace, options.pressed_pace), options.catch_up_pace),
        };
        Self {
            least: options.pace,
            when_busy,
            by_pressure: bucketsync_pressure::delay,
            most,
            sent: SystemTime::UNIX_EPOCH,
            lag: Duration::ZERO,
            least_lag: Duration::ZERO,
            sender_short_until: now,
            quickest: None,
            drain_interval: if route == NetworkPath::NearbyTcp { DRAIN_INTERVAL } else { Duration::ZERO },
            drained_at: now,
            window: (now, 0),
            for_rate: Duration::ZERO,
            wants_small_buffer: false,
            receive_buffer: (route == NetworkPath::NearbyTcp).then_some(LARGE_BUFFER_BYTES),
        }
    }

    /// The size for the socket's buffer during the next read. `None` leaves it to the kernel.
    pub fn receive_buffer(&self) -> Option<usize> {
        self.receive_buffer
    }

    /// The most to read at once. Emptying the buffer twice over would drain the sender's queue, and leave the buffer with
    /// room until the next read.
    pub fn read_limit(&self) -> usize {
        2 * self.receive_buffer.unwrap_or(LARGE_BUFFER_BYTES)
    }

    /// Notes a message, and when its transaction committed. Both times are the server's.
    pub fn received(&mut self, sent: SystemTime, committed: Option<SystemTime>) {
        self.sent = sent;
        if let Some(committed) = committed {
            self.lag = sent.duration_since(committed).unwrap_or_default();
            self.least_lag = self.least_lag.min(self.lag);
        }
    }

    /// Postgres has sent all that it has.
    pub fn caught_up(&mut self) {
        (self.lag, self.least_lag) = (Duration::ZERO, Duration::ZERO);
    }

    /// The pause after a read of `bytes`. It ends when the latest message is as old as the delay, so no later one waits
    /// longer than that.
    pub fn pause(&mut self, bytes: usize, is_socket_empty: bool, now: Instant) -> Duration {
        self.count(bytes, now);
        let queued = self.time_queued(now);
        if is_socket_empty && queued <= JITTER {
            self.drained_at = now;
        }
        // Only a quarter of the lag, so that a delay which holds Postgres back cannot feed on itself.
        let delay = (self.lag / 4).min(self.most).max(self.for_rate).max(self.least);
        self.wants_small_buffer &= queued <= 2 * delay;
        self.receive_buffer = self.receive_buffer.map(|size| match self.wants_small_buffer {
            true => (size - SHRINK_BYTES.min(bytes / 4)).max(SMALL_BUFFER_BYTES),
            false => LARGE_BUFFER_BYTES,
        });
        if now - self.drained_at > self.drain_interval {
            Duration::ZERO
        } else {
            delay.saturating_sub(queued)
        }
    }

    fn count(&mut self, bytes: usize, now: Instant) {
        self.window.1 += bytes;
        let (elapsed, total) = (now - self.window.0, self.window.1);
        if elapsed >= RATE_WINDOW {
            let rate = total as f64 / elapsed.as_secs_f64();
            let (spare, pressed) = self.when_busy;
            if std::mem::replace(&mut self.least_lag, self.lag) >= pressed {
                self.sender_short_until = now + SHORT_OF_CPU_FOR;
            }
            let when_busy =
                if now < self.sender_short_until { pressed } else { (self.by_pressure)(spare, pressed) };
            self.for_rate = when_busy.mul_f64((rate / BUSY_RATE).min(1.0));
            self.wants_small_buffer =
                SMALL_BUFFER_SPAN.contains(&((rate * self.for_rate.as_secs_f64()) as usize));
            self.window = (now, 0);
        }
    }

    /// How much longer the latest message took than the quickest, which cancels the difference between the clocks.
    fn time_queued(&mut self, now: Instant) -> Duration {
        let latest = Arrival { sent: self.sent, read: now };
        let quickest = self.quickest.filter(|quickest| now - quickest.read < MEMORY).unwrap_or(latest);
        let queued = (quickest.sent + (now - quickest.read)).duration_since(latest.sent).unwrap_or_default();
        self.quickest = Some(if queued.is_zero() { latest } else { quickest });
        queued
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    struct Stream(Pace, Instant);

    impl Stream {
        fn new() -> Self {
            Self::over(NetworkPath::NearbyTcp)
        }

        fn over(route: NetworkPath) -> Self {
            let start = Instant::now();
            Self(Pace::new(&StreamOptions::default(), route, start), start)
        }

        /// Times are in milliseconds, `sent` by the server's clock and `read` by ours.
        fn pause_after(&mut self, sent: u64, lag: u64, read: u64, bytes: usize, is_empty: bool) -> Duration {
            let sent = SystemTime::UNIX_EPOCH + ms(sent);
            self.0.received(sent, Some(sent - ms(lag)));
            self.0.pause(bytes, is_empty, self.1 + ms(read))
        }
    }

    #[test]
    fn time_spent_in_the_senders_queue_counts_towards_the_delay_whatever_the_clocks_say() {
        let (options, mut stream) = (StreamOptions::default(), Stream::new());
        let mut pause_after = |sent, lag, read| stream.pause_after(sent, lag, read, 0, true);
        assert_eq!(pause_after(9000, 0, 0), options.pace);
        assert_eq!(pause_after(9001, 40, 1), ms(10));
        assert_eq!(pause_after(9003, 1000, 11), options.catch_up_pace - ms(8), "it was queued for 8 ms");
        assert_eq!(pause_after(9013, 1000, 13), options.catch_up_pace);
        assert_eq!(pause_after(5000, 0, 40), Duration::ZERO, "the server's clock has gone back");
        assert_eq!(pause_after(65_000, 0, 60_040), options.pace);
    }

    #[test]
    fn the_delay_follows_the_rate_and_is_short_again_at_the_first_read_after_a_lull() {
        let (options, mut stream) = (StreamOptions::default(), Stream::new());
        let mut pause_after = |bytes, time| stream.pause_after(time, 0, time, bytes, true);
        assert_eq!(pause_after(1000, 100), options.pace);
        assert_eq!(pause_after(20_000, 150), options.pace);
        assert_eq!(pause_after(30_000, 200), ms(6));
        assert_eq!(pause_after(5_000_000, 300), options.busy_pace);
        assert_eq!(pause_after(100, 1000), options.pace);
    }

    #[test]
    fn a_sender_that_stays_behind_gets_the_pace_that_fills_its_packets_until_well_after_it_has_caught_up() {
        let (options, start) = (StreamOptions::for_cores(2), Instant::now());
        let mut stream = Stream(Pace::new(&options, NetworkPath::NearbyTcp, start), start);
        stream.0.by_pressure = |spare, _| spare;
        // Reads of 6 MB a second, which fill the small buffer twice only at the longer pace.
        let mut after = |times: Range<u64>, lag| {
            let pauses = Vec::from_iter(
                times.step_by(20).map(|time| stream.pause_after(time, lag, time, 120_000, true)),
            );
            (pauses[pauses.len() - 1], stream.0.receive_buffer().unwrap())
        };
        let (usual, full) =
            ((options.busy_pace, LARGE_BUFFER_BYTES), (options.pressed_pace, SMALL_BUFFER_BYTES));
        assert_eq!(after(0..1000, 1), usual);
        after(1000..1060, 60);
        assert_eq!(after(1060..2000, 1), usual, "one slow moment");
        assert_eq!(after(2000..2500, 60), full);
        assert_eq!(after(2500..7000, 1), full);
        assert_eq!(after(7000..8000, 1), usual);
    }

    #[test]
    fn the_buffer_shrinks_in_steps_for_a_steady_stream_and_grows_at_once_when_it_falls_behind() {
        let start = Instant::now();
        let mut stream =
            Stream(Pace::new(&StreamOptions::for_cores(2), NetworkPath::NearbyTcp, start), start);
        let mut buffer_after = |sent, read, bytes| {
            stream.pause_after(sent, 0, read, bytes, true);
            stream.0.receive_buffer().unwrap()
        };
        let steady = Vec::from_iter((0..20).map(|nth| buffer_after(20 * nth, 20 * nth, 190_000)));
        assert_eq!((steady[0], steady[19]), (LARGE_BUFFER_BYTES, SMALL_BUFFER_BYTES));
        assert!(steady.windows(2).all(|pair| pair[0] - pair[1] <= SHRINK_BYTES));
        assert_eq!(buffer_after(385, 490, 190_000), LARGE_BUFFER_BYTES, "it was queued for 105 ms");
        for bytes in [2000, 800_000] {
            let from = 1000 + bytes as u64;
            let sizes = (0..20).map(|nth| buffer_after(from + 20 * nth, from + 20 * nth, bytes));
            assert_eq!(sizes.last(), Some(LARGE_BUFFER_BYTES), "{bytes} bytes in each 20 ms");
        }
    }

    #[test]
    fn on_other_routes_it_pauses_only_once_the_senders_queue_is_drained() {
        let options = StreamOptions::default();
        for (route, longest) in
            [(NetworkPath::DistantTcp, options.catch_up_pace), (NetworkPath::UnixSocket, options.pace)]
        {
            let mut stream = Stream::over(route);
            assert_eq!(stream.pause_after(9000, 1000, 0, 0, true), longest);
            assert_eq!(stream.pause_after(9003, 1000, 11, 0, true), Duration::ZERO);
            assert_eq!(stream.pause_after(9012, 1000, 12, 0, false), Duration::ZERO);
            assert_eq!(stream.pause_after(9013, 1000, 13, 0, true), longest);
        }
    }

    #[test]
    fn an_endless_backlog_is_never_left_to_age_much_past_the_delay() {
        // The sender makes one read's worth every 4 ms, and its clock runs 100 ppm fast.
        let (mut stream, mut read) = (Stream::new(), 0);
        let most = StreamOptions::default().catch_up_pace.as_millis() as u64;
        for sent in (0..600_000).step_by(4) {
            read = read.max(sent);
            assert!(read - sent <= 2 * most, "what was sent at {sent} ms was read at {read}");
            let pause = stream.pause_after(9000 + sent + sent / 10_000, 1000, read, 200_000, read - sent < 4);
            read += pause.as_millis() as u64;
        }
    }
}
