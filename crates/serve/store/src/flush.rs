//! Writes the memtable as one run for each lane, and commits the store as of one log index.
//!
//! A flush that fails, as on a full disk, keeps its frozen memtable, and the next one takes it up again.

use std::sync::Arc;

use bucketsync_model::{OpId, Row};
use parking_lot::Mutex;

use crate::codec::{BucketContext, Dictionary, Packer};
use crate::disk::files::{DataFile, Files};
use crate::disk::page::Point;
use crate::disk::page_builder::PageBuilder;
use crate::disk::record::Header;
use crate::disk::segment::Segment;
use crate::disk::segment_writer::LaneWriter;
use crate::error::Result;
use crate::key::Key;
use crate::memtable::{Memtable, Tail};
use crate::placement::{Readings, visit_granted};
use crate::prefixes::Prefixes;
use crate::timeline::Timeline;
use crate::tree::{Layer, Tree};
use crate::version::Version;
use crate::{Options, Safeguard};

/// Whoever holds it knows that no run is added and no file is deleted.
pub(crate) struct Flusher {
    packer: Packer,
    builder: PageBuilder,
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
        let (packer, builder) = (Packer::resume((*committed.dictionary).clone()), PageBuilder::default());
        Self { packer, builder, frozen: None, owes_commit: false, retired: Vec::new(), committed }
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
        self.retired.drain(..).try_for_each(|name| Ok(files.dir.remove(&name)?))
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
        let (keys, mut tails) = (version.placement.keys(&affinities)?, Vec::with_capacity(affinities.len()));
        let mut packed_names = Vec::new();
        for ((name, tail), key) in memtable.tails().zip(keys) {
            let start = packed_names.len();
            if prefixes.pack_into(name, &mut packed_names).is_none() {
                prefixes.entry(name);
                prefixes.pack_into(name, &mut packed_names).expect("it has an entry");
            }
            tails.push((key, start..packed_names.len(), name, tail));
        }
        tails.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| packed_names[a.1.clone()].cmp(&packed_names[b.1.clone()]))
        });

        let (Self { packer, builder, .. }, mut lanes) = (self, LaneWriter::new(files, version.seed));
        let mut prefetcher = memtable.prefetcher(tails.iter().map(|(.., tail)| *tail));
        for (key, packed_name, name, tail) in &tails {
            let (writer, context) = (lanes.writer_for(*key)?, BucketContext::of(name));
            builder.begin(Point::default());
            for op in &tail.ops {
                prefetcher.next();
                if builder.size() >= options.page_bytes {
                    writer.page_of(builder)?;
                }
                builder.entry(&op.entry, |out| packer.pack(memtable.row(op), context, out));
            }
            let header = Header { heads: tail.heads(published), ..Header::default() };
            let (prefix, count) = (prefixes.entry(name), tail.ops.len() as u64);
            prefix.add(&header.heads.newest, Some(memtable.row(&tail.ops[0])));
            (ops, lookup_ops) = (ops + count, lookup_ops + if prefix.is_lookup { count } else { 0 });
            if prefix.is_lookup && version.placement.current.is_some() {
                note_grants(*key, memtable, tail, version, &tree.readings)?;
            }
            writer.record(*key, &packed_names[packed_name.clone()], header, &builder.finish())?;
        }
        Ok(Written {
            runs: lanes.finish()?,
            prefixes,
            ops,
            lookup_ops,
            followed_part: memtable.followed_part(),
        })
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

        let dropped = timeline.dropped.extract_if(.., |prefix| !timeline.fallbacks.read(prefix));
        let (dropped, live_bytes) = (dropped.collect::<Vec<_>>(), prefixes.live_bytes());
        let forgotten: Vec<_> = dropped.iter().filter_map(|prefix| prefixes.remove(prefix)).collect();
        let share =
            forgotten.iter().map(|prefix| prefix.live_bytes).sum::<u64>() as f64 / live_bytes.max(1) as f64;
        tree.install_flush(&dropped, followed_part, |version| {
            version.add_runs(runs);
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

fn save(dictionary: &Dictionary, files: &Arc<Files>) -> Result<Arc<DataFile>> {
    files.write_whole("dictionary", |out| dictionary.encode(out)).map(Arc::new)
}

/// Tells the next adoption of a lookup's new rows, if they or their reader have no group.
fn note_grants(
    reader: Key,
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
    let mut granted = Vec::new();
    for op in tail.ops.iter().filter(|op| !op.entry.is_remove()) {
        let tuple = Row::decode(memtable.row(op)).map_or("", |row| row.data);
        visit_granted(version.seed, tuple, |affinity, _| granted.push(affinity));
    }
    let has_no_group = |key: &Key| key.group().is_default();
    if !granted.is_empty() && version.placement.keys(&granted)?.iter().chain([&reader]).any(has_no_group) {
        readings.lock().add_grants(reader.affinity(), granted.into_iter());
    }
    Ok(())
}
