//! A value is the same by copy and by stream, and is what the server says it is.

use anyhow::Result;
use bucketsync_model::Value;
use bucketsync_source_api::{Event, RowScope, ValueOptions};
use bucketsync_testkit::MySql;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{Follower, Texts, texts};

const ROWS: usize = 1500;

type Draw = Box<dyn Fn(&mut StdRng) -> String>;

fn digits(dice: &mut StdRng, most: usize) -> String {
    (0..dice.random_range(1..=most.max(1))).map(|_| *b"0001234567899".choose(dice).unwrap() as char).collect()
}

fn sign(dice: &mut StdRng) -> &'static str {
    ["", "-"][dice.random_range(0..2)]
}

fn double(dice: &mut StdRng) -> String {
    let exponent = if dice.random() { dice.random_range(-36..22) } else { dice.random_range(-330..280) };
    format!("{}{}e{exponent}", sign(dice), digits(dice, 19))
}

fn clock(dice: &mut StdRng, hours: u32) -> String {
    let [hour, minute, second] =
        [hours, 60, 60].map(|limit| dice.random_range(0..limit) * dice.random_range(0..2));
    format!("{hour}:{minute}:{second}.{}", digits(dice, 6))
}

fn date(dice: &mut StdRng, years: std::ops::Range<u32>) -> String {
    format!("{:04}-{}-{}", dice.random_range(years), dice.random_range(0..13), dice.random_range(0..32))
}

fn text(dice: &mut StdRng, most: usize) -> String {
    let pieces = [
        "a", "Z", " ", "é", "€", "日", "😀", "\0", "\n", "\u{8}", "\u{1f}", "\u{7f}", "\"", "\\", "/",
        "\u{2028}",
    ];
    let text: String = (0..dice.random_range(0..=most)).map(|_| *pieces.choose(dice).unwrap()).collect();
    format!("_utf8mb4 X'{}'", hex::encode(text))
}

fn bytes(dice: &mut StdRng, most: usize) -> String {
    let bytes =
        (0..dice.random_range(0..=most)).map(|_| dice.random::<u8>() * dice.random_range(0..2)).collect_vec();
    format!("X'{}'", hex::encode(bytes))
}

fn json(dice: &mut StdRng, depth: u32) -> String {
    let count = dice.random_range(0..5);
    match dice.random_range(0..if depth < 3 { 14 } else { 10 }) {
        0 => ["NULL", "true", "false"][count % 3].into(),
        1 | 2 => format!("CAST('{}{}' AS JSON)", sign(dice), digits(dice, 19).parse::<u64>().unwrap()),
        3 => double(dice),
        4 => format!("{}{}.{}", sign(dice), digits(dice, 20), digits(dice, 12)),
        5 => text(dice, 8),
        6 => format!("CAST('{}' AS TIME(6))", sign(dice).to_owned() + &clock(dice, 838)),
        7 => format!("CAST('2024-02-29 {}' AS {})", clock(dice, 23), ["DATE", "DATETIME(6)"][count % 2]),
        8 => format!("CAST({} AS BINARY)", bytes(dice, 130)),
        9 => format!("REPEAT('x', {})", if dice.random_ratio(1, 20) { 70_000 } else { 200 }),
        10 | 11 => format!("JSON_ARRAY({})", (0..count).map(|_| json(dice, depth + 1)).join(", ")),
        _ => format!(
            "JSON_OBJECT({})",
            (0..count).map(|_| text(dice, 3) + ", " + &json(dice, depth + 1)).join(", ")
        ),
    }
}

/// Outside strict mode, the server makes what it can of each.
fn columns() -> Vec<(String, Draw)> {
    let mut all: Vec<(String, Draw)> = Vec::new();
    let mut add = |ty: &str, draw: Draw| all.push((ty.into(), draw));
    for (ty, width) in [("tinyint", 3), ("smallint", 5), ("mediumint", 7), ("int", 10), ("bigint", 20)] {
        for option in ["", "unsigned", "zerofill"] {
            add(
                &format!("{ty} {option}"),
                Box::new(move |dice| sign(dice).to_owned() + &digits(dice, width)),
            );
        }
    }
    for (whole, scale, option) in
        [(1, 0, ""), (0, 5, ""), (9, 9, ""), (8, 2, "zerofill"), (35, 30, ""), (65, 0, "")]
    {
        let draw =
            move |dice: &mut StdRng| format!("{}{}.{}", sign(dice), digits(dice, whole), digits(dice, scale));
        add(&format!("decimal({}, {scale}) {option}", whole + scale), Box::new(draw));
    }
    ["float", "double", "float(9,3)", "double(20,4)", "double zerofill"]
        .iter()
        .for_each(|ty| add(ty, Box::new(double)));
    for n in 0..=6 {
        add(&format!("time({n})"), Box::new(|dice| format!("'{}{}'", sign(dice), clock(dice, 839))));
        add(
            &format!("datetime({n})"),
            Box::new(|dice| format!("'{} {}'", date(dice, 0..9999), clock(dice, 24))),
        );
        add(
            &format!("timestamp({n})"),
            Box::new(|dice| format!("'{} {}'", date(dice, 1970..2039), clock(dice, 24))),
        );
    }
    add("date", Box::new(|dice| format!("'{}'", date(dice, 0..10_000))));
    add("year", Box::new(|dice| dice.random_range(1890..2160).to_string()));
    for ty in ["char(6)", "char(255)", "varchar(6)", "varchar(300)", "tinytext", "longtext"] {
        for charset in ["utf8mb4", "latin1", "utf16", "utf32"] {
            add(&format!("{ty} CHARACTER SET {charset}"), Box::new(|dice| text(dice, 6)));
        }
    }
    for ty in ["binary(5)", "varbinary(5)", "blob", "mediumblob", "bit(1)", "bit(12)", "bit(64)"] {
        add(ty, Box::new(|dice| bytes(dice, 5)));
    }
    let labels = |count| (0..count).map(|n| format!("'l{n}'")).join(", ");
    add(
        r"enum('it''s', 'a,b', 'é', 'x\\y', '', 'n\nl', ')')",
        Box::new(|dice| dice.random_range(0..8).to_string()),
    );
    add(
        &format!("enum({}) CHARACTER SET utf16", labels(300)),
        Box::new(|dice| dice.random_range(0..301).to_string()),
    );
    add("set('', 'é', 'b') CHARACTER SET latin1", Box::new(|dice| dice.random_range(0..8).to_string()));
    add(&format!("set({})", labels(64)), Box::new(|dice| dice.random::<u64>().to_string()));
    add("json", Box::new(|dice| format!("JSON_EXTRACT(JSON_ARRAY({}), '$[0]')", json(dice, 0))));
    add("json", Box::new(|dice| format!("JSON_ARRAY({})", (0..20).map(|_| double(dice)).join(", "))));
    add("geometry", Box::new(|dice| format!("POINT({}, {})", double(dice), double(dice))));
    all
}

async fn inserted(follower: &mut Follower) -> Result<Vec<Texts>> {
    let row = |event: &Event| if let Event::Insert { new, .. } = event { Some(texts(new)) } else { None };
    Ok(follower.events().await?.iter().filter_map(row).collect())
}

async fn random_values_are_the_same_by_copy_and_by_stream(version: &'static str) -> Result<()> {
    let mysql = MySql::builder().version(version).option("--default-time-zone=+05:30").start()?;
    let (columns, seed) = (columns(), rand::random());
    let definitions = columns.iter().enumerate().map(|(n, (ty, _))| format!("c{n} {ty}")).join(", ");
    mysql.sql(&format!("CREATE TABLE t (id int PRIMARY KEY, {definitions})"))?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    let dice = &mut StdRng::seed_from_u64(seed);
    let rows = (0..ROWS).map(|id| {
        let values =
            columns.iter().map(|(_, draw)| if dice.random_ratio(1, 20) { "NULL".into() } else { draw(dice) });
        format!("INSERT INTO t VALUES ({id}, {});", values.format(", "))
    });
    mysql.sql(&format!("SET sql_mode = 'ALLOW_INVALID_DATES'; BEGIN; {} COMMIT", rows.format("\n")))?;

    let (streamed, copied) = (inserted(&mut follower).await?, follower.copy("t", &RowScope::Whole).await?);
    assert_eq!((streamed.len(), copied.len()), (ROWS, ROWS), "seed {seed}");
    for (streamed, copied) in streamed.iter().zip(&copied) {
        for ((ty, _), (streamed, copied)) in columns.iter().zip(streamed.iter().zip(copied).skip(1)) {
            assert_eq!(streamed, copied, "{ty}, seed {seed}");
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn random_values_are_the_same_by_copy_and_by_stream_on_mysql_8_0() -> Result<()> {
    random_values_are_the_same_by_copy_and_by_stream("8.0").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn random_values_are_the_same_by_copy_and_by_stream_on_mysql_8_4() -> Result<()> {
    random_values_are_the_same_by_copy_and_by_stream("8.4").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn random_values_are_the_same_by_copy_and_by_stream_on_mysql_9() -> Result<()> {
    random_values_are_the_same_by_copy_and_by_stream("9").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn values_are_those_that_powersync_gives_on_mysql() -> Result<()> {
    let text = |text: &'static str| Value::Text(text.into());
    let blob = |bytes: &'static [u8]| Value::Blob(bytes.into());
    let cases = [
        ("mediumint", "-5", Value::Integer(-5)),
        ("bigint unsigned", "18446744073709551615", text("18446744073709551615")),
        ("decimal(10,2)", "1.50", Value::Real(1.5)),
        ("float", "0.1", Value::Real(0.1f32.into())),
        ("year", "0", Value::Real(0.0)),
        ("time(2)", "'-00:00:01.25'", text("-00:00:01.25")),
        ("date", "'2024-00-00'", Value::Null),
        ("datetime(6)", "'2024-12-31 23:59:59.999999'", text("2024-12-31T23:59:59.999Z")),
        ("timestamp", "'2024-02-29 01:02:03+05:30'", text("2024-02-28T19:32:03.000Z")),
        ("binary(4)", "0x01", blob(&[1, 0, 0, 0])),
        ("bit(12)", "b'101000000001'", blob(&[10, 1])),
        ("varchar(9) CHARACTER SET sjis", "'日本'", text("日本")),
        ("text CHARACTER SET latin1", "'€ é'", text("€ é")),
        ("set('a', 'b', 'c')", "'c,a'", text(r#"["a","c"]"#)),
        (
            "json",
            "JSON_OBJECT('bb', 1.50, 'a', DATE '2024-02-29')",
            text(r#"{"a": "2024-02-29", "bb": 1.50}"#),
        ),
        ("geometry", "ST_GeomFromText('MULTIPOINT(3 4.5)')", text(r#"[{"x":3.0,"y":4.5}]"#)),
        ("decimal(20,2)", "1.50", Value::Real(1.5)),
        ("decimal(20,2)", "-123456789012345678.90", Value::Text("-123456789012345678.90".into())),
        ("decimal(20,0)", "9007199254740993", Value::Text("9007199254740993".into())),
    ];
    let mysql = MySql::start()?;
    let definitions = cases.iter().enumerate().map(|(n, case)| format!("c{n} {}", case.0)).join(", ");
    mysql.sql(&format!("CREATE TABLE t ({definitions}, id int PRIMARY KEY)"))?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    mysql.sql(&format!(
        "SET sql_mode = ''; INSERT INTO t VALUES ({}, 1)",
        cases.iter().map(|it| it.1).join(", ")
    ))?;

    let (row, decoder) =
        (inserted(&mut follower).await?.remove(0), follower.table("t").await?.decoder.unwrap());
    for (n, (ty, _, expected)) in cases.iter().enumerate() {
        assert_eq!(decoder.value(n, row[n].as_ref().unwrap(), ValueOptions::default()), *expected, "{ty}");
    }
    let finest =
        ValueOptions { timestamps_iso8601: true, max_subsecond_digits: Some(9), ..ValueOptions::default() };
    assert_eq!(decoder.value(7, row[7].as_ref().unwrap(), finest), text("2024-12-31T23:59:59.999999Z"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn every_kind_of_key_is_read_whole_and_fetched_by_its_text_on_mysql() -> Result<()> {
    let keys = [
        ("bigint unsigned", "18446744073709551615 - n", "k"),
        ("decimal(30,10)", "12345678901234567890 + n / 1000000", "k"),
        ("varchar(20)", "CONCAT(IF(n % 2, 'a', 'É'), n, ' ')", "k"),
        ("char(20) CHARACTER SET latin1", "CONCAT('€', n)", "k"),
        ("varchar(20) CHARACTER SET sjis", "CONCAT('日', n)", "k"),
        ("text", "CONCAT(n, 'x')", "k(10)"),
        ("binary(8)", "UNHEX(LPAD(HEX(n), 4, 0))", "k"),
        ("timestamp(6)", "TIMESTAMP '2024-01-01 00:00:00' + INTERVAL n MICROSECOND", "k"),
        ("time(1)", "SEC_TO_TIME(n / 10 - 100)", "k"),
        ("float", "n / 7", "k"),
        ("bit(20)", "n", "k"),
        ("int", "n", "k DESC"),
        ("enum('z', 'a')", "1 + n % 2", "k, n"),
        ("int", "n % 3", "k, n"),
    ];
    let mysql = MySql::start()?;
    let names = (0..keys.len()).map(|n| format!("t{n}")).collect_vec();
    for (name, (ty, _, key)) in names.iter().zip(keys) {
        mysql.sql(&format!("CREATE TABLE {name} (n int, k {ty}, PRIMARY KEY ({key}))"))?;
    }
    let mut follower = Follower::start(&mysql, &names.iter().map(String::as_str).collect_vec()).await?;
    for (name, (ty, value, _)) in names.iter().zip(keys) {
        mysql.sql(&format!(
            "SET cte_max_recursion_depth = 9999, div_precision_increment = 10; INSERT INTO {name} \
             WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 2500) SELECT n, {value} FROM s"
        ))?;
        let streamed = inserted(&mut follower).await?.into_iter().sorted().collect_vec();
        assert_eq!(streamed.len(), 2500);
        assert!(
            follower.copy(name, &RowScope::Whole).await?.into_iter().sorted().eq(streamed.clone()),
            "{ty}"
        );
        let (table, some) = (follower.table(name).await?, &streamed[1000..1600]);
        let key =
            |row: &Texts| table.identity.key().unwrap().iter().map(|&it| row[it].clone().unwrap()).collect();
        let fetched = follower.copy(name, &RowScope::Keys(some.iter().map(key).collect())).await?;
        assert!(some.iter().all(|row| fetched.contains(row)), "{ty}");
        assert!(fetched.len() == some.len() || ty.contains("sjis"), "{ty}");
    }
    Ok(())
}

/// Ingest compares a table whose revision has changed. Release 0.4.1 stored these, without the word.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn only_tables_whose_decimals_may_have_been_rounded_are_compared_at_an_upgrade_on_mysql() -> Result<()>
{
    let mysql = MySql::start()?;
    mysql.sql("CREATE TABLE a (id int PRIMARY KEY, v decimal(15,2)); CREATE TABLE b (id int PRIMARY KEY, v decimal(16,2))")?;
    let follower = Follower::start(&mysql, &["a", "b"]).await?;
    let revisions = [follower.table("a").await?.revision, follower.table("b").await?.revision];
    assert_eq!(revisions, ["4365b42b6fb303d6", "f1ed9c1f0cdfbc65 exact"]);
    Ok(())
}
