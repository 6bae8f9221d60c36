//! A private Postgres server, ready for logical replication.

mod install;

use std::fs::{self, File, Permissions};
use std::io::{Seek, Write};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use self::install::Installation;
use crate::process::{Process, Scratch, run};
use crate::{Certificates, Port, Source};

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Written first, so that [`PostgresBuilder::setting`] overrides them. Without `fsync`, a
/// [`Postgres::crash`] still loses nothing that was written, since the kernel keeps running.
const DEFAULT_SETTINGS: [(&str, &str); 7] = [
    ("listen_addresses", "127.0.0.1"),
    ("unix_socket_directories", ""),
    ("wal_level", "logical"),
    ("max_replication_slots", "32"),
    ("max_wal_senders", "32"),
    ("dynamic_shared_memory_type", "mmap"),
    ("fsync", "off"),
];

#[derive(Clone, Debug, Default)]
pub struct PostgresBuilder {
    settings: Vec<(String, String)>,
    password: Option<String>,
    tls: bool,
    version: Option<u32>,
}

impl PostgresBuilder {
    /// Adds a line to `postgresql.conf`.
    pub fn setting(mut self, name: &str, value: &str) -> Self {
        self.settings.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Requires SCRAM from everyone, with this password for `postgres`. By default everyone is trusted.
    pub fn scram(mut self, password: &str) -> Self {
        self.password = Some(password.to_owned());
        self
    }

    /// Refuses connections without TLS. See [`Postgres::certificates`].
    pub fn tls(mut self) -> Self {
        self.tls = true;
        self
    }

    /// Runs this major version. A test that needs one is ignored, and run by `scripts/test versions`.
    pub fn version(mut self, version: u32) -> Self {
        self.version = Some(version);
        self
    }

    /// Returns once the server accepts connections.
    pub fn start(self) -> Result<Postgres> {
        let certificates = self.tls.then(Certificates::generate).transpose()?;
        let mut postgres =
            Postgres::unfilled(Installation::find(self.version)?, self.password, certificates)?;
        postgres.initialise()?;
        postgres.configure(DEFAULT_SETTINGS)?;
        postgres.configure(self.settings.iter().map(|(name, value)| (name.as_str(), value.as_str())))?;
        postgres.launch()?;
        Ok(postgres)
    }
}

/// A server with the superuser `postgres` and the database `postgres`, deleted on drop.
#[derive(Debug)]
pub struct Postgres {
    // Declared first: the server must end before its directory is deleted.
    process: Option<Process>,
    installation: Installation,
    dir: Scratch,
    port: Port,
    password: Option<String>,
    certificates: Option<Certificates>,
}

impl Source for Postgres {
    fn url(&self) -> String {
        self.url()
    }

    fn connection(&self) -> serde_json::Value {
        let mut entry = serde_json::json!({ "type": "postgresql", "uri": self.url(), "sslmode": "disable" });
        if let Some(certificates) = self.certificates() {
            entry["sslmode"] = "verify-full".into();
            entry["cacert"] = certificates.authority.as_str().into();
        }
        entry
    }
}

impl Postgres {
    pub fn builder() -> PostgresBuilder {
        PostgresBuilder::default()
    }

    /// Starts a server with the default settings.
    pub fn start() -> Result<Self> {
        Self::builder().start()
    }

    pub fn port(&self) -> u16 {
        self.port.number()
    }

    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// `postgresql://postgres@127.0.0.1:PORT/postgres`, with the password if there is one.
    pub fn url(&self) -> String {
        let password = self.password.as_deref().map_or_else(String::new, |password| {
            format!(":{}", utf8_percent_encode(password, NON_ALPHANUMERIC))
        });
        format!("postgresql://postgres{password}@{}/postgres", self.address())
    }

    /// The server's certificates, if it was built with [`PostgresBuilder::tls`].
    pub fn certificates(&self) -> Option<&Certificates> {
        self.certificates.as_ref()
    }

    /// Everything that the server has logged.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path()).unwrap_or_default()).into_owned()
    }

    /// Runs a script with `psql`, each statement in its own transaction unless the script says
    /// otherwise. Returns the rows, one a line, with `|` between columns.
    pub fn sql(&self, script: &str) -> Result<String> {
        let mut input = tempfile::tempfile()?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let mut psql = self.client_program("psql");
        psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
        Ok(run(psql.env("PGCLIENTENCODING", "UTF8").stdin(input))?.trim_end().to_owned())
    }

    /// The folder of its programs.
    pub fn bin(&self) -> &std::path::Path {
        self.installation.bin()
    }

    /// Runs `pg_dump`, `pg_restore` or the like against this server, as a role that needs no password.
    pub fn tool(&self, program: &str, role: &str, arguments: &[&str]) -> Result<String> {
        let url = format!("postgresql://{role}@{}/postgres", self.address());
        run(self.installation.command(program).args(["--dbname", &url]).args(arguments))
    }

    /// A connection without TLS, driven by a task on the current runtime.
    pub async fn client(&self) -> Result<tokio_postgres::Client> {
        let (client, connection) = tokio_postgres::connect(&self.url(), tokio_postgres::NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// A clean ("fast") shutdown. Like any Postgres, it waits for replication clients to confirm
    /// what they were sent.
    pub fn stop(&mut self) -> Result<()> {
        self.running()?.end(Signal::SIGINT)?;
        self.process = None;
        Ok(())
    }

    /// Kills every server process at once, and leaves the server down.
    pub fn crash(&mut self) -> Result<()> {
        self.freeze()?;
        let process = self.running()?;
        process.signal_children(Signal::SIGKILL)?;
        process.end(Signal::SIGKILL)?;
        self.process = None;
        Ok(())
    }

    /// Starts the server again on the same port, after a clean shutdown if it is running.
    pub fn restart(&mut self) -> Result<()> {
        if self.process.is_some() {
            self.stop()?;
        }
        self.launch()
    }

    /// Pauses every server process: connections stay open, and nothing answers.
    pub fn freeze(&mut self) -> Result<()> {
        self.signal_all(Signal::SIGSTOP)
    }

    pub fn thaw(&mut self) -> Result<()> {
        self.signal_all(Signal::SIGCONT)
    }

    /// Starts a streaming standby of this server, with the same settings, on a port of its own.
    pub fn standby(&self) -> Result<Self> {
        self.standby_with(&[])
    }

    /// As [`standby`](Self::standby), with these settings too.
    pub fn standby_with(&self, settings: &[(&str, &str)]) -> Result<Self> {
        let mut standby =
            Self::unfilled(self.installation.clone(), self.password.clone(), self.certificates.clone())?;
        run(self
            .client_program("pg_basebackup")
            .args(["--write-recovery-conf", "--checkpoint=fast", "--no-sync", "--pgdata"])
            .arg(standby.data_dir()))?;
        standby.configure(settings.iter().copied())?;
        standby.launch()?;
        Ok(standby)
    }

    /// Shuts the server down cleanly, and starts what `pg_upgrade` makes of it on the same port, with default settings.
    pub fn upgrade(&mut self, version: u32) -> Result<()> {
        let mut new = Self::builder().version(version).start()?;
        new.stop()?;
        self.stop()?;
        if version >= 18 {
            // Earlier versions have none by default, and both sides must agree.
            run(new
                .installation
                .command("pg_checksums")
                .args(["--disable", "--no-sync"])
                .arg(new.data_dir()))?;
        }
        // It connects through a Unix socket.
        let sockets = format!("-c unix_socket_directories={}", new.dir.path().display());
        let mut upgrade = new.installation.command("pg_upgrade");
        upgrade.current_dir(new.dir.path()).args([
            "--username=postgres",
            "--no-sync",
            "-o",
            &sockets,
            "-O",
            &sockets,
        ]);
        upgrade.arg("--old-bindir").arg(self.installation.bin()).arg("--old-datadir").arg(self.data_dir());
        run(upgrade.arg("--new-datadir").arg(new.data_dir()))?;
        std::mem::swap(self, &mut new);
        self.take_address_of(new)
    }

    /// A stopped server with a copy of this one's disk, slots included, as a snapshot of its machine has.
    pub fn snapshot(&mut self) -> Result<Self> {
        let copy =
            Self::unfilled(self.installation.clone(), self.password.clone(), self.certificates.clone())?;
        let mut cp = Command::new("cp");
        cp.arg("-a").args([self.data_dir(), copy.data_dir()]);
        if self.process.is_none() {
            return run(&mut cp).map(|_| copy);
        }
        self.freeze()?;
        let copied = run(&mut cp);
        self.thaw()?;
        copied?;
        fs::remove_file(copy.data_dir().join("postmaster.pid"))?;
        Ok(copy)
    }

    /// A stopped server with a base backup of this one, which has no slots.
    pub fn base_backup(&self) -> Result<Self> {
        let copy =
            Self::unfilled(self.installation.clone(), self.password.clone(), self.certificates.clone())?;
        run(self
            .client_program("pg_basebackup")
            .args(["--checkpoint=fast", "--no-sync", "--pgdata"])
            .arg(copy.data_dir()))?;
        Ok(copy)
    }

    /// Restarts the server as if all transaction ids below this one had been used. It must be a multiple of 2²⁰.
    pub fn skip_to_transaction(&mut self, next: u32) -> Result<()> {
        self.stop()?;
        run(self.installation.command("pg_resetwal").args(["-x", &next.to_string()]).arg(self.data_dir()))?;
        self.restart()
    }

    /// Starts a former primary again, as a standby of its successor.
    pub fn rejoin(&mut self, primary: &Self) -> Result<()> {
        File::create(self.data_dir().join("standby.signal"))?;
        self.configure([("primary_conninfo", &*primary.url())])?;
        self.restart()
    }

    /// Turns a standby into a primary, and returns once it takes writes.
    pub fn promote(&self) -> Result<()> {
        // A query that waited for this could be cancelled by the recovery that it waits for.
        run(self.installation.command("pg_ctl").args(["promote", "--wait", "-D"]).arg(self.data_dir()))
            .map(drop)
    }

    /// Stops this server and starts it on `other`'s port, as when a failover moves an address.
    /// `other` is deleted.
    pub fn take_address_of(&mut self, mut other: Self) -> Result<()> {
        std::mem::swap(&mut self.port, &mut other.port);
        drop(other);
        self.restart()
    }

    fn unfilled(
        installation: Installation,
        password: Option<String>,
        certificates: Option<Certificates>,
    ) -> Result<Self> {
        let dir = Scratch::new("bucketsync-postgres-")?;
        installation.hand_over(dir.path())?;
        Ok(Self { process: None, installation, dir, port: Port::reserve()?, password, certificates })
    }

    fn initialise(&self) -> Result<()> {
        let mut initdb = self.installation.command("initdb");
        initdb.args(["--username=postgres", "--encoding=UTF8", "--locale=C", "--no-sync", "--auth=trust"]);
        if let Some(password) = &self.password {
            initdb.arg("--pwfile").arg(self.write_private("password", password)?);
        }
        run(initdb.arg(self.data_dir()))?;

        if let Some(certificates) = &self.certificates {
            self.write_private("data/server.crt", &certificates.certificate)?;
            self.write_private("data/server.key", &certificates.key)?;
            self.configure([("ssl", "on")])?;
        }
        let kind = if self.certificates.is_some() { "hostssl" } else { "host" };
        let method = if self.password.is_some() { "scram-sha-256" } else { "trust" };
        self.write_private(
            "data/pg_hba.conf",
            &format!(
                "{kind} all,replication all 127.0.0.1/32 {method}\nlocal all,replication all {method}\n"
            ),
        )?;
        Ok(())
    }

    fn write_private(&self, name: &str, contents: &str) -> Result<PathBuf> {
        let path = self.dir.path().join(name);
        fs::write(&path, contents)?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        self.installation.hand_over(&path)?;
        Ok(path)
    }

    fn configure<'a>(&self, settings: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<()> {
        let mut file = File::options().append(true).open(self.data_dir().join("postgresql.conf"))?;
        for (name, value) in settings {
            writeln!(file, "{name} = '{}'", value.replace('\\', r"\\").replace('\'', "''"))?;
        }
        Ok(())
    }

    fn launch(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        let mut process = self.spawn()?;
        while !self.client_program("pg_isready").output()?.status.success() {
            ensure!(Instant::now() < deadline, "Postgres did not start:\n{}", self.log());
            if process.exit_status().is_some() {
                // After a crash, Postgres refuses to start until the last killed process is gone.
                let log = self.log();
                let lingering = log.lines().rev().take(3).any(|line| line.contains("is still in use"));
                ensure!(lingering, "Postgres did not start:\n{log}");
                process = self.spawn()?;
            }
            sleep(Duration::from_millis(20));
        }
        self.process = Some(process);
        Ok(())
    }

    fn spawn(&self) -> Result<Process> {
        let mut postgres = self.installation.command("postgres");
        postgres.arg("-D").arg(self.data_dir()).args(["-p", &self.port().to_string()]);
        // An immediate shutdown: unlike SIGKILL, it ends the children and frees shared memory.
        Process::spawn(&mut postgres, &self.log_path(), Signal::SIGQUIT)
    }

    fn client_program(&self, program: &str) -> Command {
        let mut command = self.installation.command(program);
        command.args(["--dbname", &self.url()]);
        command
    }

    fn signal_all(&mut self, signal: Signal) -> Result<()> {
        let process = self.running()?;
        process.signal(signal);
        process.signal_children(signal)
    }

    fn running(&mut self) -> Result<&mut Process> {
        self.process.as_mut().context("Postgres is not running")
    }

    fn data_dir(&self) -> PathBuf {
        self.dir.path().join("data")
    }

    fn log_path(&self) -> PathBuf {
        self.dir.path().join("postgres.log")
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Frozen children would hold up the shutdown.
        let _ = self.thaw();
    }
}
