//! The plainest possible bucket store. It panics at any entry that a real one would be misled by.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{
    ANCESTRY_BUCKET, Ancestry, AncestryEntry, Batch, Catalog, Change, Digest, Event, Holds, OpId, Replaced,
    Row, bucket_prefix,
};
use bytes::Bytes;

/// Bucket, object type, object id and subkey.
pub type RowKey = [String; 4];

#[derive(Default)]
pub struct Published {
    pub rows: BTreeMap<RowKey, String>,
    /// The last op that put each of `rows`.
    pub put_by: BTreeMap<RowKey, OpId>,
    pub catalog: Option<Catalog>,
    pub holds: Holds,
    pub confirmed_incarnation: Option<u64>,
    pub lost_before: Option<OpId>,
    pub checkpoint: OpId,
}

impl Published {
    /// The prefix under which the active config serves a definition.
    pub fn prefix(&self, definition: &str) -> Option<&str> {
        let mut prefixes = self.catalog.iter().flat_map(|catalog| catalog.prefixes.values());
        prefixes.find(|prefix| prefix.starts_with(&format!("{definition}#"))).map(String::as_str)
    }

    pub fn is_held(&self, definition: &str) -> bool {
        self.prefix(definition).is_some_and(|prefix| self.holds.covers(prefix))
    }

    /// The bucket parameters and data of each row that a definition serves.
    pub fn served(&self, definition: &str) -> impl Iterator<Item = (&str, serde_json::Value)> {
        let prefix = self.prefix(definition);
        let rows = self.rows.iter().filter(move |([bucket, ..], _)| Some(bucket_prefix(bucket)) == prefix);
        rows.map(|([bucket, ..], data)| {
            (&bucket[bucket_prefix(bucket).len()..], serde_json::from_str(data).unwrap())
        })
    }

    pub fn ancestry(&self) -> Ancestry {
        let rows = self.rows.iter().filter(|([bucket, ..], _)| bucket == ANCESTRY_BUCKET);
        let mut ancestry = Ancestry::default();
        for (id, data) in BTreeMap::from_iter(rows.map(|(key, data)| (self.put_by[key], data))) {
            ancestry.add(id, AncestryEntry::decode(Row { data, ..Row::default() }).unwrap());
        }
        ancestry
    }

    pub fn digests(&self) -> impl Iterator<Item = (&str, Digest)> {
        self.rows.iter().map(|([bucket, object_type, object_id, subkey], data)| {
            (bucket.as_str(), Row { object_type, object_id, subkey, data }.digest())
        })
    }
}

pub type Invariant = Box<dyn FnMut(&Published) + Send>;

/// An object's live PUTs by bucket and subkey, each with the id at which its row was born.
type Copies = BTreeMap<[String; 2], (Replaced, OpId)>;

#[derive(Default)]
pub struct Model {
    pub published: Published,
    /// Not counting write checkpoints.
    pub ops: u64,
    pub ops_by_prefix: BTreeMap<String, u64>,
    pub last_id: OpId,
    pub dropped: BTreeSet<String>,
    /// Checked at every checkpoint.
    pub invariants: Vec<Invariant>,
    /// By object type and id, published or not.
    live: BTreeMap<[String; 2], Copies>,
    staged: Vec<(RowKey, Option<(OpId, String)>)>,
    events: Vec<Event>,
}

impl Model {
    pub fn unpublished_ops(&self) -> usize {
        self.staged.len()
    }

    pub fn last_put(&self) -> OpId {
        self.live.values().flat_map(Copies::values).map(|(put, _)| put.id).max().unwrap()
    }

    pub fn apply(&mut self, bytes: &Bytes) {
        let batch = Batch::decode(bytes).unwrap();
        let skips = batch.after > self.last_id && batch.after.starts_block();
        assert!(batch.after == self.last_id || skips, "ids go from {} to {}", self.last_id, batch.after);
        self.last_id = batch.last_id();
        for op in batch.ops().map(Result::unwrap) {
            let row = Row::decode(op.row).unwrap();
            let key = [op.bucket, row.object_type, row.object_id, row.subkey].map(str::to_owned);
            assert_eq!(op.digest, row.digest());
            assert!(!self.dropped.contains(bucket_prefix(op.bucket)), "{key:?} is in a dropped bucket");
            let copies = self.live.entry([row.object_type, row.object_id].map(str::to_owned)).or_default();
            let place = [op.bucket, row.subkey].map(str::to_owned);
            let earlier = copies.remove(&place);
            assert_eq!(op.change.replaces(), earlier.map(|(put, _)| put), "what {key:?} replaces");
            if let Change::Remove { born, .. } = op.change {
                assert_eq!(Some(born), earlier.map(|(_, born)| born));
                self.staged.push((key, None));
            } else {
                if let Some((put, _)) = earlier.filter(|(put, _)| put.digest == op.digest) {
                    let is_overtaken = copies.values().any(|(other, _)| other.id > put.id);
                    assert!(is_overtaken, "{key:?} has not changed, and no other copy has been put since");
                }
                let put = Replaced { id: op.id, digest: op.digest, size: row.size() };
                copies.insert(place, (put, earlier.map_or(op.id, |(_, born)| born)));
                self.staged.push((key, Some((op.id, row.data.to_owned()))));
            }
            *self.ops_by_prefix.entry(bucket_prefix(op.bucket).to_owned()).or_default() += 1;
            self.ops += u64::from(!op.bucket.starts_with('!'));
        }
        if batch.events.iter().any(|event| matches!(event, Event::ConfirmIncarnation { .. })) {
            self.published.confirmed_incarnation = None;
        }
        self.events.extend(batch.events);
        if batch.publishes {
            self.publish();
        }
    }

    fn publish(&mut self) {
        let published = &mut self.published;
        published.checkpoint = self.last_id;
        for (key, data) in self.staged.drain(..) {
            match data {
                Some((id, data)) => {
                    published.put_by.insert(key.clone(), id);
                    published.rows.insert(key, data)
                }
                None => published.rows.remove(&key),
            };
        }
        for event in self.events.drain(..) {
            match event {
                Event::Activate(catalog) => published.catalog = Some(catalog),
                Event::ConfirmIncarnation { incarnation, lost_before } => {
                    (published.confirmed_incarnation, published.lost_before) =
                        (Some(incarnation), lost_before)
                }
                Event::Hold(holds) => published.holds = holds,
                Event::RaiseWriteFloor(_) | Event::Revoke(_) | Event::Open(_) => {}
                Event::DropBuckets { prefix } => {
                    assert!(
                        published.catalog.iter().all(|it| !it.prefixes.values().any(|used| *used == prefix))
                    );
                    published.rows.retain(|[bucket, ..], _| bucket_prefix(bucket) != prefix);
                    self.dropped.insert(prefix);
                }
            }
        }
        self.invariants.iter_mut().for_each(|check| check(published));
    }
}
