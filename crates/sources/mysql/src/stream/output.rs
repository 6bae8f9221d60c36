//! Ingest's events: it numbers transactions, and leaves out those that concern no wanted table.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bucketsync_source_api::{CommitId, Event, Position, TableName};

use super::cursor::SharedPlace;
use super::written::Written;
use crate::binlog::{Offset, Start};
use crate::catalog::Definition;
use crate::gtid::{Gtid, Origin};
use crate::progress::Progress;

pub struct Output {
    progress: Arc<Progress>,
    pub events: Vec<Event>,
    /// About how much memory the events take. It is 0 only if there are none.
    pub bytes: usize,
    pub shared_place: SharedPlace,
    /// The next transaction's. Each takes one, delivered or not.
    position: Position,
    /// The last end that was given.
    given: Position,
    /// The transaction that the binlog is in.
    pub start: Option<Start>,
    is_begun: bool,
    /// One that is partly in the log. It is begun at once, and takes in any that come before it.
    unfinished: Option<CommitId>,
    /// The tables that the open transaction has had copied again.
    recopied: BTreeSet<TableName>,
    declared: HashMap<u32, Arc<Definition>>,
    /// The definitions by which the rows among the events were read.
    read_by: Vec<Arc<Definition>>,
    /// While ingest is asking for rows to be completed.
    pub written: Option<Written>,
}

fn commit_id(position: Position, start: &Start) -> CommitId {
    CommitId {
        position,
        id: start.gtid.number as u32,
        time: UNIX_EPOCH + Duration::from_micros(start.micros),
    }
}

impl Output {
    pub fn new(
        progress: Arc<Progress>,
        shared_place: SharedPlace,
        position: Position,
        unfinished: Option<CommitId>,
    ) -> Self {
        Self {
            progress,
            events: unfinished.map(Event::Begin).into_iter().collect(),
            bytes: usize::from(unfinished.is_some()),
            shared_place,
            position: unfinished.map_or(position, |it| it.position),
            given: position,
            start: None,
            is_begun: unfinished.is_some(),
            unfinished,
            recopied: BTreeSet::new(),
            declared: HashMap::new(),
            read_by: Vec::new(),
            written: None,
        }
    }

    pub fn is_between_transactions(&self) -> bool {
        self.start.is_none() && self.unfinished.is_none()
    }

    pub fn awaits_unfinished(&self) -> bool {
        self.start.is_none() && self.unfinished.is_some()
    }

    pub fn begin(&mut self, start: Start) {
        self.unfinished.take_if(|it| *it == commit_id(it.position, &start));
        let mut state = self.progress.state();
        state.applied.insert(&start.gtid);
        if self.unfinished.is_none() {
            state.note_delivered(self.position, &start.gtid);
        }
        self.start = Some(start);
    }

    pub fn end(&mut self, at: Offset, is_record_write: bool) {
        let Some(start) = self.start.take() else { return };
        match is_record_write && !self.is_begun {
            true => self.shared_place.pass_record_write(start, at),
            false => self.shared_place.pass(start, at),
        }
        if self.unfinished.is_none() {
            self.position.0 += 1;
            self.recopied.clear();
            if std::mem::take(&mut self.is_begun) {
                self.given = self.position;
                self.push(Event::Commit { end: self.position, cursor: Some(self.shared_place.cursor()) });
            }
        }
    }

    /// Within a transaction, it begins that first.
    pub fn push(&mut self, event: Event) {
        if let Some(start) = self.start.as_ref().filter(|_| !self.is_begun) {
            self.events.push(Event::Begin(commit_id(self.position, start)));
            self.is_begun = true;
        }
        self.written.take_if(|it| it.note(&event, &self.declared).is_none());
        self.events.push(event);
        self.bytes += size_of::<Event>();
    }

    /// Returns the table's id.
    pub fn declare(&mut self, table: &Arc<Definition>, id: u32) -> u32 {
        if !self.declared.get(&id).is_some_and(|known| Arc::ptr_eq(known, table)) {
            self.declared.insert(id, table.clone());
            self.push(Event::Declare { table: id, name: table.name.clone(), revision: table.revision() });
        }
        id
    }

    pub fn note_read_by(&mut self, table: &Arc<Definition>) {
        if !self.read_by.iter().rev().any(|known| Arc::ptr_eq(known, table)) {
            self.read_by.push(table.clone());
        }
    }

    pub fn take_read_by(&mut self) -> Vec<Arc<Definition>> {
        std::mem::take(&mut self.read_by)
    }

    /// Has a table copied again, in place of each of its rows that is yet to be taken.
    pub fn retract(&mut self, definition: &Definition, reason: &str) {
        let id = definition.id();
        self.written = None;
        for event in &mut self.events {
            if let Event::Insert { table, .. }
            | Event::Update { table, .. }
            | Event::Delete { table, .. }
            | Event::Refetch { table, .. } = event
                && *table == id
            {
                *event = Event::Recopy { tables: Some(vec![definition.name.clone()]), reason: reason.into() };
            }
        }
    }

    pub fn recopy<'a>(&mut self, names: impl IntoIterator<Item = &'a TableName>, reason: &str) {
        let names: Vec<_> =
            names.into_iter().filter(|&name| self.recopied.insert(name.clone())).cloned().collect();
        if !names.is_empty() {
            self.push(Event::Recopy { tables: Some(names), reason: reason.into() });
        }
    }

    /// Between transactions, takes a position for one of our own, which no snapshot is known to contain.
    pub fn reserve(&mut self, time: Duration) -> CommitId {
        let (gtid, position) =
            (Gtid { origin: Origin { uuid: 0, tag: String::new() }, number: 0 }, self.position);
        self.progress.state().note_delivered(position, &gtid);
        self.position.0 += 1;
        CommitId { position, id: 0, time: UNIX_EPOCH + time }
    }

    /// As [`Self::recopy`], between transactions.
    pub fn recopy_now(&mut self, names: Vec<TableName>, reason: &str, second: u64) {
        let id = self.reserve(Duration::from_secs(second));
        self.push(Event::Begin(id));
        self.push(Event::Recopy { tables: Some(names), reason: reason.into() });
        self.given = self.position;
        self.push(Event::Commit { end: self.position, cursor: Some(self.shared_place.cursor()) });
    }

    /// Has the cursor stored, although no transaction has been read.
    pub fn step(&mut self) {
        self.position.0 += u64::from(self.is_between_transactions());
    }

    /// Between transactions, says that those which were left out have been passed.
    pub fn idle(&mut self) {
        if self.is_between_transactions() && self.given < self.position {
            self.given = self.position;
            self.push(Event::Idle { position: self.position, cursor: Some(self.shared_place.cursor()) });
        }
    }

    pub fn take(&mut self) -> Vec<Event> {
        self.bytes = 0;
        std::mem::take(&mut self.events)
    }
}
