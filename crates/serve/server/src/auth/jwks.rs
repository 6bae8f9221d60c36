//! Keys that are published at a URL.
//!
//! One fetch runs at a time and all who wait share it. A token whose key is known never waits: old keys are
//! used while new ones are fetched, and through an outage until they expire.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use parking_lot::RwLock;
use reqwest::{Client, Url};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::JoinHandle;

use super::key_set::KeySet;
use super::ranges::RejectedRanges;
use super::token::Policy;
use crate::{InvalidOptions, Timeouts};

/// Firewalls in front of identity providers refuse requests that have none.
const USER_AGENT: &str = concat!("bucketsync/", env!("CARGO_PKG_VERSION"));
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;
const SKIPPED_KEYS_NAMED: usize = 5;

/// What is wrong with the keys that are fetched from URLs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHealth {
    /// One for each URL whose tokens are all refused.
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
}

pub struct Jwks {
    pub policy: Policy,
    url: Url,
    client: Client,
    timeouts: Timeouts,
    known: RwLock<Known>,
    /// When the last fetch ended. Held for the length of a fetch.
    attempted: Arc<Mutex<Option<Instant>>>,
}

#[derive(Clone, Default)]
struct Known {
    /// The last document that was fetched, and when.
    fetched: Option<(Instant, Arc<KeySet>)>,
    /// Why the last fetch failed, if it did.
    failure: Option<String>,
}

impl Jwks {
    pub fn new(
        uri: &str,
        policy: Policy,
        ranges: &RejectedRanges,
        timeouts: &Timeouts,
    ) -> Result<Arc<Self>, InvalidOptions> {
        let prepare = || {
            let url = Url::parse(uri)?;
            ensure!(matches!(url.scheme(), "http" | "https"), "it must start with https:// or http://");
            // A literal address never reaches the resolver.
            if let Ok(address) = url.host_str().unwrap_or_default().trim_matches(['[', ']']).parse() {
                ranges.check(address).map_err(anyhow::Error::msg)?;
            }
            Ok((url, client(ranges)?))
        };
        let shown =
            Url::parse(uri).ok().filter(Url::has_host).map(|url| format!(" {:?}", without_secrets(&url)));
        let invalid = |error| InvalidOptions(format!("jwks_uri{}: {error:#}", shown.unwrap_or_default()));
        let (url, client) = prepare().map_err(invalid)?;
        let (known, attempted) = Default::default();
        Ok(Arc::new(Self { policy, url, client, timeouts: timeouts.clone(), known, attempted }))
    }

    /// Takes over what `old` has fetched, if that is from the same URL.
    pub fn inherit(&self, old: &Self) {
        if self.url == old.url {
            *self.known.write() = old.known.read().clone();
        }
    }

    /// The keys that may be trusted now, if any.
    pub fn keys(&self) -> Option<Arc<KeySet>> {
        self.keys_younger_than(self.timeouts.jwks_expiry)
    }

    fn keys_younger_than(&self, age: Duration) -> Option<Arc<KeySet>> {
        self.known.read().fetched.as_ref().filter(|(at, _)| at.elapsed() < age).map(|(_, set)| set.clone())
    }

    pub fn start_fetch_if_older(self: &Arc<Self>, age: Duration) {
        if self.keys_younger_than(age).is_none()
            && let Ok(turn) = self.attempted.clone().try_lock_owned()
        {
            self.start_fetch(turn);
        }
    }

    pub fn report(&self, health: &mut KeyHealth) {
        let (name, set, failure) = (self.name(), self.keys(), self.known.read().failure.clone());
        match (&set, failure) {
            (None, Some(why)) => {
                health.problems.push(format!("{name} cannot be fetched, so its tokens are refused: {why}"));
            }
            (Some(set), _) if set.keys.is_empty() => {
                health
                    .problems
                    .push(format!("{name} has no key that can be used, so its tokens are refused"));
            }
            (Some(_), Some(why)) => health.warnings.push(format!(
                "{name} cannot be fetched, and its keys expire {} after it last was: {why}",
                humantime::format_duration(self.timeouts.jwks_expiry)
            )),
            (_, None) => {}
        }
        for set in set.iter() {
            let skipped = set.skipped.iter().filter(|key| set.keys.is_empty() || !key.is_for_encryption);
            health.warnings.extend(skipped.take(SKIPPED_KEYS_NAMED).map(|key| format!("in {name}, {key}")));
        }
    }

    fn name(&self) -> String {
        format!("the JWKS at {}", without_secrets(&self.url))
    }

    /// Returns once the keys are as new as the rate limit allows.
    pub async fn refresh(self: &Arc<Self>) {
        if let Some(fetch) = self.start_fetch(self.attempted.clone().lock_owned().await) {
            let _ = fetch.await;
        }
    }

    /// The fetch is a task of its own, so a client that hangs up cannot cancel it and escape the rate limit.
    fn start_fetch(
        self: &Arc<Self>,
        mut attempted: OwnedMutexGuard<Option<Instant>>,
    ) -> Option<JoinHandle<()>> {
        if attempted.is_some_and(|at| at.elapsed() < self.timeouts.jwks_retry) {
            return None;
        }
        let this = self.clone();
        Some(tokio::spawn(async move {
            this.note(this.fetch().await);
            *attempted = Some(Instant::now());
        }))
    }

    /// Keeps the outcome of a fetch, and logs what is new in it.
    fn note(&self, outcome: anyhow::Result<KeySet>) {
        let (mut before, mut after) = <(KeyHealth, KeyHealth)>::default();
        self.report(&mut before);
        let had_failed = match outcome {
            Ok(set) => {
                let known = Known { fetched: Some((Instant::now(), set.into())), failure: None };
                std::mem::replace(&mut *self.known.write(), known).failure.is_some()
            }
            Err(error) => {
                self.known.write().failure = Some(format!("{error:#}"));
                false
            }
        };
        if had_failed {
            tracing::info!("{} can be fetched again", self.name());
        }
        self.report(&mut after);
        let is_new =
            |message: &&String| !before.problems.contains(message) && !before.warnings.contains(message);
        after.problems.iter().chain(&after.warnings).filter(is_new).for_each(|it| tracing::warn!("{it}"));
    }

    async fn fetch(&self) -> anyhow::Result<KeySet> {
        let mut response =
            self.client.get(self.url.clone()).send().await.map_err(reqwest::Error::without_url)?;
        ensure!(response.status().is_success(), "the server answered {}", response.status());
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
            ensure!(body.len() + chunk.len() <= MAX_DOCUMENT_BYTES, "it is over {MAX_DOCUMENT_BYTES} bytes");
            body.extend_from_slice(&chunk);
        }
        KeySet::parse(&body)
    }
}

/// Leaves out the URL's user and query, which may hold a secret.
fn without_secrets(url: &Url) -> String {
    let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
    format!("{}://{}{port}{}", url.scheme(), url.host_str().unwrap_or_default(), url.path())
}

fn client(ranges: &RejectedRanges) -> anyhow::Result<Client> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let tls = rustls::ClientConfig::builder_with_provider(crate::connection::tls::provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let builder =
        Client::builder().tls_backend_preconfigured(tls).user_agent(USER_AGENT).timeout(FETCH_TIMEOUT);
    if ranges.is_empty() {
        return Ok(builder.build()?);
    }
    // A proxy, or a redirect to a literal address, would go round the resolver.
    Ok(builder.dns_resolver(ranges.clone()).no_proxy().redirect(reqwest::redirect::Policy::none()).build()?)
}
