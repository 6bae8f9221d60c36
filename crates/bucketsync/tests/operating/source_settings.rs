//! Changes of the slot prefix.

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_prefix_that_every_voter_is_given_is_taken_up_unasked() {
    let postgres = postgres();
    let prefix = |it: &mut serde_json::Value| {
        it["replication"]["connections"][0]["slot_name_prefix"] = "first_".into()
    };
    let cluster = builder(&postgres, 3).configure(prefix).start().await.unwrap();
    let mut device = Device::new(&cluster);
    device.sync(cluster.node(0), &postgres).await;
    let config = std::fs::read_to_string(cluster.config_path()).unwrap();
    std::fs::write(cluster.config_path(), config.replace("first_", "second_")).unwrap();
    for node in cluster.nodes() {
        node.stop().await.unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
    }
    postgres.sql("UPDATE jobs SET title = 'later'").unwrap();
    device.sync(cluster.node(0), &postgres).await;
    let active = postgres.sql("SELECT slot_name FROM pg_replication_slots WHERE active AND NOT temporary");
    assert_has(&active.unwrap(), "second_");
}
