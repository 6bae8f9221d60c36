//! Keeps values that were looked up long before they are needed, as for a large transaction that is still open.
//!
//! They lie in a nameless file, in the order in which they were asked for. Asking in that order again reads the file from
//! front to back, where the runs would take a random read for each key.
//!
//! Like [`HotRecords`](crate::hot::HotRecords), it lies between the buffers and the runs. A buffer's keys enter its filters
//! before they leave the buffer, and a value is given only if no filter since its lookup has its key.

use bucketsync_disk::{Extent, NamelessFile, NamelessFiles};
use bucketsync_model::filter::Filter;
use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::RwLock;

use crate::Key;
use crate::answers::{Answers, NARROW_BYTES};
use crate::block::{Builder, Entries, Value};
use crate::error::IndexError;

/// About 18 kB. A block of wide values ends sooner.
const BLOCK_KEYS: usize = 256;
const BLOCK_BYTES: usize = 256 << 10;
/// A block is found by its first and last keys, and by one in this many of the others.
const KEYS_PER_SAMPLE: usize = 32;
/// A sweep's values are put back in order this many at a time. Each such group is set aside in pieces of this size, which
/// say only where a wide value is.
const GROUP_KEYS: usize = 16 << 10;
const PIECE_BYTES: usize = 60 << 10;
const FILTER_KEYS: usize = 256 << 10;
/// Twice the usual bits, since a lookup may try many filters. One key in about 1,500 then matches each falsely.
const FILTER_ROOM: u64 = 2 * FILTER_KEYS as u64;
/// Four for the filters, and the rest for the samples.
const MEMORY_BYTES_PER_KEY: usize = 6;
const MOST_FILE_BYTES: u64 = 1 << 30;
const FREE_SPACE_DIVISOR: u64 = 16;

pub struct ReadAhead {
    files: NamelessFiles,
    file: NamelessFile,
    most_bytes: u64,
    /// Of those that it keeps, and of those that are written meanwhile.
    most_keys: usize,
    contents: RwLock<Contents>,
    written: RwLock<Written>,
}

#[derive(Default)]
struct Contents {
    blocks: Vec<Block>,
    samples: HashMap<Key, usize>,
    keys: usize,
    bytes: u64,
}

#[derive(Clone, Copy)]
struct Block {
    extent: Extent,
    /// The first that may have a write which the block lacks.
    first_filter: usize,
}

/// The keys that have left the buffers.
#[derive(Default)]
struct Written {
    filters: Vec<Filter>,
    keys: usize,
}

impl ReadAhead {
    pub fn new(files: &NamelessFiles, free_bytes: u64, memory_bytes: usize) -> Self {
        Self {
            files: files.clone(),
            file: files.create(),
            most_bytes: MOST_FILE_BYTES.min(free_bytes / FREE_SPACE_DIVISOR),
            most_keys: memory_bytes / MEMORY_BYTES_PER_KEY,
            contents: RwLock::default(),
            written: RwLock::default(),
        }
    }

    /// Keeps what `look_up` finds for these keys, as far as there is room. It may answer for only the first of those that it gets.
    pub fn add(
        &self,
        keys: &[Key],
        look_up: impl FnMut(&[Key]) -> Result<Vec<Value>, IndexError>,
    ) -> Result<(), IndexError> {
        if self.is_overfull(&self.contents.read()) {
            return Ok(());
        }
        let first_filter = self.written.read().keys / FILTER_KEYS;
        self.keep(keys, in_steps(keys.iter().copied(), keys.len(), look_up), first_filter)
    }

    /// The same, but `look_up` gets the keys sorted, `step` at a time. The values wait in a second file meanwhile.
    pub fn add_in_key_order(
        &self,
        keys: &[Key],
        step: usize,
        look_up: impl FnMut(&[Key]) -> Result<Vec<Value>, IndexError>,
    ) -> Result<(), IndexError> {
        let keys = &keys[..keys.len().min(self.most_keys.saturating_sub(self.contents.read().keys))];
        let first_filter = self.written.read().keys / FILTER_KEYS;
        let places = (0..keys.len() as u32).sorted_unstable_by_key(|&place| keys[place as usize]);
        let mut groups = keys.chunks(GROUP_KEYS).map(|_| (Builder::default(), Vec::new())).collect_vec();
        let file = self.files.create();
        // These keys may be from before the erasure.
        if self.file.is_erased() {
            return Ok(());
        }
        let set_aside = |piece: &Builder| file.append(&[piece.bytes()]);
        let sorted = places.as_slice().iter().map(|&place| keys[place as usize]);
        for (&place, value) in places.as_slice().iter().zip(in_steps(sorted, step, look_up)) {
            let (key, mut value) = (keys[place as usize], value?);
            let (piece, spans) = &mut groups[place as usize / GROUP_KEYS];
            let is_wide = value.len() > NARROW_BYTES;
            if is_wide {
                let mut alone = Builder::default();
                alone.put(key, &value);
                value = Value::from_slice(&set_aside(&alone)?.to_bits().to_le_bytes());
            }
            value.push(is_wide.into());
            piece.put(key, &value);
            if piece.bytes().len() >= PIECE_BYTES {
                spans.push(set_aside(piece)?);
                piece.clear();
            }
            if file.size() > self.most_bytes {
                return Ok(());
            }
        }
        for (keys, (last, spans)) in keys.chunks(GROUP_KEYS).zip(groups) {
            let mut found = HashMap::default();
            let earlier = spans.into_iter().map(|span| read(&file, span));
            for piece in earlier.chain([Entries::new(last.finish()).map_err(IndexError::from)]) {
                let mut piece = piece?;
                while let Some(key) = piece.advance()? {
                    found.insert(key, Value::from_slice(piece.value()));
                }
            }
            let value = |key: &Key| match found[key].split_last().expect("it says whether it is wide") {
                (0, value) => Ok(Value::from_slice(value)),
                (_, span) => {
                    let span =
                        Extent::from_bits(u128::from_le_bytes(span.try_into().expect("it is an extent")));
                    let mut alone = read(&file, span)?;
                    alone.advance()?;
                    Ok(Value::from_slice(alone.value()))
                }
            };
            self.keep(keys, keys.iter().map(value), first_filter)?;
        }
        Ok(())
    }

    fn keep(
        &self,
        mut rest: &[Key],
        mut values: impl Iterator<Item = Result<Value, IndexError>>,
        first_filter: usize,
    ) -> Result<(), IndexError> {
        while !rest.is_empty() {
            let (mut block, mut count) = (Builder::default(), 0);
            while count < rest.len().min(BLOCK_KEYS) && block.bytes().len() < BLOCK_BYTES {
                block.put(rest[count], &values.next().expect("each key has a value")?);
                count += 1;
            }
            let keys = rest.split_off(..count).expect("they were counted");

            let mut contents = self.contents.write();
            contents.bytes += block.bytes().len() as u64;
            contents.keys += keys.len();
            if self.is_overfull(&contents) {
                break;
            }
            drop(contents);
            let extent = self.file.append(&[block.bytes()])?;

            let Contents { blocks, samples, .. } = &mut *self.contents.write();
            let sampled = keys.iter().step_by(KEYS_PER_SAMPLE).chain(keys.last());
            samples.extend(sampled.map(|&key| (key, blocks.len())));
            blocks.push(Block { extent, first_filter });
        }
        Ok(())
    }

    fn is_overfull(&self, contents: &Contents) -> bool {
        contents.keys > self.most_keys || contents.bytes > self.most_bytes
    }

    /// Takes the keys of the frozen buffer. Returns false if it has now taken so many that it should be dropped.
    pub fn note_written(&self, keys: impl Iterator<Item = Key>) -> bool {
        for keys in &keys.map(Key::signature).chunks(4096) {
            let (signatures, written) = (keys.collect_vec(), &mut *self.written.write());
            for signature in signatures {
                if written.keys.is_multiple_of(FILTER_KEYS) {
                    written.filters.push(Filter::with_room_for(FILTER_ROOM));
                }
                written.filters[written.keys / FILTER_KEYS].insert(signature);
                written.keys += 1;
            }
        }
        self.written.read().keys <= self.most_keys
    }

    /// Whether it seems to have nearly all of these keys, which are in the order in which they were added.
    pub fn has_most_of(&self, keys: &[Key]) -> bool {
        let contents = self.contents.read();
        let samples = keys.iter().filter(|key| contents.samples.contains_key(key)).count();
        samples > 0 && (samples + 1) * KEYS_PER_SAMPLE >= keys.len() * 7 / 8
    }

    /// Gives the answers that are missing, if it has them. The buffers must have been searched first.
    pub fn look_up(&self, keys: &[Key], answers: &mut Answers) {
        let contents = self.contents.read();
        let numbers = keys.iter().filter_map(|key| contents.samples.get(key)).sorted_unstable().dedup();
        let blocks = numbers.map(|&number| contents.blocks[number]).collect_vec();
        drop(contents);
        if !blocks.is_empty() {
            let open = keys.iter().copied().zip(0..).filter(|&(_, place)| answers.lacks(place));
            let mut places = HashMap::with_capacity_and_hasher(keys.len(), Default::default());
            places.extend(open);
            // The runs have whatever cannot be read here.
            blocks.into_iter().for_each(|block| _ = self.answer_from(block, &places, answers));
        }
    }

    fn answer_from(
        &self,
        block: Block,
        places: &HashMap<Key, usize>,
        answers: &mut Answers,
    ) -> Result<(), IndexError> {
        let (mut entries, written) = (read(&self.file, block.extent)?, self.written.read());
        let filters = &written.filters[block.first_filter..];
        let mut found = Vec::with_capacity(BLOCK_KEYS);
        while let Some(key) = entries.advance()? {
            if let Some(&place) = places.get(&key) {
                found.push((key.signature(), false, place, Value::from_slice(entries.value())));
            }
        }
        // No branch depends on a filter's word, so that the cache misses overlap.
        for filter in filters {
            found
                .iter_mut()
                .for_each(|(signature, is_outdated, ..)| *is_outdated |= filter.may_hold(*signature));
        }
        for (_, _, place, value) in found.into_iter().filter(|(_, is_outdated, ..)| !is_outdated) {
            answers.give(place, Some(&value));
        }
        Ok(())
    }
}

/// The keys' values, from lookups of up to `step` keys each.
fn in_steps(
    mut keys: impl Iterator<Item = Key> + Clone,
    step: usize,
    mut look_up: impl FnMut(&[Key]) -> Result<Vec<Value>, IndexError>,
) -> impl Iterator<Item = Result<Value, IndexError>> {
    let mut len = step;
    let next = move || {
        let batch = Some(keys.clone().take(len).collect_vec()).filter(|it| !it.is_empty())?;
        Some(look_up(&batch).inspect(|values| {
            keys.nth(values.len() - 1);
            len = step.min(values.len() + values.len().div_ceil(4));
        }))
    };
    std::iter::from_fn(next).flatten_ok()
}

fn read(file: &NamelessFile, extent: Extent) -> Result<Entries<Vec<u8>>, IndexError> {
    Ok(Entries::new(file.read(extent)?)?)
}
