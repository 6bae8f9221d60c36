//! A config has one verdict, whether it is checked, deployed or found in service, and whichever joins it has.

use std::collections::BTreeSet;

use bucketsync_rules::{Diagnostic, Plan, Severity};

use crate::against_sqlite::seeds;
use crate::typed::{Case, schema};
use crate::world::{compile_stored, compile_with_joins, stream};

fn errors(found: Vec<Diagnostic>) -> BTreeSet<String> {
    found.into_iter().filter(|it| it.severity == Severity::Error).map(|it| it.to_string()).collect()
}

/// Whether it is refused: as a new config with no joins and with them, and as a stored one with no joins and with them.
fn verdicts(config: &str) -> [bool; 4] {
    let [plain, joined] = [Plan::compile(config), Plan::compile_joined(config)]
        .map(|plan| plan.map_or(true, |it| !errors(it.review(&schema())).is_empty()));
    let [stored, stored_joined] = [compile_stored(config), compile_with_joins(config, &["s"])]
        .map(|plan| plan.map_or(true, |it| !it.faults(&schema()).is_empty()));
    [plain, joined, stored, stored_joined]
}

#[test]
fn a_parent_that_ends_by_a_shifted_clock_is_refused_however_it_is_planned() {
    let config = |end: &str| {
        stream(&format!(
            "SELECT * FROM jobs WHERE order_id IN (SELECT id FROM orders WHERE owner = auth.user_id() AND {end})"
        ))
    };
    let shifted = config("until > now() + interval '1 hour'");
    assert_eq!(verdicts(&shifted), [true; 4]);
    assert_eq!(verdicts(&config("until > now()")), [false; 4]);
    let never_joined = shifted.replace("\"auto_subscribe\"", "\"join_at_ingest\":false,\"auto_subscribe\"");
    assert_eq!(verdicts(&never_joined)[..3], [false; 3]);
}

#[test]
fn a_random_config_has_one_verdict() {
    let mut refused = 0;
    for seed in seeds() {
        let config = Case::new(seed).config;
        // A config that syncs nothing has no definition to hold.
        if compile_stored(&config).is_ok_and(|it| it.definitions().is_empty()) {
            continue;
        }
        let found = verdicts(&config);
        assert_eq!(found, [found[0]; 4], "seed {seed}: {config}");
        refused += u64::from(found[0]);
    }
    assert!(refused > seeds().end / 50 && refused < seeds().end * 9 / 10, "{refused} are refused");
}

#[test]
fn a_config_with_custom_checkpoints_is_refused_and_a_stored_one_is_held() {
    let config = |event: &str| {
        format!(
            "config: {{edition: 3}}\nstreams: {{s: {{query: SELECT * FROM t}}}}
event_definitions: {{{event}: {{payloads: ['SELECT user_id, client_id, checkpoint FROM receipts']}}}}"
        )
    };
    assert_eq!(
        ["write_checkpoints", "checkpoint_requests", "audit"].map(|it| verdicts(&config(it))),
        [[true; 4], [true; 4], [false; 4]]
    );
}
