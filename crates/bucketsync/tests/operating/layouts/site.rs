//! A node whose sources and configs change, and a tablet that stays with it.

use std::fs;
use std::time::Duration;

use bucketsync_client::{Event, Transport};
use bucketsync_testkit::{Cluster, Node, Scratch, Source, wait_for};
use serde_json::{Value, json};

use super::model::{Config, Database, Rows};
use crate::sharding::restart_with;
use crate::support::{BINARY, Device};
use crate::upgrade::copy;

pub struct Site {
    pub cluster: Cluster,
    pub databases: Vec<Database>,
    pub active: Config,
    /// The configs that the node can go back to, with their versions.
    pub history: Vec<(u64, Config)>,
    pub backup: Option<Scratch>,
    pub ann: Device,
    created: u32,
    /// The columns that `ssn` has been copied to.
    copies: u32,
    writes: u32,
}

pub fn connection(database: &Database) -> Value {
    let mut entry = database.postgres.connection();
    (entry["id"], entry["tag"]) = (json!(database.id), json!(database.tag));
    entry
}

fn copy_secrets(database: &Database, nth: u32) {
    database
        .postgres
        .sql(&format!("ALTER TABLE notes ADD c{nth} text; UPDATE notes SET c{nth} = ssn"))
        .unwrap();
}

impl Site {
    /// With one database, which has this tag.
    pub async fn start(tag: &'static str, config: Config) -> Self {
        Self::start_release(BINARY, tag, config).await
    }

    pub async fn start_release(binary: &str, tag: &'static str, active: Config) -> Self {
        let first = Database::new(1, tag);
        let builder = Cluster::builder(binary, &first.postgres, &active.text()).voters(1);
        let builder = builder.configure(|it| it["replication"]["connections"] = json!([connection(&first)]));
        let cluster = builder.start().await.unwrap();
        let (ann, history) = (Device::with_token(cluster.token("ann")), vec![(1, active.clone())]);
        let databases = vec![first];
        let mut site =
            Self { cluster, databases, active, history, backup: None, ann, created: 1, copies: 0, writes: 0 };
        site.check().await;
        site
    }

    pub fn node(&self) -> &Node {
        self.cluster.node(0)
    }

    /// Changes every row that is synced.
    pub fn write(&mut self) {
        self.writes += 1;
        let updates = ["notes", "memos", "tasks", "jobs"]
            .map(|it| format!("UPDATE {it} SET title = '{}'", self.writes));
        self.databases.iter().for_each(|it| _ = it.postgres.sql(&updates.join("; ")).unwrap());
    }

    /// Writes, and waits until Ann's tablet and a fresh one have just the sources' rows.
    pub async fn check(&mut self) {
        self.write();
        let (due, url) = (self.active.rows(&self.databases), self.node().url());
        for device in [&mut self.ann, &mut Device::with_token(self.cluster.token("ann"))] {
            _ = tokio::time::timeout(Duration::from_secs(90), read_until(device, &url, &due)).await;
            assert_eq!(rows_of(device), due, "under {:?}", self.active);
        }
    }

    pub async fn add(&mut self, tag: &'static str) {
        self.created += 1;
        let database = Database::new(self.created, tag);
        (0..self.copies).for_each(|nth| copy_secrets(&database, nth));
        restart_with(&self.cluster, |all| all.push(connection(&database))).await;
        self.databases.push(database);
        let is_unfit = !self.active.fits(&self.databases);
        (self.databases.last_mut().unwrap().awaits_deploy, self.backup) = (is_unfit, None);
        self.await_sources().await;
    }

    pub async fn remove(&mut self, nth: usize) {
        self.node().admin(&["sources", "remove", &self.databases[nth].id, "--yes"]).await.unwrap();
        restart_with(&self.cluster, |all| _ = all.remove(nth)).await;
        (_, self.backup) = (self.databases.remove(nth), None);
        self.await_sources().await;
    }

    /// A deploy is checked at once only while every source is being read.
    pub async fn await_sources(&self) {
        self.node().wait_ready().await.unwrap();
        let has_compared =
            async || self.verify().await.err().is_none_or(|it| it.contains("Compared")).then_some(());
        wait_for("every source to be read", has_compared).await.unwrap();
    }

    /// The command's exit code is of no use, since a column that `*` leaves out is a problem too.
    pub async fn verify(&self) -> Result<(), String> {
        let output = self.node().admin_output(&["verify"]).await.unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if said.contains("none differs") && said.contains("matches the log") { Ok(()) } else { Err(said) }
    }

    pub async fn deploy(&mut self, config: &Config) {
        self.node().deploy(&config.text()).await.unwrap();
        self.note_active(config.deployed_for(&self.databases)).await;
    }

    /// It must be refused if that config does not fit the present sources.
    pub async fn roll_back(&mut self, nth: usize) {
        let (version, config) = self.history[nth].clone();
        let outcome = self.node().admin(&["rollback", &version.to_string()]).await;
        assert_eq!(outcome.is_ok(), config.fits(&self.databases), "{config:?}: {outcome:?}");
        if outcome.is_ok() {
            self.note_active(config).await;
        }
    }

    async fn note_active(&mut self, config: Config) {
        let version = crate::support::json(self.node(), &["config"]).await["version"].as_u64().unwrap();
        self.databases.iter_mut().for_each(|it| it.awaits_deploy &= !config.was_deployed_for(it));
        self.history.push((version, config.clone()));
        self.active = config;
    }

    pub fn copy_secrets(&mut self) {
        self.databases.iter().for_each(|it| copy_secrets(it, self.copies));
        self.copies += 1;
    }

    pub async fn back_up(&mut self) {
        self.node().stop().await.unwrap();
        let backup = Scratch::new("backup").unwrap();
        copy(&self.node().data_dir(), backup.path());
        self.backup = Some(backup);
        self.node().start().unwrap();
        self.await_sources().await;
    }

    /// Puts the backup in place of the node's disk, or else empties that. The node's file has the active config, which the operator
    /// deploys only if `status` asks for it.
    pub async fn restore(&mut self) {
        self.node().kill();
        self.node().wipe().unwrap();
        match self.backup.take() {
            Some(backup) => copy(backup.path(), &self.node().data_dir()),
            None => {
                self.databases.iter_mut().for_each(|it| it.awaits_deploy = false);
                for nth in 1..self.databases.len() {
                    let is_unfit = self.active.is_for_one() && !self.active.fits(&self.databases[..=nth]);
                    self.databases[nth].awaits_deploy = is_unfit;
                }
            }
        }
        fs::write(self.cluster.sync_config_path(), self.active.text()).unwrap();
        self.node().start().unwrap();
        self.history.clear();
        let is_asked = async || {
            let is_asked = self.node().status().await.ok()?["problems"].to_string().contains("have lost it");
            (is_asked || self.node().is_ready().await).then_some(is_asked)
        };
        if wait_for("the node to serve, or to ask for a deploy", is_asked).await.unwrap() {
            self.deploy(&self.active.clone()).await;
        }
        self.await_sources().await;
    }
}

fn rows_of(device: &Device) -> Rows {
    let of = |table: &'static str| {
        device.titles(table).into_iter().map(move |(id, title)| ((table.into(), id), title))
    };
    ["notes", "memos", "tasks", "jobs"].into_iter().flat_map(of).collect()
}

/// Fails at any line that has a secret.
async fn read_until(device: &mut Device, url: &str, due: &Rows) {
    loop {
        if let Some(mut connection) = device.connect(url).await {
            while let Ok(Some(line)) = connection.next_line().await {
                assert!(!line.windows(6).any(|it| it == b"SECRET"), "{}", String::from_utf8_lossy(line));
                let event = device.tablet.receive(Transport::default().format(), line).unwrap();
                if matches!(event, Event::Complete(_)) && rows_of(device) == *due {
                    return;
                }
            }
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
