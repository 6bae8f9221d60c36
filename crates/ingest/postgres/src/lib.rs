//! Postgres as a source of ingest. Its DDL is not in its stream, and it keeps its changes in a slot, so it has a schema
//! `tracker` of its own, where a connector has ingest's. Ingest decides whether a server may be read, by what `connect` reports.
//!
//! It reaches the server only through the traits of `bucketsync-postgres-api`, so all of it runs in the simulation.

mod changeover;
mod columns;
mod connect;
mod control;
mod drift;
mod evolution;
mod partition_names;
mod presence;
mod probes;
mod relations;
mod reload;
mod replay;
mod review;
mod schema;
mod session;
mod shape;
mod successors;
mod table_names;
mod tracker;
mod transient;
mod unseen_names;
mod values;

use bucketsync_ingest::extension::{
    Approach, Known, OwnForm, SharedStatus, SilentHosts, Source, SourceClient, SourceConnection, SourceFacts,
    SourceSchema, Stop,
};
use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_postgres_api::{self as postgres, Snapshots};
use bucketsync_rules::Plan;
use bucketsync_source_api::{ControlStore, Finding, Result, Snapshotter, Wanted};

use self::control::Control;
use self::schema::{WholeTable, described, description, schema_of};

pub fn postgres(source: impl postgres::Source) -> Arc<dyn Source> {
    Arc::new(Postgres(Arc::new(source)))
}

struct Postgres(Arc<dyn postgres::Source>);

#[async_trait]
impl SourceClient for Postgres {
    fn address(&self) -> String {
        self.0.address()
    }

    fn own_form(&self) -> Option<&'static dyn OwnForm> {
        Some(&WholeTable)
    }

    async fn check(&self, wanted: &Wanted, _: Option<&Plan>) -> Result<(Vec<Finding>, Option<SourceSchema>)> {
        let (findings, publication) = self.0.check(&|name, _| wanted.contains(name)).await?;
        Ok((findings, publication.as_ref().map(schema_of)))
    }

    async fn connect(&self, dataset: u64) -> Result<Arc<dyn SourceConnection>> {
        Ok(Arc::new(Connection {
            source: self.0.clone(),
            control: Control(self.0.connect(dataset).await?),
            dataset,
        }))
    }
}

#[async_trait]
impl Source for Postgres {
    fn prepare(&self) {
        self.0.prepare();
    }

    async fn approach(
        &self,
        known: &Known,
        rank: u64,
        status: &SharedStatus,
    ) -> Result<(Box<dyn Approach>, SourceFacts), Stop> {
        let slot = self.0.slot_name(known.dataset)?;
        status.update(|status| status.slot = Some(slot));
        Ok(connect::approach(self.0.clone(), known, rank).await?)
    }
}

struct Connection {
    source: Arc<dyn postgres::Source>,
    control: Control,
    dataset: u64,
}

#[async_trait]
impl SourceConnection for Connection {
    fn control(&self) -> &dyn ControlStore {
        &self.control
    }

    async fn instance(&self) -> Result<String> {
        self.control.0.instance().await
    }

    fn is_preferred(&self) -> bool {
        self.control.0.is_preferred()
    }

    async fn ensure_not_left(&self, silent: SilentHosts) -> Result<()> {
        connect::ensure_not_left(&*self.control.0, silent).await
    }

    async fn describe(&self, wanted: &Wanted) -> Result<SourceSchema> {
        Ok(schema_of(&self.control.0.describe(&|name, _| wanted.contains(name)).await?))
    }

    async fn snapshotter(&self) -> Result<Box<dyn Snapshotter>> {
        Ok(Box::new(Snapshots(self.control.0.copier().await?)))
    }

    async fn drop_slots(&self) -> Result<Vec<String>> {
        let connection = &self.control.0;
        connection.drop_era_marks().await?;
        let existed = connection.slot().await?.is_some();
        connection.drop_slot(self.dataset).await?;
        let is_dropped = existed && connection.slot().await.is_ok_and(|slot| slot.is_none());
        Ok(Vec::from_iter(is_dropped.then_some(self.source.slot_name(self.dataset)?)))
    }
}
