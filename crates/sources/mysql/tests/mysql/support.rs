//! Drives the connector as ingest does.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bucketsync_mysql::ConnectOptions;
use bucketsync_source_api::*;
use bucketsync_testkit::{MySql, wait_for};
use futures::TryStreamExt;
use itertools::Itertools;
use tokio::sync::watch;

pub type Texts = Vec<Option<String>>;

pub fn options(mysql: &MySql) -> ConnectOptions {
    let (options, _) = ConnectOptions::from_uri(&mysql.sync_url()).expect("the fixture's URI");
    ConnectOptions { is_record_optional: true, ..options }
}

pub fn wanted(tables: &[&str]) -> Wanted {
    let names = tables.iter().map(|&name| TableName { schema: "app".into(), name: name.into() });
    Wanted { names: names.collect(), ..Wanted::default() }
}

pub fn texts(tuple: &Tuple) -> Texts {
    let text = |field| if let Ok(Field::Text(text)) = field { Some(text.to_owned()) } else { None };
    tuple.fields().map(text).collect()
}

pub struct Follower {
    connector: bucketsync_mysql::MySql,
    pub connection: Arc<dyn Connection>,
    wanted: watch::Sender<Arc<Wanted>>,
    stream: Option<Box<dyn ChangeStream>>,
    /// Where the next stream starts.
    pub place: (Position, String),
    pub unfinished: Option<CommitId>,
}

impl Follower {
    /// It has settled on the tables' definitions when this returns.
    pub async fn start(mysql: &MySql, tables: &[&str]) -> Result<Self> {
        Self::start_with(options(mysql), tables).await
    }

    pub async fn start_with(options: ConnectOptions, tables: &[&str]) -> Result<Self> {
        let connector = bucketsync_mysql::MySql::new(options);
        let attempt =
            async || Some(connector.connect().await).filter(|it| !matches!(it, Err(Error::Transient(_))));
        let connection = wait_for("a connection", attempt).await??;
        let (position, cursor) = connection.start().await?;
        let (wanted, place) = (watch::Sender::new(Arc::new(wanted(tables))), (position, cursor.to_string()));
        let mut follower = Self { connector, connection, wanted, stream: None, place, unfinished: None };
        follower.resume().await?;
        follower.events().await?;
        Ok(follower)
    }

    pub fn stop(&mut self) {
        self.stream = None;
    }

    pub async fn resume(&mut self) -> Result<()> {
        self.connection = self.connector.connect().await?;
        let ((position, cursor), wanted) = (self.place.clone(), self.wanted.subscribe());
        let (unfinished, scratch) = (self.unfinished.take(), std::env::temp_dir());
        match self
            .connection
            .resume(Resume { position, cursor, unfinished, tables: Vec::new(), wanted, scratch })
            .await?
        {
            Resumed::Stream(stream) => self.stream = Some(stream),
            Resumed::Gap(why) => bail!("gap: {why}"),
            Resumed::RolledBack(why) => bail!("rolled back: {why}"),
        }
        Ok(())
    }

    pub async fn batch(&mut self) -> Result<Vec<Event>> {
        let next = self.stream.as_mut().context("no stream")?.next();
        let events = tokio::time::timeout(Duration::from_secs(90), next).await??;
        for event in &events {
            if let Event::Commit { end: position, cursor } | Event::Idle { position, cursor } = event {
                assert!(*position > self.place.0);
                self.place = (*position, cursor.as_ref().context("no cursor")?.to_string());
            }
        }
        Ok(events)
    }

    /// All that the source has committed.
    pub async fn events(&mut self) -> Result<Vec<Event>> {
        self.connection.emit_marker(b"here").await?;
        let mut events = Vec::new();
        while !events.iter().rev().take(10_000).any(|it| matches!(it, Event::Marker { .. })) {
            events.extend(self.batch().await?);
        }
        Ok(events)
    }

    /// The same in brief, with `;` after each transaction.
    pub async fn story(&mut self) -> Result<String> {
        let row = |tuple: &Tuple| texts(tuple).into_iter().flatten().join(",");
        let brief = |event: &Event| {
            Some(match event {
                Event::Insert { new, .. } => format!("+{}", row(new)),
                Event::Update { old: None, new, .. } => format!("={}", row(new)),
                Event::Update { old: Some(old), new, .. } => format!("{}>{}", row(old.tuple()), row(new)),
                Event::Delete { old, .. } => format!("-{}", row(old.tuple())),
                Event::Refetch { key, .. } => format!("?{}", texts(key)[0].as_ref()?),
                Event::Truncate { .. } => "truncate".into(),
                Event::Recopy { tables: None, .. } => "copy(*)".into(),
                Event::Recopy { tables: Some(names), .. } => {
                    format!("copy({})", names.iter().map(|it| &it.name).join(","))
                }
                Event::Commit { .. } => ";".into(),
                _ => return None,
            })
        };
        Ok(self.events().await?.iter().filter_map(brief).join(" ").replace(" ;", ";"))
    }

    pub async fn catalog(&self) -> Result<Catalog> {
        let wanted = self.wanted.borrow().clone();
        Ok(self.connection.describe(&wanted).await?)
    }

    pub async fn table(&self, name: &str) -> Result<Table> {
        let catalog = self.catalog().await?;
        catalog
            .tables
            .into_iter()
            .find(|it| it.name.name == name)
            .ok_or_else(|| anyhow!("{:?}", catalog.unusable))
    }

    pub async fn snapshot(&self) -> Result<Box<dyn Snapshot>> {
        Ok(self.connection.snapshotter().await?.snapshot(WhenAwaited::Keep).await?)
    }

    pub async fn copy(&self, name: &str, extent: &RowScope) -> Result<Vec<Texts>> {
        read(&*self.snapshot().await?, &self.table(name).await?, extent).await
    }
}

pub async fn read(snapshot: &dyn Snapshot, table: &Table, extent: &RowScope) -> Result<Vec<Texts>> {
    let needed = &vec![true; table.columns.len()];
    let chunks = snapshot.read(&Selection { table, needed, extent }, 1).await?;
    Ok(chunks.try_concat().await?.iter().map(texts).collect())
}
