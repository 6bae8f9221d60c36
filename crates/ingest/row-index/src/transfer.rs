//! Copies the whole index to a peer, as files.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bucketsync_disk::{FileSet, Fill, Pinned, Staging};
use bucketsync_model::codec::Malformed;

use crate::error::IndexError;
use crate::manifest::{Manifest, segment_name};
use crate::run::{Run, merged, segments_of};
use crate::segment::{Depth, Segment};
use crate::trailer::{Outline, SegmentFile};
use crate::{Key, RowIndex};

impl From<IndexError> for io::Error {
    fn from(error: IndexError) -> Self {
        Self::new(if error.is_damage() { ErrorKind::InvalidData } else { ErrorKind::Other }, error)
    }
}

impl RowIndex {
    /// Empties the index, and stages an export's files in its own directory, to be imported before they have arrived.
    pub fn begin_fill(&self, files: &[(String, u64)], chunk_bytes: u64) -> io::Result<Arc<Fill>> {
        let _spiller = self.await_spill()?;
        self.tree.adopt(0, [].into())?;
        self.staging().discard()?;
        self.is_staged_in_place.store(true, SeqCst);
        Ok(Fill::begin(&self.tree.dir, "", files, chunk_bytes)?)
    }

    /// The staged export's log index, and its runs.
    fn open_staged(&self) -> Result<(u64, Vec<Run>), IndexError> {
        let staged = if self.is_staged_in_place.load(SeqCst) {
            self.tree.dir.clone()
        } else {
            self.staging().dir()?
        };
        let manifest = Manifest::read(&staged)?.ok_or(Malformed("a missing manifest"))?;
        Ok((manifest.index, Run::open_all(&staged, &manifest, &self.tree.memory)?))
    }
}

fn scrub_runs(runs: &[Run]) -> Result<(), IndexError> {
    segments_of(runs).try_for_each(|segment| Outline::scrub(&segment.file))?;
    let mut entries = merged(runs, &Key::ALL);
    while entries.next()?.is_some() {}
    Ok(())
}

fn scrub_pinned(root: &Pinned, pinned: &Pinned) -> Result<(), IndexError> {
    let manifest = Manifest::decode(&root.file.read_at(0, root.len as usize).map_err(IndexError::reading)?)?;
    let Some(&listing) = manifest.segments.iter().find(|it| segment_name(it.number) == pinned.name) else {
        // It is the root.
        return Ok(());
    };
    let file = SegmentFile { file: pinned.file.clone(), listing };
    Outline::scrub(&file)?;
    let outline = Outline::read(&file)?;
    let segments = vec![Arc::new(Segment::new(file, outline, Depth::Oldest, &Arc::default()))];
    // Release 0.3 wrote empty ones.
    if listing.block_bytes == 0 { Ok(()) } else { scrub_runs(&[Run { id: listing.number, segments }]) }
}

impl FileSet for RowIndex {
    fn export(&self) -> io::Result<(u64, Vec<Pinned>)> {
        self.flush()?;
        Ok(self.tree.pin().map_err(|error| if error.is_damage() { self.tree.fail(error) } else { error })?)
    }

    fn scrub_exported(&self, root: &Pinned, file: &Pinned) -> io::Result<()> {
        Ok(scrub_pinned(root, file)
            .map_err(|error| if error.is_damage() { self.tree.fail(error) } else { error })?)
    }

    fn staging(&self) -> Staging {
        Staging::within(&self.tree.dir)
    }

    fn scrub_staged(&self) -> io::Result<()> {
        Ok(scrub_runs(&self.open_staged()?.1)?)
    }

    /// Every block is checked on the way, unless the files are still arriving.
    fn import(&self) -> io::Result<u64> {
        let _spiller = self.await_spill()?;
        let (index, runs) = self.open_staged()?;
        if self.is_staged_in_place.swap(false, SeqCst) {
            return Ok(self.tree.adopt(index, runs.into()).map(|()| index)?);
        }
        self.tree.replace(index, &runs)?;
        Ok(self.staging().discard().map(|()| index)?)
    }

    fn scrub(&self) -> io::Result<()> {
        Ok(Self::scrub(self)?)
    }
}
