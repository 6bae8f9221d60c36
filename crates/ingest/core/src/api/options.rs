//! How ingest paces itself.

use std::num::NonZero;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Options {
    /// How many chunks of rows are evaluated at once.
    pub workers: usize,
    /// How much may be in entries that the log has not yet applied.
    pub in_flight_bytes: usize,
    /// The most that the log takes in one entry.
    pub largest_entry_bytes: usize,
    /// Descriptions of tables that change together are spread over several entries if they pass this.
    pub table_bytes_per_entry: usize,
    /// With several sources, a commit enters the log only once all of it is in hand, or this much.
    pub gathered_bytes: usize,
    /// How many connections a copy reads on.
    pub copy_connections: usize,
    pub copy_memory: CopyMemory,
    pub deferral: DeferralOptions,
    /// For the lookups that a dry run's sample reaches.
    pub dry_run_bytes: usize,
    /// The least time between checkpoints. At 25,000 changes a second, 5 ms gathers 125 into one entry.
    pub checkpoint_interval: Duration,
    /// The same, while entries are large.
    pub busy_checkpoint_interval: Duration,
    /// How often the source's catalog is read while no commit arrives to prompt that.
    pub catalog_interval: Duration,
    /// How often a marker is sent through the source, to measure staleness from end to end.
    pub heartbeat_interval: Duration,
    /// How many client ids of one user have their write checkpoints kept.
    pub clients_per_user: u32,
    /// How often a new era is opened.
    pub era_length: Duration,
    /// How many op ids a term first reserves. That many can be published while the source's record is locked.
    pub first_reservation: u64,
    /// How long a replaced config's buckets are kept up, for a rollback.
    pub standby_time: Duration,
    /// If there is an archive: the most WAL that the source keeps for what is [not yet in it](crate::Log::unarchived).
    pub archive_wal_bytes: Option<u64>,
    /// Only tests turn this off: to read the parameters in buckets' names, or to store a config as release 0.4.0 did.
    pub seals_names: bool,
    /// Only tests turn this off, to keep records in the order of their hashes as release 0.4.1 did.
    pub keeps_key_order: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct CopyMemory {
    /// The most that a first copy spends on knowing which rows have come. It wants 2 bytes a row.
    pub filter_bytes: usize,
    /// If a table's records take more of the row index than this, a copy spools its rows, and compares them in key order.
    /// A larger row index also has its tables of release 0.4.1 migrated to key order.
    pub records_bytes: u64,
    /// How many of a table's keys are sorted in memory, before they go to a scratch file.
    pub seen_keys: usize,
}

/// When a bulk change is applied behind the stream.
#[derive(Clone, Copy, Debug)]
pub struct DeferralOptions {
    /// One transaction's changes to a table are in bulk if a chunk of the stream has this many.
    pub bulk_changes: usize,
    /// Reading a record takes about 2 µs from memory, 10 from a local disk, and 330 from a default cloud volume.
    pub slow_lookup: Duration,
    /// Bulk changes may keep the stream waiting for slow lookups for this long at once.
    pub patience: Duration,
}

impl DeferralOptions {
    /// For tests: every transaction with this many changes to a table is deferred, however quick the disk.
    pub fn always_from(bulk_changes: usize) -> Self {
        Self { bulk_changes, slow_lookup: Duration::ZERO, patience: Duration::ZERO }
    }
}

/// A chunk of rows, and the most that rules may make of it.
const WORKER_BYTES: usize = 10 << 20;

impl Options {
    /// The defaults, less whatever would not fit in this much memory. Workers get half of it, and entries in flight an
    /// eighth, since they are also held compressed, in the overlay and by the log.
    pub fn within(memory_bytes: usize) -> Self {
        let usual = Self::default();
        let workers = usual.workers.min(memory_bytes / 2 / WORKER_BYTES).max(1);
        Self {
            workers,
            in_flight_bytes: usual.in_flight_bytes.min(memory_bytes / 8),
            copy_connections: usual.copy_connections.min(workers.div_ceil(2)),
            copy_memory: CopyMemory {
                filter_bytes: memory_bytes / 2,
                seen_keys: usual
                    .copy_memory
                    .seen_keys
                    .min(memory_bytes / 4 / size_of::<bucketsync_row_index::Key>()),
                ..usual.copy_memory
            },
            dry_run_bytes: memory_bytes,
            ..usual
        }
    }
}

impl Default for Options {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            workers: cores.clamp(2, 16),
            // Enough to keep a log with a 50 ms round trip busy, and little enough that a small transaction behind a copy
            // waits tens of milliseconds at most.
            in_flight_bytes: 8 << 20,
            largest_entry_bytes: 64 << 20,
            table_bytes_per_entry: 32 << 20,
            gathered_bytes: 8 << 20,
            copy_connections: (cores / 2).clamp(1, 4),
            // 36 MB of keys. A billion rows make 640 files.
            copy_memory: CopyMemory { filter_bytes: 128 << 20, records_bytes: u64::MAX, seen_keys: 3 << 19 },
            deferral: DeferralOptions {
                bulk_changes: 100,
                slow_lookup: Duration::from_micros(50),
                patience: Duration::from_millis(300),
            },
            dry_run_bytes: 256 << 20,
            checkpoint_interval: Duration::from_millis(5),
            busy_checkpoint_interval: Duration::from_millis(20),
            catalog_interval: Duration::from_secs(1),
            heartbeat_interval: Duration::from_secs(1),
            clients_per_user: 50_000,
            era_length: Duration::from_secs(3600),
            first_reservation: 1 << 20,
            standby_time: Duration::from_secs(3600),
            archive_wal_bytes: None,
            seals_names: true,
            keeps_key_order: true,
        }
    }
}
