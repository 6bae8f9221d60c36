//! A query that a config gives twice, with a rival between.

use crate::world::compile;

const DIRECTORY: &str = "SELECT id, name FROM users WHERE org = auth.parameter('org')";
const ME: &str = "SELECT * FROM users WHERE id = auth.user_id()";
const PARTNER: &str = "SELECT id, name FROM users WHERE org = auth.parameter('partner')";

/// The lines of the queries that outrank `ME`, in line 4, and whether there is a warning.
fn outranking(streams: &str) -> (Vec<usize>, bool) {
    let plan = compile(&format!("config: {{edition: 3}}\nstreams:\n{streams}"));
    let queries = Vec::from_iter(plan.definitions().iter().flat_map(|it| it.synced_queries()));
    let me = queries.iter().find(|it| it.table.place.line == 4).unwrap();
    let lines = queries.iter().filter(|it| it.order > me.order).map(|it| it.table.place.line);
    (lines.collect(), plan.warnings().iter().any(|it| it.message.contains("the query in line 4")))
}

fn with_last(query: &str, is_automatic: bool) -> String {
    let streams = [("a", DIRECTORY, true), ("b", ME, true), ("c", query, is_automatic)];
    streams
        .map(|(name, query, auto)| format!("  {name}: {{auto_subscribe: {auto}, query: \"{query}\"}}\n"))
        .concat()
}

#[test]
fn a_query_that_a_user_may_lack_does_not_raise_an_earlier_one() {
    assert_eq!(outranking(&with_last(PARTNER, true)), (vec![], true));
    assert_eq!(outranking(&with_last(DIRECTORY, false)), (vec![], true));
    let in_one = format!("  s: {{queries: [\"{DIRECTORY}\",\n    \"{ME}\",\n    \"{PARTNER}\"]}}");
    assert_eq!(outranking(&in_one), (vec![], true));
}

#[test]
fn a_repeat_for_the_same_users_or_in_another_spelling_comes_last() {
    assert_eq!(outranking(&with_last(DIRECTORY, true)), (vec![3], false));
    assert_eq!(outranking(&with_last(&PARTNER.replace("id, name", "name, id"), true)), (vec![5], false));
}

#[test]
#[should_panic(expected = "known issue: a repeated query counts in its first place")]
fn known_issue_a_repeated_query_loses_to_one_before_it() {
    let (lines, _) = outranking(&with_last(PARTNER, true));
    assert_eq!(lines, [5], "known issue: a repeated query counts in its first place");
}
