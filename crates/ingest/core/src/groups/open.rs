//! The groups that recent entries have changed. Each is written once for an entry, however many of its rows have changed, and then stays
//! decoded with the pages that the entry used. Only the leader writes groups, and only through here, so those stay current.

use std::borrow::Cow;
use std::collections::hash_map::Entry;

use bucketsync_model::codec::Malformed;
use bucketsync_row_index::Key;
use foldhash::HashMap;

use super::{Group, Read, Result};

/// A busy group takes about 3 KB. Past this, all are read again.
const MOST_CACHED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct OpenGroups {
    groups: HashMap<Key, Box<Open>>,
    /// Those that the open entry has changed.
    changed: Vec<Key>,
    bytes: usize,
    cached_bytes: usize,
}

struct Open {
    group: Group,
    /// What it took when it was last stored. `None` if it has changed since.
    cached_bytes: Option<usize>,
}

impl OpenGroups {
    /// `None` if the group has no member.
    pub fn get(&self, key: Key, read: Read) -> Result<Option<Cow<'_, Group>>> {
        match self.groups.get(&key) {
            Some(open) => Ok((!open.group.is_empty()).then_some(Cow::Borrowed(&open.group))),
            None => Ok(Group::load(key, read)?.map(Cow::Owned)),
        }
    }

    /// As [`Self::get`], but it reads what is stored, unless the open entry has changed the group.
    pub fn load(&self, key: Key, read: Read) -> Result<Option<Group>> {
        match self.groups.get(&key) {
            Some(open) if open.cached_bytes.is_none() => Ok(self.get(key, read)?.map(Cow::into_owned)),
            _ => Group::load(key, read),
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
        let Open { group, cached_bytes } = &mut **match self.groups.entry(key) {
            // One that has been emptied still has pages to remove.
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(vacant) => {
                let group = known.map_or_else(|| Group::load(key, read), |it| Ok(Some(it)))?;
                let group = group.ok_or(Malformed("a row is a member of a group that is not there"))?;
                vacant.insert(Box::new(Open { group, cached_bytes: Some(0) }))
            }
        };
        match cached_bytes.take() {
            Some(bytes) => {
                self.cached_bytes -= bytes;
                self.changed.push(key);
            }
            None => self.bytes -= group.changed_bytes(),
        }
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
        self.changed.sort_unstable();
        for key in self.changed.drain(..) {
            let Open { group, cached_bytes } = &mut **self.groups.get_mut(&key).expect("it is open");
            group.store(&mut put);
            if group.is_empty() {
                self.groups.remove(&key);
                continue;
            }
            let bytes = group.pages.keep_used() + group.changed_bytes() + size_of::<Open>();
            (*cached_bytes, self.cached_bytes) = (Some(bytes), self.cached_bytes + bytes);
        }
        self.bytes = 0;
        if self.cached_bytes > MOST_CACHED_BYTES {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use bucketsync_row_index::Value;

    use super::*;
    use crate::index::marks::{Membership, Standing};

    #[test]
    fn a_busy_group_is_not_read_again_for_each_entry_and_is_stored_whole() {
        let (key, stored, reads) =
            (Key::group(0, 1, &["g"]), RefCell::new(HashMap::<Key, Vec<u8>>::default()), Cell::new(0));
        let read = &|key| {
            reads.set(reads.get() + 1);
            Ok(Value::from_slice(&stored.borrow()[&key]))
        };
        let member = |nth: u32| Membership {
            group: key,
            standing: Standing::Hidden,
            values: nth.to_be_bytes().into(),
        };
        let (mut groups, row) = (OpenGroups::default(), Key::from_bits(1));
        for nth in 0..5000 {
            let new = (nth == 0).then(|| Group::ranked(key, 1, 1));
            groups.edit(key, new, read, |group| group.add(row, &member(nth), read)).unwrap();
            groups.store(|key, value| _ = stored.borrow_mut().insert(key, value.into()));
        }
        assert_eq!(reads.get(), 0);
        assert!(groups.cached_bytes < 4096, "{} bytes", groups.cached_bytes);
        let mut loaded = Group::load(key, read).unwrap().unwrap();
        assert!((0..5000).all(|nth| loaded.has(row, &member(nth), read).unwrap()));
    }
}
