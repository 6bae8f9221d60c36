//! Keeps the cluster's list of devices. Each node tells every voter of its streams, a little at a time, and a voter takes
//! what it may have missed from the other voters' lists.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bucketsync_devices::{Device, DeviceList, Limits, Page, Query, SentCheckpoint};
use bucketsync_ingest::Refusal;
use bucketsync_server::Connection;
use futures::future::join_all;
use tokio::sync::{Mutex, SetOnce};
use tokio::time::sleep;
use tracing::warn;

use super::{Node, Question, blocking};

const TICK: Duration = Duration::from_secs(1);
/// How often an open stream is reported again.
const REFRESH: Duration = Duration::from_secs(600);
/// One that was last seen open longer ago has lost its node.
pub const CONNECTED_FOR: Duration = Duration::from_secs(900);
/// A node reports this many open streams in a tick, and as many ended ones, or more if it has very many. That spreads a
/// wave over minutes.
const NEWS_PER_TICK: usize = 100;
/// While this many streams start in a tick, or the node is overloaded, it reports nothing, up to a limit.
const WAVE_ARRIVALS: u64 = 50;
const LONGEST_WAVE: Duration = Duration::from_secs(120);
/// For a voter that does not answer. It fetches the others' lists when it starts again.
const KEPT_SIGHTINGS: usize = 20_000;
const PAGE: usize = 2_000;
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// How often a voter fetches the others' lists, for the sightings that a node could not bring it before it died.
const FETCH_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const FETCH_RETRY: Duration = Duration::from_secs(30);
/// Saving and fetching each take about one part in this many of a core, unless memory runs short.
const SAVE_SHARE: u32 = 100;
const FETCH_SHARE: u32 = 4;
/// A device with a longer user id is not listed.
const MAX_USER_ID_BYTES: usize = 1024;

pub struct Devices {
    list: Arc<DeviceList>,
    loaded: SetOnce<()>,
    /// Whether it has asked the other voters for their lists since it became a voter.
    is_current: AtomicBool,
    /// What each voter has yet to be told.
    outboxes: Mutex<BTreeMap<String, VecDeque<Device>>>,
}

impl Devices {
    pub fn new(path: &Path) -> Result<Self> {
        let list = DeviceList::new(path, Limits::default())?.into();
        Ok(Self { list, loaded: SetOnce::new(), is_current: false.into(), outboxes: Mutex::default() })
    }

    pub fn add(&self, sightings: &[Device]) -> Result<(), Refusal> {
        self.list
            .add(sightings)
            .then_some(())
            .ok_or_else(|| Refusal::Unavailable("its list of devices is behind".into()))
    }

    /// Unless `as_it_is`, it refuses while other voters may know more.
    pub async fn find(&self, query: Query, as_it_is: bool) -> Result<Page, Refusal> {
        if !as_it_is && !self.is_current.load(Relaxed) {
            return Err(Refusal::Unavailable("it is still fetching the other voters' lists".into()));
        }
        self.with_list(move |list| list.find(&query))
            .await
            .map_err(|error| Refusal::Unavailable(error.to_string()))
    }

    pub async fn erase(&self, ids: Option<Vec<String>>) -> std::io::Result<()> {
        self.with_list(move |list| list.erase(ids.as_deref(), now_ms())).await
    }

    async fn with_list<T: Send + 'static>(&self, work: impl FnOnce(&DeviceList) -> T + Send + 'static) -> T {
        self.loaded.wait().await;
        let list = self.list.clone();
        blocking(move || work(&list)).await
    }

    async fn save(&self) {
        if self.list.unsaved_share() > 0.0
            && let Err(error) = self.with_list(DeviceList::save).await
        {
            warn!("cannot save the list of devices: {error}");
            sleep(FETCH_RETRY).await;
        }
    }
}

pub fn now_ms() -> u64 {
    (bucketsync_model::unix_micros(SystemTime::now()) / 1000) as u64
}

/// Never returns.
pub async fn track(node: &Arc<Node>) {
    let reporting = async {
        let (mut streams_started, mut calm_at) = (0, Instant::now());
        loop {
            sleep(TICK).await;
            let stats = node.server.stats();
            let arrivals =
                stats.streams_started - std::mem::replace(&mut streams_started, stats.streams_started);
            if arrivals < WAVE_ARRIVALS && stats.short_of.is_none() {
                calm_at = Instant::now();
            } else if calm_at.elapsed() < LONGEST_WAVE {
                continue;
            }
            report(node, NEWS_PER_TICK).await;
        }
    };
    let keeping = async {
        let list = node.devices.list.clone();
        blocking(move || list.load()).await;
        _ = node.devices.loaded.set(());
        tokio::join!(keep_saved(&node.devices), keep_current(node));
    };
    tokio::join!(reporting, keeping);
}

/// For a node that stops, after its tablets have left.
pub async fn hand_in(node: &Arc<Node>) {
    while report(node, PAGE).await {}
    node.devices.save().await;
}

/// Returns whether there was any news.
async fn report(node: &Arc<Node>, count: usize) -> bool {
    let (voters, mut outboxes) = (node.cluster.status().voters, node.devices.outboxes.lock().await);
    if voters.is_empty() {
        return false;
    }
    let news = node.server.take_news(count, REFRESH).into_iter();
    let news: Vec<_> = news.filter(|it| it.user_id.len() <= MAX_USER_ID_BYTES).map(sighting).collect();
    outboxes.retain(|name, _| voters.contains(name));
    for name in voters {
        let outbox = outboxes.entry(name).or_default();
        outbox.extend(news.iter().cloned());
        outbox.drain(..outbox.len().saturating_sub(KEPT_SIGHTINGS));
    }
    let send = async |(name, outbox): (&String, &mut VecDeque<Device>)| {
        let count = outbox.len().min(news.len() + NEWS_PER_TICK);
        let batch = Question::Sightings(outbox.range(..count).cloned().collect());
        if count > 0 && node.ask::<()>(name, batch, TICK).await.is_ok() {
            outbox.drain(..count);
        }
    };
    join_all(outboxes.iter_mut().map(send)).await;
    !news.is_empty()
}

fn sighting(stream: Connection) -> Device {
    let sent = |id| SentCheckpoint { unix_ms: stream.completed_unix_ms, id, is_empty: stream.is_revoked };
    Device {
        last_checkpoint: stream.last_checkpoint.map(sent),
        user_id: stream.user_id,
        client_id: stream.client_id,
        connected_unix_ms: stream.started_unix_ms,
        last_contact_unix_ms: stream.started_unix_ms + stream.duration_ms,
        ended: stream.ended.map(Into::into),
        sdk: stream.user_agent,
        app_metadata: serde_json::to_string(&stream.app_metadata).expect("it is a map of strings"),
    }
}

async fn keep_saved(devices: &Devices) {
    let mut due = Instant::now();
    loop {
        sleep(TICK).await;
        let started = Instant::now();
        if started >= due || devices.list.unsaved_share() > 0.5 {
            devices.save().await;
            due = started + started.elapsed() * SAVE_SHARE;
        }
    }
}

/// A former voter keeps its list, so a new voter also asks the voters that it has seen.
async fn keep_current(node: &Arc<Node>) {
    let (mut next_fetch, mut former) = (BTreeMap::new(), BTreeSet::new());
    loop {
        let status = node.cluster.status();
        if status.voters.contains(&status.name) {
            let others = std::mem::take(&mut former).into_iter().chain(status.voters);
            for name in others.filter(|name| *name != status.name) {
                if next_fetch.get(&name).is_none_or(|due| *due <= Instant::now()) {
                    let pause = if fetch(node, &name).await.is_ok() { FETCH_INTERVAL } else { FETCH_RETRY };
                    next_fetch.insert(name, Instant::now() + pause);
                }
            }
            node.devices.is_current.store(true, Relaxed);
        } else {
            (next_fetch, former) = (BTreeMap::new(), status.voters.into_iter().collect());
            node.devices.is_current.store(false, Relaxed);
        }
        sleep(TICK / 4).await;
    }
}

async fn fetch(node: &Arc<Node>, name: &str) -> Result<(), Refusal> {
    let mut query = Query { limit: PAGE, ..Query::default() };
    loop {
        let (started, question) =
            (Instant::now(), Question::Devices { query: query.clone(), as_it_is: true });
        let page: Page = node.ask(name, question, ANSWER_LIMIT).await?;
        let took = started.elapsed();
        while node.devices.add(&page.devices).is_err() {
            sleep(TICK).await;
        }
        query.from = page.next;
        if query.from.is_none() {
            return Ok(());
        }
        sleep(took * (FETCH_SHARE - 1)).await;
    }
}
