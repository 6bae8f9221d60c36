//! On MongoDB a string does not match the ObjectId, UUID or date that it spells in another document, unless the query casts it.

use bucketsync_testkit::MongoDb;
use futures::TryStreamExt;
use itertools::Itertools;
use mongodb::bson::{Bson, DateTime, Document, Uuid, doc, oid::ObjectId};
use serde_json::json;

use crate::copied::Ids;
use crate::mongodb::copy;
use crate::service::{Edition, Request, Service};

const OID: &str = "65f0000000000000000000a1";
const UUID: &str = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
const DATE: &str = "2024-03-06T12:00:00.000Z";

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_string_matches_only_a_string_in_another_document_on_mongodb() {
    let typed: [Bson; 4] = [
        ObjectId::parse_str(OID).unwrap().into(),
        Uuid::parse_str(UUID).unwrap().into(),
        DateTime::parse_rfc3339_str(DATE).unwrap().into(),
        "plain".into(),
    ];
    let texts = [OID, UUID, DATE, "plain"];
    let values = typed.into_iter().chain(texts.map(Bson::from)).collect_vec();
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let documents = values
        .iter()
        .zip(0..)
        .map(|(it, id)| doc! {"_id": id, "id": it, "a": it, "list": [it], "who": format!("u{id}")});
    collection.insert_many(documents.collect_vec()).await.unwrap();
    let copied = copy(&server).await;
    let served = |query: &str, nth: usize| {
        let claims = json!({"sub": format!("u{nth}"), "text": texts[nth % texts.len()], "texts": texts})
            .as_object()
            .unwrap()
            .clone();
        let request = Request { query: query.into(), edition: Edition::Three, claims };
        Ids::from_iter(Service::new(&copied).serve(&request).expect(query).rows.into_keys())
    };
    let (mine, select) = ("FROM t AS o WHERE o.who = auth.user_id()", "SELECT t._id AS id FROM t WHERE");
    let tree = |seed: &str| {
        format!(
            "WITH RECURSIVE r AS ({seed} UNION SELECT p.a FROM t AS p JOIN r ON p.id = r.a) {select} t.a IN (SELECT a FROM r)"
        )
    };
    for nth in 0..values.len() {
        let lookup = doc! {"from": "t", "localField": "a", "foreignField": "a", "as": "found"};
        let pipeline = [doc! {"$match": {"_id": nth as i32}}, doc! {"$lookup": lookup}];
        let found: Vec<Document> = collection.aggregate(pipeline).await.unwrap().try_collect().await.unwrap();
        let found = found[0].get_array("found").unwrap().iter();
        let by_type =
            Ids::from_iter(found.map(|it| it.as_document().unwrap().get("_id").unwrap().to_string()));
        let by_text =
            Ids::from([nth % texts.len(), nth % texts.len() + texts.len()].map(|it| it.to_string()));
        for (query, wanted) in [
            (format!("{select} t.a IN (SELECT o.a {mine})"), &by_type),
            (format!("{select} t.a IN (SELECT o.id {mine})"), &by_type),
            (format!("{select} t.id IN (SELECT o.a {mine})"), &by_type),
            (format!("{select} t.list && (SELECT o.a {mine})"), &by_type),
            (format!("{select} EXISTS (SELECT 1 {mine} AND t.a IN o.list)"), &by_type),
            (format!("{select} t.a IN (SELECT p.a FROM t AS p WHERE p.a IN (SELECT o.a {mine}))"), &by_type),
            (format!("{select} t.a IN (SELECT o.a {mine}) AND t.a = auth.parameter('text')"), &by_type),
            (format!("{select} t.a = auth.parameter('text') AND t.a IN (SELECT o.a {mine})"), &by_type),
            (format!("{select} t.a IN auth.parameter('texts') AND t.a IN (SELECT o.id {mine})"), &by_type),
            (
                format!(
                    "{select} t.a = auth.parameter('text') AND EXISTS (SELECT 1 {mine} AND o.a = auth.parameter('text'))"
                ),
                &by_text,
            ),
            (
                tree(&format!("SELECT o.a {mine}"))
                    .replace(select, &format!("{select} t.a = auth.parameter('text') AND")),
                &by_type,
            ),
            (tree(&format!("SELECT o.a {mine}")), &by_type),
            (tree("SELECT auth.parameter('text') AS a"), &by_text),
            (format!("{select} CAST(t.a AS text) IN (SELECT o.a {mine})"), &by_text),
            (format!("{select} t.a IN (SELECT CAST(o.a AS text) {mine})"), &by_text),
            (format!("{select} t.a IN (SELECT o.a {mine}) OR t.a = auth.parameter('text')"), &by_text),
            (
                format!("{select} t.a IN (SELECT o.a {mine}) OR CAST(t.id AS text) IN (SELECT o.a {mine})"),
                &by_text,
            ),
            (
                format!("{select} t.a IN (SELECT o.id {mine}) OR CAST(t.a AS text) IN (SELECT o.id {mine})"),
                &by_text,
            ),
        ] {
            assert_eq!(served(&query, nth), *wanted, "{query} for {}", values[nth]);
        }
        let denied = format!(
            "{select} t.a IN (SELECT p.a FROM t AS p) AND NOT EXISTS (SELECT 1 {mine} AND o.a = t.a)"
        );
        assert!(served(&denied, nth).is_disjoint(&by_type) && served(&denied, nth).len() >= values.len() - 2);
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_group_is_whole_however_its_key_is_stored_and_a_numeric_id_has_an_order_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let spelt =
        |id: i32| if id % 2 == 0 { Bson::from(OID) } else { ObjectId::parse_str(OID).unwrap().into() };
    collection
        .insert_many((0..7).map(|id| doc! {"_id": id, "n": id, "a": spelt(id)}).collect_vec())
        .await
        .unwrap();
    let copied = copy(&server).await;
    let served = |query: &str, sub: serde_json::Value| {
        let claims = json!({"sub": sub, "text": OID}).as_object().unwrap().clone();
        let request = Request { query: query.into(), edition: Edition::Three, claims };
        let rows = Service::new(&copied).serve(&request).expect(query).rows;
        rows.iter().map(|(id, value)| if value.is_null() { id.clone() } else { value.to_string() }).join(" ")
    };
    assert_eq!(
        served(
            "SELECT a AS id, count(*) AS v FROM t WHERE a = auth.parameter('text') GROUP BY a",
            json!("ann")
        ),
        "7"
    );
    let beside_a_join = "EXISTS (SELECT 1 FROM t AS o, t AS p WHERE o.n = 1 AND p.a = o.a)";
    let last = format!(
        "SELECT _id AS id FROM t WHERE a = auth.parameter('text') AND {beside_a_join} ORDER BY n DESC LIMIT 2"
    );
    assert_eq!(served(&last, json!("ann")), "5 6");
    let above = "SELECT _id AS id FROM t WHERE n IN (SELECT o.n FROM t AS o WHERE o.n > auth.user_id())";
    assert_eq!([served(above, json!(4)), served(above, json!("4"))], ["5 6", ""]);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_group_is_whole_if_its_key_is_stored_as_a_number_and_as_a_string_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let spelt = |id: i32| if id % 2 == 0 { Bson::from(7) } else { "7".into() };
    collection
        .insert_many((0..7).map(|id| doc! {"_id": id, "n": id, "a": spelt(id)}).collect_vec())
        .await
        .unwrap();
    let copied = copy(&server).await;
    let served = |query: &str, sub: serde_json::Value| {
        let claims = json!({"sub": sub, "n": 7}).as_object().unwrap().clone();
        let request = Request { query: query.into(), edition: Edition::Three, claims };
        let rows = Service::new(&copied).serve(&request).expect(query).rows;
        rows.iter()
            .map(|(id, value)| if value.is_null() { id.clone() } else { format!("{id}:{value}") })
            .join(" ")
    };
    for (query, of_number, of_text) in [
        ("SELECT a AS id, count(*) AS v FROM t GROUP BY a", "7:7", "7:7"),
        ("SELECT coalesce(a, 'none') AS id, count(*) AS v FROM t GROUP BY a", "7:7", "7:7"),
        ("SELECT a || '.' AS id, count(*) AS v FROM t GROUP BY a", "7.:7", "7.:7"),
        ("SELECT a AS id, count(*) AS v FROM t WHERE a = auth.user_id() GROUP BY a", "7:7", "7:3"),
        (
            "SELECT n < 5 AS id, count(*) AS v FROM t WHERE a = auth.user_id() GROUP BY n < 5",
            "0:2 1:5",
            "0:1 1:2",
        ),
        ("SELECT _id AS id FROM t WHERE a = auth.user_id() ORDER BY n DESC LIMIT 2", "5 6", "3 5"),
        ("SELECT _id AS id FROM t WHERE a = auth.parameter('n') ORDER BY n DESC LIMIT 2", "4 6", "4 6"),
    ] {
        assert_eq!([served(query, json!(7)), served(query, json!("7"))], [of_number, of_text], "{query}");
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_fraction_and_the_string_that_is_its_id_are_one_group_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let values = [Bson::from(7.5), "7.5".into(), "7.50".into(), (-0.25).into(), "-0.25".into()];
    collection
        .insert_many(values.into_iter().zip(0..).map(|(a, id)| doc! {"_id": id, "a": a}))
        .await
        .unwrap();
    let query = "SELECT a AS id, count(*) AS v FROM t GROUP BY a".into();
    let request = Request { query, edition: Edition::Three, claims: Default::default() };
    let rows = Service::new(&copy(&server).await).serve(&request).unwrap().rows;
    assert_eq!(json!(rows), json!({"-0.25": 2, "7.5": 2, "7.50": 1}));
}

/// Each query gives both groups of its field the same id, so a total has only one type's documents.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn known_issue_two_groups_with_one_id_leave_one_total_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let documents = (0..7).map(|id| match id % 2 {
        0 => doc! {"_id": id, "n": 7, "a": ObjectId::parse_str(OID).unwrap()},
        _ => doc! {"_id": id, "n": "7", "a": OID},
    });
    collection.insert_many(documents.collect_vec()).await.unwrap();
    let copied = copy(&server).await;
    let total = |query: String| {
        let claims = [("both".into(), json!([7, "7"]))].into_iter().collect();
        let request = Request { query, edition: Edition::Three, claims };
        Service::new(&copied).serve(&request).unwrap().rows.into_values().exactly_one().unwrap()
    };
    let joined = |a, b| {
        format!("SELECT {a} AS id, count(*) AS v FROM t WHERE {a} IN (SELECT o.{b} FROM t AS o) GROUP BY {a}")
    };
    let shown = |n| format!("SELECT {n} AS id, {n} AS k, count(*) AS v FROM t GROUP BY {n}");
    assert_eq!([joined("CAST(a AS text)", "a"), shown("CAST(n AS text)")].map(total), [7, 7]);
    let granted = |n| {
        format!("SELECT {n} AS id, count(*) AS v FROM t WHERE {n} IN auth.parameter('both') GROUP BY {n}")
    };
    assert_eq!([joined("CAST(n AS text)", "n"), granted("CAST(n AS text)")].map(total), [7, 7]);
    assert!(
        [joined("a", "a"), joined("n", "n"), granted("n"), shown("n")]
            .map(total)
            .iter()
            .all(|it| *it == 3 || *it == 4),
        "it is fixed"
    );
}

/// With the join, 7 and "7" stay two groups, and the user is given both.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn known_issue_a_numeric_user_id_gets_the_last_rows_of_each_type_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let spelt = |id: i32| if id % 2 == 0 { Bson::from(7) } else { "7".into() };
    let documents = (0..7).map(|id| doc! {"_id": id, "n": id, "a": spelt(id)});
    collection.insert_many(documents.collect_vec()).await.unwrap();
    let copied = copy(&server).await;
    let served = |condition: &str| {
        let query = format!("SELECT _id AS id FROM t WHERE {condition} ORDER BY n DESC LIMIT 2");
        let claims = json!({"sub": 7}).as_object().unwrap().clone();
        let request = Request { query, edition: Edition::Three, claims };
        Service::new(&copied).serve(&request).expect(condition).rows.into_keys().join(" ")
    };
    assert_eq!(served("a = auth.user_id()"), "5 6");
    let joined = "a = auth.user_id() AND a IN (SELECT o.a FROM t AS o WHERE o.n >= 0)";
    assert_eq!(served(joined), "3 4 5 6", "it is fixed");
}
