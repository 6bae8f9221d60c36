//! The one place where the program tells the types of source apart. A new connector needs only an arm in [`open_one`].

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bucketsync_config::{Config, Connection, Postgres, Source as Settings};
use bucketsync_disk::NamelessFiles;
use bucketsync_ingest::{NamedSource, OWNER_FIELD, Source, leave_source, release_record};
use bucketsync_postgres::{self as postgres, Replication, Spooling};
use itertools::Itertools;

/// How long a source that has been removed is given to drop its slot.
const LEAVING_LIMIT: Duration = Duration::from_secs(10);

/// The first source.
pub fn open(config: &Config, scratch: Option<&NamelessFiles>) -> Arc<dyn Source> {
    open_one(config.first_source(), scratch)
}

/// Every source, the first one first.
pub fn open_all(config: &Config, scratch: Option<&NamelessFiles>) -> Vec<NamedSource> {
    let open = |it: &Connection| NamedSource {
        id: it.id.clone(),
        tags: it.tags.clone(),
        source: open_one(&it.source, scratch),
    };
    config.connections.iter().map(open).collect()
}

/// It does not connect. A leader gives `scratch` files, for open transactions.
pub fn open_one(settings: &Settings, scratch: Option<&NamelessFiles>) -> Arc<dyn Source> {
    match settings {
        Settings::Postgres(settings) => {
            let mut database = postgres::Database {
                publication: settings.publication.clone(),
                slot_prefix: settings.slot_name_prefix.clone(),
                ..postgres::Database::new(settings.connection.clone())
            };
            database.stream.spooling = scratch.cloned().map(Spooling::new);
            bucketsync_ingest_postgres::postgres(database)
        }
        Settings::MySql(options) => {
            bucketsync_ingest::connector(bucketsync_mysql::MySql::new((**options).clone()))
        }
        Settings::MongoDb(options) => {
            bucketsync_ingest::connector(bucketsync_mongodb::MongoDb(options.clone()))
        }
    }
}

/// A source's settings that every voter must agree on, by name.
pub fn shared_settings(settings: &Settings) -> Vec<(&'static str, String)> {
    let of_postgres = settings.postgres().into_iter().flat_map(|it| {
        [("the publication", it.publication.clone()), ("slot_name_prefix", it.slot_name_prefix.clone())]
    });
    of_postgres.chain([("the source", open_one(settings, None).address())]).collect()
}

/// What an archive calls the source.
pub fn archive_address(config: &Config) -> String {
    let address = open(config, None).address();
    match config.first_source().postgres() {
        Some(it) => format!("{address}, slot prefix {:?}", it.slot_name_prefix),
        None => address,
    }
}

/// Tells apart clusters that read one database.
pub fn deployment(config: &Config) -> &str {
    config.first_source().postgres().map_or("", |it| &it.slot_name_prefix)
}

/// Whether this node can open every kind of connection that a leader needs.
pub async fn is_reachable(settings: &Settings) -> bool {
    let source = open_one(settings, None);
    let sql = async { source.connect(0).await?.control().clock().await };
    matches!(tokio::join!(sql, stream_fault(settings)), (Ok(_), None))
}

/// Why no stream can be opened, and the fix. `pg_hba.conf` and poolers treat a replication connection apart, so only opening
/// one shows that it works.
pub async fn stream_fault(settings: &Settings) -> Option<(String, &'static str)> {
    let error = Replication::connect(&settings.postgres()?.connection, 0).await.err()?;
    Some((
        format!("a replication connection fails: {error}"),
        "connect to the primary directly, with a role that may replicate",
    ))
}

/// With its fix. A role that may not read the setting loses only the advice.
pub async fn advice(settings: &Settings) -> Option<(&'static str, &'static str)> {
    let source = postgres::Source::connect(&settings.postgres()?.connection).await.ok()?;
    source.keeps_unlimited_wal().await.ok()?.then_some((
        "max_slot_wal_keep_size is not set, so WAL can fill Postgres's disk while bucketsync is stopped",
        "ALTER SYSTEM SET max_slot_wal_keep_size = '50GB'; or what the disk can spare, and reload Postgres",
    ))
}

/// Whether the record in this source says which cluster owns it. False if that cannot be read.
pub async fn names_an_owner(settings: &Settings) -> bool {
    let Ok(connection) = open_one(settings, None).connect(0).await else { return false };
    let control = connection.control();
    control.keeps_record() && control.record().await.is_ok_and(|it| it.fields.contains_key(OWNER_FIELD))
}

/// Drops the slot of a source that has been removed from the cluster. Returns its name, if there was one.
pub async fn leave(config: &Config, id: &str, dataset: u64) -> Result<Vec<String>> {
    let connection = config.connections.iter().skip(1).find(|it| it.id == id);
    let source = open_one(
        &connection.ok_or_else(|| anyhow!("this node's service.yaml does not list it"))?.source,
        None,
    );
    let left = tokio::time::timeout(LEAVING_LIMIT, leave_source(&*source, dataset)).await;
    Ok(left.map_err(|_| anyhow!("it does not answer"))??)
}

/// For sources that no cluster reads any more. Returns the slots that it dropped.
///
/// Of several, each must be named in `ids`. An idle slot may be a live cluster's that is between two leaders.
pub async fn tear_down(config: &Config, ids: &[String], slot: Option<String>) -> Result<Vec<String>> {
    let all = || config.connections.iter().map(|it| &it.id);
    if let Some(unknown) = ids.iter().find(|&id| !all().contains(id)) {
        bail!("the file has no source `{unknown}`; it has {}", all().join(", "));
    } else if let [only] = &config.connections[..] {
        return tear_down_one(&only.source, slot).await;
    }
    ensure!(
        !ids.is_empty(),
        "the file lists several sources, so name those that are no longer read. For all of them, add `--source {}`",
        all().join(",")
    );
    ensure!(slot.is_none() || ids.len() == 1, "with --slot, name only that slot's source");
    let mut dropped = Vec::new();
    for Connection { id, source, .. } in config.connections.iter().filter(|it| ids.contains(&it.id)) {
        dropped.extend(tear_down_one(source, slot.clone()).await.with_context(|| format!("source `{id}`"))?);
    }
    Ok(dropped)
}

async fn tear_down_one(settings: &Settings, slot: Option<String>) -> Result<Vec<String>> {
    let source = open_one(settings, None);
    if let Some(settings) = settings.postgres() {
        return drop_idle_slot(settings, &*source, slot).await;
    }
    ensure!(slot.is_none(), "only Postgres has slots");
    if let Some(reader) = source.connect(0).await?.control().lock_holder().await? {
        bail!("a running cluster reads the source, as {reader}; stop it first, or use `teardown --url`");
    }
    release_record(&*source).await?;
    Ok(Vec::new())
}

/// Never guesses between clusters, and leaves alone a slot that one of them is reading.
async fn drop_idle_slot(
    settings: &Postgres,
    database: &dyn Source,
    wanted: Option<String>,
) -> Result<Vec<String>> {
    let source = postgres::Source::connect(&settings.connection).await?;
    let slots = source.slots(&settings.slot_name_prefix).await?;
    let names = || slots.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
    let slot = match (wanted, slots.as_slice()) {
        (Some(wanted), _) => {
            let named = slots.iter().find(|slot| slot.to_string() == wanted);
            named.ok_or_else(|| anyhow!("{wanted} is not among our slots: {}", names()))?
        }
        (None, []) => {
            release_record(database).await?;
            return Ok(Vec::new());
        }
        (None, [only]) => only,
        (None, _) => bail!("several clusters have a slot here; choose one with --slot: {}", names()),
    };
    let in_use = source.slot(slot).await?.is_some_and(|status| status.holder_pid.is_some());
    ensure!(!in_use, "a running cluster reads from {slot}; stop it first, or use `teardown --url`");
    source.teardown(slot).await?;
    if slots.len() == 1 {
        release_record(database).await?;
    }
    Ok(vec![slot.to_string()])
}
