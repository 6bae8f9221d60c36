//! NaN, the infinities and far times as the keys of subqueries, joins and denials, judged by Postgres.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_testkit::{Cluster, Postgres, TokenSigner};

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

/// There is a job and a grant for each value. Each column has a name, a type and values.
fn source(columns: &[(&str, &str, &str)]) -> Postgres {
    let (postgres, count) = (Postgres::start().unwrap(), columns[0].2.split(',').count() as u32);
    let cells = columns.iter().map(|(name, ty, values)| format!(", ('{{{values}}}'::{ty}[])[n] AS {name}"));
    let parents = columns.iter().map(|(name, ..)| {
        "CREATE TABLE by_$ AS SELECT $ AS id, id AS n, $ FROM jobs; ALTER TABLE by_$ ADD PRIMARY KEY (id);".replace('$', name)
    });
    let (cells, parents) = (String::from_iter(cells), String::from_iter(parents));
    let tables = format!(
        "CREATE TABLE commits (id int PRIMARY KEY, title text); INSERT INTO commits VALUES (0, '0');
         CREATE TABLE jobs AS SELECT n AS id, 'new' AS title {cells} FROM generate_series(1, {count}) n;
         CREATE TABLE grants AS SELECT *, 'bo' AS who, ARRAY[d] AS days FROM jobs;
         ALTER TABLE jobs ADD PRIMARY KEY (id); ALTER TABLE grants ADD PRIMARY KEY (id); {parents}
         CREATE PUBLICATION powersync FOR ALL TABLES"
    );
    postgres.sql(&tables).unwrap();
    postgres
}

/// Ada is granted one value at a time.
async fn compare(columns: &[(&str, &str, &str)], more: &[&str]) {
    let (postgres, count) = (source(columns), columns[0].2.split(',').count() as u32);
    let matches =
        Vec::from_iter(columns.iter().flat_map(|(name, ..)| MATCHES.map(|it| it.replace('$', name))));
    let conditions = Vec::from_iter(matches.iter().map(String::as_str).chain(more.iter().copied()));
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
    let mut tablet = Follower::new(&cluster);
    for nth in 1..=count {
        let grant = format!("UPDATE grants SET who = CASE id WHEN {nth} THEN 'ada' ELSE 'bo' END");
        postgres.sql(&format!("BEGIN; {grant}; UPDATE commits SET title = {nth}; COMMIT")).unwrap();
        let wrong = tablet.reach(&cluster, nth).await ^ &expected(&postgres, &conditions).await;
        assert_eq!(wrong, BTreeSet::new(), "value {nth}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nan_and_far_times_match_only_themselves() {
    let days = "2020-01-01,infinity,-infinity,0100-01-01 BC,0099-01-01 BC,12000-01-01,12000-01-02";
    let times = days.replace("12000-01-02", "12000-01-01 00:00:00.5");
    let numbers = "1,NaN,Infinity,-Infinity,0,1.5,1e300";
    let computed = MATCHES[0].replace('$', "f + 1");
    let columns = [
        ("f", "float8", numbers),
        ("d", "date", days),
        ("t", "timestamp", &times),
        ("z", "timestamptz", &times),
    ];
    let more = [&*computed, "z > now()", "d < current_date", "t > '2024-01-01'", "f * 2 > 5"];
    compare(&columns, &more).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn infinity_and_far_times_stay_apart_in_constants_functions_and_arrays() {
    let days = "infinity,9999-12-31,9999-12-30,-infinity,0001-01-01,0001-12-31 BC,0005-02-29 BC,10000-01-01,12000-02-29,290000-07-01";
    let times = days.replace("9999-12-31", "9999-12-31 23:59:59");
    let functions = [
        "date_trunc('month', $)",
        "$::date",
        "$ + interval '1 month 1 day'",
        "$ AT TIME ZONE 'Europe/Berlin'",
    ];
    let keys = functions.iter().flat_map(|form| {
        let [ours, theirs] = ["jobs.z", "grants.z"].map(|column| form.replace('$', column));
        let matches =
            format!("EXISTS (SELECT 1 FROM grants WHERE {theirs} = {ours} AND who = auth.user_id())");
        [format!("NOT {matches}"), matches]
    });
    let conditions = [
        "d = '9999-12-31'",
        "d != '9999-12-31'",
        "d > '9999-12-31'",
        "d <= '9999-12-31'",
        "d >= '9999-12-31'",
        "z > '9999-12-31'",
        "d = 'infinity'",
        "d IN ('-infinity', '9999-12-31')",
        "d IN ('9999-12-30', '9999-12-31')",
        "d NOT IN ('9999-12-30', 'infinity')",
        "nullif(d, '9999-12-30') = 'infinity'",
        "nullif(d, '9999-12-31') > '9999-01-01'",
        "CASE WHEN d = 'infinity' THEN '0000' END = '0000'",
        "z < 'infinity'",
        "z > now() - interval '2028 years'",
        "z + interval '4000 years' < '14001-01-01'::date",
        "d::timestamptz = z",
        "CAST(d AS text) IN (SELECT CAST(d AS text) FROM grants WHERE who = auth.user_id())",
        "d || 'x' IN (SELECT d || 'x' FROM grants WHERE who = auth.user_id())",
        "NOT EXISTS (SELECT 1 FROM grants WHERE grants.d >= jobs.d AND who = auth.user_id())",
        "NOT EXISTS (SELECT 1 FROM grants WHERE jobs.d = ANY(grants.days) AND who = auth.user_id())",
    ];
    let more = Vec::from_iter(keys.chain(conditions.map(String::from)));
    let columns = [("d", "date", days), ("z", "timestamptz", &times)];
    compare(&columns, &Vec::from_iter(more.iter().map(String::as_str))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_can_name_a_far_date() {
    let days = [
        "2020-01-01",
        "9999-12-31",
        "infinity",
        "-infinity",
        "0100-01-01 BC",
        "0099-01-01 BC",
        "12000-01-01",
    ];
    let conditions = [
        "d = auth.parameter('day')",
        "NOT EXISTS (SELECT 1 FROM grants WHERE grants.id = jobs.id AND grants.d::date = auth.parameter('day'))",
        "NOT EXISTS (SELECT 1 FROM grants WHERE grants.id = jobs.id AND grants.d::date <= auth.parameter('day'))",
        "id IN (SELECT id FROM grants WHERE who = 'bo' AND d >= '0001-01-01' AND d::date < auth.parameter('day'))",
    ];
    let postgres = source(&[("d", "date", &days.join(","))]);
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
    for day in days {
        let mut tablet = Follower::new(&cluster);
        let mut claims = TokenSigner::claims("ada", Duration::from_secs(3600));
        claims["day"] = day.into();
        tablet.device = Device::with_token(cluster.signer().sign(&claims));
        let asked = conditions.map(|it| it.replace("auth.parameter('day')", &format!("'{day}'")));
        let truth = expected(&postgres, &asked.each_ref().map(String::as_str)).await;
        assert_eq!(tablet.reach(&cluster, 0).await ^ &truth, BTreeSet::new(), "{day}");
    }
}
