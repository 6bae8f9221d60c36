use bucketsync_model::Value;
use bucketsync_postgres::*;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use serde::Deserialize;
use serde_json::json;

use crate::support::*;

const EDITION_3: ValueOptions = ValueOptions {
    timestamps_iso8601: true,
    timestamp_max_precision: Precision::Microseconds,
    custom_postgres_types: true,
    fixed_booleans_in_json: false,
};

#[derive(Deserialize)]
struct Recording {
    setup: Vec<String>,
    cases: Vec<Case>,
}

#[derive(Deserialize)]
struct Case {
    r#type: String,
    literal: String,
    edition1: Option<String>,
    edition3: Option<String>,
}

/// The value that a recorded JSON text stands for, with NaN, which JSON lacks, as NULL.
fn expected(recorded: Option<&str>) -> Value<'static> {
    match recorded {
        None => Value::Blob(vec![0xde, 0xad, 0xbe, 0xef].into()),
        Some("null" | "NaN") => Value::Null,
        Some(r#""[1.0,2.5,NaN]""#) => Value::Text("[1.0,2.5,null]".into()),
        Some(text) if text.starts_with('"') => {
            Value::Text(serde_json::from_str::<String>(text).unwrap().into())
        }
        Some(number) => number.parse().map_or_else(|_| Value::Real(number.parse().unwrap()), Value::Integer),
    }
}

fn decode(table: &Table, tuple: &Tuple, options: ValueOptions) -> Vec<Value<'static>> {
    let values = table.columns.iter().zip(tuple.fields()).map(|(column, field)| match field.unwrap() {
        Field::Text(text) => column.ty.decode(text, options).into_owned(),
        _ => Value::Null,
    });
    values.collect()
}

/// Runs `insert` before the snapshot and again after it. Returns the rows, once both paths have agreed on their text.
async fn by_both_paths(db: &Db, insert: impl AsyncFn()) -> (Table, Vec<Tuple>) {
    insert().await;
    let (snapshot, table) = (db.snapshot(1).await, db.table("t").await);
    insert().await;
    let copied = copy_tuples(&snapshot, &table).await;
    let messages = db.drain(&mut db.try_stream(snapshot.position()).await.unwrap()).await;
    let streamed = messages.iter().filter_map(|message| match message {
        Message::Insert { new, .. } => Some(show(new)),
        _ => None,
    });
    let sorted = |mut rows: Vec<String>| {
        rows.sort();
        rows
    };
    assert_eq!(sorted(streamed.collect()), sorted(copied.iter().map(show).collect()));
    let has_types = |it: &Relation| {
        it.columns.iter().map(|it| it.type_oid).eq(table.columns.iter().map(|it| it.type_oid))
    };
    assert!(messages.iter().any(|message| matches!(message, Message::Relation(it) if has_types(it))));
    (table, copied)
}

#[tokio::test]
async fn every_recorded_value_is_the_same_by_copy_and_by_stream_whatever_the_role_prefers() {
    let Recording { setup, cases } = serde_json::from_str(include_str!("values.json")).unwrap();
    let columns: Vec<_> = cases.iter().enumerate().map(|(i, case)| format!("c{i} {}", case.r#type)).collect();
    let literals: Vec<_> = cases.iter().map(|case| case.literal.as_str()).collect();
    let db = Db::start(&format!(
        "{}; CREATE TABLE t ({});
         ALTER ROLE postgres SET DateStyle = 'German'; ALTER ROLE postgres SET TimeZone = 'Asia/Kolkata';
         ALTER ROLE postgres SET IntervalStyle = 'iso_8601'; ALTER ROLE postgres SET bytea_output = 'escape';
         ALTER ROLE postgres SET extra_float_digits = -3",
        setup.join(";"),
        columns.join(",")
    ))
    .await;
    let insert = format!("INSERT INTO t VALUES ({})", literals.join(","));
    let (table, rows) = by_both_paths(&db, async || drop(db.sql(&insert))).await;

    let (first, third) =
        (decode(&table, &rows[0], ValueOptions::default()), decode(&table, &rows[0], EDITION_3));
    assert_eq!((cases.len(), first.len()), (101, 101));
    for ((case, first), third) in cases.iter().zip(first).zip(third) {
        // Compared as printed, which tells -0.0 from 0.0.
        let wanted = (expected(case.edition1.as_deref()), expected(case.edition3.as_deref()));
        assert_eq!(
            format!("{:?}", (first, third)),
            format!("{wanted:?}"),
            "{} {}",
            case.r#type,
            case.literal
        );
    }
}

#[tokio::test]
async fn awkward_text_survives_any_nesting() {
    let db = Db::start(
        "CREATE TYPE textrange AS RANGE (subtype = text); CREATE DOMAIN words AS text[];
         CREATE TYPE nest AS (word text, words words, span textrange, doc jsonb);
         CREATE TABLE t (id int, word text, nests nest[])",
    )
    .await;
    let awkward = prop_oneof![r#"[\\"'{}()\[\],= \t\nNUL.é😀]{0,8}"#, "NULL|null|empty"];
    let words = prop::collection::vec(awkward, 300).new_tree(&mut Default::default()).unwrap().current();
    let client = db.postgres.client().await.unwrap();
    let insert = "INSERT INTO t SELECT i - 1, w, ARRAY[(w, ARRAY[w, NULL], textrange(w, NULL), to_jsonb(w))::nest, NULL]
                  FROM unnest($1::text[]) WITH ORDINALITY AS words (w, i)";
    let (table, rows) =
        by_both_paths(&db, async || assert_eq!(client.execute(insert, &[&words]).await.unwrap(), 300)).await;

    assert_eq!(rows.len(), words.len());
    for row in rows {
        let [Value::Integer(id), Value::Text(word), Value::Text(nests)] =
            &decode(&table, &row, EDITION_3)[..]
        else {
            panic!("{}", show(&row));
        };
        assert_eq!(word, &words[*id as usize]);
        let span = json!({"lower": word, "upper": null, "lower_exclusive": 0, "upper_exclusive": 1});
        let wanted = json!([{"word": word, "words": [word, null], "span": span, "doc": word}, null]);
        assert_eq!(serde_json::from_str::<serde_json::Value>(nests).unwrap(), wanted);
    }
}

#[tokio::test]
async fn types_that_resemble_arrays_are_told_apart() {
    let db = Db::start("CREATE TABLE t (boxes box[], vector int2vector, spans int4range[])").await;
    let insert = "INSERT INTO t VALUES ('{(1,1),(0,0);(2,2),(1,1)}', '1 2', '{empty,\"[1,2)\"}')";
    let (table, rows) = by_both_paths(&db, async || drop(db.sql(insert))).await;
    let wanted = [r#"["(1,1),(0,0)","(2,2),(1,1)"]"#, "1 2", r#"["empty","[1,2)"]"#];
    assert_eq!(
        decode(&table, &rows[0], ValueOptions::default()),
        wanted.map(|text| Value::Text(text.into()))
    );
}

#[tokio::test]
async fn another_server_encoding_arrives_as_utf8() {
    let mut db = Db::start("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0").await;
    db.sql("\\c latin\nCREATE TABLE t (word text); CREATE PUBLICATION powersync FOR ALL TABLES");
    db.options.database = "latin".into();
    db.source = Source::connect(&db.options).await.unwrap();
    let (_, rows) =
        by_both_paths(&db, async || drop(db.sql("\\c latin\nINSERT INTO t VALUES ('café')"))).await;
    assert_eq!(show(&rows[0]), "café");
}
