//! Runs any [`Connector`]: a source whose stream says where its DDL is, and that is resumed by a cursor.

mod names;
mod tracker;

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_rules::Plan;
use bucketsync_source_api::{
    Connection, Connector, ControlStore, Finding, Identity, Presence, Result, Resume, Resumed, Severity,
    Snapshotter, Table, TableName, Wanted,
};
use tokio::sync::watch;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use self::names::DefaultSchema;
use self::tracker::StreamTracker;
use crate::driver::{Driver, Following, Session, Source, record};
use crate::identity::{ABANDONED, Database, Evidence};
use crate::pipeline::{Known, Probe};
use crate::recorder::SourceFacts;
use crate::schema::SourceSchema;
use crate::source::{SourceClient, SourceConnection};
use crate::stop::{self, Stop};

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
    async fn follow(&self, driver: &mut Driver) -> stop::Result<Following> {
        let connected = Arc::new(driver.serve_during(self.open()).await?);
        let connection = &*connected.connection;
        take_up(driver, &connected).await?;
        if driver.known().cursor.is_none() {
            let (position, cursor) = driver.serve_during(connection.start()).await?;
            driver.decide(|it| it.note_start(position, None, Some(cursor)));
        }
        let tables = driver.decide(|it| {
            connected.want(it.rules().wanted());
            let tables = it.tables().with_parked().flat_map(|(_, it)| &it.description);
            tables.map(|it| Table { aliases: Vec::new(), decoder: None, ..it.0.clone() }).collect()
        });
        let Known { progress, cursor, .. } = driver.known();
        let from = Resume {
            position: progress.position,
            cursor: cursor.expect("the stream has been started").to_string(),
            unfinished: progress.transaction.and(progress.last_commit),
            tables,
            wanted: connected.wanted.subscribe(),
            scratch: driver.index.directory().into(),
        };
        match driver.serve_during(connection.resume(from)).await? {
            Resumed::Stream(stream) => {
                let tracker =
                    StreamTracker::new(self.default_schema.clone(), driver.catalog_interval, Instant::now());
                Ok(Following {
                    connection: connected.clone(),
                    session: connected,
                    stream,
                    tracker: Box::new(tracker),
                })
            }
            Resumed::Gap(why) => Err(Stop::Gap(why)),
            Resumed::RolledBack(why) => Err(driver.note_rollback(connection, &why).await?),
        }
    }
}

/// Checks that this is our source, and takes it up.
async fn take_up(driver: &Driver, connected: &Connected) -> stop::Result {
    let (connection, Known { recorded, cursor, servers, last_change, .. }) =
        (&*connected.connection, driver.known());
    let (known, cursor) = (recorded.database_name, cursor.as_ref().map(ToString::to_string));
    let standing = driver.serve_during(connection.standing(cursor.as_deref(), &servers)).await?;
    let seems_restored = standing.as_ref().is_some_and(|it| it.seems_restored);
    let (server, objection) = standing.map(|it| (it.server, it.objection)).unzip();
    let read = async {
        tokio::try_join!(
            connection.identify(known.as_deref()),
            connected.instance(),
            record::read(connection)
        )
    };
    let (Identity { database: name, run }, instance, record) = driver.serve_during(read).await?;
    let published = last_change.published.and_then(|it| it.cursor);
    let presence = match published.filter(|_| known.as_ref() == Some(&name)) {
        Some(cursor) => driver.serve_during(connection.find(&cursor.to_string())).await?,
        None => Presence::Present,
    };
    let keeps_record = connection.keeps_record();
    let facts = SourceFacts {
        database: Database::Named { name_hash: xxh3_64(name.as_bytes()) },
        name: Some(name),
        run: run.filter(|_| keeps_record),
        instance,
        publication: 0,
        keeps_record,
        address: connection.address(),
        settings: None,
        seems_restored,
        has_our_slot: true,
        acknowledged: None,
        reservations: match keeps_record {
            true => record::reservations(&record)?,
            false => recorded.promised,
        },
        era_mark: None,
    };
    let origin = driver.decide(|it| {
        it.judge_source(&facts, &presence, |evidence| {
            let epoch = judge(facts.database, evidence)?;
            objection.flatten().map_or(Ok(epoch), Err)
        })
    })?;
    driver.take_up(connection, &record, &facts, origin).await?;
    if !driver.known().recorded.lost_stretches.is_empty()
        && let Some(content) = connection.kept_marker().await?
    {
        driver.decide(|it| it.note_kept_marker(&content));
    }
    if let Some(server) = server {
        driver.decide(|it| it.note_server(server));
    }
    if let Some(restart) = cursor.and_then(|it| connection.restart_since(&it)) {
        driver.decide(|it| it.note_restart(restart));
    }
    driver.decide(|it| it.ensure_config_is_current())
}

/// Returns the epoch in which to read a database, or why it needs an operator's word.
fn judge(database: Database, &Evidence { known, recorded, .. }: &Evidence) -> Result<u64, String> {
    match recorded {
        // We moved here, and the log has lost that.
        Some(origin) if origin.epoch > known.epoch && origin.database == database => Ok(origin.epoch),
        _ if database != known.database => Err("it is another database".into()),
        Some(origin) if origin.epoch < known.epoch => Err(ABANDONED.into()),
        _ => Ok(known.epoch),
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
    async fn read_catalog(&self, _: Probe, wanted: &Wanted) -> Result<Probe> {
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
