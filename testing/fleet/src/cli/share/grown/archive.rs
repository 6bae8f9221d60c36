//! The cold part of the data: one table that only bulk jobs change, and only [one tablet](super::reader) reads.
//!
//! Its text is made of enum labels, which Postgres stores in four bytes and prints whole. So a row of 320 bytes takes 84 of
//! the source's disk. Its ids are random, so the order of its heap is not that of its keys.

use std::ops::Range;

use anyhow::Result;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::Database;
use crate::fieldline::Content;
use crate::scenario::CLOCK_TABLE;

/// It has no tenant, and is above every range that a job changes.
pub const CLOCK_ROW: &str = "ffffffff-ffff-ffff-ffff-ffffffffffff";
const CONNECTIONS: u64 = 20;
const PHRASES: usize = 4096;
/// With a serial number, which keeps them distinct.
const PHRASE_BYTES: usize = 48;
const ROWS_PER_TENANT: u64 = 10;

pub struct Archive {
    pub rows: u64,
}

impl Archive {
    /// One more entry of `bucket_definitions`.
    pub fn definition(name: &str, columns: &str) -> String {
        format!(
            "  {name}:
    parameters: SELECT request.jwt() ->> 'tenant' AS tenant WHERE request.jwt() ->> 'tenant' IS NOT NULL
    data:
      - SELECT {columns} FROM archive AS {name} WHERE tenant = bucket.tenant\n"
        )
    }

    /// The same for the row whose number is the time.
    pub fn clock_definition() -> String {
        format!(
            "  {CLOCK_TABLE}:
    parameters: SELECT request.jwt() ->> 'clock' AS clock WHERE request.jwt() ->> 'clock' IS NOT NULL
    data:
      - SELECT id, n AS us FROM archive AS {CLOCK_TABLE} WHERE tenant IS NULL AND id = bucket.clock\n"
        )
    }

    pub async fn load(&self, database: &Database) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(database.layout().seed);
        let phrase = |number| {
            format!("'{:.*}{number:04}'", PHRASE_BYTES - 4, Content::random(&mut random, PHRASE_BYTES).body)
        };
        let phrases = Vec::from_iter((0..PHRASES).map(phrase)).join(",");
        let client = database.connect().await?;
        let table = format!(
            "CREATE TYPE phrase AS ENUM ({phrases});
             CREATE TABLE archive (
                 id uuid NOT NULL, tenant uuid, n int8, site phrase, finding phrase, remedy phrase, remark phrase
             ) WITH (autovacuum_enabled = off);
             INSERT INTO archive (id, n) VALUES ('{CLOCK_ROW}', 1);
             ALTER PUBLICATION powersync ADD TABLE archive"
        );
        client.batch_execute(&table).await?;
        let load = async |part: u64| {
            let numbers = self.rows * part / CONNECTIONS..self.rows * (part + 1) / CONNECTIONS;
            anyhow::Ok(database.connect().await?.batch_execute(&self.insert(numbers)).await?)
        };
        try_join_all((0..CONNECTIONS).map(load)).await?;
        // It is also the first read of each page, which writes the page again and is no part of a copy.
        let index = "SET maintenance_work_mem = '1GB'; SET max_parallel_maintenance_workers = 6;
                     ALTER TABLE archive ADD PRIMARY KEY (id); ANALYZE archive";
        Ok(client.batch_execute(index).await?)
    }

    /// The largest tenant has the cube root of the tenants' number as its share: 600,000 of 150 million rows.
    pub fn insert(&self, numbers: Range<u64>) -> String {
        let phrase = |nth| format!("phrases[(hashint8extended(n, {nth}) & {})::int + 1]", PHRASES - 1);
        format!(
            "INSERT INTO archive
             SELECT md5('row' || n)::uuid,
                    md5(floor({} * ((hashint8(n) & 2147483647) / 2147483648::float8) ^ 3)::int8::text)::uuid, n, {}
             FROM (SELECT generate_series({}, {}::int8 - 1)) numbers (n), (SELECT enum_range(NULL::phrase) OFFSET 0) labels (phrases)",
            self.rows / ROWS_PER_TENANT,
            [1, 2, 3, 4].map(phrase).join(", "),
            numbers.start,
            numbers.end,
        )
    }

    /// A condition on about the rows that have these places in the order of the primary key.
    pub fn in_key_order(&self, places: Range<u64>) -> String {
        let id = |place: u64| format!("'{:016x}{:016}'", place.min(self.rows) * (u64::MAX / self.rows), 0);
        format!("id >= {} AND id < {}", id(places.start), id(places.end))
    }
}
