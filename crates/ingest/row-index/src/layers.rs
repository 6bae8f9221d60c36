//! The index as readers see it: a buffer that takes changes, perhaps one that is being written out, and runs.
//! The newest layer that has a key decides.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::block::Entries;
use super::buffer::Buffer;
use super::cache::Allowance;
use super::hot::HotRecords;
use super::merge::{Block, Blocks, Merged};
use super::read_ahead::ReadAhead;
use super::run::{Run, segments_of, total_of};
use crate::Key;
use crate::options::Options;

pub struct Layers {
    /// The last log entry in them.
    pub applied: u64,
    pub active: Buffer,
    pub frozen: Option<Arc<Buffer>>,
    /// The frozen buffer once it is a run, until the next is frozen. It spares lookups a read, and the next buffer new pages.
    pub spilled: Option<Arc<Buffer>>,
    /// Some of the runs' records, if the runs are too large to be cached whole.
    pub hot: Option<Arc<HotRecords>>,
    pub ahead: Option<Arc<ReadAhead>>,
    /// Newest first.
    pub runs: Arc<[Run]>,
}

impl Layers {
    pub fn of_runs(applied: u64, runs: Arc<[Run]>, options: &Options, allowance: &Arc<Allowance>) -> Self {
        let mut layers = Self {
            applied,
            active: Buffer::default(),
            frozen: None,
            spilled: None,
            hot: None,
            ahead: None,
            runs,
        };
        layers.choose_cache(options, allowance);
        layers
    }

    /// Gives the cache's memory to whole runs or to single records. The runs swell by half between merges, which must not
    /// change the choice each time.
    pub fn choose_cache(&mut self, options: &Options, allowance: &Arc<Allowance>) {
        let (bytes, room) = (self.disk_bytes(), options.cache_bytes as u64);
        if room == 0 || bytes <= room {
            self.hot = None;
        } else if self.hot.is_none() && bytes / 3 * 2 > room {
            segments_of(&self.runs).for_each(|segment| segment.drop_cache());
            self.hot = Some(HotRecords::new(options.cache_bytes, &self.runs, allowance.clone()).into());
        }
        allowance
            .size_for(total_of(&self.runs).keys, if self.hot.is_some() { 0 } else { options.cache_bytes });
    }

    pub fn disk_bytes(&self) -> u64 {
        let total = total_of(&self.runs);
        total.file_bytes + total.outline_bytes
    }

    /// Those that no run holds.
    pub fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        std::iter::once(&self.active).chain(self.frozen.as_deref())
    }

    /// The buffers that can answer a lookup, newest first.
    pub fn in_memory(&self) -> impl Iterator<Item = &Buffer> {
        self.buffers().chain(self.spilled.as_deref())
    }

    /// Later changes do not affect the result. It may also yield keys near the range, whose values mean nothing.
    pub fn snapshot(&self, keys: &RangeInclusive<Key>) -> Merged {
        let buffers = self.buffers().map(|buffer| {
            Box::new([Entries::new(buffer.to_block(keys)).map(Block::Read).map_err(Into::into)].into_iter())
                as Blocks
        });
        Merged::new(buffers.chain(self.runs.iter().map(|run| run.blocks(keys, self.runs.len()))))
    }
}
