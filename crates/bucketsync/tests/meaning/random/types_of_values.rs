//! Values whose type is known only once they are read: a document's fields, and JSON's members. Each line ends with how the tablet's rows
//! differ from the source's, which is `none` if they are the same or the query is refused.

use super::known_issues::{on_mongodb, on_mysql, on_postgres};

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn values_compare_by_their_bson_types_on_mongodb() {
    on_mongodb(r#"true | {"a": 1} | a = 1 | none
        1 | {"a": true} | a = true | none
        true | {"a": true} | a = true | none
        true | {"a": true} | a IN '[true]' | none
        true | {"a": {"$in": [1, true]}} | a IN (1, true) | none
        true | {"a": {"$in": [1, true]}} | a = 1 OR a = true | refused
        true | {"a": true} | a = auth.parameter('yes') | none
        true | {"a": true} | (a = true) = auth.parameter('yes') | none
        1 | {"a": true} | a = auth.parameter('yes') | none
        0 | {"_id": 0} | a + 1 = auth.parameter('yes') | none
        [1] | {"a": true} | auth.parameter('yes') IN a | none
        [true] | {"a": true} | auth.parameter('yes') IN a | none
        [1] | {"a": true} | a && '[true]' | none
        [true] | {"a": true} | a && '[true]' | none
        true | {"_id": 0} | _id IN (SELECT o.a FROM t AS o) | none
        [{"k": 1}] | {"a.k": true} | EXISTS (SELECT 1 FROM json_each(a) AS e WHERE e.value ->> 'k' = true) | none
        [{"k": true}] | {"a.k": true} | EXISTS (SELECT 1 FROM json_each(a) AS e WHERE e.value ->> 'k' = true) | none
        {"$oid": "65f0000000000000000000a1"} | {"a": {"$lt": "b"}} | a < 'b' | none
        "65f0000000000000000000a1" | {"a": {"$lt": "b"}} | a < 'b' | none
        {"$oid": "65f0000000000000000000a1"} | {"a": {"$ne": {"$oid": "65F0000000000000000000A1"}}} | a != '65F0000000000000000000A1' | none
        {"k": 1} | {"$expr": {"$gte": ["$a", "$a"]}} | a >= a | none
        [] | {"a": []} | a = '[]' | none
        {"$numberDecimal": "9.99"} | {"a": {"$regex": "^9"}} | a LIKE '9%' | none
        "b" | {"a": {"$gt": "2024-03-06T12:00:00Z"}} | a > '2024-03-06T12:00:00Z' | none
        {"$date": "2024-03-06T00:00:00Z"} | {"a": {"$lte": "ann"}} | _id IN (SELECT o._id FROM t AS o WHERE o.a <= auth.user_id()) | none
        "b" | {"$expr": "$a"} | a | none"#).await;
}

/// MongoDB gives each of these documents, which the query was plainly written to hide.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_test_that_is_written_for_the_synced_value_fails_the_document_on_mongodb() {
    on_mongodb(
        r#"true | {"a": {"$ne": 1}} | a != 1 | missing 1
        {"k": true} | {"a.k": {"$ne": "true"}} | a ->> 'k' != 'true' | missing 1
        "false" | {"$expr": "$a"} | a | missing 1"#,
    )
    .await;
}

#[tokio::test]
async fn a_scalar_of_jsonb_is_its_own_first_element() {
    on_postgres(
        r#"jsonb | '7' | a ->> 0 IS NULL | none
        jsonb | '{"k": "x"}' | a -> 'k' ->> -1 = 'x' | none
        jsonb | '{"k": "x"}' | a ->> 0 IS NULL | none
        json | '7' | a ->> 0 IS NULL | none
        jsonb | '["x"]' | a ->> '0' IS NULL | none"#,
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_member_beside_a_number_is_exact_or_refused_on_mysql() {
    on_mysql(
        r#"json | '{"k": "7"}' | json_extract(a, '$.k') != 7 | none
        json | '{"k": true}' | a ->> '$.k' = true | refused
        json | '{"k": true}' | a ->> '$.k' = 1 | none
        json | '{"k": true}' | json_extract(a, '$.k') = true | none
        json | '{"k": 1}' | json_extract(a, '$.k') = true | none
        json | '{"k": "a "}' | a ->> '$.k' != 'a' | none
        json | '["x"]' | a ->> '$."0"' IS NULL | none"#,
    )
    .await;
}
