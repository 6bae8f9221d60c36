use std::io;
use std::ops::Range;
use std::sync::Arc;

use bucketsync_disk::{Dir, Mode};
use bucketsync_recovery::Lineage;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Workers;
use crate::index::Index;
use crate::manifest::{Contents, Manifest};
use crate::packed::Data;
use crate::segments::{RecordLocation, Segments, name_of};
use crate::types::{LogEntry, LogId, Membership, Payload, Position};

#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// A file is closed at an eighth of the log's size, but at no more than this, nor less than a sixteenth of it.
    pub segment_bytes: u64,
    /// The newest entries stay in memory up to this size.
    pub cache_bytes: u64,
    /// The most that one read returns, unless it is one entry.
    pub batch_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub durable: u64,
    pub committed: u64,
    /// Of the log's files, and of the backlog's.
    pub bytes: u64,
    pub backlog_bytes: u64,
    /// Of the log's files.
    pub oldest_file: Option<FileSpan>,
    /// The first entry in any file.
    pub first_on_disk: Option<u64>,
    sound_from: u64,
}

impl Progress {
    fn with_files(self, files: &Segments) -> Self {
        Self {
            bytes: files.bytes(),
            backlog_bytes: files.backlog.bytes(),
            oldest_file: files.oldest(),
            first_on_disk: files.start(),
            sound_from: files.backlog.sound_from,
            ..self
        }
    }
}

/// The entries that a file holds, trimmed or not.
#[derive(Clone, Copy, Debug)]
pub struct FileSpan {
    pub start: u64,
    /// `None` for the newest file.
    pub end: Option<u64>,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// This entry can no longer be read. Truncating the log before it clears the fault.
    Damaged(u64),
    /// A write failed, and the log takes no more.
    Broken(String),
}

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

pub struct Log {
    dir: Dir,
    workers: Arc<dyn Workers>,
    sizes: Sizes,
    /// Held across disk writes, and taken before `index`. `None` once broken or closed.
    files: Mutex<Option<Segments>>,
    index: Mutex<Index>,
    /// Appends that no write has picked up yet. Taken after `index`.
    waiting: Mutex<Vec<Callback>>,
    progress: watch::Sender<Progress>,
    fault: watch::Sender<Option<Fault>>,
}

fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

impl Log {
    /// Blocks while it checks every record. The log starts empty with `discard`, with no sound manifest, or
    /// if it would leave a gap after `machine_end`.
    pub fn open(
        dir: Dir,
        workers: Arc<dyn Workers>,
        sizes: Sizes,
        machine_end: u64,
        discard: bool,
    ) -> io::Result<Arc<Self>> {
        let manifest = match Manifest::load(&dir)?.filter(|_| !discard) {
            Some(manifest) if manifest.first() <= machine_end => manifest,
            unusable => {
                let manifest = Manifest { base: Position::default(), ..unusable.unwrap_or_default() };
                Segments::remove_all(&dir)?;
                manifest.store(&dir)?;
                manifest
            }
        };
        let (first, mut index) = (manifest.first(), Index::new(manifest));
        let segments = Segments::open(dir.clone(), sizes.segment_bytes, first, |entry, place| {
            index.push(entry, Some(place));
            index.evict(sizes.cache_bytes);
        })?;
        let progress = Progress { durable: index.range().end, committed: first, ..Progress::default() }
            .with_files(&segments);
        Ok(Arc::new(Self {
            dir,
            workers,
            sizes,
            files: Mutex::new(Some(segments)),
            index: Mutex::new(index),
            waiting: Mutex::default(),
            progress: watch::Sender::new(progress),
            fault: watch::Sender::new(None),
        }))
    }

    /// Waits for any write under way, and refuses all later ones.
    pub fn close(&self) {
        self.files.lock().take();
    }

    pub fn manifest(&self) -> Manifest {
        self.index.lock().manifest.clone()
    }

    pub fn contents(&self) -> Contents {
        self.index.lock().manifest.contents
    }

    pub fn history(&self) -> Option<u64> {
        self.index.lock().manifest.lineage.history()
    }

    pub fn incarnation(&self) -> Option<u64> {
        self.index.lock().manifest.lineage.incarnation()
    }

    pub fn range(&self) -> Range<u64> {
        self.index.lock().range()
    }

    pub fn last_id(&self) -> Option<LogId> {
        self.index.lock().last_id()
    }

    /// The latest membership, committed or not.
    pub fn membership(&self) -> Membership {
        self.index.lock().membership().membership().clone()
    }

    /// The position just before `end`, if the log reaches it and has not been trimmed past it.
    pub fn position(&self, end: u64) -> Option<Position> {
        self.index.lock().position(end)
    }

    /// The end of the entries that pass `test`, which must hold for a prefix. `None` if a trimmed one fails.
    pub fn end_of_prefix(&self, test: impl Fn(LogId) -> bool) -> Option<u64> {
        self.index.lock().end_of_prefix(test)
    }

    /// About how many bytes the entries from `start` up to `end` take.
    pub fn weight_between(&self, start: u64, end: u64) -> u64 {
        let index = self.index.lock();
        index.weight_from(start).saturating_sub(index.weight_from(end))
    }

    /// The first index from which the entries weigh no more than `weight`.
    pub fn start_of_newest(&self, weight: u64) -> u64 {
        self.index.lock().start_of_newest(weight)
    }

    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn fault(&self) -> watch::Receiver<Option<Fault>> {
        self.fault.subscribe()
    }

    /// Notes that every entry before `end` is committed.
    pub fn commit(&self, end: u64) {
        self.progress.send_if_modified(|progress| {
            let advances = end > progress.committed;
            progress.committed = progress.committed.max(end);
            advances
        });
    }

    /// The entries of `range` that the log holds, without their bodies.
    pub fn outline(&self, range: Range<u64>) -> Vec<LogEntry> {
        let index = self.index.lock();
        let slots = (range.start.max(index.range().start)..range.end).map_while(|at| index.slot(at));
        let outline = |entry: &LogEntry| match entry.payload {
            Payload::Normal(_) => LogEntry { log_id: entry.log_id, payload: Payload::Normal(Data::OnDisk) },
            _ => entry.clone(),
        };
        slots.map(|slot| outline(&slot.entry)).collect()
    }

    /// Entries from the start of `range`: one batch's worth, or one large entry. Returns none if the log
    /// does not hold the first.
    pub async fn read(self: &Arc<Self>, range: Range<u64>) -> io::Result<Vec<LogEntry>> {
        let found: Vec<(LogEntry, Option<RecordLocation>)> = {
            let index = self.index.lock();
            let from_start = index.weight_from(range.start);
            let fits = |&at: &u64| {
                at == range.start || from_start - index.weight_from(at + 1) <= self.sizes.batch_bytes as u64
            };
            let slots = range.clone().take_while(fits).map_while(|at| index.slot(at));
            slots.map(|slot| (slot.entry.clone(), slot.place.clone().filter(|_| !slot.is_loaded()))).collect()
        };
        let needs_disk = found.iter().any(|(_, place)| place.is_some());
        let log = self.clone();
        let load = move || {
            let load = |(entry, place): (LogEntry, Option<RecordLocation>)| match place {
                Some(place) => log.load(entry.log_id, &place),
                None => Ok(Some(entry)),
            };
            found.into_iter().map(load).map_while(Result::transpose).collect()
        };
        if needs_disk { self.workers.run(load).await } else { load() }
    }

    /// The first entry that [`Self::read_retained`] can give.
    pub fn first_retained(&self) -> u64 {
        let (first, progress) = (self.range().start, self.progress());
        progress.first_on_disk.map_or(first, |start| start.max(progress.sound_from).min(first))
    }

    /// As [`Self::read`], but it also reaches into the backlog.
    pub async fn read_retained(self: &Arc<Self>, range: Range<u64>) -> io::Result<Vec<LogEntry>> {
        let (log, first) = (self.clone(), self.range().start);
        if range.start >= first {
            return self.read(range).await;
        }
        self.workers.run(move || log.read_trimmed(range.start..range.end.min(first))).await
    }

    /// Damage here is no fault of the log, since this node needs none of these entries.
    fn read_trimmed(&self, range: Range<u64>) -> io::Result<Vec<LogEntry>> {
        let gone = || io::Error::other("the log no longer reaches back far enough");
        let guard = self.files.lock();
        let files = guard.as_ref().ok_or_else(gone)?;
        let (held, resets) = (files.file_of_trimmed(range.start).ok_or_else(gone)?, files.resets);
        let mut cursor = files.backlog.cursor(held.start, range.start);
        let file = self.dir.open(&name_of(held.start), Mode::Read).map_err(io::Error::from);
        drop(guard);

        let end = range.end.min(held.end);
        let entries = file.and_then(|file| cursor.read(&file, range.start..end, self.sizes.batch_bytes));
        if let Some(files) = self.files.lock().as_mut().filter(|files| files.resets == resets) {
            match &entries {
                Ok(_) => files.backlog.remember(cursor),
                Err(error) => {
                    tracing::warn!(index = cursor.index, %error, "the backlog is damaged here; dropping it this far");
                    files.backlog.sound_from = files.backlog.sound_from.max(end);
                    self.progress.send_modify(|progress| *progress = progress.with_files(files));
                }
            }
        }
        entries
    }

    /// `None` if the entry was truncated while it was being read.
    fn load(&self, id: LogId, place: &RecordLocation) -> io::Result<Option<LogEntry>> {
        let error = match place.read() {
            Ok(entry) if entry.log_id == id => return Ok(Some(entry)),
            Ok(_) => io::Error::other("another entry is in its place"),
            Err(error) => error,
        };
        let index = self.index.lock();
        let slot = index.slot(id.index).filter(|slot| slot.entry.log_id == id);
        if !slot.and_then(|slot| slot.place.as_ref()).is_some_and(|current| current.is(place)) {
            return Ok(None);
        }
        tracing::error!(index = id.index, %error, "a log entry is damaged");
        self.fault
            .send_if_modified(|fault| fault.is_none() && fault.replace(Fault::Damaged(id.index)).is_none());
        Err(error)
    }

    /// Adds entries that follow the last one. Callbacks run in order.
    pub fn append(
        self: &Arc<Self>,
        entries: impl IntoIterator<Item = LogEntry>,
        durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let mut index = self.index.lock();
        index.extend(entries)?;
        let mut waiting = self.waiting.lock();
        waiting.push(Box::new(durable));
        let is_first = waiting.len() == 1;
        drop((waiting, index));
        if is_first {
            // Whatever is appended while this waits for the files shares its sync.
            drop(self.write(|_, _| Ok(())));
        }
        Ok(())
    }

    /// Adds committed entries that follow the last one, and leaves them in memory until the next write. It suits a
    /// read replica, whose peers have them. Returns about how many bytes are not yet durable.
    pub fn append_committed(&self, entries: Vec<LogEntry>) -> io::Result<u64> {
        let mut index = self.index.lock();
        index.extend(entries)?;
        let (end, unwritten) = (index.range().end, index.weight_from(self.progress().durable));
        drop(index);
        self.commit(end);
        Ok(unwritten)
    }

    /// Starts at once to make every entry durable, and drops them from the page cache. Recent ones are read from
    /// memory, and a read replica seldom needs older ones.
    pub fn write_behind(self: &Arc<Self>) -> impl Future<Output = io::Result<()>> + use<> {
        self.write(|_, files| {
            files.uncache();
            Ok(())
        })
    }

    pub async fn append_durably(self: &Arc<Self>, entries: Vec<LogEntry>) -> io::Result<()> {
        let (done, result) = tokio::sync::oneshot::channel();
        self.append(entries, move |result| drop(done.send(result)))?;
        result.await.map_err(io::Error::other)?
    }

    /// Durably removes the entries from `end` on. Must not run beside an append.
    pub async fn truncate(self: &Arc<Self>, end: u64) -> io::Result<()> {
        self.write(move |log, files| {
            let mut index = log.index.lock();
            let end = end.max(index.range().start);
            let Some(place) = index.slot(end).and_then(|slot| slot.place.clone()) else { return Ok(()) };
            index.truncate(end);
            drop(index);
            log.progress.send_modify(|progress| {
                (progress.durable, progress.committed) = (end, progress.committed.min(end));
            });
            log.fault.send_if_modified(|fault| {
                fault.take_if(|fault| matches!(*fault, Fault::Damaged(at) if at >= end)).is_some()
            });
            files.truncate(end, &place)
        })
        .await
    }

    /// Passes to the backlog the entries before `first`, which the machine must hold durably.
    pub async fn trim(self: &Arc<Self>, first: u64) -> io::Result<()> {
        self.write(move |log, files| {
            let Some(base) = log.position(first) else { return Ok(()) };
            assert!(first <= log.progress().durable, "the files reach the manifest's base");
            log.advance(Manifest { base, ..log.manifest() })?;
            log.fault.send_if_modified(|fault| {
                fault.take_if(|fault| matches!(*fault, Fault::Damaged(at) if at < first)).is_some()
            });
            files.trim(first..log.progress().durable);
            Ok(())
        })
        .await
    }

    /// Durably removes the backlog's files, oldest first, until one `is_wanted`. That is given the file's entries, and the
    /// backlog's size. Appends go on between two files.
    pub async fn trim_backlog(
        self: &Arc<Self>,
        is_wanted: impl Fn(Range<u64>, u64) -> bool + Copy + Send + 'static,
    ) -> io::Result<()> {
        while self.has_backlog() && self.write(move |_, files| files.trim_backlog(is_wanted)).await? {}
        Ok(())
    }

    pub fn has_backlog(&self) -> bool {
        let progress = self.progress();
        progress.first_on_disk != progress.oldest_file.map(|file| file.start)
    }

    /// Blocks.
    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.dir.free_bytes()?)
    }

    /// Puts later entries in a new file, so that trimming can remove all earlier ones from the disk.
    /// Returns the end of the earlier ones.
    pub async fn roll(self: &Arc<Self>) -> io::Result<u64> {
        self.write(|log, files| {
            files.must_roll = true;
            Ok(log.progress().durable)
        })
        .await
    }

    /// Records whose the log is, and what it holds.
    pub async fn relabel(self: &Arc<Self>, lineage: Lineage, contents: Contents) -> io::Result<()> {
        self.write(move |log, _| {
            let old = log.manifest();
            let new = Manifest { base: old.base.clone(), lineage, contents };
            if new == old { Ok(()) } else { log.advance(new) }
        })
        .await
    }

    /// Stores the manifest as it is, and so fails where a change of it would.
    pub async fn check_writable(self: &Arc<Self>) -> io::Result<()> {
        self.write(|log, _| log.manifest().store(&log.dir)).await
    }

    /// Empties the log, and starts it again after the base of `manifest`. Must not run beside an append.
    pub async fn reset(self: &Arc<Self>, manifest: Manifest) -> io::Result<()> {
        self.write(move |log, files| {
            files.clear()?;
            manifest.store(&log.dir)?;
            let first = manifest.first();
            *log.index.lock() = Index::new(manifest);
            log.progress.send_replace(Progress { durable: first, committed: first, ..Progress::default() });
            log.fault.send_replace(None);
            Ok(())
        })
        .await
    }

    fn advance(&self, manifest: Manifest) -> io::Result<()> {
        manifest.store(&self.dir)?;
        self.index.lock().advance(manifest);
        Ok(())
    }

    /// On a worker, writes the waiting appends and then makes `change`.
    fn write<C, T>(self: &Arc<Self>, change: C) -> impl Future<Output = io::Result<T>> + use<C, T>
    where
        C: FnOnce(&Self, &mut Segments) -> io::Result<T> + Send + 'static,
        T: Send + 'static,
    {
        let log = self.clone();
        self.workers.run(move || {
            let mut guard = log.files.lock();
            let Some(files) = guard.as_mut() else {
                let closed = || io::Error::other("the log is closed");
                let waiting = std::mem::take(&mut *log.waiting.lock());
                waiting.into_iter().for_each(|callback| callback(Err(closed())));
                return Err(closed());
            };
            let result = log.write_waiting(files).and_then(|()| change(&log, files));
            log.progress.send_if_modified(|progress| {
                *progress = progress.with_files(files);
                false
            });
            if let Err(error) = &result {
                guard.take();
                log.break_on(error);
            }
            result
        })
    }

    fn write_waiting(&self, files: &mut Segments) -> io::Result<()> {
        let start = self.progress().durable;
        let (entries, callbacks): (Vec<_>, _) = {
            let index = self.index.lock();
            let entries = (start..).map_while(|at| index.slot(at)).map(|slot| slot.entry.clone());
            (entries.collect(), std::mem::take(&mut *self.waiting.lock()))
        };
        let result = files.append(&entries).map(|places| {
            let mut index = self.index.lock();
            assert_eq!(places.len(), entries.len(), "each entry that is written has a place");
            assert_eq!(self.progress().durable, start, "only the holder of the files moves the durable end");
            for (at, place) in (start..).zip(places) {
                index.slot_mut(at).expect("only the holder of the files removes entries").place = Some(place);
            }
            // A read replica's readers are the few that it feeds, which are seldom a second behind.
            let share = if index.manifest.contents == Contents::SharedOnly { 4 } else { 1 };
            index.evict(self.sizes.cache_bytes / share);
            drop(index);
            self.progress.send_modify(|progress| progress.durable = start + entries.len() as u64);
        });
        // The fault goes first, so that whoever hears of the failure can find its cause.
        let result = result.inspect_err(|error| self.break_on(error));
        callbacks.into_iter().for_each(|callback| callback(result.as_ref().copied().map_err(copy_of)));
        result
    }

    fn break_on(&self, error: &io::Error) {
        self.fault.send_replace(Some(Fault::Broken(format!("cannot write the log: {error}"))));
    }
}
