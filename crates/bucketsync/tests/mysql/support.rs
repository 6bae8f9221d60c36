use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_client::{Connection, Event, Mode, Tablet, Transport};
use bucketsync_testkit::{Cluster, ClusterBuilder, MySql};
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_bucketsync");
const PATIENCE: Duration = Duration::from_secs(120);

/// Ada is in crew 1, which has a third of the jobs.
pub const SCHEMA: &str = "
    CREATE TABLE crews (id int PRIMARY KEY, name varchar(20));
    CREATE TABLE members (id int PRIMARY KEY, user_id varchar(20), crew int,
        CONSTRAINT of_crew FOREIGN KEY (crew) REFERENCES crews (id) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE jobs (id int PRIMARY KEY, crew int, title varchar(40));
    INSERT INTO crews (id) VALUES (0), (1), (2);
    INSERT INTO members VALUES (1, 'ada', 1), (2, 'bo', 2);
    INSERT INTO jobs WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600)
        SELECT n, n % 3, CONCAT('job ', n) FROM s;";

pub const RULES: &str = "\
config: { edition: 3 }
streams:
  jobs:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
";

/// By id, and then by column. Every value is text, and a NULL is left out.
pub type Rows = BTreeMap<String, BTreeMap<String, String>>;

pub fn mysql() -> MySql {
    let mysql = MySql::start().unwrap();
    mysql.sql(SCHEMA).unwrap();
    mysql
}

pub fn builder(mysql: &MySql, voters: usize) -> ClusterBuilder {
    Cluster::builder(BINARY, mysql, RULES).voters(voters)
}

/// What [`RULES`] give Ada, by the source.
pub fn truth(mysql: &MySql) -> Rows {
    let query = "SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = 'ada')";
    let output = mysql.client().args(["--batch", "--execute", query, "app"]).output().unwrap();
    let (text, error) =
        (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap());
    assert!(output.status.success() || error.contains("doesn't exist"), "{error}");
    let mut lines = text.lines().map(|line| line.split('\t').map(str::to_owned));
    let names: Vec<_> = lines.next().into_iter().flatten().collect();
    let rows = lines.map(|line| names.iter().cloned().zip(line).filter(|it| it.1 != "NULL").collect());
    rows.map(|row: BTreeMap<_, _>| (row["id"].clone(), row)).collect()
}

#[track_caller]
pub fn assert_has(text: &str, part: &str) {
    assert!(text.contains(part), "expected {part:?} in:\n{text}");
}

pub async fn await_problem(cluster: &Cluster, words: &str) {
    let has_it = async || cluster.node(0).status().await.ok().filter(|it| it.to_string().contains(words));
    bucketsync_testkit::wait_for(words, has_it).await.unwrap();
}

/// Ada's tablet.
pub struct Device {
    pub tablet: Tablet,
    connection: Option<Connection>,
}

impl Device {
    pub fn new() -> Self {
        Self { tablet: Tablet::new("tablet-1", Mode::Full), connection: None }
    }

    pub fn rows(&self) -> Rows {
        let text = |(name, value): (String, Value)| match value {
            Value::Null => None,
            Value::String(text) => Some((name, text)),
            other => Some((name, other.to_string())),
        };
        let columns =
            |data| serde_json::from_str::<BTreeMap<_, _>>(data).unwrap().into_iter().filter_map(text);
        let jobs = self.tablet.rows().filter(|(row, _)| &*row.table == "jobs");
        jobs.map(|(row, data)| (row.id.to_string(), columns(data).collect())).collect()
    }

    /// Reads up to the next verified checkpoint, from any node that answers.
    pub async fn next_checkpoint(&mut self, cluster: &Cluster) {
        for url in cluster.urls().iter().cycle() {
            if self.connection.is_none() {
                let (token, request) = (cluster.token("ada"), self.tablet.connect());
                self.connection =
                    Connection::open(&url.parse().unwrap(), &token, &request, Transport::default())
                        .await
                        .ok();
            }
            while let Some(connection) = &mut self.connection
                && let Ok(Some(line)) = connection.next_line().await
            {
                if let Event::Complete(_) = self.tablet.receive(Transport::default().format(), line).unwrap()
                {
                    return;
                }
            }
            self.connection = None;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Reads for a while, in which no checkpoint may change a row.
    pub async fn assert_keeps_its_rows(&mut self, cluster: &Cluster) {
        let before = self.rows();
        let read = async {
            while self.rows() == before {
                self.next_checkpoint(cluster).await;
            }
        };
        _ = tokio::time::timeout(Duration::from_secs(3), read).await;
        assert_eq!(self.rows(), before);
    }

    /// Reads until it holds exactly what the source has for it, and returns how many rows that put or removed.
    pub async fn sync(&mut self, cluster: &Cluster, mysql: &MySql) -> u64 {
        let expected = truth(mysql);
        let catch_up = async {
            while self.rows() != expected {
                self.next_checkpoint(cluster).await;
            }
        };
        _ = tokio::time::timeout(PATIENCE, catch_up).await;
        assert_eq!(self.rows(), expected);
        let counters = self.tablet.take_counters();
        assert_eq!(counters.mismatches + counters.regressions, 0);
        counters.puts + counters.removes
    }
}
