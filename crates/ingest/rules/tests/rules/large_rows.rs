//! Rows with long arrays. Each of these would take minutes, or gigabytes, if an element cost as much as its row.

use bucketsync_model::Value;
use bucketsync_rules::Scratch;
use serde_json::json;

use crate::world::{compile, stream};

fn users(range: std::ops::Range<u32>) -> serde_json::Value {
    range.map(|nth| format!("{nth:036}")).collect()
}

/// How many outputs a row of `t` has, and why any is left out.
fn evaluate(query: &str, columns: &[(&str, String)]) -> (usize, Option<String>) {
    let (names, row): (Vec<_>, Vec<_>) =
        columns.iter().map(|(name, it)| (*name, Value::Text(it.into()))).unzip();
    let (bound, mut count) = (compile(&stream(query)).bind("public", "t", &names), 0);
    let outcome = bound.evaluate(&row, &mut Scratch::default(), |_| count += 1);
    (count, outcome.err().map(|error| error.reason))
}

#[test]
fn what_needs_no_element_is_worked_out_once() {
    let roles = serde_json::Map::from_iter((0..30_000).map(|nth| (format!("{nth:036}"), json!(nth % 3))));
    let doc = json!({"org": "a", "members": users(0..100_000), "muted": users(0..40_000), "roles": roles});
    let row = [("id", "1".into()), ("doc", doc.to_string())];
    let from = "SELECT t.id FROM t, json_each(t.doc -> 'members') AS m WHERE m.value = auth.user_id()";
    for (condition, outputs) in [
        ("t.doc ->> 'org' = auth.parameter('org')", 100_000),
        ("m.value != t.doc ->> 'org'", 100_000),
        ("m.value != t.doc", 100_000),
        ("m.value NOT IN t.doc -> 'muted'", 60_000),
        ("t.doc -> 'roles' ->> m.value = 1", 10_000),
        ("t.doc ->> ('$.roles.' || m.value) IS NULL", 70_000),
    ] {
        assert_eq!(evaluate(&format!("{from} AND {condition}"), &row), (outputs, None), "{condition}");
    }
}

#[test]
fn a_row_over_a_limit_is_refused_as_its_outputs_are_made() {
    let row = [
        ("id", "1".into()),
        ("members", users(0..20_000).to_string()),
        ("muted", users(0..5000).to_string()),
    ];
    for (query, reason) in [
        (
            "SELECT * FROM u WHERE n IN (SELECT id FROM t WHERE auth.user_id() IN members AND auth.user_id() NOT IN muted)",
            "over 30 MiB",
        ),
        ("SELECT id FROM t WHERE auth.user_id() IN members AND muted = auth.parameter('m')", "over 30 MiB"),
        ("SELECT id, muted FROM t WHERE auth.user_id() IN members", "over 30 MiB"),
        (
            "SELECT t.id FROM t, json_each(t.members) AS m WHERE m.value = auth.user_id() AND instr(t.muted, m.value) = 0",
            "over 256 MiB",
        ),
    ] {
        let (outputs, why) = evaluate(query, &row);
        assert!(
            outputs == 0 && why.as_ref().is_some_and(|it| it.contains(reason)),
            "{query}: {outputs}, {why:?}"
        );
    }
}

#[test]
fn an_element_that_repeats_makes_one_copy() {
    let row = [
        ("id", "1".into()),
        ("members", json!(vec!["a"; 50_000]).to_string()),
        ("body", "x".repeat(8 << 20)),
    ];
    assert_eq!(evaluate("SELECT id, body FROM t WHERE auth.user_id() IN members", &row), (1, None));
}
