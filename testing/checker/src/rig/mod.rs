//! A private source, a cluster of real processes and a recorder, on one machine.

mod archive;
mod disk;
mod fault;
mod round;
mod server;
mod shim;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bucketsync_testkit::{Cluster, ClusterBuilder, Node, Postgres, Source, wait_for};
use rand::prelude::*;
use serde_json::Value;
use tempfile::TempDir;

pub use self::archive::ArchiveFault;
use self::archive::Folder;
pub use self::disk::{Damage, Part};
pub use self::fault::{Fault, Victims};
pub use self::server::Server;
pub use self::shim::{DiskTrouble, Shim};
use crate::shards::{self, Shards};
use crate::source::{self, ItemId};
use crate::{Recorder, Target, Verdict, Workload, judge_file, migration};

const RECORD: &str = "record.jsonl.zst";

pub struct Setup<S = Postgres> {
    /// The `bucketsync` program.
    pub server: PathBuf,
    pub voters: usize,
    pub replicas: usize,
    pub items: ItemId,
    /// How many Postgres servers are [shards](crate::shards). Each tenant has a quarter as many items.
    pub shards: usize,
    pub moves_tenants: bool,
    pub workload: Workload,
    /// A database that already holds another load, and that load's bucket definitions.
    pub beside: Option<(S, String)>,
    /// Where the nodes find the source, if not where the load does.
    pub nodes_uri: Option<String>,
    pub has_archive: bool,
    /// Whether nodes serve without a majority, for longer than any fault lasts.
    pub serves_stale: bool,
    pub customise: fn(ClusterBuilder) -> ClusterBuilder,
}

impl<S: Server> Setup<S> {
    pub fn new(server: impl Into<PathBuf>) -> Self {
        let (server, workload) = (server.into(), Workload::default());
        Self {
            server,
            voters: 3,
            replicas: 0,
            items: 4000,
            shards: 0,
            moves_tenants: false,
            workload,
            beside: None,
            nodes_uri: None,
            has_archive: false,
            serves_stale: false,
            customise: |it| it,
        }
    }

    /// Starts everything, without waiting for the nodes to be ready.
    pub async fn launch(self) -> Result<Rig<S>> {
        let (database, rules) = match self.beside {
            Some(beside) => beside,
            None => (S::launch().await?, "bucket_definitions:\n".into()),
        };
        source::create(&database.url(), self.items).await?;
        let servers = (0..self.shards).map(|_| Postgres::start()).collect::<Result<Vec<_>>>()?;
        let shards =
            Shards { uris: servers.iter().map(Postgres::url).collect(), has_moves: self.moves_tenants };
        shards.create(&database.url(), self.items / 4).await?;
        let dir = tempfile::Builder::new().prefix("bucketsync-checker-").tempdir()?;
        let shim = Shim::compile(dir.path())?;
        let config = match self.workload.migrates {
            true => migration::sync_config(&database.url(), &rules, 0, self.workload.shapes),
            false => format!("{rules}{}", source::DEFINITIONS),
        };
        let builder = Cluster::builder(&self.server, &database, &shards.extend_config(config));
        let builder =
            builder.configure(|config| list_shards(&mut config["replication"]["connections"], &servers));
        let mut builder = shim.preload(builder).voters(self.voters).replicas(self.replicas);
        let archive = self.has_archive.then(|| Folder::create(dir.path())).transpose()?;
        if let Some(archive) = &archive {
            builder = archive.configure(builder);
        }
        if let Some(uri) = self.nodes_uri {
            builder = builder.configure(|config| config["replication"]["connections"][0]["uri"] = uri.into());
        }
        if self.serves_stale {
            builder = builder.configure(|config| config["serve_stale_seconds"] = 3600.into());
        }
        let cluster = (self.customise)(builder).build()?;
        let target = Target {
            source: database.url(),
            shards,
            urls: cluster.urls(),
            signer: cluster.signer().clone(),
            admin_token: Some(cluster.admin_token().into()),
            other_definitions: Some(rules),
        };
        let recorder = Recorder::start(target, self.workload, &dir.path().join(RECORD)).await?;
        cluster.nodes().iter().try_for_each(|node| shim.publish_address(node))?;
        cluster.nodes().iter().try_for_each(Node::start)?;
        let random = StdRng::seed_from_u64(self.workload.seed);
        Ok(Rig {
            recorder,
            cluster,
            source: database,
            shards: servers,
            struck_shard: None,
            moves_tenants: self.moves_tenants,
            shim,
            dir,
            random,
            voters: self.voters,
            server: self.server,
            archive,
            serves_stale: self.serves_stale,
        })
    }

    /// Returns once every node is ready and tablets are getting commits.
    pub async fn start(self) -> Result<Rig<S>> {
        let rig = self.launch().await?;
        rig.heal().await?;
        rig.recorder.note(Rig::RUNNING);
        Ok(rig)
    }
}

pub struct Rig<S = Postgres> {
    pub recorder: Recorder,
    pub cluster: Cluster,
    pub source: S,
    pub shards: Vec<Postgres>,
    /// The shard that faults of the source strike, in place of the directory.
    pub struck_shard: Option<usize>,
    pub random: StdRng,
    /// The program that restores the archive at the end, and runs any second cluster.
    pub server: PathBuf,
    shim: Shim,
    dir: TempDir,
    voters: usize,
    moves_tenants: bool,
    archive: Option<Folder>,
    serves_stale: bool,
}

impl Rig {
    /// The note that [`Setup::start`] ends with.
    pub const RUNNING: &str = "running";

    pub async fn drop_slot(&self) -> Result<()> {
        server::drop_slot(&self.source).await
    }

    /// Returns the bytes that the node had written and now loses.
    pub fn cut_power(node: &Node, random: &mut StdRng) -> Result<u64> {
        node.kill();
        disk::drop_unsynced(&node.data_dir(), random)
    }
}

impl<S: Server> Rig<S> {
    /// A voter that does not lead.
    pub async fn follower(&self) -> Result<&Node> {
        Ok(self.cluster.node((self.cluster.leader().await?.index() + 1) % self.voters))
    }

    /// Keeps a copy of a node's disk, as a crash at this moment would leave it.
    pub fn back_up(&self, node: &Node) -> Result<()> {
        node.pause_and_wait()?;
        disk::copy(&node.data_dir(), &self.backup_of(node))?;
        node.resume()
    }

    /// Kills a node, and gives it the disk that [`back_up`](Self::back_up) kept.
    pub fn restore(&self, node: &Node) -> Result<()> {
        node.kill();
        disk::copy(&self.backup_of(node), &node.data_dir())
    }

    /// Until [`heal`](Self::heal), writes or syncs below `dir` fail.
    pub fn trouble(&self, dir: &Path, trouble: DiskTrouble) -> Result<()> {
        self.shim.trouble(dir, trouble)
    }

    /// Until [`heal`](Self::heal), the node cannot call its peers, or they cannot call it, or both.
    pub fn cut_off(&self, node: &Node, outgoing: bool, incoming: bool) -> Result<()> {
        for peer in self.cluster.nodes().iter().filter(|peer| peer.index() != node.index()) {
            if outgoing {
                self.shim.cut(node, peer)?;
            }
            if incoming {
                self.shim.cut(peer, node)?;
            }
        }
        Ok(())
    }

    /// Until [`heal`](Self::heal), copies between nodes move at 500 kB a second.
    pub fn slow_copies(&self) -> Result<()> {
        self.shim.slow_copies()
    }

    /// Ends partitions, stale DNS, clock jumps, and trouble with disks and the archive, but starts no node.
    pub fn reconnect(&self) -> Result<()> {
        self.cluster.nodes().iter().try_for_each(|node| self.shim.publish_address(node))?;
        self.archive.iter().try_for_each(Folder::bring_back)?;
        self.shim.clear()
    }

    fn wake_nodes(&self) -> Result<()> {
        let wake = |node: &Node| if node.process_id().is_some() { node.resume() } else { node.start() };
        self.cluster.nodes().iter().try_for_each(wake)
    }

    /// Ends every fault, and waits until all nodes serve new commits.
    pub async fn heal(&self) -> Result<()> {
        self.reconnect()?;
        self.wake_nodes()?;
        let all_ready = async || {
            if let Err(error) = self.cluster.nodes().iter().try_for_each(supervise) {
                return Some(Err(error));
            }
            for node in self.cluster.nodes() {
                (node.is_ready().await && !(self.serves_stale && is_stale(node).await)).then_some(())?;
            }
            Some(Ok(()))
        };
        let healed = async {
            wait_for("all nodes to be ready", all_ready).await??;
            self.recorder.advance().await
        };
        healed.await.with_context(|| self.evidence())
    }

    /// Keeps the nodes' logs, and says where.
    fn evidence(&self) -> String {
        let kept = self.cluster.keep_logs().unwrap_or_default();
        format!("{}\nThe whole logs are in {}", self.cluster.log_tails(), kept.display())
    }

    /// Heals, ends the run and judges it. It fails if a promise was broken, if `verify` finds a difference, or if
    /// a node panicked. The record is then kept.
    pub async fn finish(self) -> Result<Verdict> {
        Ok(self.finish_with_record().await?.0)
    }

    /// Also returns the record's file, which lasts as long as the directory.
    pub async fn finish_with_record(self) -> Result<(Verdict, PathBuf, TempDir)> {
        self.recorder.set_writing(true).await;
        self.heal().await?;
        if self.archive.is_some() {
            self.await_archive().await.with_context(|| self.evidence())?;
            self.verify_archive().await?;
        }
        let Self { recorder, cluster, source: _source, shards: _shards, dir, .. } = self;
        recorder.finish().await?;
        let record = dir.path().join(RECORD);
        let verdict = judge_file(&record)?;
        let checks = async {
            ensure!(verdict.is_clean(), "{verdict}");
            cluster.node(0).admin(&["verify"]).await?;
            for node in cluster.nodes() {
                ensure!(!node.log().contains("panicked"), "node {} panicked", node.index());
                ensure!(
                    node.metric("bucketsync_compaction_failed_proofs_total").await? == 0.0,
                    "a rewrite was wrong"
                );
            }
            Ok(())
        };
        if let Err(error) = checks.await {
            let (logs, record) = (cluster.keep_logs()?, dir.keep().join(RECORD));
            bail!("{error:#}\nThe record is {}, and the logs are in {}", record.display(), logs.display());
        }
        Ok((verdict, record, dir))
    }

    fn backup_of(&self, node: &Node) -> PathBuf {
        self.dir.path().join(format!("backup{}", node.index()))
    }
}

fn list_shards(connections: &mut Value, shards: &[Postgres]) {
    let Some(connections) = connections.as_array_mut().filter(|_| !shards.is_empty()) else { return };
    (connections[0]["id"], connections[0]["tag"]) = ("directory".into(), "directory".into());
    for (shard, server) in shards.iter().enumerate() {
        let mut connection = server.connection();
        connection["id"] = shards::id_of(shard).into();
        connections.push(connection);
    }
}

async fn is_stale(node: &Node) -> bool {
    node.metric("bucketsync_serve_stale_left_seconds").await.is_ok()
}

/// Starts a node again if it stopped itself, as a service manager would. Only a failed disk is a reason to.
fn supervise(node: &Node) -> Result<()> {
    let Some(status) = node.exit_status() else { return Ok(()) };
    let log = node.log();
    let last_words = log.lines().rfind(|line| line.contains("ERROR")).unwrap_or_default();
    let is_excused =
        ["No space left", "Input/output error", "damaged"].iter().any(|it| last_words.contains(it));
    ensure!(
        is_excused && status.code() == Some(1),
        "node {} ended with {status}: {last_words}",
        node.index()
    );
    node.restart()
}
