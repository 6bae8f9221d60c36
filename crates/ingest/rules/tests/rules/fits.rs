//! Which buckets a request gets once the plan is fitted to its sources.

use bucketsync_model::{Fit, Layout};
use bucketsync_rules::{ColumnType, Limits, Plan, SourceColumn, SourceTable};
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
    let fit =
        parts.map(|(part, class)| part.best_fit(&[table(class)], false)).fold(Fit::default(), Fit::with);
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
        ("a ->> 'k' = auth.parameter('c')", json!(true), [r#"["true"]"#, "[true]"]),
        ("a ->> 'k' = auth.parameter('c')", json!(7), [r#"["7"]"#, "[7]"]),
        ("a ->> 'k' IN auth.parameter('c')", json!([true, 1]), [r#"["1"] ["true"]"#, "[1] [true]"]),
        ("auth.parameter('c') IN a", json!(1), ["[1]", "[1]"]),
        ("auth.parameter('c') IN a", json!(true), ["", "[true]"]),
    ] {
        assert_eq!(buckets(condition, claim.clone()), wanted, "{condition} for {claim}");
    }
}
