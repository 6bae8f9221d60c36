//! Which tables ingest joins to a synced row. That the rows stay right is judged in `against_sqlite`.

use std::collections::BTreeSet;

use bucketsync_model::Catalog;
use bucketsync_rules::{Plan, Revision, Role};
use serde_json::{Value as Json, json};

use crate::world::{World, stream, user};

const MY_CREWS: &str = "(SELECT crew FROM members WHERE who = auth.user_id())";
const MY_DOCS: &str = "(SELECT doc FROM shares WHERE who = auth.user_id())";
const CHILDREN: &str =
    "SELECT * FROM t WHERE order_id IN (SELECT id FROM orders WHERE open AND crew IN CREWS)";

fn config(streams: Json) -> String {
    let config = json!({"config": {"edition": 3}, "streams": streams}).to_string();
    config.replace("CREWS", MY_CREWS).replace("DOCS", MY_DOCS)
}

/// The joined tables. A `+` follows one that is taken for a table of grants.
fn joined(queries: &[&str]) -> String {
    let plan = Plan::compile_joined(&config(json!({"s": {"queries": queries}}))).unwrap();
    let links = plan.definitions().iter().filter_map(|it| match it.role()? {
        Role::Parent => Some(it.tables[0].table.clone()),
        Role::Share { .. } => Some(format!("{}+", it.tables[0].table)),
        Role::Direct { .. } | Role::Denial => None,
    });
    Vec::from_iter(links).join(" ")
}

fn stored(config: &str, plan: &Plan) -> Catalog {
    Catalog {
        config: config.into(),
        language_revision: plan.revision() as u32,
        joins: plan.joins(),
        seals: plan.seals().clone(),
        fit: plan.fit(),
        ..Catalog::default()
    }
}

#[test]
fn parents_and_single_shares_are_joined_and_memberships_are_not() {
    let cases = [
        ("crew IN CREWS", ""),
        ("region IN (SELECT region FROM crews WHERE id IN CREWS)", ""),
        ("o IN (SELECT id FROM orders WHERE crew IN CREWS)", "orders"),
        ("o IN (SELECT order_no FROM orders WHERE owner = auth.user_id())", "orders"),
        ("o IN (SELECT serial FROM orders WHERE crew IN CREWS)", "orders+"),
        ("o IN (SELECT id FROM orders WHERE public)", "orders"),
        (
            "EXISTS (SELECT 1 FROM orders WHERE orders.id = t.o AND orders.org = t.org AND crew IN CREWS)",
            "orders",
        ),
        (
            "v IN (SELECT id FROM visits WHERE o IN (SELECT id FROM orders WHERE crew IN CREWS))",
            "visits orders",
        ),
        ("id IN DOCS", "shares+"),
        ("doc IN DOCS", "shares+"),
        ("site IN (SELECT site FROM grants WHERE who = auth.user_id())", ""),
        ("crew_id IN (SELECT crew_id FROM user_crews WHERE who = auth.user_id())", ""),
        ("o IN (SELECT serial FROM orders WHERE owner = auth.user_id())", "orders+"),
        ("order_label IN (SELECT label FROM orders WHERE owner = auth.user_id())", "orders+"),
        (
            "v IN (SELECT x FROM visits WHERE o IN (SELECT id FROM orders WHERE crew IN CREWS))",
            "visits+ orders",
        ),
        (
            "v IN (SELECT x FROM visits WHERE o IN (SELECT x FROM orders WHERE crew IN CREWS))",
            "visits+ orders+",
        ),
        ("v IN (SELECT x FROM visits WHERE doc IN DOCS)", "visits+ shares+"),
        ("doc IN (SELECT id FROM docs WHERE id IN DOCS)", "docs shares+"),
        ("o = subscription.parameter('o') AND o IN (SELECT id FROM orders WHERE crew IN CREWS)", ""),
        ("o IN (SELECT id FROM orders WHERE crew IN CREWS) AND o = subscription.parameter('o')", ""),
        ("o IN (SELECT id FROM orders WHERE auth.user_id() IN watchers)", "orders+"),
        ("o IN (SELECT id FROM orders WHERE crew IN CREWS AND level < auth.parameter('level'))", ""),
        ("o IN (SELECT id FROM orders WHERE crew IN CREWS AND crew NOT IN DOCS)", "orders"),
        ("o IN (SELECT id FROM orders WHERE crew IN CREWS AND id NOT IN DOCS)", "orders"),
    ];
    for (condition, expected) in cases {
        assert_eq!(joined(&[&format!("SELECT * FROM t WHERE {condition}")]), expected, "{condition}");
    }
    let (crews, orders) =
        ("SELECT * FROM crews WHERE id IN CREWS", "SELECT * FROM orders WHERE crew IN CREWS");
    assert_eq!([joined(&[crews, orders]), joined(&[orders, crews])], ["", ""]);
}

#[test]
fn a_denial_of_the_rows_that_an_array_lists_is_obeyed() {
    let query = "SELECT * FROM docs WHERE EXISTS (SELECT 1 FROM shares WHERE docs.id = ANY(items) AND who = auth.user_id()) \
                 AND NOT EXISTS (SELECT 1 FROM blocks WHERE doc = docs.id AND who = auth.user_id())";
    let mut world = World::new(Plan::compile_joined(&stream(query)).unwrap());
    world.fill(json!({
        "docs": [{"id": 1}, {"id": 2}, {"id": 3}],
        "shares": [{"who": "ada", "items": "[1,2]"}],
        "blocks": [{"who": "ada", "doc": 2}],
    }));
    world.join(|| false);
    assert_eq!(Vec::from_iter(world.rows(&user("ada")).into_iter().map(|it| it.id)), ["1"]);
}

#[test]
fn a_stored_join_keeps_its_fingerprints() {
    let config = config(json!({"s": {"queries": [CHILDREN, "SELECT * FROM docs WHERE id IN DOCS"]}}));
    let catalog = stored(&config, &Plan::compile_joined(&config).unwrap());
    assert_eq!(catalog.language_revision, Revision::Current as u32);
    for revision in [Revision::Joins, Revision::Current] {
        let plan =
            Plan::compile_stored(&Catalog { language_revision: revision as u32, ..catalog.clone() }).unwrap();
        assert_eq!(plan.definitions().iter().fold(0, |all, it| all ^ it.fingerprint.0), 11000705486369822719);
    }
}

#[test]
fn a_config_of_an_earlier_revision_gains_no_join_and_no_deadline() {
    let queries = [
        "SELECT * FROM t WHERE doc IN DOCS",
        "SELECT * FROM u WHERE o IN (SELECT id FROM orders WHERE until > now() AND crew IN CREWS)",
        "SELECT * FROM v WHERE who = auth.user_id() AND until > now()",
    ];
    let config = config(json!({"s": {"queries": queries}}));
    let catalog = Catalog {
        language_revision: Revision::Joins as u32,
        ..stored(&config, &Plan::compile_joined(&config).unwrap())
    };
    let plan = Plan::compile_stored(&catalog).unwrap();
    assert_eq!((plan.joins().is_empty(), plan.definitions().len()), (true, 6));
}

#[test]
fn a_stream_in_service_keeps_its_plan_until_it_asks_for_another() {
    let first = config(json!({"old": {"query": CHILDREN}}));
    let mut active = stored(&first, &Plan::compile(&first).unwrap());
    let edited = CHILDREN.replace('*', "id, title");
    let deploys = [
        (json!({"old": {"query": CHILDREN}, "new": {"query": CHILDREN.replace(" t ", " u ")}}), "new"),
        (json!({"old": {"query": edited}}), ""),
        (json!({"renamed": {"query": edited}}), ""),
        (json!({"renamed": {"query": edited, "join_at_ingest": true}}), "renamed"),
        (json!({"renamed": {"query": edited}}), "renamed"),
        (json!({"renamed": {"query": edited, "join_at_ingest": false}}), ""),
        (json!({"renamed": {"query": edited}}), ""),
    ];
    for (streams, expected) in deploys {
        let config = config(streams);
        active = stored(&config, &Plan::compile_after(&config, &active, &Default::default()).unwrap());
        assert_eq!(
            active.joins.streams,
            BTreeSet::from_iter(expected.split_terminator(' ').map(String::from)),
            "{config}"
        );
    }
}
