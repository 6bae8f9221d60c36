//! Sorts records by a group and a key, as bytes, in bounded memory. Records that tie keep their order.
//!
//! A group is a key's first part where that has few values, such as a table's name. Comparing two records then seldom reads them.

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::io::{self, BufRead, Read, Write};
use std::path::Path;

use bucketsync_disk::{Extent, ExtentReader, NamelessFile, NamelessFiles};
use bucketsync_model::codec::{Reader, put_bytes, put_varint};

pub struct Sorter {
    run_bytes: usize,
    numbers: BTreeMap<Vec<u8>, u32>,
    /// By number: each group's name, and how many records it has.
    groups: Vec<(Vec<u8>, u64)>,
    frames: Vec<u8>,
    entries: Vec<Entry>,
    file: NamelessFile,
    /// The sorted runs in it.
    runs: Vec<Vec<Extent>>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The key's first bytes.
    prefix: u64,
    group: u32,
    /// Where its frame starts.
    at: u32,
}

/// A record: the lengths of its value and its key as varints, then the key and the value.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub bytes: &'a [u8],
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl<'a> Frame<'a> {
    fn at_start_of(bytes: &'a [u8]) -> Self {
        let mut reader = Reader(bytes);
        let fields = reader.varint().and_then(|len| Ok((reader.bytes()?, reader.take(len as usize)?)));
        let (key, value) = fields.expect("the sorter wrote it");
        Self { bytes: &bytes[..bytes.len() - reader.0.len()], key, value }
    }
}

fn prefix_of(key: &[u8]) -> u64 {
    let mut prefix = [0; 8];
    prefix.iter_mut().zip(key).for_each(|(to, from)| *to = *from);
    u64::from_be_bytes(prefix)
}

impl Sorter {
    pub fn new(scratch: &Path, run_bytes: usize) -> Self {
        let (numbers, groups, frames, entries, runs) = Default::default();
        Self {
            run_bytes,
            numbers,
            groups,
            frames,
            entries,
            file: NamelessFiles::new(scratch.into()).create(),
            runs,
        }
    }

    /// The record's value is these slices together.
    pub fn push(&mut self, group: &[u8], key: &[u8], value: &[&[u8]]) -> io::Result<()> {
        let value_len: usize = value.iter().map(|slice| slice.len()).sum();
        let held = self.frames.len() + size_of_val(&self.entries[..]);
        // The last term is for the lengths, so that the buffer never outgrows a run.
        if held > 0 && held + key.len() + value_len + 16 > self.run_bytes {
            self.spill()?;
        }
        let group = self.number_of(group);
        self.groups[group as usize].1 += 1;
        let at = self.frames.len().try_into().expect("a run is under 4 GiB");
        self.entries.push(Entry { prefix: prefix_of(key), group, at });
        put_varint(&mut self.frames, value_len as u64);
        put_bytes(&mut self.frames, key);
        value.iter().for_each(|slice| self.frames.extend_from_slice(slice));
        Ok(())
    }

    fn number_of(&mut self, group: &[u8]) -> u32 {
        let last = self.entries.last().map(|last| last.group);
        let known = last.filter(|&last| self.groups[last as usize].0 == group);
        known.or_else(|| self.numbers.get(group).copied()).unwrap_or_else(|| {
            let number = self.groups.len() as u32;
            self.numbers.insert(group.into(), number);
            self.groups.push((group.into(), 0));
            number
        })
    }

    /// The groups in order, each with how many records it has.
    pub fn groups(&self) -> impl Iterator<Item = &(Vec<u8>, u64)> {
        self.numbers.values().map(|&number| &self.groups[number as usize])
    }

    /// By number, each group's place among [`Sorter::groups`].
    fn ranks(&self) -> Vec<u32> {
        let mut ranks = vec![0; self.groups.len()];
        self.numbers.values().zip(0..).for_each(|(&number, rank)| ranks[number as usize] = rank);
        ranks
    }

    fn frame(frames: &[u8], entry: Entry) -> Frame<'_> {
        Frame::at_start_of(&frames[entry.at as usize..])
    }

    fn sort(&mut self) {
        let (ranks, key) = (self.ranks(), |entry| Self::frame(&self.frames, entry).key);
        let start = |entry: &Entry| (ranks[entry.group as usize], entry.prefix);
        self.entries.sort_unstable_by_key(start);
        for tied in self.entries.chunk_by_mut(|a, b| start(a) == start(b)) {
            tied.sort_unstable_by_key(|&entry| (key(entry), entry.at));
        }
    }

    fn spill(&mut self) -> io::Result<()> {
        self.sort();
        let mut run = self.file.writer();
        for entry in self.entries.drain(..) {
            let Frame { bytes, key, value } = Self::frame(&self.frames, entry);
            let words =
                [entry.group, (bytes.len() - value.len()) as u32, key.len() as u32, value.len() as u32];
            run.write_all(words.map(u32::to_le_bytes).as_flattened())?;
            run.write_all(bytes)?;
        }
        self.frames.clear();
        self.runs.push(run.finish()?);
        Ok(())
    }

    /// Visits the records in order, each with its group's place among [`Sorter::groups`].
    pub fn drain<E: From<io::Error>>(
        mut self,
        mut visit: impl FnMut(usize, Frame) -> Result<(), E>,
    ) -> Result<(), E> {
        let ranks = self.ranks();
        if self.runs.is_empty() {
            self.sort();
            let rank = |entry: Entry| ranks[entry.group as usize] as usize;
            return self
                .entries
                .iter()
                .try_for_each(|&entry| visit(rank(entry), Self::frame(&self.frames, entry)));
        }
        self.spill()?;
        let Self { file, runs, frames, entries, .. } = self;
        drop((frames, entries));
        let mut heads = BinaryHeap::new();
        for (age, run) in runs.into_iter().enumerate() {
            let run = file.reader(run);
            let mut head =
                Box::new(NextRecord { run, age, start: (0, 0), front: Vec::new(), key_len: 0, value_len: 0 });
            heads.extend(head.advance(&ranks)?.then_some(head));
        }
        let mut frame = Vec::new();
        while let Some(mut head) = heads.peek_mut() {
            head.read_frame(&mut frame)?;
            visit(head.start.0 as usize, Frame::at_start_of(&frame))?;
            if !head.advance(&ranks)? {
                PeekMut::pop(head);
            }
        }
        Ok(())
    }
}

/// A run's next record. The one that comes first is the greatest, as a heap wants it.
struct NextRecord<'a> {
    run: ExtentReader<'a>,
    age: usize,
    /// Its group's rank, and its key's prefix.
    start: (u32, u64),
    /// Its frame up to the value. Values stay on the disk until their turn, since each may be as long as a run.
    front: Vec<u8>,
    key_len: usize,
    value_len: usize,
}

impl NextRecord<'_> {
    /// Returns whether there was another record.
    fn advance(&mut self, ranks: &[u32]) -> io::Result<bool> {
        if self.run.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let mut words = [[0; 4]; 4];
        self.run.read_exact(words.as_flattened_mut())?;
        let [group, front_len, key_len, value_len] = words.map(|word| u32::from_le_bytes(word) as usize);
        (self.key_len, self.value_len) = (key_len, value_len);
        self.front.resize(front_len, 0);
        self.run.read_exact(&mut self.front)?;
        self.start = (ranks[group], prefix_of(self.key()));
        Ok(true)
    }

    fn read_frame(&mut self, frame: &mut Vec<u8>) -> io::Result<()> {
        frame.resize(self.front.len() + self.value_len, 0);
        let (front, value) = frame.split_at_mut(self.front.len());
        front.copy_from_slice(&self.front);
        self.run.read_exact(value)
    }

    fn key(&self) -> &[u8] {
        &self.front[self.front.len() - self.key_len..]
    }
}

impl Ord for NextRecord<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.start.cmp(&self.start).then_with(|| (other.key(), other.age).cmp(&(self.key(), self.age)))
    }
}

impl PartialOrd for NextRecord<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for NextRecord<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for NextRecord<'_> {}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_damaged_run_gives_an_error_and_not_another_value() {
        let scratch = tempfile::tempdir().unwrap();
        let mut sorter = Sorter::new(scratch.path(), 3000);
        (0..10).for_each(|key| sorter.push(b"", &[key], &[&[b'1'; 1000]]).unwrap());
        bucketsync_testkit::damage_nameless_files(scratch.path(), 500);
        assert!(sorter.drain(|_, _| io::Result::Ok(())).is_err());
    }

    proptest! {
        #[test]
        fn it_sorts_as_a_stable_sort_does_whatever_the_size_of_its_runs(
            records in vec((vec(0..2u8, 0..3), vec(0..2u8, 0..11), vec(any::<u8>(), 0..4)), 0..200),
            run_bytes in 1..8000usize,
        ) {
            let scratch = tempfile::tempdir().unwrap();
            let (mut sorter, mut sorted) = (Sorter::new(scratch.path(), run_bytes), Vec::new());
            records.iter().for_each(|(group, key, value)| sorter.push(group, key, &[value]).unwrap());
            let groups: Vec<_> = sorter.groups().cloned().collect();
            sorter.drain(|rank, frame| {
                sorted.push((groups[rank].0.clone(), frame.key.to_vec(), frame.value.to_vec()));
                io::Result::Ok(())
            }).unwrap();
            let mut expected = records;
            expected.sort_by(|a, b| (&a.0, &a.1).cmp(&(&b.0, &b.1)));
            prop_assert_eq!(sorted, expected);
        }
    }
}
