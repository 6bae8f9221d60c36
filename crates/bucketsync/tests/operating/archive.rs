//! The archive: what it saves tablets after a disaster, and what it refuses.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use bucketsync_testkit::{Cluster, ClusterBuilder, Node, Postgres, S3, await_archive, wait_for};
use serde_json::json;
use tempfile::TempDir;

use crate::both_restored::await_refusal;
use crate::cold_starts::{back_up, hide_restart, restore, rows_sent, start_again};
use crate::support::*;
use crate::upgrade::copy;

pub enum Bucket {
    /// Nodes reach `objects` through a link.
    Folder(TempDir),
    S3(Box<S3>),
}

impl Bucket {
    pub fn folder() -> Self {
        let bucket = Self::Folder(tempfile::tempdir().unwrap());
        fs::create_dir(bucket.path("objects")).unwrap();
        fs::write(bucket.path("no-folder"), "").unwrap();
        bucket.set_away(false);
        bucket
    }

    async fn s3() -> Self {
        Self::S3(S3::start().await.unwrap().into())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        let Self::Folder(dir) = self else { panic!("only a folder has paths") };
        dir.path().join(name)
    }

    /// In order, with their contents.
    pub fn objects(&self, folder: &str) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = fs::read_dir(self.path("objects").join(folder)).unwrap().map(|it| it.unwrap().path());
        let whole = paths.filter(|path| !path.to_string_lossy().contains('#'));
        let mut objects: Vec<_> =
            whole.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect();
        objects.sort();
        objects
    }

    pub fn set_away(&self, is_away: bool) {
        if let Self::S3(s3) = self {
            s3.link.refuse(is_away);
            return s3.link.cut();
        }
        self.mount(&self.path(if is_away { "no-folder" } else { "objects" }));
    }

    /// Has a folder's URL lead here.
    pub fn mount(&self, target: &std::path::Path) {
        std::os::unix::fs::symlink(target, self.path("next")).unwrap();
        fs::rename(self.path("next"), self.path("link")).unwrap();
    }

    fn variables(&self) -> Vec<(&'static str, String)> {
        if let Self::S3(s3) = self { s3.variables() } else { Vec::new() }
    }

    pub fn builder(&self, postgres: &Postgres, voters: usize) -> ClusterBuilder {
        let url = match self {
            Self::Folder(_) => format!("file://{}", self.path("link").display()),
            Self::S3(s3) => s3.url("some/prefix"),
        };
        let builder = Cluster::builder(BINARY, postgres, &rules_with_notices()).voters(voters);
        let builder = builder.configure(|config| config["archive"] = json!({ "url": url }));
        self.variables().iter().fold(builder, |builder, (name, value)| builder.env(name, value))
    }

    pub async fn start(&self, voters: usize) -> (Cluster, Postgres) {
        let postgres = postgres();
        let cluster = self.builder(&postgres, voters).start().await.unwrap();
        await_archive(&cluster).await;
        (cluster, postgres)
    }

    fn verify(&self, cluster: &Cluster) -> Output {
        let mut command = Command::new(BINARY);
        command.args(["archive", "verify", "--config"]).arg(cluster.config_path()).envs(self.variables());
        tokio::task::block_in_place(|| command.output().unwrap())
    }

    #[track_caller]
    pub fn assert_sound(&self, cluster: &Cluster) {
        let output = self.verify(cluster);
        assert!(output.status.success(), "{output:?}");
    }
}

pub async fn await_problem(node: &Node, words: &str) {
    let is_shown = async || node.status().await.ok()?["problems"].to_string().contains(words).then_some(());
    wait_for(&format!("`status` to say {words:?}"), is_shown).await.unwrap();
}

/// Returns once a marker has been sent since the call, and has come back.
pub async fn await_marker(cluster: &Cluster) {
    let (leader, began) = (cluster.leader().await.unwrap(), std::time::Instant::now());
    let is_back = async || {
        let waited = began.elapsed().as_millis() as u64;
        leader.status().await.ok()?["source"]["staleness_ms"].as_u64().filter(|age| age + 1 < waited)
    };
    wait_for("a marker", is_back).await.unwrap();
}

pub fn assert_no_fault(device: &Device) {
    let counters = device.tablet.counters();
    assert_eq!((counters.mismatches, counters.regressions), (0, 0));
}

async fn lose_every_disk(bucket: Bucket) {
    let (cluster, postgres) = bucket.start(3).await;
    let (node, mut device) = (cluster.node(1), Device::new(&cluster));
    node.deploy(
        &(rules_with_notices() + "  crews:\n    data: ['SELECT user_id AS id, crew FROM members']\n"),
    )
    .await
    .unwrap();
    let history = node.admin(&["config", "--history", "--json"]).await.unwrap();
    await_archive(&cluster).await;

    bucket.set_away(true);
    postgres.sql("UPDATE notices SET title = 'for a moment' WHERE id = 1").unwrap();
    await_marker(&cluster).await;
    let before = rows_sent(&mut device, node, &postgres).await;
    assert_eq!(device.titles("notices")["1"], "for a moment");
    await_marker(&cluster).await;
    cluster.nodes().iter().for_each(Node::kill);
    cluster.nodes().iter().try_for_each(Node::wipe).unwrap();
    // Neither was written in the lost stretch.
    postgres
        .sql("UPDATE notices SET title = 'one' WHERE id = 1; UPDATE jobs SET title = 'later' WHERE id = 2")
        .unwrap();

    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    let is_waiting = async || cluster.nodes().iter().find(|it| it.log().contains("cannot be restored"));
    wait_for("a node to miss the archive", is_waiting).await.unwrap();
    bucket.set_away(false);
    cluster.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, node, &postgres).await - before, 3 + 1);
    assert_eq!(device.titles("notices")["1"], "one");
    assert_no_fault(&device);
    assert_eq!(node.admin(&["config", "--history", "--json"]).await.unwrap(), history);
    node.admin(&["verify"]).await.unwrap();

    cluster.leader().await.unwrap().kill();
    await_archive(&cluster).await;
    bucket.assert_sound(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn losing_every_disk_costs_only_the_buckets_of_the_last_writes() {
    lose_every_disk(Bucket::folder()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MinIO"]
async fn losing_every_disk_costs_only_the_buckets_of_the_last_writes_on_s3() {
    lose_every_disk(Bucket::s3().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_commit_that_changes_a_parent_and_its_children_costs_only_their_buckets() {
    const JOINED: &str = "\
config: {edition: 3}
streams:
  mine:
    auto_subscribe: true
    queries:
      - SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
      - SELECT * FROM notes WHERE job IN (SELECT id FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id()))
";
    let (bucket, postgres) = (Bucket::folder(), postgres());
    postgres
        .sql("CREATE TABLE notes (id int PRIMARY KEY, job int, title text); INSERT INTO notes VALUES (1, 1, 'old')")
        .unwrap();
    let cluster = bucket.builder(&postgres, 1).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    node.deploy(JOINED).await.unwrap();
    await_marker(&cluster).await;
    await_archive(&cluster).await;

    bucket.set_away(true);
    postgres
        .sql("BEGIN; UPDATE jobs SET crew = 'west' WHERE id = 1; UPDATE notes SET title = 'new'; COMMIT")
        .unwrap();
    await_marker(&cluster).await;
    let before = rows_sent(&mut device, node, &postgres).await;
    await_marker(&cluster).await;
    node.wipe().unwrap();
    bucket.set_away(false);
    start_again(node).await;
    assert_eq!(rows_sent(&mut device, node, &postgres).await, before);
    assert_no_fault(&device);
}

/// The lost log skips the bulk change of a row that a later commit has overtaken, and a replay does not. The insert keeps
/// the lost ops of the readings from adding up to just those of the backfill.
/// Returns how many rows Ada is sent again, beyond the three notices. None of her jobs and her five readings was written.
async fn lose_a_bulk_job() -> u64 {
    let (bucket, postgres) = (Bucket::folder(), postgres());
    postgres
        .sql(
            "CREATE TABLE readings (id int PRIMARY KEY, owner text, title text);
             INSERT INTO readings SELECT n, CASE WHEN n <= 5 THEN 'ada' ELSE 'bo' END, 'old' FROM generate_series(1, 150000) n",
        )
        .unwrap();
    // Only a commit that Postgres sends in pieces is spooled, and so can be set aside.
    postgres.sql("ALTER SYSTEM SET logical_decoding_work_mem = '1MB'; SELECT pg_reload_conf()").unwrap();
    let cluster = bucket.builder(&postgres, 1).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let readings = "  readings:
    parameters: SELECT request.user_id() AS owner
    data: [SELECT * FROM readings WHERE owner = bucket.owner]\n";
    node.deploy(&(rules_with_notices() + readings)).await.unwrap();
    device.sync(node, &postgres).await;
    await_marker(&cluster).await;
    await_archive(&cluster).await;

    bucket.set_away(true);
    // So the stream has the second commit right behind the first.
    node.pause_and_wait().unwrap();
    postgres
        .sql(
            "BEGIN; UPDATE readings SET title = 'backfilled' WHERE id > 5; COMMIT;
             BEGIN; UPDATE readings SET title = 'edited' WHERE id = 150000; INSERT INTO readings VALUES (0, 'bo', 'new');
             UPDATE notices SET title = 'new' WHERE id = 1; COMMIT",
        )
        .unwrap();
    node.resume().unwrap();
    let mut connection = device.sync(node, &postgres).await;
    while device.titles("notices")["1"] != "new" {
        device.complete(&mut connection).await.unwrap();
    }
    let before = device.tablet.counters().puts;
    drop(connection);
    await_marker(&cluster).await;
    node.wipe().unwrap();
    bucket.set_away(false);
    start_again(node).await;
    let sent = rows_sent(&mut device, node, &postgres).await - before;
    assert_eq!((device.titles("readings").len(), &*device.titles("notices")["1"]), (5, "new"));
    assert_no_fault(&device);
    sent - 3
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_bulk_job_costs_no_bucket_of_other_tables() {
    let sent = lose_a_bulk_job().await;
    assert!(sent <= 5, "{sent} rows were sent again");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: her five readings were sent again")]
async fn known_issue_a_lost_bulk_job_resets_the_untouched_buckets_of_its_table() {
    let sent = lose_a_bulk_job().await;
    assert!(sent != 5, "known issue: her five readings were sent again");
    assert_eq!(sent, 0);
}

/// The rewrite's rows are in no commit, and the source has the old ones again by the time of the replay.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_repair_costs_the_buckets_of_its_table_and_no_others() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let rewrite =
        |case| postgres.sql(&format!("ALTER TABLE notices ALTER title TYPE text USING {case}(title)"));
    let mut connection = device.sync(node, &postgres).await;
    bucket.set_away(true);
    rewrite("upper").unwrap();
    while device.titles("notices")["1"] != "ONE" {
        device.complete(&mut connection).await.unwrap();
    }
    let before = device.tablet.counters().puts;
    drop(connection);
    await_marker(&cluster).await;
    node.wipe().unwrap();
    rewrite("lower").unwrap();

    bucket.set_away(false);
    start_again(node).await;
    assert_eq!(rows_sent(&mut device, node, &postgres).await - before, 3);
    assert_eq!(device.titles("notices")["1"], "one");
    assert_no_fault(&device);
}

/// As when the folder is not mounted yet, or the prefix is mistyped.
#[tokio::test(flavor = "multi_thread")]
async fn an_empty_archive_starts_no_new_cluster_until_the_old_is_torn_down() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let before = rows_sent(&mut device, node, &postgres).await;
    let start_without_objects = async || {
        await_archive(&cluster).await;
        node.wipe().unwrap();
        fs::rename(bucket.path("objects"), bucket.path("elsewhere")).unwrap();
        fs::create_dir(bucket.path("objects")).unwrap();
        node.start().unwrap();
        await_problem(node, "it is empty").await;
    };
    start_without_objects().await;
    fs::rename(bucket.path("elsewhere"), bucket.path("objects")).unwrap();
    node.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, node, &postgres).await, before);

    start_without_objects().await;
    node.kill();
    let mut teardown = Command::new(BINARY);
    let output =
        teardown.args(["teardown", "--yes", "--config"]).arg(cluster.config_path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    start_again(node).await;
    await_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_catches_up_from_the_log_or_from_an_image() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let disk = back_up(node).await;
    start_again(node).await;
    for needs_image in [false, true] {
        postgres.sql("UPDATE jobs SET title = md5(title) WHERE id <= 10").unwrap();
        let before = rows_sent(&mut device, node, &postgres).await;
        if needs_image {
            node.admin(&["archive", "reset", "--yes"]).await.unwrap();
        }
        await_archive(&cluster).await;
        restore(node, &disk).await;
        start_again(node).await;
        assert_eq!(rows_sent(&mut device, node, &postgres).await, before);
        assert_eq!(node.status().await.unwrap()["cluster"]["snapshots_received"], u64::from(needs_image));
    }
    assert_no_fault(&device);
    node.admin(&["verify"]).await.unwrap();
}

async fn restore_both_sides_to_before_a_deploy(is_archive_late: bool) {
    let bucket = Bucket::folder();
    let (cluster, mut postgres) = bucket.start(1).await;
    let node = cluster.node(0);
    let (disk, mut snapshot) = (back_up(node).await, postgres.snapshot().unwrap());
    start_again(node).await;
    node.deploy(RULES).await.unwrap();
    await_archive(&cluster).await;

    restore(node, &disk).await;
    snapshot.take_address_of(postgres).unwrap();
    bucket.set_away(is_archive_late);
    node.start().unwrap();
    if is_archive_late {
        let has_decided = async || {
            let waits = node.status().await.ok()?["problems"].to_string().contains("the archive");
            (waits || node.is_ready().await).then_some(())
        };
        wait_for("the node to wait or serve", has_decided).await.unwrap();
        bucket.set_away(false);
    }
    node.wait_ready().await.unwrap();
    let mut device = Device::new(&cluster);
    device.sync(node, &snapshot).await;
    assert!(device.titles("notices").is_empty(), "the earlier config is served again");
    await_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_outlasts_a_restore_of_postgres_and_the_disks() {
    restore_both_sides_to_before_a_deploy(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_outlasts_a_restore_of_both_sides_while_the_archive_is_away() {
    restore_both_sides_to_before_a_deploy(true).await;
}

async fn await_wait_for_archive(cluster: &Cluster) {
    let waits = async || {
        for node in cluster.nodes() {
            assert!(!node.is_ready().await, "it has started without the archive");
            if node.status().await.ok()?["problems"].to_string().contains("cannot be restored") {
                return Some(());
            }
        }
        None
    };
    wait_for("a voter to wait for the archive", waits).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_waits_until_its_archive_is_back_or_the_setting_is_removed() {
    for is_given_up in [false, true] {
        let bucket = Bucket::folder();
        let (cluster, postgres) = bucket.start(3).await;
        let mut device = Device::new(&cluster);
        let before = rows_sent(&mut device, cluster.node(0), &postgres).await;
        let restart = || {
            cluster.nodes().iter().for_each(Node::kill);
            cluster.nodes().iter().try_for_each(Node::start).unwrap();
        };
        let mount_point = tempfile::tempdir().unwrap();
        bucket.set_away(true);
        if is_given_up {
            cluster.nodes().iter().for_each(Node::kill);
            bucket.mount(mount_point.path());
        }
        restart();
        await_wait_for_archive(&cluster).await;
        if is_given_up {
            let path = cluster.config_path();
            let mut config: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            config.as_object_mut().unwrap().remove("archive");
            fs::write(path, config.to_string()).unwrap();
            restart();
        } else {
            bucket.set_away(false);
        }
        cluster.wait_ready().await.unwrap();
        assert_eq!(rows_sent(&mut device, cluster.node(0), &postgres).await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_archive_does_not_hold_up_nodes_that_postgres_vouches_for() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(1).await;
    let mut device = Device::new(&cluster);
    let before = rows_sent(&mut device, cluster.node(0), &postgres).await;
    cluster.nodes().iter().for_each(Node::kill);
    fs::write(bucket.objects("log").pop().unwrap().0, "").unwrap();
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    cluster.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, cluster.node(0), &postgres).await, before);
}

/// As when one machine has all three, and is resumed from a snapshot. The slot is where it should be, and replays nothing.
#[tokio::test(flavor = "multi_thread")]
async fn no_bucket_is_kept_if_postgres_has_lost_the_same_commits_without_a_trace() {
    let bucket = Bucket::folder();
    let (cluster, mut postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    bucket.set_away(true);
    node.pause().unwrap();
    let disk = tempfile::tempdir().unwrap();
    copy(&node.data_dir(), disk.path());
    node.resume().unwrap();
    let mut snapshot = postgres.snapshot().unwrap();
    postgres.sql("UPDATE jobs SET title = 'lost' WHERE id = 2").unwrap();
    device.sync(node, &postgres).await;
    await_marker(&cluster).await;

    restore(node, &disk).await;
    snapshot.take_address_of(postgres).unwrap();
    hide_restart(&snapshot);
    bucket.set_away(false);
    start_again(node).await;
    device.sync(node, &snapshot).await;
    assert_no_fault(&device);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_bucket_is_kept_if_the_lost_log_had_ops_that_are_in_no_commit() {
    let (bucket, postgres) = (Bucket::folder(), postgres());
    postgres
        .sql("DROP PUBLICATION powersync; CREATE PUBLICATION powersync FOR TABLE jobs, members, notices")
        .unwrap();
    let cluster = bucket.builder(&postgres, 1).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    await_archive(&cluster).await;
    bucket.set_away(true);
    let write_unseen = |title: &str| {
        let publish = "ALTER PUBLICATION powersync SET (publish = 'insert, delete, truncate";
        let write = format!("UPDATE jobs SET title = '{title}' WHERE id = 2");
        postgres.sql(&format!("{publish}'); {write}; {publish}, update')")).unwrap();
    };
    write_unseen("for a moment");
    device.sync(node, &postgres).await;
    await_marker(&cluster).await;

    node.wipe().unwrap();
    write_unseen("confidential 2");
    bucket.set_away(false);
    start_again(node).await;
    device.sync(node, &postgres).await;
    assert_has(&node.log(), "restored from the archive");
    assert_no_fault(&device);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_archive_holds_wal_only_up_to_its_bound() {
    let (bucket, postgres) = (Bucket::folder(), postgres());
    let builder = bucket.builder(&postgres, 1).configure(|config| config["archive"]["max_wal_mb"] = 4.into());
    let cluster = builder.start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    await_archive(&cluster).await;
    bucket.set_away(true);
    postgres.sql("UPDATE jobs SET title = 'not archived' WHERE id = 2").unwrap();
    let written = postgres.sql("SELECT pg_current_wal_lsn()").unwrap();
    let is_acknowledged = || {
        postgres.sql(&format!("SELECT confirmed_flush_lsn >= '{written}' FROM pg_replication_slots")).unwrap()
            == "t"
    };
    device.sync(node, &postgres).await;
    await_problem(node, "s behind").await;
    assert!(!is_acknowledged());
    assert_has(&refused(node, &["erase"]).await, "link: NOT erased");

    postgres
        .sql("INSERT INTO jobs SELECT n, 'south', md5(n::text) FROM generate_series(401, 50000) n")
        .unwrap();
    wait_for("the slot to move", async || is_acknowledged().then_some(())).await.unwrap();
    bucket.set_away(false);
    await_archive(&cluster).await;
    bucket.assert_sound(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_archive_is_refused_and_left_alone() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let before = rows_sent(&mut device, node, &postgres).await;
    await_marker(&cluster).await;
    await_archive(&cluster).await;
    node.wipe().unwrap();
    let (chunks, segments) = (bucket.objects("data"), bucket.objects("log"));
    for (path, bytes) in chunks.iter().chain(&segments) {
        let mut flipped = bytes.clone();
        flipped[bytes.len() / 2] ^= 1;
        for damaged in [&flipped, &bytes[..bytes.len() - 1]] {
            fs::write(path, damaged).unwrap();
            assert_has(&failure(bucket.verify(&cluster)), &path.file_name().unwrap().to_string_lossy());
        }
        fs::write(path, bytes).unwrap();
    }

    fs::remove_file(&chunks[0].0).unwrap();
    node.start().unwrap();
    await_problem(node, "it is damaged").await;
    assert!(
        !node.is_ready().await && bucket.objects("log") == segments && bucket.objects("data") == chunks[1..]
    );
    fs::write(&chunks[0].0, &chunks[0].1).unwrap();
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, node, &postgres).await, before);
}

async fn share_a_prefix(bucket: Bucket) {
    let (first, _postgres) = bucket.start(1).await;
    let other = postgres();
    let second = bucket.builder(&other, 1).start().await.unwrap();
    await_problem(second.node(0), "it is that of another cluster").await;
    assert_has(&refused(second.node(0), &["archive", "reset", "--yes"]).await, "still writing");
    let source = || String::from_utf8(bucket.verify(&first).stdout).unwrap();
    assert!(source().contains("can be restored") && !source().contains(&other.address().to_string()));

    first.node(0).pause().unwrap();
    second.node(0).admin(&["archive", "reset", "--yes"]).await.unwrap();
    first.node(0).resume().unwrap();
    await_problem(first.node(0), "it is that of another cluster").await;
    assert_has(&source(), &other.address().to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_cluster_on_the_prefix_is_refused_until_it_resets_it() {
    share_a_prefix(Bucket::folder()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MinIO"]
async fn a_second_cluster_on_the_prefix_is_refused_until_it_resets_it_on_s3() {
    share_a_prefix(Bucket::s3().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn staging_on_a_clone_writes_nothing_even_while_production_is_down() {
    let bucket = Bucket::folder();
    let (production, mut postgres) = bucket.start(1).await;
    production.node(0).stop().await.unwrap();
    let mut clone = postgres.snapshot().unwrap();
    clone.restart().unwrap();
    let contents = || [bucket.objects("data"), bucket.objects("log")];
    let before = contents();
    let staging = bucket.builder(&clone, 1).start().await.unwrap();
    await_problem(staging.node(0), "may be a copy").await;
    assert_has(&refused(staging.node(0), &["erase"]).await, "link: NOT erased");
    assert!(contents() == before);

    start_again(production.node(0)).await;
    await_archive(&production).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_leaves_no_object_from_before_it() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(3).await;
    let node = cluster.node(2);
    node.admin(&["archive", "reset", "--yes"]).await.unwrap();
    let (chunks, segments) = (bucket.objects("data"), bucket.objects("log"));
    // What a leader leaves if it is killed in the middle of a write.
    let cut = [&chunks[0], &segments[0]].map(|(path, bytes)| (format!("{}#7", path.display()), bytes));
    cut.iter().try_for_each(|(path, bytes)| fs::write(path, bytes)).unwrap();
    postgres.sql("DELETE FROM jobs WHERE id > 2").unwrap();
    assert_has(&node.admin(&["erase"]).await.unwrap(), "link: erased\n");
    assert!(cut.iter().all(|(path, _)| !fs::exists(path).unwrap()), "an unfinished write is left");

    let leader = cluster.leader().await.unwrap().data_dir();
    let files =
        ["store/current", "index"].into_iter().flat_map(|part| fs::read_dir(leader.join(part)).unwrap());
    let files: Vec<_> = files.filter_map(|file| fs::read(file.unwrap().path()).ok()).collect();
    let (kept, gone): (Vec<_>, Vec<_>) = chunks.iter().chain(&segments).partition(|(path, _)| path.exists());
    assert!(gone.len() > segments.len());
    for (path, bytes) in kept {
        let without_hash = bytes[..bytes.len() - 8].to_vec();
        assert!(files.contains(&without_hash), "{} is not among the erased node's files", path.display());
    }
    bucket.assert_sound(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_node_with_no_peer_repairs_itself() {
    let bucket = Bucket::folder();
    let (cluster, postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let before = rows_sent(&mut device, node, &postgres).await;
    await_archive(&cluster).await;
    node.stop().await.unwrap();
    fs::write(node.data_dir().join("store/current/root"), "damaged").unwrap();
    start_again(node).await;
    assert_eq!(rows_sent(&mut device, node, &postgres).await, before);
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MinIO"]
async fn no_voter_asks_for_an_operator_while_another_restores_on_s3() {
    let bucket = Bucket::s3().await;
    let (Bucket::S3(s3), (cluster, _postgres)) = (&bucket, bucket.start(3).await) else { unreachable!() };
    cluster.nodes().iter().for_each(Node::kill);
    cluster.nodes().iter().try_for_each(Node::wipe).unwrap();
    s3.link.distance(std::time::Duration::from_millis(700));
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    cluster.wait_ready().await.unwrap();
    assert!(cluster.nodes().iter().all(|it| !it.log().contains("waiting for an operator")));
}

/// With 30 MB of rows that are not Ada's, which are fetched on demand.
async fn start_large(bucket: &Bucket, voters: usize) -> (Cluster, Postgres) {
    let postgres = postgres();
    let title = "(SELECT string_agg(md5(n || '/' || k), '') FROM generate_series(1, 16) k)";
    postgres
        .sql(&format!(
            "INSERT INTO jobs SELECT n, 'crew ' || n % 999, {title} FROM generate_series(401, 100000) n"
        ))
        .unwrap();
    let builder =
        bucket.builder(&postgres, voters).configure(|it| it["archive"]["on_demand_from_mb"] = 1.into());
    let cluster = builder.start().await.unwrap();
    cluster.node(0).admin(&["archive", "reset", "--yes"]).await.unwrap();
    (cluster, postgres)
}

async fn is_filling(node: &Node) -> bool {
    node.metric("bucketsync_fill_remaining_bytes").await.unwrap() > 0.0
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MinIO"]
async fn voters_serve_and_commit_before_a_large_image_has_arrived_even_after_a_crash_on_s3() {
    let bucket = Bucket::s3().await;
    let (Bucket::S3(s3), (cluster, postgres)) = (&bucket, start_large(&bucket, 3).await) else {
        unreachable!()
    };
    let mut device = Device::new(&cluster);
    let before = rows_sent(&mut device, cluster.node(0), &postgres).await;
    for round in 1..=2 {
        await_archive(&cluster).await;
        cluster.nodes().iter().for_each(Node::kill);
        if round == 1 {
            cluster.nodes().iter().try_for_each(Node::wipe).unwrap();
        }
        s3.link.throttle(Some(100_000));
        cluster.nodes().iter().try_for_each(Node::start).unwrap();
        cluster.wait_ready().await.unwrap();
        postgres.sql("UPDATE jobs SET title = md5(title) WHERE id = 2").unwrap();
        let leader = cluster.leader().await.unwrap();
        assert_eq!(rows_sent(&mut device, leader, &postgres).await, before + round);
        assert!(is_filling(leader).await);
    }
    s3.link.throttle(None);
    for node in cluster.nodes() {
        wait_for("the image to arrive", async || (!is_filling(node).await).then_some(())).await.unwrap();
    }
    cluster.node(0).admin(&["erase"]).await.unwrap();
    cluster.nodes().iter().try_for_each(Node::restart).unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.node(0).admin(&["verify"]).await.unwrap();
    assert_no_fault(&device);
    bucket.assert_sound(&cluster);
}

#[test]
fn validate_checks_each_providers_variables_with_no_connection() {
    let (dir, port) = (tempfile::tempdir().unwrap(), bucketsync_testkit::Port::reserve().unwrap());
    let (file, endpoint) = (dir.path().join("service.yaml"), format!("http://{}", port.address()));
    let validate = |url: &str, variables: &[(&str, &str)]| {
        let source = json!({ "connections": [{ "uri": format!("postgres://app@{}/main", port.address()) }] });
        fs::write(&file, json!({ "replication": source, "archive": { "url": url } }).to_string()).unwrap();
        let mut command = Command::new(BINARY);
        command.env_clear().envs(variables.iter().copied());
        command.args(["validate", "--offline", "--config"]).arg(&file).output().unwrap()
    };
    let key = json!({ "gcs_base_url": endpoint, "disable_oauth": true, "client_email": "", "private_key": "", "private_key_id": "" });
    let azure = [
        ("AZURE_STORAGE_ENDPOINT", &*endpoint),
        ("AZURE_STORAGE_ACCOUNT_KEY", "a2V5"),
        ("AZURE_STORAGE_ACCOUNT_NAME", "tester"),
    ];
    assert!(validate("az://sync/a", &azure).status.success());
    assert_has(&failure(validate("az://sync/a", &azure[..2])), "error: archive");
    assert!(validate("gs://sync/a", &[("GOOGLE_SERVICE_ACCOUNT_KEY", &key.to_string())]).status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_base_backup_beside_a_sound_archive_gets_its_deploy_back_and_waits_to_have_that_confirmed() {
    for is_archive_late in [false, true] {
        let (bucket, mount_point) = (Bucket::folder(), tempfile::tempdir().unwrap());
        let (cluster, lost) = bucket.start(1).await;
        let (node, mut device) = (cluster.node(0), Device::new(&cluster));
        let (mut restored, disk) = (lost.base_backup().unwrap(), back_up(node).await);
        start_again(node).await;
        node.deploy(RULES).await.unwrap();
        device.sync(node, &lost).await;
        await_archive(&cluster).await;

        restore(node, &disk).await;
        restored.take_address_of(lost).unwrap();
        if is_archive_late {
            bucket.mount(mount_point.path());
        }
        node.start().unwrap();
        if is_archive_late {
            await_refusal(node, "Check its URL and its mount").await;
            bucket.set_away(false);
        }
        await_refusal(node, "what came after sync config 2 is lost").await;
        assert_eq!(node.admin(&["config", "2"]).await.unwrap().trim(), RULES.trim());
        node.deploy(RULES).await.unwrap();
        node.wait_ready().await.unwrap();
        device.sync(node, &restored).await;
        assert!(device.titles("notices").is_empty(), "the earlier config is served again");
        assert_no_fault(&device);
    }
}
