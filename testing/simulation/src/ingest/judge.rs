//! Replays the log into plain maps, and holds every checkpoint against the source's history.
//!
//! The definitions that a checkpoint does not hold must all have the rows of one commit, no earlier than the last
//! checkpoint's. What those rows are is worked out here, without the rules engine, and whatever a table or column is called
//! at the time. It does not judge lookups, or what the store and the sessions make of the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::{
    ANCESTRY_BUCKET, Ancestry, AncestryEntry, Batch, Branch, Catalog, Change, Event, Holds, OpId, Replaced,
    Row, bucket_prefix, fenced_incarnation,
};
use bucketsync_postgres_api::ObjectId;
use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::database::{BODY, ID, ITEMS, LIST, NAMES, NOTES, State, TAGS};
use super::source::FakeServer;

/// Each with its table, and its text in a sync config.
pub const DEFINITIONS: [(&str, usize, &str); 5] = [
    (
        "items",
        ITEMS,
        "{parameters: SELECT request.user_id() AS list, data: [SELECT * FROM items WHERE list = bucket.list]}",
    ),
    ("ids", ITEMS, "{data: [SELECT id FROM items]}"),
    ("extras", ITEMS, "{data: [\"SELECT id, extra FROM items\"]}"),
    ("notes", NOTES, "{data: [\"SELECT id, body FROM notes WHERE ifnull(list, '') != '0'\"]}"),
    ("tags", TAGS, "{data: [SELECT * FROM tags]}"),
];

/// The queries that the definition `mixed` gains and loses, each with its table. It has at most one on each.
pub const EDITS: [(&str, usize, &str); 6] = [
    ("all items", ITEMS, "SELECT id, list FROM items WHERE list = bucket.list"),
    ("some items", ITEMS, "SELECT id, list FROM items WHERE list = bucket.list AND list != '2'"),
    ("open notes", NOTES, "SELECT id, list, body FROM notes WHERE list = bucket.list AND list != '0'"),
    ("some notes", NOTES, "SELECT id, list, body FROM notes WHERE list = bucket.list AND list = '1'"),
    ("bare notes", NOTES, "SELECT id, list FROM notes WHERE list = bucket.list AND list != '0'"),
    ("all tags", TAGS, "SELECT id, list, body FROM tags WHERE list = bucket.list"),
];

/// Bucket, object type, object id and subkey.
type RowKey = [String; 4];

/// The rows that one query puts in a definition's buckets.
#[derive(Clone)]
struct Part {
    prefix: String,
    /// Its name in [`DEFINITIONS`] or [`EDITS`], or "none" for a table of which the definition must have no row.
    query: &'static str,
    table: usize,
}

impl Part {
    fn key(&self) -> (String, String) {
        (self.prefix.clone(), NAMES[self.table].to_owned())
    }
}

#[derive(Default)]
pub struct Judge {
    pub breach: Option<String>,
    pub counts: BTreeMap<&'static str, u64>,
    /// Of every entry, with its changes to the row index.
    pub digest: u64,
    /// The earliest commit that the last checkpoint can be of.
    commit: usize,
    last_id: OpId,
    /// Each live PUT, published or not.
    live: BTreeMap<RowKey, (Replaced, u64)>,
    events: Vec<Event>,
    /// The published rows, by prefix and object type.
    published: BTreeMap<(String, String), Vec<u64>>,
    ancestry: Ancestry,
    /// The last id that an op or a checkpoint took.
    last_used: OpId,
    /// The incarnation that served each branch.
    servers: BTreeMap<Branch, u64>,
    catalog: Catalog,
    holds: Holds,
    /// The parts that tablets last had rows of, each with the table that those came from.
    served: BTreeMap<(String, String), ObjectId>,
}

impl Judge {
    pub fn count(&mut self, what: &'static str) {
        tracing::info!("{what}");
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn condemn(&mut self, breach: impl ToString) {
        self.breach.get_or_insert_with(|| breach.to_string());
    }

    pub fn apply(&mut self, entry: &Bytes, server: &FakeServer) {
        self.digest = xxh3_64_with_seed(entry, self.digest);
        let batch = Batch::decode(entry).expect("ingest writes whole batches");
        if batch.after < self.last_id {
            self.condemn(format!("ids went back from {} to {}", self.last_id, batch.after));
        }
        self.last_id = batch.last_id();
        for op in batch.ops().map(|op| op.expect("ingest writes whole ops")) {
            let row = Row::decode(op.row).expect("ingest writes whole rows");
            let key = [op.bucket, row.object_type, row.object_id, row.subkey].map(str::to_owned);
            if op.change.replaces() != self.live.remove(&key).map(|(put, _)| put) {
                self.condemn(format!("the op on {key:?} does not name the one that it replaces"));
            }
            if (op.bucket.starts_with("notes") || op.bucket.starts_with("mixed"))
                && row.data.contains("secret")
            {
                self.condemn(format!("{key:?} is secret, and is in the log"));
            }
            if op.bucket == ANCESTRY_BUCKET {
                self.extend_ancestry(op.id, AncestryEntry::decode(row).expect("ingest writes whole entries"));
            }
            self.last_used = op.id;
            if let Change::Put { .. } = op.change {
                let put = Replaced { id: op.id, digest: op.digest, size: row.size() };
                self.live.insert(key, (put, hash_of_op(op.bucket, row.data)));
            }
        }
        for event in &batch.events {
            if let Event::ConfirmIncarnation { incarnation, .. } = event {
                self.confirm(*incarnation);
            }
        }
        self.events.extend(batch.events);
        if batch.publishes {
            self.last_used = self.last_id;
            self.publish();
            self.count("checkpoints judged");
            self.match_commit(self.commit, server);
        }
    }

    /// Nothing is ever restored here, so every id that a tablet may hold must still count after a fork.
    fn extend_ancestry(&mut self, id: OpId, entry: AncestryEntry) {
        if let AncestryEntry::Fork { branch, after } = entry {
            self.count("branches");
            if self.ancestry.shared_through(branch).is_some() || !(self.last_used..id).contains(&after) {
                self.condemn(format!("{entry:?} came at {id}, after {}", self.last_used));
            }
        }
        self.ancestry.add(id, entry);
    }

    /// No two incarnations serve one branch. They are counted from 1, so any other number withdraws one.
    fn confirm(&mut self, named: u64) {
        let incarnation = named.min(fenced_incarnation(named));
        if u32::try_from(incarnation).is_ok()
            && *self.servers.entry(self.ancestry.current()).or_insert(incarnation) != incarnation
        {
            self.condemn(format!("incarnation {incarnation} serves with no branch of its own"));
        }
    }

    /// The last checkpoint must hold this commit, or a later one.
    pub fn match_commit(&mut self, least: usize, server: &FakeServer) {
        let parts = self.unheld();
        let is_match = |&commit: &usize| parts.iter().all(|part| self.may_serve(part, commit, server));
        match (least.max(self.commit)..server.commits.len()).find(is_match) {
            Some(commit) => self.commit = commit,
            None => {
                let (id, found) = (self.last_id, self.describe_mismatch(server));
                self.condemn(format!("checkpoint {id} has the rows of no commit from {least} on: {found}"))
            }
        }
        for part in parts {
            let table = server.commits[self.commit].state.tables[part.table].oid;
            match self.sum(&part) {
                0 => self.served.remove(&part.key()),
                _ => self.served.insert(part.key(), table),
            };
        }
    }

    fn describe_mismatch(&self, server: &FakeServer) -> String {
        let describe = |part: &Part| {
            let last = (0..server.commits.len()).rfind(|&commit| self.may_serve(part, commit, server));
            format!(
                "{} ({}) has {} rows, last right at {last:?}",
                part.prefix,
                part.query,
                self.rows(part).count()
            )
        };
        format!(
            "{}; of {} commits",
            Vec::from_iter(self.unheld().iter().map(describe)).join(", "),
            server.commits.len()
        )
    }

    /// Whether nothing is held, and tablets have exactly the latest rows.
    pub fn is_current(&self, server: &FakeServer) -> bool {
        self.holds.is_empty()
            && self.unheld().iter().all(|part| self.sum(part) == expected(part, server.latest()))
    }

    fn publish(&mut self) {
        for event in std::mem::take(&mut self.events) {
            match event {
                Event::Activate(catalog) => {
                    self.count("deploys");
                    let is_back = |prefix: &String| {
                        self.served.keys().any(|(it, _)| it == prefix)
                            && !self.catalog.prefixes.values().any(|it| it == prefix)
                    };
                    if catalog.prefixes.values().any(is_back) {
                        self.count("rollbacks to a standby");
                    }
                    let is_taken_over = |(fingerprint, prefix): (_, &String)| {
                        self.catalog.prefixes.iter().any(|it| it.1 == prefix && it.0 != fingerprint)
                    };
                    if catalog.prefixes.iter().any(is_taken_over) {
                        self.count("edited definitions that kept their buckets");
                    }
                    tracing::info!(prefixes = ?Vec::from_iter(catalog.prefixes.values()));
                    self.catalog = catalog;
                }
                Event::Hold(holds) => {
                    self.count("changes of holds");
                    tracing::info!(?holds);
                    self.holds = holds;
                }
                Event::DropBuckets { prefix } => {
                    self.live.retain(|[bucket, ..], _| bucket_prefix(bucket) != prefix)
                }
                Event::ConfirmIncarnation { .. } | Event::RaiseWriteFloor(_) | Event::Revoke(_) => {}
            }
        }
        self.published.clear();
        for ([bucket, table, ..], (_, hash)) in &self.live {
            self.published.entry((bucket_prefix(bucket).to_owned(), table.clone())).or_default().push(*hash);
        }
    }

    fn unheld(&self) -> Vec<Part> {
        let mut parts = Vec::new();
        for prefix in self.catalog.prefixes.values().filter(|prefix| !self.holds.covers(prefix)) {
            let part = |query, table| Part { prefix: prefix.clone(), query, table };
            match DEFINITIONS.iter().find(|(name, ..)| prefix.starts_with(&format!("{name}#"))) {
                Some(&(name, table, _)) => parts.push(part(name, table)),
                None => parts.extend([ITEMS, NOTES, TAGS].map(|table| {
                    let is_listed = |sql| self.catalog.config.contains(&format!("\"{sql}\""));
                    let listed = EDITS.iter().find(|(_, of, sql)| *of == table && is_listed(sql));
                    part(listed.map_or("none", |(name, ..)| name), table)
                })),
            }
        }
        parts
    }

    fn sum(&self, part: &Part) -> u64 {
        self.rows(part).copied().fold(0, u64::wrapping_add)
    }

    fn rows(&self, part: &Part) -> impl Iterator<Item = &u64> {
        self.published.get(&part.key()).into_iter().flatten()
    }

    fn may_serve(&self, part: &Part, commit: usize, server: &FakeServer) -> bool {
        let (sum, table, state) = (self.sum(part), part.table, &server.commits[commit].state);
        let later = || server.commits[commit..].iter().map(|it| &it.state);
        // A definition may be deployed ahead of its table, and the last one of that name may have been dropped.
        let has_no_table = |state: &Arc<State>| match self.served.get(&part.key()) {
            Some(&oid) => ![oid, state.tables[table].last_named].contains(&state.tables[table].oid),
            None => !state.resolves(table),
        };
        sum == expected(part, state) || sum == 0 && later().any(has_no_table)
    }
}

fn expected(part: &Part, state: &State) -> u64 {
    hashes(part, state).fold(0, u64::wrapping_add)
}

/// One for each of a part's rows. Identical source rows make one.
fn hashes<'a>(part: &Part, state: &'a State) -> impl Iterator<Item = u64> + use<'a> {
    let (name, is_by_list) = (part.query, part.query == "items" || part.prefix.starts_with("mixed#"));
    let passes = |list: &str| match name {
        "none" => false,
        "notes" | "open notes" | "bare notes" => list != "0",
        "some notes" => list == "1",
        "some items" => list != "2",
        _ => true,
    };
    let rows = BTreeSet::from_iter(state.tables[part.table].rows.iter().filter(|row| passes(&row[&LIST])));
    rows.into_iter().map(move |row| {
        let fields = row.iter().filter_map(|(&column, value)| match (column, name) {
            (ID, _) => Some(("id", value)),
            (_, "ids") | (LIST, "notes") | (LIST | BODY, "extras") => None,
            (BODY, "all items" | "some items" | "bare notes") => None,
            (BODY, _) => Some(("body", value)),
            (LIST, _) => Some(("list", value)),
            _ => ["items", "extras", "tags"].contains(&name).then_some(("extra", value)),
        });
        let parameters = if is_by_list { format!("[\"{}\"]", row[&LIST]) } else { "[]".into() };
        hash(&parameters, fields.map(|(column, value)| (column, &**value)))
    })
}

fn hash_of_op(bucket: &str, data: &str) -> u64 {
    let fields: BTreeMap<&str, Option<&str>> = serde_json::from_str(data).unwrap_or_default();
    let fields = fields.iter().filter_map(|(&column, &value)| Some((column, value?)));
    hash(&bucket[bucket_prefix(bucket).len()..], fields)
}

/// The order of the fields does not matter. A value is known by its length and its start, which is random.
fn hash<'a>(parameters: &str, fields: impl Iterator<Item = (&'a str, &'a str)>) -> u64 {
    let field = |(column, value): (&str, &str)| {
        xxh3_64_with_seed(
            &value.as_bytes()[..value.len().min(64)],
            xxh3_64(column.as_bytes()) ^ value.len() as u64,
        )
    };
    xxh3_64_with_seed(parameters.as_bytes(), fields.map(field).fold(0, u64::wrapping_add))
}
