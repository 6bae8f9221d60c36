//! Bucket definitions.

use bucketsync_model::Value;
use bucketsync_rules::{DefinitionKind, Limits};
use serde_json::{Value as Json, json};

use crate::world::{World, compile, definition, user};

fn tables() -> Json {
    json!({
        "lists": [
            {"id": 1, "owner": "ada", "members": ["bo"], "open": true},
            {"id": 2, "owner": "bo", "members": ["ada", "cy"], "open": false},
            {"id": 3, "owner": null, "members": null, "open": true},
        ],
        "items": [
            {"id": "a", "list": 1, "also": [2]},
            {"id": "b", "list": 2.0, "also": []},
            {"id": "c", "list": "1", "also": [3, 3]},
            {"id": "d", "list": null, "also": [null]},
            {"id": "e", "list": 3, "also": null},
        ],
    })
}

#[test]
fn every_form_of_parameter_query_gives_its_rows() {
    let request = json!({
        "claims": {"sub": "ada", "list": 2, "admin": true, "parameters": {"list": 3, "user_id": "bo"}},
        "parameters": {"list": "1", "lists": [1, 3, null]},
    });
    for (parameters, expected) in [
        ("SELECT id AS p FROM lists WHERE owner = request.user_id()", "a"),
        ("SELECT lists.id AS p FROM lists WHERE token_parameters.user_id = lists.owner", "a"),
        ("SELECT id AS p FROM lists WHERE request.user_id() IN members", "b"),
        ("SELECT id AS p FROM lists WHERE owner = request.user_id() OR request.user_id() IN members", "a b"),
        ("SELECT id AS p FROM lists WHERE id IN request.parameters() -> 'lists' AND owner IS NULL", "e"),
        ("SELECT id AS p FROM lists WHERE open AND request.jwt() ->> 'admin'", "a e"),
        ("SELECT id AS p FROM lists WHERE owner = request.jwt() ->> 'absent'", ""),
        ("SELECT request.jwt() ->> 'list' AS p", "b"),
        ("SELECT request.jwt() ->> 'parameters.list' AS p", "e"),
        ("SELECT token_parameters.list AS p", "e"),
        ("SELECT user_parameters.list AS p", "c"),
        ("SELECT request.jwt() ->> 'absent' AS p", ""),
        ("SELECT value AS p FROM json_each(request.parameters() -> 'lists')", "a e"),
        ("SELECT each.value AS p FROM json_each('[1, 2]') AS each WHERE each.value > 1", "b"),
        ("SELECT true AS p WHERE token_parameters.banned IS NOT TRUE", "a"),
    ] {
        let world = World::of(&definition(parameters, "SELECT * FROM items WHERE list = bucket.p"), tables());
        assert_eq!(world.ids(&request), expected, "{parameters}");
    }
}

#[test]
fn a_data_query_can_match_by_membership_and_by_either_side_of_an_or() {
    for (data, expected) in [
        ("SELECT * FROM items WHERE bucket.p IN also", "a"),
        ("SELECT * FROM items WHERE bucket.p IN also OR list = bucket.p", "a b"),
        ("SELECT * FROM items WHERE list + 1 = bucket.p AND bucket.p IN also", "a"),
        ("SELECT * FROM items WHERE CAST(list AS integer) + 1 = bucket.p", "a c"),
    ] {
        assert_eq!(
            World::of(&definition("SELECT 2 AS p", data), tables()).ids(&user("ada")),
            expected,
            "{data}"
        );
    }
}

#[test]
fn a_parameter_query_with_no_columns_is_a_condition() {
    for parameters in [
        "SELECT WHERE request.user_id() = 'ada'",
        "SELECT FROM lists WHERE owner = request.user_id() AND open",
    ] {
        let world = World::of(&definition(parameters, "SELECT * FROM lists"), tables());
        assert_eq!((world.ids(&user("ada")), world.ids(&user("bo"))), ("1 2 3".into(), String::new()));
    }
}

#[test]
fn a_bucket_takes_the_most_urgent_priority_that_reaches_it() {
    let config = "
bucket_definitions:
  b:
    priority: 2
    parameters:
      - SELECT value AS p FROM json_each('[1, 2]')
      - SELECT 2 AS p, 0 AS _priority
    data: [SELECT * FROM items WHERE list = bucket.p]";
    let buckets = World::of(config, json!({})).resolve(&user("ada"));
    let found: Vec<_> =
        buckets.iter().map(|each| (&*each.parameters, each.priority, each.references.len())).collect();
    assert_eq!(found, [("[1]", 2, 1), ("[2]", 0, 1)]);
}

#[test]
fn rows_are_written_with_their_id_and_without_blobs() {
    let config = r#"
bucket_definitions:
  all:
    data:
      - SELECT *, upper(Name) AS name, "Mixed" AS "Kept", hex(photo) AS hex FROM people AS "Folk""#;
    let mut world = World::new(compile(config));
    let row =
        [Value::Integer(7), Value::Blob(vec![171].into()), Value::Text("é\"".into()), Value::Real(f64::NAN)];
    world.insert("people", &["id", "photo", "name", "Mixed"], &row);
    let row = world.rows(&user("ada")).pop_first().unwrap();
    assert_eq!((&*row.table, &*row.id), ("Folk", "7"));
    assert_eq!(row.data, r#"{"id":7,"name":"É\"","Mixed":null,"Kept":null,"hex":"AB"}"#);
}

#[test]
fn wildcards_match_tables_and_schemas_by_prefix() {
    let config = r#"
bucket_definitions:
  all:
    data:
      - SELECT _table_suffix AS id FROM "log_%"
      - SELECT t.schema() || '.' || t.table_name() AS id FROM "%".notes AS t"#;
    let tables =
        json!({"log_a": [{}], "logxb": [{}], "other.log_c": [{}], "other.notes": [{}], "notes2": [{}]});
    let rows = World::of(config, tables).rows(&user("ada"));
    assert_eq!(
        rows.iter().map(|row| (&*row.table, &*row.id)).collect::<Vec<_>>(),
        [("log_a", "a"), ("t", "other.notes")]
    );
}

#[test]
fn outputs_that_share_a_key_are_numbered_and_equal_ones_are_merged() {
    let config = "
bucket_definitions:
  all:
    data: [SELECT id FROM t, SELECT * FROM t, SELECT id FROM t WHERE n = 1]";
    let mut outputs = Vec::new();
    let bound = compile(config).bind("public", "t", &["id", "n"]);
    let row = [Value::Integer(5), Value::Integer(1)];
    bound
        .evaluate(&row, &mut Default::default(), |out| outputs.push((out.discriminator, out.data.to_owned())))
        .unwrap();
    assert_eq!(outputs, [(0, r#"{"id":5,"n":1}"#.into()), (1, r#"{"id":5}"#.into())]);
}

#[test]
fn a_failing_query_names_its_expression_and_spares_the_others() {
    let config = "
bucket_definitions:
  parsed: {data: [\"SELECT id, doc ->> 'a' AS a FROM t AS parsed\"]}
  guarded: {data: [\"SELECT id FROM t AS guarded WHERE NOT json_valid(doc) OR doc ->> 'a'\"]}";
    let world = World::of(config, json!({"t": [{"id": 1, "doc": "{secret"}]}));
    assert_eq!(world.rows(&user("ada")).iter().map(|row| &*row.table).collect::<Vec<_>>(), ["guarded"]);
    let expected = r#"cannot evaluate `("doc" ->> 'a')`: the text is not valid JSON"#;
    assert_eq!(world.errors.iter().map(|error| error.to_string()).collect::<Vec<_>>(), [expected]);
}

#[test]
fn binding_says_what_is_read_and_what_is_missing() {
    let plan = compile(
        "bucket_definitions:
  b:
    parameters: SELECT id AS p FROM t WHERE owner = request.user_id()
    data:
      - SELECT id, titel FROM t WHERE parent = bucket.p",
    );
    let columns = ["id", "title", "owner", "parent"];
    let bound = plan.bind("public", "t", &columns);
    assert_eq!(bound.reads(), [true, false, true, true]);
    let [missing] = bound.missing_columns() else { panic!() };
    assert_eq!((&*missing.name, missing.place.line, missing.place.column), ("titel", 5, 20));

    let lookup = plan.definitions().iter().position(|it| it.kind == DefinitionKind::Lookup);
    let starred = columns.map(|name| (name, bucketsync_rules::Star::Always));
    assert_eq!(
        plan.bind_views(
            &[bucketsync_rules::View {
                schema: "public",
                table: "t",
                columns: starred.to_vec(),
                ..Default::default()
            }],
            &[],
            &[],
            lookup
        )
        .reads(),
        [true, false, true, false]
    );
    assert!(plan.bind("other", "t", &columns).is_empty());
}

#[test]
fn limits_count_distinct_results_of_this_user_and_name_the_stream() {
    let members: Vec<_> = (0..4000).map(|n| json!({"who": if n < 2000 { "ada" } else { "bo" }, "crew": if n < 2000 { n % 20 } else { n }})).collect();
    let config = definition(
        "SELECT crew FROM members WHERE who = request.user_id()",
        "SELECT * FROM t WHERE crew = bucket.crew",
    );
    let world = World::of(&config, json!({"members": members}));
    let within =
        |who, buckets, lookup_results| world.resolve_within(&user(who), Limits { buckets, lookup_results });
    assert_eq!(within("ada", 20, 20).unwrap().len(), 20);
    assert_eq!(
        within("ada", 19, 20).unwrap_err().to_string(),
        "stream `b` takes this user over the limit of 19 buckets, by the query on line 1"
    );
    assert_eq!(within("bo", 5000, 1999).unwrap_err().what, "results from one lookup");
}

#[test]
fn a_row_with_too_many_combinations_of_elements_gives_an_error_and_no_outputs() {
    let config =
        definition("SELECT 1 AS p, 1 AS q", "SELECT id FROM t WHERE bucket.p IN a AND bucket.q IN b");
    let array: Vec<_> = (0..400).collect();
    let world = World::of(&config, json!({"t": [{"id": 1, "a": array, "b": array}]}));
    assert!(world.buckets.is_empty());
    assert!(world.errors[0].reason.contains("100,000"));
}

#[test]
fn a_wildcard_does_not_match_the_alias_of_the_default_schema() {
    use bucketsync_rules::{NamedBy, Scratch, Star, View};
    for (table, expected) in [("t", [1, 1, 0]), ("\"public%\".t", [1, 0, 1])] {
        let plan = crate::world::compile(&crate::world::stream(&format!("SELECT * FROM {table}")));
        let outputs = [NamedBy::Any, NamedBy::Name, NamedBy::Wildcard].map(|named_by| {
            let (columns, mut count) = (vec![("id", Star::Always)], 0);
            let views = [View { schema: "public", table: "t", columns, named_by, ..View::default() }];
            let row = [bucketsync_model::Value::Integer(1)];
            plan.bind_views(&views, &[], &[], [0])
                .evaluate(&row, &mut Scratch::default(), |_| count += 1)
                .unwrap();
            count
        });
        assert_eq!(outputs, expected, "{table}");
    }
}
