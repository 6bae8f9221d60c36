//! Nothing that another role creates, and no default of our role's, changes what our SQL means.

use bucketsync_postgres::*;

use crate::support::*;

#[tokio::test]
async fn another_roles_overloads_are_never_called() {
    let db = Db::start(
        "CREATE EXTENSION citext; CREATE DOMAIN email AS citext;
         CREATE TABLE t (id email PRIMARY KEY); INSERT INTO t VALUES ('a');
         CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
         CREATE FUNCTION trap() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE 'an overload ran'; END $$;
         CREATE FUNCTION array_remove(text[], text) RETURNS text[] RETURN ARRAY[trap()::text];
         CREATE FUNCTION current_setting(text) RETURNS text RETURN trap()::text;
         CREATE FUNCTION same(email, email) RETURNS bool RETURN trap();
         CREATE OPERATOR = (LEFTARG = email, RIGHTARG = email, FUNCTION = same);
         RESET ROLE; ALTER ROLE postgres SET search_path = public, pg_catalog",
    )
    .await;
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    assert_eq!(copy(&snapshot, &table).await, ["a"]);
    assert_eq!(snapshot.fetch(&table, &["a"]).await.unwrap().as_ref().map(show).unwrap(), "a");
    assert_eq!(db.source.validate(PUBLICATION, &|_| true).await.unwrap(), []);
}

#[tokio::test]
async fn a_row_is_found_by_a_key_of_any_type() {
    let db = Db::start(
        "CREATE SCHEMA \"My Ext\"; CREATE EXTENSION ltree SCHEMA \"My Ext\"; CREATE EXTENSION citext;
         CREATE TYPE mood AS ENUM ('ok'); CREATE DOMAIN feeling AS mood; CREATE TYPE pair AS (a int, b text);
         CREATE TABLE t (a citext, b \"My Ext\".ltree, c feeling, d pair, e varchar(5), f char(3), g int[], h bit(2),
                         i cidr, PRIMARY KEY (a, b, c, d, e, f, g, h, i));
         INSERT INTO t VALUES ('Ada', 'x.y', 'ok', '(1,z)', 'v', 'ab', '{1}', '10', '10.0.0.0/8')",
    )
    .await;
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    // Only citext's own operator, which its index needs, finds `Ada` by `ADA`.
    let mut key = ["ADA", "x.y", "ok", "(1,z)", "v", "ab ", "{1}", "10", "10.0.0.0/8"];
    let row = snapshot.fetch(&table, &key).await.unwrap();
    assert_eq!(show(&row.unwrap()), "Ada|x.y|ok|(1,z)|v|ab |{1}|10|10.0.0.0/8");
    key[5] = "ac ";
    assert!(snapshot.fetch(&table, &key).await.unwrap().is_none());
}

#[tokio::test]
async fn copy_and_stream_print_a_name_with_its_schema_whatever_the_roles_defaults() {
    let db = Db::start(
        "CREATE TABLE t (id int PRIMARY KEY, r regclass, c regconfig); INSERT INTO t VALUES (1, 't', 'english');
         ALTER ROLE postgres SET quote_all_identifiers = on; ALTER ROLE postgres SET array_nulls = off;
         ALTER ROLE postgres SET standard_conforming_strings = off;
         ALTER ROLE postgres SET default_transaction_isolation = serializable",
    )
    .await;
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    db.sql("INSERT INTO t VALUES (2, 't', 'english')");
    assert_eq!(copy(&snapshot, &table).await, ["1|public.t|english"]);
    let mut stream = db.try_stream(snapshot.position()).await.unwrap();
    assert_eq!(changes(&db.drain(&mut stream).await), ["insert 2|public.t|english"]);

    assert!(!table.columns[1].ty.extends(&Type::Text), "the first release printed it otherwise");
}
