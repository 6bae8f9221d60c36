//! Empties a segment by copying its live pages, byte for byte, to the end of another.

use bytes::Bytes;

use crate::Store;
use crate::bucket::Weight;
use crate::disk::page::{HEADER_LEN, Header};
use crate::disk::page_builder::Built;
use crate::disk::segment::{PageRef, Segment, SegmentWriter};
use crate::error::{Error, Result};
use crate::state::State;
use crate::store::SLOTS_PER_LOCK;

const READ_BYTES: u64 = 4 << 20;

pub(super) fn evacuate(store: &Store, writer: &mut SegmentWriter, number: u32) -> Result<()> {
    let find = |state: &State| {
        // After an import, a sweep's numbers can name segments that are still being written.
        let usage = state.segments.iter().find(|usage| usage.segment.number == number);
        usage.filter(|usage| usage.is_closed() && usage.live_bytes > 0).map(|usage| usage.segment.clone())
    };
    let Some(segment) = find(&store.state.read()) else { return Ok(()) };
    move_all(store, writer, &segment)?;
    if find(&store.state.read()).is_none() {
        return Ok(());
    }
    // The flush that closed this segment had not listed its last pages yet. Waiting for it takes long, and
    // is seldom needed.
    drop(store.flusher.lock());
    move_all(store, writer, &segment)?;
    match find(&store.state.read()) {
        Some(_) => Err(Error::Damaged(format!("{} has pages that cannot be found", segment.path.display()))),
        None => Ok(()),
    }
}

fn move_all(store: &Store, writer: &mut SegmentWriter, segment: &Segment) -> Result<()> {
    let mut offset = 0;
    loop {
        let pages = read_pages(segment, offset)?;
        let Some((last_offset, _, last)) = pages.last() else { return Ok(()) };
        offset = u64::from(*last_offset) + last.len() as u64;
        pages
            .chunks(SLOTS_PER_LOCK)
            .try_for_each(|pages| move_pages(store, writer, segment.number, pages))?;
    }
}

/// The whole pages in the next few megabytes, each with its offset. A crash can leave part of one at the end.
fn read_pages(segment: &Segment, start: u64) -> Result<Vec<(u32, Header, Bytes)>> {
    let left = segment.len() - start;
    let mut bytes = segment.read(start, left.min(READ_BYTES) as usize)?;
    let (mut pages, mut offset) = (Vec::new(), start as u32);
    while let Ok(header) = Header::decode(&bytes) {
        let len = header.page_len();
        if len > bytes.len() {
            if pages.is_empty() && len as u64 <= left {
                pages.push((offset, header, segment.read(start, len)?));
            }
            break;
        }
        pages.push((offset, header, bytes.split_to(len)));
        offset += len as u32;
    }
    Ok(pages)
}

fn move_pages(
    store: &Store,
    writer: &mut SegmentWriter,
    segment: u32,
    pages: &[(u32, Header, Bytes)],
) -> Result<()> {
    let listed = |state: &State, offset: u32, header: &Header| {
        let pages = &state.buckets.get(header.slot)?.pages;
        let index = pages.binary_search_by_key(&header.last_op, |page| page.last_op).ok()?;
        let PageRef { segment: at, offset: from, len, .. } = pages[index];
        ((at, from, len as usize) == (segment, offset, header.page_len())).then_some(index)
    };
    let slots: Vec<_> = pages.iter().map(|(_, header, _)| header.slot).collect();
    let state = store.state.read();
    state.buckets.warm(&slots);
    let live: Vec<_> =
        pages.iter().filter(|(offset, header, _)| listed(&state, *offset, header).is_some()).collect();
    drop(state);

    let mut copies = Vec::with_capacity(live.len());
    for (_, header, bytes) in &live {
        let directory_end = HEADER_LEN as u32 + header.directory_len;
        let built = Built { bytes, last_op: header.last_op, directory_end, weight: Weight::default() };
        copies.push(writer.append(store, &built)?);
    }
    writer.write_out(store)?;

    let mut state = store.state.write();
    for ((offset, header, _), copy) in live.into_iter().zip(&copies) {
        if let Some(index) = listed(&state, *offset, header) {
            let old = std::mem::replace(&mut state.buckets[header.slot].pages[index], copy.page);
            state.segments.release(&old);
            state.segments.claim(&copy.page);
            state.unsaved.push(header.slot);
        }
    }
    Ok(())
}
