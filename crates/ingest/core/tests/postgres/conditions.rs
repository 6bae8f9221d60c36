//! Conditions on values that would not compare as they do in Postgres.

use bucketsync_ingest::{Refusal, Request};

use crate::support::Rig;

#[tokio::test]
async fn nan_far_times_and_midnight_pass_the_conditions_that_they_pass_in_postgres() {
    let rig = Rig::new(
        "CREATE TABLE t (id serial PRIMARY KEY, f float8, at timestamptz, day date, price numeric);
         INSERT INTO t (f, at, day) VALUES ('NaN', '10000-01-01', '10000-01-01'), (1, '2020-01-01', '2020-01-01'),
           (NULL, NULL, NULL), (3, '2030-01-01 BC', '2030-01-01 BC');
         UPDATE t SET price = (ARRAY['NaN', 5, NULL, 'Infinity']::numeric[])[id];
         INSERT INTO t (at) VALUES ('2020-01-01 00:00:00.25')",
    );
    for query in [
        "SELECT id FROM t WHERE f IS NULL",
        "SELECT id FROM t WHERE f > 2",
        "SELECT id FROM t WHERE at IS NULL",
        "SELECT id FROM t WHERE at < '2024-01-01'",
        "SELECT id FROM t WHERE at > '2020-01-01'",
        "SELECT id FROM t WHERE '2020-01-01' >= at",
        "SELECT id FROM t WHERE CAST(price AS float8) < 100",
        "SELECT id FROM t WHERE CAST(coalesce(price, '0') AS float8) < 1",
        "SELECT id FROM t WHERE coalesce(at, '2019-01-01') > '2020-01-01'",
        "SELECT id FROM t WHERE CASE WHEN id > 0 THEN at END <= '2020-01-01'",
        "SELECT id FROM t WHERE day >= '2024-01-01'",
        "SELECT id, CASE WHEN at IS NULL THEN 'shown' END AS body FROM t",
    ] {
        rig.deploy(&format!("bucket_definitions: {{all: {{data: [\"{query}\"]}}}}")).await;
        rig.assert_serves("all", &format!("SELECT '[]'::jsonb, to_jsonb(r) FROM ({query}) r")).await;
    }
    rig.deploy("bucket_definitions: {all: {data: ['SELECT id, f, at FROM t WHERE f > 5']}}").await;
    rig.assert_serves("all", r#"SELECT '[]'::jsonb, '{"id": 1}'::jsonb"#).await;
}

#[tokio::test]
async fn a_domain_or_a_collation_hides_no_difference_from_postgres() {
    let rig = Rig::start(
        "CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE DOMAIN work_email AS email; CREATE DOMAIN label AS text;
         CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
         CREATE TABLE t (id int PRIMARY KEY, mail work_email, nick text COLLATE caseless, name text COLLATE \"und-x-icu\",
           code label COLLATE \"C\")",
        &filtered("code != 'a' AND code < 'm' AND name != 'a'"),
    )
    .await;
    for (condition, words) in [
        ("mail != name", "ignores case"),
        ("nick != 'banned'", "ignores case"),
        ("name < 'm'", "its collation"),
    ] {
        let reply = rig.ask(Request::Deploy { config: filtered(condition) }).await;
        assert!(
            matches!(&reply, Err(Refusal::Invalid(why)) if why.contains(words)),
            "{condition}: {reply:?}"
        );
    }
}

fn filtered(condition: &str) -> String {
    format!("bucket_definitions: {{all: {{data: [\"SELECT id FROM t WHERE {condition}\"]}}}}")
}

#[tokio::test]
async fn stored_rows_follow_a_change_of_collation() {
    let condition = "lower(a) != lower(b)";
    let table = "CREATE TABLE t (id int PRIMARY KEY, a text, b text); INSERT INTO t VALUES (1, 'Émile', 'émile'), (2, 'a', 'b')";
    let rig = Rig::start(table, &filtered(condition)).await;
    let expected = format!("SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM t WHERE {condition}");
    rig.assert_serves("all", &expected).await;
    for collation in ["en-x-icu", "C"] {
        rig.sql(&format!(r#"ALTER TABLE t ALTER a TYPE text COLLATE "{collation}", ALTER b TYPE text COLLATE "{collation}""#));
        rig.comes_to_serve("all", &expected).await;
    }
}

#[tokio::test]
async fn keys_keep_to_ascii_beside_a_claim_or_the_deploy_is_refused() {
    let rig = Rig::new(
        "CREATE TABLE t (id int PRIMARY KEY, who text); INSERT INTO t VALUES (1, 'ÉMILE'), (2, 'Ann')",
    );
    let config = |claim: &str| {
        format!(
            "config: {{edition: 3}}\nstreams: {{own: {{query: 'SELECT id FROM t WHERE lower(who) = {claim}'}}}}"
        )
    };
    let expected = "SELECT jsonb_build_array(lower(who)), jsonb_build_object('id', id) FROM t";
    for claim in ["lower(auth.user_id())", "auth.user_id()", "lower(auth.user_id())"] {
        rig.deploy(&config(claim)).await;
        rig.assert_serves("own", expected).await;
    }
    let reply = rig.ask(Request::Deploy { config: config("lower(ifnull(auth.user_id(), ''É''))") }).await;
    assert!(matches!(&reply, Err(Refusal::Invalid(why)) if why.contains("the collation C")), "{reply:?}");
}
