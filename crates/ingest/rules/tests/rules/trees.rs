//! Recursive queries, and named queries that use each other. `against_sqlite` has random ones.

use bucketsync_model::Catalog;
use bucketsync_rules::{Limits, Plan, Revision};
use itertools::Itertools;
use serde_json::{Value as Json, json};

use crate::world::{World, compile, stream, user};

const SEED: &str = "SELECT unit FROM grants WHERE who = auth.user_id()";
const ROUND: &str = "SELECT units.id FROM units JOIN mine ON units.parent = mine.unit";

fn below(tree: &str) -> String {
    stream(&format!("SELECT * FROM t WHERE unit IN (WITH RECURSIVE mine AS ({tree}) SELECT unit FROM mine)"))
}

/// Each unit is the parent of the next, and the last of the first.
fn ring(units: usize) -> Json {
    let units = (0..units).map(|id| json!({"id": (id + 1) % units, "parent": id})).collect_vec();
    json!({"units": units, "grants": [{"who": "ada", "unit": 0}], "t": [{"id": "a", "unit": 1}, {"id": "b", "unit": 2}]})
}

#[test]
fn a_tree_is_as_deep_as_the_limits_allow_and_may_have_a_cycle() {
    let config = below(&format!("{SEED} UNION ALL {ROUND}"));
    let world = World::of(&config, ring(9_999));
    assert_eq!(world.resolve(&user("ada")).len(), 9_999);
    assert_eq!(world.resolve(&user("bo")), []);
    let reasons =
        world.querier(&user("ada")).explain(&world.plan, Limits::default(), world.lookup()).unwrap();
    let way =
        |to| reasons.iter().find(|it| it.parameters == to).unwrap().lookups.iter().map(|it| &it.row).join("");
    assert_eq!(way("[2]"), "[0][1][2]");
    assert_eq!(way("[99]"), "[0][1][2][3][4][5][6][7][92][93][94][95][96][97][98][99]");
    assert!(World::of(&config, ring(10_001)).resolve_within(&user("ada"), Limits::default()).is_err());
}

#[test]
fn a_recursion_without_an_end_is_refused() {
    for (round, what) in [
        ("SELECT unit + 1 FROM mine", "rows of a recursive"),
        ("SELECT unit || 'abcdefgh' FROM mine", "steps"),
    ] {
        let world = World::of(&below(&format!("{SEED} UNION {round}")), ring(1));
        assert!(world.resolve_within(&user("ada"), Limits::default()).unwrap_err().what.starts_with(what));
    }
}

#[test]
fn a_recursion_that_cannot_be_followed_from_the_user_is_refused() {
    for (tree, message) in [
        (format!("{ROUND} UNION {SEED}"), "only once"),
        (format!("{SEED} UNION {ROUND} JOIN mine AS again ON true"), "only once"),
        (format!("{SEED} UNION SELECT id FROM units WHERE id NOT IN (SELECT unit FROM mine)"), "only once"),
        (format!("{SEED} UNION SELECT id FROM units WHERE id NOT IN mine"), "only once"),
        (format!("{SEED} EXCEPT {ROUND}"), "EXCEPT"),
        (format!("{SEED} UNION {ROUND} LIMIT 3"), "LIMIT"),
        (format!("{SEED} UNION SELECT id, parent FROM units"), "number of columns"),
        (format!("SELECT * FROM grants UNION {ROUND}"), "`*`"),
        (format!("SELECT t.unit UNION {ROUND}"), "around it"),
        (format!("{SEED} AND NOT EXISTS (SELECT 1 FROM u WHERE u.a = t.a) UNION {ROUND}"), "around it"),
    ] {
        let errors = Plan::compile(&below(&tree)).unwrap_err().to_string();
        assert!(errors.contains(message), "{tree}: {errors}");
    }
}

#[test]
fn a_tree_from_a_root_that_the_client_chooses_gets_a_warning() {
    let warnings = |seed: &str| compile(&below(&format!("{seed} UNION {ROUND}"))).warnings().iter().join("");
    assert!(warnings("SELECT subscription.parameter('root') AS unit").contains("any user can get"));
    assert_eq!(warnings(&format!("{SEED} AND unit = subscription.parameter('root')")), "");
}

fn with(entries: Json) -> String {
    let streams = json!({"s": {"auto_subscribe": true, "query": "SELECT * FROM t WHERE unit IN last"}});
    json!({"config": {"edition": 3}, "with": entries, "streams": streams}).to_string()
}

#[test]
fn entries_use_each_other_unless_the_config_was_stored_before_they_could() {
    for last in ["SELECT id FROM units WHERE parent IN mine", ROUND] {
        let world = World::of(&with(json!({"mine": SEED, "last": last})), ring(3));
        assert_eq!((world.ids(&user("ada")), world.plan.revision()), ("a".into(), Revision::Current));
    }
    let (config, language_revision) = (with(json!({"mine": SEED, "last": ROUND})), Revision::Editions as u32);
    let stored = Plan::compile_stored(&Catalog { config, language_revision, ..Catalog::default() }).unwrap();
    assert!(stored.definitions().iter().any(|it| it.tables[0].table == "mine"));
}

#[test]
fn entries_that_nest_or_multiply_without_bound_are_refused() {
    for (count, query, message) in
        [(40, "SELECT a FROM e?", "32 deep"), (30, "SELECT x.a FROM e? x, e? y", "too large")]
    {
        let entries =
            (0..count).map(|nth| (format!("e{}", nth + 1), json!(query.replace('?', &nth.to_string()))));
        let errors = Plan::compile(&with(Json::Object(entries.collect()))).unwrap_err().to_string();
        assert!(errors.contains(message), "{errors}");
    }
}

#[test]
fn trees_do_not_multiply_for_a_user_whose_last_one_is_empty() {
    let tree = |seed| format!("(WITH RECURSIVE mine AS ({seed} UNION {ROUND}) SELECT unit FROM mine)");
    let (full, empty) = (tree(SEED.to_owned()), tree(SEED.replace("grants", "accounts")));
    let query = format!("SELECT * FROM t WHERE a IN {full} AND b IN {full} AND c IN {full} AND d IN {empty}");
    let (sender, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(World::of(&stream(&query), ring(4000)).resolve(&user("ada"))));
    assert_eq!(outcome.recv_timeout(std::time::Duration::from_secs(120)), Ok(Vec::new()));
}
