//! Recognizes a dump that is loaded into the database which is being read.
//!
//! That keeps the server, the database and our slot, and yet takes back every commit since the dump. A migration also drops tables and
//! makes others, but shows none of these signs:
//!
//! | Sign | Comes from |
//! | --- | --- |
//! | A named table has gone while `pg_restore` is connected | `pg_restore --clean` by any role, of any tables |
//! | Most of the older followed tables have gone, and the publication with them | `pg_restore --clean` by the publication's owner |
//! | Every followed table has gone with its schema, which a query names | A script that drops the schema first |
//! | Several named tables and all older ones have gone, and one was made again and got its key only later | Any load: `pg_dump` puts keys after the rows |
//!
//! A load cannot drop a table that a later foreign key or view depends on, so such a table does not count as an older one.

use std::time::Duration;

use bucketsync_postgres_api::{ObjectId, Publication, Table, TableName};
use bucketsync_source_api::Wanted;

/// A load drops keys, then tables, and then makes tables, each in a transaction of its own. So after such a drop, the catalog
/// is taken only once it has stood still for the first of these, or after the second.
pub const PAUSE: Duration = Duration::from_millis(400);
pub const PATIENCE: Duration = Duration::from_secs(3);

/// A table that a query names, as it was last described.
pub struct Named {
    oid: ObjectId,
    name: TableName,
    /// Whether it has had one, which a load drops before the table.
    had_key: bool,
}

impl Named {
    /// A partition gets its key when it is attached, whoever makes it.
    pub fn of(table: &Table, earlier: &[Self]) -> Option<Self> {
        let had_key =
            table.primary_key.is_some() || earlier.iter().any(|it| it.oid == table.oid && it.had_key);
        let name = table.present(&table.name).clone();
        table.partition_of.is_empty().then_some(Self { oid: table.oid, name, had_key })
    }

    fn namesake<'a>(&self, now: &'a Publication) -> Option<&'a Table> {
        now.tables.iter().find(|it| *it.present(&it.name) == self.name)
    }

    /// A load that cannot drop a table for a view still drops its key, and adds that again after it has `loaded` this other table.
    fn has_lost_key(&self, loaded: ObjectId, now: &Publication) -> bool {
        let same = self.namesake(now).filter(|it| it.oid == self.oid && self.had_key);
        same.is_some_and(|it| it.primary_key.is_none_or(|key| key > loaded))
    }

    fn was_loaded_before_its_key(&self, now: &Publication) -> bool {
        self.namesake(now).filter(|_| !now.existing.contains(&self.oid)).is_some_and(|table| {
            (now.keyed_later.contains(&table.oid) || self.had_key && table.primary_key.is_none())
                && !now.renamed_by.contains_key(&table.oid)
        })
    }
}

/// Whether a table has gone, and no older one has a key, as in the middle of a load's drops.
pub fn may_have_begun(named: &[Named], now: &Publication) -> bool {
    let has_key = |it: &&Named| {
        it.namesake(now).is_some_and(|table| table.oid == it.oid && table.primary_key.is_some())
    };
    let oldest_keyed = named.iter().filter(has_key).map(|it| it.oid).min();
    let is_gone = |it: &&Named| !now.existing.contains(&it.oid) && it.namesake(now).is_none();
    named.len() > 1 && named.iter().filter(is_gone).any(|gone| oldest_keyed.is_none_or(|it| it > gone.oid))
}

/// It shows at the load's first drop, however slow the load is.
pub fn sign_in_sessions(followed: &[&Table], wanted: &Wanted, now: &Publication) -> Option<String> {
    let mut named = followed.iter().filter(|it| now.is_being_restored && wanted.names.contains(&it.name));
    let gone = named.find(|it| !now.existing.contains(&it.oid))?;
    Some(format!("{} was dropped while pg_restore was running", gone.name))
}

/// Whether only foreign keys and views that were made between these two tables keep a relation from being dropped.
fn is_pinned(relation: ObjectId, (gone, loaded): (ObjectId, ObjectId), now: &Publication) -> bool {
    now.oldest_dependents.get(&relation).is_some_and(|&it| gone < it && it < loaded)
}

/// An import also adds the key last, but replaces one table or leaves older ones. A dump lacks only the newer ones.
pub fn sign_in_tables(named: &[Named], wanted: &Wanted, now: &Publication) -> Option<String> {
    let loaded = named.iter().find(|it| it.was_loaded_before_its_key(now))?;
    let gone = Vec::from_iter(named.iter().map(|it| it.oid).filter(|it| !now.existing.contains(it)));
    let between @ (newest, remade) = (*gone.iter().max()?, loaded.namesake(now)?.oid);
    let unkeyed = named.iter().filter(|it| is_pinned(it.oid, between, now) && it.has_lost_key(remade, now));
    let older = Vec::from_iter(now.existing.range(..newest).copied());
    // An import of one table is common. It is taken for a load only if migrations since the setup have pinned all that is older.
    let is_whole = match gone.len() + unkeyed.count() {
        1 => !older.is_empty() && older.iter().all(|&it| is_pinned(it, (newest.max(now.oid), remade), now)),
        _ => older.iter().all(|&it| is_pinned(it, between, now)),
    };
    // If a slow load's first drops have been followed, to stop now would leave those tables empty.
    let is_back = |table: &Table| {
        wanted.names.contains(&table.name)
            && table.partition_of.is_empty()
            && named.iter().all(|it| it.name != *table.present(&table.name))
    };
    (is_whole && !now.tables.iter().any(is_back)).then(|| {
        format!(
            "{} has been dropped with every older table that could be, and created again without its key",
            loaded.name
        )
    })
}

/// `followed` are as they were last described, under the `known` publication. A migration may make that again too, but leaves most of
/// the older tables.
pub fn sign_in_publication<'a>(
    followed: impl Iterator<Item = &'a Table>,
    known: ObjectId,
    now: &Publication,
) -> Option<String> {
    let (kept, gone): (Vec<_>, Vec<_>) = followed.map(|it| it.oid).partition(|it| now.existing.contains(it));
    let newest = *gone.iter().max()?;
    let older = kept.iter().filter(|&&it| it < newest && !is_pinned(it, (newest, now.oid), now)).count();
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
