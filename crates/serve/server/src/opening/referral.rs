//! Sends a tablet elsewhere, with no help from the load balancer and no retry wait.
//!
//! A stream that is refused or merely ends costs its client 5 s. A client that is told that its token has at most
//! 30 s left gets a new one and reconnects at once, provided that the stream is still open when it has it.

use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_wire::{Body, Line};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::connection::link::Link;
use crate::registry::{End, StreamInfo};
use crate::server::Shared;

pub const RENEWAL_NOTICE: Duration = Duration::from_secs(20);

/// A client that has not left by then is served after all.
pub const PATIENCE: Duration = Duration::from_secs(1);
/// The same for a client that will not be served. It is the time that the app has to fetch a token.
pub const LAST_PATIENCE: Duration = Duration::from_secs(4);
/// At least 200 open streams are referred each second, so that a node with few does not linger.
const GAP: Duration = Duration::from_millis(5);

/// Whether a new stream would be better off elsewhere.
pub fn is_due(shared: &Shared, is_reconnect: bool) -> bool {
    let decisions = shared.overload.decisions();
    (!is_reconnect || decisions.refers_reconnects)
        && decisions.most_applicants.is_some_and(|most| shared.metrics.applicants.get() >= most)
        && rand::random_bool(decisions.referred_share)
}

/// Whether a tablet that has waited a while for its session would now be better off elsewhere.
pub fn is_due_while_waiting(shared: &Shared, stream: &StreamInfo) -> bool {
    rand::random_bool(shared.overload.decisions().share_to_move) && shared.referrals.take(stream)
}

/// Returns whether the client left in time.
pub async fn ask_to_reconnect(body: &mut Body, link: &mut Link, patience: Duration) -> bool {
    body.line(&Line::TokenExpiresIn(RENEWAL_NOTICE.as_secs() as i32));
    link.queue(body.take());
    tokio::time::timeout(patience, poll_fn(|cx| link.poll_end(cx))).await.is_ok()
}

/// Spreads the dismissals over at most `longest`, since tablets that leave together come back together.
pub async fn dismiss_evenly(streams: Vec<Arc<StreamInfo>>, why: End, longest: Duration) {
    let (start, gap) = (Instant::now(), GAP.min(longest / streams.len().max(1) as u32));
    for (index, record) in (0..).zip(streams) {
        let due = start + gap * index;
        // Timers tick once a millisecond, and more than one stream may be due in each.
        if due > Instant::now() {
            sleep_until(due).await;
        }
        record.dismiss(why);
    }
}

/// Limits how often a node refers the same client. One that can reach no other node would
/// otherwise ask its app's backend for tokens in a tight loop.
#[derive(Default)]
pub struct Quota(Mutex<Window>);

#[derive(Default)]
struct Window {
    began: Option<Instant>,
    /// By a hash of the user and the client.
    counts: HashMap<u64, u8>,
    /// In all windows.
    made: u64,
}

impl Quota {
    /// A balancer that picks among three nodes at random sends 2 tablets in a million back this often.
    const REFERRALS: u8 = 12;
    const WINDOW: Duration = Duration::from_secs(60);

    /// Counts a referral, unless this client has had its share.
    pub fn take(&self, stream: &StreamInfo) -> bool {
        let mut window = self.0.lock();
        if window.began.is_none_or(|began| began.elapsed() >= Self::WINDOW) {
            *window = Window { began: Some(Instant::now()), counts: HashMap::new(), made: window.made };
        }
        let key = window.counts.hasher().hash_one(stream.client());
        let count = window.counts.entry(key).or_default();
        *count = count.saturating_add(1);
        let is_allowed = *count <= Self::REFERRALS;
        window.made += u64::from(is_allowed);
        is_allowed
    }

    /// The referrals that it has allowed so far.
    pub fn made(&self) -> u64 {
        self.0.lock().made
    }
}
