use bucketsync_mysql::ConnectOptions;
use bucketsync_testkit::MySql;
use itertools::Itertools;

use crate::copied::{Copied, Ids, Served};
use crate::items;

/// They must be served, and just as in MySQL.
const EVERYDAY: &str =
    "NOT flag; flag; flag = 0; CAST(flag AS integer) = 0; plain != 'ab'; text_old NOT IN ('a', 'ab');
    plain NOT LIKE 'a%'; at IS NULL; day < '2024-03-03'; price + rate <= 0.3; json_extract(stats, '$.n') NOT IN (1, 30);
    coalesce(at, '2099-01-01') > exact; coalesce(at, '2024-03-04') = exact; NOT (coalesce(stamp, '2024-03-02') < at);
    coalesce(stamp, '2024-03-02') < stamp; (n | 2) < 9; (n >> 1) < 4; (n << 1) < 4; (n & big) < 1;
    CAST((price + text_cs) AS integer); (serial | 1) = serial; ((serial >> 1) & 1) = 1;
    (serial + 1) != coalesce(serial, dual_); CAST(coalesce(rate, dual_) AS integer) = 2;
    CASE WHEN id > 20 THEN single ELSE big END / 8 <= 0.2;
    wide IN (SELECT wide FROM t AS o WHERE o.id < 2); serial IN (SELECT serial FROM t AS o WHERE o.id < 2);
    wide IN (SELECT serial FROM t AS o WHERE o.id < 2)";

/// Queries are written as for Postgres.
const SPELLINGS: [(&str, &str); 4] = [
    ("AS integer", "AS signed"),
    ("AS text", "AS char"),
    ("json_extract(", "json_value("),
    (" IS NOT DISTINCT FROM ", " <=> "),
];

pub async fn copy(mysql: &MySql) -> Copied {
    Copied::from(bucketsync_mysql::MySql::new(ConnectOptions::from_uri(&mysql.sync_url()).unwrap().0)).await
}

pub fn ask(mysql: &MySql, query: &str) -> Option<Ids> {
    let query = SPELLINGS.iter().fold(query.to_owned(), |query, (ours, theirs)| query.replace(ours, theirs));
    let rows = mysql.sql(&format!("SET NAMES utf8mb4, sql_mode = 'PIPES_AS_CONCAT'; {query}")).ok()?;
    let shown = rows.lines().filter(|row| !row.ends_with("hidden"));
    Some(shown.filter_map(|row| Some(row.split(['\t', '|']).next()?.to_owned())).collect())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn forms_that_mix_types_are_served_as_in_the_source_or_refused_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql(&format!("SET NAMES utf8mb4, sql_mode = ''; {}", crate::random::mysql::table())).unwrap();
    let copied = copy(&mysql).await;

    let ids = ["serial", "CAST(serial AS text)", "wide"]
        .map(|it| format!("SELECT {it} AS id FROM t WHERE {it} IS NOT NULL"));
    for query in items(EVERYDAY).into_iter().map(|it| format!("SELECT id FROM t WHERE {it}")).chain(ids) {
        assert_eq!(copied.serve(&query).expect(&query).ids, ask(&mysql, &query).expect(&query), "{query}");
    }
    for test in items(
        "built > 5; stamp < text_bin; coalesce(doc, false) = meta; position('b' IN (text_cs || text_old)) = 1;
         lower(text_bin) != due; coalesce(doc, tags) = meta; coalesce(stamp, '2024-03-02') > '2024-03-02'; rtrim(coalesce(text_old, tiny)) > 'b';
         NOT (nullif(at, exact) > '2024-11-30'); starts IN ('-01:00:00', meta);
         (text_bin || flag) != 'a1'; (coalesce(wide, text_latin) % 2) = 0; coalesce(text_cs, false) < '';
         starts IN ('100:00:00', stamp); char_length(coalesce(level, price)) > 2;
         wide BETWEEN (0 - dual_) AND serial; n / '2' < 1; (n - '1') % 0.7 = 0; coalesce(serial, '1') + 1 > wide;
         CAST(coalesce(price, '1') AS integer) = 1; coalesce(text_cs, 0) != 'a'",
    ) {
        assert!(copied.serve(&format!("SELECT id FROM t WHERE {test}")).is_none(), "{test}");
    }
    let with_tags = copied.serve("SELECT id FROM t WHERE json_array_length(tags) > 0").unwrap();
    assert_eq!(Some(with_tags.ids), ask(&mysql, "SELECT id FROM t WHERE tags != ''"));
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn each_collation_hides_what_it_hides_in_the_source_on_mysql() {
    let words = items("ann; Ann; ánn; muller; müller; myller; mueller; straße; strase; strasse; søn; son");
    let collations = items(
        "utf8mb4_0900_ai_ci; utf8mb4_0900_as_ci; utf8mb4_bin; utf8mb4_general_ci; utf8mb3_general_ci; utf8mb4_unicode_ci;
         utf8mb4_unicode_520_ci; latin1_swedish_ci; latin1_german2_ci; utf8mb4_sv_0900_ai_ci",
    );
    let columns = collations.iter().map(|it| format!("c_{it} varchar(9) COLLATE {it}")).join(", ");
    let rows = words
        .iter()
        .chain(&["ann "])
        .enumerate()
        .map(|(id, it)| format!("({id}{})", format!(", '{it}'").repeat(collations.len())))
        .join(", ");
    let mysql = MySql::start().unwrap();
    mysql
        .sql(&format!(
            "SET NAMES utf8mb4; CREATE TABLE t (id int PRIMARY KEY, {columns}); INSERT INTO t VALUES {rows}"
        ))
        .unwrap();
    let copied = copy(&mysql).await;

    for ((nth, collation), (id, word)) in
        collations.iter().enumerate().cartesian_product(words.iter().enumerate())
    {
        let column = format!("c_{collation}");
        let of_one_row = [
            format!("SELECT id FROM t WHERE {column} != '{word}'"),
            format!("SELECT id FROM t WHERE {column} NOT LIKE 'mu%'"),
            format!("SELECT id, CASE WHEN {column} = '{word}' THEN 'shown' ELSE 'hidden' END AS v FROM t"),
        ];
        for query in of_one_row {
            assert_eq!(copied.serve(&query).expect(&query).ids, ask(&mysql, &query).unwrap(), "{query}");
        }
        let denials = [
            format!("NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = {id} AND o.{column} = t.{column})"),
            format!(
                "NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = {id} AND lower(o.{column}) = lower(t.{column}))"
            ),
            format!("NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = {id} AND o.{column} = auth.user_id())"),
            format!(
                "{column} NOT IN (SELECT {column} FROM t AS o WHERE o.id = {id} AND o.{column} = auth.user_id())"
            ),
        ];
        for query in denials.map(|it| format!("SELECT id FROM t WHERE {it}")) {
            let (served, source) =
                (copied.serve(&query), ask(&mysql, &query.replace("auth.user_id()", "'ann'")));
            assert_eq!((served.is_some(), source.is_some()), (nth < 7, true), "{query}");
            // Only the leader has the weights of these, so a denial holds for any accent.
            let may_miss = nth >= 3 && id >= 3;
            if let (Some(Served { ids }), Some(source)) = (served, source) {
                assert!(
                    ids == source || may_miss && ids.is_subset(&source),
                    "{query}: {ids:?}, not {source:?}"
                );
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn codes_that_are_one_character_in_unicode_stay_apart_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql(
            "CREATE TABLE t (id varchar(9) CHARACTER SET cp932 PRIMARY KEY, n int);
        INSERT INTO t VALUES (_cp932 X'61FBFC', 1), (_cp932 X'61EEE0', 2)",
        )
        .unwrap();
    let copied = copy(&mysql).await;
    let ids = copied.serve("SELECT id FROM t").unwrap().ids;
    assert!(ids.len() == 2 && ids.contains("a髙"), "{ids:?}");
    for n in [1, 2] {
        let query = format!("SELECT n AS id FROM t WHERE t.id IN (SELECT o.id FROM t AS o WHERE o.n = {n})");
        // No node can follow this collation, so only a config that matches by bytes may join by it.
        assert_eq!(Some(copied.serve_as(&query, false).unwrap().ids), ask(&mysql, &query));
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn codes_that_are_no_character_stay_apart_on_mysql() {
    let mysql = MySql::start().unwrap();
    for (charset, a, b) in [
        ("ucs2", "D8000061", "D8010061"),
        ("euckr", "C9A161", "C9A261"),
        ("hebrew", "C061", "C161"),
        ("cp932", "858061", "858161"),
    ] {
        let table = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (k varchar(9) COLLATE {charset}_bin PRIMARY KEY, n int);
             INSERT INTO t VALUES (X'{a}', 1), (X'{b}', 2)"
        );
        mysql.sql(&table).unwrap();
        let copied = copy(&mysql).await;
        assert_eq!(copied.serve("SELECT k AS id FROM t").unwrap().ids.len(), 2, "{charset}");
        let query = "SELECT n AS id FROM t WHERE k IN (SELECT o.k FROM t AS o WHERE o.n = 1)";
        assert_eq!(Some(copied.serve(query).unwrap().ids), ask(&mysql, query), "{charset}");
        let as_synced = "SELECT n AS id, replace(k, '\u{fffd}a', 'hidden') AS v FROM t";
        assert!(copied.serve(as_synced).unwrap().ids.is_empty(), "{charset}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_wide_integer_is_rounded_beside_a_float_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql("CREATE TABLE t (id bigint PRIMARY KEY, a float, b bigint, c double); INSERT INTO t VALUES (1 << 60 | 1, 0, 1 << 60, 1 << 60)").unwrap();
    assert_served_or_refused(
        &mysql,
        "NOT (id >= a AND id <= b); id != c; id > c; id = c; c NOT IN (id, 7); id NOT IN (c, 1); id NOT IN (a, b);
         nullif(id, c) IS NULL; nullif(id, a) != b; id NOT BETWEEN a AND c; id BETWEEN a AND 100; a BETWEEN 0 AND id",
        "id NOT BETWEEN a AND b; id BETWEEN a AND 1152921504606846976",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn an_arrow_or_a_wildcard_in_json_opens_no_filter_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql(
            r#"CREATE TABLE t (id int PRIMARY KEY, who text, doc json);
            INSERT INTO t VALUES (1, 'ann', '{"who": "ann", "*": 1}'), (2, 'ann', '{"who": "bo"}')"#,
        )
        .unwrap();
    assert_served_or_refused(
        &mysql,
        r#"doc->>'$.who' != 'ann'; doc->'$.who' IS NOT NULL; ifnull(doc->'$."*"', '') != ''; doc->>'$."*"' IS NULL"#,
        "doc->'$.who' != 'ann'; doc->'$.who' NOT IN ('ann', 'cy'); doc->'$.who' != who; doc->>'$.*' IS NULL;
         coalesce(doc->'$.who', 'cy') != 'ann'; CASE WHEN doc->'$.who' = 'ann' THEN 0 ELSE 1 END;
         NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND o.doc->'$.who' = auth.user_id())",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_json_member_is_its_text_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql(
            r#"CREATE TABLE t (id int PRIMARY KEY, site varchar(9) COLLATE utf8mb4_0900_bin, hash binary(1), at datetime, doc json);
            INSERT INTO t (id, site, doc) VALUES (1, '7', '{"k": 7}'), (2, 'true', '{"k": true}'), (3, '8', '{"k": null}'), (4, 'a', '{"k": "b"}')"#,
        )
        .unwrap();
    assert_served_or_refused(
        &mysql,
        "JSON_EXTRACT(doc, '$.k') = 'b'; doc->>'$.k' != site; doc->>'$.k' = site; doc->>'$.k' IS NULL; doc->>'$.k[0]' != '7'; doc->>'$.k' NOT IN ('true', 'null');
         site NOT IN (SELECT o.doc->>'$.k' FROM t AS o); CAST(doc->>'$.k' AS text) NOT IN (SELECT o.site FROM t AS o)",
        "doc->>'$.k' NOT IN (SELECT o.site FROM t AS o); hash NOT IN (SELECT o.doc->>'$.k' FROM t AS o);
         NOT EXISTS (SELECT 1 FROM t AS o WHERE o.at = t.doc->>'$.k'); doc->>'$.k'; json_extract(doc, '$.k') LIKE 'b%';
         json_extract(doc, '$.k') != 'null'; lower(json_extract(doc, '$.k')) = 'b'; substring(site, 0, 2) = ''; CAST(id AS text) <= '_b';
         CAST(at AS date) != '2024-03-04 12:00:00'; CAST(at AS date) = '2024-03-04 12:00:00'",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn selected_values_follow_bits_collations_and_zero_dates_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql(
            "SET sql_mode = ''; CREATE TABLE t (id int PRIMARY KEY, pay int, private bit(1), level varchar(9), day date, at datetime);
            INSERT INTO t VALUES (1, 999, 1, 'Secret', '0000-00-00', 0), (2, 5, 0, 'open', '0000-00-00', 0), (3, 7, 0, '', '2024-03-06', 0)",
        )
        .unwrap();
    let copied = copy(&mysql).await;
    for value in items(
        "pay * (1 - private); pay * (NOT private); pay * (ifnull(private, 0) = 0); CAST(private AS integer); pay * (level != 'secret');
         pay * (level NOT LIKE 's%'); ifnull(nullif(level, 'secret'), '-'); id || '.' || day",
    ) {
        let query = format!("SELECT id || ':' || ({value}) AS id FROM t");
        assert_eq!(copied.serve(&query).expect(&query).ids, ask(&mysql, &query).expect(&query), "{query}");
    }
    assert_eq!(copied.serve("SELECT id || at AS id FROM t").unwrap().ids.len(), 3);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_quotient_of_exact_numbers_is_refused_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql("CREATE TABLE t (id bigint PRIMARY KEY, price decimal(10,2)); INSERT INTO t VALUES (1 << 60, 1)")
        .unwrap();
    assert_served_or_refused(&mysql, "CAST(price AS real) / id != 0", "price / id != 0; id * 1.0 / 3 > 1")
        .await;
}

async fn assert_served_or_refused(mysql: &MySql, served: &str, refused: &str) {
    let copied = copy(mysql).await;
    for query in items(served).into_iter().map(|it| format!("SELECT id FROM t WHERE {it}")) {
        assert_eq!(copied.serve(&query).expect(&query).ids, ask(mysql, &query).expect(&query), "{query}");
    }
    for test in items(refused) {
        assert!(copied.serve(&format!("SELECT id FROM t WHERE {test}")).is_none(), "{test}");
    }
}
