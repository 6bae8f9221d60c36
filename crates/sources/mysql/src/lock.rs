//! The reader lock, which shows that a cluster is using the record. It is one of MySQL's named locks.
//!
//! A binlog may have any number of readers, so a leader does not wait for the last one to let go. It only queues behind it.

use std::time::Duration;

use bucketsync_source_api::ReaderLock;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::wire::Client;

/// The server closes the connection of a holder that has been silent for this long.
const SILENT_SECONDS: u32 = 10;
const RENEWAL: Duration = Duration::from_secs(1);

/// Holds the lock, or waits for it, until it is dropped.
pub type Keeper = AbortOnDropHandle<Result<()>>;

fn name(database: &str) -> String {
    format!("bucketsync {:x}", xxh3_64(database.as_bytes()))
}

pub async fn holder(client: &mut Client, database: &str) -> Result<Option<String>> {
    let row = client.query_one(&format!("SELECT IS_USED_LOCK('{}')", name(database))).await?;
    Ok(Some(row.text(0)).filter(|id| !id.is_empty()).map(|id| format!("MySQL's connection {id}")))
}

pub async fn take(
    mut client: Client,
    database: &str,
    incarnation: u64,
    is_owner: bool,
) -> Result<(ReaderLock, Option<Keeper>)> {
    // Whoever has the lock also has one that is named for its incarnation.
    let (lock, own) = (name(database), format!("{} {incarnation:x}", name(database)));
    client.query(&format!("SET wait_timeout = {SILENT_SECONDS}")).await?;
    let attempt = format!("SELECT IF(GET_LOCK('{own}', 0), GET_LOCK('{lock}', 0), 1)");
    if client.query_one(&attempt).await?.text(0) != "1" && !is_owner {
        return Ok((holder(&mut client, database).await?.map_or(ReaderLock::Busy, ReaderLock::Taken), None));
    }
    let has = |name: &str| format!("(IS_USED_LOCK('{name}') <=> CONNECTION_ID() OR GET_LOCK('{name}', 5))");
    let keep = format!("DO {} AND {}", has(&own), has(&lock));
    let keeper = tokio::spawn(async move {
        loop {
            client.query(&keep).await?;
            tokio::time::sleep(RENEWAL).await;
        }
    });
    Ok((ReaderLock::Held, Some(AbortOnDropHandle::new(keeper))))
}
