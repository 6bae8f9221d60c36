//! A list as the machine, and a set of nodes that tests stop and start.

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bucketsync_cluster::Export;
use bucketsync_cluster::host::Host;
use bucketsync_cluster::{
    Cluster, Entry, Error, Leader, Machine, MemoryWitness, Options, Peering, Role, Tuning,
};
use bucketsync_disk::{Dir, Staging};
use bucketsync_log::{Threads, Workers};
use bucketsync_transport::Tcp;
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::full_disk::FullDisk;
use crate::network::{Routed, Routes};

type Items = Vec<(u64, Bytes, Bytes)>;

/// Keeps every entry. Only those that were flushed survive `crash`.
#[derive(Default)]
pub struct List {
    items: Mutex<Items>,
    durable: Mutex<u64>,
    staging: Arc<OnceLock<(Dir, TempDir)>>,
    /// `apply` does not return while this is set.
    pub hangs: AtomicBool,
    /// Nor does `export` while this is.
    pub export_hangs: AtomicBool,
    /// While this is set, an export waits for a moment, and counts the entries that are applied meanwhile.
    pub applied_in_exports: Mutex<Option<Vec<u64>>>,
    /// `scrub_staged` does not return while this is, unless the test has long failed.
    pub scrub_hangs: AtomicBool,
    /// The disk has no room for a copy while the list holds anything.
    pub is_cramped: AtomicBool,
    /// What it says that it takes on disk.
    pub size: OnceLock<u64>,
}

impl List {
    fn crash(&self) -> Arc<Self> {
        let durable = self.durable();
        let items = self.items.lock().iter().filter(|item| item.0 <= durable).cloned().collect();
        Arc::new(Self {
            items: Mutex::new(items),
            durable: Mutex::new(durable),
            staging: self.staging.clone(),
            size: self.size.clone(),
            ..Self::default()
        })
    }

    fn staged(&self) -> Staging {
        let create = || TempDir::new().map(|temp| (Dir::existing(temp.path()), temp)).unwrap();
        Staging::within(&self.staging.get_or_init(create).0)
    }

    pub fn entries(&self) -> Vec<Entry> {
        let entry =
            |item: &(u64, Bytes, Bytes)| Entry { shared: item.1.clone(), voters_only: item.2.clone() };
        self.items.lock().iter().map(entry).collect()
    }
}

impl Machine for List {
    fn apply(&self, index: u64, entry: &Entry) -> io::Result<()> {
        while self.hangs.load(Ordering::SeqCst) {
            std::thread::sleep(Duration::from_millis(10));
        }
        if index > self.applied() {
            self.items.lock().push((index, entry.shared.clone(), entry.voters_only.clone()));
        }
        Ok(())
    }

    fn applied(&self) -> u64 {
        self.items.lock().last().map_or(0, |item| item.0)
    }

    fn durable(&self) -> u64 {
        *self.durable.lock()
    }

    fn flush(&self) -> io::Result<()> {
        *self.durable.lock() = self.applied();
        Ok(())
    }

    /// By default, so large that the log is as long as its tuning allows, and that no disk has room for a backlog.
    fn disk_bytes(&self) -> u64 {
        self.size.get().copied().unwrap_or(u64::MAX)
    }

    fn export(&self, with_voter_part: bool) -> io::Result<(u64, Export)> {
        while self.export_hangs.load(Ordering::SeqCst) {
            std::thread::sleep(Duration::from_millis(10));
        }
        if let Some(counts) = &mut *self.applied_in_exports.lock() {
            let before = self.applied();
            std::thread::sleep(Duration::from_millis(500));
            counts.push(self.applied() - before);
        }
        let (mut items, temp) = (self.items.lock().clone(), TempDir::new()?);
        items.iter_mut().filter(|_| !with_voter_part).for_each(|item| item.2.clear());
        std::fs::write(temp.path().join("items"), postcard::to_stdvec(&items).map_err(io::Error::other)?)?;
        let file = Dir::existing(temp.path()).pin("items", None)?;
        Ok((items.last().map_or(0, |item| item.0), Export::default().with("list", [file])))
    }

    fn staging(&self, _: &str) -> io::Result<Dir> {
        if self.is_cramped.load(Ordering::SeqCst) && self.applied() > 0 {
            return Ok(Dir::on(Arc::new(FullDisk), "/full"));
        }
        Ok(self.staged().dir()?)
    }

    fn discard_staged(&self) -> io::Result<()> {
        Ok(self.staged().discard()?)
    }

    fn scrub_staged(&self, _: bool) -> io::Result<()> {
        let began = Instant::now();
        while self.scrub_hangs.load(Ordering::SeqCst) && began.elapsed() < Duration::from_secs(120) {
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    fn scrub(&self) -> bool {
        true
    }

    fn clear(&self) -> io::Result<()> {
        self.items.lock().clear();
        self.flush()
    }

    fn import(&self, _: bool) -> io::Result<()> {
        let bytes = self.staging("list")?.read("items")?.ok_or(io::ErrorKind::NotFound)?;
        *self.items.lock() = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        self.discard_staged().and_then(|()| self.flush())
    }
}

/// Small enough that a few hundred entries are trimmed, read back from disk and copied in many pieces.
pub const SMALL: Tuning = Tuning {
    segment_bytes: 8 << 10,
    retain_bytes: 32 << 10,
    retain_time: Duration::from_secs(3600),
    replay_bytes: 16 << 10,
    cache_bytes: 4 << 10,
    batch_bytes: 4 << 10,
    copy_depth: 2,
    fill_from_bytes: 8 << 10,
    chunk_bytes: 1 << 10,
    name_wait: Duration::from_secs(1),
    revision: bucketsync_cluster::REVISION,
    oldest_peer: bucketsync_cluster::REVISION - 1,
};

pub fn entry(number: usize) -> Entry {
    Entry {
        shared: format!("shared {number}").repeat(20).into(),
        voters_only: format!("voters {number}").into(),
    }
}

pub async fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(40);
    loop {
        match check() {
            Some(found) => return found,
            None => assert!(Instant::now() < deadline, "gave up waiting for {what}"),
        }
        sleep(Duration::from_millis(10)).await;
    }
}

pub struct Node {
    pub name: String,
    pub options: Options,
    pub list: Arc<List>,
    cluster: Option<Cluster>,
    routes: Option<Arc<Routes>>,
    /// Holds the log of a routed node, in place of a real directory.
    pub log_dir: Option<Dir>,
    /// A routed node's disk does nothing while this is set.
    pub disk_hangs: Arc<AtomicBool>,
    /// How many of its disk's jobs are waiting for that.
    pub jobs_held_up: Arc<AtomicUsize>,
}

/// Work waits while the flag is set.
struct HangingWorkers(Threads, Arc<AtomicBool>, Arc<AtomicUsize>);

impl Workers for HangingWorkers {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        let (hangs, held_up) = (self.1.clone(), self.2.clone());
        if !hangs.load(Ordering::SeqCst) {
            return self.0.spawn(work);
        }
        held_up.fetch_add(1, Ordering::SeqCst);
        self.0.0.spawn(async move {
            while hangs.load(Ordering::SeqCst) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            held_up.fetch_sub(1, Ordering::SeqCst);
            tokio::task::spawn_blocking(work);
        });
    }

    /// Applying needs only memory.
    fn dedicated(&self, name: &str) -> Option<Arc<dyn Workers>> {
        (name == "apply").then(|| self.0.dedicated(name))?
    }
}

/// A stopped node's log and machine.
pub struct Backup(Vec<(PathBuf, Vec<u8>)>, Arc<List>);

pub struct Nodes {
    pub nodes: Vec<Node>,
    /// What every node should hold.
    pub written: Vec<Entry>,
    pub tuning: Tuning,
    pub witness: Arc<MemoryWitness>,
    _dir: TempDir,
}

/// A free address. Each has a loopback IP of its own, so that no other test can take the port while
/// its node is down.
pub fn free_address() -> std::net::SocketAddr {
    let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(2..255)];
    let listener =
        TcpListener::bind((std::net::Ipv4Addr::from(ip), 0)).or_else(|_| TcpListener::bind("127.0.0.1:0"));
    listener.unwrap().local_addr().unwrap()
}

impl Nodes {
    /// Nothing is running yet. The first `voters` nodes are listed in `--peers`.
    pub fn new(voters: usize, replicas: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let addresses: Vec<_> = (0..voters + replicas).map(|_| free_address()).collect();
        let peers: Vec<String> = addresses[..voters].iter().map(ToString::to_string).collect();
        let witness = Arc::new(MemoryWitness::default());
        let node = |listen: std::net::SocketAddr| {
            let peering = Peering { tls: false, ..Peering::new(listen, peers.clone(), "a secret") };
            let options = Options {
                peering: Some(peering),
                witness: witness.clone(),
                ..Options::new(dir.path().join(listen.to_string()))
            };
            Node {
                name: listen.to_string(),
                options,
                list: Arc::default(),
                cluster: None,
                routes: None,
                log_dir: None,
                disk_hangs: Arc::default(),
                jobs_held_up: Arc::default(),
            }
        };
        Self {
            nodes: addresses.into_iter().map(node).collect(),
            written: Vec::new(),
            tuning: SMALL,
            witness,
            _dir: dir,
        }
    }

    pub async fn started(voters: usize, replicas: usize) -> Self {
        let mut nodes = Self::new(voters, replicas);
        (0..voters + replicas).for_each(|at| nodes.start(at));
        nodes.agree().await;
        nodes
    }

    /// Sends each node's calls through its [`Routes`].
    pub fn routed(mut self) -> Self {
        self.nodes.iter_mut().for_each(|node| node.routes = Some(Arc::default()));
        self
    }

    pub fn routes(&self, at: usize) -> &Routes {
        self.nodes[at].routes.as_ref().unwrap()
    }

    pub fn peering(&mut self, at: usize) -> &mut Peering {
        self.nodes[at].options.peering.as_mut().unwrap()
    }

    pub fn start(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        let (options, list) = (node.options.clone(), node.list.clone());
        let cluster = match node.routes.clone() {
            None => Cluster::start_tuned(options, self.tuning, list),
            Some(routes) => {
                let network = Routed(Tcp::bind(options.peering.as_ref().unwrap().listen).unwrap(), routes);
                let threads = Threads(tokio::runtime::Handle::current());
                let workers =
                    Arc::new(HangingWorkers(threads, node.disk_hangs.clone(), node.jobs_held_up.clone()));
                let (dir, seed) = (
                    node.log_dir.clone().unwrap_or_else(|| Dir::create(&options.dir).unwrap()),
                    rand::random(),
                );
                Cluster::start_on(
                    Host {
                        direct_reads: None,
                        dir,
                        network: Some(Arc::new(network)),
                        workers,
                        seed,
                        wall_clock: Arc::new(std::time::SystemTime::now),
                    },
                    options,
                    self.tuning,
                    list,
                )
            }
        };
        node.cluster = Some(cluster.unwrap());
    }

    /// Stops a node, and takes from its machine what a crash would. Like a process that is killed, it then writes nothing more.
    pub async fn kill(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        let cluster = node.cluster.take().unwrap();
        let list = std::mem::take(&mut node.list);
        let settled = cluster.settled();
        drop(cluster);
        settled.await;
        eventually("the port to close", || TcpListener::bind(&node.name).ok()).await;
        node.list = list.crash();
    }

    pub async fn shut_down(&mut self, at: usize) {
        let cluster = self.nodes[at].cluster.take().unwrap();
        cluster.shutdown().await;
        cluster.settled().await;
    }

    pub fn wipe(&mut self, at: usize) {
        std::fs::remove_dir_all(&self.nodes[at].options.dir).unwrap();
        self.nodes[at].list = Arc::default();
    }

    pub fn back_up(&self, at: usize) -> Backup {
        let files = std::fs::read_dir(&self.nodes[at].options.dir).unwrap().map(|file| file.unwrap().path());
        Backup(
            files.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect(),
            self.nodes[at].list.crash(),
        )
    }

    pub fn restore(&mut self, at: usize, backup: &Backup) {
        self.wipe(at);
        std::fs::create_dir(&self.nodes[at].options.dir).unwrap();
        for (path, bytes) in &backup.0 {
            std::fs::write(self.nodes[at].options.dir.join(path.file_name().unwrap()), bytes).unwrap();
        }
        self.nodes[at].list = backup.1.crash();
    }

    pub fn at(&self, at: usize) -> &Cluster {
        self.nodes[at].cluster.as_ref().unwrap()
    }

    pub fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&at| self.nodes[at].cluster.is_some())
    }

    pub fn leading(&self) -> Option<(usize, Leader)> {
        let handles = self.running().filter_map(|at| Some((at, self.at(at).leadership().borrow().clone()?)));
        handles.max_by_key(|(_, leader)| leader.term())
    }

    pub async fn leader(&self) -> (usize, Leader) {
        eventually("a leader", || self.leading()).await
    }

    /// The leader of three voters, and then the other two.
    pub async fn by_role(&self) -> [usize; 3] {
        let (leader, _) = self.leader().await;
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    /// Appends `count` entries at once. A busy machine may starve a leader until it is replaced, and its successor then finishes.
    pub async fn write(&mut self, count: usize) {
        let entries: Vec<_> = (0..count).map(|_| entry(rand::random::<u32>() as usize)).collect();
        let append = |leader: &Leader, entries: &[Entry]| {
            futures::future::try_join_all(entries.iter().map(|entry| leader.append(entry.clone())))
        };
        let ((_, mut leader), deadline) = (self.leader().await, Instant::now() + Duration::from_secs(40));
        let mut indexes = append(&leader, &entries).await;
        while indexes == Err(Error::NotLeader) && Instant::now() < deadline {
            let successor = || self.leading().filter(|(_, it)| it.term() > leader.term());
            let (at, successor) = eventually("a successor", successor).await;
            let held = self.nodes[at].list.entries();
            let landed = entries.iter().take_while(|entry| held.contains(entry)).count();
            indexes = append(&successor, &entries[landed..]).await;
            leader = successor;
        }
        assert!(indexes.unwrap().is_sorted());
        self.written.extend(entries);
    }

    /// Writes until every running node has trimmed all that it holds now.
    pub async fn write_past_the_log(&mut self) {
        // A peer that has just gone is waited for a little.
        sleep(Duration::from_millis(3200)).await;
        self.write(600).await;
        // A batch goes into one file, which stays while it holds any of the newest entries. So those come apart.
        for at in self.running() {
            let has_all = || self.nodes[at].list.entries().len() == self.written.len();
            eventually("the entries to be applied", || has_all().then_some(())).await;
        }
        self.write(40).await;
        for at in self.running() {
            let is_trimmed = || self.at(at).status().log_bytes < SMALL.retain_bytes;
            eventually("the log to be trimmed", || is_trimmed().then_some(())).await;
        }
    }

    pub async fn waiting_for(&self, at: usize, words: &str) {
        let deadline = Instant::now() + Duration::from_secs(40);
        loop {
            let status = self.at(at).status();
            if status.waiting_for.as_ref().is_some_and(|reason| reason.contains(words)) {
                return;
            }
            assert!(Instant::now() < deadline, "node {at} never waited for {words}: {status:#?}");
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Checks that every running node, after a barrier, holds exactly what was written.
    pub async fn agree(&self) {
        for at in self.running() {
            let (cluster, deadline) = (self.at(at), Instant::now() + Duration::from_secs(40));
            while cluster.barrier().await.is_err() || !*cluster.in_sync().borrow() {
                let all: Vec<_> = self.running().map(|at| self.at(at).status()).collect();
                assert!(Instant::now() < deadline, "node {at} never came into sync: {all:#?}");
            }
            let held = self.nodes[at].list.entries();
            let is_voter = cluster.status().voters.contains(&cluster.status().name);
            assert_eq!(held.len(), self.written.len(), "node {at}");
            for (held, written) in held.iter().zip(&self.written) {
                assert_eq!(held.shared, written.shared, "node {at}");
                assert!(!is_voter || held.voters_only == written.voters_only, "node {at}");
            }
        }
    }

    pub async fn becomes(&self, at: usize, role: Role) {
        eventually(&format!("node {at} to be {role:?}"), || {
            (self.at(at).status().role == role).then_some(())
        })
        .await;
    }
}
