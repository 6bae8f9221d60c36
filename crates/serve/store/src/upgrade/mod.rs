//! Rewrites a store of format 2 as runs. Every op keeps its id and its checksum, so no tablet downloads anything again.
//!
//! The old files stay until the new root has replaced the old one, so an interrupted upgrade begins again.

mod manifest;
mod page;

use std::sync::Arc;

use bucketsync_model::OpId;
use serde::Deserialize;

use self::manifest::{Bucket, Extent};
use self::page::{Item, Segments};
use crate::Options;
use crate::codec::{BucketContext, Packer};
use crate::disk::files::Files;
use crate::disk::page::Point;
use crate::disk::page_builder::PageBuilder;
use crate::disk::record::Header;
use crate::disk::root::RootFile;
use crate::disk::segment_writer::LaneWriter;
use crate::error::{Error, Result};
use crate::prefixes::Prefixes;
use crate::timeline::Timeline;
use crate::version::{Schedule, Version};

/// Buckets are read in the order of the old files and written in key order, so a batch of them is held in memory.
const BATCHES: u64 = 32;
const LEAST_BATCH_BYTES: u64 = 32 << 20;
/// A larger bucket is read page by page, when its turn comes.
const MOST_HELD_BYTES: u64 = 4 << 20;

#[derive(Deserialize)]
struct Root {
    timeline: Timeline,
    manifest: Extent,
    swept_ms: u64,
}

/// `version` is an empty one. Returns it filled and committed.
pub(crate) fn from_format_2(
    files: &Arc<Files>,
    root: &RootFile,
    version: Version,
    options: &Options,
) -> Result<Version> {
    let (dir, Root { mut timeline, manifest, swept_ms }) = (&files.dir, root.parse(&files.dir)?);
    for name in dir.list()?.iter().filter(|name| name.starts_with("run-") || name.starts_with("dictionary-"))
    {
        dir.remove(name)?;
    }
    let buckets = manifest.read(dir)?;
    let total: u64 = buckets.iter().map(Bucket::stored_bytes).sum();
    tracing::info!(
        buckets = buckets.len(),
        bytes = total,
        "rewriting the bucket store in this release's format"
    );

    // The log's unflushed end may have opened one more.
    timeline.format_2_through = timeline.last_id().era().next();
    let schedule = Schedule { swept_ms, ..Schedule::default() };
    let mut upgrade = Upgrade {
        version: Version { timeline: timeline.into(), schedule, ..version },
        segments: Segments::new(dir.clone()),
        prefixes: Prefixes::default(),
        packer: Packer::default(),
        builder: PageBuilder::default(),
        page_bytes: options.page_bytes,
    };
    let (batch_bytes, mut bytes) = ((total / BATCHES).max(LEAST_BATCH_BYTES), 0);
    let fills_batch = |bucket: &Bucket| {
        bytes = if bytes < batch_bytes { bytes } else { 0 } + bucket.stored_bytes();
        bytes >= batch_bytes
    };
    buckets.split_inclusive(fills_batch).try_for_each(|batch| upgrade.write(batch, files))?;

    let Upgrade { mut version, prefixes, packer, .. } = upgrade;
    // Nothing has been grouped, so a regrouping is due.
    let rows = prefixes.iter().map(|prefix| prefix.live_rows).sum();
    let has_lookups = prefixes.iter().any(|prefix| prefix.is_lookup);
    (version.schedule.ops, version.schedule.lookup_ops) = (rows, if has_lookups { rows } else { 0 });
    version.dictionary_file =
        Some(files.write_whole("dictionary", |out| packer.dictionary().encode(out))?.into());
    (version.dictionary, version.prefixes) = (packer.dictionary().clone().into(), prefixes.into());
    version.files().for_each(|file| file.keep());
    version.commit(files)?;
    Ok(version)
}

struct Upgrade {
    version: Version,
    segments: Segments,
    prefixes: Prefixes,
    packer: Packer,
    builder: PageBuilder,
    page_bytes: usize,
}

impl Upgrade {
    fn write(&mut self, buckets: &[Bucket], files: &Arc<Files>) -> Result<()> {
        let mut batch = Vec::with_capacity(buckets.len());
        for bucket in buckets {
            let held = bucket.pages.iter().filter(|_| bucket.stored_bytes() <= MOST_HELD_BYTES);
            let held = held.map(|page| self.segments.read(page)).collect::<Result<Vec<_>>>()?;
            self.prefixes.entry(&bucket.name);
            let name = self.prefixes.pack(&bucket.name).expect("it has an entry");
            batch.push((self.version.key_of(&bucket.name)?, name, bucket, held));
        }
        batch.sort_unstable_by(|a, b| (a.0, &a.1).cmp(&(b.0, &b.1)));

        let Self { version, segments, prefixes, packer, builder, page_bytes } = self;
        let mut lanes = LaneWriter::new(files, version.seed);
        for (key, name, bucket, held) in batch {
            let (writer, context, prefix) =
                (lanes.writer_for(key)?, BucketContext::of(&bucket.name), prefixes.entry(&bucket.name));
            let (mut held, mut end) = (held.into_iter(), Point::default());
            prefix.add(&bucket.heads.newest, false);
            builder.begin(end);
            for stored in &bucket.pages {
                let bytes = held.next().map_or_else(|| segments.read(stored), Ok)?;
                end = segments.decode(stored, &bytes, end, |item| {
                    if builder.size() >= *page_bytes {
                        writer.page_of(builder)?;
                    }
                    match item {
                        Item::Marker(marker) => builder.marker(marker),
                        Item::Entry(mut entry, row) => {
                            if entry.id <= bucket.horizons.stripped {
                                entry.replaces = OpId::ZERO;
                            }
                            prefix.add(&Default::default(), row.first() == Some(&0));
                            builder.entry(&entry, |out| packer.pack(row, context, out));
                        }
                    }
                    Ok(())
                })?;
                builder.skip_to(end);
            }
            let mut header = Header { is_whole: true, heads: bucket.heads, ..Header::default() };
            header.horizons = bucket.horizons.clone();
            header.horizons.stripped = bucket.horizons.stripped.min(end.id);
            if header.heads.newest.last_op <= version.flushed_through() {
                header.heads.settled = header.heads.newest;
            }
            if end != header.end() || header.horizons.folded.id > end.id {
                return Err(Error::Damaged(format!("the pages of {} do not end at its head", bucket.name)));
            }
            writer.record(key, &name, header, &builder.finish())?;
        }
        lanes.finish().map(|runs| version.add_runs(runs))
    }
}
