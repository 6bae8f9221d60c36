//! The receiving side.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_disk::{Dir, File, Mode, is_plain_name};
use bucketsync_log::Workers;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::{Listed, MAX_PIECE_BYTES, Piece, Wanted, checksum};

/// A sync starts once this many pieces wait for one, so that the disk writes while the network reads.
const PIECES_PER_SYNC: usize = 8;
/// With this many waiting, the network waits for the disk. They fill the page cache, and must keep the disk busy through a
/// pause of the sender's: 256 MB last a default cloud volume two seconds.
const MOST_UNSYNCED_PIECES: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub piece_bytes: u32,
    /// Pieces on their way at once. They are all the memory that a copy takes.
    pub depth: usize,
}

/// Why a download stopped short.
#[derive(Debug)]
pub enum Interruption<E> {
    /// A piece did not arrive. Running the download again goes on from there.
    Sender(E),
    /// The download is spent. A new one reuses what this one staged.
    Local(io::Error),
}

struct Staged {
    file: Arc<File>,
    bytes: u64,
    /// How much of it was there before this download.
    found: u64,
    is_open: WriteGuard,
}

/// Closed when the download is dropped. A write that was still waiting for a worker is then skipped, or it could land
/// on top of a later download's.
type WriteGuard = Arc<RwLock<bool>>;

/// The copying of one export.
pub struct Download {
    files: Vec<Staged>,
    pace: Pace,
    is_open: WriteGuard,
    /// The pieces that have been written, counted from the start with no gap.
    done: usize,
    done_bytes: u64,
    disk_wait: Duration,
}

impl Drop for Download {
    fn drop(&mut self) {
        *self.is_open.write() = false;
    }
}

impl Download {
    /// Makes each part's staging directory hold the listed names and no others. Blocks.
    pub fn prepare(
        listing: &[Listed],
        pace: Pace,
        staging: impl Fn(&str) -> io::Result<Dir>,
    ) -> io::Result<Self> {
        assert!((1..=MAX_PIECE_BYTES).contains(&pace.piece_bytes) && pace.depth > 0, "{pace:?}");
        let mut names = BTreeSet::new();
        if !listing.iter().all(|it| is_plain_name(&it.name) && names.insert((&it.part, &*it.name))) {
            return Err(io::Error::other("the peer listed a file that no node has"));
        }
        let (mut files, is_open) = (Vec::new(), WriteGuard::new(true.into()));
        for part in listing.iter().map(|it| &it.part).collect::<BTreeSet<_>>() {
            let dir = staging(part)?;
            dir.keep_only(|name| names.contains(&(part, name)))?;
            for (place, listed) in listing.iter().enumerate().filter(|(_, it)| it.part == *part) {
                let file = dir.open(&listed.name, Mode::Write)?;
                let found = file.size()?;
                // Even if the size looks right, since a failed sync may have lost an earlier truncation.
                file.truncate(found.min(listed.bytes))?;
                files.push((
                    place,
                    Staged { file: file.into(), bytes: listed.bytes, found, is_open: is_open.clone() },
                ));
            }
            dir.sync()?;
        }
        files.sort_by_key(|(place, _)| *place);
        Ok(Self {
            files: files.into_iter().map(|(_, file)| file).collect(),
            pace,
            is_open,
            done: 0,
            done_bytes: 0,
            disk_wait: Duration::ZERO,
        })
    }

    /// How much more room the disk would need to hold the listed files, with some to spare for the node's other writes. The
    /// parts are taken to share a disk. Blocks.
    pub fn lacking_bytes(listing: &[Listed], staging: impl Fn(&str) -> io::Result<Dir>) -> io::Result<u64> {
        let (mut free, mut staged) = (u64::MAX, 0);
        for part in listing.iter().map(|it| &it.part).collect::<BTreeSet<_>>() {
            let dir = staging(part)?;
            free = free.min(dir.free_bytes()?);
            for name in dir.list()? {
                staged += dir.open(&name, Mode::Read)?.allocated_size()?;
            }
        }
        let bytes: u64 = listing.iter().map(|it| it.bytes).sum();
        Ok((bytes + bytes / 8).saturating_sub(free.saturating_add(staged)))
    }

    /// The bytes that are in place, and the bytes in all.
    pub fn progress(&self) -> (u64, u64) {
        (self.done_bytes, self.files.iter().map(|file| file.bytes).sum())
    }

    /// For how long nothing was fetched because the disk was behind.
    pub fn disk_wait(&self) -> Duration {
        self.disk_wait
    }

    /// Once this succeeds, the staged files equal the export's, durably.
    pub async fn run<E, F>(
        &mut self,
        workers: &Arc<dyn Workers>,
        fetch: impl Fn(Wanted) -> F,
    ) -> Result<(), Interruption<E>>
    where
        F: Future<Output = Result<Piece, E>>,
    {
        let Self { files, pace, done, done_bytes, disk_wait, .. } = self;
        let step = u64::from(pace.piece_bytes);
        // Even an empty file has one piece, so that it is synced.
        let pieces_of = |(file, staged): (u32, &Staged)| {
            let size = staged.bytes;
            let piece =
                move |offset| Wanted { file, offset, bytes: step.min(size - offset) as u32, held: None };
            (0..size.max(1)).step_by(step as usize).map(piece)
        };
        let remaining: Vec<Wanted> = (0..).zip(files.iter()).flat_map(pieces_of).skip(*done).collect();
        let copies =
            remaining.into_iter().map(|wanted| copy(&files[wanted.file as usize], wanted, workers, &fetch));
        let mut copied = stream::iter(copies).buffered(pace.depth);

        // Each piece that no sync has begun on, by its file.
        let (mut unsynced, mut syncing, mut outcome) = (Vec::new(), FuturesUnordered::new(), None);
        loop {
            if syncing.is_empty() && unsynced.len() >= if outcome.is_some() { 1 } else { PIECES_PER_SYNC } {
                unsynced.dedup();
                let due: Vec<_> = unsynced.drain(..).map(|at: usize| files[at].file.clone()).collect();
                syncing.push(workers.run(move || Ok(due.iter().try_for_each(|file| file.sync())?)));
            }
            let (wants_more, since) =
                (outcome.is_none() && unsynced.len() < MOST_UNSYNCED_PIECES, Instant::now());
            tokio::select! {
                biased;
                Some(synced) = syncing.next() => synced.map_err(Interruption::Local)?,
                piece = copied.next(), if wants_more => match piece {
                    Some(Ok(wanted)) => {
                        *done += 1;
                        *done_bytes += u64::from(wanted.bytes);
                        unsynced.push(wanted.file as usize);
                    }
                    Some(Err(interruption)) => outcome = Some(Err(interruption)),
                    None => outcome = Some(Ok(())),
                },
                else => return outcome.expect("pieces that hold the network up are being synced"),
            }
            if !wants_more {
                *disk_wait += since.elapsed();
            }
        }
    }
}

/// Puts one piece in place.
async fn copy<E, F: Future<Output = Result<Piece, E>>>(
    staged: &Staged,
    mut wanted: Wanted,
    workers: &Arc<dyn Workers>,
    fetch: &impl Fn(Wanted) -> F,
) -> Result<Wanted, Interruption<E>> {
    let Wanted { offset, bytes, .. } = wanted;
    let mut held = None;
    if offset + u64::from(bytes) <= staged.found {
        let file = staged.file.clone();
        let read = move || Ok(file.read_at(offset, bytes as usize).map(|data| (checksum(&data), data))?);
        (wanted.held, held) = Some(workers.run(read).await.map_err(Interruption::Local)?).unzip();
    }
    let data = match (fetch(wanted).await.map_err(Interruption::Sender)?, held) {
        // It is written again. If a sync of it once failed, it is only in the page cache, and no later sync saves it.
        (Piece::Same, Some(held)) => held.into(),
        (Piece::Data(data), _) if data.len() == bytes as usize => data,
        _ => {
            return Err(Interruption::Local(io::Error::other(
                "the peer sent another piece than was asked for",
            )));
        }
    };
    let (file, is_open) = (staged.file.clone(), staged.is_open.clone());
    let write = move || {
        let is_open = is_open.read();
        if *is_open { Ok(file.write_at(offset, &data)?) } else { Ok(()) }
    };
    workers.run(write).await.map(|()| wanted).map_err(Interruption::Local)
}
