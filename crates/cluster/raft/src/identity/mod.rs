//! Which node this is.
//!
//! Peers know a node by a name, `host:port`, and a name can lead to the wrong node while DNS is late or an address
//! is reused. So every call says whom it is for, and a node refuses one that is for another voter. It knows its own
//! name from `--advertise`, or from its disk. Only a node with neither takes whichever voter's name leads to it.
//!
//! These rules keep the right node under each name. Safety does not rest on them: see `roster`.

mod stored;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bucketsync_disk::Dir;
use bucketsync_recovery::{LOCAL, Membership};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use self::stored::Stored;
use crate::Zone;
use crate::host::Workers;
use crate::log::{Contents, Log, Manifest};
use crate::types::{named, plain};

/// A voter's name that leads here for this long is meant to, as it is longer than DNS is cached.
const MOVE_TIME: Duration = Duration::from_secs(120);
/// Calls for a name that are further apart than this begin the count again.
const CALL_GAP: Duration = Duration::from_secs(10);

/// What the command line says.
pub struct Given {
    /// `None` in a cluster of one.
    pub listen: Option<SocketAddr>,
    pub advertised: Option<String>,
    pub zone: Option<Zone>,
    /// The first voters.
    pub seeds: BTreeSet<String>,
    pub revision: u32,
}

pub struct NodeIdentity {
    process: u64,
    given: Given,
    dir: Dir,
    workers: Arc<dyn Workers>,
    names: Mutex<Names>,
    /// How often its name has been found to lead to another process.
    displacements: watch::Sender<u64>,
}

#[derive(Default)]
struct Names {
    stored: Option<Stored>,
    /// Given by the operator, or seen to lead here.
    confirmed: Option<String>,
    /// The address from which a peer has seen it call, with the port on which it listens.
    guessed: Option<String>,
    /// Another process answers to the name that this node claims.
    is_displaced: bool,
    /// This process took its stored name only because that name led here, which late DNS may have caused.
    is_inferred: bool,
    /// The first and the latest of the calls that came for each other voter.
    misdirected: BTreeMap<String, (Instant, Instant)>,
}

impl NodeIdentity {
    /// Blocks while it reads the directory.
    pub fn open(process: u64, given: Given, dir: Dir, workers: Arc<dyn Workers>) -> io::Result<Self> {
        let confirmed =
            if given.listen.is_none() { Some(LOCAL.to_owned()) } else { given.advertised.clone() };
        let names = Mutex::new(Names { stored: Stored::load(&dir)?, confirmed, ..Names::default() });
        Ok(Self { process, given, dir, workers, names, displacements: watch::Sender::new(0) })
    }

    /// Random at each start.
    pub fn process(&self) -> u64 {
        self.process
    }

    /// The first voters.
    pub fn seeds(&self) -> &BTreeSet<String> {
        &self.given.seeds
    }

    /// Whether the node has no peer port.
    pub fn is_alone(&self) -> bool {
        self.given.listen.is_none()
    }

    /// The name that it was given or last voted under, whether or not that leads here now.
    pub fn claimed_name(&self) -> Option<String> {
        self.claim(&self.names.lock()).cloned()
    }

    fn claim<'a>(&'a self, names: &'a Names) -> Option<&'a String> {
        match &names.stored {
            Some(Stored::Voter(name)) if self.given.advertised.is_none() => Some(name),
            _ => self.given.advertised.as_ref(),
        }
    }

    /// The name under which it may vote.
    pub fn confirmed_name(&self) -> Option<String> {
        self.names.lock().confirmed.clone()
    }

    /// The name that the operator gave it, until that is found to lead to another process.
    pub fn advertised_name(&self) -> Option<String> {
        self.confirmed_name().filter(|name| self.given.advertised.as_ref() == Some(name))
    }

    /// The name that it gives to peers.
    pub fn name(&self) -> Option<String> {
        let names = self.names.lock();
        let claim = self.claim(&names).filter(|_| !names.is_displaced);
        names.confirmed.as_ref().or(claim).or(names.guessed.as_ref()).cloned()
    }

    pub fn revision(&self) -> u32 {
        self.given.revision
    }

    pub fn zone(&self) -> Option<&Zone> {
        self.given.zone.as_ref()
    }

    /// What to call it in its status.
    pub fn label(&self) -> String {
        self.name().or_else(|| self.given.listen.map(|listen| listen.to_string())).unwrap_or_default()
    }

    /// Whether to answer a call for `name`. If not, says who is here. `membership` is the latest in the log.
    pub fn check_call(&self, name: &str, membership: impl FnOnce() -> Membership) -> Result<(), String> {
        let mut names = self.names.lock();
        if [names.confirmed.as_ref(), self.claim(&names)].into_iter().flatten().any(|own| own == name) {
            return Ok(());
        }
        let is_own_address = self.given.listen.is_some_and(|listen| name.parse() == Ok(listen));
        let here = match (&self.given.advertised, &names.stored) {
            (Some(_), _) if names.is_displaced && names.guessed.as_deref() == Some(name) => return Ok(()),
            (Some(advertised), _) => return Err(format!("the node that advertises {advertised}")),
            (None, _) if is_own_address => return Ok(()),
            (None, None) => return Ok(()),
            // The node has not moved, so DNS has changed since it inferred its name.
            (None, _) if names.is_inferred && names.is_displaced => return Ok(()),
            (None, Some(Stored::Replica)) => "a read replica".to_owned(),
            (None, Some(Stored::Voter(own))) => format!("the node that was {own}"),
        };
        // A replica goes by any address, and a learner's name has just come from an operator.
        let voters = Some(membership().voters()).filter(|voters| !voters.is_empty());
        let voters = voters.as_ref().unwrap_or(self.seeds());
        if !voters.contains(name) {
            return Ok(());
        }
        let (now, is_voter) =
            (Instant::now(), names.confirmed.as_ref().is_some_and(|own| voters.contains(own)));
        names.misdirected.retain(|_, (_, latest)| now - *latest < CALL_GAP);
        let (first, latest) = names.misdirected.entry(name.to_owned()).or_insert((now, now));
        *latest = now;
        if now - *first >= MOVE_TIME && !is_voter { Ok(()) } else { Err(here) }
    }

    /// A call of this node's to `name` was answered by `process`, which saw it come from `ip`.
    pub fn note_answer(&self, name: &str, process: u64, ip: IpAddr) {
        let mut names = self.names.lock();
        let claim = self.claim(&names).cloned();
        let is_claimed = claim.as_deref() == Some(name);
        if process == self.process {
            // Of several names that lead here, a voter's is the one that matters.
            let rank = |name: &str| (claim.as_deref() == Some(name), self.seeds().contains(name));
            if names.confirmed.as_deref().is_none_or(|confirmed| rank(name) > rank(confirmed)) {
                names.confirmed = Some(name.to_owned());
            }
            names.is_displaced &= !is_claimed;
            return;
        }
        if let Some(listen) = self.given.listen {
            let ip = if listen.ip().is_unspecified() { ip } else { listen.ip() };
            names.guessed.get_or_insert_with(|| SocketAddr::new(ip, listen.port()).to_string());
        }
        let was_confirmed = names.confirmed.take_if(|confirmed| confirmed == name).is_some();
        if was_confirmed || is_claimed && !names.is_displaced {
            tracing::warn!(name, "another process answers to this node's name, so this node does not use it");
            names.is_displaced |= is_claimed;
            self.displacements.send_modify(|count| *count += 1);
        }
    }

    /// A connection that was opened at a lower count may have been opened under a name that has moved since.
    pub fn displacements(&self) -> u64 {
        *self.displacements.borrow()
    }

    /// Resolves once the node may no longer vote as `name`.
    pub async fn lost(&self, name: &str) {
        let mut displacements = self.displacements.subscribe();
        while self.confirmed_name().as_deref() == Some(name) {
            displacements.changed().await.expect("the sender is in self");
        }
    }

    /// Whether it was given no name and remembers no role, so that it could be any voter with a new disk.
    pub fn is_nameless(&self) -> bool {
        self.given.advertised.is_none() && self.names.lock().stored.is_none()
    }

    /// Whether the members in its log may be another deployment's, and so must not be called. A log that came from an archive
    /// names its writer's, until the cold start that follows has replaced them.
    pub fn has_borrowed_members(&self, log: &Log) -> bool {
        let (membership, Manifest { lineage, contents, .. }) = (named(&log.membership()), log.manifest());
        let is_new = self.names.lock().stored.is_none() && contents != Contents::SharedOnly;
        let is_inherited = lineage.generation_of(log.last_id().map(plain)) < lineage.generation();
        (is_new || is_inherited)
            && !self.seeds().iter().chain(&self.name()).any(|it| membership.has_member(it))
    }

    /// The node is about to vote as `name`.
    pub async fn assume(&self, name: &str) -> io::Result<()> {
        {
            let mut names = self.names.lock();
            names.is_inferred |= self.claim(&names).is_none_or(|claim| claim != name);
            (names.confirmed, names.is_displaced) = (Some(name.to_owned()), false);
        }
        if self.is_alone() { Ok(()) } else { self.store(Stored::Voter(name.to_owned())).await }
    }

    /// The node is about to follow as a read replica. With `heard_every_member`, other processes answer to all their
    /// names. A displaced voter stays entitled to its name, since DNS may only be late.
    pub async fn follow(&self, membership: &Membership, heard_every_member: bool) -> io::Result<()> {
        let stored = self.names.lock().stored.clone();
        let is_replica = match stored {
            Some(Stored::Voter(name)) => !membership.has_member(&name),
            _ => heard_every_member,
        };
        if is_replica { self.store(Stored::Replica).await } else { Ok(()) }
    }

    async fn store(&self, stored: Stored) -> io::Result<()> {
        if self.names.lock().stored.replace(stored.clone()).as_ref() == Some(&stored) {
            return Ok(());
        }
        let dir = self.dir.clone();
        self.workers.run(move || stored.store(&dir)).await
    }
}
