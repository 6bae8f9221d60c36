//! The schema, and the writes and migrations that are drawn for it. Any of them may fail, and is then left out.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::support::large;

const TABLES: &str = "
    CREATE SCHEMA away; CREATE TABLE stamp (id int PRIMARY KEY, number int); INSERT INTO stamp VALUES (1, 0);
    CREATE TYPE mood AS ENUM ('a', 'b', 'c'); CREATE TYPE pair AS (x int, y text);
    CREATE TABLE t (id int PRIMARY KEY, note text, revoked int, v int, mood mood, pair pair);
    INSERT INTO t SELECT n, n, nullif(n % 3, 0), n, 'a', '(1,y)' FROM generate_series(1, 20) n;
    CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
    CREATE TABLE p0 PARTITION OF p FOR VALUES FROM (0) TO (10); INSERT INTO p VALUES (1, 1), (2, 2);
    CREATE TABLE parent (id int PRIMARY KEY, v int); INSERT INTO parent VALUES (1, 1);";
const KEYLESS: &str = "
    CREATE TABLE k (id int, v int); ALTER TABLE k REPLICA IDENTITY FULL; INSERT INTO k VALUES (1, 1), (1, 1), (2, 2);";
const DROP_KEY: &str = "DO $$ BEGIN EXECUTE format('ALTER TABLE t DROP CONSTRAINT %I',
    (SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'p')); END $$";
const ADD_KEY: &str =
    "DELETE FROM t a USING t b WHERE a.id = b.id AND a.ctid > b.ctid; ALTER TABLE t ADD PRIMARY KEY (id)";
const SWAP_COLUMNS: &str =
    "ALTER TABLE t RENAME v TO swap; ALTER TABLE t RENAME revoked TO v; ALTER TABLE t RENAME swap TO revoked";
const SWAP_LABELS: &str =
    "ALTER TYPE mood RENAME VALUE 'a' TO 'swap'; ALTER TYPE mood RENAME VALUE 'b' TO 'a';
    ALTER TYPE mood RENAME VALUE 'swap' TO 'b'";

/// A definition's name, its table and its query, which Postgres can run too.
pub const DEFINITIONS: [(&str, &str, &str); 6] = [
    ("whole", "t", "SELECT * FROM t"),
    ("guarded", "t", "SELECT id, note FROM t WHERE revoked IS NULL"),
    ("moods", "t", "SELECT id, mood FROM t"),
    ("partitioned", "p", "SELECT * FROM p"),
    ("keyless", "k", "SELECT * FROM k"),
    ("family", "parent", "SELECT id, v FROM parent"),
];

pub struct Migration {
    pub change: String,
    pub undo: Option<String>,
}

const LISTED: &str = "TABLE stamp, t, p, k, parent";

pub struct Draw {
    pub random: StdRng,
    /// What the publication is for.
    tables: &'static str,
    via_root: bool,
}

impl Draw {
    pub fn new(mut random: StdRng, has_schemas: bool) -> Self {
        let choices = [LISTED, "ALL TABLES", LISTED, "TABLES IN SCHEMA public"];
        let tables = choices[random.random_range(..if has_schemas { 4 } else { 2_usize })];
        Self { tables, via_root: random.random(), random }
    }

    pub fn schema(&self) -> String {
        let tables = self.tables;
        let options = format!("publish_via_partition_root = {}", self.via_root);
        format!("{TABLES} {KEYLESS} CREATE PUBLICATION powersync FOR {tables} WITH ({options})")
    }

    /// A statement that changes rows, under any of the names that their table and columns may have.
    pub fn write(&mut self) -> String {
        let random = &mut self.random;
        let (id, n) = (random.random_range(0..40), random.random_range(0..100));
        let t = ["t", "t", "t", "t_away"].choose(random).unwrap();
        let number =
            ["v", "v", "w", "revoked", "hidden", "extra0", "extra1", "renamed"].choose(random).unwrap();
        let other = ["p", "p", "p0", "p1", "p2", "away.p", "away.p0", "k", "k", "parent", "child"]
            .choose(random)
            .unwrap();
        let note = if random.random_ratio(1, 3) { large(3, &n.to_string()) } else { format!("'{n}'") };
        let label = format!(
            "(SELECT l FROM unnest(enum_range(NULL::mood)) l ORDER BY md5(l::text || '{n}') LIMIT 1)"
        );
        let some = format!("WHERE id % 7 = {}", id % 7);
        match random.random_range(0..14) {
            0 => format!("INSERT INTO {t} (id) VALUES ({id})"),
            1 => format!("INSERT INTO {t} VALUES ({id}, {note})"),
            2 | 3 => format!("UPDATE {t} SET {number} = nullif({n} % 3, 0) * {n} {some}"),
            4 => format!("UPDATE {t} SET note = {note} {some}"),
            5 => format!("UPDATE {t} SET mood = {label} {some}"),
            6 => format!("UPDATE {t} SET pair.x = {n} {some}"),
            7 => format!("UPDATE {t} SET id = {} WHERE id = {id}", n % 40),
            8 => format!("DELETE FROM {t} WHERE id = {id}"),
            9 | 10 => format!("INSERT INTO {other} VALUES ({id} % 30, {n} % 2)"),
            11 => format!("UPDATE {other} SET v = {n} % 2 {some}"),
            12 => format!("UPDATE {other} SET id = (id + 10) % 30 {some}"),
            _ => format!("DELETE FROM {other} WHERE ctid = (SELECT min(ctid) FROM {other} {some})"),
        }
    }

    /// A migration that cannot run in a transaction.
    pub fn concurrent_migration(&mut self) -> Migration {
        let (partition, bounds) = self.partition();
        let all = [
            ("VACUUM FULL t".to_owned(), None),
            ("VACUUM FULL p".to_owned(), None),
            ("REINDEX TABLE CONCURRENTLY t".to_owned(), None),
            (
                format!("ALTER TABLE p DETACH PARTITION {partition} CONCURRENTLY"),
                Some(format!("ALTER TABLE p ATTACH PARTITION {partition} {bounds}")),
            ),
        ];
        let (change, undo) = all.choose(&mut self.random).unwrap().clone();
        Migration { change, undo }
    }

    /// Of a name that a query has.
    pub fn rename(&mut self) -> Migration {
        let all = [
            ("t RENAME TO t_away", "t_away RENAME TO t"),
            ("p RENAME TO p_away", "p_away RENAME TO p"),
            ("t RENAME revoked TO hidden", "t RENAME hidden TO revoked"),
            ("parent RENAME v TO w", "parent RENAME w TO v"),
        ];
        let (change, undo) = all.choose(&mut self.random).unwrap();
        Migration { change: format!("ALTER TABLE {change}"), undo: Some(format!("ALTER TABLE {undo}")) }
    }

    pub fn migration(&mut self) -> Migration {
        let kinds = [Self::columns, Self::types, Self::tables, Self::partitions, Self::publication];
        let kind = kinds.choose(&mut self.random).unwrap();
        let (change, undo) = kind(self).choose(&mut self.random).unwrap().clone();
        Migration { change, undo: Some(undo).filter(|undo| !undo.is_empty()) }
    }

    fn columns(&mut self) -> Vec<(String, String)> {
        let extra = format!("extra{}", self.random.random_range(0..2));
        let table = *["t", "t", "t", "k", "p", "parent"].choose(&mut self.random).unwrap();
        let alter = |change: &str, undo: &str| {
            (format!("ALTER TABLE {table} {change}"), format!("ALTER TABLE {table} {undo}"))
        };
        let drop_extra = format!("DROP {extra}");
        vec![
            alter("RENAME v TO w", "RENAME w TO v"),
            alter("RENAME revoked TO hidden", "RENAME hidden TO revoked"),
            (SWAP_COLUMNS.into(), SWAP_COLUMNS.into()),
            alter("DROP revoked", "ADD revoked int"),
            alter("DROP v", "ADD v int DEFAULT 3"),
            alter(&format!("ADD {extra} int"), &drop_extra),
            alter(&format!("ADD {extra} int"), &format!("RENAME {extra} TO renamed")),
            alter(&format!("ADD {extra} int DEFAULT 7"), &drop_extra),
            alter(&format!("ADD {extra} int DEFAULT pg_backend_pid() + trunc(random())"), &drop_extra),
            alter("DROP renamed", "ALTER v SET DEFAULT 5"),
            alter("ALTER v TYPE bigint USING v + 1", "ALTER v TYPE int USING v - 1"),
            alter("ALTER v TYPE int USING v + 1", "ALTER v TYPE int USING v * 2 % 100"),
            alter("ALTER note TYPE varchar", "ALTER note TYPE text"),
            alter("ALTER note SET STORAGE EXTERNAL", "ALTER note SET STORAGE EXTENDED"),
        ]
    }

    fn types(&mut self) -> Vec<(String, String)> {
        let label = format!("l{}", self.random.random_range(0..1000));
        let alter = |change: &str, undo: &str| (format!("ALTER TYPE {change}"), format!("ALTER TYPE {undo}"));
        vec![
            alter("mood RENAME VALUE 'a' TO 'z'", "mood RENAME VALUE 'z' TO 'a'"),
            (SWAP_LABELS.into(), SWAP_LABELS.into()),
            (format!("ALTER TYPE mood ADD VALUE '{label}'"), String::new()),
            alter(
                &format!("mood ADD VALUE '{label}'"),
                &format!("mood RENAME VALUE '{label}' TO 'r{label}'"),
            ),
            alter("pair ADD ATTRIBUTE z int", "pair DROP ATTRIBUTE z"),
            alter("pair DROP ATTRIBUTE y", "pair ADD ATTRIBUTE y text"),
            alter("pair RENAME ATTRIBUTE y TO q", "pair RENAME ATTRIBUTE q TO y"),
        ]
    }

    fn tables(&mut self) -> Vec<(String, String)> {
        let truncated = *["t", "k", "p", "p0", "ONLY parent", "t, k"].choose(&mut self.random).unwrap();
        let swap = format!(
            "CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new SELECT * FROM t WHERE id % 5 > 0;
             DROP TABLE t; ALTER TABLE t_new RENAME TO t; {}",
            self.publish("t")
        );
        let full = "ALTER TABLE t REPLICA IDENTITY FULL";
        let default = "ALTER TABLE t REPLICA IDENTITY DEFAULT";
        vec![
            (full.into(), default.into()),
            (format!("{full}; {DROP_KEY}; UPDATE t SET id = id / 2"), format!("{ADD_KEY}; {default}")),
            (format!("{DROP_KEY}; {full}; UPDATE t SET id = 40 - id; {ADD_KEY}; {default}"), String::new()),
            (
                format!("{DROP_KEY}; INSERT INTO t (id) VALUES (1), (2)"),
                format!("{full}; {ADD_KEY}; {default}"),
            ),
            ("ALTER TABLE t RENAME TO t_away".into(), "ALTER TABLE t_away RENAME TO t".into()),
            ("ALTER TABLE t SET UNLOGGED".into(), "ALTER TABLE t SET LOGGED".into()),
            (swap, String::new()),
            ("DROP TABLE k".into(), format!("{KEYLESS} {}", self.publish("k"))),
            (format!("TRUNCATE {truncated}"), String::new()),
        ]
    }

    fn partitions(&mut self) -> Vec<(String, String)> {
        let (partition, bounds) = self.partition();
        let (attach, drop) = (
            format!("ALTER TABLE p ATTACH PARTITION {partition} {bounds}"),
            format!("DROP TABLE {partition}"),
        );
        let detach = format!("ALTER TABLE p DETACH PARTITION {partition}");
        let create = format!("CREATE TABLE {partition} PARTITION OF p {bounds}");
        let filled = format!(
            "CREATE TABLE {partition} (LIKE p INCLUDING ALL); INSERT INTO {partition} (id) VALUES ({}5)",
            &partition[1..]
        );
        let child = format!(
            "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO child (id) VALUES (50); {}",
            self.publish("child")
        );
        let insert = |last| format!("INSERT INTO p (id) VALUES ({}{last})", &partition[1..]);
        let move_away = |table| {
            (
                format!("ALTER TABLE {table} SET SCHEMA away"),
                format!("ALTER TABLE away.{table} SET SCHEMA public"),
            )
        };
        vec![
            (format!("{create}; {}; TRUNCATE {partition}; {}", insert(1), insert(2)), String::new()),
            (format!("{create}; {}; {detach}; DELETE FROM {partition}; {attach}", insert(1)), drop.clone()),
            (format!("{filled}; {attach}"), drop.clone()),
            (format!("{filled}; {attach}"), String::new()),
            (drop.clone(), String::new()),
            move_away("p"),
            (move_away("p0").0, String::new()),
            ("ALTER TABLE p RENAME TO p_away".into(), "ALTER TABLE p_away RENAME TO p".into()),
            ("ALTER TABLE p REPLICA IDENTITY FULL".into(), "ALTER TABLE p REPLICA IDENTITY DEFAULT".into()),
            (format!("ALTER TABLE {partition} REPLICA IDENTITY FULL"), String::new()),
            (create.clone(), String::new()),
            (create.clone(), drop.clone()),
            (drop, create),
            (detach.clone(), attach.clone()),
            (filled, attach.clone()),
            (attach, detach),
            (child.clone(), String::new()),
            (child, "DROP TABLE child".into()),
            ("ALTER TABLE child NO INHERIT parent".into(), "ALTER TABLE child INHERIT parent".into()),
        ]
    }

    fn publication(&mut self) -> Vec<(String, String)> {
        let alter = |change: &str| format!("ALTER PUBLICATION powersync {change}");
        let publish_as =
            |how: &str| format!("{}; {}", alter("DROP TABLE t"), alter(&format!("ADD TABLE t {how}")));
        let via_root = |is_set: bool| alter(&format!("SET (publish_via_partition_root = {is_set})"));
        vec![
            (alter("DROP TABLE t"), alter("ADD TABLE t")),
            (publish_as("WHERE (id % 2 = 0)"), publish_as("")),
            (publish_as("(id, note, mood)"), publish_as("")),
            (alter("DROP TABLES IN SCHEMA public; ") + &alter("ADD TABLES IN SCHEMA public"), String::new()),
            (via_root(!self.via_root), via_root(self.via_root)),
            (via_root(self.via_root), String::new()),
            (alter("SET (publish = 'insert')"), alter("SET (publish = 'insert, update, delete, truncate')")),
        ]
    }

    fn partition(&mut self) -> (String, String) {
        let nth = self.random.random_range(0..3);
        (format!("p{nth}"), format!("FOR VALUES FROM ({}) TO ({})", nth * 10, nth * 10 + 10))
    }

    fn publish(&self, table: &str) -> String {
        if self.tables != LISTED {
            String::new()
        } else {
            format!("ALTER PUBLICATION powersync ADD TABLE {table}")
        }
    }
}
