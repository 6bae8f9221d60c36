use bucketsync_mongodb::ConnectOptions;
use bucketsync_testkit::{MongoDb, Source};
use futures::TryStreamExt;
use mongodb::Collection;
use mongodb::bson::{Binary, DateTime, Document, doc};

use crate::copied::{Copied, Ids};
use crate::random::ROWS;

const OPERATORS: [(&str, &str); 6] =
    [("=", "$eq"), ("!=", "$ne"), ("<", "$lt"), ("<=", "$lte"), (">", "$gt"), (">=", "$gte")];

pub async fn ask(collection: &Collection<Document>, filter: Document) -> Option<Ids> {
    let found: Vec<_> = collection.find(filter).await.ok()?.try_collect().await.ok()?;
    Some(found.iter().map(|it| it.get_i32("_id").unwrap().to_string()).collect())
}

pub async fn copy(server: &MongoDb) -> Copied {
    Copied::from(bucketsync_mongodb::MongoDb(ConnectOptions::new(&server.url(), None, None, None).unwrap()))
        .await
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn values_of_every_type_are_distinct_ids_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    collection.insert_many(crate::random::mongodb::documents()).await.unwrap();
    let copied = copy(&server).await;

    for field in ["key1", "nested1"] {
        let served = copied.serve(&format!("SELECT {field} AS id FROM t WHERE {field} IS NOT NULL")).unwrap();
        assert_eq!(
            served.ids.len(),
            collection.distinct(field, doc! {field: {"$ne": null}}).await.unwrap().len(),
            "{:?}",
            served.ids
        );
    }
    assert_eq!(copied.serve("SELECT * FROM t").unwrap().ids.len(), ROWS);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_collections_collation_hides_what_it_hides_in_the_source_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let app = server.database().await.unwrap();
    let words = ["muller", "Muller", "müller", "myller", "mul-ler", "muller1", "muller01"];
    let collations = [
        (doc! {"locale": "en", "strength": 1}, true),
        (doc! {"locale": "en", "strength": 2}, true),
        (doc! {"locale": "sv", "strength": 1}, false),
        (doc! {"locale": "de@collation=phonebook", "strength": 1}, false),
        (doc! {"locale": "en", "strength": 1, "caseLevel": true}, false),
        (doc! {"locale": "en", "alternate": "shifted", "numericOrdering": true}, false),
    ];
    for (collation, may_deny) in collations {
        let collection = app.collection::<Document>("t");
        collection.drop().await.unwrap();
        app.run_command(doc! {"create": "t", "collation": &collation}).await.unwrap();
        collection
            .insert_many(words.into_iter().zip(0..).map(|(it, id)| doc! {"_id": id, "name": it}))
            .await
            .unwrap();
        let copied = copy(&server).await;
        for (id, word) in words.into_iter().enumerate() {
            let source = ask(&collection, doc! {"name": {"$ne": word}}).await;
            let served = |test: String| {
                copied.serve(&format!("SELECT _id AS id FROM t WHERE {test}")).map(|it| it.ids)
            };
            assert_eq!(served(format!("name != '{word}'")), source, "{collation} {word}");
            let denial = format!("NOT EXISTS (SELECT 1 FROM t AS o WHERE o._id = {id} AND o.name = t.name)");
            assert_eq!(served(denial), source.filter(|_| may_deny), "{collation} {word}");
        }
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_constant_beside_a_date_is_an_instant_on_mongodb() {
    let server = MongoDb::start().await.unwrap();
    let collection = server.database().await.unwrap().collection::<Document>("t");
    let at = |time: &str| DateTime::parse_rfc3339_str(format!("2024-03-06T{time}:00Z")).unwrap();
    let documents = ["00:00", "09:00", "12:00", "13:00"].into_iter().zip(0..);
    collection
        .insert_many(documents.map(|(time, id)| doc! {"_id": id, "at": at(time), "meta": {"at": at(time)}}))
        .await
        .unwrap();
    let copied = copy(&server).await;
    for (constant, time) in
        [("2024-03-06 12:00:00", "12:00"), ("2024-03-06T07:00:00-05:00", "12:00"), ("2024-03-06", "00:00")]
    {
        for ((operator, name), field) in
            OPERATORS.into_iter().flat_map(|it| [(it, "at"), (it, "meta ->> 'at'")])
        {
            let query = format!("SELECT _id AS id FROM t WHERE {field} {operator} '{constant}'");
            assert_eq!(
                copied.serve(&query).map(|it| it.ids),
                ask(&collection, doc! {"at": {name: at(time)}}).await,
                "{query}"
            );
        }
    }
    assert!(
        copied.serve("SELECT _id AS id FROM t WHERE meta -> 'at' NOT IN (SELECT o.at FROM t AS o)").is_none()
    );
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn binaries_of_two_subtypes_are_two_values_on_mongodb() {
    let copied = copy_binaries().await;
    let ids = |query: &str| Vec::from_iter(copied.serve(query).expect(query).ids);
    assert_eq!(ids("SELECT _id AS id FROM t"), ["01".repeat(16), "01".repeat(16) + "-03"]);
    assert_eq!(ids("SELECT * FROM t").len(), 2);
    assert_eq!(ids("SELECT hex(_id) AS id FROM t"), ["01".repeat(16)]);
    for (test, expected) in [
        ("_id IN (SELECT o._id FROM t AS o WHERE o.n = 3)", &["3"][..]),
        ("_id NOT IN (SELECT o._id FROM t AS o WHERE o.n = 3)", &["0"]),
        ("list IN (SELECT o.list FROM t AS o WHERE o.n = 0)", &["0"]),
        ("_id IN list AND length(_id) = 16 AND hex(_id) = '01010101010101010101010101010101'", &["0", "3"]),
    ] {
        assert_eq!(ids(&format!("SELECT n AS id FROM t WHERE {test}")), expected, "{test}");
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_field_is_matched_with_a_made_blob_only_by_its_hex_on_mongodb() {
    let copied = copy_binaries().await;
    let made = "uuid_blob(ifnull(auth.parameter('key'), '01010101-0101-0101-0101-010101010101'))";
    for (test, expected) in [
        ("legacy = MADE", None),
        ("MADE IN list", None),
        ("_id = uuid_blob('01010101-0101-0101-0101-010101010101')", None),
        ("_id != CAST(n AS blob) AND _id IN (SELECT o._id FROM t AS o WHERE o.n = 3)", None),
        ("hex(legacy) = hex(MADE)", Some(&["0", "3"][..])),
        ("hex(legacy) = hex(MADE) AND _id IN (SELECT o._id FROM t AS o WHERE o.n = 3)", Some(&["3"])),
        ("hex(_id) = hex(MADE) AND _id NOT IN (SELECT o._id FROM t AS o WHERE o.n = 3)", Some(&["0"])),
    ] {
        let served = copied.serve(&format!("SELECT n AS id FROM t WHERE {}", test.replace("MADE", made)));
        assert_eq!(
            served.map(|it| it.ids),
            expected.map(|it| it.iter().map(|it| it.to_string()).collect()),
            "{test}"
        );
    }
}

async fn copy_binaries() -> Copied {
    let server = MongoDb::start().await.unwrap();
    let documents = [0u8, 3].map(|n| {
        let binary = Binary { subtype: n.into(), bytes: vec![1; 16] };
        let legacy = Binary { subtype: 3.into(), ..binary.clone() };
        doc! {"_id": &binary, "legacy": legacy, "n": i32::from(n), "list": [&binary]}
    });
    server.database().await.unwrap().collection::<Document>("t").insert_many(documents).await.unwrap();
    copy(&server).await
}
