//! What `nulls` decides, and which queries it concerns.

use bucketsync_model::Catalog;
use bucketsync_rules::{Plan, Revision};
use serde_json::json;

use crate::against_sqlite::seeds;
use crate::typed::{Case, schema};
use crate::world::{World, compile, config, definition, stream, user, with_nulls};

fn ids(config: &str) -> String {
    let tables = json!({
        "t": [
            {"id": 1, "s": null, "flag": null, "tags": null},
            {"id": 2, "s": "a", "flag": false, "tags": ["x", null]},
            {"id": 3, "s": "b", "flag": true, "tags": ["x"]},
            {"id": 4, "s": null, "flag": true, "tags": []},
        ],
        "u": [{"t": 1, "owner": "ada", "off": null}, {"t": 2, "owner": "ada", "off": false}],
    });
    World::of(config, tables).ids(&user("ada"))
}

fn stored_by_0_4(config: &str) -> Plan {
    let language_revision = Revision::Spares as u32;
    Plan::compile_stored(&Catalog { config: config.into(), language_revision, ..Catalog::default() }).unwrap()
}

#[test]
fn null_is_unknown_unless_the_config_asks_for_powersyncs_meaning() {
    for (filter, source, powersync) in [
        ("NOT flag", "2", "1 2"),
        ("s != 'a'", "3", "1 3 4"),
        ("NOT (s = 'a' OR flag)", "", "1"),
        ("NOT (s = 'a' AND flag)", "2 3", "1 2 3 4"),
        ("s NOT BETWEEN 'a' AND 'a'", "3", "1 3 4"),
        ("NOT s LIKE 'a%'", "3", "1 3 4"),
        ("NOT s IN ('a', 'c')", "3", "1 3 4"),
        ("s NOT IN '[\"a\", null]'", "", "1 3 4"),
        ("s NOT IN tags", "3 4", "1 2 3 4"),
        ("NOT (s = ANY(tags))", "3 4", "1 2 3 4"),
        ("NOT (tags && '[\"y\"]')", "2 3 4", "1 2 3 4"),
        ("(flag AND s = 'b') = false", "2", "1 2 4"),
        ("(flag OR s = 'b') IS NULL", "1", ""),
        ("(s != 'a') IS NOT TRUE", "1 2 4", "2"),
        ("iif(NOT flag, 1, 0)", "2", "1 2"),
        ("id IN (SELECT t FROM u WHERE owner = auth.user_id() AND NOT off)", "2", "1 2"),
        ("NOT EXISTS (SELECT 1 FROM u WHERE u.t = t.id AND NOT off)", "1 3 4", "3 4"),
        ("NOT (flag OR id IN (SELECT t + 2 FROM u))", "2", "1 2"),
        ("NOT (s = 'a' AND auth.user_id() = 'ada')", "3", "1 3 4"),
        ("(s = 'a' AND auth.user_id() = 'ada') IS NOT TRUE", "1 3 4", "1 3 4"),
        ("NOT EXISTS (SELECT 1 WHERE t.s = 'a')", "1 3 4", "1 3 4"),
        ("hex(s) != '61'", "3", "1 3 4"),
        ("NOT json_valid(s)", "2 3", "1 2 3 4"),
        ("flag IS NOT TRUE", "1 2", "1 2"),
        ("s IS DISTINCT FROM 'a'", "1 3 4", "1 3 4"),
    ] {
        let unnamed = stream(&format!("SELECT * FROM t WHERE {filter}"));
        let found = [&unnamed, &with_nulls("source", &unnamed), &with_nulls("powersync", &unnamed)];
        assert_eq!(found.map(|config| ids(config)), [source, source, powersync], "{filter}");
    }
    assert_eq!([1, 2].map(|edition| ids(&config(edition, "SELECT * FROM t WHERE NOT flag"))), ["2", "2"]);
    assert_eq!(ids(&stream("SELECT * FROM t WHERE auth.parameter('role') != 'guest'")), "");
}

#[test]
fn the_other_dialects_follow_the_setting_too() {
    let sqlite = stream("SELECT * FROM t WHERE s NOT IN tags")
        .replace("\"edition\":3", "\"edition\":3,\"unstable_sqlite_expression_engine\":true");
    assert_eq!([ids(&sqlite), ids(&with_nulls("powersync", &sqlite))], ["3 4", "2 3"]);
    for member in ["tags ->> 1", "tags ->> '$[1]'", "tags ->> (id - 1)"] {
        let legacy = config(1, &format!("SELECT * FROM t WHERE id = 2 AND {member} != 'secret'"));
        assert_eq!([ids(&legacy), ids(&with_nulls("powersync", &legacy))], ["", "2"], "{member}");
    }
    let is_null = config(1, "SELECT * FROM t WHERE id = 2 AND tags -> 1 IS NULL");
    assert_eq!([ids(&is_null), ids(&with_nulls("powersync", &is_null))], ["", "2"]);
    let by_claim = definition("SELECT WHERE request.jwt() ->> 'a.role' != 'guest'", "SELECT * FROM t");
    let world = World::of(&by_claim, json!({"t": [{"id": 1}]}));
    let ids = [json!(null), json!("staff")].map(|role| world.ids(&json!({"claims": {"a": {"role": role}}})));
    assert_eq!(ids, ["", "1"]);
}

#[test]
fn a_null_lifts_no_mask() {
    let config = stream("SELECT id, CASE WHEN NOT private THEN body END AS body FROM t");
    let world = World::of(&config, json!({"t": [{"id": 1, "private": null, "body": "secret"}]}));
    assert_eq!(world.rows(&user("ada")).pop_first().unwrap().data, r#"{"id":1,"body":null}"#);
}

#[test]
fn a_config_that_names_no_meaning_is_warned_where_a_null_can_arise() {
    let is_warned = |config: &str| {
        let plan = compile(config);
        [plan.warnings(), &plan.review(&schema())]
            .concat()
            .iter()
            .any(|it| it.fix.contains("`nulls: source`"))
    };
    for (filter, expected) in [
        ("NOT flag", true),
        ("s != 'a'", true),
        ("auth.parameter('role') != 'guest'", true),
        ("id NOT IN '[1, null]'", true),
        ("id != 1 AND auth.user_id() != 'guest'", false),
        ("s IS NOT NULL AND s != 'a'", false),
        ("s IS NULL OR s != 'a'", false),
        ("NOT coalesce(flag, false) AND (s = 'a' OR n = 1)", false),
        ("NOT at > now()", false),
    ] {
        let unnamed = stream(&format!("SELECT * FROM t WHERE {filter}"));
        assert_eq!(is_warned(&unnamed), expected, "{filter}");
        assert!(!is_warned(&with_nulls("source", &unnamed)), "{filter}");
    }
}

#[test]
fn a_config_of_release_0_4_keeps_its_buckets_and_names_the_queries_concerned() {
    let config = "config: {edition: 3}
streams:
  plain:
    query: SELECT * FROM t WHERE s IS NOT NULL AND (n = 1 OR flag IS NOT TRUE) AND ifnull(s, '') != 'a'
  concerned:
    query: SELECT * FROM u WHERE NOT flag";
    let fingerprints = |plan: &Plan| Vec::from_iter(plan.definitions().iter().map(|it| it.fingerprint));
    let (stored, anew) = (stored_by_0_4(config), compile(config));
    let [before, after] = [&stored, &anew].map(fingerprints);
    assert!(before[0] == after[0] && before[1] != after[1]);
    for plan in [&stored, &anew] {
        assert_eq!(Vec::from_iter(plan.queries_that_depend_on_nulls().iter().map(|it| it.line)), [6]);
    }
    let found = stored.review(&schema());
    assert!(
        matches!(&found[..], [only] if only.message.starts_with("`SELECT * FROM u WHERE NOT flag` still"))
    );

    // A rollback and a start on empty disks give it the same buckets, in any style of config.
    let block = config.replace(" {edition: 3}", "\n  edition: 3");
    let (query, legacy) = (
        "SELECT * FROM t WHERE NOT flag",
        "bucket_definitions:\n  b:\n    data: [SELECT * FROM t WHERE NOT flag]",
    );
    for text in [config, &block, legacy, &stream(query), &self::config(1, query)] {
        let resumed = Plan::compile_resumed(text, &Default::default()).unwrap();
        assert_eq!(fingerprints(&resumed), fingerprints(&stored_by_0_4(text)), "{text}");
        assert_ne!(fingerprints(&resumed), fingerprints(&compile(text)), "{text}");
    }
}

#[test]
fn no_random_config_that_is_not_named_changes_its_rows_or_buckets_with_nulls() {
    let (mut named, mut alike) = (0, 0);
    for seed in seeds() {
        let case = Case::new(seed);
        let Ok(after) = Plan::compile(&case.config) else { continue };
        let before = stored_by_0_4(&case.config);
        if !before.queries_that_depend_on_nulls().is_empty() {
            named += 1;
            continue;
        }
        let fingerprints = |plan: &Plan| Vec::from_iter(plan.definitions().iter().map(|it| it.fingerprint));
        assert_eq!(fingerprints(&before), fingerprints(&after), "seed {seed}: {}", case.config);
        let (before, after) = (case.world(before), case.world(after));
        for request in &case.requests {
            assert_eq!(before.rows(request), after.rows(request), "seed {seed}: {}", case.config);
        }
        alike += 1;
    }
    assert!(named > seeds().end / 50 && alike > seeds().end / 3, "{named} named, {alike} alike");
}
