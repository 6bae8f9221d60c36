//! A config that the first release stored keeps its meaning, and what would change at a deploy is named.

use bucketsync_model::Catalog;
use bucketsync_rules::{Plan, Revision, Upgrade};
use serde_json::json;

use crate::against_sqlite::seeds;
use crate::typed::{Case, schema};
use crate::world::{World, config, definition, stream, user, with_nulls};

fn stored(config: &str) -> Catalog {
    Catalog { config: config.into(), language_revision: Revision::Original as u32, ..Catalog::default() }
}

fn reasons(config: &str) -> Vec<String> {
    Upgrade::of(&stored(config)).unwrap().changes(&schema()).into_iter().map(|change| change.reason).collect()
}

#[test]
fn a_stored_config_keeps_its_first_reading() {
    let ids = |config: &str| {
        let mut world = World::new(Plan::compile_stored(&stored(config)).unwrap());
        world.fill(
            json!({"t": [{"id": 1, "s": null, "doc": {"k": "ada"}}, {"id": 2, "s": "b", "doc": ["ada"]}]}),
        );
        world.ids(&user("ada"))
    };
    assert_eq!(ids(&stream("SELECT * FROM t WHERE s != 'a'")), "2");
    assert_eq!(ids(&config(2, "SELECT * FROM t WHERE auth.user_id() IN doc")), "1 2");
    assert_eq!(ids(&config(1, "SELECT 9 AS id, * FROM t")), "1 2");
}

#[test]
fn what_would_read_otherwise_is_named() {
    let commented = "config: {edition: 3}\nstreams:\n  s:\n    query: >\n      SELECT id FROM t -- mine\n      WHERE s = auth.user_id()";
    for (config, reason) in [
        (&*stream("SELECT id FROM t WHERE s != 'a'"), "`s` (line 1) now means"),
        (&stream("SELECT id FROM t WHERE auth.parameter('role') != 'guest'"), "`s` (line 1) now means"),
        (&stream("SELECT id FROM t WHERE s IN (SELECT s FROM u WHERE n != 1)"), "`s` (line 1) now means"),
        (&config(1, "SELECT * FROM t"), "the column `_hidden` of public.t"),
        (commented, "`s` (line 3) is no longer valid: line 5"),
    ] {
        assert!(matches!(&reasons(config)[..], [only] if only.contains(reason)), "{:?}", reasons(config));
    }
}

#[test]
fn what_reads_alike_keeps_its_buckets() {
    for config in [
        stream("SELECT * FROM t WHERE NOT flag AND n IN (SELECT n FROM u WHERE owner = auth.user_id())"),
        definition(
            "SELECT request.user_id() AS p",
            "SELECT id, s FROM t WHERE owner = bucket.p AND s != 'a'",
        ),
        config(1, "SELECT * FROM a_table_with_no_private_column"),
    ] {
        assert_eq!(reasons(&config), [""; 0]);
        assert!(Upgrade::of(&stored(&config)).unwrap().has_same_buckets(), "{config}");
    }
}

#[test]
fn a_config_from_a_later_release_is_not_guessed_at() {
    let catalog = Catalog { language_revision: 99, ..stored(&stream("SELECT * FROM t")) };
    assert!(Plan::compile_stored(&catalog).unwrap_err().to_string().contains("a newer release"));
}

#[test]
fn no_random_config_changes_its_rows_unnamed() {
    let (mut named, mut alike) = (0, 0);
    for seed in 0..seeds().end * 2 {
        let case = Case::new(seed);
        let catalog = stored(&case.config);
        let Some(upgrade) = Upgrade::of(&catalog) else { continue };
        if !upgrade.changes(&schema()).is_empty() {
            named += 1;
            continue;
        }
        let before = Plan::compile_stored(&catalog).unwrap();
        let Ok(after) = Plan::compile(&with_nulls("powersync", &case.config)) else {
            assert!(!upgrade.has_same_buckets(), "seed {seed}: {}", case.config);
            continue;
        };
        // Only a deploy brings in JSON that is spelt otherwise, and it then compares these rows.
        if after.definitions().iter().any(|it| after.may_write_otherwise(&before, it, &schema())) {
            assert!(!upgrade.has_same_buckets(), "seed {seed}: {}", case.config);
            continue;
        }
        let (before, after) = (case.world(before), case.world(after));
        for request in &case.requests {
            assert_eq!(before.rows(request), after.rows(request), "seed {seed}: {}", case.config);
        }
        alike += 1;
    }
    assert!(named > seeds().end / 10 && alike > seeds().end / 2, "{named} named, {alike} alike");
}

#[test]
fn a_claim_of_9999_finds_infinity_until_the_deploy_after_release_0_3() {
    use bucketsync_model::{FarTime, Value};
    use bucketsync_rules::{ColumnType, Scratch, Star, View};
    let keys = |wanted, has_synced_keys| {
        let plan = Plan::compile(&stream(&format!("SELECT 1 AS id FROM t WHERE until {wanted}"))).unwrap();
        let (columns, types) = (vec![("until", Star::Always)], vec![(&ColumnType::Date, Default::default())]);
        let views =
            [View { schema: "public", table: "t", columns, types, has_synced_keys, ..View::default() }];
        let (row, mut keys) = (
            [Value::Text("9999-12-31".into()), FarTime { text: "infinity", synced: "9999-12-31" }.value()],
            String::new(),
        );
        let bound = plan.bind_views(&views, &[], &[], 0..plan.definitions().len());
        bound.evaluate(&row, &mut Scratch::default(), |it| keys += it.parameters).unwrap();
        keys
    };
    assert_eq!(keys("= auth.parameter('until')", true), r#"["9999-12-31"]["infinity"]"#);
    assert_eq!(keys("= auth.parameter('until')", false), r#"["infinity"]"#);
    assert_eq!(keys("IN (SELECT day FROM grants)", true), r#"["infinity"]"#);
}
