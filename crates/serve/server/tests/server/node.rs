//! A server with a store of its own, and a backend that the test controls.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use bucketsync_client::{self as client, Completion, Connection, Mode, Tablet, Transport};
use bucketsync_model::{
    BatchBuilder, Catalog, Change, Era, Event, Replaced, Row, WriteCheckpoint, WriteFloor, WriteRequest,
    write_checkpoint_bucket,
};
use bucketsync_server::{AuthOptions, Backend, Load, Options, Server, Unavailable, WriteRefusal};
use bucketsync_store::Store;
use bucketsync_stream::Hub;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::keys::{Signer, claims};

pub const PATIENCE: Duration = Duration::from_secs(30);

pub const SYNC_CONFIG: &str = "
bucket_definitions:
  mine:
    parameters: SELECT request.user_id() AS owner
    data: [SELECT * FROM items WHERE owner = bucket.owner]
  asked:
    accept_potentially_dangerous_queries: true
    parameters: SELECT value AS list FROM json_each(request.parameters() -> 'lists')
    data: [SELECT * FROM items WHERE list = bucket.list]
";

pub struct Node {
    pub server: Server,
    pub hub: Arc<Hub>,
    pub address: SocketAddr,
    pub cluster: Arc<Cluster>,
    _serving: JoinSet<std::io::Result<()>>,
    _directory: tempfile::TempDir,
}

/// Stands in for the source, the leader and the log.
pub struct Cluster {
    pub readiness: watch::Sender<Result<(), Unavailable>>,
    pub barrier_open: watch::Sender<bool>,
    pub peer_is_ready: watch::Sender<bool>,
    /// While this is false, write checkpoints wait.
    pub source_is_current: watch::Sender<bool>,
    pub peer_loads: Mutex<Vec<Load>>,
    /// The delays that the next readings give, in turn and over again.
    pub link_delays: Mutex<VecDeque<Duration>>,
    pub store: Arc<Store>,
    buckets: Mutex<HashMap<String, LiveRows>>,
}

/// Each row's op and data, by its id.
type LiveRows = BTreeMap<String, (Replaced, String)>;

pub fn options() -> Options {
    let keys = vec![Signer::usual().jwk.to_string()];
    let auth = AuthOptions { audience: vec!["app".into()], keys, ..Default::default() };
    let mut options = Options { auth, ..Default::default() };
    options.limits.catch_up_threads = 2;
    options
}

pub fn token(user: &str) -> String {
    Signer::usual().sign(&claims(json!({"sub": user})))
}

/// Waits until `check` holds.
pub async fn eventually(what: &str, mut check: impl FnMut() -> bool) {
    let wait = async {
        while !check() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("never happened: {what}"));
}

impl Node {
    pub async fn start(options: Options) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), Default::default()).unwrap();
        let (readiness, barrier_open) = (watch::Sender::new(Ok(())), watch::Sender::new(true));
        let cluster = Arc::new(Cluster {
            readiness,
            barrier_open,
            peer_is_ready: watch::Sender::new(false),
            source_is_current: watch::Sender::new(true),
            peer_loads: Mutex::default(),
            link_delays: Mutex::new([Duration::ZERO].into()),
            store: store.clone(),
            buckets: Mutex::default(),
        });

        cluster.deploy(1, SYNC_CONFIG);

        let hub = Hub::new(store, Default::default());
        let server = Server::new(options, hub.clone(), cluster.clone()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let admin = Router::new().route("/admin/hello", axum::routing::get(async || "hello"));
        let (mut serving, handle) = (JoinSet::new(), server.clone());
        serving.spawn(async move { handle.serve(listener, admin).await });
        Self { server, hub, address, cluster, _serving: serving, _directory: directory }
    }

    pub fn bucket(user: &str) -> String {
        format!("mine#t{}", json!([user]))
    }

    /// Commits rows of about `size` bytes that compress a little, with ids from `ids`.
    pub fn write(&self, user: &str, ids: std::ops::Range<u32>, size: usize) {
        let noise = || (0..size / 16).map(|_| format!("{:016x}", rand::random::<u64>())).collect::<String>();
        let rows = ids
            .map(|id| (id.to_string(), json!({"id": id, "note": "\"é\"\n", "noise": noise()}).to_string()));
        self.cluster.put(&Self::bucket(user), rows);
    }

    pub async fn connect(&self, user: &str, transport: Transport) -> Device {
        let mut tablet = Tablet::new(format!("device-of-{user}"), Mode::Full);
        let connection = self.open(&token(user), &tablet.connect(), transport).await.unwrap();
        Device { tablet, connection, transport }
    }

    pub async fn open(
        &self,
        jwt: &str,
        request: &[u8],
        how: Transport,
    ) -> Result<Connection, client::TransportError> {
        Connection::open(&format!("http://{}", self.address).parse().unwrap(), jwt, request, how).await
    }

    /// Follows the stream until the device has verified the newest checkpoint, and compares its rows with ours.
    pub async fn assert_catches_up(&self, device: &mut Device, user: &str) {
        let newest = self.cluster.store.head(&Self::bucket(user)).unwrap().last_op.wire().0;
        while device.next_completion().await.checkpoint < newest {}
        let buckets = self.cluster.buckets.lock();
        let expected =
            buckets.get(&Self::bucket(user)).into_iter().flatten().map(|(_, (_, data))| data.as_str());
        let sorted = |mut rows: Vec<&str>| {
            rows.sort_unstable();
            rows.join("\n")
        };
        assert!(sorted(device.tablet.rows().map(|(_, data)| data).collect()) == sorted(expected.collect()));
    }

    /// Why the user's latest stream ended, once it has.
    pub async fn end_of(&self, user: &str) -> &'static str {
        let end = || self.server.connections(user).first()?.ended;
        eventually("the stream ends", || end().is_some()).await;
        end().unwrap()
    }
}

impl Cluster {
    pub fn put(&self, bucket: &str, rows: impl IntoIterator<Item = (String, String)>) {
        let mut buckets = self.buckets.lock();
        let live = buckets.entry(bucket.into()).or_default();
        let mut batch = BatchBuilder::new(self.store.published());
        for (id, data) in rows {
            let row = Row { object_type: "items", object_id: &id, subkey: "k", data: &data };
            let change = Change::Put { replaces: live.get(&id).map(|(replaced, _)| *replaced) };
            let put = Replaced {
                id: batch.push(bucket, change, &row, row.digest()),
                digest: row.digest(),
                size: row.size(),
            };
            live.insert(id, (put, data));
        }
        self.publish(batch);
    }

    /// The row must have been put only once.
    pub fn remove(&self, bucket: &str, id: &str) {
        let (replaces, _) = self.buckets.lock().get_mut(bucket).unwrap().remove(id).unwrap();
        let row = Row { object_type: "items", object_id: id, subkey: "k", data: "" };
        let mut batch = BatchBuilder::new(self.store.published());
        batch.push(bucket, Change::Remove { replaces, born: replaces.id }, &row, row.digest());
        self.publish(batch);
    }

    /// The buckets keep their names.
    pub fn deploy(&self, version: u64, config: &str) {
        let plan = bucketsync_rules::Plan::compile(config).unwrap();
        let prefixes =
            plan.definitions().iter().map(|each| (each.fingerprint, format!("{}#t", each.name))).collect();
        let mut batch = BatchBuilder::new(self.store.published().max(Era::FIRST.start()));
        batch.event(Event::Activate(Catalog {
            joins: Default::default(),
            seals: Default::default(),
            fit: Default::default(),
            layout: Default::default(),
            version,
            config: config.into(),
            language_revision: plan.revision() as u32,
            prefixes,
        }));
        self.publish(batch);
    }

    pub fn hold(&self, prefix: &str) {
        let mut batch = BatchBuilder::new(self.store.published());
        batch.event(Event::Hold(bucketsync_model::Holds([prefix.into()].into())));
        self.publish(batch);
    }

    pub fn revoke(&self, user: &str) {
        self.order(user, None, None);
    }

    pub fn order(&self, user: &str, client: Option<&str>, tokens_until_unix_ms: Option<u64>) {
        let (user_id, mut batch) = (user.into(), BatchBuilder::new(self.store.published()));
        let order = bucketsync_model::Revocation {
            user_id,
            client_id: client.map(Into::into),
            unix_ms: 1,
            is_in_force: true,
            tokens_until_unix_ms,
        };
        batch.event(Event::Revoke(vec![order].into()));
        self.publish(batch);
    }

    fn raise_write_floor(&self, floor: WriteFloor) {
        let mut batch = BatchBuilder::new(self.store.published());
        batch.event(Event::RaiseWriteFloor(floor));
        self.publish(batch);
    }

    fn publish(&self, batch: BatchBuilder) {
        self.store.apply(self.store.applied() + 1, &batch.finish(true, 0).unwrap().0).unwrap();
    }
}

impl Backend for Cluster {
    fn open_era(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        Box::pin(async { Err(Unavailable("this cluster has one era".into())) })
    }

    fn readiness(&self) -> watch::Receiver<Result<(), Unavailable>> {
        self.readiness.subscribe()
    }

    fn is_leader(&self) -> bool {
        false
    }

    fn staleness(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    fn report_load(&self, _: Option<Load>) {}

    fn peer_loads(&self) -> Vec<Load> {
        self.peer_loads.lock().clone()
    }

    fn link_delay(&self) -> Duration {
        let mut delays = self.link_delays.lock();
        delays.rotate_left(1);
        delays[0]
    }

    fn has_ready_peer(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { *self.peer_is_ready.borrow() })
    }

    fn read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        Box::pin(async {
            self.barrier_open.subscribe().wait_for(|open| *open).await.unwrap();
            Ok(())
        })
    }

    fn write_checkpoint(
        &self,
        user: String,
        client: String,
        request: WriteRequest,
    ) -> BoxFuture<'_, Result<u64, WriteRefusal>> {
        Box::pin(async move {
            self.source_is_current.subscribe().wait_for(|current| *current).await.unwrap();
            let bucket = write_checkpoint_bucket(&user, &client);
            let stored = self.buckets.lock().get(&bucket).map(|rows| rows[""].1.parse().unwrap());
            let mut floor = self.store.snapshot().write_floor();
            if !matches!(request, WriteRequest::Choose(_)) {
                floor = floor.next(0);
                self.raise_write_floor(floor);
            }
            let record = WriteCheckpoint::after(stored, request, floor);
            self.put(&bucket, [(String::new(), record.to_string())]);
            Ok(record.carried(floor))
        })
    }
}

pub struct Device {
    pub tablet: Tablet,
    pub connection: Connection,
    pub transport: Transport,
}

impl Device {
    pub async fn next_completion(&mut self) -> Completion {
        loop {
            let line = tokio::time::timeout(PATIENCE, self.connection.next_line()).await.unwrap().unwrap();
            let line = line.expect("the stream is open");
            if let client::Event::Complete(done) = self.tablet.receive(self.transport.format(), line).unwrap()
            {
                return done;
            }
        }
    }

    /// The `token_expires_in` lines from here to a clean end of the stream, which on RSocket is an error.
    pub async fn notices_until_end(&mut self, rsocket_code: &str) -> Vec<i32> {
        let mut notices = Vec::new();
        loop {
            let line = match tokio::time::timeout(PATIENCE, self.connection.next_line()).await.unwrap() {
                Ok(Some(line)) => line,
                Ok(None) if matches!(self.transport, Transport::Http(..)) => return notices,
                Err(client::TransportError::Refused(why)) if why.contains(rsocket_code) => return notices,
                other => panic!("{other:?}"),
            };
            if let client::Event::TokenExpiresIn(left) =
                self.tablet.receive(self.transport.format(), line).unwrap()
            {
                notices.push(left);
            }
        }
    }
}

pub fn every_transport() -> impl Iterator<Item = Transport> + Clone {
    use client::{Encoding::*, Format::*};
    let over_http =
        [Ndjson, Bson].map(|format| [Identity, Gzip, Zstd].map(|encoding| Transport::Http(format, encoding)));
    over_http.into_iter().flatten().chain([Transport::WebSocket, Transport::DeflatedWebSocket])
}

pub fn error_code(body: &Value) -> &str {
    body["error"]["code"].as_str().unwrap_or_default()
}
