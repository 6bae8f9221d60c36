//! Each placed affinity's group, in eight bytes. It is read [a page at a time](bucketsync_disk::paged).
//!
//! ```text
//! frame((affinity | group)*) | outline
//! ```
//!
//! A table that release 0.3 wrote has no outline.

use std::sync::Arc;

use bucketsync_disk::frame::{self, HEADER_BYTES};
use bucketsync_disk::paged::{
    PAGE_BYTES, PAGE_WORDS, Priority, Words, WordsOutline, put_outline, read_outline,
};
use bucketsync_model::codec::{Malformed, Reader};
use smallvec::SmallVec;

use super::directory::Directory;
use crate::disk::files::{DataFile, Files, PageReader, Urgency};
use crate::error::{At, Result};
use crate::key::{AFFINITY_BITS, Affinity, Group, Key};

/// The bits of a word below its affinity.
pub const LOW_BITS: u32 = 64 - AFFINITY_BITS;
const WRITE_WORDS: usize = 128 * PAGE_WORDS;

/// A table's affinities in order, each with its group.
pub type Entries<'a> = &'a mut dyn Iterator<Item = (Affinity, Group)>;

pub struct Table {
    pub file: Arc<DataFile>,
    words: Words,
    /// The first affinity of each page.
    firsts: Vec<Affinity>,
    directory: Directory,
    /// Otherwise opening it took a pass over the file.
    pub has_outline: bool,
}

struct Outline {
    words: WordsOutline,
    firsts: Vec<Affinity>,
    crc: crc32fast::Hasher,
}

impl Outline {
    fn new() -> Self {
        Self { words: WordsOutline::at(HEADER_BYTES as u64), firsts: Vec::new(), crc: Default::default() }
    }

    /// Takes whole pages, except at the end.
    fn add(&mut self, bytes: &[u8]) {
        self.crc.update(bytes);
        for page in bytes.as_chunks().0.chunks(PAGE_WORDS) {
            self.words.add_page(page.as_flattened());
            self.firsts.push(split(u64::from_le_bytes(page[0])).0);
        }
    }

    fn frame_header(&self) -> std::io::Result<[u8; HEADER_BYTES]> {
        frame::header(8 * self.words.len, self.crc.clone().finalize())
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let words = WordsOutline::decode(reader)?;
        let firsts = (0..words.pages()).map(|_| Ok(split(reader.u64()?).0)).collect::<Result<_, _>>()?;
        Ok(Self { words, firsts, ..Self::new() })
    }

    /// Reads and checks all of it.
    fn of_frame(file: &DataFile) -> Result<Self> {
        let (mut outline, mut reader) = (Self::new(), PageReader::sequential(file));
        let header = reader.read_unchecked(0, HEADER_BYTES as u64)?.to_vec();
        let end = HEADER_BYTES as u64 + u64::from(Reader(&header).u32().at(file.path())?);
        for offset in (HEADER_BYTES as u64..end).step_by(PAGE_BYTES) {
            outline.add(reader.read_unchecked(offset, (end - offset).min(PAGE_BYTES as u64))?);
        }
        let is_sound = outline.frame_header().is_ok_and(|found| found == header[..]);
        is_sound.then_some(outline).ok_or(Malformed("it fails its CRC")).at(file.path())
    }
}

fn split(word: u64) -> (Affinity, Group) {
    (Affinity(word >> LOW_BITS), Group(word as u32 % Group::COUNT))
}

impl Table {
    /// `groups` comes in order.
    pub fn write(files: &Arc<Files>, groups: impl Iterator<Item = (Affinity, Group)>) -> Result<Arc<Self>> {
        let mut last = None;
        let mut words = groups.fuse().map(|(affinity, group)| {
            assert!(last.replace(affinity) < Some(affinity), "affinities come in order, and each once");
            assert!(!group.is_default(), "the table leaves the default groups out");
            (affinity.0 << LOW_BITS | u64::from(group.0)).to_le_bytes()
        });
        let (mut draft, mut outline) = (files.create("placement")?, Outline::new());
        let mut bytes = vec![0; HEADER_BYTES];
        while !bytes.is_empty() {
            draft.append(&bytes, Urgency::Background)?;
            bytes.clear();
            words.by_ref().take(WRITE_WORDS).for_each(|word| bytes.extend_from_slice(&word));
            outline.add(&bytes);
        }
        put_outline(&mut bytes, |out| {
            outline.words.encode(out);
            out.extend(outline.firsts.iter().flat_map(|first| (first.0 << LOW_BITS).to_le_bytes()));
        });
        draft.append(&bytes, Urgency::Background)?;
        draft.overwrite(0, &outline.frame_header().at(files.dir.path())?)?;
        Self::open(draft.finish()?)
    }

    /// `table` with other groups for some affinities, which come in order.
    pub fn amended(
        files: &Arc<Files>,
        table: Option<&Self>,
        changes: &[(Affinity, Group)],
    ) -> Result<Arc<Self>> {
        Self::read(table, |entries| {
            let pairs = side_by_side(entries, changes.iter().copied());
            Self::write(files, pairs.filter_map(|(affinity, old, new)| Some((affinity, new.or(old)?))))
        })?
    }

    /// Visits the keys that `current` gives the affinities to which this table gives others, in no order.
    pub fn visit_changed_keys(&self, current: Option<&Self>, visit: impl FnMut(Key)) -> Result<()> {
        let key = |(affinity, old, _): (_, Option<_>, _)| {
            Key::new(old.unwrap_or(Group::default_for(affinity)), affinity)
        };
        Self::read(current, |old| {
            Self::read(Some(self), |new| {
                side_by_side(old, new).filter(|(_, old, new)| old != new).map(key).for_each(visit);
            })
        })?
    }

    /// Streams the table through `consume`, whose result is dropped if a read fails.
    pub fn read<T>(table: Option<&Self>, consume: impl FnOnce(Entries) -> T) -> Result<T> {
        let Some(Self { file, words, .. }) = table else { return Ok(consume(&mut std::iter::empty())) };
        let (mut reader, mut outcome) = (PageReader::sequential(file), Ok(()));
        let pages = (0..words.outline.pages()).map_while(|page| match words.resident.get(page) {
            Some(resident) => Some(resident.clone()),
            None => words.outline.read(page, &mut reader).map_err(|error| outcome = Err(error)).ok(),
        });
        let consumed = consume(&mut pages.flatten().map(split));
        outcome.map(|()| consumed)
    }

    pub fn open(file: DataFile) -> Result<Arc<Self>> {
        let tail = file.read_tail()?;
        let is_all_read = tail.len() as u64 == file.len;
        let mut reader = PageReader::with_tail(&file, tail);
        let stored = read_outline(&mut reader, 0)?;
        let Outline { words, firsts, .. } = match &stored {
            Some(body) => Outline::decode(&mut Reader(body)).at(file.path())?,
            None => Outline::of_frame(&file)?,
        };
        if stored.is_none() && file.len != (HEADER_BYTES + 8 * words.len) as u64 {
            return Err(Malformed("its outline is unknown")).at(file.path());
        }
        let words = Words::new(words, &file.files.index_memory, Priority::Other);
        if is_all_read {
            words.fill(&mut reader)?;
        }
        let directory = Directory::of(firsts.iter().copied());
        Ok(Arc::new(Self { file: file.into(), words, firsts, directory, has_outline: stored.is_some() }))
    }

    /// Reads its pages, as far as there is memory for them.
    pub fn load_pages(&self) -> Result<()> {
        self.words.fill(&mut PageReader::sequential(&self.file))
    }

    pub fn scrub(&self) -> Result<()> {
        let has_outline = read_outline(&mut PageReader::single(&self.file), 0)?.is_some();
        let Outline { words, firsts, .. } = Outline::of_frame(&self.file)?;
        let is_sound =
            has_outline == self.has_outline && words == self.words.outline && firsts == self.firsts;
        is_sound.then_some(()).ok_or(Malformed("it does not match its outline")).at(self.file.path())
    }

    pub fn len(&self) -> usize {
        self.words.outline.len
    }

    /// The page that would hold the affinity, and about which of its words. Affinities are hashes, so that is seldom more
    /// than a cache line or two out.
    #[inline]
    fn place(&self, affinity: Affinity) -> Option<(usize, usize)> {
        let near = self.directory.candidates(affinity);
        let later = near.start + self.firsts[near].iter().filter(|first| **first <= affinity).count();
        let page = later.checked_sub(1)?;
        let (first, end) =
            (self.firsts[page].0, self.firsts.get(later).map_or(1 << AFFINITY_BITS, |it| it.0));
        let words = PAGE_WORDS.min(self.len() - page * PAGE_WORDS);
        let guess = affinity.0.saturating_sub(first) * words as u64 / end.saturating_sub(first).max(1);
        Some((page, (words - 1).min(guess as usize)))
    }

    pub fn warm(&self, affinities: &[Affinity]) {
        // The places come first. Working one out may mispredict a branch, and fewer misses would overlap.
        let near = |affinity: &Affinity| {
            let (page, guess) = self.place(*affinity)?;
            let words = self.words.resident.get(page)?;
            Some([guess.saturating_sub(8), guess, (guess + 8).min(words.len() - 1)].map(|at| &words[at]))
        };
        let near: SmallVec<[_; 64]> = affinities.iter().filter_map(near).collect();
        near.as_flattened().iter().for_each(|word| crate::cpu_cache::prefetch_line(*word));
    }

    pub fn key(&self, affinity: Affinity) -> Result<Key> {
        let search = |(page, mut at): (usize, usize)| {
            self.words.with_page(page, &*self.file, |words| {
                while at > 0 && split(words[at]).0 > affinity {
                    at -= 1;
                }
                let next = words[at..].iter().map(|word| split(*word)).find(|(other, _)| *other >= affinity);
                next.filter(|(other, _)| *other == affinity)
            })
        };
        let found = self.place(affinity).map(search).transpose()?.flatten();
        Ok(Key::new(found.map_or(Group::default_for(affinity), |(_, group)| group), affinity))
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
