//! The nodes: where they run, how they are timed, and how one is killed.

use std::io::stderr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bucketsync_client::{Endpoint, get};
use bucketsync_testkit::{Node, wait_for};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::super::launch::{Launch, Launched};
use super::Share;
use super::company::Company;
use super::cores::{self, Cores};
use super::costs::Spent;
use super::events::Events;
use super::threads::Threads;
use crate::bench::{Bench, Meter, Source};
use crate::{Rules, Writer};

/// A node is at rest once it has taken under a third of a core for this long.
const REST: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Victim {
    Leader,
    Follower,
    Replica,
}

pub struct Stage {
    pub launched: Launched,
    cores: Cores,
    endpoints: Vec<Endpoint>,
    observe: Option<String>,
}

impl Stage {
    /// Loads the company and starts the nodes, which have all cores for now. Tablets go only to the replica.
    pub async fn set(share: &Share, company: &Company) -> Result<(Self, Bench)> {
        let (stage, bench) = Self::prepare(share, company).await?;
        stage.start()?;
        Ok((stage, bench))
    }

    pub fn start(&self) -> Result<()> {
        cores::on(&self.cores.all, || self.nodes().iter().try_for_each(Node::start))
    }

    /// The same, but it starts no node.
    pub async fn prepare(share: &Share, company: &Company) -> Result<(Self, Bench)> {
        let cores = Cores::divide(
            share.voters.into(),
            share.voter_cores.into(),
            share.replicas.into(),
            share.cores.into(),
        )?;
        let mut launch = Launch::of(share.bucketsync.clone(), share.voters);
        launch.rsa = share.rsa;
        let nodes = share.voters + share.replicas;
        let mut launched = launch.prepare(nodes, company.layout.clone(), Rules::Buckets).await?;
        if share.capped {
            launched.cap_disks().await?;
        }
        let mut bench = launched.bench(&share.wire, share.patience).await?;
        let endpoints = bench.service.endpoints.clone();
        bench.service.endpoints.drain(..usize::from(share.voters));
        Ok((Self { launched, cores, endpoints, observe: share.observe.clone() }, bench))
    }

    pub fn nodes(&self) -> &[Node] {
        self.launched.cluster.nodes()
    }

    pub fn replica(&self) -> &Node {
        self.nodes().last().expect("there is a replica")
    }

    pub fn on_replicas_cores<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        cores::on(&self.cores.nodes[self.replica().index()], work)
    }

    pub fn cores_of(&self, node: &Node) -> Vec<usize> {
        cores::list(&self.cores.nodes[node.index()])
    }

    pub fn endpoint(&self, node: &Node) -> Endpoint {
        self.endpoints[node.index()].clone()
    }

    /// Fails unless the node answers with a 200.
    pub async fn get(&self, node: &Node, path: &str) -> Result<Vec<u8>> {
        let admin = self.launched.endpoint_at(node.admin_address())?;
        Ok(get(&admin, path, self.launched.cluster.admin_token()).await?)
    }

    /// Null if it does not answer.
    pub async fn status(&self, node: &Node) -> Value {
        serde_json::from_slice(&self.get(node, "/admin/status").await.unwrap_or_default()).unwrap_or_default()
    }

    pub async fn leader(&self) -> Result<&Node> {
        let find = async || {
            for node in self.nodes() {
                if self.status(node).await["cluster"]["role"] == "leader" {
                    return Some(node);
                }
            }
            None
        };
        wait_for("a leader", find).await
    }

    /// A leader that was behind after its start asks for no tablets for half a minute.
    pub async fn wait_for_room(&self, patience: Duration) -> Result<()> {
        let all = async {
            for node in self.nodes() {
                while self.get(node, "/probes/room").await.is_err() {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        };
        tokio::time::timeout(patience, all).await.context("a node has no room")
    }

    pub async fn fold(&self) -> Result<()> {
        self.launched.compact(&["--fold-all"]).await
    }

    /// A node sizes its thread pools as it starts, so pinning it takes a restart.
    pub async fn pin_nodes(&self, bench: &mut Bench) -> Result<()> {
        self.rest(bench.patience).await?;
        self.nodes().iter().try_for_each(|node| self.restart(node))?;
        self.wait_served(bench).await
    }

    /// Leaves it with empty caches, and memory that it has never touched.
    pub async fn restart_replica(&self, bench: &mut Bench) -> Result<()> {
        self.restart(self.replica())?;
        self.wait_served(bench).await
    }

    pub async fn kill(&self, victim: Victim) -> Result<()> {
        let (leader, voters) = (self.leader().await?, self.replica().index());
        match victim {
            Victim::Leader => leader.kill(),
            Victim::Follower => self.nodes()[(leader.index() + 1) % voters].kill(),
            Victim::Replica => self.restart(self.replica())?,
        }
        Ok(())
    }

    /// Also returns what the nodes spent on the part, unless the replica died in it.
    pub async fn time<T>(
        &self,
        part: &str,
        writer: &Writer,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Option<Spent>)> {
        let ids = self.replica().process_id().zip(self.leader().await?.process_id());
        let (replica, leader) = ids.context("a node is not running")?;
        let observe = |command| Observer::start(command, part, replica, leader);
        let _observer = self.observe.as_deref().map(observe).transpose()?;
        let (process, events) = (replica, Events::read(replica));
        let (began, changes, [replica, leader]) =
            (Instant::now(), writer.changes(), [replica, leader].map(Threads::read));
        let outcome = work.await?;
        let spent = replica.and_then(Threads::since).map(|replica| Spent {
            seconds: began.elapsed().as_secs_f64(),
            changes: writer.changes() - changes,
            events: Events::read(process).zip(events).map(|(now, before)| now.since(before)),
            replica,
            leader: leader.and_then(Threads::since),
        });
        Ok((outcome, spent))
    }

    /// On the machine's last cores, which it may share with the load.
    pub fn restart_on(&self, node: &Node, count: usize) -> Result<()> {
        cores::on(&self.cores.last(count)?, || node.restart())
    }

    pub fn restart(&self, node: &Node) -> Result<()> {
        cores::on(&self.cores.nodes[node.index()], || node.restart())
    }

    async fn wait_served(&self, bench: &mut Bench) -> Result<()> {
        let served = &self.nodes()[self.nodes().len() - bench.service.endpoints.len()..];
        bench.meter = Meter(served.iter().filter_map(Node::process_id).map(Source::Process).collect());
        bench.wait_served().await?;
        self.rest(bench.patience).await
    }

    /// Waits out the merges that the history left, and the checks that follow a start. Neither is a wave's work.
    async fn rest(&self, patience: Duration) -> Result<()> {
        let all_rest = async || {
            let nodes: Vec<_> =
                self.nodes().iter().filter_map(|node| Threads::read(node.process_id()?)).collect();
            sleep(REST).await;
            let mut spent = nodes.into_iter().filter_map(Threads::since);
            spent.all(|cpu| cpu.total() < REST.as_secs_f64() / 3.0)
        };
        timeout(patience, async { while !all_rest().await {} })
            .await
            .context("the nodes did not come to rest")
    }
}

/// Is interrupted, and waited for, when it is dropped.
struct Observer(Child);

impl Observer {
    fn start(command: &str, part: &str, replica: u32, leader: u32) -> Result<Self> {
        let mut shell = Command::new("sh");
        // The trap keeps the shell until its command has ended.
        shell.args(["-c", &format!("trap : INT; {command}")]).stdout(stderr()).process_group(0);
        shell.env("PART", part).env("REPLICA", replica.to_string()).env("LEADER", leader.to_string());
        Ok(Self(shell.spawn()?))
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        let _ = killpg(Pid::from_raw(self.0.id() as i32), Signal::SIGINT);
        let _ = self.0.wait();
    }
}
