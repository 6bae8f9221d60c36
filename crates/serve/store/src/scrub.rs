//! Reads everything back, to find damage before a tablet does.

use std::sync::Arc;

use bucketsync_disk::{Dir, Pinned};
use bucketsync_model::{Digest, OpId, Row};

use crate::codec::BucketContext;
use crate::disk::files::{Files, Urgency};
use crate::disk::footer::Outline;
use crate::disk::page::{Part, Point};
use crate::disk::record::BucketRecord;
use crate::disk::root::RootFile;
use crate::disk::scan::Scan;
use crate::disk::segment::Segment;
use crate::error::{At, Error, Result};
use crate::flush::Flusher;
use crate::key::{Key, LANES};
use crate::placement::Table;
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

/// Checks every CRC of one file, which the store may have dropped since.
pub(crate) fn pinned(files: &Arc<Files>, pinned: &Pinned) -> Result<()> {
    let file = files.open_pinned(pinned);
    match pinned.name.rsplit_once('-') {
        None => RootFile::decode(&file.read(0, file.len as usize, Urgency::Flush)?, file.path()).map(drop),
        Some(("placement", _)) => Table::open(file)?.scrub(),
        Some(("run", _)) => {
            Outline::scrub(&file)?;
            let run = Arc::new(Segment::open(file)?).into();
            let (mut scan, mut records) =
                (Scan::new(&[run], Key::first_of_lane(0), Urgency::Flush)?, Vec::new());
            while scan.next(&mut records)?.is_some() {
                for page in records.iter().flat_map(|record| record.pages(Point::default(), OpId::ZERO)) {
                    page?.read(Part::Directory, Part::Markers, Urgency::Flush)?;
                }
            }
            Ok(())
        }
        Some(_) => file.read_whole().map(drop),
    }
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
