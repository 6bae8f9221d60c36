//! The record is a large object, the lock an advisory one, and a marker a logical message.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_ingest::extension::is_given_up;
use bucketsync_postgres_api::{Claim, Confirmation, Connection, MARKER_PREFIX, Record, Result};
use bucketsync_source_api::ControlStore;
use serde_json::Value;

#[derive(Clone)]
pub struct Control(pub Arc<dyn Connection>);

#[async_trait]
impl ControlStore for Control {
    async fn record(&self) -> Result<Record> {
        self.0.record().await
    }

    async fn update_record(&self, read: &Record, field: &str, value: Value) -> Result<bool> {
        self.0.update_record(read, field, value).await
    }

    async fn drop_record(&self) -> Result<()> {
        self.0.drop_record().await
    }

    async fn lock(&self, incarnation: u64, rank: u64, is_owner: bool) -> Result<Claim> {
        self.0.claim(incarnation, rank, is_owner).await
    }

    async fn lock_holder(&self) -> Result<Option<String>> {
        self.0.claimant().await
    }

    async fn emit_marker(&self, content: &[u8]) -> Result<()> {
        self.0.emit_marker(MARKER_PREFIX, content).await
    }

    async fn confirm_primary(&self) -> Result<Confirmation> {
        self.0.confirm_primary(is_given_up).await
    }

    async fn clock(&self) -> Result<Duration> {
        self.0.clock().await
    }
}
