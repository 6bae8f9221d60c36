//! Postgres shards beside the checker's own database, which then is their directory and grants their rows.
//!
//! The shards hold *tenants*. Each tenant has items and a clock of its own, which every tablet syncs, so a checkpoint names a commit of
//! each. A tenant is written as the directory is, through views that have the names of the directory's tables.

use std::fmt::Write;

use anyhow::Result;
use tokio_postgres::Client;

use crate::source::{self, ItemId, State, Tick, USERS, user_id};

pub type Tenant = usize;

pub const MAX_TENANTS: usize = 8;
/// The names of the tenants' buckets, and of their tables on a tablet, begin so.
const PREFIX: &str = "sharded_";
pub(crate) const ITEM_TABLE: &str = "sharded_items";
pub(crate) const CLOCK_TABLE: &str = "sharded_clocks";
pub(crate) const HOME_TABLE: &str = "sharded_homes";
/// On a tablet, each tenant's items have this many ids.
pub(crate) const IDS_PER_TENANT: ItemId = 1_000_000;

#[derive(Clone, Debug, Default)]
pub struct Shards {
    pub uris: Vec<String>,
    /// Whether tenants move. Each shard then begins with two, and otherwise has one. The directory must be Postgres.
    pub has_moves: bool,
}

/// A shard's `id` in the service config.
pub fn id_of(shard: usize) -> String {
    format!("s{shard}")
}

impl Shards {
    pub fn tenants(&self) -> usize {
        self.uris.len() * if self.has_moves { 2 } else { 1 }
    }

    pub fn first_home(&self, tenant: Tenant) -> usize {
        tenant % self.uris.len()
    }

    /// At which a tenant's rows in this shard look like a database of their own.
    pub(crate) fn uri_of(&self, tenant: Tenant, shard: usize) -> String {
        let separator = if self.uris[shard].contains('?') { '&' } else { '?' };
        format!("{}{separator}options=-csearch_path%3Dtenant{tenant}", self.uris[shard])
    }

    /// The directory must have the checker's tables.
    pub async fn create(&self, directory: &str, items: ItemId) -> Result<()> {
        for (shard, uri) in self.uris.iter().enumerate() {
            let client = source::postgres::connect(uri).await?;
            client.batch_execute(&self.schema()).await?;
            let rows = serde_json::to_string(&Vec::from_iter(State::first(items).items.values()))?;
            for tenant in (0..self.tenants()).filter(|&tenant| self.first_home(tenant) == shard) {
                put(&client, tenant, 0, &rows).await?;
            }
        }
        if self.has_moves {
            let mut script = format!(
                "CREATE TABLE {HOME_TABLE} (id int PRIMARY KEY, shard text NOT NULL, tick bigint NOT NULL, clock int NOT NULL);
                 CREATE TABLE sharded_writers (user_id text, tenant int, PRIMARY KEY (user_id, tenant));
                 ALTER PUBLICATION powersync ADD TABLE {HOME_TABLE}, sharded_writers;"
            );
            for tenant in 0..self.tenants() {
                write!(
                    script,
                    "INSERT INTO {HOME_TABLE} VALUES ({tenant}, '{}', 0, 1);",
                    id_of(self.first_home(tenant))
                )?;
                for user in (0..USERS).map(user_id) {
                    write!(script, "INSERT INTO sharded_writers VALUES ('{user}', {tenant});")?;
                }
            }
            source::postgres::connect(directory).await?.batch_execute(&script).await?;
        }
        Ok(())
    }

    fn schema(&self) -> String {
        let tables = format!(
            "CREATE TABLE {CLOCK_TABLE} (tenant int PRIMARY KEY, clock int NOT NULL DEFAULT 1, tick bigint NOT NULL);
             CREATE TABLE {ITEM_TABLE} (
                 tenant int DEFAULT substr(current_schema(), 7)::int, number int, team int NOT NULL, owner int,
                 stamp bigint NOT NULL, note text NOT NULL, PRIMARY KEY (tenant, number)
             );
             ALTER TABLE {ITEM_TABLE} ALTER note SET STORAGE EXTERNAL;
             CREATE PUBLICATION powersync FOR TABLE {CLOCK_TABLE}, {ITEM_TABLE};"
        );
        let views = |tenant| {
            format!(
                "CREATE SCHEMA tenant{tenant}
                 CREATE VIEW checker_clock AS SELECT tick FROM public.{CLOCK_TABLE} WHERE tenant = {tenant}
                 CREATE VIEW checker_items AS SELECT number AS id, team, owner, stamp, note FROM public.{ITEM_TABLE} WHERE tenant = {tenant}
                 CREATE TABLE checker_users (id text, number int)
                 CREATE TABLE checker_members (user_id text, team int)
                 CREATE TABLE checker_tallies (id int);"
            )
        };
        tables + &String::from_iter((0..self.tenants()).map(views))
    }

    /// Has a sync config of the checker's read the directory, and the shards as well.
    pub fn extend_config(&self, mut config: String) -> String {
        if self.uris.is_empty() {
            return config;
        }
        let items = format!(
            "SELECT tenant * {IDS_PER_TENANT} + number AS id, team, owner, stamp, note FROM {ITEM_TABLE}"
        );
        let definitions = format!(
            "bucket_definitions:
  {PREFIX}own:
    parameters: SELECT number AS owner FROM checker_users WHERE id = request.user_id()
    data:
      - {items} WHERE owner = bucket.owner
  {PREFIX}team:
    parameters: SELECT team FROM checker_members WHERE user_id = request.user_id()
    data:
      - {items} WHERE team = bucket.team
  {PREFIX}clocks:
    parameters: SELECT clock FROM checker_users WHERE id = request.user_id()
    data:
      - SELECT tenant AS id, tick FROM {CLOCK_TABLE} WHERE clock = bucket.clock\n"
        );
        let (mut sources, directory) = (String::new(), "\"directory.public\"");
        if self.has_moves {
            let homes =
                format!("      - SELECT id, tick FROM {directory}.{HOME_TABLE} WHERE clock = bucket.clock\n");
            config = config.replacen("  checker_own:\n", &format!("{homes}  checker_own:\n"), 1);
            sources = format!(
                "sources:
  tenants:
    column: tenant
    homes: SELECT id, shard FROM {directory}.{HOME_TABLE}
    of_user: SELECT tenant FROM {directory}.sharded_writers WHERE user_id = auth.user_id()\n"
            );
        }
        let config = config.replacen("bucket_definitions:\n", &definitions, 1);
        sources + &config.replace("FROM checker_", &format!("FROM {directory}.checker_"))
    }

    /// Brings a tenant's rows in one shard up to date with those in another. It can be repeated, as can the next two.
    pub(crate) async fn copy(&self, tenant: Tenant, from: usize, to: usize) -> Result<()> {
        let read =
            "SELECT (TABLE checker_clock), coalesce(json_agg(item), '[]')::text FROM checker_items item";
        let row = source::postgres::connect(&self.uri_of(tenant, from)).await?.query_one(read, &[]).await?;
        put(
            &source::postgres::connect(&self.uris[to]).await?,
            tenant,
            row.get::<_, i64>(0).try_into()?,
            row.get(1),
        )
        .await
    }

    pub(crate) async fn delete(&self, tenant: Tenant, shard: usize) -> Result<()> {
        let client = source::postgres::connect(&self.uri_of(tenant, shard)).await?;
        client.batch_execute("DELETE FROM checker_items").await?;
        Ok(client.batch_execute("DELETE FROM checker_clock").await?)
    }
}

/// Tablets see the `tick` at which the tenant has moved.
pub(crate) async fn set_home(directory: &str, tenant: Tenant, shard: usize, tick: Tick) -> Result<()> {
    let update =
        format!("UPDATE {HOME_TABLE} SET shard = '{}', tick = {tick} WHERE id = {tenant}", id_of(shard));
    Ok(source::postgres::connect(directory).await?.batch_execute(&update).await?)
}

/// Each statement commits by itself, so the copy goes through states that the tenant never had.
async fn put(shard: &Client, tenant: Tenant, tick: Tick, items: &str) -> Result<()> {
    let given =
        "json_to_recordset($1::text::json) AS given (id int, team int, owner int, stamp bigint, note text)";
    let clock = format!(
        "INSERT INTO {CLOCK_TABLE} VALUES ({tenant}, 1, {tick}) ON CONFLICT (tenant) DO UPDATE SET tick = {tick}"
    );
    shard.batch_execute(&clock).await?;
    let statements = [
        format!("DELETE FROM {ITEM_TABLE} WHERE tenant = {tenant} AND number NOT IN (SELECT id FROM {given})"),
        format!(
            "INSERT INTO {ITEM_TABLE} AS old SELECT {tenant}, * FROM {given} ON CONFLICT (tenant, number) DO UPDATE
             SET (team, owner, stamp, note) = (excluded.team, excluded.owner, excluded.stamp, excluded.note)
             WHERE old IS DISTINCT FROM excluded"
        ),
    ];
    for statement in statements {
        shard.execute(&statement, &[&items]).await?;
    }
    Ok(())
}
