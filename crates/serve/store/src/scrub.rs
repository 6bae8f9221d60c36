//! Reads everything back, to find damage before a tablet does.

use bucketsync_disk::Dir;
use bucketsync_model::{Digest, OpId, Row};

use crate::codec::BucketContext;
use crate::disk::files::Urgency;
use crate::disk::footer::Outline;
use crate::disk::page::{Part, Point};
use crate::disk::record::BucketRecord;
use crate::disk::root::RootFile;
use crate::error::{At, Error, Result};
use crate::flush::Flusher;
use crate::key::LANES;
use crate::version::{Version, heads_of};

/// Takes the flusher, so that the file is not being replaced.
pub(crate) fn root(dir: &Dir, flusher: &Flusher) -> Result<()> {
    // A file that has lost its name can still be read through its open handle.
    crate::transfer::pin(dir, flusher)?;
    let missing = || Error::Damaged(format!("{} has no root file", dir.path().display()));
    RootFile::read(dir)?.map(drop).ok_or_else(missing)
}

pub(crate) fn version(version: &Version) -> Result<u64> {
    version.dictionary_file.iter().try_for_each(|file| file.read_whole().map(drop))?;
    version.placement.tables().try_for_each(|table| table.scrub())?;
    version.segments().try_for_each(|segment| Outline::scrub(&segment.file))?;
    for lane in 0..LANES {
        version.scan(lane, |_, records| bucket(version, records))?;
    }
    Ok(version.bytes())
}

/// The head was added up from what each op said of the row that it replaced, so this sum is independent of it.
fn bucket(version: &Version, records: &[BucketRecord]) -> Result<()> {
    let (name, path) = (version.name_of(&records[0])?, records[0].file.path());
    let (mut pages, mut start) = (Vec::new(), Point::default());
    for record in records {
        record.pages(start, OpId::ZERO).try_for_each(|page| page.map(|page| pages.push(page)))?;
        start = record.end(start);
    }
    // From the newest op back, each PUT is known to be dead by the time it is reached.
    let (mut dead, mut live, mut row) = (foldhash::HashSet::default(), Digest::default(), Vec::new());
    for page in pages.into_iter().rev() {
        let page = page.load(Part::Markers, Urgency::Background)?;
        page.markers()?;
        for (index, entry) in page.entries.iter().enumerate().rev() {
            row.clear();
            let (packed, len) = (page.packed_row(index)?, entry.row_len as usize);
            version.dictionary.unpack(packed, len, BucketContext::of(&name), &mut row).at(path)?;
            if !entry.is_remove() && !dead.remove(&entry.id) {
                live += Row::decode(&row).at(path)?.digest();
            }
            dead.extend(entry.kills().then_some(entry.replaces));
        }
    }
    if live == heads_of(records, OpId::MAX).newest.digest && dead.is_empty() {
        Ok(())
    } else {
        Err(Error::Damaged(format!("the rows of {name} do not add up to its head")))
    }
}
