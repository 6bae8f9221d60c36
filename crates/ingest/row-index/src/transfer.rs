//! Copies the whole index to a peer, as files.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bucketsync_disk::{FileSet, Pinned, Staging};
use bucketsync_model::codec::Malformed;
use itertools::Itertools;

use crate::layers::{blocks_of, keys_in};
use crate::manifest::Manifest;
use crate::merge::Merged;
use crate::run::Run;
use crate::{IndexError, Key, RowIndex};

impl From<IndexError> for io::Error {
    fn from(error: IndexError) -> Self {
        Self::new(if error.is_damage() { ErrorKind::InvalidData } else { ErrorKind::Other }, error)
    }
}

impl RowIndex {
    /// The staged export's log index, and its runs.
    fn open_staged(&self) -> Result<(u64, Vec<Arc<Run>>), IndexError> {
        let staged = self.staging().dir()?;
        let manifest = Manifest::read(&staged)?.ok_or(Malformed("a missing manifest"))?;
        let runs = manifest.runs.iter().map(|&run| Run::open(&staged, run).map(Arc::new)).try_collect()?;
        Ok((manifest.index, runs))
    }
}

impl FileSet for RowIndex {
    fn export(&self) -> io::Result<(u64, Vec<Pinned>)> {
        self.flush()?;
        Ok(self.tree.pin().map_err(|error| if error.is_damage() { self.tree.fail(error) } else { error })?)
    }

    fn staging(&self) -> Staging {
        Staging::within(&self.tree.dir)
    }

    fn scrub_staged(&self) -> io::Result<()> {
        let mut entries = Merged::new(blocks_of(&self.open_staged()?.1, &Key::ALL));
        while entries.next()?.is_some() {}
        Ok(())
    }

    /// Every block is checked on the way.
    fn import(&self) -> io::Result<u64> {
        let _spiller = self.await_spill()?;
        let (index, runs) = self.open_staged()?;
        let mut entries = Merged::new(blocks_of(&runs, &Key::ALL));
        self.tree.replace(index, keys_in(&runs), |run| {
            while let Some((key, value)) = entries.next()? {
                run.put(key, value)?;
            }
            Ok(())
        })?;
        Ok(self.staging().discard().map(|()| index)?)
    }

    fn scrub(&self) -> io::Result<()> {
        Ok(Self::scrub(self)?)
    }
}
