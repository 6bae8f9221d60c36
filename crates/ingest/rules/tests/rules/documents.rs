//! Rows with no fixed columns: what `*` gives of them, and what an absent field may not decide.

use bucketsync_model::{Catalog, Document, Value};
use bucketsync_rules::{ColumnType, Plan, Revision, Schema, Severity, SourceColumn, SourceTable, Star, View};
use serde_json::{Value as Json, json};

use crate::world::{World, compile, config, stream, to_value, user, with_nulls};

fn insert<'a>(world: &mut World, table: &str, fields: impl IntoIterator<Item = (&'a str, Value<'a>)>) {
    let mut bytes = Vec::new();
    fields.into_iter().for_each(|(name, value)| Document::push(&mut bytes, name, &value));
    let columns = vec![("_id", Star::Always), ("document", Star::Fields)];
    let views = [View { schema: "public", table, columns, ..Default::default() }];
    let bound = world.plan.bind_views(&views, &[], &[], 0..world.plan.definitions().len());
    world.evaluate(&bound, &[Value::Null, Value::Blob(bytes.into())]);
}

fn world(config: &str, collections: Json) -> World {
    let mut world = World::new(compile(config));
    for (name, documents) in collections.as_object().unwrap() {
        for fields in documents.as_array().unwrap().iter().map(|it| it.as_object().unwrap()) {
            insert(&mut world, name, fields.iter().map(|(name, value)| (name.as_str(), to_value(value))));
        }
    }
    world
}

fn sent(config: &str, document: Json) -> (String, Json) {
    let row = world(config, json!({"t": [document]})).rows(&user("ada")).pop_first().unwrap();
    (row.id, serde_json::from_str(&row.data).unwrap())
}

fn review(config: &str) -> Vec<(Severity, String)> {
    let (name, type_name) = ("document".into(), "document".into());
    let columns = vec![SourceColumn {
        name,
        class: ColumnType::Document,
        modifier: Default::default(),
        type_name,
        is_nullable: false,
    }];
    let (plan, tables) = (
        compile(config),
        [SourceTable { tag: None, key: Vec::new(), schema: "public".into(), name: "t".into(), columns }],
    );
    let found = plan.review(&tables);
    assert_eq!(plan.faults(&tables).len(), found.iter().filter(|it| it.severity == Severity::Error).count());
    let subject = |message: &str| message.split('`').rev().nth(1).unwrap_or(message).into();
    found.into_iter().map(|it| (it.severity, subject(&it.message))).collect()
}

#[test]
fn a_star_gives_each_documents_own_fields_as_its_edition_says() {
    let document = || json!({"_id": "k", "_v": 1, "a\"b": null, "n": 2});
    let query = "SELECT _id AS id, *, n + 1 AS m FROM t";
    let all =
        |edition, document| sent(&format!("# optional-fields: m\n{}", config(edition, query)), document);
    assert_eq!(all(3, document()).1, json!({"id": "k", "_id": "k", "_v": 1, "a\"b": null, "n": 2, "m": 3}));
    assert_eq!(all(1, document()).1, json!({"id": "k", "a\"b": null, "n": 2, "m": 3}));
    assert_eq!(
        all(3, json!({"_id": "k", "id": "own"})),
        ("k".into(), json!({"id": "k", "_id": "k", "m": null}))
    );
    assert_eq!(all(1, json!({"_id": "k", "id": "own"})), ("k".into(), json!({"id": "k", "m": null})));
    assert_eq!(sent(&stream("SELECT * FROM t"), json!({"id": 7})), ("7".into(), json!({"id": 7})));
}

#[test]
fn a_number_that_is_not_finite_is_sent_as_null_and_is_not_null_to_a_condition() {
    let config = stream("SELECT *, x AS y FROM t WHERE x IS NOT NULL");
    let mut world = World::new(compile(&format!("# optional-fields: y\n{config}")));
    for (id, x) in [(1, f64::NAN), (2, f64::INFINITY)] {
        insert(&mut world, "t", [("id", Value::Integer(id)), ("x", Value::Real(x)), ("b", Value::NAN)]);
    }
    let data = Vec::from_iter(world.rows(&user("ada")).into_iter().map(|row| row.data));
    assert_eq!(data, [r#"{"y":null,"id":1,"x":null}"#, r#"{"y":null,"id":2,"x":null}"#]);
}

#[test]
fn an_absent_field_opens_no_filter_unless_it_is_listed_as_optional() {
    let documents = json!({"t": [
        {"id": "absent", "hidden": 1, "meta": {"hidden": 1}},
        {"id": "null", "private": null, "meta": {"private": null}},
        {"id": "set", "private": 1, "meta": {"private": 1}},
    ]});
    for (edition, condition) in [
        (1, "NOT private"),
        (1, "private IS NULL"),
        (1, "meta -> 'private' IS NULL"),
        (3, "private IS NULL"),
        (3, "private IS NOT TRUE"),
        (3, "ifnull(private, 0) = 0"),
        (3, "typeof(private) != 'integer'"),
        (3, "CASE WHEN private THEN 0 ELSE 1 END"),
        (3, "meta ->> 'private' IS NULL"),
        (3, "json_extract(meta, '$.private') IS NULL"),
        (3, "iif(private, 'nobody', 'ada') = auth.user_id()"),
        (3, r#"iif(private, '{"owner":"bo"}', '{"owner":"ada"}') ->> 'owner' = auth.user_id()"#),
        (3, r#"'{"owner":"ada","boss":"bo"}' ->> iif(private, 'boss', 'owner') = auth.user_id()"#),
    ] {
        let strict = config(edition, &format!("SELECT id, * FROM t WHERE {condition}"));
        let strict = with_nulls(if edition == 1 { "powersync" } else { "source" }, &strict);
        let lenient = format!("# optional-fields: other, private\n{strict}");
        let [closed, open] = [&strict, &lenient].map(|config| world(config, documents.clone()));
        assert_eq!(
            [closed.ids(&user("ada")), open.ids(&user("ada"))],
            ["null", "absent null"],
            "{condition}"
        );
        assert_eq!((closed.errors.len(), open.errors.len()), (1, 0), "{condition}");
        assert_eq!(
            (review(&strict), review(&lenient)),
            (vec![(Severity::Warning, "private".into())], vec![])
        );
        let fingerprint = |plan: &Plan| plan.definitions()[0].fingerprint;
        assert_ne!(fingerprint(&closed.plan), fingerprint(&open.plan));
        let schema = Schema { tables: &[], limits: &[] };
        assert_eq!(
            [
                open.plan.excess_over(&closed.plan, schema).len(),
                closed.plan.excess_over(&open.plan, schema).len()
            ],
            [1, 0]
        );
    }
}

#[test]
fn a_condition_that_does_not_rest_on_an_absent_field_is_decided_quietly() {
    for edition in [1, 3] {
        for (condition, ids) in
            [("a = 1", ""), ("a IS NOT NULL", ""), ("a = 1 OR b = 2", "r"), ("a AND b", "")]
        {
            let config = config(edition, &format!("SELECT id, * FROM t WHERE {condition}"));
            let world = world(&config, json!({"t": [{"id": "r", "b": 2}]}));
            assert_eq!((&*world.ids(&user("ada")), world.errors.len(), review(&config)), (ids, 0, vec![]));
        }
        let either = config(edition, "SELECT * FROM t WHERE a IS NULL OR b = 2");
        assert_eq!(world(&either, json!({"t": [{"id": "r", "b": 2}]})).ids(&user("ada")), "r");
    }
}

#[test]
fn an_absent_field_lifts_no_denial() {
    let ids = |condition: &str, row: Json, block: Json| {
        let config = stream(&format!("SELECT id, * FROM t WHERE {condition}"));
        world(&config, json!({"t": [row], "blocks": [block]})).ids(&user("ada"))
    };
    let unless =
        "NOT EXISTS (SELECT 1 FROM blocks WHERE blocks.unit = t.unit AND who = auth.user_id() AND active)";
    let row = || json!({"id": "r", "unit": 1});
    assert_eq!(ids(unless, row(), json!({"unit": 1, "who": "ada", "active": 0})), "r");
    assert_eq!(ids(unless, row(), json!({"unit": 1, "who": "ada", "enabled": 1})), "");
    assert_eq!(ids(unless, row(), json!({"unit": 1, "user": "ada", "active": 1})), "");
    assert_eq!(ids(unless, row(), json!({"part": 1, "who": "ada", "active": 1})), "");
    let renamed = || json!({"id": "r", "part": 1});
    assert_eq!(ids(unless, renamed(), json!({"unit": 1, "who": "ada", "active": 1})), "");
    let not_in = "unit NOT IN (SELECT unit FROM blocks WHERE who = auth.user_id())";
    assert_eq!(ids(not_in, row(), json!({"unit": 2, "who": "ada"})), "r");
    assert_eq!(ids(not_in, row(), json!({"part": 1, "who": "ada"})), "");
    assert_eq!(ids(not_in, renamed(), json!({"unit": 1, "who": "ada"})), "");
}

#[test]
fn an_absent_field_removes_no_mask() {
    for mask in ["iif(private, NULL, body)", "ifnull(private, body)", "iif(meta ->> 'private', '-', body)"] {
        let config = stream(&format!("SELECT id, {mask} AS body FROM t"));
        let body = |document| sent(&config, document).1["body"].clone();
        assert_eq!(
            body(json!({"id": 1, "private": null, "meta": {"private": 0}, "body": "b"})),
            "b",
            "{mask}"
        );
        assert_eq!(
            body(json!({"id": 1, "hidden": 1, "meta": {"hidden": 1}, "body": "b"})),
            Json::Null,
            "{mask}"
        );
        assert_eq!(review(&config).len(), 1);
    }
}

#[test]
fn an_absent_field_removes_no_mask_that_is_inside_another_function() {
    for (mask, shown) in [
        ("iif(private, NULL, meta) ->> 'body'", json!("b")),
        ("json_extract(iif(private, '{}', meta), '$.body')", json!("b")),
        ("meta ->> iif(private, 'none', 'body')", json!("b")),
        ("substring(body, 1, ifnull(private, 9))", json!("b")),
        ("replace(body, ifnull(private, '?'), '')", json!("b")),
        ("coalesce(private, body, '')", json!("b")),
        ("pay * iif(private, 0, 1)", json!(7)),
        ("pay * ifnull(private, 1)", json!(7)),
        ("pay * (1 - ifnull(private, 0))", json!(7)),
        ("pay + ifnull(private, 0)", json!(7)),
        ("pay / ifnull(private, 1)", json!(7)),
        ("iif(private, NULL, '') || body", json!("b")),
        ("substring(ifnull(private, '') || body, 1, 4)", json!("b")),
        ("private IS NULL AND pay > 5", json!(1)),
    ] {
        let strict = with_nulls("source", &stream(&format!("SELECT id, {mask} AS v FROM t")));
        let value = |config: &str, flag: &str| {
            sent(config, json!({"id": 1, flag: null, "meta": {"body": "b"}, "body": "b", "pay": 7})).1["v"]
                .clone()
        };
        let listing = |names| format!("# optional-fields: {names}\n{strict}");
        assert_eq!(value(&strict, "private"), shown, "{mask}");
        assert_eq!(value(&strict, "hidden"), Json::Null, "{mask}");
        assert_eq!(value(&listing("meta, body"), "hidden"), Json::Null, "{mask}");
        assert_eq!(value(&listing("private"), "hidden"), shown, "{mask}");
        let mut found = review(&strict);
        // MongoDB keeps a quotient's fraction, and PowerSync Service does not.
        if mask.contains('/') {
            let (severity, message) = found.pop().unwrap();
            assert!(
                severity == Severity::Warning && message.contains("it computes this as SQLite does"),
                "{message}"
            );
        }
        assert_eq!(found, [(Severity::Warning, "private".into())], "{mask}");
    }
    let joined =
        stream("SELECT id, upper(ifnull(title, '') || ':' || body) AS a, ifnull(n, 0) + 1 AS b FROM t");
    assert_eq!(sent(&joined, json!({"id": 1, "body": "b"})).1, json!({"id": 1, "a": ":B", "b": 1}));
}

#[test]
fn an_absent_member_removes_no_mask_from_another_of_the_same_field() {
    let config = stream("SELECT id, iif(meta ->> 'private', NULL, meta ->> 'body') AS v FROM t");
    let value = |flag: &str| sent(&config, json!({"id": 1, "meta": {flag: 0, "body": "b"}})).1["v"].clone();
    assert_eq!([value("private"), value("hidden")], [json!("b"), Json::Null]);
}

#[test]
fn a_mask_beside_a_star_is_refused_and_sends_no_other_field() {
    for mask in ["'***'", "NULL", "0", "substring(ssn, 1, 2)", "last_digits", "upper(initials)"] {
        let config = stream(&format!("SELECT *, _id AS id, {mask} AS ssn FROM t"));
        assert_eq!(review(&config), [(Severity::Error, "ssn".into())]);
        assert!(sent(&config, json!({"_id": 1, "tax_id": "secret"})).1.get("tax_id").is_none());
        assert_eq!(review(&format!("# optional-fields: ssn\n{config}")), []);
    }
    assert_eq!(
        review(&with_nulls(
            "source",
            &stream("SELECT *, _id AS id, base64(photo) AS photo, CAST(a AS text) AS a FROM t")
        )),
        []
    );
}

#[test]
fn a_field_whose_capitals_are_folded_away_is_reported_and_cannot_be_listed_as_optional() {
    let config = |condition: &str| stream(&format!("SELECT id FROM t WHERE {condition}"));
    assert_eq!(review(&config("t.ownerId = auth.user_id()")), [(Severity::Warning, "ownerid".into())]);
    assert_eq!(review(&config("OWNER = auth.user_id()")), []);
    let listed = format!("# optional-fields: deletedat\n{}", config("deletedAt IS NULL"));
    assert_eq!(review(&listed), [(Severity::Error, "deletedat".into())]);
    let quoted = format!("# optional-fields: deletedAt\n{}", config(r#""deletedAt" IS NULL"#));
    assert_eq!(review(&quoted), []);
    assert_eq!(
        world(&quoted, json!({"t": [{"id": "kept"}, {"id": "gone", "deletedAt": 1}]})).ids(&user("ada")),
        "kept"
    );
}

#[test]
fn a_query_with_no_id_is_refused_and_a_star_falls_back_on_the_documents_own() {
    assert_eq!(review(&stream("SELECT _id, title FROM t")), [(Severity::Error, "id".into())]);
    assert_eq!(review(&stream("SELECT * FROM t")), []);
    let documents = json!({"t": [{"_id": "a"}, {"_id": "b"}, {"_id": "x", "id": "c"}]});
    assert_eq!(world(&stream("SELECT * FROM t"), documents).ids(&user("ada")), "a b c");
    assert_eq!(review(&stream("SELECT _id AS id, * FROM t")), []);
}

#[test]
fn a_named_id_wins_over_a_field_of_that_name() {
    let documents = json!({"t": [{"_id": "a", "id": 1}, {"_id": "b", "id": 1}]});
    assert_eq!(world(&stream("SELECT _id AS id, * FROM t"), documents).ids(&user("ada")), "a b");
}

#[test]
fn an_absent_field_of_a_grant_lifts_no_denial() {
    let config = stream(
        "SELECT _id AS id FROM t WHERE crew IN (SELECT crew FROM members WHERE who = auth.user_id() \
         AND NOT EXISTS (SELECT 1 FROM bans WHERE bans.role = members.role))",
    );
    let members = json!([
        {"who": "ada", "crew": 1, "renamed": "temp"},
        {"who": "bo", "crew": 1, "role": "temp"},
        {"who": "cy", "crew": 1, "role": null},
    ]);
    let world = world(
        &config,
        json!({"t": [{"_id": "a", "crew": 1}], "bans": [{"role": "temp"}], "members": members}),
    );
    assert_eq!(["ada", "bo", "cy"].map(|it| world.ids(&user(it))), ["", "", "a"]);
}

/// Release 0.4.0 filed a decimal as text. A lookup that stayed so would no longer meet the rows that it grants or denies.
#[test]
fn an_upgrade_checks_a_collection_that_only_a_lookup_reads() {
    let plan = compile(&stream(
        "SELECT _id AS id FROM t WHERE crew IN (SELECT crew FROM members WHERE who = auth.user_id())",
    ));
    let columns = vec![("_id", Star::Always), ("document", Star::Fields)];
    let views = [View { schema: "public", table: "members", columns, ..Default::default() }];
    assert!(plan.bind_views(&views, &[], &[], 0..plan.definitions().len()).depends_on_types());
}

#[test]
fn a_field_whose_absence_fails_a_nodes_test_is_reported() {
    let query = |test: &str| format!("SELECT id FROM t WHERE folder IN (SELECT _id FROM f WHERE {test})");
    let config = |test: &str| with_nulls("powersync", &stream(&query(test)));
    for test in [
        "auth.user_id() NOT IN who",
        "coalesce(who, auth.user_id()) = auth.user_id()",
        "NOT EXISTS (SELECT 1 FROM bans WHERE bans._id = f.who)",
    ] {
        assert_eq!(review(&config(test)), [(Severity::Warning, "who".into())], "{test}");
        assert_eq!(review(&format!("# optional-fields: who\n{}", config(test))), [], "{test}");
    }
    for test in ["level <= auth.parameter('level')", "who = auth.user_id() AND until > now()"] {
        assert_eq!(review(&config(test)), [], "{test}");
    }
}

#[test]
fn a_stored_query_that_is_wrong_on_any_source_is_held() {
    let column = SourceColumn {
        name: "d".into(),
        class: ColumnType::Document,
        modifier: Default::default(),
        type_name: "d".into(),
        is_nullable: false,
    };
    let documents = [SourceTable {
        tag: None,
        key: Vec::new(),
        schema: "public".into(),
        name: "t".into(),
        columns: vec![column],
    }];
    let config = stream("SELECT id FROM t WHERE meta -> 'state' != 'private'");
    let catalog = Catalog { config, language_revision: Revision::Current as u32, ..Catalog::default() };
    assert_eq!(Plan::compile_stored(&catalog).unwrap().faults(&documents).len(), 1);
}
