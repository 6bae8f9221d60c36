//! Each placed affinity's group: eight bytes for each, in memory as on the disk.

use std::sync::Arc;

use bytes::Bytes;

use super::directory::Directory;
use crate::disk::files::{DataFile, Files};
use crate::error::Result;
use crate::key::{AFFINITY_BITS, Affinity, Group, Key};

/// The bits of a word below its affinity.
pub const LOW_BITS: u32 = 64 - AFFINITY_BITS;

pub struct Table {
    pub file: Arc<DataFile>,
    /// Words of `affinity | group`, in order.
    words: Bytes,
    directory: Directory,
}

impl Table {
    /// `groups` comes in order.
    pub fn write(files: &Arc<Files>, groups: impl Iterator<Item = (Affinity, Group)>) -> Result<Arc<Self>> {
        let mut last = None;
        let groups = groups.inspect(|(affinity, group)| {
            assert!(last.replace(*affinity) < Some(*affinity), "affinities come in order, and each once");
            assert!(!group.is_default(), "the table leaves the default groups out");
        });
        let words =
            groups.flat_map(|(affinity, group)| (affinity.0 << LOW_BITS | u64::from(group.0)).to_le_bytes());
        Self::open(files.write_whole("placement", |out| out.extend(words))?)
    }

    /// `table` with other groups for some affinities, which come in order.
    pub fn amended(
        files: &Arc<Files>,
        table: Option<&Self>,
        changes: &[(Affinity, Group)],
    ) -> Result<Arc<Self>> {
        let pairs = side_by_side(table.into_iter().flat_map(Self::iter), changes.iter().copied());
        Self::write(files, pairs.filter_map(|(affinity, old, new)| Some((affinity, new.or(old)?))))
    }

    /// The keys that `current` gives the affinities to which this table gives others, in no order.
    pub fn keys_changed_from<'a>(&'a self, current: Option<&'a Self>) -> impl Iterator<Item = Key> {
        side_by_side(current.into_iter().flat_map(Self::iter), self.iter())
            .filter(|(_, old, new)| old != new)
            .map(|(affinity, old, _)| Key::new(old.unwrap_or(Group::default_for(affinity)), affinity))
    }

    pub fn open(file: DataFile) -> Result<Arc<Self>> {
        let words = file.read_whole()?;
        let affinities =
            words.as_chunks().0.iter().map(|word| Affinity(u64::from_le_bytes(*word) >> LOW_BITS));
        Ok(Arc::new(Self { directory: Directory::of(affinities), words, file: file.into() }))
    }

    pub fn memory_bytes(&self) -> usize {
        self.words.len() + self.directory.bytes()
    }

    pub fn warm(&self, affinities: &[Affinity]) {
        let starts = affinities.iter().map(|affinity| self.directory.candidates(*affinity).start * 8);
        std::hint::black_box(
            starts.filter_map(|start| self.words.get(start)).fold(0, |all, byte| all | byte),
        );
    }

    fn word(&self, index: usize) -> u64 {
        u64::from_le_bytes(self.words.as_chunks().0[index])
    }

    pub fn len(&self) -> usize {
        self.words.len() / 8
    }

    fn iter(&self) -> impl Iterator<Item = (Affinity, Group)> {
        let words = (0..self.len()).map(|index| self.word(index));
        words.map(|word| (Affinity(word >> LOW_BITS), Group(word as u32 % Group::COUNT)))
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.iter().map(|(_, group)| group)
    }

    pub fn group(&self, affinity: Affinity) -> Option<Group> {
        let word = self
            .directory
            .candidates(affinity)
            .map(|index| self.word(index))
            .find(|word| word >> LOW_BITS == affinity.0)?;
        Some(Group(word as u32 % Group::COUNT))
    }

    pub fn key(&self, affinity: Affinity) -> Key {
        Key::new(self.group(affinity).unwrap_or(Group::default_for(affinity)), affinity)
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        self.words == other.words
    }
}

/// Each affinity of either list, in order, with its group in each.
fn side_by_side(
    first: impl Iterator<Item = (Affinity, Group)>,
    second: impl Iterator<Item = (Affinity, Group)>,
) -> impl Iterator<Item = (Affinity, Option<Group>, Option<Group>)> {
    let (mut first, mut second) = (first.peekable(), second.peekable());
    std::iter::from_fn(move || {
        let least = [first.peek(), second.peek()].into_iter().flatten().min()?.0;
        let is_least = |(affinity, _): &(Affinity, Group)| *affinity == least;
        let [first, second] = [first.next_if(is_least), second.next_if(is_least)];
        Some((least, first.map(|(_, group)| group), second.map(|(_, group)| group)))
    })
}
