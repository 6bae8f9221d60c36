//! A dump that is loaded under a running cluster brings an older record with it.

use bucketsync_testkit::wait_for;

use crate::support::{Device, RULES, await_problem, builder, mysql};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_record_that_a_dump_has_rolled_back_is_written_again_on_mysql() {
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let cluster = builder(&mysql, 1).start().await.unwrap();
    Device::new().sync(&cluster, &mysql).await;
    mysql.sql("CREATE TABLE dumped LIKE _bucketsync; INSERT INTO dumped TABLE _bucketsync").unwrap();
    let node = cluster.node(0);
    node.deploy(&format!("{RULES}\n# edited\n")).await.unwrap();
    node.admin(&["devices", "revoke", "--user", "the-thief"]).await.unwrap();

    mysql.sql("REPLACE INTO _bucketsync TABLE dumped").unwrap();
    let sql = "SELECT COUNT(*) FROM _bucketsync WHERE fields LIKE '%the-thief%'";
    wait_for("the revocation's return", async || mysql.sql(sql).ok().filter(|it| it == "1")).await.unwrap();
    node.wipe().unwrap();
    node.start().unwrap();
    await_problem(&cluster, "these nodes have lost it").await;
    assert!(!node.is_ready().await);
}
