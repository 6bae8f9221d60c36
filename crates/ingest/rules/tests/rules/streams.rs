//! Sync Streams.

use bucketsync_rules::{DefinitionKind, Limits, Reference};
use serde_json::{Value as Json, json};

use crate::world::{World, compile, stream, user};

fn tables() -> Json {
    json!({
        "members": [
            {"id": 1, "who": "ada", "org": 1, "until": 50},
            {"id": 2, "who": "ada", "org": 2, "until": 5},
            {"id": 3, "who": "bo", "org": 3, "until": 50},
        ],
        "lists": [{"id": 10, "org": 1}, {"id": 20, "org": 2}, {"id": 30, "org": 3}],
        "items": [
            {"id": "a", "list": 10, "org": 1, "owner": "ada", "tags": ["x"], "orgs": [3]},
            {"id": "b", "list": 20, "org": 1, "owner": "bo", "tags": ["x", "y"], "orgs": [1, 3]},
            {"id": "c", "list": 30, "org": 3, "owner": "cy", "tags": [], "orgs": null},
            {"id": "d", "list": null, "org": null, "owner": null, "tags": [null], "orgs": [2]},
        ],
    })
}

fn request() -> Json {
    json!({
        "claims": {"sub": "ada", "iat": 10, "meta": {"orgs": [3], "admin": false}},
        "parameters": {"tags": ["y", null], "list": 30},
    })
}

#[test]
fn every_form_of_filter_gives_its_rows() {
    const ORGS: &str = "(SELECT org FROM members WHERE who = auth.user_id())";
    for (filter, expected) in [
        ("owner = auth.user_id()", "a"),
        ("owner\u{a0}= auth.user_id()", "a"),
        ("owner IN (auth.user_id())", "a"),
        ("owner IN (auth.user_id(), 'cy')", "a c"),
        ("auth.user_id() IN (owner, id)", "a"),
        ("list = connection.parameter('list') OR owner = auth.parameters() ->> 'sub'", "a c"),
        ("org IN auth.parameter('$.meta.orgs')", "c"),
        ("org IN (auth.parameter('meta') -> 'orgs')", "c"),
        ("org = ANY(auth.parameter('$.meta.orgs'))", "c"),
        ("auth.parameter('$.meta.orgs[0]') IN orgs", "a b"),
        ("tags && connection.parameter('tags')", "b"),
        ("auth.parameter('$.meta.admin') OR 'y' IN tags", "b"),
        ("NOT (ifnull(auth.parameter('$.meta.admin'), false) OR org = 1)", "c"),
        ("owner NOT IN '[\"ada\", \"bo\"]'", "c"),
        ("owner NOT IN ARRAY['ada', 'bo'] AND list IN ROW(30, 40)", "c"),
        ("owner NOT IN ('ada', 'bo')", "c"),
        ("owner != 'ada'", "b c"),
        (&format!("org IN {ORGS}"), "a b"),
        (&format!("orgs && {ORGS}"), "b d"),
        (&format!("2 IN {ORGS} AND org = 3"), "c"),
        (&format!("3 IN {ORGS}"), ""),
        (&format!("list IN (SELECT id FROM lists WHERE org IN {ORGS})"), "a b"),
        (&format!("list IN (SELECT id FROM lists WHERE org = items.org AND org IN {ORGS})"), "a"),
        ("auth.user_id() IN (SELECT who FROM members WHERE members.org = items.org)", "a b"),
        ("EXISTS (SELECT 1 FROM members m WHERE m.org = items.org AND m.who = 'bo')", "c"),
        ("list IN (SELECT id FROM lists WHERE org > 1)", "b c"),
        (
            "list IN (SELECT 10 * org FROM members WHERE who = auth.user_id() AND until > auth.parameter('iat'))",
            "a",
        ),
        ("'y' IN (SELECT value FROM json_each(tags))", "b"),
    ] {
        let world = World::of(&stream(&format!("SELECT * FROM items WHERE {filter}")), tables());
        assert_eq!(world.ids(&request()), expected, "{filter}");
    }
}

#[test]
fn joins_and_subqueries_in_from_give_their_rows() {
    for (from, expected) in [
        (
            "items JOIN lists l ON l.id = items.list INNER JOIN members m ON m.org = l.org WHERE m.who = auth.user_id()",
            "a b",
        ),
        ("members m, lists l, items WHERE l.id = items.list AND m.org = l.org AND m.who = 'bo'", "c"),
        (
            "items JOIN (SELECT org AS o FROM members WHERE who = auth.user_id()) mine ON mine.o = items.org",
            "a b",
        ),
        ("(SELECT * FROM items WHERE org = 1) AS items WHERE items.owner = 'bo'", "b"),
        ("items, json_each(items.tags) t WHERE t.value IN connection.parameter('tags')", "b"),
        ("items JOIN json_each(auth.parameter('$.meta.orgs')) ON org = value", "c"),
        ("items, members m WHERE m.who = 'nobody'", ""),
    ] {
        let world = World::of(&stream(&format!("SELECT items.* FROM {from}")), tables());
        assert_eq!(world.ids(&request()), expected, "{from}");
    }
}

#[test]
fn names_that_are_keywords_elsewhere_need_no_quotes() {
    let query = "SELECT top, interval, t.id FROM t WHERE key IN (SELECT settings.value FROM u AS settings WHERE open)";
    let tables =
        json!({"t": [{"id": 1, "top": 2, "interval": 3, "key": 4}], "u": [{"value": 4, "open": true}]});
    let row = World::of(&stream(query), tables).rows(&user("ada")).pop_first().unwrap();
    assert_eq!(row.data, r#"{"top":2,"interval":3,"id":1}"#);
}

#[test]
fn a_streams_own_with_entry_wins_and_may_shadow_its_table() {
    let config = "
config: {edition: 3}
with:
  mine: SELECT org FROM members WHERE who = auth.user_id()
  lists: SELECT id, org FROM lists WHERE org = 2
streams:
  shared: {query: SELECT * FROM items WHERE org IN mine}
  own:
    with: {mine: SELECT org FROM members WHERE who = 'bo'}
    query: SELECT * FROM items WHERE org IN (SELECT org FROM mine)
  joined: {query: SELECT items.* FROM items JOIN lists ON lists.id = items.list}";
    let world = World::of(config, tables());
    let ids = |name| world.ids(&json!({"claims": {"sub": "ada"}, "subscriptions": [[name]]}));
    assert_eq!([ids("shared"), ids("own"), ids("joined")], ["a b", "c", "b"]);
}

#[test]
fn a_subscription_key_that_a_subquery_checks_works_for_integers() {
    let config = "
config: {edition: 3}
streams:
  list:
    query: |
      SELECT * FROM items
      WHERE list = subscription.parameter('id')
        AND list IN (SELECT id FROM lists WHERE org IN (SELECT org FROM members WHERE who = auth.user_id()))";
    let world = World::of(config, tables());
    let open = |id: Json| {
        world.parameters(&json!({"claims": {"sub": "ada"}, "subscriptions": [["list", {"id": id}]]}))
    };
    assert_eq!([open(json!(10)), open(json!(20.0))], [["[10]"], ["[20]"]]);
    assert!([json!(30), json!("10"), json!(null)].into_iter().all(|id| open(id).is_empty()));
    assert!(world.plan.warnings().is_empty());
}

const SUBSCRIBED: &str = "
config: {edition: 2}
streams:
  idle: {query: SELECT * FROM lists}
  by_org: {priority: 2, query: SELECT * FROM items WHERE org IN subscription.parameter('orgs')}
  mine: {auto_subscribe: true, query: SELECT * FROM items WHERE org = auth.parameter('org')}
bucket_definitions:
  everyone: {data: [SELECT * FROM members]}";

#[test]
fn a_bucket_is_listed_once_with_all_of_its_subscriptions() {
    let world = World::of(SUBSCRIBED, tables());
    let request = json!({
        "claims": {"org": 1},
        "subscriptions": [["unknown"], ["by_org", {"orgs": [1, 3, 3]}], ["by_org", {"orgs": [3]}, 0]],
    });
    let querier = world.querier(&request);
    let streams: Vec<_> =
        querier.streams(&world.plan).iter().map(|each| (each.name, each.is_default)).collect();
    assert_eq!(streams, [("everyone", true), ("by_org", false), ("mine", true)]);

    let buckets = world.resolve(&request);
    let found: Vec<_> =
        buckets.iter().map(|each| (&*each.parameters, each.priority, &each.references[..])).collect();
    use Reference::{Default, Sub};
    assert_eq!(
        found,
        [("[]", 3, &[Default(0)][..]), ("[1]", 2, &[Default(2), Sub(1)]), ("[3]", 0, &[Sub(1), Sub(2)])]
    );
}

#[test]
fn without_defaults_only_subscriptions_count() {
    let world = World::of(SUBSCRIBED, tables());
    let request = json!({"claims": {"org": 3}, "defaults": false, "subscriptions": [["mine"]]});
    assert_eq!(world.ids(&request), "c");
    assert_eq!(world.resolve(&request)[0].references, [Reference::Sub(0)]);
    assert_eq!(world.querier(&request).streams(&world.plan).len(), 1);
}

#[test]
fn a_bad_subscription_gets_an_error_and_the_rest_syncs() {
    let world = World::of(SUBSCRIBED, tables());
    let subscriptions =
        json!([["by_org", {"orgs": 1}], ["by_org", {"orgs": [3]}], ["by_org", {"orgs": "[1"}]]);
    let request = json!({"defaults": false, "subscriptions": subscriptions});
    assert_eq!(world.ids(&request), "c");
    let querier = world.querier(&request);
    let errors = &querier.streams(&world.plan)[0].errors;
    assert_eq!(errors.iter().map(|error| error.subscription).collect::<Vec<_>>(), [Some(0), Some(2)]);
    let expected = "cannot evaluate `(subscription.parameters() ->> 'orgs')`: the value is not a JSON array";
    assert_eq!(errors[0].message, expected);
}

#[test]
fn an_input_that_fails_grants_nothing_even_under_not() {
    let world = World::of(
        &stream("SELECT * FROM items WHERE auth.parameter('meta') ->> 'banned' IS NOT TRUE"),
        tables(),
    );
    assert_eq!(world.ids(&json!({"claims": {"meta": {}}})), "a b c d");
    let request = json!({"claims": {"meta": "not JSON"}});
    assert_eq!(world.ids(&request), "");
    assert_eq!(world.querier(&request).streams(&world.plan)[0].errors[0].subscription, None);
}

#[test]
fn queries_of_one_stream_share_buckets_only_if_the_same_users_get_them() {
    let plan = compile(
        "
config: {edition: 3}
streams:
  s:
    queries:
      - SELECT * FROM items WHERE org IN (SELECT org FROM members WHERE who = auth.user_id())
      - SELECT * FROM lists WHERE org IN (SELECT org FROM members WHERE who = auth.user_id())
      - SELECT * FROM wages WHERE org IN (SELECT org FROM members WHERE who = auth.user_id() AND admin)",
    );
    let data = plan.definitions().iter().filter(|definition| definition.kind == DefinitionKind::Data);
    let tables: Vec<Vec<_>> =
        data.map(|each| each.tables.iter().map(|table| &*table.table).collect()).collect();
    assert_eq!(tables, [vec!["items", "lists"], vec!["wages"]]);
}

#[test]
fn explain_gives_the_chain_of_lookup_rows() {
    let query = "SELECT * FROM items WHERE list IN \
                 (SELECT id FROM lists WHERE org IN (SELECT org FROM members WHERE who = auth.user_id()))";
    let world = World::of(&stream(query), tables());
    let reasons = world.querier(&user("bo")).explain(&world.plan, Limits::default(), world.lookup()).unwrap();
    let [reason] = &reasons[..] else { panic!("{reasons:?}") };
    assert_eq!((&*reason.stream, &*reason.query, &*reason.parameters), ("s", query, "[30]"));
    let name = |definition: usize| world.plan.definitions()[definition].name.as_str();
    let chain: Vec<_> =
        reason.lookups.iter().map(|step| (name(step.definition), &*step.key, &*step.row)).collect();
    assert_eq!(chain, [("s.members", r#"["bo"]"#, "[3]"), ("s.lists", "[3]", "[30]")]);
}

#[test]
fn a_request_that_multiplies_out_is_stopped() {
    let request = json!({"parameters": {"a": (0..3000).collect::<Vec<_>>()}});
    for (query, what) in [
        (
            "SELECT * FROM t WHERE x IN connection.parameter('a') AND y IN connection.parameter('a')",
            "buckets",
        ),
        (
            "SELECT * FROM t WHERE x IN (SELECT id FROM u WHERE y IN connection.parameter('a') AND z IN connection.parameter('a'))",
            "lookups",
        ),
        (
            "SELECT t.* FROM t, json_each(connection.parameter('a')) a, json_each(connection.parameter('a')) b \
             WHERE a.value + b.value < 0",
            "steps to work out buckets",
        ),
    ] {
        let world = World::of(&stream(query), json!({}));
        assert_eq!(world.resolve_within(&request, Limits::default()).unwrap_err().what, what);
    }
}

#[test]
fn a_claim_of_another_type_does_not_pass_a_test_that_shuts_it_out() {
    let key = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    let zeroes = [json!(0), json!("0"), json!("0.0")];
    let (flags, keys) = ([json!(true), json!("true")], [json!(key), json!(key.to_uppercase())]);
    let sevens = [json!(7), json!("7"), json!(7.0)];
    for (condition, shut_out, admitted) in [
        ("CLAIM != 0", &[&zeroes[..], &[json!("none")]].concat()[..], json!("1")),
        ("CLAIM NOT IN (0, 5)", &zeroes, json!("1")),
        ("CLAIM IS DISTINCT FROM 0", &zeroes, json!(null)),
        ("nullif(CLAIM, 0) IS NOT NULL", &zeroes, json!(1)),
        ("CLAIM != '7'", &sevens[..2], json!(8)),
        ("NOT CLAIM", &[&flags[..], &[json!("yes")]].concat(), json!("false")),
        ("CLAIM != 'true'", &flags, json!(false)),
        ("lower(CLAIM) != 'true'", &flags, json!(false)),
        ("7 NOT IN auth.parameter('list')", &sevens, json!(8)),
        ("EXISTS (SELECT 1 FROM bans WHERE bans.id = 1 AND bans.n != CLAIM)", &sevens, json!(8)),
        (
            "NOT EXISTS (SELECT 1 FROM bans WHERE bans.id = 1 AND bans.n IS NOT DISTINCT FROM CLAIM)",
            &sevens,
            json!(8),
        ),
        ("NOT EXISTS (SELECT 1 FROM bans WHERE bans.flag = CLAIM)", &flags, json!(false)),
        ("NOT EXISTS (SELECT 1 FROM bans WHERE bans.key = CLAIM)", &keys, json!("b")),
        ("n NOT IN (SELECT value FROM json_each(auth.parameter('list')))", &sevens, json!(8)),
    ] {
        let query =
            format!("SELECT * FROM items WHERE {}", condition.replace("CLAIM", "auth.parameter('c')"));
        let tables =
            json!({"items": [{"id": "a", "n": 7}], "bans": [{"id": 1, "n": 7, "flag": 1, "key": key}]});
        let world = World::of(&stream(&query), tables);
        let ids = |claim: &Json| world.ids(&json!({"claims": {"c": claim, "list": [claim]}}));
        shut_out.iter().for_each(|claim| assert_eq!(ids(claim), "", "{condition} for {claim}"));
        assert_eq!(ids(&admitted), "a", "{condition}");
    }
}

#[test]
fn a_denial_by_many_claims_of_another_type_holds() {
    for count in [5, 6, 9] {
        let tests = Vec::from_iter((0..count).map(|n| format!("bans.c{n} = auth.parameter('c{n}')")));
        let query = format!(
            "SELECT * FROM items WHERE NOT EXISTS (SELECT 1 FROM bans WHERE {})",
            tests.join(" AND ")
        );
        let all = |value: Json| Json::from_iter((0..count).map(|n| (format!("c{n}"), value.clone())));
        let world = World::of(&stream(&query), json!({"items": [{"id": "a"}], "bans": [all(json!("true"))]}));
        assert_eq!(world.ids(&json!({"claims": all(json!(true))})), "", "{count} claims");
        assert_eq!(world.ids(&json!({"claims": all(json!("other"))})), "a", "{count} claims");
    }
}

#[test]
fn a_claim_that_is_text_is_ordered_as_the_number_that_it_spells() {
    for condition in [
        "auth.parameter('level') >= 3",
        "2.5 < auth.parameter('level')",
        "auth.parameter('level') BETWEEN 3 AND 99",
        "(auth.parameter('level') < 3) IS NOT TRUE",
        "EXISTS (SELECT 1 FROM bars WHERE height <= auth.parameter('level'))",
        "EXISTS (SELECT 1 FROM json_each(auth.parameter('roles')) WHERE value ->> 'level' >= 3)",
    ] {
        let config = stream(&format!("SELECT * FROM items WHERE {condition}"));
        let world = World::of(&config, json!({"items": [{"id": "a"}], "bars": [{"height": 3}]}));
        let ids = |level: Json| world.ids(&json!({"claims": {"level": level, "roles": [{"level": level}]}}));
        assert_eq!([json!(3), json!("3"), json!("10"), json!("3.5")].map(ids), ["a"; 4], "{condition}");
        let too_low =
            [json!(1), json!("1"), json!("guest"), json!("5x"), json!("inf"), json!(""), json!([9])];
        assert_eq!(too_low.map(ids), [""; 7], "{condition}");
    }
}

#[test]
fn subscriptions_give_way_to_default_streams_and_fail_in_a_bounded_number_of_searches() {
    let config = "config: {edition: 3}
streams:
  asked: {query: \"SELECT * FROM items WHERE list = subscription.parameter('list')\"}
  mine: {auto_subscribe: true, query: SELECT * FROM lists WHERE org IN (SELECT org FROM members WHERE who = auth.user_id())}";
    let world = World::of(config, tables());
    let subscriptions = Vec::from_iter((0..1000).map(|list| json!(["asked", {"list": list}])));
    let request = json!({"claims": {"sub": "ada"}, "subscriptions": subscriptions});
    let (mut querier, mut searches) = (world.querier(&request), 0);
    let limits = Limits { buckets: 100, ..Limits::default() };
    let reached = querier.reach_within_limits(&world.plan, limits, |definition, key, visit| {
        searches += 1;
        world.lookup()(definition, key, visit);
    });
    let buckets = reached.unwrap().buckets;
    assert_eq!(buckets.iter().filter(|it| it.references == [Reference::Default(1)]).count(), 2);
    assert_eq!((buckets.len(), querier.streams(&world.plan)[0].errors.len(), searches), (100, 902, 10));

    let limits = Limits { buckets: 1, ..limits };
    assert_eq!(
        world.querier(&request).reach_within_limits(&world.plan, limits, world.lookup()).unwrap_err().stream,
        "mine"
    );
}

#[test]
fn only_the_subscriptions_that_are_too_large_fail() {
    let query = "SELECT * FROM t WHERE site IN subscription.parameter('sites')";
    let plan = compile(&json!({"config": {"edition": 3}, "streams": {"s": {"query": query}}}).to_string());
    let failed = |sizes: &[usize]| {
        let sites =
            |(nth, size): (usize, &usize)| json!({"sites": Vec::from_iter(nth * 1000..nth * 1000 + size)});
        let parameters = Vec::from_iter(sizes.iter().enumerate().map(sites));
        let subscriptions = parameters.iter().map(|it| bucketsync_rules::Subscription {
            stream: "s",
            parameters: it.as_object(),
            override_priority: None,
        });
        let mut querier = plan.querier(&Default::default(), None, false, &Vec::from_iter(subscriptions));
        querier
            .reach_within_limits(
                &plan,
                bucketsync_rules::Limits { buckets: 100, lookup_results: 100 },
                |_, _, _| {},
            )
            .unwrap();
        Vec::from_iter(querier.streams(&plan)[0].errors.iter().filter_map(|it| it.subscription))
    };
    assert_eq!(failed(&[60, 120]), [1]);
    assert_eq!(failed(&[60, 70]), [1]);
    assert_eq!(failed(&[70, 60]), [0]);
    assert_eq!(failed(&[30, 30, 30, 120, 5]), [3]);
    assert_eq!(failed(&[[120; 10].as_slice(), &[60, 120, 5]].concat()), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11]);
}
