//! A model of the source database and of the leader that turns its changes into log entries.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;

use bucketsync_model::{
    AncestryEntry, BatchBuilder, Branch, Catalog, Change, Era, Event, OpId, Replaced, Row, Value,
};
use bucketsync_rules::{BoundTable, Plan, Scratch};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const HOUR_MS: u64 = 3_600_000;

const CONFIG: &str = "
bucket_definitions:
  alerts:
    priority: 1
    data: [SELECT * FROM alerts]
  list:
    parameters: SELECT list FROM members WHERE body = request.user_id()
    data: [SELECT * FROM items WHERE list = bucket.list]
";

const WORDS: [&str; 16] = [
    "pole",
    "valve",
    "rusted",
    "inspected",
    "north",
    "meter",
    "crew",
    "replace",
    "cable",
    "sealed",
    "leak",
    "urgent",
    "ground",
    "clear",
    "transformer",
    "access",
];

/// A source row. Each has the columns `id`, `list` and `body`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// Goes to everyone, at a higher priority.
    Alert(u32),
    /// Goes to the members of its list.
    Item(u32),
    /// Makes a user a member of a list.
    Member { user: u32, id: u32 },
}

/// A row from one op on: in a list, or deleted.
#[derive(Clone, Copy)]
struct Version {
    since: OpId,
    list: Option<u32>,
}

#[derive(Clone, Default)]
struct History {
    versions: Vec<Version>,
    /// Its bucket, its live PUT there, and the PUT that first brought it there.
    filed: Option<(Box<str>, Replaced, OpId)>,
}

/// All that the leader knew at one checkpoint.
pub struct Backup {
    rows: HashMap<Key, History>,
    /// Of the checkpoint's log entry.
    pub index: u64,
    pub checkpoint: OpId,
}

/// What the leader does after a restore.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColdStart {
    /// It sees no sign of one, and uses the lost ids again in this branch.
    Forks(Branch),
    /// It skips the lost ids, and says that they were lost, as release 0.3 did.
    ReportsLoss,
    /// It skips them, and tells the nodes nothing.
    Silent,
}

pub struct Source {
    tables: [BoundTable; 3],
    prefixes: Vec<String>,
    scratch: Scratch,
    body_bytes: usize,
    rows: HashMap<Key, History>,
    /// Every row that a list has ever held, and every row that is not an item.
    ever_in: HashMap<Option<u32>, BTreeSet<Key>>,
    batch: BatchBuilder,
    time_ms: u64,
    /// Entry `n` has log index `trimmed + n + 1`.
    log: Vec<Bytes>,
    trimmed: u64,
    published: OpId,
}

impl Source {
    /// Rows get a `body` of about `body_bytes`.
    pub fn new(body_bytes: usize) -> Self {
        Self::starting_after(Era::FIRST, body_bytes)
    }

    pub fn starting_after(era: Era, body_bytes: usize) -> Self {
        let plan = Plan::compile(CONFIG).expect("the config is valid");
        let definitions = plan.definitions().iter().enumerate();
        let prefixes: Vec<_> =
            definitions.map(|(at, definition)| format!("{}#{at}", definition.name)).collect();
        let fingerprints = plan.definitions().iter().map(|definition| definition.fingerprint);
        let catalog = Catalog {
            joins: plan.joins(),
            seals: plan.seals().clone(),
            fit: plan.fit(),
            layout: Default::default(),
            version: 1,
            config: CONFIG.into(),
            language_revision: plan.revision() as u32,
            prefixes: fingerprints.zip(prefixes.clone()).collect(),
        };
        let mut source = Self {
            tables: ["alerts", "items", "members"]
                .map(|table| plan.bind("public", table, &["id", "list", "body"])),
            prefixes,
            scratch: Scratch::default(),
            body_bytes,
            rows: HashMap::new(),
            ever_in: HashMap::new(),
            batch: BatchBuilder::new(era.start()),
            time_ms: HOUR_MS,
            log: Vec::new(),
            trimmed: 0,
            published: OpId::ZERO,
        };
        source.event(Event::Activate(catalog));
        source.publish();
        source
    }

    /// Makes a user a member of lists, and of no others among its first `lists.len()` memberships.
    pub fn enrol(&mut self, user: u32, lists: impl IntoIterator<Item = u32>) {
        for (id, list) in (0..).zip(lists) {
            self.put(Key::Member { user, id }, list);
        }
    }

    /// Inserts, updates or moves a row.
    pub fn put(&mut self, key: Key, list: u32) {
        let mut history = self.rows.remove(&key).unwrap_or_default();
        let since = self.batch.last_id().plus(1);
        if history.versions.last().is_none_or(|version| version.list != Some(list)) {
            self.ever_in.entry(matches!(key, Key::Item(_)).then_some(list)).or_default().insert(key);
        }
        history.versions.push(Version { since, list: Some(list) });

        let (table, id, body) = self.columns(key, since);
        let values = [Value::Integer(id.into()), Value::Integer(list.into()), Value::Text(body.into())];
        let Self { tables, prefixes, scratch, batch, .. } = self;
        let evaluated = tables[table].evaluate(&values, scratch, |output| {
            let bucket = [&prefixes[output.definition], output.parameters].concat();
            let subkey = subkey(key);
            let row = Row {
                object_type: output.object_type,
                object_id: output.object_id,
                subkey: &subkey,
                data: output.data,
            };
            if history.filed.as_ref().is_some_and(|(old, ..)| **old != bucket) {
                remove(batch, &mut history, row);
            }
            let (replaces, born) = history.filed.take().map(|(_, replaced, born)| (replaced, born)).unzip();
            let digest = row.digest();
            let id = batch.push(&bucket, Change::Put { replaces }, &row, digest);
            history.filed =
                Some((bucket.into(), Replaced { id, digest, size: row.size() }, born.unwrap_or(id)));
        });
        evaluated.expect("the rules only compare columns");
        self.rows.insert(key, history);
    }

    /// Does nothing if there is no such row.
    pub fn delete(&mut self, key: Key) {
        let Some(history) = self.rows.get_mut(&key).filter(|history| history.filed.is_some()) else { return };
        history.versions.push(Version { since: self.batch.last_id().plus(1), list: None });
        let (object_type, object_id) = match key {
            Key::Alert(id) => ("alerts", id.to_string()),
            Key::Item(id) => ("items", id.to_string()),
            Key::Member { .. } => ("", String::new()),
        };
        remove(
            &mut self.batch,
            history,
            Row { object_type, object_id: &object_id, subkey: &subkey(key), data: "" },
        );
    }

    pub fn event(&mut self, event: Event) {
        self.batch.event(event);
    }

    /// Ends a log entry with a checkpoint.
    pub fn publish(&mut self) -> OpId {
        self.published = self.end_entry(true);
        self.published
    }

    /// Ends a log entry in the middle of a transaction.
    pub fn hold(&mut self) {
        self.end_entry(false);
    }

    /// Lets an hour pass and opens the next era, if there is one.
    pub fn next_era(&mut self) {
        self.time_ms += HOUR_MS;
        if let Some(era) = self.publish().era().next() {
            self.batch = BatchBuilder::new(era.start());
            self.publish();
        }
    }

    /// Publishes a checkpoint, to which the log may later go back.
    pub fn back_up(&mut self) -> Backup {
        let checkpoint = self.publish();
        Backup { rows: self.rows.clone(), index: self.trimmed + self.log.len() as u64, checkpoint }
    }

    /// Loses every entry after the backup. Whatever they superseded is live again.
    pub fn restore(&mut self, Backup { rows, index, checkpoint: after }: Backup, start: ColdStart) {
        let ceiling = self.batch.last_id().next_block();
        self.log.truncate((index - self.trimmed) as usize);
        self.rows = rows;
        if let ColdStart::Forks(branch) = start {
            self.batch = BatchBuilder::new(after);
            return self.fork(branch);
        }
        self.batch = BatchBuilder::new(ceiling);
        let lost_before = (start == ColdStart::ReportsLoss).then_some(ceiling);
        self.event(Event::ConfirmIncarnation { incarnation: ceiling.0, lost_before });
        self.next_era();
    }

    /// From the next cold start on, a position past this point counts only with a bookmark.
    pub fn doubt(&mut self) {
        AncestryEntry::Doubt { after: self.batch.last_id() }.append_to(&mut self.batch);
    }

    /// A cold start that loses nothing.
    pub fn fork(&mut self, branch: Branch) {
        AncestryEntry::Fork { branch, after: self.batch.last_id() }.append_to(&mut self.batch);
        self.event(Event::ConfirmIncarnation { incarnation: branch.0 as u64, lost_before: None });
        self.publish();
    }

    fn end_entry(&mut self, publishes: bool) -> OpId {
        let batch = std::mem::replace(&mut self.batch, BatchBuilder::new(OpId::ZERO));
        let (entry, last_id) = batch.finish(publishes, self.time_ms).expect("op ids last");
        self.batch = BatchBuilder::new(last_id);
        self.log.push(entry);
        last_id
    }

    pub fn published(&self) -> OpId {
        self.published
    }

    /// The log entries after an index, each with its own.
    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = (u64, &Bytes)> {
        (index + 1..).zip(&self.log[(index - self.trimmed) as usize..])
    }

    /// Frees the log, once every replica has applied it.
    pub fn trim(&mut self) {
        self.trimmed += self.log.len() as u64;
        self.log.clear();
    }

    pub fn list_bucket(&self, list: u32) -> String {
        format!("{}[{list}]", self.prefixes[self.tables[1].definitions()[0]])
    }

    pub fn alerts_prefix(&self) -> &str {
        &self.prefixes[self.tables[0].definitions()[0]]
    }

    /// Of the lookup that says which lists a user is in.
    pub fn members_prefix(&self) -> &str {
        &self.prefixes[self.tables[2].definitions()[0]]
    }

    /// What a user's tablet must show at a checkpoint, by table and id. The rules play no part in it.
    pub fn truth(&self, user: u32, checkpoint: OpId) -> BTreeMap<(&'static str, String), String> {
        let live = |list: Option<u32>| {
            self.ever_in.get(&list).into_iter().flatten().filter_map(|key| {
                let versions = &self.rows.get(key)?.versions;
                let version =
                    versions[..versions.partition_point(|version| version.since <= checkpoint)].last()?;
                Some((*key, version.since, version.list?))
            })
        };
        let is_own = |key: &Key| matches!(key, Key::Member { user: member, .. } if *member == user);
        let lists = live(None).filter(|(key, ..)| is_own(key)).map(|(.., list)| list);
        let items = lists.flat_map(|list| live(Some(list)).filter(move |(.., now)| *now == list));
        let rows = live(None).filter(|(key, ..)| matches!(key, Key::Alert(_))).chain(items);
        rows.map(|(key, since, list)| {
            let (table, id, body) = self.columns(key, since);
            (
                (["alerts", "items"][table], id.to_string()),
                format!(r#"{{"id":{id},"list":{list},"body":"{body}"}}"#),
            )
        })
        .collect()
    }

    /// A row's table, id and body. The body differs in every version.
    fn columns(&self, key: Key, since: OpId) -> (usize, u32, String) {
        let (table, id) = match key {
            Key::Alert(id) => (0, id),
            Key::Item(id) => (1, id),
            Key::Member { user, id } => return (2, id, format!("user{user}")),
        };
        let (mut rng, mut body) = (SmallRng::seed_from_u64(since.0), since.to_string());
        while body.len() < self.body_bytes {
            let (word, number) =
                (WORDS.choose(&mut rng).expect("there are words"), rng.random_range(0..1000));
            write!(body, " {word} {number}").expect("a string takes any text");
        }
        (table, id, body)
    }
}

fn subkey(key: Key) -> String {
    let (Key::Alert(id) | Key::Item(id) | Key::Member { id, .. }) = key;
    format!("{id:011x}")
}

fn remove(batch: &mut BatchBuilder, history: &mut History, row: Row) {
    if let Some((bucket, replaces, born)) = history.filed.take() {
        let row = Row { data: "", ..row };
        batch.push(&bucket, Change::Remove { replaces, born }, &row, row.digest());
    }
}
