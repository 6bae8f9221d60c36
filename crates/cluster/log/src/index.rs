//! What is known of the log in memory: every entry's id and place, and the newest bodies.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use crate::manifest::Manifest;
use crate::packed::Data;
use crate::segments::RecordLocation;
use crate::types::{LogEntry, LogId, Payload, Position, StoredMembership};

/// What an entry weighs beyond its body. It bounds the number of slots, however small the entries are.
const SLOT_WEIGHT: u64 = 1024;

pub struct Slot {
    pub entry: LogEntry,
    /// `None` until the entry is durable.
    pub place: Option<RecordLocation>,
    /// The weight of all earlier entries since the log was opened.
    before: u64,
}

impl Slot {
    pub fn is_loaded(&self) -> bool {
        !matches!(self.entry.payload, Payload::Normal(Data::OnDisk))
    }
}

pub struct Index {
    pub manifest: Manifest,
    slots: VecDeque<Slot>,
    /// The memberships among the slots.
    memberships: Vec<StoredMembership>,
    weight: u64,
    /// Bodies before this index have been dropped.
    cached_from: u64,
}

impl Index {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, slots: VecDeque::new(), memberships: Vec::new(), weight: 0, cached_from: 0 }
    }

    pub fn range(&self) -> Range<u64> {
        let first = self.manifest.first();
        first..first + self.slots.len() as u64
    }

    pub fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.manifest.first())? as usize)
    }

    pub fn slot_mut(&mut self, index: u64) -> Option<&mut Slot> {
        self.slots.get_mut(index.checked_sub(self.manifest.first())? as usize)
    }

    pub fn last_id(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.entry.log_id).or(self.manifest.base.last_log_id)
    }

    /// The position just before `end`, if the log reaches it and has not been trimmed past it.
    pub fn position(&self, end: u64) -> Option<Position> {
        if end == self.manifest.first() {
            return Some(self.manifest.base.clone());
        }
        let last_log_id = Some(self.slot(end.checked_sub(1)?)?.entry.log_id);
        let membership = self.memberships.iter().rfind(|each| *each.log_id() <= last_log_id);
        Some(Position {
            last_log_id,
            last_membership: membership.unwrap_or(&self.manifest.base.last_membership).clone(),
        })
    }

    pub fn membership(&self) -> &StoredMembership {
        self.memberships.last().unwrap_or(&self.manifest.base.last_membership)
    }

    pub fn end_of_prefix(&self, test: impl Fn(LogId) -> bool) -> Option<u64> {
        let passed = self.slots.partition_point(|slot| test(slot.entry.log_id)) as u64;
        self.manifest.base.last_log_id.is_none_or(&test).then_some(self.manifest.first() + passed)
    }

    /// The weight of the entries from `index` on.
    pub fn weight_from(&self, index: u64) -> u64 {
        self.slot(index.max(self.manifest.first())).map_or(0, |slot| self.weight - slot.before)
    }

    /// The first index from which the entries weigh no more than `weight`.
    pub fn start_of_newest(&self, weight: u64) -> u64 {
        self.manifest.first() + self.slots.partition_point(|slot| self.weight - slot.before > weight) as u64
    }

    pub fn push(&mut self, entry: LogEntry, place: Option<RecordLocation>) {
        assert_eq!(entry.log_id.index, self.range().end, "the log has no gap");
        let before = self.weight;
        self.weight += SLOT_WEIGHT;
        match &entry.payload {
            Payload::Normal(data) => self.weight += data.size() as u64,
            Payload::Membership(membership) => {
                self.memberships.push(StoredMembership::new(Some(entry.log_id), membership.clone()));
            }
            Payload::Blank => {}
        }
        self.slots.push_back(Slot { entry, place, before });
    }

    /// Adds entries that are not durable yet.
    pub fn extend(&mut self, entries: impl IntoIterator<Item = LogEntry>) -> io::Result<()> {
        for entry in entries {
            if entry.log_id.index != self.range().end {
                return Err(io::Error::other(format!(
                    "entry {} does not follow the log's end",
                    entry.log_id
                )));
            }
            if Some(entry.log_id) < self.last_id() {
                return Err(io::Error::other(format!(
                    "entry {} is of an earlier term than the last",
                    entry.log_id
                )));
            }
            self.push(entry, None);
        }
        Ok(())
    }

    /// Drops the bodies of durable entries, except for the newest `weight`.
    pub fn evict(&mut self, weight: u64) {
        for index in self.cached_from.max(self.manifest.first())..self.start_of_newest(weight) {
            let Some(slot) = self.slot_mut(index).filter(|slot| slot.place.is_some()) else { return };
            if let Payload::Normal(data) = &mut slot.entry.payload {
                *data = Data::OnDisk;
            }
            self.cached_from = index + 1;
        }
    }

    pub fn truncate(&mut self, end: u64) {
        assert!(end >= self.range().start, "what has been trimmed was committed, and is never cut");
        self.weight -= self.weight_from(end);
        self.slots.truncate(end.saturating_sub(self.manifest.first()) as usize);
        self.memberships.retain(|each| each.log_id().is_some_and(|id| id.index < end));
        self.cached_from = self.cached_from.min(end);
    }

    /// Takes on a manifest whose base is the present one, or a later position in the log.
    pub fn advance(&mut self, manifest: Manifest) {
        let bounds = self.range().start..=self.range().end;
        assert!(bounds.contains(&manifest.first()), "the log is trimmed only within its entries");
        self.slots.drain(..(manifest.first() - self.manifest.first()) as usize);
        self.memberships.retain(|each| *each.log_id() > manifest.base.last_log_id);
        self.manifest = manifest;
    }
}
