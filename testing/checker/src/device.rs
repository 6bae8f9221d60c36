//! What a stock client does with each line, down to the cases in which it silently fails to show a row.
//!
//! The recorder uses it to know where a tablet stopped, and the judge to know what its app would show.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::take;
use std::sync::Arc;

use crate::judge::Promise;
use crate::protocol::{DEFAULT_PRIORITY, Id, Kind, Line, Listing, Op, Position, RENEWAL_SECONDS, Sum};
use crate::source::{CLOCK_TABLE, Tick};

/// A table and an id.
pub type RowId = (Arc<str>, Arc<str>);

#[derive(Default)]
pub struct Device {
    sends_streams: bool,
    buckets: HashMap<Arc<str>, Bucket>,
    target: Option<Checkpoint>,
    /// The buckets with ops that the last whole checkpoint left out, until the next diff.
    dropped: Vec<Arc<str>>,
    /// Rows to look at again when a checkpoint completes.
    marked: HashSet<RowId>,
    /// Rows of which a stored copy has changed since the last completion, marked or not.
    touched: HashSet<RowId>,
    shown: HashMap<RowId, Arc<str>>,
}

#[derive(Clone)]
pub struct Checkpoint {
    pub id: Id,
    pub write_checkpoint: Option<Id>,
    pub listings: BTreeMap<Arc<str>, Listing>,
}

impl Checkpoint {
    /// The buckets with no rows that say which history it is from.
    pub fn bookmarks(&self) -> impl Iterator<Item = &Arc<str>> {
        self.listings.keys().filter(|name| name.starts_with("!bookmark["))
    }
}

#[derive(Default)]
struct Bucket {
    sum: Sum,
    position: Id,
    /// The position when it was last shown. A PUT at or below this never is.
    applied: Id,
    /// Its sum rests on what an earlier connection sent, and has not been verified since.
    is_resumed: bool,
    rows: HashMap<RowId, Vec<Put>>,
}

struct Put {
    id: Id,
    subkey: Option<String>,
    data: Arc<str>,
}

/// What one line did.
#[derive(Default)]
pub struct Effect {
    /// The client would drop the connection.
    pub breaches: Vec<(Promise, String)>,
    /// A bucket that held ops was told to start over: by a CLEAR, or by being dropped and listed again at once.
    pub reset: Option<Arc<str>>,
    pub row_ops: u64,
    /// The line set a new target.
    pub announced: bool,
    pub is_terse: bool,
    /// The client would connect again, perhaps to another node.
    pub renews_token: bool,
    /// A checkpoint was verified and shown. These rows may have changed since the last one.
    pub completed: Option<HashSet<RowId>>,
}

impl Device {
    /// Begins a connection, and returns what its request says.
    pub fn connect(&mut self, sends_streams: bool) -> Vec<Position> {
        (self.sends_streams, self.target) = (sends_streams, None);
        self.buckets.values_mut().for_each(|bucket| bucket.is_resumed = true);
        self.buckets
            .iter()
            .map(|(name, bucket)| Position { name: name.clone(), after: bucket.position })
            .collect()
    }

    pub fn target(&self) -> Option<&Checkpoint> {
        self.target.as_ref()
    }

    /// What the app sees of a row.
    pub fn shown(&self, row: &RowId) -> Option<&str> {
        self.shown.get(row).map(|data| &**data)
    }

    /// Each stored copy of a row, with its bucket.
    pub fn copies<'a>(&'a self, row: &'a RowId) -> impl Iterator<Item = (&'a Arc<str>, &'a str)> {
        self.puts(row).map(|(bucket, put)| (bucket, &*put.data))
    }

    /// What the clock reads in the app, and the bucket that it came in.
    pub fn clock(&self) -> Option<(Tick, Arc<str>)> {
        let row = (CLOCK_TABLE.into(), "1".into());
        Some((self.tick_in(CLOCK_TABLE, 1)?, self.copies(&row).next()?.0.clone()))
    }

    /// The `tick` that the app sees in a row.
    pub fn tick_in(&self, table: &str, id: usize) -> Option<Tick> {
        let data = self.shown(&(table.into(), id.to_string().into()))?;
        serde_json::from_str::<serde_json::Value>(data).ok()?["tick"].as_u64()
    }

    pub fn receive(&mut self, text: &str) -> Effect {
        let mut effect = Effect::default();
        let outcome = serde_json::from_str(text).map_err(|error| error.to_string());
        if let Err(why) = outcome.and_then(|line| self.apply(line, &mut effect)) {
            effect.breaches.push((Promise::Protocol, format!("{why}, in {text:.200}")));
        }
        effect
    }

    fn apply(&mut self, line: Line, effect: &mut Effect) -> Result<(), String> {
        let by_name = |listing: Listing| (listing.bucket.clone(), listing);
        let out_of_turn = "no checkpoint came first";
        effect.is_terse = line.is_terse();
        if effect.is_terse && !self.sends_streams {
            return Err("a field that older clients need is missing".into());
        }
        match line {
            Line::Checkpoint { last_op_id: id, write_checkpoint, buckets } => {
                let listings = buckets.into_iter().map(by_name).collect();
                self.dropped = self.aim_at(Checkpoint { id, write_checkpoint, listings }, effect);
            }
            Line::CheckpointDiff { last_op_id: id, write_checkpoint, updated_buckets, removed_buckets } => {
                let Checkpoint { id: last_id, mut listings, .. } = self.target.take().ok_or(out_of_turn)?;
                listings.retain(|name, _| !removed_buckets.contains(name));
                listings.extend(updated_buckets.into_iter().map(by_name));
                effect.reset =
                    take(&mut self.dropped).into_iter().find(|it| id == last_id && listings.contains_key(it));
                self.aim_at(Checkpoint { id, write_checkpoint, listings }, effect);
            }
            Line::Data { bucket, data, .. } => {
                if !self.target.as_ref().ok_or(out_of_turn)?.listings.contains_key(&bucket) {
                    effect
                        .breaches
                        .push((Promise::Access, format!("got ops of {bucket}, which is not listed")));
                }
                let position = self.buckets.get(&bucket).map(|bucket| bucket.position).unwrap_or_default();
                if let Some(what) = repeat(position, &data) {
                    effect.breaches.push((Promise::NoRepeats, format!("in {bucket}, {what}")));
                }
                data.into_iter().try_for_each(|op| self.store(&bucket, op, effect))?;
            }
            Line::PartialCheckpointComplete { priority } => {
                self.verify(&self.target.clone().ok_or(out_of_turn)?, priority, effect);
            }
            Line::CheckpointComplete {} => {
                let is_valid = self.verify(&self.target.clone().ok_or(out_of_turn)?, u8::MAX, effect);
                effect.completed = is_valid.then(|| self.show());
            }
            Line::TokenExpiresIn(seconds) => effect.renews_token = seconds <= RENEWAL_SECONDS,
        }
        Ok(())
    }

    /// Returns the buckets that it drops.
    fn aim_at(&mut self, target: Checkpoint, effect: &mut Effect) -> Vec<Arc<str>> {
        effect.announced = true;
        let unlisted: Vec<_> =
            self.buckets.keys().filter(|name| !target.listings.contains_key(*name)).cloned().collect();
        unlisted.iter().for_each(|name| self.forget(name));
        self.target = Some(target);
        unlisted
    }

    fn forget(&mut self, name: &str) {
        for row in self.buckets.remove(name).unwrap_or_default().rows.into_keys() {
            self.marked.insert(row.clone());
            self.touched.insert(row);
        }
    }

    fn store(&mut self, name: &Arc<str>, op: Op, effect: &mut Effect) -> Result<(), String> {
        if op.op == Kind::Clear {
            effect.reset = self.buckets.contains_key(name).then(|| name.clone());
            self.forget(name);
        }
        let bucket = self.buckets.entry(name.clone()).or_default();
        bucket.sum = Sum(bucket.sum.0.wrapping_add(op.checksum.0));
        bucket.position = op.op_id;
        if matches!(op.op, Kind::Move | Kind::Clear) {
            return Ok(());
        }
        effect.row_ops += 1;
        let row = op.object_type.zip(op.object_id).ok_or("a PUT or REMOVE names no row")?;
        let mut puts = bucket.rows.remove(&row).unwrap_or_default();
        puts.retain(|put| put.subkey != op.subkey);
        let is_noticed = if op.op == Kind::Put {
            puts.push(Put { id: op.op_id, subkey: op.subkey, data: op.data.ok_or("a PUT has no data")? });
            op.op_id > bucket.applied
        } else {
            bucket.applied > Id(0)
        };
        if !puts.is_empty() {
            bucket.rows.insert(row.clone(), puts);
        }
        if is_noticed {
            self.marked.insert(row.clone());
        }
        self.touched.insert(row);
        Ok(())
    }

    /// Checks the buckets of this priority and more urgent ones. One whose sum is wrong is forgotten, and fails them all.
    fn verify(&mut self, target: &Checkpoint, priority: u8, effect: &mut Effect) -> bool {
        let mut is_valid = true;
        let due = || {
            target
                .listings
                .values()
                .filter(|listing| listing.priority.unwrap_or(DEFAULT_PRIORITY) <= priority)
        };
        for Listing { bucket: name, checksum, count, .. } in due() {
            let empty = Bucket::default();
            let Bucket { sum, rows, is_resumed, .. } = self.buckets.get(name).unwrap_or(&empty);
            if rows.len() as u64 > *count {
                let what = format!("holds {} rows of {name}, whose count is {count}", rows.len());
                effect.breaches.push((Promise::Checksums, what));
            }
            if sum != checksum {
                let promise = if *is_resumed { Promise::StableChecksums } else { Promise::Checksums };
                effect.breaches.push((promise, format!("{name} adds up to {}, not {}", sum.0, checksum.0)));
                self.forget(name);
                is_valid = false;
            }
        }
        for listing in due().filter(|_| is_valid) {
            if let Some(bucket) = self.buckets.get_mut(&listing.bucket) {
                (bucket.position, bucket.applied, bucket.is_resumed) = (target.id, target.id, false);
            }
        }
        is_valid
    }

    fn show(&mut self) -> HashSet<RowId> {
        for row in take(&mut self.marked) {
            match self.puts(&row).max_by_key(|(_, put)| put.id).map(|(_, put)| put.data.clone()) {
                Some(data) => self.shown.insert(row, data),
                None => self.shown.remove(&row),
            };
        }
        take(&mut self.touched)
    }

    fn puts<'a>(&'a self, row: &'a RowId) -> impl Iterator<Item = (&'a Arc<str>, &'a Put)> {
        self.buckets
            .iter()
            .flat_map(|(name, bucket)| bucket.rows.get(row).into_iter().flatten().map(move |put| (name, put)))
    }
}

/// A line's ops may come in any order. But none may come twice, lie at or before the position that the line starts from,
/// or lie after the one that it ends at, from where it would be sent again.
fn repeat(mut position: Id, line: &[Op]) -> Option<String> {
    let (end, mut seen) = (line.last()?.op_id, HashSet::new());
    for op in line {
        let id = op.op_id;
        match op.op {
            Kind::Clear => (position, seen) = (id, HashSet::new()),
            Kind::Move => {}
            _ if !seen.insert(id) => return Some(format!("got op {} twice", id.0)),
            _ if id <= position || id > end => {
                return Some(format!("got op {} in a line from {} to {}", id.0, position.0, end.0));
            }
            _ => {}
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_line_may_be_in_any_order_but_repeats_nothing_and_ends_with_its_newest_op() {
        let repeats = |ops: &[(&str, u64)]| {
            let ops =
                ops.iter().map(|(kind, id)| json!({"op": kind, "op_id": id.to_string(), "checksum": 0}));
            let ops: Vec<Op> = serde_json::from_str(&json!(Vec::from_iter(ops)).to_string()).unwrap();
            repeat(Id(10), &ops).is_some()
        };
        assert!(!repeats(&[("PUT", 12), ("REMOVE", 11), ("PUT", 13)]));
        assert!(!repeats(&[("CLEAR", 0), ("PUT", 2), ("PUT", 1), ("MOVE", 2)]));
        assert!(repeats(&[("PUT", 10), ("PUT", 11)]));
        assert!(repeats(&[("PUT", 11), ("PUT", 11), ("PUT", 12)]));
        assert!(repeats(&[("PUT", 12), ("PUT", 11)]));
    }
}
