//! What `explain` says to a user who does not get a row.

use bucketsync_model::Seals;
use bucketsync_rules::{DefinitionKind, Limits, Plan, RowPlace};
use serde_json::json;

use crate::world::{World, stream, user};

const MY_CREWS: &str = "crew IN (SELECT crew FROM members WHERE who = auth.user_id())";

fn sealed_plan(query: &str) -> Plan {
    let plain = Plan::compile_joined(&stream(query)).unwrap();
    let hidden = plain.hidden_parts(&[]);
    plain.sealed(Seals { key: "key".into(), hidden })
}

fn filled(plan: Plan) -> World {
    let mut world = World::new(plan);
    world.fill(json!({
        "jobs": [{"id": 1, "crew": "south", "day": 2, "owner": "bob", "ord": 7}],
        "orders": [{"id": 7, "crew": "south"}],
        "members": [{"who": "ada", "crew": "north", "day": 2}, {"who": "ada", "crew": "east", "day": 2}],
        "shifts": [{"who": "ada", "crew": "north", "day": 2}, {"who": "ada", "crew": "south", "day": 3}],
    }));
    world.join(|| false);
    world
}

/// Why Ada does not get the job. `is_unsealed` is false where the source cannot be asked for the row's values.
fn why(query: &str, is_unsealed: bool) -> String {
    let (world, plan) = (filled(sealed_plan(query)), sealed_plan(query));
    let placed = filled(if is_unsealed { plan.showing_sealed_values() } else { plan });
    let definition = world.plan.definitions().iter().position(|it| it.kind == DefinitionKind::Data).unwrap();
    let keys = placed.buckets.keys().filter(|it| it.0 == definition).map(|it| it.1.clone()).collect();
    let row = RowPlace { definition, table: ("public", "jobs"), keys, is_unsealed };
    let lookup = |definition, key: &str, visit: &mut dyn FnMut(&str)| world.lookup()(definition, key, visit);
    let why = world.querier(&user("ada")).denials(&world.plan, Limits::default(), &row, lookup).concat();
    why.strip_prefix("`s`, line 1: ").expect(&why).into()
}

#[test]
fn the_rows_value_is_set_beside_the_users() {
    let hers = r#"the user has only "east" and "north", from each row of public.members with "ada" in `who`"#;
    for (query, said) in [
        (format!("SELECT * FROM jobs WHERE {MY_CREWS}"), format!(r#"the row's `crew` is "south", but {hers}"#)),
        (format!("SELECT id FROM jobs WHERE {MY_CREWS}"), format!(r#"the row's `crew` is "south", but {hers}"#)),
        (
            format!("SELECT * FROM jobs WHERE ord IN (SELECT id FROM orders WHERE {MY_CREWS})"),
            format!(r#"the row's `crew` in public.orders is "south", but {hers}"#),
        ),
        (
            "SELECT * FROM jobs WHERE owner = auth.user_id()".into(),
            r#"the row's `owner` is "bob", but `auth.user_id()` is "ada""#.into(),
        ),
        (
            "SELECT jobs.* FROM jobs JOIN shifts s ON s.crew = jobs.crew AND s.day = jobs.day WHERE s.who = auth.user_id()".into(),
            r#"the row's `crew` and `day` are ("south", 2), but the user has only ("north", 2) and ("south", 3)"#.into(),
        ),
    ] {
        assert_eq!(why(&query, true), said, "{query}");
    }
}

#[test]
fn a_sealed_value_that_is_not_known_is_not_shown_as_its_hash() {
    assert_eq!(
        why(&format!("SELECT id FROM jobs WHERE {MY_CREWS}"), false),
        r#"the user has only "east" and "north", and the row's `crew` is something else"#
    );
}
