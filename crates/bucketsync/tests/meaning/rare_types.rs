//! Forms over types and values that the random comparison does not draw.

use bucketsync_testkit::{MySql, Postgres};

use crate::{items, mysql, postgres};

const POSTGRES_TABLE: &str = r#"CREATE TYPE signoff AS (signer text, day date);
    CREATE TABLE t (id int PRIMARY KEY, code char(8), done int, total int, share numeric, approved signoff,
        tags text[], free bpchar, city text COLLATE "C.utf8", rate real, photo bytea);
    INSERT INTO t VALUES
        (1, 'a-pub', 1, 4, 0, ('bob', '2024-01-01'), '{a}', 'hr', 'ΟΔΟΣ', 0.5, 'hi'),
        (2, 'b-hr', 3, 4, 0, (NULL, NULL), '{{a,b},{secret,c}}', 'hr ', 'İstanbul', 0.1, ''),
        (3, 'c', 3, 0, 0, NULL, '{}', 'ok', 'Gießen', 1, NULL)"#;

const MYSQL_TABLE: &str = "SET NAMES utf8mb4;
    CREATE TABLE t (id int PRIMARY KEY, owner varchar(40), price float(7,2), org binary(2), name varchar(9) COLLATE cp1251_bin,
        code int(4) zerofill, rate double(7,2));
    INSERT INTO t VALUES (1, 'user:ann', 5, x'0001', 'я', 7, 0.1), (2, 'user:susann', 0.10, x'abcd', 'ё', 1234, 2)";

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

#[tokio::test]
async fn an_array_is_searched_in_all_its_dimensions() {
    let tests = "NOT 'secret' = ANY(tags); 'c' = ANY(tags); NOT EXISTS (SELECT 1 FROM t AS o WHERE rtrim(t.code) = ANY(o.tags));
        id IN (SELECT o.id FROM t AS o WHERE 'b' = ANY(o.tags))";
    assert_eq!(agreement_with_postgres(tests).await, [Some(true); 4]);
}

#[tokio::test]
async fn a_bpchar_with_no_length_is_matched_without_its_spaces() {
    let tests = "NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 1 AND o.free = t.free); free != 'hr';
        NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 1 AND rtrim(o.free) = rtrim(t.free))";
    assert_eq!(agreement_with_postgres(tests).await, [None, Some(true), Some(true)]);
}

#[tokio::test]
async fn a_case_changes_by_unicodes_special_rules_only_under_icu() {
    let tests = "lower(city) != 'istanbul'; upper(city) = 'GIESSEN'; upper(city) = 'GIEßEN'; lower(city) = 'οδος'; city NOT ILIKE 'ist%';
        lower(city) IN (SELECT lower(o.city) FROM t AS o); city ILIKE 'İst%'; upper(city) = upper('gießen'); city ILIKE 'gX_%' ESCAPE 'X'";
    assert_eq!(agreement_with_postgres(tests).await, [[Some(true); 6].as_slice(), &[None; 3]].concat());

    let server = Postgres::start().unwrap();
    let (client, copied) = postgres::copy(&server, &POSTGRES_TABLE.replace("C.utf8", "und-x-icu")).await;
    let query = "SELECT id FROM t WHERE upper(city) = 'GIESSEN' OR lower(city) = 'οδος'";
    assert_eq!(copied.serve(query).map(|it| it.ids), postgres::ask(&client, query).await);
}

#[tokio::test]
async fn a_form_whose_meaning_only_its_spelling_or_the_session_decides_is_refused() {
    let tests = "rate = ANY(ARRAY[0.1, 0.5]); rate IN (0.1, 0.5); rate = ANY(ARRAY[1, 0.5]); CAST(photo AS text) != 'hi'";
    assert_eq!(agreement_with_postgres(tests).await, [None, Some(true), Some(true), None]);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn what_a_declaration_adds_to_a_type_is_heeded_or_refused_on_mysql() {
    let refused = "price > 0.10; price + 1 > 1.1; name > 'а'; code LIKE '000%'; char_length(code) = 4";
    assert_eq!(agreement_with_mysql(refused).await, [None; 5]);
    let served = "price > 0; price = 5; price >= 4.5; CAST(price AS real) > 0.10; rate > 0.1; rate != 0.10; code = 7; name = 'я'";
    assert_eq!(agreement_with_mysql(served).await, [Some(true); 8]);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn text_of_no_column_is_compared_only_where_no_collation_matters_on_mysql() {
    let choice = "CASE WHEN id = 1 THEN 'Open' ELSE 'Closed' END";
    let refused = format!(
        "hex(org) != 'abcd'; hex(org) = 'abcd'; hex(org) NOT LIKE 'a%'; {choice} != 'open'; {choice} < 'd'; {choice} NOT LIKE 'o%'"
    );
    assert_eq!(agreement_with_mysql(&refused).await, [None; 6]);
    let served = format!(
        "hex(org) != 'ABCD'; lower(hex(org)) != 'abcd'; hex(org) > 'A'; {choice} != 'Open'; {choice} < 'D'"
    );
    assert_eq!(agreement_with_mysql(&served).await, [Some(true); 5]);
}

#[tokio::test]
async fn a_half_second_is_rounded_up_and_odd_constants_are_refused() {
    let server = Postgres::start().unwrap();
    let table = r#"CREATE TABLE t (id int PRIMARY KEY, at timestamptz, kind "char"); INSERT INTO t VALUES (8, '1970-01-01 00:00:02.5Z', '7')"#;
    let (client, copied) = postgres::copy(&server, table).await;
    for test in items(
        "extract(epoch FROM at)::bigint = 3; round(extract(epoch FROM at)) = 3; id >> 3 = 1; kind::text::integer = 7",
    ) {
        let query = format!("SELECT id FROM t WHERE {test}");
        assert_eq!(copied.serve(&query).map(|it| it.ids), postgres::ask(&client, &query).await, "{test}");
    }
    for test in items(
        "id >> 33 = 0; id >> -1 = 16; kind::integer = 7; at < '1970-01-01 00:00:60'; at < '1970-01-01 00:00:02.5000006'",
    ) {
        assert!(copied.serve(&format!("SELECT id FROM t WHERE {test}")).is_none(), "{test}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_choice_of_a_bit_and_a_path_with_a_space_are_refused_on_mysql() {
    let server = MySql::start().unwrap();
    server.sql("CREATE TABLE t (id int PRIMARY KEY, flags bit(4), doc json)").unwrap();
    let copied = mysql::copy(&server).await;
    let values =
        ["ifnull(flags, 0)", "doc ->> '$. b'", "ifnull(CAST(flags AS integer), 0)", r#"doc ->> '$." b"'"#];
    assert_eq!(
        values.map(|it| copied.serve(&format!("SELECT id, {it} AS v FROM t")).is_some()),
        [false, false, true, true]
    );
}

#[tokio::test]
async fn a_group_whose_text_is_the_id_of_null_has_another_and_an_hstore_is_no_json() {
    let server = Postgres::start().unwrap();
    let table = "CREATE EXTENSION hstore; CREATE TABLE t (id bigint PRIMARY KEY, kind text, tags hstore);
        INSERT INTO t (id, kind) VALUES (1, NULL), (2, '[null]'), (3, '[[null]]'), (4, 'null')";
    let (_, copied) = postgres::copy(&server, table).await;
    let ids = copied.serve("SELECT kind AS id, count(*) AS v FROM t GROUP BY kind").unwrap().ids;
    assert_eq!(Vec::from_iter(ids), ["[[[null]]]", "[[null]]", "[null]", "null"]);
    let tests = ["tags ->> 'k' = 'a'", "id / 1024::float8 > 1"];
    assert_eq!(
        tests.map(|it| copied.serve(&format!("SELECT id FROM t WHERE {it}")).is_some()),
        [false, true]
    );
}
