//! No spelling that a source takes for another gets past a `!=` or a denial.

use bucketsync_testkit::{MongoDb, MySql};
use itertools::Itertools;
use mongodb::bson::{Document, doc};

use crate::copied::{Copied, Ids};
use crate::items;

/// Some collation takes two of a line for equal.
const SPELLINGS: &str = "ann Ann ánn Ánn an\u{ad}n an\u{200b}n ａnn
    josé jose\u{301} JOSÉ jose
    й и\u{306} и Ѝ и\u{200b}\u{306}
    å aa a\u{30a} Å AA a
    あ ア ｱ ぁ
    ccs cscs ddzs dzsdzs
    ŀl l·l ll
    ậ a\u{323}\u{302} a\u{302}\u{323} â\u{323} â
    กำ ก\u{e4d}า
    한 \u{1112}\u{1161}\u{11ab}";

fn pairs() -> impl Iterator<Item = (&'static str, &'static str)> {
    SPELLINGS.lines().map(str::split_whitespace).flat_map(|it| it.clone().cartesian_product(it))
}

fn denial(tie: &str) -> String {
    format!("NOT EXISTS (SELECT 1 FROM t AS o WHERE o.n = t.n AND {tie})")
}

/// Each test must give the rows whose `a` and `b` are `unequal` in the source. A denial may hold in doubt, though not of ASCII.
fn differences(copied: &Copied, tests: &[String], pairs: &[(&str, &str)], unequal: &Ids) -> Vec<String> {
    let of_test = |test: &String| {
        let served = copied.serve(&format!("SELECT n AS id FROM t WHERE {test}")).expect(test).ids;
        let pair = |id: &String| pairs[id.parse::<usize>().unwrap()];
        let extra = served.difference(unequal).map(pair).collect_vec();
        let is_certain = |(a, b): &(&str, &str)| !test.contains("EXISTS") || a.is_ascii() && b.is_ascii();
        let missing = unequal.difference(&served).map(pair).filter(is_certain).collect_vec();
        (extra.len() + missing.len() > 0).then(|| format!("{test}: extra {extra:?}, missing {missing:?}"))
    };
    tests.iter().filter_map(of_test).collect()
}

async fn differences_on_mysql(
    mysql: &MySql,
    collation: &str,
    tests: &[String],
    pairs: &[(&str, &str)],
) -> Vec<String> {
    let text = format!("varchar(20) COLLATE {collation}");
    mysql
        .sql(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (n int PRIMARY KEY, a {text}, b {text})"))
        .unwrap();
    let literal = |text: &str| format!("_utf8mb4 X'{:02x}'", text.bytes().format(""));
    let rows = pairs.iter().enumerate().map(|(n, (a, b))| format!("({n}, {}, {})", literal(a), literal(b)));
    for rows in rows.collect_vec().chunks(1500) {
        mysql.sql(&format!("INSERT INTO t VALUES {}", rows.join(", "))).unwrap();
    }
    let unequal = crate::mysql::ask(mysql, "SELECT n FROM t WHERE a != b").unwrap();
    let found = differences(&crate::mysql::copy(mysql).await, tests, pairs, &unequal);
    found.iter().map(|it| format!("{collation}: {it}")).collect()
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn letters_that_are_spelt_in_several_ways_are_equal_on_mysql() {
    let (mysql, pairs, mut found) = (MySql::start().unwrap(), pairs().collect_vec(), Vec::new());
    let tests = ["a != b".into(), "nullif(a, b) IS NOT NULL".into(), denial("o.a = t.b")];
    let may_deny = "0900_ai_ci; 0900_as_ci; 0900_as_cs; general_ci; unicode_ci; da_0900_as_cs; ja_0900_as_cs; ja_0900_as_cs_ks";
    for (collations, tests) in
        [(may_deny, &tests[..]), ("da_0900_ai_ci; danish_ci; hu_0900_ai_ci; vi_0900_ai_ci", &tests[..2])]
    {
        for collation in items(collations) {
            found.extend(differences_on_mysql(&mysql, &format!("utf8mb4_{collation}"), tests, &pairs).await);
        }
    }
    assert!(found.is_empty(), "{}", found.join("\n"));
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_character_escapes_a_denial_of_one_with_its_weight_on_mysql() {
    let (mysql, mut found) = (MySql::start().unwrap(), Vec::new());
    for rules in items("0900_ai_ci; 0900_as_ci; 0900_as_cs; general_ci; unicode_ci; unicode_520_ci") {
        let collation = format!("utf8mb4_{rules}");
        let query = format!(
            "SET cte_max_recursion_depth = 200000;
             WITH RECURSIVE codes AS (SELECT 1 AS n UNION ALL SELECT IF(n = 55295, 57344, n + 1) FROM codes WHERE n < 131071)
             SELECT CONCAT(n, ' ', first) FROM (SELECT n, min(n) OVER (
                 PARTITION BY HEX(WEIGHT_STRING(CONVERT(CHAR(n USING utf32) USING utf8mb4) COLLATE {collation}))) AS first FROM codes) it
             WHERE n != first"
        );
        let word = |code: &str| format!("x{}x", char::from_u32(code.parse().unwrap()).unwrap());
        let words = mysql.sql(&query).unwrap().split_whitespace().map(word).collect_vec();
        let pairs = words.iter().map(String::as_str).tuples().collect_vec();
        assert!(pairs.len() > 1000, "{collation}");
        found.extend(
            differences_on_mysql(&mysql, &collation, &["a != b".into(), denial("o.a = t.b")], &pairs).await,
        );
    }
    assert!(found.is_empty(), "{}", found.join("\n"));
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn labels_follow_their_collation_on_mysql() {
    let mysql = MySql::start().unwrap();
    let table = "SET NAMES utf8mb4;
        CREATE TABLE t (n int PRIMARY KEY, one enum('Ánn', 'z'), many set('Ánn', 'z'), exact enum('Ann', 'z') COLLATE utf8mb4_bin);
        INSERT INTO t VALUES (1, 'Ánn', 'Ánn,z', 'Ann'), (2, 'z', 'z', 'z')";
    mysql.sql(table).unwrap();
    let copied = crate::mysql::copy(&mysql).await;
    let served = |test: &str| copied.serve(&format!("SELECT n AS id FROM t WHERE {test}")).map(|it| it.ids);
    for (ours, theirs) in [
        (&*denial("o.one = auth.user_id()"), "one != 'ann'"),
        (&denial("o.exact = auth.user_id()"), "exact != 'ann'"),
        (&denial("auth.user_id() IN o.many"), "NOT find_in_set('ann', concat(many))"),
        ("'ann' NOT IN many", "NOT find_in_set('ann', concat(many))"),
        ("NOT (many && '[\"ann\"]')", "NOT find_in_set('ann', concat(many))"),
    ] {
        let source = crate::mysql::ask(&mysql, &format!("SELECT n FROM t WHERE {theirs}")).unwrap();
        assert_eq!(served(ours), Some(source), "{ours}");
    }
    assert_eq!(served("n IN (SELECT o.n FROM t AS o WHERE o.one != auth.user_id())"), None);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn letters_that_are_spelt_in_several_ways_are_equal_on_mongodb() {
    let (server, pairs, mut found) = (MongoDb::start().await.unwrap(), pairs().collect_vec(), Vec::new());
    let app = server.database().await.unwrap();
    let in_row =
        ["a != b", "b NOT IN list", "NOT (list && others)", "nullif(a, b) IS NOT NULL"].map(String::from);
    let ties = ["o.a = t.b", "t.b IN o.list", "t.b IN (SELECT value ->> 'who' FROM json_each(o.nested))"]
        .map(denial);
    let tests = [&in_row[..], &ties].concat();
    for (locale, strength) in [("en", 1), ("en", 2), ("en", 3), ("en", 5), ("es", 1), ("da", 3), ("ja", 3)] {
        let collection = app.collection::<Document>("t");
        collection.drop().await.unwrap();
        let collation = doc! {"locale": locale, "strength": strength, "normalization": true};
        app.run_command(doc! {"create": "t", "collation": &collation}).await.unwrap();
        let document = |(&(a, b), n)| doc! {"_id": n, "n": n, "a": a, "b": b, "list": [a], "others": [b], "nested": [{"who": a}]};
        collection.insert_many(pairs.iter().zip(0..).map(document)).await.unwrap();
        let copied = crate::mongodb::copy(&server).await;
        for (operator, tests) in [("$ne", &tests[..]), ("$lt", &["a < b".into()])] {
            let source =
                crate::mongodb::ask(&collection, doc! {"$expr": {operator: ["$a", "$b"]}}).await.unwrap();
            found.extend(
                differences(&copied, tests, &pairs, &source).iter().map(|it| format!("{collation}: {it}")),
            );
        }
        for (test, is_served) in [
            (
                "n IN (SELECT o.n FROM t AS o WHERE o.a = auth.user_id() AND o.n > auth.parameter('level'))",
                true,
            ),
            ("n IN (SELECT o.n FROM t AS o WHERE o.a != auth.user_id())", false),
            (
                "NOT EXISTS (SELECT 1 FROM json_each(auth.parameter('blocked')) AS it WHERE it.value = t.a)",
                false,
            ),
        ] {
            assert_eq!(
                copied.serve(&format!("SELECT n AS id FROM t WHERE {test}")).is_some(),
                is_served,
                "{test}"
            );
        }
    }
    assert!(found.is_empty(), "{}", found.join("\n"));
}
