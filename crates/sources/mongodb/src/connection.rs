//! The connector, and which database it has reached.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bucketsync_source_api::{
    self as api, Catalog, Confirmation, ControlRecord, Cursor, Error, Finding, Identity, Plan, Position,
    Presence, Proof, ReaderLock, Result, Resume, Resumed, ServerCheck, Wanted,
};
use mongodb::bson::doc;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::client::{Client, Hello, malformed};
use crate::control::{self, Control};
use crate::lease::{self, Lease};
use crate::privileges::Privileges;
use crate::reach::Reach;
use crate::snapshot::Snapshotter;
use crate::{ConnectOptions, catalog, stream, validate};

const REGRANTED: &str = "the privileges of MongoDB's user have changed";
const MOVED: &str = "MongoDB's address now leads to another server";
/// A new client opens two connections to the primary, and a provider may allow only 15 a second.
const CONFIRMATION_SPACING: Duration = Duration::from_millis(250);
/// How often a connection asks whether a new one would still find the same server and record.
const ADDRESS_LIFE: Duration = Duration::from_secs(5);

pub struct MongoDb(pub ConnectOptions);

#[async_trait]
impl api::Connector for MongoDb {
    fn address(&self) -> String {
        self.0.address()
    }

    fn default_schema(&self) -> String {
        self.0.database.clone()
    }

    async fn check(&self, wanted: &Wanted, _: Option<&Plan>) -> Result<Vec<Finding>> {
        validate::check(&self.0, wanted).await
    }

    async fn connect(&self) -> Result<Arc<dyn api::Connection>> {
        let (control, hello) = open(&self.0).await?;
        let _watch = AbortOnDropHandle::new(tokio::spawn(end_when_outdated(control.clone(), hello.clone())));
        Ok(Arc::new(Connection {
            control,
            hello,
            lease: Mutex::default(),
            presumed_id: Mutex::default(),
            has_all_read: false.into(),
            _watch,
        }))
    }
}

async fn open(options: &ConnectOptions) -> Result<(Control, Hello)> {
    let (client, hello) = Client::connect(options).await?;
    if let Some((problem, fix)) = hello.refusal {
        return Err(Error::Lasting(format!("{problem}; {fix}")));
    }
    let privileges = Privileges::of(&client).await?;
    Ok((Control::find(client, &privileges).await?, hello))
}

/// An address moves without closing connections. A server that refuses new ones is not left for that.
async fn end_when_outdated(control: Control, first: Hello) {
    let why = loop {
        tokio::time::sleep(ADDRESS_LIFE).await;
        match open(&control.client.options).await {
            Ok((_, hello)) if !hello.is_same_server(&first) => break MOVED,
            Ok((fresh, _)) if fresh.collection != control.collection => {
                break "the record is now kept in another collection";
            }
            _ => {}
        }
    };
    control.client.end(why);
}

struct Connection {
    control: Control,
    hello: Hello,
    lease: Mutex<Option<Lease>>,
    /// The known id, if the database has none. It may have lost it in a drop, or be another database: only an oplog
    /// that continues ours tells.
    presumed_id: Mutex<Option<String>>,
    /// Whether the oplog has shown the last change that was read, and so stands for every earlier one.
    has_all_read: AtomicBool,
    _watch: AbortOnDropHandle<()>,
}

impl Connection {
    /// Gives a database that could not be recognised an id of its own.
    async fn disown(&self) -> Error {
        let named = self.control.name(&new_id()).await;
        named.err().unwrap_or_else(|| {
            Error::Transient("nothing shows that this is the database which was synced".into())
        })
    }
}

fn new_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

#[async_trait]
impl api::Connection for Connection {
    /// The name is the database's own, and the random id that is kept in it.
    async fn identify(&self, known: Option<&str>) -> Result<Identity> {
        let prefix = format!("{}/", self.control.client.options.database);
        let id = match (self.control.identity().await?, known.and_then(|it| it.strip_prefix(&prefix))) {
            (Some(id), _) => id,
            (None, Some(known)) => self.presumed_id.lock().insert(known.into()).clone(),
            (None, None) => {
                self.control.name(&new_id()).await?;
                self.control
                    .identity()
                    .await?
                    .ok_or_else(|| Error::Transient("the database was dropped".into()))?
            }
        };
        Ok(Identity { database: prefix + &id, run: Some(self.hello.run) })
    }

    /// A replica set's members have one past, and so count as one server.
    async fn check_server(&self, cursor: Option<&str>, _: &[String]) -> Result<Option<ServerCheck>> {
        // Looking takes a write, which a database that was never ours is spared.
        let (Some(cursor), Some(_)) = (cursor, self.control.identity().await?) else { return Ok(None) };
        let presence = stream::find(&self.control, cursor).await?;
        self.has_all_read.store(matches!(presence, Presence::Present(_)), SeqCst);
        let seems_restored = matches!(presence, Presence::Lost(_));
        Ok(Some(ServerCheck { server: String::new(), objection: None, seems_restored }))
    }

    /// A database that has no id is not written to yet. It is disowned unless its oplog continues all that was read.
    async fn find(&self, cursor: &str) -> Result<Presence> {
        if self.has_all_read.load(SeqCst) {
            return Ok(Presence::Present(Proof::SameTransaction));
        } else if self.presumed_id.lock().is_some() {
            return Ok(Presence::Present(Proof::NotNeeded));
        }
        stream::find(&self.control, cursor).await
    }

    async fn instance(&self) -> Result<String> {
        Ok(format!("{} run {}", self.control.client.options.database, self.hello.run))
    }

    async fn start(&self) -> Result<(Position, Cursor)> {
        if self.presumed_id.lock().is_some() {
            return Err(self.disown().await);
        }
        stream::start(&self.control, &self.hello).await
    }

    async fn resume(&self, from: Resume) -> Result<Resumed> {
        let resumed = stream::resume(&self.control, &self.hello, from).await?;
        let presumed_id = self.presumed_id.lock().take();
        match (presumed_id, matches!(resumed, Resumed::Stream(_))) {
            (None, _) => {}
            (Some(id), true) => self.control.name(&id).await?,
            (Some(_), false) => return Err(self.disown().await),
        }
        Ok(resumed)
    }
}

#[async_trait]
impl api::Database for Connection {
    fn address(&self) -> String {
        format!("mongodb://{}/{}", self.hello.host, self.control.client.options.database)
    }

    async fn describe(&self, wanted: &Wanted) -> Result<Catalog> {
        let Control { client, reach, .. } = &self.control;
        let own = &client.options.database;
        if catalog::databases(wanted).iter().all(|it| it == own) {
            return catalog::describe(client, &self.hello, wanted).await;
        }
        let privileges = Privileges::of(client).await?;
        if Reach::of(&privileges, own) != *reach {
            client.end(REGRANTED);
            return Err(Error::Transient(REGRANTED.into()));
        }
        let (within, beyond) = reach.divide(&privileges, wanted);
        let mut catalog = catalog::describe(client, &self.hello, &within).await?;
        catalog.unusable.extend(beyond);
        Ok(catalog)
    }

    async fn snapshotter(&self) -> Result<Box<dyn api::Snapshotter>> {
        Ok(Box::new(Snapshotter(self.control.clone())))
    }
}

#[async_trait]
impl api::ControlStore for Connection {
    async fn record(&self) -> Result<ControlRecord> {
        self.control.record().await
    }

    async fn update_record(
        &self,
        read: &ControlRecord,
        field: &str,
        value: serde_json::Value,
    ) -> Result<bool> {
        self.control.update_record(read, field, value).await
    }

    async fn drop_record(&self) -> Result<()> {
        self.control.drop_record().await
    }

    async fn lock(&self, incarnation: u64, rank: u64, is_owner: bool) -> Result<ReaderLock> {
        Ok(match Lease::take(&self.control, incarnation, rank, is_owner).await? {
            Ok(lease) => {
                *self.lease.lock() = Some(lease);
                ReaderLock::Held
            }
            Err(refusal) => refusal,
        })
    }

    async fn lock_holder(&self) -> Result<Option<String>> {
        lease::live_holder(&self.control).await
    }

    async fn emit_marker(&self, content: &[u8]) -> Result<()> {
        self.control.emit(control::MARKER, &String::from_utf8_lossy(content)).await.map(drop)
    }

    /// A member that has been deposed within its set cannot commit the marker that follows.
    async fn confirm_primary(&self) -> Result<Confirmation> {
        match Client::greet(&self.control.client.options).await {
            Ok(hello) if hello.is_same_server(&self.hello) => Ok(Confirmation::Given),
            Ok(_) => {
                self.control.client.end(MOVED);
                Err(Error::Transient(MOVED.into()))
            }
            Err(error) => Ok(Confirmation::Withheld(format!(
                "it takes a new connection to see that MongoDB is still the primary, and that failed: {error}"
            ))),
        }
    }

    fn confirmation_spacing(&self) -> Duration {
        CONFIRMATION_SPACING
    }

    async fn clock(&self) -> Result<Duration> {
        let reply = self.control.client.run("admin", doc! {"hello": 1}).await?;
        let now = SystemTime::from(reply.get_datetime("localTime").map_err(malformed)?);
        Ok(now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }
}
