//! The differences that are still open. Each test expects its differences word for word, so it passes for no other reason, and
//! fails once one is fixed.

use bucketsync_testkit::{MongoDb, MySql, Postgres};
use itertools::Itertools;
use mongodb::bson::{Bson, doc};
use mysql_async::Conn;
use serde_json::json;

use super::verdict::{Case, Question, Source, Verdict, verdict};
use crate::copied::Copied;
use crate::postgres::{TYPES, copy_table};
use crate::service::{Edition, Request, Service};

fn token() -> serde_json::Value {
    json!({
        "sub": "ann", "n": 7, "yes": true, "path": "$.a", "nan": "NaN", "word": "7up", "app": {"org": 7}, "half": 7.5, "zero": 0,
        "flags": [true, 7], "code": "07", "words": ["a"], "team": {"name": "a", "id": [1, 2]},
    })
}

/// Describes the difference, which is empty if there is none.
async fn difference<S: Source>(copied: Copied, mut source: S, query: &str, exact: S::Query) -> String {
    let claims = token().as_object().unwrap().clone();
    let request = Request { query: query.into(), edition: Edition::Three, claims };
    let served = Service::new(&copied).serve(&request);
    let case = Case { request, question: Question { exact, least: None }, is_everyday: false };
    let (verdict, detail) = verdict(&case, Ok(served), &mut source).await;
    if verdict == Verdict::Refused { "refused".into() } else { detail }
}

/// A query, or a condition of one, as we and as the source take it.
fn spellings(text: &str) -> (String, String) {
    let query =
        if text.starts_with("SELECT") { text.into() } else { format!("SELECT id FROM t WHERE {text}") };
    let exact = query
        .replace("auth.user_id()", "'ann'")
        .replace("auth.parameter('n')", "'7'")
        .replace("auth.jwt()", &format!("'{}'::jsonb", token()))
        .replace("auth.uid()", "'ann'")
        .replace("auth.parameter('nan')", "'NaN'")
        // The source gives no row either, but an error.
        .replace("auth.parameter('word')::", "NULL::")
        .replace("auth.parameter('word') +", "NULL::integer +")
        .replace("auth.parameter('half')::integer", "NULL::integer")
        .replace("auth.parameter('half')", "7.5")
        .replace("auth.parameter('word')", "'7up'")
        .replace("auth.parameter('zero')", "json_unquote(json_extract('[0]', '$[0]'))")
        .replace("auth.parameter('team')", r#"'{"id": [1, 2], "name": "a"}'"#)
        .replace("json_each(auth.parameter('flags'))", "jsonb_array_elements_text('[true, 7]')")
        .replace("auth.parameter('path')", "'$.a'")
        .replace("auth.parameter('code')", "'07'")
        .replace("auth.parameter('words')", "('a')")
        .replace("auth.parameter('flags')", "'{true,7}'")
        .replace("auth.parameter('none')", "NULL")
        .replace("auth.parameter('yes')", "'true'");
    (query, exact)
}

/// It has the row 1, with this value in the column `a` of this type.
fn table(kind: &str, value: &str) -> String {
    format!(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, a {kind}); INSERT INTO t VALUES (1, {value})"
    )
}

/// Each line of `forms` is a type, a value, a query and its difference, separated by ` | `. Every one must still differ just so.
pub async fn on_postgres(forms: &str) {
    let (postgres, mut found) = (Postgres::start().unwrap(), Vec::new());
    postgres.sql(TYPES).unwrap();
    for [kind, value, text, _] in lines(forms) {
        postgres.sql(&table(kind, value)).unwrap();
        let (query, exact) = spellings(text);
        found.push(
            difference(copy_table(&postgres).await, postgres.client().await.unwrap(), &query, exact).await,
        );
    }
    assert_still_differ(forms, &found);
}

pub async fn on_mysql(forms: &str) {
    let (mysql, mut found) = (MySql::start().unwrap(), Vec::new());
    for [kind, value, text, _] in lines(forms) {
        mysql.sql(&format!("SET NAMES utf8mb4, sql_mode = ''; {}", table(kind, value))).unwrap();
        let connection = Conn::from_url(format!("{}?prefer_socket=false", mysql.sync_url())).await.unwrap();
        let (query, exact) = spellings(text);
        found.push(difference(crate::mysql::copy(&mysql).await, connection, &query, exact).await);
    }
    assert_still_differ(forms, &found);
}

/// Each line has the field `a` and the same query as a filter, both in extended JSON, in place of a type and a value.
pub async fn on_mongodb(forms: &str) {
    let (server, mut found) = (MongoDb::start().await.unwrap(), Vec::new());
    let database = server.database().await.unwrap();
    let parse = |text| serde_json::from_str::<Bson>(text).unwrap();
    for [value, filter, test, _] in lines(forms) {
        let collection = database.collection("t");
        collection.drop().await.unwrap();
        collection.insert_one(doc! {"_id": 1, "a": parse(value)}).await.unwrap();
        let (query, pipeline) =
            (format!("SELECT _id AS id FROM t WHERE {test}"), vec![doc! {"$match": parse(filter)}]);
        found.push(
            difference(crate::mongodb::copy(&server).await, database.clone(), &query, ("t", pipeline)).await,
        );
    }
    assert_still_differ(forms, &found);
}

fn lines(forms: &str) -> Vec<[&str; 4]> {
    forms.lines().map(|line| line.trim().split(" | ").collect_array().expect(line)).collect()
}

fn assert_still_differ(forms: &str, found: &[String]) {
    let changed = lines(forms)
        .into_iter()
        .zip(found)
        .filter(|(line, found)| line[3].trim_start_matches("none") != *found);
    let changed = changed.map(|(line, found)| format!("{}: now `{found}`", line[2])).join("\n");
    assert!(changed.is_empty(), "these no longer differ as listed; delete any that is fixed:\n{changed}");
}

#[tokio::test]
async fn a_grant_that_would_miss_another_spelling_is_refused() {
    on_postgres(
        r#"numeric(10,2) | 7 | a = auth.parameter('n') | refused
        citext | 'Ann' | a = auth.user_id() | refused
        char(5) | 'ann' | a = auth.user_id() | refused
        jsonb | '{"k": 1}' | id::text IN (SELECT o.a ->> 'k' FROM t AS o) | refused"#,
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_grant_follows_the_collation_on_mysql() {
    on_mysql(
        "varchar(9) | 'Ann' | a = auth.user_id() | none
        varchar(9) | 'Ann' | a = 'ann' | none
        varchar(9) COLLATE utf8mb4_bin | 'Ann' | a = auth.user_id() | none
        varchar(9) COLLATE utf8mb4_bin | 'ann ' | a = auth.user_id() | none
        varchar(9) COLLATE utf8mb4_unicode_ci | 'Ánn ' | a = auth.user_id() | none
        varchar(9) CHARACTER SET latin1 | 'ÁNN' | a = auth.user_id() | none
        varchar(9) CHARACTER SET latin1 | 'Änn' | a = auth.user_id() | none
        varchar(9) COLLATE utf8mb4_da_0900_ai_ci | 'Ann' | a = auth.user_id() | refused
        varchar(9) COLLATE utf8mb4_da_0900_ai_ci | 'Ann' | hex(a) = hex(auth.user_id()) | none
        varchar(9) | 'Ann' | hex(a) = hex(auth.user_id()) | none
        varchar(9), b varchar(9) COLLATE utf8mb4_bin | 'Ann', 'ann' | a IN (SELECT o.b FROM t AS o) | refused
        varchar(9), b varchar(9) COLLATE utf8mb4_0900_bin | 'bob', 'ann' | a = upper(auth.user_id()) OR b = upper(auth.user_id()) | none
        varchar(9), b varchar(9) COLLATE utf8mb4_0900_bin | 'ann', 'bob' | a = upper(auth.user_id()) OR b = upper(auth.user_id()) | none
        varchar(9) | 'ánn' | a = auth.user_id() AND a = upper(auth.user_id()) | none
        varchar(9) | 'A' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.a NOT IN auth.parameter('words')) | none
        json | '[\"Ann\"]' | CAST(a ->> '$[0]' AS text) = auth.user_id() | refused
        json, b varchar(9) COLLATE utf8mb4_general_ci | '[\"Ann\"]', 'ANN' | CAST(a ->> '$[0]' AS text) IN (SELECT o.b FROM t AS o) | none
        varchar(9) | 'Ann' | id IN (SELECT o.id FROM t AS o WHERE o.a LIKE auth.user_id()) | none
        varchar(9), b varchar(9) | 'Ann', 'x' | a = auth.user_id() AND NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.b = auth.user_id()) | none
        varchar(9), b varchar(9) | 'Ann', 'ANN' | a = auth.user_id() AND NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.b = auth.user_id()) | none
        varchar(9), b varchar(9) | 'Ann', 'ANN' | a = auth.user_id() AND NOT EXISTS (SELECT 1 FROM t AS o WHERE o.b = t.a) | none",
    )
    .await;
}

/// The processor takes the count of 70 for 6.
#[tokio::test]
async fn known_issue_a_shift_by_a_claim_beyond_the_numbers_bits_gives_0() {
    on_postgres("bigint | 64 | a = 1::bigint << (auth.parameter('n')::integer * 10) | missing 1").await;
}

/// A denial goes by the synced text, so that no spelling of a claim or a cast escapes it.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn known_issue_a_denial_by_a_string_also_takes_the_id_that_it_spells_on_mongodb() {
    on_mongodb(r#"["65f0000000000000000000a1", {"$oid": "65f0000000000000000000a1"}] | {"$expr": {"$ne": [{"$first": "$a"}, {"$last": "$a"}]}} | a ->> 0 NOT IN (SELECT o.a ->> 1 FROM t AS o) | missing 1"#).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_denial_follows_its_collation_for_each_spelling_of_a_claim_on_mysql() {
    on_mysql(
        "varchar(9), b varchar(9), n varchar(9) | 'Ann', 'ANN', '7' | a NOT IN (SELECT o.b FROM t AS o WHERE o.n = auth.parameter('n')) | none",
    )
    .await;
}

#[tokio::test]
async fn a_member_meets_the_text_of_a_claim() {
    on_postgres(
        r#"json | '{"k": 7.0}' | a ->> 'k' = auth.parameter('n') | none
        jsonb | '{"k": 1}' | a ->> 'k' = auth.parameter('yes') | none
        jsonb | '{"k": true}' | a ->> 'k' = auth.parameter('yes') | none
        jsonb | '{"k": "7"}' | a ->> 'k' = auth.parameter('n') | none
        jsonb | '{"k": 7}' | a ->> 'k' = auth.parameter('n') | none
        jsonb, b int | '{"k": 7}', 8 | a ->> 'k' = auth.parameter('n') OR b = auth.parameter('n') | none
        jsonb, b int | '{"k": 8}', 7 | a ->> 'k' = auth.parameter('n') OR b = auth.parameter('n') | none
        jsonb, b boolean | '{"k": 1}', false | a ->> 'k' = auth.parameter('yes') OR b = auth.parameter('yes') | none
        jsonb, b int | '{"k": 7}', 1 | b IN (SELECT o.id FROM t AS o WHERE o.a ->> 'k' = auth.parameter('n')) | none
        jsonb, b int | '{"k": 1}', 1 | b IN (SELECT o.id FROM t AS o WHERE o.a ->> 'k' = auth.parameter('yes')) | none"#,
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_quotient_of_a_long_decimal_keeps_its_digits_on_mongodb() {
    on_mongodb(r#"{"$numberDecimal": "20000000000000000001"} | {"$expr": {"$ne": [{"$divide": ["$a", 1]}, "$a"]}} | a / 1 != a | none"#).await;
}

#[tokio::test]
async fn a_claim_that_spells_no_number_is_not_read_as_one() {
    on_postgres(
        "int | 7 | a = auth.parameter('word')::integer | none
        int | 0 | auth.parameter('word')::numeric < 9 | none
        int | 7 | a = auth.parameter('word') + 0 | none
        int | 7 | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a = auth.parameter('n')::integer) | none
        int | 7 | a = auth.parameter('n')::integer | none
        float8 | 'NaN' | id IN (SELECT o.id FROM t AS o WHERE o.a != auth.parameter('nan')) | none
        float8 | 'NaN' | id IN (SELECT o.id FROM t AS o WHERE o.a NOT IN (auth.parameter('nan'), 0)) | none",
    )
    .await;
}

#[tokio::test]
async fn a_policy_of_supabase_means_what_it_does_there() {
    on_postgres(
        "text | 'ann' | (SELECT auth.uid()) = a | none
        text | 'bob' | ((SELECT auth.uid() AS uid) = a) | none
        text | 'ann' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a = (SELECT auth.uid())) | none
        text | 'ann' | a = (SELECT auth.uid() WHERE false) | refused
        text | 'ann' | a = (SELECT o.a FROM t AS o) | refused
        text | 'ann' | a = auth.jwt() ->> 'sub' | none
        text | '7' | a = auth.jwt() -> 'app' ->> 'org' | none
        text | '7' | a = (SELECT auth.jwt()) -> 'app' ->> 'org' | none
        text | '1' | a = lower(auth.jwt() ->> 'yes') | none
        int | 7 | a = ((auth.jwt() -> 'app'::text) ->> 'org'::text)::integer | none
        int | 7 | auth.jwt() ->> 'yes' = 'true' | none
        int | 7 | (SELECT (auth.jwt() ->> 'yes')::boolean) IS TRUE | none
        int | 7 | auth.jwt() ->> 'none' != 'guest' | none",
    )
    .await;
}

#[tokio::test]
async fn the_text_of_a_true_claim_is_a_word() {
    on_postgres(
        "text | '1' | a = auth.parameter('yes')::text | none
        text | 'true' | a = auth.parameter('yes')::text | none
        text | '1' | a = lower(auth.parameter('yes')) | none
        text | 'x1' | a = 'x' || auth.parameter('yes') | none
        int | 1 | auth.parameter('yes') LIKE '1%' | none
        int | 1 | a = length(auth.parameter('yes')) | none
        text | '1' | a IN (SELECT lower(value) FROM json_each(auth.parameter('flags'))) | none
        text | 'true' | a IN (SELECT lower(value) FROM json_each(auth.parameter('flags'))) | none
        text | '7' | a IN (SELECT value::text FROM json_each(auth.parameter('flags'))) | none
        text | 'true' | a NOT IN (SELECT lower(value) FROM json_each(auth.parameter('flags'))) | none",
    )
    .await;
}

#[tokio::test]
async fn a_claim_with_a_fraction_is_not_cut_to_an_integer() {
    on_postgres(
        "int | 7 | a = auth.parameter('half')::integer | none
        int | 8 | a = auth.parameter('half')::integer | none
        int | 7 | a = (auth.parameter('half') * 1.0)::integer | none
        int | 15 | a = (auth.parameter('half') * 2)::integer | none
        int | 7 | a = floor(auth.parameter('half'))::integer | none",
    )
    .await;
}

#[tokio::test]
async fn a_denial_by_a_list_respells_only_the_claim() {
    on_postgres(
        "text[] | '{07}' | id IN (SELECT o.id FROM t AS o WHERE NOT (o.a && auth.parameter('flags'))) | none
        text[] | '{7}' | id IN (SELECT o.id FROM t AS o WHERE NOT (o.a && auth.parameter('flags'))) | none",
    )
    .await;
}

/// The claim has its keys in another order than the source, and no spaces.
const DENIALS_BY_AN_OBJECT: &str = r#"JSON | '{"k": {"name": "a", "id": [1, 2]}}' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a ->> 'K' = auth.parameter('team')) | none
    JSON | '{"k": {"name": "b", "id": [1, 2]}}' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a ->> 'K' = auth.parameter('team')) | none
    JSON | '{"k": {"name": "a", "id": [1, 2]}}' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.a ->> 'K' = auth.parameter('team')) | none
    JSON | '{"k": {"name": "a", "id": [1, 2]}}' | id IN (SELECT o.id FROM t AS o WHERE o.a ->> 'K' != auth.parameter('team')) | none"#;

#[tokio::test]
async fn a_denial_by_an_object_finds_it_as_postgres_writes_it() {
    on_postgres(&DENIALS_BY_AN_OBJECT.replace("JSON", "jsonb").replace("'K'", "'k'")).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_denial_by_an_object_finds_it_as_the_source_writes_it_on_mysql() {
    on_mysql(&DENIALS_BY_AN_OBJECT.replace("'K'", "'$.k'")).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_denial_by_a_member_goes_by_its_text_without_padding_on_mysql() {
    on_mysql(
        r#"json | '{"k": "ann "}' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a ->> '$.k' = auth.user_id()) | none
        json | '{"k": "ann "}' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' = auth.user_id()) | none
        json | '{"k": "Ann"}' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' = auth.user_id()) | none
        json | '{"k": "ann "}' | id IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' != auth.user_id()) | none
        json | '{"k": 7}' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' = auth.parameter('code')) | none
        json | '{"k": 7}' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' = auth.parameter('n')) | none
        json | '{"k": 7}' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' IS NOT DISTINCT FROM auth.parameter('code')) | none"#,
    )
    .await;
}

/// A claim is text in the source, as whatever `->>` gives is. So the claim 0 matches no word.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_denial_reads_a_word_as_the_number_that_it_starts_with_on_mysql() {
    on_mysql(
        "int | 7 | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a = auth.parameter('word')) | none
        int | 8 | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a = auth.parameter('word')) | none
        int | 7 | id NOT IN (SELECT o.id FROM t AS o WHERE o.a = auth.parameter('word')) | none
        double | 7 | auth.parameter('word') NOT IN (SELECT o.a FROM t AS o) | none
        int | 7 | id IN (SELECT o.id FROM t AS o WHERE o.a != auth.parameter('word')) | none
        int | 8 | id IN (SELECT o.id FROM t AS o WHERE o.a != auth.parameter('word')) | none
        int | 1 | 0 NOT IN auth.parameter('words') | none
        varchar(9) | '7' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a = auth.parameter('word')) | none
        varchar(9) | 'a' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a = auth.parameter('zero')) | none",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_short_decimal_is_computed_with_exactly_on_mongodb() {
    on_mongodb(
        r#"{"$numberDecimal": "0.1"} | {"$expr": {"$gt": [{"$multiply": ["$a", 3]}, {"$numberDecimal": "0.3"}]}} | a * 3 > 0.3 | none
        0.1 | {"$expr": {"$gt": [{"$multiply": ["$a", 3]}, 0.3]}} | a * 3 > 0.3 | none
        {"k": {"$numberDecimal": "0.1"}} | {"$expr": {"$ne": [{"$subtract": [{"$add": ["$a.k", 1]}, 1]}, "$a.k"]}} | (a ->> 'k') + 1 - 1 != a ->> 'k' | none
        {"$numberDecimal": "0.1"} | {"$expr": {"$gt": [{"$add": ["$a", 0.2]}, {"$numberDecimal": "0.3"}]}} | coalesce(a, 0) + 0.2 > 0.3 | none
        {"$numberDecimal": "1"} | {"$expr": {"$eq": [{"$multiply": [{"$divide": ["$a", 3]}, 3]}, 1]}} | a / 3 * 3 = 1 | none
        {"$numberDecimal": "9007199254740993"} | {"$expr": {"$ne": [{"$divide": ["$a", 1]}, "$a"]}} | a / 1 != a | none"#,
    )
    .await;
}

#[tokio::test]
async fn a_sign_is_not_sorted_by_its_byte_under_a_language() {
    on_postgres(
        r#"text COLLATE "en-x-icu" | '_b' | a > '1' | none
        text COLLATE "en-x-icu" | '2024_03' | '20240' <= a | none
        text COLLATE "en-x-icu" | '1a' | a > '1B' | none
        text COLLATE "en-x-icu" | '2024-03-06 12:00' | a < '2024-03-06T00:00' | none
        text COLLATE "en-x-icu" | 'é' | a > '1' | none
        text COLLATE "C" | '_b' | a > '1' | none"#,
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_sign_is_not_sorted_by_its_byte_on_mysql() {
    on_mysql(
        "varchar(9) | '_b' | a > '1' | none
        datetime | '2024-03-06 12:00' | substring(a, 1, 2) < '{' | refused
        datetime | '2024-03-06 12:00' | substring(a, 1, 7) >= '2024-03' | none",
    )
    .await;
}

/// An element has no synced form to tell its type by.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn arithmetic_on_an_element_needs_a_cast_on_mongodb() {
    on_mongodb(
        r#"[{"$numberDecimal": "0.1"}] | {"$expr": {"$gt": [{"$multiply": [{"$first": "$a"}, 3]}, {"$numberDecimal": "0.3"}]}} | EXISTS (SELECT 1 FROM json_each(t.a) AS e WHERE e.value * 3 > 0.3) | refused
        [{"$numberDecimal": "0.1"}] | {"$expr": {"$gt": [{"$multiply": [{"$first": "$a"}, 3]}, {"$numberDecimal": "0.3"}]}} | EXISTS (SELECT 1 FROM json_each(t.a) AS e WHERE CAST(e.value AS numeric) * 3 > 0.3) | none"#,
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_denial_by_text_spares_a_member_with_a_fraction_on_mysql() {
    on_mysql(r#"json | '{"k": 7.0}' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' = auth.parameter('code')) | none"#).await;
}

#[tokio::test]
async fn a_member_that_a_claim_names_has_the_text_of_the_source() {
    let of_acl = |value: &str, test: &str| {
        format!(r#"jsonb | '{{"ann": {value}}}' | id IN (SELECT o.id FROM t AS o WHERE {test}) | none"#)
    };
    let tests = [
        "o.a ->> auth.user_id() = '7'",
        "o.a ->> auth.user_id() != 'true'",
        "CAST(o.a ->> auth.user_id() AS text) IN ('1', '7')",
    ];
    let forms = ["7", r#""7""#, "7.0", "true", "1"].into_iter().cartesian_product(tests);
    on_postgres(&forms.map(|(value, test)| of_acl(value, test)).join("\n")).await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_large_whole_double_has_all_of_its_digits_on_mongodb() {
    let denial = r#"{"_id": 0} | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a ->> 0 = t.a ->> 1) | none"#;
    let pairs = [
        r#"[{"$numberDouble": "1234567890123456768"}, {"$numberLong": "1234567890123456768"}]"#,
        r#"[{"$numberDouble": "9223372036854775808"}, {"$numberDecimal": "9223372036854775808"}]"#,
    ];
    on_mongodb(&pairs.map(|it| format!("{it} | {denial}")).join("\n")).await;
}
