//! Draws queries for the first rows and the totals of each group, over every type of column. Each gives what the source does, or is refused.
//!
//! `MEANING_GROUPS_SEED` repeats a run.

use std::collections::BTreeSet;

use bucketsync_testkit::{MongoDb, MySql, Postgres};
use futures::TryStreamExt;
use itertools::Itertools;
use mongodb::bson::{Bson, DateTime, Document, bson, doc, oid::ObjectId};
use rand::prelude::*;
use serde_json::Value as Json;

use crate::copied::{Copied, Ids};
use crate::items;
use crate::service::{Edition, Request, Served, Service};

const DRAWS: usize = 250;

fn dice() -> StdRng {
    let seed = std::env::var("MEANING_GROUPS_SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
    println!("MEANING_GROUPS_SEED={seed}");
    StdRng::seed_from_u64(seed)
}

fn serve(copied: &Copied, query: &str) -> Option<Served> {
    let request = Request { query: query.into(), edition: Edition::Three, claims: Default::default() };
    let served = Service::new(copied).serve(&request).ok()?;
    assert_eq!(served.failed, Ids::new(), "{query}");
    Some(served)
}

/// With no needless zero, as text. It is in decimal, or else NaN or null.
fn digits(number: &str) -> String {
    let number = number.trim_matches('"');
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }.into()
}

/// `ask` gives each row's columns, with `|` between them. `everyday` are the values that must not be refused in an order.
fn compare(copied: &Copied, computed: &str, everyday: &str, ask: impl Fn(&str) -> Option<Vec<String>>) {
    let (mut dice, mut served_orders) = (dice(), BTreeSet::new());
    let values = copied.table.columns.iter().map(|it| &*it.name).chain(items(computed)).collect_vec();
    let has_nulls_clause = ask("SELECT id FROM t ORDER BY id NULLS LAST").is_some();
    for draw in 0..DRAWS {
        let directions = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let mut direction = || *directions[..if has_nulls_clause { 4 } else { 2 }].choose(&mut dice).unwrap();
        let (value, first, second) = (values[draw % values.len()], direction(), direction());
        let (other, limit) = (*values.choose(&mut dice).unwrap(), dice.random_range(1..9));
        for (by, order) in [
            ("id % 2", format!("{value}{first}")),
            (value, "id % 3".into()),
            ("id % 2", format!("{value}{first}, {other}{second}")),
        ] {
            let place = |order: &str| format!("row_number() OVER (PARTITION BY {by} ORDER BY {order})");
            let query = format!("SELECT id FROM t QUALIFY {} <= {limit}", place(&order));
            let asked = format!(
                "SELECT id FROM (SELECT id, {} AS place FROM t) q WHERE place <= {limit}",
                place(&format!("{order}, id"))
            );
            let Some((served, wanted)) = serve(copied, &query).and_then(|it| Some((it, ask(&asked)?))) else {
                continue;
            };
            assert_eq!(Ids::from_iter(served.rows.into_keys()), Ids::from_iter(wanted), "{query}");
            served_orders.extend((by != value).then_some(value));
        }
    }
    assert_eq!(items(everyday).into_iter().filter(|it| !served_orders.contains(it)).collect_vec(), [""; 0]);

    let mut sums = 0;
    for (value, aggregate) in values.iter().cartesian_product(["count", "sum", "min", "max"]) {
        let query = format!("SELECT id % 7 AS id, {aggregate}({value}) AS v FROM t GROUP BY id % 7");
        let Some((served, wanted)) =
            serve(copied, &query).and_then(|it| Some((it, ask(&query.replace("BY id", "BY t.id"))?)))
        else {
            continue;
        };
        assert_eq!(served.rows.len(), wanted.len(), "{query}");
        if let "count" | "sum" = aggregate {
            let served = served.rows.iter().map(|(id, total)| format!("{id}|{}", digits(&total.to_string())));
            let wanted = wanted.iter().map(|row| row.split_once('|').unwrap());
            let wanted = wanted.map(|(id, total)| {
                format!("{id}|{}", if ["", "NULL"].contains(&total) { "null".into() } else { digits(total) })
            });
            assert_eq!(served.collect_vec(), wanted.sorted().collect_vec(), "{query}");
            sums += usize::from(aggregate == "sum");
        } else if copied.table.columns.iter().any(|it| it.name == *value) {
            // It must be what tablets get for a row that has the least or the greatest value.
            let order = format!("{value} {}", if aggregate == "max" { "DESC" } else { "" });
            let ranks = format!(
                "SELECT id, rank() OVER (PARTITION BY id % 7 ORDER BY {order}) AS place FROM t WHERE NOT ({value} <=> NULL)"
            );
            let ranks = if has_nulls_clause { ranks.replace("<=> NULL", "IS NULL") } else { ranks };
            let (first, synced) = (
                ask(&format!("SELECT id FROM ({ranks}) q WHERE place = 1")),
                serve(copied, &format!("SELECT id, {value} AS v FROM t")),
            );
            let first = first
                .unwrap()
                .into_iter()
                .into_group_map_by(|id| (id.parse::<u32>().unwrap() % 7).to_string());
            for (group, total) in &served.rows {
                let is_right =
                    |ids: &Vec<String>| ids.iter().any(|id| synced.as_ref().unwrap().rows[id] == *total);
                assert!(first.get(group).map_or(total.is_null(), is_right), "{query}: {group} has {total}");
            }
        }
    }
    assert!(sums >= 8, "only {sums} sums were compared");
}

fn lines(answer: anyhow::Result<String>) -> Option<Vec<String>> {
    Some(answer.ok()?.lines().map(|it| it.replace('\t', "|")).collect())
}

#[tokio::test]
async fn groups_are_ranked_and_counted_as_in_postgres_or_refused() {
    let postgres = Postgres::start().unwrap();
    let (_, copied) = crate::postgres::copy(&postgres, &crate::random::postgres::table()).await;
    let computed = "n + small; price * 2; CAST(exact AS numeric); CAST(double AS numeric); CAST(stats ->> 'n' AS numeric); coalesce(at, '2024-03-04');
        date_trunc('month', at); at::date; lower(bytes); length(plain); CASE level WHEN 'low' THEN 1 ELSE 2 END; CAST(doc ->> 'n' AS text)";
    let everyday = "n; big; exact; price; wide; serial; score; weight; bytes; flag; day; at; local; starts; key; blob; n + small; at::date";
    compare(&copied, computed, everyday, |query| {
        lines(postgres.sql(&format!("SET TimeZone = 'UTC'; {query}")))
    });
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn groups_are_ranked_and_counted_as_in_the_source_or_refused_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql(&format!("SET NAMES utf8mb4, sql_mode = ''; {}", crate::random::mysql::table())).unwrap();
    let copied = crate::mysql::copy(&mysql).await;
    let everyday = "n; big; price; rate; wide; serial; dual_; done; day; at; exact; stamp; built; hex(plain)";
    compare(
        &copied,
        "n + tiny; price * 2; hex(plain); hex(lower(plain)); coalesce(n, 0)",
        everyday,
        |query| lines(mysql.sql(&format!("SET NAMES utf8mb4, sql_mode = ''; {query}"))),
    );
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn groups_are_ranked_and_counted_as_in_the_source_on_mongodb() {
    let decimal = |text: &str| Bson::Decimal128(text.parse().unwrap());
    let numbers = vec![
        bson!(0),
        bson!(7),
        bson!(7i64),
        bson!(7.0),
        bson!(-2.5),
        decimal("2.50"),
        decimal("20000000000000000001"),
    ];
    let texts = ["a", "A", "ab", "é", "", "7"].map(Bson::from).to_vec();
    let others = [
        bson!(f64::NAN),
        bson!(f64::NEG_INFINITY),
        bson!(true),
        bson!(false),
        DateTime::from_millis(1000).into(),
        ObjectId::from_bytes([7; 12]).into(),
    ];
    let fields = [
        ("mixed", [&numbers[..], &texts, &others].concat()),
        ("number", numbers),
        ("text", texts),
        (
            "date",
            [0, 1, 1000, 1500, -1000, 253_402_300_800_000, -62_198_755_200_000]
                .map(|it| DateTime::from_millis(it).into())
                .into(),
        ),
        ("oid", [7, 8, 0xab].map(|byte| ObjectId::from_bytes([byte; 12]).into()).into()),
        ("flag", vec![true.into(), false.into()]),
        ("cents", vec![bson!(1), bson!(-7i64), bson!(0.5), bson!("9")]),
    ];
    let (server, mut dice) = (MongoDb::start().await.unwrap(), dice());
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let documents = (0..40).map(|id| {
        let mut document = doc! {"_id": id, "third": id % 3};
        for (name, values) in &fields {
            match dice.random_range(0..10) {
                0 => {}
                1 => _ = document.insert(*name, Bson::Null),
                _ => _ = document.insert(*name, values.choose(&mut dice).unwrap().clone()),
            }
        }
        document
    });
    collection.insert_many(documents.collect_vec()).await.unwrap();
    let copied = crate::mongodb::copy(&server).await;
    let ask = async |pipeline: Vec<Document>| -> Vec<Document> {
        collection.aggregate(pipeline).await.unwrap().try_collect().await.unwrap()
    };

    let names = fields.iter().map(|it| it.0).collect_vec();
    for ((by, order), (direction, sign)) in
        names.iter().chain(&["third"]).cartesian_product(&names).cartesian_product([("ASC", 1), ("DESC", -1)])
    {
        let limit = dice.random_range(1..6);
        let query = format!(
            "SELECT _id AS id FROM t QUALIFY row_number() OVER (PARTITION BY \"{by}\" ORDER BY \"{order}\" {direction}) <= {limit}"
        );
        let first = doc! {"_id": format!("${by}"), "ids": {"$firstN": {"input": "$_id", "n": limit}}};
        let wanted = ask(vec![doc! {"$sort": {*order: sign, "_id": 1}}, doc! {"$group": first}]).await;
        let wanted = wanted.iter().flat_map(|it| it.get_array("ids").unwrap()).map(ToString::to_string);
        assert_eq!(
            Ids::from_iter(serve(&copied, &query).expect(&query).rows.into_keys()),
            Ids::from_iter(wanted),
            "{query}"
        );
    }
    for (total, field) in
        [("sum", "cents"), ("min", "cents"), ("max", "cents"), ("min", "text"), ("max", "text")]
    {
        let query = format!("SELECT third AS id, {total}(\"{field}\") AS v FROM t GROUP BY third");
        let served = serve(&copied, &query).expect(&query).rows;
        for group in
            ask(vec![doc! {"$group": {"_id": "$third", "v": {format!("${total}"): format!("${field}")}}}])
                .await
        {
            let (ours, theirs) = (
                &served[&group.get("_id").unwrap().to_string()],
                serde_json::to_value(group.get("v")).unwrap(),
            );
            assert!(
                *ours == theirs || ours.as_f64().is_some_and(|it| Json::as_f64(&theirs) == Some(it)),
                "{query}: {ours} for {theirs}"
            );
        }
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn ties_go_by_the_order_of_ids_of_any_type_on_mongodb() {
    let oid = ObjectId::from_bytes([7; 12]);
    let scalars = [
        bson!(9),
        bson!(10),
        bson!(-2.5),
        bson!("z"),
        bson!(""),
        oid.into(),
        bson!(true),
        DateTime::from_millis(5).into(),
    ];
    let members =
        scalars.iter().cloned().chain([Bson::Null, bson!([9, 1]), bson!([10]), bson!({"a": 9}), bson!({})]);
    let compound =
        members.flat_map(|it| [bson!({"site": "a", "n": &it}), bson!({"n": &it}), bson!({"n": &it, "a": 1})]);
    let ids = compound.chain(scalars.clone()).collect_vec();
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    collection
        .insert_many(ids.iter().zip(0..).map(|(id, n)| doc! {"_id": id, "n": n, "day": 1}))
        .await
        .unwrap();
    let copied = crate::mongodb::copy(&server).await;
    let sorted = collection.find(doc! {}).sort(doc! {"_id": 1}).await.unwrap();
    let sorted: Vec<Document> = sorted.try_collect().await.unwrap();
    for limit in 1..=ids.len() {
        let query = format!("SELECT n AS id FROM t QUALIFY row_number() OVER (ORDER BY day DESC) <= {limit}");
        let wanted = Ids::from_iter(sorted[..limit].iter().map(|it| it.get("n").unwrap().to_string()));
        assert_eq!(Ids::from_iter(serve(&copied, &query).unwrap().rows.into_keys()), wanted, "{query}");
    }
}
