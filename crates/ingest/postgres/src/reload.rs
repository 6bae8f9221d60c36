//! Recognizes a dump that is loaded into the database which is being read.
//!
//! That keeps the server, the database and our slot, and yet takes back every commit since the dump. It shows as the loss of all the
//! followed tables together with what held them: `pg_restore --clean` drops the publication, and other scripts drop the schema.
//! A migration that replaces tables does neither.

use bucketsync_postgres_api::{ObjectId, Publication, Table};

pub const SIGN: &str =
    "every synced table has been dropped with its schema or the publication, as when a dump is loaded";

/// `followed` are as they were last described, under the `known` publication.
pub fn is_reloaded<'a>(
    followed: impl Iterator<Item = &'a Table>,
    known: ObjectId,
    now: &Publication,
) -> bool {
    // OIDs rise, so a schema with a higher one was made after the table.
    let has_lost_schema = |table: &Table| {
        now.schemas.get(&table.present(&table.name).schema).is_none_or(|&oid| oid > table.oid)
    };
    let is_gone =
        |table: &Table| !now.existing.contains(&table.oid) && (now.oid != known || has_lost_schema(table));
    let mut followed = followed.peekable();
    followed.peek().is_some() && followed.all(is_gone)
}
