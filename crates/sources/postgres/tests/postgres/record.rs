use bucketsync_postgres::*;
use bucketsync_testkit::Postgres;
use futures::future::join_all;

use crate::support::*;

async fn read(source: &Source, prefix: &str) -> Option<String> {
    source.record(prefix).await.unwrap().get("field").unwrap()
}

async fn write(source: &Source, prefix: &str, value: &str) {
    assert!(source.update_record(&source.record(prefix).await.unwrap(), "field", &value).await.unwrap());
}

async fn connect_as(db: &Db, user: &str) -> Source {
    Source::connect(&ConnectOptions { user: user.into(), ..db.options.clone() }).await.unwrap()
}

#[tokio::test]
async fn the_record_survives_a_crash_and_a_promotion() {
    let server = Postgres::builder().setting("synchronous_commit", "off");
    let mut db = Db::build(server, "").await;
    assert_eq!(read(&db.source, "").await, None);
    write(&db.source, "", &"long".repeat(1000)).await;
    write(&db.source, "", "it's \"short\"\né").await;
    write(&db.source, "staging_", "apart").await;
    db.postgres.crash().unwrap();
    db.postgres.restart().unwrap();
    let standby = db.postgres.standby().unwrap();
    standby.promote().unwrap();
    let promoted = Source::connect(&options_for(&standby)).await.unwrap();
    assert_eq!(read(&promoted, "").await.unwrap(), "it's \"short\"\né");

    promoted.drop_record("").await.unwrap();
    assert_eq!((read(&promoted, "").await, read(&promoted, "staging_").await), (None, Some("apart".into())));
    assert_eq!(standby.sql("SELECT count(*) FROM pg_largeobject_metadata").unwrap(), "1");
}

#[tokio::test]
async fn of_many_writers_that_read_one_revision_exactly_one_wins_whatever_their_roles() {
    let db = Db::start("CREATE ROLE old LOGIN REPLICATION; CREATE ROLE new LOGIN REPLICATION").await;
    let sources = join_all(["old", "new"].repeat(4).into_iter().map(|user| connect_as(&db, user))).await;
    for _ in 0..20 {
        let records = join_all(sources.iter().map(async |source| source.record("").await.unwrap())).await;
        let write =
            async |nth: usize| sources[nth].update_record(&records[nth], "field", &nth.to_string()).await;
        let won = join_all((0..sources.len()).map(write)).await;
        let winners: Vec<_> = (0..won.len()).filter(|&nth| *won[nth].as_ref().unwrap()).collect();
        assert_eq!(winners.len(), 1);
        assert_eq!(read(&db.source, "").await, Some(winners[0].to_string()));
    }
    let refusal = sources[0].drop_record("").await.unwrap_err().to_string();
    assert!(refusal.contains("another role owns"), "{refusal}");
}

#[tokio::test]
async fn a_role_that_may_not_replicate_can_read_the_record_but_neither_forge_nor_change_it() {
    let db = Db::start("CREATE ROLE app LOGIN").await;
    write(&db.source, "", "ours").await;
    let oid = db.sql("SELECT oid FROM pg_largeobject_metadata");
    assert!(db.sql(&format!("SET ROLE app; SELECT encode(lo_get({oid}), 'escape')")).contains("ours"));
    assert!(db.postgres.sql(&format!("SET ROLE app; SELECT lo_put({oid}, 0, 'x')")).is_err());
    write(&connect_as(&db, "app").await, "", "forged").await;
    assert_eq!(read(&db.source, "").await.unwrap(), "ours");
}

#[tokio::test]
async fn no_event_trigger_keeps_the_record_from_being_created() {
    for (setup, security, is_public) in [
        ("CREATE TABLE ddl_log (tag text)", "DEFINER", "t"),
        (
            "CREATE SCHEMA app CREATE TABLE ddl_log (tag text); ALTER DATABASE postgres SET search_path = app",
            "DEFINER",
            "t",
        ),
        ("CREATE TABLE ddl_log (tag text)", "INVOKER", "f"),
    ] {
        let db = Db::start("CREATE ROLE reader LOGIN REPLICATION").await;
        let trigger = format!(
            "CREATE FUNCTION public.log_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY {security}
                 AS $$ BEGIN INSERT INTO ddl_log VALUES (tg_tag); END $$;
             CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION public.log_ddl()"
        );
        db.postgres.sql(&format!("{setup}; {trigger}")).unwrap();
        let source = connect_as(&db, "reader").await;
        write(&source, "", "ours").await;
        assert_eq!(read(&source, "").await.unwrap(), "ours");
        assert_eq!(
            db.postgres.sql("SELECT lomacl IS NOT NULL FROM pg_largeobject_metadata").unwrap(),
            is_public
        );
    }
}

#[tokio::test]
async fn a_small_change_to_a_large_record_writes_only_its_pages() {
    let db = Db::start("").await;
    let record = db.source.record("").await.unwrap();
    assert!(db.source.update_record(&record, "bulk", &"revoked ".repeat(160_000)).await.unwrap());
    write(&db.source, "", "small").await;
    assert_eq!(read(&db.source, "").await.unwrap(), "small");
    let rewritten =
        "SELECT count(*) FROM pg_largeobject WHERE xmin = (SELECT xmin FROM pg_largeobject WHERE pageno = 0)";
    assert_eq!(db.postgres.sql(rewritten).unwrap(), "2");
}

/// Checkpoints wait for some writes, which share their link with any copy.
#[tokio::test]
async fn a_write_is_not_twice_the_size_of_the_record() {
    let db = Db::build(Postgres::builder().setting("track_activity_query_size", "65536"), "").await;
    let record = db.source.record("").await.unwrap();
    assert!(db.source.update_record(&record, "bulk", &"x".repeat(3000)).await.unwrap());
    let sent = db.sql(
        "SELECT length(query) FROM pg_stat_activity WHERE query LIKE '%lo_put(own%' AND pid <> pg_backend_pid()",
    );
    assert!((3000..6000).contains(&sent.parse::<usize>().unwrap()), "{sent} bytes");
}

/// It may not drop the record, and `pg_restore` goes on after that error. It would stop at a record that it may not write.
#[tokio::test]
async fn the_databases_owner_can_load_a_dump_that_has_the_record() {
    let db = Db::start(
        "CREATE ROLE app LOGIN; CREATE ROLE sync LOGIN REPLICATION; ALTER DATABASE postgres OWNER TO app;
         CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO app",
    )
    .await;
    let (source, dump) = (connect_as(&db, "sync").await, &format!("{}/dump", db.sql("SHOW data_directory")));
    write(&source, "", "dumped").await;
    db.postgres.tool("pg_dump", "app", &["--format=custom", "--file", dump]).unwrap();
    write(&source, "", "a later and longer one").await;
    db.sql("ALTER TABLE t DROP CONSTRAINT t_pkey");
    let outcome = db.postgres.tool("pg_restore", "app", &["--clean", "--if-exists", "--no-owner", dump]);
    assert_eq!(db.sql("SELECT count(*) FROM pg_constraint WHERE conname = 't_pkey'"), "1", "{outcome:?}");
    assert_eq!(read(&source, "").await.unwrap(), "dumped");
}
