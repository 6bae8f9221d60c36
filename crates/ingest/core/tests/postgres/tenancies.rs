//! A tenant's row has the same subkey on every shard, and no other row has that subkey.

use itertools::Itertools;

use crate::row_ids::sources;
use crate::support::Rig;
use crate::support::tablet::streams;

const DIRECTORY: &str = "CREATE TABLE orgs (id int PRIMARY KEY, shard text, login text); INSERT INTO orgs VALUES (1, 's1', 'ann')";
const JOBS: &str = "CREATE TABLE jobs (id int NOT NULL, org int NOT NULL, year int) PARTITION BY LIST (year);
    CREATE TABLE part PARTITION OF jobs (PRIMARY KEY (id)) FOR VALUES IN (0);
    INSERT INTO jobs SELECT n, 1, 0 FROM generate_series(1, 3) n";
const TENANTS: &str = r#"
sources:
  tenants:
    column: org
    homes: SELECT id, shard FROM "directory.public".orgs
    of_user: SELECT id FROM "directory.public".orgs WHERE login = auth.user_id()
"#;

async fn start() -> Vec<Rig> {
    start_with("SELECT * FROM jobs").await
}

async fn start_with(query: &str) -> Vec<Rig> {
    let rigs = sources(&[("directory", DIRECTORY), ("default", JOBS), ("default", JOBS)]).await;
    rigs[0].deploy(&(streams(&[query]) + TENANTS)).await;
    rigs
}

/// Waits until the jobs have these years, in the order of their ids. The model panics at an op that takes another record's subkey.
async fn assert_years(rig: &Rig, years: &str) {
    let shown = async || rig.shown_column("jobs", "year").await.iter().map(|it| &it.1).join(" ");
    rig.until(years, async || (shown().await == years).then_some(())).await;
}

#[tokio::test]
async fn a_partition_that_takes_a_renamed_ones_name_has_subkeys_of_its_own() {
    reuse_a_partitions_name("").await;
}

#[tokio::test]
async fn so_it_has_if_the_renamed_ones_rows_were_written_again() {
    reuse_a_partitions_name("UPDATE jobs SET year = 0;").await;
}

async fn reuse_a_partitions_name(after_the_rename: &str) {
    let rigs = start().await;
    assert_years(&rigs[0], "0 0 0").await;
    rigs[1].sql(&format!(
        "ALTER TABLE part RENAME TO former; {after_the_rename} INSERT INTO jobs VALUES (4, 1, 0)"
    ));
    assert_years(&rigs[0], "0 0 0 0").await;
    assert_eq!(rigs[0].verify(false).await.differences, []);
    rigs[1].sql("CREATE TABLE part PARTITION OF jobs (PRIMARY KEY (id)) FOR VALUES IN (1); INSERT INTO jobs VALUES (5, 1, 1)");
    assert_years(&rigs[0], "0 0 0 0 1").await;
    rigs[1].sql("UPDATE jobs SET year = 1 WHERE id IN (2, 4)");
    assert_years(&rigs[0], "0 1 0 1 1").await;
}

#[tokio::test]
async fn a_move_costs_no_op_although_the_old_partition_is_dropped() {
    // A write checkpoint is answered during a stuck move only if each bucket is one tenant's.
    let rigs = start_with("SELECT * FROM jobs WHERE org = CAST(auth.parameter('org') AS integer)").await;
    assert_years(&rigs[0], "0 0 0").await;
    let puts = || {
        Vec::from_iter(
            rigs[0].disks.model.lock().published.put_by.iter().filter(|it| it.0[1] == "jobs").map(|it| *it.1),
        )
    };
    let before = puts();
    // The move stands still while `homes` names no shard, so the drop is read first.
    rigs[0].sql("UPDATE orgs SET shard = 'unknown'");
    rigs[0].has_problem("must give the id of one shard").await;
    rigs[1].sql("DROP TABLE part");
    rigs[0].write_checkpoint("the drop", None).await;
    rigs[0].catch_up().await;
    rigs[0].sql("UPDATE orgs SET shard = 's2'");
    rigs[2].sql("INSERT INTO jobs VALUES (4, 1, 0)");
    assert_years(&rigs[0], "0 0 0 0").await;
    assert_eq!(puts()[..3], before);
    assert_eq!(rigs[0].verify(false).await.differences, []);
}
