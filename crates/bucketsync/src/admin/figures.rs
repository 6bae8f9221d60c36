//! Every number that a node reports about itself, declared once: its name in JSON and in Prometheus, its
//! help text, and where it comes from.

use bucketsync_ingest::ProblemKind;
use bucketsync_server::Resource;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize};

use crate::node::Node;

#[derive(Clone, Copy)]
pub enum Kind {
    Gauge,
    Counter,
}

/// A figure's value in Prometheus, which leaves out one that is not known.
trait Value {
    fn number(&self) -> Option<f64>;
}

impl Value for u64 {
    fn number(&self) -> Option<f64> {
        Some(*self as f64)
    }
}

impl Value for bool {
    fn number(&self) -> Option<f64> {
        Some(u8::from(*self).into())
    }
}

impl Value for f64 {
    fn number(&self) -> Option<f64> {
        Some(*self)
    }
}

impl<T: Value> Value for Option<T> {
    fn number(&self) -> Option<f64> {
        self.as_ref()?.number()
    }
}

macro_rules! figures {
    (
        |$node:ident| { $(let $part:ident = $reading:expr;)* }
        $(#[doc = $help:literal] $kind:ident $name:ident: $type:ty = $value:expr;)*
    ) => {
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        #[serde(default)]
        pub struct Figures {
            $(#[doc = $help] pub $name: $type,)*
        }

        impl Figures {
            pub fn of($node: &Node) -> Self {
                $(let $part = $reading;)*
                Self { $($name: $value,)* }
            }

            /// Each figure's name, help text, kind and value.
            pub fn list(&self) -> Vec<(&'static str, &'static str, Kind, Option<f64>)> {
                vec![$((stringify!($name), $help.trim_start(), Kind::$kind, self.$name.number()),)*]
            }
        }
    };
}

fn cpu_seconds() -> Option<f64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF).ok()?;
    Some((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}

figures! {
    |node| {
        let machine = &node.machine;
        let store = machine.store.stats();
        let hub = node.hub.stats();
        let server = node.server.stats();
        let cluster = node.cluster.status();
        let ingest = node.ingest.local().map(|ingest| ingest.status());
        let source = ingest.as_ref();
        let counters = source.map(|source| source.counters).unwrap_or_default();
        let staleness = node.freshness.least_staleness(machine.store.published());
    }
    /// 1 while this node would serve a tablet.
    Gauge ready: bool = node.readiness.borrow().is_ok() && !node.draining.is_cancelled();
    /// 1 once this node has been told to drain.
    Gauge draining: bool = node.draining.is_cancelled();
    /// This node has all that the source had committed this long ago.
    Gauge staleness_seconds: Option<f64> = staleness.map(|age| age.as_secs_f64());
    /// For how much longer this node will serve without a majority. Absent unless it is doing so.
    Gauge serve_stale_left_seconds: Option<f64> = node.stale_time_left().map(|left| left.as_secs_f64());
    /// The version of the sync config that this node serves by.
    Gauge config_version: u64 = machine.store.catalog().map_or(0, |catalog| catalog.version);
    /// Time since the process started.
    Gauge uptime_seconds: u64 = node.started.elapsed().as_secs();
    /// User and system CPU time.
    Counter process_cpu_seconds: Option<f64> = cpu_seconds();
    /// Resident memory.
    Gauge process_resident_memory_bytes: Option<u64> = memory_stats::memory_stats().map(|m| m.physical_mem as u64);

    /// 1 while this node leads.
    Gauge leader: bool = source.is_some();
    /// The term of the cluster's leadership.
    Gauge term: u64 = cluster.term;
    /// The index of the last log entry applied here.
    Gauge applied_index: u64 = cluster.applied;
    /// Bucket ops applied here.
    Counter applied_ops: u64 = store.ops_applied;
    /// Checkpoints published here.
    Counter applied_checkpoints: u64 = store.checkpoints;
    /// Whole copies taken from peers.
    Counter peer_copies: u64 = cluster.snapshots_received;
    /// Bytes that this node has yet to fetch of the copy that it serves from.
    Gauge fill_remaining_bytes: u64 = cluster.fill.as_ref().map_or(0, |it| it.total_bytes - it.filled_bytes);
    /// 1 while that copy is not moving.
    Gauge fill_stalled: bool = cluster.fill.as_ref().is_some_and(|it| it.stalled_by.is_some());

    /// 1 while the leader cannot publish what the source commits.
    Gauge source_stopped: Option<bool> = source.map(|source| source.stopped_because.is_some());
    /// Reasons for which the source may not be this cluster's to read.
    Gauge source_identity_problems: Option<u64> = source.map(|source| source.count(ProblemKind::SourceIdentity));
    /// Reasons for which definitions are held or tenants cannot finish a move, so that their tablets get no checkpoint.
    Gauge source_held_definitions: Option<u64> = source.map(|source| source.count(ProblemKind::HeldDefinition) + source.count(ProblemKind::MovingTenant));
    /// Tables and columns that queries read, and that are missing, renamed or not wholly published.
    Gauge source_missing_tables: Option<u64> = source.map(|source| source.count(ProblemKind::MissingTable));
    /// Rows that are missing from buckets now, for their size or because a query fails on them.
    Gauge source_left_out_rows: Option<u64> = source.map(|source| source.count(ProblemKind::LeftOutRow));
    /// Row changes read from the source in this term.
    Counter source_changes: u64 = counters.changes;
    /// Transactions read from the source in this term.
    Counter source_transactions: u64 = counters.transactions;
    /// Rows copied from snapshots of the source in this term.
    Counter source_copied_rows: u64 = counters.rows_copied;
    /// Times that a row was left out in this term.
    Counter source_poison_rows: u64 = counters.poison_rows;
    /// Times that the leader had to connect to the source again.
    Counter source_reconnects: u64 = counters.reconnects;
    /// The last heartbeat's time from a source commit to a published checkpoint.
    Gauge source_latency_seconds: Option<f64> = source.and_then(|s| s.heartbeat_latency_ms).map(|ms| ms / 1e3);
    /// WAL that the source has written and the log does not hold yet.
    Gauge source_lag_bytes: Option<u64> = source.and_then(|source| source.lag_bytes);
    /// WAL that the source keeps for our slot.
    Gauge source_retained_wal_bytes: Option<u64> = source.and_then(|source| source.retained_wal_bytes);
    /// WAL that the source can still write before it gives up our slot.
    Gauge source_safe_wal_bytes: Option<u64> = source.and_then(|source| source.safe_wal_bytes);
    /// How long ago the archive last held every change. Only the leader knows.
    Gauge archive_lag_seconds: Option<f64> = node.cluster.archive_status().filter(|archive| archive.is_lag_known).map(|archive| archive.lag.as_secs_f64());
    /// Bytes that the leader has written to the archive.
    Counter archive_uploaded_bytes: Option<u64> = node.cluster.archive_status().map(|archive| archive.uploaded_bytes);

    /// JWKS URLs from which this node has no key, so that it refuses their tokens.
    Gauge jwks_without_keys: u64 = node.server.key_health().problems.len() as u64;

    /// Open sync streams.
    Gauge tablets: u64 = server.open_streams as u64;
    /// The most sync streams that this node takes.
    Gauge tablets_limit: u64 = server.max_streams as u64;
    /// Tablets that are waiting for a handshake, a session or a catch-up thread.
    Gauge tablets_waiting: u64 = server.tablets_waiting as u64;
    /// How long a new tablet would wait for its session.
    Gauge tablet_wait_seconds: f64 = server.wait_seconds;
    /// 1 while this node is past its capacity for lack of CPU.
    Gauge overloaded_cpu: bool = server.short_of == Some(Resource::Cpu);
    /// 1 while it is past its capacity because downloads wait for the disk.
    Gauge overloaded_disk: bool = server.short_of == Some(Resource::Disk);
    /// 1 while it is past its capacity because downloads fill its link.
    Gauge overloaded_link: bool = server.short_of == Some(Resource::Link);
    /// 1 while it has memory for few more tablets.
    Gauge overloaded_memory: bool = server.short_of == Some(Resource::Memory);
    /// 1 while it may open few more connections.
    Gauge overloaded_connections: bool = server.short_of == Some(Resource::Connections);
    /// The longest that a live update waits for its turn.
    Gauge live_wait_seconds: f64 = server.live_wait_seconds;
    /// The least time between two live updates of one tablet.
    Gauge live_gap_seconds: f64 = server.live_gap_seconds;
    /// The bytes a second that downloads are held to, since they filled the link.
    Gauge download_limit_bytes: Option<f64> = server.download_limit_bytes_per_second;
    /// How long packets queue on the way to this node's peers.
    Gauge link_delay_seconds: Option<f64> = node.cluster.queue_delay().map(|delay| delay.as_secs_f64());
    /// Sync streams that were opened.
    Counter streams_started: u64 = server.streams_started;
    /// Bytes sent to tablets, after compression.
    Counter sent_bytes: u64 = server.bytes_sent;
    /// Bytes that are waiting for room in a socket.
    Gauge unsent_bytes: u64 = server.bytes_unsent as u64;
    /// Memory that requests and open streams take.
    Gauge session_bytes: u64 = server.session_bytes as u64;
    /// The part of the memory budget that they may take.
    Gauge session_bytes_limit: u64 = server.max_session_bytes as u64;
    /// Complete checkpoints sent to tablets.
    Counter sent_checkpoints: u64 = server.checkpoints_completed;
    /// Write checkpoints that tablets asked for.
    Counter write_checkpoints: u64 = server.write_checkpoints;
    /// Snapshots that were sent whole.
    Counter sent_snapshots: u64 = server.snapshots;
    /// Buckets that a returning tablet had to clear and download again.
    Counter tablet_resets: u64 = hub.resets;
    /// Unfinished downloads of a bucket that had to start over.
    Counter restarted_downloads: u64 = hub.restarted_downloads;
    /// Ops sent to tablets.
    Counter sent_ops: u64 = hub.ops_sent;
    /// Lines that were sent from the page cache.
    Counter page_cache_hits: u64 = hub.cache_hits;
    /// Lines that had to be encoded for the page cache.
    Counter page_cache_misses: u64 = hub.cache_misses;

    /// Buckets, lookups and emptied ones included. The newest count once compaction has merged them.
    Gauge buckets: u64 = store.buckets;
    /// Rows in buckets now.
    Gauge live_rows: u64 = store.live_rows;
    /// The size of those rows, uncompressed.
    Gauge live_bytes: u64 = store.live_bytes;
    /// The bucket store on disk.
    Gauge store_bytes: u64 = store.disk_bytes;
    /// The part of that which is history, kept for tablets that are offline.
    Gauge store_history_bytes: u64 = store.history_bytes;
    /// The memory that the bucket store takes for its newest ops, its block cache and its indexes.
    Gauge store_memory_bytes: u64 = store.memory_bytes;
    /// The sorted files that make up the bucket store.
    Gauge store_runs: u64 = store.runs;
    /// Reads of the bucket store's files for tablets, whether or not the kernel had them cached.
    Counter store_reads: u64 = store.reads;
    /// The bytes of those reads.
    Counter store_read_bytes: u64 = store.bytes_read;
    /// Bytes that flushes and compaction wrote.
    Counter store_written_bytes: u64 = store.bytes_written;
    /// The row index on disk.
    Gauge index_bytes: u64 = machine.index.disk_bytes();
    /// The replicated log on disk.
    Gauge log_bytes: u64 = cluster.log_bytes;

    /// 1 while an operator has paused compaction.
    Gauge compaction_paused: bool = store.compaction_paused;
    /// Runs that are waiting to be merged.
    Gauge compaction_queue: u64 = store.compaction_queue;
    /// Superseded ops whose rows were dropped.
    Counter compaction_stripped_ops: u64 = store.ops_stripped;
    /// Dead ops that were forgotten.
    Counter compaction_folded_ops: u64 = store.ops_folded;
    /// Rewrites of a bucket that were finished.
    Counter compaction_rewrites: u64 = store.buckets_compacted;
    /// Bytes by which rewrites shrank the store.
    Counter compaction_reclaimed_bytes: u64 = store.bytes_reclaimed;
    /// How many of these hold: flushes fail, merges fail, the disk is nearly full.
    Gauge store_problems: u64 = node.machine.store.troubles().len() as u64;
    /// Rewrites that failed their own proof, and so replaced nothing.
    Counter compaction_failed_proofs: u64 = store.proofs_failed;
}

impl Figures {
    /// What the node is short of, if it is past its capacity.
    pub fn short_of(&self) -> Option<&'static str> {
        let resources = [
            (self.overloaded_cpu, "CPU"),
            (self.overloaded_disk, "disk reads"),
            (self.overloaded_link, "network bandwidth"),
            (self.overloaded_memory, "memory"),
            (self.overloaded_connections, "connections"),
        ];
        resources.into_iter().find_map(|(is_short, name)| is_short.then_some(name))
    }
}
