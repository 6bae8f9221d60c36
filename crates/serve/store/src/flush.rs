//! Writes the memtable as one run for each lane, and commits the store as of one log index.
//!
//! A flush that fails, as on a full disk, keeps its frozen memtable, and the next one takes it up again.

use std::ops::Range;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use bucketsync_model::{OpId, Row};
use parking_lot::Mutex;

use crate::codec::{BucketContext, Dictionary, Packer, Renumbering};
use crate::compaction::policy::MOST_BULK_RUNS;
use crate::disk::files::{DataFile, Files};
use crate::disk::page::Point;
use crate::disk::page_builder::PageBuilder;
use crate::disk::record::Header;
use crate::disk::segment::Segment;
use crate::disk::segment_writer::LaneWriter;
use crate::error::{Error, Result};
use crate::key::{Key, LANES, Seed};
use crate::memtable::{Memtable, Tail, TailOp};
use crate::placement::{Readings, visit_granted};
use crate::prefixes::Prefixes;
use crate::timeline::Timeline;
use crate::tree::{Layer, Tree};
use crate::version::Version;
use crate::{Options, Safeguard};

/// Whoever holds it knows that no run is added and no file is deleted.
pub(crate) struct Flusher {
    packer: Packer,
    frozen: Option<(Arc<Layer>, Timeline)>,
    /// Whether a version has been taken for a commit that has not succeeded.
    owes_commit: bool,
    /// Files to delete after the next commit.
    retired: Vec<String>,
    /// What a restart would find.
    pub committed: Arc<Version>,
}

/// A memtable as runs.
struct Written {
    runs: Vec<(usize, Arc<Segment>)>,
    prefixes: Prefixes,
    ops: u64,
    lookup_ops: u64,
    /// What stays in memory of it, if not all.
    followed_part: Option<Memtable>,
}

impl Flusher {
    pub fn resume(committed: Arc<Version>) -> Self {
        let packer = Packer::resume((*committed.dictionary).clone());
        Self { packer, frozen: None, owes_commit: false, retired: Vec::new(), committed }
    }

    pub fn is_unfinished(&self) -> bool {
        self.frozen.is_some() || self.owes_commit
    }

    pub fn flush(&mut self, tree: &Tree, files: &Arc<Files>, options: &Options) -> Result<()> {
        if self.is_unfinished() {
            self.finish(tree, files, options)?;
        }
        self.frozen = Some(tree.freeze());
        self.finish(tree, files, options)
    }

    fn finish(&mut self, tree: &Tree, files: &Arc<Files>, options: &Options) -> Result<()> {
        if let Some((layer, mut timeline)) = self.frozen.clone() {
            let written = self.write(&layer.table.read(), tree, timeline.published, files, options)?;
            if !options.keeps(Safeguard::FrozenIndex) {
                timeline.applied = tree.snapshot().0.timeline.applied;
            }
            self.install(written, timeline, tree, files)?;
            self.frozen = None;
        }
        self.owes_commit = true;
        let version = tree.take_for_commit(&mut self.retired);
        version.commit(files)?;
        (self.committed, self.owes_commit) = (version, false);
        files.counters.flushes.add(1);
        self.retired.drain(..).try_for_each(|name| Ok(files.dir.remove_gently(&name)?))
    }

    fn write(
        &mut self,
        memtable: &Memtable,
        tree: &Tree,
        published: OpId,
        files: &Arc<Files>,
        options: &Options,
    ) -> Result<Written> {
        let version = &tree.version();
        let (mut prefixes, mut ops, mut lookup_ops) = (Prefixes::clone(&version.prefixes), 0, 0);
        let affinities: Vec<_> = memtable.tails().map(|(name, _)| version.seed.affinity(name)).collect();
        let (keys, mut names) = (version.placement.keys(&affinities)?, Vec::new());
        let mut lanes = [(); LANES].map(|()| Vec::with_capacity(keys.len() / (LANES - 2)));
        for ((name, tail), key) in memtable.tails().zip(keys) {
            let (prefix, count) = (prefixes.entry(name), tail.ops.len() as u64);
            prefix.add(&tail.head(), !tail.has_table);
            (ops, lookup_ops) = (ops + count, lookup_ops + if prefix.is_lookup { count } else { 0 });
            if prefix.is_lookup && version.placement.current.is_some() {
                note_grants(key, name, memtable, tail, version, &tree.readings)?;
            }
            let start = names.len();
            prefixes.pack_into(name, &mut names).expect("it has an entry");
            lanes[key.lane()].push(Bucket { key, packed_name: start..names.len(), name, tail });
        }

        let is_full = memtable.bytes >= options.flush_bytes;
        let renumberings: Vec<_> = memtable.dictionaries().iter().map(|it| self.packer.adopt(it)).collect();
        let flush = LaneFlush {
            memtable,
            names: &names,
            renumberings,
            published,
            seed: version.seed,
            files,
            options,
        };
        let lanes = lanes.into_iter().filter(|buckets| !buckets.is_empty());
        let runs = match is_full && options.flush_threads > 1 {
            true => flush.write_in_parallel(lanes, &mut self.packer)?,
            false => flush.write(lanes, |row, context, out| self.packer.pack(row, context, out))?,
        };
        Ok(Written { runs, prefixes, ops, lookup_ops, followed_part: memtable.followed_part() })
    }

    fn install(
        &mut self,
        written: Written,
        mut timeline: Timeline,
        tree: &Tree,
        files: &Arc<Files>,
    ) -> Result<()> {
        let Written { runs, mut prefixes, ops, lookup_ops, followed_part } = written;
        let dictionary = self.packer.dictionary();
        let file = self.packer.is_unsaved().then(|| save(dictionary, files)).transpose()?;

        let (dropped, live_bytes) = (std::mem::take(&mut timeline.dropped), prefixes.live_bytes());
        let forgotten: Vec<_> = dropped.iter().filter_map(|prefix| prefixes.remove(prefix)).collect();
        let share =
            forgotten.iter().map(|prefix| prefix.live_bytes).sum::<u64>() as f64 / live_bytes.max(1) as f64;
        tree.install_flush(&dropped, followed_part, |version| {
            version.add_runs(runs);
            let has_too_many = version.lanes.iter().any(|lane| lane.runs.len() > MOST_BULK_RUNS);
            files.has_too_many_runs.store(has_too_many, SeqCst);
            (version.timeline, version.prefixes) = (timeline.into(), prefixes.into());
            if let Some(file) = file {
                (version.dictionary, version.dictionary_file) = (dictionary.clone().into(), Some(file));
            }
            version.schedule.ops += ops;
            version.schedule.lookup_ops += lookup_ops;
            for lane in version.lanes.iter_mut().filter(|lane| !forgotten.is_empty() && !lane.runs.is_empty())
            {
                // A lane may hold any part of them, and a merge finds out.
                lane.add_stale((lane.bytes() as f64 * share) as u64 + 1);
            }
        });
        self.packer.mark_saved();
        Ok(())
    }

    /// `dictionary` must read every stored row. The packer forgets the text that it has sampled, too.
    pub fn replace_dictionary(
        &mut self,
        dictionary: Dictionary,
        tree: &Tree,
        files: &Arc<Files>,
    ) -> Result<()> {
        if dictionary != *tree.version().dictionary {
            let (file, dictionary) = (save(&dictionary, files)?, Arc::new(dictionary.clone()));
            tree.install(|version| (version.dictionary, version.dictionary_file) = (dictionary, Some(file)));
        }
        self.packer = Packer::resume(dictionary);
        Ok(())
    }
}

struct Bucket<'a> {
    key: Key,
    /// Among [`LaneFlush::names`].
    packed_name: Range<usize>,
    name: &'a str,
    tail: &'a Tail,
}

struct LaneFlush<'a> {
    memtable: &'a Memtable,
    names: &'a [u8],
    /// For each of the memtable's dictionaries.
    renumberings: Vec<Renumbering>,
    published: OpId,
    seed: Seed,
    files: &'a Arc<Files>,
    options: &'a Options,
}

impl<'a> LaneFlush<'a> {
    /// Writes a run for each lane.
    fn write(
        &self,
        lanes: impl Iterator<Item = Vec<Bucket<'a>>>,
        mut pack: impl FnMut(&[u8], BucketContext, &mut Vec<u8>),
    ) -> Result<Vec<(usize, Arc<Segment>)>> {
        let (mut builder, mut runs) = (PageBuilder::default(), LaneWriter::new(self.files, self.seed));
        let packed_name = |bucket: &Bucket| &self.names[bucket.packed_name.clone()];
        for mut buckets in lanes {
            buckets
                .sort_unstable_by(|a, b| a.key.cmp(&b.key).then_with(|| packed_name(a).cmp(packed_name(b))));
            let mut prefetcher = self.memtable.prefetcher(buckets.iter().map(|bucket| bucket.tail));
            for bucket in &buckets {
                let writer = runs.writer_for(bucket.key)?;
                builder.begin(Point::default());
                for op in &bucket.tail.ops {
                    prefetcher.next();
                    if builder.size() >= self.options.page_bytes {
                        writer.page_of(&mut builder)?;
                    }
                    let mut packed = Ok(());
                    builder.entry(&op.entry, |out| packed = self.row(bucket.name, op, &mut pack, out));
                    packed?;
                }
                let header = Header { heads: bucket.tail.heads(self.published), ..Header::default() };
                writer.record(bucket.key, packed_name(bucket), header, &builder.finish())?;
            }
        }
        runs.finish()
    }

    /// Appends the op's row, packed.
    #[inline]
    fn row(
        &self,
        bucket: &str,
        op: &TailOp,
        mut pack: impl FnMut(&[u8], BucketContext, &mut Vec<u8>),
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let row = self.memtable.row(op);
        match op.dictionary() {
            Some(index) if self.renumberings[index].copy(row, out) => {}
            Some(_) => {
                let (row, context, buffer) =
                    (self.memtable.shared_row(op), BucketContext::of(bucket), &mut vec![]);
                let damaged = |reason| Error::Damaged(format!("op {}: {reason}", op.entry.id));
                pack(row.plain(&op.entry, context, buffer).map_err(damaged)?, context, out);
            }
            None => pack(row, BucketContext::of(bucket), out),
        }
        Ok(())
    }

    /// Each thread takes the next lane. Only rows that teach the dictionary something go through the one `packer`.
    fn write_in_parallel(
        &self,
        lanes: impl Iterator<Item = Vec<Bucket<'a>>> + Send,
        packer: &mut Packer,
    ) -> Result<Vec<(usize, Arc<Segment>)>> {
        let (lanes, packer) = (Mutex::new(lanes), Mutex::new(packer));
        let work = || {
            let mut helper = Packer::helper_of(packer.lock().dictionary());
            self.write(std::iter::from_fn(|| lanes.lock().next()), |row, context, out| {
                if !helper.pack_if_known(row, context, out) {
                    packer.lock().pack(row, context, out);
                }
            })
        };
        thread::scope(|scope| {
            // If a thread cannot be started, the others take its lanes.
            let spawn = |_| thread::Builder::new().name("flush".into()).spawn_scoped(scope, work).ok();
            let others: Vec<_> = (1..self.options.flush_threads).filter_map(spawn).collect();
            let mut written = vec![work()];
            written.extend(
                others.into_iter().map(|other| other.join().unwrap_or_else(|panic| resume_unwind(panic))),
            );
            // An error that must stop the store goes before one that need not.
            written.sort_by_key(|runs| runs.as_ref().err().and_then(Error::failure).is_none());
            Ok(written.into_iter().collect::<Result<Vec<_>>>()?.concat())
        })
    }
}

fn save(dictionary: &Dictionary, files: &Arc<Files>) -> Result<Arc<DataFile>> {
    files.write_whole("dictionary", |out| dictionary.encode(out)).map(Arc::new)
}

/// Tells the next adoption of a lookup's new rows, if they or their reader have no group.
fn note_grants(
    reader: Key,
    name: &str,
    memtable: &Memtable,
    tail: &Tail,
    version: &Version,
    readings: &Mutex<Readings>,
) -> Result<()> {
    /// Whoever is granted more at once is left to the regrouping.
    const MOST_GRANTS: usize = 256;
    if tail.ops.len() > MOST_GRANTS {
        return Ok(());
    }
    let (mut granted, context, mut buffer) = (Vec::new(), BucketContext::of(name), Vec::new());
    for op in tail.ops.iter().filter(|op| !op.entry.is_remove()) {
        let row = memtable.shared_row(op);
        let tuple =
            row.plain(&op.entry, context, &mut buffer).and_then(Row::decode).map_or("", |row| row.data);
        visit_granted(version.seed, tuple, |affinity, _| granted.push(affinity));
    }
    let has_no_group = |key: &Key| key.group().is_default();
    if !granted.is_empty() && version.placement.keys(&granted)?.iter().chain([&reader]).any(has_no_group) {
        readings.lock().add_grants(reader.affinity(), granted.into_iter());
    }
    Ok(())
}
