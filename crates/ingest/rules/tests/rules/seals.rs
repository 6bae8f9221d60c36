//! What buckets' names tell a tablet.

use bucketsync_model::{Catalog, Seals};
use bucketsync_rules::{Limits, Plan, Scratch};
use itertools::Itertools;
use serde_json::json;

use crate::world::{World, user};

const MY_CREWS: &str = "crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())";
const BY_MY_STAFF: &str = "author IN (SELECT user_id FROM members WHERE boss = auth.user_id())";
/// 2030-01-01, in seconds since 1970.
const END: i64 = 1_893_456_000;

fn plan(queries: &[&str]) -> Plan {
    let streams = json!({"s": {"auto_subscribe": true, "queries": queries}});
    Plan::compile_joined(&json!({"config": {"edition": 3}, "streams": streams}).to_string()).unwrap()
}

fn sealed(queries: &[&str], key: &str) -> Plan {
    let hidden = plan(queries).hidden_parts(&[]);
    plan(queries).sealed(Seals { key: key.into(), hidden })
}

/// Whether a plan that is being served with plain names has to get sealed ones.
fn is_sealed_in_service(plan: &Plan) -> bool {
    let prefixes = plan.definitions().iter().map(|it| (it.fingerprint, String::new())).collect();
    !plan.hidden_parts(&[&Catalog { prefixes, ..Catalog::default() }]).is_empty()
}

/// The names of Ann's buckets a minute before the end, each with its rows.
fn buckets(plan: Plan, is_direct: bool) -> Vec<(String, String)> {
    let (mut world, now, until) = (World::new(plan), (END - 60) * 1_000_000, "2030-01-01T00:00:00Z");
    world.scratch = Scratch::at(now);
    world.fill(json!({
        "members": [
            {"id": 1, "user_id": "ann", "crew": 7, "boss": null},
            {"id": 2, "user_id": "bob@", "crew": 7, "boss": "ann"},
        ],
        "bans": [{"author": "eve@"}],
        "reports": [
            {"id": 1, "crew": 7, "author": "bob@", "reader": "ann", "until": until},
            {"id": 2, "crew": 7, "author": "eve@", "reader": null, "until": until},
        ],
        "photos": [{"id": 1, "report_id": 1}],
        "shares": [{"report_id": 1, "user_id": "ann", "until": until}],
    }));
    world.join(|| is_direct);
    let mut querier = world.querier(&user("ann"));
    querier.set_time(now);
    let granted = querier.resolve(&world.plan, Limits::default(), world.lookup()).unwrap();
    let with_rows = granted.into_iter().map(|it| {
        let rows = world.buckets.get(&(it.definition, it.parameters.clone())).into_iter().flatten();
        (it.parameters, rows.map(|it| &it.data).join("\n"))
    });
    with_rows.collect()
}

#[test]
fn a_name_has_no_value_that_the_query_hides() {
    let masked = format!("SELECT *, NULL AS author FROM reports WHERE {BY_MY_STAFF}");
    let by_authors = format!("IN (SELECT author FROM reports WHERE {MY_CREWS})");
    let configs: [&[&str]; 18] = [
        &["SELECT id FROM reports", &format!("SELECT * FROM reports WHERE id = 3 AND author {by_authors}")],
        &[
            "SELECT id FROM reports",
            &format!(
                "SELECT * FROM notes WHERE owner IN (SELECT user_id FROM members WHERE user_id {by_authors})"
            ),
        ],
        &["SELECT id FROM reports", &format!("SELECT * FROM notes WHERE owner {by_authors}")],
        &["SELECT * FROM photos", &format!("SELECT id, reader FROM reports WHERE reader {by_authors}")],
        &[
            "SELECT * FROM photos",
            &format!("SELECT id, reader, NULL AS author FROM reports WHERE reader {by_authors}"),
        ],
        &[
            "SELECT *, NULL AS ssn FROM reports WHERE NOT EXISTS (SELECT 1 FROM bans WHERE bans.author = reports.author)",
        ],
        &[&masked, &format!("SELECT * FROM reports WHERE id = 3 AND {BY_MY_STAFF}")],
        &[&masked, &format!("SELECT * FROM drafts WHERE {BY_MY_STAFF}")],
        &[
            &format!("SELECT id FROM reports WHERE {BY_MY_STAFF}"),
            &format!("SELECT * FROM reports WHERE id = 3 AND {BY_MY_STAFF}"),
        ],
        &[&format!("SELECT * FROM photos WHERE report_id IN (SELECT id FROM reports WHERE {BY_MY_STAFF})")],
        &[&format!(
            "SELECT *, 'anonymous' AS author FROM reports WHERE {MY_CREWS} AND author NOT IN (SELECT author FROM bans)"
        )],
        &["SELECT id FROM reports WHERE NOT EXISTS (SELECT 1 FROM bans WHERE bans.author = reports.author)"],
        &[&format!("SELECT id FROM reports WHERE {BY_MY_STAFF}")],
        &[&masked],
        &[
            &masked,
            &format!("SELECT * FROM photos WHERE report_id IN (SELECT id FROM reports WHERE {BY_MY_STAFF})"),
        ],
        &[
            &masked,
            &format!("SELECT * FROM notes WHERE owner IN (SELECT author FROM reports WHERE {MY_CREWS})"),
        ],
        &["SELECT id FROM reports WHERE reader = auth.user_id() AND until > now()"],
        &[
            "SELECT id FROM reports WHERE id IN (SELECT report_id FROM shares WHERE user_id = auth.user_id() AND until > now())",
        ],
    ];
    for (queries, is_direct) in configs.into_iter().cartesian_product([false, true]) {
        let [plain, ours] = [plan(queries), sealed(queries, "a")].map(|it| buckets(it, is_direct));
        let rows = |all: &[(_, String)]| all.iter().flat_map(|it| it.1.lines()).sorted().join(" ");
        assert!(rows(&plain) == rows(&ours) && !rows(&ours).is_empty(), "{queries:?}: {ours:?}");
        let tells = |name: &str| name.contains('@') || name.contains(&(END / 100).to_string());
        assert!(!ours.iter().any(|(name, _)| tells(name)), "{queries:?}: {ours:?}");
    }
    let [a, b] = ["a", "b"].map(|key| buckets(sealed(&[&masked], key), false));
    assert_ne!(a, b, "a guess can be checked without the key");
}

#[test]
fn a_row_that_shows_the_value_is_in_another_bucket() {
    let masked = format!("SELECT *, NULL AS author FROM reports WHERE {BY_MY_STAFF}");
    let staff = format!("SELECT * FROM members WHERE {}", BY_MY_STAFF.replacen("author", "user_id", 1));
    let queries = [&*masked, &staff];
    assert_eq!([plan(&queries), sealed(&queries, "a")].map(|it| buckets(it, false).len()), [1, 2]);
}

#[test]
fn buckets_in_service_keep_names_that_have_only_the_users_own_grant() {
    for (columns, if_new, if_in_service) in
        [("*", false, false), ("id", true, false), ("*, 0 AS crew", true, true)]
    {
        let plan = plan(&[&format!("SELECT {columns} FROM reports WHERE {MY_CREWS}")]);
        let is_sealed = [!plan.hidden_parts(&[]).is_empty(), is_sealed_in_service(&plan)];
        assert_eq!(is_sealed, [if_new, if_in_service], "{columns}");
    }
}

#[test]
fn a_column_that_no_query_sends_is_sealed_in_service_too() {
    let reports = format!("SELECT * FROM reports WHERE {MY_CREWS}");
    for (own_columns, is_sealed) in [("id", true), ("*", false)] {
        let own = format!("SELECT {own_columns} FROM members WHERE user_id = auth.user_id()");
        let plan = plan(&[&reports, "SELECT id FROM members", &own]);
        assert_eq!(is_sealed_in_service(&plan), is_sealed, "{own}");
    }
}

#[test]
fn a_query_of_the_last_rows_does_not_count_as_sending_all_their_values() {
    let reports = format!("SELECT * FROM reports WHERE {MY_CREWS}");
    let own = "SELECT * FROM members WHERE user_id = auth.user_id() ORDER BY id LIMIT 1";
    assert!(is_sealed_in_service(&plan(&[&reports, "SELECT id FROM members", own])));
}

#[test]
fn a_directory_of_users_renames_no_bucket_in_service() {
    let mine = "org IN (SELECT org FROM users WHERE id = auth.user_id())";
    let plan = plan(&["SELECT id, name FROM users", &format!("SELECT * FROM docs WHERE {mine}")]);
    assert!(!is_sealed_in_service(&plan));
}

#[test]
fn buckets_that_sealing_splits_count_as_one() {
    let queries = [("*", "reports"), ("*, NULL AS crew", "notes")]
        .map(|(columns, table)| format!("SELECT {columns} FROM {table} WHERE {MY_CREWS}"));
    let limits = Limits::default();
    for (crews, expected) in [(limits.buckets, Ok(2 * limits.buckets)), (limits.buckets + 1, Err("buckets"))]
    {
        let mut world = World::new(sealed(&[&queries[0], &queries[1]], "a"));
        let members = Vec::from_iter((0..crews).map(|it| json!({"id": it, "user_id": "ann", "crew": it})));
        world.fill(json!({"members": members}));
        let limits = Limits { lookup_results: crews, ..limits };
        let granted = world.querier(&user("ann")).resolve(&world.plan, limits, world.lookup());
        assert_eq!(granted.map(|it| it.len()).map_err(|it| it.what), expected);
    }
}

#[test]
fn a_column_that_only_other_users_are_sent_is_sealed_in_service_too() {
    for (sent_if, read_if, is_sealed) in [
        ("auth.parameter('admin') = 1", "reader = auth.user_id()", true),
        ("author = auth.user_id()", "reader = auth.user_id()", true),
        ("reader = auth.user_id() AND is_signed", "reader = auth.user_id()", true),
        ("auth.parameter('admin') = 1", "id = subscription.parameter('report')", true),
        ("reader = auth.user_id()", "reader = auth.user_id() AND is_signed", false),
        ("is_signed", "reader = auth.user_id() AND is_signed", false),
    ] {
        let plan = plan(&[
            "SELECT id FROM reports",
            &format!("SELECT * FROM reports WHERE {sent_if}"),
            &format!("SELECT * FROM profiles WHERE email IN (SELECT author FROM reports WHERE {read_if})"),
        ]);
        assert_eq!(is_sealed_in_service(&plan), is_sealed, "{sent_if}; {read_if}");
    }
}
