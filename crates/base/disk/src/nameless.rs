//! Scratch files with no names, which go with their owner or the process. No listing shows them to an erasure, so it closes them here.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};

/// Those of one directory. Clones share them.
#[derive(Clone, Debug)]
pub struct NamelessFiles {
    directory: Arc<Path>,
    files: Arc<Mutex<Vec<Weak<RwLock<State>>>>>,
}

pub struct NamelessFile {
    directory: Arc<Path>,
    state: Arc<RwLock<State>>,
}

enum State {
    Unwritten,
    Open(File),
    Erased,
}

impl NamelessFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory: directory.into(), files: Arc::default() }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The disk is not touched until its first write.
    pub fn create(&self) -> NamelessFile {
        let (state, mut files) = (Arc::new(RwLock::new(State::Unwritten)), self.files.lock());
        files.retain(|file| file.strong_count() > 0);
        files.push(Arc::downgrade(&state));
        NamelessFile { directory: self.directory.clone(), state }
    }

    /// Deletes all that have been created so far. Their later reads and writes fail.
    pub fn erase(&self) {
        let files = self.files.lock().clone();
        files.iter().filter_map(Weak::upgrade).for_each(|state| *state.write() = State::Erased);
    }
}

impl NamelessFile {
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state.write();
        if let State::Unwritten = *state {
            *state = State::Open(tempfile::tempfile_in(&self.directory)?);
        }
        state.file()?.write_all_at(bytes, offset)
    }

    pub fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.state.read().file()?.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    pub fn truncate(&self, size: u64) -> io::Result<()> {
        self.state.read().file()?.set_len(size)
    }

    pub fn is_erased(&self) -> bool {
        matches!(*self.state.read(), State::Erased)
    }
}

impl State {
    fn file(&self) -> io::Result<&File> {
        match self {
            Self::Unwritten => Err(io::ErrorKind::UnexpectedEof.into()),
            Self::Open(file) => Ok(file),
            Self::Erased => Err(io::Error::other("its file was erased")),
        }
    }
}
