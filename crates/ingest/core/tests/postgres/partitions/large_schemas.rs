//! Changes to more tables than one entry can describe.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_row_index::TableId;
use itertools::Itertools;

use crate::support::{ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const WITH_TRIPS: &str = "
bucket_definitions:
  by_list:
    parameters: SELECT request.user_id() AS list
    data: [SELECT * FROM items WHERE list = bucket.list]
  trips:
    data: [SELECT * FROM trips]
";
const TRIPS: &str = "SELECT '[]'::jsonb, to_jsonb(t) FROM trips t";
const LARGEST_ENTRY_BYTES: usize = 128 << 10;

/// The descriptions of the partitions come to several times the largest entry.
async fn start() -> Rig {
    let labels = (0..200).map(|n| format!("'Region/City_number_{n}'")).join(", ");
    let partitions =
        (0..40).map(|n| format!("CREATE TABLE t{n} PARTITION OF trips FOR VALUES IN ({n});")).join("");
    let mut rig = Rig::new(&format!(
        "{ITEMS} {} CREATE TYPE zone AS ENUM ({labels});
         CREATE TABLE trips (id int PRIMARY KEY, zone zone) PARTITION BY LIST (id); {partitions}
         INSERT INTO trips SELECT n, 'Region/City_number_1' FROM generate_series(0, 39) n",
        insert_items(1, 10)
    ));
    rig.options.largest_entry_bytes = LARGEST_ENTRY_BYTES;
    rig.options.table_bytes_per_entry = LARGEST_ENTRY_BYTES / 2;
    rig.change_leader().await;
    rig
}

#[tokio::test]
async fn a_migration_of_many_tables_is_followed_wherever_its_leader_is_lost() {
    let mut rig = start().await;
    rig.deploy(WITH_TRIPS).await;
    rig.assert_serves("trips", TRIPS).await;
    // Early cuts are among the entries that stage the tables, and late ones among those that move them into place.
    for (nth, entries) in [5, 30, 55, 70].into_iter().enumerate() {
        let (index, seen) = (rig.disks.index.clone(), AtomicUsize::new(0));
        let is_staging = move || index.get(TableId(0).key()).is_ok_and(|phase| !phase.is_empty());
        rig.depose_when(move |_| is_staging() && seen.fetch_add(1, Relaxed) == entries);
        rig.sql(&format!("ALTER TYPE zone RENAME VALUE 'Region/City_number_{}' TO 'Zone{nth}'", nth + 1));
        rig.sql(&format!("UPDATE trips SET zone = 'Region/City_number_{}' WHERE id > {nth}", nth + 2));
        rig.deposed().await;
        rig.lead();
        rig.comes_to_serve("trips", TRIPS).await;
    }
}

#[tokio::test]
async fn many_tables_can_leave_the_publication_together_and_come_back() {
    let mut rig = start().await;
    rig.deploy(WITH_TRIPS).await;
    rig.sql("CREATE SCHEMA away; ALTER TABLE trips SET SCHEMA away");
    rig.sql(&insert_items(11, 20));
    rig.has_problem("trips").await;
    rig.change_leader().await;
    rig.sql("INSERT INTO items VALUES (21, 'a'); UPDATE away.trips SET zone = NULL WHERE id < 5");
    rig.sql("ALTER TABLE away.trips SET SCHEMA public");
    rig.comes_to_serve("trips", TRIPS).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_entry_over_the_limit_is_reported_until_its_migration_is_undone() {
    let rig = start().await;
    rig.deploy(WITH_TRIPS).await;
    let labels = (0..4000).map(|n| format!("'Region/City_number_{n}'")).join(", ");
    rig.sql(&format!("CREATE TYPE place AS ENUM ({labels}); ALTER TABLE trips ADD place place"));
    rig.stopped_because("over the limit").await;
    rig.sql(&insert_items(11, 20));
    rig.sql("ALTER TABLE trips DROP place");
    rig.comes_to_serve("trips", TRIPS).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
