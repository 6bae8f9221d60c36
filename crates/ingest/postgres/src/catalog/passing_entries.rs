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

/// Each catalog of entries, and its column that names an entry's target.
const TABLES: (&str, &str) = ("pg_publication_rel", "prrelid");
const SCHEMAS: (&str, &str) = ("pg_publication_namespace", "pnnspid");

impl PassingEntries {
    /// Opaque, and the same on every connection and in every release that reads the same.
    pub fn version(&self) -> String {
        let dead = [self.of_tables, self.of_schemas].map(|it| format!("{}@{}", it.count, it.newest));
        format!("{} {}", dead.join(" "), self.editors.iter().join(","))
    }

    /// One round trip, unless the dead entries have changed.
    pub async fn count(&self, source: &Source) -> Result<Counts> {
        let (tables, schemas) =
            (self.of_tables.read(source, TABLES.0), self.of_schemas.read(source, SCHEMAS.0));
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

    /// Those of the `targets` that have a dead entry.
    pub async fn among(&self, source: &Source, targets: &Targets) -> Result<Targets> {
        Ok(Targets {
            tables: self.of_tables.among(source, TABLES, &targets.tables).await?,
            schemas: self.of_schemas.among(source, SCHEMAS, &targets.schemas).await?,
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

    /// Halves the targets until each that has a dead entry is alone, since there may be thousands of partitions.
    async fn among(
        self,
        source: &Source,
        (catalog, column): (&str, &str),
        targets: &BTreeSet<Oid>,
    ) -> Result<BTreeSet<Oid>> {
        let (targets, mut found) = (targets.iter().copied().collect_vec(), BTreeSet::new());
        if self.count == 0 || targets.is_empty() {
            return Ok(found);
        }
        let any_of = |oids: &[Oid]| format!("{column} = ANY ('{{{}}}'::oid[])", oids.iter().join(","));
        dead_rows::forget_expired(source, IndexRange { catalog, condition: &any_of(&targets) }).await?;
        let mut parts = vec![&targets[..]];
        while let Some(part) = parts.pop() {
            match (dead_rows::count(source, [IndexRange { catalog, condition: &any_of(part) }]).await?, part)
            {
                ([0], _) => {}
                (_, &[oid]) => _ = found.insert(oid),
                _ => parts.extend(part.chunks(part.len().div_ceil(2))),
            }
        }
        Ok(found)
    }
}
