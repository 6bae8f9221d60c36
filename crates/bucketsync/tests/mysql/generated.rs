//! Virtual columns, of which the binlog has the value that their writer's session got.

use bucketsync_testkit::Cluster;
use itertools::Itertools;

use crate::support::{BINARY, Device, RULES, builder, mysql};

const INPUTS: &str = "ALTER TABLE jobs ADD `a``t` timestamp, ADD iso varchar(40), ADD doc json, ADD code char(9), \
                      ADD exact datetime(6), ADD v int";
const WRITER: &str = "SET time_zone = '+09:00', lc_time_names = 'de_DE', div_precision_increment = 1, \
                      sql_mode = 'PAD_CHAR_TO_FULL_LENGTH,TIME_TRUNCATE_FRACTIONAL'";
const VALUES: &str = "`a``t` = '2024-01-02 00:00:00', iso = '2024-01-01T22:00:00+01:00', doc = JSON_OBJECT('at', iso), \
                      code = 'x', exact = '2024-01-02 01:00:00.9'";

async fn value_of(device: &mut Device, cluster: &Cluster, id: i32) -> Option<String> {
    while !device.rows().contains_key(&id.to_string()) {
        device.next_checkpoint(cluster).await;
    }
    device.rows()[&id.to_string()].get("v").cloned()
}

async fn rows_copied(cluster: &Cluster) -> f64 {
    cluster.node(0).metric("bucketsync_source_copied_rows_total").await.unwrap()
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_virtual_column_does_not_follow_its_writers_session_on_mysql() {
    let mysql = mysql();
    mysql.sql(INPUTS).unwrap();
    let (cluster, mut device) = (builder(&mysql, 1).start().await.unwrap(), Device::new());
    let columns = [
        ("v date AS (DATE(`a``t`))", "2024-01-01"),
        ("v datetime AS (FROM_UNIXTIME(crew))", "1970-01-01T00:00:01.000Z"),
        ("v text AS (MONTHNAME(MAKEDATE(2024, crew)))", "January"),
        ("v text AS (LEFT(crew / 3, 5))", "0.333"),
        ("v datetime AS (doc ->> '$.at')", "2024-01-01T21:00:00.000Z"),
        ("v text AS (DATE(iso))", "2024-01-01"),
        ("v text AS (iso + INTERVAL 1 DAY)", "2024-01-02 21:00:00"),
        ("v timestamp AS (MAKEDATE(2024, crew))", "2024-01-01T00:00:00.000Z"),
        ("v int AS (LENGTH(code))", "1"),
        ("v datetime AS (exact)", "2024-01-02T01:00:01.000Z"),
        ("v date AS (DATE(`a``t`)) STORED", "2024-01-02"),
        ("day date AS (DATE(`A``T`)), ADD v int AS (DAY(day))", "1"),
    ];
    for ((column, expected), id) in columns.into_iter().zip((1000..).step_by(2)) {
        let added = format!("ALTER TABLE jobs DROP v; ALTER TABLE jobs ADD {column}");
        mysql.sql(&format!("{added}; INSERT INTO jobs (id, crew) VALUES ({id}, 1)")).unwrap();
        value_of(&mut device, &cluster, id).await;
        // An open table keeps some settings of the session that opened it, so the writer's must not be handed on.
        let update = format!("UPDATE jobs SET id = id + 1, {VALUES} WHERE id = {id}");
        let close = "SET lc_time_names = DEFAULT, div_precision_increment = DEFAULT; FLUSH LOCAL TABLES jobs";
        mysql.sql(&format!("{WRITER}; LOCK TABLES jobs WRITE; {update}; {close}; UNLOCK TABLES")).unwrap();
        assert_eq!(value_of(&mut device, &cluster, id + 1).await.as_deref(), Some(expected), "{column}");
        assert!(!device.rows().contains_key(&id.to_string()), "{column}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_row_is_fetched_for_a_virtual_column_that_is_steady_or_unread_on_mysql() {
    let mysql = mysql();
    let steady = ["doc ->> '$.date'", "CONCAT('a/b', id)", "IF(`a``t` IS NULL, title, NULL)", "DATE(exact)"];
    let steady = steady.iter().zip(1..).map(|(it, n)| format!("ADD v{n} text AS ({it})")).join(", ");
    mysql.sql(&format!("{INPUTS}, {steady}, ADD day date AS (DATE(`a``t`))")).unwrap();
    let rules = RULES.replace("SELECT *", "SELECT id, v1, v2, v3, v4");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    value_of(&mut device, &cluster, 1).await;
    for id in 1000..1005 {
        mysql.sql(&format!("INSERT INTO jobs SET id = {id}, crew = 1, {VALUES}")).unwrap();
        value_of(&mut device, &cluster, id).await;
    }
    assert_eq!(rows_copied(&cluster).await, 602.0, "the first copy had 600 jobs and 2 members");
}
