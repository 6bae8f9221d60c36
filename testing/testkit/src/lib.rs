//! Real processes for tests and the demo.
//!
//! Everything listens on loopback, on ports that parallel tests do not share, and keeps its files
//! in a temporary directory. It all ends when its owner is dropped, or the owning process is killed.

mod balancer;
mod certificates;
mod cluster;
mod damage;
#[cfg(target_os = "linux")]
mod mobile_link;
mod mongodb;
mod mysql;
mod port;
mod postgres;
mod process;
mod proxy;
mod reverse_proxy;
mod s3;
mod source;
mod token;
mod wait;

pub use self::mongodb::{MongoDb, MongoDbBackup, MongoDbBuilder};
pub use balancer::Balancer;
pub use certificates::Certificates;
pub use cluster::{Cluster, ClusterBuilder, Node, await_archive};
pub use damage::damage_nameless_files;
#[cfg(target_os = "linux")]
pub use mobile_link::{LinkQuality, MobileLink};
pub use mysql::{MySql, MySqlBuilder};
pub use port::Port;
pub use postgres::{Postgres, PostgresBuilder};
pub use process::{Process, Scratch, run};
pub use proxy::Proxy;
pub use reverse_proxy::{Haproxy, Nginx, Upstream};
pub use s3::S3;
pub use source::Source;
pub use token::TokenSigner;
pub use wait::wait_for;
