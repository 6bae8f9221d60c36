//! The differences that are still open. Each test expects its own difference word for word, so it passes for no other reason.

use bucketsync_testkit::{MongoDb, MySql, Postgres};
use mongodb::bson::{Document, doc};
use mysql_async::Conn;
use serde_json::json;

use super::verdict::{Case, Question, Source, Verdict, verdict};
use crate::copied::Copied;
use crate::service::{Edition, Request, Service};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Issue {
    /// A selected value that is no id and no mask is computed as PowerSync Service computes it.
    SelectedValue,
    /// On MySQL, an equality of text that grants rows compares bytes, whatever the collation.
    GrantByBytes,
    /// An equality that grants by a claim or another row misses a value that is spelt otherwise, such as 7.00 for 7.
    GrantBySpelling,
    /// On MongoDB, a boolean is a number, an ObjectId or a UUID is a text, and binaries, subdocuments and arrays have no order.
    TypesAsSynced,
    /// Element 0 of a JSON scalar is that scalar in the source.
    ElementOfScalar,
    /// MySQL's `json_extract` gives JSON, and ours gives a value, as `->>` does.
    JsonExtract,
    /// Rare forms, of which `rare_forms.txt` lists those that the default seeds draw.
    RareForm,
}

pub fn is_rare_form(query: &str) -> bool {
    include_str!("rare_forms.txt").lines().any(|it| it == query)
}

/// The token has the subject `ann`, and the claim `n`, which is 7.
async fn assert_agrees<S: Source>(copied: Copied, mut source: S, query: &str, exact: S::Query) {
    let claims = json!({"sub": "ann", "n": 7}).as_object().unwrap().clone();
    let request = Request { query: query.into(), edition: Edition::Three, claims };
    let served = Service::new(&copied).serve(&request);
    let case =
        Case { request, question: Question { exact, least: None }, known: Vec::new(), is_everyday: false };
    let (verdict, detail) = verdict(&case, Ok(served), &mut source).await;
    assert!(matches!(verdict, Verdict::Equal | Verdict::EqualAndEmpty | Verdict::Refused), "<{detail}>");
}

fn with_constants(query: &str) -> String {
    query.replace("auth.user_id()", "'ann'").replace("auth.parameter('n')", "7")
}

/// The table has the row 1, with this value in the column `a` of this type.
async fn on_postgres(kind: &str, value: &str, query: &str) {
    let postgres = Postgres::start().unwrap();
    let table = format!("CREATE TABLE t (id int PRIMARY KEY, a {kind}); INSERT INTO t VALUES (1, {value})");
    let (client, copied) = crate::postgres::copy(&postgres, &table).await;
    assert_agrees(copied, client, query, with_constants(query)).await;
}

async fn on_mysql(kind: &str, value: &str, query: &str) {
    let mysql = MySql::start().unwrap();
    mysql
        .sql(&format!("CREATE TABLE t (id int PRIMARY KEY, a {kind}); INSERT INTO t VALUES (1, {value})"))
        .unwrap();
    let connection = Conn::from_url(format!("{}?prefer_socket=false", mysql.sync_url())).await.unwrap();
    assert_agrees(crate::mysql::copy(&mysql).await, connection, query, with_constants(query)).await;
}

async fn on_mongodb(document: Document, test: &str, filter: Document) {
    let server = MongoDb::start().await.unwrap();
    let database = server.database().await.unwrap();
    database.collection("t").insert_one(document).await.unwrap();
    let (query, pipeline) = (format!("SELECT _id AS id FROM t WHERE {test}"), vec![doc! {"$match": filter}]);
    assert_agrees(crate::mongodb::copy(&server).await, database, &query, ("t", pipeline)).await;
}

#[tokio::test]
#[should_panic(expected = "<value of row 1 is 2, and in the source 3>")]
async fn known_issue_a_selected_value_is_computed_as_powersync_does() {
    on_postgres("float8", "2.7", "SELECT id, a::integer AS v FROM t").await;
}

#[tokio::test]
#[should_panic(expected = "<missing 1>")]
async fn known_issue_a_grant_misses_another_spelling() {
    on_postgres("numeric(10,2)", "7", "SELECT id FROM t WHERE a = auth.parameter('n')").await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "<missing 1>")]
async fn known_issue_a_grant_ignores_the_collation_on_mysql() {
    on_mysql("varchar(9)", "'Ann'", "SELECT id FROM t WHERE a = auth.user_id()").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
#[should_panic(expected = "<extra 1>")]
async fn known_issue_a_boolean_is_a_number_on_mongodb() {
    on_mongodb(doc! {"_id": 1, "a": true}, "a = 1", doc! {"a": 1}).await;
}

#[tokio::test]
#[should_panic(expected = "<extra 1>")]
async fn known_issue_a_json_scalar_has_no_first_element() {
    on_postgres("jsonb", "'7'", "SELECT id FROM t WHERE a ->> 0 IS NULL").await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "<missing 1>")]
async fn known_issue_json_extract_unquotes_on_mysql() {
    on_mysql("json", r#"'{"k": "7"}'"#, "SELECT id FROM t WHERE json_extract(a, '$.k') != 7").await;
}
