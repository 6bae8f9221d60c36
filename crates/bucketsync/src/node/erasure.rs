//! One node's share of [an erasure](crate::admin::erase).
//!
//! Each [`Part`] of the data directory erases itself. The outcome is then checked on the disk: a file that was there before
//! fails the erasure, unless its part says that it holds no rows. So does anything that belongs to no part. A new kind of file
//! therefore fails until somebody has decided how it is erased.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketsync_model::Era;
use bucketsync_store::Erasure;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tracing::info;

use super::data_dir::Part;
use super::{Node, blocking};

/// Lets a connected tablet that is a moment behind take its REMOVEs. A longer download goes on to a newer checkpoint.
const READER_GRACE: Duration = Duration::from_secs(10);
const READER_POLL: Duration = Duration::from_millis(250);
/// For peers that still read the log.
const PEER_LIMIT: Duration = Duration::from_secs(600);
const FILES_NAMED: usize = 5;

/// A node's files at the start of an erasure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub provenance: Provenance,
    /// The end of the log's entries that must go.
    log_end: u64,
    files: BTreeSet<String>,
    /// Always true. A node of release 0.4.1 leaves the names of emptied buckets unless every node says so.
    reads_stand_ins: bool,
}

/// Stays the same for as long as a node runs on files that it has not taken from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    process: u64,
    copies: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    #[serde(rename = "sealed")] // Its name between nodes.
    pub inventory: Inventory,
    /// An era that opened after the inventory.
    pub before: Era,
    pub ids: Option<Vec<String>>,
    /// Always true. A node of release 0.4.1 leaves the names of emptied buckets without it.
    pub takes_names: bool,
}

pub async fn take_inventory(node: &Arc<Node>) -> Result<Inventory> {
    let provenance = Provenance::of(node).await?;
    let files = list_files(node).await?;
    Ok(Inventory { provenance, log_end: node.cluster.roll_log().await?, files, reads_stand_ins: true })
}

/// Returns in how many buckets a REMOVE was forgotten.
pub async fn erase(node: &Arc<Node>, Order { inventory, before, ids, .. }: Order) -> Result<u64> {
    confirm(node, inventory.provenance).await?;
    let mut buckets = 0;
    for part in Part::ALL {
        match part {
            Part::Store => buckets = erase_store(node, before, ids.as_deref()).await?,
            Part::Index => {
                let index = node.machine.index.clone();
                blocking(move || index.rewrite()).await?;
            }
            // It also ends the copies that hold the old files of the parts before it.
            Part::Log => {
                let discarded = timeout(PEER_LIMIT, node.cluster.discard_before(inventory.log_end)).await;
                discarded.context("a peer that is catching up still needs its log")??;
            }
            Part::Snapshots => node.server.discard_snapshots().await,
            Part::Devices => {
                node.devices.erase(ids.clone()).await.context("cannot rewrite its list of devices")?
            }
            Part::Damaged | Part::Quarantine => {
                ensure!(
                    !node.has_damaged_files(),
                    "it is being repaired, and keeps its damaged files until then"
                )
            }
            Part::Lock | Part::OfferedConfig | Part::Scrubbed | Part::Purged => {}
        }
    }
    let files = list_files(node).await?;
    let suspects = suspects(&inventory.files, &files);
    ensure!(
        suspects.is_empty(),
        "it cannot vouch for {} in its data directory ({} in all); remove any file that bucketsync did not write",
        suspects[..suspects.len().min(FILES_NAMED)].join(", "),
        suspects.len()
    );
    info!("deleted data has been erased from this node's files");
    Ok(buckets)
}

/// Fails if the node may have files from a peer that had not yet been erased.
pub async fn confirm(node: &Node, provenance: Provenance) -> Result<()> {
    ensure!(Provenance::of(node).await? == provenance, "it has restarted or copied a peer meanwhile");
    Ok(())
}

impl Provenance {
    /// Once the node has caught up, so that no copy is under way.
    async fn of(node: &Node) -> Result<Self> {
        node.cluster.barrier().await?;
        let status = node.cluster.status();
        ensure!(status.fill.is_none(), "it is still fetching a peer's files");
        Ok(Self { process: node.nonce, copies: status.snapshots_received })
    }
}

async fn erase_store(node: &Node, before: Era, ids: Option<&[String]>) -> Result<u64> {
    let (store, erasure, started) = (node.machine.store.clone(), Erasure::new(before, ids), Instant::now());
    ensure!(store.published().era() >= before, "it has not reached the erasure's era");
    while started.elapsed() < READER_GRACE {
        let store = store.clone();
        if !blocking(move || store.has_readers_before(before)).await {
            break;
        }
        sleep(READER_POLL).await;
    }
    let report = blocking(move || store.erase(&erasure)).await?;
    ensure!(report.proofs_failed == 0, "a rewrite failed its proof; see its log");
    Ok(report.buckets_erased)
}

async fn list_files(node: &Arc<Node>) -> Result<BTreeSet<String>> {
    let node = node.clone();
    blocking(move || node.data_dir.files()).await.context("cannot list its data directory")
}

/// The files that may still hold what an erasure should have removed.
fn suspects<'a>(before: &BTreeSet<String>, after: &'a BTreeSet<String>) -> Vec<&'a str> {
    let is_suspect = |path: &&str| match Part::of(path) {
        None => true,
        Some((part, within)) => before.contains(*path) && !may_outlast_erasure(part, within),
    };
    after.iter().map(String::as_str).filter(is_suspect).collect()
}

fn may_outlast_erasure(part: Part, path: &str) -> bool {
    match part {
        Part::Store => bucketsync_store::may_outlast_erasure(path),
        Part::Index => bucketsync_row_index::may_outlast_erasure(path),
        Part::Log => bucketsync_cluster::may_outlast_erasure(path),
        Part::Snapshots | Part::Quarantine => false,
        // Each new list takes the name of the last.
        Part::Devices => bucketsync_devices::is_own_file(path),
        Part::Lock | Part::OfferedConfig | Part::Scrubbed | Part::Purged | Part::Damaged => path.is_empty(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_file_that_no_part_vouches_for_is_suspect_and_so_is_any_file_of_no_part() {
        let set = |paths: &[&[&str]]| paths.concat().into_iter().map(String::from).collect();
        let harmless = [
            "lock",
            "index/manifest",
            "log/identity.draft",
            "log/lock",
            "log/manifest",
            "store/current/root",
            "store/current/placement-3",
        ];
        let old = ["index/run-1", "quarantine/store/current/root", "store/current/novelty-1", "store/root"];
        let new = ["core.123", "index/run-2", "store/current/run-9"];
        let (before, after) = (set(&[&harmless, &old, &["log/1.log"]]), set(&[&harmless, &old, &new]));
        assert_eq!(suspects(&before, &after), [&["core.123"], &old[..]].concat());
    }
}
