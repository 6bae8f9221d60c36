//! `NOT EXISTS` and `NOT IN`, where they have to fail closed. `against_sqlite` checks what they mean.

use bucketsync_rules::{ColumnType, Limits, Plan, RowPlace, Schema, SourceColumn, SourceTable, UNKNOWN_ROW};
use itertools::Itertools;
use serde_json::{Value as Json, json};

use crate::world::{World, compile, compile_with_joins, config, stream, user};

fn unless(condition: &str) -> String {
    stream(&format!(
        "SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM blocks WHERE blocks.unit = t.unit AND {condition})"
    ))
}

fn blocked_by(condition: &str, block: Json) -> World {
    World::of(
        &unless(condition),
        json!({"t": [{"id": "a", "unit": 1}, {"id": "b", "unit": 2}], "blocks": [block]}),
    )
}

#[test]
fn a_denial_holds_wherever_it_cannot_be_evaluated() {
    let broken = json!({"unit": 1, "who": "ada", "doc": "{"});
    let ids = |condition| ["ada", "bo"].map(|who| blocked_by(condition, broken.clone()).ids(&user(who)));
    assert_eq!(ids("who = auth.user_id()"), ["b", "a b"]);
    assert_eq!(ids("who = auth.user_id() AND doc ->> 'on'"), ["", "a b"]);
    assert_eq!(ids("doc ->> 'who' = auth.user_id()"), ["", ""]);
    assert_eq!(ids("auth.user_id() IN doc"), ["", ""]);
    assert_eq!(ids("who = auth.user_id() ->> 'name'"), ["", ""]);
    assert_eq!(
        ids("NOT EXISTS (SELECT 1 FROM blocks AS pardons WHERE pardons.doc ->> 'who' = auth.user_id())"),
        ["", ""]
    );
    let world = blocked_by("who = auth.user_id()", broken);
    assert_eq!(world.ids(&user(&"x".repeat(9000))), "");

    let mut lookup = world.lookup();
    let held =
        world.querier(&user("bo")).resolve(&world.plan, Limits::default(), |definition, key, visit| {
            match world.plan.definitions()[definition].denies() {
                true => visit(UNKNOWN_ROW),
                false => lookup(definition, key, visit),
            }
        });
    assert_eq!(held.unwrap(), []);
}

#[test]
fn a_users_deny_list_is_read_once_however_many_buckets_it_is_checked_against() {
    let query = "SELECT * FROM t WHERE unit IN (SELECT unit FROM grants WHERE who = auth.user_id()) \
                 AND unit NOT IN (SELECT unit FROM blocks WHERE who = auth.user_id())";
    let rows = |count| (0..count).map(|unit| json!({"who": "ada", "unit": unit})).collect_vec();
    let world = World::of(&stream(query), json!({"grants": rows(10_000), "blocks": rows(4_000)}));
    let reached = world.querier(&user("ada")).reach(&world.plan, Limits::default(), world.lookup()).unwrap();
    assert_eq!((reached.buckets.len(), reached.lookups.len()), (6_000, 5));
}

#[test]
fn the_row_that_denies_a_bucket_is_named() {
    let world = blocked_by("who = auth.user_id()", json!({"unit": 1, "who": "ada"}));
    let (definition, parameters) =
        world.buckets.iter().find(|(_, rows)| rows[0].id == "a").unwrap().0.clone();
    let lookup = |definition, key: &str, visit: &mut dyn FnMut(&str)| world.lookup()(definition, key, visit);
    let why = world.querier(&user("ada")).denials(
        &world.plan,
        Limits::default(),
        &RowPlace { definition, keys: [parameters].into(), ..RowPlace::default() },
        lookup,
    );
    assert!(
        why[0].ends_with(r#"finds a row of public.blocks with "ada" in `who`, which gives 1"#),
        "{why:?}"
    );
}

#[test]
fn a_narrower_denial_counts_as_giving_more() {
    let [wide, narrow] =
        ["who = auth.user_id()", "who = auth.user_id() AND active"].map(|it| compile(&unless(it)));
    let schema = Schema { tables: &[], limits: &[] };
    assert_eq!([&wide, &narrow].map(|it| it.excess_over(&wide, schema).len()), [0, 1]);
}

#[test]
fn a_comparison_that_can_miss_is_an_error_in_a_denial() {
    let who = SourceColumn {
        name: "who".into(),
        class: ColumnType::Float,
        modifier: Default::default(),
        type_name: "double precision".into(),
        is_nullable: false,
    };
    let blocks = SourceTable {
        tag: None,
        key: Vec::new(),
        schema: "public".into(),
        name: "blocks".into(),
        columns: vec![who],
    };
    let plan = compile(&unless("who = auth.user_id()"));
    let faults = plan.faults(&[blocks]);
    assert!(faults.len() == 1 && plan.definitions()[faults[0].definition].denies(), "{faults:?}");
}

#[test]
fn a_denial_in_a_data_query_or_too_deep_in_others_is_refused() {
    let refusal = |config: String| Plan::compile(&config).unwrap_err().to_string();
    assert!(
        refusal(config(1, "SELECT * FROM t WHERE a NOT IN (SELECT a FROM u)")).contains("only one table")
    );
    let nested = |depth| {
        unless(&format!("{}true{}", "NOT EXISTS (SELECT 1 FROM u WHERE ".repeat(depth), ")".repeat(depth)))
    };
    compile(&nested(3));
    assert!(refusal(nested(4)).contains("more than 4 deep"));
}

#[test]
fn a_denial_may_not_read_a_wildcard_but_the_rest_of_its_query_may() {
    for query in [
        r#"SELECT * FROM t WHERE a NOT IN (SELECT a FROM "bans_%")"#,
        r#"SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM "tenant_%".bans WHERE bans.a = t.a)"#,
        r#"SELECT * FROM t WHERE a NOT IN (SELECT a FROM u WHERE b IN (SELECT b FROM "bans_%"))"#,
        r#"SELECT * FROM t WHERE NOT (b = 1 OR a IN (SELECT a FROM "bans_%"))"#,
        r#"SELECT * FROM t WHERE a NOT IN (SELECT u.a FROM u JOIN "bans_%" AS bans ON bans.b = u.b)"#,
        r#"SELECT * FROM t WHERE a IN (SELECT a FROM u WHERE b NOT IN (SELECT b FROM "bans_%"))"#,
        r#"SELECT * FROM t WHERE a NOT IN (SELECT a FROM u WHERE b NOT IN (SELECT b FROM v WHERE c NOT IN (SELECT c FROM "bans_%")))"#,
        r#"WITH banned AS (SELECT a FROM "bans_%") SELECT * FROM t WHERE a NOT IN (SELECT a FROM banned)"#,
        r#"WITH RECURSIVE below AS (SELECT a FROM u UNION SELECT v.a FROM "bans_%" AS v JOIN below ON v.parent = below.a) SELECT * FROM t WHERE a NOT IN (SELECT a FROM below)"#,
        r#"WITH RECURSIVE below AS (SELECT a FROM "bans_%" UNION SELECT u.a FROM u JOIN below ON u.parent = below.a) SELECT * FROM t WHERE a NOT IN (SELECT a FROM below)"#,
    ] {
        let refusal = Plan::compile(&stream(query)).map(drop).expect_err(query).to_string();
        assert!(refusal.contains("a denial cannot read a wildcard"), "{refusal}");
    }
    let parameters = r#"SELECT a FROM u WHERE a NOT IN (SELECT a FROM "bans_%")"#;
    let config = json!({"bucket_definitions": {"b": {"parameters": parameters, "data": ["SELECT * FROM t WHERE a = bucket.a"]}}});
    let refusal = Plan::compile(&config.to_string()).map(drop).unwrap_err().to_string();
    assert!(refusal.contains("a denial cannot read a wildcard"), "{refusal}");
    compile(&stream(
        r#"SELECT * FROM "t_%" AS t WHERE a IN (SELECT a FROM "grants_%" AS g WHERE g.table_suffix() = t.table_suffix() AND u = auth.user_id()) AND NOT EXISTS (SELECT 1 FROM bans WHERE bans.a = t.a)"#,
    ));
}

#[test]
fn a_token_does_not_escape_a_denial_by_lacking_its_claim() {
    let ids = |condition, claims: Json| {
        blocked_by(condition, json!({"unit": 1, "org": "x"})).ids(&json!({"claims": claims}))
    };
    for condition in ["org = auth.parameter('org')", "org = lower(auth.parameter('org'))"] {
        let tokens = [json!({"org": "x"}), json!({"org": "y"}), json!({"org": null}), json!({})];
        assert_eq!(tokens.map(|it| ids(condition, it)), ["b", "a b", "a b", ""]);
    }
    assert_eq!(ids("org IN auth.parameter('orgs')", json!({})), "");
    assert_eq!(ids("org = ifnull(auth.parameter('org'), '')", json!({})), "a b");
}

#[test]
fn a_client_does_not_escape_a_denial_by_the_type_of_its_parameter() {
    let world = blocked_by("org = connection.parameter('org')", json!({"unit": 1, "org": 7}));
    let ids = [json!(7), json!("7"), json!(8)].map(|org| world.ids(&json!({"parameters": {"org": org}})));
    assert_eq!(ids, ["b", "b", "a b"]);
}

#[test]
fn a_denial_holds_whether_a_claim_has_an_integer_or_its_text() {
    let condition = "who = auth.user_id() AND org IN auth.parameter('orgs')";
    let ids = |world: &World, claims: Json| world.ids(&json!({"claims": claims}));
    let spellings = || [json!(7), json!("7")].into_iter().cartesian_product([json!(8), json!("8")]);
    for ((who, org), (sub, claimed)) in spellings().cartesian_product(spellings()) {
        let world = blocked_by(condition, json!({"unit": 1, "who": who, "org": org}));
        assert_eq!(ids(&world, json!({"sub": sub, "orgs": [claimed]})), "b");
        assert_eq!(ids(&world, json!({"sub": "07", "orgs": [claimed]})), if who == 7 { "b" } else { "a b" });
    }
    let unpardoned = "NOT EXISTS (SELECT 1 FROM blocks AS pardons WHERE pardons.who = auth.user_id())";
    let world = blocked_by(unpardoned, json!({"unit": 1, "who": 7}));
    assert_eq!(
        [json!(7), json!("7"), json!("07")].map(|it| ids(&world, json!({"sub": it}))),
        ["a b", "a b", "b"]
    );
}

fn kept_at_ingest(query: &str, tables: Json) -> World {
    let mut world = World::new(Plan::compile_joined(&stream(query)).unwrap());
    assert_eq!(world.plan.warnings(), []);
    world.fill(tables);
    world.join(|| false);
    world
}

#[test]
fn a_denial_by_id_takes_no_bucket_for_each_row_or_parent() {
    let rows = |count, row: fn(u32) -> Json| (0..count).map(row).collect_vec();
    let tables = json!({
        "members": [{"who": "ada", "crew": 0}, {"who": "bo", "crew": 0}],
        "orders": rows(300, |n| json!({"id": n, "crew": 0})),
        "t": rows(300, |n| json!({"id": n, "crew": 0, "order_id": n})),
        "bans": rows(200, |n| json!({"who": if n % 2 == 0 { "ada" } else { "bo" }, "doc": n / 4 * 4 + n % 3})),
    });
    let mine = "crew IN (SELECT crew FROM members WHERE who = auth.user_id())";
    let banned = |who: Option<&str>| {
        let bans = tables["bans"].as_array().unwrap().iter();
        bans.filter(|it| who.is_none_or(|who| it["who"] == who)).map(|it| it["doc"].to_string()).collect_vec()
    };
    for (condition, who) in [("true", None), ("who = auth.user_id()", Some("ada"))] {
        let allowed =
            (0..300).map(|it| it.to_string()).filter(|it| !banned(who).contains(it)).sorted().join(" ");
        let bans = format!("(SELECT doc FROM bans WHERE {condition})");
        for filter in [
            format!("{mine} AND id NOT IN {bans}"),
            format!("{mine} AND NOT EXISTS (SELECT 1 FROM bans WHERE doc = t.id AND {condition})"),
            format!("order_id IN (SELECT id FROM orders WHERE {mine}) AND id NOT IN {bans}"),
            format!("order_id IN (SELECT id FROM orders WHERE {mine} AND id NOT IN {bans})"),
        ] {
            let world = kept_at_ingest(&format!("SELECT * FROM t WHERE {filter}"), tables.clone());
            let buckets = world.resolve_within(&user("ada"), Limits { buckets: 2, lookup_results: 8 });
            assert_eq!((buckets.err(), world.ids(&user("ada"))), (None, allowed.clone()), "{filter}");
        }
    }
}

#[test]
fn a_denial_that_ingest_keeps_holds_wherever_it_cannot_be_evaluated() {
    let ids = |condition: &str, ban: Json, claims: Json| {
        let query = format!("SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM bans WHERE {condition})");
        kept_at_ingest(&query, json!({"t": [{"id": "a"}, {"id": "b"}], "bans": [ban]}))
            .ids(&json!({"claims": claims}))
    };
    let (ada, bo, broken) =
        (json!({"sub": "ada"}), json!({"sub": "bo"}), json!({"doc": "a", "who": "ada", "why": "{"}));
    let by_filter = "doc = t.id AND who = auth.user_id() AND why ->> 'on'";
    assert_eq!([&ada, &bo].map(|it| ids(by_filter, broken.clone(), it.clone())), ["b", "a b"]);
    assert_eq!(ids("doc = t.id AND why ->> 'who' = auth.user_id()", broken.clone(), bo.clone()), "b");
    assert_eq!(ids("why ->> 'doc' = t.id", broken, bo), "");
    let tokens = [json!({"org": 7}), json!({"org": "7"}), json!({"org": 8}), json!({})];
    let by_claim = |it| ids("doc = t.id AND org = auth.parameter('org')", json!({"doc": "a", "org": 7}), it);
    assert_eq!(tokens.map(by_claim), ["b", "b", "a b", ""]);
}

#[test]
fn a_denial_by_a_value_that_must_be_null_compiles_alike_once_it_is_stored() {
    for denial in
        ["doc NOT IN (SELECT doc FROM bans)", "NOT EXISTS (SELECT 1 FROM bans WHERE bans.doc = t.doc)"]
    {
        compile_with_joins(&stream(&format!("SELECT * FROM t WHERE doc IS NULL AND {denial}")), &["s"])
            .unwrap();
    }
}

#[test]
fn a_class_is_sealed_since_it_names_other_users() {
    let query =
        "SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM bans WHERE doc = t.id AND who = auth.user_id())";
    let plan = Plan::compile_joined(&stream(query)).unwrap();
    let seals = bucketsync_model::Seals { key: "secret".into(), hidden: plan.hidden_parts(&[]) };
    let mut world = World::new(plan.sealed(seals));
    world.fill(json!({"t": [{"id": "a"}, {"id": "b"}], "bans": [{"doc": "a", "who": "ada"}]}));
    world.join(|| false);
    assert_eq!(["ada", "bo"].map(|it| world.ids(&user(it))), ["b", "a b"]);
    assert!(!world.parameters(&user("bo")).concat().contains("ada"));
}

/// Each set of users who have hidden a row is a bucket for everybody else.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_other_users_denials_lock_a_user_out() {
    let query = "SELECT * FROM t WHERE unit = auth.parameter('unit')
        AND NOT EXISTS (SELECT 1 FROM hidden WHERE hidden.t_id = t.id AND hidden.who = auth.user_id())";
    let mut world = World::new(Plan::compile_joined(&stream(query)).unwrap());
    let rows = (0..200).map(|id| json!({"id": id, "unit": 1})).collect_vec();
    let hidden = (0..200).map(|id| json!({"t_id": id, "who": format!("user {id}")})).collect_vec();
    world.fill(json!({"t": rows, "hidden": hidden}));
    world.join(|| false);
    let request = json!({"claims": {"sub": "ann", "unit": 1}});
    assert_eq!(world.rows(&request).len(), 200);
    assert!(
        world.resolve_within(&request, Limits { buckets: 100, lookup_results: 100 }).is_ok(),
        "known issue"
    );
}
