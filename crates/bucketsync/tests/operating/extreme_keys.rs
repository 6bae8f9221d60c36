//! NaN, the infinities and far times as the keys of subqueries, joins and denials, judged by Postgres.

use std::collections::BTreeSet;

use bucketsync_testkit::{Cluster, Postgres};

use crate::support::*;
use crate::trees_and_denials::{Follower, config, expected};

/// In each, `$` is a column.
const MATCHES: [&str; 5] = [
    "$ IN (SELECT $ FROM grants WHERE who = auth.user_id())",
    "$ NOT IN (SELECT $ FROM grants WHERE who = auth.user_id())",
    "NOT EXISTS (SELECT 1 FROM grants WHERE grants.$ = jobs.$ AND who = auth.user_id())",
    "$ IN (SELECT id FROM by_$ WHERE $ IN (SELECT $ FROM grants WHERE who = auth.user_id()))",
    "id IN (SELECT n FROM by_$ p WHERE NOT EXISTS (SELECT 1 FROM grants g WHERE g.$ = p.$ AND who = auth.user_id()))",
];

/// There is a job for each value, and Ada is granted one value at a time. Each column has a name, a type and values.
async fn compare(columns: &[(&str, &str, &str)], more: &[&str], complaint: &str) {
    let (postgres, count) = (Postgres::start().unwrap(), columns[0].2.split(',').count() as u32);
    let cells = columns.iter().map(|(name, ty, values)| format!(", ('{{{values}}}'::{ty}[])[n] AS {name}"));
    let parents = columns.iter().map(|(name, ..)| {
        "CREATE TABLE by_$ AS SELECT $ AS id, id AS n, $ FROM jobs; ALTER TABLE by_$ ADD PRIMARY KEY (id);".replace('$', name)
    });
    let (cells, parents) = (String::from_iter(cells), String::from_iter(parents));
    let tables = format!(
        "CREATE TABLE commits (id int PRIMARY KEY, title text); INSERT INTO commits VALUES (0, '0');
         CREATE TABLE jobs AS SELECT n AS id, 'new' AS title {cells} FROM generate_series(1, {count}) n;
         CREATE TABLE grants AS SELECT *, 'bo' AS who FROM jobs;
         ALTER TABLE jobs ADD PRIMARY KEY (id); ALTER TABLE grants ADD PRIMARY KEY (id); {parents}
         CREATE PUBLICATION powersync FOR ALL TABLES"
    );
    postgres.sql(&tables).unwrap();
    let matches =
        Vec::from_iter(columns.iter().flat_map(|(name, ..)| MATCHES.map(|it| it.replace('$', name))));
    let conditions = Vec::from_iter(matches.iter().map(String::as_str).chain(more.iter().copied()));
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
    let mut tablet = Follower::new(&cluster);
    for nth in 1..=count {
        let grant = format!("UPDATE grants SET who = CASE id WHEN {nth} THEN 'ada' ELSE 'bo' END");
        postgres.sql(&format!("BEGIN; {grant}; UPDATE commits SET title = {nth}; COMMIT")).unwrap();
        let wrong = tablet.reach(&cluster, nth).await ^ &expected(&postgres, &conditions).await;
        assert_eq!(wrong, BTreeSet::new(), "{complaint}: value {nth}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nan_and_far_times_match_only_themselves() {
    let days = "2020-01-01,infinity,-infinity,0100-01-01 BC,0099-01-01 BC,12000-01-01,12000-01-02";
    let times = days.replace("12000-01-02", "12000-01-01 00:00:00.5");
    let numbers = "1,NaN,Infinity,-Infinity,0,1.5,1e300";
    let computed = ["$ + 1", "CAST($ AS text)"].map(|form| MATCHES[0].replace('$', &form.replace('$', "f")));
    let columns = [
        ("f", "float8", numbers),
        ("d", "date", days),
        ("t", "timestamp", &times),
        ("z", "timestamptz", &times),
    ];
    let more =
        [&*computed[0], &computed[1], "z > now()", "d < current_date", "t > '2024-01-01'", "f * 2 > 5"];
    compare(&columns, &more, "the rows differ").await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: infinity equals the end of the year 9999")]
async fn known_issue_infinity_equals_the_end_of_9999() {
    let complaint = "known issue: infinity equals the end of the year 9999";
    compare(&[("d", "date", "infinity,9999-12-31")], &[], complaint).await;
}
