//! Replays the log into plain maps, and holds every checkpoint against the sources' histories.
//!
//! The buckets that are neither held nor touched must all have the rows of one commit of each source. A shard's commit must come with
//! all that the directory had committed before it, and so must a new grant with all that the shards had. A cold start may go on from any entry, so the entries form a tree, and each keeps its
//! own [`Replay`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bucketsync_model::codec::Reader;
use bucketsync_model::{
    ANCESTRY_BUCKET, Ancestry, AncestryEntry, Batch, Branch, Catalog, Change, Event, Holds, OpId, Replaced,
    Row, bucket_prefix, fenced_incarnation,
};
use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Judge;
use super::configs::{
    HOME, LOOKUP, Part, granted_list, has_tenants, hash_of_op, list_in, parameters, shards_wait,
};
use super::grants::Grants;
use super::share::{Retreat, Share};
use super::tenants::Homes;
use super::touched::{Scope, Touched};
use crate::machine::Link;
use crate::postgres::Postgres;
use crate::postgres::database::{LISTS, NAMES, TAGS};
use crate::topology::{FIRST, SHARD};

/// Bucket, object type, object id and subkey.
type RowKey = [String; 4];
type Rows = BTreeMap<Arc<RowKey>, Arc<Put>>;

struct Put {
    op: Replaced,
    /// As [`Part::expected`] makes it.
    hash: u64,
    /// The place of the source that its subkey names.
    source: usize,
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
    touched: Arc<Touched>,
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
    touched: Arc<Touched>,
    /// One for each source.
    pub shares: Vec<Share>,
    homes: Homes,
    grants: Grants,
}

#[derive(Default)]
pub struct Ledger {
    /// Of every entry, with its changes to the row index.
    pub digest: u64,
    sources: Vec<Postgres>,
    /// One for each source.
    retreats: Vec<Retreat>,
    /// By id less one.
    entries: Vec<Offered>,
    /// The entries that published each checkpoint. A restore may use an id again.
    publishers: BTreeMap<OpId, Vec<u64>>,
    /// The incarnation that served each branch of the log.
    servers: BTreeMap<Branch, u64>,
}

impl Ledger {
    pub fn new(sources: Vec<Postgres>) -> Self {
        Self { retreats: vec![Retreat::default(); sources.len()], sources, ..Self::default() }
    }

    pub fn note_adoption(&mut self, source: usize, branch: usize) {
        self.retreats[source].adopted.insert(branch);
    }

    /// The source's branch when an operator last ran `adopt`.
    pub fn last_adoption(&self, source: usize) -> Option<usize> {
        self.retreats[source].adopted.last().copied()
    }

    pub fn offer(&mut self, link: Link, incarnation: u64, batch: &Bytes, changes: &Bytes) {
        assert_eq!(link.id, self.entries.len() as u64 + 1, "entries are offered in order");
        self.digest = xxh3_64_with_seed(changes, xxh3_64_with_seed(batch, self.digest));
        self.entries.push(Offered { parent: link.parent, incarnation, batch: batch.clone(), replay: None });
    }

    fn replay(&self, entry: u64) -> Option<&Replay> {
        self.entries.get((entry as usize).checked_sub(1)?)?.replay.as_ref()
    }

    /// Judges the entries up to one that a node has applied.
    pub fn commit(&mut self, last: u64, judge: &mut Judge) {
        let (mut unjudged, mut entry) = (Vec::new(), last);
        while entry > 0 && self.replay(entry).is_none() {
            unjudged.push(entry);
            entry = self.entries[entry as usize - 1].parent;
        }
        for entry in unjudged.into_iter().rev() {
            let Offered { parent, incarnation, batch, .. } = &self.entries[entry as usize - 1];
            let first = || Replay { published: Checkpoint::empty(self.sources.len()), ..Replay::default() };
            let mut replay = self.replay(*parent).cloned().unwrap_or_else(first);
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
            // A cold start uses no id again, unless the source has forgotten that id's reservation. It may revive a deposed leader's entry
            // that confirms the incarnation before, in which nobody is served any more.
            let is_earlier =
                |other: &u64| *other < entry && self.entries[*other as usize - 1].incarnation != *incarnation;
            let mut higher = self.publishers.range(replay.last_id.plus(1)..);
            if batch.events.iter().any(confirms)
                && let Some((highest, _)) = higher.rfind(|(id, entries)| {
                    entries.iter().any(is_earlier) && !self.sources[FIRST].lock().past.may_lack_id(**id)
                })
            {
                judge.condemn(format!(
                    "a cold start serves from {}, though {highest} was published",
                    replay.last_id
                ));
            }
            if batch.publishes {
                replay.publish(entry, judge);
                replay.published.place(&self.sources, &mut self.retreats, judge);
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

    /// The checkpoint as of this entry must have each source's commit, as after a write checkpoint, unless the source has lost
    /// commits since. Each is given by its branch and its place.
    pub fn demand_commits(&mut self, entry: u64, commits: &[(usize, usize)], judge: &mut Judge) {
        self.commit(entry, judge);
        let Checkpoint { id, shares, .. } =
            &mut self.entries[entry as usize - 1].replay.as_mut().expect("it is judged").published;
        for ((source, share), &(branch, commit)) in self.sources.iter().zip(shares).zip(commits) {
            let server = source.lock();
            if server.branch() == branch && !share.demand_commit(branch, commit, &server) {
                judge.condemn(format!(
                    "checkpoint {id} answered a write, and lacks commit {commit} of {}",
                    source.id
                ));
            }
        }
    }
}

impl Replay {
    fn apply(&mut self, batch: &Batch, judge: &mut Judge) {
        if batch.after < self.last_id {
            judge.condemn(format!("ids went back from {} to {}", self.last_id, batch.after));
        }
        self.last_id = batch.last_id();
        let mut buckets = Vec::new();
        for op in batch.ops().map(|op| op.expect("ingest writes whole ops")) {
            buckets.push(op.bucket);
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
                    source: source_in(row.subkey).unwrap_or(FIRST),
                    data: row.data.to_owned(),
                };
                Arc::make_mut(&mut self.live).insert(key.into(), put.into());
            }
        }
        for event in &batch.events {
            if let Event::Open(sources) = event {
                Arc::make_mut(&mut self.touched).note(sources, &buckets);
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
        (self.last_used, self.published.touched) = (self.last_id, self.touched.clone());
        (self.published.entry, self.published.id, self.published.rows) =
            (entry, self.last_id, self.live.clone());
    }
}

/// A subkey begins with twice its table's id, plus a flag. That id leaves the source's number when it is divided by 128.
fn source_in(subkey: &str) -> Option<usize> {
    let table = Reader(&URL_SAFE_NO_PAD.decode(subkey).ok()?).varint().ok()?;
    Some(table as usize / 2 % 128)
}

impl Checkpoint {
    /// What comes before the first.
    pub fn empty(sources: usize) -> Self {
        Self { shares: vec![Share::default(); sources], ..Self::default() }
    }

    /// Whether it has a part of a commit.
    pub fn is_partial(&self) -> bool {
        !self.touched.is_empty()
    }

    fn activate(&mut self, catalog: Catalog, judge: &mut Judge) {
        judge.count("deploys");
        let is_back = |prefix: &String| {
            self.shares.iter().any(|it| it.has_served(prefix))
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
        if !shards_wait(&self.catalog) {
            self.grants = Grants::default();
        }
    }

    /// Finds each source's commit.
    fn place(&mut self, sources: &[Postgres], retreats: &mut [Retreat], judge: &mut Judge) {
        judge.count(if self.is_partial() {
            "checkpoints with a part of a commit"
        } else {
            "checkpoints judged"
        });
        let mut parts = Part::all_of(&self.catalog);
        parts.retain(|part| !self.holds.covers(&part.prefix));
        // A move may have been missed, and the rows deleted from the old home.
        let are_homes_held =
            self.catalog.prefixes.values().any(|it| it.starts_with("tenants.homes") && self.holds.covers(it));
        if let Some(part) = parts.iter().find(|it| are_homes_held && it.tag == SHARD && it.query != "none") {
            judge.condemn(format!("checkpoint {} holds `homes`, and not {}", self.id, part.prefix));
        }
        let homes = has_tenants(&self.catalog).then(|| LISTS.map(|tenant| self.home_of(tenant, &parts)));
        for (nth, (source, retreat)) in sources.iter().zip(retreats).enumerate() {
            let residents = |homes: &[_; 3]| {
                LISTS
                    .into_iter()
                    .zip(homes)
                    .filter(|(_, it)| **it == Some(Some(source.id.to_owned())))
                    .map(|it| it.0)
                    .collect()
            };
            self.shares[nth] =
                self.share(&parts, sources, nth, homes.as_ref().filter(|_| nth != FIRST).map(residents));
            if let Err(breach) = self.shares[nth].place(retreat, &source.lock(), judge) {
                return judge.condemn(format!("of source {}, checkpoint {} {breach}", source.id, self.id));
            }
        }
        for (tenant, home) in LISTS.into_iter().zip(homes.into_iter().flatten()) {
            let alone = Vec::from_iter(
                (1..sources.len()).map(|nth| self.share(&parts, sources, nth, Some(vec![tenant]))),
            );
            if let Err(breach) = self.homes.judge(tenant, home, &self.shares, &alone, sources, judge) {
                return judge.condemn(format!("of tenant {tenant}, checkpoint {} {breach}", self.id));
            }
        }
        if shards_wait(&self.catalog) {
            self.judge_order(sources, judge);
            self.judge_grants(&parts, sources, judge);
        }
    }

    fn judge_grants(&mut self, parts: &[Part], sources: &[Postgres], judge: &mut Judge) {
        let Some(lookup) = parts.iter().find(|it| it.query == LOOKUP) else { return };
        let mut grants = std::mem::take(&mut self.grants);
        for user in LISTS {
            let bucket = lookup.prefix.clone() + &parameters(Some(user));
            let granted = self.rows_under(&bucket).filter_map(|(_, put)| granted_list(&put.data)).collect();
            let has_rows = |list: &str, shard: &Postgres| {
                !has_tenants(&self.catalog)
                    || self.home_of(list, parts).flatten().as_deref() == Some(shard.id)
            };
            if !self.touched.covers(&bucket)
                && let Err(breach) = grants.judge((user, granted), has_rows, &self.shares, sources, judge)
            {
                judge.condemn(format!("checkpoint {} {breach}", self.id));
            }
        }
        self.grants = grants;
    }

    /// No row may overtake an earlier revocation.
    fn judge_order(&self, sources: &[Postgres], judge: &mut Judge) {
        judge.count("checkpoints held to the order of revocations");
        for (shard, share) in sources.iter().zip(&self.shares).skip(1) {
            let time = share.reach.time(&shard.lock());
            if !self.shares[FIRST].is_complete_as_of(time, &sources[FIRST].lock()) {
                let (id, own, directory) = (self.id, &share.reach, &self.shares[FIRST].reach);
                judge.condemn(format!(
                    "at checkpoint {id}, {own:?} of {} has overtaken the directory's {directory:?}",
                    shard.id
                ));
            }
        }
    }

    /// Whether nothing is held, and it has exactly the latest rows.
    pub fn is_current(&self, sources: &[Postgres]) -> bool {
        self.holds.is_empty()
            && !self.is_partial()
            && self.shares.iter().zip(sources).all(|(share, source)| share.is_current(&source.lock()))
    }

    /// The rows of the buckets whose names begin so.
    fn rows_under<'a>(&'a self, start: &'a str) -> impl Iterator<Item = (&'a RowKey, &'a Put)> {
        let first: RowKey = [start, "", "", ""].map(str::to_owned);
        let rows =
            self.rows.range::<RowKey, _>(first..).take_while(move |(key, _)| key[0].starts_with(start));
        rows.map(|(key, put)| (&**key, &**put))
    }

    /// The shard that tablets are shown as a tenant's home, if any. `None` while that row is held or touched.
    fn home_of(&self, tenant: &str, parts: &[Part]) -> Option<Option<String>> {
        let bucket = parts.iter().find(|it| it.query == HOME)?.prefix.clone() + &parameters(Some(tenant));
        let home = self.rows_under(&bucket).find_map(|(_, put)| list_in(&put.data).map(str::to_owned));
        (!self.touched.covers(&bucket)).then_some(home)
    }

    /// One source's rows, or else these tenants', with that source's last place. The first source with a part's tag also answers
    /// for any row of a source without it.
    fn share(
        &self,
        parts: &[Part],
        sources: &[Postgres],
        source: usize,
        tenants: Option<Vec<&'static str>>,
    ) -> Share {
        let scope = Scope { touched: self.touched.clone(), tenants };
        let sum = |part: &Part| {
            let (start, (_, table)) = (format!("{}[", part.prefix), part.key());
            let has_tag = |nth: &usize| sources.get(*nth).is_some_and(|it| it.tags.contains(&part.tag));
            let is_own = |put: &Put| match scope.tenants {
                Some(_) => list_in(&put.data).is_none_or(|list| scope.has_list(list)),
                None => std::iter::once(put.source).chain(0..sources.len()).find(has_tag) == Some(source),
            };
            let rows =
                self.rows_under(&start).filter(|(key, _)| key[1] == table && !self.touched.covers(&key[0]));
            rows.filter(|(_, put)| is_own(put)).fold(0, |sum: u64, (_, put)| sum.wrapping_add(put.hash))
        };
        let own = parts.iter().filter(|part| sources[source].tags.contains(&part.tag));
        let mut share = self.shares[source].clone();
        share.sums = own.map(|part| (part.clone(), sum(part))).collect();
        share.scope = scope;
        share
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
            _ => vec![bucket(part, part.parameter().map(|_| user))],
        });
        let buckets = BTreeSet::from_iter(buckets);
        let is_withheld = |bucket: &&String| self.holds.covers(bucket) || self.touched.covers(bucket);
        if let Some(held) = buckets.iter().chain(&lookups).find(is_withheld) {
            return Err(format!("it was served checkpoint {}, at which {held} is held or touched", self.id));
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
