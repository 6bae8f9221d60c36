//! Notices an entry of the publication that is added and dropped again between two descriptions.
//!
//! While it lasts, such an entry can give a table a row filter or a column list, or override its filter. The catalog then
//! looks as it did before, and the stream says nothing of the changes that it left out. Only the entry's
//! [dead row](super::dead_rows) shows it.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::dead_rows::{self, IndexRange};
use crate::{Oid, Result, Source};

/// `ALTER PUBLICATION` takes this lock before it writes an entry, and keeps it until its transaction is visible.
const EDITORS: &str = "
    SELECT own.transactionid::text::int8 FROM pg_locks own
    WHERE own.locktype = 'transactionid' AND own.mode = 'ExclusiveLock' AND own.virtualtransaction IN (
        SELECT virtualtransaction FROM pg_locks
        WHERE locktype = 'object' AND classid = 'pg_publication'::regclass
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))";

/// The tables and schemas that have no entry, and whose entry would change how a wanted table is streamed.
#[derive(Clone, Default)]
pub(super) struct Targets {
    pub tables: BTreeSet<Oid>,
    pub schemas: BTreeSet<Oid>,
}

impl Targets {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.schemas.is_empty()
    }
}

/// The dead entries of every publication, as last read. It differs from an earlier reading if there is a new dead entry,
/// or if one that was uncommitted may have been in force since.
#[derive(Default)]
pub(super) struct PassingEntries {
    of_tables: DeadEntries,
    of_schemas: DeadEntries,
    /// The transactions that were changing a publication.
    editors: BTreeSet<u32>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct DeadEntries {
    count: u64,
    /// The highest OID among them. It shows a new one even when a vacuum has removed another meanwhile.
    newest: Oid,
}

pub(super) struct Counts((DeadEntries, DeadEntries));

/// A catalog of entries, with its columns that name an entry's table or schema, and its publication.
struct EntryCatalog {
    name: &'static str,
    target: &'static str,
    owner: &'static str,
}

const TABLES: EntryCatalog = EntryCatalog { name: "pg_publication_rel", target: "prrelid", owner: "prpubid" };
const SCHEMAS: EntryCatalog =
    EntryCatalog { name: "pg_publication_namespace", target: "pnnspid", owner: "pnpubid" };

impl PassingEntries {
    /// Opaque, and the same on every connection and in every release that reads the same.
    pub fn version(&self) -> String {
        let dead = [self.of_tables, self.of_schemas].map(|it| format!("{}@{}", it.count, it.newest));
        format!("{} {}", dead.join(" "), self.editors.iter().join(","))
    }

    /// Whether a dead entry may yet come into force.
    pub fn has_editors(&self) -> bool {
        !self.editors.is_empty()
    }

    /// One round trip, unless the dead entries have changed.
    pub async fn count(&self, source: &Source) -> Result<Counts> {
        let (tables, schemas) =
            (self.of_tables.read(source, TABLES.name), self.of_schemas.read(source, SCHEMAS.name));
        Ok(Counts(futures::future::try_join(tables, schemas).await?))
    }

    /// Call it before describing. Each dead entry that it covers is then of one of its editors, or in the description, or
    /// dead for good. `has_ended` may be wrong only by saying yes.
    pub async fn update(
        &mut self,
        source: &Source,
        Counts(counts): Counts,
        has_ended: impl Fn(u32) -> bool,
    ) -> Result<()> {
        if counts != (self.of_tables, self.of_schemas) || self.editors.iter().any(|&xid| has_ended(xid)) {
            self.editors = source.query(EDITORS).await?.iter().map(|row| row.get(0)).try_collect()?;
            (self.of_tables, self.of_schemas) = counts;
        }
        Ok(())
    }

    /// Those of the `targets` that have a dead entry in this publication.
    pub async fn among(&self, source: &Source, publication: Oid, targets: &Targets) -> Result<Targets> {
        Ok(Targets {
            tables: self.of_tables.among(source, TABLES, publication, &targets.tables).await?,
            schemas: self.of_schemas.among(source, SCHEMAS, publication, &targets.schemas).await?,
        })
    }
}

impl DeadEntries {
    /// One round trip, unless they have changed.
    async fn read(self, source: &Source, catalog: &str) -> Result<Self> {
        let above = |oid: Oid| format!("oid > '{oid}'");
        let (all, newer) = (above(0), above(self.newest));
        let ranges = [&all, &newer].map(|condition| IndexRange { catalog, condition });
        let [count, newer] = dead_rows::count(source, ranges).await?;
        if (count, newer) == (self.count, 0) {
            return Ok(self);
        }
        let (mut low, mut high) = (0, if count == 0 { 0 } else { Oid::MAX });
        while low < high {
            let middle = low.midpoint(high);
            match dead_rows::count(source, [IndexRange { catalog, condition: &above(middle) }]).await? {
                [0] => high = middle,
                _ => low = middle + 1,
            }
        }
        Ok(Self { count, newest: high })
    }

    /// The `targets` that have a dead entry in this publication.
    async fn among(
        self,
        source: &Source,
        EntryCatalog { name: catalog, target, owner }: EntryCatalog,
        publication: Oid,
        targets: &BTreeSet<Oid>,
    ) -> Result<BTreeSet<Oid>> {
        let mut found = BTreeSet::new();
        if self.count == 0 {
            return Ok(found);
        }
        for oid in dead_rows::keys_among(source, catalog, target, targets).await? {
            // Comparing rows leaves the planner no index but the one on both columns.
            let (columns, key) = (format!("({target}, {owner})"), format!("('{oid}', '{publication}')"));
            let condition = &format!("{columns} >= {key} AND {columns} <= {key}");
            if dead_rows::count(source, [IndexRange { catalog, condition }]).await? != [0] {
                found.insert(oid);
            }
        }
        Ok(found)
    }
}
