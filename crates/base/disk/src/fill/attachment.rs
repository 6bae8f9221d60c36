//! Which directories are being filled.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::RwLock;

use super::Fill;
use crate::Result;

#[derive(Default)]
pub(crate) struct Fills {
    by_path: RwLock<BTreeMap<PathBuf, Arc<Fill>>>,
    /// Spares the lock while there are none.
    has_any: AtomicBool,
}

impl Fills {
    pub fn at(&self, path: &Path) -> Option<Arc<Fill>> {
        self.has_any.load(SeqCst).then(|| self.by_path.read().get(path).cloned())?
    }

    pub(super) fn attach(&self, path: &Path, fill: Arc<Fill>) {
        let mut by_path = self.by_path.write();
        by_path.insert(path.to_owned(), fill);
        self.has_any.store(true, SeqCst);
    }

    pub(super) fn remove(&self, path: &Path) {
        let mut by_path = self.by_path.write();
        by_path.remove(path);
        self.has_any.store(!by_path.is_empty(), SeqCst);
    }

    /// The fill no longer touches the directory once this returns.
    pub fn detach(&self, path: &Path) -> Option<Arc<Fill>> {
        let fill = self.at(path)?;
        *fill.dir.lock() = None;
        fill.named.lock().clear();
        self.remove(path);
        Some(fill)
    }

    /// Renames a file or a directory, and takes any fill along.
    pub fn follow(&self, from: &Path, to: &Path, rename: impl FnOnce() -> Result<()>) -> Result<()> {
        let Some(fill) = self.at(from) else { return rename() };
        let mut place = fill.dir.lock();
        rename()?;
        if let Some(dir) = &mut *place {
            *dir = dir.bare(to);
            self.attach(to, fill.clone());
            self.remove(from);
        }
        Ok(())
    }
}
