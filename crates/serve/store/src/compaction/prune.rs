//! Takes out of the dictionary whatever no stored row uses. Its symbols are fragments of users' values, and must not
//! outlive the rows that had them.

use std::sync::Arc;

use bucketsync_model::OpId;

use super::Parts;
use crate::codec::{Dictionary, Usage};
use crate::disk::files::Urgency;
use crate::disk::page::{Part, Point};
use crate::disk::scan::Scan;
use crate::disk::segment::Segment;
use crate::error::{At, Result};
use crate::key::Key;
use crate::version::Version;

const SMALL_BYTES: u64 = 64 << 20;

/// The caller holds the compactor. The next flush commits the new dictionary, and deletes the old one.
pub(super) fn prune(parts: Parts) -> Result<()> {
    // Flushes wait only for the runs that they add meanwhile.
    while read_next(&parts.tree.version())? {}
    let mut flusher = parts.flusher.lock();
    let (version, mut usage) = (parts.tree.version(), Usage::default());
    for segment in version.segments() {
        usage.add(usage_of(segment, &version.dictionary, Urgency::Flush)?);
    }
    flusher.replace_dictionary(version.dictionary.pruned(&usage), parts.tree, parts.files)
}

/// Reads one segment that no purge has written or read since the store was opened. Returns whether there was one. Small ones
/// come all the time, so they are all read at once, and do not count.
pub(super) fn read_next(version: &Version) -> Result<bool> {
    for segment in version.segments().filter(|segment| segment.usage.get().is_none()) {
        usage_of(segment, &version.dictionary, Urgency::Background)?;
        if segment.file.len > SMALL_BYTES {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Counts every row in the file, superseded or not.
pub(super) fn usage_of<'a>(
    segment: &'a Arc<Segment>,
    dictionary: &Dictionary,
    urgency: Urgency,
) -> Result<&'a Usage> {
    if let Some(usage) = segment.usage.get() {
        return Ok(usage);
    }
    let mut scan = Scan::new(&[segment.clone().into()], Key(0), urgency)?;
    let (mut usage, mut records, mut scratch) = (Usage::default(), Vec::new(), Vec::new());
    while scan.next(&mut records)?.is_some() {
        for page in records.iter().flat_map(|record| record.pages(Point::default(), OpId::ZERO)) {
            let page = page?.load(Part::Rows, urgency)?;
            for (index, entry) in page.entries.iter().enumerate() {
                let (row, len) = (page.packed_row(index)?, entry.row_len as usize);
                dictionary.note_usage(row, len, &mut usage, &mut scratch).at(segment.file.path())?;
            }
        }
    }
    Ok(segment.usage.get_or_init(|| usage))
}
