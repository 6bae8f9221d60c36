//! What cannot be compiled is refused at its place, and what is risky gets a warning.

use bucketsync_rules::{Diagnostic, Plan, Severity};

use crate::world::{compile, definition, stream};

fn errors(config: &str) -> Vec<Diagnostic> {
    let all = Plan::compile(config).err().unwrap_or_else(|| panic!("accepted: {config}")).0;
    all.into_iter().filter(|each| each.severity == Severity::Error).collect()
}

/// The first error's message must hold `message`, and the text from its place on must start with `at`.
#[track_caller]
fn assert_refused(config: &str, at: &str, message: &str) {
    let error = &errors(config)[0];
    let shown = error.render(config, "sync.yaml", false);
    assert!(error.message.contains(message) && config[error.place.bytes.start..].starts_with(at), "{shown}");
}

#[test]
fn sql_that_cannot_be_synced_is_refused() {
    for (query, at, message) in [
        ("SELECT * FROM t ORDER BY id", "id", "ORDER BY"),
        ("SELECT * FROM t LIMIT 5", "5", "LIMIT"),
        ("SELECT * FROM t WHERE a IN (SELECT a FROM u LIMIT 1)", "1", "LIMIT"),
        ("SELECT * FROM t WHERE a IN (SELECT a FROM u GROUP BY a)", "a)", "GROUP BY"),
        ("SELECT * FROM (SELECT DISTINCT ON (a) * FROM t) q", "SELECT DISTINCT", "DISTINCT ON"),
        ("SELECT * FROM t FOR UPDATE", "SELECT", "last clause"),
        ("SELECT * INTO u FROM t", "SELECT", "a clause"),
        ("SELECT * FROM t TABLESAMPLE SYSTEM (1)", "t ", "cannot stand in FROM"),
        ("SELECT * FROM t UNION SELECT * FROM u", "SELECT * FROM u", "UNION"),
        ("WITH w AS (SELECT 1), W AS (SELECT 2) SELECT * FROM t", "W AS", "twice"),
        ("SELECT * FROM t; SELECT * FROM u", "SELECT * FROM u", "cannot parse"),
        ("DELETE FROM t", "DELETE", "SELECT"),
        ("SELECT * FROM t WHERE count(*) > 1", "count", "aggregates"),
        ("SELECT upper(a) OVER () FROM t", "upper", "plain calls"),
        ("SELECT t.* FROM t LEFT JOIN u ON u.a = t.a", "u ON", "outer joins"),
        ("SELECT t.* FROM t JOIN u USING (a)", "u USING", "USING"),
        ("SELECT * FROM t JOIN u ON u.a = t.a", "*", "more than one table"),
        ("SELECT t.* FROM t, u WHERE who = 1", "who", "more than one table"),
        ("SELECT t.* FROM t, u WHERE t.a < u.a", "t.a", "only by ="),
        ("SELECT * FROM t WHERE a > auth.parameter('a')", "a >", "only by ="),
        ("SELECT * FROM t WHERE b AND a != auth.user_id()", "a !=", "only by ="),
        ("SELECT * FROM t WHERE NOT a = auth.user_id()", "a =", "only by ="),
        ("SELECT * FROM t WHERE a NOT IN auth.parameter('a')", "a NOT", "only by ="),
        ("SELECT * FROM t WHERE a || auth.user_id() = 'x'", "a ||", "only by ="),
        ("SELECT t.* FROM t, json_each(a -> auth.user_id())", "json_each", "only by ="),
        ("SELECT * FROM t WHERE NOT (a && (SELECT a FROM u))", "u)", "negated"),
        ("SELECT * FROM t WHERE a = (SELECT a FROM u)", "SELECT a", "subquery cannot"),
        ("SELECT * FROM t WHERE a IN (SELECT a, b FROM u)", "a IN", "one column"),
        ("SELECT id, auth.user_id() AS who FROM t", "auth", "cannot be synced"),
        ("SELECT * FROM t WHERE a = request.user_id()", "request", "means nothing"),
        ("SELECT * FROM t AS x WHERE t.a = 1", "t.a", "means nothing"),
        ("SELECT id, now() AS at FROM t", "now", "clock"),
        ("SELECT * FROM t WHERE at > datetime('now', '-1 day')", "datetime", "clock"),
        ("SELECT * FROM t WHERE datetime(at, '+1 day') > 1", "datetime", "modifier"),
        ("SELECT * FROM t WHERE a NOT IN '[1, 2'", "a NOT", "not valid JSON"),
        ("SELECT * FROM t WHERE a ->> '$[x'", "a ->>", "path"),
        ("SELECT * FROM t WHERE a = auth.user_id()::inet", "auth", "cast"),
        ("SELECT lenght(a) FROM t", "lenght", "no function"),
        ("SELECT upper(a, b) FROM t", "upper", "number of arguments"),
        ("SELECT * FROM t WHERE a = $1", "$1", "kind of value"),
        ("SELECT * FROM t WHERE at > start - interval '1 2' day to hour", "'1 2", "not supported"),
        ("SELECT * FROM t WHERE NOT state = ‘hidden’", "‘", "cannot parse"),
        ("SELECT * FROM t WHERE a ~ 'x'", "a ~", "operator"),
        ("SELECT * FROM t WHERE a = 'open", "'open", "cannot parse"),
        ("SELECT * FROM t WHERE", "\"", "cannot parse"),
        ("SELECT 1 AS id", "SELECT", "no table"),
    ] {
        assert_refused(&stream(query), at, message);
    }
}

#[test]
fn bucket_definitions_must_use_their_parameters_plainly() {
    for (data, at, message) in [
        ("SELECT * FROM t", "SELECT * FROM t", "does not use `bucket.p`"),
        ("SELECT * FROM t WHERE a = bucket.p OR public", "SELECT * FROM t", "does not use `bucket.p`"),
        ("SELECT * FROM t WHERE a = bucket.q", "a =", "no bucket parameter `q`"),
        ("SELECT * FROM t WHERE a = upper(bucket.p)", "a =", "as it is"),
        ("SELECT * FROM t WHERE a = bucket.p AND bucket.p > 1", "bucket.p >", "as it is"),
        ("SELECT * FROM t WHERE a = bucket.p AND b = request.user_id()", "request", "means nothing"),
        ("SELECT * FROM t WHERE a = bucket.p AND b IN (SELECT b FROM u)", "u)", "only one table"),
    ] {
        assert_refused(&definition("SELECT 1 AS p", data), at, message);
    }
    for (parameters, at, message) in [
        ("SELECT * FROM l", "* FROM l", "needs a name"),
        ("SELECT request.user_id()", "request", "needs a name"),
        ("SELECT auth.user_id() AS p", "auth", "means nothing"),
        ("SELECT id AS p, level AS _priority FROM l", "level", "constant"),
        ("SELECT 1 AS p, 2 AS p", "2 AS", "two parameters"),
    ] {
        assert_refused(&definition(parameters, "SELECT * FROM t WHERE a = bucket.p"), at, message);
    }
}

#[test]
fn mistakes_in_the_yaml_are_refused() {
    let with = |entries: &str, query: &str| {
        format!("config: {{edition: 3}}\nwith: {{{entries}}}\nstreams: {{s: {{query: {query}}}}}")
    };
    for (config, at, message) in [
        ("", "", "syncs nothing"),
        ("bucket_definitions:\n", "bucket", "syncs nothing"),
        ("- a", "- a", "expected keys"),
        ("bucket_definition: {}", "bucket_", "unknown key"),
        ("bucket_definitions:\n  b: {paramters: SELECT 1, data: []}", "paramters", "unknown key"),
        (
            "bucket_definitions:\n  b:\n    parameters:\n    data: [SELECT * FROM t]",
            "parameters",
            "expected a query",
        ),
        ("bucket_definitions:\n  b: {parameters: [], data: [SELECT * FROM t]}", "[", "expected a query"),
        ("bucket_definitions:\n  b: {priority: 4, data: []}", "4", "`priority`"),
        ("bucket_definitions:\n  b: {}", "b:", "no `data`"),
        ("bucket_definitions:\n  b: {data: []}\n  b: {data: [x]}", "b: {data: [x", "duplicate"),
        (
            "bucket_definitions:\n  b: {parameters: [SELECT 1 AS a, SELECT 1 AS b], data: []}",
            "SELECT 1 AS b",
            "other columns",
        ),
        ("bucket_definitions:\n  b: {data: [!env QUERY]}", "QUERY", "tag"),
        ("config: {edition: 3}\nbucket_definitions: {b: {data: []}}", "bucket_", "edition 3"),
        ("config: {edition: 4}\nstreams: {}", "4", "`edition`"),
        ("config: {timestamp_max_precision: seconds}\nstreams: {}", "timestamp_", "ISO 8601"),
        ("streams: {s: {query: SELECT * FROM t}}", "streams", "edition 2"),
        ("config: {edition: 2}\nstreams: {s: {}}", "s: {}", "either"),
        (
            "config: {edition: 2}\nbucket_definitions: {s: {data: []}}\nstreams: {s: {query: SELECT * FROM t}}",
            "s: {q",
            "both",
        ),
        (&with("unused: SELECT a FROM u LIMIT 1", "SELECT * FROM t"), "1", "LIMIT"),
        (
            &with("a: SELECT a FROM b, b: SELECT b FROM v WHERE a IN a", "SELECT * FROM t"),
            "SELECT a",
            "uses itself",
        ),
        (
            &with("w: SELECT a FROM u", "SELECT * FROM t WHERE (a IN w) IS NOT TRUE"),
            "a IN",
            "subquery cannot",
        ),
    ] {
        assert_refused(config, at, message);
    }
}

const MISSPELT: &str = r#"config:
  edition: 3
streams:
  plain: {query: SELECT lenght(é) FROM t}
  quoted: {query: "SELECT \"a\",\n 'é', lenght(a) FROM t"}
  single: {query: 'SELECT ''a'', lenght(a) FROM t'}
  folded:
    query: >- # SELECT lenght
      SELECT id,
        lenght(a)
      FROM t
  literal:
    query: &shared |
      SELECT id, -- a comment

             lenght(a) FROM t
  alias: {query: *shared}
"#;

#[test]
fn places_survive_every_style_of_scalar_and_of_saving() {
    for config in [MISSPELT.to_owned(), MISSPELT.replace('\n', "\r\n"), format!("\u{feff}{MISSPELT}")] {
        let errors = errors(&config);
        let places: Vec<_> = errors.iter().map(|error| (error.place.line, error.place.column)).collect();
        assert_eq!(places, [(4, 25), (5, 41), (6, 34), (10, 9), (16, 14)]);
        assert!(errors[3].render(&config, "sync.yaml", false).contains("sync.yaml:10:9"));
    }
}

#[test]
fn an_error_shows_its_line_and_its_fix() {
    let config = "bucket_definitions:\n  all:\n    dta: []\n    data: []\n";
    let errors = Plan::compile(config).unwrap_err();
    assert_eq!(errors.to_string(), "line 3, column 5: unknown key `dta`; did you mean `data`?");
    let expected = "\
error: unknown key `dta`
 --> sync.yaml:3:5
  |
3 |     dta: []
  |     ^^^
  |
  = help: did you mean `data`?";
    assert_eq!(errors.render(config, "sync.yaml", false), expected);
}

#[test]
fn risky_queries_get_a_warning() {
    let warnings =
        |config: &str| compile(config).warnings().iter().map(|each| each.message.clone()).collect::<Vec<_>>();
    for (query, expected) in [
        ("SELECT * FROM t WHERE a = subscription.parameter('a')", "any user"),
        ("SELECT * FROM t WHERE a = auth.user_id() OR connection.parameter('admin')", "any user"),
        ("SELECT * FROM t WHERE a IN (SELECT a FROM u WHERE b IN connection.parameter('b'))", "any user"),
        ("SELECT title FROM t", "no `id`"),
        ("SELECT id, upper(title) FROM t", "`upper(title)`"),
        ("SELECT t.* FROM todos t JOIN u ON u.a = t.a", "renames"),
    ] {
        assert!(matches!(&warnings(&stream(query))[..], [only] if only.contains(expected)), "{query}");
    }
    let open = definition("SELECT user_parameters.p", "SELECT * FROM t WHERE a = bucket.p");
    assert_eq!(warnings(&open).len(), 1);
    assert!(
        warnings(&open.replace("\"data\"", "\"accept_potentially_dangerous_queries\":true,\"data\""))
            .is_empty()
    );
    assert!(
        warnings(&stream("SELECT * FROM t WHERE a = subscription.parameter('a') AND b = auth.user_id()"))
            .is_empty()
    );
    assert_eq!(warnings("bucket_definitions: {}\nevent_definitions: {e: {payloads: []}}").len(), 2);
}

#[test]
fn the_manuals_examples_compile_without_warnings() {
    let manual = include_str!("../../../../../docs/sync-config.md");
    let examples: Vec<_> = manual.split("```").filter_map(|block| block.strip_prefix("yaml")).collect();
    assert!(!examples.is_empty());
    for example in examples {
        assert_eq!(compile(example).warnings(), []);
    }
}

#[test]
fn parentheses_hide_no_join_and_no_selected_value_from_a_grouping() {
    for (query, said) in [
        ("SELECT i.* FROM (o JOIN i ON i.o = o.id) ORDER BY o.made DESC LIMIT 2", "counted in one table"),
        ("SELECT o.id, count(*) AS n FROM (o JOIN i ON i.o = o.id) GROUP BY o.id", "counted in one table"),
        ("SELECT id, -n AS n FROM t ORDER BY (n) LIMIT 1", "write `n`"),
        ("SELECT id, n FROM t ORDER BY ((2)) LIMIT 1", "write `2`"),
        ("SELECT n AS id, count(*) AS c FROM t GROUP BY (1)", "write `1`"),
    ] {
        let errors = Plan::compile(&stream(query)).unwrap_err();
        assert!(errors.0.iter().any(|it| it.message.contains(said) || it.fix == said), "{query}: {errors}");
    }
    assert!(Plan::compile(&stream("SELECT id FROM t ORDER BY (n), (n + 1) LIMIT 1")).is_ok());
}
