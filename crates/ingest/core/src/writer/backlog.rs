//! Finds the rows that have to be placed again, because a link has changed or their time has come.
//!
//! There may be millions, so they are written at the log's pace, and no checkpoint is published meanwhile. Each entry says which
//! links and times are still to do. A new leader starts each of those again, and finds most of its rows right.
//!
//! A [group](crate::groups) that has to be settled waits here as one more link.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bucketsync_model::codec::Reader;
use bucketsync_row_index::{Changes, Key};
use foldhash::HashSet;

use crate::RowIndex;
use crate::placement::unfinished_rows;
use crate::stop::Result;

pub(super) const ROWS_AT_ONCE: usize = 512;
/// With this many changed links, their readers go before any other row. So the list that an entry holds has about this many for
/// each join in a chain, and those of one row.
const MAX_WAITING_LINKS: usize = 10_000;

pub(super) struct Backlog {
    /// Changed links that no pass has taken yet, and that the active config reads. Checkpoints wait for these.
    served: BTreeSet<Key>,
    /// The other such links. Deploys and copies wait for these.
    unserved: BTreeSet<Key>,
    /// Groups that are not served, if they are to wait for the end of a copy.
    deferred: Option<BTreeSet<Key>>,
    /// Each has interrupted the one before it, and is at least as urgent.
    pub passes: Vec<Pass>,
    /// No row is due before this, but for those of a pass.
    pub next_due: i64,
    /// With their times, all the rows that are due before the `horizon`, and perhaps others. On a busy table some row is due at
    /// every commit, and a scan for each would cost far more than the commit.
    pub upcoming: BTreeSet<(i64, Key)>,
    pub horizon: i64,
    /// Of the rows that have been placed again within the transaction at hand.
    pub placed_marks: usize,
    /// How many links the row index lists, and whether it lacks any.
    stored_links: usize,
    has_unstored_links: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Unserved,
    /// Before the next checkpoint.
    Served,
    /// Before the next row.
    Immediate,
}

/// Goes through the readers of some links, or else through the rows that are due.
pub(super) struct Pass {
    urgency: Urgency,
    /// The last is the one that is being searched.
    pub links: Vec<Key>,
    pub found: Vec<Key>,
    /// What is left to search of the ordered index.
    pub rest: Option<RangeInclusive<Key>>,
    /// Rows with many links that it has placed. They have followed all of its links, since one that changes again waits for another pass.
    pub placed: HashSet<Key>,
}

impl Pass {
    pub fn of_due_rows(found: Vec<Key>, rest: Option<RangeInclusive<Key>>) -> Self {
        Self { urgency: Urgency::Immediate, links: Vec::new(), found, rest, placed: HashSet::default() }
    }

    fn of_links(urgency: Urgency, links: BTreeSet<Key>) -> Self {
        let (rest, links) = (links.first().map(|it| it.readers()), links.into_iter().rev().collect());
        Self { urgency, links, ..Self::of_due_rows(Vec::new(), rest) }
    }
}

impl Backlog {
    pub fn load(index: &RowIndex, key: Key) -> Result<Self> {
        let (bytes, mut links) = (index.get(key)?, Vec::new());
        let mut reader = Reader(&bytes);
        while !reader.is_empty() {
            links.push(Key::read(&mut reader)?);
        }
        drop(bytes);
        Ok(Self {
            stored_links: links.len(),
            has_unstored_links: false,
            served: BTreeSet::from_iter(links),
            unserved: BTreeSet::new(),
            deferred: None,
            passes: Vec::new(),
            next_due: 1,
            upcoming: BTreeSet::new(),
            horizon: 0,
            placed_marks: 0,
        })
    }

    /// The list may name links that are done. So a long one, which 0.4.0 let grow to an entry's limit, is left until it has halved.
    pub fn store(&mut self, key: Key, changes: &mut Changes) {
        let count = self.waiting() + self.passes.iter().map(|it| it.links.len()).sum::<usize>();
        let is_due = std::mem::take(&mut self.has_unstored_links)
            || count <= MAX_WAITING_LINKS.max(self.stored_links / 2);
        if is_due && std::mem::replace(&mut self.stored_links, count) + count > 0 {
            let begun = self.passes.iter().rev().flat_map(|it| it.links.iter().rev());
            let links = begun.chain(&self.served).chain(&self.unserved).chain(self.deferred.iter().flatten());
            changes.put(key, &Vec::from_iter(links.flat_map(|it| it.to_bytes())));
        }
    }

    pub fn add(&mut self, link: Key, is_active: bool) {
        let waiting = match &mut self.deferred {
            _ if is_active => &mut self.served,
            Some(deferred) if link.is_group() => deferred,
            _ => &mut self.unserved,
        };
        self.has_unstored_links |= waiting.insert(link);
    }

    pub fn defer_groups(&mut self, defers: bool) {
        match defers {
            true => _ = self.deferred.get_or_insert_default(),
            false => self.unserved.extend(self.deferred.take().into_iter().flatten()),
        }
    }

    fn take_deferred(&mut self) -> BTreeSet<Key> {
        self.deferred.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Groups sort after links.
    pub fn has_unserved_groups(&self) -> bool {
        let begun =
            self.passes.iter().filter(|it| it.urgency == Urgency::Unserved).filter_map(|it| it.links.first());
        begun.chain(self.unserved.last()).chain(self.deferred.iter().flatten()).any(|it| it.is_group())
    }

    /// Saves the scan for a link that has no reader left, as when children are deleted along with their parent.
    pub fn forget(&mut self, link: Key) {
        self.served.remove(&link);
        self.unserved.remove(&link);
    }

    /// Under new rules, any link may be served.
    pub fn serve_all(&mut self) {
        let deferred = self.take_deferred();
        self.served.extend(deferred);
        let begun = self.passes.extract_if(.., |it| it.urgency == Urgency::Unserved);
        self.served.extend(begun.flat_map(|it| it.links).chain(std::mem::take(&mut self.unserved)));
    }

    /// Begins a pass if links are waiting that are wanted or immediate, and go before the pass at hand.
    pub fn take_waiting_links(&mut self, wanted: Urgency) {
        let may_begin = |urgency| wanted == urgency && self.urgency() < Some(urgency);
        let (urgency, links) =
            if self.waiting() >= MAX_WAITING_LINKS || self.served.contains(&unfinished_rows().members()) {
                let deferred = self.take_deferred();
                self.served.extend(std::mem::take(&mut self.unserved).into_iter().chain(deferred));
                (Urgency::Immediate, &mut self.served)
            } else if !self.served.is_empty() && may_begin(Urgency::Served) {
                (Urgency::Served, &mut self.served)
            } else if !self.unserved.is_empty() && may_begin(Urgency::Unserved) {
                (Urgency::Unserved, &mut self.unserved)
            } else {
                return;
            };
        self.passes.push(Pass::of_links(urgency, std::mem::take(links)));
    }

    /// Whether the pass at hand has yet to finish this link or group.
    pub fn is_in_pass(&self, link: Key) -> bool {
        self.passes.last().is_some_and(|pass| pass.links.binary_search_by(|it| link.cmp(it)).is_ok())
    }

    /// Of the pass at hand.
    pub fn urgency(&self) -> Option<Urgency> {
        self.passes.last().map(|it| it.urgency)
    }

    pub fn has_served_links(&self) -> bool {
        !self.served.is_empty() || self.has_begun_links_other_than(Urgency::Unserved)
    }

    pub fn has_unserved_links(&self) -> bool {
        !self.unserved.is_empty() || self.has_begun_links_other_than(Urgency::Served)
    }

    fn has_begun_links_other_than(&self, urgency: Urgency) -> bool {
        self.passes.iter().any(|it| it.urgency != urgency && !it.links.is_empty())
    }

    fn waiting(&self) -> usize {
        self.served.len() + self.unserved.len() + self.deferred.as_ref().map_or(0, BTreeSet::len)
    }

    pub fn note_due(&mut self, time: i64, row: Key) {
        self.next_due = self.next_due.min(time);
        if time < self.horizon && self.upcoming.insert((time, row)) && self.upcoming.len() > 4 * ROWS_AT_ONCE
        {
            self.horizon = self.upcoming.pop_last().map_or(0, |(time, _)| time.min(self.horizon));
        }
    }

    pub fn delays_checkpoint(&self, clock: i64) -> bool {
        !self.served.is_empty() || self.urgency() > Some(Urgency::Unserved) || self.next_due <= clock
    }
}
