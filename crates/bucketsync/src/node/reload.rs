//! Reads `service.yaml` again, and applies its keys, certificate and admin tokens: all of them, or none.

use std::sync::Arc;

use anyhow::Result;
use bucketsync_config::{AdminTokens, ClientAuth, Config, Loaded};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tracing::{info, warn};

use super::{Node, blocking, settings};

/// Reads the config from wherever the node's start read it.
pub type ConfigLoader = Arc<dyn Fn() -> Result<Loaded> + Send + Sync>;

pub struct Reloader {
    /// Held for a whole reload, so that an older reading never replaces a newer one.
    load: Mutex<ConfigLoader>,
    admin_tokens: RwLock<Arc<AdminTokens>>,
    client_auth: RwLock<Arc<ClientAuth>>,
}

#[derive(Serialize, Deserialize)]
pub struct Reloaded {
    /// The parts of the file that differ from what the node started with, and that a reload does not apply.
    pub needs_restart: Vec<String>,
}

impl Reloader {
    pub fn new(load: ConfigLoader, config: &Config) -> Self {
        Self {
            load: Mutex::new(load),
            admin_tokens: RwLock::new(Arc::new(config.admin_tokens.clone())),
            client_auth: RwLock::new(Arc::new(config.client_auth.clone())),
        }
    }

    pub fn admin_tokens(&self) -> Arc<AdminTokens> {
        self.admin_tokens.read().clone()
    }

    pub fn client_auth(&self) -> Arc<ClientAuth> {
        self.client_auth.read().clone()
    }
}

/// Logs its outcome, since a signal has nobody to answer.
pub async fn reload(node: &Node) -> Result<Reloaded> {
    let outcome = apply(node).await;
    match &outcome {
        Ok(Reloaded { needs_restart }) => info!(?needs_restart, "reloaded the keys, certificate and tokens"),
        Err(error) => warn!("the config was not reloaded, so the previous one stays: {error:#}"),
    }
    outcome
}

async fn apply(node: &Node) -> Result<Reloaded> {
    let turn = node.reloader.load.lock().await;
    let load = turn.clone();
    let Loaded { config, notices } = blocking(move || load()).await?;
    settings::refuse_weak_secrets(&config)?;
    settings::auth(&config).secret_warnings().iter().for_each(|warning| warn!("{warning}"));
    node.server.reload(settings::auth(&config), settings::tls(&config).as_ref())?;
    notices.iter().for_each(|notice| info!("{notice}"));
    let needs_restart = fixed_parts_that_differ(&node.config, &config);
    *node.reloader.admin_tokens.write() = Arc::new(config.admin_tokens);
    *node.reloader.client_auth.write() = Arc::new(config.client_auth);
    Ok(Reloaded { needs_restart })
}

fn fixed_parts_that_differ(started: &Config, now: &Config) -> Vec<String> {
    // Every field is named, so that a new one must be sorted here. A sync config changes by a deploy.
    let Config {
        connections,
        port,
        metrics_port,
        limits,
        logging,
        peer_tls,
        serve_stale,
        guards_soft_clears,
        archive,
        tuning,
        client_auth: _,
        admin_tokens: _,
        tls: _,
        sync_config: _,
    } = started;
    let parts = [
        ("replication", *connections != now.connections),
        ("port", *port != now.port),
        ("telemetry", *metrics_port != now.metrics_port),
        ("api.parameters", *limits != now.limits),
        ("system.logging", *logging != now.logging),
        ("peer_tls", *peer_tls != now.peer_tls),
        ("serve_stale_seconds", *serve_stale != now.serve_stale),
        ("guard_soft_clears", *guards_soft_clears != now.guards_soft_clears),
        ("tuning", *tuning != now.tuning),
        ("archive", *archive != now.archive),
    ];
    parts.into_iter().filter(|(_, differs)| *differs).map(|(name, _)| name.to_owned()).collect()
}
