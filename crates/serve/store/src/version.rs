//! A version: all that is in the store's files, as of one log index. It is immutable, and cheap to copy and change.

use std::collections::HashSet;
use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_model::codec::Malformed;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::Dictionary;
use crate::disk::files::{DataFile, Files, Urgency};
use crate::disk::find::{Locator, OpenBlocks, Place};
use crate::disk::head_index::Indexed;
use crate::disk::page::Weight;
use crate::disk::record::BucketRecord;
use crate::disk::root::{self, Cut, Root, RootFile, RootLane};
use crate::disk::run::{Run, Slice};
use crate::disk::scan::Scan;
use crate::disk::segment::Segment;
use crate::error::{At, Error, Result};
use crate::head::{Head, Heads};
use crate::key::{Key, LANES, Seed};
use crate::placement::{Placement, Table};
use crate::prefixes::Prefixes;
use crate::stand_in::stand_in;
use crate::timeline::Timeline;
use crate::{Options, upgrade};

#[derive(Clone, Default)]
pub(crate) struct Version {
    /// As of the last flush. The runs hold every op through its last id.
    pub timeline: Arc<Timeline>,
    pub seed: Seed,
    pub lanes: [Lane; LANES],
    pub prefixes: Arc<Prefixes>,
    pub dictionary: Arc<Dictionary>,
    pub dictionary_file: Option<Arc<DataFile>>,
    pub placement: Placement,
    pub schedule: Schedule,
    /// Whether any record has ever been given a [stand-in](crate::stand_in).
    pub has_stand_ins: bool,
}

/// The runs of one sixteenth of all keys.
#[derive(Clone, Default)]
pub(crate) struct Lane {
    /// Oldest first.
    pub runs: Vec<Run>,
    /// About how much of them is buckets that have since been moved or dropped.
    pub stale_bytes: u64,
    /// No bucket with a later key has left records behind. Most moves are out of the default group, which comes first.
    pub last_stale: Option<Key>,
}

/// What tells when the rare jobs are due.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Schedule {
    /// When all garbage was last purged, by the leader's clock.
    pub swept_ms: u64,
    /// Ops flushed since the last regrouping began, and those of them that changed lookups.
    pub ops: u64,
    pub lookup_ops: u64,
    /// Whether many tablets' buckets lie far apart, however they are grouped. Runs then keep their heads in memory.
    #[serde(default)]
    pub is_scattered: bool,
}

impl Lane {
    pub fn slices(&self) -> impl DoubleEndedIterator<Item = &Slice> {
        self.runs.iter().flat_map(Run::slices)
    }

    /// Those that would hold the key, the newest first.
    #[inline]
    fn segments_of(&self, key: Key) -> impl Iterator<Item = (usize, &Segment)> {
        let runs = self.runs.iter().rev().enumerate();
        runs.filter_map(move |(depth, run)| Some((depth, &*run.slices()[run.slice_of(key)?].segment)))
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(Run::bytes).sum()
    }

    /// The most that a merge of it adds to the disk before it frees any.
    pub fn room_to_merge(&self, segment_bytes: u64) -> u64 {
        let largest = |run: &Run| run.segments().map(|segment| segment.file.len).max();
        self.bytes().min(segment_bytes + self.runs.iter().filter_map(largest).sum::<u64>())
    }

    pub fn weight(&self) -> Weight {
        let mut weight = Weight::default();
        self.slices().for_each(|slice| weight += slice.weight());
        weight
    }

    /// The bytes of superseded rows, before packing.
    pub fn garbage(&self) -> u64 {
        self.runs.iter().map(Run::garbage).fold(0, u64::wrapping_add)
    }

    /// For stale records that may have any key.
    pub fn add_stale(&mut self, bytes: u64) {
        self.stale_bytes += bytes;
        self.last_stale = self.last_stale.max((bytes > 0).then_some(Key(u64::MAX)));
    }

    fn to_root(&self) -> RootLane {
        let mut root = RootLane { stale_bytes: self.stale_bytes, ..RootLane::default() };
        for (nth, slice) in self.runs.iter().flat_map(|run| run.slices().iter().enumerate()) {
            let from = (!slice.is_whole()).then_some((slice.first_key, slice.merged));
            let cut = Cut { continues_run: nth > 0, from };
            root.cuts.extend((cut != Cut::default()).then_some((root.segments.len(), cut)));
            root.segments.push((slice.segment.file.name.clone(), slice.segment.file.len));
        }
        root
    }

    fn open(files: &Arc<Files>, root: RootLane) -> Result<Self> {
        let mut runs = Vec::<Vec<Slice>>::new();
        for (at, (name, len)) in root.segments.into_iter().enumerate() {
            let (file, cut) = (files.open(&name)?, root.cuts.get(&at).copied().unwrap_or_default());
            if file.len != len {
                return Err(Malformed("it has another length than the root says")).at(file.path());
            }
            let mut slice = Slice::from(Arc::new(Segment::open(file)?));
            (slice.first_key, slice.merged) = cut.from.unwrap_or((slice.first_key, slice.merged));
            match runs.last_mut().filter(|_| cut.continues_run) {
                Some(run) => run.push(slice),
                None => runs.push(vec![slice]),
            }
        }
        let mut lane = Self { runs: runs.into_iter().map(Run::from_iter).collect(), ..Self::default() };
        lane.add_stale(root.stale_bytes);
        Ok(lane)
    }
}

/// The heads of adjoining records, as of a checkpoint that is no older than any of them.
pub(crate) fn heads_of<'a>(records: impl IntoIterator<Item = &'a BucketRecord>, checkpoint: OpId) -> Heads {
    records.into_iter().fold(Heads::default(), |heads, record| heads.then(&record.header.heads, checkpoint))
}

impl Version {
    /// The last checkpoint whose ops are all in runs. No horizon passes it.
    pub fn flushed_through(&self) -> OpId {
        self.timeline.published
    }

    pub fn key_of(&self, bucket: &str) -> Result<Key> {
        self.placement.key(self.seed.affinity(bucket))
    }

    /// A bucket's records, oldest first.
    pub fn records(&self, bucket: &str) -> Result<Vec<BucketRecord>> {
        let (mut blocks, mut places) = (OpenBlocks::default(), Vec::new());
        if let Some(name) = self.prefixes.pack(bucket) {
            self.find(&self.locator(self.key_of(bucket)?, &name), &[], &mut blocks, &mut places)?;
        }
        blocks.records(&places)
    }

    /// `name` is packed.
    pub fn locator<'a>(&self, key: Key, name: &'a [u8]) -> Locator<'a> {
        // A lookup is read before the buckets that it grants, and they are the rest of its group.
        let wants_group =
            !key.group().is_default() && self.prefixes.of_packed(name).is_some_and(|prefix| prefix.is_lookup);
        Locator::new(key, name, self.seed, wants_group)
    }

    fn segments_of(&self, locator: &Locator) -> impl Iterator<Item = (usize, &Segment)> {
        self.lanes[locator.key.lane()].segments_of(locator.key)
    }

    /// Appends the places of a bucket's records, oldest first, and returns their heads as of the [flushed](Version::flushed_through)
    /// checkpoint. The `upcoming` locators, in order, may share its reads.
    pub fn find(
        &self,
        locator: &Locator,
        upcoming: &[Locator],
        blocks: &mut OpenBlocks,
        places: &mut Vec<Place>,
    ) -> Result<Heads> {
        let (first, name) = (places.len(), self.has_stand_ins.then(|| stand_in(locator.name)));
        let (erased, mut later) =
            (name.as_ref().map(|name| self.locator(locator.key, name)), Heads::default());
        for (depth, segment) in self.segments_of(locator) {
            let found = if locator.is_ruled_out(depth) {
                None
            } else {
                segment.find(locator, upcoming, depth, blocks)?
            };
            let found = match (found, &erased) {
                (None, Some(erased)) => segment.find(erased, &[], depth, blocks)?,
                _ => found,
            };
            let Some(place) = found else { continue };
            let (heads, is_whole) = blocks.heads(place)?;
            places.push(place);
            later = heads.then(&later, self.flushed_through());
            if is_whole {
                break;
            }
        }
        places[first..].reverse();
        Ok(later)
    }

    /// The head of all of a bucket's records, if that takes no read and they hold no unpublished op.
    pub fn indexed_head(&self, locator: &Locator) -> Option<Head> {
        let (mut later, name) = (Head::default(), self.has_stand_ins.then(|| stand_in(locator.name)));
        let erased = name.as_ref().map(|name| self.locator(locator.key, name));
        for (_, segment) in self.segments_of(locator) {
            let indexed = match (segment.indexed(locator), &erased) {
                (Indexed::Nothing, Some(erased)) => segment.indexed(erased),
                (indexed, _) => indexed,
            };
            match indexed {
                Indexed::Nothing => {}
                Indexed::Part(head) => later = head.then(later),
                Indexed::Whole(head) => return Some(head.then(later)),
                Indexed::Unknown => return None,
            }
        }
        Some(later)
    }

    /// Asks every run's filter about these locators, which are in order. In a plain loop the cache misses overlap.
    pub fn sift(&self, locators: &mut [Locator]) {
        for locators in locators.chunk_by_mut(|a, b| a.key.lane() == b.key.lane()) {
            for (depth, run) in self.lanes[locators[0].key.lane()].runs.iter().rev().enumerate() {
                for locator in &mut *locators {
                    if let Some(slice) = run.slice_of(locator.key) {
                        locator.sift(depth, &run.slices()[slice].segment);
                    }
                }
            }
        }
    }

    /// Whether a record that a scan has found is of a bucket that has been neither moved nor dropped.
    pub fn is_current(&self, key: Key, record: &BucketRecord) -> Result<bool> {
        let may_be_moved = Some(key) <= self.lanes[key.lane()].last_stale;
        Ok(self.prefixes.of_packed(record.name()).is_some()
            && (!may_be_moved || self.placement.key(key.affinity())? == key))
    }

    pub fn name_of(&self, record: &BucketRecord) -> Result<String> {
        self.prefixes.unpack(record.name()).at(record.file.path())
    }

    /// Visits the records of each of a lane's buckets, in key order.
    pub fn scan(&self, lane: usize, mut visit: impl FnMut(Key, &[BucketRecord]) -> Result<()>) -> Result<()> {
        let visit_all = |key, records: &[_]| visit(key, records).map(|()| true);
        self.scan_from(Key::first_of_lane(lane), u64::MAX, visit_all).map(drop)
    }

    /// The same from one key on, until it has read `most_bytes` or `visit` has returned false, and the key has changed. It
    /// also stops at the end of the lane. Returns where to go on, unless that was the last.
    pub fn scan_from(
        &self,
        from: Key,
        most_bytes: u64,
        mut visit: impl FnMut(Key, &[BucketRecord]) -> Result<bool>,
    ) -> Result<Option<Key>> {
        let mut scan = Scan::new(&self.lanes[from.lane()].runs, from, Urgency::Background)?;
        let (mut records, mut wants_more) = (Vec::new(), true);
        while let Some(key) = scan.next(&mut records)? {
            if self.is_current(key, &records[0])? {
                wants_more &= visit(key, &records)?;
            }
            if (!wants_more || scan.bytes_read() >= most_bytes) && scan.least_key() > Some(key) {
                return Ok(scan.least_key());
            }
        }
        Ok((from.lane() + 1 < LANES).then(|| Key::first_of_lane(from.lane() + 1)))
    }

    /// Each is one segment, given with its lane.
    pub fn add_runs(&mut self, runs: Vec<(usize, Arc<Segment>)>) {
        runs.into_iter().for_each(|(lane, segment)| self.lanes[lane].runs.push(segment.into()));
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.lanes.iter().flat_map(Lane::slices).map(|slice| &slice.segment)
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        let segments = self.segments().map(|segment| &segment.file);
        segments.chain(&self.dictionary_file).chain(self.placement.files())
    }

    /// As of each lane's last large merge, so it leaves out the newest.
    pub fn buckets(&self) -> u64 {
        self.lanes.iter().filter_map(|lane| lane.runs.iter().map(Run::records).max()).sum()
    }

    pub fn record_count(&self) -> u64 {
        self.lanes.iter().flat_map(Lane::slices).map(Slice::records).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(|file| file.len).sum()
    }

    /// Reads the indexes in long stretches, as far as there is memory for them, so that tablets need not read their pages one
    /// by one. It does nothing if they have been read.
    pub fn load_indexes(&self) -> Result<()> {
        let mut segments: Vec<_> = self.segments().collect();
        segments.sort_by_key(|segment| segment.file.len);
        self.placement.tables().try_for_each(|table| table.load_pages())?;
        segments.iter().try_for_each(|segment| segment.load_pages(&Bytes::new()))
    }

    /// Makes this the version that a restart finds.
    pub fn commit(&self, files: &Files) -> Result<()> {
        files.sync(self.files())?;
        let Placement { current, next } = &self.placement;
        let root = Root {
            timeline: Timeline::clone(&self.timeline),
            seed: self.seed,
            lanes: self.lanes.each_ref().map(Lane::to_root),
            prefixes: Prefixes::clone(&self.prefixes),
            dictionary: self.dictionary_file.as_ref().map(|file| file.name.clone()),
            placement: current.as_ref().map(|table| table.file.name.clone()),
            next_placement: next.as_ref().map(|(table, key)| (table.file.name.clone(), *key)),
            schedule: self.schedule,
            has_stand_ins: self.has_stand_ins,
        };
        root.commit(&files.dir)
    }

    /// Reads the version that the root leads to, and deletes the files that it does not. It reads no block, and no large index.
    pub fn load(files: &Arc<Files>, options: &Options) -> Result<Self> {
        let dir = &files.dir;
        let new = Self { seed: options.seed.map_or_else(Seed::random, Seed), ..Self::default() };
        let version = match RootFile::read(dir)? {
            Some(file) if file.format >= root::UNCUT_FORMAT => Self::open(files, file.parse(dir)?)?,
            Some(file) => upgrade::from_format_2(files, &file, new, options)?,
            None if dir.list()?.iter().any(|name| !name.contains('.')) => {
                return Err(Error::Damaged(format!("{} has lost its root file", dir.path().display())));
            }
            None => new.commit(files).map(|()| new)?,
        };
        // A killed process may have replaced the root without syncing that. A power cut would bring the old one
        // back, after its files have been deleted and the log has been trimmed.
        dir.sync()?;
        let named: HashSet<_> = version.files().map(|file| file.name.as_str()).chain([root::NAME]).collect();
        for name in dir.list()?.iter().filter(|name| !named.contains(name.as_str()) && !name.contains('.')) {
            dir.remove(name)?;
        }
        Ok(version)
    }

    fn open(files: &Arc<Files>, root: Root) -> Result<Self> {
        let mut version = Self {
            timeline: root.timeline.into(),
            seed: root.seed,
            prefixes: root.prefixes.into(),
            schedule: root.schedule,
            has_stand_ins: root.has_stand_ins,
            ..Self::default()
        };
        for (lane, root) in version.lanes.iter_mut().zip(root.lanes) {
            *lane = Lane::open(files, root)?;
        }
        if let Some(name) = root.dictionary {
            let file = files.open(&name)?;
            version.dictionary = Dictionary::decode(&file.read_whole()?).at(file.path())?.into();
            version.dictionary_file = Some(file.into());
        }
        let table = |name: String| Table::open(files.open(&name)?);
        version.placement = Placement {
            current: root.placement.map(table).transpose()?,
            next: root.next_placement.map(|(name, key)| table(name).map(|table| (table, key))).transpose()?,
        };
        Ok(version)
    }
}
