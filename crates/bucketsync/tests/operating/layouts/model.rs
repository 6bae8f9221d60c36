//! Which databases a sync config reads, by the rules of docs/several-sources.md, and the rows that Ann is then due.

use std::collections::BTreeMap;

use bucketsync_testkit::Postgres;

pub const DEFAULT: &str = "default";
pub const DIRECTORY: &str = "directory";

/// Titles, by table and id.
pub type Rows = BTreeMap<(String, String), String>;

/// Every database has every table, with other ids and grants. So reading the wrong one shows.
pub struct Database {
    pub id: String,
    pub tag: &'static str,
    pub postgres: Postgres,
    pub awaits_deploy: bool,
}

impl Database {
    pub fn new(number: u32, tag: &'static str) -> Self {
        let (postgres, first) = (Postgres::start().unwrap(), number * 100);
        let schema = format!(
            "CREATE TABLE notes (id int PRIMARY KEY, owner text NOT NULL, title text, ssn text);
             CREATE TABLE memos (id int PRIMARY KEY, owner text NOT NULL, title text);
             CREATE TABLE tasks (id int PRIMARY KEY, project int NOT NULL, title text);
             CREATE TABLE jobs (id int PRIMARY KEY, crew int NOT NULL, title text);
             CREATE TABLE shares (who text, project int, PRIMARY KEY (who, project));
             CREATE TABLE members (who text, crew int, PRIMARY KEY (who, crew));
             INSERT INTO notes SELECT {first} + n, (ARRAY['ann', 'bo'])[n % 2 + 1], '', 'SECRET' FROM generate_series(0, 7) n;
             INSERT INTO memos SELECT id, owner, title FROM notes;
             INSERT INTO tasks SELECT id, id % 100, title FROM notes;
             INSERT INTO jobs SELECT * FROM tasks;
             INSERT INTO shares VALUES ('ann', {number} % 8);
             INSERT INTO members SELECT * FROM shares;
             CREATE PUBLICATION powersync FOR ALL TABLES"
        );
        postgres.sql(&schema).unwrap();
        Self { id: format!("d{number}"), tag, postgres, awaits_deploy: false }
    }

    fn add_rows(&self, rows: &mut Rows, table: &str, condition: &str) {
        let found =
            self.postgres.sql(&format!("SELECT id || ' ' || title FROM {table} WHERE {condition}")).unwrap();
        let found = found.lines().map(|line| line.split_once(' ').unwrap());
        rows.extend(found.map(|(id, title)| ((table.into(), id.into()), title.into())));
    }
}

/// It always has a stream of Ann's notes, which are masked, and memos.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// Whether the query of memos leaves the first out.
    pub is_edited: bool,
    /// Whether it joins tasks to shares.
    pub has_join: bool,
    /// Whether it has jobs, which the directory grants.
    pub has_tag: bool,
    /// The ids and tags of the databases that it was deployed for.
    pub layout: Vec<(String, &'static str)>,
}

impl Config {
    pub fn text(&self) -> String {
        let edit = if self.is_edited { " AND id % 100 > 0" } else { "" };
        let mut text = format!(
            "config: {{edition: 3}}
sources: {{same_shard: true}}
streams:
  own:
    auto_subscribe: true
    queries:
      - SELECT *, '***' AS ssn FROM notes WHERE owner = auth.user_id()
      - SELECT * FROM memos WHERE owner = auth.user_id(){edit}
"
        );
        let joined =
            "SELECT * FROM tasks WHERE project IN (SELECT project FROM shares WHERE who = auth.user_id())";
        let tagged = r#"SELECT * FROM jobs WHERE crew IN (SELECT crew FROM "directory.public".members WHERE who = auth.user_id())"#;
        for (name, query, is_wanted) in [("shared", joined, self.has_join), ("work", tagged, self.has_tag)] {
            if is_wanted {
                text += &format!("  {name}:\n    auto_subscribe: true\n    query: {query}\n");
            }
        }
        text
    }

    pub fn deployed_for(&self, all: &[Database]) -> Self {
        Self { layout: all.iter().map(|it| (it.id.clone(), it.tag)).collect(), ..self.clone() }
    }

    pub fn was_deployed_for(&self, database: &Database) -> bool {
        self.layout.iter().any(|(id, _)| *id == database.id)
    }

    pub fn is_for_one(&self) -> bool {
        self.layout.len() <= 1
    }

    /// The databases that it reads a tag from.
    fn reads<'a>(&self, tag: &str, all: &'a [Database]) -> Vec<&'a Database> {
        let is_read = |(nth, it): &(usize, &Database)| match self.is_for_one() {
            true => *nth == 0 || [all[0].tag, it.tag] == [DEFAULT; 2] && !it.awaits_deploy,
            false => it.tag == tag && (!it.awaits_deploy || self.was_deployed_for(it)),
        };
        all.iter().enumerate().filter(is_read).map(|(_, it)| it).collect()
    }

    pub fn fits(&self, all: &[Database]) -> bool {
        let shards = self.reads(DEFAULT, all).len();
        let had_shards = self.layout.iter().filter(|it| it.1 == DEFAULT).count() > 1;
        let needs_a_deploy = self.has_join && !had_shards || self.has_tag && self.is_for_one();
        shards > 0
            && (shards == 1 || !needs_a_deploy)
            && (!self.has_tag || !self.reads(DIRECTORY, all).is_empty())
    }

    pub fn rows(&self, all: &[Database]) -> Rows {
        let mut rows = Rows::new();
        for shard in self.reads(DEFAULT, all) {
            shard.add_rows(&mut rows, "notes", "owner = 'ann'");
            shard.add_rows(
                &mut rows,
                "memos",
                &format!("owner = 'ann' AND (id % 100 > 0 OR NOT {})", self.is_edited),
            );
            if self.has_join {
                shard.add_rows(&mut rows, "tasks", "project IN (SELECT project FROM shares)");
            }
            if self.has_tag {
                let crew = self.reads(DIRECTORY, all)[0].postgres.sql("SELECT crew FROM members").unwrap();
                shard.add_rows(&mut rows, "jobs", &format!("crew = {crew}"));
            }
        }
        rows
    }
}
