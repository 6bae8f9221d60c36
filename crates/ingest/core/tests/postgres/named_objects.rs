//! Values of `regclass` and its like, which change when the object that they name does.

use crate::support::{BY_LIST, Rig};

const OBJECTS: &str = r#"
    CREATE SCHEMA s; CREATE SCHEMA other; CREATE TABLE s.a (n int); CREATE TABLE s.b (n int);
    CREATE INDEX i ON s.a (n); CREATE TYPE s.e AS ENUM ('x');
    CREATE FUNCTION s.f(s.e) RETURNS bool RETURN true; CREATE OPERATOR s.! (RIGHTARG = s.e, FUNCTION = s.f);
    CREATE TEXT SEARCH CONFIGURATION s.c (COPY = english); CREATE TEXT SEARCH DICTIONARY s.d (TEMPLATE = simple);
    CREATE COLLATION s.l FROM "C"; CREATE ROLE r; CREATE ROLE "o=""/d";
    CREATE DOMAIN relation AS regclass; CREATE TYPE span AS RANGE (SUBTYPE = regclass);
    CREATE TYPE mix AS (a regclass[], b text, c regrole);"#;
const RENAME: &str = "ALTER TABLE s.a RENAME TO z";
const RENAME_ROLE: &str = "ALTER ROLE r RENAME TO q";
const RENAME_TYPE: &str = "ALTER TYPE s.e RENAME TO z";
const SWAP: &str = "ALTER TABLE s.a RENAME TO z; ALTER TABLE s.b RENAME TO a; ALTER TABLE s.z RENAME TO b";
const WRITE: &str = "UPDATE items SET list = list || '.' WHERE id = 1";

async fn start(ty: &str, value: &str) -> Rig {
    let schema = format!(
        "{OBJECTS} CREATE TABLE items (id int PRIMARY KEY, list text, v {ty});
         INSERT INTO items VALUES (1, 'a', '{value}'), (2, 'a', '{value}'), (3, 'a', NULL);"
    );
    let rig = Rig::start(&schema, BY_LIST).await;
    rig.assert_serves("by_list", &expected(ty)).await;
    rig
}

/// The rows as Postgres prints them on our connections.
fn expected(ty: &str) -> String {
    let value = if ty.ends_with("[]") { "to_json(v::text[])::text" } else { "v::text" };
    format!(
        "SELECT jsonb_build_array(list), jsonb_build_object('id', id, 'list', list, 'v', {value}) FROM items"
    )
}

async fn assert_free(rig: &Rig, ty: &str, script: &str) {
    rig.catch_up().await;
    let copied = rig.handle().status().counters.rows_copied;
    rig.sql(script);
    rig.assert_serves("by_list", &expected(ty)).await;
    assert_eq!(rig.handle().status().counters.rows_copied, copied, "{ty}: {script}");
}

/// A change to a role is noticed once more when the statistics have it.
async fn run_and_report(rig: &Rig, script: &str) {
    let updates = || rig.sql("SELECT pg_stat_get_tuples_updated('pg_authid'::regclass)");
    let before = updates();
    rig.sql(script);
    let is_reported = async || (!script.contains("ALTER ROLE") || updates() != before).then_some(());
    rig.until("the statistics", is_reported).await;
}

/// A plain write must cost no copy, before or after.
async fn assert_followed(ty: &str, value: &str, scripts: &[&str], is_down: bool) {
    let mut rig = start(ty, value).await;
    for script in scripts {
        println!("{ty}: {script}; down: {is_down}");
        assert_free(&rig, ty, WRITE).await;
        if is_down {
            rig.stop().await;
        }
        run_and_report(&rig, script).await;
        if is_down {
            rig.lead();
        }
        rig.assert_serves("by_list", &expected(ty)).await;
    }
    assert_free(&rig, ty, WRITE).await;
}

#[tokio::test]
async fn every_kind_follows_its_object() {
    let kinds = [
        ("regclass", "s.a", RENAME),
        ("regclass", "s.i", "ALTER INDEX s.i RENAME TO z"),
        ("regtype", "s.e[]", RENAME_TYPE),
        ("regproc", "s.f", "ALTER FUNCTION s.f RENAME TO z"),
        ("regprocedure", "s.f(s.e)", RENAME_TYPE),
        ("regoper", "s.!", "ALTER OPERATOR s.! (NONE, s.e) SET SCHEMA other"),
        ("regoperator", "s.!(NONE,s.e)", RENAME_TYPE),
        ("regnamespace", "s", "CREATE SCHEMA unrelated"),
        ("regconfig", "s.c", "ALTER TEXT SEARCH CONFIGURATION s.c RENAME TO z"),
        ("regdictionary", "s.d", "ALTER TEXT SEARCH DICTIONARY s.d SET SCHEMA other"),
        ("regcollation", "s.l", "ALTER COLLATION s.l RENAME TO z"),
    ];
    for (ty, value, change) in kinds {
        let scripts = [change, "ALTER SCHEMA s RENAME TO t", "DROP SCHEMA t, other CASCADE"];
        assert_followed(ty, value, &scripts, false).await;
    }
}

#[tokio::test]
async fn roles_and_grants_follow_their_role() {
    let grants = r#"{=r/r,"\"o=\"\"/d\"=w*/r"}"#;
    for (ty, value) in [("regrole", "r"), ("aclitem", "r=r/postgres"), ("aclitem[]", grants)] {
        assert_followed(ty, value, &[RENAME_ROLE, "DROP ROLE q"], false).await;
    }
}

#[tokio::test]
async fn names_within_other_types_are_followed_even_while_no_node_runs() {
    let types = [
        ("regclass[]", "{s.b,NULL,s.a,-}"),
        ("relation", "s.a"),
        ("span", "[s.a,s.b]"),
        ("span_multirange", "{[s.a,s.b]}"),
        ("mix", r#"("{s.a,s.b}",free text,r)"#),
    ];
    for (ty, value) in types {
        let scripts = [RENAME, RENAME_ROLE, "ALTER TABLE s.z SET SCHEMA other", "DROP TABLE other.z"];
        assert_followed(ty, value, &scripts, true).await;
    }
}

#[tokio::test]
async fn a_name_that_no_description_had_is_not_kept() {
    let use_new = "CREATE TABLE s.n (); UPDATE items SET v = 's.n' WHERE id = 3";
    let scripts = [
        &*format!("BEGIN; {RENAME}; {WRITE}; ALTER TABLE s.z RENAME TO a; COMMIT"),
        &format!("BEGIN; {SWAP}; {WRITE}; {SWAP}; COMMIT"),
        &format!("BEGIN; {use_new}; DROP TABLE s.n; COMMIT"),
        &format!("BEGIN; {use_new}; ALTER TABLE s.n RENAME TO m; CREATE TABLE s.n (); COMMIT"),
    ];
    for is_down in [false, true] {
        assert_followed("regclass", "s.a", &scripts, is_down).await;
    }
}

#[tokio::test]
async fn a_key_that_no_query_reads_is_followed() {
    let schema = format!(
        "{OBJECTS} CREATE TABLE items (v regclass PRIMARY KEY, id int, list text);
         INSERT INTO items VALUES ('s.a', 1, 'a'), ('s.b', 2, 'a');"
    );
    let rig = Rig::start(&schema, &BY_LIST.replace('*', "id, list")).await;
    rig.catch_up().await;
    rig.sql(&format!("{RENAME}; DELETE FROM items WHERE id = 1"));
    let rows = "SELECT jsonb_build_array(list), to_jsonb(i) - 'v' FROM items i";
    rig.assert_serves("by_list", rows).await;
}

#[tokio::test]
async fn ddl_that_takes_no_name_away_costs_no_copy() {
    let rig = start("regclass", "s.a").await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
    let temporary = "CREATE TEMP TABLE t (n int PRIMARY KEY, t text); ALTER TABLE t RENAME TO u";
    for script in [
        &*format!("{temporary}; {WRITE}; DROP TABLE u; {WRITE}"),
        &format!("CREATE TABLE s.n (n int PRIMARY KEY, t text); {WRITE}"),
        &format!("ALTER TABLE s.a ADD m int; GRANT SELECT ON s.a TO r; {WRITE}"),
        &format!("ALTER FUNCTION s.f RENAME TO g; {RENAME_ROLE}; {WRITE}"),
        "TRUNCATE s.a; REINDEX TABLE s.a; ANALYZE",
        "UPDATE items SET v = 's.n'",
    ] {
        assert_free(&rig, "regclass", script).await;
    }
}

#[tokio::test]
async fn what_an_open_writer_named_ends_up_with_its_own_name() {
    let successor = "ALTER TABLE s.n RENAME TO m; CREATE TABLE s.n ()";
    for (before, named, meanwhile) in [("SELECT", "s.a", SWAP), ("CREATE TABLE s.n ()", "s.n", successor)] {
        let mut rig = start("regclass", "s.b").await;
        rig.stop().await;
        rig.sql(before);
        let writer = rig.postgres.client().await.unwrap();
        writer.batch_execute(&format!("BEGIN; UPDATE items SET v = '{named}' WHERE id = 3")).await.unwrap();
        rig.sql(meanwhile);
        rig.lead();
        if meanwhile == SWAP {
            rig.has_problem("cannot be copied until the transactions end").await;
        } else {
            for _ in 0..2 {
                rig.sql("GRANT SELECT ON s.a TO r");
                rig.catch_up().await;
            }
        }
        writer.batch_execute("COMMIT").await.unwrap();
        rig.assert_serves("by_list", &expected("regclass")).await;
    }
}

#[tokio::test]
async fn replacing_an_index_costs_no_copy_unless_a_row_has_named_one() {
    let rig = start("regclass", "s.a").await;
    for script in ["REINDEX INDEX CONCURRENTLY s.i", "ALTER TABLE s.b ADD t text", "VACUUM FULL s.b"] {
        assert_free(&rig, "regclass", script).await;
    }
    for script in ["UPDATE items SET v = 's.i' WHERE id = 3", "ALTER INDEX s.i RENAME TO z", "DROP INDEX s.z"]
    {
        rig.sql(script);
        rig.assert_serves("by_list", &expected("regclass")).await;
    }
}

#[tokio::test]
async fn a_temporary_object_is_followed_until_it_goes() {
    for (ty, is_down) in [("regclass", false), ("regclass", true), ("regtype", false)] {
        let mut rig = start(ty, "s.a").await;
        let session = rig.postgres.client().await.unwrap();
        let name = "CREATE TEMP TABLE scratch (); UPDATE items SET v = 'scratch' WHERE id = 3";
        for script in [name, "ALTER TABLE scratch RENAME TO other", "DROP TABLE other"] {
            if is_down {
                rig.stop().await;
            }
            session.batch_execute(script).await.unwrap();
            if is_down {
                rig.lead();
            }
            rig.assert_serves("by_list", &expected(ty)).await;
        }
    }
}

#[tokio::test]
async fn roles_that_swap_names_and_swap_back_leave_no_wrong_name() {
    let swap = "ALTER ROLE r RENAME TO z; ALTER ROLE q RENAME TO r; ALTER ROLE z RENAME TO q";
    let script = format!("BEGIN; {swap}; {WRITE}; {swap}; COMMIT");
    for is_down in [false, true] {
        assert_followed("regrole", "r", &["CREATE ROLE q", &script], is_down).await;
    }
}

#[tokio::test]
async fn roles_that_swap_names_and_swap_back_are_noticed_without_statistics() {
    let swap = "ALTER ROLE r RENAME TO z; ALTER ROLE q RENAME TO r; ALTER ROLE z RENAME TO q";
    let mut rig = start("regrole", "r").await;
    rig.sql("CREATE ROLE q");
    rig.at_every_checkpoint(|it| assert!(it.served("by_list").all(|(_, row)| row["v"] != "q")));
    let client = rig.postgres.client().await.unwrap();
    client.batch_execute("SET track_counts = off").await.unwrap();
    for (is_down, is_seen_open) in [(false, false), (false, true), (true, false)] {
        rig.catch_up().await;
        if is_down {
            rig.stop().await;
        }
        client.batch_execute(&format!("BEGIN; {swap}; {WRITE}; {swap}")).await.unwrap();
        if is_seen_open {
            rig.write_checkpoint("tablet", None).await;
        }
        client.batch_execute("COMMIT").await.unwrap();
        if is_down {
            rig.lead();
        }
        rig.assert_serves("by_list", &expected("regrole")).await;
    }
}

/// One that is under way starts again, so steady DDL can keep a large table's from ending.
#[tokio::test]
#[should_panic(expected = "regclass: DROP TABLE s.b")]
async fn known_issue_ddl_on_an_object_that_no_row_names_costs_a_copy() {
    assert_free(&start("regclass", "s.a").await, "regclass", "DROP TABLE s.b").await;
}
