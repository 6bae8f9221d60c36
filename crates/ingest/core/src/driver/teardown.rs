//! Leaving the source.
//!
//! The record stays, with no owner. It is all that tells a later cluster which config files are old, which columns were
//! masked under other names, and that this is a server which we have moved away from.

use std::sync::Arc;

use bucketsync_source_api::{ControlRecord, Error, ReaderLock};

use super::{Driver, record};
use crate::api::request::Responder;
use crate::source::{SourceClient, SourceConnection};
use crate::stop::{Result, Stop};
use crate::{Refusal, Reply};

impl Driver {
    /// Replication goes on unless the slot has been dropped.
    pub(super) async fn tear_down(&mut self, responder: Responder) -> Result {
        let refusal = |what: &str, stop: Stop| Refusal::Unavailable(format!("{what}: {stop}"));
        let (connection, dropped_slots) = match self.drop_slot(&responder).await {
            Ok(dropped) => dropped,
            Err(stop) => return Ok(_ = responder.send(Err(refusal("nothing was torn down", stop)))),
        };
        self.pipeline.note_teardown();
        self.commit().await?;
        self.status.retention(None);
        self.status.update(|status| status.slot = None);
        let history = self.pipeline.history();
        let outcome = record::release(connection.control(), Some(history))
            .await
            .map(|()| Reply::TornDown { dropped_slots });
        let unfinished = |stop| refusal("replication has stopped, but `teardown` must be run again", stop);
        Ok(_ = responder.send(outcome.map_err(unfinished)))
    }

    /// Returns the connection that has the lock, and the names of what was dropped.
    async fn drop_slot(&mut self, responder: &Responder) -> Result<(Arc<dyn SourceConnection>, Vec<String>)> {
        let history = self.pipeline.history();
        let connection = self.source.connect(history).await?;
        // A cluster on copies of our disks has our slot's name too.
        let is_owner = record::is_owner(&record::read(connection.control()).await?, self.claim.incarnation)?;
        match connection.control().lock(self.claim.incarnation, self.connection_rank(), is_owner).await? {
            ReaderLock::Held if responder.is_closed() => {
                return Err(Stop::Blocked("it took too long".into()));
            }
            ReaderLock::Held => {}
            ReaderLock::Busy | ReaderLock::Taken(_) => {
                return Err(Stop::Blocked("another leader is reading the source".into()));
            }
        }
        let dropped = connection.drop_slots().await?;
        Ok((connection, dropped))
    }
}

/// Takes the owner out of the record, for a cluster that has stopped. A record that cannot be read is removed.
pub async fn release_record(source: &dyn SourceClient) -> Result<(), Error> {
    let connection = source.connect(0).await?;
    match record::release(connection.control(), None).await {
        Ok(()) => Ok(()),
        Err(Stop::Source(error)) if ControlRecord::is_unreadable(&error) => {
            connection.control().drop_record().await
        }
        Err(stop) => Err(Error::Lasting(stop.to_string())),
    }
}
