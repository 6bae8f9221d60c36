//! The handle that the rest of a node holds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::consensus::phase::Phase;
use crate::health::absence::WhileDiskWorks;
use crate::health::disk::DiskWatch;
use crate::host::{Host, IDENTITY_FILE, LOCK_FILE, Network, Tcp, Threads, lock_dir};
use crate::log::Contents;
use crate::membership::change::check_name;
use crate::peer::{MembershipChange, RecordedReplicas, Reply, Request, TrafficClass, unexpected_reply};
use crate::service::within_limit;
use crate::start::{self, Parts};
use crate::types::named;
use crate::{
    ArchiveStatus, Error, Failure, Handler, Leader, Load, MAX_LOAD_BYTES, Machine, Member, NodeStatus,
    Options, Tuning,
};

/// How long a request waits for there to be a leader.
const LEADER_WAIT: Duration = Duration::from_secs(3);
/// How long the archive may stand still while a stop or a deploy waits for it, and while an operator does.
const ARCHIVE_WAIT: Duration = Duration::from_secs(1);
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(40);
const RECOVERY_TIME: Duration = Duration::from_secs(60);

/// One node's handle on the cluster. Cheap to clone, and usable from any runtime. Dropping the last
/// clone stops the node abruptly.
#[derive(Clone)]
pub struct Cluster {
    node: Arc<Parts>,
    resources: Arc<Resources>,
    disk: Arc<DiskWatch>,
}

/// What the last handle lets go of.
struct Resources {
    node: Arc<Parts>,
    _runtimes: Vec<OwnRuntime>,
    directory_lock: Mutex<Option<std::fs::File>>,
}

impl Resources {
    fn release(&self) {
        self.node.tasks.stop();
        self.node.storage.log().close();
        self.node.service.set_handler(None);
        self.node.network.iter().for_each(|network| network.close());
        self.directory_lock.lock().take();
    }
}

impl Drop for Resources {
    fn drop(&mut self) {
        self.release();
    }
}

/// A runtime that may be dropped from inside another.
struct OwnRuntime(Option<Runtime>);

impl OwnRuntime {
    /// Its tasks only pass messages on. A second thread would be woken for each, and double their cost.
    fn start(name: &str) -> Result<(Handle, Self), Error> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
        let runtime = runtime.map_err(Error::refused)?;
        Ok((runtime.handle().clone(), Self(Some(runtime))))
    }
}

impl Drop for OwnRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Cluster {
    /// Checks the options, opens the log, binds the peer port and returns. The node finds its peers in the
    /// background, on threads of its own, so that a busy process does not cause elections.
    pub fn start(options: Options, machine: Arc<dyn Machine>) -> Result<Self, Error> {
        Self::start_tuned(options, Tuning::default(), machine)
    }

    /// Like [`Cluster::start`], with other sizes.
    pub fn start_tuned(options: Options, tuning: Tuning, machine: Arc<dyn Machine>) -> Result<Self, Error> {
        start::seeds(options.peering.as_ref())?;
        let cannot_use = |error| Error::refused(format!("cannot use {}: {error}", options.dir.display()));
        let (dir, lock) = lock_dir(&options.dir).map_err(cannot_use)?;
        let ((handle, runtime), (bulk, copies)) =
            (OwnRuntime::start("cluster")?, OwnRuntime::start("copies")?);
        let synced = std::fs::File::open(dir.join(LOCK_FILE)).map_err(cannot_use)?;
        let disk = DiskWatch::start(&handle, synced, dir.join(IDENTITY_FILE));
        let bind = |peering: &crate::Peering| {
            let _inside = handle.enter();
            let cannot =
                |error| Error::refused(format!("cannot listen for peers on {}: {error}", peering.listen));
            let inner = Tcp::bind(peering.listen).map_err(cannot)?;
            Ok::<Arc<dyn Network>, Error>(Arc::new(WhileDiskWorks { inner, disk: disk.clone() }))
        };
        let network = options.peering.as_ref().map(bind).transpose()?;
        let workers = Arc::new(Threads(handle.clone()));
        let host = Host {
            dir,
            network,
            workers,
            seed: rand::random(),
            wall_clock: Arc::new(std::time::SystemTime::now),
            direct_reads: None,
        };
        let parts = start::start([handle, bulk], host, &options, tuning, machine)?;
        Ok(Self { disk, ..Self::own(parts, vec![runtime, copies], Some(lock)) })
    }

    /// Starts a node in the given surroundings, on the current runtime. `host` takes the place of the
    /// directory and the listening address in `options`.
    pub fn start_on(
        host: Host,
        options: Options,
        tuning: Tuning,
        machine: Arc<dyn Machine>,
    ) -> Result<Self, Error> {
        Ok(Self::own(
            start::start([Handle::current(), Handle::current()], host, &options, tuning, machine)?,
            Vec::new(),
            None,
        ))
    }

    fn own(parts: Parts, runtimes: Vec<OwnRuntime>, lock: Option<std::fs::File>) -> Self {
        let node = Arc::new(parts);
        let resources = Resources { node: node.clone(), _runtimes: runtimes, directory_lock: lock.into() };
        Self { disk: Arc::default(), node, resources: Arc::new(resources) }
    }

    /// Holds a handle while this node leads, from when it has committed in its own term and applied
    /// everything before that. A leader that runs a later release than most voters gets none.
    pub fn leadership(&self) -> watch::Receiver<Option<Leader>> {
        self.node.leadership.watch()
    }

    /// Turns true when this voter has lost its leader, and so may soon lead, and false once the election is settled.
    pub fn candidacy(&self) -> watch::Receiver<bool> {
        self.node.leadership.candidacy.subscribe()
    }

    /// Returns once this node has applied all that was committed anywhere before the call. Concurrent
    /// callers share round trips. It waits for as long as the node is in sync, and otherwise for three seconds.
    pub async fn barrier(&self) -> Result<(), Error> {
        self.node.tasks.unless_stopped(self.node.barrier.pass()).await?
    }

    /// While the node is short of CPU, more [barriers](Cluster::barrier) share each round trip, and wait a little longer for it.
    pub fn set_busy(&self, is_busy: bool) {
        self.node.barrier.set_busy(is_busy);
    }

    /// True from when the node has caught up, until it has gone three seconds without a sign that it is
    /// still receiving what a majority commits. It waits longer for peers that have been late.
    pub fn in_sync(&self) -> watch::Receiver<bool> {
        self.node.sync_state.watch()
    }

    /// What is left of `limit` since a majority last answered, if that alone is why the node fell out of sync. What it has
    /// applied is then still whole.
    pub fn stale_time_left(&self, limit: Duration) -> Option<Duration> {
        let last_contact = Some(&self.node.sync_state).filter(|_| !limit.is_zero())?.last_contact()?;
        limit.checked_sub(last_contact.elapsed()).filter(|left| !left.is_zero())
    }

    /// A random number that changes at each cold start. `None` until this
    /// node has been in sync.
    pub fn incarnation(&self) -> Option<u64> {
        self.node.storage.log().incarnation().filter(|_| self.node.sync_state.has_caught_up())
    }

    /// Whether a sync of this node's disk has not returned for 10 s.
    pub fn disk_hangs(&self) -> bool {
        self.disk.hangs()
    }

    /// Whether reads are waiting for the peer that this node fills from, and it has fallen silent.
    pub fn is_starved(&self) -> bool {
        self.node.lifecycle.fill().is_some_and(|fill| fill.is_starved)
    }

    /// Where this node was admitted as a voter, whether or not it has caught up.
    pub fn admission(&self) -> Option<crate::AdmissionPoint> {
        match self.node.lifecycle.phase() {
            Phase::Preparing(admission_point) => admission_point,
            Phase::Voting(voter) => Some(voter.admission_point()),
            Phase::Recovering { .. } | Phase::Following { .. } => None,
        }
    }

    /// Tells every other node this one's load, which the cluster does not interpret. Call it several times a second.
    pub fn publish_load(&self, value: Bytes) {
        assert!(value.len() <= MAX_LOAD_BYTES, "a load is a few bytes");
        self.node.gossip.publish(value);
    }

    /// The latest load of each other node that has published one in the last three seconds.
    pub fn loads(&self) -> Vec<Load> {
        self.node.gossip.loads()
    }

    /// How long packets are queueing at this node's link: the smoothed round trip less the least seen, to the peer for
    /// which that is least. `None` if no peer has answered for two seconds, or there is none.
    pub fn queue_delay(&self) -> Option<Duration> {
        self.node.peers.detector().queue_delay()
    }

    /// Sets what answers requests to this node.
    pub fn set_handler(&self, handler: Handler) {
        self.node.service.set_handler(Some(handler));
    }

    /// Has the leader's handler answer `request`. It is handled at most once; the caller sets the time limit.
    pub async fn ask_leader(&self, request: Bytes) -> Result<Bytes, Error> {
        let body = within_limit(request)?;
        answer_of(self.call_leader(|| Request::Ask { body: body.clone(), leader_only: true }).await?)
    }

    /// Has the handler of the node `name` answer `request`.
    pub async fn ask(&self, name: &str, request: Bytes) -> Result<Bytes, Error> {
        answer_of(self.call(name, Request::Ask { body: within_limit(request)?, leader_only: false }).await?)
    }

    async fn call(&self, name: &str, request: Request) -> Result<Reply, Error> {
        let call = async {
            if self.node.identity.name().as_deref() == Some(name) {
                self.node.service.answer_anyone(request).await
            } else {
                self.node.peers.call(name, TrafficClass::Ask, request).await
            }
        };
        self.node.tasks.unless_stopped(call).await?
    }

    async fn call_leader(&self, request: impl Fn() -> Request) -> Result<Reply, Error> {
        let deadline = Instant::now() + LEADER_WAIT;
        while Instant::now() < deadline {
            if let Some(leader) = self.node.lifecycle.leader_name() {
                match self.call(&leader, request()).await {
                    Err(Error::NotLeader) => {}
                    outcome => return outcome,
                }
            }
            self.node.tasks.unless_stopped(sleep(Duration::from_millis(20))).await?;
        }
        Err(Error::unavailable("there is no leader"))
    }

    /// This node's own state.
    pub fn status(&self) -> NodeStatus {
        self.node.reporter.status()
    }

    /// Asks every voter and read replica for its state. Voters come first.
    pub async fn members(&self) -> Vec<Member> {
        self.node.surveyor.members().await
    }

    /// The IP addresses of nodes that are too old for this cluster, and are not among its members because they have no name.
    pub fn nameless_outdated_peers(&self) -> BTreeSet<String> {
        self.node.surveyor.nameless_outdated_peers()
    }

    /// The names of the voters, and of the read replicas that have called lately, whether or not they answer now.
    pub async fn known_names(&self) -> Vec<String> {
        self.node.surveyor.known_names().await
    }

    /// The read replicas that have held the cluster's data and do not answer now. The voters first forget those that are
    /// `gone`. A voter that does not answer is left out, and so still remembers them.
    pub async fn absent_replicas(&self, gone: &[String]) -> Vec<String> {
        self.absent(self.known_replicas(gone).await.into_iter().collect()).await
    }

    /// The read replicas that the source's record lists, once those that are `gone` have been taken off. It knows of those
    /// that restored or emptied voters have forgotten.
    pub async fn recorded_replicas(&self, gone: &[String]) -> Result<Vec<String>, Error> {
        let request = || Request::Replicas { forget: gone.to_vec(), record: Some(RecordedReplicas::List) };
        match self.call_leader(request).await? {
            Reply::Replicas(names) => Ok(names),
            _ => Err(unexpected_reply()),
        }
    }

    async fn known_replicas(&self, gone: &[String]) -> BTreeSet<String> {
        let membership = named(&self.node.storage.log().membership());
        // A learner keeps a list too, for when it votes.
        let learners = membership.learners.iter().filter(|_| !gone.is_empty()).cloned();
        let voters = Vec::from_iter(membership.voters().into_iter().chain(learners));
        let ask = async |voter: &String| match timeout(
            LEADER_WAIT,
            self.call(voter, Request::Replicas { forget: gone.to_vec(), record: None }),
        )
        .await
        {
            Ok(Ok(Reply::Replicas(names))) => names,
            _ => Vec::new(),
        };
        join_all(voters.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Those of `names` under which no node of this cluster answers.
    pub async fn absent(&self, names: Vec<String>) -> Vec<String> {
        self.node.surveyor.absent(names).await
    }

    /// Puts later entries in a new file, and returns the end of the earlier ones.
    pub async fn roll_log(&self) -> Result<u64, Error> {
        self.node.storage.log().roll().await.map_err(Error::unavailable)
    }

    /// Removes from this node's disk the entries before `end`, which [`Cluster::roll_log`] has returned, and the
    /// files of copies to and from it. It waits for a later entry to be applied, and for peers that are reading.
    pub async fn discard_before(&self, end: u64) -> Result<(), Error> {
        let node = self.node.clone();
        let discard = async move {
            node.service.exporter.end_all();
            node.uploader.iter().for_each(|uploader| uploader.make_way_for_erasure());
            node.importer.discard_staged().await.map_err(Error::unavailable)?;
            node.trimmer.discard_before(end).await;
            Ok(())
        };
        self.node.tasks.run(discard).await
    }

    /// `None` unless this node leads, and has an archive.
    pub fn archive_status(&self) -> Option<ArchiveStatus> {
        self.node.uploader.as_ref()?.status()
    }

    /// For the leader: the indexes of the entries that have been applied here, and that the archive lacks. `None` if there is
    /// no archive that this cluster may write.
    pub fn unarchived(&self) -> Option<std::ops::Range<u64>> {
        Some(self.node.uploader.as_ref()?.end()?..self.node.storage.applier().end())
    }

    /// For the leader: returns once the archive, if there is one, has all that was committed before the call.
    pub async fn sync_archive(&self) -> Result<(), Error> {
        let Some(uploader) = &self.node.uploader else { return Ok(()) };
        let late = |_| Err(Error::unavailable("it is behind"));
        timeout(2 * ARCHIVE_WAIT, uploader.sync(ARCHIVE_WAIT)).await.unwrap_or_else(late)
    }

    /// For the leader: returns once the archive holds nothing that the machine had dropped before the call, and says whether its
    /// store may keep old versions. With `is_reset`, all is uploaded afresh, even over another cluster's.
    pub async fn renew_archive(&self, is_reset: bool) -> Result<bool, Error> {
        let uploader = self
            .node
            .uploader
            .as_ref()
            .ok_or_else(|| Error::refused("the leader has no `archive` setting"))?;
        uploader.renew(is_reset, ARCHIVE_PATIENCE).await?;
        Ok(uploader.may_keep_versions().await)
    }

    /// Makes the running read replica at `name` (`host:port`) a voter, once it has been given a voter's
    /// data. Like the other changes of voters, it works from any node.
    pub async fn add_voter(&self, name: &str) -> Result<(), Error> {
        self.change(Some(name), None).await
    }

    /// Gives the read replica at `name` a voter's data, and no vote. It can then [recover](Cluster::recover) the cluster.
    pub async fn add_learner(&self, name: &str) -> Result<(), Error> {
        self.request_change(MembershipChange { add: None, remove: None, learner: Some(name.to_owned()) })
            .await
    }

    /// Removes a voter or a learner. If it is running, it becomes a read replica.
    pub async fn remove_voter(&self, name: &str) -> Result<(), Error> {
        self.change(None, Some(name)).await
    }

    /// Adds `new` and removes `old` in one change.
    pub async fn replace_voter(&self, old: &str, new: &str) -> Result<(), Error> {
        self.change(Some(new), Some(old)).await
    }

    async fn change(&self, add: Option<&str>, remove: Option<&str>) -> Result<(), Error> {
        let (add, remove) = (add.map(str::to_owned), remove.map(str::to_owned));
        self.request_change(MembershipChange { add, remove, learner: None }).await
    }

    async fn request_change(&self, change: MembershipChange) -> Result<(), Error> {
        self.require_peers()?;
        [&change.add, &change.remove, &change.learner]
            .into_iter()
            .flatten()
            .try_for_each(|it| check_name(it))?;
        // Waits out an election, because the voter to be replaced may be a leader that has only just died.
        let _ = self.barrier().await;
        self.call_leader(|| Request::Change(change.clone())).await.map(drop)
    }

    fn require_peers(&self) -> Result<(), Error> {
        if self.node.identity.is_alone() {
            Err(Error::refused("this node was started without --peers"))
        } else {
            Ok(())
        }
    }

    /// If this node leads and is not the only voter, passes the lead to the most advanced other one.
    pub async fn hand_over(&self) -> Result<(), Error> {
        let Some(voter) = self.node.lifecycle.voter() else { return Ok(()) };
        self.node.tasks.run(async move { voter.hand_over().await }).await
    }

    /// Starts the cluster on an operator's word that the voters which do not answer, and any other cluster that owns
    /// the source, are gone for good. Unless a majority answers, this node becomes the only voter. Refused while a
    /// leader, or a voter with more of the log, can be reached.
    pub async fn recover(&self) -> Result<(), Error> {
        let node = self.node.clone();
        let recovery = async move {
            node.discovery.force_start().await?;
            while node.barrier.pass().await.is_err() {}
            Ok(())
        };
        let late = |_| Err(Error::unavailable("the recovery has not finished yet"));
        self.node.tasks.run(async move { timeout(RECOVERY_TIME, recovery).await.unwrap_or_else(late) }).await
    }

    /// Replaces this node's machine and log with a peer's copy, in the background. Refused if this node is
    /// the only voter. Calling it again while that goes on does nothing.
    pub fn refill(&self) -> Result<(), Error> {
        self.require_peers()?;
        if named(&self.node.storage.log().membership()).voters().into_iter().eq(self.node.identity.name()) {
            return Err(Error::refused("this node is the only voter, so no peer has its data"));
        }
        self.node.storage.request_refill();
        Ok(())
    }

    /// Resolves if the node stops for good, as it does when a write to disk fails.
    pub async fn failed(&self) -> Failure {
        self.node.tasks.failed().await
    }

    /// Stops the node, flushes the machine, and frees the port and the directory.
    pub async fn shutdown(&self) {
        let node = &self.node;
        let _ = self.sync_archive().await;
        node.tasks.stop();
        node.tasks.ended().await;
        let _paused = node.storage.applier().pause().await;
        // A log that stops short of the machine would cost a copy after a cold start.
        let _ = node.storage.log().write_behind().await;
        if node.storage.log().contents() != Contents::Void
            && let Err(error) = node.storage.applier().flush().await
        {
            tracing::warn!(%error, "could not flush before stopping; the log will be replayed");
        }
        self.resources.release();
    }

    /// Resolves once the node has been shut down or dropped, and the writes that it had begun are over. Until then its threads
    /// may still change its directory and its machine.
    pub fn settled(&self) -> impl Future<Output = ()> + use<> {
        self.node.tasks.clone().settled()
    }

    /// Stops a read replica for good. Once `wipe` has deleted its data, the voters and the source's record forget its name,
    /// so that no erasure waits for it. Nothing is received in between, and nothing is forgotten if `wipe` fails.
    pub async fn depart(&self, wipe: impl Future<Output = std::io::Result<()>>) -> Result<(), Error> {
        let node = &self.node;
        let (name, membership) = (self.status().name, named(&node.storage.log().membership()));
        node.tasks.stop();
        node.tasks.ended().await;
        let _paused = node.storage.applier().pause().await;
        // This leaves the store's own threads nothing to write.
        let _ = node.storage.applier().flush().await;
        node.storage.log().close();
        let outcome = match wipe.await {
            Ok(()) => node.sign_off.send(name, &membership.voters(), &membership.learners).await,
            Err(error) => Err(Error::unavailable(error)),
        };
        self.resources.release();
        outcome
    }
}

fn answer_of(reply: Reply) -> Result<Bytes, Error> {
    match reply {
        Reply::Answer(body) => Ok(body),
        _ => Err(unexpected_reply()),
    }
}
