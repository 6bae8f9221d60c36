//! One device's side of the protocol: lines go in, verified rows come out.

use std::collections::HashMap;
use std::sync::Arc;

use bucketsync_model::Branch;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::bucket::{Bucket, Mismatch, Stage, Target};
use crate::line::{Checkpoint, DataLine, Format, Line, Op, OpKind, Text};
use crate::rows::{RowChange, RowId, Rows};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Keeps every row, and checks live rows and digests exactly.
    Full,
    /// Keeps a few numbers a bucket. It checks checksums exactly, and row counts against bounds.
    Light,
}

/// What a line meant to the tablet.
#[derive(Debug)]
pub enum Event<'a> {
    /// A checkpoint or a diff set a new target.
    Checkpoint,
    Data(Data<'a>),
    /// A data line of a bookmark, which has no rows.
    Bookmark,
    /// The buckets of the most urgent priorities are verified.
    Partial(Completion),
    /// Every bucket is verified.
    Complete(Completion),
    TokenExpiresIn(i32),
    /// A kind of line that the protocol lets clients ignore.
    Unknown,
}

/// A data line, after it was stored.
#[derive(Debug)]
pub struct Data<'a> {
    pub bucket: Text<'a>,
    pub ops: Vec<Op<'a>>,
    /// The ops are changes since a verified checkpoint, not part of a download from nothing.
    pub incremental: bool,
}

#[derive(Debug)]
pub struct Completion {
    pub checkpoint: u64,
    pub write_checkpoint: Option<u64>,
    /// Empty in [`Mode::Light`], and while a local write holds back publishing.
    pub changes: Vec<RowChange>,
}

/// Why the connection must be dropped. The tablet is fit to connect again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("protocol error: {0}")]
    Protocol(String),
    /// Every bucket that failed has been deleted, and will be asked for from 0. This names one of them.
    #[error("bucket {bucket} fails checkpoint {checkpoint}: {mismatch}")]
    Mismatch { bucket: String, checkpoint: u64, mismatch: Mismatch },
}

/// Totals since the tablet was made, or since [`Tablet::take_counters`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub lines: u64,
    /// Of all lines, uncompressed.
    pub bytes: u64,
    pub puts: u64,
    pub removes: u64,
    /// Not counting those of bookmarks.
    pub moves: u64,
    pub clears: u64,
    /// Full completions that passed.
    pub checkpoints: u64,
    pub mismatches: u64,
    /// Checkpoints that were older than one seen before.
    pub regressions: u64,
    /// Buckets that had passed a checkpoint, and got a CLEAR or were dropped and listed again at once.
    pub resets: u64,
    /// Unfinished downloads that were thrown away in either way.
    pub restarts: u64,
}

impl Counters {
    pub fn ops(&self) -> u64 {
        self.puts + self.removes + self.moves + self.clears
    }

    fn note_reset(&mut self, bucket: &Bucket) {
        self.resets += u64::from(bucket.stage == Stage::Verified && bucket.position.is_some());
        self.restarts += u64::from(bucket.stage == Stage::Downloading);
    }
}

/// The tablet stores one like any other bucket. It only keeps it out of what it reports.
fn is_bookmark(bucket: &str) -> bool {
    Branch::of_bookmark(bucket).is_some()
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.lines += other.lines;
        self.bytes += other.bytes;
        self.puts += other.puts;
        self.removes += other.removes;
        self.moves += other.moves;
        self.clears += other.clears;
        self.checkpoints += other.checkpoints;
        self.mismatches += other.mismatches;
        self.regressions += other.regressions;
        self.resets += other.resets;
        self.restarts += other.restarts;
    }
}

/// The checkpoint that the open connection is working towards.
#[derive(Clone, Copy, Debug)]
struct Goal {
    checkpoint: u64,
    write_checkpoint: Option<u64>,
}

/// Serializing a tablet saves what a real one keeps on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tablet {
    client_id: String,
    buckets: HashMap<Arc<str>, Bucket>,
    rows: Option<Box<Rows>>,
    newest_seen: u64,
    verified: Option<u64>,
    awaited_write: Option<u64>,
    #[serde(skip)]
    goal: Option<Goal>,
    /// The buckets that the last whole checkpoint dropped, until the next diff or completion.
    #[serde(skip)]
    dropped: HashMap<Arc<str>, Bucket>,
    #[serde(skip)]
    counters: Counters,
}

impl Tablet {
    pub fn new(client_id: impl Into<String>, mode: Mode) -> Self {
        Self {
            client_id: client_id.into(),
            buckets: HashMap::new(),
            rows: (mode == Mode::Full).then(Box::default),
            newest_seen: 0,
            verified: None,
            awaited_write: None,
            goal: None,
            dropped: HashMap::new(),
            counters: Counters::default(),
        }
    }

    /// Forgets the last connection, and returns the JSON body of the next stream request.
    pub fn connect(&mut self) -> Vec<u8> {
        self.connect_with(&Map::new())
    }

    /// As [`Tablet::connect`], with further fields of the request, such as `parameters` or `streams`.
    pub fn connect_with(&mut self, fields: &Map<String, Value>) -> Vec<u8> {
        #[derive(Serialize)]
        struct Position<'a> {
            name: &'a str,
            after: String,
        }
        #[derive(Serialize)]
        struct Request<'a> {
            buckets: Vec<Position<'a>>,
            include_checksum: bool,
            raw_data: bool,
            binary_data: bool,
            live_digest: bool,
            client_id: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            streams: Option<Value>,
            #[serde(flatten)]
            fields: &'a Map<String, Value>,
        }
        self.goal = None;
        let buckets = self.buckets.iter();
        let request = Request {
            buckets: buckets
                .filter_map(|(name, bucket)| Some(Position { name, after: bucket.position?.to_string() }))
                .collect(),
            include_checksum: true,
            raw_data: true,
            binary_data: true,
            // Light tablets do not ask, so that a fleet of them costs a server what stock clients would.
            live_digest: self.rows.is_some(),
            client_id: &self.client_id,
            // As the stock SDKs' core does.
            streams: (!fields.contains_key("streams"))
                .then(|| serde_json::json!({"include_defaults": true, "subscriptions": []})),
            fields,
        };
        serde_json::to_vec(&request).expect("a request has only string keys")
    }

    /// Takes one whole line: a JSON object, with or without its newline, or a BSON document.
    pub fn receive<'a>(&mut self, format: Format, line: &'a [u8]) -> Result<Event<'a>, Fault> {
        self.counters.lines += 1;
        self.counters.bytes += line.len() as u64;
        Ok(match Line::parse(format, line).map_err(Fault::Protocol)? {
            Line::Checkpoint(checkpoint) => {
                self.buckets.values_mut().for_each(|bucket| bucket.target = None);
                self.aim_at(&checkpoint);
                let dropped: HashMap<_, _> = self.buckets.extract_if(|_, it| it.target.is_none()).collect();
                dropped.keys().for_each(|name| self.drop_bucket(name));
                self.dropped = dropped;
                Event::Checkpoint
            }
            Line::Diff(diff) => {
                self.goal()?;
                diff.removed.iter().for_each(|name| self.drop_bucket(name));
                self.aim_at(&diff);
                for bucket in diff.buckets.iter().filter_map(|entry| self.dropped.get(&*entry.bucket)) {
                    self.counters.note_reset(bucket);
                }
                self.dropped.clear();
                Event::Checkpoint
            }
            Line::Data(line) => {
                let data = self.store(line, format);
                if is_bookmark(&data.bucket) { Event::Bookmark } else { Event::Data(data) }
            }
            Line::Complete => Event::Complete(self.complete(None)?),
            Line::PartialComplete { priority } => Event::Partial(self.complete(Some(priority))?),
            Line::TokenExpiresIn(seconds) => Event::TokenExpiresIn(seconds),
            Line::Unknown => Event::Unknown,
        })
    }

    /// Publishes nothing but priority 0 until a verified checkpoint carries this write checkpoint, or a higher one.
    pub fn await_write(&mut self, write_checkpoint: u64) {
        self.awaited_write = Some(write_checkpoint);
    }

    /// The app's tables, in order, with each row's JSON. Empty in [`Mode::Light`].
    pub fn rows(&self) -> impl Iterator<Item = (&RowId, &str)> {
        self.rows.iter().flat_map(|rows| rows.published())
    }

    /// The name and position of each bucket but the bookmark.
    pub fn buckets(&self) -> impl Iterator<Item = (&str, Option<u64>)> {
        self.buckets
            .iter()
            .map(|(name, bucket)| (&**name, bucket.position))
            .filter(|(name, _)| !is_bookmark(name))
    }

    /// The last checkpoint that passed in full.
    pub fn checkpoint(&self) -> Option<u64> {
        self.verified
    }

    /// As a visit to a node of release 0.3 would.
    pub fn drop_bookmarks(&mut self) {
        self.buckets.retain(|name, _| !is_bookmark(name));
    }

    pub fn set_client_id(&mut self, client_id: String) {
        self.client_id = client_id;
    }

    pub fn client_id(&self) -> &str {
        &self.client_id
    }

    pub fn mode(&self) -> Mode {
        if self.rows.is_some() { Mode::Full } else { Mode::Light }
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    pub fn take_counters(&mut self) -> Counters {
        std::mem::take(&mut self.counters)
    }

    fn goal(&self) -> Result<Goal, Fault> {
        self.goal.ok_or_else(|| Fault::Protocol("a diff or a completion came before any checkpoint".into()))
    }

    fn aim_at(&mut self, checkpoint: &Checkpoint<'_>) {
        self.counters.regressions += u64::from(checkpoint.last_op_id < self.newest_seen);
        self.newest_seen = checkpoint.last_op_id;
        self.goal =
            Some(Goal { checkpoint: checkpoint.last_op_id, write_checkpoint: checkpoint.write_checkpoint });
        for entry in &checkpoint.buckets {
            let target = Some(Target::from(entry));
            match self.buckets.get_mut(&*entry.bucket) {
                Some(bucket) => bucket.target = target,
                None => self.buckets.entry(Arc::from(&*entry.bucket)).or_default().target = target,
            }
        }
    }

    fn drop_bucket(&mut self, name: &str) {
        self.buckets.remove(name);
        if let Some(rows) = &mut self.rows {
            rows.drop_bucket(name);
        }
    }

    fn store<'a>(&mut self, line: DataLine<'a>, format: Format) -> Data<'a> {
        let known = self.buckets.get_key_value(&*line.bucket).map(|(name, _)| name.clone());
        let name = known.unwrap_or_else(|| Arc::from(&*line.bucket));
        let bucket = self.buckets.entry(name.clone()).or_default();
        for op in &line.data {
            match op.op {
                OpKind::Put => self.counters.puts += 1,
                OpKind::Remove => self.counters.removes += 1,
                OpKind::Move => self.counters.moves += u64::from(!is_bookmark(&name)),
                OpKind::Clear => {
                    self.counters.clears += 1;
                    self.counters.note_reset(bucket);
                }
            }
            if let Some(rows) = &mut self.rows {
                rows.store(&name, bucket.applied, op, format);
            }
            bucket.add(op);
        }
        Data { bucket: line.bucket, ops: line.data, incremental: bucket.stage == Stage::Verified }
    }

    /// Verifies and publishes the buckets up to `priority`, or all of them.
    fn complete(&mut self, priority: Option<i32>) -> Result<Completion, Fault> {
        let Goal { checkpoint, write_checkpoint } = self.goal()?;
        let covered =
            |bucket: &Bucket| bucket.target.filter(|target| priority.is_none_or(|p| target.priority <= p));

        let mut failures = Vec::new();
        for (name, bucket) in &self.buckets {
            let check = |target| bucket.check(&target, self.rows.as_ref().map(|rows| rows.live(name)));
            if let Some(Err(mismatch)) = covered(bucket).map(check) {
                failures.push((name.to_string(), mismatch));
            }
        }
        failures.iter().for_each(|(name, _)| self.drop_bucket(name));
        if let Some((bucket, mismatch)) = failures.pop() {
            self.counters.mismatches += 1;
            self.goal = None;
            return Err(Fault::Mismatch { bucket, checkpoint, mismatch });
        }

        let full = priority.is_none();
        let publishing = write_checkpoint >= self.awaited_write || priority == Some(0);
        let mut applied_marks = Vec::new();
        for (name, bucket) in &mut self.buckets {
            let covered = covered(bucket).is_some();
            if covered {
                bucket.verified(checkpoint);
            }
            // A full completion also publishes, unchecked, buckets that the checkpoint does not list.
            if publishing && (covered || full) {
                let applied = std::mem::replace(&mut bucket.applied, bucket.position.unwrap_or(0));
                applied_marks.extend(self.rows.is_some().then(|| (name.clone(), applied)));
            }
        }
        if full {
            self.counters.checkpoints += 1;
            self.dropped = HashMap::new();
            self.verified = Some(checkpoint);
            self.awaited_write.take_if(|_| publishing);
        }
        let rows = self.rows.as_mut().filter(|_| publishing);
        let changes = rows.map_or_else(Vec::new, |rows| rows.publish(&applied_marks, full));
        Ok(Completion { checkpoint, write_checkpoint, changes })
    }
}
