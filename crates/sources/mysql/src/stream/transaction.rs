//! What each event of a transaction means for the followed tables.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bucketsync_source_api::{Event as Out, TableName};
use bytes::Bytes;
use itertools::Itertools;

use super::cascades::Effects;
use super::reader::Reader;
use super::rows::Layout;
use crate::binlog::{Change, ColumnNames, Event, Name, Offset, RowsEvent, Statement, TableMap};
use crate::catalog::{RECORD_TABLE, folded};
use crate::departures::Departures;
use crate::{Error, Result};

const LOGGED_STATEMENT: &str = "the binlog has a statement in place of its rows";

/// Of the rows of all prepared XA transactions. One that does not fit has its tables copied when it commits.
const PREPARED_BYTES: usize = 32 << 20;
/// Each takes a place in every stored cursor. The commit of a further one has every table copied.
const PREPARED_TRANSACTIONS: usize = 200;
const REMEMBERED_MAPS: usize = 10_000;

#[derive(Clone)]
pub enum Mapped {
    Ignored,
    Readable(Arc<Layout>),
    /// A followed table, whose rows cannot be read.
    Unreadable(Arc<TableName>),
}

#[derive(Default)]
pub struct Transaction {
    maps: HashMap<u64, Mapped>,
    /// Those of its tables that have had rows.
    written: Vec<Arc<Layout>>,
    /// If it is the first half of an XA transaction, which may yet be rolled back.
    xa: Option<(String, Held)>,
    /// Whether it has written our record and done nothing else. `None` until it has done anything.
    is_record_write: Option<bool>,
}

impl Transaction {
    pub fn needs(&self, table: u64, bytes: usize) -> bool {
        match self.xa {
            Some(_) => bytes <= PREPARED_BYTES,
            None => !matches!(self.maps.get(&table), Some(Mapped::Ignored)),
        }
    }
}

/// An XA transaction's events.
#[derive(Default)]
struct Held {
    /// `None` if they took too much room.
    events: Option<Vec<Event>>,
    bytes: usize,
    /// `None` if it may have written any.
    tables: Option<BTreeSet<TableName>>,
}

#[derive(Default)]
pub struct Prepared(HashMap<String, Held>);

impl Reader {
    /// `at` is where it started.
    pub fn end(&mut self, at: Offset) {
        // Its rows may be among those that were not read. So may a cascade, by a foreign key that has been dropped since.
        if self.tables.unsettled().next().is_some() {
            let names = self.tables.unsettled().cloned().collect_vec();
            self.recopy(&names, "its definition has changed");
        }
        self.transaction.maps.clear();
        self.transaction.written.clear();
        self.transaction.xa = None;
        self.output.end(at, self.transaction.is_record_write.take() == Some(true));
    }

    pub async fn apply(&mut self, event: Event) -> Result<()> {
        let is_of_record = match &event {
            Event::TableMap(map) => Some(
                map.table == RECORD_TABLE
                    && map.database.eq_ignore_ascii_case(self.options.database.as_bytes()),
            ),
            Event::Rows(_) | Event::Skipped(_) | Event::Note => None,
            Event::Statement(Statement::Begin | Statement::Commit) => None,
            _ => Some(false),
        };
        if let Some(is_of_record) = is_of_record {
            *self.transaction.is_record_write.get_or_insert(true) &= is_of_record;
        }
        let held = match event {
            Event::Statement(Statement::XaStart(id)) => {
                let held = Held { events: Some(Vec::new()), bytes: 0, tables: Some(BTreeSet::new()) };
                self.transaction.xa = Some((id, held));
                return Ok(());
            }
            Event::XaPrepare { commits } => match self.transaction.xa.take() {
                Some((_, held)) if commits => held,
                Some((id, held))
                    if self.output.shared_place.place_mut().prepared.len() < PREPARED_TRANSACTIONS =>
                {
                    self.output.shared_place.place_mut().prepared.insert(id.clone(), held.tables.clone());
                    self.prepared.0.insert(id, held);
                    return Ok(());
                }
                _ => return Ok(()),
            },
            Event::Statement(Statement::XaCommit(id)) => self.take_prepared(&id),
            Event::Statement(Statement::XaRollback(id)) => {
                self.take_prepared(&id);
                return Ok(());
            }
            event if self.transaction.xa.is_some() => {
                self.hold(event);
                return Ok(());
            }
            event => return self.apply_committed(event).await,
        };
        let reason = "an XA transaction has committed, whose rows were not kept";
        match held {
            Held { events: Some(events), .. } => {
                for event in events {
                    self.apply_committed(event).await?;
                }
            }
            Held { tables: Some(names), .. } => self.recopy(&names, reason),
            _ => self.recopy_all(reason),
        }
        Ok(())
    }

    fn take_prepared(&mut self, id: &str) -> Held {
        let tables = self.output.shared_place.place_mut().prepared.remove(id).flatten();
        self.prepared.0.remove(id).unwrap_or(Held { tables, ..Held::default() })
    }

    fn hold(&mut self, event: Event) {
        let Some((_, held)) = &mut self.transaction.xa else { return };
        held.bytes += 100;
        let event = match event {
            Event::TableMap(map) => {
                held.tables.iter_mut().for_each(|names| _ = names.insert(self.tables.name(map.name())));
                Event::TableMap(map.detached())
            }
            Event::Rows(rows) => {
                held.bytes += rows.byte_len();
                Event::Rows(rows.detached())
            }
            Event::Skipped(bytes) => {
                held.bytes += bytes;
                event
            }
            Event::Note | Event::Statement(Statement::Harmless | Statement::Savepoint) => return,
            Event::Statement(Statement::RollbackToSavepoint) => event,
            _ => {
                held.tables = None;
                event
            }
        };
        let others: usize =
            self.prepared.0.values().filter(|it| it.events.is_some()).map(|it| it.bytes).sum();
        held.events.take_if(|_| others + held.bytes > PREPARED_BYTES);
        held.events.iter_mut().zip([event]).for_each(|(events, event)| events.push(event));
    }

    async fn apply_committed(&mut self, event: Event) -> Result<()> {
        match event {
            Event::TableMap(map) => {
                let mapped = self.interpret(&map);
                if !matches!(mapped, Mapped::Ignored) && self.output.shared_place.unlogged().watches_writes()
                {
                    self.note_written(&self.tables.name(map.name()));
                }
                self.transaction.maps.insert(map.id, mapped);
            }
            Event::Rows(rows) => match self.transaction.maps.get(&rows.table).cloned() {
                Some(Mapped::Ignored) => {}
                Some(Mapped::Readable(layout)) => self.apply_rows(&layout, &rows).await,
                Some(Mapped::Unreadable(name)) => {
                    self.recopy([&*name], "its rows in the binlog do not fit its definition")
                }
                None => self.recopy_all("the binlog has rows of no table"),
            },
            Event::Statement(statement) => self.apply_statement(statement).await?,
            Event::Unreadable(reason) => self.alter_all(&reason).await?,
            Event::Note | Event::Skipped(_) | Event::XaPrepare { .. } => {}
        }
        Ok(())
    }

    fn note_written(&mut self, name: &TableName) {
        for name in self.tables.with_descendants([name]) {
            if !self.output.shared_place.unlogged().is_written(name) {
                self.output.shared_place.place_mut().unlogged.note_written(name);
            }
        }
    }

    fn interpret(&mut self, map: &TableMap) -> Mapped {
        let key = [map.database.clone(), map.table.clone(), map.layout.clone()];
        if let Some(known) = self.maps.get(&key) {
            return known.clone();
        }
        let name = self.tables.name(map.name());
        let is_wanted = self.tables.wanted.contains(&name);
        let table = self.tables.settled(&name).filter(|table| table.problem.is_none() || !is_wanted);
        let mapped = match table.and_then(|table| Some((table.clone(), map.extents(&table.columns)?))) {
            Some((table, extents)) => {
                Mapped::Readable(Arc::new(Layout { id: table.id(), table, extents, is_wanted }))
            }
            None if self.tables.is_followed(&name) => {
                // The next description must be fresh, in case there has been DDL that was not logged.
                self.progress.state().statements += 1;
                Mapped::Unreadable(Arc::new(name))
            }
            None => Mapped::Ignored,
        };
        if self.maps.len() == REMEMBERED_MAPS {
            self.maps.clear();
        }
        self.maps.insert(key.map(|part| Bytes::copy_from_slice(&part)), mapped.clone());
        mapped
    }

    async fn apply_rows(&mut self, layout: &Arc<Layout>, rows: &RowsEvent) {
        let (table, Some(start)) = (&layout.table, self.output.start.clone()) else { return };
        if !self.transaction.written.iter().any(|known| Arc::ptr_eq(known, layout)) {
            self.transaction.written.push(layout.clone());
        }
        let mut effects = Effects::of(table, &self.tables, rows.may_cascade, rows.change == Change::Delete);
        let outcome = rows.for_each(&table.columns, &layout.extents, |before, after| {
            if let Some(effects) = &mut effects {
                self.cascades.note(effects, &start.gtid, before, after)?;
            }
            if layout.is_wanted {
                self.tuples.deliver(layout, before, after, &mut self.output)
            } else {
                Ok(())
            }
        });
        if let Err(error) = outcome {
            return self
                .recopy([&table.name], &format!("one of its rows in the binlog cannot be read ({error})"));
        }
        let Some(effects) = effects.filter(|effects| !effects.is_empty()) else { return };
        let Some(found) = self.cascades.find(effects, &start.gtid, &self.tables).await else {
            let children = self.tables.children(&table.name).iter().map(|child| &child.table.name);
            let reason =
                format!("a change to {} has cascaded to rows that the binlog leaves out", table.name);
            return self.output.recopy(self.tables.with_descendants(children), &reason);
        };
        for (name, keys) in found.into_iter().filter(|(name, _)| self.tables.wanted.contains(name)) {
            let child = self.tables.settled(&name).expect("only settled tables are searched");
            let table = self.output.declare(child, child.id());
            keys.into_iter().for_each(|key| self.output.push(Out::Refetch { table, key }));
        }
    }

    async fn apply_statement(&mut self, statement: Statement) -> Result<()> {
        if !matches!(statement, Statement::Begin | Statement::Commit | Statement::Savepoint) {
            self.progress.state().statements += 1;
        }
        self.ensure_is_no_reload(&statement)?;
        let names = match statement {
            Statement::Rollback | Statement::RollbackToSavepoint => {
                let names = self.transaction.written.iter().map(|it| it.table.name.clone()).collect_vec();
                self.recopy(&names, "the binlog has rows of it that were rolled back");
                return Ok(());
            }
            Statement::Truncate(name) => {
                self.truncate(name);
                return Ok(());
            }
            Statement::Rebuilds(names, indexes) => {
                let mut names = self.tables.names(names);
                self.note_ddl(&names);
                let is_key = |key: &str| indexes.iter().any(|it| folded(it) == folded(key));
                names.retain(|name| {
                    self.tables.settled(name).is_none_or(|it| it.has_stored_columns || is_key(&it.key_index))
                });
                names
            }
            Statement::CreatesIfAbsent(name) => {
                let name = self.tables.name(name);
                Vec::from_iter(self.tables.settled(&name).is_none().then_some(name))
            }
            Statement::Changes(names) => self.tables.names(names),
            Statement::RenamesColumns(names, columns) => self.rename_columns(names, columns),
            Statement::Renames(pairs, columns) => {
                let (names, wanted) =
                    (self.rename_columns(pairs.concat(), columns), self.tables.wanted.clone());
                for (old, new) in names.iter().cloned().tuples() {
                    self.output.push(Out::TableRenamed { old, new });
                }
                self.edit_departures(|it| {
                    names.iter().tuples().for_each(|(old, new)| it.rename(old, new, &wanted))
                });
                names
            }
            Statement::Drops(names) | Statement::DropsToLoad(names) => {
                let (names, wanted) = (self.tables.names(names), self.tables.wanted.clone());
                self.edit_departures(|it| it.drop(|name| names.contains(name), &wanted));
                names
            }
            Statement::DropDatabase(database) => {
                let schema = self.tables.name((database.clone(), String::new())).schema;
                let wanted = self.tables.wanted.clone();
                self.edit_departures(|it| it.drop(|name| name.schema == schema, &wanted));
                self.tables.all().filter(|name| self.tables.is_in(name, &database)).cloned().collect()
            }
            // A snapshot that is being read stays sound, so its copy may end before the stream comes here.
            Statement::Writes => {
                self.recopy_all(LOGGED_STATEMENT);
                return Ok(());
            }
            Statement::Unknown => return self.alter_all(LOGGED_STATEMENT).await,
            _ => return Ok(()),
        };
        self.alter(names, "DDL has changed it").await
    }

    /// Only the loss of our own record counts. A dump of the app's tables may be a nightly import.
    fn ensure_is_no_reload(&self, statement: &Statement) -> Result<()> {
        let record = TableName { schema: self.options.database.clone(), name: RECORD_TABLE.into() };
        let dropped = match statement {
            Statement::DropsToLoad(names) => {
                let is_replaced = self.tables.names(names.clone()).contains(&record);
                is_replaced.then(|| format!("{record} was dropped in a dump's `sql_mode`"))
            }
            Statement::DropDatabase(database) => {
                self.tables.is_in(&record, database).then(|| format!("database {database} was dropped"))
            }
            _ => None,
        };
        dropped.map_or(Ok(()), |sign| Err(Error::Reloaded(sign)))
    }

    fn rename_columns(&mut self, tables: Vec<Name>, names: ColumnNames) -> Vec<TableName> {
        let tables = self.tables.names(tables);
        for table in tables.iter().filter(|_| !names.is_empty()) {
            self.output.push(Out::ColumnsRenamed { table: table.clone(), names: names.clone() });
        }
        tables
    }

    fn edit_departures(&mut self, edit: impl FnOnce(&mut Departures)) {
        let departures = &mut self.output.shared_place.place_mut().departures;
        edit(departures);
        if std::mem::replace(&mut self.progress.state().departures, departures.clone()) != *departures {
            self.output.push(Out::SchemaChanged);
        }
    }

    fn note_ddl(&mut self, names: &[TableName]) {
        let second = self.output.start.as_ref().map_or(0, |start| start.micros / 1_000_000);
        for name in names.iter().filter(|name| self.tables.is_followed(name)) {
            self.output.shared_place.place_mut().unlogged.note_ddl(name, second);
        }
    }

    fn truncate(&mut self, name: Name) {
        let name = self.tables.name(name);
        if !self.tables.is_followed(&name) {
            return;
        }
        self.note_altered(&name);
        self.note_ddl(std::slice::from_ref(&name));
        match self.tables.settled(&name).filter(|table| table.problem.is_none()) {
            Some(table) if self.tables.wanted.contains(&name) => {
                let tables = vec![self.output.declare(table, table.id())];
                self.output.push(Out::Truncate { tables });
            }
            _ => self.output.recopy([&name], "it was truncated"),
        }
    }

    async fn alter_all(&mut self, reason: &str) -> Result<()> {
        self.recopy_all(reason);
        self.alter(self.tables.all().cloned().collect(), reason).await
    }

    /// The definitions and rows of these tables may be anything now.
    async fn alter(&mut self, mut names: Vec<TableName>, reason: &str) -> Result<()> {
        names.retain(|name| self.tables.is_followed(name));
        if names.is_empty() {
            return Ok(());
        }
        // Its descendants are those by the foreign keys of before, and at the transaction's end also those of after.
        self.recopy(&names, reason);
        if self.output.start.as_ref().is_some_and(|start| !self.tables.shows(&start.gtid)) {
            self.read_catalog().await?;
        }
        self.note_ddl(&names);
        for name in names {
            self.note_altered(&name);
            self.tables.unsettle(name);
        }
        self.note_tables_changed();
        self.output.push(Out::SchemaChanged);
        Ok(())
    }

    fn note_altered(&self, name: &TableName) {
        let mut state = self.progress.state();
        state.statements += 1;
        let count = state.statements;
        state.altered.insert(name.clone(), count);
    }

    /// For changes that were not read, and whatever they have cascaded to.
    fn recopy<'a>(&mut self, names: impl IntoIterator<Item = &'a TableName>, reason: &str) {
        let names = names.into_iter().filter(|name| self.tables.is_followed(name)).collect_vec();
        if names.iter().any(|name| self.tables.has_parents(name) || !self.tables.children(name).is_empty()) {
            self.cascades.forget();
        }
        self.output.recopy(self.tables.with_descendants(names), reason);
    }

    fn recopy_all(&mut self, reason: &str) {
        self.cascades.forget();
        self.output.push(Out::Recopy { tables: None, reason: reason.into() });
    }
}
