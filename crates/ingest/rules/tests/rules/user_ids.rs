//! A user's id is the same as a number and as text, in the token and in the rows.

use bucketsync_model::Fit;
use bucketsync_rules::{Limits, Plan};
use serde_json::{Value as Json, json};

use crate::world::{World, compile, definition, stream};

fn tables() -> Json {
    json!({
        "t": [
            {"id": "a", "number": 7, "text": "7", "crew": 1, "list": [7]},
            {"id": "b", "number": 8, "text": "07", "crew": 2, "list": ["7"]},
            {"id": "c", "number": 9, "text": "9", "crew": 3, "list": []},
        ],
        "members": [{"id": 1, "number": 7, "text": "7", "crew": 1}, {"id": 2, "number": 8, "text": "8", "crew": 2}],
        "staff": [{"id": 9, "boss": 7}],
    })
}

fn ids(world: &World, sub: Json) -> String {
    world.ids(&json!({"claims": {"sub": sub, "admins": [7], "self": 7}}))
}

#[test]
fn either_spelling_of_an_id_gets_the_rows_of_both() {
    let below = "WITH RECURSIVE below AS (SELECT auth.user_id() AS id UNION \
                 SELECT staff.id FROM staff JOIN below ON staff.boss = below.id)";
    let conditions = [
        "number = auth.user_id()",
        "text = auth.user_id()",
        "CAST(number AS text) = auth.user_id()",
        "number = auth.user_id() AND text = auth.user_id()",
        "number = auth.user_id() AND number = auth.parameter('self')",
        "number = coalesce(auth.parameter('none'), auth.user_id())",
        "number = nullif(auth.user_id(), '0')",
        "crew IN (SELECT crew FROM members WHERE number = auth.user_id())",
        "crew IN (SELECT crew FROM members WHERE text = auth.user_id())",
        "crew IN (SELECT id FROM members WHERE number = auth.user_id())",
        "crew = 1 AND auth.user_id() IN auth.parameter('admins')",
        "crew = 1 AND auth.user_id() IN (5, 7)",
        "crew = 1 AND auth.user_id() = '7'",
    ];
    let configs =
        conditions.map(|it| (stream(&format!("SELECT id FROM t WHERE {it}")), "a")).into_iter().chain([
            (stream(&format!("{below} SELECT id FROM t WHERE number IN (SELECT id FROM below)")), "a c"),
            (
                definition(
                    "SELECT request.user_id() AS user_id",
                    "SELECT id FROM t WHERE number = bucket.user_id",
                ),
                "a",
            ),
            (
                definition("SELECT token_parameters.user_id", "SELECT id FROM t WHERE text = bucket.user_id"),
                "a",
            ),
        ]);
    for (config, wanted) in configs {
        for plan in [compile(&config), Plan::compile_joined(&config).unwrap()] {
            let mut world = World::new(plan);
            world.fill(tables());
            world.join(|| false);
            assert_eq!([ids(&world, json!(7)), ids(&world, json!("7"))], [wanted; 2], "{config}");
            assert!(
                !ids(&world, json!("07")).contains('a') && !ids(&world, json!("7.0")).contains('a'),
                "{config}"
            );
        }
    }
}

#[test]
fn only_a_number_in_the_token_finds_a_number_in_json_or_in_a_document() {
    let world = World::of(&stream("SELECT id FROM t WHERE auth.user_id() IN list"), tables());
    assert_eq!([ids(&world, json!(7)), ids(&world, json!("7"))], ["a b", "b"]);

    let plan = compile(&stream("SELECT id FROM t WHERE owner = auth.user_id()"));
    let world = World::new(plan.fitted(Fit { document_tags: 1, ..Fit::default() }));
    let buckets = |sub: Json| world.parameters(&json!({"claims": {"sub": sub}})).join(" ");
    assert_eq!([buckets(json!(7)), buckets(json!("7"))], [r#"["7"] [7]"#, r#"["7"]"#]);
}

#[test]
fn the_second_spelling_counts_towards_no_limit_and_a_key_of_text_has_none() {
    let (request, limits) = (json!({"claims": {"sub": 7}}), Limits { buckets: 1, lookup_results: 1 });
    for (condition, buckets) in [("number = auth.user_id()", 2), ("CAST(number AS text) = auth.user_id()", 1)]
    {
        let world = World::of(&stream(&format!("SELECT id FROM t WHERE {condition}")), tables());
        assert_eq!(world.resolve_within(&request, limits).unwrap().len(), buckets, "{condition}");
    }
}

#[test]
fn a_lookups_new_rows_are_followed_for_a_user_with_two_spellings() {
    let query =
        "SELECT * FROM t WHERE a IN (SELECT p.id FROM p, m WHERE p.crew = m.crew AND m.who = auth.user_id()
        AND m.kind = subscription.parameter('kind'))";
    let plan = bucketsync_rules::Plan::compile(
        &json!({"config": {"edition": 3}, "streams": {"s": {"query": query}}}).to_string(),
    )
    .unwrap();
    let kinds = ["a", "b", "c", "d", "e"].map(|it| json!({"kind": it}));
    let subscriptions = kinds.each_ref().map(|it| bucketsync_rules::Subscription {
        stream: "s",
        parameters: it.as_object(),
        override_priority: None,
    });
    let querier = plan.querier(json!({"sub": "7"}).as_object().unwrap(), None, false, &subscriptions);
    let lookups = querier.reach(&plan, Default::default(), |_, _, _| {}).unwrap().lookups;
    let ((members, key), paths) = lookups.last().unwrap();
    let rows = ["[1]".to_owned()].into();
    let reached =
        querier.reach_through(&plan, Default::default(), (*members, key, *paths), rows, |_, _, visit| {
            visit("[2]")
        });
    assert_eq!(reached.unwrap().unwrap().buckets[0].parameters, "[2]");
}

#[test]
fn an_id_does_not_stand_for_the_number_that_another_query_gives_for_the_same_parameter() {
    let config = "bucket_definitions: {b: {data: [SELECT id FROM t WHERE crew = bucket.p], parameters:
        [SELECT crew AS p FROM members WHERE text = request.user_id(), SELECT request.user_id() AS p]}}";
    let world = World::of(config, tables());
    assert_eq!([ids(&world, json!("7")), ids(&world, json!("1"))], ["a", ""]);
}

#[test]
fn an_id_that_looks_like_a_path_reads_nobody_elses_member() {
    let tables =
        json!({"t": [{"id": "a", "crew": 1}], "crews": [{"id": 1, "acl": {"ann": "read", "$.bob": "read"}}]});
    for (key, wanted) in [
        ("auth.user_id()", ["a", "", "a"]),
        ("lower(auth.user_id())", ["a", "", "a"]),
        ("CASE WHEN auth.user_id() = 'ann' THEN '$.ann' ELSE '$.nobody' END", ["a", "", ""]),
        ("('$.' || auth.user_id())", ["a", "", ""]),
    ] {
        let query =
            format!("SELECT id FROM t WHERE crew IN (SELECT id FROM crews WHERE acl ->> {key} = 'read')");
        let world = World::of(&stream(&query), tables.clone());
        assert_eq!(["ann", "$.ann", "$.bob"].map(|it| ids(&world, json!(it))), wanted, "{key}");
    }
}
