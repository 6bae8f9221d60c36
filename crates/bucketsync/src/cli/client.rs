//! Calls to a node's admin routes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::output;
use crate::admin::{Problem, Status};

/// The admin token comes only from this variable, since any user of the machine can read a command line.
const TOKEN_VARIABLE: &str = "BUCKETSYNC_ADMIN_TOKEN";
const CONNECT_LIMIT: Duration = Duration::from_secs(10);
/// How long to wait for the answer to a question. A request that changes something has no limit.
const ANSWER_LIMIT: Duration = Duration::from_secs(20);

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct Remote {
    /// Any node's URL. Needs BUCKETSYNC_ADMIN_TOKEN, one of its `api.tokens`
    #[arg(long, global = true, env = "BUCKETSYNC_URL", default_value = "http://127.0.0.1:8080", value_parser = url)]
    url: Url,
    /// Also trust this certificate authority (PEM)
    #[arg(long, global = true, value_name = "FILE", env = "BUCKETSYNC_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

fn url(text: &str) -> Result<Url, &'static str> {
    // The final slash keeps a path prefix when a route is joined to it.
    let url = Url::parse(&format!("{}/", text.trim_end_matches('/'))).ok();
    url.filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or("expected http://HOST:PORT or https://HOST")
}

impl Remote {
    pub fn connect(&self) -> Result<Client> {
        let token = std::env::var(TOKEN_VARIABLE).ok().filter(|token| !token.is_empty());
        let token =
            token.with_context(|| format!("set {TOKEN_VARIABLE} to one of the node's `api.tokens`"))?;
        self.connect_with(token)
    }

    /// Calls the readiness probe, which takes no token.
    pub async fn probe(&self) -> Result<Readiness> {
        let Client { http, url, .. } = self.connect_with(String::new())?;
        let response = http.get(url.join("probes/readiness")?).timeout(ANSWER_LIMIT).send().await;
        let response = response.map_err(|error| no_answer(&url, error))?;
        let status = response.status();
        response.json().await.map_err(|_| anyhow!("{url} answered {status}, which is not a probe's answer"))
    }

    fn connect_with(&self, token: String) -> Result<Client> {
        let mut roots = RootCertStore::empty();
        if self.url.scheme() == "https" {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        if let Some(path) = &self.ca_file {
            let unreadable = || format!("cannot read certificates from {}", path.display());
            for certificate in CertificateDer::pem_file_iter(path).with_context(unreadable)? {
                roots.add(certificate.with_context(unreadable)?)?;
            }
        }
        let tls = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let tls =
            tls.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        let http = reqwest::Client::builder().tls_backend_preconfigured(tls).connect_timeout(CONNECT_LIMIT);
        Ok(Client { http: http.build()?, url: self.url.clone(), token })
    }

    /// Prints a result as JSON if that was asked for, and otherwise as `text` words it.
    pub fn print<T: Serialize>(&self, result: &T, text: impl FnOnce(&T) -> String) -> Result<()> {
        if self.json { output::print_json(result) } else { output::print(text(result)) }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Readiness {
    pub ready: bool,
    pub reason: Option<String>,
}

fn no_answer(url: &Url, error: reqwest::Error) -> anyhow::Error {
    anyhow!("no answer from {url}: {}", anyhow!(error).root_cause())
}

pub struct Client {
    http: reqwest::Client,
    url: Url,
    token: String,
}

impl Client {
    pub async fn status(&self) -> Result<Status> {
        self.get("status", &()).await
    }

    pub async fn get<T: DeserializeOwned>(&self, route: &str, query: &impl Serialize) -> Result<T> {
        self.send(self.request(Method::GET, route)?.query(query).timeout(ANSWER_LIMIT)).await
    }

    pub async fn post<T: DeserializeOwned>(&self, route: &str, body: &impl Serialize) -> Result<T> {
        self.send(self.request(Method::POST, route)?.json(body)).await
    }

    fn request(&self, method: Method, route: &str) -> Result<RequestBuilder> {
        Ok(self.http.request(method, self.url.join("admin/")?.join(route)?).bearer_auth(self.token.trim()))
    }

    async fn send<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let unreachable = |error| no_answer(&self.url, error);
        let response = request.send().await.map_err(unreachable)?;
        let status = response.status();
        let body = response.bytes().await.map_err(unreachable)?;
        if status.is_success() {
            return serde_json::from_slice(&body)
                .with_context(|| format!("cannot read the answer from {}", self.url));
        }
        match serde_json::from_slice::<Problem>(&body) {
            Ok(problem) => bail!(problem.error),
            Err(_) if status == StatusCode::NOT_FOUND => {
                bail!("{} answered {status}; if the node has --admin-listen, give that address", self.url)
            }
            Err(_) => bail!("{} answered {status}", self.url),
        }
    }
}
