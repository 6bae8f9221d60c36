//! Tables as they are now, with the tables whose changes cascade to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::Value;
use bucketsync_source_api::{
    self as api, Catalog, RowDecoder, Table, TableName, Unusable, ValueOptions, Wanted,
};
use itertools::Itertools;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::binlog::Offset;
use crate::column::{Column, Type};
use crate::generated::depends_on_session;
use crate::gtid::GtidSet;
use crate::server::Server;
use crate::wire::{Client, Row, code, identifier};

pub const RECORD_TABLE: &str = "_bucketsync";
const IS_VIEW: &str = "is a view";
const MAX_NAME: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub struct Definition {
    pub name: TableName,
    pub columns: Vec<Column>,
    /// The primary key, or else a unique index of columns that are never NULL. In the index's order.
    pub key: Vec<usize>,
    pub key_index: String,
    /// The key, and then each other index that could be the key.
    pub unique_keys: Vec<Vec<usize>>,
    /// Whether that index has whole values, in ascending order.
    pub is_key_sorted: bool,
    /// Whether it has generated columns that are `STORED`.
    pub has_stored_columns: bool,
    /// Only those that change this table's rows.
    pub foreign_keys: Vec<ForeignKey>,
    /// Why its rows cannot be read, and the fix.
    pub problem: Option<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct ForeignKey {
    pub columns: Vec<String>,
    pub parent: TableName,
    pub referenced: Vec<String>,
    pub on_delete: Action,
    pub on_update: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Action {
    Nothing,
    Cascade,
    SetNull,
}

/// One reading of the catalog.
#[derive(Debug)]
pub struct Reading {
    /// The wanted tables that exist, and their ancestors by foreign keys.
    pub tables: BTreeMap<TableName, Arc<Definition>>,
    /// It shows the DDL of all these transactions.
    pub after: GtidSet,
    /// It shows none beyond here.
    pub before: Offset,
}

fn hash(value: impl Serialize) -> u64 {
    xxh3_64(&serde_json::to_vec(&value).expect("plain data"))
}

pub fn table_id(name: &TableName) -> u32 {
    hash(name) as u32
}

pub fn quoted(name: &TableName) -> String {
    format!("{}.{}", identifier(&name.schema), identifier(&name.name))
}

/// A name in lower case, as the server makes it: one letter for each, whatever stands beside it.
pub fn folded(name: &str) -> String {
    name.chars().flat_map(|letter| letter.to_lowercase().next()).collect()
}

/// The server's own. They hold its password hashes, and the binlog does not show their changes as rows.
const SYSTEM_SCHEMAS: [&str; 4] = ["mysql", "sys", "performance_schema", "information_schema"];

/// As [`Wanted::contains`], but no wildcard stands for a cluster's record, or for a table of the server's own.
pub fn is_synced(wanted: &Wanted, name: &TableName) -> bool {
    let needs_naming = name.name == RECORD_TABLE || SYSTEM_SCHEMAS.contains(&&*name.schema);
    if needs_naming { wanted.names.contains(name) } else { wanted.contains(name) }
}

impl Definition {
    fn empty(name: TableName) -> Self {
        let (columns, key, key_index, foreign_keys) = Default::default();
        Self {
            name,
            columns,
            key,
            key_index,
            unique_keys: Vec::new(),
            is_key_sorted: true,
            has_stored_columns: false,
            foreign_keys,
            problem: None,
        }
    }

    fn refuse(&mut self, problem: impl Into<String>, fix: String) {
        self.problem.get_or_insert((problem.into(), fix));
    }

    pub fn id(&self) -> u32 {
        table_id(&self.name)
    }

    /// Covers all that a copy relies on, since ingest keeps a description until this changes.
    pub fn revision(&self) -> String {
        let selected = self.columns.iter().map(|it| (it.selection(), it.is_visible)).collect_vec();
        let hash = hash((&self.columns, selected, &self.key, &self.key_index, self.is_key_sorted));
        // Releases before 0.5 rounded long decimals. The mark has the tables that they filed compared once.
        let mark = if self.columns.iter().any(|it| it.ty.is_long_decimal()) { " exact" } else { "" };
        format!("{hash:016x}{mark}")
    }

    /// Covers all that the stream relies on.
    pub fn digest(&self) -> u32 {
        hash((&self.name, self.revision(), &self.foreign_keys, self.problem.is_some())) as u32
    }

    /// Column names ignore case.
    pub fn positions(&self, names: &[String]) -> Option<Vec<usize>> {
        let position = |name: &String| self.columns.iter().position(|it| folded(&it.name) == folded(name));
        names.iter().map(position).collect()
    }

    fn describe(self: &Arc<Self>) -> Table {
        let columns = self.columns.iter().zip(1..).map(|(column, number)| api::Column {
            name: column.name.clone(),
            number,
            type_name: column.type_name.clone(),
            class: column.ty.class(),
            not_null: column.not_null,
            may_be_renamed: true,
        });
        let table = Table::new(
            self.id(),
            self.name.clone(),
            self.revision(),
            columns.collect(),
            self.key.clone(),
            self.clone(),
        );
        Table { has_shifting_numbers: true, unique_keys: self.unique_keys.clone(), ..table }
    }
}

impl RowDecoder for Definition {
    fn value<'a>(&self, column: usize, text: &'a str, options: ValueOptions) -> Value<'a> {
        self.columns[column].ty.value(text, options)
    }

    fn stand_in(&self, column: usize, text: &str, options: ValueOptions) -> Option<Value<'static>> {
        self.columns[column].ty.stand_in(text, options)
    }

    fn modifier(&self, column: usize) -> api::TypeModifier {
        self.columns[column].modifier()
    }

    fn place_in_key(&self, column: usize) -> usize {
        self.key.iter().position(|it| *it == column).unwrap_or(usize::MAX)
    }

    fn is_streamed_exactly(&self, column: usize) -> bool {
        !self.columns[column].depends_on_session
    }
}

impl Reading {
    /// It shows at least the DDL of the transactions in `applied`.
    pub async fn take(server: &mut Server, wanted: &Wanted, applied: &GtidSet) -> Result<Self> {
        let after = server.await_visible(applied).await?;
        let (mut tables, mut asked, mut next) = (BTreeMap::new(), BTreeSet::new(), wanted.clone());
        while next != Wanted::default() {
            tables.extend(read(&mut server.client, &next).await?);
            asked.extend(next.names);
            let parents = tables.values().flat_map(|it: &Definition| &it.foreign_keys).map(|it| &it.parent);
            let names =
                parents.filter(|it| !tables.contains_key(it) && !asked.contains(*it)).cloned().collect();
            next = Wanted { names, ..Wanted::default() };
        }
        let status = server.log_status().await?;
        let tables = tables.into_iter().map(|(name, table)| (name, Arc::new(table))).collect();
        Ok(Self { tables, after, before: status.end })
    }

    /// Changes with any table.
    pub fn digest(&self) -> u64 {
        hash(self.tables.values().map(|table| table.digest()).collect_vec())
    }

    pub fn catalog(&self, wanted: &Wanted) -> Catalog {
        let (mut catalog, mut ids) = (Catalog::default(), BTreeMap::new());
        for table in self.tables.values().filter(|table| wanted.contains(&table.name)) {
            let duplicate = ids.insert(table.id(), &table.name).map(|other| {
                (
                    format!("has a name with the same hash as {other}"),
                    "rename one of the two tables".to_owned(),
                )
            });
            match table.problem.clone().or(duplicate).or_else(|| self.hidden_ancestor(table)) {
                Some((problem, fix)) => catalog.unusable.push(Unusable {
                    name: table.name.clone(),
                    is_view: problem == IS_VIEW,
                    problem,
                    fix,
                }),
                None => catalog.tables.push(table.describe()),
            }
        }
        catalog
    }

    /// We cannot see whether further tables cascade to one that we may not read.
    fn hidden_ancestor(&self, table: &Definition) -> Option<(String, String)> {
        let (mut seen, mut open) = (BTreeSet::new(), vec![table]);
        while let Some(child) = open.pop() {
            for parent in child.foreign_keys.iter().filter_map(|it| self.tables.get(&it.parent)) {
                if let Some((problem, fix)) = parent.problem.as_ref().filter(|_| parent.columns.is_empty()) {
                    let problem =
                        format!("is changed through a foreign key by {}, which {problem}", parent.name);
                    return Some((problem, fix.clone()));
                }
                open.extend(seen.insert(&parent.name).then_some(&**parent));
            }
        }
        None
    }
}

/// The catalog's names are in `utf8mb3`, so none has a character of four bytes.
pub fn condition(wanted: &Wanted, schema: &str) -> String {
    let text = |text: &str| format!("_utf8mb3 X'{}'", hex::encode(text.replace(|it| it > '\u{FFFF}', "?")));
    let by_schema = wanted.names.iter().chunk_by(|name| &name.schema);
    let named = by_schema.into_iter().map(|(database, names)| {
        let names = names.map(|it| text(&it.name)).join(", ");
        format!("{schema} = {} AND TABLE_NAME IN ({names})", text(database))
    });
    let fits = |column: &str, pattern: &str| match pattern.strip_suffix('%') {
        Some(start) => format!("LEFT({column}, {}) = {}", start.chars().count(), text(start)),
        None => format!("{column} = {}", text(pattern)),
    };
    let matching =
        wanted.wildcards.iter().map(|it| fits(schema, &it.schema) + " AND " + &fits("TABLE_NAME", &it.table));
    format!("({})", named.chain(matching).join(" OR "))
}

/// Runs a query whose rows start with a table's name, and groups them by it.
pub async fn by_table(client: &mut Client, sql: &str) -> Result<BTreeMap<TableName, Vec<Row>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in client.query(sql).await? {
        groups
            .entry(TableName { schema: row.text(0).into(), name: row.text(1).into() })
            .or_default()
            .push(row);
    }
    Ok(groups)
}

async fn read(client: &mut Client, wanted: &Wanted) -> Result<BTreeMap<TableName, Definition>> {
    let is_wanted = condition(wanted, "TABLE_SCHEMA");
    let select = |columns: &str, view: &str, rest: &str| {
        format!(
            "SELECT TABLE_SCHEMA, TABLE_NAME, {columns} FROM information_schema.{view} WHERE {is_wanted} {rest}"
        )
    };
    let kinds = by_table(client, &select("ENGINE, CURRENT_USER()", "TABLES", "")).await?;
    let columns = "COLUMN_NAME, COLUMN_TYPE, CHARACTER_SET_NAME, COLLATION_NAME, IS_NULLABLE, ORDINAL_POSITION, \
                   PRIVILEGES, EXTRA, GENERATION_EXPRESSION";
    let mut columns = by_table(client, &select(columns, "COLUMNS", "")).await?;
    let unique = "AND NON_UNIQUE = 0 AND IS_VISIBLE = 'YES' ORDER BY INDEX_NAME <> 'PRIMARY', INDEX_NAME, SEQ_IN_INDEX";
    let indexes =
        by_table(client, &select("INDEX_NAME, COLUMN_NAME, SUB_PART, COLLATION", "STATISTICS", unique))
            .await?;
    let parts = "CONSTRAINT_NAME, COLUMN_NAME, REFERENCED_TABLE_SCHEMA, REFERENCED_TABLE_NAME, REFERENCED_COLUMN_NAME";
    let in_order = "AND REFERENCED_TABLE_NAME IS NOT NULL ORDER BY ORDINAL_POSITION";
    let parts = by_table(client, &select(parts, "KEY_COLUMN_USAGE", in_order)).await?;
    let rules = format!(
        "SELECT CONSTRAINT_SCHEMA, TABLE_NAME, CONSTRAINT_NAME, DELETE_RULE, UPDATE_RULE \
         FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE {} ORDER BY CONSTRAINT_NAME",
        condition(wanted, "CONSTRAINT_SCHEMA")
    );
    let rules = by_table(client, &rules).await?;

    let mut tables = BTreeMap::new();
    for (name, kind) in kinds.iter().filter(|(name, _)| is_synced(wanted, name)) {
        let (mut table, sql_name) = (Definition::empty(name.clone()), quoted(name));
        match kind[0].text(2) {
            "InnoDB" => {}
            "" => table.refuse(IS_VIEW, "query its tables instead".into()),
            other => table
                .refuse(format!("is stored by {other}"), format!("ALTER TABLE {sql_name} ENGINE = InnoDB")),
        }
        add_columns(&mut table, columns.remove(name).unwrap_or_default(), kind[0].text(3))?;
        for column in &table.columns {
            if let Some(collation) = column.collation() {
                crate::collation::load(client, collation).await?;
            }
        }
        let rows = |groups: &'_ BTreeMap<TableName, Vec<Row>>| groups.get(name).cloned().unwrap_or_default();
        choose_key(&mut table, &rows(&indexes));
        table.foreign_keys =
            rows(&rules).iter().filter_map(|rule| foreign_key(rule, &rows(&parts))).collect();
        tables.insert(name.clone(), table);
    }
    for name in wanted.names.iter().filter(|name| !kinds.contains_key(name)) {
        tables.extend(explain_absence(client, name).await?.map(|table| (name.clone(), table)));
    }
    Ok(tables)
}

/// `user@host`, as SQL.
pub fn account(current_user: &str) -> String {
    let (user, host) = current_user.rsplit_once('@').unwrap_or((current_user, "%"));
    format!("{}@{}", identifier(user), identifier(host))
}

fn deny(table: &mut Definition, user: &str) {
    table.columns.clear();
    let fix = format!("GRANT SELECT ON {} TO {}", quoted(&table.name), account(user));
    table.problem = Some(("cannot be read, or not all of its columns, by this login".into(), fix));
}

fn add_columns(table: &mut Definition, mut rows: Vec<Row>, user: &str) -> Result<()> {
    rows.sort_by_key(|row| row.parse::<usize>(7).ok());
    for (row, place) in rows.iter().zip(1usize..) {
        if row.parse::<usize>(7)? != place || !row.text(8).contains("select") {
            deny(table, user);
            break;
        }
        let (name, type_name, charset) = (row.text(2), row.text(3), row.text(4));
        let ty = Type::parse(type_name, charset, row.text(5)).unwrap_or_else(|| {
            let (problem, fix) = match charset {
                "" => (
                    format!("has the column {name} of the unknown type {type_name}"),
                    "change its type".into(),
                ),
                _ => (
                    format!("has the column {name} in the character set {charset}, which is not supported"),
                    format!("ALTER TABLE {} CONVERT TO CHARACTER SET utf8mb4", quoted(&table.name)),
                ),
            };
            table.refuse(problem, fix);
            Type::Blob
        });
        table.has_stored_columns |= row.text(9).contains("STORED");
        table.columns.push(Column {
            name: name.into(),
            collation_of_labels: matches!(ty, Type::Enum { .. } | Type::Set { .. })
                .then(|| row.text(5).into()),
            ty,
            type_name: type_name.into(),
            not_null: row.text(6) == "NO",
            is_visible: !row.text(9).contains("INVISIBLE"),
            depends_on_session: false,
        });
    }
    // An expression may name any stored column, but only earlier generated ones.
    for (nth, row) in rows.iter().enumerate().take(table.columns.len()) {
        table.columns[nth].depends_on_session = row.text(9).contains("VIRTUAL")
            && depends_on_session(&table.columns[nth].ty, row.text(10), &table.columns);
    }
    Ok(())
}

fn choose_key(table: &mut Definition, rows: &[Row]) {
    for parts in rows.chunk_by(|a, b| a.text(2) == b.text(2)) {
        let key = table.positions(&parts.iter().map(|row| row.text(3).to_owned()).collect_vec());
        let identifies = |column: &Column| column.not_null && !column.depends_on_session;
        if let Some(key) = key.filter(|key| key.iter().all(|&it| identifies(&table.columns[it]))) {
            if table.unique_keys.is_empty() {
                table.is_key_sorted = parts.iter().all(|row| row.text(4).is_empty() && row.text(5) == "A");
                (table.key, table.key_index) = (key.clone(), parts[0].text(2).into());
            }
            table.unique_keys.push(key);
        }
    }
    if !table.key.is_empty() {
        return;
    }
    let fix =
        format!("ALTER TABLE {} ADD row_id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY", quoted(&table.name));
    table.refuse("has no primary key", fix);
}

fn foreign_key(rule: &Row, parts: &[Row]) -> Option<ForeignKey> {
    let [on_delete, on_update] = [3, 4].map(|column| match rule.text(column) {
        "CASCADE" => Action::Cascade,
        "SET NULL" => Action::SetNull,
        _ => Action::Nothing,
    });
    let parts = parts.iter().filter(|part| part.text(2) == rule.text(2)).collect_vec();
    let list = |column| parts.iter().map(|part| part.text(column).to_owned()).collect();
    let parent = TableName { schema: parts.first()?.text(4).into(), name: parts[0].text(5).into() };
    ((on_delete, on_update) != (Action::Nothing, Action::Nothing)).then(|| ForeignKey {
        columns: list(3),
        parent,
        referenced: list(6),
        on_delete,
        on_update,
    })
}

/// The catalog hides a table that the login may not read. Its rows must not be taken for deleted.
pub async fn explain_absence(client: &mut Client, name: &TableName) -> Result<Option<Definition>> {
    let mut table = Definition::empty(name.clone());
    let is_possible = |it: &&String| {
        it.chars().count() <= MAX_NAME && it.chars().all(|it| ('\u{1}'..='\u{FFFF}').contains(&it))
    };
    if ![&name.schema, &name.name].iter().all(is_possible) {
        return Ok(None);
    }
    // Grants are checked first. A wait after that is for the statement that is making the table.
    let probe = format!("SELECT /*+ MAX_EXECUTION_TIME(100) */ 1 FROM {} LIMIT 0", quoted(name));
    match client.try_query(&probe).await? {
        Err(it)
            if matches!(
                it.code,
                code::NO_TABLE
                    | code::NO_DATABASE
                    | code::BAD_DATABASE_NAME
                    | code::BAD_TABLE_NAME
                    | code::QUERY_TIMEOUT
                    | code::LOCK_TIMEOUT
            ) =>
        {
            return Ok(None);
        }
        Err(it) if matches!(it.code, code::TABLE_DENIED | code::DATABASE_DENIED) => {
            deny(&mut table, client.query_one("SELECT CURRENT_USER()").await?.text(0));
        }
        Err(other) => return Err(other.into()),
        Ok(_) => table
            .refuse("is not in the catalog under that spelling", "write its name as SHOW TABLES does".into()),
    }
    Ok(Some(table))
}

/// Adds those of the `known` tables that a wildcard no longer finds only because the login may not read them.
pub async fn add_hidden(
    client: &mut Client,
    catalog: &mut Catalog,
    known: &BTreeSet<TableName>,
) -> Result<()> {
    for name in known - &names(catalog) {
        if let Some((problem, fix)) = explain_absence(client, &name).await?.and_then(|it| it.problem) {
            catalog.unusable.push(Unusable { name, problem, fix, is_view: false });
        }
    }
    Ok(())
}

pub fn names(catalog: &Catalog) -> BTreeSet<TableName> {
    catalog
        .tables
        .iter()
        .map(|it| &it.name)
        .chain(catalog.unusable.iter().map(|it| &it.name))
        .cloned()
        .collect()
}
