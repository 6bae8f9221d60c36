//! Applies the stream's messages to the writer, in order.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_postgres_api::{Error, Message, ObjectId, Position, Publication};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::catalog::CatalogWatch;
use super::event::Action;
use super::markers::MARKER_PREFIX;
use super::relations::{Reading, Relations};
use super::replay::{may_be_replay, stored_table};
use super::row::RowWriter;
use crate::RowIndex;
use crate::delay::Delay;
use crate::index::progress::{Progress, Transaction};
use crate::index::record::RowRecord;
use crate::reconcile::Copies;
use crate::recorder::assume_loss;
use crate::rows::outputs::Outputs;
use crate::rows::prepare::{Changes, Layouts, PreparedChange, RowMessage};
use crate::rows::rules::Rules;
use crate::state::PublishGate;
use crate::stop::{Result, Stop};
use crate::table::SyncedTable;
use crate::writer::Writer;

/// Some tens of milliseconds of work. The rest of a larger `TRUNCATE` is left to a repair, so that only the table's
/// readers wait for it.
const TRUNCATED_AT_ONCE: usize = 50_000;
/// `status` names a transaction with this many changes.
const LARGE_TRANSACTION: u64 = 10_000;
/// It names the log, whatever else is going on, once an entry has taken this long.
const SLOW_LOG: Duration = Duration::from_secs(1);

pub struct StreamReader {
    index: Arc<RowIndex>,
    rows: RowWriter,
    /// A chunk, and how far it has been applied.
    unread: Option<(Changes, usize)>,
    /// The transaction that the stream began last.
    xid: u32,
    /// How many changes of the current transaction this stream has delivered, once it has begun one.
    changes_seen: Option<u64>,
    /// A hash of their tables.
    tables_seen: u64,
    /// Why the source cannot finish the current transaction, once it has said so.
    unprintable: Option<String>,
    relations: Relations,
}

#[derive(PartialEq)]
enum Outcome {
    Applied,
    /// The same message has to be offered again, after a later event.
    Later,
    /// The message has been applied, and the rest must come from a new stream.
    Restart,
}

impl StreamReader {
    pub fn new(index: Arc<RowIndex>) -> Self {
        let (rows, relations) = Default::default();
        Self {
            index,
            rows,
            unread: None,
            xid: 0,
            changes_seen: None,
            tables_seen: 0,
            unprintable: None,
            relations,
        }
    }

    /// The tables have been reviewed against this description, under these rules. Nothing may be read before that.
    pub fn note_review(&mut self, rules: &Arc<Rules>, publication: Arc<Publication>) {
        self.rows.use_rules(rules.clone());
        self.relations.note_review(rules.clone(), publication);
    }

    pub fn wants_changes(&self) -> bool {
        self.unread.is_none()
    }

    pub fn offer(&mut self, changes: Changes) {
        assert!(self.unread.replace((changes, 0)).is_none(), "changes came before they were wanted");
    }

    pub fn has_declared(&self, relation: ObjectId) -> bool {
        self.relations.is_declared(relation)
    }

    /// What the next checkpoint waits for, unless that is something other than the stream.
    pub fn delay(&self, writer: &Writer, copies: &Copies) -> Option<Delay> {
        let is_publishing = matches!(writer.publish_gate(), PublishGate::Publish | PublishGate::AwaitCommit);
        is_publishing.then(|| match writer.progress.transaction {
            _ if writer.log_wait() >= SLOW_LOG => Delay::Log,
            Some(it) if it.changes_done >= LARGE_TRANSACTION => Delay::LargeTransaction(it.changes_done),
            _ if copies.holds_stream() => Delay::Snapshot,
            _ if !writer.has_room() => Delay::Log,
            _ if self.unread.is_some() => Delay::SourceQuery,
            _ => Delay::Changes,
        })
    }

    /// Applies as much as it may. `pass_marker` gets the content of each of our markers, and returns false to have it
    /// offered again later.
    pub fn read(
        &mut self,
        writer: &mut Writer,
        copies: &mut Copies,
        catalog: &mut CatalogWatch,
        mut pass_marker: impl FnMut(&mut Writer, &[u8]) -> Result<bool>,
        actions: &mut Vec<Action>,
    ) -> Result {
        if copies.has_unfinished_step() || !writer.has_room() || self.unprintable.is_some() {
            return Ok(());
        }
        if !writer.place_before_reading()? {
            return Ok(());
        }
        if let Some((mut changes, mut next)) = self.unread.take_if(|_| !copies.holds_stream()) {
            let Changes { messages, outputs, layouts } = &mut changes;
            // Short transactions must not wait for their checkpoint until a long one is over.
            let is_long = !messages.last().is_some_and(|(last, _)| last.ends_transaction());
            if next == 0 && is_long && writer.publish_gate() == PublishGate::Publish {
                writer.seal();
            }
            while let Some(((message, prepared), rest)) = messages[next..].split_first_mut() {
                let outcome = match &*message {
                    _ if !writer.place_before_reading()? || !writer.pace() => Outcome::Later,
                    &Message::Begin { xid, commit_lsn, .. } => {
                        writer.note_waypoint(commit_lsn);
                        let messages =
                            std::iter::once(&*message).chain(rest.iter().map(|(message, _)| message));
                        match copies.arrive_at(writer, commit_lsn.min(catalog.replicated()))?
                            && !copies.holds_stream()
                            && catalog.admits(writer, xid, commit_lsn, Message::starts_with_barrier(messages))
                        {
                            true => self.apply(writer, copies, message, actions)?,
                            false => Outcome::Later,
                        }
                    }
                    &Message::Idle { position } => {
                        if writer
                            .progress
                            .transaction
                            .is_some_and(|unfinished| unfinished.commit_lsn < position)
                        {
                            return Err(transaction_lost());
                        }
                        catalog.reach_idle(writer, position);
                        Outcome::Applied
                    }
                    Message::Marker { prefix, content, .. } if prefix == MARKER_PREFIX => {
                        if pass_marker(writer, content)? { Outcome::Applied } else { Outcome::Later }
                    }
                    Message::Insert { .. }
                    | Message::Update { .. }
                    | Message::Delete { .. }
                    | Message::Truncate { .. } => {
                        self.apply_change(writer, copies, message, prepared, outputs, layouts)?
                    }
                    _ => self.apply(writer, copies, message, actions)?,
                };
                match outcome {
                    Outcome::Applied => next += 1,
                    Outcome::Later => {
                        self.unread = Some((changes, next));
                        break;
                    }
                    Outcome::Restart => {
                        actions.push(self.restart(writer));
                        break;
                    }
                }
            }
            actions.extend(self.relations.take_new_layouts().map(Action::UseLayouts));
        }
        if writer.place_before_reading()? && self.unread.is_none() {
            copies.arrive_at(writer, writer.progress.position.min(catalog.replicated()))?;
        }
        Ok(())
    }

    /// The session goes on, and so do its copies.
    fn restart(&mut self, writer: &mut Writer) -> Action {
        tracing::info!("the stream starts again, so that Postgres works out afresh how to send each table");
        writer.state_mut().schema.note_restarted();
        let Progress { position, last_commit, .. } = writer.progress;
        self.relations.restart();
        Action::RestartStream { position, last: last_commit }
    }

    /// For a message that changes no row.
    fn apply(
        &mut self,
        writer: &mut Writer,
        copies: &mut Copies,
        message: &Message,
        actions: &mut Vec<Action>,
    ) -> Result<Outcome> {
        let progress = &mut writer.progress;
        match message {
            &Message::Begin { xid, commit_lsn, committed_at } => {
                let fresh = Transaction { commit_lsn, changes_done: 0, tables_done: Some(0) };
                if progress.transaction.get_or_insert(fresh).commit_lsn != commit_lsn {
                    return Err(transaction_lost());
                }
                (progress.last_commit, self.xid, self.changes_seen) = (message.commit_id(), xid, Some(0));
                self.tables_seen = 0;
                self.relations.begin(xid);
                copies.begin_transaction(xid);
                super::time::begin_transaction(writer, self.rows.rules(), committed_at);
            }
            &Message::Commit { commit_lsn, end_lsn } => {
                let done = progress.transaction.map(|transaction| transaction.changes_done);
                if self.changes_seen.take() != done
                    || progress.transaction.is_some_and(|it| self.differs_from(it))
                {
                    return Err(transaction_lost());
                }
                (progress.transaction, progress.position) = (None, end_lsn);
                writer.counters.transactions += u64::from(done > Some(0));
                if writer.state().schema.restart_stream_at().is_some_and(|at| at <= commit_lsn) {
                    return Ok(Outcome::Restart);
                }
            }
            Message::Unprintable { reason } => {
                let Transaction { commit_lsn, changes_done, .. } =
                    progress.transaction.ok_or_else(|| Error::protocol(reason))?;
                actions.push(Action::FindChangedTables {
                    commit: commit_lsn,
                    xid: self.xid,
                    delivered: changes_done,
                });
                self.unprintable = Some(reason.clone());
                return Ok(Outcome::Later);
            }
            Message::Relation(relation) => self.relations.declare(writer, copies, relation),
            _ => {}
        }
        Ok(Outcome::Applied)
    }

    fn apply_change(
        &mut self,
        writer: &mut Writer,
        copies: &mut Copies,
        message: &Message,
        prepared: &mut Option<PreparedChange>,
        outputs: &Outputs,
        layouts: &Layouts,
    ) -> Result<Outcome> {
        let (Some(seen), Some(transaction)) = (self.changes_seen, writer.progress.transaction) else {
            return Err(Error::protocol("a change is outside any transaction").into());
        };
        let tables_seen = hash_tables(self.tables_seen, message);
        // An earlier session or leader may have got further into this transaction.
        if seen >= transaction.changes_done {
            if self.differs_from(transaction) {
                return Err(transaction_lost());
            }
            // A lost log may have placed those rows before this change, and so superseded more than we will.
            if may_be_replay(writer) && writer.has_changed_links() {
                assume_loss(writer);
            }
            if let Message::Truncate { tables } = message {
                if self.truncate(writer, copies, tables)? == Outcome::Later {
                    return Ok(Outcome::Later);
                }
            } else if let Some(row) = RowMessage::of(message) {
                match self.relations.reading(writer, row.table)? {
                    Reading::Ignore => {}
                    Reading::Parked(id) => self.relations.pass_over(writer, id, row)?,
                    Reading::Mismatch(id) => {
                        self.relations.note_mismatch(writer, copies, id, row.table);
                        self.relations.pass_over(writer, id, row)?;
                    }
                    Reading::Follow(layout) => {
                        let is_current = layouts.get(&row.table).is_some_and(|it| Arc::ptr_eq(it, &layout));
                        let prepared = prepared.take().filter(|_| is_current);
                        self.rows.apply(
                            writer,
                            copies,
                            &layout,
                            row,
                            transaction.commit_lsn,
                            prepared.zip(Some(outputs)),
                        )?;
                    }
                }
            }
            writer.progress.transaction =
                Some(Transaction { changes_done: seen + 1, tables_done: Some(tables_seen), ..transaction });
            writer.counters.changes += 1;
        }
        (self.changes_seen, self.tables_seen) = (Some(seen + 1), tables_seen);
        Ok(Outcome::Applied)
    }

    /// Whether this stream has come as far as the log by other changes.
    fn differs_from(&self, logged: Transaction) -> bool {
        logged.tables_done.is_some_and(|tables| tables != self.tables_seen)
    }

    /// If it is interrupted, it is done again, and finds only the rows that are left.
    fn truncate(&mut self, writer: &mut Writer, copies: &mut Copies, tables: &[ObjectId]) -> Result<Outcome> {
        let mut emptied = Vec::new();
        for &oid in tables {
            match self.relations.reading(writer, oid)? {
                Reading::Ignore => {}
                Reading::Parked(id) => emptied.extend(may_be_replay(writer).then_some(id)),
                Reading::Mismatch(id) => {
                    self.relations.note_mismatch(writer, copies, id, oid);
                    emptied.extend(may_be_replay(writer).then_some(id));
                }
                Reading::Follow(layout) => emptied.push(layout.table),
            }
        }
        if !emptied.is_empty() && !writer.drain() {
            return Ok(Outcome::Later);
        }
        let mut room = TRUNCATED_AT_ONCE;
        for id in emptied {
            copies.give_up_on_rows(writer, id);
            copies.outdate_snapshot_of(writer, id);
            let name = stored_table(writer, id).name.name.clone();
            for entry in self.index.records(id) {
                let Some(left) = room.checked_sub(1) else {
                    copies.lose_track(writer, id, "it was truncated");
                    break;
                };
                room = left;
                let (key, stored) = entry?;
                self.rows.remove(writer, &name, key, &RowRecord::decode(&stored)?)?;
                writer.pace();
            }
        }
        Ok(Outcome::Applied)
    }

    /// Moves the position past a transaction that the source cannot finish sending, and has the tables that the rest
    /// of it changed repaired. Returns the reason to start the stream again.
    pub fn skip_transaction(
        &mut self,
        writer: &mut Writer,
        copies: &mut Copies,
        changed: Option<Vec<ObjectId>>,
    ) -> Stop {
        let (Some(reason), Some(transaction)) = (&self.unprintable, writer.progress.transaction) else {
            unreachable!("only a transaction that cannot be printed is skipped")
        };
        let is_changed = |table: &SyncedTable| {
            changed
                .as_ref()
                .zip(table.description.as_ref())
                .is_none_or(|(changed, it)| changed.contains(&it.oid))
        };
        let tables: Vec<_> =
            writer.state().tables.iter().filter(|(_, it)| is_changed(it)).map(|(&id, _)| id).collect();
        // The source may have been able to print it for a leader whose entries are lost.
        if may_be_replay(writer) && !tables.is_empty() {
            assume_loss(writer);
        }
        for id in tables {
            copies.lose_track(
                writer,
                id,
                "a transaction that changed it has a value that Postgres cannot print",
            );
        }
        let progress = &mut writer.progress;
        (progress.transaction, progress.last_commit, progress.position) =
            (None, None, Position(transaction.commit_lsn.0 + 1));
        Error::Transient(format!("the stream failed at a value that cannot be printed: {reason}")).into()
    }
}

fn hash_tables(hash: u64, change: &Message) -> u64 {
    let add = |hash, table: &ObjectId| xxh3_64_with_seed(&table.to_le_bytes(), hash);
    match change {
        Message::Truncate { tables } => tables.iter().fold(hash, add),
        _ => RowMessage::of(change).map_or(hash, |row| add(hash, &row.table)),
    }
}

fn transaction_lost() -> Stop {
    Stop::Gap(
        "the source no longer sends the transaction that we were partway through, or not as it did".into(),
    )
}
