//! Files that can be read before they have arrived.
//!
//! Each is a sparse file of its full length. A read of a part that is missing asks for it, and waits. Whoever drives the
//! fill fetches those [`Gap`]s first, and the others meanwhile. A marker in the directory names the files until all are
//! whole, so that no later process takes a hole, or a byte of an earlier copy, for data.

mod attachment;
mod marker;
mod partial;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(crate) use self::attachment::Fills;
pub(crate) use self::marker::MARKER;
use self::marker::{Marked, Marker};
pub use self::partial::Gap;
use self::partial::{Partial, Supply};
use crate::error::at;
use crate::{Dir, FileHandle, Mode, Result, final_name, is_plain_name};

/// The filling of one directory. It applies to the files that are opened through that [`Dir`], or through another from
/// the same ancestor, and it follows a rename of the directory. Files may be created, replaced and removed meanwhile.
pub struct Fill {
    origin: String,
    supply: Arc<Supply>,
    /// `None` once the directory is gone, or the fill is over. Held while the marker is written.
    dir: Mutex<Option<Dir>>,
    fills: Weak<Fills>,
    named: Mutex<BTreeMap<String, Arc<Partial>>>,
    /// Whether the marker has a name that is no longer one of those.
    is_marker_stale: AtomicBool,
    /// Smallest first. One that has lost its name is filled for as long as it is open.
    files: Vec<Weak<Partial>>,
    total_bytes: u64,
}

impl Fill {
    /// Makes `dir` hold these files, by name and length, and no others. Bytes that they have already are
    /// [held](Gap::held), but not trusted. `origin` is kept for whoever [resumes](Fill::resume).
    pub fn begin(dir: &Dir, origin: &str, files: &[(String, u64)], chunk_bytes: u64) -> Result<Arc<Self>> {
        let lengths: BTreeMap<_, _> = files.iter().map(|(name, len)| (name.as_str(), *len)).collect();
        if lengths.len() < files.len()
            || lengths.keys().any(|it| !is_plain_name(it) || final_name(it) == MARKER)
        {
            return at(dir.path(), Err(io::Error::other("the source listed a file that no node has")));
        }
        dir.keep_only(|name| name == MARKER || lengths.contains_key(name))?;
        let files =
            lengths.iter().map(|(&name, &len)| Marked { name: name.into(), len, filled: 0 }).collect();
        let marker = Marker { origin: origin.into(), chunk_bytes, files };
        marker.write(dir)?;
        Self::attach(dir, marker)
    }

    /// Takes up the fill that an earlier process left, from its last [save](Fill::save). The source must be the same.
    pub fn resume(dir: &Dir) -> Result<Option<Arc<Self>>> {
        dir.keep_only(|_| true)?;
        Marker::read(dir)?.map(|marker| Self::attach(dir, marker)).transpose()
    }

    /// Ends a fill for good. Only the files that it was filling stay, for another to reuse: no open handle reads those.
    pub fn salvage(dir: &Dir) -> Result<()> {
        let files = Marker::read(dir).ok().flatten().map(|marker| marker.files).unwrap_or_default();
        dir.keep_only(|name| name == MARKER || files.iter().any(|file| file.name == name))
    }

    fn attach(dir: &Dir, Marker { origin, chunk_bytes, mut files }: Marker) -> Result<Arc<Self>> {
        files.sort_by_key(|file| file.len);
        let supply = Arc::new(Supply::new(chunk_bytes));
        let open = |file: &Marked| Partial::new(file, dir.open(&file.name, Mode::Write)?, supply.clone());
        let partials = files.iter().map(open).collect::<Result<Vec<_>>>()?;
        dir.sync()?;
        let fill = Arc::new(Self {
            origin,
            supply,
            dir: Some(dir.bare(dir.path())).into(),
            fills: Arc::downgrade(&dir.fills),
            files: partials.iter().map(Arc::downgrade).collect(),
            total_bytes: files.iter().map(|file| file.len).sum(),
            named: Mutex::new(files.into_iter().map(|file| file.name).zip(partials).collect()),
            is_marker_stale: false.into(),
        });
        dir.fills.attach(dir.path(), fill.clone());
        Ok(fill)
    }

    pub fn origin(&self) -> &str {
        &self.origin
    }

    /// Every gap begins at a multiple of this, and ends at one or at the end of its file.
    pub fn chunk_bytes(&self) -> u64 {
        self.supply.chunk_bytes
    }

    /// The bytes that are no longer awaited, and the bytes in all.
    pub fn progress(&self) -> (u64, u64) {
        (self.total_bytes - self.live().map(|file| file.missing_bytes()).sum::<u64>(), self.total_bytes)
    }

    /// `fetch` is called on the reader's thread, once for each gap that is needed. The gap must then be
    /// [put](Gap::put) in place sooner or later, or the fill abandoned.
    pub fn on_demand(&self, fetch: impl Fn(Gap) + Send + Sync + 'static) {
        assert!(self.supply.fetch.set(Box::new(fetch)).is_ok(), "a fill has one driver");
    }

    /// Asks for the last `bytes` of every file at once.
    pub fn demand_tails(&self, bytes: u64) {
        self.live().for_each(|file| file.demand(file.len.saturating_sub(bytes)..file.len));
    }

    /// Returns a function that gives each remaining gap once, cut to about the size that it is passed.
    pub fn gaps(&self) -> impl FnMut(u64) -> Option<Gap> + Send {
        let (mut files, mut offset) = (&self.files[..], 0);
        move |most_bytes| loop {
            if let Some(gap) = files.first()?.upgrade().and_then(|file| file.gap_from(offset, most_bytes)) {
                offset = gap.bytes().end;
                return Some(gap);
            }
            (files, offset) = (&files[1..], 0);
        }
    }

    /// Makes what has arrived at the front of each file count after a restart.
    pub fn save(&self) -> Result<()> {
        let dir = self.dir.lock();
        let Some(dir) = &*dir else { return Ok(()) };
        let named: Vec<_> = self.named.lock().values().cloned().collect();
        let files = named.iter().map(|file| file.mark()).collect::<Result<_>>();
        // After a failed sync, a later one would vouch for bytes that the disk has dropped.
        let files = files.inspect_err(|_| self.abandon())?;
        Marker { origin: self.origin.clone(), chunk_bytes: self.chunk_bytes(), files }.write(dir)?;
        let still_named = self.named.lock();
        self.is_marker_stale.store(still_named.len() < named.len(), SeqCst);
        Ok(())
    }

    /// Once no gap is left, makes the files durable, and the directory an ordinary one.
    pub fn finish(&self) -> Result<()> {
        assert!(self.live().all(|file| file.has(&(0..file.len))), "every gap has been filled");
        let mut place = self.dir.lock();
        let Some(dir) = &*place else { return Ok(()) };
        at(dir.path(), self.supply.check())?;
        self.live().try_for_each(|file| file.mark().map(drop))?;
        dir.remove(MARKER)?;
        dir.sync()?;
        at(dir.path(), self.supply.complete())?;
        self.fills.upgrade().inspect(|fills| fills.remove(dir.path()));
        *place = None;
        self.named.lock().clear();
        Ok(())
    }

    /// Fails every read of the files from now on, those that wait included, so that they can be written over. It does
    /// nothing to a fill that has finished.
    pub fn abandon(&self) {
        self.supply.abandon();
        self.live().for_each(|file| file.wake());
    }

    pub fn is_abandoned(&self) -> bool {
        self.supply.check().is_err()
    }

    /// No write lands once this returns.
    pub(crate) fn abandon_and_wait(&self) {
        self.abandon();
        self.supply.await_writes();
    }

    fn live(&self) -> impl Iterator<Item = Arc<Partial>> {
        self.files.iter().filter_map(Weak::upgrade)
    }

    pub(crate) fn open(&self, name: &str) -> Option<Box<dyn FileHandle>> {
        Some(Box::new(self.named.lock().get(name)?.clone()))
    }

    pub(crate) fn forget(&self, name: &str) {
        let mut named = self.named.lock();
        self.is_marker_stale.fetch_or(named.remove(name).is_some(), SeqCst);
    }

    /// Comes before a name is given to another file, which the marker must not claim.
    pub(crate) fn release_names(&self) -> Result<()> {
        if self.is_marker_stale.load(SeqCst) { self.save() } else { Ok(()) }
    }
}
