//! A field has no type to review, so nothing is refused here. A document that cannot be judged is left out.

use bucketsync_mongodb::ConnectOptions;
use bucketsync_testkit::{MongoDb, Source};
use futures::TryStreamExt;
use mongodb::Collection;
use mongodb::bson::spec::BinarySubtype;
use mongodb::bson::{Binary, Bson, DateTime, Document, bson, doc, oid::ObjectId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::draw::{Draw, ROWS};
use crate::judge::{Copied, Ids, Tally};

const OPERATORS: [(&str, &str); 6] =
    [("=", "$eq"), ("!=", "$ne"), ("<", "$lt"), ("<=", "$lte"), (">", "$gt"), (">=", "$gte")];

/// For each kind of field, what it holds. A document has two fields of each kind, and `mixed` holds any of these.
fn kinds() -> Vec<(&'static str, Vec<Bson>)> {
    let decimal = |text: &str| Bson::Decimal128(text.parse().unwrap());
    let binary = |byte| Bson::Binary(Binary { subtype: BinarySubtype::UuidOld, bytes: vec![byte; 16] });
    let generic = Bson::Binary(Binary { subtype: BinarySubtype::Generic, bytes: vec![1; 16] });
    let exact = ["0", "0.00", "2.50", "1E+1", "20000000000000000001", "20000000000000000002"].map(decimal);
    let dates = [0, 1_709_168_523_040, 1_719_168_523_040, 253_402_300_800_000, -62_198_755_200_000];
    vec![
        (
            "number",
            [bson!(0), bson!(1), bson!(8i64), bson!(9.0), bson!(2.5), bson!(-3)]
                .into_iter()
                .chain(exact)
                .collect(),
        ),
        ("text", ["a", "A", "ab", "á", "b", ""].map(Bson::from).into()),
        ("date", dates.map(|it| DateTime::from_millis(it).into()).into()),
        (
            "key",
            vec![
                binary(1),
                binary(2),
                generic.clone(),
                ObjectId::from_bytes([7; 12]).into(),
                Bson::MinKey,
                Bson::MaxKey,
            ],
        ),
        (
            "nested",
            [binary(1), binary(2), generic, decimal("1.0"), bson!(2), bson!([binary(1)]), bson!([binary(2)])]
                .map(|it| bson!({"of": "crews", "key": it}))
                .into(),
        ),
    ]
}

pub async fn ask(collection: &Collection<Document>, filter: Document) -> Option<Ids> {
    let found: Vec<_> = collection.find(filter).await.ok()?.try_collect().await.ok()?;
    Some(found.iter().map(|it| it.get_i32("_id").unwrap().to_string()).collect())
}

pub async fn copy(server: &MongoDb) -> Copied {
    Copied::from(bucketsync_mongodb::MongoDb(ConnectOptions::new(&server.url(), None, None, None).unwrap()))
        .await
}

/// A condition, the filter that says the same, and whether it orders values of two types, which gives no document here.
fn condition(draw: &mut Draw, documents: &[Document]) -> (String, Document, bool) {
    let (operator, name) = *OPERATORS.choose(&mut draw.random).unwrap();
    let number = *[0, 1, 3, 10].choose(&mut draw.random).unwrap();
    match draw.random.random_range(0..6) {
        0 => {
            let field = draw.pick("number1; mixed");
            (
                format!("{field} {operator} {number}"),
                doc! {field: {name: number}},
                field == "mixed" && operator.contains(['<', '>']),
            )
        }
        1 => {
            let (field, text) = (draw.pick("text1; mixed"), draw.pick("a; A; ab"));
            let (operator, name) = if field == "mixed" { OPERATORS[1] } else { (operator, name) };
            (format!("{field} {operator} '{text}'"), doc! {field: {name: text}}, false)
        }
        2 => {
            let kind = draw.pick("number; text; date");
            (
                format!("{kind}1 {operator} {kind}2"),
                doc! {"$expr": {name: [format!("${kind}1"), format!("${kind}2")]}},
                false,
            )
        }
        3 => {
            let (sign, function) =
                draw.pick("+ $add; - $subtract; * $multiply; / $divide").split_once(' ').unwrap();
            let filter = doc! {"$expr": {name: [{function: ["$number1", 4]}, number]}};
            (format!("number1 {sign} 4 {operator} {number}"), filter, false)
        }
        4 if draw.random.random() => ("mixed IS NULL".into(), doc! {"mixed": null}, false),
        4 => (
            format!("date1 - date2 {operator} {number}"),
            doc! {"$expr": {name: [{"$subtract": ["$date1", "$date2"]}, number]}},
            false,
        ),
        _ => {
            let (kind, id) =
                (draw.pick("number; text; date; key; nested"), draw.random.random_range(0..ROWS));
            let filter = doc! {format!("{kind}1"): {"$eq": documents[id].get(format!("{kind}2"))}};
            (
                format!("EXISTS (SELECT 1 FROM t AS o WHERE o._id = {id} AND o.{kind}2 = t.{kind}1)"),
                filter,
                false,
            )
        }
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_query_gives_the_documents_that_the_source_gives_on_mongodb() {
    let (server, mut draw, mut tally) = (MongoDb::start().await.unwrap(), Draw::new(&[]), Tally::default());
    let (collection, kinds) = (server.database().await.unwrap().collection::<Document>("t"), kinds());
    let any = Vec::from_iter(kinds.iter().flat_map(|it| it.1.clone()).chain([
        bson!("1"),
        bson!("5"),
        bson!(f64::NAN),
    ]));
    let documents = Vec::from_iter((0..ROWS as i32).map(|id| {
        let mut document = doc! {"_id": id, "mixed": &any[id as usize % any.len()]};
        for ((kind, values), nth) in kinds.iter().flat_map(|it| [(it, 1), (it, 2)]) {
            document.insert(format!("{kind}{nth}"), values.choose(&mut draw.random));
        }
        document
    }));
    collection.insert_many(&documents).await.unwrap();
    let copied = copy(&server).await;

    for field in ["key1", "nested1"] {
        let served = copied.serve(&format!("SELECT {field} AS id FROM t")).unwrap();
        assert_eq!(
            served.ids.len(),
            collection.distinct(field, doc! {}).await.unwrap().len(),
            "{:?}",
            served.ids
        );
    }
    assert_eq!(copied.serve("SELECT * FROM t").unwrap().ids.len(), ROWS);
    for _ in 0..draw.count {
        let (mut test, mut filter, may_miss) = condition(&mut draw, &documents);
        if draw.random.random() {
            (test, filter) = (format!("NOT ({test})"), doc! {"$nor": [filter]});
        }
        let query = match test.contains("EXISTS") || draw.random.random_ratio(3, 4) {
            true => format!("SELECT _id AS id FROM t WHERE {test}"),
            false => format!("SELECT _id AS id, CASE WHEN {test} THEN 'shown' ELSE 'hidden' END AS v FROM t"),
        };
        tally.judge(&query, copied.serve(&query), ask(&collection, filter).await, may_miss);
    }
    tally.finish();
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
