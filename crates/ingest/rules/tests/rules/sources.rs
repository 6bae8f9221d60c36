//! Configs for several sources: tags, shards, and which source waits for which.

use std::collections::BTreeSet;

use bucketsync_model::{Catalog, Layout};
use bucketsync_rules::{ColumnType, Definition, Plan, Severity, SourceColumn, SourceTable, TypeModifier};
use itertools::Itertools;
use rand::prelude::*;
use serde_json::{Value as Json, json};

use crate::world::{Stored, World, user};

const MINE: &str = "SELECT * FROM t WHERE a IN (SELECT a FROM @members WHERE who = auth.user_id())";
const SHARED: &str = "SELECT * FROM t WHERE id IN (SELECT a FROM shares WHERE who = auth.user_id())";

const HOMES: &str = "SELECT id, shard FROM @orgs";
const OF_USER: &str = "SELECT a FROM @members WHERE who = auth.user_id()";

fn tenants(homes: &str, of_user: &str) -> Json {
    let [homes, of_user] = [homes, of_user].map(|it| it.replace('@', "\"directory.public\"."));
    json!({"tenants": {"column": "a", "homes": homes, "of_user": of_user}})
}

/// From words such as `id:tag+tag`.
fn layout(sources: &str) -> Layout {
    let sources = sources.split(' ').map(|it| it.split_once(':').unwrap_or((it, "default")));
    Layout::new(sources.map(|(id, tags)| (id, tags.split('+'))))
}

fn usual() -> Layout {
    layout("directory:directory s1 s2")
}

/// `@` stands for the directory's tag and schema.
fn config(queries: &[&str], sources: Json) -> String {
    let queries = queries.iter().map(|it| it.replace('@', "\"directory.public\".")).collect_vec();
    let streams = json!({"s": {"auto_subscribe": true, "queries": queries}});
    json!({"config": {"edition": 3, "nulls": "source"}, "streams": streams, "sources": sources}).to_string()
}

fn compile(queries: &[&str], sources: Json, layout: &Layout) -> Result<Plan, String> {
    Plan::compile_joined_for(&config(queries, sources), layout).map_err(|errors| errors.to_string())
}

fn stored(config: &str, plan: &Plan) -> Catalog {
    Catalog {
        config: config.into(),
        language_revision: plan.revision() as u32,
        joins: plan.joins(),
        layout: plan.layout().clone(),
        ..Catalog::default()
    }
}

/// Each source applies its own part of the plan to its own tables, and all write to the same buckets.
fn ingest(catalog: &Catalog, layout: &Layout, tables: &[Json]) -> World {
    let plan = || Plan::compile_stored(catalog).unwrap();
    let mut all = World::new(plan());
    for (nth, tables) in tables.iter().enumerate() {
        let mut source = World::new(plan().of_source(layout, nth));
        source.fill(tables.clone());
        let mut is_direct = [true, false, false].into_iter().cycle();
        source.join(|| is_direct.next().unwrap());
        source.buckets.into_iter().for_each(|(name, rows)| all.buckets.entry(name).or_default().extend(rows));
    }
    all
}

fn served(queries: &[&str], sources: Json, layout: &Layout, tables: &[Json]) -> World {
    let text = config(queries, sources);
    ingest(&stored(&text, &Plan::compile_joined_for(&text, layout).unwrap()), layout, tables)
}

fn fingerprints(plan: &Plan) -> Vec<u64> {
    plan.definitions().iter().map(|it| it.fingerprint.0).collect()
}

#[test]
fn a_table_is_read_only_from_the_sources_that_have_its_tag() {
    let tables = |id: u32, a: u32| json!({"t": [{"id": id, "a": 1}, {"id": id + 1, "a": 2}], "members": [{"who": "ann", "a": a}]});
    let world = served(&[MINE], json!({}), &usual(), &[tables(10, 1), tables(20, 2), tables(30, 2)]);
    assert_eq!(world.ids(&user("ann")), "20 30");
    assert_eq!(world.resolve(&user("ann")).len(), 1);

    let read = |layout: &Layout, nth| {
        let plan = compile(&[MINE], json!({}), layout).unwrap().of_source(layout, nth);
        plan.definitions().iter().flat_map(|it| &it.tables).map(|it| &it.table).sorted().join(" ")
    };
    assert_eq!([0, 1].map(|nth| read(&usual(), nth)), ["members", "t"]);
    assert_eq!(read(&layout("d:directory+default s2"), 0), "members t");
}

#[test]
fn only_a_tag_that_counts_changes_a_fingerprint() {
    let plain = MINE.replace('@', "");
    let one = fingerprints(&compile(&[&plain], json!({}), &Layout::default()).unwrap());
    assert_eq!(fingerprints(&compile(&[MINE], json!({"same_shard": true}), &layout("x:y")).unwrap()), one);
    assert_eq!(fingerprints(&compile(&[&plain], json!({}), &layout("a b:billing")).unwrap()), one);
    // The lookup moves to the directory, and the synced rows keep their buckets.
    let several = fingerprints(&compile(&[MINE], json!({}), &usual()).unwrap());
    assert!(several[0] != one[0] && several[1] == one[1]);
}

#[test]
fn a_source_depends_on_those_whose_tables_grant_or_deny_its_rows() {
    let depend = |query: &str, sources: Json, layout: &Layout| {
        format!("{:?}", compile(&[query], sources, layout).unwrap().dependencies(layout))
    };
    assert_eq!(depend(MINE, json!({}), &usual()), "[{}, {0}, {0}]");
    assert_eq!(depend(&MINE.replace(" IN", " NOT IN"), json!({}), &usual()), "[{}, {0}, {0}]");
    assert_eq!(depend(MINE, json!({}), &layout("d:directory+default s2")), "[{}, {0}]");
    assert_eq!(depend(MINE, json!({"unordered": ["directory"]}), &usual()), "[{}, {}, {}]");
    assert_eq!(depend(SHARED, json!({"same_shard": true}), &usual()), "[{}, {}, {}]");
    assert_eq!(depend(&SHARED.replace("FROM t", "FROM @t"), json!({}), &usual()), "[{1, 2}, {}, {}]");

    let parameters = "SELECT a FROM \"directory.public\".members WHERE who = request.user_id()";
    let old = crate::world::definition(parameters, "SELECT * FROM t WHERE a = bucket.a");
    let plan = Plan::compile_for(&old, &usual()).unwrap();
    assert_eq!(format!("{:?}", plan.dependencies(&usual())), "[{}, {0}, {0}]");
}

#[test]
fn what_cannot_be_served_from_the_sources_is_refused() {
    let back = SHARED.replace("FROM t", "FROM @t");
    let tree = "WITH RECURSIVE below(id) AS (SELECT a FROM @members WHERE who = auth.user_id() UNION \
                SELECT f.id FROM f JOIN below ON f.a = below.id) SELECT * FROM @t WHERE a IN (SELECT id FROM below)";
    let cases: [(&[&str], Json, &str); 15] = [
        (&[MINE, &back], json!({}), "circle: `directory` for `s1` for `directory`"),
        (&[MINE, &back], json!({}), "unordered"),
        (&[SHARED], json!({}), "same_shard: true"),
        (&[&SHARED.replace(" IN", " NOT IN")], json!({}), "same_shard: true"),
        (&[tree], json!({"same_shard": true}), "cannot keep a recursive query"),
        (&["SELECT * FROM \"directroy.public\".t"], json!({}), "did you mean `directory`?"),
        (&[MINE], json!({"unordered": "billing"}), "no connection has the tag `billing`"),
        (&[MINE], json!({"unordered": [1]}), "expected a tag"),
        (&[MINE], json!({"tenants": {"column": "a"}}), "needs `column`, `homes` and `of_user`"),
        (&[MINE], tenants("SELECT id, shard FROM orgs", OF_USER), "cannot read a sharded table"),
        (&[MINE], tenants("SELECT id FROM @orgs", OF_USER), "each tenant and its source"),
        (
            &[MINE],
            tenants("SELECT id, shard FROM @orgs WHERE id = auth.user_id()", OF_USER),
            "from one table",
        ),
        (
            &[MINE],
            tenants(HOMES, "SELECT a FROM @members WHERE who = auth.parameter('x')"),
            "only the user's id",
        ),
        (&[MINE], tenants(HOMES, "SELECT a, b FROM @members WHERE who = auth.user_id()"), "one column"),
        (
            &[MINE],
            json!({"tenants": tenants(HOMES, OF_USER)["tenants"], "unordered": "directory"}),
            "where tenants are",
        ),
    ];
    for (queries, sources, said) in cases {
        let error = compile(queries, sources, &usual()).unwrap_err();
        assert!(error.contains(said), "{queries:?}: {error}");
    }
    assert!(compile(&[MINE, &back], json!({"unordered": "default"}), &usual()).is_ok());
    assert!(compile(&[MINE], json!({}), &layout("a:directory b:billing")).unwrap_err().contains("`default`"));
    let old = crate::world::definition(
        "SELECT a FROM shares WHERE who = request.user_id()",
        "SELECT * FROM t WHERE a = bucket.a",
    );
    assert!(Plan::compile_for(&old, &usual()).unwrap_err().to_string().contains("sharded tables"));
}

#[test]
fn a_join_at_ingest_stays_inside_one_source() {
    let is_joined = |query: &str, sources: Json, layout: &Layout| {
        compile(&[query], sources, layout).unwrap().definitions().iter().any(Definition::is_joined)
    };
    assert!(is_joined(SHARED, json!({}), &layout("directory:directory s1")));
    assert!(is_joined(SHARED, json!({"same_shard": true}), &usual()));
    assert!(!is_joined(&SHARED.replace("shares", "@shares"), json!({}), &usual()));
    assert!(!is_joined(SHARED, json!({"unordered": ["default"]}), &usual()));

    let tables = [json!({}), json!({"t": [{"id": 7}]}), json!({"shares": [{"who": "ann", "a": 7}]})];
    let ids = |sources| served(&[SHARED], sources, &usual(), &tables).ids(&user("ann"));
    assert_eq!([json!({"unordered": ["default"]}), json!({"same_shard": true})].map(ids), ["7", ""]);
}

#[test]
fn a_source_that_is_added_is_read_only_if_the_active_plan_is_right_with_it() {
    let errors = |query: &str, sources: Json, then: &str, now: &str| {
        compile(&[query], sources, &layout(then)).unwrap().layout_errors(&layout(now)).iter().join("\n")
    };
    assert_eq!(errors("SELECT * FROM t", json!({}), "a", "a b"), "");
    assert_eq!(errors(SHARED, json!({}), "a", "a b:billing"), "");
    assert_eq!(errors(SHARED, json!({"same_shard": true}), "a b", "a b c"), "");
    assert!(errors(SHARED, json!({}), "a", "a b").contains("same_shard"));
    assert!(errors(SHARED, json!({"same_shard": true}), "a", "a b").contains("deploy the sync config again"));
    assert!(errors(SHARED, json!({"unordered": "default"}), "a", "a b").contains("joined at ingest"));
    assert!(errors(MINE, json!({"unordered": "default"}), "a", "a b").contains("tag is ignored"));

    // A plan for one connection goes on reading that one, whatever tag it has been given since.
    let reads = |now: &str| {
        let plan = || compile(&["SELECT * FROM t"], json!({}), &Layout::default()).unwrap();
        [0, 1].map(|nth| plan().of_source(&layout(now), nth).definitions()[0].tables.len())
    };
    assert_eq!(["a b", "a b:billing", "a:directory b"].map(reads), [[1, 1], [1, 0], [1, 0]]);
}

/// Its column `a` has this `class`. The modifier of its `id` tells the kind of database.
fn table(tag: &str, name: &str, class: ColumnType, of_id: TypeModifier) -> SourceTable {
    let column = |(name, class): (&str, ColumnType)| SourceColumn {
        name: name.into(),
        type_name: format!("{class:?}"),
        class,
        modifier: if name == "id" { of_id } else { TypeModifier::None },
        is_nullable: false,
    };
    let columns = [("id", ColumnType::Integer), ("who", ColumnType::Text), ("a", class)].map(column).into();
    SourceTable {
        tag: Some(tag.into()),
        key: Vec::new(),
        schema: "public".into(),
        name: name.into(),
        columns,
    }
}

#[test]
fn each_table_has_the_types_of_its_own_sources() {
    let table = |tag, name, class| table(tag, name, class, TypeModifier::None);
    let plan = compile(&[MINE], json!({}), &usual()).unwrap();
    let is_refused = |third: SourceTable| {
        let tables = [
            table("directory", "members", ColumnType::Integer),
            table("default", "t", ColumnType::Integer),
            third,
        ];
        plan.review(&tables).iter().any(|it| it.severity == Severity::Error)
    };
    assert!(!is_refused(table("default", "members", ColumnType::Uuid)));
    assert!(!is_refused(table("default", "t", ColumnType::BigInteger)));
    assert!(is_refused(table("default", "t", ColumnType::Uuid)));
}

#[test]
fn two_kinds_of_database_are_tied_only_by_values_that_both_write_alike() {
    let plan = compile(&[&MINE.replace(" IN", " NOT IN")], json!({}), &usual()).unwrap();
    let is_refused = |of_members: ColumnType, of_rows: ColumnType, is_mysql: bool| {
        let id = if is_mysql { TypeModifier::DividesExactly } else { TypeModifier::None };
        let tables = [
            table("directory", "members", of_members, TypeModifier::None),
            table("default", "t", of_rows, id),
        ];
        plan.review(&tables).iter().any(|it| it.severity == Severity::Error)
    };
    assert!(!is_refused(ColumnType::Integer, ColumnType::BigInteger, true));
    assert!(!is_refused(ColumnType::Date, ColumnType::Date, true));
    assert!(!is_refused(ColumnType::Timestamp, ColumnType::Timestamp, false));
    assert!(is_refused(ColumnType::Timestamp, ColumnType::IsoTimestamp, true));
    assert!(is_refused(ColumnType::Time, ColumnType::Time, true));
}

#[test]
fn shards_that_are_each_right_by_themselves_must_agree_if_rows_match_across_them() {
    let query = "SELECT * FROM t WHERE a NOT IN (SELECT a FROM shares WHERE who = auth.user_id())";
    let shard = |class: ColumnType| {
        ["t", "shares"].map(|name| table("default", name, class.clone(), TypeModifier::None))
    };
    let own = shard(ColumnType::Integer).map(|it| SourceTable { tag: None, ..it });
    let is_refused = |sources: Json, other: ColumnType| {
        let plan = compile(&[query], sources, &usual()).unwrap();
        let found = plan.review(&[shard(ColumnType::Integer), shard(other.clone())].concat());
        let is_held = !plan.of_source(&usual(), 1).faults_across(&own, &shard(other)).is_empty();
        [found.iter().any(|it| it.severity == Severity::Error), is_held]
    };
    assert_eq!(is_refused(json!({"unordered": "default"}), ColumnType::Text), [true; 2]);
    assert_eq!(is_refused(json!({"unordered": "default"}), ColumnType::BigInteger), [false; 2]);
    assert_eq!(is_refused(json!({"same_shard": true}), ColumnType::Text), [false; 2]);

    let plan = compile(&[query], json!({"unordered": "default"}), &usual()).unwrap().of_source(&usual(), 1);
    let others = [shard(ColumnType::Integer), shard(ColumnType::Text)].concat();
    assert!(
        !plan.faults_across(&own, &others).is_empty(),
        "with two shards of each type, none holds the query"
    );

    // A shard is not blamed for what is wrong in another alone.
    let [rows, _] = shard(ColumnType::Uuid);
    let plan = compile(&[query], json!({"same_shard": true}), &usual()).unwrap().of_source(&usual(), 1);
    assert!(plan.faults_across(&own, &[rows, shard(ColumnType::Integer)[1].clone()]).is_empty());
}

/// Under `same_shard`, a user gets what the query gives on each shard by itself, beside the directory.
#[test]
fn same_shard_gives_the_union_of_each_shards_answer() {
    let queries = [
        SHARED,
        "SELECT * FROM t WHERE a IN (SELECT a FROM shares WHERE who = auth.user_id())",
        "SELECT * FROM t WHERE a IN (SELECT id FROM p WHERE who = auth.user_id())",
        "SELECT * FROM t WHERE a IN (SELECT id FROM p WHERE a IN (SELECT a FROM @members WHERE who = auth.user_id()))",
        "SELECT t.* FROM t JOIN p ON t.a = p.id JOIN shares ON shares.a = p.id WHERE shares.who = auth.user_id()",
        "SELECT * FROM t WHERE a IN (SELECT id FROM @members WHERE a IN (SELECT a FROM shares WHERE who = auth.user_id()))",
        "SELECT * FROM t WHERE who = auth.user_id() OR a IN (SELECT a FROM shares WHERE who = auth.user_id())",
        "SELECT * FROM t WHERE who = auth.user_id() AND a IN (SELECT id FROM p WHERE a > 1)",
        "SELECT * FROM t WHERE EXISTS (SELECT 1 FROM shares WHERE who = auth.user_id() AND a = 1)",
        "SELECT * FROM t WHERE who = auth.user_id() AND a NOT IN (SELECT a FROM shares WHERE who = auth.user_id())",
        "SELECT * FROM t WHERE who = auth.user_id() AND NOT EXISTS (SELECT 1 FROM shares WHERE who = auth.user_id() AND a = 1)",
        "SELECT * FROM t WHERE a IN (SELECT id FROM p WHERE who = auth.user_id() AND NOT EXISTS \
         (SELECT 1 FROM shares WHERE shares.a = p.a AND shares.who = auth.user_id()))",
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for query in queries {
        let (mut has_rows, mut would_mix) = (false, false);
        for _ in 0..12 {
            let mut rows = |shard: usize| {
                let row = |id| json!({"id": id, "a": rng.random_range(0..4), "who": (["ann", "bob"][rng.random_range(0..2)]), "shard": shard});
                Json::from_iter((0..4).map(row))
            };
            let members = rows(0);
            let [s1, s2] = [1, 2].map(|it| json!({"t": rows(it), "p": rows(it), "shares": rows(it)}));
            let alone = |shard: &Json| {
                let mut world = World::of(&config(&[query], json!({})), shard.clone());
                world.fill(json!({"members": members}));
                world.rows(&user("ann"))
            };
            let expected: BTreeSet<Stored> = &alone(&s1) | &alone(&s2);
            let tables = [json!({"members": members}), s1, s2];
            let text = config(&[query], json!({"same_shard": true}));
            for plan in [Plan::compile_for(&text, &usual()), Plan::compile_joined_for(&text, &usual())] {
                let world = ingest(&stored(&text, &plan.unwrap()), &usual(), &tables);
                assert_eq!(world.rows(&user("ann")), expected, "{query}");
            }
            has_rows |= !expected.is_empty();
            would_mix |= served(&[query], json!({"unordered": "default"}), &usual(), &tables)
                .rows(&user("ann"))
                != expected;
        }
        assert!(has_rows && would_mix, "the rows tell nothing of {query}");
    }
}

#[test]
fn rows_are_ranked_and_counted_only_within_one_source() {
    for query in ["SELECT * FROM t ORDER BY a LIMIT 5", "SELECT a AS id, count(*) FROM t GROUP BY a"] {
        assert!(compile(&[query], json!({}), &usual()).unwrap_err().contains("divided among shards"));
        assert!(compile(&[&query.replace("FROM t", "FROM @t")], json!({}), &usual()).is_ok());
        let before_shards = compile(&[query], json!({}), &layout("s1")).unwrap();
        assert!(before_shards.layout_errors(&layout("s1 s2"))[0].message.contains("divided among shards"));
    }
}

#[test]
fn with_tenants_shards_wait_for_homes_and_each_of_their_tables_must_name_its_tenant() {
    let plan = compile(&["SELECT * FROM t"], tenants(HOMES, OF_USER), &usual()).unwrap();
    assert_eq!(plan.dependencies(&usual()), [[].into(), [0].into(), [0].into()]);
    let found = plan.tenants_of("ada", 0, |_, key, visit| {
        assert_eq!(key, r#"["ada"]"#);
        [r#"["7"]"#, r#"["x"]"#].into_iter().for_each(visit)
    });
    assert_eq!(found.unwrap(), ["7", "x"]);

    let errors = |class, is_nullable, key: &[&str]| {
        let column = SourceColumn {
            name: "a".into(),
            class,
            modifier: TypeModifier::None,
            type_name: "odd".into(),
            is_nullable,
        };
        let columns =
            vec![SourceColumn { name: "id".into(), class: ColumnType::Text, ..column.clone() }, column];
        let key = key.iter().map(|it| it.to_string()).collect();
        let table = SourceTable {
            tag: Some("default".into()),
            schema: "public".into(),
            name: "t".into(),
            columns,
            key,
        };
        plan.faults(&[table]).into_iter().map(|it| it.error.message).join("; ")
    };
    assert_eq!(errors(ColumnType::Uuid, false, &["id"]), "");
    assert!(errors(ColumnType::Uuid, true, &["id"]).contains("can be NULL"));
    assert!(errors(ColumnType::Float, false, &["id"]).contains("has the type odd"));
    assert!(errors(ColumnType::Uuid, false, &[]).contains("needs a key"));

    let for_one = compile(&["SELECT * FROM t"], tenants(HOMES, OF_USER), &Layout::default()).unwrap();
    assert!(for_one.tenants().is_none());
    assert!(for_one.layout_errors(&layout("s1 s2"))[0].message.contains("`tenants` is ignored"));
}

#[test]
fn homes_and_of_user_are_reviewed_as_any_other_query() {
    let table = |name: &str| {
        let columns = [
            ("id", ColumnType::Integer),
            ("a", ColumnType::Integer),
            ("shard", ColumnType::Text),
            ("off", ColumnType::Boolean),
            ("who", ColumnType::BigInteger),
            ("mail", ColumnType::CaselessText),
        ];
        let columns = columns.map(|(name, class)| SourceColumn {
            name: name.into(),
            class,
            modifier: TypeModifier::None,
            type_name: "odd".into(),
            is_nullable: false,
        });
        let (tag, schema) = (Some("directory".into()), "public".into());
        SourceTable { tag, schema, name: name.into(), columns: columns.into(), key: vec!["id".into()] }
    };
    let tables = [table("orgs"), table("members")];
    let plan = |homes, of_user| compile(&["SELECT * FROM t"], tenants(homes, of_user), &usual()).unwrap();
    for (homes, of_user, culprit) in [
        ("SELECT id, shard FROM @orgs WHERE off != 'true'", OF_USER, "orgs"),
        ("SELECT id, shard FROM @orgs WHERE shard > 3", OF_USER, "orgs"),
        (HOMES, "SELECT a FROM @members WHERE mail = auth.user_id()", "members"),
    ] {
        let plan = plan(homes, of_user);
        assert!(plan.review(&tables).iter().any(|it| it.severity == Severity::Error), "{homes}; {of_user}");
        let held =
            plan.faults(&tables).into_iter().map(|it| &plan.definitions()[it.definition].tables[0].table);
        assert_eq!(held.collect_vec(), [culprit]);
    }

    let plan = plan(HOMES, OF_USER);
    assert_eq!(plan.review(&tables), []);
    let found = plan
        .tenants_of("7", 0, |_, key, visit| (key == "[7]").then_some(r#"["1"]"#).into_iter().for_each(visit));
    assert_eq!(found.unwrap(), ["1"]);
}

#[test]
fn a_new_grant_waits_for_the_other_sources_that_have_a_say_in_its_rows() {
    let orders = |query: &str, sources| {
        let orders = compile(&[query], sources, &usual()).unwrap().grant_orders(&usual());
        orders
            .into_iter()
            .map(|it| (it.is_denial, Vec::from_iter(&(&it.sources | &it.shards) - &[0].into()), it.tenant))
            .sorted()
            .dedup()
            .collect_vec()
    };
    assert_eq!(orders(MINE, json!({})), [(false, vec![1, 2], None)]);
    assert_eq!(orders(MINE, json!({"unordered": ["directory"]})), []);
    assert_eq!(orders(SHARED, json!({"same_shard": true})), []);
    assert_eq!(orders(MINE, tenants(HOMES, OF_USER)), [(false, vec![1, 2], Some(0))]);
    assert_eq!(orders(&MINE.replace("a IN", "b IN"), tenants(HOMES, OF_USER)), [(false, vec![1, 2], None)]);
    let banned = format!("{MINE} AND a NOT IN (SELECT a FROM @bans WHERE who = auth.user_id())");
    assert_eq!(orders(&banned, json!({})), [(false, vec![1, 2], None), (true, vec![1, 2], None)]);
}

#[test]
fn a_new_grant_waits_for_a_shard_that_can_deny_it_under_a_second_tag() {
    let banned =
        format!(r#"{MINE} AND a NOT IN (SELECT a FROM "main.public".bans WHERE who = auth.user_id())"#);
    let awaited_beside_the_home = |sources| {
        let plan = compile(&[&banned], tenants(HOMES, OF_USER), &layout(sources)).unwrap();
        let order =
            plan.grant_orders(&layout(sources)).into_iter().find(|it| !it.is_denial && it.tenant.is_some());
        Vec::from_iter(order.unwrap().sources)
    };
    assert_eq!(awaited_beside_the_home("directory:directory main:main s1 s2"), [0, 1]);
    assert_eq!(awaited_beside_the_home("directory:directory s1 s2:main+default"), [0, 2]);
}

#[test]
fn a_lifted_ban_waits_for_the_other_shards_unless_only_its_own_could_ban_the_row() {
    let awaited = |rows: &str, sources| {
        let query = format!(
            "SELECT * FROM {rows} r WHERE NOT EXISTS (SELECT 1 FROM bans WHERE who = auth.user_id() AND bans.b = r.b)"
        );
        let orders = compile(&[&query], sources, &usual()).unwrap().grant_orders(&usual());
        Vec::from_iter(
            orders.iter().filter(|it| it.is_denial).flat_map(|it| &it.sources | &it.shards).sorted().dedup(),
        )
    };
    assert_eq!(awaited("@docs", json!({})), [0, 1, 2]);
    assert_eq!(awaited("@docs", json!({"same_shard": true})), [0, 1, 2]);
    assert_eq!(awaited("t", json!({"same_shard": true})), [0; 0]);
}

#[test]
fn nobody_waits_for_the_revocations_of_a_tag_that_is_unordered() {
    let blocked = format!("{MINE} AND b NOT IN (SELECT b FROM @blocks WHERE who = auth.user_id())");
    let plan = compile(&[&blocked], json!({"unordered": ["directory"]}), &usual()).unwrap();
    assert_eq!(plan.grant_orders(&usual()), [].into());
}

#[test]
fn only_a_column_that_does_nothing_but_time_a_row_is_left_out_of_its_terms() {
    let times = |query: &str| {
        let orders = compile(&[query], json!({}), &usual()).unwrap().grant_orders(&usual());
        orders.into_iter().map(|it| (it.is_denial, it.times.len())).sorted().dedup().collect_vec()
    };
    let of =
        |members: &str| format!("SELECT * FROM t WHERE a IN (SELECT {members} AND who = auth.user_id())");
    assert_eq!(times(&of("a FROM @members WHERE till > now()")), [(false, 1)]);
    assert_eq!(times(&of("till FROM @members WHERE till > now()")), [(false, 0)]);
    let banned =
        format!("{MINE} AND NOT EXISTS (SELECT 1 FROM @bans WHERE who = auth.user_id() AND till > now())");
    assert_eq!(times(&banned), [(false, 0), (true, 2)]);
}

#[test]
fn of_user_is_trusted_only_if_it_gives_every_tenant_that_a_query_does() {
    let guests = "SELECT a FROM @guests WHERE who = auth.user_id()";
    let teams = "SELECT a FROM @teams WHERE id IN (SELECT team FROM @members WHERE who = auth.user_id())";
    let (both, admins) = (
        format!("SELECT id FROM @orgs WHERE id IN ({OF_USER}) OR id IN ({guests})"),
        format!("{OF_USER} AND role = 'admin'"),
    );
    let open = format!("SELECT id FROM @orgs WHERE open = 1 AND id IN ({OF_USER})");
    let of = |tenants: &str| format!("SELECT * FROM t WHERE a IN ({tenants})");
    let cases = [
        (MINE.into(), OF_USER, true),
        (format!("{MINE} AND b = 1"), OF_USER, true),
        ("SELECT t.* FROM t JOIN @members m ON m.a = t.a WHERE m.who = auth.user_id()".into(), OF_USER, true),
        (format!("SELECT * FROM t WHERE b IN (SELECT b FROM shares WHERE a IN ({OF_USER}))"), OF_USER, true),
        (of(&admins), OF_USER, true),
        (of(teams), teams, true),
        (of(&both), &both, true),
        (of(guests), &both, true),
        (MINE.into(), &both, true),
        (MINE.into(), &open, false),
        (of("SELECT a FROM @members WHERE who = auth.user_id() OR deputy = auth.user_id()"), OF_USER, false),
        (MINE.into(), &admins, false),
        (of(guests), OF_USER, false),
        (of(&both), OF_USER, false),
        (MINE.replace("a IN", "b IN"), OF_USER, false),
        (MINE.replace("SELECT a", "SELECT b"), OF_USER, false),
        (MINE.replace("auth.user_id()", "auth.parameter('boss')"), OF_USER, false),
        ("SELECT * FROM t WHERE a = auth.parameter('org')".into(), OF_USER, false),
        ("SELECT * FROM t".into(), OF_USER, false),
    ];
    for (query, of_user, is_trusted) in cases {
        let mut sources = tenants(HOMES, of_user);
        sources["same_shard"] = true.into();
        let plan = compile(&[&query], sources, &usual()).unwrap();
        assert_eq!(plan.line_beyond_of_user().is_none(), is_trusted, "{query} beside {of_user}");
    }
}

#[test]
fn a_bool_of_mysql_meets_a_documents_field_only_as_an_integer() {
    let mut rows = table("default", "t", ColumnType::Integer, TypeModifier::DividesExactly);
    rows.columns[2].type_name = "tinyint(1)".into();
    let mut bans = table("directory", "bans", ColumnType::Document, TypeModifier::None);
    bans.columns.drain(..2);
    let tables = [rows, bans];
    let advice = |test: &str, is_earlier: bool| {
        let query =
            format!("SELECT id FROM t WHERE {}", test.replace("bans", r#""directory.public".bans AS b"#));
        let plan = compile(&[&query], json!({}), &usual()).unwrap();
        let plan = if is_earlier { plan.with_earlier_matches() } else { plan };
        plan.review(&tables).into_iter().find(|it| it.severity == Severity::Error).map(|it| it.fix)
    };
    let cast = Some("put both sides in `CAST(… AS integer)`".to_owned());
    let denial = "NOT EXISTS (SELECT 1 FROM bans WHERE b.flag = coalesce(t.a, 0))";
    let grant = "a IN (SELECT b.flag FROM bans)";
    assert_eq!(
        [advice(denial, false), advice(denial, true), advice(grant, false)],
        [(); 3].map(|()| cast.clone())
    );
    assert_eq!(advice(grant, true), None);
    let advised = "NOT EXISTS (SELECT 1 FROM bans WHERE CAST(b.flag AS integer) = CAST(t.a AS integer))";
    assert_eq!(advice(advised, false), None);
}
