//! Checks a rewrite by comparing its output with its input. It shares no decision with the rewrite.
//!
//! The bucket's checksum and digest would not do: both pass a crossed horizon and a lost REMOVE. So the
//! proof requires that
//!
//! 1. the new pages adjoin, and cover the same ids with the same checksum as the old;
//! 2. every entry and marker in them is one of the old, unchanged, and every row fits its checksum;
//! 3. the PUTs that lost their rows are exactly those that ops up to the horizon replaced;
//! 4. an op is forgotten only before the fold, and the bucket's horizons admit to it.

use std::collections::VecDeque;

use bucketsync_model::{Era, OpId, Row};
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::Horizons;
use crate::disk::page::{Entry, Marker, Page, Point};
use crate::error::Error;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Disproof(pub &'static str);

impl From<Error> for Disproof {
    fn from(_: Error) -> Self {
        Self("a new page does not read back")
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Disproof> {
    if holds { Ok(()) } else { Err(Disproof(otherwise)) }
}

pub(super) struct Proof {
    /// The horizons that the bucket must end with, as far as the pages so far show.
    horizons: Horizons,
    stripped_before: OpId,
    fold: Era,
    old_end: Point,
    new_end: Point,
    /// Old ops that no new page covers yet.
    entries: VecDeque<Entry>,
    markers: VecDeque<Marker>,
    /// Hashes of the ids replaced up to the horizon, less those of the PUTs stripped. It must end at zero.
    balance: u64,
}

fn hash(id: OpId) -> u64 {
    xxh3_64(&id.0.to_le_bytes())
}

impl Proof {
    pub fn new(before: Horizons, horizon: OpId, fold: Era) -> Self {
        Self {
            horizons: Horizons { stripped: horizon, ..before },
            stripped_before: before.stripped,
            fold,
            old_end: Point::default(),
            new_end: Point::default(),
            entries: VecDeque::new(),
            markers: VecDeque::new(),
            balance: 0,
        }
    }

    /// An old page that stays as it is.
    pub fn kept(&mut self, page: &Page) -> Result<(), Disproof> {
        self.read_old(page)?;
        self.extend_new(page)
    }

    /// An old page that is being replaced.
    pub fn old(&mut self, page: &Page, markers: &[Marker]) -> Result<(), Disproof> {
        self.entries.extend(&page.entries);
        self.markers.extend(markers);
        self.read_old(page)
    }

    fn read_old(&mut self, page: &Page) -> Result<(), Disproof> {
        for entry in page.entries.iter().filter(|entry| entry.replaces != OpId::ZERO) {
            if self.stripped_before < entry.id && entry.id <= self.horizons.stripped {
                self.balance = self.balance.wrapping_add(hash(entry.replaces));
            }
        }
        require(std::mem::replace(&mut self.old_end, page.end) == page.start, "the old pages do not adjoin")
    }

    fn extend_new(&mut self, page: &Page) -> Result<(), Disproof> {
        require(std::mem::replace(&mut self.new_end, page.end) == page.start, "the new pages do not adjoin")
    }

    pub fn new_page(&mut self, page: &Page) -> Result<(), Disproof> {
        self.extend_new(page)?;
        let mut entries = page.entries.iter().enumerate().peekable();
        let mut markers = page.markers()?.into_iter().peekable();
        let next_id = |id: Option<OpId>| id.unwrap_or(OpId(u64::MAX));
        loop {
            let entry_id = next_id(self.entries.front().map(|entry| entry.id));
            let marker_id = next_id(self.markers.front().map(|marker| marker.point.id));
            if entry_id.min(marker_id) > page.end.id {
                let is_spent = entries.peek().is_none() && markers.peek().is_none();
                return require(is_spent, "a new page holds an op that the old ones do not");
            }
            if let Some(old) = self.markers.pop_front_if(|_| marker_id < entry_id) {
                if markers.next_if_eq(&old).is_none() {
                    require(old.died < self.fold, "a marker after the fold is gone")?;
                    self.forgotten(old.point)?;
                }
            } else if let Some(old) = self.entries.pop_front() {
                if let Some((index, _)) = entries.next_if(|(_, new)| **new == old) {
                    let row = Row::decode(page.row(index)?).map(|row| row.digest().checksum());
                    require(old.is_remove() || row == Ok(old.checksum), "a row does not fit its checksum")?;
                } else if old.is_remove() {
                    self.horizons.lost_remove = self.horizons.lost_remove.max(old.id);
                    self.forgotten(old.point())?;
                } else {
                    self.balance = self.balance.wrapping_sub(hash(old.id));
                    if markers.next_if(|marker| marker.point == old.point()).is_none() {
                        self.forgotten(old.point())?;
                    }
                }
            }
        }
    }

    fn forgotten(&mut self, point: Point) -> Result<(), Disproof> {
        if point.id > self.horizons.folded.id {
            self.horizons.folded = point;
        }
        require(point.id.era() < self.fold, "an op after the fold is gone")
    }

    pub fn conclude(&self, claimed: &Horizons) -> Result<(), Disproof> {
        let is_covered = self.new_end == self.old_end && self.entries.is_empty() && self.markers.is_empty();
        require(is_covered, "the new pages do not end where the old ones do")?;
        require(self.balance == 0, "the stripped PUTs are not those superseded at the horizon")?;
        require(self.fold.start() <= self.horizons.stripped, "the fold passes the horizon")?;
        require(*claimed == self.horizons, "the bucket's horizons hide a forgotten op")
    }
}
