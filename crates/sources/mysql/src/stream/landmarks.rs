//! Finds out whether a server has the transactions of a [`Place`].
//!
//! GTIDs alone do not show that, since a restored server gives the lost ones to new transactions. So a place also keeps
//! *landmarks*: the last transaction of each origin, with its commit time. The server's binlog must have the same times.

use std::time::Duration;

use bucketsync_source_api::{Inference, Presence, Proof};
use serde::{Deserialize, Serialize};

use super::Place;
use crate::binlog::{Dump, Item, Start};
use crate::gtid::{Gtid, GtidSet};
use crate::server::Server;
use crate::{ConnectOptions, Error, Result};

/// Each is stored with every cursor, and costs the server a scan of one binlog file after a restart or a failover.
const MAX_LANDMARKS: usize = 8;

/// The latest is last. None is a write of the record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Landmarks(Vec<Start>);

impl Landmarks {
    /// Of a server that has not been read yet. It has those of others only if it has written nothing, as each costs a scan.
    pub async fn of_server(
        server: &mut Server,
        options: &ConnectOptions,
        executed: &GtidSet,
    ) -> Result<Self> {
        let mut landmarks = Self::default();
        let own = executed.written_by(server.uuid());
        for gtid in
            if own.is_empty() { executed } else { &own }.ends().take(MAX_LANDMARKS).collect::<Vec<_>>()
        {
            landmarks.0.extend(look_up(server, options, &gtid).await?);
        }
        Ok(landmarks)
    }

    pub fn note(&mut self, start: Start) {
        self.0.retain(|it| it.gtid.origin != start.gtid.origin);
        self.0.push(start);
        self.0.drain(..self.0.len().saturating_sub(MAX_LANDMARKS));
    }

    pub fn latest(&self) -> Option<&Start> {
        self.0.last()
    }
}

impl Place {
    pub async fn find(&self, server: &mut Server, options: &ConnectOptions) -> Result<Presence> {
        // The very process that was read is no copy, even if its binlog has been reset.
        if self.server == server.run().await? {
            return Ok(Presence::Present(Proof::SameProcess));
        }
        let lacking = self.applied.without(&server.executed().await?);
        if !lacking.is_empty() {
            return Ok(Presence::Lost(format!("it lacks the GTIDs {lacking}")));
        }
        let mut landmarks = self.landmarks.clone();
        self.last.iter().for_each(|last| landmarks.note(last.clone()));
        let mut is_found = false;
        for landmark in &landmarks.0 {
            match look_up(server, options, &landmark.gtid).await? {
                Some(found) if found != *landmark => {
                    return Ok(Presence::Lost(format!("it has another transaction as {}", landmark.gtid)));
                }
                found => is_found |= found.is_some(),
            }
        }
        Ok(match is_found {
            true => Presence::Present(Proof::SameTransaction),
            false if self.applied.is_empty() => Presence::Present(Proof::NotNeeded),
            false if self.applied.written_by(server.uuid()).is_empty() => {
                let started = Duration::from_secs(server.started().await?);
                Presence::Inferred(Inference::Replica {
                    uptime: server.clock().await?.saturating_sub(started),
                })
            }
            false => Presence::Unknown,
        })
    }
}

/// `None` if the binlog does not have it.
async fn look_up(server: &mut Server, options: &ConnectOptions, gtid: &Gtid) -> Result<Option<Start>> {
    if server.purged().await?.contains(gtid) {
        return Ok(None);
    }
    let (mut others, run) = (server.executed().await?, server.run().await?);
    others.remove(gtid);
    let mut dump = Dump::open(Server::connect_to(options, &run).await?.client, &others, None).await?;
    loop {
        match dump.buffered(&|_, _| false) {
            Ok(Some(Item::Start(start))) => return Ok(Some(start).filter(|it| it.gtid == *gtid)),
            Ok(None) if !dump.is_idle() => dump.fill().await?,
            Ok(_) | Err(Error::Gap(_)) => return Ok(None),
            Err(error) => return Err(error),
        }
    }
}
