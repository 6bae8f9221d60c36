//! Lends the testkit to the tests in `testing/sdk/`.
//!
//! `bucketsync-testbed BINARY` starts a Postgres, then answers each JSON line of its input with one
//! line, `{"ok": ..}` or `{"error": ".."}`. Everything ends when the input does.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_testkit::{
    Certificates, Cluster, MongoDb, MySql, Nginx, Node, Port, Postgres, Proxy, TokenSigner,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
enum Request {
    CreateSource {
        schema: String,
    },
    StopSource,
    RestartSource,
    Mysql {
        sql: String,
    },
    Mongodb {
        command: mongodb::bson::Document,
    },
    StartCluster {
        sync_config: String,
    },
    FreeAddress,
    Certificates,
    Token {
        user: String,
        seconds: u64,
        /// By how many seconds its issuer's clock is ahead.
        #[serde(default)]
        lead: u64,
    },
    Admin {
        node: usize,
        args: Vec<String>,
    },
    Deploy {
        node: usize,
        sync_config: String,
    },
    AdminToken,
    Leader,
    Pause {
        node: usize,
    },
    Resume {
        node: usize,
    },
    Kill {
        node: usize,
    },
    Restart {
        node: usize,
    },
    RestartAll,
    DataDirs,
    RestartGently {
        node: usize,
    },
    Logs,
    Balance,
    Nginx {
        upstream: SocketAddr,
    },
    Proxy {
        target: SocketAddr,
    },
    Retarget {
        proxy: usize,
        target: SocketAddr,
    },
    Refuse {
        proxy: usize,
        refusing: bool,
    },
    Degrade {
        proxy: usize,
        bytes_per_second: Option<u64>,
        cut_after: Option<u64>,
        stall_after: Option<u64>,
    },
    Downloaded {
        proxy: usize,
    },
    #[cfg(target_os = "linux")]
    MobileLink {
        quality: bucketsync_testkit::LinkQuality,
    },
    #[cfg(target_os = "linux")]
    DownloadedOver {
        link: usize,
    },
}

struct Testbed {
    binary: PathBuf,
    ports: Vec<Port>,
    proxies: Vec<Proxy>,
    nginxes: Vec<Nginx>,
    #[cfg(target_os = "linux")]
    links: Vec<bucketsync_testkit::MobileLink>,
    cluster: Option<Cluster>,
    postgres: Postgres,
    /// Either is the source, if it has been started.
    mysql: Option<MySql>,
    mongodb: Option<MongoDb>,
}

impl Testbed {
    async fn answer(&mut self, line: &str) -> Result<Value> {
        Ok(match serde_json::from_str(line)? {
            Request::CreateSource { schema } => {
                self.postgres.sql(&schema)?;
                json!(self.postgres.url())
            }
            Request::StopSource => json!(self.postgres.stop()?),
            Request::RestartSource => json!(self.postgres.restart()?),
            Request::Mysql { sql } => {
                let mysql = self.mysql.take().map_or_else(MySql::start, Ok)?;
                json!(self.mysql.insert(mysql).sql(&sql)?)
            }
            Request::Mongodb { command } => {
                let server = match self.mongodb.take() {
                    Some(server) => server,
                    None => MongoDb::start().await?,
                };
                json!(self.mongodb.insert(server).database().await?.run_command(command).await?)
            }
            Request::StartCluster { sync_config } => {
                let builder = match (&self.mysql, &self.mongodb) {
                    (Some(mysql), _) => Cluster::builder(&self.binary, mysql, &sync_config),
                    (_, Some(mongodb)) => Cluster::builder(&self.binary, mongodb, &sync_config),
                    _ => Cluster::builder(&self.binary, &self.postgres, &sync_config),
                };
                let cluster = builder
                    .configure(|config| config["api"]["read_only_tokens"] = json!(["a-read-only-token"]))
                    .configure(|config| config["api"]["support_tokens"] = json!(["the-support-token"]))
                    .start()
                    .await?;
                self.cluster.insert(cluster).nodes().iter().map(|node| node.address().to_string()).collect()
            }
            Request::FreeAddress => json!(self.ports.push_mut(Port::reserve()?).address()),
            Request::Certificates => {
                let Certificates { authority, certificate, key } = Certificates::generate()?;
                json!({ "authority": authority, "certificate": certificate, "key": key })
            }
            Request::Token { user, seconds, lead } => {
                let mut claims = TokenSigner::claims(&user, Duration::from_secs(seconds));
                claims["iat"] = json!(claims["iat"].as_u64().map(|now| now + lead));
                json!(self.cluster()?.signer().sign(&claims))
            }
            Request::Admin { node, args } => {
                json!(self.node(node)?.admin(&args.iter().map(String::as_str).collect::<Vec<_>>()).await?)
            }
            Request::Deploy { node, sync_config } => json!(self.node(node)?.deploy(&sync_config).await?),
            Request::AdminToken => json!(self.cluster()?.admin_token()),
            Request::Leader => json!(self.cluster()?.leader().await?.index()),
            Request::Pause { node } => json!(self.node(node)?.pause()?),
            Request::Resume { node } => json!(self.node(node)?.resume()?),
            Request::Kill { node } => json!(self.node(node)?.kill()),
            Request::Restart { node } => {
                self.node(node)?.restart()?;
                json!(self.cluster()?.wait_ready().await?)
            }
            Request::RestartAll => {
                let nodes = self.cluster()?.nodes();
                nodes.iter().for_each(Node::kill);
                nodes.iter().try_for_each(Node::start)?;
                json!(self.cluster()?.wait_ready().await?)
            }
            Request::DataDirs => json!(Vec::from_iter(self.cluster()?.nodes().iter().map(Node::data_dir))),
            Request::RestartGently { node } => {
                self.node(node)?.stop().await?;
                self.node(node)?.start()?;
                json!(self.cluster()?.wait_ready().await?)
            }
            Request::Balance => {
                let nodes: Vec<_> = self.cluster()?.nodes().iter().map(Node::address).collect();
                json!(self.nginxes.push_mut(Nginx::balance(&nodes).await?).address())
            }
            Request::Logs => json!(self.cluster()?.log_tails()),
            Request::Nginx { upstream } => {
                let nginx = Nginx::start(upstream).await?;
                json!(self.nginxes.push_mut(nginx).address())
            }
            Request::Proxy { target } => {
                let id = self.proxies.len();
                json!({ "id": id, "url": self.proxies.push_mut(Proxy::start(target).await?).url() })
            }
            Request::Retarget { proxy, target } => {
                self.proxy(proxy)?.retarget(target);
                // Browsers keep idle connections, and would go on using them.
                json!(self.proxy(proxy)?.cut())
            }
            Request::Refuse { proxy, refusing } => json!(self.proxy(proxy)?.refuse(refusing)),
            Request::Degrade { proxy, bytes_per_second, cut_after, stall_after } => {
                self.proxy(proxy)?.stall_after(stall_after);
                self.proxy(proxy)?.throttle(bytes_per_second);
                json!(self.proxy(proxy)?.cut_after(cut_after))
            }
            Request::Downloaded { proxy } => json!(self.proxy(proxy)?.downloaded()),
            #[cfg(target_os = "linux")]
            Request::MobileLink { quality } => {
                let id = self.links.len();
                json!({ "id": id, "address": self.links.push_mut(bucketsync_testkit::MobileLink::start(quality)?).address })
            }
            #[cfg(target_os = "linux")]
            Request::DownloadedOver { link } => {
                json!(self.links.get(link).context("no such link")?.downloaded())
            }
        })
    }

    fn cluster(&self) -> Result<&Cluster> {
        self.cluster.as_ref().context("no cluster has been started")
    }

    fn node(&self, index: usize) -> Result<&Node> {
        self.cluster()?.nodes().get(index).context("no such node")
    }

    fn proxy(&self, id: usize) -> Result<&Proxy> {
        self.proxies.get(id).context("no such proxy")
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let binary = std::env::args_os().nth(1).context("usage: bucketsync-testbed BINARY")?.into();
    let postgres = Postgres::start()?;
    let mut testbed = Testbed {
        binary,
        ports: Vec::new(),
        proxies: Vec::new(),
        nginxes: Vec::new(),
        #[cfg(target_os = "linux")]
        links: Vec::new(),
        cluster: None,
        postgres,
        mysql: None,
        mongodb: None,
    };
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match testbed.answer(&line).await {
            Ok(value) => println!("{}", json!({ "ok": value })),
            Err(error) => println!("{}", json!({ "error": format!("{error:#}") })),
        }
    }
    Ok(())
}
