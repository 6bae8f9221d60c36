//! The fake source's connections. Every call is late, and any may fail after it has taken effect.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_postgres_api::{
    CatalogScope, CatalogVersion, Claim, Confirmation, Connection, Copier, Error, Finding, IsGivenUp,
    Message, ObjectId, Position, Publication, Record, Result, SlotStatus, Source, Subscription, Wanted,
};
use bytes::Bytes;
use rand::Rng;
use tokio::time::sleep;

use super::Postgres;
use super::server::{Claimant, Client, FakeServer};
use super::snapshot::FakeCopier;
use super::stream::FakeSubscription;
use crate::world::date;

/// The holder of the claim counts as gone once it has made no call for this many milliseconds.
const SILENCE: u64 = 2000;

#[derive(Clone)]
pub struct FakeSource {
    pub postgres: Postgres,
    pub client: Client,
}

#[async_trait]
impl Source for FakeSource {
    fn address(&self) -> String {
        self.postgres.address.clone()
    }

    fn slot_name(&self, dataset: u64) -> Result<String> {
        Ok(dataset.to_string())
    }

    async fn connect(&self, dataset: u64) -> Result<Arc<dyn Connection>> {
        {
            // Restored disks can bring back a dataset whose slot has been dropped, by a successor or to be made again.
            let FakeServer { past, slots, now, .. } = &mut *self.postgres.lock();
            if past.has_restarted && past.dropped_slots.contains(&dataset) && !slots.contains_key(&dataset) {
                (past.has_lacked_readers_slot, past.signed_at) = (true, *now);
            }
        }
        Ok(Arc::new(Wire::open(self, dataset).await?))
    }

    async fn check(&self, wanted: Wanted<'_>) -> Result<(Vec<Finding>, Option<Publication>)> {
        Ok((Vec::new(), Some(Wire::open(self, 0).await?.describe(wanted).await?)))
    }
}

/// One connection.
pub struct Wire {
    pub source: FakeSource,
    pub dataset: u64,
    pub id: u64,
    instance: String,
    has_probed: AtomicBool,
    /// Whether it has found another server at the address.
    is_left: AtomicBool,
}

impl Wire {
    async fn open(source: &FakeSource, dataset: u64) -> Result<Self> {
        let (id, instance) = {
            let server = &mut *source.postgres.lock();
            server.last_connection += 1;
            if server.now >= server.down_until {
                server.connections.insert(server.last_connection);
            }
            (server.last_connection, server.instance())
        };
        let (has_probed, is_left) = Default::default();
        let wire = Self { source: source.clone(), dataset, id, instance, has_probed, is_left };
        wire.travel().await.map(|()| wire)
    }

    /// Another connection, which fails unless it reaches the same server.
    async fn open_beside(&self) -> Result<Self> {
        let wire = Self::open(&self.source, self.dataset).await?;
        let is_same = wire.instance == self.instance;
        is_same.then_some(wire).ok_or_else(|| Error::Transient("another server has answered".into()))
    }

    pub fn on_server<T>(&self, request: impl FnOnce(&mut FakeServer) -> T) -> T {
        self.source.postgres.lock().serve(self.id, request)
    }

    pub async fn travel(&self) -> Result<()> {
        let client = &self.source.client;
        let delay = self.on_server(|server| {
            let links = server.links(client.purpose);
            let (is_cut_off, loss, delay) = (links.cut_off.contains(&client.node), links.loss, links.delay);
            if is_cut_off || server.rng.random_bool(loss) {
                server.connections.remove(&self.id);
            }
            server.claim.iter_mut().filter(|it| it.client == *client).for_each(|it| it.heard_at = server.now);
            server.rng.random_range(0..=delay)
        });
        sleep(Duration::from_millis(delay)).await;
        let is_alive = self.on_server(|server| server.connections.contains(&self.id));
        is_alive.then_some(()).ok_or_else(|| Error::Transient("the connection broke".into()))
    }

    pub async fn call<T>(&self, request: impl FnOnce(&mut FakeServer) -> T) -> Result<T> {
        self.travel().await?;
        let reply = self.on_server(request);
        self.travel().await.map(|()| reply)
    }

    pub async fn until_visible(&self, commits: usize) -> Result<()> {
        while !self.call(|server| server.visible >= commits).await? {
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.on_server(|server| server.connections.remove(&self.id));
    }
}

fn live_claimant(server: &FakeServer) -> Option<Claimant> {
    server
        .claim
        .filter(|it| server.connections.contains(&it.connection) && server.now < it.heard_at + SILENCE)
}

#[async_trait]
impl Connection for Wire {
    fn address(&self) -> String {
        self.source.address()
    }

    async fn instance(&self) -> Result<String> {
        Ok(self.instance.clone())
    }

    async fn confirm_primary(&self, _: IsGivenUp) -> Result<Confirmation> {
        match Self::open(&self.source, self.dataset).await {
            Ok(fresh) if fresh.instance == self.instance => Ok(Confirmation::Given),
            Ok(_) => {
                self.is_left.store(true, Ordering::Relaxed);
                Err(Error::Transient("the address now leads to another server".into()))
            }
            Err(error) => Ok(Confirmation::Withheld(error.to_string())),
        }
    }

    fn is_preferred(&self) -> bool {
        !self.is_left.load(Ordering::Relaxed)
    }

    async fn clock(&self) -> Result<Duration> {
        self.call(|server| date(server.now)).await
    }

    async fn claimant(&self) -> Result<Option<String>> {
        let mut reader = None;
        for _ in 0..=SILENCE / 100 + 5 {
            reader = self.call(|server| live_claimant(server).filter(|_| server.shows_readers)).await?;
            if reader.is_none() {
                break;
            }
            sleep(Duration::from_millis(100)).await;
        }
        Ok(reader.map(|it| format!("node {}", it.client.node)))
    }

    async fn catalog_version(
        &self,
        _scope: &CatalogScope,
        _awaited: Option<Position>,
    ) -> Result<CatalogVersion> {
        self.has_probed.store(true, Ordering::Relaxed);
        self.call(|server| {
            server.check_dead_entries_kept(self.dataset)?;
            let (state, visibility) = server.shown();
            Ok(CatalogVersion {
                fingerprint: server.dead_version(None).unwrap_or(0) << 32 | i64::from(state.catalog_version),
                passing_tables: 0,
                visibility,
                replicated: Position::MAX,
                cost: Duration::ZERO,
            })
        })
        .await?
    }

    async fn describe(&self, wanted: Wanted<'_>) -> Result<Publication> {
        let has_probed = self.has_probed.load(Ordering::Relaxed);
        let describe = |server: &mut FakeServer| {
            if has_probed {
                server.check_dead_entries_kept(self.dataset)?;
            }
            Ok(server.describe(wanted))
        };
        self.call(describe).await?
    }

    async fn claim(&self, incarnation: u64, rank: u64, is_owner: bool) -> Result<Claim> {
        self.call(|server| match live_claimant(server) {
            Some(holder) if holder.incarnation == incarnation && holder.rank > rank => Claim::Busy,
            Some(holder) if holder.incarnation != incarnation && !is_owner => {
                Claim::Taken(format!("node {}", holder.client.node))
            }
            _ => {
                let (connection, client, heard_at) = (self.id, self.source.client, server.now);
                let earlier =
                    server.claim.replace(Claimant { connection, client, incarnation, rank, heard_at });
                earlier.into_iter().for_each(|it| _ = server.connections.remove(&it.connection));
                Claim::Held
            }
        })
        .await
    }

    async fn record(&self) -> Result<Record> {
        self.call(|server| server.record.clone()).await
    }

    async fn update_record(&self, read: &Record, field: &str, value: serde_json::Value) -> Result<bool> {
        self.call(|server| {
            (server.record.revision == read.revision).then(|| server.set_field(field, value)).is_some()
        })
        .await
    }

    async fn drop_record(&self) -> Result<()> {
        self.call(|server| server.set_record(Record::default())).await
    }

    async fn emit_marker(&self, prefix: &str, content: &[u8]) -> Result<()> {
        let marker = Message::Marker {
            lsn: Position(0),
            prefix: prefix.into(),
            content: Bytes::copy_from_slice(content),
        };
        let commits = self.call(|server| {
            server.commit_changes(vec![(None, marker)]);
            server.commits.len()
        });
        self.until_visible(commits.await?).await
    }

    async fn slot(&self) -> Result<Option<SlotStatus>> {
        self.call(|server| {
            Some(SlotStatus {
                lost: false,
                confirmed_flush: Some(*server.slots.get(&self.dataset)?),
                current: server.end(),
                retained_wal_bytes: 0,
                safe_wal_bytes: None,
                holder_pid: None,
            })
        })
        .await
    }

    async fn recovered_to(&self) -> Result<Option<Position>> {
        self.call(|server| server.recovered_to).await
    }

    async fn has_slot(&self, dataset: u64) -> Result<bool> {
        self.call(|server| server.slots.contains_key(&dataset)).await
    }

    async fn drop_slot(&self, dataset: u64) -> Result<()> {
        self.call(|server| {
            if server.slots.remove(&dataset).is_some() {
                server.past.dropped_slots.insert(dataset);
            }
            server.readers.remove(&dataset);
        })
        .await
    }

    async fn blockers(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn era_mark(&self) -> Result<Option<u32>> {
        Ok(None)
    }

    async fn drop_era_marks(&self) -> Result<()> {
        Ok(())
    }

    async fn subscribe(&self, _rank: u64) -> Result<Box<dyn Subscription>> {
        Ok(Box::new(FakeSubscription { wire: self.open_beside().await?, parent: self.id }))
    }

    async fn tables_changed(&self, _: Position, _: u32, _: u64) -> Result<Option<Vec<ObjectId>>> {
        self.call(|_| None).await
    }

    async fn copier(&self) -> Result<Box<dyn Copier>> {
        Ok(Box::new(FakeCopier(self.open_beside().await?.into())))
    }
}
