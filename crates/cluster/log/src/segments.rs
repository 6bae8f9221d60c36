//! The log's files: runs of records, each file named for the index of its first entry.
//!
//! A file is synced before the next is begun. Opening keeps the longest sound prefix and removes the
//! rest, so a torn tail and a flipped bit are handled alike: both look like a disk that was rolled back,
//! which recovery makes safe. A record that passes its checksum is never dropped for being unreadable: the
//! log then does not open.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bucketsync_disk::{Dir, File, Mode, frame};

use crate::FileSpan;
use crate::backlog::Backlog;
use crate::format::{self, EntryRecord, Unreadable};
use crate::types::LogEntry;

/// Where an entry's record is.
#[derive(Clone)]
pub struct RecordLocation {
    file: Arc<File>,
    offset: u64,
    size: u32,
}

impl RecordLocation {
    pub fn read(&self) -> io::Result<LogEntry> {
        Ok(format::decode_entry(&self.file.read_at(self.offset, self.size as usize)?)?.0)
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && (self.offset, self.size) == (other.offset, other.size)
    }
}

struct Segment {
    first: u64,
    file: Arc<File>,
    size: u64,
}

pub struct Segments {
    dir: Dir,
    segments: VecDeque<Segment>,
    pub backlog: Backlog,
    /// How often all files have been removed. A name may then be used again.
    pub resets: u64,
    segment_bytes: u64,
    /// The next append begins a new file.
    pub must_roll: bool,
    /// Reused by each append, since fresh pages cost more than filling them.
    buffer: Vec<u8>,
}

/// The most that the buffer keeps between appends.
const BUFFER_BYTES: usize = 4 << 20;

/// Opening reads this much at a time, into the same memory. Whole files would each take fresh pages.
const OPENING_PIECE_BYTES: usize = 512 << 10;

pub fn name_of(first: u64) -> String {
    format!("{first:020}.log")
}

/// The first index of each file, in order.
fn list(dir: &Dir) -> io::Result<Vec<u64>> {
    let parse =
        |name: &String| name.strip_suffix(".log")?.parse().ok().filter(|&first| name_of(first) == *name);
    let mut firsts: Vec<u64> = dir.list()?.iter().filter_map(parse).collect();
    firsts.sort_unstable();
    Ok(firsts)
}

impl Segments {
    /// Removes every file, newest first.
    pub fn remove_all(dir: &Dir) -> io::Result<()> {
        list(dir)?.into_iter().rev().try_for_each(|first| dir.remove(&name_of(first)))?;
        Ok(dir.sync()?)
    }

    /// Passes each sound entry from index `start` on to `found`, in order.
    pub fn open(
        dir: Dir,
        segment_bytes: u64,
        start: u64,
        mut found: impl FnMut(LogEntry, RecordLocation),
    ) -> io::Result<Self> {
        let firsts = list(&dir)?;
        let trimmed = firsts.partition_point(|&first| first <= start).saturating_sub(1);
        let (mut segments, mut record) = (VecDeque::new(), Vec::new());
        let mut next = firsts.get(trimmed).map_or(start, |&first| first.min(start));
        for &first in &firsts[trimmed..] {
            if first != next {
                break;
            }
            let file = Arc::new(dir.open(&name_of(first), Mode::Write)?);
            let (len, mut offset) = (file.size()?, 0);
            let mut reader = file.reader(0..len, OPENING_PIECE_BYTES);
            loop {
                frame::read(&mut reader, &mut record)?;
                let (entry, size) = match format::decode_entry(&record) {
                    Ok((entry, size)) if entry.log_id.index == next => (entry, size),
                    Ok(_) | Err(Unreadable::Damaged(_)) => break,
                    Err(error) => {
                        let place = format!("{}, entry {next} at byte {offset}", name_of(first));
                        return Err(io::Error::other(format!("{place}: {error}")));
                    }
                };
                if next >= start {
                    found(
                        entry,
                        RecordLocation { file: file.clone(), offset: offset as u64, size: size as u32 },
                    );
                }
                (offset, next) = (offset + size, next + 1);
            }
            if (offset as u64) < len {
                tracing::warn!(index = next, "the log is torn or damaged here; dropping the rest of it");
                file.truncate(offset as u64)?;
            }
            // A crash of the process alone leaves writes that are readable but not yet durable.
            file.sync()?;
            if offset == 0 || next <= start {
                break;
            }
            segments.push_back(Segment { first, file, size: offset as u64 });
        }
        // Earlier files are of use only if they lead up to the log.
        let log_start = segments.front().map_or(start, |oldest| oldest.first);
        let earlier = &firsts[..firsts.partition_point(|&first| first < log_start && next >= start)];
        let mut backlog = Backlog::default();
        for (&first, &end) in earlier.iter().zip(earlier.iter().skip(1).chain([&log_start])) {
            backlog.push(first..end, dir.open(&name_of(first), Mode::Read)?.size()?);
        }
        let is_kept = |first| segments.iter().any(|kept| kept.first == first);
        for &first in firsts[earlier.len()..].iter().rev().filter(|&&first| !is_kept(first)) {
            dir.remove(&name_of(first))?;
        }
        dir.sync()?;
        Ok(Self { dir, segments, backlog, resets: 0, segment_bytes, must_roll: false, buffer: Vec::new() })
    }

    /// The log is trimmed a file at a time, so a short log has small files.
    fn full_size(&self) -> u64 {
        (self.bytes() / 8).clamp(self.segment_bytes / 16, self.segment_bytes)
    }

    /// Lets the newest file leave the page cache.
    pub fn uncache(&self) {
        self.segments.back().inspect(|last| last.file.uncache());
    }

    pub fn oldest(&self) -> Option<FileSpan> {
        let end = self.segments.get(1).map(|second| second.first);
        self.segments.front().map(|oldest| FileSpan { start: oldest.first, end })
    }

    /// Writes entries that follow the last one, with one sync for them all.
    pub fn append(&mut self, entries: &[LogEntry]) -> io::Result<Vec<RecordLocation>> {
        let Some(entry) = entries.first() else { return Ok(Vec::new()) };
        if std::mem::take(&mut self.must_roll)
            || self.segments.back().is_none_or(|last| last.size >= self.full_size())
        {
            let first = entry.log_id.index;
            self.segments.push_back(Segment {
                first,
                file: self.dir.open(&name_of(first), Mode::Write)?.into(),
                size: 0,
            });
            self.dir.sync()?;
        }
        let segment = self.segments.back_mut().expect("there is a segment");
        let (bytes, mut places) = (&mut self.buffer, Vec::with_capacity(entries.len()));
        bytes.clear();
        for entry in entries {
            let start = bytes.len();
            format::encode(&EntryRecord::of(entry)?, bytes)?;
            let (offset, size) = (segment.size + start as u64, (bytes.len() - start) as u32);
            places.push(RecordLocation { file: segment.file.clone(), offset, size });
        }
        segment.file.write_at(segment.size, bytes)?;
        segment.file.sync()?;
        segment.size += bytes.len() as u64;
        bytes.clear();
        bytes.shrink_to(BUFFER_BYTES);
        Ok(places)
    }

    /// Durably removes the entry `index`, which is at `place`, and all after it.
    pub fn truncate(&mut self, index: u64, place: &RecordLocation) -> io::Result<()> {
        while let Some(last) = self.segments.pop_back_if(|last| last.first >= index) {
            self.dir.remove(&name_of(last.first))?;
        }
        self.dir.sync()?;
        if let Some(last) = self.segments.back_mut().filter(|last| Arc::ptr_eq(&last.file, &place.file)) {
            last.size = place.offset;
            last.file.truncate(last.size)?;
            last.file.sync()?;
        }
        Ok(())
    }

    /// Passes to the backlog the files that hold none of the entries in `kept`, which runs to the end of the last.
    pub fn trim(&mut self, kept: Range<u64>) {
        while let Some(end) =
            self.oldest().map(|it| it.end.unwrap_or(kept.end)).filter(|&end| end <= kept.start)
        {
            let oldest = self.segments.pop_front().expect("there is an oldest");
            self.backlog.push(oldest.first..end, oldest.size);
        }
    }

    /// Durably removes the backlog's oldest file, unless it `is_wanted`. Returns whether it did.
    pub fn trim_backlog(&mut self, is_wanted: impl Fn(Range<u64>, u64) -> bool) -> io::Result<bool> {
        let Some(first) = self.backlog.pop_unless(is_wanted) else { return Ok(false) };
        self.dir.remove(&name_of(first))?;
        self.dir.sync()?;
        Ok(true)
    }

    /// The first entry in any file, trimmed or not.
    pub fn start(&self) -> Option<u64> {
        self.backlog.start().or(self.oldest().map(|oldest| oldest.start))
    }

    /// The entries of the file that holds a trimmed entry. The log's oldest file may begin with some.
    pub fn file_of_trimmed(&self, index: u64) -> Option<Range<u64>> {
        let oldest = self.oldest().map(|it| it.start..it.end.unwrap_or(u64::MAX));
        self.backlog.file_of(index).or(oldest.filter(|entries| entries.contains(&index)))
    }

    pub fn clear(&mut self) -> io::Result<()> {
        (self.segments, self.backlog) = Default::default();
        self.resets += 1;
        Self::remove_all(&self.dir)
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size).sum()
    }
}
