//! Commands and cursors on the primary, with their replies left as bytes.
//!
//! The driver's own change streams and cursors retry and resume unasked, and hide what a resume must be judged by.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bucketsync_source_api::{Error, Position, Result, TableName};
use mongodb::ClientSession;
use mongodb::bson::{Bson, Document, RawDocument, RawDocumentBuf, Timestamp, doc};
use mongodb::error::ErrorKind;
use mongodb::event::EventHandler;
use mongodb::event::cmap::CmapEvent;
use mongodb::options::{ClientOptions, ReadConcern, ReadPreference, ServerAddress, ServerMonitoringMode};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::ConnectOptions;
use crate::runtime::{clean_up, driven};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// For how many of those a change stream may be silent, if its server will not say whether it is at work.
const UNEXPLAINED_SILENCES: u32 = 10;
/// As a `maxTimeMS`, it undoes the server's `defaultMaxTimeMS`, which counts all of a cursor's batches together.
pub const NO_TIME_LIMIT: i32 = 0;
/// That of MongoDB 7.0.
const MIN_WIRE_VERSION: i32 = 21;
/// That of 8.0.
const CAPPED_SNAPSHOTS_WIRE_VERSION: i32 = 25;
const PRESUMED_TLS: &str =
    "TLS is on by default, so `uri` may need `tlsCAFile=...`, or `tls=false` for a server with none";
const UNINITIATED: &str = "MongoDB's replica set has not been initiated, or this server is no longer a member of it; \
                           run `rs.initiate()` in mongosh, or correct `uri`";

/// A cluster time: seconds since 1970, and then a count within the second.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Time(pub u64);

impl Time {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn seconds(self) -> u64 {
        self.0 >> 32
    }
}

impl From<Timestamp> for Time {
    fn from(Timestamp { time, increment }: Timestamp) -> Self {
        Self(u64::from(time) << 32 | u64::from(increment))
    }
}

impl From<Time> for Timestamp {
    fn from(Time(time): Time) -> Self {
        Self { time: (time >> 32) as u32, increment: time as u32 }
    }
}

impl From<Time> for Position {
    fn from(Time(time): Time) -> Self {
        Self(time)
    }
}

/// An error, with the server's code for it if it has one.
#[derive(Debug)]
pub struct Failure {
    pub code: Option<i32>,
    error: Error,
}

impl Failure {
    pub const UNAUTHORIZED: i32 = 13;
    const LOCK_TIMEOUT: i32 = 24;
    const CURSOR_NOT_FOUND: i32 = 43;
    pub const SNAPSHOT_TOO_OLD: i32 = 239;
    const SNAPSHOT_UNAVAILABLE: i32 = 246;
    pub const DUPLICATE_KEY: i32 = 11_000;

    fn of_server(code: i32, message: &str) -> Self {
        let said = format!("MongoDB says: {message:.600} (code {code})");
        let error = match code {
            Self::UNAUTHORIZED => {
                Error::Lasting(format!("{said}; `bucketsync validate` prints the grant that is missing"))
            }
            _ => Error::Transient(said),
        };
        Self { code: Some(code), error }
    }

    /// Whether a scan can go on from its last id, under a later snapshot. A server closes a cursor that is left idle.
    pub fn ends_only_cursor(&self) -> bool {
        self.is_of_snapshot() || self.code == Some(Self::CURSOR_NOT_FOUND)
    }

    pub fn is_of_snapshot(&self) -> bool {
        matches!(self.code, Some(Self::SNAPSHOT_TOO_OLD | Self::SNAPSHOT_UNAVAILABLE))
    }
}

impl From<mongodb::error::Error> for Failure {
    fn from(error: mongodb::error::Error) -> Self {
        match *error.kind {
            ErrorKind::Command(error) => Self::of_server(error.code, &error.message),
            ErrorKind::Authentication { message, .. } if message.contains("Authentication failed") => {
                Error::Lasting(
                    "MongoDB refused the login: check the user, the password and `authSource`".into(),
                )
                .into()
            }
            kind @ (ErrorKind::InvalidArgument { .. }
            | ErrorKind::InvalidTlsConfig { .. }
            | ErrorKind::IncompatibleServer { .. }) => {
                Error::Lasting(format!("cannot use MongoDB: {kind}")).into()
            }
            // A member that is starting says the same for a moment.
            ErrorKind::ServerSelection { message, .. }
                if message.contains("RsGhost") && !message.contains("RsSecondary") =>
            {
                Error::Transient(UNINITIATED.into()).into()
            }
            kind => Error::Transient(format!("cannot reach MongoDB's primary: {kind}")).into(),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { code: None, error }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

pub fn malformed(error: mongodb::bson::error::Error) -> Error {
    Error::protocol(error.to_string())
}

/// It fails for good once it has lost the primary that it first met, which may come back restored from a backup.
pub struct Client {
    driver: mongodb::Client,
    pub options: ConnectOptions,
    /// Why it is of no further use.
    end: watch::Sender<Option<String>>,
}

/// What a server says of itself.
#[derive(Clone)]
pub struct Hello {
    pub host: String,
    /// Of the server's process.
    pub run: u64,
    /// If not, that is random.
    names_run: bool,
    /// Of that process's present time as the primary. While it lasts, the oplog loses nothing that a majority had.
    pub reign: u64,
    pub has_snapshots_of_capped: bool,
    /// Why it cannot be a source, and what to do about that.
    pub refusal: Option<(String, &'static str)>,
}

impl Client {
    pub async fn connect(options: &ConnectOptions) -> Result<(Arc<Self>, Hello)> {
        Self::start(options, driven(options.for_driver()).await.map_err(Failure::from)?).await
    }

    /// What the primary says to a new client. That needs no login, and opens as few connections as the driver can.
    pub async fn greet(options: &ConnectOptions) -> Result<Hello> {
        let mut settings = driven(options.for_driver()).await.map_err(Failure::from)?;
        (settings.credential, settings.min_pool_size) = (None, None);
        settings.server_monitoring_mode = Some(ServerMonitoringMode::Poll);
        Ok(Self::start(options, settings).await?.1)
    }

    async fn start(options: &ConnectOptions, mut settings: ClientOptions) -> Result<(Arc<Self>, Hello)> {
        let (end, primary) = (watch::Sender::new(None), Arc::new(OnceLock::new()));
        let (ender, watched) = (end.clone(), primary.clone());
        settings.cmap_event_handler = Some(EventHandler::callback(move |event| {
            if let CmapEvent::PoolCleared(cleared) = event
                && watched
                    .get()
                    .is_some_and(|it: &Option<_>| it.as_ref().is_none_or(|it| *it == cleared.address))
            {
                ender.send_replace(Some(format!("lost the connection to MongoDB at {}", cleared.address)));
            }
        }));
        let is_direct = settings.direct_connection == Some(true);
        let driver =
            driven(async { mongodb::Client::with_options(settings) }).await.map_err(Failure::from)?;
        let client = Self { driver, options: options.clone(), end };
        let hello = match client.run("admin", doc! {"hello": 1}).await {
            Err(Failure { code: None, error: Error::Transient(why) }) if options.presumes_tls => {
                return Err(Error::Transient(format!("{why}; {PRESUMED_TLS}")));
            }
            reply => Hello::of(&reply?)?,
        };
        // A server that is reached directly may know itself by another address.
        _ = primary.set(ServerAddress::parse(&hello.host).ok().filter(|_| !is_direct));
        Ok((Arc::new(client), hello))
    }

    /// Fails every call from now on, and those under way.
    pub fn end(&self, why: &str) {
        self.end.send_replace(Some(why.into()));
    }

    pub async fn run(&self, database: &str, command: Document) -> Result<RawDocumentBuf, Failure> {
        self.send(database, raw(&command)?, None, COMMAND_TIMEOUT).await
    }

    /// Returns once a majority has the write on disk, and so all earlier ones.
    pub async fn write(&self, mut command: Document) -> Result<RawDocumentBuf, Failure> {
        command.insert(
            "writeConcern",
            doc! {"w": "majority", "j": true, "wtimeout": COMMAND_TIMEOUT.as_millis() as i64},
        );
        let reply = self.run(&self.options.database, command).await?;
        let first = reply.get_array("writeErrors").ok().and_then(|errors| errors.get_document(0).ok());
        if let Some(error) = first.or(reply.get_document("writeConcernError").ok()) {
            let (code, message) = (error.get_i32("code"), error.get_str("errmsg"));
            return Err(Failure::of_server(code.unwrap_or_default(), message.unwrap_or_default()));
        }
        Ok(reply)
    }

    async fn send(
        &self,
        database: &str,
        command: RawDocumentBuf,
        session: Option<&mut ClientSession>,
        patience: Duration,
    ) -> Result<RawDocumentBuf, Failure> {
        let (database, mut end) = (self.driver.database(database), self.end.subscribe());
        let command = database.run_raw_command(command);
        let reply = if let Some(session) = session { command.session(session) } else { command }.as_raw();
        tokio::select! {
            biased;
            Ok(why) = end.wait_for(Option::is_some) => Err(Error::Transient(why.clone().unwrap_or_default()).into()),
            reply = tokio::time::timeout(patience, Box::pin(driven(reply))) => match reply {
                Ok(reply) => Ok(reply?),
                Err(_) => Err(Error::Transient(format!("MongoDB has not answered for {patience:?}")).into()),
            },
        }
    }

    /// Whether a command has this collection to itself. Only a read in a transaction heeds that lock.
    pub async fn is_locked(&self, name: &TableName) -> Result<bool, Failure> {
        let mut session = driven(self.driver.start_session().into_future()).await?;
        driven(
            session
                .start_transaction()
                .read_concern(ReadConcern::local())
                .selection_criteria(ReadPreference::Primary.into())
                .into_future(),
        )
        .await?;
        let read =
            raw(&doc! {"find": &name.name, "limit": 1, "singleBatch": true, "projection": {"_id": 1}})?;
        let reply = self.send(&name.schema, read, Some(&mut session), COMMAND_TIMEOUT).await;
        clean_up(async move { _ = tokio::time::timeout(COMMAND_TIMEOUT, session.abort_transaction()).await });
        match reply {
            Err(Failure { code: Some(Failure::LOCK_TIMEOUT), .. }) => Ok(true),
            reply => reply.map(|_| false),
        }
    }

    /// Ends once a session's request has long gone unanswered, and the server is not at work on it. Its connection is then
    /// lost, which the driver would never notice. A change stream is rightly silent while it skips other collections' changes.
    async fn silence(&self, session: Option<Bson>) -> Error {
        let pipeline = [doc! {"$currentOp": {}}, doc! {"$match": {"lsid.id": session}}, doc! {"$count": "n"}];
        let mut unexplained = 0;
        while unexplained < UNEXPLAINED_SILENCES {
            tokio::time::sleep(READ_TIMEOUT).await;
            match self
                .run("admin", doc! {"aggregate": 1, "pipeline": &pipeline[..], "cursor": {}})
                .await
                .map(Batch)
            {
                Ok(found) if found.documents().is_ok_and(|mut it| it.next().is_some()) => {}
                Err(Failure { code: Some(_), .. }) => unexplained += 1,
                _ => break,
            }
        }
        Error::Transient("a connection to MongoDB has gone silent".into())
    }

    /// Runs a command that opens a cursor.
    pub fn read(self: &Arc<Self>, database: &str, command: RawDocumentBuf, batch_size: i32) -> Batches {
        self.open(database, command, doc! {"batchSize": batch_size}, READ_TIMEOUT)
    }

    /// The same for a change stream, which is waited for as long as [its server is at work](Self::silence).
    pub fn follow(self: &Arc<Self>, database: &str, command: RawDocumentBuf, batch_size: i32) -> Batches {
        self.open(database, command, doc! {"batchSize": batch_size, "maxTimeMS": 1000}, Duration::MAX)
    }

    fn open(
        self: &Arc<Self>,
        database: &str,
        command: RawDocumentBuf,
        more: Document,
        patience: Duration,
    ) -> Batches {
        let (sender, receiver) = mpsc::channel(1);
        let mut cursor =
            Cursor { client: self.clone(), database: database.into(), open: None, session: None };
        let task = tokio::spawn(async move {
            if let Err(failure) = cursor.drain(command, more, patience, &sender).await {
                _ = sender.send(Err(failure)).await;
            }
        });
        Batches { receiver, _task: AbortOnDropHandle::new(task) }
    }
}

pub fn raw(document: &Document) -> Result<RawDocumentBuf> {
    RawDocumentBuf::try_from(document).map_err(|error| Error::InvalidValue(error.to_string()))
}

impl Hello {
    /// Whether the two are of one server's process, or of one member if either names no process.
    pub fn is_same_server(&self, other: &Self) -> bool {
        if self.names_run && other.names_run { self.run == other.run } else { self.host == other.host }
    }

    fn of(reply: &RawDocument) -> Result<Self> {
        let refusal = if reply.get_str("msg").is_ok_and(|it| it == "isdbgrid") {
            Some(("this is a sharded cluster, which is not supported", "sync from a replica set"))
        } else if reply.get_bool("isreplicaset").is_ok_and(|it| it) {
            return Err(Error::Transient(UNINITIATED.into()));
        } else if reply.get_str("setName").is_err() {
            let fix =
                "start mongod with `--replSet rs0`, and run `rs.initiate()`; a set of one member will do";
            Some(("this is a standalone MongoDB server, which has no change stream", fix))
        } else if reply.get_i32("maxWireVersion").map_err(malformed)? < MIN_WIRE_VERSION {
            Some(("this server is older than MongoDB 7.0, which is not supported", "upgrade it"))
        } else if !reply.get_bool("isWritablePrimary").map_err(malformed)? {
            return Err(Error::Transient("the MongoDB server that `uri` names is not the primary".into()));
        } else {
            None
        };
        let process = reply.get_document("topologyVersion").and_then(|it| it.get_object_id("processId"));
        let run =
            process.as_ref().map_or_else(|_| rand::random(), |id| xxhash_rust::xxh3::xxh3_64(&id.bytes()));
        let election = reply.get_object_id("electionId").map(|it| it.bytes()).unwrap_or_default();
        Ok(Self {
            host: reply.get_str("me").unwrap_or_default().into(),
            names_run: process.is_ok(),
            run,
            reign: xxhash_rust::xxh3::xxh3_64_with_seed(&election, run),
            has_snapshots_of_capped: reply
                .get_i32("maxWireVersion")
                .is_ok_and(|it| it >= CAPPED_SNAPSHOTS_WIRE_VERSION),
            refusal: refusal.map(|(problem, fix)| (problem.into(), fix)),
        })
    }
}

/// A cursor's batches. The next is asked for while the last is being read, so that the server never waits for us.
pub struct Batches {
    receiver: mpsc::Receiver<Result<Batch, Failure>>,
    _task: AbortOnDropHandle<()>,
}

impl Batches {
    /// `None` once the server has closed the cursor. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Option<Batch>, Failure> {
        self.receiver.recv().await.transpose()
    }
}

pub struct Batch(RawDocumentBuf);

impl Batch {
    pub fn documents(&self) -> Result<impl Iterator<Item = Result<&RawDocument>>> {
        let cursor = self.0.get_document("cursor").map_err(malformed)?;
        let batch =
            cursor.get_array("nextBatch").or_else(|_| cursor.get_array("firstBatch")).map_err(malformed)?;
        let lost = || Error::protocol("a cursor gave something other than a document");
        Ok(batch.into_iter().map(move |it| it.map_err(malformed)?.as_document().ok_or_else(lost)))
    }
}

struct Cursor {
    client: Arc<Client>,
    database: String,
    /// Its collection and id, while the server has it.
    open: Option<(String, i64)>,
    session: Option<ClientSession>,
}

impl Cursor {
    async fn drain(
        &mut self,
        mut command: RawDocumentBuf,
        more: Document,
        patience: Duration,
        batches: &mpsc::Sender<Result<Batch, Failure>>,
    ) -> Result<(), Failure> {
        let session = self.client.driver.start_session().causal_consistency(false);
        self.session = Some(driven(session.into_future()).await?);
        loop {
            let session = self.session.as_ref().and_then(|it| it.id().get("id").cloned());
            let reply = tokio::select! {
                biased;
                reply = self.client.send(&self.database, command, self.session.as_mut(), patience) => reply?,
                error = self.client.silence(session) => return Err(error.into()),
            };
            let cursor = reply.get_document("cursor").map_err(malformed)?;
            let (id, namespace) =
                (cursor.get_i64("id").map_err(malformed)?, cursor.get_str("ns").map_err(malformed)?);
            let collection = namespace.split_once('.').map_or(namespace, |(_, collection)| collection);
            self.open = (id != 0).then(|| (collection.into(), id));
            let mut next = doc! {"getMore": id, "collection": collection};
            next.extend(more.clone());
            command = raw(&next)?;
            if batches.send(Ok(Batch(reply))).await.is_err() || id == 0 {
                return Ok(());
            }
        }
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        if let Some((collection, id)) = self.open.take() {
            let (database, session) = (self.client.driver.database(&self.database), self.session.take());
            clean_up(async move {
                let kill = database.run_command(doc! {"killCursors": collection, "cursors": [id]});
                _ = tokio::time::timeout(COMMAND_TIMEOUT, kill).await;
                drop(session);
            });
        }
    }
}
