use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, wait_for};

use crate::support::*;

const PARTITIONED: &str = "
    CREATE TABLE p (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10);";

#[tokio::test]
async fn a_reader_that_remembers_columns_describes_as_a_fresh_one_does() {
    let schema = "CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE pair AS (a int);
                  CREATE TABLE t (id int PRIMARY KEY, m mood[], pair pair, s varchar(5), n int);
                  CREATE TABLE other (); CREATE PUBLICATION powersync FOR TABLE t";
    let db = Db::build(Postgres::builder(), schema).await;
    let mut reader = CatalogReader::new(db.source.clone(), PUBLICATION);
    let mut tables = async || reader.describe(&|name, _| name.name == "t").await.unwrap().unwrap().tables;
    let first = tables().await;
    db.sql("INSERT INTO t VALUES (1); VACUUM FREEZE; ANALYZE; CREATE INDEX ON t (n); GRANT SELECT ON t TO PUBLIC");
    db.sql("VACUUM FULL pg_publication_rel, pg_attribute; ALTER PUBLICATION powersync ADD TABLE other");
    let mut kept = tables().await;
    kept[0].version = first[0].version;
    assert_eq!(kept, first, "upkeep changes no version but that of the table's own row");
    for ddl in [
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'; ALTER TYPE mood RENAME VALUE 'blue' TO 'sad'",
        "ALTER TYPE mood RENAME TO temper",
        "ALTER TYPE pair ADD ATTRIBUTE b int; ALTER TYPE pair DROP ATTRIBUTE b",
        "ALTER TABLE t RENAME n TO k; ALTER TABLE t RENAME k TO n",
        "ALTER TABLE t ADD k int; ALTER TABLE t DROP k",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id)",
        "ALTER PUBLICATION powersync DROP TABLE t; ALTER PUBLICATION powersync ADD TABLE t",
        "DROP TABLE t; CREATE TABLE t (id int); ALTER PUBLICATION powersync ADD TABLE t",
    ] {
        let before = tables().await;
        db.sql(ddl);
        assert_ne!(tables().await, before, "{ddl}");
        assert_eq!(tables().await, [db.table("t").await], "{ddl}");
    }

    let before = db.source.describe(PUBLICATION).await.unwrap().unwrap();
    db.sql("DROP PUBLICATION powersync");
    assert_eq!(db.source.describe(PUBLICATION).await.unwrap(), None);
    db.sql("CREATE PUBLICATION powersync WITH (publish = 'insert, delete')");
    let after = db.source.describe(PUBLICATION).await.unwrap().unwrap();
    assert_ne!(after.oid, before.oid);
    assert_eq!((after.omitted_actions, after.tables), (vec!["update".into(), "truncate".into()], vec![]));
}

#[tokio::test]
async fn the_published_tables_are_those_that_postgres_lists() {
    let schema = format!(
        "{PARTITIONED} CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (30) PARTITION BY RANGE (id);
         CREATE TABLE p21 PARTITION OF p2 FOR VALUES FROM (10) TO (20); CREATE UNLOGGED TABLE scratch ();
         CREATE TABLE parent (id int); CREATE SCHEMA s; CREATE TABLE s.child () INHERITS (parent);
         CREATE TABLE s.p22 PARTITION OF p2 FOR VALUES FROM (20) TO (30); CREATE VIEW v AS SELECT 1"
    );
    let db = Db::build(Postgres::builder(), &schema).await;
    let mut members = vec!["ALL TABLES", "TABLE p", "TABLE p2, ONLY parent", "TABLE p21, parent"];
    if db.major_version() >= 15 {
        members.extend(["TABLES IN SCHEMA s", "TABLES IN SCHEMA public"]);
    }
    for (members, via_root) in members.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        db.sql(&format!(
            "DROP PUBLICATION IF EXISTS powersync;
             CREATE PUBLICATION powersync FOR {members} WITH (publish_via_partition_root = {via_root})"
        ));
        let ours: Vec<_> = db.tables().await.iter().map(|table| table.oid.to_string()).collect();
        let listed = db.sql("SELECT DISTINCT relid FROM pg_get_publication_tables('powersync') ORDER BY 1");
        assert_eq!(ours, listed.lines().collect::<Vec<_>>(), "{members}, {via_root}");
    }
}

#[tokio::test]
async fn a_partitioned_table_says_where_its_rows_are_and_what_all_its_leaves_log() {
    let publication = "CREATE PUBLICATION powersync FOR TABLE p WITH (publish_via_partition_root)";
    let db = Db::build(Postgres::builder(), &format!("{PARTITIONED} {publication}")).await;
    db.sql("CREATE TABLE p2 (LIKE p); ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)");
    db.sql("INSERT INTO p VALUES (1)");
    let described = db.source.describe(PUBLICATION).await.unwrap().unwrap();
    let [p1, p2] = &described.tables[0].heaps[..] else { panic!() };
    assert!(p1.born_attached.is_some() && p2.born_attached.is_none());
    assert_eq!(described.empty_heaps, [p2.oid].into());
    db.sql(
        "ALTER TABLE p DETACH PARTITION p1; ALTER TABLE p ATTACH PARTITION p1 FOR VALUES FROM (0) TO (10)",
    );
    assert_eq!(db.table("p").await.heaps[0].born_attached, None);

    db.sql("ALTER TABLE p REPLICA IDENTITY FULL; ALTER TABLE p1 REPLICA IDENTITY FULL");
    assert_eq!(db.table("p").await.identity, ReplicaIdentity::Key(vec![0]));
    db.sql("ALTER TABLE p2 REPLICA IDENTITY FULL");
    assert_eq!(db.table("p").await.identity, ReplicaIdentity::Full { key: Some(vec![0]) });
    // Postgres rejects the updates and deletes of such a partition, so only the others count.
    db.sql("ALTER TABLE p2 REPLICA IDENTITY NOTHING");
    assert_eq!(db.table("p").await.identity, ReplicaIdentity::Full { key: Some(vec![0]) });
    db.sql(
        "ALTER TABLE p2 ADD CONSTRAINT other UNIQUE (v), ALTER v SET NOT NULL;
         ALTER TABLE p2 REPLICA IDENTITY USING INDEX other",
    );
    let table = db.table("p").await;
    assert_eq!((table.identity, table.is_key_presumed), (ReplicaIdentity::Key(vec![1]), true));
    db.sql("ALTER TABLE p1 REPLICA IDENTITY DEFAULT");
    assert_eq!(db.table("p").await.identity, ReplicaIdentity::None);
}

#[tokio::test]
async fn identities_are_what_old_tuples_really_hold() {
    let db = Db::start(
        "CREATE TABLE compound (gone int, a int, b int, c int, d int, PRIMARY KEY (c, a) INCLUDE (d));
         ALTER TABLE compound DROP gone;
         CREATE TABLE indexed (id int PRIMARY KEY, u int NOT NULL UNIQUE);
         ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_u_key;
         CREATE TABLE unindexed (id int PRIMARY KEY, u int NOT NULL); CREATE UNIQUE INDEX u ON unindexed (u);
         ALTER TABLE unindexed REPLICA IDENTITY USING INDEX u; DROP INDEX u;
         CREATE TABLE keyless (id int);
         CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
         CREATE TABLE deferred_full (id int PRIMARY KEY DEFERRABLE); ALTER TABLE deferred_full REPLICA IDENTITY FULL;
         CREATE TABLE keyed_full (v int, id int PRIMARY KEY); ALTER TABLE keyed_full REPLICA IDENTITY FULL",
    )
    .await;
    let found: Vec<_> = db.tables().await.into_iter().map(|table| table.identity).collect();
    let wanted = [
        ReplicaIdentity::Key(vec![0, 2]),
        ReplicaIdentity::Key(vec![1]),
        ReplicaIdentity::None,
        ReplicaIdentity::None,
        ReplicaIdentity::None,
        ReplicaIdentity::Full { key: None },
        ReplicaIdentity::Full { key: Some(vec![1]) },
    ];
    assert_eq!(found, wanted);
}

#[tokio::test]
async fn copy_and_stream_agree_on_filters_column_lists_and_generated_columns() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, hidden int, v int);
                 INSERT INTO t (id, hidden, v) VALUES (1, 0, 10), (2, 0, 20);
                 CREATE PUBLICATION powersync FOR TABLE t";
    let db = Db::build(Postgres::builder(), table).await;
    assert_eq!(db.table("t").await.unstreamed, [("twice".into(), Unstreamed::Generated)]);
    let (copied, streamed): (&[_], &[_]) = match db.major_version() {
        14 => (&["1|0|10", "2|0|20"], &["insert 3|0|30", "insert 4|0|40"]),
        15..18 => {
            db.sql("ALTER PUBLICATION powersync SET TABLE t (id, v) WHERE (id % 2 = 0)");
            (&["2|20"], &["insert 4|40"])
        }
        _ => {
            db.sql("ALTER PUBLICATION powersync SET (publish_generated_columns = stored)");
            assert_eq!(db.table("t").await.unstreamed, []);
            db.sql("ALTER PUBLICATION powersync SET TABLE t (id, twice) WHERE (id % 2 = 0)");
            (&["2|4"], &["insert 4|8"])
        }
    };
    let snapshot = db.snapshot(1).await;
    db.sql("INSERT INTO t (id, hidden, v) VALUES (3, 0, 30), (4, 0, 40)");
    assert_eq!(copy(&snapshot, &db.table("t").await).await, copied);
    assert_eq!(changes(&db.drain(&mut db.try_stream(snapshot.position()).await.unwrap()).await), streamed);
}

#[tokio::test]
async fn the_fixes_that_validation_gives_work() {
    let schema = format!(
        "{PARTITIONED} CREATE USER sync; CREATE SCHEMA \"My App\";
         CREATE TABLE \"My App\".\"it's\" (id int PRIMARY KEY); ALTER TABLE \"My App\".\"it's\" ENABLE ROW LEVEL SECURITY;
         CREATE TABLE forgotten (id int PRIMARY KEY); GRANT SELECT ON forgotten TO sync; CREATE TABLE ignored (id int);
         CREATE PUBLICATION powersync FOR TABLE p, \"My App\".\"it's\" WITH (publish = 'insert')"
    );
    let db = Db::build(Postgres::builder(), &schema).await;
    let options = ConnectOptions { user: "sync".into(), ..db.options.clone() };
    let source = Source::connect(&options).await.unwrap();
    let synced = |table: &TableName| !["ignored", "p1"].contains(&&*table.name);
    let findings = source.validate(PUBLICATION, &synced).await.unwrap();
    let wanted = [
        "role sync may not replicate",
        "publication \"powersync\" leaves out update, delete, truncate",
        "role sync may not read public.p1",
        "role sync may not use the schema of My App.it's",
        "role sync may not read My App.it's",
        "row-level security on My App.it's would hide rows from the copy",
        "public.forgotten is not in publication \"powersync\"",
    ];
    assert_eq!(findings.iter().map(|finding| &finding.problem).collect::<Vec<_>>(), wanted);

    for finding in findings {
        db.sql(&finding.fix);
    }
    assert_eq!(source.validate(PUBLICATION, &synced).await.unwrap(), []);
    Replication::connect(&options, 1).await.unwrap().create_slot(&db.slot).await.unwrap();
    let snapshot =
        Copier::connect(&options, &source).await.unwrap().snapshot(WhenAwaited::GiveUp).await.unwrap();
    for table in &db.tables().await {
        let needed = &vec![true; table.columns.len()];
        rest(snapshot.read(&Selection { table, needed, extent: &RowScope::Whole }, 1).await.unwrap())
            .await
            .unwrap();
    }
    assert!(source.update_record(&source.record("").await.unwrap(), "field", &1).await.unwrap());
    source.emit_marker("test", b"").await.unwrap();
    source.teardown(&db.slot).await.unwrap();
}

#[tokio::test]
async fn validation_reports_the_server_and_what_cannot_be_streamed() {
    let server = Postgres::builder()
        .setting("wal_level", "replica")
        .setting("synchronous_commit", "local")
        .setting("synchronous_standby_names", "*");
    let schema = "CREATE TABLE keyless (id int); CREATE UNLOGGED TABLE scratch (); CREATE VIEW v AS SELECT 1";
    let db = Db::build(server, schema).await;
    let problems = async || {
        let findings = db.source.validate(PUBLICATION, &|_| true).await.unwrap();
        findings.iter().map(|it| format!("{:?}: {}\n", it.severity, it.problem)).collect::<String>()
    };
    assert!(problems().await.contains("Error: publication \"powersync\" does not exist"));
    db.sql("CREATE PUBLICATION powersync FOR ALL TABLES");
    let problems = problems().await;
    for wanted in [
        "Error: wal_level is replica",
        "Error: public.scratch is unlogged",
        "Error: public.v is a view",
        "Warning: synchronous_standby_names",
        "Warning: public.keyless is published with no usable replica identity",
    ] {
        assert!(problems.contains(wanted), "{wanted} is not in:\n{problems}");
    }
}

/// A vacuum that has not come to its end has left no trace in the counters.
fn vacuum_without_a_trace(db: &Db) {
    db.sql("VACUUM (INDEX_CLEANUP on) pg_depend");
    db.sql("SELECT pg_stat_reset_single_table_counters('pg_depend'::regclass)");
}

/// The versions before a table passes, after it, and a probe later. A vacuum has removed as many dead rows as it left.
async fn versions_around_a_vacuum(is_running: bool) -> [u64; 3] {
    let db =
        Db::build(Postgres::builder().setting("autovacuum", "off"), "CREATE PUBLICATION powersync").await;
    let (mut probe, mut catalog) =
        (db.source.catalog_probe().await.unwrap(), CatalogReader::new(db.source.clone(), PUBLICATION));
    let scope = CatalogScope { has_open_names: true, ..CatalogScope::default() };
    let mut version = async || probe.version(&scope, &mut catalog).await.unwrap().passing_tables;
    let vacuum = || vacuum_without_a_trace(&db);
    let pass = || db.sql("BEGIN; CREATE TABLE passing (); ROLLBACK");
    vacuum();
    pass();
    let before = version().await;
    vacuum();
    let locker = db.postgres.client().await.unwrap();
    if is_running {
        locker.batch_execute("BEGIN; LOCK pg_depend IN SHARE UPDATE EXCLUSIVE MODE").await.unwrap();
    }
    pass();
    [before, version().await, version().await]
}

#[tokio::test]
async fn a_table_that_passes_during_a_vacuum_is_noticed() {
    let [before, during, later] = versions_around_a_vacuum(true).await;
    assert_ne!(during, before);
    assert_eq!(later, during, "a vacuum that lasts must not keep readers held");
}

#[tokio::test]
async fn a_vacuum_that_is_cancelled_between_two_probes_hides_no_passing_table() {
    let [before, after, later] = versions_around_a_vacuum(false).await;
    assert_ne!(after, before);
    assert_eq!(later, after);
}

#[tokio::test]
async fn a_dead_row_that_becomes_removable_hides_no_passing_table() {
    // A slot, a snapshot or a savepoint keeps it at first.
    let slot = "SELECT pg_create_logical_replication_slot('keeper', 'pgoutput')";
    for (keep, kill, release) in [
        (slot, "DROP TABLE old", "SELECT pg_drop_replication_slot('keeper')"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "DROP TABLE old", "COMMIT"),
        (
            "BEGIN; SAVEPOINT s; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "SELECT",
            "ROLLBACK TO s",
        ),
    ] {
        let schema = "CREATE PUBLICATION powersync; CREATE TABLE old ()";
        let db = Db::build(Postgres::builder().setting("autovacuum", "off"), schema).await;
        let (mut probe, mut catalog) =
            (db.source.catalog_probe().await.unwrap(), CatalogReader::new(db.source.clone(), PUBLICATION));
        let scope = CatalogScope { has_open_names: true, ..CatalogScope::default() };
        let mut version = async || probe.version(&scope, &mut catalog).await.unwrap().passing_tables;
        vacuum_without_a_trace(&db);
        let keeper = db.postgres.client().await.unwrap();
        keeper.batch_execute(keep).await.unwrap();
        db.sql(kill);
        let before = version().await;
        let app = db.postgres.client().await.unwrap();
        app.batch_execute("CREATE TEMP TABLE scratch (); DROP TABLE scratch").await.unwrap();
        assert_eq!(version().await, before, "a temporary table counts after {keep}");

        keeper.batch_execute(release).await.unwrap();
        vacuum_without_a_trace(&db);
        db.sql("CREATE TABLE passing (); DROP TABLE passing");
        assert_ne!(version().await, before, "{keep}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_to_the_index_during_our_scan_hides_no_passing_table() {
    let db =
        Db::build(Postgres::builder().setting("autovacuum", "off"), "CREATE PUBLICATION powersync").await;
    let (mut probe, mut catalog) =
        (db.source.catalog_probe().await.unwrap(), CatalogReader::new(db.source.clone(), PUBLICATION));
    let scope = CatalogScope { has_open_names: true, ..CatalogScope::default() };
    let (app, other) = (db.postgres.client().await.unwrap(), db.postgres.client().await.unwrap());
    let pass = "BEGIN; DO $$ BEGIN FOR n IN 1..30 LOOP EXECUTE format('CREATE TABLE t%s ()', n); END LOOP; END $$; ROLLBACK";
    // Temporary objects are not counted, but their entries share a page with those that are.
    let write = "BEGIN; DO $$ BEGIN FOR n IN 1..100 LOOP
                 EXECUTE format('CREATE COLLATION pg_temp.c%s FROM \"C\"', n); END LOOP; END $$";
    let scan = "SET enable_seqscan = off; SET enable_bitmapscan = off;
                SELECT count(xmin::text) FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass";
    other.batch_execute("CREATE TEMP TABLE scratch ()").await.unwrap();
    for round in 0..60 {
        app.batch_execute("VACUUM pg_depend").await.unwrap();
        app.batch_execute(pass).await.unwrap();
        let (written, before) = tokio::join!(other.batch_execute(write), probe.version(&scope, &mut catalog));
        written.unwrap();
        app.batch_execute(scan).await.unwrap();
        app.batch_execute(pass).await.unwrap();
        let after = probe.version(&scope, &mut catalog).await;
        assert_ne!(after.unwrap().passing_tables, before.unwrap().passing_tables, "round {round}");
        other.batch_execute("ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn dead_rows_are_not_trusted_once_the_slot_that_kept_them_has_gone() {
    use bucketsync_postgres_api::Source as _;

    let schema =
        "CREATE TABLE t (id int); CREATE PUBLICATION powersync FOR TABLE t WITH (publish_via_partition_root)";
    let db = Db::build(Postgres::builder(), schema).await;
    db.create_slot().await;
    let database = Database { slot_prefix: "test_".into(), ..Database::new(db.options.clone()) };
    let connection = database.connect(7).await.unwrap();
    let scope = CatalogScope { has_open_names: true, ..CatalogScope::default() };
    connection.catalog_version(&scope, None).await.unwrap();
    assert!(connection.describe(&|_, _| true).await.unwrap().needs_dead_rows);
    connection.drop_slot(7).await.unwrap();
    assert!(connection.catalog_version(&scope, None).await.is_err_and(|error| error.is_transient()));
    assert!(connection.describe(&|_, _| true).await.is_err_and(|error| error.is_transient()));
}

/// Every tablet waits for a description, and a migration may touch thousands of tables.
#[tokio::test]
async fn the_databases_locale_is_not_read_for_each_column() {
    let columns = Vec::from_iter((0..1000).map(|number| format!("c{number} text"))).join(", ");
    let Db { postgres, source, .. } = Db::start(&format!("CREATE TABLE t ({columns})")).await;
    assert_eq!(source.describe(PUBLICATION).await.unwrap().unwrap().tables[0].columns.len(), 1000);
    // A session reports its reads as it ends.
    drop(source);
    let count = |sql| postgres.sql(sql).unwrap().parse::<u64>().unwrap();
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'";
    wait_for("the session's end", async || (count(sessions) == 1).then_some(())).await.unwrap();
    let reads = count("SELECT seq_scan + idx_scan FROM pg_stat_sys_tables WHERE relname = 'pg_database'");
    assert!(reads < 500, "pg_database was read {reads} times");
}
