//! Forms that the draws reach rarely or never. Each must give what the source does, or be refused with the right advice.

use bucketsync_testkit::{MySql, Postgres};
use itertools::Itertools;
use mysql_async::Conn;
use mysql_async::prelude::Queryable;

use super::verdict::{Case, Question, Source, Verdict, verdict};
use crate::copied::Copied;
use crate::postgres::{TYPES, copy_table};
use crate::service::{Edition, Request, Service};

/// Each line is a column's type, its value, a query, and `same` or some words of the refusal's advice.
fn lines(forms: &str) -> Vec<[&str; 4]> {
    forms.lines().map(|line| line.trim().split(" | ").collect_array().expect(line)).collect()
}

fn table(kind: &str, value: &str) -> String {
    format!(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, a {kind}); INSERT INTO t VALUES (1, {value})"
    )
}

/// Says what came instead of what is `expected`.
async fn surprise(
    copied: Copied,
    edition: Edition,
    mut source: impl Source<Query = String>,
    text: &str,
    expected: &str,
) -> Option<String> {
    let query =
        if text.starts_with("SELECT") { text.into() } else { format!("SELECT id FROM t WHERE {text}") };
    let exact = query.clone();
    let claims = [("sub".into(), "ann".into()), ("n".into(), 7.into())].into_iter().collect();
    let request = Request { query, edition, claims };
    let served = Service::new(&copied).serve(&request);
    let case = Case { request, question: Question { exact, least: None }, is_everyday: false };
    let (verdict, detail) = verdict(&case, Ok(served), &mut source).await;
    let is_expected = match expected {
        "same" => matches!(verdict, Verdict::Equal | Verdict::EqualAndEmpty),
        advice => verdict == Verdict::Refused && detail.contains(advice),
    };
    (!is_expected).then(|| format!("{text}: {verdict:?} {detail}"))
}

#[tokio::test]
async fn a_rare_form_or_a_selected_value_is_as_in_postgres_or_is_refused() {
    let forms = r#"float8 | 2.7 | SELECT id, a::integer AS v FROM t | same
        numeric | 2.5 | SELECT id, a::integer AS v FROM t | same
        numeric | 7.0 | SELECT id, a::numeric = 7 AS v FROM t | same
        numeric | 7.0 | SELECT id, a = 7 AS v FROM t | same
        numeric | 20000000000000000001 | SELECT id, a + 1 AS v FROM t | same
        numeric | 'NaN' | SELECT id, a + 1 AS v FROM t | same
        numeric | NULL | SELECT id, coalesce(a, '010') AS v FROM t | without quotes
        numeric | NULL | SELECT id, coalesce(a, '0.00') AS v FROM t | same
        numrange | '[1,5)' | SELECT id, concat('in ', a) AS v FROM t | hex(
        int | 7 | SELECT id, a / 4::numeric AS v FROM t | with a point
        int | 7 | coalesce(a, 0::numeric) / (id + id) > 3 | with a point
        int | 7 | a - 1::numeric / 4 < 7 | with a point
        int | 7 | SELECT id, a / 4.0 AS v FROM t | same
        jsonb, k text | '["read"]', '0' | a ->> k = 'read' | same
        jsonb, k text | '["read"]', '+0' | SELECT id, a ->> k AS v FROM t | same
        jsonb, k text | '{"0": "read"}', '0' | a ->> k = 'read' | same
        jsonb, k int | '["read"]', 0 | a ->> k = 'read' | same
        jsonb, k int | '["read"]', 0 | a ->> (CASE WHEN k = 0 THEN '0' ELSE '1' END) = 'read' | same
        jsonb, k int | '{"0": "read"}', 0 | a ->> (CASE WHEN k = 0 THEN '0' ELSE '1' END) = 'read' | same
        jsonb, b jsonb | '["read"]', '{"k": 0}' | a ->> (b ->> 'k') = 'read' | same
        jsonb, b jsonb | '["read"]', '{"k": 0}' | SELECT id, a ->> (b ->> 'k') AS v FROM t | same
        text | 'a' | concat(a, true) != 'at' | in quotes
        text | 'a' | concat(a, 1.0) != 'a1.0' | in quotes
        int | 7 | a::numeric / 4::numeric > 1::numeric | same
        int | 7 | SELECT id, a::numeric / 3 AS v FROM t | same
        money | 20 | SELECT id, a::numeric AS v FROM t | compute it in a column
        citext | 'BOB' | SELECT id, replace(a, 'bob', '***') AS v FROM t | lower(a)
        citext | 'BOB' | SELECT id, replace(lower(a), 'bob', '***') AS v FROM t | same
        char(4) | 'ab' | SELECT id, a || '.' AS v FROM t | same
        text COLLATE "C" | 'ÉA' | SELECT id, lower(a) AS v FROM t | same
        date | 'infinity' | SELECT id, a::text AS v FROM t | same
        timestamptz | now() | SELECT id, a::text AS v FROM t | leave the cast out
        uuid | NULL | SELECT id, coalesce(a, 'B0EEBC999C0B4EF8BB6D6BB9BD380A11') AS v FROM t | same
        float8 | 2.7 | SELECT a::integer AS id FROM t | same
        boolean | true | SELECT id || a::text AS id FROM t | AS integer
        int | 0 | SELECT id, CAST(2.7 AS integer) AS v FROM t | write its value
        int | 0 | 0.1 + 0.2 != 0.3 | write its value
        int | 1 | a < 0.5 * 60 + 7 / 2 | same
        numeric | 9.99 | a::real = 9.99 | double precision
        numeric | 9.99 | a::double precision = 9.99 | same
        real | 7 | a IN (auth.parameter('n'), 0.1) | double precision
        text COLLATE "C" | 'É' | a ILIKE 'é' | same
        text COLLATE "C" | 'É' | a ILIKE 'É' | lower(…) LIKE
        text COLLATE "C" | 'É' | lower(a) = lower('É') | the case that is meant
        char(4) | 'ab' | a ILIKE 'ab' | rtrim
        char(4) | 'ab' | rtrim(a) ILIKE 'ab' | same
        int | 0 | '07' >= auth.parameter('n') | without quotes
        text COLLATE "C" | '07' | EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.a >= auth.parameter('n')) | AS text
        jsonb | '{"k": 10}' | EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.a ->> 'k' > auth.parameter('n')) | AS numeric
        char(4), doc jsonb | 'ab', '{}' | SELECT id, coalesce(doc ->> 'k', a) AS v FROM t | rtrim
        char(4), doc jsonb | 'ab', '{}' | SELECT id, coalesce(doc ->> 'k', rtrim(a)) AS v FROM t | same
        jsonb | '{"1": "x"}' | a ->> id::text IS NULL | write `a ->> (id::TEXT)`
        jsonb | '{"1": "x"}' | a ->> (id::TEXT) IS NULL | same
        jsonb | '[5, 6]' | a ->> id - 1 = '5' | write `a ->> (id - 1)`
        jsonb | '{"k": "x"}' | (a ->> 'k'::text) = 'x'::text | same
        jsonb | '{"k": "x"}' | a ->> '$.k' IS NOT NULL | json_extract
        text | 'hr' | substring(a, length(a) - 3) != 'hr' | same
        text | 'abc' | SELECT id, substring(a, id - 2, 3) AS v FROM t | same
        text | 'abc' | substring(lower(a), -1) = 'c' | count from 1
        text | 'a\b' | a = 'a\b' | same
        jsonb | '{"k": 1.000000000000000001}' | CAST(a ->> 'k' AS numeric) != 1 | same
        int | 70 | SELECT id, sum(a / 60.0) AS v FROM t GROUP BY id | sum(round(
        int | 70 | SELECT id, sum(round(a / 60.0, 6)) AS v FROM t GROUP BY id | same
        int | 70 | SELECT id, sum(a / 100.0) AS v FROM t GROUP BY id | same
        int, "shopName" citext | 1, 'a' | replace("shopName", 'a', 'b') = 'b' | lower("shopName")
        int, "order" char(2) | 1, 'a' | "order" = auth.user_id() | rtrim("order")
        inet | '10.0.0.1' | a::text != '10.0.0.1/32' | hex(
        inet | '10.0.0.1' | SELECT a::text AS id FROM t WHERE false | same
        float8 | 'Infinity' | a - a IS NULL | same
        bigint | 9007199254740992 | a::float8::numeric = a::numeric | same
        timestamp | '2024-03-04 12:00' | nullif(a, '2024-03-04'::date) = '2024-03-04 14:00:00+02' | compare it with"#;
    let (postgres, mut surprises) = (Postgres::start().unwrap(), Vec::new());
    postgres.sql(TYPES).unwrap();
    for [kind, value, text, expected] in lines(forms) {
        postgres.sql(&table(kind, value)).unwrap();
        surprises.extend(
            surprise(
                copy_table(&postgres).await,
                Edition::Three,
                postgres.client().await.unwrap(),
                text,
                expected,
            )
            .await,
        );
    }
    assert!(surprises.is_empty(), "{}", surprises.join("\n"));
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_rare_form_or_a_selected_value_is_as_in_the_source_or_is_refused_on_mysql() {
    let forms = r#"int | 7 | SELECT id, a / 2 AS v FROM t | CAST(a AS real) / b
        int | 7 | SELECT id, CAST(a AS real) / 2 AS v FROM t | same
        decimal(10,2) | 2.7 | SELECT id, CAST(a AS integer) AS v FROM t | same
        bigint unsigned | 14411518807585587201 | SELECT id, a + 1 AS v FROM t | same
        bigint unsigned | NULL | SELECT id, coalesce(a, 14411518807585587201) AS v FROM t | leave the constant out
        bigint | NULL | SELECT id, coalesce(a, 9223372036854775807) AS v FROM t | same
        date | '0000-00-00' | SELECT id, a IS NULL AS v FROM t | same
        varchar(9) | 'É' | length(a) != 2 | char_length
        varchar(9) | 'É' | char_length(a) = 1 | same
        blob | 'É' | length(a) = 2 | same
        int | 7 | hex(a) != '7' | same
        int | -255 | SELECT id, hex(a) AS v FROM t | same
        double | 254.5 | SELECT id, hex(a) AS v FROM t | same
        decimal(5,1) | 254.5 | SELECT id, hex(a) AS v FROM t | same
        json | '{"k": 1.0}' | SELECT id, hex(a ->> '$.k') AS v FROM t | same
        bit(1) | 0 | hex(a) = '00' | AS integer
        double | 9.99 | CAST(a AS float) = 9.99 | double precision
        int | 0 | 1 / 2 = 0 | write its value
        varchar(9) | 'x' | NOT EXISTS (SELECT 1 FROM t AS o WHERE auth.user_id() IN (o.a, 'ANN')) | joined by OR
        date | '2024-03-04' | CAST(a AS date) + 2 < '2025-01-01' | interval '2 days'
        date | '2024-03-31' | CAST(a + 2 AS date) IS NULL | interval '2 days'
        date NOT NULL | '0000-00-00' | a IS NULL OR id = 2 | '0000-00-00'
        date NOT NULL | '0000-00-00' | a = '0000-00-00' OR id = 2 | same
        date NOT NULL | '0000-00-00' | a IS NULL AND id = 1 | same
        datetime | '2024-03-02' | a = coalesce(auth.parameter('none'), '2024-03-02') | unixepoch
        date | '2024-03-02' | coalesce(a, '2024-03-02') = '2024-03-02' | same
        date | '2024-03-31' | CAST('2024-04-01' AS date) <= a + 1 | interval '2 days'
        date | '2024-03-31' | CAST('2024-04-01' AS date) <= coalesce(a, a) + 1 | interval '2 days'
        datetime | '2024-03-04 12:00' | SELECT id, coalesce(a, id) AS v FROM t | cast each choice
        decimal(10,2) | 2.5 | SELECT id, hex(CASE WHEN id > 20 THEN a ELSE '2.5' END) AS v FROM t | cast each choice
        varbinary(4), b datetime | NULL, '2024-03-04' | length(hex(coalesce(a, b))) > 40 | cast each choice
        set('a') | '' | SELECT id, coalesce(nullif(id, 1), a) AS v FROM t | cast each choice
        int | 7 | SELECT id, CASE WHEN id = 1 THEN a ELSE 'hidden' END AS v FROM t | same
        varchar(9) | NULL | SELECT id, coalesce(a, id) AS v FROM t | same
        json | '{"k": "10"}' | SELECT id, nullif(json_extract(a, '$.k'), 1e2) AS v FROM t | write `->>`
        json | '{"k": "a"}' | CASE json_extract(a, '$.k') WHEN 'a' THEN true ELSE false END | write `->>`
        json | '{"k": "a"}' | CASE a ->> '$.k' WHEN 'a' THEN true ELSE false END | same
        json | '{"k": "a"}' | SELECT id, CASE WHEN id = 1 THEN json_extract(a, '$.k') ELSE 'b' END AS v FROM t | write `->>`
        json | '{"k": "a"}' | a ->> '$.k' != 0.3 | same
        json | '{"k": "7a"}' | a ->> '$.k' IN ('a', 7) | same
        json | '{"k": null}' | a ->> '$.k' = 0 | same
        json | '{"k": 9007199254740993}' | a ->> '$.k' = 9007199254740992 | same
        int | 0 | auth.parameter('app') -> 'admin' != 'true' | write `->>`
        json | '{"k": null}' | (a ->> '$.k') + 1 = 1 | same
        json | '{"k": 1}' | json_extract(a, '$.k') IN auth.parameter('ns') | write `->>`
        json | '{"k": "a"}' | a ->> '$.k' BETWEEN 0 AND '7' | joined by AND
        varchar(9) COLLATE utf8mb4_0900_bin, doc json | 'ab ', '{}' | ifnull(a, doc ->> '$.k') = 'ab' | cast each choice
        date | '2024-03-04' | CAST(a AS date) = CASE WHEN id > 1 THEN a ELSE '2024-3-4' END | cast each choice
        json | '{"k": "ab "}' | a ->> '$.k' > 'ab' | same
        json | '{"k": "ab "}' | lower(a ->> '$.k') != 'ab' | same
        json | '{"k": null}' | json_extract(a, '$.k') = auth.user_id() | write `->>`
        json | '{"k": "a"}' | id NOT IN (SELECT o.a ->> '$.k' FROM t AS o) | cast the member
        date NOT NULL | '0000-00-00' | (a IS NULL) IS TRUE | '0000-00-00'
        date NOT NULL | '0000-00-00' | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.a IS NOT NULL) | '0000-00-00'
        int | 1 | a = coalesce(auth.parameter('none'), '1') | without quotes
        year | 2007 | EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.a >= auth.parameter('n')) | AS integer
        year | 2007 | NOT EXISTS (SELECT 1 FROM t AS o WHERE o.a = auth.parameter('n')) | AS integer
        int | 1 | a NOT IN (SELECT o.a FROM t AS o WHERE auth.parameter('app') -> 'k' = 'true') | write `->>`
        varchar(9) CHARACTER SET latin1 | 'ab ' | ifnull(a, CAST(id AS text)) != 'AB' | hex(lower(
        year | 2024 | a = coalesce(auth.parameter('none'), 24) | AS integer
        json | '{"k": "A"}' | coalesce(CAST(nullif(id, 1) AS text), a ->> '$.k') LIKE 'a%' | cast each choice
        varchar(9), doc json | 'a', '{}' | SELECT id, coalesce(doc ->> '$.k', a) AS v FROM t | same
        decimal(5,1) | 2.5 | SELECT id, round(coalesce(a, 1e2)) AS v FROM t | same
        int | 7 | SELECT id, a * 1e2 AS v FROM t | same
        json | '{"k": {"n": 1}}' | CAST(a ->> '$.k' AS text) > '7' | same
        json | '{"k": 8}' | CAST(a ->> '$.k' AS text) > '7' | same
        json | '{"k": "a"}' | CAST(a ->> '$.k' AS text) != upper(a ->> '$.k') | both sides in `hex(…)`
        json | '{"k": "a"}' | hex(CAST(a ->> '$.k' AS text)) != hex(upper(a ->> '$.k')) | same
        json | '{"k": "a"}' | SELECT CAST(a ->> '$.k' AS text) AS id, count(*) AS v FROM t GROUP BY CAST(a ->> '$.k' AS text) | in `hex(…)`
        json | '{"k": "a"}' | SELECT hex(CAST(a ->> '$.k' AS text)) AS id, count(*) AS v FROM t GROUP BY hex(CAST(a ->> '$.k' AS text)) | same
        int, b varchar(9) CHARACTER SET latin1 | NULL, 'ab' | ifnull(CAST(a AS text), 'ab ') = b | hex(lower(
        json, b varchar(9) CHARACTER SET latin1 | '{"k": "ab"}', 'ab ' | CAST(a ->> '$.k' AS text) IN (SELECT o.b FROM t AS o) | hex(lower(
        int, b varchar(9) CHARACTER SET latin1 | 7, '7' | CAST(a AS text) = b | same
        json | '{"k": 1, "n": 1}' | a ->> '$.k' = a ->> '$.n' | both sides in `hex(…)`
        json | '{"k": 1, "n": 1}' | hex(a ->> '$.k') = hex(a ->> '$.n') | same
        json, b varchar(9) CHARACTER SET latin1 | '{"k": "ab"}', 'AB' | a ->> '$.k' IN (SELECT o.b FROM t AS o) | hex(lower(
        json, b varchar(9) CHARACTER SET latin1 | '{"k": "ab"}', 'AB' | hex(lower(a ->> '$.k')) IN (SELECT hex(lower(o.b)) FROM t AS o) | same
        bigint | 1 | a < 1e16 | digits in quotes
        double | 0.7 | CAST(CAST(a AS real) AS integer) = 1 | `round(…)`
        double | 0.7 | CAST(round(CAST(a AS real)) AS integer) = 1 | same
        binary(1) | 'a' | hex(a) <= '{}' | capitals
        int | 8 | a & 1 << 3 | add parentheses
        int | 8 | a & (1 << 3) | same
        timestamp NULL, b datetime | NULL, '9999-12-31' | ifnull(a, '9999-12-31') = b | same
        datetime | NULL | ifnull(a, '9999-12-31') != '9999-12-31' | unixepoch
        date | '0000-00-00' | a = coalesce(auth.parameter('none'), 0) | in quotes
        time | '09:30' | a IN auth.parameter('ts') | AS text
        time | '09:30' | a IN ('09:30:00', NULL) | leave the NULL out
        json | '{"k": true}' | CAST(a ->> '$.k' AS real) > 0 | same
        json | '{"k": null}' | coalesce(CAST(a ->> '$.k' AS real), 9) > 3 | same
        json | '{"k": 2.5}' | CAST(json_extract(a, '$.k') AS real) > 2 | write `->>`
        varchar(9) | 'a\\b' | a != 'a\\b' | write `E'a\\b'`
        int | 0 | a = a > 1 | add parentheses
        varchar(9) | 'a_b' | a LIKE 'a\_b' | same
        varchar(9) | 'abc' | SELECT id, substring(a, -9, 8) AS v FROM t | same
        varchar(9) | 'abc' | SELECT id, substring(a, id - 1, 2) AS v FROM t | same
        varchar(9) | 'abc' | SELECT id, substring(a, 3, -1) AS v FROM t | same
        varchar(9) | 'abc' | SELECT id, substring(a, -2) AS v FROM t | same
        datetime, b datetime(6) | NULL, '2024-03-04' | SELECT id FROM t ORDER BY coalesce(a, b) LIMIT 1 | microseconds
        datetime, b datetime(6) | NULL, '2024-03-04' | coalesce(a, b) > '2024-03-04 12:00:00' | microseconds
        datetime(6) | '2024-03-04' | SELECT id FROM t ORDER BY a + interval '1 day' LIMIT 1 | microseconds
        datetime(6) | '2024-03-04' | SELECT id FROM t ORDER BY CAST(a AS date) LIMIT 1 | same
        datetime(6) | '2024-03-04 12:00:00.000123' | a > '2024-03-04 12:00:00' | timestamp_max_precision"#;
    let (mysql, mut surprises) = (MySql::start().unwrap(), Vec::new());
    for [kind, value, text, expected] in lines(forms) {
        mysql.sql(&format!("SET NAMES utf8mb4, sql_mode = ''; {}", table(kind, value))).unwrap();
        let mut connection =
            Conn::from_url(format!("{}?prefer_socket=false", mysql.sync_url())).await.unwrap();
        connection.query_drop("SET NAMES utf8mb4, sql_mode = ''").await.unwrap();
        surprises.extend(
            surprise(crate::mysql::copy(&mysql).await, Edition::Three, connection, text, expected).await,
        );
    }
    assert!(surprises.is_empty(), "{}", surprises.join("\n"));
}

#[tokio::test]
async fn a_json_null_is_its_own_first_element_in_edition_1() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(TYPES).unwrap();
    postgres.sql(&table("jsonb", r#"'{"k": null}'"#)).unwrap();
    let (copied, client) = (copy_table(&postgres).await, postgres.client().await.unwrap());
    let query = "SELECT id, CASE WHEN (a -> 'k') -> 0 IS NULL THEN id END AS v FROM t";
    assert_eq!(surprise(copied, Edition::One, client, query, "same").await, None);
    let (copied, client) = (copy_table(&postgres).await, postgres.client().await.unwrap());
    let test = "CASE a -> 'k' WHEN 'null' THEN false ELSE true END";
    assert_eq!(surprise(copied, Edition::One, client, test, "write `->>`").await, None);
}
