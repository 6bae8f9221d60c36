//! A fingerprint changes when, and as nearly as possible only when, the contents of its buckets would.

use std::collections::BTreeSet;

use bucketsync_rules::DefinitionKind;

use crate::world::{compile, definition, stream, with_nulls};

fn fingerprints(config: &str, kind: DefinitionKind) -> BTreeSet<u64> {
    let plan = compile(config);
    plan.definitions().iter().filter(|each| each.kind == kind).map(|each| each.fingerprint.0).collect()
}

fn data(config: &str) -> BTreeSet<u64> {
    fingerprints(config, DefinitionKind::Data)
}

const QUERY: &str = "SELECT id, upper(title) AS title FROM items \
                     WHERE NOT done AND size > 1.5 AND list IN (SELECT id FROM lists WHERE auth.user_id() IN members)";

/// If this fails, the release would make every tablet download everything again.
#[test]
fn fingerprints_are_the_same_in_every_release() {
    assert_eq!(data(&with_nulls("powersync", &stream(QUERY))), [17046986579853060465].into());
    assert_eq!(data(&stream(QUERY)), [6298314267969627320].into());
    assert_eq!(fingerprints(&stream(QUERY), DefinitionKind::Lookup), [1472978981123493780].into());
}

#[test]
fn edits_that_leave_the_contents_keep_the_fingerprint() {
    let edited = r#"
# Renamed, reordered, reformatted, and given to other users.
config: {edition: 2}
with: {mine: SELECT list FROM grants WHERE who = auth.user_id()}
streams:
  new: {query: SELECT * FROM items WHERE list IN mine}
  renamed:
    priority: 0
    query: |
      select ID, UPPER("title") as title -- shouted
      from public.items
      where items.list in mine and (size > 1.50) and not done;
"#;
    assert!(data(edited).is_superset(&data(&stream(QUERY))));
}

#[test]
fn changing_only_the_parameter_query_keeps_the_data_buckets() {
    let data_query = "SELECT * FROM t WHERE a = bucket.p AND b = bucket.q";
    let before = definition("SELECT x AS p, y AS q FROM l WHERE who = request.user_id()", data_query);
    let after =
        definition("SELECT y AS q, x AS p FROM l WHERE who = request.user_id() AND active", data_query);
    assert_eq!(data(&before), data(&after));
    assert_ne!(fingerprints(&before, DefinitionKind::Lookup), fingerprints(&after, DefinitionKind::Lookup));
}

#[test]
fn a_bucket_definition_rewritten_as_a_stream_keeps_its_buckets() {
    let before = "
config: {edition: 2}
bucket_definitions:
  b: {parameters: SELECT request.user_id() AS who, data: [SELECT * FROM t WHERE owner = bucket.who]}";
    assert_eq!(data(before), data(&stream("SELECT * FROM t WHERE owner = auth.user_id()")));
}

#[test]
fn every_edit_to_the_contents_changes_the_fingerprint() {
    let edits = [
        ("SELECT id,", "SELECT id,"),
        ("SELECT id,", "SELECT *,"),
        ("SELECT id,", "SELECT 'id' AS id,"),
        ("upper", "lower"),
        ("AS title", "AS \\\"Title\\\""),
        ("FROM items", "FROM items AS things"),
        ("FROM items", "FROM other.items"),
        ("FROM items", "FROM \\\"items%\\\""),
        ("NOT done", "done"),
        ("AND size", "OR size"),
        ("1.5", "1"),
        ("1.5", "1.0"),
        ("1.5", "'1.5'"),
        ("> 1.5", ">= 1.5"),
        ("list IN", "parent IN"),
        ("list IN", "list &&"),
        ("\"edition\":3", "\"edition\":3,\"timestamps_iso8601\":false"),
        ("\"edition\":3", "\"edition\":3,\"fixed_booleans_in_json\":true"),
        ("\"edition\":3", "\"edition\":3,\"custom_postgres_types\":false"),
        ("\"edition\":3", "\"edition\":3,\"timestamp_max_precision\":\"seconds\""),
    ];
    let mut seen = BTreeSet::new();
    for (old, new) in edits {
        for fingerprint in data(&stream(QUERY).replace(old, new)) {
            assert!(seen.insert(fingerprint), "{new}");
        }
    }
    let extract = |edition: &str| {
        data(&stream("SELECT id, doc ->> 'a.b' AS v FROM t").replace("\"edition\":3", edition))
    };
    assert_ne!(extract("\"edition\":3"), extract("\"edition\":3,\"fixed_json_extract\":false"));
}
