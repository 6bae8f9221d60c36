//! Where one query means different things in different editions, as it does on PowerSync Service.

use serde_json::{Value as Json, json};

use crate::world::{World, config, definition, stream, with_nulls};

fn tables() -> Json {
    json!({"t": [
        {"id": 1, "s": null, "flag": null, "acl": {"blocked": "ada"}},
        {"id": 2, "s": "a", "flag": false, "acl": "\"ada\""},
        {"id": 3, "s": "b", "flag": true, "acl": ["ada"]},
    ]})
}

fn ids(config: &str) -> String {
    let claims = json!({"sub": "ada", "roles": {"a": "b"}, "n": 2, "parameters": {"admin": true}});
    World::of(config, tables()).ids(&json!({"claims": claims, "parameters": {"s": "a"}}))
}

fn with_sqlite(query: &str) -> String {
    stream(query).replace("\"edition\":3", "\"edition\":3,\"unstable_sqlite_expression_engine\":true")
}

#[test]
fn a_star_leaves_out_private_columns_and_yields_to_an_alias_before_edition_3() {
    let row = json!({"t": [{"_secret": "x", "email": "real", "id": 1}]});
    for (edition, columns, expected) in [
        (1, "*", r#"{"email":"real","id":1}"#),
        (2, "*, _secret", r#"{"email":"real","id":1,"_secret":"x"}"#),
        (3, "*", r#"{"_secret":"x","email":"real","id":1}"#),
        (1, "'hidden' AS email, *", r#"{"email":"hidden","id":1}"#),
        (2, "'hidden' AS email, *", r#"{"email":"hidden","id":1}"#),
        (2, "NULL AS email, *", r#"{"email":"real","id":1}"#),
        (3, "'hidden' AS email, *", r#"{"email":"real","_secret":"x","id":1}"#),
        (3, "*, 'hidden' AS email", r#"{"_secret":"x","email":"hidden","id":1}"#),
    ] {
        let world = World::of(&config(edition, &format!("SELECT {columns} FROM t")), row.clone());
        assert_eq!(world.rows(&json!({})).pop_first().unwrap().data, expected, "{edition}: {columns}");
    }
}

#[test]
fn null_and_what_is_no_array_follow_the_edition() {
    for (filter, [second, third, sqlite]) in [
        ("s != 'a'", ["3", "1 3", "3"]),
        ("NOT (s != 'a')", ["1 2", "2", "2"]),
        ("NOT flag", ["1 2", "1 2", "2"]),
        ("connection.parameter('absent') != 'guest'", ["", "1 2 3", ""]),
        ("auth.user_id() IN acl", ["3", "1 2 3", "1 2 3"]),
        ("'bo' NOT IN acl", ["3", "3", "3"]),
        ("id IN auth.parameter('n')", ["", "", "2"]),
    ] {
        let query = format!("SELECT * FROM t WHERE {filter}");
        let found = [config(2, &query), config(3, &query), with_sqlite(&query)]
            .map(|config| ids(&with_nulls("powersync", &config)));
        assert_eq!(found, [second, third, sqlite], "{filter}");
    }
}

#[test]
fn the_rarer_forms_that_powersync_takes_give_its_rows() {
    const BY_S: &str = "SELECT * FROM t WHERE s = bucket.p";
    for (config, expected) in [
        (config(1, r#"SELECT * FROM "default.public".t"#), "1 2 3"),
        (definition("SELECT value AS p FROM json_each(request.jwt() -> 'roles')", BY_S), "3"),
        (definition("SELECT p FROM json_each(request.jwt() -> 'roles')", BY_S), ""),
        (definition("SELECT request.parameter('s') AS p", BY_S), "2"),
        (definition("SELECT token_parameters.admin", "SELECT * FROM t WHERE bucket.admin"), "1 2 3"),
        (stream("SELECT t.* FROM t, json_each(auth.parameter('roles')) AS r WHERE t.s = r.key"), "2"),
        (stream("SELECT n AS id FROM (SELECT id + 1 FROM t) AS x (n)"), "2 3 4"),
        (stream("SELECT * FROM t WHERE connection.parameters('s')"), ""),
    ] {
        assert_eq!(ids(&config), expected, "{config}");
    }
}

#[test]
fn without_fixed_json_extract_a_null_element_is_text_only_with_powersyncs_nulls() {
    let config = definition(
        "SELECT value AS p FROM json_each(user_parameters.a)",
        "SELECT * FROM t WHERE id = bucket.p",
    );
    let parameters =
        |config: &str| World::of(config, json!({})).parameters(&json!({"parameters": {"a": [1, null]}}));
    assert_eq!(parameters(&with_nulls("powersync", &config)), [r#"["null"]"#, "[1]"]);
    assert_eq!(parameters(&config), ["[1]"]);
}

#[test]
fn without_fixed_json_extract_a_json_null_matches_no_text_and_no_other_null() {
    for test in ["owner = auth.parameter('a')", "auth.parameter('b') IN tags", "auth.parameter('a') IN tags"]
    {
        let query = format!("SELECT id FROM t WHERE {test}");
        let config = json!({"config": {"edition": 3, "fixed_json_extract": false}, "streams": {"s": {"auto_subscribe": true, "query": query}}}).to_string();
        let count = |config: &str| {
            let world = World::of(config, json!({"t": [{"id": 1, "owner": "null", "tags": "[null]"}]}));
            world.rows(&json!({"claims": {"sub": "ann", "a": null, "b": "null"}})).len()
        };
        assert_eq!([count(&with_nulls("powersync", &config)), count(&config)], [1, 0], "{test}");
    }
}

#[test]
fn json_that_a_column_extracts_is_written_as_javascript_writes_it() {
    let doc = r#"{"in": {"b": 1.50, "10": "\u00e9", "b": [1e2, 9007199254740993], "2": null}}"#;
    let world = World::of(&stream("SELECT doc -> 'in' AS id FROM t"), json!({"t": [{"doc": doc}]}));
    let data: Json = serde_json::from_str(&world.rows(&json!({})).pop_first().unwrap().data).unwrap();
    assert_eq!(data["id"], r#"{"2":null,"10":"é","b":[100.0,9007199254740993]}"#);

    let deep = format!("{}1.50{}", "[".repeat(100_000), "]".repeat(100_000));
    let world = World::of(&stream("SELECT 1 AS id, doc -> 0 AS v FROM t"), json!({"t": [{"doc": deep}]}));
    assert_eq!(world.ids(&json!({})), "1");
}

#[test]
fn options_of_source_tables_are_taken_unless_they_filter() {
    let compile = |options: &str| {
        let config = format!("config: {{edition: 3, source_table_options: {{t: {options}}}}}\nstreams: {{}}");
        bucketsync_rules::Plan::compile(&config).map(drop).map_err(|errors| errors.to_string())
    };
    assert_eq!(["{}", "{mongodb_filter_expression: disabled}"].map(compile), [Ok(()), Ok(())]);
    assert!(compile("{mongodb_filter_expression: {$eq: [$a, 1]}}").unwrap_err().contains("MongoDB"));
}
