//! A private S3 server: MinIO, with one bucket.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nix::sys::signal::Signal;

use crate::process::Scratch;
use crate::token::random_secret;
use crate::{Port, Process, Proxy, wait_for};

const USER: &str = "tester";
const BUCKET: &str = "sync";

pub struct S3 {
    /// Clients reach the server through this.
    pub link: Proxy,
    secret: String,
    _process: Process,
    _port: Port,
    _dir: Scratch,
}

impl S3 {
    pub async fn start() -> Result<Self> {
        let (dir, port, secret) = (Scratch::new("bucketsync-s3-")?, Port::reserve()?, random_secret());
        let data = dir.path().join("data");
        fs::create_dir_all(data.join(BUCKET))?;
        let mut command = Command::new(env::var_os("MINIO").map_or("minio".into(), PathBuf::from));
        command.arg("server").arg(data).args(["--quiet", "--address", &port.address().to_string()]);
        command.envs([("MINIO_ROOT_USER", USER), ("MINIO_ROOT_PASSWORD", &secret)]).env("HOME", dir.path());
        command.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off")]);
        let process = Process::spawn(&mut command, &dir.path().join("log"), Signal::SIGKILL);
        let process = process.context("no MinIO found: run `scripts/test versions`, or set MINIO")?;
        let health = format!("http://{}/minio/health/cluster", port.address());
        let client = Client::builder(TokioExecutor::new()).build_http::<String>();
        let is_up =
            async || client.get(health.parse().ok()?).await.ok().filter(|it| it.status().is_success());
        wait_for("the S3 server", is_up).await?;
        Ok(Self {
            link: Proxy::start(port.address()).await?,
            secret,
            _process: process,
            _port: port,
            _dir: dir,
        })
    }

    pub fn url(&self, prefix: &str) -> String {
        format!("s3://{BUCKET}/{prefix}")
    }

    /// A client needs all of these. Without a key, it would look for one at a cloud's metadata address.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        vec![
            ("AWS_ENDPOINT_URL", self.link.url()),
            ("AWS_ENDPOINT_URL_S3", self.link.url()),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_ACCESS_KEY_ID", USER.into()),
            ("AWS_SECRET_ACCESS_KEY", self.secret.clone()),
            ("NO_PROXY", "127.0.0.1".into()),
        ]
    }
}
