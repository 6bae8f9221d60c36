//! A private MongoDB replica set.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result};
use mongodb::bson::{Document, Timestamp, doc};
use mongodb::{Client, Database};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::process::{Process, Scratch, run};
use crate::{Certificates, Port, Source, wait_for};

const DATABASE: &str = "app";
const PASSWORD: &str = "test-only";
/// Small, so that it can be rolled over.
const OPLOG_MB: usize = 48;

#[derive(Clone, Debug)]
pub struct MongoDbBuilder {
    members: usize,
    version: u32,
    has_login: bool,
    tls: bool,
    is_standalone: bool,
    parameters: Vec<String>,
}

impl MongoDbBuilder {
    pub fn members(self, members: usize) -> Self {
        Self { members, ..self }
    }

    /// The major version: 7 by default, or else `BUCKETSYNC_MONGODB_VERSION`.
    pub fn version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// Requires a login. [`MongoDb::url`] has that of `root`.
    pub fn login(self) -> Self {
        Self { has_login: true, ..self }
    }

    /// Refuses connections without TLS.
    pub fn tls(self) -> Self {
        Self { tls: true, ..self }
    }

    pub fn standalone(self) -> Self {
        Self { is_standalone: true, ..self }
    }

    pub fn parameter(mut self, name: &str, value: impl std::fmt::Display) -> Self {
        self.parameters.push(format!("--setParameter={name}={value}"));
        self
    }

    /// Returns once there is a primary.
    pub async fn start(self) -> Result<MongoDb> {
        let members = (0..self.members).map(|_| Ok(Member { process: None, port: Port::reserve()? }));
        let (members, dir) = (members.collect::<Result<_>>()?, Scratch::new("bucketsync-mongodb-")?);
        let mut server = MongoDb { members, dir, settings: self, is_initiated: false };
        if server.settings.tls {
            let certificates = Certificates::generate()?;
            certificates.write_to(server.dir.path())?;
            fs::write(server.path("server.pem"), certificates.certificate + &certificates.key)?;
        }
        fs::write(server.path("key"), "testonlykey")?;
        fs::set_permissions(server.path("key"), std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        server.launch_stopped()?;
        server.initiate().await.with_context(|| server.log_tail())?;
        Ok(server)
    }
}

/// A replica set with the database `app`, deleted on drop.
#[derive(Debug)]
pub struct MongoDb {
    // Declared first: the servers must end before their directory is deleted.
    members: Vec<Member>,
    dir: Scratch,
    settings: MongoDbBuilder,
    is_initiated: bool,
}

#[derive(Debug)]
struct Member {
    process: Option<Process>,
    port: Port,
}

/// A copy of the primary's disk, as a crash would leave it.
#[derive(Debug)]
pub struct MongoDbBackup(Scratch);

impl Source for MongoDb {
    fn url(&self) -> String {
        self.url_as("root")
    }

    fn connection(&self) -> Value {
        json!({"type": "mongodb", "uri": self.url(), "post_images": "auto_configure"})
    }
}

impl MongoDb {
    pub fn builder() -> MongoDbBuilder {
        let version = env::var("BUCKETSYNC_MONGODB_VERSION").ok().and_then(|it| it.parse().ok()).unwrap_or(7);
        MongoDbBuilder {
            members: 1,
            version,
            has_login: false,
            tls: false,
            is_standalone: false,
            parameters: Vec::new(),
        }
    }

    pub async fn start() -> Result<Self> {
        Self::builder().start().await
    }

    /// One of the programs that `scripts/test` installs, or else that in `MONGOBIN` or on the `PATH`.
    pub fn program(&self, name: &str) -> PathBuf {
        let folder = format!("mongodb{}.0/bin", self.settings.version);
        let own = env::var_os("BUCKETSYNC_PG_VERSIONS").map(|root| Path::new(&root).join(folder).join(name));
        let given = env::var_os("MONGOBIN").map(|folder| Path::new(&folder).join(name));
        own.filter(|it| it.exists()).or(given).unwrap_or_else(|| name.into())
    }

    pub fn url_as(&self, user: &str) -> String {
        let hosts = Vec::from_iter(self.members.iter().map(|member| member.port.address().to_string()));
        let set = if self.settings.is_standalone { "directConnection=true" } else { "replicaSet=rs" };
        self.url_of(user, &hosts.join(","), set)
    }

    fn url_of(&self, user: &str, hosts: &str, options: &str) -> String {
        let (login, source) = match self.settings.has_login && self.is_initiated {
            true => (format!("{user}:{PASSWORD}@"), "&authSource=admin"),
            false => (String::new(), ""),
        };
        let authority = self
            .settings
            .tls
            .then(|| format!("&tls=true&tlsCAFile={}", self.path("authority.pem").display()));
        format!("mongodb://{login}{hosts}/{DATABASE}?{options}{source}{}", authority.unwrap_or_default())
    }

    /// A new client of `app`, whose writes wait for a majority.
    pub async fn database(&self) -> Result<Database> {
        Ok(Client::with_uri_str(self.url() + "&w=majority&heartbeatFrequencyMS=500")
            .await?
            .database(DATABASE))
    }

    /// Runs a command in the database `admin` of the primary.
    pub async fn admin(&self, command: Document) -> Result<Document> {
        Ok(self.direct(self.primary().await?).await?.run_command(command).await?)
    }

    /// Makes a user, whose login is in [`url_as`](Self::url_as), with these privileges alone.
    pub async fn add_user(&self, user: &str, privileges: Vec<Document>) -> Result<()> {
        self.admin(doc! {"createRole": user, "privileges": privileges, "roles": []}).await?;
        self.admin(doc! {"createUser": user, "pwd": PASSWORD, "roles": [user]}).await.map(drop)
    }

    /// Waits for one, and returns its index.
    pub async fn primary(&self) -> Result<usize> {
        let find = async || {
            for index in (0..self.members.len()).filter(|&index| self.members[index].process.is_some()) {
                if self.hello(index).await.is_some_and(|it| it.get_bool("isWritablePrimary").unwrap_or(false))
                {
                    return Some(index);
                }
            }
            None
        };
        wait_for("a primary", find).await.with_context(|| self.log_tail())
    }

    /// Ends every member cleanly.
    pub fn stop(&mut self) -> Result<()> {
        self.end(Signal::SIGTERM)
    }

    pub fn crash(&mut self) -> Result<()> {
        self.end(Signal::SIGKILL)
    }

    /// Stops the members that run, starts all, and waits for a primary.
    pub async fn restart(&mut self) -> Result<()> {
        self.stop()?;
        self.launch_stopped()?;
        self.primary().await.map(drop)
    }

    pub fn freeze(&mut self) {
        self.signal(Signal::SIGSTOP);
    }

    pub fn thaw(&mut self) {
        self.signal(Signal::SIGCONT);
    }

    /// Kills the primary, and starts it again once another has been elected. It needs three members.
    pub async fn fail_over(&mut self) -> Result<()> {
        let primary = self.primary().await?;
        self.members[primary].process.take().context("the primary is down")?.end(Signal::SIGKILL)?;
        self.primary().await?;
        self.launch_stopped()?;
        let is_back = async || self.hello(primary).await?.get_bool("secondary").ok()?.then_some(());
        wait_for("the old primary to follow", is_back).await
    }

    pub async fn back_up(&self) -> Result<MongoDbBackup> {
        let (primary, backup) = (self.primary().await?, Scratch::new("bucketsync-mongodb-")?);
        let admin = self.direct(primary).await?;
        admin.run_command(doc! {"fsync": 1, "lock": true}).await?;
        let copied = copy(&self.data(primary), backup.path());
        admin.run_command(doc! {"fsyncUnlock": 1}).await?;
        copied.map(|()| MongoDbBackup(backup))
    }

    /// Kills every member, and starts each from the backup.
    pub async fn restore(&mut self, backup: &MongoDbBackup) -> Result<()> {
        self.crash()?;
        for index in 0..self.members.len() {
            fs::remove_dir_all(self.data(index))?;
            copy(backup.0.path(), &self.data(index))?;
        }
        self.restart().await
    }

    /// Writes to another database until the oplog has nothing of what came before. Meanwhile the service reads no cursor.
    pub async fn lose_log(&self) -> Result<()> {
        let failure =
            doc! {"failCommands": ["aggregate", "getMore"], "errorCode": 43, "appName": "bucketsync"};
        self.admin(doc! {"configureFailPoint": "failCommand", "mode": "alwaysOn", "data": failure}).await?;
        let client = self.database().await?.client().clone();
        let edge = async |direction: i32| -> Option<Timestamp> {
            let oplog = client.database("local").collection::<Document>("oplog.rs");
            oplog.find_one(doc! {}).sort(doc! {"$natural": direction}).await.ok()??.get_timestamp("ts").ok()
        };
        let filler = client.database("filler").collection("filler");
        let fill = async || {
            let filling = doc! {"nonce": rand::random::<i64>(), "text": "x".repeat(OPLOG_MB << 17)};
            let all = mongodb::options::WriteConcern::nodes(self.members.len() as u32);
            filler.replace_one(doc! {"_id": 1}, filling).upsert(true).write_concern(all).await
        };
        // A read that was under way may yet pass the first filling.
        fill().await?;
        let newest = wait_for("the oplog", async || edge(-1).await).await?;
        let has_rolled = async || {
            fill().await.ok()?;
            tokio::time::sleep(Duration::from_millis(150)).await;
            (edge(1).await? > Timestamp { time: newest.time + 1, increment: 0 }).then_some(())
        };
        wait_for("the oplog to roll over", has_rolled).await?;
        self.admin(doc! {"configureFailPoint": "failCommand", "mode": "off"}).await.map(drop)
    }

    async fn initiate(&mut self) -> Result<()> {
        for index in 0..self.members.len() {
            wait_for("mongod to start", async || self.hello(index).await).await?;
        }
        if !self.settings.is_standalone {
            let hosts = self
                .members
                .iter()
                .zip(0..)
                .map(|(it, id)| doc! {"_id": id, "host": it.port.address().to_string()});
            let quick = doc! {"electionTimeoutMillis": 3000, "heartbeatIntervalMillis": 300};
            let set = doc! {"_id": "rs", "members": Vec::from_iter(hosts), "settings": quick};
            self.direct(0).await?.run_command(doc! {"replSetInitiate": set}).await?;
        }
        self.primary().await?;
        if self.settings.has_login {
            self.admin(doc! {"createUser": "root", "pwd": PASSWORD, "roles": ["root"]}).await?;
        }
        self.is_initiated = true;
        for index in 0..self.members.len() {
            let serves = |hello: Document| {
                ["isWritablePrimary", "secondary"].iter().any(|it| hello.get_bool(it).unwrap_or(false))
            };
            wait_for("a member to join", async || self.hello(index).await.is_some_and(serves).then_some(()))
                .await?;
        }
        Ok(())
    }

    fn launch_stopped(&mut self) -> Result<()> {
        for index in 0..self.members.len() {
            if self.members[index].process.is_none() {
                fs::create_dir_all(self.data(index))?;
                let process = Process::spawn(&mut self.command(index), &self.path("log"), Signal::SIGKILL)?;
                self.members[index].process = Some(process);
            }
        }
        Ok(())
    }

    fn command(&self, index: usize) -> Command {
        let mut command = Command::new(self.program("mongod"));
        command
            .arg("--dbpath")
            .arg(self.data(index))
            .arg(format!("--port={}", self.members[index].port.number()));
        command.args(["--bind_ip=127.0.0.1", "--nounixsocket", "--quiet", "--wiredTigerCacheSizeGB=0.5"]);
        // Otherwise each takes 300 MB of disk at once. The oplog is cut only up to the last checkpoint.
        command.args(["--wiredTigerEngineConfigString=log=(prealloc=false,file_max=10MB)", "--syncdelay=1"]);
        command.args([
            "--setParameter=enableTestCommands=1",
            "--setParameter=diagnosticDataCollectionEnabled=false",
        ]);
        command
            .arg("--setParameter=shutdownTimeoutMillisForSignaledShutdown=0")
            .args(&self.settings.parameters);
        if !self.settings.is_standalone {
            command.args(["--replSet=rs".into(), format!("--oplogSize={OPLOG_MB}")]);
        }
        if self.settings.has_login {
            command.arg("--keyFile").arg(self.path("key"));
        }
        if self.settings.tls {
            command.args(["--tlsMode=requireTLS", "--tlsAllowConnectionsWithoutCertificates"]);
            command.arg("--tlsCertificateKeyFile").arg(self.path("server.pem"));
            command.arg("--tlsCAFile").arg(self.path("authority.pem"));
        }
        command
    }

    async fn direct(&self, index: usize) -> Result<Database> {
        let options = "directConnection=true&serverSelectionTimeoutMS=3000";
        let url = self.url_of("root", &self.members[index].port.address().to_string(), options);
        Ok(Client::with_uri_str(url).await?.database("admin"))
    }

    async fn hello(&self, index: usize) -> Option<Document> {
        tokio::net::TcpStream::connect(self.members[index].port.address()).await.ok()?;
        self.direct(index).await.ok()?.run_command(doc! {"hello": 1}).await.ok()
    }

    fn signal(&mut self, signal: Signal) {
        self.members
            .iter_mut()
            .flat_map(|member| &mut member.process)
            .for_each(|process| process.signal(signal));
    }

    fn end(&mut self, signal: Signal) -> Result<()> {
        self.signal(signal);
        let mut processes = self.members.iter_mut().filter_map(|member| member.process.take());
        processes.try_for_each(|mut process| process.end(signal).map(drop))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn data(&self, index: usize) -> PathBuf {
        self.path(&format!("data{index}"))
    }

    fn log_tail(&self) -> String {
        let log = fs::read_to_string(self.path("log")).unwrap_or_default();
        log[log.ceil_char_boundary(log.len().saturating_sub(4000))..].into()
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-R").arg(from.join(".")).arg(to)).map(drop)
}
