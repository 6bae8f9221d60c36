//! What each release since 0.3 has stored, which every later one must open whole.
//!
//! A folder `release-VERSION` has the data directory of a node that was killed, its record in Postgres, its last checkpoint,
//! and the checksums of the buckets that it served. Since 0.4 it also has the archive.
//! A release adds its folder, and never writes another's again.

use std::fs;
use std::path::{Path, PathBuf};

use bucketsync_client::{Mode, Tablet};
use bucketsync_testkit::{Cluster, Postgres, await_archive, wait_for};
use serde_json::json;
use tempfile::TempDir;

use crate::support::*;
use crate::upgrade::{copy, plant_record, save_record};

const TABLES: &str = "
    CREATE TABLE photos (id int PRIMARY KEY, job_id int, title text);
    INSERT INTO photos SELECT n, n, 'photo ' || n FROM generate_series(1, 40) n;
    CREATE TABLE people (id int PRIMARY KEY, title text, ssn text);
    INSERT INTO people VALUES (1, 'engineer', 'secret');
    CREATE TABLE offers (id int PRIMARY KEY, title text, begins timestamptz, ends timestamptz);
    INSERT INTO offers VALUES (1, 'over', '2000-01-01', '2001-01-01'), (2, 'open', '2000-01-01', '2900-01-01'),
        (3, 'to come', '2800-01-01', '2900-01-01')";

/// The first is in the store and the row index, and the second only in the log.
const CHANGES: [&str; 2] = [
    "UPDATE jobs SET title = repeat(md5(title), 100) WHERE id = 100; DELETE FROM jobs WHERE id % 30 = 2",
    "UPDATE jobs SET crew = 'north' WHERE id < 10; DELETE FROM photos WHERE id = 12",
];

const STREAMS: &str = "
config: {edition: 3}
with:
  my_crews: SELECT crew FROM members WHERE user_id = auth.user_id()
streams:
  work:
    auto_subscribe: true
    queries:
      - SELECT * FROM jobs WHERE crew IN my_crews
      - SELECT * FROM photos WHERE job_id IN (SELECT id FROM jobs WHERE crew IN my_crews AND id < 30)
      - SELECT *, '***' AS ssn FROM people
";
const SINCE_0_4: &str = "      - SELECT * FROM offers WHERE now() BETWEEN begins AND ends\n";

const SINCE_THE_ARCHIVE: [&str; 3] = ["0.4", "0.4.1", "0.5"];

fn fixture(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/release-{version}"))
}

/// One node, which has yet to start.
struct Site {
    cluster: Cluster,
    postgres: Postgres,
    archive: Option<TempDir>,
}

impl Site {
    fn new(binary: &str, version: &str) -> Self {
        let postgres = postgres();
        postgres.sql(TABLES).unwrap();
        let archive = (version != "0.3").then(|| tempfile::tempdir().unwrap());
        let builder = match &archive {
            Some(folder) => {
                Cluster::builder(binary, &postgres, &[STREAMS, SINCE_0_4].concat()).configure(|it| {
                    it["archive"] = json!({"url": format!("file://{}", folder.path().display())})
                })
            }
            None => Cluster::builder(binary, &postgres, STREAMS),
        };
        Self { cluster: builder.voters(1).build().unwrap(), postgres, archive }
    }

    /// Its Postgres is as the release left it.
    fn left_by(version: &str) -> Self {
        let site = Self::new(BINARY, version);
        site.postgres.sql(&CHANGES.join(";")).unwrap();
        plant_record(fixture(version).to_str().unwrap(), &site.postgres, 0);
        site
    }

    async fn start(&self) {
        self.cluster.node(0).start().unwrap();
        self.cluster.node(0).wait_ready().await.unwrap();
    }

    /// Syncs the device, and runs `checksum` with these options on its buckets. Any further op would change the result.
    async fn checksums(&self, device: &mut Device, options: &[&str]) -> String {
        let (node, mut lines) = (self.cluster.node(0), Vec::new());
        device.sync(node, &self.postgres).await;
        for (bucket, _) in device.tablet.buckets().filter(|(name, _)| name.starts_with("work")) {
            let checksum = node.admin(&[&["checksum", bucket], options].concat()).await.unwrap();
            lines.push(format!("{bucket} {checksum}"));
        }
        lines.sort();
        lines.concat()
    }

    /// The buckets have the names and the ops that they had, and later changes cost a tablet one op for each row.
    async fn assert_goes_on_from(&self, version: &str) {
        let (node, mut device) = (self.cluster.node(0), Device::new(&self.cluster));
        // This Postgres is new to the node, which compares every row with its index. One that it misread would cost an op.
        node.admin(&["verify"]).await.unwrap();
        let read = |name| fs::read_to_string(fixture(version).join(name)).unwrap();
        assert_eq!(self.checksums(&mut device, &[]).await, read("checksums.txt"));
        // Postgres would mend ops that the node had lost, but with later ids.
        assert_eq!(
            self.checksums(&mut device, &["--at", &read("checkpoint.txt")]).await,
            read("checksums.txt")
        );

        device.tablet.take_counters();
        self.postgres
            .sql("UPDATE jobs SET crew = 'north' WHERE id = 11; DELETE FROM jobs WHERE id = 8")
            .unwrap();
        device.sync(node, &self.postgres).await;
        let (counters, photos) = (device.tablet.counters(), device.titles("photos"));
        assert_eq!((counters.puts, counters.restarts, counters.mismatches), (2, 0, 0));
        assert!(photos.contains_key("11") && !photos.contains_key("8"), "{photos:?}");
        assert!(device.tablet.rows().all(|(_, data)| !data.contains("secret")));

        if self.archive.is_some() {
            assert_eq!(Vec::from_iter(device.titles("offers").into_values()), ["open"]);
            device.tablet = Tablet::new("stolen", Mode::Full);
            let mut connection = device.connect(&node.url()).await.unwrap();
            device.complete(&mut connection).await.unwrap();
            assert_eq!(device.tablet.rows().count(), 0);
        }
    }

    async fn await_listed_device(&self) {
        let list = async || self.cluster.node(0).admin(&["devices", "list"]).await.ok();
        wait_for("the device", async || list().await.filter(|it| it.contains("tablet-1"))).await.unwrap();
    }
}

async fn open_data(version: &str) -> Site {
    let site = Site::left_by(version);
    copy(&fixture(version).join("data"), &site.cluster.node(0).data_dir());
    site.start().await;
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn the_data_of_release_0_3_opens_whole() {
    open_data("0.3").await.assert_goes_on_from("0.3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_data_of_each_release_since_0_4_opens_whole() {
    for version in SINCE_THE_ARCHIVE {
        let site = open_data(version).await;
        site.await_listed_device().await;
        site.assert_goes_on_from(version).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_data_of_release_0_4_1_keeps_every_op_when_it_gains_a_source() {
    let (site, billing) = (Site::left_by("0.4.1"), postgres());
    let mut config: serde_json::Value =
        serde_json::from_slice(&fs::read(site.cluster.config_path()).unwrap()).unwrap();
    let mut added = bucketsync_testkit::Source::connection(&billing);
    (added["id"], added["tag"]) = ("billing".into(), "billing".into());
    config["replication"]["connections"].as_array_mut().unwrap().push(added);
    fs::write(site.cluster.config_path(), config.to_string()).unwrap();
    copy(&fixture("0.4.1").join("data"), &site.cluster.node(0).data_dir());
    site.start().await;
    site.assert_goes_on_from("0.4.1").await;
    assert_eq!(site.cluster.node(0).status().await.unwrap()["source"]["sources"][1]["phase"], "streaming");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_of_each_release_restores_an_empty_node() {
    for version in SINCE_THE_ARCHIVE {
        let site = Site::left_by(version);
        site.archive.iter().for_each(|folder| copy(&fixture(version).join("archive"), folder.path()));
        site.start().await;
        site.assert_goes_on_from(version).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the folder of this release, or of the program that RELEASE names, and fails where there is one"]
async fn write_the_folder_of_a_release() {
    let binary = std::env::var("RELEASE").unwrap_or(BINARY.into());
    let version = std::process::Command::new(&binary).arg("--version").output().unwrap().stdout;
    let version = str::from_utf8(&version).unwrap().split(' ').nth(1).unwrap().trim_end_matches(".0");
    let (folder, site) = (fixture(version), Site::new(&binary, version));
    fs::create_dir(&folder).unwrap();
    let (node, mut device) = (site.cluster.node(0), Device::new(&site.cluster));
    site.start().await;
    site.postgres.sql(CHANGES[0]).unwrap();
    device.sync(node, &site.postgres).await;
    node.admin(&["compact"]).await.unwrap();
    if site.archive.is_some() {
        site.await_listed_device().await;
        node.admin(&["devices", "revoke", "--user", "ada", "--client", "stolen", "--keep-tokens"])
            .await
            .unwrap();
        // So that its image has rows.
        node.admin(&["archive", "reset", "--yes"]).await.unwrap();
    }
    assert!(node.stop().await.unwrap().success());
    site.start().await;
    site.postgres.sql(CHANGES[1]).unwrap();
    fs::write(folder.join("checksums.txt"), site.checksums(&mut device, &[]).await).unwrap();
    let checkpoint = bucketsync_model::OpId(node.status().await.unwrap()["checkpoint"].as_u64().unwrap());
    fs::write(folder.join("checkpoint.txt"), checkpoint.to_string()).unwrap();
    if site.archive.is_some() {
        await_archive(&site.cluster).await;
    }
    node.kill();
    copy(&node.data_dir(), &folder.join("data"));
    site.archive.iter().for_each(|archive| copy(archive.path(), &folder.join("archive")));
    save_record(&folder, &site.postgres);
}
