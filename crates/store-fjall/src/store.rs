//! Opens the keyspaces and applies the log. Every head is kept in memory too, as in the real store.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use bucketsync_model::codec::{Malformed, Reader, put_varint};
use bucketsync_model::{Batch, Catalog, Change, Checksum, Digest, Op, OpId, Row};
use bytes::Bytes;
use fjall::compaction::Leveled;
use fjall::config::{BlockSizePolicy, CompressionPolicy, FilterPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use foldhash::{HashMap, HashSet};
use parking_lot::{RwLock, RwLockReadGuard};

use crate::follow::Followers;
use crate::timeline::Timeline;
use crate::{BucketKey, Cursor, Error, Head, Options, PastChecksum, Position, Report, SentOp, Stats, Step};

pub(crate) const MARKER: u8 = 0;
pub(crate) const PUT: u8 = 1;
pub(crate) const REMOVE: u8 = 2;

pub(crate) fn op_key(bucket: u32, id: OpId) -> [u8; 12] {
    let bytes = (u128::from(bucket) << 64 | u128::from(id.0)).to_be_bytes();
    bytes[4..].try_into().expect("twelve bytes are left")
}

pub struct Store {
    db: Database,
    pub(crate) ops: Keyspace,
    heads: Keyspace,
    meta: Keyspace,
    state: RwLock<State>,
    pub(crate) followers: Followers,
}

pub(crate) struct State {
    pub timeline: Timeline,
    pub buckets: HashMap<Box<str>, (u32, Head)>,
    /// The keyspaces at the published checkpoint.
    pub view: Arc<fjall::Snapshot>,
    ops_applied: u64,
}

pub struct Snapshot<'a>(pub(crate) RwLockReadGuard<'a, State>);

impl Snapshot<'_> {
    pub fn checkpoint(&self) -> OpId {
        self.0.timeline.published
    }

    pub fn catalog(&self) -> Option<&Arc<Catalog>> {
        self.0.timeline.catalog.as_ref()
    }

    pub fn write_floor(&self) -> bucketsync_model::WriteFloor {
        self.0.timeline.write_floor
    }

    pub fn head(&self, key: &BucketKey) -> Head {
        self.0.buckets.get(key.name()).map(|(_, head)| *head).unwrap_or_default()
    }
}

/// A tuning knob, from the environment.
fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a knob is a number"))
}

impl Store {
    pub fn open(home: impl AsRef<Path>, _: Options) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self::load(&home.as_ref().join("current")).expect("fjall opens")))
    }

    fn load(dir: &Path) -> fjall::Result<Self> {
        let began = Instant::now();
        let db = Database::builder(dir)
            .cache_size(knob("FJALL_CACHE_MB", 8) << 20)
            .max_journaling_size(knob("FJALL_JOURNAL_MB", 128) << 20)
            .manual_journal_persist(true)
            .open()?;
        // Neither is ever read by key, so neither needs filters.
        let scanned = || {
            let mut compression = vec![CompressionType::None; knob("FJALL_PLAIN_LEVELS", 2) as usize];
            compression.push(CompressionType::Lz4);
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .index_block_pinning_policy(PinningPolicy::all(true))
                .index_block_partitioning_policy(PinningPolicy::all(false))
                .data_block_size_policy(BlockSizePolicy::all(knob("FJALL_BLOCK_KB", 4) as u32 * 1024))
                .data_block_compression_policy(CompressionPolicy::new(compression))
                .compaction_strategy(Arc::new(
                    Leveled::default().with_l0_threshold(knob("FJALL_L0", 4) as u8),
                ))
        };
        let (ops, heads) = (db.keyspace("ops", scanned)?, db.keyspace("heads", scanned)?);
        let meta = db.keyspace("meta", KeyspaceCreateOptions::default)?;
        let recovered = began.elapsed();

        let timeline = meta.get("timeline")?.map(|json| serde_json::from_slice(&json).expect("it is JSON"));
        let mut buckets = HashMap::default();
        for (number, pair) in (0..).zip(heads.iter()) {
            let value = pair.value()?;
            let (name, head) = decode_head(&value).expect("a head reads back");
            buckets.insert(name.into(), (number, head));
        }
        if !buckets.is_empty() {
            println!("fjall recovered in {recovered:.2?}; with the heads read, {:.2?}", began.elapsed());
        }
        let view = Arc::new(db.snapshot());
        let state = State { timeline: timeline.unwrap_or_default(), buckets, view, ops_applied: 0 };
        Ok(Self { db, ops, heads, meta, state: state.into(), followers: Followers::default() })
    }

    pub fn apply(&self, index: u64, entry: &Bytes) -> Result<(), Error> {
        self.apply_batch(index, entry).map_err(|reason| Error::BadEntry { index, reason })
    }

    fn apply_batch(&self, index: u64, entry: &Bytes) -> Result<(), Malformed> {
        let batch = Batch::decode(entry)?;
        assert!(batch.publishes, "the benchmarks publish every batch");
        let ops = batch.ops().collect::<Result<Vec<_>, _>>()?;
        let replaced = ops.iter().filter_map(|op| op.change.replaces()).map(|old| old.id);
        let stillborn: HashSet<_> = replaced.filter(|id| *id > batch.after).collect();

        // Readers wait only while the heads move, not while fjall writes.
        let (mut writes, mut value) = (self.db.batch(), Vec::new());
        let mut changed = HashMap::<&str, (u32, Head)>::default();
        let state = self.state.read();
        state.timeline.check(&batch)?;
        let (mut timeline, mut count) = (state.timeline.clone(), state.buckets.len() as u32);
        for op in &ops {
            let (number, head) = changed.entry(op.bucket).or_insert_with(|| {
                state.buckets.get(op.bucket).copied().unwrap_or_else(|| {
                    count += 1;
                    (count - 1, Head::default())
                })
            });
            advance(head, op);
            if let Some(old) = op.change.replaces() {
                let [a, b, c, d] = old.digest.checksum().0.to_le_bytes();
                writes.insert(&self.ops, op_key(*number, old.id), [MARKER, a, b, c, d]);
            }
            if !stillborn.contains(&op.id) {
                encode_op(&mut value, op);
                writes.insert(&self.ops, op_key(*number, op.id), &value[..]);
            }
        }
        drop(state);
        for (name, (number, head)) in &changed {
            encode_head(&mut value, name, head);
            writes.insert(&self.heads, number.to_be_bytes(), &value[..]);
        }
        timeline.advance(index, &batch);
        writes.insert(&self.meta, "timeline", serde_json::to_vec(&timeline).expect("it is plain data"));
        writes.commit().expect("fjall takes the batch");

        let (view, hashes) =
            (self.db.snapshot(), changed.keys().map(|name| crate::hash_name(name)).collect());
        let mut state = self.state.write();
        for (name, bucket) in changed {
            match state.buckets.get_mut(name) {
                Some(known) => *known = bucket,
                None => _ = state.buckets.insert(name.into(), bucket),
            }
        }
        (state.timeline, state.view) = (timeline, view.into());
        state.ops_applied += ops.len() as u64;
        let woken = self.followers.mark(hashes);
        drop(state);
        woken.iter().for_each(|follower| follower.wake());
        Ok(())
    }

    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot(self.state.read())
    }

    pub fn rewinds(&self) -> u64 {
        0
    }

    pub fn applied(&self) -> u64 {
        self.state.read().timeline.applied
    }

    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        self.snapshot().catalog().cloned()
    }

    pub fn head(&self, name: &str) -> Head {
        self.snapshot().head(&BucketKey::new(name))
    }

    pub fn flush(&self) -> Result<(), Error> {
        self.db.persist(PersistMode::SyncAll).expect("fjall syncs");
        Ok(())
    }

    pub fn compact(&self, _fold_all: bool) -> Result<Report, Error> {
        let disk_bytes_before = self.stats().disk_bytes;
        for keyspace in [&self.meta, &self.heads, &self.ops] {
            keyspace.rotate_memtable_and_wait().expect("fjall flushes");
            self.state.write().view = self.db.snapshot().into();
            keyspace.major_compact().expect("fjall compacts");
        }
        Ok(Report { disk_bytes_before, disk_bytes_after: self.stats().disk_bytes, ..Report::default() })
    }

    /// fjall's threads do all the work that there is.
    pub fn compact_step(&self) -> Result<bool, Error> {
        Ok(false)
    }

    pub fn pause_compaction(&self, _: bool) {
        panic!("fjall's compaction cannot be paused");
    }

    pub fn checksum_at(&self, _: &str, _: OpId) -> Result<PastChecksum, Error> {
        panic!("no running checksums are stored");
    }

    pub fn stats(&self) -> Stats {
        let state = self.state.read();
        let total = |count: fn(&Head) -> u64| state.buckets.values().map(|(_, head)| count(head)).sum();
        Stats {
            buckets: state.buckets.len() as u64,
            live_rows: total(|head| head.live_rows.into()),
            live_bytes: total(|head| head.live_bytes),
            disk_bytes: self.db.disk_space().expect("fjall knows its size"),
            ops_applied: state.ops_applied,
            ..Stats::default()
        }
    }

    pub fn live_rows(&self, name: &str, visit: impl FnMut(Row)) -> Result<Option<Head>, Error> {
        let head = self.head(name);
        Ok(self.rows_at(&BucketKey::new(name), head, head.last_op, visit)?.then_some(head))
    }

    pub fn rows_at(
        &self,
        key: &BucketKey,
        head: Head,
        checkpoint: OpId,
        mut visit: impl FnMut(Row),
    ) -> Result<bool, Error> {
        let mut cursor = Cursor::new(Position::EMPTY, head, checkpoint);
        loop {
            match cursor.step(self, key)? {
                Step::Line(line) => line.ops(self, |op| {
                    if let SentOp::Put { row, .. } = op {
                        visit(row);
                    }
                })?,
                Step::Skipped => {}
                Step::Overtaken => return Ok(false),
                Step::Done => return Ok(true),
            }
        }
    }
}

fn advance(head: &mut Head, op: &Op) {
    if let Some(old) = op.change.replaces() {
        head.live_rows -= 1;
        head.live_bytes -= u64::from(old.size);
        head.digest -= old.digest;
    }
    if let Change::Put { .. } = op.change {
        head.live_rows += 1;
        head.live_bytes += op.row.len() as u64;
        head.digest += op.digest;
    }
    head.last_op = op.id;
    head.checksum += op.digest.checksum();
}

fn encode_op(out: &mut Vec<u8>, op: &Op) {
    out.clear();
    out.push(if matches!(op.change, Change::Put { .. }) { PUT } else { REMOVE });
    out.extend_from_slice(&op.digest.checksum().0.to_le_bytes());
    if let Change::Remove { born, .. } = op.change {
        put_varint(out, born.0);
    }
    out.extend_from_slice(op.row);
}

fn encode_head(out: &mut Vec<u8>, name: &str, head: &Head) {
    out.clear();
    for number in
        [head.last_op.0, head.checksum.0.into(), head.live_rows.into(), head.digest.0, head.live_bytes]
    {
        put_varint(out, number);
    }
    out.extend_from_slice(name.as_bytes());
}

fn decode_head(bytes: &[u8]) -> Result<(&str, Head), Malformed> {
    let mut reader = Reader(bytes);
    let head = Head {
        last_op: OpId(reader.varint()?),
        checksum: Checksum(reader.varint32()?),
        live_rows: reader.varint32()?,
        digest: Digest(reader.varint()?),
        live_bytes: reader.varint()?,
    };
    Ok((str::from_utf8(reader.0).map_err(|_| Malformed("a name is not UTF-8"))?, head))
}
