use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug)]
pub struct Options {
    /// A flush starts once this much is unflushed, and applying waits at twice as much. Part of the last memtable flushed
    /// stays in memory too. At 25,000 changes of 400 bytes a second, 48 MB is three seconds.
    pub flush_bytes: usize,
    /// The longest that anything stays unflushed, and so about the most log that a restart replays. A memtable that is half
    /// full waits only two fifths of this, so that it takes all of `flush_bytes` only under a load where that saves much work.
    pub flush_interval: Duration,
    /// How many threads write a memtable that has filled up, as in a first copy. With one, files are numbered the same each time.
    pub flush_threads: usize,
    /// The leader packs the rows of a log entry of this size. Each such entry carries up to a few kilobytes of its dictionary.
    pub pack_from_bytes: usize,
    /// A merge writes files of about this size, one at a step. A merge of under an eighth of it waits for no larger one.
    pub segment_bytes: u64,
    /// Row bytes in a full page.
    pub page_bytes: usize,
    /// Row bytes after which a data line ends at the next page boundary.
    pub line_bytes: usize,
    /// An era is folded no sooner than this after the next one opened, so that downloads that were cut
    /// off can resume.
    pub fold_after: Duration,
    /// History older than this is folded even where it is small.
    pub keep_history: Duration,
    /// How often all garbage is purged from the disk, however little there is.
    pub sweep_interval: Duration,
    /// For the blocks that were read lately, and what is superseded in large buckets.
    pub cache_bytes: u64,
    /// For the heads of all buckets, on a node whose tablets' buckets cannot be grouped. Each record takes 56 bytes.
    pub head_bytes: u64,
    /// For the runs' indexes and filters, and the table of groups. What does not fit is read from the page cache.
    pub index_bytes: u64,
    /// The first read of a file. It holds the outline of the largest segment, and all the pages of a small one.
    pub tail_bytes: u64,
    /// A smaller store is read whole in a second, so its buckets are not grouped.
    pub group_from_bytes: u64,
    /// Makes a new store's layout repeatable, for tests. Otherwise it is random.
    pub seed: Option<u64>,
    #[cfg(feature = "sabotage")]
    pub without: Option<Safeguard>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            flush_bytes: 48 << 20,
            flush_interval: Duration::from_secs(5),
            flush_threads: 1,
            pack_from_bytes: 32 << 10,
            segment_bytes: 256 << 20,
            page_bytes: 2 * crate::LINE_BYTES,
            line_bytes: crate::LINE_BYTES,
            fold_after: HOUR,
            keep_history: 30 * 24 * HOUR,
            sweep_interval: 24 * HOUR,
            cache_bytes: 32 << 20,
            head_bytes: 256 << 20,
            index_bytes: 256 << 20,
            tail_bytes: 16 << 10,
            group_from_bytes: 32 << 20,
            seed: None,
            #[cfg(feature = "sabotage")]
            without: None,
        }
    }
}

/// The rules that keep compaction invisible. `docs/compaction.md` argues why each is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Compaction keeps the rows of the checkpoint of every reader that advances.
    Pins,
    /// A reader gives up a checkpoint that compaction has passed. Taking it out takes out `Pins` too.
    Retarget,
    /// A tablet resumes only where the bucket's checksum is known.
    KnownSum,
    /// A tablet resumes only if no REMOVE that it needs was forgotten.
    KnownRemoves,
    /// A line's last id says which REMOVEs the tablet can do without.
    Tags,
    /// Ops after the horizon are no grounds for a rewrite. Without it, the proof refuses the rewrite.
    FixedHorizon,
    /// A rewrite proves itself. Taking it out takes out `FixedHorizon` too.
    Proof,
    /// A flush records the log index of the ops that it wrote, whatever has been applied since.
    FrozenIndex,
}

impl Options {
    #[cfg(feature = "sabotage")]
    pub(crate) fn keeps(&self, safeguard: Safeguard) -> bool {
        use Safeguard::{FixedHorizon, Pins, Proof, Retarget};
        let is_implied =
            matches!((self.without, safeguard), (Some(Retarget), Pins) | (Some(Proof), FixedHorizon));
        self.without != Some(safeguard) && !is_implied
    }

    #[cfg(not(feature = "sabotage"))]
    pub(crate) const fn keeps(&self, _: Safeguard) -> bool {
        true
    }
}
