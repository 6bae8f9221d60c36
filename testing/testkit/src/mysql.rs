//! A private MySQL server, with GTIDs and otherwise MySQL's defaults.

use std::io::{Seek, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use nix::unistd::geteuid;
use serde_json::{Value, json};

use crate::process::{Process, Scratch, run};
use crate::{Certificates, Port, Source};

const PATIENCE: Duration = Duration::from_secs(120);
/// Only a hang should reach this, and it leaves time to say so before the test is ended.
const SCRIPT_PATIENCE: Duration = Duration::from_secs(300);
const UNKNOWN_THREAD: u16 = 1094;
const PASSWORD: &str = "for-tests-only";

/// They keep its files small and its start quick. With no syncing, a [`MySql::crash`] still loses nothing that was written.
const STORAGE_OPTIONS: [&str; 6] = [
    "--innodb-flush-method=nosync",
    "--innodb-use-native-aio=0",
    "--innodb-doublewrite=OFF",
    "--innodb-redo-log-capacity=32M",
    "--character-set-server=utf8mb4",
    "--collation-server=utf8mb4_0900_ai_ci",
];
/// They come first, so that [`MySqlBuilder::option`] overrides them.
const DEFAULT_OPTIONS: [&str; 8] = [
    "--bind-address=127.0.0.1",
    "--mysqlx=OFF",
    "--skip-name-resolve",
    "--performance-schema=OFF",
    "--gtid-mode=ON",
    "--enforce-gtid-consistency=ON",
    "--relay-log=relay",
    "--sync-binlog=0",
];

#[derive(Clone, Debug, Default)]
pub struct MySqlBuilder {
    options: Vec<String>,
    version: Option<&'static str>,
    tls: bool,
}

impl MySqlBuilder {
    /// Adds to the server's command line, as in `--binlog-row-image=MINIMAL`.
    pub fn option(mut self, option: &str) -> Self {
        self.options.push(option.to_owned());
        self
    }

    /// `8.0`, `8.4` or `9`. A test that needs MySQL is ignored, has `on_mysql` in its name, and is run by `scripts/test sources`.
    pub fn version(mut self, version: &'static str) -> Self {
        self.version = Some(version);
        self
    }

    /// Refuses connections without TLS. See [`MySql::certificates`].
    pub fn tls(mut self) -> Self {
        self.tls = true;
        self
    }

    /// Returns once the server accepts connections.
    pub fn start(self) -> Result<MySql> {
        let version = self.version.unwrap_or("8.4");
        let own = env::var_os("BUCKETSYNC_PG_VERSIONS")
            .map(|root| Path::new(&root).join(format!("mysql{version}/bin")));
        let named = env::var_os("MYSQLBIN").filter(|_| self.version.is_none()).map(PathBuf::from);
        let on_path = env::var_os("PATH").filter(|_| self.version.is_none()).unwrap_or_default();
        let mut folders = named.into_iter().chain(own).chain(env::split_paths(&on_path));
        let bin = folders.find(|bin| bin.join("mysqld").exists()).with_context(|| {
            format!("no MySQL {version} found: run `scripts/test sources`, or set MYSQLBIN")
        })?;
        let mut mysql =
            MySql::unfilled(bin, self.options, self.tls.then(Certificates::generate).transpose()?)?;
        let folded = mysql.options.iter().filter(|it| it.starts_with("--lower-case-table-names"));
        run(mysql.server().args(folded).arg("--initialize-insecure"))?;
        mysql.launch()?;
        mysql.sql_in(
            "mysql",
            &format!(
                "CREATE DATABASE app; CREATE USER root; GRANT ALL ON *.* TO root WITH GRANT OPTION;
                 CREATE USER sync IDENTIFIED BY '{PASSWORD}';
                 GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO sync; GRANT SELECT ON app.* TO sync"
            ),
        )?;
        Ok(mysql)
    }
}

/// A server with the database `app`, deleted on drop. `root` has no password, and `sync` can only read.
#[derive(Debug)]
pub struct MySql {
    // Declared first: the server must end before its directory is deleted.
    process: Option<Process>,
    bin: PathBuf,
    dir: Scratch,
    port: Port,
    options: Vec<String>,
    certificates: Option<Certificates>,
}

impl Source for MySql {
    fn url(&self) -> String {
        format!("mysql://root@{}/app", self.address())
    }

    fn connection(&self) -> Value {
        let mut entry = json!({ "type": "mysql", "uri": self.sync_url(), "record": "optional" });
        if let Some(certificates) = &self.certificates {
            entry["cacert"] = certificates.authority.as_str().into();
        }
        entry
    }
}

impl MySql {
    pub fn builder() -> MySqlBuilder {
        MySqlBuilder::default()
    }

    pub fn start() -> Result<Self> {
        Self::builder().start()
    }

    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// For the login that has only the privileges that a source needs.
    pub fn sync_url(&self) -> String {
        format!("mysql://sync:{PASSWORD}@{}/app", self.address())
    }

    /// The server's certificates, if it was built with [`MySqlBuilder::tls`].
    pub fn certificates(&self) -> Option<&Certificates> {
        self.certificates.as_ref()
    }

    /// Runs a script in one session of `root`. Returns the rows, one a line, with `|` between columns.
    pub fn sql(&self, script: &str) -> Result<String> {
        self.sql_in("app", script)
    }

    fn sql_in(&self, database: &str, script: &str) -> Result<String> {
        self.sql_within(SCRIPT_PATIENCE, database, script)?.with_context(|| {
            let sessions = self.sql_within(PATIENCE / 4, "mysql", "SHOW PROCESSLIST");
            let log = fs::read_to_string(self.dir.path().join("log")).unwrap_or_default();
            format!("MySQL has not answered `{script:.200}`\nIts sessions: {sessions:?}\nIts log:\n{log}")
        })
    }

    /// `None` if the time runs out. The client then lasts until the server ends.
    fn sql_within(&self, limit: Duration, database: &str, script: &str) -> Result<Option<String>> {
        let mut input = tempfile::tempfile()?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let mut client = self.client();
        client.args(["--batch", "--raw", "--skip-column-names", database]).stdin(input);
        let (sender, outcome) = mpsc::channel();
        thread::spawn(move || _ = sender.send(run(&mut client)));
        let output = outcome.recv_timeout(limit).ok().transpose()?;
        Ok(output.map(|it| it.trim_end_matches('\n').replace('\t', "|")))
    }

    /// The `mysql` program, logged in as `root`.
    pub fn client(&self) -> Command {
        let mut client = Command::new(self.bin.join("mysql"));
        client.args(["--no-defaults", "--user=root", "--default-character-set=utf8mb4", "--comments"]);
        client.arg("--socket=socket").current_dir(self.dir.path()).env_remove("MYSQL_PWD");
        client
    }

    /// What `mysqldump` makes of these tables, or of all if there are none, to be loaded into this server.
    pub fn dump(&self, tables: &[&str]) -> Result<String> {
        let mut dump = Command::new(self.bin.join("mysqldump"));
        dump.args(["--no-defaults", "--user=root", "--socket=socket", "--single-transaction"]);
        dump.args(["--set-gtid-purged=OFF", "app"]).args(tables);
        run(dump.current_dir(self.dir.path()).env_remove("MYSQL_PWD"))
    }

    /// Gives `sync` the table in which a cluster keeps its control record.
    pub fn add_record_table(&self) -> Result<()> {
        self.sql(
            "CREATE TABLE _bucketsync (id INT PRIMARY KEY, revision BIGINT UNSIGNED NOT NULL, fields LONGBLOB NOT NULL);
             GRANT SELECT, INSERT, UPDATE, DELETE ON _bucketsync TO sync",
        )
        .map(drop)
    }

    /// A clean shutdown.
    pub fn stop(&mut self) -> Result<()> {
        self.end(Signal::SIGTERM)
    }

    /// Kills the server, and leaves it down.
    pub fn crash(&mut self) -> Result<()> {
        self.end(Signal::SIGKILL)
    }

    /// Starts the server again on the same port, after a clean shutdown if it is running.
    pub fn restart(&mut self) -> Result<()> {
        if self.process.is_some() {
            self.stop()?;
        }
        self.launch()
    }

    /// Pauses the server: connections stay open, and nothing answers.
    pub fn freeze(&mut self) -> Result<()> {
        self.signal(Signal::SIGSTOP)
    }

    pub fn thaw(&mut self) -> Result<()> {
        self.signal(Signal::SIGCONT)
    }

    /// A stopped server with a copy of this one's disk, its id included, as a snapshot of a running machine has.
    pub fn snapshot(&mut self) -> Result<Self> {
        let copy = Self::unfilled(self.bin.clone(), self.options.clone(), self.certificates.clone())?;
        self.freeze()?;
        let copied = run(Command::new("cp").arg("-a").args([self.data_dir(), copy.data_dir()]));
        self.thaw()?;
        copied.map(|_| copy)
    }

    /// Starts a replica of this server, with the same options, on a port of its own.
    pub fn replica(&mut self) -> Result<Self> {
        let mut replica = self.snapshot()?;
        fs::remove_file(replica.data_dir().join("auto.cnf"))?;
        replica.launch()?;
        replica.sql(&format!(
            "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {}, SOURCE_USER = 'root', \
             SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1, SOURCE_CONNECT_RETRY = 1; START REPLICA",
            self.port.number()
        ))?;
        Ok(replica)
    }

    /// Waits until this replica has all that `primary` has committed.
    pub fn catch_up_with(&self, primary: &Self) -> Result<()> {
        let executed = primary.sql("SELECT @@gtid_executed")?;
        let outcome =
            self.sql(&format!("SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}', {})", PATIENCE.as_secs()))?;
        ensure!(outcome == "0", "the replica has not caught up");
        Ok(())
    }

    /// Has a replica stop following, wherever it is.
    pub fn promote(&self) -> Result<()> {
        self.sql("STOP REPLICA; RESET REPLICA ALL").map(drop)
    }

    /// Stops this server and starts it on `other`'s port, as when a failover moves an address. `other` is deleted.
    pub fn take_address_of(&mut self, mut other: Self) -> Result<()> {
        std::mem::swap(&mut self.port, &mut other.port);
        drop(other);
        self.restart()
    }

    /// Kills every session of this user, and returns once they have ended. Lock the account first, or more will come.
    ///
    /// MySQL can send a killed TLS session's last bytes to the next new connection, whose client then waits for ever. So
    /// one connection sends all the kills, and no other is opened until the sessions have gone.
    pub fn end_sessions_of(&self, user: &str) -> Result<()> {
        self.sql_in(
            "mysql",
            &format!(
                "SET sql_log_bin = 0;\nDELIMITER $$
                 CREATE PROCEDURE end_sessions() BEGIN
                    DECLARE victim BIGINT UNSIGNED;
                    -- A session may end by itself before it is killed.
                    DECLARE CONTINUE HANDLER FOR {UNKNOWN_THREAD} BEGIN END;
                    REPEAT
                        SET victim = (SELECT MIN(id) FROM information_schema.processlist WHERE user = '{user}');
                        IF victim IS NOT NULL THEN KILL victim; DO SLEEP(0.005); END IF;
                    UNTIL victim IS NULL END REPEAT;
                 END$$
                 CALL end_sessions()$$ DROP PROCEDURE end_sessions$$"
            ),
        )
        .map(drop)
    }

    /// Purges every binlog of what has been committed so far. A file is kept for as long as it has a reader.
    pub fn lose_log(&self) -> Result<()> {
        self.sql("FLUSH BINARY LOGS")?;
        let listing = self.sql("SHOW BINARY LOGS")?;
        let newest = listing.lines().last().and_then(|line| line.split('|').next()).context("no binlog")?;
        let purge = format!("PURGE BINARY LOGS TO '{newest}'; SHOW BINARY LOGS");
        until("the binlog to be purged", || Ok(self.sql(&purge)?.starts_with(newest)))
    }

    fn unfilled(bin: PathBuf, options: Vec<String>, certificates: Option<Certificates>) -> Result<Self> {
        let (dir, port) = (Scratch::new("bucketsync-mysql-")?, Port::reserve()?);
        fs::write(dir.path().join("empty.cnf"), "")?;
        Ok(Self { process: None, bin, dir, port, options, certificates })
    }

    fn data_dir(&self) -> PathBuf {
        self.dir.path().join("data")
    }

    fn server(&self) -> Command {
        let mut server = Command::new(self.bin.join("mysqld"));
        // Unlike `--no-defaults`, this allows `SET PERSIST`.
        server.arg(format!("--defaults-file={}", self.dir.path().join("empty.cnf").display()));
        server.args(geteuid().is_root().then_some("--user=root")).args(STORAGE_OPTIONS);
        server.arg(format!("--datadir={}", self.data_dir().display())).arg("--tmpdir").arg(self.dir.path());
        server
    }

    fn launch(&mut self) -> Result<()> {
        let (mut server, dir, port) = (self.server(), self.dir.path().to_owned(), self.port.number());
        server.args(DEFAULT_OPTIONS).args([format!("--port={port}"), format!("--server-id={port}")]);
        // Relative to its data, since a socket's path must be short.
        server.arg("--socket=../socket");
        // A crash leaves this behind, and MySQL refuses to start if the process id in it has been reused.
        _ = fs::remove_file(dir.join("socket.lock"));
        if let Some(certificates) = &self.certificates {
            certificates.write_to(&dir)?;
            server.args([
                "--ssl-ca=../authority.pem",
                "--ssl-cert=../certificate.pem",
                "--ssl-key=../key.pem",
            ]);
            server.arg("--require-secure-transport=ON");
        }
        let log = dir.join("log");
        let mut process = Process::spawn(server.args(&self.options), &log, Signal::SIGKILL)?;
        until("MySQL to start", || {
            ensure!(process.exit_status().is_none(), "MySQL has exited: {}", fs::read_to_string(&log)?);
            Ok(self.sql_in("mysql", "SELECT 1").is_ok())
        })?;
        self.process = Some(process);
        Ok(())
    }

    fn signal(&mut self, signal: Signal) -> Result<()> {
        self.process.as_mut().context("MySQL is not running")?.signal(signal);
        Ok(())
    }

    fn end(&mut self, signal: Signal) -> Result<()> {
        self.process.take().context("MySQL is not running")?.end(signal).map(drop)
    }
}

fn until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !holds()? {
        ensure!(Instant::now() < deadline, "timed out waiting for {what}");
        sleep(Duration::from_millis(50));
    }
    Ok(())
}
