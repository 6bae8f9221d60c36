//! Leaving the source.
//!
//! The record stays, with no owner. It is all that tells a later cluster which config files are old, which columns were
//! masked under other names, and that this is a server which we have moved away from.

use std::sync::Arc;

use bucketsync_source_api::{ControlRecord, Error, ReaderLock};

use super::{Driver, Source, record};
use crate::api::request::Responder;
use crate::api::sources::{SourceId, Sources};
use crate::source::{SourceClient, SourceConnection};
use crate::stop::{Result, Stop};
use crate::{Refusal, Reply};

impl Driver {
    /// Replication goes on unless a slot has been dropped. None is until every source has been locked.
    pub(super) async fn tear_down(
        &self,
        responder: Responder,
        sources: &Sources<Option<Arc<dyn Source>>>,
    ) -> Result {
        let mut locked = Vec::new();
        for id in sources.ids() {
            match self.lock_to_leave(id, sources[id].as_deref(), &responder).await {
                Ok(connection) => locked.push((id, connection)),
                Err(stop) => return Ok(_ = responder.send(Err(refusal(false, stop)))),
            }
        }
        let mut dropped_slots = Vec::new();
        for (id, connection) in &locked {
            match connection.drop_slots().await {
                Ok(slots) => dropped_slots.extend(slots),
                Err(error) => {
                    return Ok(_ = responder.send(Err(refusal(*id != SourceId::FIRST, error.into()))));
                }
            }
            self.decide_for(*id, |it| it.note_teardown());
        }
        self.commit().await?;
        for (id, connection) in &locked {
            let dataset = self.decide_for(*id, |it| it.known().dataset);
            if let Err(stop) = record::release(connection.control(), Some(dataset)).await {
                return Ok(_ = responder.send(Err(refusal(true, stop))));
            }
        }
        _ = responder.send(Ok(Reply::TornDown { dropped_slots }));
        Ok(())
    }

    /// Returns the connection that has the lock.
    async fn lock_to_leave(
        &self,
        id: SourceId,
        source: Option<&dyn Source>,
        responder: &Responder,
    ) -> Result<Arc<dyn SourceConnection>> {
        let source =
            source.ok_or_else(|| Stop::Blocked("the leader's service.yaml lacks a source".into()))?;
        let connection = source.connect(self.decide_for(id, |it| it.known().dataset)).await?;
        // A cluster on copies of our disks has our slot's name too.
        let is_owner = record::is_owner(&record::read(connection.control()).await?, self.claim.incarnation)?;
        match connection.control().lock(self.claim.incarnation, self.connection_rank(), is_owner).await? {
            ReaderLock::Held if responder.is_closed() => Err(Stop::Blocked("it took too long".into())),
            ReaderLock::Held => Ok(connection),
            ReaderLock::Busy | ReaderLock::Taken(_) => {
                Err(Stop::Blocked("another leader is reading the source".into()))
            }
        }
    }
}

fn refusal(has_begun: bool, stop: Stop) -> Refusal {
    Refusal::Unavailable(match has_begun {
        true => format!("replication has stopped, but `teardown` must be run again: {stop}"),
        false => format!("nothing was torn down: {stop}"),
    })
}

/// Drops the slot of a source that has been removed, and returns its name. The database may be another source's too, if it was listed
/// twice, so a record of any other dataset stays as it is.
pub async fn leave_source(source: &dyn SourceClient, dataset: u64) -> Result<Vec<String>, Error> {
    let connection = source.connect(dataset).await?;
    let dropped = connection.drop_slots().await?;
    let released = record::release(connection.control(), Some(dataset)).await;
    released.map(|()| dropped).map_err(|stop| Error::Lasting(stop.to_string()))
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
