//! `release-0.4.1-nulls` is a data directory of that release, with its record in Postgres. Its sync config gives out a row
//! because `NOT` takes NULL for false.

use std::path::Path;

use bucketsync_testkit::{Cluster, Postgres, Scratch, wait_for};

use crate::support::*;
use crate::upgrade::{copy, plant_record, save_record};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.4.1-nulls");

const UNNAMED: &str = "config:
  edition: 3
streams:
  work:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
  docs:
    auto_subscribe: true
    query: SELECT id, title FROM docs WHERE NOT private
";

fn named(meaning: &str) -> String {
    UNNAMED.replace("edition: 3", &format!("edition: 3\n  nulls: {meaning}"))
}

fn source() -> Postgres {
    let postgres = postgres();
    let docs = "CREATE TABLE docs (id int PRIMARY KEY, title text, private bool);
        INSERT INTO docs VALUES (1, 'open', false), (2, 'unknown', NULL), (3, 'private', true)";
    postgres.sql(docs).unwrap();
    postgres
}

struct Site {
    cluster: Cluster,
    postgres: Postgres,
}

impl Site {
    /// Starts a node from this file, beside the Postgres that the release left.
    fn start(file: &str, has_its_disk: bool) -> Self {
        let postgres = source();
        plant_record(FIXTURE, &postgres, 0);
        let cluster = Cluster::builder(BINARY, &postgres, file).voters(1).build().unwrap();
        if has_its_disk {
            copy(&Path::new(FIXTURE).join("data"), &cluster.node(0).data_dir());
        }
        cluster.node(0).start().unwrap();
        Self { cluster, postgres }
    }

    /// The titles of the documents that a new tablet gets, and the names of its buckets.
    async fn served(&self) -> (Vec<String>, Vec<String>) {
        let (node, mut device) = (self.cluster.node(0), Device::new(&self.cluster));
        node.wait_ready().await.unwrap();
        // So that the tablet's checkpoint is later than all that came before.
        self.postgres.sql("UPDATE jobs SET title = md5(title) WHERE id = 2").unwrap();
        device.sync(node, &self.postgres).await;
        let mut buckets = Vec::from_iter(device.tablet.buckets().map(|(name, _)| name.to_string()));
        buckets.retain(|name| name.starts_with("work") || name.starts_with("docs"));
        buckets.sort();
        (device.titles("docs").into_values().collect(), buckets)
    }

    async fn await_status(&self, words: &str, is_wanted: bool) {
        let look = async || {
            let status = self.cluster.node(0).admin_output(&["status", "--json"]).await.ok()?;
            (String::from_utf8_lossy(&status.stdout).contains(words) == is_wanted).then_some(())
        };
        wait_for(words, look).await.unwrap();
    }
}

const LISTED: &str = "`SELECT id, title FROM docs WHERE NOT private` still takes NULL for false";

#[tokio::test(flavor = "multi_thread")]
async fn a_config_in_service_keeps_its_rows_until_a_deploy_names_a_meaning() {
    let site = Site::start(UNNAMED, true);
    let (node, (titles, buckets)) = (site.cluster.node(0), site.served().await);
    assert_eq!(titles, ["open", "unknown"]);
    assert_eq!(buckets.join("\n"), std::fs::read_to_string(Path::new(FIXTURE).join("buckets.txt")).unwrap());
    site.await_status(LISTED, true).await;
    for unnamed in [UNNAMED.into(), format!("{UNNAMED}  more: {{query: SELECT * FROM notices}}\n")] {
        assert_has(&format!("{:#}", node.deploy(&unnamed).await.unwrap_err()), "`nulls: source`");
    }

    node.deploy(&named("source")).await.unwrap();
    let (titles, kept) = site.served().await;
    assert_eq!((titles, &kept[1]), (vec!["open".into()], &buckets[1]));
    site.await_status(LISTED, false).await;
    node.admin(&["rollback"]).await.unwrap();
    assert_eq!(site.served().await, (vec!["open".into(), "unknown".into()], buckets));
    site.await_status(LISTED, true).await;

    // The bare text is what an earlier release's `rollback` sends.
    node.deploy(&named("source")).await.unwrap();
    assert_has(&format!("{:#}", node.deploy(UNNAMED).await.unwrap_err()), "when it was in service");
    let edited = format!("# Edited.\n{UNNAMED}");
    node.deploy(&edited).await.unwrap();
    assert_eq!(site.served().await.0, ["open"]);
    std::fs::write(site.cluster.sync_config_path(), edited).unwrap();

    // The record now says that this text has the source's meaning.
    node.kill();
    node.wipe().unwrap();
    node.start().unwrap();
    assert_eq!(site.served().await.0, ["open"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_disks_keep_the_meaning_of_a_config_of_release_0_4_that_they_have_lost() {
    let site = Site::start(UNNAMED, true);
    let (node, backup) = (site.cluster.node(0), Scratch::new("backup").unwrap());
    site.served().await;
    node.deploy(&UNNAMED.replace("NOT private", "private = false")).await.unwrap();
    node.stop().await.unwrap();
    copy(&node.data_dir(), backup.path());
    node.start().unwrap();
    site.served().await;
    node.admin(&["rollback"]).await.unwrap();

    node.kill();
    node.wipe().unwrap();
    copy(backup.path(), &node.data_dir());
    std::fs::write(site.cluster.sync_config_path(), named("source")).unwrap();
    node.start().unwrap();
    site.await_status("these nodes have lost it", true).await;
    let edited = node.deploy(&format!("# Edited.\n{UNNAMED}")).await;
    assert_has(&format!("{:#}", edited.unwrap_err()), "`nulls: source`");
    node.deploy(UNNAMED).await.unwrap();
    assert_eq!(site.served().await.0, ["open", "unknown"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disks_give_a_config_of_release_0_4_the_meaning_that_it_had() {
    let site = Site::start(UNNAMED, false);
    for _ in 0..2 {
        assert_eq!(site.served().await.0, ["open", "unknown"]);
        site.await_status(LISTED, true).await;
        let node = site.cluster.node(0);
        node.kill();
        node.wipe().unwrap();
        node.start().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_file_on_empty_disks_must_name_a_meaning_too() {
    let site = Site::start(&format!("# Edited.\n{UNNAMED}"), false);
    site.await_status("does not say what NULL means", true).await;
    site.cluster.node(0).deploy(&named("powersync")).await.unwrap();
    assert_eq!(site.served().await.0, ["open", "unknown"]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the fixture, with the program that RELEASE names"]
async fn write_the_fixture() {
    let (postgres, release, folder) = (source(), std::env::var("RELEASE").unwrap(), Path::new(FIXTURE));
    std::fs::create_dir(folder).unwrap();
    let cluster = Cluster::builder(release, &postgres, UNNAMED).voters(1).start().await.unwrap();
    let site = Site { cluster, postgres };
    std::fs::write(folder.join("buckets.txt"), site.served().await.1.join("\n")).unwrap();
    assert!(site.cluster.node(0).stop().await.unwrap().success());
    copy(&site.cluster.node(0).data_dir(), &folder.join("data"));
    save_record(folder, &site.postgres);
}
