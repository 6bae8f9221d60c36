//! Recognizes a dump that is loaded into the database which is being read.
//!
//! That keeps the server, the database and our slot, and yet takes back every commit since the dump. A sign stops all sync until
//! `adopt`, so how tables are dropped, filled and keyed is none: an import does the same. Only the loss of what contains them counts:
//!
//! | Sign | Comes from |
//! | --- | --- |
//! | Most of the older followed tables have gone, and the publication with them | `pg_restore --clean` by the publication's owner |
//! | Every followed table has gone with its schema, which a query names | A script that drops the schema first |

use bucketsync_postgres_api::{ObjectId, Publication, Table};
use bucketsync_source_api::Wanted;

/// `followed` are as they were last described, under the `known` publication. A migration may make that again too, but leaves most of
/// the older tables.
pub fn sign_in_publication<'a>(
    followed: impl Iterator<Item = &'a Table>,
    known: ObjectId,
    now: &Publication,
) -> Option<String> {
    let (kept, gone): (Vec<_>, Vec<_>) = followed.map(|it| it.oid).partition(|it| now.existing.contains(it));
    let newest = gone.iter().max();
    let older = kept.iter().filter(|&it| Some(it) < newest).count();
    (now.oid != known && gone.len() > older).then(|| {
        "synced tables have been dropped together with the publication, as when a dump is loaded".into()
    })
}

/// A schema that only a wildcard matches may be the last tenant's.
pub fn sign_in_schemas(followed: &[&Table], wanted: &Wanted, now: &Publication) -> Option<String> {
    // OIDs rise, so a schema with a higher one was made after the table.
    let is_gone = |table: &&Table| {
        !now.existing.contains(&table.oid)
            && now.schemas.get(&table.present(&table.name).schema).is_none_or(|&oid| oid > table.oid)
    };
    let named = wanted.names.iter().map(|it| &it.schema).chain(wanted.wildcards.iter().map(|it| &it.schema));
    let is_named = |table: &&Table| named.clone().any(|it| *it == table.name.schema);
    (followed.iter().all(is_gone) && followed.iter().any(is_named))
        .then(|| "every synced table has been dropped together with its schema".into())
}
