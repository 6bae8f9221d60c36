//! The fake source's contents: three tables, their catalog, and every commit with the state that it left.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::SystemTime;

use bucketsync_postgres_api::{
    Column, Field, Heap, Message, ObjectId, OldTuple, Position, Relation, RelationColumn, ReplicaIdentity,
    RowVersion, Table, TableName, Tuple, Type,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub const ITEMS: usize = 0;
pub const NOTES: usize = 1;
/// It has no key, and may have identical rows.
pub const TAGS: usize = 2;
pub const NAMES: [&str; 3] = ["items", "notes", "tags"];

/// The values of the column `list`. In a run with tenants, each is one.
pub const LISTS: [&str; 3] = ["0", "1", "2"];
/// In that run, this table of the directory has a row for each tenant, with its shard for a list and [`UPLOADER`] for a body.
pub const HOMES: usize = NOTES;
/// The user who may write to every tenant. No rewrite changes a body that has this value.
pub const UPLOADER: &str = "secret";

/// Column numbers. Any higher one is the column `extra`, which comes and goes.
pub const ID: i16 = 1;
pub const LIST: i16 = 2;
pub const BODY: i16 = 3;
const TEXT: ObjectId = 25;
/// A value of this size is stored out of line, and so left out of an update that does not change it.
const LARGE_BYTES: usize = 2000;
/// So is this one, though it looks too small to need keeping.
const DECEPTIVE: &str = "deceptive";

/// Values by column number. NULLs are absent.
pub type Row = BTreeMap<i16, Arc<str>>;

#[derive(Clone)]
pub struct FakeColumn {
    pub name: &'static str,
    pub number: i16,
    version: u32,
    /// What the rows that were there before it read as.
    pub backfill: Option<Arc<str>>,
}

#[derive(Clone)]
pub struct FakeTable {
    pub oid: ObjectId,
    pub name: &'static str,
    /// The version of the catalog that last gave it another name.
    pub renamed: Option<u32>,
    /// The last table that had its own name at a commit.
    pub last_named: ObjectId,
    pub file: ObjectId,
    /// Its entry in the publication.
    pub entry: Option<ObjectId>,
    pub columns: Vec<FakeColumn>,
    last_column: i16,
    has_key: bool,
    pub rows: Vec<Arc<Row>>,
}

#[derive(Clone)]
pub struct State {
    pub tables: [FakeTable; 3],
    /// Raised by all DDL, and the source of object ids.
    pub catalog_version: u32,
}

/// A message, after the shape that its table then had, if it has a table.
pub type Change = (Option<Arc<Relation>>, Message);

pub struct Commit {
    pub xid: u32,
    /// The server sets it.
    pub time: SystemTime,
    pub changes: Vec<Change>,
    pub state: Arc<State>,
    /// A table that it wrote before that was published. An old sender that decodes this takes it for unpublished again.
    pub unpublishes: Option<ObjectId>,
}

impl Commit {
    pub fn new(xid: u32, changes: Vec<Change>, state: Arc<State>) -> Self {
        Self { xid, time: SystemTime::UNIX_EPOCH, changes, state, unpublishes: None }
    }
}

/// A transaction that has inserted or deleted one row, and has yet to commit. Its locks keep others from that row, and
/// DDL from its table, but the publication can change.
#[derive(Clone)]
pub struct OpenWrite {
    pub xid: u32,
    pub table: usize,
    row: Arc<Row>,
    is_insert: bool,
    /// It is streamed by the publication as it was at the write.
    was_published: bool,
}

impl OpenWrite {
    pub fn begin(xid: u32, state: &State, others: &[Self], rng: &mut SmallRng) -> Self {
        let nth = rng.random_range(ITEMS..=TAGS);
        let table = &state.tables[nth];
        let old = table.rows.choose(rng).filter(|row| rng.random() && !is_locked(others, nth, row)).cloned();
        let new =
            || Arc::new([(ID, xid.to_string().into()), (LIST, "1".into()), (BODY, "open".into())].into());
        let (is_insert, was_published) = (old.is_none(), table.entry.is_some());
        Self { xid, table: nth, row: old.unwrap_or_else(new), is_insert, was_published }
    }

    pub fn commit(self, state: &State) -> Commit {
        let mut state = state.clone();
        let table = &mut state.tables[self.table];
        let message = if self.is_insert {
            table.rows.push(self.row.clone());
            Message::Insert { table: table.oid, new: table.tuple(&self.row, None) }
        } else {
            let place = table.rows.iter().position(|row| *row == self.row).expect("the row was locked");
            table.rows.swap_remove(place);
            Message::Delete { table: table.oid, old: table.old_tuple(&self.row) }
        };
        let changes = Vec::from_iter(self.was_published.then(|| (Some(table.relation().into()), message)));
        let unpublishes = (!self.was_published && table.entry.is_some()).then_some(table.oid);
        Commit { unpublishes, ..Commit::new(self.xid, changes, state.into()) }
    }
}

fn is_locked(open: &[OpenWrite], table: usize, row: &Arc<Row>) -> bool {
    open.iter().any(|write| write.table == table && write.row == *row)
}

/// Commit `n`, counted from 0, ends here.
pub fn end_of(nth: usize) -> Position {
    Position(nth as u64 * 10 + 15)
}

pub fn start_of(nth: usize) -> Position {
    Position(end_of(nth).0 - 5)
}

impl FakeTable {
    fn new(nth: usize) -> Self {
        let column = |(name, number)| FakeColumn { name, number, version: 0, backfill: None };
        let oid = nth as ObjectId + 1;
        Self {
            oid,
            name: NAMES[nth],
            renamed: None,
            last_named: oid,
            file: oid,
            entry: Some(oid),
            columns: [("id", ID), ("list", LIST), ("body", BODY)].map(column).into(),
            last_column: BODY,
            has_key: nth != TAGS,
            rows: Vec::new(),
        }
    }

    pub fn table_name(&self) -> TableName {
        TableName { schema: "public".into(), name: self.name.into() }
    }

    pub fn extra(&self) -> Option<&FakeColumn> {
        self.columns.iter().find(|column| column.number > BODY)
    }

    fn add_extra(&mut self, version: u32, has_default: bool) {
        self.last_column += 1;
        let (number, backfill) = (self.last_column, has_default.then(|| Arc::from("default")));
        for row in self.rows.iter_mut().map(Arc::make_mut) {
            row.extend(backfill.clone().map(|value| (number, value)));
        }
        self.columns.push(FakeColumn { name: "extra", number, version, backfill });
    }

    fn rewrite(&mut self, version: u32) {
        for row in self.rows.iter_mut().filter(|row| &*row[&BODY] != "secret").map(Arc::make_mut) {
            row.insert(BODY, format!("rewritten {version}").into());
        }
        (self.file, self.columns[2].version) = (version, version);
    }

    pub fn describe(&self) -> Table {
        let column = |column: &FakeColumn| Column {
            name: column.name.into(),
            number: column.number,
            type_oid: TEXT,
            type_modifier: -1,
            type_name: "text".into(),
            ty: Type::Text,
            not_null: column.number == LIST,
            is_backfilled: column.backfill.is_some(),
            version: Some(column.version),
            type_versions: BTreeMap::new(),
            named_objects: BTreeMap::new(),
            base_type_name: None,
            collation: None,
            has_ascii_case: false,
            has_full_case: false,
        };
        let (oid, name) = (self.oid, self.table_name());
        let attachment = String::new();
        Table {
            oid,
            name: name.clone(),
            version: self.renamed,
            ancestors: Vec::new(),
            renamed: Vec::new(),
            partition_of: Vec::new(),
            inherited_columns: Vec::new(),
            ancestor_keys: Vec::new(),
            columns: self.columns.iter().map(column).collect(),
            unstreamed: Vec::new(),
            unstreamed_numbers: Vec::new(),
            last_column: self.last_column,
            identity: if self.has_key {
                ReplicaIdentity::Key(vec![0])
            } else {
                ReplicaIdentity::Full { key: None }
            },
            is_key_presumed: false,
            key_order: Vec::new(),
            logs_whole_rows: !self.has_key,
            primary_key: self.has_key.then_some(oid),
            filtered_by: None,
            passing_entries: None,
            attachment_marks: Default::default(),
            has_left_a_parent: false,
            named_by: None,
            heaps: vec![Heap {
                oid,
                name,
                filenode: self.file,
                attachment,
                logged: true,
                born_attached: None,
            }],
            money_locale: None,
            loses_old_defaults: false,
            detaching: Default::default(),
            membership: format!("{:?}", self.entry),
            options: Some(RowVersion { writer: 1, place: "(0,1)".into(), earlier_slots: Vec::new() }),
            column_versions: Some(format!(
                "{} {:?}",
                self.last_column,
                Vec::from_iter(self.columns.iter().map(|it| it.version))
            )),
        }
    }

    fn relation(&self) -> Relation {
        let column = |column: &FakeColumn| RelationColumn {
            name: column.name.into(),
            type_oid: TEXT,
            type_modifier: -1,
            in_identity: !self.has_key || column.number == ID,
        };
        let columns = self.columns.iter().map(column).collect();
        Relation { oid: self.oid, name: self.table_name(), full_identity: !self.has_key, columns }
    }

    /// Leaves out the large values that are as in `old`.
    fn tuple(&self, row: &Row, old: Option<&Row>) -> Tuple {
        Tuple::from_fields(self.columns.iter().map(|column| match row.get(&column.number) {
            None => Field::Null,
            Some(value) => {
                let is_large = value.len() >= LARGE_BYTES || &**value == DECEPTIVE;
                let is_left_out = is_large && old.is_some_and(|old| old.get(&column.number) == Some(value));
                if is_left_out { Field::Unchanged } else { Field::Text(value) }
            }
        }))
    }

    fn old_tuple(&self, old: &Row) -> OldTuple {
        match self.has_key {
            true => OldTuple::Key(self.tuple(&[(ID, old[&ID].clone())].into(), None)),
            false => OldTuple::Full(self.tuple(old, None)),
        }
    }
}

impl State {
    pub fn new() -> Self {
        Self { tables: [ITEMS, NOTES, TAGS].map(FakeTable::new), catalog_version: 10 }
    }

    /// Whether a query that names this table finds it.
    pub fn resolves(&self, table: usize) -> bool {
        self.tables[table].entry.is_some() && self.has_own_name(table)
    }

    pub fn home_of(&self, tenant: &str) -> Option<&str> {
        self.tables[HOMES].rows.iter().find(|row| *row[&ID] == *tenant).map(|row| &*row[&LIST])
    }

    pub fn has_own_name(&self, table: usize) -> bool {
        self.tables[table].name == NAMES[table]
    }
}

pub struct Transaction<'r> {
    state: State,
    changes: Vec<Change>,
    open: &'r [OpenWrite],
    rng: &'r mut SmallRng,
}

impl<'r> Transaction<'r> {
    pub fn begin(state: &State, open: &'r [OpenWrite], rng: &'r mut SmallRng) -> Self {
        Self { state: state.clone(), changes: Vec::new(), open, rng }
    }

    pub fn commit(mut self, xid: u32) -> Commit {
        for (table, _) in self.state.tables.iter_mut().zip(NAMES).filter(|(table, name)| table.name == *name)
        {
            table.last_named = table.oid;
        }
        Commit::new(xid, self.changes, self.state.into())
    }

    fn has_writer(&self, table: usize) -> bool {
        self.open.iter().any(|write| write.table == table)
    }

    /// Inserts, updates or deletes a row.
    pub fn write(&mut self, tables: RangeInclusive<usize>, may_be_large: bool) {
        let (nth, rng) = (self.rng.random_range(tables), &mut *self.rng);
        let table = &mut self.state.tables[nth];
        let id: Arc<str> = rng.random_range(0..if table.has_key { 30 } else { 3 }).to_string().into();
        let is_taken = table.has_key && table.rows.iter().any(|row| row[&ID] == id);
        let updates = !table.rows.is_empty() && (is_taken || table.rows.len() > 20 || rng.random_bool(0.4));
        let old = updates.then(|| table.rows.swap_remove(rng.random_range(0..table.rows.len())));
        if let Some(locked) = old.as_ref().filter(|old| is_locked(self.open, nth, old)) {
            return table.rows.push(locked.clone());
        }

        let mut row = old.as_deref().cloned().unwrap_or_default();
        if old.is_none() || !is_taken && rng.random_bool(0.2) {
            row.insert(ID, id);
        }
        if old.is_none() || rng.random_bool(0.3) {
            row.insert(BODY, body(table.has_key, may_be_large, rng));
        }
        // A secret is always in the list that no query may serve notes from.
        let list = if &*row[&BODY] == "secret" { 0 } else { rng.random_range(0..3) };
        row.insert(LIST, list.to_string().into());
        if let Some(extra) = table.extra().filter(|_| rng.random_bool(0.3)) {
            row.insert(extra.number, rng.random_range(0..2).to_string().into());
        }

        let oid = table.oid;
        let message = match &old {
            Some(old) if rng.random_bool(0.3) => Message::Delete { table: oid, old: table.old_tuple(old) },
            Some(old) => {
                let identity = (!table.has_key || old[&ID] != row[&ID]).then(|| table.old_tuple(old));
                Message::Update { table: oid, old: identity, new: table.tuple(&row, Some(old)) }
            }
            None => Message::Insert { table: oid, new: table.tuple(&row, None) },
        };
        if !matches!(message, Message::Delete { .. }) {
            table.rows.push(row.into());
        }
        self.stream(nth, message);
    }

    /// Gives a tenant this home, or none.
    pub fn set_home(&mut self, tenant: &str, shard: Option<&str>) {
        let table = &mut self.state.tables[HOMES];
        let old = table.rows.extract_if(.., |row| *row[&ID] == *tenant).next();
        let new = shard
            .map(|shard| Row::from([(ID, tenant.into()), (LIST, shard.into()), (BODY, UPLOADER.into())]));
        let message = match (&old, &new) {
            (None, None) => return,
            (Some(old), None) => Message::Delete { table: table.oid, old: table.old_tuple(old) },
            (None, Some(new)) => Message::Insert { table: table.oid, new: table.tuple(new, None) },
            (Some(_), Some(new)) => {
                Message::Update { table: table.oid, old: None, new: table.tuple(new, None) }
            }
        };
        table.rows.extend(new.map(Arc::new));
        self.stream(HOMES, message);
    }

    #[cfg(test)]
    pub fn rewrite(&mut self, table: usize) {
        self.state.catalog_version += 1;
        self.state.tables[table].rewrite(self.state.catalog_version);
    }

    /// Runs one piece of DDL, and says which.
    pub fn migrate(&mut self) -> &'static str {
        self.state.catalog_version += 1;
        let (version, rng) = (self.state.catalog_version, &mut *self.rng);
        let (choice, nth) = (rng.random_range(0..9), rng.random_range(ITEMS..=TAGS));
        // Only a `*` reads the second column of `tags`, so a new name would not hold its definition.
        let nth = if choice == 0 && nth == TAGS { NOTES } else { nth };
        let choice = if self.open.iter().any(|write| write.table == nth) { 2 } else { choice };
        let table = &mut self.state.tables[nth];
        tracing::info!(table = table.name, oid = table.oid, published = table.entry.is_some(), "DDL");
        match choice {
            0 => {
                let guard = &mut table.columns[1];
                (guard.name, guard.version) =
                    (if guard.name == "list" { "renamed" } else { "list" }, version);
                "columns renamed"
            }
            1 => {
                table.name = if table.name == NAMES[nth] { ["a", "b", "c"][nth] } else { NAMES[nth] };
                table.renamed = Some(version);
                "tables renamed"
            }
            2 => {
                table.entry = table.entry.is_none().then_some(version);
                "changes of the publication"
            }
            3 | 4 => match table.columns.pop_if(|column| column.number > BODY) {
                Some(dropped) => {
                    table.rows.iter_mut().for_each(|row| _ = Arc::make_mut(row).remove(&dropped.number));
                    "columns dropped"
                }
                None => {
                    table.add_extra(version, rng.random());
                    "columns added"
                }
            },
            5 => {
                table.rewrite(version);
                "rewrites"
            }
            6 => {
                table.file = version;
                "repacks"
            }
            7 => {
                (table.oid, table.file, table.entry) = (version, version, table.entry.map(|_| version));
                table.rows.retain(|_| rng.random_bool(0.8));
                "tables swapped"
            }
            _ => {
                table.rows.clear();
                table.file = version;
                let tables = vec![table.oid];
                self.stream(nth, Message::Truncate { tables });
                "truncations"
            }
        }
    }

    /// Publishes every table. Unless one has an open writer, gives it and its columns their own names, and adds any
    /// column that a query names.
    pub fn mend(&mut self) {
        tracing::info!("every name resolves again");
        self.state.catalog_version += 1;
        let version = self.state.catalog_version;
        let has_writer = [ITEMS, NOTES, TAGS].map(|table| self.has_writer(table));
        if self.state.tables[ITEMS].extra().is_none() && !has_writer[ITEMS] {
            self.state.tables[ITEMS].add_extra(version, self.rng.random());
        }
        for ((table, name), has_writer) in self.state.tables.iter_mut().zip(NAMES).zip(has_writer) {
            table.entry = table.entry.or(Some(version));
            if has_writer {
                continue;
            }
            table.renamed = if table.name == name { table.renamed } else { Some(version) };
            table.name = name;
            if table.columns[1].name != "list" {
                (table.columns[1].name, table.columns[1].version) = ("list", version);
            }
        }
    }

    fn stream(&mut self, nth: usize, message: Message) {
        let table = &self.state.tables[nth];
        self.changes.extend(table.entry.map(|_| (Some(table.relation().into()), message)));
    }
}

fn body(has_key: bool, may_be_large: bool, rng: &mut SmallRng) -> Arc<str> {
    match rng.random_range(0..200) {
        _ if !has_key => (*["x", "y"].choose(rng).expect("there are choices")).into(),
        0..20 => "secret".into(),
        20..22 => DECEPTIVE.into(),
        // A few of these fill an entry.
        22 if may_be_large => rng.random::<u32>().to_string().repeat(30_000).into(),
        23..60 if may_be_large => format!("{:010}", rng.random::<u32>()).repeat(LARGE_BYTES / 10).into(),
        _ => rng.random::<u32>().to_string().into(),
    }
}
