//! A config that 0.5.0 deployed goes on being served with a form that gave it the source's rows, even if a deploy is refused for that form.

use bucketsync_testkit::{MySql, Postgres};
use itertools::Itertools;

use crate::copied::Copied;
use crate::postgres::{TYPES, copy_table};
use crate::service::{Edition, Request, Service};

/// Each line has a query or a condition, the ids that a config in service gives, and those that a new one gives.
fn check(copied: &Copied, forms: &str) {
    let found = forms.lines().map(|line| {
        let text = line.trim().split(" | ").next().unwrap();
        let query = match text.starts_with(['S', '[']) {
            true => text.into(),
            false => format!("SELECT id FROM t WHERE {text}"),
        };
        let claims = [("sub".into(), "ann".into())].into_iter().collect();
        let request = Request { query, edition: Edition::Three, claims };
        let [earlier, new] = [false, true].map(|is_fitted| {
            let mut service = Service::new(copied);
            service.is_fitted = is_fitted;
            service.serve(&request).map_or("refused".into(), |it| it.rows.keys().join(" "))
        });
        format!("{text} | {earlier} | {new}")
    });
    let changed =
        found.zip(forms.lines()).filter(|(found, line)| found != line.trim()).map(|it| it.0).join("\n");
    assert!(changed.is_empty(), "\n{changed}");
}

#[tokio::test]
async fn a_form_that_was_right_is_still_served_on_postgres() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(TYPES).unwrap();
    let table =
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int, price numeric, score float8);
        INSERT INTO t VALUES (1, 3, 1.5, 1), (2, 30, 0, 1)";
    postgres.sql(table).unwrap();
    check(
        &copy_table(&postgres).await,
        r#"["SELECT id FROM t AS a WHERE price > 0.0", "SELECT id FROM t AS b WHERE price > 0::float8"] | 1 | refused
        ["SELECT id, n / 1024::float AS v FROM t AS a", "SELECT id, n / 1024.0 AS v FROM t AS b"] | 1 2 | refused
        ["SELECT id FROM t WHERE n * 0.1::float8 > 0.3", "SELECT id FROM t WHERE n * 0.1 > 0.3"] | refused | refused
        n * 0.1 <= 0.3 OR n * 0.1::float8 <= 0.3 | 1 | refused
        SELECT id, sum(n / 60::float) AS v FROM t GROUP BY id | 1 2 | refused
        SELECT id, sum(score / 60::float) AS v FROM t GROUP BY id | refused | refused
        concat(n, 1.5) = '31.5' | 1 | 1
        concat(n, 1.50) = '31.50' | refused | refused"#,
    );
}

#[tokio::test]
async fn a_sum_with_a_real_constant_keeps_its_value() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(TYPES).unwrap();
    let table = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, who text, n int);
        INSERT INTO t SELECT g, 'ann', g * 7 + 13 FROM generate_series(1, 40) AS g";
    postgres.sql(table).unwrap();
    let copied = copy_table(&postgres).await;
    let mut service = Service::new(&copied);
    service.is_fitted = false;
    let query = "SELECT who AS id, sum(n * 1.1::float8) AS v FROM t GROUP BY who".into();
    let request = Request { query, edition: Edition::Three, claims: Default::default() };
    assert_eq!(service.serve(&request).unwrap().rows["ann"], 6886);
}

#[tokio::test]
async fn known_issue_a_null_of_type_numeric_holds_a_cast_to_text() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(TYPES).unwrap();
    postgres
        .sql(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5)",
        )
        .unwrap();
    check(
        &copy_table(&postgres).await,
        "(CASE WHEN n > 0 THEN n ELSE NULL::numeric END)::text = '5' | refused | refused
        (CASE WHEN n > 0 THEN n ELSE NULL END)::text = '5' | 1 | 1",
    );
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_form_that_was_right_is_still_served_on_mysql() {
    let mysql = MySql::start().unwrap();
    let table = r#"CREATE TABLE t (id int PRIMARY KEY, n int, old varchar(9) CHARACTER SET utf8mb3, bin varchar(9) COLLATE utf8mb4_bin,
            plain varchar(9), doc json);
        INSERT INTO t VALUES (1, 5, 'p_5', 'ann', 'ann', '{"a": "p_5"}'), (2, 6, 'ann', 'ANN', 'ANN', '{"a": "ann "}')"#;
    mysql.sql(table).unwrap();
    check(
        &crate::mysql::copy(&mysql).await,
        "CAST(doc ->> '$.a' AS text) NOT IN (SELECT o.old FROM t AS o WHERE o.id = 1 AND o.old IS NOT NULL) | 2 | refused
        old = 'p_' || n | 1 | 1
        CAST(CAST(n AS real) AS integer) = 5 | 1 | 1
        CAST(old AS text) = auth.user_id() | 2 | refused
        old = CAST(auth.user_id() AS text) | 2 | refused
        plain = CAST(auth.user_id() AS text) | 1 | 1 2
        CAST(old AS text) != 'ANN' | 1 | refused
        CAST(bin AS text) = auth.user_id() | 1 | refused
        CAST(bin AS text) != 'ann' | refused | refused
        id NOT IN (SELECT o.id FROM t AS o WHERE CAST(o.bin AS text) = auth.user_id()) | refused | refused
        CAST(plain AS text) = 'ann' | 1 2 | 1 2
        CAST(plain AS text) = auth.user_id() | 1 | 1 2
        lower(doc ->> '$.a') = auth.user_id() |  | 2",
    );
}
