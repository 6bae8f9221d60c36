//! A join of wildcards has to say which of their tables belong together.

use bucketsync_rules::{Plan, SourceTable};
use serde_json::json;

use crate::world::{World, compile_stored, definition, stream, user};

/// The fix that is named, if the config is refused. A stored one then has the same error among its faults.
fn refusal(config: &str) -> Option<String> {
    let faults = compile_stored(config).unwrap_or_else(|errors| panic!("{config}: {errors}")).faults(&[]);
    let error = Plan::compile(config).err().map(|mut errors| errors.0.remove(0));
    assert_eq!(faults.first().map(|it| &it.error), error.as_ref(), "{config}");
    error.inspect(|it| assert!(it.message.contains("nothing ties"), "{it}")).map(|it| it.fix)
}

#[test]
fn a_join_of_wildcards_is_refused_unless_equalities_lead_from_one_name_to_the_other() {
    const CLAIM: &str = "auth.parameter('t')";
    for (outer, inner, is_tied) in [
        ("true", "true", false),
        ("jobs.schema() = CLAIM", "true", false),
        ("true", "m.schema() = CLAIM", false),
        ("jobs.schema() = 't_1'", "true", false),
        ("jobs.schema() = CLAIM", "m.schema() = subscription.parameter('t')", false),
        ("jobs.schema() IN auth.parameter('all')", "m.schema() IN auth.parameter('all')", false),
        ("true", "(m.schema() = jobs.schema() OR m.id = 3)", false),
        ("jobs.a = 1", "m.schema() = 't_1' AND m.a = 1", false),
        ("true", "m.table_name() = jobs.table_name()", false),
        ("true", "m.schema() = jobs.schema()", true),
        ("jobs.schema() = CLAIM", "m.schema() = CLAIM", true),
        ("jobs.schema() = 't_' || CLAIM", "'t_' || CLAIM = m.schema()", true),
        ("jobs.schema() = 't_1'", "m.schema() = 't_hq'", true),
        ("true", "m.tenant = jobs.schema()", true),
    ] {
        let query = format!(
            r#"SELECT * FROM "t_%".jobs WHERE {outer} AND crew IN
               (SELECT m.crew FROM "t_%".members m WHERE {inner} AND m.login = auth.user_id())"#
        );
        let expected = (!is_tied).then(|| "tie them by `jobs.schema() = m.schema()`".into());
        assert_eq!(refusal(&stream(&query.replace("CLAIM", CLAIM))), expected, "{outer}; {inner}");
    }
    assert_eq!(
        refusal(&stream(r#"SELECT * FROM "t_%".jobs WHERE crew IN (SELECT crew FROM members)"#)),
        None
    );
}

#[test]
fn the_tie_that_is_named_keeps_tenants_apart() {
    let query = |tie| {
        format!(
            r#"SELECT * FROM "jobs_%" WHERE crew IN (SELECT m.crew FROM "members_%" m WHERE m.login = auth.user_id() {tie})"#
        )
    };
    let fix = refusal(&stream(&query(String::new()))).unwrap();
    let tied = stream(&query(format!("AND {}", fix.split('`').nth(1).unwrap())));
    let tables = json!({
        "members_a": [{"login": "ada", "crew": 1}],
        "jobs_a": [{"id": "own", "crew": 1}],
        "jobs_b": [{"id": "other", "crew": 1}],
    });
    assert_eq!(World::of(&tied, tables).ids(&user("ada")), "own");
}

#[test]
fn a_bucket_definition_is_tied_through_its_parameters() {
    let config = |column: &str, tie: &str| {
        definition(
            &format!(r#"SELECT crew {column} FROM "t_%".members WHERE login = request.user_id()"#),
            &format!(r#"SELECT * FROM "t_%".jobs WHERE crew = bucket.crew {tie}"#),
        )
    };
    let tie = "AND jobs.schema() = bucket.tenant";
    assert!(refusal(&config("", "")).unwrap().contains("`members.schema() AS tenant`"));
    assert!(refusal(&config(", request.jwt() ->> 't' AS tenant", tie)).is_some());
    assert_eq!(refusal(&config(", members.schema() AS tenant", tie)), None);
}

#[test]
fn a_tree_is_tied_through_a_column_that_each_round_hands_on() {
    for (round, outer, is_tied) in [
        ("AND c.schema() = below.s", "below.s = docs.schema()", true),
        ("", "below.s = docs.schema()", false),
        ("AND c.schema() = below.s", "true", false),
    ] {
        let query = format!(
            r#"WITH RECURSIVE below (id, s) AS (
                 SELECT r.id, r.schema() FROM "t_%".folders r WHERE r.owner = auth.user_id()
                 UNION SELECT c.id, c.schema() FROM "t_%".folders c JOIN below ON c.parent = below.id {round})
               SELECT docs.* FROM "t_%".docs JOIN below ON below.id = docs.folder AND {outer}"#
        );
        assert_eq!(refusal(&stream(&query)).is_none(), is_tied, "{round}; {outer}");
    }
}

#[test]
fn under_the_collation_c_a_name_may_change_its_case_only_within_ascii() {
    for (key, schema, table, is_refused) in [
        ("lower(j.schema())", "t_É", "jobs", true),
        ("upper(substring(j.schema(), 3))", "t_é", "jobs", true),
        ("lower(j.table_name())", "t_a", "jobs_É", true),
        ("lower(j.table_suffix())", "t_a", "jobs_É", true),
        ("lower(j.schema())", "t_Aé", "jobs_É", false),
        ("j.schema()", "t_É", "jobs", false),
    ] {
        let query = format!(r#"SELECT * FROM "t_%"."jobs%" AS j WHERE {key} = lower(auth.parameter('t'))"#);
        let plan = Plan::compile(&stream(&query)).unwrap();
        let tables = [SourceTable {
            tag: None,
            schema: schema.into(),
            name: table.into(),
            columns: vec![],
            key: vec![],
        }];
        assert_eq!(
            plan.case_faults(&tables, true).len(),
            usize::from(is_refused),
            "{key} of {schema}.{table}"
        );
        assert!(plan.case_faults(&tables, false).is_empty());
        for query in ["SELECT * FROM TABLE WHERE KEY != 'a'", "SELECT id, KEY AS v FROM TABLE"] {
            let query = query.replace("TABLE", r#""t_%"."jobs%" AS j"#).replace("KEY", key);
            let faults = Plan::compile(&stream(&query)).unwrap().case_faults(&tables, true);
            assert_eq!(faults.len(), usize::from(is_refused), "{query}");
        }
    }
}

#[test]
fn a_lookup_of_tenants_is_not_joined_whatever_its_table_is_called() {
    for (lookup, is_joined) in [
        ("j.schema() IN (SELECT name FROM acl WHERE who = auth.user_id())", false),
        ("j.schema() IN (SELECT id FROM tenants WHERE owner = auth.user_id())", false),
        ("j.id IN (SELECT job FROM acl WHERE who = auth.user_id())", true),
    ] {
        let plan =
            Plan::compile_joined(&stream(&format!(r#"SELECT * FROM "t_%".jobs j WHERE {lookup}"#))).unwrap();
        assert_eq!(plan.definitions().iter().any(|it| it.is_joined()), is_joined, "{lookup}");
    }
}
