//! What a node does about damage to its own files: take a peer's copy, or stop and say so.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail};
use bucketsync_config::Config;
use bucketsync_ingest::{IndexError, RowIndex};
use bucketsync_store::{Failure, Store};
use tokio::time::sleep;
use tracing::{error, info, warn};

use super::chores::Chore;
use super::data_dir::{DataDir, Part};
use super::{Machine, Node, blocking, settings};

const POLL: Duration = Duration::from_millis(200);
const SCRUB_RETRY: Duration = Duration::from_secs(60);

fn no_peer(damage: &str) -> Error {
    anyhow!(
        "this node's data is damaged, and it has no peer to copy from: {damage}. Nothing is lost that Postgres \
         holds: run `bucketsync teardown --yes --config FILE`, then start with an empty data directory"
    )
}

/// For a node with no peer to copy from. If it has an archive, its next start restores that.
fn stop_alone(node: &Node, damage: &str) -> Error {
    if node.config.archive.is_some() && node.data_dir.mark_damaged(damage).is_ok() {
        return anyhow!(
            "this node's data is damaged; start it again, and it will restore the archive: {damage}"
        );
    }
    no_peer(damage)
}

/// Also says whether the machine had to be emptied, so that the cluster must fill it from a peer.
pub fn open_machine(dir: &DataDir, config: &Config, has_peers: bool) -> Result<(Arc<Machine>, bool)> {
    let open = || -> Result<Result<Machine, String>> {
        let store = match Store::open(dir.store(), settings::store(config)) {
            Err(error @ bucketsync_store::Error::Damaged(_)) => return Ok(Err(error.to_string())),
            store => store.context("cannot open the bucket store")?,
        };
        let index_dir = bucketsync_disk::Dir::create(dir.index()).context("cannot open the row index")?;
        match RowIndex::open_in(index_dir, settings::row_index(config)) {
            Err(error) if error.is_damage() => Ok(Err(error.to_string())),
            index => Ok(Ok(Machine::new(store, index.context("cannot open the row index")?))),
        }
    };
    let damage = match dir.damage().map_or_else(open, |damage| Ok(Err(damage)))? {
        Ok(machine) => return Ok((Arc::new(machine), false)),
        Err(damage) if has_peers || config.archive.is_some() => damage,
        Err(damage) => return Err(no_peer(&damage)),
    };
    // The mark comes first, so that no later start takes the emptied machine for the log's own.
    dir.mark_damaged(&damage)?;
    let quarantine = dir.quarantine()?;
    let remedy = if has_peers { "copy a peer's" } else { "restore the archive" };
    error!(moved_to = %quarantine.display(), "this node's data is damaged, so it will {remedy}: {damage}");
    Ok((Arc::new(open()?.map_err(Error::msg)?.with_quarantine(quarantine)), true))
}

/// Watches the store and the row index. Returns only when the node must stop.
pub async fn watch(node: &Node) -> Result<Infallible> {
    let mut repairing = node.data_dir.damage().is_some();
    loop {
        // With no entry to apply, a failed index would go unnoticed, and refuse every copy to or from this node.
        node.machine.index.check().map_err(|error| index_failed(node, error))?;
        match node.machine.store.failure() {
            Some(Failure::Io(why)) => bail!("the bucket store cannot use its disk: {why}"),
            Some(Failure::Damaged(why)) => {
                // At every poll, since the copy that has just arrived may have failed in its turn.
                node.cluster.refill().map_err(|_| stop_alone(node, &why))?;
                if !std::mem::replace(&mut repairing, true) {
                    error!("this node's data is damaged, so it will copy a peer's: {why}");
                    node.data_dir.mark_damaged(&why).context("cannot write to the data directory")?;
                }
            }
            None if repairing && *node.cluster.in_sync().borrow() => {
                node.data_dir.mark_refilled().context("cannot write to the data directory")?;
                info!("this node has been repaired from a peer");
                repairing = false;
            }
            _ => {}
        }
        sleep(POLL).await;
    }
}

/// Reads and checks every stored byte from time to time, so that damage is found while peers still have a
/// good copy. [`watch`] acts on what it finds in the store. Returns only when the node must stop.
pub async fn scrub(node: &Arc<Node>) -> Result<()> {
    let mut chore = Chore::new(node, Part::Scrubbed, node.config.tuning.scrub_interval).await;
    // A crash or a restore may have damaged the index, and a follower would not read it until it has to lead.
    scrub_index(node).await?;
    loop {
        let began = chore.due().await;
        scrub_index(node).await?;
        let store = node.machine.store.clone();
        match blocking(move || store.scrub()).await {
            Ok(_) => info!("a scrub found no damage"),
            // The copy that replaces it is checked as it arrives.
            Err(bucketsync_store::Error::Damaged(_)) => {}
            Err(error) => {
                warn!(%error, "could not scrub the store; trying again");
                sleep(SCRUB_RETRY).await;
                continue;
            }
        }
        chore.note_done(began).await;
    }
}

/// Takes deleted rows out of the row index's files as often as the store does out of its own. Returns only when
/// the node must stop.
pub async fn purge_index(node: &Arc<Node>) -> Result<()> {
    let mut chore = Chore::new(node, Part::Purged, settings::store(&node.config).sweep_interval).await;
    loop {
        let began = chore.due().await;
        let index = node.machine.index.clone();
        blocking(move || index.purge()).await.map_err(|error| index_failed(node, error))?;
        chore.note_done(began).await;
    }
}

pub async fn scrub_index(node: &Node) -> Result<()> {
    let index = node.machine.index.clone();
    blocking(move || index.scrub()).await.map_err(|error| index_failed(node, error))
}

/// Why the node stops. Any user of a failed row index can meet the failure before [`watch`] does.
pub fn cause_of(node: &Node, error: Error) -> Error {
    node.machine.index.check().map_or_else(|failure| index_failed(node, failure), |()| error)
}

/// The row index has failed. If it is damaged, the next start will repair it.
pub fn index_failed(node: &Node, error: IndexError) -> Error {
    let why = error.to_string();
    if !error.is_damage() {
        error.into()
    } else if !node.has_peers {
        stop_alone(node, &why)
    } else if let Err(unmarked) = node.data_dir.mark_damaged(&why) {
        anyhow!("{why}; and the data directory cannot be written: {unmarked}")
    } else {
        anyhow!("this node's data is damaged; start it again, and it will copy a peer's: {why}")
    }
}
