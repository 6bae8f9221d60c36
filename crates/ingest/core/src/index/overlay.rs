//! The row index as it will be once every entry that the leader has built is applied.
//!
//! Workers read the index ahead of the ordered stage, so what they find may be out of date. The overlay
//! holds recent writes, and so decides: a key that it lacks was last written by an entry that it has evicted,
//! and a worker's read is good if that entry had been applied before the worker began.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{IndexError, RowIndex};
use bucketsync_row_index::Key;
use bucketsync_row_index::{Buffer, Changes, ScratchSpace, Value};

/// A write stays until this much has followed it, and until workers' reads include it. That is about 1,000 rows, so the
/// overlay usually fits the processor's cache.
const LEAST_GENERATION_BYTES: usize = 128 << 10;
/// After this much it goes anyway, and older reads are done again.
const GENERATION_BYTES: usize = 4 << 20;
/// Old reads are expected for this many entries after the last sign of them, which is some seconds of a busy stream.
const OLD_READS_ENTRIES: u64 = 256;
/// A larger value is not copied for the open entry. Its write has [`IN_GENERATION`] for a place.
const MOST_COPIED_BYTES: usize = 1 << 10;
const IN_GENERATION: Range<usize> = usize::MAX..usize::MAX;

/// Counts the entries of one term, from 1.
pub type EntryNumber = u64;

type Scanned = (Vec<(Key, Value)>, Option<RangeInclusive<Key>>);

/// A record's key, and what a worker found under it.
#[derive(Clone, Debug)]
pub struct RecordRead {
    pub key: Key,
    /// The value, and an entry that had been applied before it was read.
    found: Option<(Value, EntryNumber)>,
}

impl RecordRead {
    pub fn found(key: Key, value: Value, applied: EntryNumber) -> Self {
        Self { key, found: Some((value, applied)) }
    }

    pub fn is_found(&self) -> bool {
        self.found.is_some()
    }

    pub fn value(&self) -> Option<&[u8]> {
        self.found.as_ref().map(|(value, _)| &**value)
    }

    /// For a key that the caller knows no entry to have written.
    pub fn absent(key: Key) -> Self {
        Self::found(key, Value::default(), EntryNumber::MAX)
    }

    /// Takes back [`Self::absent`].
    pub fn doubt_absence(&mut self) {
        self.found.take_if(|(_, applied)| *applied == EntryNumber::MAX);
    }
}

impl From<Key> for RecordRead {
    fn from(key: Key) -> Self {
        Self { key, found: None }
    }
}

/// The writes of a run of entries. An empty value is a removal.
#[derive(Default)]
struct Generation {
    values: Buffer,
    last_entry: EntryNumber,
}

pub struct Overlay {
    index: Arc<RowIndex>,
    /// Up to and including the open entry.
    newer: Generation,
    older: Generation,
    evicted_through: EntryNumber,
    /// Each write of the open entry: its key, and where its value is in `open_values`. Finding those in the newer generation
    /// again would miss the processor's cache twice for each.
    open: Vec<(Key, Range<usize>)>,
    open_values: Vec<u8>,
    uncopied_bytes: usize,
    /// The last entry that every read which the open entry has used is known to include.
    oldest_read: AtomicU64,
    expects_old_reads_until: EntryNumber,
    /// What [`Overlay::read_ahead`] found, and an entry that had been applied by then.
    ahead: (HashMap<Key, Value>, EntryNumber),
}

impl Overlay {
    pub fn new(index: Arc<RowIndex>) -> Self {
        let (newer, older, open, open_values) = Default::default();
        Self {
            index,
            newer,
            older,
            evicted_through: 0,
            open,
            open_values,
            uncopied_bytes: 0,
            expects_old_reads_until: 0,
            ahead: Default::default(),
            oldest_read: EntryNumber::MAX.into(),
        }
    }

    /// Empty if there is no value.
    pub fn get(&self, record_read: RecordRead) -> Result<Value, IndexError> {
        if let Some((_, applied)) = record_read.found
            && applied < self.oldest_read.load(Ordering::Relaxed)
        {
            self.oldest_read.store(applied, Ordering::Relaxed);
        }
        let written =
            self.newer.values.get(record_read.key).or_else(|| self.older.values.get(record_read.key));
        match (written, record_read.found) {
            (Some(value), _) => Ok(Value::from_slice(value)),
            (None, Some((value, applied))) if applied >= self.evicted_through => Ok(value),
            _ if self.ahead.1 >= self.evicted_through
                && let Some(value) = self.ahead.0.get(&record_read.key) =>
            {
                Ok(value.clone())
            }
            _ => self.index.get(record_read.key),
        }
    }

    /// Whether [`Overlay::get`] would have to read this again, although a worker has.
    pub fn is_outdated(&self, record_read: &RecordRead) -> bool {
        record_read.found.as_ref().is_some_and(|(_, applied)| *applied < self.evicted_through)
            && !(self.ahead.1 >= self.evicted_through && self.ahead.0.contains_key(&record_read.key))
    }

    /// Keeps recent writes for as long as it can, for a while. Work behind the stream has reads that wait for many entries.
    pub fn expect_old_reads(&mut self) {
        self.expects_old_reads_until = self.newer.last_entry + OLD_READS_ENTRIES;
    }

    /// Reads together the first few megabytes of what [`Overlay::get`] is about to be asked for, in place of any earlier such.
    pub fn read_ahead(&mut self, keys: &[Key], applied: EntryNumber) -> Result<(), IndexError> {
        self.ahead.0.clear();
        self.ahead.1 = applied;
        self.ahead.0.extend(keys.iter().copied().zip(self.index.get_first(keys)?));
        Ok(())
    }

    /// The first entries in a range of the ordered index, and the rest of the range. They are twice `most` and a few megabytes at most, and may be none
    /// although more follow.
    pub fn scan(&self, keys: RangeInclusive<Key>, most: usize) -> Result<Scanned, IndexError> {
        let recent = [&self.older.values, &self.newer.values];
        let first = recent.iter().fold(keys.clone(), |keys, buffer| buffer.narrow(keys, most));
        let (stored, end) = self.index.scan(first, most)?;
        let mut entries = BTreeMap::from_iter(stored);
        let written = recent.iter().flat_map(|buffer| buffer.ordered(*keys.start()..=end));
        entries.extend(written.map(|(key, value)| (key, Value::from_slice(value))));
        let entries = entries.into_iter().filter(|(_, value)| !value.is_empty()).collect();
        Ok((entries, (end < *keys.end()).then(|| end.next()..=*keys.end())))
    }

    pub fn warm(&self, keys: impl Iterator<Item = Key>) {
        let keys = keys.collect_vec();
        [&self.newer, &self.older]
            .into_iter()
            .for_each(|generation| generation.values.warm(keys.iter().copied()));
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        self.newer.values.put(key, value);
        if value.len() > MOST_COPIED_BYTES {
            self.uncopied_bytes += value.len();
            return self.open.push((key, IN_GENERATION));
        }
        let start = self.open_values.len();
        self.open_values.extend_from_slice(value);
        self.open.push((key, start..self.open_values.len()));
    }

    pub fn index(&self) -> &RowIndex {
        &self.index
    }

    pub fn scratch_space(&self) -> &ScratchSpace {
        self.index.scratch_space()
    }

    pub fn open_bytes(&self) -> usize {
        self.open.len() * size_of::<Key>() + self.open_values.len() + self.uncopied_bytes
    }

    pub fn last_closed(&self) -> EntryNumber {
        self.newer.last_entry
    }

    /// Frees a wide row's values as soon as the row index has them, and not only after the next row's are in.
    pub fn note_applied(&mut self, applied: EntryNumber) {
        if self.older.values.bytes() > 2 * GENERATION_BYTES && self.older.last_entry <= applied {
            (self.evicted_through, self.older.values) = (self.older.last_entry, Buffer::default());
        }
    }

    /// Ends the open entry, and returns the last value of each key that it wrote. They are in key order, in
    /// which they are shorter and every voter inserts them faster.
    pub fn close_entry(&mut self, applied: EntryNumber) -> Changes {
        let mut changes = Changes::default();
        // An empty value starts where the next write does.
        self.open.sort_unstable_by_key(|(key, value)| (*key, value.start, value.end));
        for writes in self.open.chunk_by(|a, b| a.0 == b.0) {
            let (key, value) = writes.last().expect("a key has a write").clone();
            let value = self.open_values.get(value).or_else(|| self.newer.values.get(key));
            changes.put(key, value.expect("the newer generation has each key's last write"));
        }
        self.open.clear();
        self.open_values.clear();
        self.uncopied_bytes = 0;
        self.open_values.shrink_to(GENERATION_BYTES);
        self.newer.last_entry += 1;

        let oldest_read = std::mem::replace(self.oldest_read.get_mut(), EntryNumber::MAX);
        let are_reads_recent =
            self.older.last_entry <= oldest_read && self.newer.last_entry > self.expects_old_reads_until;
        let limit = if are_reads_recent { LEAST_GENERATION_BYTES } else { GENERATION_BYTES };
        if self.newer.values.bytes() >= limit && self.older.last_entry <= applied {
            self.evicted_through = self.older.last_entry;
            let values = self.newer.values.successor(std::mem::take(&mut self.older.values));
            let next = Generation { values, last_entry: self.newer.last_entry };
            self.older = std::mem::replace(&mut self.newer, next);
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bucketsync_row_index::TableId;

    #[test]
    fn an_entry_has_the_last_write_of_each_key() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let mut overlay = Overlay::new(index.clone());
        let key = |id: u32| Key::record(TableId(1), 0, &[Some(&id.to_string())]);
        let writes =
            |id: u32| [0, 1, 2].map(|nth| vec![nth + 1; [0, 1, 1, 2000][(id >> (2 * nth) & 3) as usize]]);
        (0..800).for_each(|id| writes(id).iter().for_each(|value| overlay.put(key(id), value)));
        index.apply(1, &overlay.close_entry(0).finish()).unwrap();
        (0..800).for_each(|id| assert_eq!(*index.get(key(id)).unwrap(), writes(id)[2]));
    }

    #[test]
    fn a_scan_takes_few_wide_values_at_once_wherever_they_are() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let mut overlay = Overlay::new(index.clone());
        (0..40).for_each(|id| {
            overlay.put(Key::record(TableId(1), 0, &[Some(&id.to_string())]).deleted(), &vec![id; 1 << 20])
        });
        let check = |overlay: &Overlay| {
            let (mut rest, mut found) = (Some(Key::DELETED), Vec::new());
            while let Some(keys) = rest {
                let entries;
                (entries, rest) = overlay.scan(keys, 512).unwrap();
                assert!(entries.len() <= 12, "{} MB were read at once", entries.len());
                found.extend(entries.iter().map(|(_, value)| value[0]));
            }
            assert!(found.into_iter().sorted().eq(0..40));
        };
        check(&overlay);
        index.apply(1, &overlay.close_entry(0).finish()).unwrap();
        check(&Overlay::new(index.clone()));
        index.flush().unwrap();
        check(&Overlay::new(index));
    }

    #[test]
    fn a_scan_gives_a_links_readers_whether_they_are_closed_applied_or_on_disk() {
        use rand::{Rng, SeedableRng};
        let directory = tempfile::tempdir().unwrap();
        let (index, mut random) =
            (RowIndex::open(directory.path()).unwrap(), rand::rngs::StdRng::seed_from_u64(1));
        let (mut overlay, mut expected, mut unapplied) =
            (Overlay::new(index.clone()), BTreeMap::new(), Vec::new());
        let links = ["a", "b", "c"].map(|key| Key::link(0, 1, key));
        for entry in 1..=60 {
            for _ in 0..400 {
                let key =
                    links[random.random_range(..3usize)].reader(Key::from_bits(random.random_range(0..2000)));
                let value = Value::from_elem(entry as u8, random.random_range(..2usize));
                overlay.put(key, &value);
                expected.insert(key, value);
            }
            let (mut found, mut rest) = (Vec::new(), Some(links[0].readers()));
            while let Some(keys) = rest {
                let entries;
                (entries, rest) = overlay.scan(keys, 1 + entry as usize % 40).unwrap();
                found.extend(entries);
            }
            let live = expected.range(links[0].readers()).filter(|(_, value)| !value.is_empty());
            assert_eq!(found, Vec::from_iter(live.map(|(key, value)| (*key, value.clone()))));
            index.apply(entry - 1, &unapplied).unwrap();
            unapplied = overlay.close_entry(entry - 1).finish();
            if entry % 7 == 0 {
                index.flush().unwrap();
            }
        }
        assert!(overlay.evicted_through > 0);
    }

    #[test]
    fn a_write_goes_soon_but_not_while_workers_still_bring_reads_from_before_it() {
        let directory = tempfile::tempdir().unwrap();
        let mut overlay = Overlay::new(RowIndex::open(directory.path()).unwrap());
        let mut evicted_after = |entry: EntryNumber, read_at| {
            let key = Key::record(TableId(1), 0, &[Some(&entry.to_string())]);
            overlay.get(RecordRead::found(key, Value::default(), read_at)).unwrap();
            overlay.put(key, &vec![0; LEAST_GENERATION_BYTES]);
            overlay.close_entry(entry - 1);
            overlay.evicted_through
        };
        assert_eq!(
            [evicted_after(1, 0), evicted_after(2, 0), evicted_after(3, 0), evicted_after(4, 2)],
            [0, 0, 0, 1]
        );
    }

    #[test]
    fn a_copys_read_stays_good_while_the_stream_writes_entry_after_entry() {
        let directory = tempfile::tempdir().unwrap();
        let mut overlay = Overlay::new(RowIndex::open(directory.path()).unwrap());
        let key = |id: u64| Key::record(TableId(1), 0, &[Some(&id.to_string())]);
        let of_copy = RecordRead::found(key(0), Value::default(), 0);
        overlay.expect_old_reads();
        let outdated_at = (1..1000).find(|&entry| {
            overlay.put(key(entry), &vec![0; LEAST_GENERATION_BYTES]);
            overlay.close_entry(entry - 1);
            overlay.is_outdated(&of_copy)
        });
        assert_eq!(outdated_at, Some(2 * (GENERATION_BYTES / LEAST_GENERATION_BYTES) as u64));
    }

    #[test]
    fn a_read_from_before_a_write_is_not_believed_even_after_the_write_is_evicted() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let mut overlay = Overlay::new(index.clone());
        let [key, other] = ["1", "2"].map(|id| Key::record(TableId(1), 0, &[Some(id)]));
        let early = RecordRead::found(key, index.get(key).unwrap(), 0);

        overlay.put(key, b"first");
        overlay.put(key, b"second");
        assert_eq!(overlay.get(early.clone()).unwrap().as_slice(), b"second");
        index.apply(1, &overlay.close_entry(0).finish()).unwrap();

        overlay.put(other, &vec![0; GENERATION_BYTES]);
        index.apply(2, &overlay.close_entry(1).finish()).unwrap();
        for fill in [3, 4] {
            overlay.put(other, &vec![fill; GENERATION_BYTES]);
            overlay.close_entry(2);
            assert_eq!(overlay.evicted_through, 2);
        }
        assert_eq!(overlay.get(early).unwrap().as_slice(), b"second");
        assert_eq!(overlay.get(other.into()).unwrap()[0], 4, "unapplied writes stay");
    }
}
