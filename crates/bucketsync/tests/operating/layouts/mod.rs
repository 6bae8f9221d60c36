//! Sources come and go, between deploys, rollbacks and restores. After each step a tablet has just the sources' rows, and no secret.

mod model;
mod site;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::model::{Config, DEFAULT, DIRECTORY};
use self::site::Site;
use crate::sharding::{await_report, restart_with};
use crate::support::{BINARY, json};

const STEPS: usize = 14;
const MAX_DATABASES: usize = 4;

fn draw_config(rng: &mut StdRng) -> Config {
    Config { is_edited: rng.random(), has_join: rng.random(), has_tag: rng.random(), layout: Vec::new() }
}

/// Returns what it did, unless the step that it drew was not possible.
async fn step(site: &mut Site, rng: &mut StdRng) -> Option<String> {
    let (all, active) = (&site.databases, site.active.clone());
    let afresh = active.deployed_for(all);
    Some(match rng.random_range(0..12) {
        kind @ 0..3 => {
            let config = if kind == 0 { afresh } else { draw_config(rng).deployed_for(all) };
            config.fits(all).then_some(())?;
            site.deploy(&config).await;
            format!("deployed {config:?}")
        }
        3 | 4 if !site.history.is_empty() => {
            let nth = rng.random_range(0..site.history.len());
            site.roll_back(nth).await;
            format!("asked for a rollback to {:?}", site.history[nth])
        }
        5..8 if all.len() < MAX_DATABASES => {
            let tag =
                if rng.random() && all.iter().all(|it| it.tag == DEFAULT) { DIRECTORY } else { DEFAULT };
            site.add(tag).await;
            format!("added a source with the tag {tag}")
        }
        8 if all.len() > 1 => {
            let nth = rng.random_range(1..all.len());
            let database = site.databases.remove(nth);
            let is_spare = active.fits(&site.databases);
            site.databases.insert(nth, database);
            is_spare.then_some(())?;
            site.remove(nth).await;
            format!("removed source {nth}")
        }
        9 => {
            site.copy_secrets();
            site.back_up().await;
            "copied the secrets to a new column, and made a backup".into()
        }
        10 | 11 if afresh.fits(all) && (active.is_for_one() || active.layout == afresh.layout) => {
            let what = if site.backup.is_some() { "restored the disk" } else { "emptied the disk" };
            site.restore().await;
            what.into()
        }
        _ => return None,
    })
}

async fn run(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut site =
        Site::start([DEFAULT, DIRECTORY][usize::from(seed.is_multiple_of(3))], draw_config(&mut rng)).await;
    let mut done = 0;
    while done < STEPS {
        let Some(what) = step(&mut site, &mut rng).await else { continue };
        println!("seed {seed}: {what}");
        site.check().await;
        site.verify().await.unwrap();
        done += 1;
    }
}

/// `LAYOUT_SEEDS=100..120` runs others.
#[tokio::test(flavor = "multi_thread")]
async fn drawn_changes_of_sources_and_configs_leave_the_sources_rows() {
    let seeds = std::env::var("LAYOUT_SEEDS").unwrap_or("0..4".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let runs = Vec::from_iter((from.parse().unwrap()..to.parse().unwrap()).map(|seed| {
        let runtime = tokio::runtime::Handle::current();
        (seed, tokio::task::spawn_blocking(move || runtime.block_on(run(seed))))
    }));
    let mut failed = Vec::new();
    for (seed, run) in runs {
        failed.extend(run.await.err().map(|_| seed));
    }
    assert!(failed.is_empty(), "seeds {failed:?}");
}

fn joined() -> Config {
    Config { has_join: true, ..Config::default() }
}

fn tagged() -> Config {
    Config { has_tag: true, ..Config::default() }
}

fn buckets_of_own(site: &Site) -> Vec<String> {
    site.ann.tablet.buckets().map(|it| it.0.to_owned()).filter(|it| it.starts_with("own")).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_waited_for_a_deploy_joins_the_buckets_of_unedited_queries_behind_their_masks() {
    let mut site = Site::start(DEFAULT, joined()).await;
    let buckets = buckets_of_own(&site);
    site.copy_secrets();
    site.add(DEFAULT).await;
    site.check().await;
    site.deploy(&joined()).await;
    site.check().await;
    assert_eq!(buckets_of_own(&site), buckets);

    site.remove(1).await;
    site.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_database_becomes_a_directory_with_shards_and_a_rollback_goes_back_to_it() {
    let mut site = Site::start(DIRECTORY, tagged()).await;
    site.add(DEFAULT).await;
    site.add(DEFAULT).await;
    site.check().await;
    await_report(site.node(), "source `d3`: its rows are not synced").await;
    let file = site.cluster.sync_config_path();
    let preview = json(site.node(), &["deploy", "--dry-run", file.to_str().unwrap()]).await;
    let own = preview["definitions"].as_array().unwrap().iter().find(|it| it["name"] == "own").unwrap();
    assert_eq!((&own["rows_removed"], &own["rows_added"]), (&16.into(), &32.into()));
    site.deploy(&tagged()).await;
    site.check().await;

    site.node().admin(&["rollback"]).await.unwrap();
    site.active = tagged();
    site.check().await;
}

/// One stream has the directory's memos, and notes that have gone from there to a shard.
async fn with_notes_moved(binary: &str) -> Site {
    let mut site = Site::start_release(binary, DIRECTORY, Config::default()).await;
    let mixed = site.active.text().replace("FROM memos", r#"FROM "directory.public".memos"#);
    site.node().deploy(&mixed).await.unwrap();
    site.add(DEFAULT).await;
    site.node().deploy(&mixed).await.unwrap();
    // The model knows only of memos in shards.
    site.databases.iter().for_each(|it| _ = it.postgres.sql("DELETE FROM memos").unwrap());
    site.active = site.active.deployed_for(&site.databases);
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn buckets_that_are_kept_lose_the_rows_of_a_table_that_has_gone_to_a_shard() {
    let mut site = with_notes_moved(BINARY).await;
    let buckets = buckets_of_own(&site);
    site.check().await;
    assert_eq!(buckets_of_own(&site), buckets);
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_empty_nor_restored_disks_change_which_database_grants_rows() {
    let mut site = Site::start(DEFAULT, tagged()).await;
    site.add(DIRECTORY).await;
    site.restore().await;
    site.check().await;
    site.back_up().await;
    site.deploy(&tagged()).await;
    site.check().await;
    site.restore().await;
    site.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn undoing_a_refused_deploy_leaves_a_new_directory_unread() {
    let mut site = Site::start(DEFAULT, tagged()).await;
    site.add(DIRECTORY).await;
    site.databases[1].postgres.stop().unwrap();
    await_report(site.node(), "source `d2` is not being read").await;
    let file = site.cluster.sync_config_path().with_extension("bad");
    std::fs::write(&file, tagged().text().replace("memos WHERE owner", "memos WHERE misspelt")).unwrap();
    site.node().admin(&["deploy", "--no-wait", file.to_str().unwrap()]).await.unwrap();
    site.databases[1].postgres.restart().unwrap();
    let is_undone = async || {
        let history = json(site.node(), &["config", "--history"]).await;
        (history["active"].as_u64() > Some(1) && history["pending"].is_null()).then_some(())
    };
    bucketsync_testkit::wait_for("the deploy to be undone", is_undone).await.unwrap();
    site.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_source_that_is_listed_first_is_not_taken_for_the_old_one() {
    let mut site = Site::start(DEFAULT, tagged()).await;
    let directory = model::Database::new(2, DIRECTORY);
    restart_with(&site.cluster, |all| all.insert(0, site::connection(&directory))).await;
    await_report(site.node(), "source `d1` must be the first connection").await;
    site.node().admin(&["adopt", "--yes"]).await.unwrap_err();
    restart_with(&site.cluster, |all| all.reverse()).await;
    site.databases.push(directory);
    site.await_sources().await;
    site.check().await;
    site.deploy(&tagged()).await;
    site.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_config_that_is_being_replaced_sends_no_column_that_its_successor_hides() {
    let mut site = Site::start(DEFAULT, Config::default()).await;
    let file = site.cluster.sync_config_path().with_extension("next");
    let next = site.active.text().replace("SELECT * FROM memos", "SELECT id, title, phone FROM memos");
    std::fs::write(&file, next).unwrap();
    site.node().admin(&["deploy", "--before-migration", file.to_str().unwrap()]).await.unwrap();
    let migration = "ALTER TABLE memos ADD pin text; UPDATE memos SET pin = 'SECRET'";
    site.databases[0].postgres.sql(migration).unwrap();
    site.check().await;

    // Once the deploy is called off, `*` gives every column again.
    site.databases[0].postgres.sql("UPDATE memos SET pin = 'harmless'").unwrap();
    site.check().await;
    site.node().admin(&["rollback"]).await.unwrap();
    site.verify().await.unwrap();
    site.check().await;
    assert_eq!(site.ann.tablet.rows().filter(|(_, data)| data.contains("harmless")).count(), 4);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn the_upgrade_repairs_what_release_0_5_0_left_wrong_after_a_change_of_sources() {
    let old = std::env::var("RELEASE_0_5_0").unwrap();
    let upgrade = async |mut site: Site| {
        site.write();
        site.node().stop().await.unwrap();
        site.node().set_binary(BINARY.into());
        site.node().start().unwrap();
        site.await_sources().await;
        site.check().await;
        site.verify().await.unwrap();
    };
    // A shard's rows were missing, and its copy of the secrets was sent.
    let mut site = Site::start_release(&old, DEFAULT, joined()).await;
    site.copy_secrets();
    site.check().await;
    site.add(DEFAULT).await;
    site.deploy(&joined()).await;
    upgrade(site).await;

    // Rows were filed under no shard.
    let mut site = Site::start_release(&old, DEFAULT, Config::default()).await;
    site.add(DEFAULT).await;
    site.deploy(&joined()).await;
    site.remove(1).await;
    site.write();
    site.verify().await.unwrap_err();
    upgrade(site).await;

    // The first database's notes stayed, though the shard's had replaced them.
    upgrade(with_notes_moved(&old).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_once_awaited_a_deploy_is_read_by_a_rollback_or_has_it_refused() {
    let mut site = Site::start(DEFAULT, Config::default()).await;
    site.deploy(&Config { is_edited: true, ..Config::default() }).await;
    site.deploy(&joined()).await;
    let [plain, unfit] = [2, 1].map(|back| site.history.len() - back);
    site.add(DEFAULT).await;
    site.deploy(&joined()).await;
    for nth in [unfit, plain] {
        site.roll_back(nth).await;
        site.check().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_starts_while_a_second_shard_awaits_a_deploy() {
    let mut site = Site::start(DIRECTORY, Config::default()).await;
    site.add(DEFAULT).await;
    let text = joined().text().replace("sources: {same_shard: true}\n", "");
    site.node().deploy(&text).await.unwrap();
    site.active = joined().deployed_for(&site.databases);
    site.add(DEFAULT).await;
    site.node().wipe().unwrap();
    std::fs::write(site.cluster.sync_config_path(), text).unwrap();
    site.node().start().unwrap();
    site.await_sources().await;
    await_report(site.node(), "source `d3`: its rows are not synced").await;
    site.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cluster_serves_no_config_that_would_suit_only_its_first_source() {
    let databases = [model::Database::new(1, DEFAULT), model::Database::new(2, DIRECTORY)];
    let text = tagged().text().replace("directory.", "directry.");
    let builder = bucketsync_testkit::Cluster::builder(BINARY, &databases[0].postgres, &text).voters(1);
    let connections = databases.iter().map(site::connection).collect();
    let cluster = builder.configure(|it| it["replication"]["connections"] = connections).build().unwrap();
    let node = cluster.node(0);
    node.start().unwrap();
    let is_stuck = async || {
        node.status().await.ok()?["source"]["deploy"].to_string().contains("`directry`").then_some(())
    };
    bucketsync_testkit::wait_for("the deploy's error", is_stuck).await.unwrap();
    assert!(!node.is_ready().await);
}
