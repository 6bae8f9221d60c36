//! Runs any [`Connector`]: a source whose stream says where its DDL is, and that is resumed by a cursor.

mod names;
mod tracker;

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_rules::Plan;
use bucketsync_source_api::{
    Connection, Connector, ControlStore, Finding, Identity, Presence, Proof, Result, Resume, Resumed,
    Severity, Snapshotter, Table, TableName, Wanted,
};
use tokio::sync::watch;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use self::names::DefaultSchema;
use self::tracker::StreamTracker;
use crate::driver::{self, Approach, Following, Resumption, Session, Source, Start, record};
use crate::identity::{Database, SourceFacts};
use crate::pipeline::{CatalogMessage, Known};
use crate::schema::SourceSchema;
use crate::shared_status::SharedStatus;
use crate::source::{SourceClient, SourceConnection};
use crate::stop::{self, Stop};
use crate::table::Description;

pub fn connector(connector: impl Connector) -> Arc<dyn Source> {
    Arc::new(AnySource {
        default_schema: DefaultSchema(connector.default_schema()),
        connector: Box::new(connector),
    })
}

struct AnySource {
    connector: Box<dyn Connector>,
    default_schema: DefaultSchema,
}

impl AnySource {
    async fn open(&self) -> Result<Connected> {
        let connection = self.connector.connect().await?;
        Ok(Connected {
            connection,
            default_schema: self.default_schema.clone(),
            wanted: watch::Sender::default(),
        })
    }
}

#[async_trait]
impl SourceClient for AnySource {
    fn address(&self) -> String {
        self.connector.address()
    }

    fn alias_of(&self, name: &TableName) -> Option<TableName> {
        self.default_schema.alias_of(name)
    }

    async fn check(
        &self,
        wanted: &Wanted,
        plan: Option<&Plan>,
    ) -> Result<(Vec<Finding>, Option<SourceSchema>)> {
        let findings = self.connector.check(&self.default_schema.resolve(wanted), plan).await?;
        match async { self.open().await?.describe(wanted).await }.await {
            Ok(schema) => Ok((findings, Some(schema))),
            Err(_) if findings.iter().any(|it| it.severity == Severity::Error) => Ok((findings, None)),
            Err(error) => Err(error),
        }
    }

    async fn connect(&self, _: u64) -> Result<Arc<dyn SourceConnection>> {
        Ok(Arc::new(self.open().await?))
    }
}

#[async_trait]
impl Source for AnySource {
    async fn approach(
        &self,
        known: &Known,
        _: u64,
        _: &SharedStatus,
    ) -> stop::Result<(Box<dyn Approach>, SourceFacts)> {
        let connected = self.open().await?;
        let (connection, cursor) = (&*connected.connection, known.cursor.as_ref().map(ToString::to_string));
        let server_check = connection.check_server(cursor.as_deref(), &known.servers).await?;
        let (Identity { database: name, run }, instance, record) = tokio::try_join!(
            connection.identify(known.recorded.database_name.as_deref()),
            connection.instance(),
            record::read(connection)
        )?;
        let (database, keeps_record) =
            (Database::Named { name_hash: xxh3_64(name.as_bytes()) }, connection.keeps_record());
        let facts = SourceFacts {
            name: Some(name.clone()),
            run: run.filter(|_| keeps_record),
            process: run.or(connection.process()),
            keeps_record,
            seems_restored: server_check.as_ref().is_some_and(|it| it.seems_restored),
            objection: server_check.as_ref().and_then(|it| it.objection.clone()),
            server: server_check.map(|it| it.server),
            restart: cursor.and_then(|it| connection.restart_since(&it)),
            ..SourceFacts::new(database, instance, connection.address(), record)
        };
        Ok((Box::new(ByCursor { connected: connected.into(), name }), facts))
    }
}

struct ByCursor {
    connected: Arc<Connected>,
    /// Of the database.
    name: String,
}

#[async_trait]
impl Approach for ByCursor {
    fn control(&self) -> &dyn ControlStore {
        self.connected.control()
    }

    async fn find(&mut self, known: &Known, _: &[Description]) -> Result<Presence> {
        let published = known.last_change.published.as_ref().and_then(|it| it.cursor.as_ref());
        match published.filter(|_| known.recorded.database_name.as_ref() == Some(&self.name)) {
            Some(cursor) => self.connected.connection.find(&cursor.to_string()).await,
            None => Ok(Presence::Present(Proof::NotNeeded)),
        }
    }

    async fn start(&mut self, _: &SharedStatus) -> Result<Start> {
        self.connected.connection.start().await.map(|(position, cursor)| Start::Cursor(position, cursor))
    }

    async fn resume(&mut self, from: Resumption<'_>) -> stop::Result<driver::Resumed> {
        let (connected, Known { progress, cursor, .. }) = (self.connected.clone(), from.known);
        // The log has a slot of another kind of source.
        let cursor =
            cursor.as_ref().ok_or_else(|| Stop::Gap("another kind of database is being read".into()))?;
        connected.want(&from.wanted);
        let resume = Resume {
            position: progress.position,
            cursor: cursor.to_string(),
            unfinished: progress.transaction.and(progress.last_commit),
            tables: from
                .tables
                .into_iter()
                .map(|it| Table { aliases: Vec::new(), decoder: None, ..it.0 })
                .collect(),
            wanted: connected.wanted.subscribe(),
            scratch: from.scratch.into(),
        };
        match connected.connection.resume(resume).await? {
            Resumed::Stream(stream) => {
                let tracker = StreamTracker::new(
                    connected.default_schema.clone(),
                    from.catalog_interval,
                    Instant::now(),
                );
                let following = Following {
                    connection: connected.clone(),
                    session: connected,
                    stream,
                    tracker: Box::new(tracker),
                };
                Ok(driver::Resumed::Stream(following, None))
            }
            Resumed::Gap(why) => Err(Stop::Gap(why)),
            Resumed::RolledBack(why) => Ok(driver::Resumed::RolledBack(why)),
        }
    }
}

struct Connected {
    connection: Arc<dyn Connection>,
    default_schema: DefaultSchema,
    /// For its stream, if it has one.
    wanted: watch::Sender<Arc<Wanted>>,
}

#[async_trait]
impl SourceConnection for Connected {
    fn control(&self) -> &dyn ControlStore {
        &*self.connection
    }

    async fn instance(&self) -> Result<String> {
        self.connection.instance().await
    }

    async fn describe(&self, wanted: &Wanted) -> Result<SourceSchema> {
        Ok(self
            .default_schema
            .schema_of(self.connection.describe(&self.default_schema.resolve(wanted)).await?))
    }

    async fn snapshotter(&self) -> Result<Box<dyn Snapshotter>> {
        self.connection.snapshotter().await
    }
}

#[async_trait]
impl Session for Connected {
    async fn read_catalog(&self, _: CatalogMessage, wanted: &Wanted) -> Result<CatalogMessage> {
        Ok(Box::new(self.describe(wanted).await?))
    }

    fn complete_rows(&self, tables: Vec<TableName>) {
        self.connection.complete_rows(tables);
    }

    fn want(&self, wanted: &Wanted) {
        let wanted = self.default_schema.resolve(wanted);
        if **self.wanted.borrow() != wanted {
            self.wanted.send_replace(wanted.into());
        }
    }
}
