//! Runs numbered transactions, and keeps what Postgres itself gives for each definition's query at the end of each.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde_json::Value;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, SimpleQueryMessage, SimpleQueryRow};

use super::bindings::{Binding, Owners};
use super::draw::DEFINITIONS;

/// Each row's values as text, by column. NULL is left out, as it is the same to a client.
pub type Rows = BTreeSet<BTreeMap<String, String>>;

/// What a definition may serve at one commit.
#[derive(Clone, Debug, Default)]
pub struct Expected {
    /// They count only if it resolves.
    pub rows: Rows,
    /// By name, or by what ingest has seen the names stand for.
    pub resolves: bool,
    /// Whether the last table that had the query's name at a commit has been dropped, and no other has that name.
    pub is_dropped: bool,
    /// The rows without a renamed column, if ingest may never have seen that column under the name in the query.
    pub unfollowed: Option<Rows>,
    /// While a name does not resolve, and ingest may not have seen its last owner: the rows by that one. It may be held instead.
    pub followed: Option<Rows>,
    /// What is expected once the commit with no number that came next is in. Checkpoints of this number may have it.
    pub next: Option<Box<Self>>,
}

impl Expected {
    pub fn is_exactly(&self, served: &Rows) -> bool {
        match self.is_dropped {
            true => served.is_empty(),
            false => {
                self.resolves && self.rows == *served
                    || self.unfollowed.as_ref() == Some(served)
                    || self.followed.as_ref() == Some(served)
            }
        }
    }
}

/// By the number in `stamp`, and then in the order of [`DEFINITIONS`].
pub type History = Vec<Vec<Expected>>;

pub struct Source {
    pub client: Client,
    /// Whether other transactions are open, whose locks are not worth waiting for.
    pub has_rivals: bool,
    now: Vec<Expected>,
    /// The OID of the table that was `t` at the last commit that had one.
    last_t: String,
    /// Whether `parent` has had a column `v` other than its first.
    has_replaced_v: bool,
    pub bindings: [Binding; DEFINITIONS.len()],
    pub history: History,
}

#[derive(PartialEq)]
pub enum Outcome {
    Done,
    Refused,
    /// Another transaction is in its way.
    Locked,
}

impl Source {
    pub async fn new(client: Client) -> Self {
        let mut source = Self {
            client,
            now: vec![Expected::default(); DEFINITIONS.len()],
            has_rivals: false,
            last_t: String::new(),
            has_replaced_v: false,
            bindings: Default::default(),
            history: History::default(),
        };
        source.begin().await;
        source.observe().await;
        source.commit().await;
        source
    }

    pub async fn begin(&self) {
        self.run("BEGIN").await;
    }

    /// Postgres gives a subtransaction's changes another id, so both ways are of interest.
    pub async fn attempt(&mut self, sql: &str, in_subtransaction: bool) -> Outcome {
        let patience = if self.has_rivals { "SET LOCAL lock_timeout = 20;" } else { "" };
        let ending = if in_subtransaction { "SET LOCAL lock_timeout = 0;" } else { "ROLLBACK TO attempt;" };
        if let Err(error) = self.try_query(&format!("{patience} {sql}; {ending}"), "attempt").await {
            let is_locked = error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE);
            return if is_locked { Outcome::Locked } else { Outcome::Refused };
        }
        if !in_subtransaction {
            self.run(sql).await;
        }
        println!(
            "    {}{}",
            sql.split_whitespace().join(" "),
            if in_subtransaction { " -- in a savepoint" } else { "" }
        );
        self.observe().await;
        Outcome::Done
    }

    pub async fn commit(&mut self) {
        let t = self.oids("SELECT oid FROM pg_class WHERE relname = 't'").await.pop();
        let is_dropped = t.map(|oid| self.last_t = oid).is_none()
            && self.oids(&format!("SELECT oid FROM pg_class WHERE oid = {}", self.last_t)).await.is_empty();
        for (now, (_, table, _)) in self.now.iter_mut().zip(DEFINITIONS) {
            now.is_dropped = is_dropped && table == "t";
        }
        let number = self.history.len();
        println!("commit {number}");
        // A renamed table that ingest has never seen may have had the other's name.
        let away = self.oids("SELECT oid FROM pg_class WHERE relname IN ('t_away', 'p_away')").await;
        let is_seen = |oid: &String| self.bindings.iter().any(|it| it.seen().is_some_and(|it| it.0 == *oid));
        if !away.iter().all(is_seen) {
            let doubted =
                self.bindings.iter_mut().filter(|it| it.seen().is_some_and(|it| away.contains(&it.0)));
            doubted.for_each(|it| *it = Binding::default());
        }
        let mut expected = self.now.clone();
        for (index, expected) in expected.iter_mut().enumerate() {
            self.bind(index, expected).await;
        }
        self.history.push(expected);
        self.run(&format!("UPDATE stamp SET number = {number}; COMMIT")).await;
    }

    /// Follows a commit that has no number: another connection's, or a migration that cannot run in a transaction.
    pub async fn note_other_commit(&mut self) {
        self.begin().await;
        self.observe().await;
        self.commit().await;
        let [.., last, next] = &mut self.history[..] else { panic!("the first commit has a number") };
        last.iter_mut().zip(next).for_each(|(last, next)| last.next = Some(next.clone().into()));
    }

    /// Leaves a definition only one right answer at this commit, if ingest has seen what its names last stood for.
    async fn bind(&mut self, index: usize, expected: &mut Expected) {
        let (_, table, query) = DEFINITIONS[index];
        let column = changing_column(query);
        let owners = self.owners(table, column).await.filter(|_| expected.resolves);
        let has_names = owners.is_some();
        self.bindings[index].note_commit(self.history.len(), owners);
        let Some((oid, number)) = self.bindings[index].seen().filter(|_| !has_names) else { return };
        let in_reach = format!(
            "SELECT relname FROM pg_class WHERE oid = {oid} AND relnamespace = 'public'::regnamespace"
        );
        let contents = match self.oids(&in_reach).await.pop() {
            Some(name) => self.contents(table, &name).await,
            None => None,
        };
        let mut query = query.to_owned();
        if let Some((column, number)) = column.zip(number).filter(|_| contents.is_some()) {
            let present = format!(
                "SELECT attname FROM pg_attribute WHERE attrelid = {oid} AND attnum = {number} AND NOT attisdropped"
            );
            query = match (column, self.oids(&present).await.pop()) {
                ("v", Some(now)) => query.replace(", v", &format!(", {now} AS v")),
                ("v", None) => query.replace(", v", ""),
                (_, Some(now)) => query.replace(column, &now),
                (_, None) => return expected.followed = None,
            };
        }
        if let Some(contents) = contents
            && let Some(rows) = self.rows_of(table, &contents, &query).await
        {
            *expected = Expected { rows, resolves: true, ..Expected::default() };
        } else {
            self.bindings[index] = Binding::default();
        }
    }

    async fn owners(&self, table: &str, column: Option<&str>) -> Option<Owners> {
        let oid = self
            .oids(&format!("SELECT oid FROM pg_class WHERE oid = to_regclass('public.{table}')"))
            .await
            .pop()?;
        let Some(column) = column else { return Some((oid, None)) };
        let number =
            format!("SELECT attnum FROM pg_attribute WHERE attrelid = {oid} AND attname = '{column}'");
        Some((oid, Some(self.oids(&number).await.pop()?)))
    }

    /// A query for what is published of `table`, which is now called `name`.
    async fn contents(&self, table: &str, name: &str) -> Option<String> {
        if table == "t" { self.published_part_of(name).await } else { Some(format!("TABLE public.{name}")) }
    }

    /// Returns whether it worked.
    pub async fn run_alone(&mut self, sql: &str) -> bool {
        let has_worked = self.client.batch_execute(sql).await.is_ok();
        println!("    {sql} -- {}", if has_worked { "alone" } else { "failed" });
        self.note_other_commit().await;
        has_worked
    }

    async fn observe(&mut self) {
        for (index, (_, table, query)) in DEFINITIONS.into_iter().enumerate() {
            if let Some(column) = changing_column(query) {
                let owners = self.owners(table, Some(column)).await;
                self.bindings[index].note_statement(owners);
            }
            let (query, unfollowed) = self.follow_columns(table, query).await;
            self.now[index].unfollowed = unfollowed;
            let rows = self.rows(table, &query).await;
            self.now[index].followed =
                if rows.is_none() { self.followed_rows(table, &query).await } else { None };
            let now = &mut self.now[index];
            now.resolves = rows.is_some();
            now.rows = rows.unwrap_or_default();
        }
    }

    /// Only `parent` has a column that is passed through by name, and is renamed (to `w`) and dropped. Returns the query
    /// as it is then to be read, and [`Expected::unfollowed`].
    async fn follow_columns(&mut self, table: &str, query: &str) -> (String, Option<Rows>) {
        if table != "parent" {
            return (query.into(), None);
        }
        let number = |name| {
            format!(
                "SELECT attnum FROM pg_attribute WHERE attrelid = 'parent'::regclass AND attname = '{name}'"
            )
        };
        let (v, w) = (self.oids(&number("v")).await.pop(), self.oids(&number("w")).await.pop());
        self.has_replaced_v |= v.as_ref().is_some_and(|number| number != "2");
        let left_out = query.replace(", v", "");
        match (v, w) {
            (Some(_), _) => (query.into(), None),
            (None, None) => (left_out, None),
            (None, Some(_)) => {
                let unfollowed = self.rows(table, &left_out).await.filter(|_| self.has_replaced_v);
                (query.replace(", v", ", w AS v"), unfollowed)
            }
        }
    }

    /// Only one rename leaves each name with no owner.
    async fn followed_rows(&self, table: &str, query: &str) -> Option<Rows> {
        let has_name = self.query(&format!("TABLE public.{table}"), "probe").await.is_some();
        let name = if has_name { table.to_owned() } else { format!("{table}_away") };
        let contents = self.contents(table, &name).await?;
        match self.rows_of(table, &contents, query).await {
            None => self.rows_of(table, &contents, &query.replace("revoked", "hidden")).await,
            rows => rows,
        }
    }

    async fn oids(&self, sql: &str) -> Vec<String> {
        self.query(sql, "probe").await.unwrap().iter().map(|row| row.get(0).unwrap().to_owned()).collect()
    }

    /// `None` if the query cannot be answered from what is published.
    async fn rows(&self, table: &str, query: &str) -> Option<Rows> {
        let published = match table {
            "t" => self.published_part_of("t").await?,
            // It is only ever dropped, which takes its rows away.
            "k" if self.query("TABLE k", "probe").await.is_none() => return Some(Rows::new()),
            _ => format!("TABLE public.{table}"),
        };
        self.rows_of(table, &published, query).await
    }

    /// Runs the query with `contents` in place of its table.
    async fn rows_of(&self, table: &str, contents: &str, query: &str) -> Option<Rows> {
        let rows = self.query(&format!("WITH {table} AS ({contents}) {query}"), "probe").await?;
        let values = |row: &SimpleQueryRow| {
            let columns = row.columns().iter().enumerate();
            columns
                .filter_map(|(index, column)| Some((column.name().to_owned(), row.get(index)?.to_owned())))
                .collect()
        };
        Some(rows.iter().map(values).collect())
    }

    async fn published_part_of(&self, table: &str) -> Option<String> {
        let rows = self
            .query(
                &format!("SELECT to_json(p) FROM pg_publication_tables p WHERE tablename = '{table}'"),
                "probe",
            )
            .await?;
        let published: Value = serde_json::from_str(rows.first()?.get(0)?).unwrap();
        // Postgres 14 has neither. Postgres 15 lists dropped columns.
        let names = published["attnames"].as_array().map(|names| names.iter().filter_map(Value::as_str));
        let columns =
            names.map_or("*".to_owned(), |names| names.filter(|name| !name.starts_with('.')).join(", "));
        Some(format!(
            "SELECT {columns} FROM public.{table} WHERE {}",
            published["rowfilter"].as_str().unwrap_or("true")
        ))
    }

    async fn query(&self, sql: &str, savepoint: &str) -> Option<Vec<SimpleQueryRow>> {
        self.try_query(sql, savepoint).await.ok()
    }

    /// A failure leaves the transaction as it was.
    async fn try_query(&self, sql: &str, savepoint: &str) -> Result<Vec<SimpleQueryRow>, Error> {
        self.run(&format!("SAVEPOINT {savepoint}")).await;
        let messages = self.client.simple_query(&format!("{sql}; RELEASE {savepoint}")).await;
        if messages.is_err() {
            self.run(&format!("ROLLBACK TO {savepoint}; RELEASE {savepoint}")).await;
        }
        let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
        Ok(messages?.into_iter().filter_map(row).collect())
    }

    async fn run(&self, sql: &str) {
        self.client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }
}

fn changing_column(query: &str) -> Option<&'static str> {
    ["revoked", "v"].into_iter().find(|it| query.contains(&format!(" {it} ")))
}
