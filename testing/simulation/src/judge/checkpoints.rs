//! Replays the log into plain maps, and holds every checkpoint against the source's history.
//!
//! The definitions that a checkpoint does not hold must all have the rows of one commit. That is no earlier than the last
//! checkpoint's, unless the source has lost that commit and an operator has since run `adopt`. A cold start may go on from any
//! entry, so the entries form a tree, and each keeps its own [`Replay`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::{
    ANCESTRY_BUCKET, Ancestry, AncestryEntry, Batch, Branch, Catalog, Change, Event, Holds, OpId, Replaced,
    Row, bucket_prefix, fenced_incarnation,
};
use bucketsync_postgres_api::ObjectId;
use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Judge;
use super::configs::{LOOKUP, Part, granted_list, hash_of_op, parameters};
use super::reach::Reach;
use crate::machine::Link;
use crate::postgres::FakeServer;
use crate::postgres::database::{Commit, NAMES, TAGS};

/// Bucket, object type, object id and subkey.
type RowKey = [String; 4];
type Rows = BTreeMap<Arc<RowKey>, Arc<Put>>;

struct Put {
    op: Replaced,
    /// As [`Part::expected`] makes it.
    hash: u64,
    data: String,
}

/// An entry that a leader has appended.
struct Offered {
    parent: u64,
    incarnation: u64,
    batch: Bytes,
    /// Set once some node has applied it.
    replay: Option<Replay>,
}

/// What a store holds after one entry.
#[derive(Clone, Default)]
struct Replay {
    last_id: OpId,
    /// The last id that an op or a checkpoint took.
    last_used: OpId,
    /// Each live PUT, published or not.
    live: Arc<Rows>,
    events: Vec<Event>,
    ancestry: Ancestry,
    published: Checkpoint,
}

#[derive(Clone, Default)]
pub struct Checkpoint {
    /// The entry that published it.
    pub entry: u64,
    id: OpId,
    rows: Arc<Rows>,
    pub catalog: Arc<Catalog>,
    holds: Holds,
    pub reach: Reach,
    /// The parts that tablets last had rows of, each with the table that those came from.
    served: Arc<BTreeMap<(String, String), ObjectId>>,
}

#[derive(Default)]
pub struct Ledger {
    /// Of every entry, with its changes to the row index.
    pub digest: u64,
    /// The source's branch when an operator last ran `adopt`.
    pub adopted: Option<usize>,
    /// Some log has published a checkpoint that is of no earlier branch of the source than this.
    followed: usize,
    /// By id less one.
    entries: Vec<Offered>,
    /// The entries that published each checkpoint. A restore may use an id again.
    publishers: BTreeMap<OpId, Vec<u64>>,
    /// The incarnation that served each branch of the log.
    servers: BTreeMap<Branch, u64>,
}

impl Ledger {
    pub fn offer(&mut self, link: Link, incarnation: u64, batch: &Bytes, changes: &Bytes) {
        assert_eq!(link.id, self.entries.len() as u64 + 1, "entries are offered in order");
        self.digest = xxh3_64_with_seed(changes, xxh3_64_with_seed(batch, self.digest));
        self.entries.push(Offered { parent: link.parent, incarnation, batch: batch.clone(), replay: None });
    }

    fn replay(&self, entry: u64) -> Option<&Replay> {
        self.entries.get((entry as usize).checked_sub(1)?)?.replay.as_ref()
    }

    /// Judges the entries up to one that a node has applied.
    pub fn commit(&mut self, last: u64, server: &FakeServer, judge: &mut Judge) {
        let (mut unjudged, mut entry) = (Vec::new(), last);
        while entry > 0 && self.replay(entry).is_none() {
            unjudged.push(entry);
            entry = self.entries[entry as usize - 1].parent;
        }
        for entry in unjudged.into_iter().rev() {
            let Offered { parent, incarnation, batch, .. } = &self.entries[entry as usize - 1];
            let mut replay = self.replay(*parent).cloned().unwrap_or_default();
            let batch = Batch::decode(batch).expect("ingest writes whole batches");
            replay.apply(&batch, judge);
            let confirms = |event: &Event| {
                matches!(event, Event::ConfirmIncarnation { incarnation: named, .. }
                    if [*incarnation, fenced_incarnation(*incarnation)].contains(named))
            };
            if batch.events.iter().any(confirms)
                && self.servers.entry(replay.ancestry.current()).or_insert(*incarnation) != incarnation
            {
                judge.condemn(format!("incarnation {incarnation} serves with no branch of its own"));
            }
            // Unless the source has forgotten its ceiling, a cold start uses no id again.
            if batch.events.iter().any(confirms)
                && server.past.forgot_at.is_none()
                && let Some((highest, _)) =
                    self.publishers.last_key_value().filter(|it| *it.0 > replay.last_id)
            {
                judge.condemn(format!(
                    "a cold start serves from {}, though {highest} was published",
                    replay.last_id
                ));
            }
            if batch.publishes {
                replay.publish(entry, judge);
                replay.published.place(self.adopted, self.followed, server, judge);
                self.followed = self.followed.max(replay.published.reach.oldest_branch());
                self.publishers.entry(replay.last_id).or_default().push(entry);
            }
            self.entries[entry as usize - 1].replay = Some(replay);
        }
    }

    /// The last that is published as of an entry which has been judged.
    pub fn checkpoint_at(&self, entry: u64) -> Option<&Checkpoint> {
        self.replay(entry).map(|it| &it.published)
    }

    /// The one with this id in the log that has the entry.
    pub fn checkpoint_named(&self, id: OpId, entry: u64, judge: &Judge) -> Option<&Checkpoint> {
        let is_related = |other: &&u64| judge.descends(entry.max(**other), entry.min(**other));
        self.checkpoint_at(*self.publishers.get(&id)?.iter().rfind(is_related)?)
    }

    /// The checkpoint as of this entry must have that commit of that branch, as after a write checkpoint.
    pub fn demand_commit(
        &mut self,
        entry: u64,
        branch: usize,
        commit: usize,
        server: &FakeServer,
        judge: &mut Judge,
    ) {
        self.commit(entry, server, judge);
        let checkpoint =
            &mut self.entries[entry as usize - 1].replay.as_mut().expect("it is judged").published;
        match checkpoint.match_from(&checkpoint.reach.at_least(branch, commit, server), server) {
            Some(reach) => {
                // A failover that loses only commits which changed no row takes nothing back.
                let (parts, commits) = (checkpoint.unheld(), server.commits_of(branch));
                let is_match = |nth: &usize| {
                    parts.iter().all(|(part, sum)| checkpoint.may_serve(part, *sum, &commits[*nth..]))
                };
                let first = (0..=reach.newest(server).1).rev().take_while(is_match).last();
                checkpoint.reach = checkpoint.reach.at_least(branch, first.unwrap_or(commit), server);
            }
            None => judge
                .condemn(format!("checkpoint {} answered a write, and lacks commit {commit}", checkpoint.id)),
        }
    }
}

impl Replay {
    fn apply(&mut self, batch: &Batch, judge: &mut Judge) {
        if batch.after < self.last_id {
            judge.condemn(format!("ids went back from {} to {}", self.last_id, batch.after));
        }
        self.last_id = batch.last_id();
        for op in batch.ops().map(|op| op.expect("ingest writes whole ops")) {
            let row = Row::decode(op.row).expect("ingest writes whole rows");
            let key = [op.bucket, row.object_type, row.object_id, row.subkey].map(str::to_owned);
            if op.change.replaces() != Arc::make_mut(&mut self.live).remove(&key).map(|put| put.op) {
                judge.condemn(format!("the op on {key:?} does not name the one that it replaces"));
            }
            if (op.bucket.starts_with("notes") || op.bucket.starts_with("mixed"))
                && row.data.contains("secret")
            {
                judge.condemn(format!("{key:?} is secret, and is in the log"));
            }
            if op.bucket == ANCESTRY_BUCKET {
                self.extend_ancestry(
                    op.id,
                    AncestryEntry::decode(row).expect("ingest writes whole entries"),
                    judge,
                );
            }
            self.last_used = op.id;
            if let Change::Put { .. } = op.change {
                let put = Put {
                    op: Replaced { id: op.id, digest: op.digest, size: row.size() },
                    hash: hash_of_op(op.bucket, row.data),
                    data: row.data.to_owned(),
                };
                Arc::make_mut(&mut self.live).insert(key.into(), put.into());
            }
        }
        self.events.extend(batch.events.iter().cloned());
    }

    /// Every id that this log has used must still count after a fork.
    fn extend_ancestry(&mut self, id: OpId, entry: AncestryEntry, judge: &mut Judge) {
        if let AncestryEntry::Fork { branch, after } = entry {
            judge.count("branches");
            if self.ancestry.shared_through(branch).is_some() || !(self.last_used..id).contains(&after) {
                judge.condemn(format!("{entry:?} came at {id}, after {}", self.last_used));
            }
        }
        self.ancestry.add(id, entry);
    }

    fn publish(&mut self, entry: u64, judge: &mut Judge) {
        for event in std::mem::take(&mut self.events) {
            match event {
                Event::Activate(catalog) => self.published.activate(catalog, judge),
                Event::Hold(holds) => {
                    judge.count("changes of holds");
                    tracing::info!(?holds);
                    self.published.holds = holds;
                }
                Event::DropBuckets { prefix } => {
                    Arc::make_mut(&mut self.live).retain(|key, _| bucket_prefix(&key[0]) != prefix)
                }
                Event::ConfirmIncarnation { .. }
                | Event::RaiseWriteFloor(_)
                | Event::Revoke(_)
                | Event::Open(_) => {}
            }
        }
        self.last_used = self.last_id;
        (self.published.entry, self.published.id, self.published.rows) =
            (entry, self.last_id, self.live.clone());
    }
}

impl Checkpoint {
    fn activate(&mut self, catalog: Catalog, judge: &mut Judge) {
        judge.count("deploys");
        let is_back = |prefix: &String| {
            self.served.keys().any(|(it, _)| it == prefix)
                && !self.catalog.prefixes.values().any(|it| it == prefix)
        };
        if catalog.prefixes.values().any(is_back) {
            judge.count("rollbacks to a standby");
        }
        let is_taken_over = |(fingerprint, prefix): (_, &String)| {
            self.catalog.prefixes.iter().any(|it| it.1 == prefix && it.0 != fingerprint)
        };
        if catalog.prefixes.iter().any(is_taken_over) {
            judge.count("edited definitions that kept their buckets");
        }
        tracing::info!(catalog.version, prefixes = ?Vec::from_iter(catalog.prefixes.values()));
        self.catalog = catalog.into();
    }

    /// Finds its commit, going on from that of the checkpoint before.
    fn place(&mut self, adopted: Option<usize>, followed: usize, server: &FakeServer, judge: &mut Judge) {
        judge.count("checkpoints judged");
        let (id, (branch, commit)) = (self.id, self.reach.newest(server));
        if let Some(reach) = self.match_from(&self.reach, server) {
            self.reach = reach;
        } else if let Some(reach) = self.match_from(&self.reach.taken_back(server), server) {
            match adopted > Some(branch) {
                true => judge.count("commits taken back after `adopt`"),
                false if followed > branch => {
                    judge.count("commits of old disks that had been taken back already")
                }
                false if server.past.hidden > Some(branch) => {
                    judge.count("commits taken back after a hidden restore")
                }
                false => judge.condemn(format!("checkpoint {id} takes commit {commit} back unasked")),
            }
            self.reach = reach;
        } else {
            let found = self.describe_mismatch(server);
            return judge
                .condemn(format!("checkpoint {id} has the rows of no commit from {commit} on: {found}"));
        }
        let (branch, commit) = self.reach.newest(server);
        let mut served = (*self.served).clone();
        for (part, sum) in self.unheld() {
            match sum {
                0 => served.remove(&part.key()),
                _ => {
                    served.insert(part.key(), server.commits_of(branch)[commit].state.tables[part.table].oid)
                }
            };
        }
        if served != *self.served {
            self.served = served.into();
        }
    }

    /// The first commits from `least` on that it has the rows of.
    pub fn match_from(&self, least: &Reach, server: &FakeServer) -> Option<Reach> {
        let parts = self.unheld();
        least.advance(server, |commits| parts.iter().all(|(part, sum)| self.may_serve(part, *sum, commits)))
    }

    fn describe_mismatch(&self, server: &FakeServer) -> String {
        let describe = |(part, sum): &(Part, u64)| {
            let last =
                (0..server.commits.len()).rfind(|&nth| self.may_serve(part, *sum, &server.commits[nth..]));
            format!("{} ({}) was last right at {last:?}", part.prefix, part.query)
        };
        let parts = Vec::from_iter(self.unheld().iter().map(describe));
        format!("{}; of {} commits", parts.join(", "), server.commits.len())
    }

    /// Whether nothing is held, and it has exactly the latest rows.
    pub fn is_current(&self, server: &FakeServer) -> bool {
        self.holds.is_empty()
            && self.unheld().iter().all(|(part, sum)| *sum == part.expected(server.latest()))
    }

    /// The rows of the buckets whose names begin so.
    fn rows_under<'a>(&'a self, start: &'a str) -> impl Iterator<Item = (&'a RowKey, &'a Put)> {
        let first: RowKey = [start, "", "", ""].map(str::to_owned);
        let rows =
            self.rows.range::<RowKey, _>(first..).take_while(move |(key, _)| key[0].starts_with(start));
        rows.map(|(key, put)| (&**key, &**put))
    }

    /// Each with the sum of its rows' hashes.
    fn unheld(&self) -> Vec<(Part, u64)> {
        let sum = |part: Part| {
            let (start, (_, table)) = (format!("{}[", part.prefix), part.key());
            let hashes = self.rows_under(&start).filter(|(key, _)| key[1] == table).map(|(_, put)| put.hash);
            let sum = hashes.fold(0, u64::wrapping_add);
            (part, sum)
        };
        Part::all_of(&self.catalog)
            .into_iter()
            .filter(|part| !self.holds.covers(&part.prefix))
            .map(sum)
            .collect()
    }

    /// At the first of the `commits`.
    fn may_serve(&self, part: &Part, sum: u64, commits: &[Arc<Commit>]) -> bool {
        // A definition may be deployed ahead of its table, and the last one of that name may have been dropped.
        let has_no_table = |commit: &Arc<Commit>| {
            let table = &commit.state.tables[part.table];
            match self.served.get(&part.key()) {
                Some(&oid) => ![oid, table.last_named].contains(&table.oid),
                None => !commit.state.resolves(part.table),
            }
        };
        sum == part.expected(&commits[0].state) || sum == 0 && commits.iter().any(has_no_table)
    }

    /// The rows that this user's app must show, by table and id, each with the hashes that it may have. Of a row in several
    /// buckets, that is the latest op's. Several of the tags have one id, and come at two priorities, so any of those will do.
    pub fn rows_of(&self, user: &str) -> Result<BTreeMap<(String, String), Vec<u64>>, String> {
        let parts = Part::all_of(&self.catalog);
        let bucket = |part: &Part, list| format!("{}{}", part.prefix, parameters(list));
        let lookups = Vec::from_iter(
            parts.iter().filter(|part| part.query == LOOKUP).map(|part| bucket(part, Some(user))),
        );
        let grants = lookups.iter().flat_map(|lookup| self.rows_under(lookup));
        let lists = BTreeSet::from_iter(grants.filter_map(|(_, put)| granted_list(&put.data)));
        let buckets = parts.iter().flat_map(|part| match part.query {
            LOOKUP => Vec::new(),
            "listed" => lists.iter().map(|list| bucket(part, Some(list))).collect(),
            _ => vec![bucket(part, part.is_by_list().then_some(user))],
        });
        let buckets = BTreeSet::from_iter(buckets);
        if let Some(held) = buckets.iter().chain(&lookups).find(|bucket| self.holds.covers(bucket)) {
            return Err(format!("it was served checkpoint {}, at which {held} is held", self.id));
        }
        let mut rows = Vec::from_iter(buckets.iter().flat_map(|bucket| self.rows_under(bucket)));
        rows.sort_by_key(|(_, put)| put.op.id);
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        for ([_, table, id, _], put) in rows {
            let hashes = shown.entry((table.clone(), id.clone())).or_default();
            hashes.retain(|_| table == NAMES[TAGS]);
            hashes.push(xxh3_64(put.data.as_bytes()));
        }
        Ok(shown)
    }
}
