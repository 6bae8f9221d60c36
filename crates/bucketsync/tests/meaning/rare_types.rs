//! Forms over types and values that the random comparison does not draw. Those that still differ are known issues.

use bucketsync_testkit::{MySql, Postgres};

use crate::{items, mysql, postgres};

const POSTGRES_TABLE: &str = r#"CREATE TYPE signoff AS (signer text, day date);
    CREATE TABLE t (id int PRIMARY KEY, code char(8), done int, total int, share numeric, approved signoff,
        tags text[], free bpchar, city text COLLATE "C.utf8", rate real);
    INSERT INTO t VALUES
        (1, 'a-pub', 1, 4, 0, ('bob', '2024-01-01'), '{a}', 'hr', 'Oslo', 0.5),
        (2, 'b-hr', 3, 4, 0, (NULL, NULL), '{{a,b},{secret,c}}', 'hr ', 'İstanbul', 0.1),
        (3, 'c', 3, 0, 0, NULL, '{}', 'ok', 'Gießen', 1)"#;

const MYSQL_TABLE: &str = "SET NAMES utf8mb4;
    CREATE TABLE t (id int PRIMARY KEY, owner varchar(40), price float(7,2), org binary(2), name varchar(9) COLLATE cp1251_bin);
    INSERT INTO t VALUES (1, 'user:ann', 5, x'0001', 'я'), (2, 'user:susann', 0.10, x'abcd', 'ё')";

/// For each condition, whether it gives the source's rows. `None` if it is refused.
async fn agreement_with_postgres(tests: &str) -> Vec<Option<bool>> {
    let server = Postgres::start().unwrap();
    let ((client, copied), mut verdicts) = (postgres::copy(&server, POSTGRES_TABLE).await, Vec::new());
    for query in items(tests).into_iter().map(|it| format!("SELECT id FROM t WHERE {it}")) {
        let source = postgres::ask(&client, &query).await.expect(&query);
        verdicts.push(copied.serve(&query).map(|it| it.ids == source));
    }
    verdicts
}

async fn agreement_with_mysql(tests: &str) -> Vec<Option<bool>> {
    let server = MySql::start().unwrap();
    server.sql(MYSQL_TABLE).unwrap();
    let copied = mysql::copy(&server).await;
    let verdict = |query: String| {
        let source = mysql::ask(&server, &query).expect(&query);
        copied.serve(&query).map(|it| it.ids == source)
    };
    items(tests).into_iter().map(|it| format!("SELECT id FROM t WHERE {it}")).map(verdict).collect()
}

#[tokio::test]
async fn a_char_that_is_cast_to_text_loses_its_padding() {
    let tests =
        "code::text NOT LIKE '%-hr'; code::text != 'b-hr '; code::text = 'b-hr'; code NOT LIKE '%-hr'";
    assert_eq!(agreement_with_postgres(tests).await, [Some(true); 4]);
}

#[tokio::test]
async fn nullif_of_an_integer_and_a_decimal_is_a_decimal() {
    let tests =
        "done / nullif(total, 0.0) < 0.5; done / nullif(total, share) < 0.5; done / nullif(total, 0) < 0.5";
    assert_eq!(agreement_with_postgres(tests).await, [Some(true); 3]);
}

#[tokio::test]
async fn a_composite_is_not_tested_for_null_as_a_whole() {
    let tests = "approved IS NOT NULL; approved IS NULL; CAST(approved AS text) IS NULL";
    assert_eq!(agreement_with_postgres(tests).await, [None, None, Some(true)]);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn trim_takes_only_one_letter_on_mysql() {
    let tests = "trim(leading 'user:' from owner) = 'ann'; trim(leading 'u' from owner) = 'ser:ann';
        CASE WHEN owner LIKE 'user:%' THEN substring(owner, 6) ELSE owner END = 'ann'";
    assert_eq!(agreement_with_mysql(tests).await, [None, Some(true), Some(true)]);
}

macro_rules! known_issues {
    ($($(#[$attribute:meta])* $name:ident: $judge:ident($test:literal);)*) => {$(
        #[tokio::test]
        #[should_panic(expected = "known issue")]
        $(#[$attribute])*
        async fn $name() {
            assert_ne!($judge($test).await, [Some(false)], "known issue");
        }
    )*};
}

known_issues! {
    known_issue_any_misses_an_arrays_second_dimension: agreement_with_postgres("NOT 'secret' = ANY(tags)");
    known_issue_a_bpchar_with_no_length_keeps_its_spaces:
        agreement_with_postgres("NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 1 AND o.free = t.free)");
    known_issue_lower_has_the_special_cases_of_unicode: agreement_with_postgres("lower(city) != 'istanbul'");
    known_issue_any_rounds_its_constants_to_a_real: agreement_with_postgres("rate = ANY(ARRAY[0.1, 0.5])");
    #[ignore = "needs MySQL"]
    known_issue_a_float_is_compared_without_its_scale_on_mysql: agreement_with_mysql("price > 0.10");
    #[ignore = "needs MySQL"]
    known_issue_text_of_no_column_is_compared_by_bytes_on_mysql: agreement_with_mysql("hex(org) != 'abcd'");
    #[ignore = "needs MySQL"]
    known_issue_an_order_of_bytes_follows_unicode_on_mysql: agreement_with_mysql("name > 'а'");
}
