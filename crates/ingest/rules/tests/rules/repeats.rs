//! A query that a config gives twice, with a rival between.

use bucketsync_model::Catalog;
use bucketsync_rules::{Plan, Revision};
use itertools::Itertools;
use serde_json::json;

use crate::world::{World, compile};

const DIRECTORY: &str = "SELECT id, name FROM users WHERE org = auth.parameter('org')";
const ME: &str = "SELECT * FROM users WHERE id = auth.user_id()";
const PARTNER: &str = "SELECT id, name FROM users WHERE org = auth.parameter('partner')";

fn streams<Q: AsRef<str>>(queries: &[Q], per_stream: usize) -> String {
    let streams = queries.chunks(per_stream).enumerate().map(|(nth, queries)| {
        let queries = json!(queries.iter().map(Q::as_ref).collect_vec());
        format!("  s{nth}: {{auto_subscribe: true, queries: {queries}}}")
    });
    format!("config: {{edition: 3}}\nstreams:\n{}", streams.format("\n"))
}

#[test]
fn a_repeat_gets_buckets_of_its_own_only_where_a_rival_would_beat_it() {
    let compiled = |queries: [&str; 3]| compile(&streams(&queries, 1)).definitions().len();
    assert_eq!(compiled([DIRECTORY, ME, PARTNER]), 3);
    assert_eq!(compiled([DIRECTORY, PARTNER, ME]), 2);
    assert_eq!(compiled([DIRECTORY, ME, DIRECTORY]), 2);
    let optional = streams(&[DIRECTORY, ME, DIRECTORY], 1).replace("s2: {auto_subscribe: true,", "s2: {");
    assert_eq!(compile(&optional).definitions().len(), 3);
}

#[test]
fn a_stored_config_keeps_its_buckets() {
    let (config, language_revision) = (streams(&[DIRECTORY, ME, PARTNER], 1), Revision::Editions as u32);
    let fingerprints = |plan: Plan| plan.definitions().iter().map(|it| it.fingerprint).collect_vec();
    let anew = fingerprints(compile(&config));
    let stored = Plan::compile_stored(&Catalog { config, language_revision, ..Catalog::default() });
    assert_eq!(fingerprints(stored.unwrap()), anew[..2]);
}

/// Every config of five queries in three forms, for a user with any of them.
#[test]
fn the_last_query_that_a_user_has_wins_however_queries_repeat() {
    for (forms, per_stream) in
        std::iter::repeat_n(0..3, 5).multi_cartesian_product().cartesian_product([1, 2, 5])
    {
        let query =
            |(nth, form)| format!("SELECT id, {form} AS form FROM t WHERE k = auth.parameter('{nth}')");
        let config = streams(&forms.iter().enumerate().map(query).collect_vec(), per_stream);
        let world = World::new(compile(&config));
        let (row, mut copies) = ([1, 1].map(bucketsync_model::Value::Integer), Vec::new());
        let filed =
            world.plan.bind("public", "t", &["id", "k"]).evaluate(&row, &mut Default::default(), |it| {
                let query = world.plan.definitions()[it.definition].synced_queries().nth(it.query).unwrap();
                copies.push((query.order, it.definition, it.data.to_owned()));
            });
        filed.unwrap();
        for had in (0..5).powerset().skip(1) {
            let claims = serde_json::Map::from_iter(had.iter().map(|nth| (nth.to_string(), json!(1))));
            let buckets = world.resolve(&json!({"claims": claims}));
            let shown =
                copies.iter().filter(|it| buckets.iter().any(|bucket| bucket.definition == it.1)).max();
            let wanted = format!(r#"{{"id":1,"form":{}}}"#, forms[had[had.len() - 1]]);
            assert_eq!(shown.unwrap().2, wanted, "with {had:?} of {config}");
        }
    }
}
