//! The warning that a user with two queries loses columns of the first.

use bucketsync_rules::{ColumnType, SourceColumn, SourceTable};
use itertools::Itertools;

use crate::world::compile;

const CREW: &str = "id, name, phone FROM staff WHERE crew = auth.parameter('crew')";
const PAYROLL: &str = "id, name, salary FROM staff WHERE auth.parameter('role') = 'payroll'";

/// The first query is in line 5.
fn warnings(queries: &[&str]) -> String {
    let queries = queries.iter().map(|it| format!("      - SELECT {it}")).join("\n");
    let plan = compile(&format!("config: {{edition: 3}}\nstreams:\n  s:\n    queries:\n{queries}"));
    let columns = ["id", "crew", "name", "phone", "salary"].map(|name| SourceColumn {
        name: name.into(),
        class: ColumnType::Text,
        modifier: Default::default(),
        type_name: "text".into(),
        is_nullable: false,
    });
    let staff = SourceTable {
        tag: None,
        key: Vec::new(),
        schema: "public".into(),
        name: "staff".into(),
        columns: columns.into(),
    };
    plan.warnings().iter().chain(&plan.review(&[staff])).filter(|it| it.message.contains("loses")).join("\n")
}

#[test]
fn the_lost_columns_are_named_once_with_what_to_write() {
    for (queries, fix) in [
        (&[CREW, PAYROLL][..], "columns of both"),
        (&[CREW, PAYROLL, "* FROM staff WHERE auth.parameter('role') = 'admin'"], "columns of both"),
        (
            &["*, NULL AS salary FROM staff", "*, NULL AS phone FROM staff WHERE id = auth.user_id()"],
            "columns of both",
        ),
        (&[CREW, "id, name FROM staff"], "before that one"),
        (&[CREW, "id, name FROM \"sta%\""], "before that one"),
    ] {
        let found = warnings(queries);
        assert!(found.contains("line 5 loses `phone`, since") && found.contains(fix), "{queries:?}: {found}");
        assert_eq!(found.matches("loses").count(), 1, "{found}");
    }
}

#[test]
fn nothing_is_said_where_no_user_can_lose_a_column() {
    let both = "id, name, phone, salary FROM staff WHERE crew = auth.parameter('crew') AND auth.parameter('role') = 'payroll'";
    for queries in [
        &[CREW, PAYROLL, both][..],
        &[CREW, "* FROM staff WHERE id = auth.user_id()"],
        &["*, substring(phone, 1, 3) AS phone FROM staff", "* FROM staff WHERE id = auth.user_id()"],
        &[CREW, "id, salary FROM staff AS pay"],
        &["id, phone FROM staff WHERE crew = 'a'", "id, salary FROM staff WHERE crew = 'b'"],
        &["id, phone FROM staff WHERE crew = 'a'", "id, salary FROM staff WHERE crew != 'a'"],
        &["id, phone FROM staff WHERE auth.parameter('role') = 'crew'", PAYROLL],
    ] {
        assert_eq!(warnings(queries), "", "{queries:?}");
    }
}

#[test]
fn a_third_query_counts_only_if_every_user_of_the_other_two_gets_it() {
    let (mine, is_payroll) = ("FROM members WHERE who = auth.user_id()", "role = 'payroll'");
    let crew = format!("crew IN (SELECT crew {mine})");
    let payroll = format!("EXISTS (SELECT 1 {mine} AND {is_payroll})");
    for (condition, is_default, warns) in [
        (format!("{crew} AND {payroll}"), true, false),
        (format!("{crew} AND {payroll}"), false, true),
        // One membership has to pass both tests.
        (format!("crew IN (SELECT crew {mine} AND {is_payroll})"), true, true),
    ] {
        let plan = compile(&format!(
            "config: {{edition: 3}}\nstreams:
  a:\n    auto_subscribe: true\n    query: SELECT id, phone FROM staff WHERE {crew}
  b:\n    auto_subscribe: true\n    query: SELECT id, salary FROM staff WHERE {payroll}
  c:\n    auto_subscribe: {is_default}\n    query: SELECT id, phone, salary FROM staff WHERE {condition}"
        ));
        assert_eq!(plan.warnings().iter().any(|it| it.message.contains("loses")), warns, "{condition}");
    }
}

#[test]
fn a_column_that_the_order_of_queries_hides_counts_as_lost() {
    let lost = |before: &[&str], after: &[&str]| {
        let [before, after] = [before, after].map(|queries| {
            let queries = queries.iter().map(|it| format!("      - SELECT {it}\n")).join("");
            compile(&format!("config: {{edition: 3}}\nstreams:\n  s:\n    queries:\n{queries}"))
        });
        let excess = before.excess_over(&after, bucketsync_rules::Schema { tables: &[], limits: &[] });
        excess.iter().flat_map(|it| &it.columns).join(" ")
    };
    assert_eq!(lost(&[CREW, PAYROLL], &[CREW, PAYROLL]), "");
    assert_eq!(lost(&[CREW, PAYROLL], &[PAYROLL, CREW]), "staff.salary");
    assert_eq!(lost(&[CREW], &[CREW, PAYROLL]), "staff.phone");
}
