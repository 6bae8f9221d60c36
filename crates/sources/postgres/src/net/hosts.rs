//! Finding the primary among several hosts, and among the addresses of each.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use super::socket::Endpoint;
use super::{Connection, within};
use crate::{ConnectOptions, Error, HostAddress, Result};

const CANNOT_CONNECT_NOW: &str = "57P03";
const SILENCE: Duration = Duration::from_secs(5);

/// Where the primary last answered, shared by clones. It is tried first, so that a dead host delays one connection
/// and not each, and so that a node's connections stay on one server.
#[derive(Clone, Debug, Default)]
pub struct LastReached(Arc<Mutex<Preference>>);

#[derive(Clone, Debug, Default)]
struct Preference {
    host: Option<HostAddress>,
    endpoint: Option<Endpoint>,
}

impl LastReached {
    fn lock(&self) -> MutexGuard<'_, Preference> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl ConnectOptions {
    /// Has later connections try this host last, by its place in the list.
    pub(crate) fn pass_over(&self, place: usize) {
        if !self.other_hosts.is_empty() {
            let host = self.hosts().into_iter().cycle().nth(place + 1);
            *self.last_reached.lock() = Preference { host, endpoint: None };
        }
    }

    /// Has later connections try this address first.
    pub(super) fn prefer(&self, host: HostAddress, endpoint: Endpoint) {
        *self.last_reached.lock() = Preference { host: Some(host), endpoint: Some(endpoint) };
    }

    /// Options that each lead to one host alone, for all but the one at this place.
    pub(crate) fn for_each_host_but(&self, place: usize) -> Vec<Self> {
        let mut hosts = self.hosts();
        hosts.remove(place);
        hosts.into_iter().map(|host| self.for_host(host)).collect()
    }

    pub(super) fn for_host(&self, HostAddress { name, port, address }: HostAddress) -> Self {
        Self {
            host: name,
            port,
            address,
            other_hosts: Vec::new(),
            last_reached: LastReached::default(),
            ..self.clone()
        }
    }

    /// The place in the list of the host that is tried first.
    pub(crate) fn preferred_place(&self) -> usize {
        let preferred = self.last_reached.lock().host.clone();
        self.hosts().iter().position(|host| Some(host) == preferred.as_ref()).unwrap_or(0)
    }
}

/// It is no part of what the options say.
impl PartialEq for LastReached {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LastReached {}

/// Passes over a host that has been silent. A caller may give up before the next host is tried, and would meet this one again.
struct Attempt<'a> {
    options: &'a ConnectOptions,
    place: usize,
    began: Instant,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if self.began.elapsed() >= SILENCE && self.options.preferred_place() == self.place {
            self.options.pass_over(self.place);
        }
    }
}

/// As in libpq, a server that is unreachable, starting or a standby leads to the next, and a refusal ends the search.
pub(super) async fn find_primary<F: Future<Output = Result<Connection>>>(
    options: &ConnectOptions,
    connect: impl Fn(Endpoint) -> F,
) -> Result<Connection> {
    let last_endpoint = options.last_reached.lock().endpoint.clone();
    let mut hosts: Vec<_> = options.hosts().into_iter().enumerate().collect();
    hosts.rotate_left(options.preferred_place());
    let (mut failures, mut standby) = (Vec::new(), None);
    for (place, host) in hosts {
        let mut fail = |why: String| failures.push(format!("{} port {}: {why}", host.name, host.port));
        let mut endpoints = match within(options.connect_timeout, resolve(&host)).await {
            Err(Error::Connection(why)) => {
                fail(why);
                continue;
            }
            found => found?,
        };
        endpoints.sort_by_key(|endpoint| Some(endpoint) != last_endpoint.as_ref());
        for endpoint in endpoints {
            let attempt = Attempt { options, place, began: Instant::now() };
            let outcome = within(options.connect_timeout, connect(endpoint.clone())).await;
            drop(attempt);
            match outcome {
                Ok(connection) if connection.server.is_standby => {
                    fail("it is a standby".into());
                    standby = Some(connection);
                }
                Ok(mut primary) => {
                    options.prefer(host, endpoint);
                    primary.server.place = place;
                    return Ok(primary);
                }
                Err(Error::Connection(why)) => fail(why),
                Err(Error::Server { code, message }) if code == CANNOT_CONNECT_NOW => fail(message),
                Err(refusal) => return Err(refusal),
            }
        }
    }
    failures.dedup();
    standby.filter(|_| options.other_hosts.is_empty()).ok_or_else(|| Error::Connection(failures.join("; ")))
}

/// Whether a failed login shows that no server takes writes at that address: it is down, starting or stopping.
pub(super) fn is_absent(error: &Error) -> bool {
    matches!(error, Error::Connection(_)) || error.has_code(CANNOT_CONNECT_NOW)
}

pub(super) async fn resolve(HostAddress { name, port, address }: &HostAddress) -> Result<Vec<Endpoint>> {
    let tcp = |address| Endpoint::Tcp { host: name.clone(), address };
    Ok(match address {
        Some(address) => vec![tcp((*address, *port).into())],
        None if name.starts_with('/') => {
            vec![Endpoint::Unix(Path::new(name).join(format!(".s.PGSQL.{port}")))]
        }
        None => tokio::net::lookup_host((name.as_str(), *port)).await?.map(tcp).collect(),
    })
}
