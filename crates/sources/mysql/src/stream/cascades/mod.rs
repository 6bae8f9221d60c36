//! Finds the rows that a foreign key has changed, which the binlog leaves out before MySQL 9.6.
//!
//! They are gone from the source by the time we look. So we keep a snapshot from a few seconds ago, which the stream has
//! passed, and note the rows that the stream has written since. A deleted row's children are among those that either has.
//! Each is then fetched by key, so finding too many costs only time.

mod moves;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bucketsync_source_api::{Field, TableName, Tuple};
use itertools::Itertools;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::moves::Move;
use super::rows::Tuples;
use super::tables::{Child, Tables};
use crate::binlog::{Cell, Offset};
use crate::catalog::{Action, Definition, quoted};
use crate::collation::ignores_padding;
use crate::column::Type;
use crate::gtid::{Gtid, GtidSet};
use crate::progress::Progress;
use crate::server::{Run, Server};
use crate::snapshot::{self, Scan};
use crate::wire::literal;
use crate::{ConnectOptions, Result};

/// The age at which a snapshot gets a successor. While it lives, the server keeps the rows that it sees.
const RENEWAL: Duration = Duration::from_secs(2);
/// The server ends a snapshot that we have left alone for this long, as when ingest has stalled.
const IDLE_SECONDS: u32 = 60;
/// Of the rows that are noted for one snapshot, which take about 200 bytes each.
const MAX_NOTED: usize = 250_000;
/// Past this many children of one event, a copy of their table is the quicker way.
const MAX_FOUND: usize = 50_000;
/// Of one event's updated parents whose children are followed exactly, which takes queries for each.
const MAX_MOVES: usize = 16;
const VALUES_AT_ONCE: usize = 500;

/// A column's text for each column of a foreign key.
type Values = Vec<String>;
/// Rows by the [`fold`] of a foreign key. Those under `None` may refer to any parent.
type ByFold = HashMap<Option<Values>, Vec<Tuple>>;

#[derive(Default)]
pub struct Cascades {
    /// The stream has passed its end.
    current: Option<Past>,
    next: Option<Past>,
    /// The connection of the last one to be replaced.
    spare: Option<Server>,
    /// It waits for any DDL on a child table, so it has a task of its own.
    preparing: Option<AbortOnDropHandle<Result<Server>>>,
    not_before: Option<Instant>,
    has_failed: bool,
    tuples: Tuples,
}

struct Past {
    server: Server,
    taken: Instant,
    executed: GtidSet,
    end: Offset,
    preparations: u64,
    /// By table and foreign key's columns.
    noted: HashMap<(TableName, Vec<String>), ByFold>,
    count: usize,
    /// The tables of which a noted row may have a foreign key's earlier value.
    outdated: HashSet<TableName>,
}

/// Text that is the same for all values that MySQL may take for equal, or `None` if there is no telling.
fn fold(table: &Definition, columns: &[usize], values: &Values) -> Option<Values> {
    let each = |(&column, text): (&usize, &String)| match table.columns[column].ty {
        Type::Integer { .. } => Some(text.clone()),
        Type::Binary { .. } | Type::Blob => Some(text.trim_end_matches('0').into()),
        Type::Text { .. } if text.bytes().all(|it| (b' '..=b'~').contains(&it)) => {
            Some(text.trim_end().to_ascii_lowercase())
        }
        _ => None,
    };
    columns.iter().zip(values).map(each).collect()
}

/// `None` if one is NULL, which refers to nothing.
fn values(row: &Tuple, columns: &[usize]) -> Option<Values> {
    let text = |&column: &usize| match row.fields().nth(column) {
        Some(Ok(Field::Text(text))) => Some(text.to_owned()),
        _ => None,
    };
    columns.iter().map(text).collect()
}

/// The columns that a cascade through this table depends on.
fn links(table: &Definition, tables: &Tables) -> Vec<bool> {
    let own = table.foreign_keys.iter().map(|key| &key.columns);
    let referenced = tables.children(&table.name).iter().map(|child| &child.key.referenced);
    let linked = own.chain(referenced).filter_map(|names| table.positions(names)).flatten().collect_vec();
    (0..table.columns.len()).map(|column| linked.contains(&column) || table.key.contains(&column)).collect()
}

/// What one rows event means for foreign keys.
pub struct Effects {
    table: Arc<Definition>,
    links: Vec<bool>,
    /// For each of the table's children: its referenced columns, and the values that they no longer have.
    gone: Vec<(Child, Option<Vec<usize>>, Vec<Values>)>,
    /// The same of an update, with the new values. `None` if they are too many, or one is unknown.
    moves: Option<Vec<Move>>,
    is_delete: bool,
    /// Whether an image lacked a value that says which children it has.
    is_incomplete: bool,
}

impl Effects {
    /// `None` if the table has no part in any cascade.
    pub fn of(table: &Arc<Definition>, tables: &Tables, may_cascade: bool, is_delete: bool) -> Option<Self> {
        let children = tables.children(&table.name);
        if children.is_empty() && table.foreign_keys.is_empty() {
            return None;
        }
        let action = |child: &Child| if is_delete { child.key.on_delete } else { child.key.on_update };
        let acting = children.iter().filter(|child| may_cascade && action(child) != Action::Nothing);
        let gone =
            acting.map(|child| (child.clone(), table.positions(&child.key.referenced), Vec::new())).collect();
        Some(Self {
            table: table.clone(),
            links: links(table, tables),
            gone,
            moves: (!is_delete).then(Vec::new),
            is_delete,
            is_incomplete: false,
        })
    }

    pub fn is_empty(&self) -> bool {
        !self.is_incomplete && self.gone.iter().all(|(.., values)| values.is_empty())
    }
}

impl Cascades {
    /// After changes that were not noted.
    pub fn forget(&mut self) {
        (self.current, self.next, self.preparing) = (None, None, None);
    }

    /// Between transactions. It is no error if a snapshot cannot be had, since a copy does as well. There are no
    /// `tables` if none is needed.
    pub async fn tend(
        &mut self,
        options: &Arc<ConnectOptions>,
        progress: &Progress,
        passed: Offset,
        tables: Option<&Tables>,
    ) {
        let Some(tables) = tables else {
            *self = Self::default();
            return;
        };
        let now = Instant::now();
        let is_due = self.current.as_ref().is_none_or(|it| now > it.taken + RENEWAL);
        if self.next.is_none()
            && self.preparing.is_none()
            && is_due
            && self.not_before.is_none_or(|it| now > it)
        {
            let children = tables.all().filter(|name| tables.has_parents(name)).unique().cloned().collect();
            let task = prepare(self.spare.take(), options.clone(), progress.server.clone(), children);
            self.preparing = Some(AbortOnDropHandle::new(tokio::spawn(task)));
        }
        // With no snapshot at all, each cascade costs a copy. That is worth one wait.
        let may_wait = self.current.is_none() && !self.has_failed;
        if let Some(task) = self.preparing.take_if(|it| may_wait || it.is_finished()) {
            let prepared = task.await.unwrap_or_else(|why| Err(crate::Error::Transient(why.to_string())));
            self.next = async { Past::take(prepared?, progress).await }.await.inspect_err(log).ok();
            (self.has_failed, self.not_before) = (self.next.is_none(), Some(now + RENEWAL / 10));
        }
        if let Some(next) = self.next.take_if(|it| it.end <= passed)
            && let Some(Past { mut server, .. }) = self.current.replace(next)
        {
            self.spare = server.client.query("ROLLBACK").await.ok().map(|_| server);
        }
    }

    /// Whether [`Self::tend`] would put a snapshot to use.
    pub fn has_passed_next(&self, passed: Offset) -> bool {
        self.next.as_ref().is_some_and(|it| it.end <= passed)
    }

    pub fn note(
        &mut self,
        effects: &mut Effects,
        gtid: &Gtid,
        before: &[Cell],
        after: &[Cell],
    ) -> Result<()> {
        let Effects { table, links, gone, moves, is_incomplete, .. } = effects;
        for (child, columns, gone) in gone {
            let Some(columns) = columns else {
                *is_incomplete = true;
                continue;
            };
            if after.is_empty() || columns.iter().any(|&column| before[column] != after[column]) {
                match self.tuples.of_image(table, before, |column| columns.contains(&column))? {
                    Some(row) => {
                        let Some(old) = values(&row, columns) else { continue };
                        if let Some(list) = moves {
                            let new =
                                self.tuples.of_image(table, after, |column| columns.contains(&column))?;
                            match new.filter(|_| gone.len() < MAX_MOVES) {
                                Some(new) => list.push(Move::new(child, &old, &new, columns)),
                                None => *moves = None,
                            }
                        }
                        gone.push(old);
                    }
                    None => *is_incomplete = true,
                }
            }
        }
        let is_relinked =
            || before.is_empty() || (0..links.len()).any(|it| links[it] && before[it] != after[it]);
        if table.foreign_keys.is_empty() || after.is_empty() || !is_relinked() {
            return Ok(());
        }
        let row = self.tuples.of_image(table, after, |column| links[column])?;
        for past in [&mut self.current, &mut self.next] {
            past.take_if(|past| !past.executed.contains(gtid) && past.note(table, row.as_ref()).is_none());
        }
        Ok(())
    }

    /// The rows that may have changed, by table. `None` if they cannot be told.
    pub async fn find(
        &mut self,
        effects: Effects,
        gtid: &Gtid,
        tables: &Tables,
    ) -> Option<BTreeMap<TableName, Vec<Tuple>>> {
        let is_complete = !effects.is_incomplete;
        // Moves take a lookup for each parent, so they are followed only where one for all would not do.
        let goes_further =
            effects.gone.iter().any(|(child, ..)| is_in_key(child) || is_chained(child, tables));
        let moves = effects.moves.as_ref().filter(|_| is_complete && goes_further);
        if let Some((past, moves)) = self.current.as_mut().zip(moves) {
            match past.follow_moves(moves, tables, &mut self.next, &mut self.tuples).await.inspect_err(log) {
                Ok(Some(found)) => return Some(found),
                Ok(None) => {}
                Err(_) => self.current = None,
            }
        }
        let steps = effects.gone.into_iter().map(|(child, _, values)| (child, effects.is_delete, values));
        let found = match self.current.as_mut().filter(|_| is_complete) {
            Some(past) => past.follow(steps.collect(), tables).await.inspect_err(log).ok().flatten(),
            None => None,
        };
        if let Some(found) = found.as_ref().filter(|_| !effects.is_delete) {
            for past in [&mut self.current, &mut self.next] {
                past.take_if(|past| past.note_moved(found, tables).is_none());
            }
        }
        // A snapshot that has not been passed stays, or steady deletes would leave none to use. Deletes and NULLs only
        // leave it more children than there are, but a new value would hide some, unless it is noted.
        if found.is_none() {
            self.current = None;
            let next = self.next.as_mut().filter(|it| !it.executed.contains(gtid))?;
            let stays = match effects.moves.filter(|_| is_complete) {
                Some(moves) => matches!(
                    next.follow_moves(&moves, tables, &mut None, &mut self.tuples).await,
                    Ok(Some(_))
                ),
                None => effects.is_delete && !has_chained_columns(&effects.table, tables),
            };
            self.next.take_if(|_| !stays);
        }
        found
    }
}

async fn preparations(server: &mut Server) -> Result<u64> {
    server.client.query_one("SHOW SESSION STATUS LIKE 'Com_stmt_reprepare'").await?.parse(1)
}

fn log(error: &crate::Error) {
    tracing::debug!(%error, "the rows of a cascade cannot be looked up");
}

/// Whether setting this foreign key's columns cascades in turn.
fn is_chained(child: &Child, tables: &Tables) -> bool {
    let columns = child.table.positions(&child.key.columns).unwrap_or_default();
    let referenced =
        tables.children(&child.table.name).iter().filter_map(|it| child.table.positions(&it.key.referenced));
    referenced.flatten().any(|column| columns.contains(&column))
}

/// InnoDB matches the stored bytes of any two types that it keeps alike, such as two `ENUM`s, or a `DATE` and an integer.
fn has_parents_text(Child { table, key }: &Child, tables: &Tables) -> bool {
    let all_match = |parent: &Arc<Definition>| {
        let mut pairs = table.positions(&key.columns)?.into_iter().zip(parent.positions(&key.referenced)?);
        Some(pairs.all(|(own, theirs)| match (&table.columns[own].ty, &parent.columns[theirs].ty) {
            // A cascade from a `CHAR` leaves its padding in a `VARCHAR`, and the binlog's key lacks it.
            (Type::Text { is_padded: own, collation, .. }, Type::Text { is_padded: theirs, .. }) => {
                own == theirs || ignores_padding(collation)
            }
            (Type::Binary { .. } | Type::Blob, Type::Binary { .. } | Type::Blob) => true,
            (own, theirs) => own == theirs,
        }))
    };
    tables.settled(&key.parent).and_then(all_match) == Some(true)
}

fn is_in_key(child: &Child) -> bool {
    child
        .table
        .positions(&child.key.columns)
        .is_none_or(|all| all.iter().any(|it| child.table.key.contains(it)))
}

fn has_chained_columns(table: &Definition, tables: &Tables) -> bool {
    let mut children =
        tables.with_descendants([&table.name]).into_iter().flat_map(|name| tables.children(name));
    children.any(|child| child.key.on_delete == Action::SetNull && is_chained(child, tables))
}

/// A connection with a statement over all these tables, by which DDL on them is noticed.
async fn prepare(
    spare: Option<Server>,
    options: Arc<ConnectOptions>,
    run: Run,
    children: Vec<TableName>,
) -> Result<Server> {
    let mut server = match spare {
        Some(server) => server,
        None => Server::connect_to(&options, &run).await?,
    };
    let all =
        children.iter().map(|name| format!("SELECT 1 FROM {} WHERE FALSE", quoted(name))).join(" UNION ALL ");
    snapshot::limit_silence(&mut server.client, IDLE_SECONDS).await?;
    server.client.query(&format!("SET lock_wait_timeout = 1, @children = {}", literal(&all))).await?;
    server.client.query("PREPARE children FROM @children").await?;
    Ok(server)
}

impl Past {
    async fn take(mut server: Server, progress: &Progress) -> Result<Self> {
        let preparations = preparations(&mut server).await?;
        let applied = progress.state().applied.clone();
        let executed = snapshot::begin(&mut server, &applied).await?;
        let end = server.log_status().await?.end;
        Ok(Self {
            server,
            taken: Instant::now(),
            executed,
            end,
            preparations,
            noted: HashMap::new(),
            count: 0,
            outdated: HashSet::new(),
        })
    }

    /// `None` if it is of no further use.
    fn note(&mut self, table: &Definition, row: Option<&Tuple>) -> Option<()> {
        for key in &table.foreign_keys {
            let columns = table.positions(&key.columns)?;
            if let Some(values) = values(row?, &columns) {
                let rows = self.noted.entry((table.name.clone(), key.columns.clone())).or_default();
                rows.entry(fold(table, &columns, &values)).or_default().push(row?.clone());
                self.count += 1;
            }
        }
        (self.count < MAX_NOTED).then_some(())
    }

    /// For rows that an update may have given another parent. `None` as for [`Self::note`].
    fn note_moved(&mut self, moved: &BTreeMap<TableName, Vec<Tuple>>, tables: &Tables) -> Option<()> {
        for (name, rows) in moved {
            self.outdated.insert(name.clone());
            for key in &tables.settled(name)?.foreign_keys {
                let noted = self.noted.entry((name.clone(), key.columns.clone())).or_default();
                noted.entry(None).or_default().extend_from_slice(rows);
                self.count += rows.len();
            }
        }
        (self.count < MAX_NOTED).then_some(())
    }

    /// Each step is a foreign key, whether its parents were deleted, and the values that they had.
    async fn follow(
        &mut self,
        mut steps: Vec<(Child, bool, Vec<Values>)>,
        tables: &Tables,
    ) -> Result<Option<BTreeMap<TableName, Vec<Tuple>>>> {
        let (mut found, mut asked, mut room) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new(), MAX_FOUND);
        while let Some((child, is_delete, mut gone)) = steps.pop() {
            let Child { table, key } = &child;
            gone.retain(|it| asked.insert((table.name.clone(), key.clone(), is_delete, it.clone())));
            if gone.is_empty() {
                continue;
            }
            let Some(rows) = self.children(&child, &gone, tables, room).await? else { return Ok(None) };
            if rows.is_empty() {
                continue;
            }
            match if is_delete { key.on_delete } else { key.on_update } {
                Action::Cascade if is_delete => {
                    for next in
                        tables.children(&table.name).iter().filter(|it| it.key.on_delete != Action::Nothing)
                    {
                        let Some(columns) = table.positions(&next.key.referenced) else { return Ok(None) };
                        steps.push((
                            next.clone(),
                            true,
                            rows.iter().filter_map(|row| values(row, &columns)).collect(),
                        ));
                    }
                }
                Action::SetNull if !is_chained(&child, tables) => {}
                Action::Cascade if !is_chained(&child, tables) && !is_in_key(&child) => {}
                // The children have new keys, or children of their own have new values.
                _ => return Ok(None),
            }
            room -= rows.len();
            found.entry(table.name.clone()).or_default().extend(rows);
        }
        Ok(self.has_same_tables().await?.then_some(found))
    }

    /// The stream has yet to show any DDL that has put another table in a child's place. The server prepares a statement
    /// again after that.
    async fn has_same_tables(&mut self) -> Result<bool> {
        self.server.client.query("EXECUTE children").await?;
        self.server.client.query(snapshot::UNLOCK).await?;
        Ok(preparations(&mut self.server).await? == self.preparations)
    }

    /// At least the rows that refer to one of these values, unless there are more than `room`.
    async fn children(
        &mut self,
        child: &Child,
        gone: &[Values],
        tables: &Tables,
        room: usize,
    ) -> Result<Option<Vec<Tuple>>> {
        let Child { table, key } = child;
        let is_readable = tables.settled(&table.name).is_some_and(|it| it.problem.is_none())
            && has_parents_text(child, tables);
        let Some(columns) = table.positions(&key.columns).filter(|_| is_readable) else { return Ok(None) };
        let mut rows = Vec::new();
        if let Some(noted) = self.noted.get(&(table.name.clone(), key.columns.clone())) {
            let folds: HashSet<_> = gone.iter().map(|values| fold(table, &columns, values)).collect();
            match folds.contains(&None) {
                true => rows.extend(noted.values().flatten().cloned()),
                false => {
                    rows.extend(folds.iter().chain([&None]).filter_map(|it| noted.get(it)).flatten().cloned())
                }
            }
        }
        let scan = Scan::new(table.clone(), links(table, tables));
        for gone in gone.chunks(VALUES_AT_ONCE) {
            let Some(condition) = scan.one_of(&columns, gone).filter(|_| rows.len() <= room) else {
                return Ok(None);
            };
            rows.extend(scan.read(&mut self.server, &format!("WHERE {condition} LIMIT {}", room + 1)).await?);
        }
        // A row may have been noted more than once.
        let rows = rows.iter().unique_by(|row| row.fields().flatten().collect_vec()).cloned().collect_vec();
        Ok((rows.len() <= room).then_some(rows))
    }
}
