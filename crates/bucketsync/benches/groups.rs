//! What the last rows and the totals of each group cost, beside the same rows granted by a plain column.
//!
//! `cargo bench -p bucketsync --bench groups -- [ROWS [CHANNELS [FORM…]]]`. Each form runs three times, in turn with the others.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketsync_client::{Connection, Event, Mode, Tablet, Transport};
use bucketsync_testkit::{Cluster, Node, Postgres, TokenSigner, wait_for};
use tokio_postgres::Client;

#[allow(dead_code, reason = "each benchmark uses a part of it")]
mod support;

use self::support::{BINARY, cpu_seconds};

const MINE: &str = "channel IN (SELECT channel FROM members WHERE who = auth.user_id())";
const CHANGES: u64 = 50_000;
const SYNCS: usize = 41;

/// Each form's name and query, and SQL that counts the user's rows.
fn forms() -> [(&'static str, String, &'static str); 4] {
    let last_50 = "SELECT sum(least(n, 50))::int8 FROM (SELECT count(*) AS n FROM mine GROUP BY channel) q";
    [
        ("all", format!("SELECT * FROM posts WHERE {MINE}"), "SELECT count(*) FROM mine"),
        (
            "column",
            format!("SELECT * FROM posts WHERE {MINE} AND is_recent"),
            "SELECT count(*) FROM mine WHERE is_recent",
        ),
        (
            "last",
            format!(
                "SELECT * FROM posts WHERE {MINE} QUALIFY row_number() OVER (PARTITION BY channel ORDER BY at DESC) <= 50"
            ),
            last_50,
        ),
        (
            "totals",
            format!(
                "SELECT channel AS id, count(*), sum(cents), max(at) FROM posts AS totals WHERE {MINE} GROUP BY channel"
            ),
            "SELECT count(DISTINCT channel) FROM mine",
        ),
    ]
}

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let number = |nth: usize, usual: u64| args.get(nth).map_or(Ok(usual), |it| it.parse());
    let (rows, channels) = (number(0, 1_000_000)?, number(1, 2000)?);
    let postgres =
        Postgres::builder().setting("synchronous_commit", "off").setting("autovacuum", "off").start()?;
    let admin = postgres.client().await?;
    // The busiest of 2,000 channels has 8% of the posts.
    let post = |id: &str| {
        format!(
            "SELECT {id}, floor({channels} * random() ^ 3), to_timestamp(1.7e9 + {id} + random()), {id} % 1000, repeat(md5({id}::text), 3), true"
        )
    };
    let schema = format!(
        "CREATE TABLE clock (id int PRIMARY KEY, micros int8); INSERT INTO clock VALUES (1, 0);
         CREATE TABLE members (who text, channel int, PRIMARY KEY (who, channel));
         INSERT INTO members SELECT 'ada', generate_series(0, {channels} - 1, 20);
         CREATE TABLE posts (id int PRIMARY KEY, channel int, at timestamptz, cents int, body text, is_recent bool);
         INSERT INTO posts SELECT id, channel, at, cents, body, row_number() OVER (PARTITION BY channel ORDER BY at DESC) <= 50
             FROM ({} FROM generate_series(1, {rows}) n) q (id, channel, at, cents, body) ORDER BY id;
         CREATE VIEW mine AS SELECT * FROM posts WHERE channel IN (SELECT channel FROM members);
         ANALYZE; CREATE PUBLICATION powersync FOR ALL TABLES",
        post("n")
    );
    admin.batch_execute(&schema).await?;
    let (first, last) = (rows + 1, rows + CHANGES);
    let changes = [
        format!(
            "DO $$ BEGIN FOR n IN {first}..{last} LOOP INSERT INTO posts {}; COMMIT; END LOOP; END $$",
            post("n")
        ),
        format!("DELETE FROM posts WHERE id > {rows}"),
    ];

    println!(
        "| Form | First copy | Its CPU | First sync | Its ops | CPU for an insert | CPU for each row of a large delete |"
    );
    let wanted = forms()
        .into_iter()
        .filter(|it| args.len() <= 2 || args.iter().any(|name| name == it.0))
        .collect::<Vec<_>>();
    for (run, (name, query, count)) in wanted.iter().cycle().take(3 * wanted.len()).enumerate() {
        let queries = format!("[SELECT * FROM clock, {query:?}]");
        // The source remembers past configs, and would take a repeated one for a stale file.
        let config = format!(
            "# {run}\nconfig: {{edition: 3}}\nstreams: {{s: {{auto_subscribe: true, queries: {queries}}}}}"
        );
        let began = Instant::now();
        let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await?;
        let (node, token) =
            (cluster.node(0), cluster.signer().sign(&TokenSigner::claims("ada", Duration::from_secs(3600))));
        let (copy, copy_cpu) = (began.elapsed().as_secs_f64(), cpu_seconds(node)?);
        let mut syncs = Vec::new();
        for _ in 0..SYNCS {
            let began = Instant::now();
            let (_, ops) = sync(node, &token).await?;
            syncs.push((began.elapsed(), ops));
        }
        syncs.sort();
        let mut costs = Vec::new();
        for change in &changes {
            let before = cpu_seconds(node)?;
            admin.batch_execute(change).await?;
            catch_up(&cluster, &admin).await?;
            costs.push((cpu_seconds(node)? - before) * 1e6 / CHANGES as f64);
            let (held, expected) = (
                sync(node, &token).await?.0.rows().count() as i64,
                admin.query_one(*count, &[]).await?.get::<_, i64>(0),
            );
            ensure!(
                held == expected + 1,
                "a tablet has {held} rows, where Postgres has {expected} and the clock"
            );
        }
        let (time, ops) = syncs[SYNCS / 2];
        println!(
            "| {name} | {copy:.2} s | {copy_cpu:.2} s | {time:.1?} | {ops} | {:.1} µs | {:.1} µs |",
            costs[0], costs[1]
        );
        tear_down(cluster).await?;
    }
    Ok(())
}

/// A new tablet at its first checkpoint, and the ops that it was sent.
async fn sync(node: &Node, token: &str) -> Result<(Tablet, usize)> {
    let (mut tablet, mut ops) = (Tablet::new("bench", Mode::Full), 0);
    let url = node.url().parse().map_err(anyhow::Error::msg)?;
    let mut connection = Connection::open(&url, token, &tablet.connect(), Transport::default()).await?;
    loop {
        let line = connection.next_line().await?.context("the stream has ended")?;
        match tablet.receive(Transport::default().format(), line)? {
            Event::Data(data) => ops += data.ops.len(),
            Event::Complete(_) => return Ok((tablet, ops)),
            _ => {}
        }
    }
}

/// Waits until a user with no channel has a commit that follows all the others.
async fn catch_up(cluster: &Cluster, admin: &Client) -> Result<()> {
    let mark: i64 =
        admin.query_one("UPDATE clock SET micros = micros + 1 RETURNING micros", &[]).await?.get(0);
    let token = cluster.signer().sign(&TokenSigner::claims("nobody", Duration::from_secs(3600)));
    while !sync(cluster.node(0), &token)
        .await?
        .0
        .rows()
        .any(|(_, row)| row.contains(&format!("\"micros\":{mark}}}")))
    {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Has the source forget the cluster, so that the next starts afresh. That is refused until the node's connections have closed.
async fn tear_down(cluster: Cluster) -> Result<()> {
    cluster.node(0).kill();
    let mut command = std::process::Command::new(BINARY);
    command.args(["teardown", "--yes", "--config"]).arg(cluster.config_path());
    wait_for("a teardown", async || command.output().is_ok_and(|it| it.status.success()).then_some(())).await
}
