//! Updates that cascade into keys, through chains and along two paths to one table.

use std::collections::BTreeSet;

use anyhow::Result;
use bucketsync_source_api::Event;
use bucketsync_testkit::MySql;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Follower, texts};

/// Each row starts with its table's name.
const SCHEMA: &str = "
    CREATE TABLE sites (site varchar(9) PRIMARY KEY);
    CREATE TABLE crews (site varchar(9), crew int, PRIMARY KEY (site, crew),
        FOREIGN KEY (site) REFERENCES sites (site) CASCADES);
    CREATE TABLE jobs (name varchar(9), site varchar(9), crew int, job int, PRIMARY KEY (name, site, crew, job),
        FOREIGN KEY (site, crew) REFERENCES crews (site, crew) CASCADES);
    CREATE TABLE roads (name varchar(9), a varchar(9), b varchar(9), PRIMARY KEY (name, a, b),
        FOREIGN KEY (a) REFERENCES sites (site) CASCADES, FOREIGN KEY (b) REFERENCES sites (site) CASCADES)";
const ROWS: &str = "SELECT * FROM jobs; SELECT * FROM roads";

#[tokio::test]
#[ignore = "needs MySQL"]
async fn every_row_that_a_cascade_moves_is_fetched_under_both_keys_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(&SCHEMA.replace("CASCADES", "ON UPDATE CASCADE ON DELETE CASCADE"))?;
    let mut follower = Follower::start(&mysql, &["jobs", "roads"]).await?;
    let (mut dice, mut before, mut moved) = (StdRng::seed_from_u64(1), BTreeSet::new(), 0);
    for _ in 0..200 {
        let [site, other] =
            [(); 2].map(|()| ["a", "A", "b", "B", "c", "d", "é", "e"][dice.random_range(0..8)]);
        let [crew, number] = [(); 2].map(|()| dice.random_range(0..4));
        let sql = match dice.random_range(0..9) {
            0..3 => format!(
                "INSERT IGNORE INTO sites VALUES ('{site}'); INSERT IGNORE INTO crews VALUES ('{site}', {crew});
                 INSERT IGNORE INTO jobs VALUES ('jobs', UPPER('{site}'), {crew}, {number});
                 INSERT IGNORE INTO roads VALUES ('roads', '{site}', '{other}')"
            ),
            3..6 => format!("UPDATE IGNORE sites SET site = '{other}' WHERE site = '{site}'"),
            6..8 => format!("UPDATE IGNORE crews SET crew = {number} WHERE crew = {crew}"),
            _ => format!("DELETE FROM sites WHERE site = '{site}'"),
        };
        // A cascade may be refused for a duplicate.
        _ = mysql.sql(&sql);
        let after: BTreeSet<_> = mysql.sql(ROWS)?.lines().map(str::to_owned).collect();
        let name = |event: &Event| match event {
            Event::Insert { new, .. } | Event::Refetch { key: new, .. } => {
                Some(texts(new).iter().flatten().join("|"))
            }
            Event::Recopy { reason, .. } => panic!("{sql}: {reason}"),
            _ => None,
        };
        let named: BTreeSet<_> = follower.events().await?.iter().filter_map(name).collect();
        for row in after.symmetric_difference(&before) {
            assert!(named.contains(row), "{sql}: {row} is not among {named:?}");
            moved += u32::from(sql.starts_with("UPDATE"));
        }
        before = after;
    }
    assert!(moved > 50, "{moved}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_cascade_that_reaches_no_key_takes_one_lookup_for_all_parents_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let rows = (1..=16).map(|it| format!("({it})")).join(", ");
    mysql.sql(&format!(
        "CREATE TABLE sites (site int PRIMARY KEY); INSERT INTO sites VALUES {rows};
         CREATE TABLE jobs (id int PRIMARY KEY, site int, FOREIGN KEY (site) REFERENCES sites (site) ON UPDATE CASCADE);
         INSERT INTO jobs SELECT site, site FROM sites"
    ))?;
    let mut follower = Follower::start(&mysql, &["jobs"]).await?;
    follower.events().await?;
    mysql.sql("SET GLOBAL log_output = 'TABLE', general_log = 1; UPDATE sites SET site = site + 100")?;
    let events = follower.events().await?;
    assert_eq!(events.iter().filter(|it| matches!(it, Event::Refetch { .. })).count(), 16);
    let lookups = "SELECT count(*) FROM mysql.general_log WHERE argument LIKE 'SELECT %`id`%`jobs`%'";
    let lookups: u32 = mysql.sql(lookups)?.trim().parse()?;
    assert!((2..8).contains(&lookups), "{lookups}, with the query that counts them");
    Ok(())
}
