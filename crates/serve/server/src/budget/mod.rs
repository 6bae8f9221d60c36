//! Shares the node's memory, connections, threads and disk reads among users.
//!
//! | What | Held as | When it runs short |
//! | --- | --- | --- |
//! | Memory for requests and sessions | a [`Charge`] | Heavy users are refused, and then the heaviest loses streams |
//! | Lasting connections | one of the [`Places`] | The same, and waiting write checkpoints give way to streams |
//! | Memory for lines on their way out | a [`Reservation`] | Downloads wait, and stalled readers are dropped |
//! | A catch-up thread, and so a disk read | a [`Turn`] | A user's steps queue behind its own |
//!
//! One user may take much of an idle node, since a fleet of kiosks may share a subject.

mod charge;
pub mod charged;
mod descriptors;
mod places;
mod reservation;
mod turn;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub use self::charge::Charge;
use self::charge::{SessionMemory, UserMemory};
use self::places::UserPlaces;
pub use self::places::{Assignment, Places};
pub use self::reservation::Reservation;
use self::reservation::{LineMemory, Pool};
pub use self::turn::Turn;
use self::turn::Turns;
use crate::Limits;

/// Each takes about 30 kB, which no user can be charged for.
const MAX_OTHER_CONNECTIONS_WHEN_FULL: usize = 512;

pub struct Budget {
    sessions: SessionMemory,
    lines: LineMemory,
    threads: usize,
    max_resident_bytes: usize,
    users: Mutex<HashMap<Arc<str>, Weak<User>>>,
}

/// What one subject's requests hold between them. It lasts as long as any of them.
pub struct User {
    id: Arc<str>,
    budget: Arc<Budget>,
    sessions: UserMemory,
    places: UserPlaces,
    lines: Pool,
    turns: Turns,
}

impl Budget {
    /// `shared_bytes` tells what sessions hold between them.
    pub fn new(limits: &Limits, shared_bytes: impl Fn() -> usize + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            sessions: SessionMemory::new(limits.max_session_bytes, Box::new(shared_bytes)),
            lines: LineMemory::new(limits.max_unsent_bytes),
            threads: limits.catch_up_threads.max(1),
            max_resident_bytes: limits.max_resident_bytes,
            users: Mutex::default(),
        })
    }

    pub fn user(self: &Arc<Self>, id: &str) -> Arc<User> {
        let mut users = self.users.lock();
        users.get(id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (id, budget) = (Arc::<str>::from(id), self.clone());
            let (lines, turns) = (self.lines.pool_for_user(), Turns::new(self.threads));
            let (sessions, places) = Default::default();
            let user = Arc::new(User { id: id.clone(), budget, sessions, places, lines, turns });
            users.insert(id, Arc::downgrade(&user));
            user
        })
    }

    pub fn session_bytes(&self) -> usize {
        self.sessions.used()
    }

    /// Charges are estimates, and leave out the allocator's slack. So the process's real size has the last word.
    pub fn note_resident(&self, bytes: usize) {
        self.sessions.set_process_full(bytes > self.max_resident_bytes);
    }

    /// Whether there is memory for one more connection, beside so many that are not streams.
    pub fn has_room_beside(&self, other_connections: usize) -> bool {
        other_connections < MAX_OTHER_CONNECTIONS_WHEN_FULL || !self.sessions.is_process_full()
    }

    /// Whether few more sessions would fit. It is true before any is refused for the node's sake.
    pub fn is_nearly_full(&self) -> bool {
        self.sessions.is_near(self.sessions.limit())
    }

    pub fn users(&self) -> Vec<Arc<User>> {
        self.users.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// The heaviest user, if some of its streams must end to leave room for light users.
    pub fn user_to_shed(&self) -> Option<Arc<str>> {
        // A process that is too large for some other reason would not shrink by that.
        if !self.sessions.is_near(self.sessions.capacity) {
            return None;
        }
        let heaviest = self.users().into_iter().max_by_key(|user| user.sessions.used())?;
        self.sessions.is_heavy(heaviest.sessions.used()).then(|| heaviest.id.clone())
    }
}

/// The process's memory that the kernel cannot take back. None except on Linux.
pub fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.split_whitespace().next()?;
    Some(kilobytes.parse::<usize>().ok()? << 10)
}

impl Drop for User {
    fn drop(&mut self) {
        let mut users = self.budget.users.lock();
        if users.get(&self.id).is_some_and(|user| user.strong_count() == 0) {
            users.remove(&self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use bucketsync_stream::Footprint;
    use futures::FutureExt;

    use super::*;
    use crate::downloads::catch_up::CatchUps;
    use crate::refusal::Reason;

    const MB: usize = 1 << 20;

    fn budget() -> Arc<Budget> {
        let limits = Limits {
            max_session_bytes: 128 * MB,
            max_unsent_bytes: 32 * MB,
            max_resident_bytes: 256 * MB,
            catch_up_threads: 2,
            ..Limits::default()
        };
        Budget::new(&limits, || 8 * MB)
    }

    #[test]
    fn a_heavy_user_is_refused_first_and_then_shed_for_light_ones() {
        let budget = budget();
        let charge = |user: &str| {
            let mut charge = Charge::new(budget.user(user));
            charge.set(Footprint::own(MB)).map(|()| charge).map_err(|refusal| refusal.reason)
        };
        let mut kiosks: Vec<_> = std::iter::from_fn(|| charge("kiosks").ok()).collect();
        assert_eq!((kiosks.len(), charge("kiosks").err()), (88, Some(Reason::OverQuota)));
        assert_eq!(budget.user_to_shed(), None);

        let light: Vec<_> = (0..).map_while(|user| charge(&format!("user {user}")).ok()).collect();
        assert_eq!((light.len(), charge("ann").err()), (32, Some(Reason::Overloaded)));
        assert_eq!(budget.user_to_shed().as_deref(), Some("kiosks"));
        kiosks.truncate(60);
        assert_eq!(budget.user_to_shed(), None);
        drop((kiosks, light));
        assert_eq!((budget.session_bytes(), budget.users.lock().len()), (8 * MB, 0));
    }

    #[test]
    fn a_process_that_is_too_large_refuses_new_streams_and_keeps_open_ones() {
        let budget = budget();
        let charge = |user: usize| {
            let mut charge = Charge::new(budget.user(&user.to_string()));
            charge.set(Footprint::own(MB / 2)).map(|()| charge).map_err(|refusal| refusal.reason)
        };
        budget.note_resident(257 * MB);
        let mut open: Vec<_> = (0..).map_while(|user| charge(user).ok()).collect();
        assert_eq!((open.len(), charge(99).err()), (16, Some(Reason::Overloaded)));
        assert_eq!(open[0].update(Footprint::own(MB)), Ok(()));
        assert!(budget.has_room_beside(500) && !budget.has_room_beside(600));
        budget.note_resident(255 * MB);
        assert!(charge(99).is_ok() && budget.has_room_beside(10_000));
        assert!(!cfg!(target_os = "linux") || resident_bytes() > Some(0));
    }

    #[tokio::test]
    async fn long_lines_and_one_user_leave_room_for_other_lines() {
        let budget = budget();
        let reserve = |user: &str, bytes| {
            let mut reservation = Reservation::new(budget.user(user));
            reservation.try_grow(bytes).then_some(reservation)
        };
        let mut anns = reserve("ann", 16 * MB).unwrap();
        assert!(reserve("ann", MB).is_none() && reserve("ann", 1000).is_some());
        let _bobs = reserve("bob", 8 * MB).unwrap();
        assert!(reserve("cy", 2 * MB).is_none() && reserve("cy", MB).is_some());

        let mut wider_than_all = Reservation::wait_for(budget.user("cy"), 100 * MB).boxed();
        assert!((&mut wider_than_all).now_or_never().is_none() && anns.is_in_demand());
        anns.shrink_to(0);
        assert!(wider_than_all.await.try_grow(100 * MB));
    }

    #[tokio::test]
    async fn a_user_has_no_more_turns_than_there_are_threads() {
        let (budget, catch_ups) = (budget(), CatchUps::new(2).unwrap());
        let (first, _second) = (Turn::wait(budget.user("ann")).await, Turn::wait(budget.user("ann")).await);
        let mut third = Turn::wait(budget.user("ann")).boxed();
        assert!((&mut third).now_or_never().is_none());
        assert!(Turn::wait(budget.user("bob")).now_or_never().is_some());
        first.run(&catch_ups, Instant::now(), crate::overload::Stage::Opening, || ()).await.unwrap();
        third.await;
    }
}
