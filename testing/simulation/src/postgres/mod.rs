//! A fake Postgres behind the real traits. It has the tables, the slots and the record, and remembers every commit that it ever made.
//!
//! | File | Job |
//! | --- | --- |
//! | `server` | What the server holds, and what its catalog shows |
//! | `restarts` | Restarts, failovers, old primaries and restores, and the branches of dataset that those leave |
//! | `database`, `dead_entries` | The tables, and what transactions do to them |
//! | `app` | The application, which writes and migrates |
//! | `connection`, `stream`, `snapshot` | The traits that ingest and the witness call |
//!
//! Nothing here knows of the cluster or of another server, so a run may have several.

mod app;
mod connection;
pub mod database;
mod dead_entries;
mod restarts;
mod server;
mod snapshot;
mod stream;

use std::sync::Arc;

use bucketsync_ingest::NamedSource;
use parking_lot::{Mutex, MutexGuard};

pub use self::app::App;
pub use self::restarts::{Image, Recovery};
pub use self::server::{Client, FakeServer, Links, Purpose};

/// One source database. Cheap to clone.
#[derive(Clone)]
pub struct Postgres {
    /// These three are as the nodes' settings give them.
    pub address: String,
    pub id: &'static str,
    pub tags: &'static [&'static str],
    server: Arc<Mutex<FakeServer>>,
}

impl Postgres {
    /// Each source of a run needs its own `database`.
    pub fn new(id: &'static str, tags: &'static [&'static str], database: u32, seed: u64) -> Self {
        let server = Arc::new(FakeServer::new(database, seed).into());
        Self { address: format!("{id}.production"), id, tags, server }
    }

    /// An empty server with the same id and tags, at another address.
    pub fn counterpart(&self, site: &str, seed: u64) -> Self {
        let address = format!("{}.{site}", self.id);
        Self { address, ..Self::new(self.id, self.tags, self.lock().database, seed) }
    }

    /// Another server, which has been started from an image of this one's disk.
    pub fn cloned(&self, site: &str, seed: u64) -> Self {
        let clone = self.counterpart(site, seed);
        let (original, server) = (self.lock(), &mut *clone.server.lock());
        server.now = original.now + 1;
        server.restore(original.image(), Recovery::Crash);
        clone.clone()
    }

    pub fn lock(&self) -> MutexGuard<'_, FakeServer> {
        self.server.lock()
    }

    pub fn named(&self, client: Client) -> NamedSource {
        let tags = self.tags.iter().map(ToString::to_string).collect();
        NamedSource { id: self.id.into(), tags, source: self.source(client) }
    }

    /// What a node would open from its settings.
    pub fn source(&self, client: Client) -> Arc<dyn bucketsync_ingest::Source> {
        bucketsync_ingest_postgres::postgres(connection::FakeSource { postgres: self.clone(), client })
    }
}
