//! The record: a small JSON object in the source that outlives the nodes' disks.
//!
//! It is kept in a large object. That needs no table, no privilege and no replication slot, and Postgres treats it
//! as data: a write is atomic and durable, and standbys, `pg_upgrade` and dumps carry it along. For the same reason
//! a lagging failover or a restore can bring back an older revision.
//!
//! A large object belongs to one role, so each role that connects keeps its own copy, and the highest revision
//! counts. Copies are believed only if their owner may replicate. The database's owner may overwrite one, as its
//! `pg_restore` has to, and no other role can forge one.
//!
//! `VACUUM FULL` locks all large objects at once. No query here waits long for that, since others share its connection.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bucketsync_postgres_api::Record as Contents;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::net::Row;
use crate::{Error, Result, SlotName, Source};

/// The first half of the key of the lock under which writers take turns: "bsyr".
const LOCK_CLASS: i32 = 0x6273_7972;
/// Each slot prefix has a range of OIDs above this one. Postgres's own counter starts far below.
const FIRST_OID: u32 = 0xb500_0000;
const RANGES: u64 = 1 << 16;
/// How many roles can have a copy at once.
const OIDS_PER_RANGE: u32 = 64;
/// A large object is stored in rows of this size. Only those that change are written, since revocations can take megabytes.
const PAGE_BYTES: usize = 2048;
const REVISION_DIGITS: usize = 16;
/// A query that meets a lock holds up its connection for this long, and then lets others use it for the pause.
const LOCK_WAIT_MS: u32 = 10;
const LOCK_PAUSE: Duration = Duration::from_millis(200);
/// After this long a call fails as [busy](Error::Busy).
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// One revision of the record. Revision 0 is the absence of one.
#[derive(Clone, Debug)]
pub struct Record {
    place: CopyLocations,
    pub(crate) contents: Contents,
}

impl Record {
    pub(crate) fn of(slot_prefix: &str, contents: Contents) -> Result<Self> {
        Ok(Self { place: CopyLocations::of(slot_prefix)?, contents })
    }

    pub fn exists(&self) -> bool {
        self.contents.revision != 0
    }

    pub fn get<T: DeserializeOwned>(&self, field: &str) -> Result<Option<T>> {
        Ok(self.contents.get(field)?)
    }
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    Contents::unreadable(why).into()
}

/// SQL for a text's bytes.
fn bytea(text: &str) -> String {
    format!("decode('{}', 'base64')", BASE64_STANDARD.encode(text))
}

/// Where the copies for one slot prefix are. Each holds a header, its revision in hex, and one line of JSON.
#[derive(Clone, Debug)]
struct CopyLocations {
    first_oid: u32,
    header: String,
}

impl CopyLocations {
    fn of(slot_prefix: &str) -> Result<Self> {
        SlotName::new(slot_prefix, 0)?;
        let range = (xxh3_64(slot_prefix.as_bytes()) % RANGES) as u32;
        Ok(Self {
            first_oid: FIRST_OID + range * OIDS_PER_RANGE,
            header: format!("{slot_prefix}bucketsync "),
        })
    }

    fn last_oid(&self) -> u32 {
        self.first_oid + OIDS_PER_RANGE - 1
    }

    /// SQL for the copies that are believed. `CASE` keeps Postgres from reading an object before it is known to be one.
    fn copies(&self) -> String {
        let Self { first_oid, header } = self;
        let (last_oid, header_bytes) = (self.last_oid(), header.len());
        format!(
            "(SELECT m.oid, r.rolname = current_user AS is_own, pg_has_role(r.oid, 'USAGE') AS is_removable
              FROM pg_largeobject_metadata m JOIN pg_roles r ON r.oid = m.lomowner
              WHERE m.oid BETWEEN '{first_oid}' AND '{last_oid}' AND CASE
                  WHEN r.rolname = current_user OR (r.rolreplication OR r.rolsuper OR EXISTS (
                            SELECT FROM pg_roles managed
                            WHERE managed.rolname = 'rds_replication' AND pg_has_role(r.oid, managed.oid, 'MEMBER')))
                       AND EXISTS (SELECT FROM aclexplode(m.lomacl) WHERE grantee = 0 AND privilege_type = 'SELECT')
                  THEN lo_get(m.oid, 0, {header_bytes}) = '{header}' END) copies"
        )
    }

    /// SQL for a copy's revision, as text that sorts in order.
    fn revision(&self) -> String {
        format!("encode(lo_get(oid, {}, {REVISION_DIGITS}), 'escape') COLLATE \"C\"", self.header.len())
    }

    fn encode(&self, revision: u64, fields: &Map<String, Value>) -> String {
        let json = serde_json::to_string(fields).expect("JSON values can be printed");
        format!("{}{revision:0REVISION_DIGITS$x}{json}\n", self.header)
    }

    /// A longer, earlier revision may have left bytes after the line.
    fn decode(&self, hex: &str) -> Result<Record> {
        let bytes = hex::decode(hex).map_err(unreadable)?;
        let line = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let line = str::from_utf8(line).map_err(unreadable)?.strip_prefix(&self.header);
        let parts = line.and_then(|line| line.split_at_checked(REVISION_DIGITS));
        let (revision, json) = parts.ok_or_else(|| unreadable("it is cut short"))?;
        Ok(Record {
            place: self.clone(),
            contents: Contents {
                revision: u64::from_str_radix(revision, 16).map_err(unreadable)?,
                fields: serde_json::from_str(json).map_err(unreadable)?,
            },
        })
    }
}

impl Source {
    /// The record that deployments with this slot prefix keep in this database.
    pub async fn record(&self, slot_prefix: &str) -> Result<Record> {
        let place = CopyLocations::of(slot_prefix)?;
        let (copies, revision) = (place.copies(), place.revision());
        let sql = format!("SELECT encode(lo_get(oid), 'hex') FROM {copies} ORDER BY {revision} DESC LIMIT 1");
        match self.query_objects(&sql).await?.first() {
            Some(row) => place.decode(&row.get::<String>(0)?),
            None => Ok(Record { place, contents: Contents::default() }),
        }
    }

    /// Differs in every copy of this database, be it a dump, a clone or a snapshot, and after each start of the server.
    pub async fn instance(&self) -> Result<String> {
        let sql = "SELECT oid, (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint
                   FROM pg_database WHERE datname = current_database()";
        let rows = self.query(sql).await?;
        let row = Row::first(&rows)?;
        Ok(crate::Server::instance(row.get(0)?, row.get(1)?))
    }

    /// The server's clock, since 1970.
    pub async fn date(&self) -> Result<std::time::Duration> {
        let sql = "SELECT greatest(extract(epoch FROM clock_timestamp()) * 1000, 0)::bigint";
        Row::first(&self.query(sql).await?)?.get(0).map(std::time::Duration::from_millis)
    }

    /// Durably sets one field, or removes it for a null, unless the record has changed since `read` was read on this
    /// connection. Returns whether it did.
    pub async fn update_record(&self, read: &Record, field: &str, value: &impl Serialize) -> Result<bool> {
        let Record { place, contents: Contents { revision, fields } } = read;
        let mut fields = fields.clone();
        fields.insert(field.into(), serde_json::to_value(value).expect("the record holds plain data"));
        fields.retain(|_, value| !value.is_null());
        let (copies, contents) = (place.copies(), place.encode(revision + 1, &fields));
        // One transaction and one round trip, so a node that loses power cannot be left holding the lock.
        let sql = format!(
            "SELECT pg_advisory_xact_lock({LOCK_CLASS}, 0);
             WITH believed AS (SELECT * FROM {copies})
             SELECT CASE WHEN (SELECT max({}) FROM believed) = '{revision:0REVISION_DIGITS$x}'
                         THEN (SELECT count(lo_put(own.oid, start, page)) > 0
                               FROM generate_series(0, {} - 1, {PAGE_BYTES}) start,
                                    substring({}, start + 1, {PAGE_BYTES}) page
                               WHERE lo_get(own.oid, start, length(page)) <> page) ELSE false END
             FROM (SELECT oid FROM believed WHERE is_own ORDER BY oid LIMIT 1) own",
            place.revision(),
            contents.len(),
            bytea(&contents),
        );
        let mut rows = self.query_objects(&sql).await?;
        if rows.len() < 2 {
            self.ensure_own_copy(place).await?;
            rows = self.query_objects(&sql).await?;
        }
        rows.get(1).map_or(Ok(false), |row| Ok(row.get::<char>(0)? == 't'))
    }

    /// Removes the record. It fails if a copy is left that belongs to another role.
    pub async fn drop_record(&self, slot_prefix: &str) -> Result<()> {
        let copies = CopyLocations::of(slot_prefix)?.copies();
        let sql = format!(
            "SELECT oid, CASE WHEN is_removable THEN lo_unlink(oid) = 1 ELSE false END FROM {copies}"
        );
        for row in self.query_objects(&sql).await? {
            if row.get::<String>(1)? != "t" {
                let oid: u32 = row.get(0)?;
                return Err(Error::Config(format!(
                    "another role owns a copy of bucketsync's record; as that role, run SELECT lo_unlink({oid})"
                )));
            }
        }
        Ok(())
    }

    /// Runs statements on large objects, as one transaction.
    async fn query_objects(&self, sql: &str) -> Result<Vec<Row>> {
        let (sql, deadline) =
            (format!("SET LOCAL lock_timeout = {LOCK_WAIT_MS}; {sql}"), Instant::now() + LOCK_PATIENCE);
        loop {
            match self.query(&sql).await {
                Err(error) if error.has_code(LOCK_NOT_AVAILABLE) && Instant::now() < deadline => {
                    sleep(LOCK_PAUSE).await
                }
                Err(error) if error.has_code(LOCK_NOT_AVAILABLE) => {
                    return Err(Error::Busy(
                        "bucketsync's record is a large object, and large objects are locked".into(),
                    ));
                }
                outcome => return outcome,
            }
        }
    }

    /// Creates this role's copy at revision 0, if need be.
    async fn ensure_own_copy(&self, place: &CopyLocations) -> Result<()> {
        let (first, last, copies) = (place.first_oid, place.last_oid(), place.copies());
        let find = format!(
            "SELECT oid::bigint, false AS is_new FROM {copies} WHERE is_own
             UNION ALL
             SELECT free, true FROM generate_series({first}, {last}) free
             WHERE NOT EXISTS (SELECT FROM pg_largeobject_metadata WHERE oid = free::oid)
             ORDER BY 2, 1 LIMIT 1"
        );
        loop {
            let rows = self.query_objects(&find).await?;
            let row = rows.first().ok_or_else(|| {
                Error::Config(format!(
                    "large objects {first} to {last} all exist, and bucketsync needs one; choose another slot_name_prefix"
                ))
            })?;
            let oid = row.get(0)?;
            if row.get::<String>(1)? != "t" {
                return Ok(());
            }
            match self.create_copy(place, oid).await {
                // Another node was first.
                Err(error) if error.has_code(UNIQUE_VIOLATION) => {}
                created => return created,
            }
        }
    }

    async fn create_copy(&self, place: &CopyLocations, oid: u32) -> Result<()> {
        let create =
            format!("SELECT lo_put(lo_create('{oid}'), 0, {})", bytea(&place.encode(0, &Map::new())));
        if !self.grant_copy(oid, &create).await? {
            self.query_objects(&create).await?;
        }
        Ok(())
    }

    /// Gives a copy from release 0.5 or earlier the grants that a new one has.
    pub(crate) async fn grant_old_copy(&self, slot_prefix: &str) -> Result<()> {
        let sql = format!(
            "SELECT oid::bigint FROM {} JOIN pg_largeobject_metadata USING (oid)
             WHERE is_own AND lomacl IS NOT NULL
               AND NOT EXISTS (SELECT FROM aclexplode(lomacl) WHERE grantee = 'pg_database_owner'::regrole)",
            CopyLocations::of(slot_prefix)?.copies()
        );
        for row in self.query_objects(&sql).await? {
            self.grant_copy(row.get(0)?, "SELECT").await?;
        }
        Ok(())
    }

    /// Runs `first` and the grants as one transaction. Returns false if those are refused.
    ///
    /// Everyone may read a copy, or a `pg_dump` by a role other than a superuser would fail. The database's owner may write it, or
    /// its `pg_restore` would stop there, before any key is restored. But `GRANT` is DDL, and an event trigger may need the
    /// search path that other sessions have, or may fail for our role whatever we do.
    async fn grant_copy(&self, oid: u32, first: &str) -> Result<bool> {
        let grant = format!(
            "GRANT SELECT ON LARGE OBJECT {oid} TO PUBLIC; GRANT UPDATE ON LARGE OBJECT {oid} TO pg_database_owner"
        );
        let mut refusal = String::new();
        for setting in ["", USE_USUAL_SEARCH_PATH] {
            match self.query_objects(&format!("{first}; {setting} {grant}")).await {
                Err(error @ (Error::Server { .. } | Error::Config(_))) if !error.is_transient() => {
                    refusal = error.to_string()
                }
                outcome => return outcome.map(|_| true),
            }
        }
        tracing::warn!(
            refusal,
            "an event trigger refused the grants on bucketsync's record. Other roles' dumps and restores, and a \
             change of our role, need a superuser to run: {grant}"
        );
        Ok(false)
    }
}

/// Until the end of the transaction. Ours would be the default, since it was given at the start of the session.
pub(crate) const USE_USUAL_SEARCH_PATH: &str = r#"
    SELECT set_config('search_path', coalesce((
        SELECT substring(setting, '^search_path=(.*)$') FROM pg_db_role_setting, unnest(setconfig) setting
        WHERE setting ~ '^search_path='
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        ORDER BY setrole = 0, setdatabase = 0 LIMIT 1), '"$user", public'), true);"#;

const LOCK_NOT_AVAILABLE: &str = "55P03";
const UNIQUE_VIOLATION: &str = "23505";
