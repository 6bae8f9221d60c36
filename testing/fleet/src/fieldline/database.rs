//! A Postgres database that holds Fieldline, and remembers its own layout so that commands need not repeat it.
//!
//! The *fence* tells tablets that they have everything. Whoever finishes writing stamps one notice in each region
//! with the time, and records that stamp here. A tablet that has verified the stamp is up to date, on any server.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use super::layout::{Layout, Mix, Table};
use super::load;
use crate::clock;

/// How long to queue for a connection. A thousand simulating machines may ask at once.
const CONNECT_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct Database {
    url: Arc<str>,
    layout: Arc<Layout>,
}

impl Database {
    /// Makes and fills the tables, and the publication `powersync`. If any of them exists, nothing is changed.
    pub async fn load(url: &str, layout: Layout) -> Result<Self> {
        layout.validate()?;
        let database = Self { url: url.into(), layout: Arc::new(layout) };
        load::load(&database).await?;
        let client = database.connect().await?;
        let layout = serde_json::to_string(database.layout())?;
        client.execute("INSERT INTO fieldline_state VALUES ($1, 0, NULL)", &[&layout]).await?;
        database.raise_fence(&client).await?;
        Ok(database)
    }

    /// Opens what [`Database::load`] made.
    pub async fn open(url: &str) -> Result<Self> {
        let client = connect(url).await?;
        clock::synchronize(&client).await?;
        let state = client.query_one("SELECT layout FROM fieldline_state", &[]).await;
        let state =
            state.context("this database holds no finished Fieldline load: run `load` on an empty one")?;
        Ok(Self { url: url.into(), layout: Arc::new(serde_json::from_str(state.get(0))?) })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The same database, for writers that are to make other changes than its usual ones.
    pub fn with_mix(&self, mix: Mix) -> Self {
        Self { url: self.url.clone(), layout: Arc::new(Layout { mix, ..self.layout().clone() }) }
    }

    pub async fn connect(&self) -> Result<Client> {
        connect(&self.url).await
    }

    /// The stamp that up-to-date tablets hold. It waits for a running writer to finish.
    pub async fn fence(&self, patience: Duration) -> Result<u64> {
        let deadline = Instant::now() + patience;
        loop {
            let state = self.connect().await?.query_one("SELECT fence FROM fieldline_state", &[]).await?;
            if let Some(fence) = state.get::<_, Option<i64>>(0) {
                return Ok(fence as u64);
            }
            ensure!(Instant::now() < deadline, "a writer is still running, or died: let a `write` finish");
            pause().await;
        }
    }

    /// Changes every synced row in one transaction. Returns how many there were, and the new fence.
    pub async fn update_everything(&self) -> Result<(u64, u64)> {
        let mut client = self.connect().await?;
        self.lower_fence(&client).await?;
        let (transaction, mut rows) = (client.transaction().await?, 0);
        for table in Table::ALL {
            rows += transaction
                .execute(&format!("UPDATE {} SET reading = -1 - reading", table.name()), &[])
                .await?;
        }
        transaction.commit().await?;
        Ok((rows, self.raise_fence(&client).await?))
    }

    /// Marks the data as changing, until `client` raises the fence. Returns how many writers have run.
    pub(super) async fn lower_fence(&self, client: &Client) -> Result<u64> {
        let lock = "SELECT pg_try_advisory_lock('fieldline_state'::regclass::oid::int8)";
        // Two writers could commit to one row out of their stamps' order, which tablets would take for a fault.
        let locked: bool = client.query_one(lock, &[]).await?.get(0);
        ensure!(locked, "another writer is running on this database");
        let lower = "UPDATE fieldline_state SET fence = NULL, runs = runs + 1 RETURNING runs";
        Ok(client.query_one(lower, &[]).await?.get::<_, i64>(0) as u64)
    }

    pub(super) async fn raise_fence(&self, client: &Client) -> Result<u64> {
        let slots: Vec<_> =
            (0..self.layout.regions()).map(|region| self.layout.fence_slot(region) as i64).collect();
        let raise = "WITH stamped AS (
                UPDATE notices SET due_us = greatest(due_us + 1, $1) WHERE slot = ANY ($2) RETURNING due_us
            ) UPDATE fieldline_state SET fence = (SELECT min(due_us) FROM stamped) RETURNING fence";
        let fence: i64 = client.query_one(raise, &[&(clock::now() as i64), &slots]).await?.get(0);
        client.batch_execute("SELECT pg_advisory_unlock_all()").await?;
        Ok(fence as u64)
    }
}

async fn connect(url: &str) -> Result<Client> {
    let deadline = Instant::now() + CONNECT_PATIENCE;
    loop {
        match tokio_postgres::connect(url, NoTls).await {
            Ok((client, connection)) => {
                tokio::spawn(connection);
                return Ok(client);
            }
            Err(error)
                if error.code() == Some(&SqlState::TOO_MANY_CONNECTIONS) && Instant::now() < deadline =>
            {
                pause().await;
            }
            Err(error) => return Err(error).context("cannot connect to Postgres"),
        }
    }
}

async fn pause() {
    sleep(Duration::from_millis(rand::random_range(500..1500))).await;
}
