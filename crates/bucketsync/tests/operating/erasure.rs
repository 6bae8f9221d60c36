//! `bucketsync erase`, judged by searching the nodes' disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};

use crate::both_restored::await_refusal;
use crate::cold_starts::{back_up, restore, start_again};
use crate::support::*;
use crate::trees_and_denials::{Follower, config, expected, snapshot};

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// Random letters from outside ASCII, in which a compressor finds nothing to shorten.
pub fn secret() -> String {
    (0..12).map(|_| rand::random_range('\u{4e00}'..'\u{9fff}')).collect()
}

/// Looks inside zstd frames too, as the log holds its entries in them.
fn holds(bytes: &[u8], secret: &str) -> bool {
    let has_it = |bytes: &[u8]| bytes.windows(secret.len()).any(|window| window == secret.as_bytes());
    let unpacked = |at: usize| {
        let size = zstd::zstd_safe::find_frame_compressed_size(&bytes[at..]).ok()?;
        zstd::decode_all(&bytes[at..at + size]).ok()
    };
    let frames = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&ZSTD_MAGIC));
    has_it(bytes) || frames.filter_map(unpacked).any(|plain| has_it(&plain))
}

pub fn is_under(path: &Path, secret: &str) -> bool {
    match fs::read_dir(path) {
        Ok(items) => items.flatten().any(|item| is_under(&item.path(), secret)),
        Err(_) => fs::read(path).is_ok_and(|bytes| holds(&bytes, secret)),
    }
}

/// The parts of the node's data directory in which the secret can be read.
fn places(node: &Node, secret: &str) -> BTreeSet<String> {
    let parts = fs::read_dir(node.data_dir()).unwrap().flatten();
    parts
        .filter(|part| is_under(&part.path(), secret))
        .map(|part| part.file_name().into_string().unwrap())
        .collect()
}

/// Writes a secret into a title that Postgres stores apart, and waits until it is in every node's files.
async fn plant(cluster: &Cluster, postgres: &Postgres, id: u32, voters: usize) -> String {
    let secret = secret();
    let padding = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n)";
    postgres.sql(&format!("UPDATE jobs SET title = '{secret}' || {padding} WHERE id = {id}")).unwrap();
    for node in cluster.nodes() {
        Device::new(cluster).sync(node, postgres).await;
        // A clean stop writes out the store and the row index.
        assert!(node.stop().await.unwrap().success());
        let expected = &["index", "log", "store"][usize::from(node.index() >= voters)..];
        assert_eq!(Vec::from_iter(places(node, &secret)), expected, "node {}", node.index());
        node.start().unwrap();
        node.wait_ready().await.unwrap();
    }
    secret
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_and_overwritten_values_leave_every_file_while_writes_go_on() {
    for (voters, replicas) in [(1, 0), (3, 1)] {
        let postgres = postgres();
        let cluster = builder(&postgres, voters).replicas(replicas).start().await.unwrap();
        postgres.sql("INSERT INTO jobs SELECT n, 'north', '' FROM generate_series(1001, 1003) n").unwrap();
        let mut secrets = Vec::new();
        for id in 1001..=1003 {
            secrets.push(plant(&cluster, &postgres, id, voters).await);
        }
        let (last, mut device) = (cluster.node(voters + replicas - 1), Device::new(&cluster));
        device.sync(last, &postgres).await;

        let writer = Writer::start(&postgres).await;
        postgres.sql("DELETE FROM jobs WHERE id = 1001; UPDATE jobs SET title = '' WHERE id = 1002").unwrap();
        let report = last.admin(&["erase"]).await.unwrap();
        writer.stop().await;
        assert_eq!(report.matches(": erased").count(), voters + replicas, "{report}");
        for node in cluster.nodes() {
            let [deleted, overwritten, live] = [0, 1, 2].map(|nth| places(node, &secrets[nth]));
            assert!(deleted.is_empty() && overwritten.is_empty(), "{deleted:?} {overwritten:?}");
            assert!(live.contains("store"));
            assert_eq!(node.status().await.unwrap()["cluster"]["snapshots_received"], 0);
        }
        device.sync(last, &postgres).await;
        last.admin(&["verify"]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_down_are_named_and_lose_the_data_when_they_return() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let secret = plant(&cluster, &postgres, 2, 3).await;
    let leader = cluster.leader().await.unwrap();
    let away = [cluster.node((leader.index() + 1) % 3), cluster.node(3)];
    away.iter().for_each(|node| node.kill());
    postgres.sql("DELETE FROM jobs WHERE id = 2").unwrap();

    let report = refused(leader, &["erase"]).await;
    assert_has(&report, &format!("{}: erased", leader.peer_address()));
    assert!(places(leader, &secret).is_empty());
    for node in away {
        assert_has(&report, &format!("{}: NOT erased", node.peer_address()));
        assert!(!places(node, &secret).is_empty());
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        wait_for("its files to be replaced", async || places(node, &secret).is_empty().then_some(()))
            .await
            .unwrap();
    }
}

fn assert_gone(cluster: &Cluster, secret: &str) {
    cluster.nodes().iter().for_each(|node| assert_eq!(places(node, secret), BTreeSet::new()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_voter_keeps_no_row_index() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let secret = plant(&cluster, &postgres, 2, 3).await;
    let (former, newcomer) = (cluster.node(2), cluster.node(3));
    let (old, new) = (former.peer_address().to_string(), newcomer.peer_address().to_string());
    cluster.node(0).admin(&["voters", "replace", &old, &new]).await.unwrap();
    wait_for("its row index to go", async || (!places(former, &secret).contains("index")).then_some(()))
        .await
        .unwrap();
    former.wait_ready().await.unwrap();
    postgres.sql("DELETE FROM jobs WHERE id = 2").unwrap();
    cluster.node(0).admin(&["erase"]).await.unwrap();
    assert_gone(&cluster, &secret);
}

/// `erase` would wait for a minute, and `verify` for ever.
async fn assert_refuses_soon(node: &Node, why: &str) {
    for args in [&["erase"][..], &["verify"], &["compact", "--fold-all"]] {
        let said = tokio::time::timeout(std::time::Duration::from_secs(45), refused(node, args)).await;
        assert_has(&said.unwrap_or_else(|_| panic!("{args:?} gave no answer")), why);
    }
}

async fn await_status(node: &Node, part: &str) {
    let has_it = async || node.get("/admin/status").await.ok()?.contains(part).then_some(());
    wait_for(part, has_it).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_refuse_while_restored_nodes_wait_for_a_deploy() {
    let (cluster, _postgres) = start(1).await;
    let node = cluster.node(0);
    let disk = back_up(node).await;
    start_again(node).await;
    node.deploy(&rules_with_notices()).await.unwrap();
    restore(node, &disk).await;
    node.start().unwrap();
    await_status(node, "these nodes have lost it").await;
    assert_refuses_soon(node, "run `bucketsync deploy`").await;

    node.deploy(&rules_with_notices()).await.unwrap();
    node.wait_ready().await.unwrap();
    node.admin(&["erase"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_refuse_before_the_first_deploy() {
    let postgres = postgres();
    let no_config =
        |config: &mut serde_json::Value| _ = config.as_object_mut().unwrap().remove("sync_config");
    let cluster = builder(&postgres, 1).configure(no_config).build().unwrap();
    let node = cluster.node(0);
    node.start().unwrap();
    await_status(node, "awaiting_config").await;
    assert_refuses_soon(node, "no sync config has been deployed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_refuses_while_a_definition_is_held_and_waits_for_a_replaced_config_to_go() {
    let (cluster, postgres) = start(1).await;
    let (node, secret) = (cluster.node(0), plant(&cluster, &postgres, 2, 1).await);
    postgres
        .sql("CREATE SCHEMA away; ALTER TABLE jobs SET SCHEMA away; DELETE FROM away.jobs WHERE id = 2")
        .unwrap();
    assert_has(&refused(node, &["erase"]).await, "nothing was erased: tablets that read");

    let config = tempfile::NamedTempFile::new().unwrap();
    fs::write(&config, "bucket_definitions:\n  all:\n    data: [SELECT user_id AS id FROM members]").unwrap();
    node.admin(&["deploy", "--yes", config.path().to_str().unwrap()]).await.unwrap();
    node.admin(&["erase"]).await.unwrap();
    assert_gone(&cluster, &secret);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_column_leaves_the_row_index_and_the_rows_other_large_value_stays() {
    let (cluster, postgres) = start(1).await;
    let (node, notes, config) = (cluster.node(0), secret(), tempfile::NamedTempFile::new().unwrap());
    postgres.sql("ALTER TABLE jobs ADD notes text").unwrap();
    let title = plant(&cluster, &postgres, 2, 1).await;
    postgres.sql(&format!("UPDATE jobs SET notes = '{notes}' || substr(title, 13) WHERE id = 2")).unwrap();
    node.admin(&["erase"]).await.unwrap();
    assert!(places(node, &notes).contains("index"));

    fs::write(&config, RULES.replace("[SELECT *", "\n      - SELECT id, title").replace(']', "")).unwrap();
    node.admin(&["deploy", "--yes", config.path().to_str().unwrap()]).await.unwrap();
    postgres.sql("ALTER TABLE jobs DROP notes").unwrap();
    node.admin(&["erase"]).await.unwrap();
    assert_gone(&cluster, &notes);
    assert!(places(node, &title).contains("index"));
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_no_part_answers_for_fails_it() {
    let (cluster, _postgres) = start(1).await;
    let node = cluster.node(0);
    for stray in ["store.tar", "store/current/run-1.bak", "index/old", "snapshots/left"] {
        fs::write(node.data_dir().join(stray), "rows").unwrap();
        assert_has(&refused(node, &["erase"]).await, &format!("NOT erased: it cannot vouch for {stray} in"));
        fs::remove_file(node.data_dir().join(stray)).unwrap();
    }
    node.admin(&["erase"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn given_ids_leave_the_disk_and_other_deletions_cost_an_offline_tablet_nothing() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device, [hers, another]) = (cluster.node(0), Device::new(&cluster), [secret(), secret()]);
    postgres.sql("ALTER TABLE jobs ALTER id TYPE text").unwrap();
    postgres
        .sql(&format!("INSERT INTO jobs VALUES ('{hers}', 'south', ''), ('{another}', 'north', '')"))
        .unwrap();
    drop(device.sync(node, &postgres).await);
    postgres.sql(&format!("DELETE FROM jobs WHERE id IN ('{hers}', '{another}')")).unwrap();

    assert_has(&node.admin(&["erase", "--id", &hers]).await.unwrap(), "may download again: 1\n");
    assert_gone(&cluster, &hers);
    assert!(places(node, &another).contains("store"));
    let before = device.tablet.counters();
    drop(device.sync(node, &postgres).await);
    let after = device.tablet.counters();
    assert_eq!((after.puts, after.removes), (before.puts, before.removes + 1));

    assert_has(&refused(node, &["erase", "--ids-from", "/dev/null"]).await, "the list of ids is empty");
    node.admin(&["erase"]).await.unwrap();
    assert_gone(&cluster, &another);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_down_fails_it_until_an_operator_forgets_it() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (node, replica) = (cluster.node(0), cluster.node(3));
    let secret = plant(&cluster, &postgres, 2, 3).await;
    let name = replica.peer_address().to_string();
    replica.kill();
    // No voter's memory, nor any one disk, is what remembers it.
    for voter in &cluster.nodes()[..3] {
        voter.wipe().unwrap();
        voter.start().unwrap();
        voter.wait_ready().await.unwrap();
    }
    postgres.sql("DELETE FROM jobs WHERE id = 2").unwrap();

    assert_has(&refused(node, &["erase"]).await, &format!("{name}: NOT erased: it is down"));
    assert!(!places(replica, &secret).is_empty());
    node.admin(&["erase", "--forget", &name]).await.unwrap();
    node.admin(&["erase"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ephemeral_replica_leaves_no_data_and_no_name_but_a_voter_keeps_its_disk() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (node, voter, replica) = (cluster.node(0), cluster.node(1), cluster.node(3));
    let (secret, name) = (plant(&cluster, &postgres, 2, 3).await, replica.peer_address().to_string());
    for it in [voter, replica] {
        it.wrap_in(&["env", "BUCKETSYNC_EPHEMERAL=true"]);
        it.stop().await.unwrap();
        start_again(it).await;
    }
    assert!(voter.stop().await.unwrap().success());
    assert!(!places(voter, &secret).is_empty());
    start_again(voter).await;

    assert!(replica.stop().await.unwrap().success(), "{}", replica.log());
    let left = replica.data_files();
    assert!(left.iter().all(|(path, _)| path.ends_with("lock")), "{left:?}");
    node.admin(&["erase"]).await.unwrap();

    // It can start again, and is then remembered like any other if it has no time to drain.
    start_again(replica).await;
    replica.kill();
    assert_has(&refused(node, &["erase"]).await, &format!("{name}: NOT erased: it is down"));
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_or_emptied_voters_know_of_a_later_replica_that_is_down() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).build().unwrap();
    let (voters, replica) = (&cluster.nodes()[..3], cluster.node(3));
    let start_voters = async || {
        voters.iter().try_for_each(Node::start).unwrap();
        futures::future::try_join_all(voters.iter().map(Node::wait_ready)).await.unwrap();
    };
    start_voters().await;
    let disks = futures::future::join_all(voters.iter().map(back_up)).await;
    start_voters().await;
    start_again(replica).await;
    replica.kill();
    for (voter, disk) in voters.iter().zip(&disks) {
        restore(voter, disk).await;
    }
    start_voters().await;
    let name = replica.peer_address().to_string();
    assert_has(&refused(&voters[0], &["erase"]).await, &format!("{name}: NOT erased: it is down"));

    voters.iter().try_for_each(Node::wipe).unwrap();
    start_voters().await;
    assert_has(&refused(&voters[0], &["erase"]).await, &format!("{name}: NOT erased: it is down"));
    voters[0].admin(&["erase", "--forget", &name]).await.unwrap();
    voters[0].admin(&["erase"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_new_replica_waits_for_a_source_that_is_down() {
    let mut postgres = postgres();
    let cluster = builder(&postgres, 1).replicas(2).build().unwrap();
    let [voter, known, new] = [0, 1, 2].map(|index| cluster.node(index));
    for node in [voter, known] {
        start_again(node).await;
    }
    postgres.stop().unwrap();
    known.wipe().unwrap();
    start_again(known).await;

    new.start().unwrap();
    await_refusal(new, "so that `erase` cannot miss it").await;
    assert!(places(new, "confidential").is_empty() && !places(known, "confidential").is_empty());
    postgres.restart().unwrap();
    new.wait_ready().await.unwrap();
    Device::new(&cluster).sync(new, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_of_the_row_index_that_fell_due_while_the_node_was_down_is_made_up_for() {
    let (cluster, postgres) = start(1).await;
    let (node, secret) = (cluster.node(0), plant(&cluster, &postgres, 2, 1).await);
    // Enough that writing the deletion out starts no merge.
    postgres.sql("INSERT INTO jobs SELECT n, 'south', '' FROM generate_series(1001, 50000) n").unwrap();
    node.admin(&["erase"]).await.unwrap();
    postgres.sql("DELETE FROM jobs WHERE id = 2").unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
    node.stop().await.unwrap();
    assert!(places(node, &secret).contains("index"));

    fs::write(node.data_dir().join("purged"), "1").unwrap();
    node.start().unwrap();
    wait_for("a purge", async || (!places(node, &secret).contains("index")).then_some(())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_drafts_and_links_of_a_join_leave_every_file() {
    let (postgres, [parent, child]) = (postgres(), [(); 2].map(|()| secret()));
    let query = "SELECT * FROM jobs WHERE id IN (SELECT id FROM notices WHERE title = auth.user_id())";
    let config = format!("config: {{edition: 3}}\nstreams: {{s: {{query: '{query}'}}}}");
    postgres.sql(&format!("UPDATE notices SET title = '{parent}' WHERE id = 1")).unwrap();
    postgres.sql(&format!("UPDATE jobs SET title = '{child}' WHERE id IN (2, 9)")).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
    let node = cluster.node(0);
    node.admin(&["erase"]).await.unwrap();
    assert!([&parent, &child].iter().all(|it| places(node, it).contains("index")));

    postgres.sql("DELETE FROM notices WHERE id = 1; DELETE FROM jobs WHERE id IN (2, 9)").unwrap();
    node.admin(&["erase"]).await.unwrap();
    [parent, child].iter().for_each(|it| assert_gone(&cluster, it));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_id_of_a_parent_leaves_the_name_of_its_bucket_which_can_be_used_again() {
    let ((cluster, postgres), crew) = (start(1).await, secret());
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let rename = |from: &str, to: &str| {
        let update = |table| format!("UPDATE {table} SET crew = '{to}' WHERE crew = '{from}';");
        postgres.sql(&["members", "jobs"].map(update).concat()).unwrap();
    };
    for command in [&["erase", "--id", &crew][..], &["erase"]] {
        rename("north", &crew);
        drop(device.sync(node, &postgres).await);
        node.admin(command).await.unwrap();
        assert!(places(node, &crew).contains("store"));
        rename(&crew, "north");
        node.admin(command).await.unwrap();
        assert_gone(&cluster, &crew);
        node.admin(&["verify"]).await.unwrap();
    }
    drop(device.sync(node, &postgres).await);
    crate::archive::assert_no_fault(&device);
}

#[tokio::test(flavor = "multi_thread")]
async fn joined_and_timed_rows_leave_their_drafts_and_the_snapshots_that_had_them() {
    let tables = "
        CREATE TABLE commits (id int PRIMARY KEY, title text); INSERT INTO commits VALUES (0, '0');
        CREATE TABLE orders AS SELECT n AS id, n AS serial, n - 1 AS parent, 'north' AS crew, now() + interval '1 day' AS until FROM generate_series(1, 9) n;
        CREATE TABLE shares AS SELECT n AS id, n AS item, 'ada' AS who, now() + interval '1 day' AS until FROM generate_series(1, 300) n;
        ALTER TABLE orders ADD PRIMARY KEY (id); ALTER TABLE shares ADD PRIMARY KEY (id);
        ALTER TABLE jobs ADD ord int DEFAULT 2, ADD at timestamptz DEFAULT now()";
    let (postgres, mine) = (postgres(), "crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())");
    postgres.sql(tables).unwrap();
    let conditions = [
        &format!("ord IN (SELECT id FROM orders WHERE until > now() AND {mine})"),
        "id IN (SELECT item FROM shares WHERE who = auth.user_id() AND until > now())",
        &format!("at > now() - interval '1 day' AND {mine}"),
        &format!("at > now() + interval '1 day' AND {mine}"),
        &format!(
            "ord IN (WITH RECURSIVE below AS (SELECT id FROM orders WHERE {mine} UNION SELECT orders.id FROM orders JOIN below ON orders.parent = below.id) SELECT id FROM below)"
        ),
        "NOT EXISTS (SELECT 1 FROM shares WHERE shares.item = jobs.ord AND shares.who = 'bo')",
    ];
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
    let (node, mut tablet, secrets) = (cluster.node(0), Follower::new(&cluster), [secret(), secret()]);
    let change = |number: u32, script: &str| {
        postgres.sql(&format!("BEGIN; {script}; UPDATE commits SET title = {number}; COMMIT")).unwrap()
    };
    change(
        1,
        &format!(
            "UPDATE jobs SET title = CASE id WHEN 200 THEN '{}' ELSE '{}' END WHERE id IN (200, 202)",
            secrets[0], secrets[1]
        ),
    );
    tablet.reach(&cluster, 1).await;
    assert_eq!(snapshot(&cluster, 0).await, (1, expected(&postgres, &conditions).await));
    assert!(node.stop().await.unwrap().success());
    assert!(secrets.iter().all(|it| places(node, it).contains("index")));
    node.start().unwrap();
    snapshot(&cluster, 0).await;

    change(2, "DELETE FROM jobs WHERE id = 200; UPDATE jobs SET title = '' WHERE id = 202");
    node.admin(&["erase"]).await.unwrap();
    secrets.iter().for_each(|it| assert_gone(&cluster, it));
    let truth = expected(&postgres, &conditions).await;
    assert_eq!(*tablet.reach(&cluster, 2).await, truth);
    assert_eq!(snapshot(&cluster, 0).await, (2, truth));
}

/// Its spool could hold a deleted row, since Postgres does not report every rollback to a savepoint.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn an_open_transaction_keeps_no_file_and_still_commits_whole() {
    let postgres = postgres();
    // Before Postgres 17, the server's own setting decides when an open transaction is sent.
    postgres.sql("ALTER ROLE ALL SET logical_decoding_work_mem = '8MB'").unwrap();
    // A table that every definition reads is not deferred, and so is read ahead.
    let rules = "bucket_definitions:\n  north:\n    data: [SELECT * FROM jobs WHERE crew = 'north']\n";
    let cluster = Cluster::builder(BINARY, &postgres, rules).voters(1).start().await.unwrap();
    let (node, session) = (cluster.node(0), postgres.client().await.unwrap());
    let nameless_files = || {
        let open = fs::read_dir(format!("/proc/{}/fd", node.process_id().unwrap())).unwrap().flatten();
        let paths =
            open.filter_map(|it| it.path().read_link().ok()).filter(|it| it.starts_with(node.data_dir()));
        paths
            .filter(|it| it.to_str().is_some_and(|it| it.contains("/#") || it.contains("index/.tmp")))
            .count()
    };
    // Inserts are read ahead only after a delete.
    let insert = "BEGIN; DELETE FROM jobs WHERE id = 1;
                  INSERT INTO jobs SELECT n, CASE WHEN n % 100 = 0 THEN 'north' ELSE 'east' END, repeat('x', 1000)
                  FROM generate_series(1001, 13000) n";
    session.batch_execute(insert).await.unwrap();
    wait_for("a spool and its records", async || (nameless_files() >= 2).then_some(())).await.unwrap();
    node.admin(&["erase"]).await.unwrap();
    assert_eq!(nameless_files(), 0);
    session.batch_execute("COMMIT").await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_voters_still_know_of_a_replica_once_the_record_has_lost_it() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (voters, replica) = (&cluster.nodes()[..3], cluster.node(3));
    cluster.nodes().iter().for_each(Node::kill);
    voters.iter().try_for_each(|it| it.wipe().and_then(|()| it.start())).unwrap();
    futures::future::try_join_all(voters.iter().map(Node::wait_ready)).await.unwrap();
    let is_down = format!("{}: NOT erased: it is down", replica.peer_address());
    assert_has(&refused(&voters[0], &["erase"]).await, &is_down);

    voters[0].admin(&["teardown", "--yes"]).await.unwrap();
    voters[0].deploy(RULES).await.unwrap();
    assert_has(&refused(&voters[0], &["erase"]).await, &is_down);
    voters[0].admin(&["erase", "--forget", &replica.peer_address().to_string()]).await.unwrap();
    voters[0].admin(&["erase"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_learner_that_comes_to_vote_asks_for_no_replica_that_has_gone() {
    let postgres = postgres();
    let cluster =
        builder(&postgres, 1).replicas(3).env("BUCKETSYNC_EPHEMERAL", "true").start().await.unwrap();
    let [voter, learner, leaving, killed] = [0, 1, 2, 3].map(|nth| cluster.node(nth));
    let name = |node: &Node| node.peer_address().to_string();
    voter.admin(&["voters", "add-learner", &name(learner)]).await.unwrap();
    let lists_both = async || {
        let list = fs::read(learner.data_dir().join("log/replicas")).ok()?;
        [leaving, killed].iter().all(|it| holds(&list, &name(it))).then_some(())
    };
    wait_for("the learner's list", lists_both).await.unwrap();
    assert!(leaving.stop().await.unwrap().success());
    killed.kill();
    voter.admin(&["erase", "--forget", &name(killed)]).await.unwrap();
    voter.admin(&["voters", "add", &name(learner)]).await.unwrap();
    voter.admin(&["erase"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ephemeral_replica_need_not_sign_off_after_a_teardown() {
    for is_torn_down in [false, true] {
        let mut postgres = postgres();
        let builder = builder(&postgres, 1).replicas(1).env("BUCKETSYNC_EPHEMERAL", "true");
        let cluster = builder.start().await.unwrap();
        let (voter, replica) = (cluster.node(0), cluster.node(1));
        if is_torn_down {
            voter.admin(&["teardown", "--yes"]).await.unwrap();
        }
        // The sign-off needs the record too.
        postgres.stop().unwrap();
        assert_eq!(replica.stop().await.unwrap().success(), is_torn_down, "{}", replica.log());
        assert!(replica.data_files().iter().all(|(path, _)| path.ends_with("lock")), "{}", replica.log());
    }
}
