//! Which form a snapshot takes and which parts it has, and the writing of those and of its head.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_store::{BucketKey, Head};
use bucketsync_stream::{Contents, Meaning};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::btree::{PAGE_BYTES, PageNumber, Pages};
use crate::rows::Rows;
use crate::skeleton::Skeleton;
use crate::{ClientSchema, Error, file, packed};

/// Raise it with any change to a part's bytes, or a download could resume on a node that makes other ones.
const LAYOUT: u64 = 4;
/// A packed snapshot's smallest buckets, up to this much, are a part of their own. Users who share their large buckets then
/// share the other part. The client holds this one in memory.
const LIGHT_BYTES: u64 = 4 << 20;
/// A client takes about 130 bytes of memory for each row that it unpacks. With more rows than this it gets a file.
const MAX_PACKED_ROWS: u64 = 1_500_000;

pub struct FilePlan {
    pub parts: Vec<Arc<Part>>,
    pub is_packed: bool,
    schema: Option<ClientSchema>,
    bookmark: (String, OpId),
    /// Writing a file's part makes the skeleton, which then waits here for the head.
    skeleton: Mutex<Option<Skeleton>>,
}

pub struct Part {
    pub id: PartId,
    /// By name.
    buckets: Vec<(BucketKey, Head)>,
    /// One for each bucket.
    meanings: Vec<Meaning>,
    is_light: bool,
}

/// Parts with the same id have the same bytes, on any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartId(pub u128);

/// What a head needs to know of a part that has been written.
pub struct Summary {
    pub bytes: u64,
    pub(crate) key_bytes: u64,
    pub(crate) buckets: usize,
    pub(crate) tables: Vec<(String, u64)>,
    /// Of a file: its root pages, and the number of its last page.
    roots: Vec<(PageNumber, Vec<u8>)>,
    page_count: PageNumber,
}

impl FilePlan {
    pub fn new(contents: &Contents, schema: Option<ClientSchema>, packed: Option<u32>) -> Self {
        let mut buckets: Vec<_> = contents.buckets().collect();
        let bookmark = contents.bookmark();
        let part = |buckets, layout: &[u8]| Part::new(buckets, layout, contents);
        let rows: u64 = buckets.iter().map(|(_, head)| u64::from(head.live_rows)).sum();
        if packed != Some(packed::VERSION) || rows > MAX_PACKED_ROWS {
            // Its pages follow the skeleton's, and so depend on all that decides those.
            let layout =
                serde_json::to_vec(&(rusqlite::version_number(), &schema)).expect("it is plain data");
            return Self {
                parts: vec![part(buckets, &layout)],
                is_packed: false,
                schema,
                bookmark,
                skeleton: None.into(),
            };
        }
        buckets.sort_by(|a, b| (weight(&a.1), a.0.name()).cmp(&(weight(&b.1), b.0.name())));
        let totals = buckets.iter().scan(0, |total, (_, head)| {
            *total += weight(head);
            Some(*total)
        });
        let heavy = buckets.split_off(totals.take_while(|total| *total <= LIGHT_BYTES).count());
        let parts = [buckets, heavy].into_iter().filter(|buckets| !buckets.is_empty());
        let parts = parts.map(|buckets| part(buckets, b"packed")).collect();
        Self { parts, is_packed: true, schema, bookmark, skeleton: None.into() }
    }

    /// Writes the rows of one of its parts. `scratch` takes files with no name. It stops soon after `out` fails.
    pub fn write(&self, rows: Rows, scratch: &Path, out: &mut dyn Write) -> Result<Summary, Error> {
        let (key_bytes, buckets, tables) = (rows.key_bytes, rows.buckets as usize, rows.tables());
        let mut summary = Summary { bytes: 0, key_bytes, buckets, tables, roots: Vec::new(), page_count: 0 };
        if self.is_packed {
            rows.drain(|_, frame| {
                out.write_all(frame.bytes).map(|()| summary.bytes += frame.bytes.len() as u64)
            })?;
            return Ok(summary);
        }
        let skeleton = self.make_skeleton(&[&summary])?;
        let mut pages = Pages::after(skeleton.page_count(), out);
        file::write(rows, &skeleton.roots, scratch, &mut pages)?;
        let bytes = u64::from(pages.count - skeleton.page_count()) * PAGE_BYTES as u64;
        *self.skeleton.lock() = Some(skeleton);
        Ok(Summary { bytes, roots: pages.roots, page_count: pages.count, ..summary })
    }

    /// What comes before the parts, with a new client id. `summaries` are theirs, in order.
    pub fn head(&self, summaries: &[&Summary]) -> Result<Vec<u8>, Error> {
        let mut skeleton = self.skeleton.lock().take().map_or_else(|| self.make_skeleton(summaries), Ok)?;
        if self.is_packed {
            return Ok(packed::head(&skeleton, summaries));
        }
        let Summary { bytes, roots, page_count, .. } = summaries[0];
        let all = skeleton.pages.len() as u64 + bytes;
        if all != u64::from(*page_count) * PAGE_BYTES as u64 {
            return Err(io::Error::other("its pages were numbered after a skeleton of another size").into());
        }
        skeleton.graft(roots, *page_count);
        Ok(skeleton.pages)
    }

    fn make_skeleton(&self, summaries: &[&Summary]) -> rusqlite::Result<Skeleton> {
        let tables = summaries.iter().flat_map(|summary| &summary.tables);
        let tables: BTreeSet<_> = tables.map(|(name, _)| name.as_str()).collect();
        let buckets = self.parts.iter().flat_map(|part| &part.buckets).map(|(key, head)| (key.name(), head));
        Skeleton::new(buckets, &self.bookmark, tables.into_iter(), self.schema.as_ref())
    }

    /// A hash of which buckets it has and what they mean, but not of their rows.
    pub fn scope(&self) -> u64 {
        let buckets = self.parts.iter().flat_map(|part| part.buckets.iter().zip(&part.meanings));
        buckets
            .map(|((key, _), meaning)| xxh3_64_with_seed(key.name().as_bytes(), meaning.0))
            .fold(0, u64::wrapping_add)
    }

    /// Whether the request that this plan is for may read all of a part, which may be from an earlier checkpoint.
    /// A deploy can take rows or columns away and keep the buckets' names, and so can a row's leaving. It may read the disk.
    pub fn may_read(&self, earlier: &Part, contents: &Contents) -> bool {
        let now = |name| {
            self.parts.iter().find_map(|part| {
                let at = part.buckets.binary_search_by_key(&name, |(key, _)| key.name()).ok()?;
                Some((part.buckets[at].1, part.meanings[at]))
            })
        };
        earlier.buckets.iter().zip(&earlier.meanings).all(|((key, then), &meant)| {
            now(key.name()).is_some_and(|(head, means)| {
                means == meant
                    && then.last_op <= head.last_op
                    && matches!(contents.has_lost_rows(key, then, head), Ok(false))
            })
        })
    }
}

/// About what a bucket's rows take in memory.
fn weight(head: &Head) -> u64 {
    head.live_bytes + 32 * u64::from(head.live_rows)
}

impl Part {
    fn new(mut buckets: Vec<(BucketKey, Head)>, layout: &[u8], contents: &Contents) -> Arc<Self> {
        buckets.sort_by(|a, b| a.0.name().cmp(b.0.name()));
        let mut hasher = Xxh3::with_seed(LAYOUT);
        for (key, head) in &buckets {
            let words = [key.name().len() as u64, head.last_op.0, head.checksum.0.into(), head.digest.0];
            hasher.update(words.map(u64::to_le_bytes).as_flattened());
            hasher.update(key.name().as_bytes());
        }
        hasher.update(layout);
        let is_light = buckets.iter().map(|(_, head)| weight(head)).sum::<u64>() <= LIGHT_BYTES;
        let meanings = buckets.iter().map(|(key, _)| contents.meaning(key)).collect();
        Arc::new(Self { id: PartId(hasher.digest128()), buckets, meanings, is_light })
    }

    /// Checks and sorts its rows, in files with no name in `scratch`. It stops soon after `is_cancelled` says so.
    pub fn read(
        &self,
        contents: &Contents,
        scratch: &Path,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Rows, Error> {
        let mut rows = Rows::new(scratch);
        for (key, head) in &self.buckets {
            contents.read(key, *head, |ops| {
                if is_cancelled() { Err(Error::Cancelled) } else { rows.add(key.name(), ops) }
            })?;
            rows.end_bucket(key.name(), head)?;
        }
        Ok(rows)
    }

    /// Whether writing it takes no longer than a long line of a download does.
    pub fn is_light(&self) -> bool {
        self.is_light
    }

    /// The most disk that writing it is expected to take, if nothing compresses. A file has a row twice and its id up to
    /// seven times, pages are not full, and sorting takes another copy.
    pub fn disk_needed(&self) -> u64 {
        let buckets =
            self.buckets.iter().map(|(_, head)| 4 * head.live_bytes + 256 * u64::from(head.live_rows) + 1024);
        buckets.sum::<u64>() + (1 << 20)
    }
}

impl fmt::Display for PartId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:032x}", self.0)
    }
}
