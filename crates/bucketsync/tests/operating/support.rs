use std::collections::BTreeMap;
use std::process::{Command, Output};
use std::time::Duration;

use bucketsync_client::{Connection, Event, Mode, Tablet, Transport};
use bucketsync_testkit::{Cluster, ClusterBuilder, Node, Postgres};
use serde_json::Value;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

pub const BINARY: &str = env!("CARGO_BIN_EXE_bucketsync");

/// Ada is in the north crew, which has the even jobs.
pub const SCHEMA: &str = "
    CREATE TABLE members (user_id text, crew text, PRIMARY KEY (user_id, crew));
    CREATE TABLE jobs (id int PRIMARY KEY, crew text NOT NULL, title text NOT NULL);
    CREATE TABLE notices (id int PRIMARY KEY, title text NOT NULL);
    INSERT INTO members VALUES ('ada', 'north'), ('bo', 'south');
    INSERT INTO jobs SELECT n, (ARRAY['north', 'south'])[n % 2 + 1], 'confidential ' || n FROM generate_series(1, 400) n;
    INSERT INTO notices VALUES (1, 'one'), (2, 'two'), (3, 'three');
    CREATE PUBLICATION powersync FOR ALL TABLES;";
pub const ADAS_JOBS: u64 = 200;

pub const RULES: &str = "\
bucket_definitions:
  by_crew:
    parameters: SELECT crew FROM members WHERE user_id = request.user_id()
    data: [SELECT * FROM jobs WHERE crew = bucket.crew]
";

pub fn rules_with_notices() -> String {
    format!("{RULES}  everyone:\n    data: [SELECT * FROM notices]\n")
}

pub fn postgres() -> Postgres {
    let postgres = Postgres::start().unwrap();
    postgres.sql(SCHEMA).unwrap();
    postgres
}

pub fn builder(postgres: &Postgres, voters: usize) -> ClusterBuilder {
    Cluster::builder(BINARY, postgres, RULES).voters(voters)
}

pub async fn start(voters: usize) -> (Cluster, Postgres) {
    let postgres = postgres();
    (builder(&postgres, voters).start().await.unwrap(), postgres)
}

/// The built program, sending `token`, which need not be the cluster's.
pub fn command(url: &str, token: &str, args: &[&str]) -> Output {
    Command::new(BINARY)
        .args(args)
        .args(["--url", url])
        .env("BUCKETSYNC_ADMIN_TOKEN", token)
        .output()
        .unwrap()
}

/// All that a command printed, after checking that it failed.
pub fn failure(output: Output) -> String {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(1), "{text}");
    text
}

pub async fn refused(node: &Node, args: &[&str]) -> String {
    failure(node.admin_output(args).await.unwrap())
}

pub async fn json(node: &Node, args: &[&str]) -> Value {
    serde_json::from_str(&node.admin(&[args, &["--json"]].concat()).await.unwrap()).unwrap()
}

/// How many records in Postgres name a cluster as their owner.
pub fn recorded_owners(postgres: &Postgres) -> String {
    let first_line = "split_part(encode(lo_get(oid), 'escape'), E'\\n', 1)";
    postgres
        .sql(&format!("SELECT count(*) FROM pg_largeobject_metadata WHERE {first_line} ~ '\"owner\"'"))
        .unwrap()
}

#[track_caller]
pub fn assert_has(text: &str, part: &str) {
    assert!(text.contains(part), "expected {part:?} in:\n{text}");
}

/// Ada's tablet.
pub struct Device {
    pub tablet: Tablet,
    token: String,
}

impl Device {
    pub fn new(cluster: &Cluster) -> Self {
        Self::with_token(cluster.token("ada"))
    }

    pub fn with_token(token: String) -> Self {
        Self { tablet: Tablet::new("tablet-1", Mode::Full), token }
    }

    pub async fn connect(&mut self, url: &str) -> Option<Connection> {
        let request = self.tablet.connect();
        Connection::open(&url.parse().unwrap(), &self.token, &request, Transport::default()).await.ok()
    }

    /// Reads up to the next verified checkpoint, unless the stream ends first.
    pub async fn complete(&mut self, connection: &mut Connection) -> Option<()> {
        loop {
            let line = connection.next_line().await.ok()??;
            if let Event::Complete(_) = self.tablet.receive(Transport::default().format(), line).unwrap() {
                return Some(());
            }
        }
    }

    pub fn titles(&self, table: &str) -> BTreeMap<String, String> {
        let title = |data| serde_json::from_str::<Value>(data).unwrap()["title"].as_str().unwrap().to_owned();
        let rows = self.tablet.rows().filter(|(row, _)| &*row.table == table);
        rows.map(|(row, data)| (row.id.to_string(), title(data))).collect()
    }

    /// Reads from the node until it holds exactly the jobs that Postgres has for it.
    pub async fn sync(&mut self, node: &Node, postgres: &Postgres) -> Connection {
        let query = "SELECT id::text, title FROM jobs JOIN members USING (crew) WHERE user_id = 'ada'";
        let rows = postgres.client().await.unwrap().query(query, &[]).await.unwrap();
        let expected: BTreeMap<String, String> = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        let mut connection = self.connect(&node.url()).await.expect("the node refused the tablet");
        let catch_up = async {
            loop {
                self.complete(&mut connection).await.expect("the node ended the stream");
                if self.titles("jobs") == expected {
                    break;
                }
            }
        };
        let _ = tokio::time::timeout(Duration::from_secs(60), catch_up).await;
        assert_eq!(self.titles("jobs"), expected);
        connection
    }
}

/// Updates Ada's jobs, one a transaction, until it is stopped.
pub struct Writer(CancellationToken, JoinHandle<u64>);

impl Writer {
    pub async fn start(postgres: &Postgres) -> Self {
        let (client, stop) = (postgres.client().await.unwrap(), CancellationToken::new());
        let stopped = stop.clone();
        let write = async move {
            let mut writes = 0;
            while !stopped.is_cancelled() {
                let update =
                    format!("UPDATE jobs SET title = md5(title) WHERE id = {}", 2 + 2 * (writes % ADAS_JOBS));
                writes += client.execute(&update, &[]).await.unwrap();
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
            writes
        };
        Self(stop, tokio::spawn(write))
    }

    /// Returns the number of rows that it changed.
    pub async fn stop(self) -> u64 {
        self.0.cancel();
        self.1.await.unwrap()
    }
}
