//! Finds out whether the server of an open connection is still the primary.
//!
//! | A new connection finds | Verdict |
//! | --- | --- |
//! | Another server at the address, by its start time | The server is left |
//! | A primary on a later timeline, at another listed host or at another address of one | The server is left, unless an operator has gone back from that one |
//! | That the server has been made read-only | No write is confirmed |
//! | That another host takes writes, refuses the login or is silent | No write is confirmed |
//! | That another host is a standby, read-only or stopped, or is a silent [former primary](FormerPrimaries) | It is passed over |

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bucketsync_postgres_api::{self as source, Confirmation, IsGivenUp};
use futures::future::join_all;
use tokio::sync::{Mutex, OnceCell};
use tokio_util::task::AbortOnDropHandle;

use super::former_primaries::FormerPrimaries;
use super::hosts::{is_absent, resolve};
use super::read_only::is_read_only;
use super::socket::{Endpoint, is_unreachable};
use super::{Connection, Purpose, Row, within};
use crate::slot::application_name;
use crate::{ConnectOptions, Error, HostAddress, Result, Source, WalId};

const APPLICATION_NAME: &str = "bucketsync check";
const TOO_MANY_CONNECTIONS: &str = "53300";
/// Another host that takes longer than this is silent. Until it answers again, it is asked in the background.
const PATIENCE: Duration = Duration::from_secs(2);

const READ_ONLY: &str = "Postgres has `default_transaction_read_only` on, so the app may be writing to another server. \
     Point `uri` at the primary, or turn that setting off";
/// A WAL file's name begins with its timeline. The control file has a promotion only after the next checkpoint.
const WAL_ID: &str = "
    SELECT system_identifier, ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 FROM pg_control_system()";

pub(crate) struct PrimaryWatch {
    options: Arc<ConnectOptions>,
    slot_prefix: String,
    sql: Source,
    wal_id: OnceCell<WalId>,
    /// For each listed host that was silent at the last check, the call that is under way.
    silent: Vec<Mutex<Option<AbortOnDropHandle<Answer>>>>,
    former: Mutex<FormerPrimaries>,
    is_left: AtomicBool,
}

/// What the other hosts have shown, by their names.
#[derive(Default)]
pub(crate) struct Others {
    /// Why one that has answered may have the app's writes.
    doubt: Option<String>,
    standbys: Vec<String>,
    silent: Vec<String>,
}

/// What was found at the addresses of one host.
#[derive(Default)]
struct Answer {
    primaries: Vec<(Endpoint, Result<Primary>)>,
    has_standby: bool,
    /// Of a server that runs, and may be a primary or a standby.
    refusal: Option<Error>,
    is_silent: bool,
}

#[derive(Clone, Copy)]
struct Primary {
    wal_id: WalId,
    /// As [`ServerInfo::started`](super::ServerInfo::started).
    started: f64,
    is_read_only: bool,
}

fn name_of(host: &HostAddress) -> String {
    format!("{}:{}", host.name, host.port)
}

impl PrimaryWatch {
    pub fn new(options: &ConnectOptions, slot_prefix: &str, sql: Source) -> Self {
        let silent = options.hosts().iter().map(|_| Mutex::default()).collect();
        Self {
            options: options.clone().into(),
            slot_prefix: slot_prefix.into(),
            sql,
            wal_id: OnceCell::new(),
            silent,
            former: Mutex::default(),
            is_left: false.into(),
        }
    }

    pub fn is_left(&self) -> bool {
        self.is_left.load(SeqCst)
    }

    pub async fn confirm(&self, is_given_up: IsGivenUp) -> source::Result<Confirmation> {
        let (address, others) = tokio::join!(self.check_address(), self.check_other_hosts(is_given_up));
        let (Others { doubt, standbys, silent }, address) = (others?, address?);
        let (hosts, mut former) = (self.options.hosts(), self.former.lock().await);
        // It is tried again at the next check. Until then, a former primary may be waited for.
        if hosts.len() > 1
            && let Err(error) =
                former.keep(&self.sql, &self.slot_prefix, &name_of(&hosts[self.sql.place]), &standbys).await
        {
            tracing::debug!(%error, "cannot keep the former primaries in the record");
        }
        let is_suspect = |name: &&String| !former.contains(name) || standbys.contains(name);
        let unheard = silent.iter().find(is_suspect).map(|name| {
            format!("{name} does not answer, and may have been promoted. If it is gone for good, take it out of `uri`")
        });
        Ok(match (doubt.or(unheard), address) {
            (Some(why), Confirmation::Given) => Confirmation::Contested(why),
            (_, address) => address,
        })
    }

    async fn check_address(&self) -> source::Result<Confirmation> {
        let ask = async {
            let mut fresh =
                log_in(
                    |name, purpose| async move { Connection::connect(&self.options, &name, purpose).await },
                )
                .await?;
            let is_read_only =
                within(self.options.query_timeout, is_read_only(&mut fresh, &self.options)).await;
            let started = fresh.server.started;
            fresh.close().await;
            Result::Ok((started, is_read_only))
        };
        let outcome: Result<_> = ask.await;
        match outcome {
            Ok((started, _)) if started != self.sql.started => {
                Err(self.leave("Postgres's address now leads to another server".into()))
            }
            Ok((_, Ok(true))) => Ok(Confirmation::Withheld(READ_ONLY.into())),
            Ok((_, Ok(false))) => Ok(Confirmation::Given),
            Ok((_, Err(error))) | Err(error) => Ok(Confirmation::Withheld(format!(
                "it takes a new connection to see that Postgres is still the primary, and that failed: {error}"
            ))),
        }
    }

    /// Fails if a standby has been promoted in this server's place, and has later connections go there.
    pub async fn check_other_hosts(&self, is_given_up: IsGivenUp) -> source::Result<Others> {
        let hosts = self.options.hosts();
        let answers = join_all(hosts.iter().enumerate().map(|(place, host)| self.ask(place, host))).await;
        let mut others = Others::default();
        for (host, answer) in hosts.iter().zip(answers) {
            let name = name_of(host);
            others.standbys.extend(answer.has_standby.then(|| name.clone()));
            others.silent.extend(answer.is_silent.then(|| name.clone()));
            if let Some(error) = answer.refusal {
                others.doubt = Some(format!(
                    "{name} refuses the login, and may have been promoted: {error}. Let the role log in there, or take \
                     {name} out of `uri`"
                ));
            }
            for (endpoint, theirs) in answer.primaries {
                // Two addresses may lead to our own server.
                let takes_writes =
                    theirs.as_ref().is_ok_and(|it| it.started != self.sql.started && !it.is_read_only);
                match self.is_successor(host, &endpoint, theirs.map(|it| it.wal_id), is_given_up).await {
                    Ok(true) => {
                        self.options.prefer(host.clone(), endpoint);
                        let own = &hosts[self.sql.place];
                        return Err(self.leave(format!(
                            "{}:{} is an old primary: {name} has been promoted. If that was a mistake, stop {name}, or \
                             take it out of `uri`",
                            own.name, own.port
                        )));
                    }
                    Ok(false) if takes_writes => {
                        others.doubt = Some(format!(
                            "{name} takes writes too, and tablets do not get those. Stop it, make it read-only or a \
                             standby, or take it out of `uri`"
                        ));
                    }
                    Ok(false) => {}
                    Err(error) => {
                        let why = format!("{name} is a primary too, and the two cannot be compared: {error}");
                        others.doubt = Some(why);
                    }
                }
            }
        }
        Ok(others)
    }

    async fn is_successor(
        &self,
        host: &HostAddress,
        endpoint: &Endpoint,
        theirs: Result<WalId>,
        is_given_up: IsGivenUp,
    ) -> Result<bool> {
        let ours = self.wal_id.get_or_try_init(async || wal_id(&self.sql.query(WAL_ID).await?)).await?;
        let theirs = theirs?;
        if theirs.system_id != ours.system_id || theirs.timeline <= ours.timeline {
            return Ok(false);
        }
        let options = self.options.for_host(host.clone());
        options.prefer(host.clone(), endpoint.clone());
        let standby = Source::connect(&options).await?.record(&self.slot_prefix).await?.contents;
        Ok(!is_given_up(&standby, theirs.timeline, &self.sql.record(&self.slot_prefix).await?.contents))
    }

    fn leave(&self, why: String) -> source::Error {
        self.is_left.store(true, SeqCst);
        source::Error::Transient(why)
    }

    /// A host that is gone for good delays the first check alone.
    async fn ask(&self, place: usize, host: &HostAddress) -> Answer {
        let call = || {
            ask_host(self.options.clone(), host.clone(), self.sql.endpoint.clone(), place == self.sql.place)
        };
        let mut background = self.silent[place].lock().await;
        let earlier = match background.take_if(|it| it.is_finished()) {
            Some(ended) => ended.await.ok().filter(|it| it.is_silent),
            None if background.is_some() => return Answer { is_silent: true, ..Answer::default() },
            None => None,
        };
        let answer = match earlier {
            Some(answer) => answer,
            None => call().await,
        };
        if answer.is_silent {
            *background = Some(AbortOnDropHandle::new(tokio::spawn(call())));
        }
        answer
    }
}

/// A listed host that an operator should know of.
pub(crate) enum Rival {
    /// A primary of the same system as ours, on another timeline.
    Primary,
    Refusing(Error),
}

/// Asks each server that `uri` leads to, apart from this connection's.
pub(crate) async fn find_rivals(options: &ConnectOptions, sql: &Source) -> Result<Vec<(HostAddress, Rival)>> {
    let (hosts, options) = (options.hosts(), Arc::new(options.clone()));
    let ask = |(place, host): (usize, &HostAddress)| {
        ask_host(options.clone(), host.clone(), sql.endpoint.clone(), place == sql.place)
    };
    let mut rivals = Vec::new();
    for (host, answer) in hosts.iter().zip(join_all(hosts.iter().enumerate().map(ask)).await) {
        rivals.extend(answer.refusal.map(|error| (host.clone(), Rival::Refusing(error))));
        for theirs in answer.primaries.into_iter().filter_map(|(_, it)| Some(it.ok()?.wal_id)) {
            let ours = wal_id(&sql.query(WAL_ID).await?)?;
            if theirs.system_id == ours.system_id && theirs.timeline != ours.timeline {
                rivals.push((host.clone(), Rival::Primary));
            }
        }
    }
    Ok(rivals)
}

async fn ask_host(
    options: Arc<ConnectOptions>,
    host: HostAddress,
    own: Endpoint,
    is_own_host: bool,
) -> Answer {
    let Ok(resolved) = tokio::time::timeout(PATIENCE, resolve(&host)).await else {
        return Answer { is_silent: true, ..Answer::default() };
    };
    // A name's addresses of the other IP version lead to the same servers.
    let is_other = |it: &Endpoint| *it != own && (!is_own_host || it.is_ipv6() == own.is_ipv6());
    let endpoints: Vec<_> = resolved.into_iter().flatten().filter(is_other).collect();
    let outcomes =
        join_all(endpoints.iter().map(|it| tokio::time::timeout(PATIENCE, ask_server(it, &options)))).await;
    let (mut answer, mut refusals, mut admitted) = (Answer::default(), Vec::new(), Vec::new());
    let (mut silent, mut stopped) = (Vec::new(), Vec::new());
    for (endpoint, outcome) in endpoints.into_iter().zip(outcomes) {
        match outcome {
            Ok(Ok(primary)) => {
                admitted.push(endpoint.is_ipv6());
                answer.has_standby |= primary.is_none();
                answer.primaries.extend(primary.map(|it| (endpoint, it)));
            }
            Ok(Err(error)) if is_unreachable(&error) => silent.push(endpoint.is_ipv6()),
            Ok(Err(error)) if is_absent(&error) => stopped.push(endpoint.is_ipv6()),
            Ok(Err(error)) => refusals.push((endpoint.is_ipv6(), error)),
            Err(_) => silent.push(endpoint.is_ipv6()),
        }
    }
    // A node often has a route for only one IP version.
    answer.is_silent = silent.iter().any(|is_ipv6| !admitted.iter().chain(&stopped).any(|it| it != is_ipv6));
    // pg_hba.conf often admits only one IP version.
    answer.refusal =
        refusals.into_iter().find(|(is_ipv6, _)| !admitted.contains(&!is_ipv6)).map(|(_, error)| error);
    answer
}

/// Fails if the login does. A standby gives `None`.
async fn ask_server(endpoint: &Endpoint, options: &ConnectOptions) -> Result<Option<Result<Primary>>> {
    let mut connection =
        log_in(
            |name, purpose| async move { Connection::open(endpoint.clone(), options, &name, purpose).await },
        )
        .await?;
    let found = match connection.server.is_standby {
        true => None,
        false => {
            let is_read_only = is_read_only(&mut connection, options).await.unwrap_or(false);
            let (started, rows) = (connection.server.started, connection.query(WAL_ID).await);
            Some(rows.and_then(|rows| Ok(Primary { wal_id: wal_id(&rows)?, started, is_read_only })))
        }
    };
    connection.close().await;
    Ok(found)
}

/// An application that has taken every connection leaves the WAL senders free. `open` is given an `application_name`.
async fn log_in<F: Future<Output = Result<Connection>>>(
    open: impl Fn(String, Purpose) -> F,
) -> Result<Connection> {
    match open(APPLICATION_NAME.into(), Purpose::Check).await {
        Err(error) if error.has_code(TOO_MANY_CONNECTIONS) => {
            open(application_name(0), Purpose::CheckAsSender).await.map_err(|_| error)
        }
        outcome => outcome,
    }
}

fn wal_id(rows: &[Row]) -> Result<WalId> {
    let row = Row::first(rows)?;
    Ok(WalId { system_id: row.get::<i64>(0)? as u64, timeline: row.get(1)? })
}
