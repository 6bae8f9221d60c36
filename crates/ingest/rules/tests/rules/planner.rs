//! A user's cost depends on that user's rows alone, in whatever order a query is written.

use bucketsync_rules::Limits;
use itertools::Itertools;
use serde_json::{Value as Json, json};

use crate::world::{World, definition, stream};

/// Far fewer than there are tenants.
const LIMITS: Limits = Limits { buckets: 5, lookup_results: 5 };

/// Forty tenants that look alike, each with one member, project and task.
fn tables() -> Json {
    let rows = |row: fn(u32) -> Json| (1..=40).map(row).collect::<Vec<_>>();
    json!({
        "members": rows(|n| json!({"id": n, "org": n, "login": format!("u{n}"), "email": format!("m{n}"), "role": "staff"})),
        "projects": rows(|n| json!({"id": n, "org": n, "archived": false, "kind": "k", "region": "eu", "tags": ["x"]})),
        "tasks": rows(|n| json!({"id": n, "org": n, "project": n, "owner": format!("u{n}")})),
    })
}

#[track_caller]
fn assert_serves_one_task(config: &str) {
    let request = json!({
        "claims": {"sub": "u7", "email": "m7", "org": 7, "region": "eu", "role": "staff"},
        "parameters": {"kind": "k", "kinds": ["k"]},
    });
    let world = World::of(config, tables());
    assert_eq!(world.resolve_within(&request, LIMITS).err(), None, "{config}");
    assert_eq!(world.ids(&request), "7", "{config}");
}

const OF_THE_USER: [&str; 3] = [
    "members.login = auth.user_id()",
    "members.email = auth.parameter('email')",
    "lower(auth.user_id()) = members.login AND members.role = auth.parameter('role')",
];

/// Every project passes each of these.
const SHARED: [&str; 8] = [
    "projects.archived = false",
    "NOT projects.archived",
    "projects.kind IN ('k', 'l')",
    "'x' IN projects.tags",
    "projects.kind = connection.parameter('kind')",
    "projects.kind IN connection.parameter('kinds')",
    "projects.region = auth.parameter('region')",
    "projects.org > 0",
];

#[test]
fn nested_subqueries_start_from_the_user() {
    for (user, shared) in OF_THE_USER.into_iter().cartesian_product(SHARED) {
        let mine = format!("org IN (SELECT org FROM members WHERE {user})");
        for filter in [format!("{shared} AND {mine}"), format!("{mine} AND {shared}")] {
            let query =
                format!("SELECT * FROM tasks WHERE project IN (SELECT id FROM projects WHERE {filter})");
            assert_serves_one_task(&stream(&query));
        }
    }
}

#[test]
fn a_table_that_the_user_narrows_without_an_equality_is_read_before_the_others() {
    let query = "SELECT * FROM tasks WHERE project IN (SELECT id FROM projects WHERE org IN
                 (SELECT org FROM blocks WHERE path LIKE auth.parameter('block') || '.%'))";
    let mut world = World::of(&stream(query), tables());
    world.fill(json!({"blocks": [{"org": 7, "path": "a.1"}, {"org": 8, "path": "b.1"}]}));
    let request = json!({"claims": {"block": "a"}});
    assert_eq!(world.resolve_within(&request, LIMITS).err(), None);
    assert_eq!(world.ids(&request), "7");
}

#[test]
fn joins_start_from_the_user_in_every_order() {
    for (user, shared) in OF_THE_USER.into_iter().cartesian_product(SHARED) {
        let tests = [user, shared, "projects.org = members.org", "tasks.project = projects.id"];
        let froms = ["tasks", "projects", "members"].into_iter().permutations(3);
        for (from, tests) in froms.cartesian_product([tests.join(" AND "), tests.iter().rev().join(" AND ")])
        {
            assert_serves_one_task(&stream(&format!(
                "SELECT tasks.* FROM {} WHERE {tests}",
                from.join(", ")
            )));
        }
    }
}

#[test]
fn a_table_that_only_the_synced_rows_lead_to_is_not_read_whole() {
    let mine = [
        "owner = auth.user_id()",
        "org = auth.parameter('org')",
        "org IN (SELECT org FROM members WHERE login = auth.user_id())",
    ];
    // A claim counts as the user's own, so a table that it keys is read directly.
    for (mine, shared) in mine.into_iter().cartesian_product(SHARED).filter(|(_, it)| !it.contains("auth.")) {
        let live = format!("project IN (SELECT id FROM projects WHERE {shared})");
        for filter in [format!("{live} AND {mine}"), format!("{mine} AND {live}")] {
            assert_serves_one_task(&stream(&format!("SELECT * FROM tasks WHERE {filter}")));
        }
    }
}

#[test]
fn a_parameter_query_starts_from_the_user() {
    let parameters = "SELECT id AS p FROM projects \
                      WHERE archived = false AND org IN (SELECT org FROM members WHERE login = request.user_id())";
    assert_serves_one_task(&definition(parameters, "SELECT * FROM tasks WHERE project = bucket.p"));
}
