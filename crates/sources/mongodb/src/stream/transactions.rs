//! Changes as ingest's events.
//!
//! An update may lack its post-image: they are off, or have expired. MongoDB's own lookup would give the document as it is
//! now, beside others as they were. We read it from a snapshot instead, and end the transaction no earlier than that
//! snapshot's time. Any later write to the document is then in the same transaction, so each one ends as it was at the end.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bucketsync_source_api::{
    CommitId, Contents, Cursor, Error, Event, ObjectId, OldTuple, Result, TableName, Tuple, Wanted,
};
use mongodb::bson::{RawArrayBuf, RawDocumentBuf, cstr, rawdoc};
use tokio::sync::mpsc;

use super::change::{Change, Kind};
use super::reader::Anchor;
use crate::client::{Failure, Hello, Time};
use crate::control::Control;
use crate::{catalog, key, snapshot};

const MAX_BATCH_BYTES: usize = 1 << 20;
/// Of the ids in one query.
const MAX_QUERY_BYTES: usize = 1 << 20;
const QUERIES_AT_ONCE: usize = 16;
/// One collection may put off everybody's commit this often. It is then copied, for which only its own readers wait.
const MAX_RENEWALS: u32 = 8;

/// A transaction's id is the second in which it ends, if that is known at its start.
const END_UNKNOWN: u32 = 0;

fn latest_end(transaction: &CommitId) -> Option<Time> {
    (transaction.id != END_UNKNOWN).then(|| Time(u64::from(transaction.id) << 32 | u64::from(u32::MAX)))
}

/// What a snapshot at this time has.
pub struct ContainedBy(pub Time);

impl Contents for ContainedBy {
    fn surely_contains(&self, transaction: &CommitId) -> bool {
        latest_end(transaction).is_some_and(|end| end <= self.0)
    }
}

/// The `{_id}` of each document, by its key.
type Ids = HashMap<String, RawDocumentBuf>;

/// How a collection's updated documents are read.
#[derive(Clone, Copy, PartialEq)]
enum Lookup {
    Together,
    /// In a clustered collection, one query would scan from its lowest id to its highest.
    Singly,
    /// It cannot be synced as it is now.
    Never,
}

pub struct Transactions {
    control: Control,
    sender: mpsc::Sender<Result<Vec<Event>>>,
    events: Vec<Event>,
    bytes: usize,
    /// The last change of the last whole transaction that has been delivered.
    anchor: Anchor,
    is_open: bool,
    /// What has been delivered is as of times up to this, so there can be no commit before it.
    horizon: Time,
    /// The open transaction is a resumed one, whose id says that it has no change after this.
    limit: Option<Time>,
    declared: HashMap<ObjectId, Arc<TableName>>,
    opened_at: Time,
    hello: Hello,
    /// By the catalog, as it was some time after the last DDL that the stream has shown.
    lookups: HashMap<TableName, Lookup>,
    /// How many lookups of each collection have moved the open transaction's horizon.
    renewals: HashMap<TableName, u32>,
}

impl Transactions {
    /// `now` is the time of an event that is later than all that an earlier leader can have read.
    pub fn new(
        control: Control,
        hello: Hello,
        sender: mpsc::Sender<Result<Vec<Event>>>,
        anchor: Anchor,
        unfinished: Option<CommitId>,
        now: Time,
    ) -> Self {
        Self {
            control,
            sender,
            events: Vec::from_iter(unfinished.map(Event::Begin)),
            bytes: 0,
            is_open: unfinished.is_some(),
            horizon: unfinished.map_or(anchor.time, |it| latest_end(&it).unwrap_or(now).min(now)),
            limit: unfinished.as_ref().and_then(latest_end),
            anchor,
            declared: HashMap::new(),
            opened_at: now,
            hello,
            lookups: HashMap::new(),
            renewals: HashMap::new(),
        }
    }

    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// No change with the time of the last of these is still to come.
    ///
    /// An earlier leader's marker begins a transaction. After a restore, documents are then looked up about as that leader did.
    pub async fn deliver_whole(&mut self, mut changes: Vec<Change>, wanted: &Wanted) -> Result<()> {
        let (mut parts, earlier) = (Vec::new(), changes.partition_point(|it| it.time < self.opened_at));
        for at in (1..earlier).rev() {
            if matches!(changes[at].kind, Kind::Marker(Some(_))) {
                parts.push(changes.split_off(at));
            }
        }
        parts.push(changes);
        while let Some(part) = parts.pop() {
            self.deliver_as_one(part, wanted).await?;
        }
        Ok(())
    }

    async fn deliver_as_one(&mut self, changes: Vec<Change>, wanted: &Wanted) -> Result<()> {
        let changes = self.end_at_limit(changes, wanted).await?;
        let Some(last) = changes.last() else { return Ok(()) };
        self.anchor = Anchor::of(last, self.hello.reign);
        // A copy whose snapshot is said to contain a drop would not start again, though the collection may be back by now.
        let is_inexact =
            |it: &Change| matches!(it.kind, Kind::Updated(..) | Kind::Dropped | Kind::Renamed(_));
        let is_exact = !changes.iter().any(|it| is_inexact(it) && is_synced(&it.name, wanted));
        let id = if is_exact { last.time.seconds() as u32 } else { END_UNKNOWN };
        self.translate(changes, id, wanted).await?;
        if self.anchor.time >= self.horizon {
            self.close();
        }
        self.flush().await
    }

    pub async fn deliver_part(&mut self, changes: Vec<Change>, wanted: &Wanted) -> Result<()> {
        let changes = self.end_at_limit(changes, wanted).await?;
        self.translate(changes, END_UNKNOWN, wanted).await?;
        self.flush().await
    }

    /// If these changes pass the limit, commits those before it. Returns the rest.
    async fn end_at_limit(&mut self, mut changes: Vec<Change>, wanted: &Wanted) -> Result<Vec<Change>> {
        let past = self.limit.and_then(|limit| changes.iter().position(|it| it.time > limit));
        let Some(past) = past else { return Ok(changes) };
        let rest = changes.split_off(past);
        if let Some(last) = changes.last() {
            self.anchor = Anchor::of(last, self.hello.reign);
        }
        self.translate(changes, END_UNKNOWN, wanted).await?;
        self.close();
        Ok(rest)
    }

    fn close(&mut self) {
        let (end, cursor) = (self.anchor.time.next().into(), Some(Cursor::new(self.anchor.clone())));
        self.limit = None;
        self.renewals.clear();
        self.events.push(match std::mem::take(&mut self.is_open) {
            true => Event::Commit { end, cursor },
            false => Event::Idle { position: end, cursor },
        });
    }

    async fn translate(&mut self, changes: Vec<Change>, id: u32, wanted: &Wanted) -> Result<()> {
        let (Some(first), Some(last)) = (changes.first(), changes.last()) else { return Ok(()) };
        let begin = CommitId { position: first.time.into(), id, time: last.wall };
        self.horizon = self.horizon.max(last.time);
        self.events.extend(self.is_open.then_some(Event::Time(last.wall)));
        let (mut lacking, mut current) = (BTreeMap::<_, Ids>::new(), None::<(Arc<TableName>, _)>);
        for Change { name, kind, wall, bytes, .. } in changes {
            if !current.as_ref().is_some_and(|(current, _)| Arc::ptr_eq(current, &name)) {
                current = Some((name.clone(), is_synced(&name, wanted).then(|| catalog::id(&name))));
            }
            let table = current.as_ref().and_then(|(_, table)| *table);
            let target = if let Kind::Renamed(target) = &kind { Some(target) } else { None };
            let target = target.filter(|it| is_synced(it, wanted)).cloned();
            let matters = match kind {
                Kind::Marker(None) | Kind::Harmless | Kind::Invalidated => false,
                Kind::Marker(Some(_)) => true,
                Kind::Unknown(_) if name.name.is_empty() => true,
                _ => table.is_some() || target.is_some(),
            };
            if !matters {
                continue;
            }
            if !std::mem::replace(&mut self.is_open, true) {
                self.events.push(Event::Begin(begin));
            }
            if matches!(kind, Kind::Created | Kind::CreatedCapped | Kind::Dropped | Kind::Renamed(_)) {
                self.lookups.clear();
            }
            table.inspect(|&table| self.declare(table, &name));
            match (kind, table) {
                (Kind::Marker(Some(content)), _) => self.events.push(Event::Marker { content, time: wall }),
                (Kind::Written(new), Some(table)) => {
                    self.events.push(Event::Update { table, old: None, new })
                }
                (Kind::Deleted(key), Some(table)) => self.events.push(deletion(table, &key)),
                (Kind::Updated(key, id), _) => _ = lacking.entry(name).or_default().insert(key, id),
                (Kind::Unknown(reason), _) => {
                    self.events.push(Event::Recopy { tables: table.map(|_| vec![(*name).clone()]), reason });
                }
                (Kind::Created, _) => self.events.push(Event::SchemaChanged),
                (Kind::CreatedCapped, _) => {
                    self.events.push(Event::SchemaChanged);
                    self.recopy(&name, "it may have been made with its documents".into());
                }
                // It was dropped or renamed.
                (_, table) => {
                    self.events.extend(table.map(|table| Event::Truncate { tables: vec![table] }));
                    self.events.push(Event::SchemaChanged);
                    // It may be back by the time that it is described. Its absence must not then lift a denial.
                    self.events.extend(table.map(|_| Event::Recopy {
                        reason: "it was dropped or renamed".into(),
                        tables: Some(vec![(*name).clone()]),
                    }));
                    self.events.extend(target.map(|target| Event::Recopy {
                        reason: format!("{name} was renamed to {target}"),
                        tables: Some(vec![target]),
                    }));
                }
            }
            self.count(bytes).await?;
        }
        // These are as of a time no earlier than any change above, so they may come last.
        for (name, ids) in lacking {
            self.look_up(&name, ids).await?;
        }
        Ok(())
    }

    fn declare(&mut self, table: ObjectId, name: &Arc<TableName>) {
        if self.declared.get(&table) != Some(name) {
            self.declared.insert(table, name.clone());
            self.events.push(Event::Declare {
                table,
                name: (**name).clone(),
                revision: catalog::REVISION.into(),
            });
        }
    }

    /// If the server has forgotten the horizon's time, the transaction must go on until the present. One with a limit
    /// cannot, and has the collection copied.
    async fn look_up(&mut self, name: &TableName, mut ids: Ids) -> Result<()> {
        let lookup = self.lookup_of(name).await?;
        if lookup == Lookup::Never {
            self.recopy(name, "its updated documents cannot be read".into());
            return Ok(());
        }
        let (mut ids_at_renewal, renewals) = (None, self.renewals.get(name).copied().unwrap_or(0));
        while !ids.is_empty() {
            match self.look_up_some(name, lookup, &mut ids).await {
                Ok(()) => {}
                Err(failure) if !failure.is_of_snapshot() => return Err(failure.into()),
                Err(failure)
                    if self.limit.is_some()
                        || renewals == MAX_RENEWALS
                        || ids_at_renewal.replace(ids.len()) == Some(ids.len()) =>
                {
                    self.recopy(
                        name,
                        format!("its updated documents cannot be read: {}", Error::from(failure)),
                    );
                    break;
                }
                Err(_) => {
                    self.renewals.insert(name.clone(), renewals + 1);
                    self.horizon = self.control.barrier().await?;
                }
            }
        }
        Ok(())
    }

    fn recopy(&mut self, name: &TableName, reason: String) {
        self.events.push(Event::Recopy { tables: Some(vec![name.clone()]), reason });
    }

    async fn lookup_of(&mut self, name: &TableName) -> Result<Lookup> {
        if let Some(&known) = self.lookups.get(name) {
            return Ok(known);
        }
        let lookup = match catalog::find(&self.control.client, name).await? {
            Some(listed) if listed.problem(&self.hello).is_some() => Lookup::Never,
            Some(listed) if listed.is_clustered => Lookup::Singly,
            _ => Lookup::Together,
        };
        self.lookups.insert(name.clone(), lookup);
        Ok(lookup)
    }

    async fn look_up_some(&mut self, name: &TableName, lookup: Lookup, ids: &mut Ids) -> Result<(), Failure> {
        let (table, mut asked, mut queries) = (catalog::id(name), Vec::new(), Vec::<RawArrayBuf>::new());
        for (key, id) in &*ids {
            if lookup == Lookup::Singly || queries.is_empty() {
                queries.push(RawArrayBuf::new());
            }
            let values = queries.last_mut().expect("one was pushed");
            asked.push(key.clone());
            id.get("_id").into_iter().flatten().for_each(|id| values.push(id));
            if values.as_bytes().len() >= MAX_QUERY_BYTES || queries.len() == QUERIES_AT_ONCE {
                break;
            }
        }
        let cursors = Vec::from_iter(queries.into_iter().map(|values| {
            let mut command = snapshot::find(&name.name, self.horizon);
            command.append(cstr!("filter"), rawdoc! {"_id": {"$in": values}});
            self.control.client.read(&name.schema, command, asked.len() as i32)
        }));
        for mut batches in cursors {
            while let Some(batch) = batches.next().await? {
                for document in batch.documents()? {
                    let document = document?;
                    let (key, bytes) = (key::of(document)?, document.as_bytes());
                    ids.remove(&key);
                    self.events.push(Event::Update {
                        table,
                        old: None,
                        new: Tuple::with_document(&key, bytes),
                    });
                    self.count(bytes.len()).await?;
                }
            }
        }
        let gone = asked.iter().filter(|key| ids.remove(*key).is_some());
        self.events.extend(gone.map(|key| deletion(table, key)));
        Ok(())
    }

    async fn count(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes >= MAX_BATCH_BYTES { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<()> {
        self.bytes = 0;
        if !self.events.is_empty() && self.sender.send(Ok(std::mem::take(&mut self.events))).await.is_err() {
            return Err(Error::Transient("the stream was dropped".into()));
        }
        Ok(())
    }
}

fn is_synced(name: &TableName, wanted: &Wanted) -> bool {
    !name.name.is_empty() && wanted.contains(name) && !catalog::is_internal(&name.name)
}

fn deletion(table: ObjectId, key: &str) -> Event {
    Event::Delete { table, old: OldTuple::Key(Tuple::with_document(key, &[])) }
}
