//! Which buckets a request gets once the plan is fitted to its sources.

use bucketsync_model::{Fit, Layout};
use bucketsync_rules::{
    Collation, ColumnType, Folding, Limits, Plan, SourceColumn, SourceTable, TypeModifier,
};
use itertools::Itertools;
use serde_json::{Value as Json, json};

fn table(class: ColumnType) -> SourceTable {
    let (name, type_name) = ("a".into(), "any".into());
    let columns =
        vec![SourceColumn { name, class, modifier: Default::default(), type_name, is_nullable: true }];
    SourceTable { tag: None, key: Vec::new(), schema: "public".into(), name: "t".into(), columns }
}

/// The parameters of the buckets that each condition gives on a SQL source, and on MongoDB beside it.
fn buckets(condition: &str, claim: Json) -> [String; 2] {
    let stream =
        |table| json!({"auto_subscribe": true, "query": format!("SELECT id FROM {table} WHERE {condition}")});
    let streams = json!({"sql": stream("t"), "documents": stream("\"mongo.public\".t")});
    let config = json!({"config": {"edition": 3}, "streams": streams}).to_string();
    let layout = Layout::new([("sql", ["default"]), ("mongo", ["mongo"])]);
    let plan = Plan::compile_for(&config, &layout).unwrap();
    let parts = plan.of_each_source(&layout).into_iter().zip([ColumnType::Json, ColumnType::Document]);
    let fit = parts
        .map(|(part, class)| part.best_fit(&[table(class)], false))
        .fold(Fit::default(), |all, it| all.with(&it));
    let plan = plan.fitted(fit);
    let querier = plan.querier(json!({"c": claim}).as_object().unwrap(), None, true, &[]);
    let granted = querier.resolve(&plan, Limits::default(), |_, _, _| {}).unwrap();
    ["default", "mongo"].map(|tag| {
        let own = granted.iter().filter(|it| plan.definitions()[it.definition].tables[0].tag.name == tag);
        own.map(|it| &it.parameters).sorted().join(" ")
    })
}

#[test]
fn each_source_is_asked_for_a_claim_in_the_form_that_its_keys_have() {
    for (condition, claim, wanted) in [
        ("a = auth.parameter('c')", json!(true), ["[1]", "[true]"]),
        ("a = auth.parameter('c')", json!(1), ["[1]", "[1]"]),
        ("a = nullif(auth.parameter('c'), '')", json!("ann"), [r#"["ann"]"#; 2]),
        ("a ->> 'k' = auth.parameter('c')", json!(true), [r#"["true"]"#, "[true]"]),
        ("a ->> 'k' = auth.parameter('c')", json!(7), [r#"["7"]"#, "[7]"]),
        ("a ->> 'k' IN auth.parameter('c')", json!([true, 1]), [r#"["1"] ["true"]"#, "[1] [true]"]),
        ("auth.parameter('c') IN a", json!(1), ["[1]", "[1]"]),
        ("auth.parameter('c') IN a", json!(true), ["", "[true]"]),
    ] {
        assert_eq!(buckets(condition, claim.clone()), wanted, "{condition} for {claim}");
    }
}

#[test]
fn another_spelling_of_the_flags_of_null_rewrites_only_the_buckets_of_a_denial() {
    let rewritten = |condition: &str| {
        let streams = json!({"s": {"query": format!("SELECT id FROM t WHERE {condition}")}});
        let config = json!({"config": {"edition": 3}, "streams": streams}).to_string();
        let [typed, numbered] = [false, true].map(|numbers_null_flags| {
            Plan::compile(&config).unwrap().fitted(Fit {
                document_tags: 1,
                numbers_null_flags,
                ..Fit::default()
            })
        });
        let tables = [table(ColumnType::Document)];
        typed.definitions().iter().filter(|it| numbered.may_write_otherwise(&typed, it, &tables)).count()
    };
    assert_eq!(
        rewritten("NOT EXISTS (SELECT 1 FROM blocks WHERE blocks.who = auth.user_id() AND blocks.a = t.a)"),
        1
    );
    assert_eq!(rewritten("coalesce(a, 0) = auth.parameter('b') AND (a IS NULL) = auth.parameter('c')"), 0);
}

/// In mid-upgrade, a node of this release reads the lookups of a leader of 0.4.1, which has no row under a member's text.
#[test]
fn a_denial_finds_a_member_that_is_filed_only_under_its_number() {
    let query =
        "SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM bans WHERE bans.doc ->> 'k' = auth.user_id())";
    let config =
        json!({"config": {"edition": 3}, "streams": {"s": {"auto_subscribe": true, "query": query}}});
    let plan = Plan::compile(&config.to_string()).unwrap();
    for (user, banned, buckets) in [("7", "[7]", 0), ("2.5", "[2.5]", 0), ("true", "[1]", 0), ("8", "[7]", 1)]
    {
        let querier = plan.querier(json!({"sub": user}).as_object().unwrap(), None, true, &[]);
        let granted = querier.resolve(&plan, Limits::default(), |_, key, visit| {
            if key == banned {
                visit("[]");
            }
        });
        assert_eq!(granted.unwrap().len(), buckets, "{user}");
    }
}

#[test]
fn a_config_in_service_matches_documents_by_their_text_until_a_deploy_says_otherwise() {
    let tables = [table(ColumnType::Document)];
    let deployed = |condition: &str, matches: Option<&str>| {
        let mut config = json!({"config": {"edition": 3}, "streams": {"s": {"query": format!("SELECT * FROM t WHERE {condition}")}}});
        matches.into_iter().for_each(|it| config["config"]["matches"] = it.into());
        let plan = Plan::compile(&config.to_string()).unwrap();
        let fit = plan.best_fit(&tables, false);
        (plan, fit)
    };
    let new = |condition, matches| {
        let (plan, fit) = deployed(condition, matches);
        plan.fitted(fit)
    };
    let earlier = |condition| {
        let (plan, fit) = deployed(condition, None);
        plan.fitted(Fit { matches_by_type: false, ..fit })
    };
    let warns = |plan: &Plan| plan.review(&tables).iter().any(|it| it.fix.contains("matches: source"));
    let (joined, cast) = ("a IN (SELECT o.a FROM t AS o)", "a IN (SELECT CAST(o.a AS text) FROM t AS o)");

    assert!(warns(&earlier(joined)) && !warns(&earlier(cast)) && !warns(&new(joined, None)));
    assert!(new(joined, None).unnamed_matches(|| Some(earlier(joined))).is_some());
    assert!(new(joined, None).unnamed_matches(|| Some(new(joined, None))).is_none());
    assert!(new(joined, None).unnamed_matches(|| Some(new(joined, Some("powersync")))).is_some());
    assert!(new(cast, None).unnamed_matches(|| Some(earlier(joined))).is_none());
    for (matches, is_refiled) in [("source", true), ("powersync", false)] {
        let plan = new(joined, Some(matches));
        assert!(plan.unnamed_matches(|| Some(earlier(joined))).is_none() && !warns(&plan));
        assert!(
            plan.definitions()
                .iter()
                .all(|it| plan.may_write_otherwise(&earlier(joined), it, &tables) == is_refiled)
        );
    }
}

#[test]
fn a_query_whose_1_became_true_counts_as_edited_beside_another_edit() {
    let plan = |shared: &str, least: u32| {
        let queries = [
            format!("SELECT id FROM docs WHERE shared = {shared}"),
            format!("SELECT id FROM notes WHERE n >= {least}"),
        ];
        let streams = json!({"all": {"auto_subscribe": true, "queries": queries}});
        Plan::compile(&json!({"config": {"edition": 3}, "streams": streams}).to_string()).unwrap()
    };
    let before = plan("1", 0);
    let edited = |after: Plan| {
        let tables =
            after.edited_tables(&after.definitions()[0], &before, &before.definitions()[0], before.layout());
        tables.into_iter().map(|it| it.table).sorted().dedup().collect_vec()
    };
    assert_eq!(edited(plan("1", 1)), ["notes"]);
    assert_eq!(edited(plan("true", 1)), ["docs", "notes"]);
}

#[test]
fn a_config_in_service_matches_by_bytes_until_a_deploy_says_otherwise() {
    let mut tables = [table(ColumnType::FoldedText)];
    let collation =
        Collation { folding: Folding::CaseAndAccents, ignores_padding: false, is_by_letter: true };
    tables[0].columns.iter_mut().for_each(|it| it.modifier = TypeModifier::Collated(collation));
    let deployed = |condition: &str, matches: Option<&str>, is_earlier: bool| {
        let query = format!("SELECT * FROM t WHERE {condition}");
        let mut config =
            json!({"config": {"edition": 3}, "streams": {"s": {"auto_subscribe": true, "query": query}}});
        matches.into_iter().for_each(|it| config["config"]["matches"] = it.into());
        let plan = Plan::compile(&config.to_string()).unwrap();
        let plan = if is_earlier { plan.with_earlier_matches() } else { plan };
        let fit = plan.best_fit(&tables, false);
        plan.fitted(fit)
    };
    let bucket = |plan: &Plan| {
        let querier = plan.querier(json!({"sub": "Ánn"}).as_object().unwrap(), None, true, &[]);
        querier.resolve(plan, Default::default(), |_, _, _| {}).unwrap().remove(0).parameters
    };
    let warns = |plan: &Plan| plan.review(&tables).iter().any(|it| it.fix.contains("matches: source"));
    let (owned, by_bytes) = ("a = auth.user_id()", "hex(a) = hex(auth.user_id())");
    let earlier = || Some(deployed(owned, None, true));

    assert_eq!(bucket(&earlier().unwrap()), r#"["Ánn"]"#);
    assert!(
        warns(&earlier().unwrap())
            && !warns(&deployed(by_bytes, None, true))
            && !warns(&deployed(owned, None, false))
    );
    assert!(deployed(owned, None, false).unnamed_matches(earlier).is_some());
    assert!(deployed(owned, None, false).unnamed_matches(|| Some(deployed(owned, None, false))).is_none());
    assert!(deployed(by_bytes, None, false).unnamed_matches(earlier).is_none());
    for (matches, name, is_refiled) in [("source", r#"["ann"]"#, true), ("powersync", r#"["Ánn"]"#, false)] {
        let plan = deployed(owned, Some(matches), false);
        assert!(plan.unnamed_matches(earlier).is_none() && !warns(&plan));
        assert_eq!(bucket(&plan), name);
        assert_eq!(
            plan.may_write_otherwise(&earlier().unwrap(), &plan.definitions()[0], &tables),
            is_refiled
        );
    }
}

#[test]
fn a_collated_column_of_a_parent_is_listed_too() {
    let mut tables = [table(ColumnType::FoldedText)];
    let collation =
        Collation { folding: Folding::CaseAndAccents, ignores_padding: false, is_by_letter: true };
    tables[0].columns[0].modifier = TypeModifier::Collated(collation);
    let id = SourceColumn { name: "id".into(), ..table(ColumnType::Integer).columns.remove(0) };
    tables[0].columns.extend([SourceColumn { name: "parent".into(), ..id.clone() }, id]);
    let query = "SELECT * FROM t WHERE parent IN (SELECT o.id FROM t AS o WHERE o.a = auth.user_id())";
    let config = json!({"config": {"edition": 3}, "streams": {"s": {"query": query}}}).to_string();
    let [new, earlier] = [false, true].map(|is_earlier| {
        let plan = Plan::compile_joined(&config).unwrap();
        let plan = if is_earlier { plan.with_earlier_matches() } else { plan };
        let fit = plan.best_fit(&tables, false);
        plan.fitted(fit)
    });
    assert!(new.definitions().iter().any(|it| it.is_joined()));
    assert!(earlier.review(&tables).iter().any(|it| it.fix.contains("matches: source")));
    assert!(new.unnamed_matches(|| Some(earlier)).is_some());
}

#[test]
fn two_collations_are_refused_in_a_list_or_among_shards_even_before_the_fit() {
    let with = |folding| {
        let mut it = table(ColumnType::FoldedText);
        it.columns[0].modifier =
            TypeModifier::Collated(Collation { folding, ignores_padding: false, is_by_letter: true });
        it
    };
    let [loose, exact] = [Folding::CaseAndAccents, Folding::None].map(with);
    let plan = |condition: &str| {
        crate::world::compile(&crate::world::stream(&format!("SELECT a AS id FROM t WHERE {condition}")))
    };
    let is_refused = |plan: &Plan, table: &SourceTable| !plan.faults(std::slice::from_ref(table)).is_empty();

    let mut both = loose.clone();
    both.columns.push(SourceColumn { name: "b".into(), ..exact.columns[0].clone() });
    assert!(
        is_refused(&plan("auth.user_id() IN (a, b)"), &both)
            && is_refused(&plan("a IN (SELECT o.b FROM t AS o)"), &both)
    );
    assert!(!is_refused(&plan("auth.user_id() = a OR auth.user_id() = b"), &both));

    let owned = plan("a = auth.user_id()");
    assert!(owned.review(std::slice::from_ref(&loose)).iter().all(|it| !it.fix.contains("matches")));
    let [first, second] = [&loose, &exact].map(|it| owned.best_fit(std::slice::from_ref(it), false));
    let owned = owned.fitted(first.beside(&second));
    let querier = owned.querier(json!({"sub": "Ann"}).as_object().unwrap(), None, true, &[]);
    assert_eq!(
        querier.resolve(&owned, Default::default(), |_, _, _| {}).unwrap()[0].parameters,
        r#"["Ann"]"#
    );
    assert!(is_refused(&owned, &loose) && !is_refused(&owned, &exact));
}

#[test]
fn a_config_in_service_reads_a_computed_key_as_a_path_until_a_deploy_says_otherwise() {
    let tables = [table(ColumnType::Text)];
    let new = |value: &str, matches: Option<&str>| {
        let stream =
            json!({"auto_subscribe": true, "query": format!("SELECT a AS id FROM t WHERE a = {value}")});
        let mut config = json!({"config": {"edition": 3}, "streams": {"s": stream}});
        matches.into_iter().for_each(|it| config["config"]["matches"] = it.into());
        Plan::compile(&config.to_string()).unwrap()
    };
    let granted = |plan: &Plan| {
        let claims = json!({"k": "$.org", "org": "by path", "$.org": "by key"});
        let querier = plan.querier(claims.as_object().unwrap(), None, true, &[]);
        querier.resolve(plan, Limits::default(), |_, _, _| {}).unwrap().remove(0).parameters
    };
    let (by_key, by_path) = (r#"["by key"]"#, r#"["by path"]"#);
    for value in ["auth.parameters() ->> auth.parameter('k')", "auth.parameter(auth.parameter('k'))"] {
        let earlier = || new(value, None).with_earlier_matches();
        let plans = [new(value, None), earlier(), new(value, Some("powersync"))];
        assert_eq!(plans.each_ref().map(granted), [by_key, by_path, by_path]);
        let warns = |plan: &Plan| plan.review(&tables).iter().any(|it| it.fix.contains("matches: source"));
        assert_eq!(plans.each_ref().map(warns), [false, true, false]);
        assert!(new(value, None).unnamed_matches(|| Some(earlier())).is_some());
        assert!(new(value, Some("source")).unnamed_matches(|| Some(earlier())).is_none());
    }
    assert_eq!(granted(&new("json_extract(auth.parameters(), auth.parameter('k'))", None)), by_path);
}

#[test]
fn a_table_is_compared_again_once_its_constant_has_become_a_real() {
    let [exact, real] = ["0.1", "0.1::float8"].map(|it| {
        let stream = json!({"query": format!("SELECT a AS id FROM t WHERE a * {it} > 0.3")});
        Plan::compile(&json!({"config": {"edition": 3}, "streams": {"s": stream}}).to_string()).unwrap()
    });
    let (definition, tables) = (&real.definitions()[0], [table(ColumnType::Integer)]);
    assert_eq!(definition.fingerprint, exact.definitions()[0].fingerprint);
    assert!(real.may_write_otherwise(&exact, definition, &tables));
    assert!(!real.may_write_otherwise(&real, definition, &tables));
}
