//! Notices that a role has been renamed, even if it has its name back.
//!
//! Only a superuser may read the versions of the rows behind `pg_roles`. But each rename leaves a [dead row](dead_rows).

use tokio::sync::Mutex;

use super::dead_rows::{self, IndexRange};
use crate::{Result, Source};

const ROLES: IndexRange =
    IndexRange { catalog: "pg_roles", condition: "oid = ANY (ARRAY(SELECT oid FROM pg_roles))" };

#[derive(Default)]
pub(crate) struct RoleVersion(Mutex<Reading>);

#[derive(Default)]
struct Reading {
    dead_rows: u64,
    /// Random, so that no other session's passes for it.
    version: u64,
}

impl RoleVersion {
    /// It changes when the dead rows grow, and not when they expire.
    pub(super) async fn read(&self, source: &Source) -> Result<u64> {
        let mut last = self.0.lock().await;
        last.count(source).await?;
        // Otherwise a rename could remove as many expired rows as it adds.
        if last.dead_rows > 0 {
            dead_rows::forget_expired(source, ROLES).await?;
            last.count(source).await?;
        }
        Ok(last.version)
    }
}

impl Reading {
    async fn count(&mut self, source: &Source) -> Result<()> {
        let [dead_rows] = dead_rows::count(source, [ROLES]).await?;
        if dead_rows > std::mem::replace(&mut self.dead_rows, dead_rows) {
            self.version = rand::random();
        }
        Ok(())
    }
}
