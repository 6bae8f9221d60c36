//! The groups that the open entry has changed. Each is written once, when the entry is closed, however many of its rows have changed.

use std::borrow::Cow;
use std::collections::hash_map::Entry;

use bucketsync_model::codec::Malformed;
use bucketsync_row_index::Key;
use foldhash::HashMap;

use super::{Group, Read, Result};

#[derive(Default)]
pub struct OpenGroups {
    groups: HashMap<Key, Group>,
    bytes: usize,
}

impl OpenGroups {
    /// `None` if the group has no member.
    pub fn get(&self, key: Key, read: Read) -> Result<Option<Cow<'_, Group>>> {
        match self.groups.get(&key) {
            Some(group) => Ok((!group.is_empty()).then_some(Cow::Borrowed(group))),
            None => Ok(Group::load(key, read)?.map(Cow::Owned)),
        }
    }

    /// `known` is the group as it is, if the caller has had to read or make it. An error leaves it half edited, and so must end the term.
    pub fn edit(
        &mut self,
        key: Key,
        known: Option<Group>,
        read: Read,
        edit: impl FnOnce(&mut Group) -> Result,
    ) -> Result<&Group> {
        let group = match self.groups.entry(key) {
            // One that has been emptied still has pages to remove.
            Entry::Occupied(open) => {
                self.bytes -= open.get().changed_bytes();
                open.into_mut()
            }
            Entry::Vacant(vacant) => {
                let group = known.map_or_else(|| Group::load(key, read), |it| Ok(Some(it)))?;
                vacant.insert(group.ok_or(Malformed("a row is a member of a group that is not there"))?)
            }
        };
        let outcome = edit(group);
        self.bytes += group.changed_bytes();
        outcome.map(|()| &*group)
    }

    /// What they will add to the entry, roughly.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives each value that has changed, in an order that repeats from run to run. An empty one is a removal.
    pub fn store(&mut self, mut put: impl FnMut(Key, &[u8])) {
        let mut groups = Vec::from_iter(std::mem::take(self).groups.into_values());
        groups.sort_unstable_by_key(Group::key);
        groups.iter().for_each(|group| group.store(&mut put));
    }
}
